use super::*;
use crate::ledger::command::{Change, Successor};
use crate::ledger::rulings::{Known, NoRecord};
use crate::ledger::versions::DELETED;

#[test]
fn a_deletion_shows_only_once_it_is_settled_and_a_late_wrong_try_keeps_its_answer() {
    let mut ledgers = Ledgers::new();
    ledgers.judge(3, 0);
    ledgers.delete();
    ledgers.delete();
    assert_eq!(ledgers.standing(), Err(NoRecord::Unsettled(DELETED)));
    assert!(
        matches!(ledgers.judge(1, RIGHT), Ruling::Right(_)),
        "a lane that is not fenced knows nothing"
    );
    for lane in 0..LOGS {
        ledgers.commit(lane, ledgers.fence(DELETED));
        assert!(matches!(ledgers.judge(lane, RIGHT), Ruling::Declined));
    }
    ledgers.tally(3, 0);
    ledgers.settle(DELETED);
    ledgers.delete();
    assert_eq!(ledgers.standing(), Err(NoRecord::Locked));
    assert_eq!(
        ledgers.home().comparable(ledgers.account, id(0)),
        Err(Known::Wrong { guesses_left: 9 })
    );
    assert_eq!(
        (
            ledgers.home().standing.totals.spent[Budget::Deletions as usize],
            ledgers.home().standing.totals.lockouts
        ),
        (1, 0)
    );
}

#[test]
fn a_change_that_a_deletion_overtakes_never_takes_effect_and_does_not_settle_the_deletion() {
    let mut ledgers = Ledgers::new();
    let Ruling::Right(matched) = ledgers.judge(0, RIGHT) else {
        panic!()
    };
    let erasure = Change::new(
        &ledgers.attempt(0, RIGHT),
        matched,
        Successor::Nothing { enrollment: id(7) },
    );
    ledgers.commit_at_home(Command::Change(erasure));
    ledgers.delete();
    ledgers.settle(2);
    assert_eq!(ledgers.standing(), Err(NoRecord::Unsettled(DELETED)));
    ledgers.settle(DELETED);
    assert_eq!(
        ledgers.home().comparable(ledgers.account, id(RIGHT)),
        Err(Known::NoRecord(NoRecord::Locked))
    );
}

#[test]
fn a_spent_budget_deletes_nothing_and_refuses_no_try() {
    let mut ledgers = Ledgers::new();
    ledgers
        .logs
        .iter_mut()
        .for_each(|log| log.in_force.charter.deletions = 0);
    ledgers.delete();
    assert_eq!(ledgers.standing(), Ok(10));
    assert!(matches!(ledgers.judge(0, RIGHT), Ruling::Right(_)));
}

#[test]
fn only_a_locked_account_can_be_closed_and_it_stays_locked() {
    for by_deletion in [false, true] {
        let mut ledgers = Ledgers::new();
        let account = ledgers.account;
        let closure = |ledgers: &Ledgers| ledgers.home().head_of(account).closure();
        ledgers.guess_five_times();
        assert!(closure(&ledgers).is_none());
        if by_deletion {
            ledgers.delete();
            assert!(closure(&ledgers).is_none());
            (0..LOGS).for_each(|lane| _ = ledgers.commit(lane, ledgers.fence(DELETED)));
            ledgers.settle(DELETED);
        } else {
            (0..LOGS).for_each(|lane| ledgers.guess(lane, 5 + lane as u64));
        }
        assert_eq!(ledgers.home().newly_locked.len(), 1);
        ledgers.commit_at_home(Command::Close(closure(&ledgers).unwrap()));
        ledgers.tally(0, 77);
        ledgers.delete();
        ledgers.commit_at_home(Command::Enroll(ledgers.enrollment(0, 1)));
        assert_eq!(ledgers.standing(), Err(NoRecord::Locked));
        assert!((0..LOGS).all(|lane| matches!(ledgers.judge(lane, RIGHT), Ruling::Declined)));
        assert_eq!(ledgers.home().head_of(account).to_bytes().len(), 1);
    }
}
