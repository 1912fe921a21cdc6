//! Where to look for the other boxes. It follows the config file, so that one box can move without all the
//! others restarting. An address proves nothing: who is there is settled by their chip.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Mutex;

use hushvault_link::dial::{VACANT, look_up};
use tokio::sync::watch;

use crate::connection_limit::Origin;
use crate::kernel::Seat;
use crate::lock;
use crate::tuning::LOCATING_PAUSE;

pub struct Addresses {
    names: watch::Receiver<Vec<String>>,
    /// What each seat's name last stood for.
    found: Mutex<BTreeMap<Seat, Vec<SocketAddr>>>,
}

impl Addresses {
    pub fn new(names: watch::Receiver<Vec<String>>) -> Self {
        let found = Mutex::default();
        Self { names, found }
    }

    fn of(&self, seat: Seat) -> Option<String> {
        let name = self.names.borrow().get(usize::from(seat)).cloned();
        name.filter(|name| name != VACANT)
    }

    pub fn all(&self) -> Vec<String> {
        (0..Seat::MAX).filter_map(|seat| self.of(seat)).collect()
    }

    /// Waits until the seat has an address.
    pub async fn awaited(&self, seat: Seat) -> String {
        let mut names = self.names.clone();
        loop {
            match self.of(seat) {
                Some(name) => return name,
                None if names.changed().await.is_ok() => {}
                None => std::future::pending().await,
            }
        }
    }

    /// One name at a time, so that slow name servers hold only one thread.
    pub async fn keep_locating(&self, seats: impl Iterator<Item = Seat> + Clone) -> Infallible {
        loop {
            for seat in seats.clone() {
                if let Some(name) = self.of(seat)
                    && let Ok(found) = look_up(name).await
                {
                    lock(&self.found).insert(seat, found);
                }
            }
            tokio::time::sleep(LOCATING_PAUSE).await;
        }
    }

    pub fn origin(&self, caller: SocketAddr) -> Origin {
        let address = caller.ip().to_canonical();
        let is_there = |peer: &SocketAddr| peer.ip().to_canonical() == address;
        match lock(&self.found).values().flatten().any(is_there) {
            true => Origin::Peer(address),
            false => Origin::Stranger(address),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_caller_is_no_stranger_where_the_config_now_has_a_peer() {
        let (config, names) = watch::channel(Vec::new());
        let found = Mutex::default();
        let addresses = Addresses { names, found };
        for (peer, strange) in [("10.0.0.1:1", [false, true]), ("10.0.0.2:1", [true, false])] {
            config.send_replace(vec![peer.into()]);
            let locating = tokio::time::timeout(LOCATING_PAUSE, addresses.keep_locating(0..1));
            locating.await.ok();
            let callers = ["10.0.0.1:9", "[::ffff:10.0.0.2]:9"];
            let origins = callers.map(|it| addresses.origin(it.parse().unwrap()));
            assert_eq!(origins.map(|it| it.is_strange()), strange);
        }
    }
}
