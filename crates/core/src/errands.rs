//! Errands: what this box's own clients have asked, on its way through the logs.
//!
//! A right try needs one commit, in the lane that is led in this site: one wide-area round trip. A wrong try
//! goes on to be tallied in the account's home log.
//!
//! A right try must still report every wrong one that anybody has been told of, without asking the home log.
//! So each batch says how far its box had applied all five logs, and the most that a log has heard is its
//! *horizon*. No answer shows a tally until every lane's horizon has passed it, and a right try reads the count
//! only once this box has reached its lane's horizon. The waiting thus falls on wrong tries.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hushvault_protocol::Version;
use hushvault_protocol::wire::Refusal;

use crate::command::{Attempt, Change, Command, Enrollment, Matched, Milestone, Successor};
use crate::context::Context;
use crate::keys::{AccountHash, TryId};
use crate::lanes::{can_move, is_out_of_allowance, place, settle};
use crate::ledger::rulings::{Enrolling, Known, NoRecord, Ruling};
use crate::log::{Log, Reach};
use crate::record::{Locator, Sealed};
use crate::{LOGS, Ticket};

const MAX_ERRANDS: usize = 50_000;
pub(crate) const PATIENCE_TICKS: u32 = 140;

/// From a conversation to the vault.
pub struct Ask {
    pub(crate) account: AccountHash,
    pub(crate) want: Want,
}

impl Ask {
    /// One for each log: the status of an account that nobody has.
    pub fn barriers() -> [Self; LOGS] {
        std::array::from_fn(|log| Self { account: AccountHash::unused(log), want: Want::Status })
    }
}

pub(crate) enum Want {
    Enroll(Enrollment),
    Status,
    Begin(TryId),
    /// With what to put in the record's place, if the try is a change.
    Judge(Attempt, Option<Successor>),
    /// The slot on this disk did not open.
    Record(Locator),
}

/// From the vault to a conversation.
pub struct Answer(pub(crate) Outcome);

impl Answer {
    /// For one of [`Ask::barriers`]: this box has applied all that the log had committed when it was asked.
    pub fn passed_barrier(&self) -> bool {
        matches!(self.0, Outcome::NoAccount)
    }
}

pub(crate) enum Outcome {
    Located(Locator),
    Fetched(Option<Box<Sealed>>),
    Right {
        matched: Matched,
        guesses_left: u8,
    },
    Wrong {
        guesses_left: u8,
    },
    Active {
        guesses_left: u8,
    },
    Enrolled,
    /// An enrollment was there first, which may be this same one.
    Taken(Locator),
    /// The account has no record, and is at another version than the enrollment named.
    Vacant(Version),
    /// This try's change has taken effect.
    Changed,
    /// A change is under way. This is never an answer: the errand finishes the change, and looks again.
    Unsettled(Version),
    Locked,
    NoAccount,
    Refused(Refusal),
    Unknown,
}

impl From<NoRecord> for Outcome {
    fn from(why: NoRecord) -> Self {
        match why {
            NoRecord::NoAccount => Self::NoAccount,
            NoRecord::Locked => Self::Locked,
            NoRecord::Unsettled(version) => Self::Unsettled(version),
        }
    }
}

impl From<Known> for Outcome {
    fn from(known: Known) -> Self {
        match known {
            Known::Wrong { guesses_left } => Self::Wrong { guesses_left },
            Known::Changed => Self::Changed,
            Known::Superseded => Self::Refused(Refusal::Again),
            Known::NoRecord(why) => why.into(),
        }
    }
}

impl From<Enrolling> for Outcome {
    fn from(enrolling: Enrolling) -> Self {
        match enrolling {
            Enrolling::Enrolled => Self::Enrolled,
            Enrolling::Taken(first) => Self::Taken(first),
            Enrolling::Vacant(version) => Self::Vacant(version),
            Enrolling::Barred(why) => why.into(),
            Enrolling::Unreadable => Self::Unknown,
        }
    }
}

struct Errand {
    ask: Ask,
    since: Duration,
    stage: Stage,
}

enum Stage {
    /// It waits for a command or a barrier in this log.
    In(usize),
    /// The password is right, and this box has yet to reach the lane's horizon.
    Right(Matched),
    /// The answer shows a tally that some lane's horizon has yet to pass.
    Decided(Outcome),
}

