//! How fast one log's blocks and segments are arriving, and so how long the rest will take.

use std::time::Duration;

use crate::policy::context::Context;
use crate::policy::tuning::REPORT_TICKS;
use crate::policy::words::Notice;

#[derive(Default)]
pub(super) struct Progress {
    /// The time of the last report, and how many bytes were missing then.
    reported: Option<(Duration, u64)>,
    /// Each report counts half as much as the next.
    bytes_per_s: Option<f64>,
    pub seconds_left: Option<u64>,
}

impl Progress {
    pub fn tick(&mut self, cx: &mut Context, log: usize, missing: u64) {
        let (at, before) = *self.reported.get_or_insert((cx.now, missing));
        if missing == 0 {
            *self = Self::default();
        } else if !cx.within(REPORT_TICKS, at) {
            let latest = before.saturating_sub(missing) as f64 / (cx.now - at).as_secs_f64();
            let rate = latest.midpoint(self.bytes_per_s.unwrap_or(latest));
            let seconds = (missing as f64 / rate.max(1.0)).ceil() as u64;
            *self = Self {
                reported: Some((cx.now, missing)),
                bytes_per_s: Some(rate),
                seconds_left: Some(seconds),
            };
            let megabytes = missing / 1_000_000;
            cx.notice(Notice::Rebuilding {
                log,
                megabytes,
                seconds,
            });
        }
    }
}
