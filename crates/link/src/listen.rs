//! Sockets to listen on.

use std::io;
use std::net::SocketAddr;

use socket2::{Domain, Socket, Type};

/// An unbound socket. Bound to `[::]`, it takes IPv4 too, whatever the host's `net.ipv6.bindv6only` says.
pub fn socket_for(address: SocketAddr, kind: Type) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), kind, None)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    Ok(socket)
}

/// A TCP listener on such a socket, for the runtime of the calling thread.
pub fn tcp(address: SocketAddr) -> io::Result<tokio::net::TcpListener> {
    let socket = socket_for(address, Type::STREAM)?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    // Accepted connections inherit this.
    socket.set_tcp_nodelay(true)?;
    socket.bind(&address.into())?;
    socket.listen(65_535)?;
    tokio::net::TcpListener::from_std(socket.into())
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    const IN_NAMESPACE: &str = "HUSHVAULT_TEST_BINDV6ONLY";

    /// It runs itself again in a network namespace, where it may change the default.
    #[test]
    #[ignore = "needs network namespaces"]
    fn sockets_take_ipv4_on_a_host_that_keeps_the_families_apart() {
        if std::env::var_os(IN_NAMESPACE).is_none() {
            let again = "echo 1 > /proc/sys/net/ipv6/bindv6only && exec \"$0\" --ignored listen::";
            let mut unshare = Command::new("unshare");
            unshare.args(["--map-root-user", "--net", "sh", "-c", again]);
            unshare.arg(std::env::current_exe().unwrap());
            return assert!(unshare.env(IN_NAMESPACE, "1").status().unwrap().success());
        }
        let address: SocketAddr = "[::]:0".parse().unwrap();
        for kind in [Type::STREAM, Type::DGRAM] {
            assert!(
                Socket::new(Domain::IPV6, kind, None)
                    .unwrap()
                    .only_v6()
                    .unwrap()
            );
            assert!(!socket_for(address, kind).unwrap().only_v6().unwrap());
        }
    }
}
