//! How fast one log's ledger is arriving, and so how long the rest will take.

use std::time::Duration;

use crate::base::tuning::REPORT_TICKS;
use crate::context::Context;
use crate::operator::Notice;

#[derive(Default)]
pub(super) struct Progress {
    /// The time of the last report, and how long the ledger file was then.
    reported: Option<(Duration, u64)>,
    /// Between the last two reports.
    bytes_per_s: Option<f64>,
}

impl Progress {
    /// The ledger file has grown to `offset`, of the `goal` bytes that it must reach.
    pub fn fetched(&mut self, cx: &mut Context, log: usize, offset: u64, goal: u64) {
        if self
            .reported
            .is_none_or(|(at, _)| !cx.within(REPORT_TICKS, at))
        {
            let before = self.reported.replace((cx.now, offset));
            self.bytes_per_s = before
                .map(|(at, from)| offset.saturating_sub(from) as f64 / (cx.now - at).as_secs_f64());
            cx.notice(match self.seconds_for(goal.saturating_sub(offset)) {
                Some(seconds) => Notice::Rebuilding {
                    log,
                    percent: 100 * offset / goal.max(1),
                    seconds,
                },
                None => Notice::FetchedBlocks { log, offset, goal },
            });
        }
        if offset >= goal {
            *self = Self::default();
        }
    }

    /// Unknown until the fetching has gone on for a while.
    pub fn seconds_for(&self, bytes: u64) -> Option<u64> {
        self.bytes_per_s
            .map(|rate| (bytes as f64 / rate).ceil() as u64)
    }
}
