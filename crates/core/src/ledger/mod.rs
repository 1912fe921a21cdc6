//! The ledger: who exists, who has guessed wrong and who is locked. It alone decides.
//!
//! Only two things ever change it, an enrollment and a wrong try. Each is a [`Fact`], and the ledger is
//! nothing but its facts in order. So its snapshot is the list of them, which only grows: see [`blocks`].

mod accounts;
pub(crate) mod blocks;

use hushvault_protocol::{GUESSES, TryId};
use serde::{Deserialize, Serialize};

use self::accounts::Accounts;
use self::blocks::{Head, Tip};
use crate::command::{Attempt, Enrollment};
use crate::desk::Outcome;
use crate::keys::{AccountHash, Keys};
use crate::log::Committed;
use crate::record::{Locator, NO_VERSION, Sealed, Slot};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Fact {
    Enrolled(AccountHash),
    Wrong(AccountHash, TryId),
}

/// What a fact means for the record file.
pub(crate) enum SlotChange {
    Filled(Locator),
    Freed(Slot),
}

/// Bytes for the record file.
pub(crate) type Put = (Slot, Sealed);

/// One log's accounts.
pub struct Ledger {
    log: u8,
    accounts: Accounts,
    tip: Tip,
    pub(crate) totals: Totals,
    /// Loading stopped before the end of the file.
    pub(crate) found_damage: bool,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Totals {
    pub enrollments: u64,
    pub wrong_guesses: u64,
    pub lockouts: u64,
}

impl Ledger {
    /// Count, then compare. Only the log can make a `Committed`, so a comparison before the commit does
    /// not compile. The committed attempt is the count: every box that applies it reaches the same verdict
    /// from this ledger alone, and no crash can come between the two.
    pub(crate) fn judge(&mut self, attempt: Committed<Attempt>, puts: &mut Vec<Put>) -> Outcome {
        let locator = match self.admit(attempt.account, attempt.try_id) {
            Ok(locator) => locator,
            Err(settled) => return settled,
        };
        if locator.version != attempt.version {
            return Outcome::AGAIN;
        }
        let guesses_left = self.guesses_left(attempt.account);
        if let Some(matched) = attempt.compare() {
            return Outcome::Right { matched, guesses_left };
        }
        if let Some(SlotChange::Freed(slot)) = self.learn(Fact::Wrong(attempt.account, attempt.try_id)) {
            puts.push((slot, Sealed::ERASED));
        }
        Outcome::Wrong { guesses_left: guesses_left - 1 }
    }

    /// The record that a try may be compared with, or the answer that it gets with no comparison.
    pub(crate) fn admit(&self, account: AccountHash, try_id: TryId) -> Result<Locator, Outcome> {
        // A counted try gets its first answer again. Comparing anew would give its id a second guess.
        match self.accounts.wrong_tries(account).iter().position(|wrong| *wrong == try_id) {
            Some(earlier) => Err(Outcome::Wrong { guesses_left: GUESSES - earlier as u8 - 1 }),
            None => self.locate(account),
        }
    }

    pub(crate) fn enroll(&mut self, new: Committed<Enrollment>, keys: &Keys, puts: &mut Vec<Put>) -> Outcome {
        match self.locate(new.account) {
            Ok(first) => return Outcome::Taken(first),
            Err(Outcome::NoAccount) => {}
            Err(locked) => return locked,
        }
        let Some(record) = new.record.open(keys, new.account, NO_VERSION) else { return Outcome::Unknown };
        if let Some(SlotChange::Filled(at)) = self.learn(Fact::Enrolled(new.account)) {
            puts.push((at.slot, record.seal(keys, at.account, at.version)));
        }
        Outcome::Enrolled
    }

    pub(crate) fn standing(&self, account: AccountHash) -> Outcome {
        match self.locate(account) {
            Ok(_) => Outcome::Active { guesses_left: self.guesses_left(account) },
            Err(absent) => absent,
        }
    }

    fn locate(&self, account: AccountHash) -> Result<Locator, Outcome> {
        match self.accounts.slot_of(account).and_then(|slot| self.locator(slot)) {
            Some(locator) => Ok(locator),
            None if self.guesses_left(account) == 0 => Err(Outcome::Locked),
            None => Err(Outcome::NoAccount),
        }
    }

    fn guesses_left(&self, account: AccountHash) -> u8 {
        GUESSES.saturating_sub(self.accounts.wrong_tries(account).len() as u8)
    }

    fn learn(&mut self, fact: Fact) -> Option<SlotChange> {
        self.tip.tail.push(fact);
        match fact {
            Fact::Enrolled(account) => {
                self.totals.enrollments += 1;
                let slot = self.accounts.insert(account);
                self.locator(slot).map(SlotChange::Filled)
            }
            Fact::Wrong(account, try_id) => {
                self.totals.wrong_guesses += 1;
                // The ten try ids outlive the record, as its tombstone.
                let locked = self.accounts.add_wrong_try(account, try_id) >= GUESSES.into();
                self.totals.lockouts += u64::from(locked);
                locked.then(|| self.accounts.remove(account).map(SlotChange::Freed))?
            }
        }
    }

    /// What belongs in a slot. A free slot has `NO_VERSION`.
    pub(crate) fn locator(&self, slot: Slot) -> Option<Locator> {
        let row = self.accounts.row(slot)?;
        Some(Locator { log: self.log, slot, account: row.account, version: row.version })
    }

    /// Whether the record is still the one in its slot.
    pub(crate) fn holds(&self, locator: &Locator) -> bool {
        self.locator(locator.slot) == Some(*locator)
    }

    pub(crate) fn slots(&self) -> Slot {
        self.accounts.slots()
    }

    /// The log index up to which every command is reflected here.
    pub(crate) fn through(&self) -> u64 {
        self.tip.through
    }

    pub(crate) fn head(&self) -> Head {
        self.tip.head
    }

    pub(crate) fn tip(&self) -> &Tip {
        &self.tip
    }
}
