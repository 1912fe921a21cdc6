//! The time of day by which tokens and tickets expire: the host's, unless most peers disagree with it.
//!
//! A box that went by its own clock alone would deny every honest caller once that clock was an hour ahead.
//! This guards against accidents only. An attacker has every host, and so every clock.
//!
//! While no majority agree, a box prefers a clock that has kept the time on which one last did.
//!
//! A ping may wait in a socket for any time, and then makes its sender's clock seem slow. So a reading counts only while
//! its link shows that it is fresh: the link is new, or has carried the echo of something that this box sent lately.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tokio::time::Instant;

use crate::kernel::Seat;
use crate::lock;
use crate::policy::Contacts;
use crate::tuning::CLOCK_TOLERANCE;

#[derive(Default)]
pub struct FleetClock(Mutex<Heard>);

#[derive(Default)]
struct Heard {
    readings: BTreeMap<Seat, Reading>,
    contacts: Option<(Instant, Contacts)>,
    /// When a majority last agreed, and on what time.
    agreed: Option<(Instant, Duration)>,
}

struct Reading {
    /// When its link's handshake began.
    link: Instant,
    told: Duration,
    /// By the host's clock, so that setting that clock voids the reading.
    read_at: Duration,
}

#[derive(Clone, Copy)]
pub struct TimeOfDay {
    /// If it is unsure, the later of the times that it may be, so that no expired token passes.
    pub now: SystemTime,
    /// The earlier of those times, if they differ. A token must be valid then too.
    pub or_earlier: Option<SystemTime>,
    /// A majority of the seats have lately agreed on it. Only then may the box deny anyone.
    pub is_sure: bool,
}

/// By the host's clock, as a box tells it to its peers.
pub fn unix_s() -> u32 {
    u32::try_from(since_epoch().as_secs()).unwrap_or(u32::MAX)
}

fn since_epoch() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}

fn are_near(one: Duration, other: Duration) -> bool {
    one.abs_diff(other) <= CLOCK_TOLERANCE
}

impl FleetClock {
    pub fn heard(&self, from: Seat, link: Instant, unix_s: u32) {
        let reading = Reading {
            link,
            told: Duration::from_secs(unix_s.into()),
            read_at: since_epoch(),
        };
        let readings = &mut lock(&self.0).readings;
        // A link that has been replaced may still be delivering its backlog.
        if readings.get(&from).is_none_or(|it| it.link <= link) {
            readings.insert(from, reading);
        }
    }

    pub fn link_ended(&self, from: Seat, link: Instant) {
        (lock(&self.0).readings).retain(|seat, it| (*seat, it.link) != (from, link));
    }

    pub fn note_contacts(&self, as_of: Instant, contacts: Contacts) {
        lock(&self.0).contacts = Some((as_of, contacts));
        // A box with no calls must also know what was agreed.
        self.now();
    }

    /// `None` if no peer's clock can be compared with the host's.
    pub fn now(&self) -> Option<TimeOfDay> {
        lock(&self.0).time_of_day(since_epoch(), Instant::now())
    }
}

