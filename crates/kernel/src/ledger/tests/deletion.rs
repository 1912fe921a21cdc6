use super::*;
use crate::ledger::command::{Change, Milestone, Successor};
use crate::ledger::rulings::{Known, NoRecord};
use crate::ledger::versions::{CLOSED, DELETED};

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
        ledgers.commit(
            lane,
            Command::Fence(Milestone {
                account: ledgers.account,
                version: DELETED,
            }),
        );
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
            ledgers.home().totals.spent[Budget::Deletions as usize],
            ledgers.home().totals.lockouts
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

/// The logs close an account one by one, in any order.
#[test]
fn a_locked_account_stays_locked_in_every_log_while_it_is_closed() {
    for (first, by_deletion) in (0..LOGS).flat_map(|first| [(first, false), (first, true)]) {
        let mut ledgers = Ledgers::new();
        let account = ledgers.account;
        let fence = |version| Command::Fence(Milestone { account, version });
        ledgers.guess_five_times();
        if by_deletion {
            ledgers.delete();
            (0..LOGS).for_each(|lane| _ = ledgers.commit(lane, fence(DELETED)));
            ledgers.settle(DELETED);
        } else {
            (0..LOGS).for_each(|lane| ledgers.guess(lane, 5 + lane as u64));
        }
        for log in (0..LOGS).map(|turn| (first + turn) % LOGS) {
            ledgers.commit(log, fence(CLOSED));
            ledgers.commit(log, fence(DELETED));
            assert_eq!(ledgers.logs[log].held(account), None);
            ledgers.tally(log, 77);
            ledgers.delete();
            assert_eq!(ledgers.standing(), Err(NoRecord::Locked));
            for lane in 0..LOGS {
                assert!(matches!(ledgers.judge(lane, RIGHT), Ruling::Declined));
            }
        }
        assert!(ledgers.home().accounts.past(account).is_none());
        assert_eq!(ledgers.home().guesses.tallied(account).count(), 0);
    }
}
