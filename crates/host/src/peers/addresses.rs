//! Where to look for the other boxes. It follows the config file, so that one box can move without all the
//! others restarting. An address proves nothing: who is there is settled by their chip.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Mutex;

use hushvault_link::dial::look_up;
use tokio::sync::watch;

use crate::config::Config;
use crate::connection_limit::Origin;
use crate::kernel::Seat;
use crate::lock;
use crate::tuning::{CONFIG_GLANCE, LOCATING_PAUSE};

pub struct Addresses {
    names: watch::Receiver<Vec<String>>,
    /// What each seat's name last stood for.
    found: Mutex<BTreeMap<Seat, Vec<SocketAddr>>>,
}

impl Addresses {
    /// Rereads the file on a thread of its own, since a slow disk must not hold up the vault's.
    pub fn follow(config: PathBuf, first: Vec<String>) -> io::Result<Self> {
        let seats = first.len();
        let (sender, receiver) = watch::channel(first);
        std::thread::Builder::new().name("config".into()).spawn(move || {
            let mut was_sound = true;
            loop {
                std::thread::sleep(CONFIG_GLANCE);
                let sound = Config::load(&config).ok().filter(|config| config.peers.len() == seats);
                if std::mem::replace(&mut was_sound, sound.is_some()) && sound.is_none() {
                    tracing::warn!(
                        "the config has become wrong or unreadable; keeping the peers' last addresses"
                    );
                }
                if let Some(config) = sound {
                    sender.send_replace(config.peers);
                }
            }
        })?;
        Ok(Self {
            names: receiver,
            found: Mutex::default(),
        })
    }

    pub fn of(&self, seat: Seat) -> String {
        self.names.borrow()[usize::from(seat)].clone()
    }

    /// One name at a time, so that slow name servers hold only one thread.
    pub async fn keep_locating(&self, seats: impl Iterator<Item = Seat> + Clone) -> Infallible {
        loop {
            for seat in seats.clone() {
                if let Ok(found) = look_up(self.of(seat)).await {
                    lock(&self.found).insert(seat, found);
                }
            }
            tokio::time::sleep(LOCATING_PAUSE).await;
        }
    }

    pub fn origin(&self, caller: SocketAddr) -> Origin {
        let address = caller.ip().to_canonical();
        let is_there = |peer: &SocketAddr| peer.ip().to_canonical() == address;
        Origin {
            tolerated: 0,
            address,
            is_strange: !lock(&self.found).values().flatten().any(is_there),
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
            assert_eq!(origins.map(|it| it.is_strange), strange);
        }
    }
}
