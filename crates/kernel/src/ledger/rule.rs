//! The rule: count, then compare.
//!
//! An account's *home* log keeps its record and tallies its wrong tries. But any of the five logs may judge
//! a try, so that a box can use the one that is led in its own site. In that role a log is a *lane*.
//!
//! A lane that finds a try wrong *holds* it, and compares nothing more for that account until the try is
//! *pardoned*, which takes its tally. Each tally after the fifth also names a lane to be *shut* for good, and no such
//! try is pardoned until all the named lanes are. So the tallies and the open lanes always make ten. A right try clears nothing.
//!
//! No counter goes up and down. "Count" is the commit of the attempt, and a wrong one is held in the same step that
//! compares it. The tally only makes that show in `guesses_left`, and earns the pardon.
//!
//! "Never more" rests on two things elsewhere: no log loses a commit (see `lib.rs`), and `requests/` reports truly what
//! the lanes hold. "Never fewer" holds while every lane has allowance left. `docs/proofs.md` has the argument.

mod attempt;

use hushvault_protocol::GUESSES;
use serde::{Deserialize, Serialize};
use tinyvec::TinyVec;

#[cfg(forgeries)]
pub use self::attempt::Here;
pub use self::attempt::{Attempt, Matched};
use super::rulings::{Known, NoRecord, Ruling};
use super::versions::{CLOSED, DELETED};
use super::{Fact, Ledger, Put, SlotChange};
use crate::base::LOGS;
use crate::charter::budget::Budget;
use crate::keys::{AccountHash, Keys, TryId};
use crate::ledger::Committed;
use crate::ledger::command::{HoldCopy, Tally};
use crate::ledger::record::{Locator, Sealed};

pub(super) const PARDONS: usize = GUESSES as usize - LOGS;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct WrongTry {
    pub id: TryId,
    /// The lane that it was first reported from.
    pub lane: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Tallied {
    pub id: TryId,
    /// The lane that it was first reported from.
    pub lane: u8,
    /// The lane that it names. The first five name none.
    pub shuts: Option<u8>,
}

/// An account's tallies, in order. Only its home ledger makes these.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Tallies(pub(super) TinyVec<[Tallied; GUESSES as usize]>);

/// Evidence that the home log has pardoned this try, where this lane holds it. Nothing else frees a lane.
///
/// Only [`Tallies::pardon`] makes one. It cannot be decoded but as part of a command.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Pardon(TryId, u8);

/// Why a lane may not compare.
#[derive(Debug, PartialEq)]
pub(crate) enum NoPardon {
    Untallied,
    /// Another lane must be shut first.
    NotYetShut,
    /// A tally names this one.
    Final,
}

impl Tallies {
    /// May `lane` compare, and what must the attempt show? `held` says what each lane holds.
    ///
    /// No tally is undone and no shut lane opens again, so a box may go by stale ledgers.
    pub fn pardon(
        &self,
        lane: usize,
        held: impl Fn(usize) -> Option<TryId>,
    ) -> Result<Option<Pardon>, NoPardon> {
        if self.names(lane as u8) {
            return Err(NoPardon::Final);
        }
        let Some(id) = held(lane) else {
            return Ok(None);
        };
        match self.position(id) {
            None => Err(NoPardon::Untallied),
            Some(PARDONS..) if self.not_yet_shut(held).next().is_some() => {
                Err(NoPardon::NotYetShut)
            }
            Some(_) => Ok(Some(Pardon(id, lane as u8))),
        }
    }

    /// The named lanes that might still compare, each with the try that names it.
    ///
    /// A lane is shut once it holds that try or a later one: whoever has seen its tally has seen the lane named.
    pub fn not_yet_shut(
        &self,
        held: impl Fn(usize) -> Option<TryId>,
    ) -> impl Iterator<Item = (usize, TryId)> {
        self.iter()
            .enumerate()
            .filter_map(move |(named_at, tally)| {
                let lane = usize::from(tally.shuts?);
                let is_shut = held(lane).and_then(|id| self.position(id)) >= Some(named_at);
                (!is_shut).then_some((lane, tally.id))
            })
    }

    /// The lane that one more tally would name, given this order of preference.
    pub fn next_to_shut(&self, order: [u8; LOGS]) -> Option<u8> {
        let open = order.into_iter().find(|lane| !self.names(*lane));
        open.filter(|_| self.0.len() >= PARDONS)
    }

    fn names(&self, lane: u8) -> bool {
        self.iter().any(|tally| tally.shuts == Some(lane))
    }

    fn position(&self, id: TryId) -> Option<usize> {
        self.iter().position(|tally| tally.id == id)
    }

    pub fn has(&self, id: TryId) -> bool {
        self.position(id).is_some()
    }

    pub fn iter(&self) -> std::slice::Iter<'_, Tallied> {
        self.0.iter()
    }
}

