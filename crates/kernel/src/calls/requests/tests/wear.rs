//! From the sixth wrong try on, each shuts a lane. That is not the one which the account's owner uses.

use super::*;
use crate::calls::requests::lanes::pardon;
use crate::calls::requests::tallying::copy_ahead;
use crate::governance::budget::Budget;
use crate::ledger::command::Tally;
use crate::ledger::rule::NoPardon;
use crate::ledger::tallies::WrongTry;

impl Bench {
    /// Another box has this lane judge a try.
    pub fn hold(&mut self, lane: usize, number: u8) {
        let Operation::Recover(Recovering { mut attempt, .. }) = trying(number) else {
            unreachable!()
        };
        attempt.pardon = pardon(&self.logs, lane, &self.head()).unwrap();
        self.commit_alone(lane, Command::Attempt(attempt));
    }

    /// As release 0.1.0 left it after six wrong tries in the home lane, which is shut.
    pub fn worn() -> Self {
        let mut bench = Self::enrolled();
        (1..=6).for_each(|number| bench.guess_as_of_old(HOME, number));
        bench
    }

    fn guess_as_of_old(&mut self, lane: usize, number: u8) {
        self.hold(lane, number);
        self.tally_as_of_old(lane, number);
        self.serve(Operation::Read(Read::Status));
    }

    pub fn tally_as_of_old(&mut self, lane: usize, number: u8) {
        let (id, lane) = (TryId([number; _]), lane as u8);
        let tally = Tally {
            account: account(),
            wrong: WrongTry { id, lane },
            held: crate::base::hardware::Position::UNKNOWN,
            order: [lane; LOGS],
        };
        self.propose(HOME, Command::Tally(tally));
        self.apply(HOME);
    }

    fn open_lanes(&self) -> Vec<usize> {
        (0..LOGS)
            .filter(|lane| pardon(&self.logs, *lane, &self.head()).is_ok())
            .collect()
    }

    fn charged(&self) -> [u64; LOGS] {
        (self.logs.each_ref()).map(|it| it.ledger.standing.totals.spent[Budget::Allowance as usize])
    }

    /// The box dies, and its batches for these logs with it.
    fn lose(&mut self, logs: std::ops::Range<usize>) {
        self.requests.dismiss(&mut self.cx);
        self.outcome();
        self.logs[logs]
            .iter_mut()
            .for_each(|log| log.proposer.forget());
    }
}

fn after_five_typos() -> Bench {
    let mut bench = Bench::enrolled();
    (1..=5).for_each(|number| _ = bench.serve(trying(number)));
    bench
}

#[test]
fn one_lane_judges_all_ten_typos_and_a_right_try_after_each_in_one_commit() {
    let mut bench = Bench::enrolled();
    for left in (0..10).rev() {
        bench.request(trying(left));
        // The hold, and then one commit in each log. Those all leave before the tally has committed.
        assert!(
            [HOME, 1, 2, 3, 4]
                .into_iter()
                .all(|log| bench.commit(log).is_none())
        );
        let mut wrong = bench.commit(HOME);
        // A lockout also waits for its last fence.
        if left == 0 {
            assert!(wrong.is_none());
            wrong = bench.commit(1);
        }
        assert!(
            matches!(wrong, Some(Decision::Answer(Answer::Wrong { guesses_left })) if guesses_left == left)
        );
        assert_eq!(bench.open_lanes().len(), LOGS.min(left.into()));
        bench.request(trying(RIGHT));
        match bench.commit(HOME) {
            Some(Decision::Right { guesses_left, .. }) => assert!(guesses_left == left && left > 0),
            other => assert!(left == 0 && matches!(other, Some(Decision::Answer(Answer::Locked)))),
        }
    }
    bench.tidy_up();
    assert_eq!(bench.charged(), [10, 0, 0, 0, 0]);
}

