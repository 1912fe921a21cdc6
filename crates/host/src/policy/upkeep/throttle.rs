//! Holds a flow of bytes to a rate, so that a rebuild leaves disks, links and threads to clients.

use std::time::Duration;

use crate::kernel::{LOGS, Situation};
use crate::policy::context::{Context, Duty};
use crate::policy::tuning::BURST_TICKS;

#[derive(Default)]
pub(super) struct Throttle {
    /// When all that has passed will have been paid for.
    paid_at: Duration,
}

impl Throttle {
    /// So many bytes are on their way, and have yet to be charged.
    pub fn is_open(&self, cx: &Situation, coming: usize) -> bool {
        self.paid_at + Self::cost(cx, coming) <= cx.now + cx.ticks(BURST_TICKS)
    }

    /// Each log fetches at a fifth of the box's rate.
    pub fn fetched(&mut self, cx: &Situation, bytes: usize) {
        self.charge(cx, Self::cost(cx, bytes));
    }

    /// A box that only votes lends enough for two that rebuild, and one with clients half of what one needs. In a site
    /// of three, two such neighbours are all that it has.
    pub fn lent(&mut self, cx: &Context, bytes: usize) {
        match cx.shared.duty {
            Duty::Nothing => {}
            Duty::Votes => self.charge(cx, Self::cost(cx, bytes) / 2),
            Duty::Clients => self.charge(cx, Self::cost(cx, bytes) * 2),
        }
    }

    fn cost(cx: &Situation, bytes: usize) -> Duration {
        Duration::from_secs_f64((bytes * LOGS) as f64 / cx.tuning.rebuild_bytes_per_s as f64)
    }

    fn charge(&mut self, cx: &Situation, cost: Duration) {
        self.paid_at = self.paid_at.max(cx.now) + cost;
    }
}
