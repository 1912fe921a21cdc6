//! What a box says about itself, to operators and to the custodians' ceremony. It holds no secret.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Digests, State, Wholeness};
use crate::base::hardware::{Marks, Position, Recall};
use crate::base::{LOGS, Seat};
use crate::governance::amendment::{InForce, Tenure};
use crate::governance::budget::{Budget, PerBudget};
use crate::governance::order::{EraProof, Incarnation, OrderId, Roster};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// The release that this box runs.
    pub release: String,
    pub incarnation: Incarnation,
    /// Release 0.3.0 left it out.
    #[serde(default)]
    pub state: Option<State>,
    /// It votes and takes calls: its state is present or whole.
    pub ready: bool,
    /// Its [`Wholeness`] makes it a copy. Without that a box may serve, but no other disk may go on the strength of it.
    pub whole: bool,
    /// Why the box has stopped, if it has.
    pub halted: Option<String>,
    /// Why its disk keeps it waiting, by its host's word.
    pub stall: Option<Stall>,
    /// The boxes that it could lead by its own links, by its host's word.
    pub reaches: BTreeSet<Seat>,
    /// The era that this incarnation is in: 0 before the first opening. Its chip's is never higher.
    pub era: u32,
    /// An order for the next era must carry this.
    pub era_proof: EraProof,
    pub marks: Marks,
    pub recall: Recall,
    /// How many orders that gave up exactness have opened the vault, by this box's ledgers.
    pub inexact_reopenings: usize,
    /// Why the last well-signed order was not accepted.
    pub refused_order: Option<String>,
    /// By log 0, which decides.
    pub in_force: InForce,
    /// The custodians in force, as an order carries them to boxes that know less.
    pub roster: Roster,
    pub logs: [LogStatus; LOGS],
    /// For each log, the last entry of each of its copy's latest eras, the newest first. Release 0.2.0 left it out.
    #[serde(default)]
    pub era_ends: [Vec<Position>; LOGS],
    #[serde(default)]
    pub epochs: EpochStatus,
}

/// Who holds a rotation up, by what the boxes have told this one. `in_force` has what the logs have decided.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EpochStatus {
    /// The epochs whose keys this box's own chip has.
    pub held: Vec<u32>,
    /// These have yet to store the key of the epoch that has begun.
    pub keyless: Vec<Seat>,
    /// These have files of an earlier epoch than the current one, or lack records.
    pub unswept: Vec<Seat>,
    /// These have yet to erase the keys that are dropped.
    pub unerased: Vec<Seat>,
}

impl Status {
    /// The sum of one figure over the logs.
    pub fn total(&self, figure: impl Fn(&LogStatus) -> u64) -> u64 {
        self.logs.iter().map(figure).sum()
    }

    /// Release 0.2.0 gives no reason.
    pub fn wholeness(&self) -> Option<Wholeness> {
        self.logs.iter().filter_map(|log| log.wholeness).max()
    }

    pub fn spent(&self, budget: Budget) -> u64 {
        self.total(|log| log.spent[budget as usize])
    }
}

/// Whether these boxes, each with those that it reaches, could serve alone. One must be able to lead a majority of
/// them, since any other box that carries their frames now may be the one that goes.
pub fn are_connected(majority: usize, boxes: &BTreeMap<Seat, BTreeSet<Seat>>) -> bool {
    boxes.iter().any(|(leader, reaches)| {
        let follows = |seat: &&Seat| *seat == leader || reaches.contains(seat);
        boxes.keys().filter(follows).count() >= majority
    })
}

/// A box that waits for its disk takes no calls. It keeps its vote, and goes on when the disk does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Stall {
    #[error("its disk is full; make room, and it goes on by itself")]
    Full,
    #[error("its disk or chip does not answer; it goes on by itself once that does")]
    Hung,
    #[error("its disk is too slow for its merges; it goes on by itself once they have caught up")]
    Slow,
    #[error("its chip lacks the new epoch's key; it goes on by itself once a peer has given it")]
    Keyless,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogStatus {
    /// This incarnation has a vote.
    pub seated: bool,
    #[serde(default)]
    pub wholeness: Option<Wholeness>,
    /// A change of seats is unfinished, so a commit needs a majority of the old holders too.
    pub swapping: bool,
    /// The leader, if this box is in touch with one.
    pub leader: Option<Seat>,
    pub term: u64,
    pub committed: u64,
    pub applied: u64,
    /// The freshest copy on this box's disk.
    pub copy: Position,
    /// The last entry that this box knows to be committed, from its memory, its ledger or its journal.
    pub last_commit: Position,
    /// About how many accounts are in partitions that this box is still fetching or mending.
    pub missing_records: u64,
    /// Those of them in partitions that no peer could complete. Some have too few copies, or none.
    pub unavailable_records: u64,
    /// Rows in the segments that it has yet to check, after a start or after damage.
    pub unchecked_records: u64,
    /// Accounts that are refused since a merge found their rows to contradict each other.
    #[serde(default)]
    pub disputed_records: u64,
    /// Bytes of the chain that this box has yet to fetch.
    pub missing_ledger_bytes: u64,
    /// Bytes of its chain that were damaged, until it has written all that they held again.
    pub damaged_ledger_bytes: u64,
    /// The bytes of chain that it has.
    pub ledger_bytes: u64,
    /// Those of them that a restart would replay.
    pub unsaved_ledger_bytes: u64,
    /// Of the segments that it stands on.
    #[serde(default)]
    pub segment_bytes: u64,
    /// Of the rows in memory.
    #[serde(default)]
    pub memory_bytes: u64,
    /// Of the latest events and tallies in memory.
    #[serde(default)]
    pub table_bytes: u64,
    /// How long the missing bytes will take, at the rate of the last few seconds.
    pub rebuild_seconds_left: Option<u64>,
    pub enrollments: u64,
    /// The accounts that have a key here now.
    #[serde(default)]
    pub accounts: u64,
    /// The records that wait for a predecessor's voucher.
    #[serde(default)]
    pub parked: u64,
    pub wrong_guesses: u64,
    pub lockouts: u64,
    pub refunds: u64,
    /// The guesses that time has given back to the allowance.
    pub refilled: u64,
    /// Likewise to the budget for deletions. Release 0.1.0 left it out.
    #[serde(default)]
    pub refilled_deletions: u64,
    pub charged_by_erasures: u64,
    /// This log's part of each budget, and how much of that is spent.
    pub granted: PerBudget,
    pub spent: PerBudget,
    /// How many this log has carried out.
    pub amendments: u32,
    pub objection: Option<RefusedCopy>,
    /// A digest of the whole ledger, with the index that it is complete through. Boxes must agree on it.
    pub ledger_digest: (u64, u64),
    #[serde(default)]
    pub digests: Digests,
    /// Only for this box's metrics.
    #[serde(skip)]
    pub proposals: Proposals,
}

/// What this box has sent to one log since it started.
#[derive(Clone, Copy, Debug, Default)]
pub struct Proposals {
    /// The batches that have committed, and how long they took in all.
    pub commits: u64,
    pub commit_time: Duration,
    pub attempts: u64,
    /// Those that went while no box of this site led the log.
    pub distant_attempts: u64,
}

/// Why this box would not open a log from its copy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RefusedCopy {
    /// Of the ballot.
    pub era: u32,
    /// The order that this stops, if any.
    #[serde(default)]
    pub order: Option<OrderId>,
    pub why: String,
    /// The chips that have a say in that copy.
    pub counted: Vec<Tenure>,
}
