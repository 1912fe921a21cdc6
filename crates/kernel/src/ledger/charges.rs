//! The wrong tries that this lane has charged to its allowance, and could still refund.
//!
//! A typo is refunded by the right try that follows it, so only the last minutes matter. Charges are kept in two
//! generations, and the older is dropped when the newer is full or old. One that is dropped just stays charged.

use hashbrown::HashTable;
use serde::{Deserialize, Serialize};

use super::command::{Command, Refund};
use super::head::Head;
use super::lanes::LaneChange;
use super::tallies::{Guess, Tag};
use super::{Committed, Ledger};
use crate::base::tuning::CHARGES_PER_GENERATION;
use crate::governance::budget::Budget;
use crate::governance::keys::{AccountHash, TryId};

/// The even generation and the odd one, each with its number.
#[derive(Default)]
pub(super) struct Charges([(u64, Shards); 2]);

/// A generation's keys. No one entry has to move them all as they grow, or to write them all again.
type Shards = Vec<HashTable<u64>>;

const SHARDS: usize = 1024;

/// A table goes by a key's lowest and highest bits.
fn shard_of(key: u64) -> usize {
    (key >> 32) as usize % SHARDS
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Generations {
    /// The newer one's.
    pub number: u64,
    /// For the older and then the newer: how many tries it has taken, and the entry before the first of them.
    taken: [(u32, u64); 2],
}

impl Generations {
    fn begin_next(&mut self) {
        self.number += 1;
        self.taken = [self.taken[1], Default::default()];
    }
}

/// Both parts are keyed hashes, so nobody can aim for another's key.
fn key_of(account: AccountHash, id: TryId) -> u64 {
    account.spread() ^ u64::from_le_bytes(id.0)
}

impl LaneChange {
    pub(super) fn first_charge(account: AccountHash, id: TryId, stands: bool) -> Self {
        Self::Charge {
            generation: 0,
            key: key_of(account, id),
            stands,
        }
    }
}

/// In order, since blocks of one name must have the same bytes on every box.
fn restated(generation: u64, shard: &HashTable<u64>) -> impl Iterator<Item = LaneChange> + use<> {
    let mut keys = Vec::from_iter(shard.iter().copied());
    keys.sort_unstable();
    keys.into_iter().map(move |key| LaneChange::Charge {
        generation,
        key,
        stands: true,
    })
}

impl Charges {
    pub fn restate(&self) -> impl Iterator<Item = LaneChange> {
        (self.0.iter())
            .flat_map(|(number, shards)| shards.iter().flat_map(|it| restated(*number, it)))
    }

    pub fn set(&mut self, generation: u64, key: u64, stands: bool) {
        let (number, shards) = &mut self.0[generation as usize % 2];
        if *number < generation {
            *number = generation;
            shards.iter_mut().for_each(HashTable::clear);
        }
        shards.resize_with(SHARDS, HashTable::new);
        let keys = &mut shards[shard_of(key)];
        match keys.find_entry(key, |it| *it == key) {
            _ if *number != generation => {}
            Ok(entry) if !stands => drop(entry.remove()),
            Err(absent) if stands => drop(absent.into_table().insert_unique(key, key, |it| *it)),
            _ => {}
        }
    }
}

impl Ledger {
    /// An older one may linger in memory, on some boxes.
    fn kept_generations(&self) -> impl Iterator<Item = &(u64, Shards)> {
        let both = self.lanes.charges.0.iter();
        both.filter(|(number, shards)| {
            number + 1 >= self.standing.charges.number && !shards.is_empty()
        })
    }

    fn generation_of(&self, key: u64) -> Option<u64> {
        let mut kept = self.kept_generations();
        let found =
            kept.find(|(_, shards)| shards[shard_of(key)].find(key, |it| *it == key).is_some());
        found.map(|it| it.0)
    }

    /// Any window of entries in a row that do this have every charge, so that no earlier block is needed for one.
    pub(super) fn restate_some_charges(&mut self) {
        let window = self.sizes.window;
        let first = (self.through() % window) as usize;
        let changes = self.kept_generations().flat_map(|(number, shards)| {
            let due = shards.iter().skip(first).step_by(window as usize);
            due.flat_map(|it| restated(*number, it))
        });
        for change in Vec::from_iter(changes) {
            self.lanes.change(change);
        }
    }

    /// Whether this lane has charged the try to its allowance of late, and not refunded it since.
    pub(crate) fn is_charged(&self, account: AccountHash, id: TryId) -> bool {
        self.generation_of(key_of(account, id)).is_some()
    }

    /// A refill does not say whose charges it takes off. Without a limit on refunds from then on, an insider could
    /// save up typos of his own, and have them all refunded in one burst.
    pub(crate) fn is_refundable(&self, account: AccountHash, id: TryId) -> bool {
        let totals = &self.standing.totals;
        totals.refunds_left != Some(0)
            && totals.spent[Budget::Allowance as usize] > 0
            && self.is_charged(account, id)
    }

    pub(super) fn charge(&mut self, account: AccountHash, id: TryId) {
        let (before, generations) = (self.through() - 1, &mut self.standing.charges);
        if generations.taken[1].0 == CHARGES_PER_GENERATION {
            generations.begin_next();
        }
        generations.taken[1] = match generations.taken[1] {
            (0, _) => (1, before),
            (taken, after) => (taken + 1, after),
        };
        self.lanes.change(LaneChange::Charge {
            generation: generations.number,
            key: key_of(account, id),
            stands: true,
        });
    }

    /// Only what this lane charged, and only once, or right tries on his own account would pay for an insider's guesses.
    ///
    /// One share can come again with another tag, and be a guess of its own. A repeat's refund must not take that charge.
    pub(super) fn refund(&mut self, refund: Committed<Refund>, tag: Option<Tag>) {
        let (account, id) = refund.of();
        if tag.is_some() && self.lane_view(account).held != Some(Guess { id, tag }) {
            return;
        }
        let key = key_of(account, id);
        if self.is_refundable(account, id)
            && let Some(generation) = self.generation_of(key)
        {
            self.standing.totals.refund();
            self.lanes.change(LaneChange::Charge {
                generation,
                key,
                stands: false,
            });
        }
    }

    /// For the try that this lane holds, if only its tag is tallied. Another try has that tally, and keeps its charge.
    pub(crate) fn refund_of_a_repeat(&self, head: &Head) -> Option<Command> {
        let (account, held) = (head.account, self.lane_view(head.account).held?);
        let is_a_repeat = !head.tallies.lacks(held) && !head.tallies.has(held.id);
        let tag = (held.tag).filter(|_| is_a_repeat && self.is_refundable(account, held.id))?;
        Some(Command::TaggedRefund(
            Refund::of_a_retry(account, held.id),
            tag,
        ))
    }

    /// The number makes a copy, or one that a host has held back, worth nothing.
    pub(super) fn end_generation(&mut self, number: Committed<u64>) {
        if *number == self.standing.charges.number {
            self.standing.charges.begin_next();
        }
    }

    /// The changes after this entry have every charge that is still kept, if there is any.
    pub(crate) fn charges_after(&self) -> Option<u64> {
        let mut oldest_first = self.standing.charges.taken.iter();
        let made = oldest_first.find_map(|(taken, after)| (*taken > 0).then_some(*after))?;
        let restated =
            (self.switches_since(made)).find(|at| at + self.sizes.window <= self.through());
        Some(restated.unwrap_or(made))
    }
}
