//! HTTP/1.1 by hand, since an attacker sends what no library would.

use std::io;
use std::sync::Arc;

use anyhow::{Context, Result};
use hushvault_client::FleetFile;
use hushvault_edge::packet::{PATH, ReplyExt};
use hushvault_protocol::wire::Reply;
use rustls::client::Resumption;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, RootCertStore};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::bench::sockets::{Counted, Sockets};
use crate::folder::Place;

/// Every connection costs the gateway a full handshake.
pub fn connector(fleet: &FleetFile) -> Result<TlsConnector> {
    let mut roots = RootCertStore::empty();
    for root in
        CertificateDer::pem_slice_iter(fleet.gateway_roots.as_deref().unwrap_or("").as_bytes())
    {
        roots.add(root.context("the fleet file's `gateway_roots` is not PEM")?)?;
    }
    let config =
        ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let mut config = config
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.resumption = Resumption::disabled();
    Ok(Arc::new(config).into())
}

pub struct Https {
    stream: TlsStream<Counted<TcpStream>>,
    unread: Vec<u8>,
    /// The gateway has said that it closes the connection.
    closing: bool,
}

impl Https {
    pub async fn connect(
        sockets: &Sockets,
        tls: &TlsConnector,
        gateway: &Place,
    ) -> io::Result<Self> {
        let name = ServerName::try_from(gateway.host.trim_matches(['[', ']']).to_owned());
        let stream = tls
            .connect(
                name.map_err(io::Error::other)?,
                sockets.tcp(&gateway.calls()).await?,
            )
            .await?;
        Ok(Self {
            stream,
            unread: Vec::with_capacity(2048),
            closing: false,
        })
    }

    pub fn is_open(&self) -> bool {
        !self.closing
    }

    /// `None` if the answer is not a reply.
    pub async fn post(&mut self, body: &[u8]) -> io::Result<Option<Reply>> {
        let head = format!(
            "POST {PATH} HTTP/1.1\r\nHost: vault\r\nContent-Type: application/octet-stream\r\nContent-Length: {}\r\n\r\n",
            body.len()
        );
        self.send(&[head.as_bytes(), body].concat()).await?;
        Ok(Reply::decode(&self.receive().await?).map(|(_, reply)| reply))
    }

    pub async fn get_many(&mut self, count: usize) -> io::Result<()> {
        self.send(&b"GET / HTTP/1.1\r\n\r\n".repeat(count)).await?;
        for _ in 0..count {
            self.receive().await?;
        }
        Ok(())
    }

    async fn send(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.stream.write_all(bytes).await?;
        self.stream.flush().await
    }

    async fn receive(&mut self) -> io::Result<Vec<u8>> {
        loop {
            if let Some(body) = self.take_body()? {
                return Ok(body);
            }
            if self.stream.read_buf(&mut self.unread).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
    }

    fn take_body(&mut self) -> io::Result<Option<Vec<u8>>> {
        let mut headers = [httparse::EMPTY_HEADER; 24];
        let mut head = httparse::Response::new(&mut headers);
        let httparse::Status::Complete(start) =
            head.parse(&self.unread).map_err(io::Error::other)?
        else {
            return Ok(None);
        };
        let header = |name: &str| {
            str::from_utf8(
                head.headers
                    .iter()
                    .find(|header| header.name.eq_ignore_ascii_case(name))?
                    .value,
            )
            .ok()
        };
        self.closing = header("connection") == Some("close");
        let rest = &self.unread[start..];
        let whole = if header("transfer-encoding") == Some("chunked") {
            chunked(rest)?
        } else {
            let length = header("content-length").and_then(|text| text.parse().ok());
            let body = rest.get(..length.unwrap_or(0));
            body.map(|body| (body.to_vec(), body.len()))
        };
        Ok(whole.map(|(body, used)| {
            self.unread.drain(..start + used);
            body
        }))
    }
}

/// A streamed body, and how many of the `bytes` it took, once it is whole. Gateways send no trailers.
fn chunked(bytes: &[u8]) -> io::Result<Option<(Vec<u8>, usize)>> {
    let (mut body, mut rest) = (Vec::new(), bytes);
    loop {
        let head = httparse::parse_chunk_size(rest).map_err(|_| io::ErrorKind::InvalidData)?;
        let httparse::Status::Complete((start, size)) = head else {
            return Ok(None);
        };
        let Some((chunk, [_, _, after @ ..])) = rest[start..].split_at_checked(size as usize)
        else {
            return Ok(None);
        };
        body.extend_from_slice(chunk);
        rest = after;
        if size == 0 {
            return Ok(Some((body, bytes.len() - rest.len())));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_streamed_body_is_taken_only_when_whole_and_leaves_the_next_response() {
        let streamed = b"2\r\nab\r\nA\r\n01234\r\n789\r\n0\r\n\r\n";
        assert!((0..streamed.len()).all(|end| chunked(&streamed[..end]).unwrap().is_none()));
        let read = chunked(&[streamed, &b"HTTP"[..]].concat()).unwrap();
        assert_eq!(read, Some((b"ab01234\r\n789".to_vec(), streamed.len())));
    }
}
