//! What hosts say to each other. The kernel carries these beside its own frames, and believes none of them.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::costs::{Cost, Costs};
use crate::kernel::hardware::Position;
use crate::kernel::{Digests, Seat};

#[derive(Serialize, Deserialize)]
pub enum Message {
    Log(u8, LogMessage),
    /// Asks how long ago the receiver's last beat was. `asked_us` is by the asker's clock, and comes back to it.
    AskPhase {
        asked_us: u64,
    },
    Phase {
        asked_us: u64,
        phase_us: u64,
    },
    Links(Report),
    /// From format 7 on.
    Silence(Silence),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Silence {
    /// Nothing has come that the sender sent between these times, by its own clock. A third box passes this on.
    Complaint {
        receiver: Seat,
        sender: Seat,
        since: Duration,
        until: Duration,
    },
    /// The sender had sent nothing.
    Idle,
    /// To neighbours: frames for that site have been lost for so long, and this box can pass copies on.
    Bypass {
        site: u8,
        via: Seat,
        lasted: Duration,
    },
}

/// How the sender's links stand. Times are in ticks.
#[derive(Serialize, Deserialize)]
pub struct Report {
    /// By the sender's clock.
    pub sent: u64,
    /// The `sent` of the receiver's last report, and how long ago that came.
    pub echo: Option<(u64, u64)>,
    /// The same to the microsecond, for operators: when it was sent, and the receiver's last such time plus its age.
    pub sent_at: Duration,
    pub echo_at: Option<Duration>,
    /// The boxes that it has sound links to.
    pub reaches: Vec<Seat>,
    pub cost: Costs,
    /// Of this link. A box that is starved of time cannot see that by its own clock.
    pub link_cost: Cost,
}

#[derive(Serialize, Deserialize)]
pub enum LogMessage {
    Ask(Want),
    Offer {
        want: Want,
        files: Vec<String>,
        /// The sender is about to have more.
        is_early: bool,
    },
    Get(Pages),
    /// Straight from the sender's disk, so the receiver verifies them.
    Got(Pages, Bytes),
    /// The sender has lent all that it may for now, and has not looked.
    Busy(Pages),
    /// The sender misses its leader, and its log ends here.
    Leaderless(Position),
    /// From format 7 on.
    Digests(Digests),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Want {
    /// For a ledger that has reached one index, and must reach another.
    Blocks { after: u64, goal: u64 },
    /// For one partition, from the log's beginning through this index.
    Segments {
        bits: u8,
        number: usize,
        through: u64,
    },
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Pages {
    pub file: String,
    pub first: u64,
    pub count: u64,
}

impl Message {
    /// The beat and the links are no log's own, and go by the first.
    pub fn log(&self) -> usize {
        match self {
            Self::Log(log, _) => usize::from(*log),
            Self::AskPhase { .. } | Self::Phase { .. } | Self::Links(_) | Self::Silence(_) => 0,
        }
    }
}
