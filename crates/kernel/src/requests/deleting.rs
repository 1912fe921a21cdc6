//! A deletion: one command at home, and then the fences and the settling of any change.
//!
//! It is answered `locked` only once it is settled. Until then a box that lags could still release the key.

use hushvault_protocol::wire::Answer;

use super::{Next, Scene, moving};
use crate::ledger::command::{Command, Deletion};
use crate::ledger::rulings::NoRecord;

pub(super) fn begin(scene: &mut Scene) -> Next {
    scene.propose_at_home(Command::Delete(Deletion(scene.account)))
}

pub(super) fn ruled(scene: &Scene) -> Next {
    match scene.head.in_force() {
        Err(NoRecord::NoAccount) if scene.head.has_left() => moving::gone(&scene.head).into(),
        // Its command has been applied, and only a spent budget leaves the name unlocked.
        Ok(_) | Err(NoRecord::NoAccount) => Answer::AllowanceSpent.into(),
        Err(why) => why.into(),
    }
}
