//! A right try in another lane than home must not miss a tally that has been answered.

use super::*;
use crate::base::hardware::Position;

/// The one that `Bench::worn` uses.
const LANE: usize = 1;
const OTHER: usize = 3;

fn guesses_left(decision: Option<Decision>) -> Option<u8> {
    match decision? {
        Decision::Right { guesses_left, .. } => Some(guesses_left),
        _ => panic!("there is no key"),
    }
}

/// The lane has heard of an entry of the other log that this box lacks.
fn right_try_that_lags() -> Bench {
    let mut bench = Bench::worn();
    let mut seen = [Position::default(); LOGS];
    seen[OTHER] = bench.logs[OTHER].ledger.tip().through;
    seen[OTHER].index += 1;
    bench.logs[LANE]
        .ledger
        .begin_batch(seen, Default::default());
    bench.request(trying(RIGHT));
    assert!(bench.commit(LANE).is_none());
    bench
}

#[test]
fn it_reads_every_log_up_to_its_lanes_horizon() {
    let mut bench = right_try_that_lags();
    bench.logs[OTHER].proposer.barrier(None);
    assert_eq!(guesses_left(bench.commit(OTHER)), Some(4));
}

#[test]
fn it_asks_home_at_the_next_tick_and_so_waits_for_no_other_logs_election() {
    let mut bench = right_try_that_lags();
    bench.tick();
    assert_eq!(guesses_left(bench.commit(HOME)), Some(4));
}

#[test]
fn a_hold_without_a_tally_makes_it_wait_for_home() {
    let mut bench = right_try_that_lags();
    bench.hold(OTHER, 7);
    for lane in 1..LOGS {
        bench.logs[lane].proposer.barrier(None);
        assert!(bench.commit(lane).is_none());
    }
    bench.tick();
    assert!((1..LOGS).all(|lane| bench.commit(lane).is_none()));
    assert_eq!(guesses_left(bench.commit(HOME)), Some(3));
}

#[test]
fn a_wrong_try_is_not_answered_while_any_lane_has_heard_of_neither_its_hold_nor_its_tally() {
    for slow in 2..LOGS {
        let mut bench = Bench::worn();
        bench.request(trying(7));
        for log in (0..3).flat_map(|_| 0..LOGS).filter(|log| *log != slow) {
            assert!(bench.commit(log).is_none() && bench.tick().is_none());
        }
        assert!(bench.commit(slow).is_some());
    }
}
