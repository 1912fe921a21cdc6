//! Puts a client a round trip away from the boxes of other sites.
//!
//! The whole round trip is added to what the client receives. Its waits are then those of a real network,
//! however it splits its writes, while the box hears each request half a round trip early.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use hushvault_client::{Connecting, Connector, Route, Stream, Tcp};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep};

const CHUNK: usize = 4096;
/// Plays the part of TCP's window.
const MOST_CHUNKS_UNDER_WAY: usize = 64;

/// Connects through `inner`, and delays whatever crosses between sites.
pub struct Distance<C = Tcp> {
    pub rtt: Duration,
    pub inner: C,
}

impl Distance {
    pub fn new(rtt: Duration) -> Self {
        Self { rtt, inner: Tcp }
    }
}

impl<C: Connector> Connector for Distance<C> {
    fn connect<'a>(&'a self, route: Route<'a>) -> Connecting<'a> {
        if self.rtt.is_zero() || route.from_site == route.to_site {
            return self.inner.connect(route);
        }
        Box::pin(async move {
            // TCP's own handshake, or the news that nobody listens.
            sleep(self.rtt).await;
            Ok(Box::new(Far::new(self.inner.connect(route).await?, self.rtt)) as Box<dyn Stream>)
        })
    }
}

struct Far<S> {
    stream: S,
    rtt: Duration,
    /// What has been read, and when it is due. An empty chunk is the end of the stream.
    under_way: VecDeque<(Instant, io::Result<Bytes>)>,
    ended: bool,
    timer: Pin<Box<Sleep>>,
}

impl<S: Stream> Far<S> {
    fn new(stream: S, rtt: Duration) -> Self {
        Self { stream, rtt, under_way: VecDeque::new(), ended: false, timer: Box::pin(sleep(rtt)) }
    }

    /// Reads on while earlier bytes wait, so that each is stamped when it came and delays do not add up.
    fn stamp_arrivals(&mut self, context: &mut Context<'_>) {
        let mut room = [std::mem::MaybeUninit::uninit(); CHUNK];
        while !self.ended && self.under_way.len() < MOST_CHUNKS_UNDER_WAY {
            let mut buffer = ReadBuf::uninit(&mut room);
            let Poll::Ready(read) = Pin::new(&mut self.stream).poll_read(context, &mut buffer) else {
                return;
            };
            self.ended = buffer.filled().is_empty();
            let chunk = read.map(|()| Bytes::copy_from_slice(buffer.filled()));
            self.under_way.push_back((Instant::now() + self.rtt, chunk));
        }
    }
}

impl<S: Stream> AsyncRead for Far<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let far = self.get_mut();
        far.stamp_arrivals(context);
        let Some(&(due, _)) = far.under_way.front() else {
            return if far.ended { Poll::Ready(Ok(())) } else { Poll::Pending };
        };
        if Instant::now() < due {
            far.timer.as_mut().reset(due);
            ready!(far.timer.as_mut().poll(context));
        }
        if let Some((_, chunk)) = far.under_way.pop_front() {
            let mut chunk = chunk?;
            buffer.put_slice(&chunk.split_to(chunk.len().min(buffer.remaining())));
            if !chunk.is_empty() {
                far.under_way.push_front((due, Ok(chunk)));
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: Stream> AsyncWrite for Far<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn each_byte_and_the_close_come_one_round_trip_late_and_delays_do_not_add_up() {
        let (near, mut server) = duplex(64);
        let mut far = Far::new(near, Duration::from_millis(80));
        let start = Instant::now();
        tokio::spawn(async move {
            for bytes in [&b"ab"[..], b"c"] {
                server.write_all(bytes).await.unwrap();
                sleep(Duration::from_millis(10)).await;
            }
        });
        let mut heard = Vec::new();
        for _ in 0..4 {
            heard.push((far.read_u8().await.ok(), start.elapsed().as_millis()));
        }
        assert_eq!(heard, [(Some(b'a'), 80), (Some(b'b'), 80), (Some(b'c'), 90), (None, 100)]);
    }
}
