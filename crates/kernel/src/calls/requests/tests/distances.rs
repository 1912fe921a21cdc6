//! Lanes are chosen, and attempts are late, by how long commits have taken.

use super::*;
use crate::calls::requests::lanes::{home_first_for_a_write, quickest_first};
use crate::consensus::raft::Reach;

const NEAR: usize = 3;

impl Bench {
    /// Closes the log's batch, and lets so much time pass.
    fn wait(&mut self, log: usize, ms: u64) {
        self.cx.situation.now = self.cx.now + self.cx.tuning.batch;
        assert!(self.logs[log].proposer.close_if_due(&mut self.cx));
        self.cx.situation.now += Duration::from_millis(ms);
    }

    fn commit_in(&mut self, log: usize, ms: u64) {
        self.logs[log].proposer.barrier(None);
        self.wait(log, ms);
        self.cx.situation.now = self.cx.now - self.cx.tuning.batch;
        self.apply(log);
    }

    fn order(&mut self) -> [usize; LOGS] {
        let mut reach = [Reach::LedElsewhere; LOGS];
        reach[NEAR] = Reach::LedInThisSite;
        quickest_first(&self.cx, &mut self.logs, reach, HOME)
    }
}

#[test]
fn a_remote_site_leaves_its_lane_only_for_one_that_an_empty_batch_has_found_quicker() {
    let mut bench = Bench::empty();
    bench.commit_in(NEAR, 340);
    assert_eq!(bench.order()[0], NEAR);
    assert!((0..LOGS).all(|lane| bench.logs[lane].proposer.is_idle() == (lane == NEAR)));
    bench.commit_in(1, 170);
    assert_eq!(bench.order()[0], 1);
}

#[test]
fn of_the_distant_lanes_the_nearest_comes_first() {
    let mut bench = Bench::empty();
    for (lane, ms) in [490, 230, 350, 180, 205].into_iter().enumerate() {
        bench.commit_in(lane, ms);
    }
    bench.cx.situation.now += Duration::from_secs(60);
    assert_eq!(bench.order(), [NEAR, 4, 1, 2, 0]);
}

#[test]
fn distance_is_no_backlog_but_a_lasting_queue_is() {
    for (usual, waited, late) in [(90, 300, 1), (340, 400, 0), (2000, 500, 1)] {
        let mut bench = Bench::enrolled();
        for _ in 0..2 {
            bench.cx.situation.now += Duration::from_secs(60);
            bench.commit_in(HOME, usual);
        }
        bench.request(trying(RIGHT));
        bench.wait(HOME, waited);
        bench.logs[HOME].proposer.tick(&bench.cx, true);
        assert_eq!(bench.logs[HOME].proposer.late_attempts, late, "{usual} ms");
    }
}

/// See `journal/bugs/typos-in-a-write-shut-the-near-lane.md`.
#[test]
fn nine_typos_in_a_write_leave_the_nearest_lane_open() {
    let mut bench = Bench::enrolled();
    for number in 1..=9 {
        let mut lanes = [NEAR, HOME, 1, 2, 4];
        home_first_for_a_write(&mut lanes, &bench.head());
        assert!(number > 1 || lanes[0] == HOME);
        bench.hold(lanes[0], number);
        bench.serve(trying(number));
        bench.tidy_up();
    }
    assert!(!bench.head().tallies.names(NEAR as u8));
}
