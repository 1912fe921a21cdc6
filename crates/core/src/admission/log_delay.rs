//! How long batches queue in one log, told apart from the distance that they travel.

use std::time::Duration;

use crate::base::tuning::{LOG_DELAY_FRESH, LOG_DELAY_SPAN};

#[derive(Default)]
pub(crate) struct LogDelay {
    /// In the span before, and in this one.
    quickest: [Option<Duration>; 2],
    span_ends: Duration,
    /// The last commit's delay, and its time.
    last: (Duration, Duration),
}

impl LogDelay {
    pub fn committed(&mut self, now: Duration, closed: Duration) {
        if now >= self.span_ends {
            (self.quickest, self.span_ends) = ([self.quickest[1], None], now + LOG_DELAY_SPAN);
        }
        let took = now.saturating_sub(closed);
        self.quickest[1] = Some(self.quickest[1].map_or(took, |quickest| quickest.min(took)));
        self.last = (
            took - self
                .quickest
                .into_iter()
                .flatten()
                .fold(took, Duration::min),
            now,
        );
    }

    pub fn at(&self, now: Duration) -> Duration {
        let (delay, seen) = self.last;
        if now <= seen + LOG_DELAY_FRESH {
            delay
        } else {
            Duration::ZERO
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_queue_is_a_delay_until_it_goes_unconfirmed_and_distance_is_none() {
        let (mut log, ms) = (LogDelay::default(), Duration::from_millis);
        let delays = [(1000, 80), (1100, 130), (5100, 160), (9200, 160)].map(|(now, took)| {
            log.committed(ms(now), ms(now - took));
            [now, now + 300].map(|then| log.at(ms(then)).as_millis())
        });
        assert_eq!(delays, [[0, 0], [50, 0], [80, 0], [0, 0]]);
    }
}
