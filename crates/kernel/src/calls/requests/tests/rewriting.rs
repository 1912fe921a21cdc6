//! Other boxes rewrite the account again and again.

use super::rollback::{guesses_left, milestone};
use super::*;

impl Bench {
    /// In an entry that has nothing of this box's own.
    pub fn hear(&mut self, log: usize, command: Command) -> Option<Decision> {
        let ledger = &mut self.logs[log].ledger;
        ledger.assume(command, &self.cx.keys);
        self.cx.seen[log] = ledger.tip().through;
        self.requests
            .poll(&mut self.cx, &mut self.logs, Default::default());
        self.outcome()
    }

    fn hear_reset(&mut self, from: Version, number: u8) {
        let reset = self.reset(from, number);
        assert!(self.hear(HOME, Command::Change(reset)).is_none());
    }

    fn hear_settling(&mut self, version: Version) -> Option<Decision> {
        for lane in 0..LOGS {
            assert!(self.hear(lane, fence(version)).is_none());
        }
        self.hear(HOME, Command::Settle(milestone(version)))
    }
}

#[test]
fn an_open_that_waits_gets_the_next_record_as_soon_as_any_box_has_settled_it() {
    for (read, is_for_reset) in [(Read::Locate, false), (Read::LocateForReset, true)] {
        let mut bench = Bench::enrolled();
        bench.hear_reset(1, 1);
        assert!(bench.request(Operation::Read(read)).is_none() && bench.commit(HOME).is_none());
        // Any other ticket may serve a later call, which has not waited.
        assert!(match bench.hear_settling(2) {
            Some(Decision::Settled(at)) => is_for_reset && at.version == 2,
            Some(Decision::Located(at)) => !is_for_reset && at.version == 2,
            _ => false,
        });
    }
}

/// The record may have been in force for long, and only this box have been slow to hear of it.
#[test]
fn an_open_has_not_waited_for_a_change_that_was_settled_before_its_barrier() {
    let mut bench = Bench::enrolled();
    bench.hear_reset(1, 1);
    bench.request(Operation::Read(Read::LocateForReset));
    assert!(bench.hear_settling(2).is_none());
    assert!(matches!(bench.commit(HOME), Some(Decision::Located(_))));
}

#[test]
fn a_reset_that_waits_gets_the_next_record_as_soon_as_any_box_has_settled_it() {
    let mut bench = Bench::enrolled();
    bench.hear_reset(1, 1);
    assert!(bench.request(bench.resetting(1)).is_none() && bench.commit(HOME).is_none());
    assert!(matches!(bench.hear_settling(2), Some(Decision::Next { at, .. }) if at.version == 2));
}

#[test]
fn a_try_whose_ticket_is_ahead_of_this_box_is_answered_only_after_a_commit_of_its_own() {
    let mut bench = Bench::enrolled();
    bench.hear_reset(1, 1);
    bench.request(bench.writing(2, RIGHT));
    let later = [
        Command::Settle(milestone(2)),
        Command::Change(bench.reset(2, RIGHT)),
    ];
    for command in later {
        bench.logs[HOME].ledger.assume(command, &bench.cx.keys);
    }
    assert!(bench.hear(HOME, Command::Settle(milestone(3))).is_none());
    assert!(matches!(
        bench.commit(HOME),
        Some(Decision::Answer(Answer::Changed))
    ));
}

#[test]
fn a_right_try_that_comes_before_the_fence_gets_its_key() {
    for is_placed_first in [true, false] {
        let mut bench = Bench::enrolled();
        if is_placed_first {
            bench.request(trying(RIGHT));
        }
        bench.hear_reset(1, 1);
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
    bench.logs[HOME]
        .ledger
        .begin_batch([horizon; LOGS], Default::default());
    bench.request(trying(RIGHT));
    assert!(bench.commit(HOME).is_none());
    bench.hear_reset(1, 1);
    bench.hear_settling(2);
    bench.hear_reset(2, 2);
    assert!(matches!(
        bench.hear_settling(3),
        Some(Decision::Answer(Answer::Again))
    ));
}
