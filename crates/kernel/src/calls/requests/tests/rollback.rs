//! A reopening may undo more of one log than of another.

use hushvault_protocol::reset::ResetSecret;

use super::*;
use crate::base::hardware::Position;
use crate::base::tuning::MAX_KEPT_ROWS;
use crate::calls::requests::forgetting::may_lack_locks;
use crate::fixtures::MemoryDisk;
use crate::ledger::DELETED;
use crate::ledger::command::{Change, Deletion};
use crate::ledger::rulings::NoRecord;

const LANE: usize = HOME + 1;

pub fn milestone(version: Version) -> Milestone {
    let account = account();
    Milestone { account, version }
}

pub fn guesses_left(decision: Decision) -> Option<u8> {
    match decision {
        Decision::Right { guesses_left, .. } => Some(guesses_left),
        _ => None,
    }
}

impl Bench {
    /// Home has lost what caused these.
    fn keep_fences(&mut self, version: Version) {
        (LANE..LOGS).for_each(|lane| self.commit_alone(lane, fence(version)));
    }

    /// The lanes have heard of a thousand entries that home has lost.
    fn keep_horizons(&mut self) {
        let mut seen = [Position::default(); LOGS];
        seen[HOME] = self.logs[HOME].ledger.tip().through;
        seen[HOME].index += 1000;
        for lane in &mut self.logs[LANE..] {
            lane.ledger.begin_batch(seen, Default::default());
        }
        self.logs[HOME].ledger.begin_next_era();
        self.cx.seen[HOME] = self.logs[HOME].ledger.tip().through;
    }

    pub fn resetting(&self, version: Version) -> Operation {
        let change = self.reset(version, 200 + version as u8);
        let (of, id, change) = (milestone(version), change.by, Some(change));
        let key = None;
        Operation::Reset(Resetting {
            of,
            id,
            change,
            key,
            earliest: version + 1,
        })
    }

    pub fn reset(&self, version: Version, number: u8) -> Change {
        let Operation::Enroll(Enrollment { record, .. }) = self.enrolling() else {
            unreachable!()
        };
        let (id, secret) = (TryId([number; _]), ResetSecret::new([1; _]));
        Change::reset(milestone(version), id, (&secret.check(), &secret), record).unwrap()
    }
}

#[test]
fn a_record_whose_change_was_undone_gives_its_key_and_keeps_its_count() {
    let mut bench = Bench::enrolled();
    bench.serve(trying(1));
    bench.keep_fences(3);
    assert_eq!(guesses_left(bench.serve(trying(RIGHT))), Some(9));
    for number in 2..=10 {
        let wrong = bench.serve(trying(number));
        assert!(
            matches!(wrong, Decision::Answer(Answer::Wrong { guesses_left }) if guesses_left == 10 - number)
        );
    }
    let last = bench.serve(trying(RIGHT));
    assert!(matches!(last, Decision::Answer(Answer::Locked)));
}

#[test]
fn the_next_change_of_such_a_record_fences_it_in_every_lane() {
    let mut bench = Bench::enrolled();
    bench.keep_fences(3);
    let reset = bench.serve(bench.resetting(1));
    assert!(matches!(reset, Decision::Answer(Answer::Changed)));
    assert!(bench.logs.iter().all(|it| it.ledger.fence(account()) == 4));
    let old = bench.serve(trying(RIGHT));
    assert!(matches!(old, Decision::Answer(Answer::Again)));
    assert_eq!(guesses_left(bench.serve(trying_at(4, RIGHT))), Some(10));
}

#[test]
fn a_fence_that_is_reported_late_changes_nothing() {
    let mut bench = Bench::enrolled();
    bench.serve(bench.resetting(1));
    bench.serve(bench.resetting(2));
    bench.commit_alone(HOME, Command::Skip(milestone(2)));
    assert_eq!(guesses_left(bench.serve(trying_at(3, RIGHT))), Some(10));
}

const EVERY_REQUEST: [fn(&Bench) -> Operation; 4] = [
    |_| trying(RIGHT),
    |_| Operation::Read(Read::Status),
    |bench| bench.resetting(1),
    Bench::enrolling,
];

