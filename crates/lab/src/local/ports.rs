//! Loopback ports that stay a box's or a gateway's own even while it is dead.
//!
//! They lie below the range that the system hands to outgoing connections. Each one's ports are followed
//! by one more, which the lab keeps bound: another fleet, of any user, sees that and looks elsewhere.

use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;

use anyhow::{Context, Result};

use crate::folder::Place;

const STRIDE: u16 = Place::PORTS + 1;
/// Linux starts its ephemeral ports at 32768, and others higher still.
const BLOCKS: Range<u16> = 12_000 / STRIDE..32_000 / STRIDE;

pub struct Lease {
    pub port: u16,
    _guard: TcpListener,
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
        let bind =
            |offset| TcpListener::bind((Ipv4Addr::LOCALHOST, port.checked_add(offset)?)).ok();
        let guard = bind(Place::PORTS)?;
        UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).ok()?;
        (0..Place::PORTS)
            .all(|offset| bind(offset).is_some())
            .then_some(Self {
                port,
                _guard: guard,
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_ports_of_a_dead_box_go_to_no_other_fleet() {
        let held = Lease::take(0).unwrap();
        assert_ne!(Lease::take(held.port).unwrap().port, held.port);
    }
}
