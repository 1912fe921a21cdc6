//! One HTTP request from a phone or a browser.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hushvault_protocol::packet::{MAX_PACKET, PATH};
use hushvault_protocol::signed_file;
use hyper::body::Incoming;
use hyper::header::{self, HeaderValue};
use hyper::{Method, Request, StatusCode};
use tokio::sync::oneshot;

use super::FleetFile;
use super::connections::Slot;
use crate::hub::{Hub, Way, unix_s};
use crate::passes::Checked;
use crate::policy::{Caller, Source};

const BODY_WITHIN: Duration = Duration::from_secs(5);
/// After this many requests in a row without a good pass, each further one waits before it is answered.
/// Closing the connection would cost us more, since the next one begins with a handshake.
const FREE_MISTAKES: u32 = 8;
const PENALTY: Duration = Duration::from_millis(250);

pub type Response = hyper::Response<Full<Bytes>>;

/// What the requests of one connection share.
pub struct Visitor {
    pub hub: Arc<Hub>,
    pub fleet_file: FleetFile,
    pub slot: Slot,
    pub source: Source,
    pub mistakes: AtomicU32,
}

impl Visitor {
    pub async fn respond(&self, request: Request<Incoming>) -> Response {
        let mistakes = self.mistakes.fetch_add(1, Ordering::Relaxed);
        let response = match (request.method(), request.uri().path()) {
            (&Method::POST, PATH) => self.call(request.into_body()).await,
            (&Method::GET | &Method::POST, signed_file::PATH) => with(
                Response::new(self.fleet_file.bytes().into()),
                header::CONTENT_TYPE,
                "application/json",
            ),
            (&Method::OPTIONS, PATH) => preflight(),
            (_, PATH) => with(
                text(StatusCode::METHOD_NOT_ALLOWED, "use POST\n"),
                header::ALLOW,
                "POST, OPTIONS",
            ),
            _ => text(StatusCode::NOT_FOUND, "calls go to POST /v2/call\n"),
        };
        // A good pass has cleared the count by now. A proxy's connection is not the sender's own.
        if self.source != Source::Proxy
            && mistakes.min(self.mistakes.load(Ordering::Relaxed)) >= FREE_MISTAKES
        {
            tokio::time::sleep(PENALTY).await;
        }
        // No cookie or other ambient right is involved, so any page may call.
        with(response, header::ACCESS_CONTROL_ALLOW_ORIGIN, "*")
    }

    /// The content type is ignored: a browser that sends none needs no preflight.
    async fn call(&self, body: Incoming) -> Response {
        let body = match tokio::time::timeout(BODY_WITHIN, Limited::new(body, MAX_PACKET).collect())
            .await
        {
            Ok(Ok(body)) => body.to_bytes(),
            Ok(Err(_)) => {
                return text(
                    StatusCode::PAYLOAD_TOO_LARGE,
                    "the body is too long, or was cut off\n",
                );
            }
            Err(_) => return text(StatusCode::REQUEST_TIMEOUT, "the body came too slowly\n"),
        };
        let checked = self.hub.passes.get().check_body(&body, unix_s());
        let is_call = matches!(checked, Checked::Piece(_));
        if is_call || matches!(checked, Checked::Probe(_)) {
            self.mistakes.store(0, Ordering::Relaxed);
            self.slot.renew();
        }
        let (way, reply) = oneshot::channel();
        self.hub.receive([(
            checked,
            Caller {
                source: self.source,
                way: Way::Request(way),
            },
        )]);
        // The body is a slice of the connection's read buffer, which could not be used again meanwhile.
        drop(body);
        if is_call && reply.is_empty() {
            self.hub.wake_pump();
        }
        match reply.await {
            Ok(reply) => with(
                Response::new(reply.into()),
                header::CONTENT_TYPE,
                "application/octet-stream",
            ),
            Err(_) => text(
                StatusCode::BAD_REQUEST,
                "the body is not one whole packet of version 2\n",
            ),
        }
    }
}

fn preflight() -> Response {
    let mut response = Response::default();
    *response.status_mut() = StatusCode::NO_CONTENT;
    response = with(response, header::ACCESS_CONTROL_ALLOW_METHODS, "POST");
    response = with(response, header::ACCESS_CONTROL_ALLOW_HEADERS, "*");
    with(response, header::ACCESS_CONTROL_MAX_AGE, "86400")
}

pub fn text(status: StatusCode, body: impl Into<Bytes>) -> Response {
    let mut response = Response::new(Full::new(body.into()));
    *response.status_mut() = status;
    with(response, header::CONTENT_TYPE, "text/plain; charset=utf-8")
}

fn with(mut response: Response, name: header::HeaderName, value: &'static str) -> Response {
    response
        .headers_mut()
        .insert(name, HeaderValue::from_static(value));
    response
}
