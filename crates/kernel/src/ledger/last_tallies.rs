//! Where in the logs the last tallies and their holds stand. An answer waits until every lane has heard of one or the other.
//!
//! Waiting for a later position is always safe, and costs nothing once the lanes have passed it. So only the latest
//! tallies are remembered one by one, and a single position stands for all the older ones.

use hashbrown::HashTable;

use crate::base::hardware::Position;
use crate::governance::keys::AccountHash;

/// It fills a table of 2^16 slots. That is over a minute of one log's tallies at peak, and seconds in a flood.
pub(super) const GENERATION: usize = 57_344;

/// An account, and how many tallies it had before this one.
type Key = (AccountHash, u8);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct TallyPositions {
    /// In the home log, at or after the tally.
    pub tallied: Position,
    /// In the lane that reported it, at or after the hold.
    pub held: Position,
}

#[derive(Default)]
pub(super) struct LastTallies {
    /// The newer first.
    generations: [Generation; 2],
    forgotten_through: Position,
}

#[derive(Default)]
struct Generation {
    positions: HashTable<(Key, TallyPositions)>,
    last: Position,
}

fn hash((account, earlier): Key) -> u64 {
    account.spread() ^ u64::from(earlier)
}

impl LastTallies {
    pub fn record(&mut self, key: Key, at: TallyPositions) {
        let [newer, older] = &mut self.generations;
        if newer.positions.len() == GENERATION {
            self.forgotten_through = older.last.max(self.forgotten_through);
            older.positions.clear();
            std::mem::swap(newer, older);
        }
        newer.last = at.tallied;
        let entry = (newer.positions).entry(hash(key), |it| it.0 == key, |it| hash(it.0));
        entry.insert((key, at));
    }

    pub fn bytes(&self) -> usize {
        let [newer, older] = &self.generations;
        newer.positions.allocation_size() + older.positions.allocation_size()
    }

    /// For tallies that come in a block, which does not say where each stood.
    pub fn forget_through(&mut self, at: Position) {
        self.forgotten_through = self.forgotten_through.max(at);
    }

    pub fn at_or_after(&self, key: Key) -> TallyPositions {
        let find = |of: &Generation| Some(of.positions.find(hash(key), |it| it.0 == key)?.1);
        let forgotten = TallyPositions {
            tallied: self.forgotten_through,
            held: Position::UNKNOWN,
        };
        self.generations.iter().find_map(find).unwrap_or(forgotten)
    }
}
