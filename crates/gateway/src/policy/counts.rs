//! What the policy counts, for `/metrics`.

use hushvault_link::Room;
use prometheus_client::metrics::histogram::Histogram;
use strum::{EnumCount, EnumIter, IntoEnumIterator, IntoStaticStr};

pub const CALL_SECONDS: [f64; 11] = [0.005, 0.02, 0.05, 0.1, 0.125, 0.15, 0.2, 0.3, 0.5, 1.0, 3.0];

#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount, EnumIter, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Event {
    // Packets.
    Junk,
    Shed,
    BadPass,
    ExpiredPass,
    Probe,
    Copy,
    SuspectRefused,
    // Calls that are sent to a box.
    Forwarded,
    ForwardedSuspect,
    ForwardedFar,
    Resent,
    RetryBudgetSpent,
    // How calls end.
    Answered,
    NoMajority,
    NoBox,
    Overload,
    GaveUp,
    Unreadable,
    // Links.
    BoxFellSilent,
    LinkLost,
}

#[derive(Clone, Default)]
pub struct Counts([u64; Event::COUNT]);

impl Counts {
    pub fn add(&mut self, event: Event) {
        self.0[event as usize] += 1;
    }

    pub fn of(&self, event: Event) -> u64 {
        self.0[event as usize]
    }

    pub fn all(&self) -> impl Iterator<Item = (Event, u64)> {
        Event::iter().zip(self.0)
    }
}

/// The policy at one moment.
pub struct Snapshot {
    pub counts: Counts,
    pub call_seconds: Histogram,
    /// By seat. `None` for a box that does not answer.
    pub rooms: Vec<Option<Room>>,
    pub incomplete: usize,
    pub under_way: usize,
    pub answers_kept: usize,
}
