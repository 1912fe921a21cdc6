use super::*;
use crate::ledger::command::Refund;

impl Ledgers {
    /// After a right try in lane 4.
    fn refund(&mut self, lane: usize, number: u64) {
        let Ruling::Right(matched) = self.judge(4, RIGHT) else {
            panic!("lane 4 is not free")
        };
        self.commit(
            lane,
            Command::Refund(Refund::new(&self.attempt(4, RIGHT), &matched, id(number))),
        );
    }

    fn spent(&self) -> [u64; LOGS] {
        self.logs.each_ref().map(Ledger::allowance_spent)
    }
}

#[test]
fn a_try_is_refunded_once_in_each_lane_that_charged_it_and_in_no_other() {
    let mut ledgers = Ledgers::new();
    for (lane, number) in [(0, 0), (1, 0), (0, 1), (2, 2)] {
        ledgers.guess(lane, number);
    }
    assert_eq!(ledgers.spent(), [2, 1, 1, 0, 0]);
    for _ in 0..2 {
        (0..LOGS).for_each(|lane| ledgers.refund(lane, 0));
        ledgers.refund(2, 77);
        assert_eq!(ledgers.spent(), [1, 0, 1, 0, 0]);
    }
}

#[test]
fn a_refund_gives_no_guess_back_and_frees_no_lane() {
    let mut ledgers = Ledgers::new();
    ledgers.guess_five_times();
    ledgers.guess(0, 5);
    (0..6).for_each(|number| ledgers.refund(0, number));
    assert_eq!(ledgers.spent(), [0; LOGS]);
    assert_eq!(ledgers.home().standing(ledgers.account), Ok(4));
    assert!(matches!(ledgers.judge(0, RIGHT), Ruling::Declined));
}

#[test]
fn a_spent_lane_compares_nothing_until_a_refund() {
    let mut ledgers = Ledgers::new();
    ledgers.logs[0].in_force.charter.allowance = 2 * LOGS as u64;
    (0..2).for_each(|number| ledgers.guess(0, number));
    assert!(matches!(ledgers.judge(0, RIGHT), Ruling::Declined));
    ledgers.refund(0, 1);
    assert!(matches!(ledgers.judge(0, RIGHT), Ruling::Right(_)));
}
