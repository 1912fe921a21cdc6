//! Orders, acceptances and opening.

use crate::fleet::{Fleet, Node, VaultBox};
use crate::log::{Entry, Position, SEATS, Seat, Voters, is_majority, position};
use crate::raft::require;
use crate::scope::{Flaw, Scope};

/// Custodians sign anything, even a position that no log has reached yet. So the model leaves the position
/// undecided until a box opens, and an acceptance stands for every position that its chip would have allowed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Order {
    pub era: u8,
    pub named: Voters,
    position: Option<Position>,
    /// Each chip's mark when it accepted.
    acceptances: [Option<Position>; SEATS],
}

impl Order {
    pub fn has_majority_for(&self, position: Position) -> bool {
        match self.position {
            Some(decided) => decided == position,
            None => is_majority(|seat| self.acceptances[seat].is_some_and(|mark| mark <= position)),
        }
    }
}

impl Fleet {
    /// An order that nobody has accepted changes nothing, so it is signed as its first box accepts.
    pub fn sign(
        &mut self,
        scope: &Scope,
        era: u8,
        seats: [bool; SEATS],
        first: Seat,
    ) -> Option<()> {
        let named = std::array::from_fn(|seat| seats[seat].then_some(self.boxes[seat].incarnation));
        self.orders.push(Order {
            era,
            named,
            position: None,
            acceptances: [None; SEATS],
        });
        self.accept(scope, first, self.orders.len() - 1)
    }

    pub fn accept(&mut self, scope: &Scope, seat: Seat, order: usize) -> Option<()> {
        let (own, order) = (&mut self.boxes[seat], &mut self.orders[order]);
        // A late mark is lost only to a crash: a living box writes it before it looks at an order.
        own.chip.mark = own.chip.mark.max(own.unmarked);
        require(order.named[seat] == Some(own.incarnation) && own.chip.era < order.era)?;
        require(
            order
                .position
                .is_none_or(|position| own.chip.mark <= position),
        )?;
        if !scope.has(Flaw::NoEraPromise) {
            own.chip.era = order.era;
        }
        if scope.has(Flaw::AcceptingAlwaysResetsRaft) {
            own.node = Node::empty(order.era);
        }
        own.node.enter(order.era);
        if order.position.is_none() {
            order.acceptances[seat] = Some(own.chip.mark);
        }
        self.orders.sort();
        Some(())
    }

    pub fn may_open(&self, seat: Seat, order: &Order) -> bool {
        let VaultBox {
            incarnation, node, ..
        } = &self.boxes[seat];
        let still_empty = node.term.era == order.era && node.log.is_empty() && !node.opened;
        order.named[seat] == Some(*incarnation) && (node.term.era < order.era || still_empty)
    }

    /// `copy` may be anything that was ever on any disk: the operator puts it there just in time.
    pub fn open(&mut self, seat: Seat, order: usize, copy: &[Entry]) {
        let (node, order) = (&mut self.boxes[seat].node, &mut self.orders[order]);
        node.enter(order.era);
        node.log.extend_from_slice(copy);
        (node.founders, node.opened) = (order.named, true);
        self.disks = self.disks.filter(|disks| disks[seat] == position(copy));
        // A decided position has its majority for good, so states need no longer differ by who gave it.
        (order.position, order.acceptances) = (Some(position(copy)), [None; SEATS]);
        self.orders.sort();
    }
}
