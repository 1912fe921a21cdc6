//! How bytes reach a box. TLS runs on top, so a connector need not be trusted.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;

use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpSocket, TcpStream, lookup_host};

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// From a client to one box.
#[derive(Clone, Copy, Debug)]
pub struct Route<'a> {
    pub from_site: usize,
    pub to_site: usize,
    /// Boxes are numbered through all sites, in the order of the fleet file.
    pub to_box: usize,
    pub address: &'a str,
}

pub type Connecting<'a> = Pin<Box<dyn Future<Output = io::Result<Box<dyn Stream>>> + Send + 'a>>;

/// Implement this to go through a proxy, or to add delay in a test.
pub trait Connector: Send + Sync {
    fn connect<'a>(&'a self, route: Route<'a>) -> Connecting<'a>;
}

/// Plain TCP to the address in the fleet file.
pub struct Tcp;

impl Tcp {
    /// Tries each of the host's addresses in turn.
    pub async fn dial(address: &str) -> io::Result<TcpStream> {
        let mut outcome = Err(io::ErrorKind::AddrNotAvailable.into());
        for address in lookup_host(address).await? {
            outcome = async { socket_for(address)?.connect(address).await }.await;
            if outcome.is_ok() {
                break;
            }
        }
        outcome
    }
}

fn socket_for(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_nodelay(true)?;
    // Every packet from a box is answered at once, so no acknowledgement needs a packet of its own.
    #[cfg(any(target_os = "linux", target_os = "android"))]
    socket2::SockRef::from(&socket).set_tcp_quickack(false)?;
    Ok(socket)
}

impl Connector for Tcp {
    fn connect<'a>(&'a self, route: Route<'a>) -> Connecting<'a> {
        Box::pin(async move { Ok(Box::new(Self::dial(route.address).await?) as Box<dyn Stream>) })
    }
}
