//! Loopback ports that stay a box's or a gateway's own even while it is dead.
//!
//! They lie below the range that the system hands to outgoing connections. Each one's ports are followed
//! by one more, which the lab keeps bound: another fleet, of any user, sees that and looks elsewhere.
//!
//! Closing a socket does not free its port at once. A program that another thread is starting has a copy of every
//! socket until its `exec`. So no socket here may be in anyone's way after it is dropped.

use std::io;
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener};
use std::ops::Range;

use anyhow::{Context, Result};
use socket2::{Domain, SockRef, Socket, Type};

use crate::folder::Place;

const STRIDE: u16 = Place::PORTS + 1;
/// Linux starts its ephemeral ports at 32768, and others higher still.
const BLOCKS: Range<u16> = 12_000 / STRIDE..32_000 / STRIDE;

pub struct Lease {
    pub port: u16,
    guard: TcpListener,
}

impl Lease {
    /// Prefers the port that the box had last time, so that old copies of `fleet.json` still work.
    pub fn take(preferred: u16) -> Result<Self> {
        let start = rand::random_range(BLOCKS);
        let others = (start..BLOCKS.end)
            .chain(BLOCKS.start..start)
            .map(|block| block * STRIDE);
        let mut ports = std::iter::once(preferred)
            .filter(|port| *port != 0)
            .chain(others);
        ports
            .find_map(Self::try_at)
            .context("no loopback port is free, or this process may open no more files")
    }

    fn try_at(port: u16) -> Option<Self> {
        let guard =
            TcpListener::bind((Ipv4Addr::LOCALHOST, port.checked_add(Place::PORTS)?)).ok()?;
        let lease = Self { port, guard };
        let is_free = (port..port + Place::PORTS).all(|port| probe(port).is_ok());
        (is_free && !takes_datagrams(port)).then_some(lease)
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        // This stops every copy of the socket from listening.
        let _ = SockRef::from(&self.guard).shutdown(Shutdown::Both);
    }
}

/// Fails if a server could not have the port. A socket that does not listen keeps no server from it.
fn probe(port: u16) -> io::Result<()> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, port)).into())
}

/// Any UDP socket that we bound would keep a gateway from the port, so this asks Linux.
fn takes_datagrams(port: u16) -> bool {
    let sockets = std::fs::read_to_string("/proc/net/udp").unwrap_or_default();
    let mut addresses = sockets
        .lines()
        .filter_map(|line| line.split_whitespace().nth(1));
    let port = format!(":{port:04X}");
    addresses.any(|address| address.ends_with(&port))
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;
    use std::process::Command;

    use super::*;

    #[test]
    fn the_ports_of_a_dead_box_go_to_no_other_fleet() {
        let held = Lease::take(0).unwrap();
        assert_ne!(Lease::take(held.port).unwrap().port, held.port);
    }

    #[test]
    fn a_port_in_use_is_not_leased_and_one_that_was_given_up_is() {
        // Below `BLOCKS`, so that no other test takes it meanwhile.
        let first = 10_000 + (std::process::id() % 400) as u16 * STRIDE;
        let lease = (first..).find_map(Lease::try_at).unwrap();
        let port = lease.port;
        let _in_a_child = lease.guard.try_clone().unwrap();
        drop(lease);
        let lease = Lease::try_at(port).unwrap();
        let _server = TcpListener::bind((Ipv4Addr::LOCALHOST, port + 1)).unwrap();
        let _gateway = UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).unwrap();
        assert!(probe(lease.port + 1).is_err() && takes_datagrams(port));
    }

    #[test]
    fn leased_ports_are_free_while_other_threads_start_programs() {
        let is_free = |_| {
            let lease = Lease::take(0).unwrap();
            let at = |offset| (Ipv4Addr::LOCALHOST, lease.port + offset);
            let (tcp, udp) = (TcpListener::bind(at(0)), UdpSocket::bind(at(0)));
            tcp.is_ok() && udp.is_ok() && TcpListener::bind(at(Place::PORTS - 1)).is_ok()
        };
        std::thread::scope(|scope| {
            let start = || (0..200).for_each(|_| drop(Command::new("true").status()));
            let starters = [(); 4].map(|()| scope.spawn(start));
            while !starters.iter().all(|it| it.is_finished()) {
                assert!((0..10).all(is_free));
            }
        });
    }
}
