//! Promises, ballots, acceptances and opening.

use crate::fleet::{Fleet, Node, VaultBox};
use crate::log::{Entry, Position, SEATS, Seat, Voters, is_majority, position};
use crate::raft::require;
use crate::scope::{Flaw, Scope, Warrant};

/// Any box drafts any ballot, even for a position that no log has reached yet. So the model leaves the position
/// undecided until a box opens, and an acceptance stands for every position that its chip would have allowed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ballot {
    pub era: u8,
    pub named: Voters,
    position: Option<Position>,
    /// Each chip's mark when it accepted.
    acceptances: [Option<Position>; SEATS],
}

impl Ballot {
    /// The one order of `Warrant::OneOrder` is for era 1. A copy with an entry of that era or a later one shows it spent.
    pub fn may_name(&self, scope: &Scope, position: Position) -> bool {
        let is_spent = scope.warrant == Warrant::OneOrder && position.term.era >= 1;
        self.has_majority_for(position) && (!is_spent || scope.has(Flaw::OrderNeverSpent))
    }

    fn has_majority_for(&self, position: Position) -> bool {
        match self.position {
            Some(decided) => decided == position,
            None => is_majority(|seat| self.acceptances[seat].is_some_and(|mark| mark <= position)),
        }
    }
}

impl Fleet {
    /// A ballot that nobody has accepted changes nothing, so it is drafted as its first box accepts.
    pub fn draft(
        &mut self,
        scope: &Scope,
        era: u8,
        seats: [bool; SEATS],
        first: Seat,
    ) -> Option<()> {
        let named = std::array::from_fn(|seat| seats[seat].then_some(self.boxes[seat].incarnation));
        self.ballots.push(Ballot {
            era,
            named,
            position: None,
            acceptances: [None; SEATS],
        });
        self.accept(scope, first, self.ballots.len() - 1)
    }

    /// The chip leaves its era, so its mark stands still. Only this incarnation remembers that it may still accept.
    pub fn promise(&mut self, scope: &Scope, seat: Seat, era: u8) -> Option<()> {
        let own = &mut self.boxes[seat];
        require(own.chip.era < era && own.promised != era)?;
        if !scope.has(Flaw::NoEraPromise) {
            own.chip.era = era;
        }
        own.promised = era;
        own.node.enter(era);
        Some(())
    }

    pub fn accept(&mut self, scope: &Scope, seat: Seat, ballot: usize) -> Option<()> {
        let (own, ballot) = (&mut self.boxes[seat], &mut self.ballots[ballot]);
        // A late mark is lost only to a crash: a living box writes it before it looks at a ballot.
        own.chip.mark = own.chip.mark.max(own.unmarked);
        let is_promised = match scope.flaw {
            Some(Flaw::PromiseOutlivesRestart) if own.incarnation > 0 => own.chip.era == ballot.era,
            _ => own.promised == ballot.era && own.chip.era <= ballot.era,
        };
        require(ballot.named[seat] == Some(own.incarnation) && is_promised)?;
        let has_served = own.incarnation == 0 || scope.has(Flaw::RestartedBoxRenews);
        require(scope.warrant != Warrant::Served || has_served)?;
        require(
            ballot
                .position
                .is_none_or(|position| own.chip.mark <= position),
        )?;
        if !scope.has(Flaw::AcceptsTwice) {
            own.promised = 0;
        }
        if scope.has(Flaw::AcceptingAlwaysResetsRaft) {
            own.node = Node::empty(ballot.era);
        }
        if ballot.position.is_none() {
            ballot.acceptances[seat] = Some(own.chip.mark);
        }
        self.ballots.sort();
        Some(())
    }

    pub fn may_open(&self, seat: Seat, ballot: &Ballot) -> bool {
        let VaultBox {
            incarnation, node, ..
        } = &self.boxes[seat];
        let still_empty = node.term.era == ballot.era && node.log.is_empty() && !node.opened;
        ballot.named[seat] == Some(*incarnation) && (node.term.era < ballot.era || still_empty)
    }

    /// `copy` may be anything that was ever on any disk: the operator puts it there just in time.
    pub fn open(&mut self, seat: Seat, ballot: usize, copy: &[Entry]) {
        let (node, ballot) = (&mut self.boxes[seat].node, &mut self.ballots[ballot]);
        node.enter(ballot.era);
        node.log.extend_from_slice(copy);
        (node.founders, node.opened) = (ballot.named, true);
        self.disks = self.disks.filter(|disks| disks[seat] == position(copy));
        // A decided position has its majority for good, so states need no longer differ by who gave it.
        (ballot.position, ballot.acceptances) = (Some(position(copy)), [None; SEATS]);
        self.ballots.sort();
    }
}
