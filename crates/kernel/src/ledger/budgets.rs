//! This log's part of each [`Budget`], and the rules that only the allowance has.
//!
//! A lane charges each try that it finds wrong. Most of those are typos, so a right try lists the wrong ones that
//! the same phone made before it, and their charges are refunded. Nobody else knows their shares, and an insider has
//! no right try for a stranger, so his guesses stay charged. A refund gives the account no guess back.
//!
//! He does have a right try for a name that he enrolls before its owner does. But she gets the name only after he
//! has erased it, so an erasure charges the account's wrong tries again, and nothing refunds that.
//!
//! Strangers can guess at accounts of their own, so the allowance also refills, a step at a time, up to the founders'
//! figure. So do the deletions, far more slowly. `calls/requests/refilling.rs` paces the steps.
//!
//! No box can tell a guess from a right password, so guessing that outruns the refills gets somebody refused. Those are
//! first the accounts with the most wrong guesses: the last part of a log's allowance is a *reserve* for its own accounts
//! that have had few. Boxes propose nothing else that would draw on it, but for the first part of each refill. So all are
//! served again as soon as the guessing ends. The logs themselves enforce only the whole.
//!
//! Accounts can be picked for one log, so the extra writes are not divided. A change needs a fence in every lane, and
//! by those each log knows what the others have spent.

use std::time::Duration;

use hushvault_protocol::{GUESSES, MAX_VERSION, Version};
use serde::{Deserialize, Serialize};

use super::Ledger;
use super::head::{Fact, Head};
use super::lanes::LaneHead;
use super::moves::Step;
use super::rule::PARDONS;
use super::tallies::Tallies;
use super::versions::DELETED;
use crate::base::LOGS;
use crate::base::tuning::{
    DELETIONS_REFILL_STEPS, DELETIONS_REFILL_TIME, REFILL_STEPS, REFILL_TIME,
};
use crate::governance::Charter;
use crate::governance::budget::{Budget, PerBudget};
use crate::governance::keys::{AccountHash, Keys, TryId};
use crate::ledger::Committed;
use crate::ledger::command::{Fence, Refund, Successor};

/// An account's writes up to this version draw on `Budget::Writes`, and later ones on `Budget::ExtraWrites`.
const ORDINARY_VERSIONS: Version = 8;
/// No account gets more than one in so many of its log's extra writes. In a large fleet `MAX_VERSION` comes first.
const EXTRA_SHARES: u64 = 75;
/// One part in so many of the founders' allowance is the reserve. So the alert at a half comes before any refusal.
const RESERVE_PARTS: u64 = 3;
/// One part in so many of each refill is open to every account. In five lanes that covers peak's guesses and typos.
const OPEN_PARTS: u64 = 4;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Totals {
    pub enrollments: u64,
    pub wrong_guesses: u64,
    pub lockouts: u64,
    pub refunded: u64,
    pub charged_by_erasures: u64,
    pub spent: PerBudget,
    pub refills: u64,
    /// How many guesses those gave back.
    pub refilled: u64,
    /// Until the next refill. There is no limit before the first.
    pub refunds_left: Option<u64>,
    /// The extra writes of the other logs, as far as their fences in this lane show them.
    pub extra_writes_elsewhere: u64,
    /// How many deletions time has given back.
    pub refilled_deletions: u64,
    /// The records that it holds now, and how many of those are parked.
    pub records: u64,
    pub parked: u64,
}

impl Totals {
    pub(super) fn spend(&mut self, budget: Budget, amount: i64) {
        let spent = &mut self.spent[budget as usize];
        *spent = spent.saturating_add_signed(amount);
    }

    pub(super) fn refund(&mut self) {
        self.refunded += 1;
        self.refunds_left = self.refunds_left.map(|it| it.saturating_sub(1));
        self.spend(Budget::Allowance, -1);
    }

    /// The account had so many versions before it.
    pub(super) fn count(&mut self, fact: Fact, versions: Version) {
        match fact {
            Fact::Enrolled => {
                self.enrollments += 1;
                self.records += 1;
                self.spend(write_budget(versions), 1);
            }
            Fact::Changed { .. } | Fact::Reserved => self.spend(write_budget(versions), 1),
            Fact::Wrong(_) => self.wrong_guesses += 1,
            Fact::Locked => self.lockouts += 1,
            Fact::Charged(tries) => {
                self.charged_by_erasures += u64::from(tries);
                self.spend(Budget::Allowance, tries.into());
            }
            Fact::Emptied => self.records = self.records.saturating_sub(1),
            Fact::Moved(it) if it.parking().is_some() => self.parked += 1,
            Fact::Unparked => self.parked = self.parked.saturating_sub(1),
            Fact::Deleted | Fact::Evicted => self.spend(Budget::Deletions, 1),
            _ => {}
        }
    }
}

