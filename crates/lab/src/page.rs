//! Serves a web page beside a local fleet, and stands in for the two things that its own server would give it.
//!
//! | | |
//! |---|---|
//! | `GET /fleet.json` | the fleet file, with the gateways' plain ports, since no browser trusts a rehearsal's root |
//! | `POST /credentials` | credentials for the name in the body, with no sign-in |

use std::convert::Infallible;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hushvault_protocol::AccountId;
use hushvault_protocol::fleet::FleetFile;
use hyper::body::Incoming;
use hyper::header::{CONTENT_TYPE, HOST};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::net::TcpListener;

use crate::folder::{Folder, Place};

const TEXT: &str = "text/plain; charset=utf-8";

/// A folder of files with an `index.html`. Its subfolders are not served.
pub struct Page(PathBuf);

struct Server {
    page: Page,
    fleet: Folder,
    address: SocketAddr,
}

impl Page {
    pub fn at(path: &Path) -> Result<Self> {
        ensure!(
            path.join("index.html").is_file(),
            "{} has no index.html; `npm ci && npm run example` in clients/typescript builds the example page",
            path.display()
        );
        Ok(Self(path.into()))
    }

    /// Serves on a free loopback port for as long as the runtime lasts.
    pub async fn serve(self, fleet: Folder) -> Result<SocketAddr> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let address = listener.local_addr()?;
        let server = Arc::new(Server {
            page: self,
            fleet,
            address,
        });
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                let server = server.clone();
                let service = service_fn(move |request| server.clone().respond(request));
                tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(stream), service));
            }
        });
        Ok(address)
    }

    fn read(&self, name: &str) -> Result<(&'static str, Vec<u8>)> {
        let name = if name.is_empty() { "index.html" } else { name };
        ensure!(
            !name.starts_with('.') && !name.contains('/'),
            "only the folder's own files are served"
        );
        let kind = match name.rsplit('.').next() {
            Some("html") => "text/html; charset=utf-8",
            Some("js") => "text/javascript",
            Some("css") => "text/css",
            Some("svg") => "image/svg+xml",
            _ => "application/octet-stream",
        };
        Ok((
            kind,
            std::fs::read(self.0.join(name)).context("the page has no such file")?,
        ))
    }
}

impl Server {
    async fn respond(
        self: Arc<Self>,
        request: Request<Incoming>,
    ) -> Result<Response<Full<Bytes>>, Infallible> {
        let (status, (kind, body)) = match self.content(request).await {
            Ok(content) => (StatusCode::OK, content),
            Err(error) => (StatusCode::NOT_FOUND, (TEXT, error.to_string().into())),
        };
        let response = Response::builder()
            .status(status)
            .header(CONTENT_TYPE, kind)
            // Under these two, a page's workers may share memory and stretch a password together.
            .header("cross-origin-opener-policy", "same-origin")
            .header("cross-origin-embedder-policy", "require-corp");
        Ok(response
            .body(body.into())
            .expect("the status and the headers are constants"))
    }

    async fn content(&self, request: Request<Incoming>) -> Result<(&'static str, Vec<u8>)> {
        // Otherwise any web site could point its own name here, and read credentials.
        let is_for_us = request.headers().get(HOST).is_some_and(|host| {
            // A passkey needs a name.
            *host == self.address.to_string()
                || *host == format!("localhost:{}", self.address.port())
        });
        ensure!(is_for_us, "open http://{}/", self.address);
        match (request.method(), request.uri().path()) {
            (&Method::GET, "/fleet.json") => {
                Ok(("application/json", serde_json::to_vec(&self.fleet_file()?)?))
            }
            (&Method::POST, "/credentials") => {
                let name = Limited::new(request.into_body(), 255).collect().await.ok();
                let name =
                    String::from_utf8(name.context("the name is too long")?.to_bytes().into())?;
                Ok((
                    TEXT,
                    self.fleet
                        .account_service()?
                        .credentials(&AccountId::new(name)?)
                        .expose()
                        .into(),
                ))
            }
            (_, path) => self.page.read(path.trim_start_matches('/')),
        }
    }

    /// Calls are sealed, so plain HTTP gives nothing away.
    fn fleet_file(&self) -> Result<FleetFile> {
        let sites = self
            .fleet
            .layout()?
            .gateways_by_site_as(Place::plain_gateway);
        Ok(FleetFile {
            sites,
            gateway_roots: None,
            predecessor: None,
            ..self.fleet.fleet_file()?
        })
    }
}
