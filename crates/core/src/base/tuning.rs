//! Timing and sizes.

use std::time::Duration;

/// Timing and sizes. None of them matters for safety.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// Every timeout is a number of ticks: heartbeats 5, elections from 20.
    pub tick: Duration,
    /// The beat: the time between two entries of one log.
    pub batch: Duration,
    /// Whether a leader sends through each site's relay, or straight to every follower.
    pub relays: bool,
    /// The journal starts a new segment after about this many bytes.
    pub segment_bytes: usize,
    /// How much of each log stays in memory for followers that lag.
    pub memory_log_bytes: usize,
    /// The most that one append carries to a follower that lags.
    pub append_bytes: usize,
    /// How many records one request fetches or one step of the scrub checks.
    pub chunk_records: usize,
    /// How fast a box fetches a ledger and records that it lacks. What it lends is limited in proportion.
    pub rebuild_bytes_per_s: u64,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            tick: Duration::from_millis(20),
            batch: Duration::from_millis(12),
            relays: true,
            segment_bytes: 32 << 20,
            memory_log_bytes: 16 << 20,
            append_bytes: 64 << 10,
            chunk_records: 4096,
            rebuild_bytes_per_s: 100_000_000,
        }
    }
}

pub(crate) const PATIENCE_TICKS: u32 = 140;
