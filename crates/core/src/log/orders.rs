//! A log's part in the custodians' orders: opening from a copy, and carrying out amendments.

use super::Log;
use super::seats::holder;
use crate::Notice;
use crate::amendment::{Article, InForce, Tenure};
use crate::context::Context;
use crate::frame::RaftFrame;
use crate::journal::LogCopy;
use crate::opening::Opening;
use crate::status::Objection;

/// What a node starts a new era with.
pub(crate) struct Reopened {
    pub copy: LogCopy,
    pub opening: Opening,
    /// Whether it is the copy that the custodians named, rather than an older one.
    pub named: bool,
}

impl Log {
    /// The ledger must reach the copy's checkpoint.
    pub(super) fn judge_copy(&mut self, cx: &mut Context, reopened: Box<Reopened>) {
        if !reopened.named {
            self.older_copy = Some(reopened);
            return;
        }
        let Some(in_force) = reopened.copy.in_force(cx, &self.ledger) else {
            return cx.notice(Notice::BadEntry(self.log));
        };
        match reopened.opening.check(&in_force) {
            Ok(()) => self.node.open(cx, *reopened),
            Err(error) => {
                cx.notice(Notice::RefusedOrder(error));
                let (era, why) = (reopened.opening.era(), error.to_string());
                self.objection = Some(Objection { era, why, counted: in_force.counted().collect() });
            }
        }
    }

    /// An older copy cannot tell whether the order is good. Retired chips may have accepted a rival with other
    /// voters, so it waits until Raft speaks under that same order.
    pub(super) fn open_older_copy(&mut self, cx: &mut Context, frame: &RaftFrame) {
        if let Some(reopened) = self.older_copy.take().filter(|older| older.opening.id == frame.order) {
            self.node.open(cx, *reopened);
        }
    }

    /// As leader, takes the next amendment that log 0 has `decided`, and records the swaps that have finished.
    pub fn carry_out(&mut self, cx: &Context, decided: &InForce) {
        let Some(leader) = self.leader.as_mut().filter(|_| self.node.is_current()) else { return };
        let (in_force, seats) = (self.ledger.in_force(), &self.node.window().seats);
        let next = decided.amendments.get(in_force.amendments.len()).cloned().map(Article::Amend);
        let votes = |tenure: &Tenure| {
            let voter = holder(&seats.voters, tenure.seat);
            seats.voters_outgoing.is_empty() && voter.is_some_and(|voter| voter.tenure() == *tenure)
        };
        let swapped = in_force.changing_hands.iter().map(|seat| in_force.tenure(*seat)).filter(votes);
        leader.enact(cx, swapped.map(Article::Swapped).chain(next));
    }
}
