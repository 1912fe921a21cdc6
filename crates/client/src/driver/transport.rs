//! How bytes reach a gateway. Calls are sealed, so a transport need not be trusted.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use socket2::{Domain, Socket, Type};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpSocket, TcpStream, UdpSocket, lookup_host};

pub type Pending<T> = Pin<Box<dyn Future<Output = io::Result<T>> + Send>>;

/// From a phone to one gateway.
#[derive(Clone, Copy, Debug)]
pub struct Route<'a> {
    /// The site that the app named, if it did.
    pub from_site: Option<usize>,
    /// The fleet file's `nearest` is in no known site.
    pub to_site: Option<usize>,
    /// As `host:port`.
    pub address: &'a str,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    Datagrams,
    Connection,
}

/// Implement this to use the app's own HTTPS stack or a proxy, or to add delay in a test.
pub trait Transport: Send + Sync {
    /// Sends nothing. After an error the client does without datagrams to this gateway.
    fn datagrams(&self, route: Route) -> Pending<Box<dyn Datagrams>>;

    fn connect(&self, route: Route) -> Pending<Connection>;

    /// Looks up `host:port`. The library then races the addresses, and each [`Route`] has one in place of the name.
    ///
    /// With `None` the transport is given the name, as a proxy or an HTTP stack needs.
    fn lookup(&self, _name: &str, _way: Way) -> Option<Pending<Vec<SocketAddr>>> {
        None
    }
}

/// A socket that is connected to one gateway. An error says that nothing listens there.
pub trait Datagrams: Send {
    /// Never waits: a datagram that finds no room is lost.
    fn send(&mut self, datagram: &[u8]) -> io::Result<()>;

    /// Gives the length of the next datagram, which it has put into `buffer`.
    fn poll_receive(&mut self, context: &mut Context, buffer: &mut [u8])
    -> Poll<io::Result<usize>>;
}

pub enum Connection {
    /// An established connection, on which the library speaks TLS and HTTP. To shut it down must reach the gateway, and
    /// leave it open for reading.
    Stream(Box<dyn Stream>),
    /// Someone else's HTTP stack, which connects when it is first used.
    Stack(Box<dyn Post>),
}

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

pub trait Post: Send {
    /// Posts `application/octet-stream`, and gives the body of a response with status 200. All else is an error.
    fn post(&mut self, url: &str, body: Vec<u8>) -> Pending<Vec<u8>>;
}

/// The operating system's UDP and TCP.
#[derive(Clone, Copy, Debug)]
pub struct System;

impl Transport for System {
    fn datagrams(&self, route: Route) -> Pending<Box<dyn Datagrams>> {
        let address = route.address.to_owned();
        Box::pin(async move { Ok(Box::new(Self::udp(&address).await?) as Box<dyn Datagrams>) })
    }

    fn connect(&self, route: Route) -> Pending<Connection> {
        let address = route.address.to_owned();
        Box::pin(async move { Ok(Connection::Stream(Box::new(Self::tcp(&address).await?))) })
    }

    fn lookup(&self, name: &str, _: Way) -> Option<Pending<Vec<SocketAddr>>> {
        let name = name.to_owned();
        Some(Box::pin(async { Ok(lookup_host(name).await?.collect()) }))
    }
}

impl System {
    /// Takes the first of the host's addresses that accepts.
    pub async fn tcp(address: &str) -> io::Result<TcpStream> {
        let mut outcome = Err(io::ErrorKind::AddrNotAvailable.into());
        for address in lookup_host(address).await? {
            outcome = stream_to(address).await;
            if outcome.is_ok() {
                break;
            }
        }
        outcome
    }

    /// Takes the first of the host's addresses to which there is a route.
    pub async fn udp(address: &str) -> io::Result<UdpSocket> {
        let mut outcome = Err(io::ErrorKind::AddrNotAvailable.into());
        for address in lookup_host(address).await? {
            outcome = connected(address);
            if outcome.is_ok() {
                break;
            }
        }
        outcome
    }
}

async fn stream_to(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = match address {
        SocketAddr::V4(_) => TcpSocket::new_v4()?,
        SocketAddr::V6(_) => TcpSocket::new_v6()?,
    };
    socket.set_nodelay(true)?;
    // Most connections lose the race with datagrams. A reset ends those in the gateway's kernel, where an orderly close
    // would have the gateway accept each one.
    socket.set_zero_linger()?;
    // Acknowledgements then travel with the next message of the handshake, and not in packets of their own.
    #[cfg(any(target_os = "linux", target_os = "android"))]
    socket2::SockRef::from(&socket).set_tcp_quickack(false)?;
    socket.connect(address).await
}

/// Connecting binds as well, and makes the kernel report a port at which nothing listens.
fn connected(address: SocketAddr) -> io::Result<UdpSocket> {
    #[cfg(any(target_os = "linux", target_os = "android"))]
    let socket = Socket::new(
        Domain::for_address(address),
        Type::DGRAM.nonblocking(),
        None,
    )?;
    #[cfg(not(any(target_os = "linux", target_os = "android")))]
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)
        .and_then(|socket| socket.set_nonblocking(true).map(|()| socket))?;
    socket.connect(&address.into())?;
    UdpSocket::from_std(socket.into())
}

impl Datagrams for UdpSocket {
    fn send(&mut self, datagram: &[u8]) -> io::Result<()> {
        // Tokio would not send on a new socket before its next turn of the event loop.
        match socket2::SockRef::from(&*self).send(datagram) {
            Err(error) if error.kind() != io::ErrorKind::WouldBlock => Err(error),
            _ => Ok(()),
        }
    }

    fn poll_receive(
        &mut self,
        context: &mut Context,
        buffer: &mut [u8],
    ) -> Poll<io::Result<usize>> {
        let mut buffer = ReadBuf::new(buffer);
        ready!(self.poll_recv(context, &mut buffer))?;
        Poll::Ready(Ok(buffer.filled().len()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_connection_that_is_dropped_unused_is_reset() {
        let gateway = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let phone = stream_to(gateway.local_addr().unwrap()).await.unwrap();
        let (mut accepted, _) = gateway.accept().unwrap();
        drop(phone);
        let error = io::Read::read(&mut accepted, &mut [0]).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionReset);
    }
}
