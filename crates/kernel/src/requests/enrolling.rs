//! An enrollment: one command in the account's home log.

use hushvault_protocol::wire::{Answer, Hint, Objection};

use super::{Decision, Next, Scene};
use crate::ledger::command::{Command, Enrollment};
use crate::ledger::rulings::{Enrolling, Ruling};

pub(super) fn begin(enrollment: &Enrollment, scene: &mut Scene) -> Next {
    if scene.logs[scene.account.home()]
        .proposer
        .is_full_of_enrollments()
    {
        return Next::Reply(Decision::Hint(Hint::Overload));
    }
    scene.propose_at_home(Command::Enroll(enrollment.clone()))
}

pub(super) fn ruled(enrollment: &Enrollment, scene: &mut Scene, ruling: Ruling) -> Next {
    let Ruling::Enrollment(enrolling) = ruling else {
        // It has helped to settle a change that was in its way.
        return scene.propose_at_home(Command::Enroll(enrollment.clone()));
    };
    match enrolling {
        Enrolling::Enrolled(guesses_left) => Answer::Enrolled { guesses_left }.into(),
        // Only the record says whether that was this same enrollment.
        Enrolling::Taken(version, guesses_left) if scene.head.in_force() == Ok(version) => {
            Next::Decide(scene.with_record(|first| Decision::Taken(first, guesses_left)))
        }
        // That record has gone already.
        Enrolling::Taken(..) => scene.propose_at_home(Command::Enroll(enrollment.clone())),
        Enrolling::Vacant(version) => Answer::Vacant { version }.into(),
        Enrolling::Barred(why) => why.into(),
        Enrolling::Left => Answer::Invalid(Objection::Moved).into(),
        Enrolling::Parked => Answer::Exists.into(),
        Enrolling::Full => Answer::AllowanceSpent.into(),
        Enrolling::Unreadable => Next::Reply(Decision::Hint(Hint::GaveUp)),
    }
}
