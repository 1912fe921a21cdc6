//! The time of day by which tokens and tickets expire: the host's, unless most peers disagree with it.
//!
//! A box that went by its own clock alone would deny every honest caller once that clock was an hour ahead.
//! This guards against accidents only. An attacker has every host, and so every clock.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use crate::kernel::Seat;
use crate::lock;
use crate::tuning::CLOCK_TOLERANCE;

pub struct FleetClock {
    began: Instant,
    /// What each peer's clock read when this one `began`, going by the last that it told. Setting the host's
    /// clock does not move these.
    peers: Mutex<Peers>,
}

#[derive(Default)]
struct Peers {
    by_seat: BTreeMap<Seat, Duration>,
    sorted: Vec<Duration>,
}

/// By the host's clock, as a box tells it to its peers.
pub fn unix_s() -> u32 {
    u32::try_from(since_epoch().as_secs()).unwrap_or(u32::MAX)
}

fn since_epoch() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}

impl FleetClock {
    pub fn new() -> Self {
        Self {
            began: Instant::now(),
            peers: Mutex::default(),
        }
    }

    pub fn heard(&self, from: Seat, unix_s: u32) {
        let Peers { by_seat, sorted } = &mut *lock(&self.peers);
        by_seat.insert(
            from,
            Duration::from_secs(unix_s.into()).saturating_sub(self.began.elapsed()),
        );
        *sorted = by_seat.values().copied().collect();
        sorted.sort_unstable();
    }

    pub fn now(&self) -> SystemTime {
        let (own, sorted) = (since_epoch(), &lock(&self.peers).sorted);
        // One peer is no majority against this box.
        let peer = |at: usize| {
            sorted
                .get(at)
                .filter(|_| sorted.len() > 1)
                .map_or(own, |then| *then + self.began.elapsed())
        };
        // The median of all is this box's own time, unless that lies outside the middle of its peers'.
        let (low, high) = (
            peer(sorted.len().saturating_sub(1) / 2),
            peer(sorted.len() / 2),
        );
        let median = own.max(low).min(high);
        UNIX_EPOCH
            + if own.abs_diff(median) > CLOCK_TOLERANCE {
                median
            } else {
                own
            }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hours_ahead_among(peers_ahead_h: &[i32]) -> i64 {
        let clock = FleetClock::new();
        (0..)
            .zip(peers_ahead_h)
            .for_each(|(seat, by)| clock.heard(seat, unix_s().wrapping_add_signed(by * 3600)));
        let now = clock
            .now()
            .duration_since(UNIX_EPOCH)
            .unwrap()
            .as_secs_f64();
        ((now - f64::from(unix_s())) / 3600.0).round() as i64
    }

    #[test]
    fn a_box_goes_by_the_majority_of_the_clocks() {
        assert_eq!(hours_ahead_among(&[]), 0);
        assert_eq!(hours_ahead_among(&[9]), 0);
        assert_eq!(hours_ahead_among(&[0, 0, 9, 9]), 0);
        assert_eq!(hours_ahead_among(&[-2, -2, -2, 9]), -2);
        assert_eq!(hours_ahead_among(&[2, 2, 2, 0]), 2);
    }
}