/// So many guesses come back, and so many may be refunded until the next.
pub(crate) struct Refill {
    guesses: u64,
    refunds: u64,
}

impl Tallies {
    /// Every lane may compare a try that is retried, but it is one guess, and stays charged once: in the lane that
    /// reported it. A box that lags may report it from a lane that has only a copy, and then nothing is refunded.
    pub fn refund_of_a_retry(
        &self,
        account: AccountHash,
        lane: usize,
        id: TryId,
        is_charged: impl Fn(usize) -> bool,
    ) -> Option<Refund> {
        let reporter = usize::from(self.iter().find(|tally| tally.id == id)?.lane);
        (reporter != lane && is_charged(reporter)).then(|| Refund::of_a_retry(account, id))
    }
}

/// All that a command on an account may know of its log, besides that account's head.
#[derive(Clone, Copy)]
pub(crate) struct Budgets<'a> {
    charter: &'a Charter,
    totals: &'a Totals,
    /// So much of the allowance is kept for other accounts. No ruling keeps any.
    kept: u64,
}

impl Budgets<'_> {
    /// Each log has a fifth, so that it need ask no other.
    fn granted(self, budget: Budget) -> u64 {
        self.charter.granted(budget) / LOGS as u64
    }

    pub(super) fn is_spent(self, budget: Budget) -> bool {
        let spent = self.totals.spent[budget as usize];
        match budget {
            Budget::ExtraWrites => {
                spent + self.totals.extra_writes_elsewhere >= self.charter.granted(budget)
            }
            Budget::Allowance => spent >= self.granted(budget) - self.kept,
            _ => spent >= self.granted(budget),
        }
    }
}

/// What the next enrollment, change or reset draws on, of an account that has had so many versions.
fn write_budget(versions: Version) -> Budget {
    match versions {
        ORDINARY_VERSIONS.. => Budget::ExtraWrites,
        _ => Budget::Writes,
    }
}

impl Head {
    /// An erasure needs the allowance. Otherwise an insider would go on, in another lane, with names whose home
    /// has none left to charge.
    pub(super) fn can_afford(&self, budgets: Budgets, successor: &Successor) -> bool {
        match successor {
            Successor::Record(_) => self.can_write(budgets),
            Successor::Nothing { .. } => !budgets.is_spent(Budget::Allowance),
        }
    }

    pub(super) fn can_write(&self, budgets: Budgets) -> bool {
        self.has_a_write(budgets) && !(self.is_parked() && budgets.is_spent(Budget::Deletions))
    }

    pub(super) fn has_a_write(&self, budgets: Budgets) -> bool {
        let writes = self.vacant_version();
        let most =
            u64::from(ORDINARY_VERSIONS) + budgets.granted(Budget::ExtraWrites) / EXTRA_SHARES;
        // An eviction takes a version too, and the last is kept for an erasure.
        u64::from(writes) < most
            && !budgets.is_spent(write_budget(writes))
            && (!self.is_parked() || writes < MAX_VERSION - 2)
    }

    /// For the tallied tries that no earlier erasure charged, whether or not their lanes have refunded them. Nobody inherits
    /// the count of a name that has left, and a whole fleet's typos would spend any allowance.
    pub(super) fn charge_erasure(&mut self) {
        let tallied = self.tallies.iter().len() as u8;
        let charged = self.past.as_ref().map_or(0, |past| past.charged);
        if tallied > charged && !self.has_left() {
            self.learn(Fact::Charged(tallied - charged));
        }
    }
}

impl LaneHead {
    /// How many extra writes of another log's account this fence shows. An enrollment shows only at the next fence.
    pub(super) fn writes_elsewhere(&self, Fence { change, after }: &Fence) -> Version {
        let counted = self.fence.max(*after).max(ORDINARY_VERSIONS);
        let is_elsewhere = self.account.home() != usize::from(self.log);
        match is_elsewhere && change.version < DELETED {
            true => change.version.saturating_sub(counted),
            false => 0,
        }
    }
}