/// For each home log, errands by the index of that log which they wait for.
type Queues = [BTreeSet<(u64, Ticket)>; LOGS];

#[derive(Default)]
pub(crate) struct Errands {
    open: BTreeMap<Ticket, Errand>,
    right: Queues,
    decided: Queues,
}

impl Errands {
    pub fn ask(&mut self, cx: &mut Context, logs: &mut [Log; LOGS], ticket: Ticket, ask: Ask) {
        if matches!(&ask.want, Want::Judge(attempt, _) if is_out_of_allowance(logs, attempt)) {
            return cx.answer(ticket, Outcome::Refused(Refusal::AllowanceSpent));
        }
        let (home, account) = (&mut logs[ask.account.home()], ask.account);
        let stage = match &ask.want {
            Want::Record(locator) => return home.fetch_record(cx, ticket, *locator),
            // An exchange may start from a stale ledger: it tells the client nothing, and a lane judges its end.
            Want::Begin(try_id) if let Ok(locator) = home.ledger.admit(account, *try_id) => {
                return cx.answer(ticket, Outcome::Located(locator));
            }
            _ if self.open.len() >= MAX_ERRANDS => {
                return cx.answer(ticket, Outcome::Refused(Refusal::Overload));
            }
            Want::Enroll(_) if home.desk.is_full_of_enrollments() => {
                return cx.answer(ticket, Outcome::Refused(Refusal::Overload));
            }
            Want::Begin(_) | Want::Status => {
                home.desk.barrier(Some(ticket));
                Stage::In(account.home())
            }
            Want::Enroll(enrollment) => {
                home.desk.commit(cx, Some(ticket), Command::Enroll(enrollment.clone()));
                Stage::In(account.home())
            }
            Want::Judge(attempt, _) => Stage::In(place(cx, logs, ticket, attempt)),
        };
        self.open.insert(ticket, Errand { ask, since: cx.now, stage });
    }

    /// Moves on every errand that the logs have let through.
    pub fn poll(&mut self, cx: &mut Context, logs: &mut [Log; LOGS]) {
        for log in 0..LOGS {
            for (ticket, ruling) in std::mem::take(&mut logs[log].desk.rulings) {
                self.ruled(cx, logs, log, ticket, ruling);
            }
        }
        for home in 0..LOGS {
            while let Some(ticket) = pop_through(&mut self.right[home], logs[home].ledger.through()) {
                if let Some(Errand { ask: Ask { want: Want::Judge(attempt, _), .. }, stage, .. }) =
                    self.open.get_mut(&ticket)
                    && let Stage::Right(matched) = std::mem::replace(stage, Stage::In(home))
                {
                    let right = |guesses_left| Outcome::Right { matched, guesses_left };
                    let outcome = logs[home].ledger.review(attempt).map_or_else(Outcome::from, right);
                    self.decide(cx, logs, ticket, outcome);
                }
            }
            let lanes = (0..LOGS).filter(|lane| *lane != home);
            let passed = lanes.map(|lane| logs[lane].ledger.horizon()[home]).min().unwrap_or(u64::MAX);
            while let Some(ticket) = pop_through(&mut self.decided[home], passed) {
                if let Some(Errand { stage: Stage::Decided(outcome), .. }) = self.open.remove(&ticket) {
                    cx.answer(ticket, outcome);
                }
            }
        }
    }

