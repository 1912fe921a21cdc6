//! Where a command leaves the log. No other module can make a [`Committed`].

#[cfg(feature = "replay")]
pub mod replay;

use super::{Consensus, memory_log};
use crate::amendment::Article;
use crate::command::{Attempt, Batch, Change, Command, Deletion, Enrollment, Milestone, Refund, Tally};
use crate::frame::Entry;
use crate::hardware::Position;

/// What a majority has synced. In a box, every one comes from [`Consensus::committed`].
pub(crate) struct Committed<T>(T);

impl<T> std::ops::Deref for Committed<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

pub(crate) struct CommittedEntry {
    pub at: Position,
    /// The bytes that it takes in memory.
    pub weight: usize,
    /// `None` if they do not parse.
    pub batches: Option<Vec<Batch<Committed<Command>>>>,
}

impl Consensus {
    /// The entry at this index, if it is committed. That is a fact about a majority, so it does not wait for this
    /// box's own disk.
    pub fn committed(&self, index: u64) -> Option<CommittedEntry> {
        let entry = self.node.memory().get(index)?;
        let (weight, entry) = (memory_log::weight(entry), Entry::from(entry));
        let is_committed = index <= self.node.raw.raft.raft_log.committed;
        is_committed.then(|| {
            let batches = Batch::all_in(&entry).map(|batches| batches.into_iter().map(mark).collect());
            CommittedEntry { at: entry.at, weight, batches }
        })
    }
}

fn mark(Batch { origin, number, seen, commands, sightings }: Batch) -> Batch<Committed<Command>> {
    Batch { origin, number, seen, commands: commands.into_iter().map(Committed).collect(), sightings }
}

/// A committed [`Command`], with the proof moved inside.
pub(crate) enum CommittedCommand {
    Attempt(Committed<Attempt>),
    Tally(Committed<Tally>),
    Enroll(Committed<Enrollment>),
    Change(Committed<Change>),
    Fence(Committed<Milestone>),
    Settle(Committed<Milestone>),
    Enact(Committed<Box<Article>>),
    Refund(Committed<Refund>),
    Delete(Committed<Deletion>),
}

impl Committed<Command> {
    pub fn into_kind(self) -> CommittedCommand {
        match self.0 {
            Command::Attempt(it) => CommittedCommand::Attempt(Committed(it)),
            Command::Tally(it) => CommittedCommand::Tally(Committed(it)),
            Command::Enroll(it) => CommittedCommand::Enroll(Committed(it)),
            Command::Change(it) => CommittedCommand::Change(Committed(it)),
            Command::Fence(it) => CommittedCommand::Fence(Committed(it)),
            Command::Settle(it) => CommittedCommand::Settle(Committed(it)),
            Command::Enact(it) => CommittedCommand::Enact(Committed(it)),
            Command::Refund(it) => CommittedCommand::Refund(Committed(it)),
            Command::Delete(it) => CommittedCommand::Delete(Committed(it)),
        }
    }

    /// Lets the ledger's unit tests do without a log.
    #[cfg(test)]
    pub fn assumed(command: Command) -> Self {
        Self(command)
    }
}
