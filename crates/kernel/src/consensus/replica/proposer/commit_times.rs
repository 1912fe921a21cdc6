//! How long this box's batches have taken to commit in one log. Nothing here matters for safety.

use std::time::Duration;

/// The usual time is the least in this span and the one before. That outlasts a queue, and follows a change of leader or map.
const SPAN: Duration = Duration::from_secs(2);

/// Both times are zero until something has committed.
#[derive(Default)]
pub(super) struct CommitTimes {
    /// When the last batch committed, and how long that had taken.
    last: Option<(Duration, Duration)>,
    /// In each of the last two spans that had a commit, the newer first.
    least: [Option<Duration>; 2],
    span_ends: Duration,
}

impl CommitTimes {
    pub fn record(&mut self, now: Duration, took: Duration) {
        self.last = Some((now, took));
        if self.span_ends <= now {
            (self.least, self.span_ends) = ([None, self.least[0]], now + SPAN);
        }
        self.least[0] = self.least[0].into_iter().chain([took]).min();
    }

    pub fn last_at(&self) -> Option<Duration> {
        self.last.map(|(at, _)| at)
    }

    pub fn last(&self) -> Duration {
        self.last.map_or(Duration::ZERO, |(_, took)| took)
    }

    /// The quickest of late, which is mostly distance.
    pub fn usual(&self) -> Duration {
        self.least.into_iter().flatten().min().unwrap_or_default()
    }
}
