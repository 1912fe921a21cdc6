//! What a `Backup` must know of the record, beyond the calls that an app makes.

use std::sync::Mutex;

use hushvault_protocol::wire::Answer;
use hushvault_protocol::{FleetId, Version};

use super::Account;
use super::errands::{ask, failure, whereabouts_in};
use crate::machine::Question;
use crate::{Obstacle, Outcome, Spelling};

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

    /// How the record that was last tried spells its password.
    pub(crate) fn spelling(&self) -> Spelling {
        let [current, _] = self.session.recipes();
        current.terms.spelling
    }
}
