//! Sockets for one machine that plays millions of phones.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock};
use std::task::{Context, Poll};

use hushvault_client::transport::{Connection, Datagrams, Pending, Route, System, Transport};
use socket2::{Domain, Socket, Type};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpStream, UdpSocket};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// What systems commonly leave to outgoing traffic.
const PORTS: Range<usize> = 32_768..61_000;
/// How many of them honest phones may hold at once. The rest are for attackers.
pub const MOST_PORTS: usize = 24_000;

/// Opens no more than so many sockets at once. In an outage each phone wants one for every gateway that it has tried,
/// and together they would take the files that the runner needs to restart a box.
#[derive(Clone)]
pub struct Sockets {
    room: Arc<Semaphore>,
    counts: Arc<Counts>,
}

#[derive(Default)]
struct Counts {
    waits: AtomicU64,
    datagrams: AtomicU64,
    connections: AtomicU64,
}

/// A socket, which gives its place back when it is dropped.
pub struct Counted<S> {
    pub socket: S,
    pub place: OwnedSemaphorePermit,
}

impl Sockets {
    pub fn new(most: usize) -> Self {
        Self {
            room: Semaphore::new(most).into(),
            counts: Arc::default(),
        }
    }

    pub async fn tcp(&self, address: &str) -> io::Result<Counted<TcpStream>> {
        self.counts.connections.fetch_add(1, Ordering::Relaxed);
        self.open(System::tcp(address)).await
    }

    pub async fn udp(&self, address: &str) -> io::Result<Counted<UdpSocket>> {
        self.open(udp(address)).await
    }

    pub fn count_datagram(&self) {
        self.counts.datagrams.fetch_add(1, Ordering::Relaxed);
    }

    /// Since the last call: how many have had to wait for a socket, the lean phones' datagrams, and the connections.
    pub fn take_counts(&self) -> [u64; 3] {
        let Counts {
            waits,
            datagrams,
            connections,
        } = &*self.counts;
        [waits, datagrams, connections].map(|count| count.swap(0, Ordering::Relaxed))
    }

    async fn open<S>(
        &self,
        opening: impl Future<Output = io::Result<S>>,
    ) -> io::Result<Counted<S>> {
        if self.room.available_permits() == 0 {
            self.counts.waits.fetch_add(1, Ordering::Relaxed);
        }
        let place = self.room.clone().acquire_owned().await;
        Ok(Counted {
            place: place.map_err(io::Error::other)?,
            socket: opening.await?,
        })
    }
}

impl crate::distance::Network for Sockets {}

impl Transport for Sockets {
    fn datagrams(&self, route: Route) -> Pending<Box<dyn Datagrams>> {
        let (this, address) = (self.clone(), route.address.to_owned());
        Box::pin(async move { Ok(Box::new(this.udp(&address).await?) as Box<dyn Datagrams>) })
    }

    fn connect(&self, route: Route) -> Pending<Connection> {
        let (this, address) = (self.clone(), route.address.to_owned());
        Box::pin(async move { Ok(Connection::Stream(Box::new(this.tcp(&address).await?))) })
    }
}

impl Datagrams for Counted<UdpSocket> {
    fn send(&mut self, datagram: &[u8]) -> io::Result<()> {
        Datagrams::send(&mut self.socket, datagram)
    }

    fn poll_receive(
        &mut self,
        context: &mut Context,
        buffer: &mut [u8],
    ) -> Poll<io::Result<usize>> {
        self.socket.poll_receive(context, buffer)
    }
}

impl AsyncRead for Counted<TcpStream> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(context, buffer)
    }
}

impl AsyncWrite for Counted<TcpStream> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

/// It takes ports in turn. The system would pick them at random, and a gateway would then take a new phone for
/// the attacker who had its port a moment ago.
async fn udp(address: &str) -> io::Result<UdpSocket> {
    let Ok(to @ SocketAddr::V4(_)) = address.parse() else {
        return System::udp(address).await;
    };
    let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
    socket.set_nonblocking(true)?;
    // If none of these is free, connecting binds to any port that is.
    let _ = (0..16).find(|_| socket.bind(&next_source(to).into()).is_ok());
    socket.connect(&to.into())?;
    UdpSocket::from_std(socket.into())
}

/// On loopback, each round of the ports has an address of its own.
fn next_source(to: SocketAddr) -> SocketAddr {
    static TURN: LazyLock<AtomicUsize> =
        LazyLock::new(|| rand::random_range(0..256 * PORTS.len()).into());
    let turn = TURN.fetch_add(1, Ordering::Relaxed);
    let round = (turn / PORTS.len()) as u8;
    let ip = if to.ip().is_loopback() {
        Ipv4Addr::new(127, 1, round, 1)
    } else {
        Ipv4Addr::UNSPECIFIED
    };
    (ip, (PORTS.start + turn % PORTS.len()) as u16).into()
}