impl Ledger {
    /// Count, then compare. Only the log can make a `Committed`, so a comparison before the commit does
    /// not compile. The committed attempt is the count: every box that applies it reaches the same ruling
    /// from this ledger alone, and no crash can come between the two.
    pub(crate) fn judge(&mut self, attempt: Committed<Attempt>, keys: &Keys) -> Ruling {
        let (held, fence) = self.guesses.held_and_fence(attempt.account);
        if held == Some(attempt.try_id) {
            return Ruling::Held;
        }
        let pardoned = attempt.pardon == held.map(|held| Pardon(held, self.log));
        if !pardoned || attempt.version < fence || self.is_spent(Budget::Allowance) {
            return Ruling::Declined;
        }
        if let Some(matched) = attempt.compare(keys) {
            return Ruling::Right(matched);
        }
        self.learn(Fact::Held(attempt.account, attempt.try_id));
        let is_held = self.held(attempt.account) == Some(attempt.try_id);
        assert!(is_held, "a wrong try that is not held is a free guess");
        Ruling::Held
    }

    /// Has this lane hold a try that another found wrong. Nothing is compared, and nothing charged.
    pub(crate) fn hold_copy(&mut self, copy: Committed<HoldCopy>) -> Ruling {
        let (held, fence) = self.guesses.held_and_fence(copy.account);
        if held == copy.over && fence != CLOSED {
            self.learn(Fact::HeldCopy(copy.account, copy.id));
        }
        Ruling::Passed
    }

    pub(crate) fn held(&self, account: AccountHash) -> Option<TryId> {
        self.guesses.held_and_fence(account).0
    }

    pub(crate) fn tallies(&self, account: AccountHash) -> Tallies {
        Tallies(self.guesses.tallied(account).collect())
    }

    /// Puts a held try on the count, once. The tenth erases the record.
    ///
    /// It counts even if its record has since been changed or erased: the next may have the same password.
    pub(crate) fn tally(&mut self, tally: Committed<Tally>, puts: &mut Vec<Put>) -> Ruling {
        let earlier = self.tallies(tally.account);
        if self.guesses_left(tally.account) > 0 && !earlier.has(tally.wrong.id) {
            self.note_positions(&tally, earlier.0.len());
            self.learn(Fact::Wrong(tally.account, tally.wrong));
            let named = earlier.next_to_shut(tally.order);
            if let Some(other) = named.filter(|lane| *lane != tally.wrong.lane) {
                self.learn(Fact::Named(tally.account, other));
            }
            if self.guesses_left(tally.account) == 0
                && let Some(SlotChange::Freed(slot)) = self.learn(Fact::Locked(tally.account))
            {
                puts.push((slot, Sealed::ERASED));
            }
        }
        Ruling::Passed
    }

    /// The record that a try may be compared with, or the answer that it gets with no comparison.
    pub(crate) fn comparable(&self, account: AccountHash, try_id: TryId) -> Result<Locator, Known> {
        match self
            .guesses
            .tallied(account)
            .position(|wrong| wrong.id == try_id)
        {
            Some(earlier) => Err(Known::Wrong {
                guesses_left: GUESSES - earlier as u8 - 1,
            }),
            None if self
                .accounts
                .past(account)
                .is_some_and(|past| past.done.contains(&try_id)) =>
            {
                Err(Known::Changed)
            }
            None => self.locate(account).map_err(Known::NoRecord),
        }
    }

    /// How many guesses an account has left, or why it has none.
    pub(crate) fn standing(&self, account: AccountHash) -> Result<u8, NoRecord> {
        self.locate(account).map(|_| self.guesses_left(account))
    }

    /// The record that is in force.
    pub(crate) fn locate(&self, account: AccountHash) -> Result<Locator, NoRecord> {
        let record = self
            .accounts
            .slot_of(account)
            .and_then(|slot| self.locator(slot));
        match self.accounts.past(account) {
            _ if record.is_none() && self.guesses_left(account) == 0 => Err(NoRecord::Locked),
            Some(past) if past.unsettled.is_some() => Err(NoRecord::Unsettled(past.version)),
            Some(past) if past.version == DELETED => Err(NoRecord::Locked),
            _ => record.ok_or(NoRecord::NoAccount),
        }
    }

    pub(crate) fn guesses_left(&self, account: AccountHash) -> u8 {
        match self.fence(account) {
            CLOSED => 0,
            _ => GUESSES.saturating_sub(self.guesses.tallied(account).count() as u8),
        }
    }
}
