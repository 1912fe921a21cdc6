//! The proof that a command is committed. Without it the ledger rules on nothing, and compares no password.

use super::command::{
    Attempt, Change, Command, Deletion, Enrollment, Fence, Forget, HoldCopy, Matched, Milestone,
    Refund, Relocked, Rewrite, Tally, Wait,
};
use super::dates::Dateline;
use super::moves::Move;
use super::takeover::{Recall, Takeover};
use super::tallies::Tag;
use super::versions::Closure;
use crate::base::NeedsWitness;
use crate::governance::amendment::CharterCommand;
use crate::governance::keys::AccountHash;

/// What a majority has synced. The ledger knows nothing of Raft, so `consensus/raft/commit.rs` names the witness.
pub(crate) struct Committed<T>(T);

impl<T> std::ops::Deref for Committed<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

/// A committed [`Command`], with the proof moved inside.
pub(crate) enum CommittedCommand {
    Attempt(Committed<Attempt>),
    Prove(Committed<Attempt>),
    Tally(Committed<Tally>, Option<Tag>),
    HoldCopy(Committed<HoldCopy>, [Option<Tag>; 2]),
    Enroll(Committed<Enrollment>),
    Change(Committed<Change>),
    Fence(Committed<Fence>),
    Settle(Committed<Milestone>),
    Enact(Committed<Box<CharterCommand>>),
    Refund(Committed<Refund>, Option<Tag>),
    Delete(Committed<Deletion>),
    Skip(Committed<Milestone>),
    Refill(Committed<u64>),
    RefillDeletions(Committed<u64>),
    Sweep(Committed<u64>),
    Dateline(Committed<Dateline>),
    Wait(Committed<(AccountHash, Wait)>),
    Rewrite(Committed<Rewrite>),
    Close(Committed<Closure>),
    Forget(Committed<Forget>),
    EndGeneration(Committed<u64>),
    Recall(Committed<Recall>),
    Takeover(Committed<Takeover>),
    Move(Committed<Move>),
    Relocked(Committed<Relocked>),
}

impl Committed<Rewrite> {
    pub(super) fn to_attempt(&self) -> Committed<Attempt> {
        Committed(self.attempt.clone())
    }

    pub(super) fn into_change(self, matched: &Matched) -> Committed<Change> {
        Committed(self.0.into_change(matched))
    }
}

impl Committed<Command> {
    pub fn new(command: Command, _: <Self as NeedsWitness>::Witness) -> Self {
        Self(command)
    }

    pub fn into_kind(self) -> CommittedCommand {
        match self.0 {
            Command::Attempt(it) => CommittedCommand::Attempt(Committed(it)),
            Command::Prove(it) => CommittedCommand::Prove(Committed(it)),
            Command::Tally(it) => CommittedCommand::Tally(Committed(it), None),
            Command::TaggedTally(it, tag) => CommittedCommand::Tally(Committed(it), Some(tag)),
            Command::HoldCopy(it) => CommittedCommand::HoldCopy(Committed(it), [None; 2]),
            Command::TaggedCopy(it, tags) => CommittedCommand::HoldCopy(Committed(it), tags),
            Command::Enroll(it) | Command::EnrollIn(_, it) => {
                CommittedCommand::Enroll(Committed(it))
            }
            Command::Change(it) => CommittedCommand::Change(Committed(it)),
            Command::Fence(it) => CommittedCommand::Fence(Committed(it)),
            Command::Settle(it) => CommittedCommand::Settle(Committed(it)),
            Command::Enact(it) => CommittedCommand::Enact(Committed(it)),
            Command::Refund(it) => CommittedCommand::Refund(Committed(it), None),
            Command::TaggedRefund(it, tag) => CommittedCommand::Refund(Committed(it), Some(tag)),
            Command::Delete(it) | Command::DeleteIn(_, it) => {
                CommittedCommand::Delete(Committed(it))
            }
            Command::Skip(it) => CommittedCommand::Skip(Committed(it)),
            Command::Refill(it) => CommittedCommand::Refill(Committed(it)),
            Command::RefillDeletions(it) => CommittedCommand::RefillDeletions(Committed(it)),
            Command::Sweep(it) => CommittedCommand::Sweep(Committed(it)),
            Command::Dateline(it) => CommittedCommand::Dateline(Committed(it)),
            Command::Wait(it) => CommittedCommand::Wait(Committed(it)),
            Command::Rewrite(it) => CommittedCommand::Rewrite(Committed(*it)),
            Command::Recall(it) => CommittedCommand::Recall(Committed(it)),
            Command::Takeover(it) => CommittedCommand::Takeover(Committed(*it)),
            Command::Move(it) => CommittedCommand::Move(Committed(it)),
            Command::Close(it) => CommittedCommand::Close(Committed(it)),
            Command::Forget(it) => CommittedCommand::Forget(Committed(*it)),
            Command::TaggedForget(mut it, tags) => {
                (it.keep.iter_mut().zip(tags)).for_each(|(row, tag)| row.tag = tag);
                CommittedCommand::Forget(Committed(*it))
            }
            Command::Relocked(it) => CommittedCommand::Relocked(Committed(*it)),
            Command::EndGeneration(it) => CommittedCommand::EndGeneration(Committed(it)),
        }
    }

    /// Lets the ledger's unit tests do without a log.
    #[cfg(test)]
    pub fn assumed(command: Command) -> Self {
        Self(command)
    }
}
