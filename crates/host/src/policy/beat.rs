//! The beat: the moments at which all five leaders cut their entries.
//!
//! Entries that leave together reach a site together, and then share one packet and one sync at each box. So boxes
//! agree on the beat's phase, by Cristian's algorithm. A box that is out of step costs CPU and up to one beat of
//! waiting, and nothing else: no clock matters for safety.

use std::time::Duration;

use super::context::Context;
use super::messages::Message;
use super::tuning::{PHASE_AGING, PHASE_READING_TICKS};
use crate::kernel::{Seat, Situation, Wire};

#[derive(Default)]
pub struct Beat {
    /// Added to this box's clock, it gives the fleet's time, give or take whole beats.
    offset_us: u64,
    /// Whose clock that was read from, and the round trip of the reading.
    source: Option<(Seat, Duration)>,
    next_ask: Duration,
}

impl Beat {
    /// The next moment that lies `early` before a beat.
    pub fn next(&self, cx: &Situation, early: Duration) -> Duration {
        let past_us = self.phase_us(cx, cx.now + early);
        Duration::from_micros(micros(cx.now) + beat_us(cx) - past_us)
    }

    /// Each site follows its first box, and that box follows the fleet's first.
    pub fn keep(&mut self, cx: &mut Context) {
        let earlier = || cx.linked.range(..cx.me.seat()).copied();
        let source = earlier()
            .find(|seat| cx.is_in_this_site(*seat))
            .or(earlier().next());
        if let Some(source) = source.filter(|_| cx.now >= self.next_ask) {
            self.next_ask = cx.now + cx.ticks(PHASE_READING_TICKS);
            let asked_us = micros(cx.now);
            cx.send_urgently(source, Wire::of_host(&Message::AskPhase { asked_us }));
        }
    }

    pub fn tell(&self, cx: &mut Context, to: Seat, asked_us: u64) {
        let phase_us = self.phase_us(cx, cx.now);
        cx.send(to, Wire::of_host(&Message::Phase { asked_us, phase_us }));
    }

    /// The quickest round trip has queued least, so its two halves are the most alike.
    pub fn learn(&mut self, cx: &Situation, from: Seat, asked_us: u64, phase_us: u64) {
        let Some(round_trip) = cx.now.checked_sub(Duration::from_micros(asked_us)) else {
            return;
        };
        match &mut self.source {
            Some((source, best)) if *source == from && round_trip > *best => *best += PHASE_AGING,
            _ => {
                let (beat, read_at) = (beat_us(cx), micros(cx.now - round_trip / 2));
                self.offset_us = phase_us % beat + beat - read_at % beat;
                self.source = Some((from, round_trip + PHASE_AGING));
            }
        }
    }

    fn phase_us(&self, cx: &Situation, at: Duration) -> u64 {
        (micros(at) + self.offset_us) % beat_us(cx)
    }
}

fn beat_us(cx: &Situation) -> u64 {
    micros(cx.tuning.batch).max(1)
}

fn micros(time: Duration) -> u64 {
    time.as_micros() as u64
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::policy::fixtures::situation;

    #[test]
    fn a_box_takes_the_beat_from_its_quickest_reading_of_another_clock() {
        let (mut source, mut cx, ms) = (situation(2), situation(2), Duration::from_millis);
        let (theirs, mut ours) = (Beat::default(), Beat::default());
        let ahead = ms(1234);
        for (there, back) in [(47, 40), (40, 40), (40, 45)] {
            let asked = cx.now;
            source.now = asked + ahead + ms(there);
            cx.now += ms(there + back);
            ours.learn(&cx, 0, micros(asked), theirs.phase_us(&source, source.now));
        }
        source.now = cx.now + ahead;
        assert_eq!(ours.next(&cx, ms(2)) + ahead, theirs.next(&source, ms(2)));
    }

    #[test]
    fn whatever_a_peer_says_the_next_beat_is_at_most_one_away() {
        let (mut cx, mut beat) = (situation(2), Beat::default());
        cx.now = Duration::from_secs(1);
        for (from, asked_us) in [(0, u64::MAX), (1, 0)] {
            beat.learn(&cx, from, asked_us, u64::MAX);
            let next = beat.next(&cx, Duration::ZERO);
            assert!(cx.now < next && next <= cx.now + cx.tuning.batch);
        }
    }
}
