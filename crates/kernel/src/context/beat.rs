//! The beat: the moments at which all five leaders cut their entries.
//!
//! Entries that leave together reach a site together, and then share one packet and one sync at each box. So boxes
//! agree on the beat's phase, by Cristian's algorithm. A box that is out of step costs CPU and up to one beat of
//! waiting, and nothing else: no clock matters for safety.

use std::time::Duration;

use crate::base::Seat;
use crate::base::tuning::{PHASE_AGING, PHASE_READING_TICKS};
use crate::context::Context;
use crate::frames::Frame;

#[derive(Default)]
pub(crate) struct Beat {
    /// Added to this box's clock, it gives the fleet's time, give or take whole beats.
    offset_us: u64,
    /// Whose clock that was read from, and the round trip of the reading.
    source: Option<(Seat, Duration)>,
    next_ask: Duration,
}

impl Context {
    /// The next moment that lies `early` before a beat.
    pub fn next_beat(&self, early: Duration) -> Duration {
        let past_us = self.phase_us(self.now + early);
        Duration::from_micros(micros(self.now) + self.beat_us() - past_us)
    }

    /// Each site follows its first box, and that box follows the fleet's first.
    pub fn keep_the_beat(&mut self) {
        let earlier = || self.linked.range(..self.me.seat()).copied();
        let source = earlier()
            .find(|seat| self.is_in_this_site(*seat))
            .or(earlier().next());
        if let Some(source) = source.filter(|_| self.now >= self.beat.next_ask) {
            self.beat.next_ask = self.now + self.ticks(PHASE_READING_TICKS);
            self.send(
                source,
                &Frame::AskPhase {
                    asked_us: micros(self.now),
                },
            );
        }
    }

    pub fn tell_phase(&mut self, to: Seat, asked_us: u64) {
        self.send(
            to,
            &Frame::Phase {
                asked_us,
                phase_us: self.phase_us(self.now),
            },
        );
    }

    /// The quickest round trip has queued least, so its two halves are the most alike.
    pub fn learn_phase(&mut self, from: Seat, asked_us: u64, phase_us: u64) {
        let Some(round_trip) = self.now.checked_sub(Duration::from_micros(asked_us)) else {
            return;
        };
        match &mut self.beat.source {
            Some((source, best)) if *source == from && round_trip > *best => *best += PHASE_AGING,
            _ => {
                let (beat, read_at) = (self.beat_us(), micros(self.now - round_trip / 2));
                self.beat.offset_us = phase_us % beat + beat - read_at % beat;
                self.beat.source = Some((from, round_trip + PHASE_AGING));
            }
        }
    }

    fn phase_us(&self, at: Duration) -> u64 {
        (micros(at) + self.beat.offset_us) % self.beat_us()
    }

    fn beat_us(&self) -> u64 {
        micros(self.tuning.batch).max(1)
    }
}

fn micros(time: Duration) -> u64 {
    time.as_micros() as u64
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::context;

    #[test]
    fn a_box_takes_the_beat_from_its_quickest_reading_of_another_clock() {
        let (mut source, mut cx, ms) = (context(2), context(2), Duration::from_millis);
        let ahead = ms(1234);
        for (there, back) in [(47, 40), (40, 40), (40, 45)] {
            let asked = cx.now;
            source.now = asked + ahead + ms(there);
            cx.now += ms(there + back);
            cx.learn_phase(0, micros(asked), source.phase_us(source.now));
        }
        source.now = cx.now + ahead;
        assert_eq!(cx.next_beat(ms(2)) + ahead, source.next_beat(ms(2)));
    }

    #[test]
    fn whatever_a_peer_says_the_next_beat_is_at_most_one_away() {
        let mut cx = context(2);
        cx.now = Duration::from_secs(1);
        for (from, asked_us) in [(0, u64::MAX), (1, 0)] {
            cx.learn_phase(from, asked_us, u64::MAX);
            let next = cx.next_beat(Duration::ZERO);
            assert!(cx.now < next && next <= cx.now + cx.tuning.batch);
        }
    }
}
