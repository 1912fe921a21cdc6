use super::*;
use crate::base::hardware::{Position, first_term};
use crate::ledger::command::HoldCopy;
use crate::ledger::rulings::{Known, NoRecord};

#[test]
fn a_lane_compares_nothing_more_until_its_try_is_tallied() {
    let mut ledgers = Ledgers::new();
    ledgers.judge(2, 0);
    assert!(matches!(ledgers.judge(2, RIGHT), Ruling::Declined));
    ledgers.tally(2, 0);
    assert!(matches!(ledgers.judge(2, RIGHT), Ruling::Right(_)));
    assert_eq!(ledgers.home().standing(ledgers.account), Ok(9));
}

#[test]
fn after_ten_wrong_tries_every_lane_is_blocked_for_ever_and_each_retry_keeps_its_answer() {
    let mut ledgers = Ledgers::new();
    ledgers.guess_five_times();
    let proposed_long_ago = [0, 1, 2, 3, 4].map(|lane| ledgers.attempt(lane, RIGHT));
    (0..LOGS).for_each(|lane| ledgers.guess(lane, 5 + lane as u64));
    for (lane, late) in proposed_long_ago.into_iter().enumerate() {
        assert!(matches!(
            ledgers.commit(lane, Command::Attempt(late)),
            Ruling::Declined
        ));
        assert!(matches!(ledgers.judge(lane, RIGHT), Ruling::Declined));
    }
    for number in 0..10 {
        ledgers.tally(3, number);
        let guesses_left = 9 - number as u8;
        assert_eq!(
            ledgers.home().comparable(ledgers.account, id(number)),
            Err(Known::Wrong { guesses_left })
        );
    }
    assert_eq!(
        ledgers.home().standing(ledgers.account),
        Err(NoRecord::Locked)
    );
    assert_eq!(
        (
            ledgers.home().standing.totals.wrong_guesses,
            ledgers.home().standing.totals.lockouts
        ),
        (10, 1)
    );
}

#[test]
fn tries_count_in_the_order_of_their_tallies_and_not_of_their_holds() {
    let mut ledgers = Ledgers::new();
    (0..LOGS).for_each(|lane| _ = ledgers.judge(lane, lane as u64));
    for (lane, guesses_left) in [(3, 9), (0, 8), (4, 7)] {
        ledgers.tally(lane, lane as u64);
        assert_eq!(
            ledgers.home().comparable(ledgers.account, id(lane as u64)),
            Err(Known::Wrong { guesses_left })
        );
    }
    assert!(
        (0..LOGS).all(|lane| ledgers.logs[lane].held(ledgers.account) == Some(id(lane as u64)))
    );
}

#[test]
fn the_pardon_for_a_duplicate_does_not_free_the_lane_that_it_blocks() {
    let mut ledgers = Ledgers::new();
    ledgers.guess_five_times();
    ledgers.guess(1, 5);
    ledgers.guess(2, 5);
    assert_eq!(ledgers.pardon(1), Err(NoPardon::Final));
    let for_lane_2 = ledgers.attempt(2, RIGHT);
    assert!(matches!(
        ledgers.commit(1, Command::Attempt(for_lane_2.clone())),
        Ruling::Declined
    ));
    assert!(matches!(
        ledgers.commit(2, Command::Attempt(for_lane_2)),
        Ruling::Right(_)
    ));
}

impl Ledgers {
    fn copy(&mut self, lane: usize, number: u64, over: Option<u64>) {
        let (account, id, over) = (self.account, id(number), over.map(id));
        self.commit(lane, Command::HoldCopy(HoldCopy { account, id, over }));
    }
}

const FAR_FIRST: [u8; LOGS] = [4, 3, 2, 1, 0];

#[test]
fn a_late_try_is_pardoned_only_once_every_named_lane_is_shut() {
    let mut ledgers = Ledgers::new();
    ledgers.guess_five_times();
    let on_its_way = ledgers.attempt(4, 6);
    ledgers.judge(0, 5);
    ledgers.tally_shutting(0, 5, FAR_FIRST);
    assert_eq!(ledgers.pardon(4), Err(NoPardon::Final));
    assert_eq!(ledgers.pardon(0), Err(NoPardon::NotYetShut));

    ledgers.commit(4, Command::Attempt(on_its_way));
    ledgers.copy(4, 5, None);
    assert_eq!(ledgers.logs[4].held(ledgers.account), Some(id(6)));
    assert_eq!(ledgers.pardon(0), Err(NoPardon::NotYetShut));

    ledgers.tally_shutting(4, 6, FAR_FIRST);
    ledgers.copy(3, 5, None);
    assert_eq!(ledgers.pardon(0), Err(NoPardon::NotYetShut));
    ledgers.copy(3, 6, Some(5));
    assert!(matches!(ledgers.judge(0, RIGHT), Ruling::Right(_)));
}

