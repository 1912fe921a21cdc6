//! The packed tables, against plain ones and against their budgets.

use std::collections::{BTreeMap, BTreeSet};

use hushvault_protocol::Version;

use super::*;
use crate::base::hardware::Position;
use crate::ledger::CLOSED;
use crate::ledger::guesses::{Edit, Guesses};
use crate::ledger::last_tallies::{GENERATION, LastTallies, TallyPositions};

/// What one log would know of one account, if it had tables of its own.
#[derive(Default)]
struct Plain {
    held: Option<TryId>,
    charged: BTreeSet<TryId>,
    fence: Version,
    tallied: Vec<(TryId, u8)>,
}

#[test]
fn each_log_finds_just_what_it_stored_whatever_the_others_do() {
    let (mut shared, mut plain) = (Guesses::for_each_log(), BTreeMap::<_, [Plain; LOGS]>::new());
    for step in 0..400_000 {
        let [low, high, log, kind, number, lane, ..] = account(step).0;
        // Only a few shards are used, so that their buckets split many times.
        let mut account = account(u64::from(u16::from_le_bytes([low, high]) % 5000));
        account.0[11] %= 3;
        let (log, id, lane) = (
            usize::from(log) % LOGS,
            id(u64::from(number) % 10),
            lane % LOGS as u8,
        );
        let (guesses, own) = (
            &mut shared[log],
            &mut plain.entry(account).or_default()[log],
        );
        match kind % 8 {
            0..3 => {
                guesses.write(account, Edit::Hold(id));
                own.held = Some(id);
                own.charged.insert(id);
            }
            3 => {
                guesses.write(account, Edit::Refund(id));
                own.charged.remove(&id);
            }
            4 if number < 32 => {
                guesses.write(account, Edit::Fence(CLOSED));
                *own = Plain {
                    fence: CLOSED,
                    ..Plain::default()
                };
            }
            4 => {
                own.fence = Version::from_le_bytes([number % 2, high / 2]);
                guesses.write(account, Edit::Fence(own.fence));
            }
            _ if log == account.home() && own.tallied.iter().all(|(tallied, _)| *tallied != id) => {
                guesses.write(account, Edit::Tally(WrongTry { id, lane }));
                own.tallied.push((id, lane));
            }
            _ => {}
        }
        // In turn, edits are flushed one by one as in a running box, and in their thousands as in loading.
        if step / 50_000 % 2 == 0 {
            continue;
        }
        shared.iter_mut().for_each(Guesses::flush);
        for (guesses, own) in shared.iter().zip(&plain[&account]) {
            assert_eq!(guesses.held_and_fence(account), (own.held, own.fence));
            assert_eq!(guesses.is_charged(account, id), own.charged.contains(&id));
            assert!(
                guesses
                    .tallied(account)
                    .map(|wrong| (wrong.id, wrong.lane))
                    .eq(own.tallied.iter().copied())
            );
        }
    }
}

#[test]
fn facts_that_no_rule_produced_do_not_crash_a_box() {
    let mut ledgers = Ledgers::new();
    for (number, log) in (0..300).zip((0..LOGS).cycle()) {
        let wrong = WrongTry {
            id: id(number),
            lane: number as u8,
        };
        ledgers.logs[log].learn(Fact::Refunded(ledgers.account, id(number + 1)));
        ledgers.logs[log].learn(Fact::Held(ledgers.account, wrong.id));
        ledgers.logs[log].learn(Fact::Wrong(ledgers.account, wrong));
        ledgers.logs[log].learn(Fact::Named(ledgers.account, wrong.lane));
        ledgers.logs[log].learn(Fact::HeldCopy(ledgers.account, id(number + 2)));
        ledgers.logs[log].learn(Fact::Fenced(ledgers.account, Version::MAX));
    }
}

fn bytes_for_each_account_with(wrong_tries: u64) -> usize {
    const ACCOUNTS: u64 = 100_000;
    let mut shared = Guesses::for_each_log();
    for number in 0..wrong_tries {
        let wrong = WrongTry {
            id: id(number),
            lane: number as u8 % LOGS as u8,
        };
        for account in (0..ACCOUNTS).map(account) {
            shared[usize::from(wrong.lane)].write(account, Edit::Hold(wrong.id));
            shared[account.home()].write(account, Edit::Tally(wrong));
        }
        shared.iter_mut().for_each(Guesses::flush);
    }
    shared[0].footprint().div_ceil(ACCOUNTS as usize)
}

/// What the allocator wastes comes on top. `docs/scale.md` has the figures for a whole process.
#[test]
fn a_first_wrong_guess_takes_27_bytes_and_a_locked_account_113() {
    assert_eq!([1, 10].map(bytes_for_each_account_with), [27, 113]);
}

#[test]
fn an_account_keeps_a_thousand_changes_among_its_neighbours() {
    let mut ledgers = Ledgers::new();
    let (busy, log) = (ledgers.account, &mut ledgers.logs[account(0).home()]);
    for number in 1..1000 {
        for account in [busy, account(number)] {
            log.accounts
                .edit_past(account, |past| past.done.push(id(number)));
        }
    }
    log.accounts.forget_past(account(7));
    let done = |account| log.accounts.past(account).map(|past| past.done);
    assert_eq!(done(busy), Some((1..1000).map(id).collect()));
    for number in 1..1000 {
        assert_eq!(
            done(account(number)),
            (number != 7).then(|| vec![id(number)])
        );
    }
}

#[test]
fn a_last_tally_is_never_placed_too_early_and_an_old_one_waits_for_no_recent_one() {
    let (mut tallies, count) = (LastTallies::default(), 3 * GENERATION as u64 + 100);
    let at = |index| Position { term: 1, index };
    let both = |index| TallyPositions {
        tallied: at(index),
        held: at(index / 2),
    };
    (1..=count).for_each(|index| tallies.record((account(index), 0), both(index)));
    for index in 1..=count {
        let allowed = at(index)..=at(index.max(count - GENERATION as u64));
        let TallyPositions { tallied, held } = tallies.at_or_after((account(index), 0));
        assert!(
            allowed.contains(&tallied) && held >= at(index / 2),
            "{index}"
        );
    }
    let again = account(count - GENERATION as u64);
    tallies.record((again, 1), both(count + 1));
    assert_eq!(tallies.at_or_after((again, 1)), both(count + 1));
    tallies.forget_through(at(count + 9));
    assert_eq!(tallies.at_or_after((again, 2)).tallied, at(count + 9));
}
