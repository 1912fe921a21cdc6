//! An enrollment: one command in the account's home log.

use hushvault_protocol::token::Denial;
use hushvault_protocol::wire::{Answer, Hint, Objection};

use super::{Decision, Next, Scene, moving};
use crate::ledger::command::{Command, Enrollment};
use crate::ledger::funds::Funds;
use crate::ledger::rulings::{Enrolling, Ruling};

pub(super) fn begin(enrollment: &Enrollment, scene: &mut Scene) -> Next {
    if scene.logs[scene.account.home()]
        .proposer
        .is_full_of_enrollments()
    {
        return Next::Reply(Decision::Hint(Hint::Overload));
    }
    // This box may lag behind the name's arrival.
    if moving::awaits_a_voucher(scene) {
        return scene.barrier_at_home();
    }
    propose(enrollment, scene, false)
}

pub(super) fn ruled(enrollment: &Enrollment, scene: &mut Scene, ruling: Ruling) -> Next {
    if moving::awaits_a_voucher(scene)
        && !matches!(ruling, Ruling::Enrollment(Enrolling::Enrolled(_)))
    {
        return Answer::Invalid(Objection::Parked).into();
    }
    let Ruling::Enrollment(enrolling) = ruling else {
        // It has passed a barrier, or helped to settle a change that was in its way.
        return propose(enrollment, scene, false);
    };
    match enrolling {
        Enrolling::Enrolled(guesses_left) => Answer::Enrolled { guesses_left }.into(),
        // Only the record says whether that was this same enrollment.
        Enrolling::Taken(version, guesses_left) if scene.head.in_force() == Ok(version) => {
            Next::Decide(scene.with_record(|first| Decision::Taken(first, guesses_left)))
        }
        // That record has gone already.
        Enrolling::Taken(..) => propose(enrollment, scene, false),
        Enrolling::Vacant(version) => Answer::Vacant { version }.into(),
        Enrolling::Barred(why) => why.into(),
        Enrolling::Left => moving::gone(&scene.head).into(),
        Enrolling::Parked => meet_the_parked(enrollment, scene),
        Enrolling::Full => scene.found_no_room(),
        Enrolling::Unreadable => Next::Reply(Decision::Hint(Hint::GaveUp)),
    }
}

/// A phone that holds the parked key loses nothing by enrolling it. That is its way on if the predecessor is lost.
fn meet_the_parked(enrollment: &Enrollment, scene: &mut Scene) -> Next {
    let version = scene.head.vacant_version();
    match moving::holds_the_parked_key(&enrollment.record, scene) {
        None => Next::Reply(Decision::Hint(Hint::GaveUp)),
        Some(false) => Answer::Invalid(Objection::Parked).into(),
        _ if !enrollment.may_evict => Answer::Denied(Denial::OutOfScope).into(),
        // No two parked records share a version, so the command can evict no other.
        _ if enrollment.version != version => Answer::Vacant { version }.into(),
        _ => propose(enrollment, scene, true),
    }
}

fn propose(enrollment: &Enrollment, scene: &mut Scene, may_evict: bool) -> Next {
    // Its voucher was signed at once, so the successor may have it.
    if scene.head.is_unused() && scene.home().may_have_undone_a_leaving() {
        return Answer::Invalid(Objection::Moved).into();
    }
    let enrollment = Enrollment {
        may_evict,
        ..enrollment.clone()
    };
    scene.propose_at_home(match scene.funds {
        Funds::Round(round) => Command::EnrollIn(round, enrollment),
        _ => Command::Enroll(enrollment),
    })
}
