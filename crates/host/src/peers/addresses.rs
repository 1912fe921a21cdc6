//! Where to look for the other boxes. It follows the config file, so that one box can move without all the
//! others restarting. An address proves nothing: who is there is settled by their chip.

use std::io;
use std::path::PathBuf;

use tokio::sync::watch;

use crate::config::Config;
use crate::kernel::Seat;
use crate::tuning::CONFIG_GLANCE;

pub struct Addresses(watch::Receiver<Vec<String>>);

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
        Ok(Self(receiver))
    }

    pub fn of(&self, seat: Seat) -> String {
        self.0.borrow()[usize::from(seat)].clone()
    }
}
