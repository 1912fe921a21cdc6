//! When a box that has time to spare begins its calls.
//!
//! A call that is served alone takes twice the CPU: it wakes two threads, finds the caches cold and leaves the vectors
//! empty. So the beat is cut into slots, and the calls that come in one slot begin together in the next. A call that
//! comes in a slot which has had no round begins at once.
//!
//! One slot begins just in time for the box's batch, so a `finish` loses next to nothing by that wait.
//!
//! Only the clock, the number and kind of calls and the time of earlier rounds have a say.
//! See `journal/calls-in-rounds.md`.

use std::time::Duration;

use crate::policy::tuning::{CALLS_IN_A_BATCH, FULL_FOR, HANDING_OVER, LONGEST_SLOT};

/// When this box's batches leave for the logs.
#[derive(Clone, Copy, Default)]
pub struct Departures {
    /// Any one of them.
    pub at: Duration,
    pub every: Duration,
}

#[derive(Default)]
pub struct Gathering {
    pub departures: Departures,
    /// When the slot ends that has had a round.
    held_until: Duration,
    /// How long the finishes of a beat's last slot take.
    usual: Duration,
    full_until: Duration,
}

impl Gathering {
    /// More company would save little.
    pub fn is_enough(waiting: usize) -> bool {
        waiting >= CALLS_IN_A_BATCH
    }

    /// Whether so many calls should wait for the next slot.
    pub fn holds(&self, now: Duration, waiting: usize) -> bool {
        now < self.held_until && !Self::is_enough(waiting)
    }

    /// Whether a link that has just read so many calls should leave the next in its socket, where they wake no thread.
    /// It begins to once a call has to wait anyway, and goes on while each slot brings several.
    pub fn rests_a_link(&self, now: Duration, calls: usize, has_rested: bool) -> bool {
        let pays = match has_rested {
            true => calls > 1,
            false => calls > 0 && now < self.held_until,
        };
        pays && now >= self.full_until && !Self::is_enough(calls)
    }

    pub fn next_slot(&self, now: Duration) -> Duration {
        if now < self.held_until || self.departures.every.is_zero() {
            return self.held_until.max(now);
        }
        // The lead varies, and the slot that has just begun must not begin again.
        let from = now + self.slot() / 16;
        let ahead = self.until_departure(from + self.lead()).as_nanos();
        from + Duration::from_nanos_u128(ahead % self.slot().as_nanos())
    }

    /// Whether a round's finishes will only just catch the batch. A full box gains more by not splitting its rounds.
    pub fn is_last(&self, now: Duration) -> bool {
        let is_gathering = !self.departures.every.is_zero() && now >= self.full_until;
        is_gathering && self.until_departure(now) < self.lead() + self.slot() / 2
    }

    fn slot(&self) -> Duration {
        let every = self.departures.every;
        every / every.as_nanos().div_ceil(LONGEST_SLOT.as_nanos()) as u32
    }

    fn lead(&self) -> Duration {
        self.usual * 3 / 2 + HANDING_OVER
    }

    fn until_departure(&self, from: Duration) -> Duration {
        let Departures { at, every } = self.departures;
        let [at, every, from] = [at, every, from].map(|it| it.as_nanos() as i64);
        Duration::from_nanos((at - from).rem_euclid(every) as u64)
    }

    pub fn begin_slot(&mut self) {
        self.held_until = Duration::ZERO;
    }

    /// A round has taken a batch. What it has left behind waits for no slot.
    pub fn note_batch(&mut self, now: Duration, taken: usize, left: usize) {
        self.held_until = if left > 0 { now } else { self.next_slot(now) };
        if left > 0 || Self::is_enough(taken) {
            self.full_until = now + FULL_FOR;
        }
    }

    pub fn note_finishes(&mut self, took: Duration) {
        self.usual = (self.usual * 15 + took.min(LONGEST_SLOT / 2)) / 16;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn us(micros: u64) -> Duration {
        Duration::from_micros(micros)
    }

    const ROUND: Duration = us(400);

    /// When each of a second's calls came, and when it began.
    fn begun(beat_us: u64, gap_us: u64) -> Vec<(Duration, Duration)> {
        let (mut gathering, mut waiting, mut begun) = (Gathering::default(), vec![], vec![]);
        (gathering.departures.at, gathering.departures.every) = (us(50 * beat_us), us(beat_us));
        (0..200).for_each(|_| gathering.note_finishes(ROUND));
        for now in (0..1_000_000).step_by(10) {
            waiting.extend((now % gap_us == 0).then_some(us(now)));
            if !waiting.is_empty() && !gathering.holds(us(now), waiting.len()) {
                gathering.note_batch(us(now), waiting.len(), 0);
                begun.extend(waiting.drain(..).map(|came| (came, us(now))));
            }
        }
        begun
    }

    #[test]
    fn calls_begin_together_and_catch_the_batch_that_they_would_have_caught_alone() {
        for beat_us in [5000, 12_000, 50_000] {
            let begun = begun(beat_us, 310);
            assert!(begun.chunk_by(|a, b| a.1 == b.1).count() <= 601);
            for (came, began) in begun {
                assert!(began - came <= LONGEST_SLOT);
                let batch = |at: Duration| at.as_micros() / u128::from(beat_us);
                assert!(batch(began + ROUND) <= batch(came + 2 * ROUND + HANDING_OVER));
            }
        }
    }

    #[test]
    fn finishes_go_first_once_a_beat_and_never_at_a_full_box() {
        let mut gathering = Gathering::default();
        gathering.departures.every = us(12_000);
        let slots = std::iter::successors(Some(us(0)), |now| Some(gathering.next_slot(*now)));
        let last = Vec::from_iter(slots.skip(1).take(12).filter(|it| gathering.is_last(*it)));
        assert_eq!(last, [12_000, 24_000].map(|it| us(it) - HANDING_OVER));
        gathering.note_batch(us(0), CALLS_IN_A_BATCH, 0);
        assert!(!gathering.is_last(last[0]));
    }

    #[test]
    fn no_call_waits_at_a_quiet_box_or_in_a_fleet_without_a_beat() {
        for (beat_us, gap_us) in [(12_000, 3300), (0, 310)] {
            let begun = begun(beat_us, gap_us);
            assert!(begun.iter().all(|(came, began)| came == began));
        }
    }

    #[test]
    fn a_full_batch_and_what_one_has_left_behind_wait_for_nothing() {
        let mut gathering = Gathering::default();
        gathering.departures.every = us(12_000);
        gathering.note_batch(us(0), 1, 0);
        assert!(gathering.holds(us(1), CALLS_IN_A_BATCH - 1));
        assert!(!gathering.holds(us(1), CALLS_IN_A_BATCH));
        gathering.note_batch(us(1), 8, 1);
        assert!(!gathering.holds(us(1), 1));
    }

    #[test]
    fn a_link_rests_only_while_its_calls_would_wait_anyway_and_the_box_keeps_up() {
        let mut gathering = Gathering::default();
        gathering.departures.every = us(12_000);
        assert!(!gathering.rests_a_link(us(0), 1, false));
        gathering.note_batch(us(0), 1, 0);
        let rests = |calls, has_rested| gathering.rests_a_link(us(1), calls, has_rested);
        assert!(rests(1, false) && rests(2, true));
        assert!(!rests(0, false) && !rests(1, true) && !rests(CALLS_IN_A_BATCH, true));
        gathering.note_batch(us(1), CALLS_IN_A_BATCH, 0);
        assert!(!gathering.rests_a_link(FULL_FOR, 2, true));
        assert!(gathering.rests_a_link(FULL_FOR + us(1), 2, true));
    }
}
