//! One TLS connection to one box, and HTTP/1.1 on it. Nothing here retries or times out.

use std::io::{self, Write};
use std::sync::Arc;

use hushvault_protocol::wire::{Begin, Change, Enroll, Finish, Refusal, Response, SERVER_NAME};
use rustls::client::Resumption;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{AlertDescription, ClientConfig, RootCertStore};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use zeroize::Zeroizing;

use crate::Stream;
use crate::corked::Corked;

/// The most bytes in one response, head and body together.
const MAX_RESPONSE: usize = 4096;

/// Room for any request with a usual token, so that the buffer does not move and leave a copy behind.
const USUAL_REQUEST: usize = 1024;

#[derive(Clone, Copy)]
pub enum Request<'a> {
    Enroll { token: &'a str, body: &'a Enroll },
    Begin { token: &'a str, body: &'a Begin },
    Finish { body: &'a Finish },
    Change { body: &'a Change },
    Erase { body: &'a Finish },
    Status { token: &'a str },
}

#[derive(Debug, thiserror::Error)]
pub enum ConnectionError {
    #[error("could not reach the box: {0}")]
    Unreachable(io::Error),
    #[error("the server's certificate is not from the pinned root, so nothing was sent to it")]
    FalseFleet,
    #[error("the box refused before the handshake ({0:?}); try another")]
    TurnedAway(Refusal),
    #[error("the connection broke: {0}")]
    Broken(#[from] io::Error),
    #[error("the box's response is not one of this protocol")]
    Garbled,
}

/// TLS 1.3 with a post-quantum key exchange, trusting the fleet's root and nothing else.
pub(crate) fn pin_root(pem: &str) -> Option<TlsConnector> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(pem.as_bytes()).ok()?).ok()?;
    let kx_groups = vec![aws_lc_rs::kx_group::X25519MLKEM768];
    let provider = CryptoProvider { kx_groups, ..aws_lc_rs::default_provider() };
    let mut config = ClientConfig::builder_with_provider(Arc::new(provider))
        .with_protocol_versions(&[&rustls::version::TLS13])
        .ok()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.resumption = Resumption::disabled();
    Some(TlsConnector::from(Arc::new(config)))
}

/// A connection to a box that has proved that it belongs to the fleet. After an error, drop it.
pub struct Connection {
    stream: TlsStream<Corked>,
    unread: Vec<u8>,
}

impl Connection {
    pub(crate) async fn secure(tls: &TlsConnector, stream: Box<dyn Stream>) -> Result<Self, ConnectionError> {
        let name = ServerName::try_from(SERVER_NAME).expect("the constant is a DNS name");
        let stream = tls.connect(name, Corked::new(stream)).await.map_err(|error| {
            match error.get_ref().and_then(|inner| inner.downcast_ref()) {
                Some(rustls::Error::InvalidCertificate(_)) => ConnectionError::FalseFleet,
                Some(rustls::Error::AlertReceived(AlertDescription::InternalError)) => {
                    ConnectionError::TurnedAway(Refusal::Overload)
                }
                Some(rustls::Error::AlertReceived(AlertDescription::AccessDenied)) => {
                    ConnectionError::TurnedAway(Refusal::NoMajority)
                }
                _ => ConnectionError::Broken(error),
            }
        })?;
        Ok(Self { stream, unread: Vec::new() })
    }

    /// Sends one request and waits for its response.
    pub async fn call(&mut self, request: Request<'_>) -> Result<Response, ConnectionError> {
        self.send(request).await?;
        self.receive().await
    }

    pub async fn send(&mut self, request: Request<'_>) -> Result<(), ConnectionError> {
        self.send_bytes(&request.encode()?).await
    }

    /// Sends anything at all inside TLS, to see how a box takes it.
    pub async fn send_bytes(&mut self, bytes: &[u8]) -> Result<(), ConnectionError> {
        self.stream.get_mut().0.uncork();
        self.stream.write_all(bytes).await?;
        Ok(self.stream.flush().await?)
    }

    pub async fn receive(&mut self) -> Result<Response, ConnectionError> {
        loop {
            if let Some((response, length)) = parse(&self.unread)? {
                self.unread.drain(..length);
                return Ok(response);
            }
            if self.unread.len() >= MAX_RESPONSE {
                return Err(ConnectionError::Garbled);
            }
            self.unread.reserve(512);
            if self.stream.read_buf(&mut self.unread).await? == 0 {
                return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
            }
        }
    }
}

/// Whether a token can go in a header without ending it early.
pub(crate) fn fits_a_header(token: &str) -> bool {
    token.bytes().all(|byte| byte.is_ascii_graphic())
}

impl Request<'_> {
    fn encode(self) -> io::Result<Zeroizing<Vec<u8>>> {
        let mut json = Zeroizing::new(Vec::with_capacity(USUAL_REQUEST / 2));
        let (path, token, written) = match self {
            Self::Enroll { token, body } => ("enroll", Some(token), serde_json::to_writer(&mut *json, body)),
            Self::Begin { token, body } => ("begin", Some(token), serde_json::to_writer(&mut *json, body)),
            Self::Finish { body } => ("finish", None, serde_json::to_writer(&mut *json, body)),
            Self::Change { body } => ("change", None, serde_json::to_writer(&mut *json, body)),
            Self::Erase { body } => ("erase", None, serde_json::to_writer(&mut *json, body)),
            Self::Status { token } => ("status", Some(token), Ok(())),
        };
        written?;
        let mut bytes = Zeroizing::new(Vec::with_capacity(USUAL_REQUEST));
        write!(bytes, "POST /v1/{path} HTTP/1.1\r\nHost: {SERVER_NAME}\r\n")?;
        if let Some(token) = token {
            if !fits_a_header(token) {
                return Err(io::Error::new(io::ErrorKind::InvalidInput, "the token is not printable ASCII"));
            }
            write!(bytes, "Authorization: Bearer {token}\r\n")?;
        }
        write!(bytes, "Content-Type: application/json\r\nContent-Length: {}\r\n\r\n", json.len())?;
        bytes.extend_from_slice(&json);
        Ok(bytes)
    }
}

/// The first response and its length, once all of it is there. The body alone says what happened.
fn parse(bytes: &[u8]) -> Result<Option<(Response, usize)>, ConnectionError> {
    let mut headers = [httparse::EMPTY_HEADER; 16];
    let mut head = httparse::Response::new(&mut headers);
    let httparse::Status::Complete(start) = head.parse(bytes).map_err(|_| ConnectionError::Garbled)? else {
        return Ok(None);
    };
    let header = head.headers.iter().find(|header| header.name.eq_ignore_ascii_case("content-length"));
    let length: u16 = header
        .and_then(|header| str::from_utf8(header.value).ok()?.parse().ok())
        .ok_or(ConnectionError::Garbled)?;
    let end = start + usize::from(length);
    let Some(body) = bytes.get(start..end) else { return Ok(None) };
    Ok(Some((serde_json::from_slice(body).map_err(|_| ConnectionError::Garbled)?, end)))
}
