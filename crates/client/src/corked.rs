//! Lets the end of the handshake and the first request share a packet. A box's work follows its packets.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, BufWriter, ReadBuf};

use crate::Stream;

/// More than the client's hello, or than its last flight and a usual request.
const ROOM: usize = 2048;

/// Until it is uncorked, what is written leaves only when a reply is awaited.
pub struct Corked {
    stream: BufWriter<Box<dyn Stream>>,
    corked: bool,
}

impl Corked {
    pub fn new(stream: Box<dyn Stream>) -> Self {
        Self { stream: BufWriter::with_capacity(ROOM, stream), corked: true }
    }

    pub fn uncork(&mut self) {
        self.corked = false;
    }
}

impl AsyncRead for Corked {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.stream).poll_flush(cx))?;
        Pin::new(&mut self.stream).poll_read(cx, buffer)
    }
}

impl AsyncWrite for Corked {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        if self.corked { Poll::Ready(Ok(())) } else { Pin::new(&mut self.stream).poll_flush(cx) }
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
