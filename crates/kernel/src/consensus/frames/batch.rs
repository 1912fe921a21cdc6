//! What a log's entry holds.

use serde::{Deserialize, Serialize};

use super::Entry;
use crate::base::LOGS;
use crate::base::hardware::Position;
use crate::governance::amendment::CharterCommand;
use crate::governance::order::Incarnation;
use crate::ledger::command::Command;
use crate::ledger::stamps::{CarriedHeads, Stamps};

/// One box's commands, in the order of their arrival. A log entry is any number of batches, end to end.
///
/// A batch may be committed more than once, so every command must be harmless to repeat.
#[derive(Serialize, Deserialize)]
pub(crate) struct Batch<C = Command> {
    /// With `number`, this finds the waiting exchanges. Both are the box's own choice, never a client's.
    pub origin: Incarnation,
    pub number: u64,
    /// How far the box had applied each log.
    pub seen: [Position; LOGS],
    /// The same when it made the first of the commands. Each rests on what was true then, or later.
    pub stamps: Stamps,
    pub commands: Vec<C>,
    pub heads: CarriedHeads,
}

impl Batch {
    /// It goes straight into a log. No proposer waits for a batch with the number 0.
    pub fn enacting(
        origin: Incarnation,
        seen: [Position; LOGS],
        commands: impl IntoIterator<Item = CharterCommand>,
    ) -> Self {
        let enact = |command: CharterCommand| Command::Enact(command.into());
        Self {
            origin,
            number: 0,
            seen,
            stamps: Stamps::default(),
            commands: commands.into_iter().map(enact).collect(),
            heads: CarriedHeads::default(),
        }
    }

    /// Whether the bytes are exactly one batch.
    pub fn is_whole(bytes: &[u8]) -> bool {
        matches!(postcard::take_from_bytes::<Self>(bytes), Ok((_, [])))
    }

    pub fn all_in(entry: &Entry) -> Option<Vec<Self>> {
        let (mut rest, mut batches) = (entry.batches(), Vec::with_capacity(8));
        while !rest.is_empty() {
            let (batch, after) = postcard::take_from_bytes(rest).ok()?;
            batches.push(batch);
            rest = after;
        }
        Some(batches)
    }
}

#[cfg(test)]
mod tests {
    use hushvault_protocol::Version;
    use hushvault_protocol::exchange::Proof;
    use hushvault_protocol::reset::ResetSecret;

    use super::*;
    use crate::base::encode;
    use crate::base::tuning::COMMAND_BYTES;
    use crate::fixtures::context;
    use crate::governance::keys::{AccountHash, TryId};
    use crate::ledger::command::{Attempt, Change, Milestone, Rewrite};
    use crate::ledger::record::Sealed;

    #[test]
    fn the_largest_command_is_no_larger_than_the_tuning_assumes() {
        let (of, secret) = (
            Milestone {
                account: AccountHash::unused(0),
                version: Version::MAX,
            },
            ResetSecret::new([1; _]),
        );
        let change = Change::reset(
            of,
            TryId([0; _]),
            (&secret.check(), &secret),
            Sealed([0; _]).into(),
        );
        let (change, proof) = (change.unwrap(), Proof::new([0; _]));
        let id = (of.account, of.version, change.by);
        let rewrite = Rewrite {
            attempt: Attempt::new(&context(1).keys, id, &proof, &proof),
            from: of.version,
            successor: change.successor.clone(),
        };
        assert!(encode(&Command::Change(change)).len() <= COMMAND_BYTES);
        // A pardon is a try's id and a lane.
        let pardon = size_of::<TryId>() + 1;
        assert!(encode(&Command::Rewrite(rewrite.into())).len() + pardon <= COMMAND_BYTES);
    }
}