#[test]
fn named_lanes_and_their_copies_are_loaded_from_the_blocks() {
    let mut first = Ledgers::new();
    first.guess_five_times();
    for (number, named) in (5..9).zip(FAR_FIRST) {
        first.judge(0, number);
        first.copy(named.into(), number, None);
        first.tally_shutting(0, number, FAR_FIRST);
    }
    let mut loaded = Ledgers {
        logs: Ledger::for_each_log(&first.keys),
        ..Ledgers::new()
    };
    for log in [3, 1, 4, 0, 2] {
        loaded.copy_log(&mut first, log);
    }
    assert!((1..LOGS).all(|lane| loaded.pardon(lane) == Err(NoPardon::Final)));
    assert!(matches!(loaded.judge(0, RIGHT), Ruling::Right(_)));
}

#[test]
fn ledgers_that_are_loaded_from_their_blocks_in_any_order_rule_as_the_first_ones_did() {
    let mut first = Ledgers::new();
    first.guess_five_times();
    (0..LOGS).for_each(|lane| first.guess(lane, 5 + lane as u64));
    let mut loaded = Ledgers {
        logs: Ledger::for_each_log(&first.keys),
        ..Ledgers::new()
    };
    for log in [3, 1, 4, 0, 2] {
        assert_eq!(loaded.logs[log].held(loaded.account), None);
        loaded.copy_log(&mut first, log);
        assert_eq!(
            loaded.logs[log].held(loaded.account),
            Some(id(5 + log as u64))
        );
    }
    assert!((0..LOGS).all(|lane| matches!(loaded.judge(lane, RIGHT), Ruling::Declined)));
    assert_eq!(
        loaded.home().standing(loaded.account),
        Err(NoRecord::Locked)
    );
    assert_eq!(
        loaded.home().comparable(loaded.account, id(3)),
        Err(Known::Wrong { guesses_left: 6 })
    );
}

/// After entries in these terms of these eras.
fn ledger_through(keys: &Keys, terms: &[(u32, u64)]) -> Ledger {
    let [mut ledger, ..] = Ledger::for_each_log(keys);
    for ((era, election), index) in terms.iter().zip(2..) {
        let term = first_term(*era) + election;
        ledger.begin_entry(Position { term, index });
    }
    ledger
}

/// Its box would otherwise wait for ever, in silence, for blocks that follow its own.
#[test]
fn a_ledger_that_outran_the_copy_of_a_deposed_leader_is_seen_to_be_a_fork() {
    let keys = context(1).keys;
    let reopened = ledger_through(&keys, &[(1, 1), (1, 2), (1, 2), (2, 1)]);
    let forks = |terms| (reopened.tip()).forks_from(ledger_through(&keys, terms).tip());
    assert!(forks(&[(1, 1), (1, 3)]));
    assert!(!forks(&[(1, 1), (1, 2), (1, 2)]));
    assert!(!forks(&[(1, 1), (1, 2), (1, 2), (2, 1), (2, 2)]));
}

/// A box that is taken for a fork halts.
#[test]
fn a_ledger_that_only_lags_is_no_fork_by_however_many_eras() {
    let keys = context(1).keys;
    let terms = [(1, 1), (1, 1), (1, 3), (2, 0), (2, 2), (4, 1), (5, 1)];
    let ledgers = Vec::from_iter((0..=terms.len()).map(|end| ledger_through(&keys, &terms[..end])));
    for one in &ledgers {
        assert!(!ledgers.iter().any(|it| it.tip().forks_from(one.tip())));
    }
}

/// One lane keeps ten tries that the other logs have forgotten.
#[test]
fn after_a_rollback_of_all_logs_but_one_an_account_has_ten_more_tries_and_that_lanes_hold_is_one() {
    let mut abandoned = Ledgers::new();
    let kept = (abandoned.account.home() + 1) % LOGS;
    let others = || (0..LOGS).filter(|lane| *lane != kept);
    (0..5).for_each(|number| abandoned.guess(kept, number));
    for (lane, number) in others().zip(5..) {
        abandoned.guess(lane, number);
        abandoned.guess(kept, number);
    }
    abandoned.judge(kept, 9);

    let mut reopened = Ledgers::new();
    reopened.copy_log(&mut abandoned, kept);
    let (account, home) = (reopened.account, reopened.account.home());
    (10..16).for_each(|number| reopened.guess(home, number));
    for (lane, number) in others().filter(|lane| *lane != home).zip(16..) {
        reopened.guess(lane, number);
    }
    assert_eq!(reopened.standing(), Ok(1));
    assert_eq!(reopened.logs[kept].held(account), Some(id(9)));
    reopened.tally(kept, 9);
    let tallies = reopened.home().head_of(account).tallies;
    let tallied = tallies.iter().map(|it| it.id);
    assert!(tallied.eq((10..19).chain([9]).map(id)));
    assert!((0..10).all(|it| reopened.logs[kept].is_charged(account, id(it))));
    assert!((0..LOGS).all(|lane| matches!(reopened.judge(lane, RIGHT), Ruling::Declined)));
}