    /// An attempt may be in two lanes at once. The first to judge it counts, and the other rules alike.
    fn ruled(
        &mut self,
        cx: &mut Context,
        logs: &mut [Log; LOGS],
        log: usize,
        ticket: Ticket,
        ruling: Ruling,
    ) {
        let Some(Errand { ask: Ask { account, want }, stage, .. }) = self.open.get_mut(&ticket) else {
            return;
        };
        let ledger = &logs[account.home()].ledger;
        let outcome = match (ruling, &*stage, &*want) {
            (_, Stage::Right(_) | Stage::Decided(_), _) => return,
            (Ruling::Declined | Ruling::Passed, Stage::In(awaited), _) if *awaited != log => return,
            (Ruling::Right(matched), _, Want::Judge(attempt, Some(successor))) => {
                let change = Command::Change(Change::new(attempt, matched, successor.clone()));
                logs[account.home()].desk.commit(cx, Some(ticket), change);
                return *stage = Stage::In(account.home());
            }
            (Ruling::Right(matched), ..) => {
                *stage = Stage::Right(matched);
                self.right[account.home()].insert((logs[log].ledger.horizon()[account.home()], ticket));
                return;
            }
            (Ruling::Enrollment(outcome), ..) => outcome.into(),
            (_, _, Want::Enroll(enrollment)) => {
                logs[account.home()].desk.commit(cx, Some(ticket), Command::Enroll(enrollment.clone()));
                return *stage = Stage::In(account.home());
            }
            (_, _, Want::Judge(attempt, _)) => match ledger.review(attempt) {
                // Its batch may commit again after a top-up, so it cannot be called refused. A retry will be.
                Ok(_) if is_out_of_allowance(logs, attempt) => Outcome::Unknown,
                Ok(_) => return *stage = Stage::In(place(cx, logs, ticket, attempt)),
                Err(known) => known.into(),
            },
            (_, _, Want::Begin(try_id)) => {
                ledger.admit(*account, *try_id).map_or_else(Outcome::from, Outcome::Located)
            }
            _ => ledger
                .standing(*account)
                .map_or_else(Outcome::from, |guesses_left| Outcome::Active { guesses_left }),
        };
        self.decide(cx, logs, ticket, outcome);
    }

    fn decide(&mut self, cx: &Context, logs: &mut [Log; LOGS], ticket: Ticket, outcome: Outcome) {
        let Some(Errand { ask, stage, .. }) = self.open.get_mut(&ticket) else { return };
        if let Outcome::Unsettled(version) = outcome {
            return *stage = Stage::In(settle(cx, logs, ticket, Milestone { account: ask.account, version }));
        }
        *stage = Stage::Decided(outcome);
        self.decided[ask.account.home()]
            .insert((logs[ask.account.home()].ledger.last_tally(ask.account), ticket));
    }

    pub fn tick(&mut self, cx: &mut Context, logs: &mut [Log; LOGS]) {
        self.give_up(cx, |cx, errand| !cx.within(PATIENCE_TICKS, errand.since));
        let lost = logs.each_ref().map(|log| log.reach(cx) == Reach::Lost);
        for (ticket, Errand { ask, stage, .. }) in self.open.iter_mut().filter(|_| lost.contains(&true)) {
            // A dead leader holds up nobody who can be judged elsewhere.
            if let (Stage::In(lane), Want::Judge(attempt, _)) = (&*stage, &ask.want)
                && lost[*lane]
                && can_move(cx, logs, attempt)
            {
                *stage = Stage::In(place(cx, logs, *ticket, attempt));
            }
        }
        // Any batch widens a horizon, so only a lane that this box is not using needs an empty one.
        for (lane, log) in logs.iter_mut().enumerate().filter(|(_, log)| log.desk.is_idle()) {
            let awaited = |home: usize| self.decided[home].last().map_or(0, |(index, _)| *index);
            if (0..LOGS).any(|home| home != lane && log.ledger.horizon()[home] < awaited(home)) {
                log.desk.barrier(None);
            }
        }
    }

    /// The box has stopped serving, and its clients should go elsewhere.
    pub fn dismiss(&mut self, cx: &mut Context) {
        self.give_up(cx, |_, _| true);
        (self.right, self.decided) = Default::default();
    }

    fn give_up(&mut self, cx: &mut Context, over: impl Fn(&Context, &Errand) -> bool) {
        for (ticket, errand) in self.open.extract_if(.., |_, errand| over(cx, errand)).collect::<Vec<_>>() {
            // A command that has left this box may still commit, so it can no longer be called refused.
            let commands = matches!(errand.ask.want, Want::Enroll(_) | Want::Judge(..));
            cx.answer(
                ticket,
                if commands { Outcome::Unknown } else { Outcome::Refused(Refusal::NoMajority) },
            );
        }
    }
}

fn pop_through(queue: &mut BTreeSet<(u64, Ticket)>, index: u64) -> Option<Ticket> {
    queue.first().filter(|(awaited, _)| *awaited <= index)?;
    queue.pop_first().map(|(_, ticket)| ticket)
}
