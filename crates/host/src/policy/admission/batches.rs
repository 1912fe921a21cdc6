//! How many calls a thread takes at once.
//!
//! A call crosses about four of its rounds, and a ping two. If they are long, gateways and phones take the box for
//! silent and send its calls to others too, which keeps those as busy. So a round is bounded in time, whatever the
//! processor and whoever shares it. See `journal/what-feeds-an-overload.md`.

use std::time::Duration;

use crate::policy::tuning::{
    CALLS_IN_A_BATCH, CALLS_IN_A_LONG_BATCH, CALLS_IN_A_SHORT_BATCH, LONGEST_ROUND,
};

pub struct Batches {
    /// So many calls fit into a round.
    fitting: usize,
}

impl Default for Batches {
    fn default() -> Self {
        Self {
            fitting: CALLS_IN_A_BATCH,
        }
    }
}

impl Batches {
    /// For a thread whose share of the queue is so many calls.
    pub fn most(&self, share: usize, is_flooded: bool) -> usize {
        match is_flooded {
            true => CALLS_IN_A_SHORT_BATCH,
            false => share.max(CALLS_IN_A_BATCH).min(self.fitting),
        }
    }

    /// Of a round that began so many calls.
    pub fn note_round(&mut self, calls: usize, took: Duration) {
        if took > LONGEST_ROUND {
            self.fitting = (self.fitting - self.fitting / 8).max(CALLS_IN_A_SHORT_BATCH);
        } else if calls >= self.fitting {
            self.fitting = (self.fitting + 1).min(CALLS_IN_A_LONG_BATCH);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The sizes of the last hundred of many batches from an endless queue.
    fn settled(batches: &mut Batches, each_us: u64) -> Vec<usize> {
        let round = |_| {
            let calls = batches.most(usize::MAX, false);
            batches.note_round(calls, Duration::from_micros(each_us * calls as u64));
            calls
        };
        Vec::from_iter((0..300).map(round)).split_off(200)
    }

    #[test]
    fn rounds_keep_to_their_time_as_a_box_slows_down_and_speeds_up_again() {
        let mut batches = Batches::default();
        for (each_us, sizes) in [
            (40, 128..=128),
            (160, 44..=51),
            (5000, 8..=8),
            (40, 128..=128),
        ] {
            let found = settled(&mut batches, each_us);
            assert!(found.iter().all(|it| sizes.contains(it)), "{found:?}");
        }
    }

    #[test]
    fn one_stall_shortens_the_batches_little() {
        let mut batches = Batches::default();
        settled(&mut batches, 40);
        batches.note_round(128, Duration::from_secs(1));
        assert_eq!(batches.most(usize::MAX, false), 112);
    }
}