/// Or it would take a key that no lane would ever give back.
#[test]
fn an_account_whose_lockout_or_deletion_was_undone_at_home_alone_is_locked_to_every_request() {
    // Release 0.1.0 closed an account with the higher one.
    let versions = |request| [(request, DELETED), (request, DELETED + 1)];
    for (request, version) in EVERY_REQUEST.into_iter().flat_map(versions) {
        for mut bench in [Bench::enrolled(), Bench::empty()] {
            bench.keep_fences(version);
            let outcome = bench.serve(request(&bench));
            assert!(matches!(outcome, Decision::Answer(Answer::Locked)));
        }
    }
}

#[test]
fn a_right_try_does_not_wait_for_entries_that_were_undone() {
    let mut bench = Bench::enrolled();
    bench.keep_horizons();
    let Operation::Recover(Recovering { attempt, .. }) = trying(RIGHT) else {
        unreachable!()
    };
    // It is in two lanes, and only the second commits.
    bench.request(trying(RIGHT));
    let (id, command) = (Some(bench.last_id), Command::Attempt(attempt));
    bench.logs[LANE].proposer.commit(&bench.cx, id, command);
    assert_eq!(bench.commit(LANE).and_then(guesses_left), Some(10));
}

#[test]
fn a_lane_that_has_heard_of_undone_entries_has_not_heard_of_a_new_tally() {
    let mut bench = Bench::enrolled();
    bench.keep_horizons();
    bench.request(trying(1));
    assert!((0..2).all(|_| bench.commit(HOME).is_none()) && bench.tick().is_none());
    assert!((LANE..LOGS).filter_map(|lane| bench.commit(lane)).count() == 1);
}

#[test]
fn a_fence_that_a_rollback_has_left_is_reported_with_no_request_and_then_forgotten() {
    let mut bench = Bench::enrolled();
    bench.keep_fences(3);
    bench.tidy_up();
    assert_eq!(guesses_left(bench.serve(trying(RIGHT))), Some(10));
    bench.serve(bench.resetting(1));
    bench.commit(HOME);
    assert_eq!(bench.head().in_force(), Ok(4));
}

impl Bench {
    /// Every box has only what its blocks and segments hold.
    pub fn restart(&mut self) {
        for log in 0..LOGS {
            for block in self.logs[log].ledger.take_unwritten() {
                block.write(&mut self.disk, &self.cx.keys).unwrap();
            }
            let ledger = Ledger::load(log, &self.disk, &self.cx.keys);
            assert_eq!(ledger.digest(), self.logs[log].ledger.digest());
            self.logs[log] = Replica::new(&mut self.cx, 1, ledger, &self.shelf);
        }
        self.reopen();
    }

    fn reopen(&mut self) {
        let era = self.logs[LANE].ledger.stamp().era + 1;
        for Replica { ledger, .. } in &mut self.logs {
            while ledger.stamp().era < era {
                ledger.begin_next_era();
            }
            self.cx.seen[ledger.log()] = ledger.tip().through;
        }
        (self.requests, self.forgetting) = Default::default();
    }

    /// Long after the lanes have forgotten, home alone goes back to just after the enrollment.
    pub fn roll_back_home(&mut self) {
        self.roll_back_home_to(Self::enrolled());
    }

    fn roll_back_home_to(&mut self, earlier: Self) {
        self.tidy_up();
        for lane in &mut self.logs[LANE..] {
            lane.ledger.shed_everything(&mut self.disk, &self.cx.keys);
            assert_eq!(lane.ledger.store.memory_bytes(), 0);
        }
        let [Replica { ledger, .. }, ..] = earlier.logs;
        self.logs[HOME] = Replica::new(&mut self.cx, 1, ledger, &self.shelf);
        self.reopen();
    }

    /// Like `serve`, while the box does its own work too.
    pub fn serve_in_time(&mut self, operation: Operation) -> Decision {
        let at_once = self.request(operation);
        let round = |_| {
            self.look_back(1);
            self.commit_everywhere_and_tick();
            self.outcome()
        };
        at_once
            .or_else(|| (0..OUTCOME_TICKS).find_map(round))
            .unwrap()
    }
}