impl Heard {
    fn time_of_day(&mut self, own: Duration, now: Instant) -> Option<TimeOfDay> {
        let (as_of, contacts) = self.contacts.as_ref()?;
        let fresh = |(seat, age): &(Seat, Duration)| {
            let reading = self.readings.get(seat)?;
            let age = age.saturating_add(now - *as_of).min(now - reading.link);
            let since = own.checked_sub(reading.read_at)?;
            (age.max(since) <= contacts.fresh_for).then(|| reading.told + since)
        };
        let mut times = Vec::from_iter(contacts.ages.iter().filter_map(fresh).chain([own]));
        times.sort_unstable();
        let median = times[times.len() / 2];
        let near = |time| times.iter().copied().filter(move |it| are_near(*it, time));
        let is_sure = near(median).count() >= contacts.majority;
        if is_sure {
            self.agreed = Some((now, median));
        }
        let kept = (self.agreed).and_then(|(then, time)| near(time + (now - then)).next_back());
        let likeliest = kept.unwrap_or(median);
        let (earlier, later) = match (is_sure, are_near(own, median)) {
            (true, true) => (own, own),
            (true, false) => (median, median),
            (false, _) => (own.min(likeliest), own.max(likeliest)),
        };
        (is_sure || times.len() > 1).then(|| TimeOfDay {
            now: UNIX_EPOCH + later,
            or_earlier: (!are_near(earlier, later)).then(|| UNIX_EPOCH + earlier),
            is_sure,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAUSE: Duration = Duration::from_secs(45);

    /// Of a fleet of five.
    fn contacts(age: Duration) -> Contacts {
        Contacts {
            ages: (0..4).map(|seat| (seat, age)).collect(),
            fresh_for: Duration::from_secs(5),
            majority: 3,
        }
    }

    fn among(peers_ahead_min: &[i32]) -> FleetClock {
        let clock = FleetClock::default();
        clock.note_contacts(Instant::now(), contacts(Duration::MAX));
        hear(&clock, Instant::now(), peers_ahead_min);
        clock
    }

    fn hear(clock: &FleetClock, link: Instant, peers_ahead_min: &[i32]) {
        for (seat, by) in (0..).zip(peers_ahead_min) {
            clock.heard(seat, link, unix_s().wrapping_add_signed(by * 60));
        }
    }

    /// And whether it is sure.
    fn minutes_ahead(clock: &FleetClock) -> Option<(i64, bool)> {
        let time = clock.now()?;
        let now = time.now.duration_since(UNIX_EPOCH).unwrap().as_secs_f64();
        let minutes = (now - f64::from(unix_s())) / 60.0;
        Some((minutes.round() as i64, time.is_sure))
    }

    #[tokio::test(start_paused = true)]
    async fn a_box_goes_by_the_majority_of_the_clocks() {
        assert_eq!(minutes_ahead(&among(&[0, 0, 9, 9])), Some((0, true)));
        assert_eq!(minutes_ahead(&among(&[-2, -2, -2, 9])), Some((-2, true)));
        assert_eq!(minutes_ahead(&among(&[2, 2, 2, 0])), Some((2, true)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_box_that_hears_too_few_or_an_even_split_is_unsure_and_takes_the_later_time() {
        assert_eq!(minutes_ahead(&among(&[])), None);
        assert_eq!(minutes_ahead(&among(&[0])), Some((0, false)));
        assert_eq!(minutes_ahead(&among(&[9])), Some((9, false)));
        assert_eq!(minutes_ahead(&among(&[-9, -9, 0])), Some((0, false)));
    }

    #[tokio::test(start_paused = true)]
    async fn clocks_that_are_most_of_those_heard_but_no_majority_make_no_box_sure() {
        assert_eq!(minutes_ahead(&among(&[-60, -60])), Some((0, false)));
        assert!(among(&[60, 60]).now().unwrap().or_earlier.is_some());
        assert!(among(&[-60, -60]).now().unwrap().or_earlier.is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn one_slow_clock_has_no_say_however_few_are_heard() {
        for peers in [&[-60][..], &[-60, 0], &[-60, 0, 0]] {
            assert_eq!(minutes_ahead(&among(peers)).unwrap().0, 0);
            assert!(among(peers).now().unwrap().or_earlier.is_none());
        }
    }

    /// A box's own clock comes first. A majority has `agreed` on a time that was so far ahead.
    fn earliest_among(ahead_min: [u32; 3], agreed: Option<u32>) -> u64 {
        let (mut heard, now) = (Heard::default(), Instant::now());
        heard.contacts = Some((now, contacts(Duration::ZERO)));
        let mut read = |ahead_min: [u32; 3]| {
            let [own, peers @ ..] = ahead_min.map(|it| it * Duration::from_secs(60));
            let reading = |told| Reading {
                link: now,
                told,
                read_at: own,
            };
            heard.readings = (0..).zip(peers.map(reading)).collect();
            heard.time_of_day(own, now).unwrap()
        };
        assert!(agreed.is_none_or(|it| read([it; 3]).is_sure));
        let time = read(ahead_min);
        let earliest = time.or_earlier.unwrap_or(time.now);
        earliest.duration_since(UNIX_EPOCH).unwrap().as_secs() / 60
    }

    /// See `journal/bugs/unsure-box-serves-the-future.md`.
    #[tokio::test(start_paused = true)]
    async fn clocks_that_jump_ahead_are_outweighed_by_one_that_has_kept_the_agreed_time() {
        for clocks in [[60, 60, 0], [0, 60, 60], [60, 0, 0]] {
            assert_eq!(earliest_among(clocks, Some(0)), 0);
        }
        assert_eq!(earliest_among([60, 60, 0], Some(60)), 60, "one falls back");
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "known issue")]
    async fn a_box_that_starts_among_fast_clocks_takes_no_token_from_the_future() {
        assert_eq!(earliest_among([60, 60, 0], None), 0, "known issue");
    }

    #[tokio::test(start_paused = true)]
    async fn pings_that_waited_through_a_pause_do_not_count() {
        let (clock, old_links) = (among(&[0; 4]), Instant::now());
        tokio::time::advance(PAUSE).await;
        hear(&clock, old_links, &[-1; 4]);
        assert_eq!(minutes_ahead(&clock), None);
        clock.note_contacts(Instant::now(), contacts(PAUSE));
        assert_eq!(minutes_ahead(&clock), None);

        hear(&clock, Instant::now(), &[0; 4]);
        hear(&clock, old_links, &[-1; 4]);
        (0..4).for_each(|seat| clock.link_ended(seat, old_links));
        assert_eq!(minutes_ahead(&clock), Some((0, true)));
    }

    #[tokio::test(start_paused = true)]
    async fn an_old_link_counts_while_it_carries_echoes_and_until_it_ends() {
        let (clock, links) = (among(&[2; 4]), Instant::now());
        tokio::time::advance(PAUSE).await;
        clock.note_contacts(Instant::now(), contacts(Duration::ZERO));
        assert_eq!(minutes_ahead(&clock), Some((2, true)));
        (0..4).for_each(|seat| clock.link_ended(seat, links));
        assert_eq!(minutes_ahead(&clock), None);
    }

    #[tokio::test(start_paused = true)]
    async fn boxes_without_a_seat_do_not_count() {
        let clock = among(&[0, 0, 0, 0, -2, -2, -2, -2, -2, -2]);
        assert_eq!(minutes_ahead(&clock), Some((0, true)));
    }

    /// It cannot tell whether the peers' clocks were set too.
    #[tokio::test(start_paused = true)]
    async fn a_box_whose_clock_is_set_waits_for_new_readings() {
        let clock = among(&[0; 4]);
        for own in [since_epoch() + PAUSE, since_epoch() - PAUSE] {
            assert!(lock(&clock.0).time_of_day(own, Instant::now()).is_none());
        }
    }
}
