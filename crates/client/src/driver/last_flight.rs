//! Sends the end of a TLS handshake in one packet with the first request.
//!
//! That is one packet less to lose, and a gateway wakes once for both.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, BufWriter, ReadBuf};

use super::transport::Stream;

pub struct LastFlight {
    stream: BufWriter<Box<dyn Stream>>,
    /// Meanwhile what is written leaves only when a reply to it is awaited, which the last flight's is not.
    is_shaking_hands: bool,
    has_request: bool,
}

impl LastFlight {
    pub fn new(stream: Box<dyn Stream>) -> Self {
        Self {
            stream: BufWriter::with_capacity(4096, stream),
            is_shaking_hands: true,
            has_request: false,
        }
    }

    pub fn end_handshake(&mut self) {
        self.is_shaking_hands = false;
    }
}

impl AsyncRead for LastFlight {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if self.is_shaking_hands {
            ready!(Pin::new(&mut self.stream).poll_flush(context))?;
        }
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for LastFlight {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.has_request = !self.is_shaking_hands;
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        match self.has_request {
            true => Pin::new(&mut self.stream).poll_flush(context),
            false => Poll::Ready(Ok(())),
        }
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