const ENDINGS: [fn(&mut Bench); 2] = [
    |bench| (1..=10).for_each(|number| _ = bench.serve(trying(number))),
    |bench| _ = bench.serve(Operation::Delete),
];

/// See `journal/bugs/lanes-forget-a-lockout.md`.
#[test]
fn a_lockout_or_deletion_outlasts_rollbacks_of_home_however_late_they_come() {
    for (end, request) in ENDINGS
        .iter()
        .flat_map(|end| EVERY_REQUEST.map(|it| (end, it)))
    {
        let mut bench = Bench::enrolled();
        end(&mut bench);
        bench.tidy_up();
        bench.restart();
        for _ in 0..2 {
            bench.roll_back_home();
            let outcome = bench.serve_in_time(request(&bench));
            assert!(matches!(outcome, Decision::Answer(Answer::Locked)));
        }
    }
}

#[test]
fn nobody_hears_of_a_lockout_before_a_lane_has_its_fence() {
    let mut bench = Bench::enrolled();
    ENDINGS[0](&mut bench);
    assert!((bench.logs[LANE..].iter()).any(|it| it.ledger.fence(account()) == DELETED));
}

#[test]
fn an_account_whose_tombstones_cannot_be_read_is_not_served_until_they_can() {
    let mut bench = Bench::enrolled();
    bench.serve(Operation::Delete);
    bench.roll_back_home();
    let sound = std::mem::take(&mut bench.disk);
    let outcome = bench.serve_in_time(trying(RIGHT));
    assert!(matches!(outcome, Decision::Hint(Hint::GaveUp)));
    bench.disk = sound;
    let outcome = bench.serve_in_time(trying(RIGHT));
    assert!(matches!(outcome, Decision::Answer(Answer::Locked)));
}

#[test]
fn a_thousand_deletions_are_made_again_before_a_live_account_is_served() {
    let mut bench = Bench::enrolled();
    let others = Vec::from_iter((1..=1000u16).map(|number| {
        let mut other = account();
        other.0[10..].copy_from_slice(&number.to_le_bytes());
        other
    }));
    let home = &mut bench.logs[HOME].ledger;
    for other in &others {
        home.assume(Command::Delete(Deletion(*other)), &bench.cx.keys);
    }
    bench.cx.seen[HOME] = home.tip().through;
    bench.roll_back_home();
    assert_eq!(guesses_left(bench.serve_in_time(trying(RIGHT))), Some(10));
    let home = &bench.logs[HOME].ledger;
    assert!((others.iter()).all(|it| !home.head_of(*it).lacks_cause_of(DELETED)));
    bench.tidy_up();
    let home = &bench.logs[HOME].ledger;
    assert!((others.iter()).all(|it| home.standing(*it) == Err(NoRecord::Locked)));
}

/// See `journal/bugs/lanes-forget-a-lockout.md`.
#[test]
fn a_late_rollback_of_home_alone_leaves_the_other_lanes_last_guesses_counted() {
    let mut bench = Bench::enrolled();
    bench.hold(LANE, 1);
    (1..=9).for_each(|number| _ = bench.serve(trying(number)));
    assert_eq!(guesses_left(bench.serve(trying(RIGHT))), Some(1));
    bench.roll_back_home();
    assert_eq!(guesses_left(bench.serve_in_time(trying(RIGHT))), Some(6));
}

#[test]
fn guesses_that_other_lanes_judged_outlast_two_rollbacks_and_the_tenth_still_locks() {
    let mut bench = Bench::enrolled();
    for number in 1..=9 {
        bench.hold(LANE, number);
        bench.tidy_up();
    }
    bench.restart();
    for _ in 0..2 {
        bench.roll_back_home();
        assert_eq!(guesses_left(bench.serve_in_time(trying(RIGHT))), Some(1));
    }
    bench.serve(trying(10));
    let last = bench.serve(trying(RIGHT));
    assert!(matches!(last, Decision::Answer(Answer::Locked)));
}

