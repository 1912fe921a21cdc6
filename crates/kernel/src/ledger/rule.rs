//! The rule: count, then compare.
//!
//! An account's *home* log keeps its record and tallies its wrong tries. But any of the five logs may judge
//! a try, so that a box can use the one that is led in its own site. In that role a log is a *lane*.
//!
//! A lane that finds a try wrong *holds* it, and compares nothing more for that account until the try is
//! *pardoned*. The home log pardons the first five wrong tries. Each later one blocks one lane for good: the one that
//! its tally names. So five pardons and five lanes make ten guesses. A right try clears nothing.
//!
//! No counter goes up and down. "Count" is the commit of the attempt, and a wrong one is held in the same step that
//! compares it. The tally only makes that show in `guesses_left`, and earns the pardon.
//!
//! "Never more" rests on two things elsewhere: no log loses a commit (see `lib.rs`), and `requests/lanes.rs` tallies a
//! try under a lane that really holds it. "Never fewer" holds while every lane has allowance left.

mod attempt;

use hushvault_protocol::GUESSES;
use serde::{Deserialize, Serialize};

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
use crate::ledger::command::Tally;
use crate::ledger::record::{Locator, Sealed};

const PARDONS: usize = GUESSES as usize - LOGS;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct WrongTry {
    pub id: TryId,
    /// The lane that it was first reported from.
    pub lane: u8,
}

/// Evidence that the home log has pardoned this try, where this lane holds it. Nothing else frees a lane.
///
/// Only [`Ledger::pardon`] makes one. It cannot be decoded but as part of a command.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Pardon(TryId, u8);

/// Why the home log gives no pardon for a try that a lane holds.
#[derive(Debug, PartialEq)]
pub(crate) enum NoPardon {
    Untallied,
    Final,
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

    /// The last try that this lane found wrong.
    pub(crate) fn held(&self, account: AccountHash) -> Option<TryId> {
        self.guesses.held_and_fence(account).0
    }

    /// Asked of the home ledger: may `lane`, which holds the try `held`, compare again?
    ///
    /// A pardon or a final hold never changes, so a box may go by a stale home ledger.
    pub(crate) fn pardon(
        &self,
        account: AccountHash,
        lane: usize,
        held: TryId,
    ) -> Result<Pardon, NoPardon> {
        let tallied = self
            .guesses
            .tallied(account)
            .enumerate()
            .find(|(_, wrong)| wrong.id == held);
        match tallied {
            None => Err(NoPardon::Untallied),
            // A retry may have reached several lanes. It is one guess, so it blocks only one of them.
            Some((earlier, wrong)) if earlier < PARDONS || usize::from(wrong.lane) != lane => {
                Ok(Pardon(held, lane as u8))
            }
            Some(_) => Err(NoPardon::Final),
        }
    }

    /// Puts a held try on the count, once. The tenth erases the record.
    ///
    /// It counts even if its record has since been changed or erased: the next may have the same password.
    pub(crate) fn tally(&mut self, tally: Committed<Tally>, puts: &mut Vec<Put>) -> Ruling {
        if self.guesses_left(tally.account) > 0
            && self
                .guesses
                .tallied(tally.account)
                .all(|wrong| wrong.id != tally.wrong.id)
        {
            self.last_tallies.record(tally.account, self.tip.through);
            self.learn(Fact::Wrong(tally.account, tally.wrong));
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
