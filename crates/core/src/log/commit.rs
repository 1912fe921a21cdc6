//! Where a command leaves the log and reaches the ledger. No other module can make a [`Committed`].

#[cfg(feature = "replay")]
pub mod replay;

use super::{Log, window};
use crate::command::{Batch, Command};
use crate::context::{Context, Effect};
use crate::hardware::Position;
use crate::keys::Keys;
use crate::ledger::Put;
use crate::ledger::rulings::Ruling;
use crate::{Ledger, Notice, Seat};

/// A command that a majority has synced. In a box only [`Log::apply`] makes one, through [`rule_on`].
pub(crate) struct Committed<T>(T);

impl<T> std::ops::Deref for Committed<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

/// Lets the ledger's unit tests do without a log.
#[cfg(test)]
pub(crate) fn commit_at_once(command: Command, ledger: &mut Ledger, keys: &Keys) -> Ruling {
    ledger.begin_entry(ledger.through() + 1);
    rule_on(command, ledger, keys, &mut Vec::new())
}

fn rule_on(command: Command, ledger: &mut Ledger, keys: &Keys, puts: &mut Vec<Put>) -> Ruling {
    match command {
        Command::Attempt(attempt) => ledger.judge(Committed(attempt)),
        Command::Enact(article) => ledger.enact(Committed(article)),
        Command::Tally(tally) => ledger.tally(Committed(tally), puts),
        Command::Enroll(enrollment) => ledger.enroll(Committed(enrollment), keys, puts),
        Command::Change(change) => ledger.change(Committed(change), keys, puts),
        Command::Refund(refund) => ledger.refund(Committed(refund)),
        Command::Delete(deletion) => ledger.delete(Committed(deletion), puts),
        Command::Fence(fence) => ledger.raise_fence(Committed(fence)),
        Command::Settle(change) => ledger.settle(Committed(change)),
    }
}

impl Log {
    /// Applies what is newly committed, and returns the boxes that it came from. This does not wait for
    /// this box's own disk: a commit is a fact about a majority.
    pub(super) fn apply(&mut self, cx: &mut Context) -> Vec<Seat> {
        let (committed, mut origins) = (self.node.raw.raft.raft_log.committed, Vec::new());
        while let Some(entry) = self.node.window().get(self.ledger.through() + 1)
            && entry.index <= committed
        {
            let Some(batches) = Batch::all_in(entry) else {
                cx.notice(Notice::BadEntry(self.log));
                break;
            };
            let commands = batches.iter().flat_map(|batch| &batch.commands);
            self.ledger.prefetch(&commands.filter_map(Command::usual_account).collect::<Vec<_>>());
            self.ledger.begin_entry(entry.index);
            for Batch { origin, number, seen, commands, sightings } in batches {
                let (ledger, puts) = (&mut self.ledger, &mut self.stock.puts);
                ledger.widen_horizon(seen.map(|at| at.index));
                cx.seen_elsewhere = std::array::from_fn(|log| cx.seen_elsewhere[log].max(seen[log]));
                let rulings = commands.into_iter().map(|command| rule_on(command, ledger, &cx.keys, puts));
                if origin == cx.me {
                    self.desk.committed(cx.now, number, rulings.collect());
                } else {
                    rulings.for_each(drop);
                }
                if !sightings.is_empty() {
                    cx.effects.push(Effect::Seen(sightings));
                }
                origins.push(origin.seat());
            }
            let block = self.ledger.end_entry(&cx.keys, cx.charter.block_facts);
            self.stock.applied(window::weight(entry), block);
            cx.seen[self.log] = Position { term: entry.term, index: entry.index };
        }
        // The ledger also grows by blocks from peers, which name no term.
        if cx.seen[self.log].index != self.ledger.through() {
            cx.seen[self.log] = Position { term: 0, index: self.ledger.through() };
        }
        origins
    }
}
