//! When a relay's round can feed one box fewer, which spares a fifth of a fleet's syncs. See `journal/naps.md`.
//!
//! With half of each site fed, a commit can do without one whole site. That is of use only while a site is farther than
//! the others, or boxes are missing. If this is wrong, a commit waits for the next round, which costs one beat.

use std::collections::BTreeMap;
use std::time::Duration;

use super::tuning::{THRIFTY_SITE_BOXES, THRIFTY_TRIP_BEATS};
use crate::kernel::{Seat, Situation};

/// `trips` has the round trip of each sound link.
pub fn is_thrifty(at: &Situation, trips: impl Iterator<Item = (Seat, Duration)>) -> bool {
    let mut sizes = BTreeMap::<_, usize>::new();
    (at.boxes()).for_each(|seat| *sizes.entry(at.site_of(seat)).or_default() += 1);
    let (mut distances, mut missing) = (BTreeMap::new(), at.peers().count());
    for (seat, trip) in trips {
        missing = missing.saturating_sub(1);
        if !at.is_in_this_site(seat) {
            let least = distances.entry(at.site_of(seat)).or_insert(trip);
            *least = trip.min(*least);
        }
    }
    let smallest = sizes.values().copied().min().unwrap_or(0);
    // All of the leader's own site, and in each other the relay and those whom it feeds.
    let prompt = smallest + distances.len() * (smallest / 2);
    let (beat, distances) = (at.tuning.batch, distances.values());
    let are_alike = (distances.clone().min().zip(distances.max()))
        .is_some_and(|(near, far)| *near >= THRIFTY_TRIP_BEATS * beat && *far <= *near + beat / 2);
    smallest >= THRIFTY_SITE_BOXES && prompt > at.charter.majority() + missing && are_alike
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::policy::fixtures::situation;

    /// In five sites, with the last `missing` seats down.
    fn thrifty(per_site: u8, trips_ms: [u64; 5], missing: u8) -> bool {
        let mut at = situation(5 * per_site);
        (at.charter.seats.iter_mut()).for_each(|it| it.site /= per_site);
        let trip = |seat| Duration::from_millis(trips_ms[usize::from(seat / per_site)]);
        is_thrifty(&at, (1..5 * per_site - missing).map(|it| (it, trip(it))))
    }

    #[test]
    fn a_round_is_smaller_only_while_large_sites_are_equally_far_and_nearly_all_there() {
        let even = [0, 80, 82, 81, 80];
        assert!(thrifty(9, even, 0) && thrifty(9, even, 1));
        assert!(!thrifty(9, even, 2) && !thrifty(9, even, 9));
        assert!(!thrifty(1, even, 0) && !thrifty(3, even, 0));
        assert!(!thrifty(9, [0, 80, 80, 80, 120], 0));
        assert!(!thrifty(9, [0, 30, 30, 30, 30], 0));
    }
}
