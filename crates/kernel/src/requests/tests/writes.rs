//! A write waits for no commit that it does not need.

use super::rollback::milestone;
use super::*;
use crate::ledger::rulings::NoRecord;

impl Bench {
    pub fn writing(&self, version: Version, number: u8) -> Operation {
        let Operation::Try(trying) = trying_at(version, number) else {
            unreachable!()
        };
        Operation::Try(Trying {
            successor: Some(self.reset(version, number).successor),
            ..trying
        })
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
    assert!((0..LOGS).all(|lane| bench.commit(lane).is_none()));
    assert!(is_changed(bench.commit(HOME)));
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
