//! As much HTTP/1.1 as the admin port needs: small requests of a stated length, one after another.

use std::io::{self, Write};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const MAX_HEADERS: usize = 32;

#[derive(Debug, PartialEq, Eq)]
pub struct HttpRequest<'a> {
    pub method: &'a str,
    pub path: &'a str,
    pub body: &'a [u8],
    /// The client wants the connection closed after the response.
    pub last: bool,
    /// How many bytes the request takes, head and body together.
    pub len: usize,
}

impl HttpRequest<'_> {
    /// Health checks ask for a page with `HEAD` or `OPTIONS` too, and may add a query.
    fn plain(mut self) -> Self {
        if matches!(self.method, "HEAD" | "OPTIONS") {
            self.method = "GET";
        }
        self.path = self.path.split('?').next().unwrap_or_default();
        self
    }
}

/// After any of these the start of the next request is unknown, so the connection must close.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadRequest {
    #[error("this is not an HTTP/1.1 request")]
    Malformed,
    #[error("the request is larger than {0} bytes")]
    TooLarge(usize),
    #[error("give the body's length in one Content-Length header, with no Transfer-Encoding")]
    Length,
}

impl BadRequest {
    pub fn status(self) -> &'static str {
        match self {
            Self::Malformed | Self::Length => "400 Bad Request",
            Self::TooLarge(_) => "413 Content Too Large",
        }
    }
}

/// Parses the first request in `bytes`. `None` asks for more, and never comes once `limit` bytes are there.
pub fn parse(bytes: &[u8], limit: usize) -> Result<Option<HttpRequest<'_>>, BadRequest> {
    let bytes = &bytes[..bytes.len().min(limit)];
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADERS];
    let mut head = httparse::Request::new(&mut headers);
    let head_len = match head.parse(bytes).map_err(|_| BadRequest::Malformed)? {
        httparse::Status::Complete(len) => len,
        httparse::Status::Partial if bytes.len() == limit => {
            return Err(BadRequest::TooLarge(limit));
        }
        httparse::Status::Partial => return Ok(None),
    };
    let len = head_len.saturating_add(body_len(head.headers)?);
    if len > limit {
        return Err(BadRequest::TooLarge(limit));
    }
    let close =
        values(head.headers, "connection").any(|value| value.eq_ignore_ascii_case(b"close"));
    Ok(bytes.get(head_len..len).map(|body| HttpRequest {
        method: head.method.unwrap_or_default(),
        path: head.path.unwrap_or_default(),
        body,
        last: close || head.version == Some(0),
        len,
    }))
}

fn values<'a>(headers: &[httparse::Header<'a>], name: &str) -> impl Iterator<Item = &'a [u8]> {
    headers
        .iter()
        .filter(move |header| header.name.eq_ignore_ascii_case(name))
        .map(|header| header.value)
}

fn body_len(headers: &[httparse::Header]) -> Result<usize, BadRequest> {
    let mut lengths = values(headers, "content-length");
    let digits = lengths.next().unwrap_or(b"0");
    let ambiguous =
        lengths.next().is_some() || values(headers, "transfer-encoding").next().is_some();
    if ambiguous || !digits.iter().all(u8::is_ascii_digit) {
        return Err(BadRequest::Length);
    }
    str::from_utf8(digits)
        .ok()
        .and_then(|digits| digits.parse().ok())
        .ok_or(BadRequest::Length)
}

/// The server's end of a connection.
pub(crate) struct Connection<S> {
    stream: S,
    limit: usize,
    input: Vec<u8>,
    output: Vec<u8>,
    last: bool,
    /// The request was a `HEAD`.
    omits_body: bool,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Connection<S> {
    pub fn new(stream: S, limit: usize) -> Self {
        Self {
            stream,
            limit,
            input: Vec::with_capacity(limit),
            output: Vec::new(),
            last: false,
            omits_body: false,
        }
    }

    /// Sends the pending response, then reads a request and decodes it. `None` means that it is over.
    pub async fn next<T>(
        &mut self,
        decode: impl FnOnce(Result<HttpRequest, BadRequest>) -> T,
    ) -> Option<T> {
        self.send().await.ok()?;
        if self.last {
            self.close().await.ok();
            return None;
        }
        let request = loop {
            if let Some(request) = parse(&self.input, self.limit).transpose() {
                break request;
            }
            if self.stream.read_buf(&mut self.input).await.ok()? == 0 {
                return None;
            }
        };
        let len = request
            .as_ref()
            .map_or(self.input.len(), |request| request.len);
        self.last = request.as_ref().map_or(true, |request| request.last);
        self.omits_body = request.as_ref().is_ok_and(|it| it.method == "HEAD");
        let decoded = decode(request.map(HttpRequest::plain));
        self.input.drain(..len);
        Some(decoded)
    }

    /// Prepares a response, which `next` sends in one write.
    pub fn respond(&mut self, status: &str, content_type: &str, body: &[u8]) {
        let close = if self.last {
            "connection: close\r\n"
        } else {
            ""
        };
        let length = body.len();
        write!(
            self.output,
            "HTTP/1.1 {status}\r\ncontent-type: {content_type}\r\n"
        )
        .and_then(|()| write!(self.output, "content-length: {length}\r\n{close}\r\n"))
        .expect("writing to memory cannot fail");
        if !self.omits_body {
            self.output.extend_from_slice(body);
        }
    }

    async fn send(&mut self) -> io::Result<()> {
        self.stream.write_all(&self.output).await?;
        self.stream.flush().await?;
        self.output.clear();
        Ok(())
    }

    /// Closing with unread input would reset the connection, and the client might lose our last response.
    async fn close(&mut self) -> io::Result<u64> {
        self.stream.shutdown().await?;
        tokio::io::copy(
            &mut (&mut self.stream).take(1 << 20),
            &mut tokio::io::sink(),
        )
        .await
    }
}