impl Ledger {
    pub(super) fn budgets(&self) -> Budgets<'_> {
        Budgets {
            charter: &self.in_force.charter,
            totals: &self.standing.totals,
            kept: 0,
        }
    }

    /// Each wrong guess closes more of the reserve, and all is closed before a tally could shut home.
    fn budgets_after(&self, wrong: usize) -> Budgets<'_> {
        // No refill gives a top-up back, so a reserve that grew with those might never be whole again.
        let reserve = self.founders_allowance / RESERVE_PARTS;
        let closed = (reserve * wrong.min(PARDONS) as u64).div_ceil(PARDONS as u64);
        Budgets {
            kept: closed.min((self.granted(Budget::Allowance)).saturating_sub(self.open_to_all)),
            ..self.budgets()
        }
    }

    /// Only home offers its reserve, or five first guesses could be made at once.
    pub(super) fn budgets_for(&self, head: &Head) -> Budgets<'_> {
        self.budgets_after(match head.account.home() == self.log() {
            true => head.tallies.iter().len(),
            false => PARDONS,
        })
    }

    pub(crate) fn has_allowance_for(&self, head: &Head) -> bool {
        !self.budgets_for(head).is_spent(Budget::Allowance)
    }

    pub(crate) fn granted(&self, budget: Budget) -> u64 {
        self.budgets().granted(budget)
    }

    #[cfg(test)]
    pub(crate) fn is_spent(&self, budget: Budget) -> bool {
        self.budgets().is_spent(budget)
    }

    /// Half of its allowance is spent.
    pub(crate) fn is_depleted(&self) -> bool {
        self.standing.totals.spent[Budget::Allowance as usize]
            >= self.granted(Budget::Allowance) / 2
    }

    pub(crate) fn can_afford(&self, head: &Head, successor: &Successor) -> bool {
        head.can_afford(self.budgets_for(head), successor)
    }

    pub(crate) fn can_take(&self, head: &Head, step: &Step) -> bool {
        let wrong = match *step {
            Step::Arrive { guesses_left, .. } => GUESSES.saturating_sub(guesses_left),
            _ => 0,
        };
        head.can_take(self.budgets_after(wrong.into()), step)
    }

    /// If a refill would change anything: how long it must come after the last, and what it does.
    pub(crate) fn next_refill(&self, keys: &Keys) -> Option<(Duration, Refill)> {
        let (wait, step, fits) = self.step(Budget::Allowance, (REFILL_TIME, REFILL_STEPS), keys)?;
        let has_refunded = (self.standing.totals.refunds_left).is_some_and(|left| left < step);
        let (guesses, refunds) = (if fits { step } else { 0 }, step);
        (fits || has_refunded).then_some((wait, Refill { guesses, refunds }))
    }

    pub(crate) fn next_refill_of_deletions(&self, keys: &Keys) -> Option<(Duration, u64)> {
        let pace = (DELETIONS_REFILL_TIME, DELETIONS_REFILL_STEPS);
        let (wait, step, fits) = self.step(Budget::Deletions, pace, keys)?;
        fits.then_some((wait, step))
    }

    /// Of a budget that refills in this time and so many steps: the wait for one, its size, and whether as much is spent.
    fn step(
        &self,
        budget: Budget,
        (time, steps): (Duration, u64),
        keys: &Keys,
    ) -> Option<(Duration, u64, bool)> {
        let full = keys.founding().charter.granted(budget) / LOGS as u64;
        let step = full.div_ceil(steps);
        // A top-up is for once, and does not come back.
        let topped_up = self.granted(budget).saturating_sub(full);
        let fits = self.standing.totals.spent[budget as usize].saturating_sub(topped_up) >= step;
        (full > 0).then(|| (time.mul_f64(step as f64 / full as f64), step, fits))
    }

    pub(super) fn refill_deletions(&mut self, so_far: Committed<u64>, keys: &Keys) {
        if *so_far == self.standing.totals.refilled_deletions
            && let Some((_, step)) = self.next_refill_of_deletions(keys)
        {
            self.standing.totals.refilled_deletions += step;
            (self.standing.totals).spend(Budget::Deletions, -step.cast_signed());
        }
    }

    /// The number makes a copy, or one that a host has held back, worth nothing.
    pub(super) fn refill(&mut self, number: Committed<u64>, keys: &Keys) {
        if *number == self.standing.totals.refills
            && let Some((_, Refill { guesses, refunds })) = self.next_refill(keys)
        {
            let totals = &mut self.standing.totals;
            totals.refills += 1;
            totals.refilled += guesses;
            totals.refunds_left = Some(refunds);
            totals.spend(Budget::Allowance, -guesses.cast_signed());
            self.open_to_all =
                totals.spent[Budget::Allowance as usize] + guesses.div_ceil(OPEN_PARTS);
        }
    }
}