#[test]
fn a_rollback_to_before_the_enrollment_keeps_the_guess_and_holds_nobody_up() {
    let mut bench = Bench::enrolled();
    bench.hold(LANE, 1);
    bench.roll_back_home_to(Bench::empty());
    let again = bench.serve_in_time(bench.enrolling());
    assert!(matches!(
        again,
        Decision::Answer(Answer::Enrolled { guesses_left: 9 })
    ));
}

/// Home goes back to a ledger in which this account is only in a segment, and returns that file. No box can read it.
fn roll_back_to_a_lost_page(bench: &mut Bench) -> MemoryDisk {
    let (mut earlier, mut lost) = (Bench::enrolled(), MemoryDisk::default());
    (earlier.logs[HOME].ledger).shed_everything(&mut lost, &bench.cx.keys);
    bench.roll_back_home_to(earlier);
    for _ in 0..OUTCOME_TICKS {
        bench.look_back(1);
        bench.commit_everywhere_and_tick();
    }
    assert!(!may_lack_locks(&bench.logs, HOME), "all its accounts wait");
    lost
}

/// See `journal/bugs/lost-page-blocks-a-relocking.md`.
#[test]
fn an_account_on_a_lost_page_holds_up_no_other_and_is_locked_if_the_page_returns() {
    for end in ENDINGS {
        let mut bench = Bench::enrolled();
        bench.restart();
        end(&mut bench);
        let lost = roll_back_to_a_lost_page(&mut bench);
        bench.disk.0.extend(lost.0);
        bench.restart();
        let outcome = bench.serve_in_time(trying(RIGHT));
        assert!(matches!(outcome, Decision::Answer(Answer::Locked)));
    }
}

#[test]
fn such_an_accounts_guesses_are_counted_if_the_page_returns() {
    let mut bench = Bench::enrolled();
    bench.restart();
    for number in 1..=9 {
        bench.hold(LANE, number);
        bench.tidy_up();
    }
    let lost = roll_back_to_a_lost_page(&mut bench);
    bench.disk.0.extend(lost.0);
    bench.restart();
    assert_eq!(guesses_left(bench.serve_in_time(trying(RIGHT))), Some(1));
}

/// See `journal/bugs/relocking-waits-for-its-lists.md`.
#[test]
#[should_panic(expected = "known issue")]
fn a_list_of_tombstones_that_no_box_can_read_holds_up_no_account_for_ever() {
    let mut bench = Bench::enrolled();
    ENDINGS[1](&mut bench);
    bench.roll_back_home();
    bench.disk.0.clear();
    assert!(!goes_on_waiting(&mut bench), "known issue");
}

fn goes_on_waiting(bench: &mut Bench) -> bool {
    assert!(may_lack_locks(&bench.logs, HOME));
    for _ in 0..4 * OUTCOME_TICKS {
        bench.look_back(1);
        bench.commit_everywhere_and_tick();
    }
    may_lack_locks(&bench.logs, HOME)
}

#[test]
#[should_panic(expected = "known issue")]
fn nor_do_more_tombstones_on_lost_pages_than_a_lane_can_keep() {
    let waits = |accounts: usize| {
        let mut bench = Bench::enrolled();
        bench.restart();
        ENDINGS[1](&mut bench);
        for number in 1..accounts as u16 {
            let mut account = account();
            account.0[..2].copy_from_slice(&number.to_be_bytes());
            let (version, after) = (DELETED, 0);
            let change = Milestone { account, version };
            bench.propose(LANE, Command::Fence(Fence { change, after }));
        }
        bench.commit(LANE);
        let mut earlier = Bench::enrolled();
        (earlier.logs[HOME].ledger).shed_everything(&mut MemoryDisk::default(), &bench.cx.keys);
        bench.roll_back_home_to(earlier);
        goes_on_waiting(&mut bench)
    };
    assert!(!waits(MAX_KEPT_ROWS));
    assert!(!waits(MAX_KEPT_ROWS + 1), "known issue");
}
