//! What a `Backup` must know of the record, beyond the calls that an app makes.

use std::sync::Mutex;

use hushvault_protocol::wire::Answer;
use hushvault_protocol::{FleetId, Version};

use super::Account;
use super::errands::{ask, failure, whereabouts_in};
use crate::machine::{AnchorStore, Question};
use crate::{Obstacle, Outcome, Spelling};

struct Lasting([u8; 32]);

impl AnchorStore for Lasting {
    fn get(&mut self) -> [u8; 32] {
        self.0
    }

    fn release(&mut self) {}

    fn remove(&mut self) {}
}

impl Account {
    /// The account's version in the fleet that last answered for it, from a moment after this call began.
    pub(crate) async fn present(&mut self) -> Result<(FleetId, Version), Outcome> {
        let tell = Mutex::new(&mut self.tell);
        let side = (&mut self.session, &mut self.wires);
        match ask(side, (self.epoch, &tell), Question::Version).await? {
            Answer::Unseen { version } => Ok((self.session.binding().fleet, version)),
            Answer::Locked => Err(Outcome::Locked),
            other => Err((whereabouts_in(other).err()).unwrap_or(failure(Obstacle::FalseFleet))),
        }
    }

    /// Every try goes with this anchor, so a typo that is typed again at one record is no second guess.
    pub(crate) fn anchor_at(&mut self, anchor: [u8; 32]) {
        self.sessions_mut()
            .for_each(|it| it.keep_anchor_in(Lasting(anchor)));
    }

    /// For a load test, whose phones have no folder.
    #[cfg(feature = "load-tests")]
    pub fn anchor_in_memory(&mut self, anchor: [u8; 32]) {
        self.anchor_at(anchor);
    }

    /// How the record that was last tried spells its password.
    pub(crate) fn spelling(&self) -> Spelling {
        let [current, _] = self.session.recipes();
        current.terms.spelling
    }
}