#[test]
fn an_account_that_the_first_release_wore_has_just_its_four_guesses() {
    let mut bench = Bench::worn();
    assert_eq!(bench.open_lanes(), [1, 2, 3, 4]);
    (7..=9).for_each(|number| _ = bench.serve(trying(number)));
    assert_eq!(bench.open_lanes(), [1]);
    assert!(matches!(
        bench.serve(trying(RIGHT)),
        Decision::Right {
            guesses_left: 1,
            ..
        }
    ));
    bench.serve(trying(10));
    assert!(bench.open_lanes().is_empty());
}

/// This box would rather keep the home lane, and lane 4 is the last that it would use.
#[test]
fn a_hedge_that_is_tallied_in_another_site_spares_the_owners_lane() {
    for compares_it_too in [false, true] {
        let mut bench = Bench::enrolled();
        (1..=5).for_each(|number| bench.guess_as_of_old(4, number));
        for number in 6..=9 {
            bench.hold(4, number);
            if compares_it_too {
                bench.hold(HOME, number);
            }
            bench.serve(trying(number));
            bench.tidy_up();
        }
        assert_eq!(bench.open_lanes(), [4]);
    }
}

#[test]
fn two_typos_in_another_lane_spare_the_owners_and_three_show_a_move() {
    for (elsewhere, last_open) in [(1, 4), (2, 4), (3, HOME)] {
        let mut bench = Bench::enrolled();
        for number in 1..=9 {
            if number <= 9 - elsewhere {
                bench.hold(4, number);
            }
            bench.serve(trying(number));
            bench.tidy_up();
        }
        assert_eq!(bench.open_lanes(), [last_open], "{elsewhere}");
    }
}

#[test]
fn a_copy_waits_for_no_beat_though_a_batch_has_just_been_hurried() {
    let mut bench = after_five_typos();
    bench.hold(HOME, 6);
    let head = bench.head();
    bench.logs[4].proposer.hurry(&bench.cx);
    bench.logs[4].proposer.close_if_due(&mut bench.cx);
    copy_ahead(&bench.cx, &mut bench.logs, &head, TryId([6; _]));
    assert_eq!(bench.logs[4].proposer.wake_at(), Some(bench.cx.now));
}

#[test]
fn a_copy_that_is_lost_with_its_box_is_made_by_the_next_try_or_by_any_box() {
    for by_a_try in [false, true] {
        let mut bench = after_five_typos();
        bench.request(trying(6));
        bench.commit(HOME);
        bench.lose(1..LOGS);
        bench.commit(HOME);
        assert_eq!(
            pardon(&bench.logs, HOME, &bench.head()),
            Err(NoPardon::NotYetShut)
        );
        if by_a_try {
            bench.serve(trying(RIGHT));
        } else {
            bench.tidy_up();
        }
        assert_eq!(bench.open_lanes(), [0, 1, 2, 3]);
    }
}

/// Or an insider's host would drop his tally, and hide the first lane from whoever makes the next.
#[test]
fn a_try_that_is_reported_from_its_copy_stays_charged() {
    let mut bench = after_five_typos();
    bench.request(trying(6));
    bench.commit(HOME);
    bench.lose(0..4);
    bench.commit(4);
    bench.tally_as_of_old(4, 6);
    bench.tidy_up();
    assert_eq!(bench.charged(), [6, 0, 0, 0, 0]);
}

#[test]
fn typos_that_race_in_every_open_lane_but_one_leave_the_last_guess() {
    for spared in 0..LOGS {
        let mut bench = after_five_typos();
        let racing = || (0..LOGS).filter(|lane| *lane != spared).zip(6..);
        racing().for_each(|(lane, number)| bench.hold(lane, number));
        racing().for_each(|(_, number)| _ = bench.serve(trying(number)));
        assert!(matches!(
            bench.serve(trying(RIGHT)),
            Decision::Right {
                guesses_left: 1,
                ..
            }
        ));
        assert_eq!(bench.open_lanes().len(), 1);
    }
}
