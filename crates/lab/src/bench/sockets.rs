//! Sockets for one machine that plays millions of phones.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use hushvault_client::transport::{Connection, Datagrams, Pending, Route, System, Transport};
use socket2::{Domain, Socket, Type};
use tokio::net::{TcpStream, UdpSocket};

/// What systems commonly leave to outgoing traffic.
const PORTS: Range<usize> = 32_768..61_000;
/// How many of them honest phones may hold at once. The rest are for attackers.
pub const MOST_PORTS: usize = 24_000;

pub struct ManyPhones;

impl Transport for ManyPhones {
    fn datagrams(&self, route: Route) -> Pending<Box<dyn Datagrams>> {
        let address = route.address.to_owned();
        Box::pin(async move { Ok(Box::new(udp(&address).await?) as Box<dyn Datagrams>) })
    }

    fn connect(&self, route: Route) -> Pending<Connection> {
        let address = route.address.to_owned();
        Box::pin(async move { Ok(Connection::Stream(Box::new(tcp(&address).await?))) })
    }
}

/// It closes with a reset, or closed connections would hold all the machine's ports for a minute each.
pub async fn tcp(address: &str) -> io::Result<TcpStream> {
    let stream = System::tcp(address).await?;
    stream.set_zero_linger()?;
    Ok(stream)
}

/// It takes ports in turn. The system would pick them at random, and a gateway would then take a new phone for
/// the attacker who had its port a moment ago.
pub async fn udp(address: &str) -> io::Result<UdpSocket> {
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
