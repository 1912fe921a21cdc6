//! A reset: a change that the backup key earns. It makes no attempt, and so leaves the count as it is.

use hushvault_protocol::wire::{Answer, Objection};

use super::{Next, Scene};
use crate::keys::TryId;
use crate::ledger::command::{Change, Command, Milestone};
use crate::ledger::rulings::Known;

pub struct Resetting {
    /// The record that its ticket was for.
    pub of: Milestone,
    pub id: TryId,
    /// There is none if that record holds another key.
    pub change: Option<Change>,
}

impl Resetting {
    /// Even a mismatch waits for a barrier. The ticket may be for an old record, and the key right for the new one.
    pub(super) fn begin(&self, scene: &mut Scene) -> Next {
        match &self.change {
            Some(change) => scene.propose_at_home(Command::Change(change.clone())),
            None => scene.barrier_at_home(),
        }
    }

    pub(super) fn ruled(&self, scene: &mut Scene) -> Next {
        match (scene.home().review_at(self.of, self.id), &self.change) {
            // A ticket that the phone asked for afterwards could not join, and might lose every race that follows.
            (Err(Known::Superseded), _)
                if let (true, Ok(at)) = (scene.has_waited, scene.home().locate(scene.account)) =>
            {
                Next::Reply(scene.located(at))
            }
            (Err(known), _) => scene.afresh(known),
            (Ok(_), None) => Answer::Invalid(Objection::OtherKey).into(),
            (Ok(_), Some(change)) if !scene.home().can_afford(scene.account, &change.successor) => {
                Answer::AllowanceSpent.into()
            }
            (Ok(_), Some(_)) => self.begin(scene),
        }
    }
}
