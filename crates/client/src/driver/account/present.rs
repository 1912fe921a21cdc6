//! What a `Backup` must know of the record, beyond the calls that an app makes.

use std::sync::Mutex;

use hushvault_protocol::marks::{Mark, Marks};
use hushvault_protocol::wire::{Answer, Objection};
use hushvault_protocol::{FleetId, Version};

use super::Account;
use super::errands::{ask, failure, whereabouts_in};
use crate::machine::{AnchorStore, Question};
use crate::{BackupKey, Obstacle, Outcome, Spelling};

/// The account in the fleet that last answered for it, at a moment after the call began.
#[derive(Clone, Copy)]
pub(crate) struct Present {
    pub fleet: FleetId,
    pub version: Version,
    /// There are none with no record, or from a box of release 0.3.0.
    pub marks: Option<Marks>,
}

struct Lasting([u8; 32]);

impl AnchorStore for Lasting {
    fn get(&mut self) -> [u8; 32] {
        self.0
    }

    fn release(&mut self) {}

    fn remove(&mut self) {}
}

impl Account {
    pub(crate) async fn present(&mut self) -> Result<Present, Outcome> {
        let answer = match self.ask_here(Question::Marks).await? {
            Answer::Invalid(Objection::Malformed) => self.ask_here(Question::Version).await?,
            answer => answer,
        };
        let (version, marks) = match answer {
            Answer::Marked { version, marks } => (version, Some(marks)),
            Answer::Unseen { version } => (version, None),
            Answer::Locked => return Err(Outcome::Locked),
            other => return whereabouts_in(other).and(Err(failure(Obstacle::FalseFleet))),
        };
        Ok(Present {
            fleet: self.session.binding().fleet,
            version,
            marks,
        })
    }

    async fn ask_here(&mut self, question: Question) -> Result<Answer, Outcome> {
        let tell = Mutex::new(&mut self.tell);
        let side = (&mut self.session, &mut self.wires);
        ask(side, (self.epoch, &tell), question).await
    }

    /// Whether the record that it has just looked at may hold this key.
    pub(crate) fn may_hold(&self, present: Present, key: &BackupKey) -> bool {
        let check = key.reset_secret(self.session.binding()).check();
        (present.marks).is_none_or(|it| it.key == Mark::of_key(&check))
    }

    /// Whether its last key came from a record at that fleet and version.
    pub(crate) fn got_its_key_at(&self, it: Present) -> bool {
        self.session.binding().fleet == it.fleet
            && self.session.version_of_the_key() == Some(it.version)
    }

    /// No reset or try leaves for a later record than this one, or for another fleet's. It ends with `Overtaken` instead.
    pub(crate) fn keep_to(&mut self, seen: Present) {
        for session in self.sessions_mut() {
            let is_its_fleet = session.binding().fleet == seen.fleet;
            session.act_up_to(if is_its_fleet { seen.version } else { 0 });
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
