//! Which entries a ledger is made of.
//!
//! A rollback forks a log, and the abandoned fork's files still open. But a term has one leader, and so one history.
//! So a file is this ledger's if the ledger has the same term at the index of its cut. And a box uses its ledger only
//! while its log has committed the ledger's last entry (`Replica::agrees`).

use serde::{Deserialize, Serialize};

use crate::base::hardware::Position;
use crate::base::tuning::{KEPT_TERMS, NEAR_TERMS, REPORTED_ERAS};

/// Names a whole ledger.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tip {
    /// The last entry that it reflects.
    pub through: Position,
    /// The first entry of each term, back to the last sweep, and for `KEPT_TERMS` at least.
    terms: Vec<Position>,
}

impl Tip {
    pub fn genesis() -> Self {
        Self::at(Position::GENESIS)
    }

    /// It knows of no earlier entry.
    pub(crate) fn at(through: Position) -> Self {
        let terms = vec![through];
        Self { through, terms }
    }

    pub(crate) fn advance(&mut self, to: Position) {
        if to.term != self.through.term {
            self.terms.push(to);
        }
        self.through = to;
    }

    /// For a log's copy, in which an entry may replace the tail.
    pub(crate) fn overwrite(&mut self, at: Position) {
        if self.includes(at) == Some(false) {
            self.terms.retain(|first| first.index < at.index);
            self.through = self.terms.last().copied().unwrap_or_default();
        }
        if at.index > self.through.index {
            self.advance(at);
        }
    }

    /// The last entry of each of its latest eras, the newest first.
    pub(crate) fn era_ends(&self) -> Vec<Position> {
        let changes = self.terms.array_windows().rev();
        let ends = (changes.filter(|[last, next]| last.era() != next.era())).map(|[last, next]| {
            Position {
                term: last.term,
                index: next.index.saturating_sub(1),
            }
        });
        Vec::from_iter([self.through].into_iter().chain(ends).take(REPORTED_ERAS))
    }

    pub(super) fn forget_before(&mut self, index: u64) {
        let begun = self.terms.partition_point(|first| first.index <= index);
        let spare = self.terms.len().saturating_sub(KEPT_TERMS);
        self.terms.drain(..begun.saturating_sub(1).min(spare));
    }

    /// `None` if that entry is yet to come, or is too old to tell.
    pub fn includes(&self, at: Position) -> Option<bool> {
        Some(self.term_at(at.index)? == at.term)
    }

    /// For a committed entry that is too old to tell by its term. Only a reopening forks what was committed. Two
    /// forks may share an era, but their terms then lie far apart: see `Opening::term`.
    pub(super) fn follows_in_its_era(&self, committed: Position) -> bool {
        self.terms.first().is_some_and(|first| {
            committed < *first
                && committed.era() == first.era()
                && first.term - committed.term <= NEAR_TERMS
        })
    }

    pub(crate) fn term_at(&self, index: u64) -> Option<u64> {
        let first = self.terms.iter().rfind(|first| first.index <= index)?;
        (index <= self.through.index).then_some(first.term)
    }

    /// Whether they show that neither is a prefix of the other. Only `Replica::agrees` finds every fork.
    pub fn forks_from(&self, other: &Self) -> bool {
        let shared = self.through.index.min(other.through.index);
        let terms = self.term_at(shared).zip(other.term_at(shared));
        terms.is_some_and(|(own, other)| own != other)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_era_whose_entries_were_replaced_is_no_part_of_a_copys_history() {
        let at = |(era, index): (u64, u64)| Position {
            term: era << 32,
            index,
        };
        let mut tip = Tip::genesis();
        for entry in [(1, 2), (2, 3), (2, 4), (1, 2), (1, 3), (3, 4), (3, 5)] {
            tip.overwrite(at(entry));
        }
        assert_eq!(tip.era_ends(), [at((3, 5)), at((1, 3)), Position::GENESIS]);
    }
}
