//! A write waits for no commit that it does not need.

use super::rollback::milestone;
use super::*;
use crate::ledger::command::Rewrite;
use crate::ledger::rulings::NoRecord;

impl Bench {
    pub fn writing(&self, version: Version, number: u8) -> Operation {
        let Operation::Recover(trying) = trying_at(version, number) else {
            unreachable!()
        };
        let successor = self.reset(version, number).successor;
        Operation::of_a_try(trying.attempt, Some(successor), trying.earlier)
    }

    fn version(&self) -> Result<Version, NoRecord> {
        self.head().in_force()
    }
}

fn is_changed(decision: Option<Decision>) -> bool {
    matches!(decision, Some(Decision::Answer(Answer::Changed)))
}

#[test]
fn a_right_write_takes_step_one_in_the_commit_that_judges_it() {
    let mut bench = Bench::enrolled();
    bench.request(bench.writing(1, RIGHT));
    bench.commit(HOME);
    assert_eq!(bench.version(), Err(NoRecord::Unsettled(2)));
    assert!((0..LOGS - 1).all(|lane| bench.commit(lane).is_none()));
    assert!(is_changed(bench.commit(LOGS - 1)));
    bench.commit(HOME);
    assert_eq!(bench.version(), Ok(2));
}

#[test]
fn a_write_that_is_fenced_is_not_acknowledged_while_a_lane_holds_the_tenth_guess() {
    let mut bench = Bench::enrolled();
    (1..=9).for_each(|number| drop(bench.serve(trying(number))));
    bench.request(trying(10));
    bench.requests = Requests::default();
    (0..LOGS).for_each(|lane| bench.apply(lane));
    assert_eq!(bench.head().guesses_left(), 1);
    let outcome = bench.serve(bench.resetting(1));
    assert!(matches!(outcome, Decision::Answer(Answer::Locked)));
}

#[test]
fn nor_by_a_box_that_has_seen_less_of_home_than_a_lane_has() {
    let mut bench = Bench::enrolled();
    bench.request(bench.resetting(1));
    bench.commit(HOME);
    let mut seen = bench.cx.seen;
    seen[HOME].index += 2;
    (bench.logs[HOME + 1].ledger).begin_batch(seen, Default::default());
    assert!((0..LOGS).all(|lane| bench.commit(lane).is_none()));
    assert!(is_changed(bench.commit(HOME)));
}

#[test]
fn nor_if_other_boxes_fence_it_and_tally_the_tenth_guess_while_it_waits() {
    let mut bench = Bench::enrolled();
    (1..=9).for_each(|number| drop(bench.serve(trying(number))));
    bench.request(trying(10));
    bench.requests = Requests::default();
    (0..LOGS).for_each(|lane| bench.apply(lane));
    bench.request(bench.resetting(1));
    bench.commit(HOME);
    assert_eq!(bench.version(), Err(NoRecord::Unsettled(2)));

    let waiting = std::mem::take(&mut bench.requests);
    let waiting = (waiting, bench.last_id, bench.last_receipt.clone());
    bench.serve(trying(10));
    assert_eq!(bench.version(), Err(NoRecord::Locked));
    (bench.requests, bench.last_id, bench.last_receipt) = waiting;

    let outcome = (bench.tick()).or_else(|| (0..3 * LOGS).find_map(|at| bench.commit(at % LOGS)));
    assert!(matches!(outcome, Some(Decision::Answer(Answer::Locked))));
}

#[test]
fn a_write_that_overtakes_the_settling_before_it_is_not_compared() {
    let mut bench = Bench::enrolled();
    bench.hear(HOME, Command::Change(bench.reset(1, 1)));
    let Operation::Write(it) = bench.writing(2, 2) else {
        unreachable!()
    };
    let rewrite = Rewrite {
        attempt: it.attempt,
        from: 2,
        successor: it.successor,
    };
    bench.commit_alone(HOME, Command::Rewrite(rewrite.into()));
    assert!(bench.logs[HOME].ledger.lane_view(account()).held.is_none());
}

#[test]
fn a_wrong_write_costs_a_guess_and_changes_nothing() {
    let mut bench = Bench::enrolled();
    assert!(matches!(
        bench.serve(bench.writing(1, 1)),
        Decision::Answer(Answer::Wrong { guesses_left: 9 })
    ));
    assert_eq!(bench.version(), Ok(1));
}

#[test]
fn a_write_is_judged_in_another_lane_once_home_is_blocked_for_good() {
    let mut bench = Bench::worn();
    bench.request(bench.writing(1, RIGHT));
    bench.commit(HOME);
    assert_eq!(bench.version(), Ok(1));
    (1..LOGS).for_each(|lane| drop(bench.commit(lane)));
    bench.commit(HOME);
    assert_eq!(bench.version(), Err(NoRecord::Unsettled(2)));
}

#[test]
fn a_write_after_a_skip_changes_the_record_that_its_ticket_was_for() {
    let mut bench = Bench::enrolled();
    bench.commit_alone(HOME, Command::Skip(milestone(3)));
    bench.request(bench.writing(1, RIGHT));
    bench.commit(HOME);
    assert_eq!(bench.version(), Err(NoRecord::Unsettled(4)));
}

#[test]
fn a_change_is_settled_after_its_last_fence_whichever_lane_commits_that() {
    for last in 0..LOGS {
        let mut bench = Bench::enrolled();
        bench.request(bench.resetting(1));
        bench.commit(HOME);
        for lane in (0..LOGS).filter(|lane| *lane != last) {
            bench.commit(lane);
        }
        bench.hear(last, fence(2));
        bench.tick();
        assert!(is_changed(bench.commit(HOME)), "lane {last}");
    }
}
