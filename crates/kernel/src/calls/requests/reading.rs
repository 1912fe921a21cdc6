//! Requests that change nothing. Each answers from the home ledger, after a barrier has shown it to be current.

use hushvault_protocol::marks::{Mark, Marks};
use hushvault_protocol::moving::Whereabouts;
use hushvault_protocol::token::{Denial, IssuerKey};
use hushvault_protocol::wire::{Answer, Hint, Objection};

use super::lanes::is_out_of_allowance;
use super::{Decision, Next, Scene, moving};
use crate::governance::keys::TryId;
use crate::ledger::command::{Command, Wait};
use crate::ledger::rows::Found;
use crate::ledger::rulings::{Known, NoRecord};

#[derive(Clone)]
pub enum Read {
    /// The record, to open an exchange.
    Locate,
    /// The same for a reset, which can count as just before a change that this waits for.
    LocateForReset,
    /// The same, but never from a ledger that lags, and even if the allowance is spent.
    LocateCurrent,
    Status,
    /// The same, unless the account has come from another fleet, where a phone may have left a write in doubt.
    Origin,
    Marks,
    /// The status of an account that nobody has, which needs no read.
    Barrier,
    /// Likewise, what a ticket for an enrollment, a deletion or a move must know of this log.
    Funds,
    /// Likewise, for a token that names none of these issuers. It is denied only if they are still those in force.
    UnknownIssuer(Vec<IssuerKey>),
    /// What became of a try or a reset whose ticket is out of date.
    Recall(TryId),
    /// The same for a phone that asks outright. It may ask long after, so it hears the present count and version.
    Fate(TryId),
}

impl Read {
    pub(super) fn begin(&self, scene: &mut Scene) -> Next {
        // An exchange may start from a stale ledger: it tells nothing of the password, and a lane judges its end.
        match (self, scene.head.in_force()) {
            (Self::Locate | Self::LocateForReset, Ok(_)) => offer(Decision::Located, scene),
            (Self::Funds, _) => self.passed_barrier(scene),
            (Self::LocateForReset, Err(NoRecord::Unsettled(version))) => {
                scene.propose_at_home(Command::Wait((scene.account, Wait::Open(version))))
            }
            _ => scene.barrier_at_home(),
        }
    }

    pub(super) fn passed_barrier(&self, scene: &mut Scene) -> Next {
        // A write is answered before it is settled, and a host must not keep it from a reader by holding that back.
        if let Self::Barrier = self {
            let now = scene.home().through();
            let passed_at = *scene.passed_at.get_or_insert(now);
            if scene.home().owes_events_through(passed_at) {
                return Next::Queue;
            }
        }
        let head = &scene.head;
        match self {
            // An app that knows of no predecessor must not tell the person that there is no backup.
            Self::Locate | Self::LocateForReset | Self::LocateCurrent | Self::Status
                if moving::awaits_a_voucher(scene) =>
            {
                Answer::Invalid(Objection::Parked).into()
            }
            Self::Locate | Self::LocateForReset | Self::LocateCurrent
                if let Err(why) = head.in_force() =>
            {
                why.into()
            }
            // A reset needs this, and is no guess.
            Self::LocateCurrent => Next::Reply(scene.with_record(Decision::Located)),
            Self::LocateForReset if scene.has_waited => offer(Decision::Settled, scene),
            Self::Locate | Self::LocateForReset => offer(Decision::Located, scene),
            Self::Origin if head.origin().is_some() => {
                Answer::Whereabouts(Whereabouts::Arrived).into()
            }
            Self::Status | Self::Origin | Self::Barrier => {
                head.standing().map_or_else(Next::from, |guesses_left| {
                    Answer::Active { guesses_left }.into()
                })
            }
            Self::Marks => match (head.in_force(), scene.home().record(&scene.stored)) {
                (Ok(version), Some(record)) => {
                    let key = Mark::of_key(&record.body.reset_check);
                    let change = head.change_in_force().map_or(&[][..], |it| &it.0);
                    let record = Mark::of_record(&record.enrollment_id, change);
                    let marks = Marks { key, record };
                    Answer::Marked { version, marks }.into()
                }
                (Ok(_), None) => Next::Reply(Decision::Hint(Hint::GaveUp)),
                // No try has this id.
                (Err(_), _) => Self::Fate(TryId([0; _])).passed_barrier(scene),
            },
            // A round that is out of date costs only another `open`.
            Self::Funds => Next::Reply(Decision::Funds(
                scene.home().funds(None),
                scene.home().through(),
            )),
            Self::UnknownIssuer(known) => {
                let in_force = scene.home().in_force().charter.issuers.keys();
                Next::Reply(match in_force.eq(known.iter().copied()) {
                    true => Decision::Answer(Answer::Denied(Denial::UnknownKey)),
                    false => Decision::Hint(Hint::GaveUp),
                })
            }
            Self::Recall(try_id) => head
                .comparable(*try_id)
                .map_or_else(Next::from, |_| Answer::Again.into()),
            Self::Fate(try_id) => {
                let guesses_left = head.guesses_left();
                match (head.comparable(*try_id), head.in_force()) {
                    (Err(Known::Changed), _) => Answer::Changed.into(),
                    (_, Err(why @ NoRecord::Unsettled(_))) => why.into(),
                    // A deletion leaves the count as it was, but no guess to make.
                    (Err(Known::Wrong { .. }), now)
                        if guesses_left == 0 || now != Err(NoRecord::Locked) =>
                    {
                        Answer::Wrong { guesses_left }.into()
                    }
                    (_, Err(NoRecord::Locked)) => Answer::Locked.into(),
                    (_, Ok(version)) => Answer::Unseen { version }.into(),
                    _ if head.has_inherited_a_lock() => Answer::Locked.into(),
                    (_, Err(NoRecord::NoAccount)) => {
                        // An erasure is not the last word on a name that has left since, and may be enrolled again.
                        let since = head.has_left_with_no_record().into();
                        let version = head.vacant_version().saturating_add(since);
                        Answer::Unseen { version }.into()
                    }
                }
            }
        }
    }
}

/// No exchange is opened for a try that no lane would judge.
fn offer(located: fn(Box<Found>) -> Decision, scene: &Scene) -> Next {
    if is_out_of_allowance(scene.logs, &scene.head) {
        Answer::AllowanceSpent.into()
    } else {
        Next::Reply(scene.with_record(located))
    }
}
