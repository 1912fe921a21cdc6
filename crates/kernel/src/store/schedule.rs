//! When each partition is cut, folded and split. It depends on the log alone, so all boxes write the same files, and
//! can mend each other's pages. Safety does not rest on that.

use serde::{Deserialize, Serialize};

use super::Sizes;
use crate::store::segments::Partition;

/// The rows that these accounts have in memory are frozen, to be merged into a segment.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Cut {
    pub partition: Partition,
    /// The merge takes in the old segment too, and so drops the records that have been erased.
    pub folds: bool,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Schedule {
    /// The log has `2^bits` partitions.
    pub bits: u8,
    /// Of changes, since they last caused a cut.
    bytes: u64,
    /// Those cuts go round the partitions. One round is a *lap*.
    cuts: u64,
    /// The index at which this lap began, and whether the last was shorter than the window.
    lap: (u64, bool),
    /// The steps of all sweeps. A *sweep* folds every partition, however quiet the fleet is.
    pub steps: u64,
    /// The indexes at which the last sweep began, and the present one.
    pub sweeps_began: [u64; 2],
}

impl Schedule {
    /// For a log that begins with so many accounts.
    pub fn for_accounts(sizes: &Sizes, accounts: u64) -> Self {
        let mut schedule = Self::default();
        while schedule.split(sizes, accounts).is_some() {}
        schedule
    }

    /// The next count makes a cut. If every era began a new lap, the last partitions could wait for longer than a start replays.
    pub fn begin_era(&mut self, sizes: &Sizes, begins_a_lap: bool) {
        (self.bytes, self.cuts) = (sizes.cut_bytes, if begins_a_lap { 0 } else { self.cuts });
    }

    pub fn count(&mut self, sizes: &Sizes, bytes: usize, index: u64) -> Option<Cut> {
        self.bytes += bytes as u64;
        if self.bytes < sizes.cut_bytes {
            return None;
        }
        let (lap, number) = (self.cuts >> self.bits, self.cuts % (1 << self.bits));
        (self.bytes, self.cuts) = (0, self.cuts + 1);
        if number == 0 {
            self.lap = (index, lap > 0 && index < self.lap.0 + sizes.window);
        }
        // Folds are staggered, so that the disk's load is even.
        self.cut(number, (lap + number).is_multiple_of(sizes.cuts_per_fold))
    }

    pub fn sweep(&mut self, sizes: &Sizes, index: u64) -> Option<Cut> {
        let (step, each) = (
            self.steps % sizes.sweep_steps(),
            sizes.sweep_steps() >> self.bits,
        );
        self.steps += 1;
        if step == 0 {
            self.sweeps_began = [self.sweeps_began[1], index];
        }
        self.cut(step / each, true)
            .filter(|_| (step + 1).is_multiple_of(each))
    }

    /// A short lap leaves each partition several frozen tables, and every command would search them all.
    pub fn split(&mut self, sizes: &Sizes, accounts: u64) -> Option<Cut> {
        let is_due = std::mem::take(&mut self.lap.1) || accounts > sizes.accounts << self.bits;
        (is_due && self.bits < sizes.most_bits).then(|| {
            (self.bits, self.cuts) = (self.bits + 1, self.cuts * 2);
            Cut::EVERYTHING
        })
    }

    fn cut(&self, number: u64, folds: bool) -> Option<Cut> {
        let partition = Partition::new(self.bits, number as usize)?;
        Some(Cut { partition, folds })
    }
}

impl Cut {
    pub const EVERYTHING: Self = Self {
        partition: Partition::ALL,
        folds: false,
    };
}
