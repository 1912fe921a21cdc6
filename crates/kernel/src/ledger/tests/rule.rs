use super::*;
use crate::base::hardware::{Position, first_term};
use crate::ledger::command::{Enrollment, HoldCopy};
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
            ledgers.home().totals.wrong_guesses,
            ledgers.home().totals.lockouts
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
fn a_closed_lane_takes_no_copy() {
    let mut ledgers = Ledgers::new();
    let (account, version) = (ledgers.account, crate::ledger::CLOSED);
    ledgers.commit(1, Command::Fence(Milestone { account, version }));
    ledgers.copy(1, 5, None);
    assert_eq!(ledgers.logs[1].held(account), None);
}

/// Even when one lane reports two late tries, as after a rollback. Any other fact would part this ledger from its peers'.
#[test]
fn a_tally_in_a_journal_of_the_first_release_gives_the_one_fact_that_it_gave_then() {
    let mut ledgers = Ledgers::new();
    let account = ledgers.account;
    for number in 0..9 {
        let bytes = [&[1], &account.0[..], &id(number).0, &[2]].concat();
        let before = ledgers.home().tip.tail.len();
        ledgers.commit_at_home(postcard::from_bytes(&bytes).unwrap());
        let wrong = WrongTry {
            id: id(number),
            lane: 2,
        };
        assert_eq!(
            ledgers.home().tip.tail[before..],
            [Fact::Wrong(account, wrong)]
        );
    }
    assert_eq!(ledgers.pardon(2), Err(NoPardon::Final));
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
        let block = first.logs[log].end_entry(&first.keys, 1).unwrap();
        loaded.logs[log].absorb_blocks(&first.keys, &block.bytes, drop);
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
        let block = first.logs[log].end_entry(&first.keys, 1).unwrap();
        assert_eq!(loaded.logs[log].held(loaded.account), None);
        loaded.logs[log].absorb_blocks(&first.keys, &block.bytes, |_| ());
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

/// A rollback may choose the copy of a deposed leader, which enrolled the account with another password.
#[test]
fn a_record_opens_on_no_other_fork_even_if_that_parted_within_its_era() {
    let (keys, account) = (context(1).keys, account(0));
    let record = Ledgers::new().first_record();
    let enrolled_in = |term| {
        let mut ledger = ledger_through(&keys, &[(1, 1), term]);
        let enrollment = Command::Enroll(Enrollment {
            account,
            version: 0,
            record: record.seal_proposed(&keys, account).into(),
        });
        ledger.rule_on(Committed::assumed(enrollment), &keys, &mut Vec::new());
        let [mut loaded, ..] = Ledger::for_each_log(&keys);
        loaded.absorb_blocks(&keys, &ledger.end_entry(&keys, 1).unwrap().bytes, drop);
        assert_eq!(loaded.locate(account), ledger.locate(account));
        ledger.locate(account).unwrap()
    };
    let abandoned = enrolled_in((1, 3)).seal(&keys, &record);
    let opens = |term| enrolled_in(term).open(&keys, &abandoned).is_some();
    assert_eq!([(1, 3), (1, 2), (2, 1)].map(opens), [true, false, false]);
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

/// One lane keeps ten tries that the other logs have forgotten. When an entry had room for only fifteen, every box
/// stopped at the sixteenth.
#[test]
fn after_a_rollback_of_all_logs_but_one_an_account_may_have_more_tries_than_four_bits_can_number() {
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
    let block = abandoned.logs[kept].end_entry(&abandoned.keys, 1).unwrap();
    reopened.logs[kept].absorb_blocks(&abandoned.keys, &block.bytes, drop);
    let (account, home) = (reopened.account, reopened.account.home());
    (10..16).for_each(|number| reopened.guess(home, number));
    for (lane, number) in others().filter(|lane| *lane != home).zip(16..) {
        reopened.guess(lane, number);
    }
    assert_eq!(reopened.standing(), Ok(1));
    assert_eq!(reopened.logs[kept].held(account), Some(id(9)));
    reopened.tally(kept, 9);
    let tallied = reopened.home().guesses.tallied(account).map(|it| it.id);
    assert!(tallied.eq((10..19).chain([9]).map(id)));
    assert!((0..10).all(|it| reopened.logs[kept].guesses.is_charged(account, id(it))));
    assert!((0..LOGS).all(|lane| matches!(reopened.judge(lane, RIGHT), Ruling::Declined)));
}
