//! Other boxes rewrite the account again and again.

use super::rollback::{guesses_left, milestone};
use super::*;
use crate::base::tuning::MAX_JOINED;
use crate::charter::budget::Budget;
use crate::ledger::command::Change;
use crate::ledger::rulings::{Known, Ruling};

/// An account's home is led elsewhere, and this lane nearby.
const LANE: usize = HOME + 1;

impl Bench {
    /// In an entry that has nothing of this box's own.
    fn hear(&mut self, log: usize, command: Command) -> Option<Decision> {
        let ledger = &mut self.logs[log].ledger;
        ledger.begin_next_entry();
        ledger.rule_on(Committed::assumed(command), &self.cx.keys, &mut Vec::new());
        self.requests
            .poll(&mut self.cx, &mut self.logs, Default::default());
        self.outcome()
    }

    fn hear_reset(&mut self, from: Version, number: u8, may_join: bool) {
        let reset = self.reset(from, number).joining_if(may_join);
        assert!(self.hear(HOME, Command::Change(reset)).is_none());
    }

    fn hear_settling(&mut self, version: Version) -> Option<Decision> {
        for lane in 0..LOGS {
            assert!(
                self.hear(lane, Command::Fence(milestone(version)))
                    .is_none()
            );
        }
        self.hear(HOME, Command::Settle(milestone(version)))
    }

    fn is_done(&self, number: u8) -> bool {
        self.logs[HOME]
            .ledger
            .comparable(account(), TryId([number; _]))
            == Err(Known::Changed)
    }
}

#[test]
fn resets_that_may_join_take_effect_at_one_settling_and_each_takes_one_write() {
    let mut bench = Bench::enrolled();
    for (from, number, may_join) in [
        (1, 1, true),
        (1, 2, true),
        (1, 3, false),
        (0, 4, true),
        (1, 5, true),
        (1, 1, true),
        (1, 2, true),
    ] {
        bench.hear_reset(from, number, may_join);
    }
    assert!(!(1..=5).any(|it| bench.is_done(it)));
    bench.hear_settling(2);
    bench.hear_reset(1, 6, true);
    bench.hear_reset(2, 5, true);
    let done = Vec::from_iter((1..=6).filter(|it| bench.is_done(*it)));
    let home = &bench.logs[HOME].ledger;
    assert_eq!((done, home.tip().records), (vec![1, 2, 5], 2));
    assert_eq!(home.totals.spent[Budget::Writes as usize], 4);
    assert_eq!(guesses_left(bench.serve(trying_at(2, RIGHT))), Some(10));

    bench.hear_reset(2, 7, false);
    bench.hear_reset(2, 8, true);
    bench.hear_settling(5);
    assert!(bench.is_done(7) && bench.is_done(8));
}

/// See journal/bugs/joined-reset-is-outlasted.md.
#[test]
#[should_panic(expected = "known issue")]
fn a_reset_in_doubt_does_not_outlast_one_that_took_effect_after_its_phone_had_left() {
    let mut bench = Bench::enrolled();
    // A gateway holds back both resets. The first's phone gives up, and the old password still works after that.
    assert_eq!(guesses_left(bench.serve(trying(RIGHT))), Some(10));
    bench.hear_reset(1, 1, false);
    let (of, change) = (milestone(1), bench.reset(1, 2).joining_if(true));
    let (id, change) = (change.by, Some(change));
    let second = bench.serve(Operation::Reset(Resetting { of, id, change }));
    assert!(bench.is_done(1));
    let is_changed = matches!(second, Decision::Answer(Answer::Changed));
    assert!(
        !is_changed || bench.logs[HOME].ledger.tip().records == 3,
        "known issue: the second reset heard `changed`, and the first's password stays"
    );
}

#[test]
fn only_so_many_resets_join_one() {
    let mut bench = Bench::enrolled();
    (1..50).for_each(|number| bench.hear_reset(1, number, true));
    bench.hear_settling(2);
    assert_eq!(
        (1..50).filter(|it| bench.is_done(*it)).count(),
        1 + MAX_JOINED
    );
}

/// It would come first, and the password would have been proved against a record that was gone.
#[test]
fn no_reset_joins_a_change_that_a_password_has_earned() {
    let mut bench = Bench::enrolled();
    let Operation::Try(Trying { attempt, .. }) = trying(RIGHT) else {
        unreachable!()
    };
    let command = Committed::assumed(Command::Attempt(attempt.clone()));
    let lane = &mut bench.logs[LANE].ledger;
    let Ruling::Right(matched) = lane.rule_on(command, &bench.cx.keys, &mut Vec::new()) else {
        unreachable!()
    };
    let change = Change::new(&attempt, matched, bench.reset(1, 0).successor);
    bench.hear(HOME, Command::Change(change));
    bench.hear_reset(1, 1, true);
    bench.hear_settling(2);
    assert!(bench.is_done(RIGHT) && !bench.is_done(1));
}

#[test]
fn an_open_or_a_reset_that_waits_gets_the_next_record_as_soon_as_any_box_has_settled_it() {
    let requests: [fn(&Bench) -> Operation; _] = [
        |_| Operation::Read(Read::Locate),
        |bench| {
            let (of, change) = (milestone(1), bench.reset(1, 2));
            let (id, change) = (change.by, Some(change));
            Operation::Reset(Resetting { of, id, change })
        },
    ];
    for request in requests {
        let mut bench = Bench::enrolled();
        bench.hear_reset(1, 1, false);
        assert!(bench.request(request(&bench)).is_none() && bench.commit(HOME).is_none());
        assert!(matches!(bench.hear_settling(2), Some(Decision::Settled(at)) if at.version == 2));
    }
}

/// The record may have been in force for long, and only this box have been slow to hear of it.
#[test]
fn an_open_has_not_waited_for_a_change_that_was_settled_before_its_barrier() {
    let mut bench = Bench::enrolled();
    bench.hear_reset(1, 1, false);
    bench.request(Operation::Read(Read::Locate));
    assert!(bench.hear_settling(2).is_none());
    assert!(matches!(bench.commit(HOME), Some(Decision::Located(_))));
}

#[test]
fn a_right_try_that_comes_before_the_fence_gets_its_key() {
    for is_placed_first in [true, false] {
        let mut bench = Bench::enrolled();
        if is_placed_first {
            bench.request(trying(RIGHT));
        }
        bench.hear_reset(1, 1, false);
        if !is_placed_first {
            bench.request(trying(RIGHT));
        }
        assert_eq!(bench.commit(HOME).and_then(guesses_left), Some(10));
    }
}

/// The count may by then have guesses at the next record.
#[test]
fn a_right_try_gets_no_key_once_its_record_has_been_replaced_though_a_later_change_is_unsettled() {
    let mut bench = Bench::enrolled();
    let mut horizon = bench.logs[HOME].ledger.tip().through;
    horizon.index += 5;
    bench.logs[HOME].ledger.begin_batch([horizon; LOGS]);
    bench.request(trying(RIGHT));
    assert!(bench.commit(HOME).is_none());
    bench.hear_reset(1, 1, false);
    bench.hear_settling(2);
    bench.hear_reset(2, 2, false);
    assert!(matches!(
        bench.hear_settling(3),
        Some(Decision::Answer(Answer::Again))
    ));
}
