//! The model's state: three boxes, everything ever sent or signed, and what clients were told.

use tinyvec::ArrayVec;

use crate::count::Answers;
use crate::log::{
    self, Configuration, Entry, Incarnation, LONGEST_LOG, Log, Position, SEATS, Seat, Term, Voters,
    changes,
};
use crate::reopening::Ballot;
use crate::scope::{Flaw, Scope};

const MOST_INCARNATIONS: usize = 3;
const MOST_REIGNS: usize = 4;
const MOST_BALLOTS: usize = 2;

/// How many entries each incarnation of each seat has acknowledged to a leader.
pub type Acks = [[u8; MOST_INCARNATIONS]; SEATS];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Chip {
    pub era: u8,
    pub mark: Position,
}

/// A Raft node, in memory only.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Node {
    /// It has voted, or knows the leader, in every term up to this one.
    pub term: Term,
    pub log: Log,
    /// The era's first voters.
    pub founders: Voters,
    pub changes_applied: u8,
    pub opened: bool,
    /// `Some` while it believes that it leads.
    pub acks: Option<Acks>,
}

impl Node {
    pub fn configuration(&self) -> Configuration {
        let applied = changes(&self.log, self.term.era).take(self.changes_applied.into());
        Configuration::after(self.founders, applied.map(|(_, change)| change))
    }

    pub fn empty(era: u8) -> Node {
        Node {
            term: Term { era, round: 0 },
            ..Node::default()
        }
    }

    /// The era only goes up, so that no era is entered twice and no vote is forgotten.
    pub fn enter(&mut self, era: u8) {
        if era > self.term.era {
            *self = Node::empty(era);
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct VaultBox {
    pub chip: Chip,
    pub incarnation: Incarnation,
    pub node: Node,
    /// The era for which it has promised and not yet accepted, or 0.
    pub promised: u8,
    /// Acknowledged but not yet in the chip. Only `Flaw::AckBeforeMark` uses it.
    pub unmarked: Position,
}

/// All that one leader ever sent. It outlives the leader, since any prefix may be in the network or on a disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Reign {
    pub term: Term,
    pub leader: Seat,
    pub founders: Voters,
    pub log: Log,
}

/// How much of the scope is used up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Spent {
    pub tries: u8,
    pub try_ids: u8,
    pub restarts: u8,
    pub swaps: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Fleet {
    pub boxes: [VaultBox; SEATS],
    /// The freshest copy on each disk, or `None` once the operator has tampered with any.
    pub disks: Option<[Position; SEATS]>,
    pub reigns: ArrayVec<[Reign; MOST_REIGNS]>,
    pub ballots: ArrayVec<[Ballot; MOST_BALLOTS]>,
    pub spent: Spent,
    /// Each entry that a leader has committed, with that leader's term.
    pub committed: ArrayVec<[(Entry, Term); LONGEST_LOG]>,
    pub diverged: bool,
    /// A majority restarted before any ballot was accepted.
    pub was_closed: bool,
    pub answers: Answers,
}

impl Fleet {
    /// Era 0, just after the box in seat 0 has won the first election.
    pub fn founded() -> Fleet {
        let term = Term { era: 0, round: 1 };
        let founders = [Some(0); SEATS];
        let mut fleet = Fleet {
            disks: Some(Default::default()),
            ..Fleet::default()
        };
        for founder in &mut fleet.boxes {
            founder.node = Node {
                term,
                founders,
                opened: true,
                ..Node::default()
            };
        }
        fleet.lead(0);
        fleet
    }

    pub fn restart(&mut self, scope: &Scope, seat: Seat) {
        self.spent.restarts += 1;
        let old = &self.boxes[seat];
        let incarnation = old.incarnation + u8::from(!scope.has(Flaw::SameIdAfterRestart));
        self.boxes[seat] = VaultBox {
            chip: old.chip,
            incarnation,
            ..VaultBox::default()
        };
        self.was_closed |=
            self.ballots.is_empty() && log::is_majority(|seat| self.boxes[seat].incarnation > 0);
    }

    /// Syncs the disk and raises the mark, as a box must before it acknowledges or counts itself.
    pub fn vouch(&mut self, scope: &Scope, seat: Seat, position: Position) {
        if let Some(disks) = &mut self.disks {
            let overwrite = scope.has(Flaw::FreshestCopyOverwritten);
            disks[seat] = if overwrite {
                log::position(&self.boxes[seat].node.log)
            } else {
                disks[seat].max(position)
            };
        }
        let VaultBox { chip, unmarked, .. } = &mut self.boxes[seat];
        match scope.flaw {
            Some(Flaw::NoMarks) => {}
            Some(Flaw::AckBeforeMark) => *unmarked = position.max(*unmarked),
            _ => chip.mark = position.max(chip.mark),
        }
    }
}
