//! HTTP/1.1 and TLS to a gateway, on a connection that the transport has made.
//!
//! No secret rests on this TLS: calls are sealed. It is there to pass proxies, and to hide the pass.

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;
use http_body_util::Full;
use hushvault_edge::packet::{self, MAX_DATAGRAM};
use hushvault_edge::signed_file;
use hyper::client::conn::http1;
use hyper::header::{CONTENT_LENGTH, CONTENT_TYPE, HOST};
use hyper::{Request, StatusCode, Uri};
use hyper_util::rt::TokioIo;
use rustls::client::Resumption;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, RootCertStore};
use tokio::io::AsyncReadExt;
use tokio_rustls::TlsConnector;

use super::last_flight::LastFlight;
use super::transport::{Connection, Post, Stream};
use crate::machine::{Failure, GatewayId};
use crate::{BadFleet, FleetFile};

/// On one connection: room for a fleet file, or some hundreds of replies. HTTP and TLS both allow endless filler, and
/// while the phone reads that it would hear no other gateway, and no timer.
const MOST_READ: u64 = 4 * signed_file::MAX_LEN as u64;

pub struct Http {
    tls: TlsConnector,
    /// By site, with the file's `nearest` last.
    origins: Vec<Vec<Origin>>,
}

struct Origin {
    url: String,
    authority: String,
    address: String,
    /// An `http` URL has none.
    tls_name: Option<ServerName<'static>>,
}

/// A connection between posts.
pub enum Line {
    New(Connection),
    Used(Box<Exchanger>),
}

type Http1 = http1::Connection<TokioIo<Box<dyn Stream>>, Full<Bytes>>;

pub struct Exchanger {
    sender: http1::SendRequest<Full<Bytes>>,
    /// Polled beside each request, so that it needs no task. It is `None` once the gateway has closed it.
    connection: Option<Http1>,
}

impl Http {
    pub fn new(fleet: &FleetFile) -> Result<Self, BadFleet> {
        let origin = |gateway: &crate::Gateway| {
            Origin::parse(&gateway.url).ok_or_else(|| BadFleet::Url(gateway.url.clone()))
        };
        let origins = (fleet
            .sites
            .iter()
            .map(Vec::as_slice)
            .chain([fleet.nearest.as_slice()]))
        .map(|site| site.iter().map(origin).collect())
        .collect::<Result<_, _>>()?;
        Ok(Self {
            tls: connector(roots(fleet.gateway_roots.as_deref()).ok_or(BadFleet::Roots)?),
            origins,
        })
    }

    pub fn address(&self, gateway: GatewayId) -> &str {
        &self.origins[gateway.site][gateway.number].address
    }

    pub async fn post(
        &self,
        line: Line,
        to: GatewayId,
        body: Vec<u8>,
        on_head: impl FnOnce(),
    ) -> io::Result<(Line, Vec<u8>)> {
        self.post_to(packet::PATH, MAX_DATAGRAM, line, to, body, on_head)
            .await
    }

    /// Gateways take an empty POST for a GET, so an app's own stack needs no second method.
    pub async fn fleet_file(&self, line: Line, from: GatewayId) -> io::Result<Vec<u8>> {
        Ok(self
            .post_to(
                signed_file::PATH,
                signed_file::MAX_LEN,
                line,
                from,
                Vec::new(),
                || {},
            )
            .await?
            .1)
    }

    async fn post_to(
        &self,
        path: &str,
        longest_reply: usize,
        line: Line,
        to: GatewayId,
        body: Vec<u8>,
        on_head: impl FnOnce(),
    ) -> io::Result<(Line, Vec<u8>)> {
        let origin = &self.origins[to.site][to.number];
        let mut exchanger = match line {
            Line::New(Connection::Stack(stack)) => {
                return by_stack(stack, &(origin.url.clone() + path), body).await;
            }
            Line::New(Connection::Stream(stream)) => self.handshake(stream, origin).await?,
            Line::Used(exchanger) => exchanger,
        };
        let request = Request::post(path)
            .header(HOST, &origin.authority)
            .header(CONTENT_TYPE, "application/octet-stream")
            // Hyper would leave out a length of 0, and some proxies refuse such a POST.
            .header(CONTENT_LENGTH, body.len())
            .body(Full::new(body.into()))
            .map_err(io::Error::other)?;
        let reply = exchanger.exchange(request, longest_reply, on_head).await?;
        Ok((Line::Used(exchanger), reply))
    }

