//! What a box may do, and why it may do no more. `vault/readiness.rs` decides it.

use serde::{Deserialize, Serialize};

/// Worst first. Each allows all that those before it do.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    strum::IntoStaticStr,
    strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum State {
    Halted,
    /// Nearly all logs are silent, so it is the one that is cut off.
    CutOff,
    /// Some log has had no leader for long.
    Leaderless,
    Unseated,
    /// Some ledger is not at its log's commit, and cannot follow it now.
    Lagging,
    /// It waits for its disk, or for a key.
    Stalled,
    /// It lacks files, or must read them first. It counts toward no commit.
    Abstaining,
    /// It has yet to apply an entry of its era in every log.
    Opening,
    /// Its seat is being removed.
    Going,
    /// It is handing its logs over.
    Leaving,
    /// Its marks are not exact, or its journal is behind them.
    Inexact,
    /// Some log's leader has been silent for longer than an election takes.
    Interrupted,
    /// It votes and takes calls. It has yet to read some pages or to mend them, so it counts as no copy.
    Present,
    Whole,
}

impl State {
    pub fn hears_a_majority(self) -> bool {
        self > Self::CutOff
    }

    pub fn takes_part(self) -> bool {
        self > Self::Unseated
    }

    /// It follows all five logs, and does the fleet's chores.
    pub fn serves(self) -> bool {
        self > Self::Lagging
    }

    pub fn takes_requests(self) -> bool {
        self > Self::Going
    }

    /// Another box may stop on the strength of this one's vote. For its disk to go, this one must be whole.
    pub fn is_ready(self) -> bool {
        self >= Self::Present
    }
}
