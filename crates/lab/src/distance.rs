//! Puts a client a round trip away from the gateways of other sites, and behind a slow link to all of them.
//!
//! The whole round trip is added to what the client receives. Its waits are then those of a real network,
//! however it splits its writes, while the gateway hears each request half a round trip early.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use hushvault_client::transport::{
    Connection, Datagrams, Pending, Route, Stream, System, Transport, Way,
};
use hushvault_map::Map;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep};

const CHUNK: usize = 4096;
/// Plays the part of TCP's window.
const MOST_CHUNKS_UNDER_WAY: usize = 64;

/// A transport that [`Distance`] can go through.
pub trait Network: Transport {
    /// A socket whose datagrams come so late, if the transport has a cheaper way to one than a timer for each.
    fn delayed_datagrams(&self, _: Route, _: Duration) -> Option<Box<dyn Datagrams>> {
        None
    }
}

impl Network for System {}

/// Goes through `inner`, and adds delay.
pub struct Distance<T = System> {
    pub map: Map,
    /// The round trip of the phone's own link.
    pub link: Duration,
    pub inner: T,
}

impl Distance {
    pub fn new(map: Map) -> Self {
        Self {
            map,
            link: Duration::ZERO,
            inner: System,
        }
    }
}

impl<T> Distance<T> {
    /// A phone that names no site is in site 0, and one in a site that the map lacks is far from all. A gateway in no
    /// known site is the nearest.
    fn of(&self, route: Route) -> Duration {
        let ms = match (route.from_site.unwrap_or(0), route.to_site) {
            (_, None) => 0,
            (from, Some(to)) if from.max(to) < self.map.sites() => self.map.rtt_ms(from, to),
            _ => self.map.longest_ms(),
        };
        self.link + Duration::from_millis(ms)
    }
}

impl<T: Network> Transport for Distance<T> {
    fn lookup(&self, name: &str, way: Way) -> Option<Pending<Vec<SocketAddr>>> {
        self.inner.lookup(name, way)
    }

    fn datagrams(&self, route: Route) -> Pending<Box<dyn Datagrams>> {
        let rtt = self.of(route);
        if let Some(socket) = self.inner.delayed_datagrams(route, rtt) {
            return Box::pin(std::future::ready(Ok(socket)));
        }
        let opening = self.inner.datagrams(route);
        if rtt.is_zero() {
            return opening;
        }
        Box::pin(async move { Ok(Box::new(Far::new(opening.await?, rtt)) as Box<dyn Datagrams>) })
    }

    fn connect(&self, route: Route) -> Pending<Connection> {
        let (rtt, connecting) = (self.of(route), self.inner.connect(route));
        if rtt.is_zero() {
            return connecting;
        }
        Box::pin(async move {
            // TCP's own handshake, or the news that nobody listens.
            sleep(rtt).await;
            match connecting.await? {
                Connection::Stream(stream) => {
                    Ok(Connection::Stream(Box::new(Far::new(stream, rtt))))
                }
                Connection::Stack(_) => {
                    Err(io::Error::other("another's HTTP stack cannot be delayed"))
                }
            }
        })
    }
}

struct Far<S> {
    stream: S,
    rtt: Duration,
    /// What has been read, and when it is due. An empty chunk is the end of a stream.
    under_way: VecDeque<(Instant, io::Result<Bytes>)>,
    ended: bool,
    timer: Pin<Box<Sleep>>,
}

impl<S> Far<S> {
    fn new(stream: S, rtt: Duration) -> Self {
        Self {
            stream,
            rtt,
            under_way: VecDeque::new(),
            ended: false,
            timer: Box::pin(sleep(rtt)),
        }
    }

    fn poll_due(&mut self, context: &mut Context<'_>) -> Poll<(Instant, io::Result<Bytes>)> {
        let Some(&(due, _)) = self.under_way.front() else {
            return Poll::Pending;
        };
        if Instant::now() < due {
            self.timer.as_mut().reset(due);
            ready!(self.timer.as_mut().poll(context));
        }
        self.under_way
            .pop_front()
            .map_or(Poll::Pending, Poll::Ready)
    }
}

impl Datagrams for Far<Box<dyn Datagrams>> {
    /// The news that nobody listens comes late too, as a failure to receive.
    fn send(&mut self, datagram: &[u8]) -> io::Result<()> {
        if let Err(error) = self.stream.send(datagram) {
            self.under_way
                .push_back((Instant::now() + self.rtt, Err(error)));
        }
        Ok(())
    }

    fn poll_receive(
        &mut self,
        context: &mut Context,
        buffer: &mut [u8],
    ) -> Poll<io::Result<usize>> {
        while self.under_way.len() < MOST_CHUNKS_UNDER_WAY
            && let Poll::Ready(read) = self.stream.poll_receive(context, buffer)
        {
            let datagram = read.map(|length| Bytes::copy_from_slice(&buffer[..length]));
            self.under_way
                .push_back((Instant::now() + self.rtt, datagram));
        }
        let datagram = ready!(self.poll_due(context)).1?;
        let length = datagram.len().min(buffer.len());
        buffer[..length].copy_from_slice(&datagram[..length]);
        Poll::Ready(Ok(length))
    }
}

impl<S: Stream> Far<S> {
    /// Reads on while earlier bytes wait, so that each is stamped when it came and delays do not add up.
    fn stamp_arrivals(&mut self, context: &mut Context<'_>) {
        let mut room = [std::mem::MaybeUninit::uninit(); CHUNK];
        while !self.ended && self.under_way.len() < MOST_CHUNKS_UNDER_WAY {
            let mut buffer = ReadBuf::uninit(&mut room);
            let Poll::Ready(read) = Pin::new(&mut self.stream).poll_read(context, &mut buffer)
            else {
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
        if far.ended && far.under_way.is_empty() {
            return Poll::Ready(Ok(()));
        }
        let (due, chunk) = ready!(far.poll_due(context));
        let mut chunk = chunk?;
        buffer.put_slice(&chunk.split_to(chunk.len().min(buffer.remaining())));
        if !chunk.is_empty() {
            far.under_way.push_front((due, Ok(chunk)));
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
        assert_eq!(
            heard,
            [
                (Some(b'a'), 80),
                (Some(b'b'), 80),
                (Some(b'c'), 90),
                (None, 100)
            ]
        );
    }
}