    async fn handshake(
        &self,
        stream: Box<dyn Stream>,
        origin: &Origin,
    ) -> io::Result<Box<Exchanger>> {
        let (reader, writer) = tokio::io::split(stream);
        let stream = Box::new(tokio::io::join(reader.take(MOST_READ), writer));
        let stream: Box<dyn Stream> = match &origin.tls_name {
            Some(name) => {
                let handshake = self.tls.connect(name.clone(), LastFlight::new(stream));
                let mut secured = handshake.await.map_err(mark_turned_away)?;
                secured.get_mut().0.end_handshake();
                Box::new(secured)
            }
            None => stream,
        };
        // Head and body leave in one write, and so in one packet.
        let handshake = http1::Builder::new()
            .writev(false)
            .handshake(TokioIo::new(stream));
        let (sender, connection) = handshake.await.map_err(io::Error::other)?;
        Ok(Box::new(Exchanger {
            sender,
            connection: Some(connection),
        }))
    }
}

async fn by_stack(
    mut stack: Box<dyn Post>,
    url: &str,
    body: Vec<u8>,
) -> io::Result<(Line, Vec<u8>)> {
    let reply = stack.post(url, body).await?;
    Ok((Line::New(Connection::Stack(stack)), reply))
}

impl Exchanger {
    async fn exchange(
        &mut self,
        request: Request<Full<Bytes>>,
        longest_reply: usize,
        on_head: impl FnOnce(),
    ) -> io::Result<Vec<u8>> {
        let Self { sender, connection } = self;
        let mut exchange = pin!(async {
            sender.ready().await.map_err(io::Error::other)?;
            let response = sender
                .send_request(request)
                .await
                .map_err(io::Error::other)?;
            if response.status() != StatusCode::OK {
                return Err(io::Error::other("the gateway did not answer 200"));
            }
            on_head();
            hushvault_edge::body::read(response.into_body(), longest_reply).await
        });
        poll_fn(|context| {
            if let Poll::Ready(reply) = exchange.as_mut().poll(context) {
                return Poll::Ready(reply);
            }
            // Dropping a connection that has ended fails whatever still waits on it.
            connection.take_if(|connection| Pin::new(connection).poll(context).is_ready());
            exchange.as_mut().poll(context)
        })
        .await
    }
}

impl Origin {
    fn parse(url: &str) -> Option<Self> {
        let uri: Uri = url
            .parse()
            .ok()
            .filter(|uri: &Uri| uri.path() == "/" && uri.query().is_none())?;
        let (scheme, host, authority) =
            (uri.scheme_str()?, uri.host()?, uri.authority()?.to_string());
        let (port, tls_name) = match scheme {
            "https" => (
                443,
                Some(ServerName::try_from(host.trim_matches(['[', ']']).to_owned()).ok()?),
            ),
            "http" => (80, None),
            _ => return None,
        };
        let address = format!("{host}:{}", uri.port_u16().unwrap_or(port));
        Some(Self {
            url: format!("{scheme}://{authority}"),
            authority,
            address,
            tls_name,
        })
    }
}

fn roots(pem: Option<&str>) -> Option<RootCertStore> {
    let Some(pem) = pem else {
        return Some(webpki_roots::TLS_SERVER_ROOTS.iter().cloned().collect());
    };
    let mut roots = RootCertStore::empty();
    // Text that was joined from several files may have a byte order mark before each certificate.
    let pem = pem.replace('\u{feff}', "");
    for certificate in CertificateDer::pem_slice_iter(pem.as_bytes()) {
        roots.add(certificate.ok()?).ok()?;
    }
    (!roots.is_empty()).then_some(roots)
}

fn connector(roots: RootCertStore) -> TlsConnector {
    // The seal is post-quantum already. A hybrid key share here would only add a packet to lose.
    let kx_groups = vec![aws_lc_rs::kx_group::X25519, aws_lc_rs::kx_group::SECP256R1];
    let provider = CryptoProvider {
        kx_groups,
        ..aws_lc_rs::default_provider()
    };
    let mut config = ClientConfig::builder_with_provider(Arc::new(provider))
        .with_safe_default_protocol_versions()
        .expect("the provider has TLS 1.3")
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.alpn_protocols = vec![b"http/1.1".to_vec()];
    // It would save no round trip, and would let a gateway link the accounts of one client.
    config.resumption = Resumption::disabled();
    TlsConnector::from(Arc::new(config))
}

#[derive(Debug, thiserror::Error)]
#[error("the gateway reset the connection before the handshake")]
struct TurnedAway;

fn mark_turned_away(error: io::Error) -> io::Error {
    match error.kind() {
        io::ErrorKind::ConnectionReset | io::ErrorKind::BrokenPipe => io::Error::other(TurnedAway),
        _ => error,
    }
}

pub fn failure(error: &io::Error) -> Failure {
    match error.get_ref() {
        Some(cause) if cause.is::<TurnedAway>() => Failure::TurnedAway,
        Some(cause)
            if matches!(
                cause.downcast_ref(),
                Some(rustls::Error::InvalidCertificate(_))
            ) =>
        {
            Failure::BadCertificate
        }
        _ => Failure::Other,
    }
}
