//! A log's part in the custodians' orders: opening from a copy, and carrying out amendments.

use super::Replica;
use crate::base::encode;
use crate::base::tuning::CHARTER_COMMAND_TICKS;
use crate::charter::amendment::{CharterCommand, InForce};
use crate::charter::order::{OrderError, OrderId};
use crate::consensus::opening::Opening;
use crate::context::Context;
use crate::disk::journal::LogCopy;
use crate::frames::Batch;
use crate::ledger::Ledger;
use crate::ledger::command::Command;
use crate::operator::{Notice, RefusedCopy};

/// What a node starts a new era with.
pub(crate) struct Reopened {
    pub copy: LogCopy,
    pub opening: Opening,
    /// Whether it is the copy that the custodians named, rather than an older one.
    pub named: bool,
}

impl Replica {
    /// The ledger must reach the copy's checkpoint.
    pub fn judge_copy(&mut self, cx: &mut Context, reopened: Box<Reopened>) {
        if !reopened.named {
            // Raft takes a copy's start for committed, and acknowledges it to any leader. Past the named copy's end it
            // must be of an abandoned fork, and would count toward this era's entries, which this box does not have.
            let end = reopened.opening.signed.order.copies[self.log];
            self.older_copy = Some(reopened).filter(|it| it.copy.base.at.index <= end.index);
            return;
        }
        let Some(in_force) = in_force_after(&reopened.copy, cx, &self.ledger) else {
            return cx.notice(Notice::BadEntry(self.log));
        };
        // The custodians and chips in force came from the ledger, so it must be of the copy's own history.
        let is_in_copy = reopened.copy.includes(self.ledger.tip().through);
        let checked = is_in_copy
            .then_some(())
            .ok_or(OrderError::LedgerAhead(self.log));
        let in_office = match self.log {
            0 => reopened.opening.signed.check_office(&in_force),
            _ => Ok(()),
        };
        match (reopened.opening.check(cx, &in_force).and(checked)).and(in_office) {
            Ok(()) => {
                let (mut copy, opening) = (reopened.copy, &reopened.opening);
                copy.entries.extend(opening.first_entry(self.log));
                self.consensus.open(cx, copy, opening, true)
            }
            Err(error) => {
                cx.notice(Notice::RefusedOrder(error));
                let (era, why) = (reopened.opening.era(), error.to_string());
                self.objection = Some(RefusedCopy {
                    era,
                    why,
                    counted: in_force.counted().collect(),
                });
            }
        }
    }

    /// An older copy cannot tell whether the order is good. Retired chips may have accepted a rival with other
    /// voters, so it waits until Raft speaks under that same order.
    pub(super) fn open_older_copy(&mut self, cx: &mut Context, order: OrderId) {
        if let Some(older) = self.older_copy.take()
            && older.opening.id == order
        {
            self.consensus.open(cx, older.copy, &older.opening, false);
        }
    }

    /// As leader, takes the next amendment that log 0 has `decided`, and records the swaps that have finished.
    pub fn carry_out(&mut self, cx: &Context, decided: Option<&Ledger>) {
        let (view, in_force) = (self.consensus.view(), self.ledger.in_force());
        if !self.consensus.leads()
            || !view.is_current
            || (view.term, cx.now) < self.next_charter_commands
        {
            return;
        }
        let next = decided
            .and_then(|ledger| ledger.amendments(in_force.serial()).next())
            .cloned()
            .map(CharterCommand::Amend);
        let tenures = in_force
            .changing_hands
            .iter()
            .map(|seat| in_force.tenure(*seat));
        let swapped = tenures
            .filter(|tenure| self.consensus.has_voter(*tenure))
            .map(CharterCommand::Swapped);
        let mut batch = Batch::enacting(cx.me, cx.seen, swapped.chain(next));
        if self.ledger.tip().through.term == view.term {
            batch.commands.extend(self.ledger.next_takeover());
        }
        if !batch.commands.is_empty() {
            self.next_charter_commands = (view.term, cx.now + cx.ticks(CHARTER_COMMAND_TICKS));
            // Charter commands go into this term's log or nowhere: a proposer might resend them to a leader with an older log.
            self.consensus
                .propose(cx, cx.me.seat(), encode(&batch).into());
        }
    }
}

/// What is in force at the end of a copy. The ledger supplies only what precedes its checkpoint.
fn in_force_after(copy: &LogCopy, cx: &Context, ledger: &Ledger) -> Option<InForce> {
    let mut in_force = cx.keys.founding().clone();
    ledger
        .charter_commands_through(copy.base.at.index)
        .for_each(|command| in_force.apply(command));
    for entry in &copy.entries {
        for command in Batch::all_in(entry)?
            .into_iter()
            .flat_map(|batch| batch.commands)
        {
            if let Command::Enact(command) = command
                && in_force.allows(&command)
            {
                in_force.apply(&command);
            }
        }
    }
    Some(in_force)
}
