//! Which entries a ledger is made of.
//!
//! A rollback forks a log, and the abandoned fork's files still open. But a term has one leader, and so one history.
//! So a file is this ledger's if the ledger has the same term at the index of its cut. And a box uses its ledger only
//! while its log has committed the ledger's last entry (`Replica::agrees`).

use serde::{Deserialize, Serialize};

use crate::base::hardware::Position;
use crate::base::tuning::{KEPT_TERMS, KEPT_TERMS_IN_FORMAT_5, NEAR_TERMS, REPORTED_ERAS};
use crate::governance::formats::AFTER_0_2_0;

/// Names a whole ledger.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tip {
    /// The last entry that it reflects.
    pub through: Position,
    /// The first entry of each term, back to the last sweep, and for `KEPT_TERMS` at least.
    ///
    /// Before that there may be *gaps*, whose terms are unknown. A gap's first index is listed with the term of the entry
    /// after the gap, so that term comes twice. That entry was committed in its own era, or the gap begins the era.
    terms: Vec<Position>,
}

/// A place in a log, and a ledger that is complete at least through it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub at: Position,
    pub tip: Tip,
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

    /// To an entry of the same history, with a gap before it.
    pub(crate) fn skip_to(&mut self, to: Position) {
        let (term, index) = (to.term, self.through.index + 1);
        if term != self.through.term && index < to.index {
            self.terms.push(Position { term, index });
        }
        self.advance(to);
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

    /// Leaves a gap after this era's first term. An era that has ended keeps what it had, since its last entries may
    /// not be those that it committed.
    ///
    /// Release 0.2.0 would take a gap for a fork. So format 5 can only drop the oldest terms, and puts that off.
    pub(super) fn forget_before(&mut self, index: u64, format: u16) {
        let terms = &mut self.terms;
        let needed = (terms.partition_point(|first| first.index <= index)).saturating_sub(1);
        if format < AFTER_0_2_0 {
            terms.drain(..needed.min(terms.len().saturating_sub(KEPT_TERMS_IN_FORMAT_5)));
            return;
        }
        let gap = 1 + terms.partition_point(|it| it.era() < self.through.era());
        let kept = needed.min(terms.len().saturating_sub(KEPT_TERMS));
        if gap < kept {
            terms[gap].term = terms[kept].term;
            terms.drain(gap + 1..kept);
        }
    }

    /// `None` if that entry is yet to come, or is too old to tell.
    pub fn includes(&self, at: Position) -> Option<bool> {
        Some(self.term_at(at.index)? == at.term)
    }

    /// For a committed entry that is too old to tell by its term. Only a reopening forks what was committed. Two
    /// forks may share an era, but their terms then lie far apart: see `Opening::term`.
    pub(super) fn follows_in_its_era(&self, committed: Position) -> bool {
        let begun = (self.terms).partition_point(|first| first.index <= committed.index);
        let (before, [next, ..]) = self.terms.split_at(begun) else {
            return false;
        };
        let least = match before {
            [.., known, _gap] if known.era() == next.era() => known.term,
            [.., _, _gap] => next.term,
            _ => next.term.saturating_sub(NEAR_TERMS),
        };
        committed.era() == next.era() && (least..=next.term).contains(&committed.term)
    }

    pub(crate) fn term_at(&self, index: u64) -> Option<u64> {
        let at = self.terms.iter().rposition(|first| first.index <= index)?;
        let term = self.terms[at].term;
        let is_a_gap = self.terms.get(at + 1).is_some_and(|it| it.term == term);
        (index <= self.through.index && !is_a_gap).then_some(term)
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

    fn believes(tip: &Tip, term: u64, index: u64) -> bool {
        let at = Position { term, index };
        tip.includes(at).unwrap_or(tip.follows_in_its_era(at))
    }

    /// See `journal/bugs/long-absence-discards-a-copy.md`.
    #[test]
    fn after_many_eras_and_elections_a_tip_knows_its_own_entries_from_those_that_were_undone() {
        for format in [5, AFTER_0_2_0] {
            let (mut tip, mut own, mut ends) = (Tip::genesis(), Vec::new(), Vec::new());
            for era in 1..=3 {
                for step in 0..2400 {
                    let (term, index) = ((era << 32) + 5000 + step / 2, tip.through.index + 1);
                    tip.advance(Position { term, index });
                    tip.forget_before(index, format);
                    own.push(tip.through);
                }
                ends.push(tip.through);
            }
            assert!(format == 5 || tip.terms.len() <= 3 * (KEPT_TERMS + 3));
            for Position { term, index } in own {
                assert!(believes(&tip, term, index));
                assert!(tip.term_at(index).is_none_or(|it| it == term));
                // Other openings of that era.
                assert!(!believes(&tip, term - 1200, index) && !believes(&tip, term + 1200, index));
            }
            for Position { term, index } in ends {
                // Past the era's end, in place of its last entry, and as in figure 8 of Raft's paper.
                let undone = [(term, index + 1), (term + 1, index), (term - 1, index - 4)];
                assert!(!undone.iter().any(|it| believes(&tip, it.0, it.1)));
            }
        }
    }

    #[test]
    fn of_an_era_whose_last_entry_alone_is_known_only_that_term_is_believed() {
        let (mut tip, term) = (Tip::genesis(), (1 << 32) + 9);
        tip.skip_to(Position { term, index: 50 });
        let believed = [term - 1, term, term + 1].map(|it| believes(&tip, it, 40));
        assert_eq!(believed, [false, true, false]);
    }
}
