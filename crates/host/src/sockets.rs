//! TCP sockets, tuned for short waits.

use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use hushvault_link::dial::Name;
use socket2::{SockRef, Socket, Type};
use tokio::net::{TcpListener, TcpStream};

use crate::tuning::LISTEN_BACKLOG;

pub const CUBIC: &[u8] = b"cubic";
pub const BBR: &[u8] = b"bbr";

/// A bound port, which no runtime has taken yet.
pub struct Port(std::net::TcpListener);

impl Port {
    pub fn bind(address: SocketAddr, patience: Duration) -> io::Result<Self> {
        let socket = hushvault_link::listen::socket_for(address, Type::STREAM)?;
        socket.set_reuse_address(true)?;
        socket.set_nonblocking(true)?;
        // Accepted connections inherit this, which saves two system calls on each.
        tune(&socket)?;
        let deadline = Instant::now() + patience;
        while let Err(error) = socket.bind(&address.into()) {
            if error.kind() != io::ErrorKind::AddrInUse || Instant::now() >= deadline {
                return Err(error);
            }
            std::thread::sleep(Duration::from_millis(20));
        }
        socket.listen(LISTEN_BACKLOG)?;
        // Acknowledgements ride on replies. Connections inherit this too, but only if it is set after listening.
        socket.set_tcp_quickack(false)?;
        Ok(Self(socket.into()))
    }

    /// Hands the port to the runtime of the calling thread.
    pub fn listen(self) -> io::Result<TcpListener> {
        TcpListener::from_std(self.0)
    }
}

pub async fn connect(name: &mut Name) -> io::Result<TcpStream> {
    let stream = name.connect().await?;
    tune(&SockRef::from(&stream))?;
    Ok(stream)
}

fn tune(socket: &Socket) -> io::Result<()> {
    // BBR lengthens the slowest waits. Not every kernel lets us choose.
    let _ = socket.set_tcp_congestion(CUBIC);
    socket.set_tcp_nodelay(true)
}
