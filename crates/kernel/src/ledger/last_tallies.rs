//! Where in the log each account's last tally stands. An answer waits until every lane has heard of that.
//!
//! Waiting for a later index is always safe, and costs nothing once the lanes have passed it. So only the latest
//! tallies are remembered one by one, and a single index stands for all the older ones.

use hashbrown::HashTable;

use super::accounts::spread;
use crate::keys::AccountHash;

/// It fills a table of 2^16 slots. That is over a minute of one log's tallies at peak, and seconds in a flood.
pub(super) const GENERATION: usize = 57_344;

#[derive(Default)]
pub(super) struct LastTallies {
    /// The newer first.
    generations: [Generation; 2],
    forgotten_through: u64,
}

#[derive(Default)]
struct Generation {
    indexes: HashTable<(AccountHash, u64)>,
    last: u64,
}

impl LastTallies {
    pub fn record(&mut self, account: AccountHash, index: u64) {
        let [newer, older] = &mut self.generations;
        if newer.indexes.len() == GENERATION {
            self.forgotten_through = older.last.max(self.forgotten_through);
            older.indexes.clear();
            std::mem::swap(newer, older);
        }
        newer.last = index;
        let entry = newer.indexes.entry(
            spread(account),
            |entry| entry.0 == account,
            |entry| spread(entry.0),
        );
        entry.insert((account, index));
    }

    /// For tallies that come in a block of facts, which does not say where each stood.
    pub fn forget_through(&mut self, index: u64) {
        self.forgotten_through = self.forgotten_through.max(index);
    }

    /// An index at or after the account's last tally.
    pub fn at_or_after(&self, account: AccountHash) -> u64 {
        let find = |of: &Generation| {
            of.indexes
                .find(spread(account), |entry| entry.0 == account)
                .copied()
        };
        self.generations
            .iter()
            .find_map(find)
            .map_or(0, |(_, index)| index)
            .max(self.forgotten_through)
    }
}
