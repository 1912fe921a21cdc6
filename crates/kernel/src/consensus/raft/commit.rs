//! Where a command leaves the log. No other module can make a [`Majority`], and so none can make a [`Committed`].

#[cfg(feature = "twin")]
#[path = "../../../../twin/src/replay.rs"]
pub mod replay;

use super::{Consensus, memory_log};
use crate::base::NeedsWitness;
use crate::base::hardware::Position;
use crate::consensus::frames::{Batch, Entry};
use crate::consensus::journal::salvage::Salvage;
use crate::ledger::Committed;
use crate::ledger::command::Command;
use crate::ledger::history::Tip;

/// The witness that a majority has synced a command.
pub(crate) struct Majority(());

impl NeedsWitness for Committed<Command> {
    type Witness = Majority;
}

pub(crate) struct CommittedEntry {
    pub at: Position,
    /// The bytes that it takes in memory.
    pub weight: usize,
    pub is_empty: bool,
    /// `None` if they do not parse.
    pub batches: Option<Vec<Batch<Committed<Command>>>>,
}

impl Consensus {
    /// Whether the entry at this position is committed, or another in its place. `None` if it is too early to tell.
    pub fn has_committed(&self, at: Position) -> Option<bool> {
        let log = &self.node.raw.raft.raft_log;
        let term = log.term(at.index.min(log.committed)).ok();
        // Raft gives term 0 to every entry that it lacks.
        let term = term.filter(|term| *term != 0)?;
        // Terms never fall along a log, so a later term at an earlier index settles it too.
        (at.index <= log.committed || term > at.term).then_some(term == at.term)
    }

    /// The entry at this index, if it is committed. That is a fact about a majority, so it does not wait for this
    /// box's own disk.
    pub fn committed(&self, index: u64) -> Option<CommittedEntry> {
        let entry = self.node.memory().get(index)?;
        let is_committed = index <= self.node.raw.raft.raft_log.committed;
        is_committed.then(|| with_witness(&entry.into(), memory_log::weight(entry)))
    }

    /// The same by the word of a leader's ledger, which is made of committed entries alone. A position names one entry.
    pub fn committed_in(&self, tip: &Tip, index: u64) -> Option<CommittedEntry> {
        let (term, logged) = (tip.term_at(index)?, self.node.memory().get(index));
        let logged = logged.filter(|it| it.term == term);
        (logged.map(|it| with_witness(&it.into(), 0)))
            .or_else(|| Self::salvaged(&self.salvage, tip, index))
    }

    /// The same for an earlier start's entries alone, on any thread.
    pub fn salvaged(salvage: &Salvage, tip: &Tip, index: u64) -> Option<CommittedEntry> {
        let term = tip.term_at(index)?;
        Some(with_witness(salvage.get(Position { term, index })?, 0))
    }
}

fn with_witness(entry: &Entry, weight: usize) -> CommittedEntry {
    CommittedEntry {
        at: entry.at,
        weight,
        is_empty: entry.is_empty(),
        batches: Batch::all_in(entry).map(|batches| batches.into_iter().map(mark).collect()),
    }
}

/// For a batch in this box's own journal, which also names the `last` entry that the box knew to be committed.
pub(crate) fn committed_before(
    batch: Batch,
    at: Position,
    last: Position,
) -> Batch<Committed<Command>> {
    assert!(at <= last, "that would compare before the commit");
    mark(batch)
}

fn mark(batch: Batch) -> Batch<Committed<Command>> {
    Batch {
        origin: batch.origin,
        number: batch.number,
        seen: batch.seen,
        stamps: batch.stamps,
        heads: batch.heads,
        commands: batch.commands.into_iter().map(witnessed).collect(),
    }
}

fn witnessed(command: Command) -> Committed<Command> {
    Committed::new(command, Majority(()))
}
