//! A reset: a change that the backup key earns. It makes no attempt, and so leaves the count as it is.

use hushvault_protocol::Version;
use hushvault_protocol::wire::{Answer, Objection};

use super::moving::outlast_the_leaving;
use super::{Decision, Next, Scene};
use crate::governance::keys::TryId;
use crate::ledger::command::{Change, Command, Milestone, Write};
use crate::ledger::rulings::Known;

#[derive(Clone)]
pub struct Resetting {
    /// The record that its ticket was for.
    pub of: Milestone,
    pub id: TryId,
    /// There is none if that record holds another key.
    pub change: Option<Change>,
    /// Names that key with the new record's pepper and cost, if that record holds it too.
    pub key: Option<TryId>,
    /// The first version that it may count as just before. Its id may have been in line for an earlier call.
    pub earliest: Version,
}

impl Resetting {
    /// Even a mismatch waits for a barrier. The ticket may be for an old record, and the key right for the new one.
    pub(super) fn begin(&self, scene: &mut Scene) -> Next {
        match &self.change {
            Some(_) if let Some(next) = self.turn(scene) => next,
            Some(change) => {
                // Should it lose, it is in line already. Should it win, the line knows its key.
                scene.take_place(self.write());
                // This comes last, since its batch must bear the ticket's expiry, and it alone can be void.
                scene.propose_at_home(Command::Change(change.clone()))
            }
            None => scene.barrier_at_home(),
        }
    }

    pub(super) fn ruled(&self, scene: &mut Scene) -> Next {
        match (scene.head.review(self.of.version, self.id), &self.change) {
            (Err(_), _) if let Some(next) = self.turn(scene) => next,
            // It has no place in line. If it had to open anew, it could find each record replaced in turn.
            (Err(Known::Superseded), None) if scene.head.in_force().is_ok() => {
                Next::Reply(scene.with_record(Decision::Replaced))
            }
            (Err(known), _) => scene.afresh(known),
            (Ok(_), None) => Answer::Invalid(Objection::OtherKey).into(),
            (Ok(_), Some(change)) if !scene.home().can_afford(&scene.head, &change.successor) => {
                Answer::AllowanceSpent.into()
            }
            (Ok(_), Some(_)) => outlast_the_leaving(scene).unwrap_or_else(|| self.begin(scene)),
        }
    }

    pub(super) fn turn(&self, scene: &mut Scene) -> Option<Next> {
        self.change.as_ref()?;
        scene.in_line(self.write())
    }

    fn write(&self) -> Write {
        Write {
            id: self.id,
            version: self.of.version,
            key: self.key,
            earliest: self.earliest,
        }
    }
}
