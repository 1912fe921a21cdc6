//! A deletion: one command at home, and then the fences and the settling of any change.
//!
//! It is answered `locked` only once it is settled. Until then a box that lags could still release the key.

use super::{Next, Scene, moving};
use crate::ledger::command::{Command, Deletion};
use crate::ledger::funds::Funds;
use crate::ledger::rulings::NoRecord;

pub(super) fn begin(scene: &mut Scene) -> Next {
    scene.propose_at_home(match scene.funds {
        Funds::Round(round) => Command::DeleteIn(round, Deletion(scene.account)),
        _ => Command::Delete(Deletion(scene.account)),
    })
}

pub(super) fn ruled(scene: &Scene) -> Next {
    match scene.head.in_force() {
        Err(NoRecord::NoAccount) if scene.head.has_left() => moving::gone(&scene.head).into(),
        // Its command has been applied, and only a spent budget leaves the name unlocked.
        Ok(_) | Err(NoRecord::NoAccount) => scene.found_no_room(),
        Err(why) => why.into(),
    }
}
