//! Where in the log each account's last tally stands. An answer waits until every lane has heard of that.
//!
//! Waiting for a later position is always safe, and costs nothing once the lanes have passed it. So only the latest
//! tallies are remembered one by one, and a single position stands for all the older ones.

use hashbrown::HashTable;

use super::accounts::spread;
use crate::base::hardware::Position;
use crate::keys::AccountHash;

/// It fills a table of 2^16 slots. That is over a minute of one log's tallies at peak, and seconds in a flood.
pub(super) const GENERATION: usize = 57_344;

#[derive(Default)]
pub(super) struct LastTallies {
    /// The newer first.
    generations: [Generation; 2],
    forgotten_through: Position,
}

#[derive(Default)]
struct Generation {
    positions: HashTable<(AccountHash, Position)>,
    last: Position,
}

impl LastTallies {
    pub fn record(&mut self, account: AccountHash, at: Position) {
        let [newer, older] = &mut self.generations;
        if newer.positions.len() == GENERATION {
            self.forgotten_through = older.last.max(self.forgotten_through);
            older.positions.clear();
            std::mem::swap(newer, older);
        }
        newer.last = at;
        let entry = newer.positions.entry(
            spread(account),
            |entry| entry.0 == account,
            |entry| spread(entry.0),
        );
        entry.insert((account, at));
    }

    /// For tallies that come in a block of facts, which does not say where each stood.
    pub fn forget_through(&mut self, at: Position) {
        self.forgotten_through = self.forgotten_through.max(at);
    }

    /// A position at or after the account's last tally.
    pub fn at_or_after(&self, account: AccountHash) -> Position {
        let find = |of: &Generation| {
            of.positions
                .find(spread(account), |entry| entry.0 == account)
                .copied()
        };
        self.generations
            .iter()
            .find_map(find)
            .map_or_else(Position::default, |(_, at)| at)
            .max(self.forgotten_through)
    }
}
