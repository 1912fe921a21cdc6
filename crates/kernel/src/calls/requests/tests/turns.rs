//! Several phones call one box at once, for one account.

use std::collections::{BTreeMap, BTreeSet};

use super::rollback::milestone;
use super::*;
use crate::base::tuning::{MAX_VERSIONS_BEHIND, PLACE_TICKS, REST_TICKS, TURN_TICKS};
use crate::ledger::command::{Deletion, Place, Successor, Wait, Write};
use crate::ledger::rulings::Known;

#[derive(Debug, PartialEq)]
enum Heard {
    Changed,
    Key,
    Wrong,
    Again,
    /// A ticket for this version, to an `open` that has waited for it.
    Waited(Version),
    /// For this version, and whether it comes with the turn.
    Ticket(Version, bool),
}
use Heard::*;

/// Each phone has a number, which is also the id of its try or reset.
struct Phones {
    bench: Bench,
    calls: BTreeMap<RequestId, (u8, Receipt)>,
    heard: BTreeMap<u8, Heard>,
    waited: BTreeSet<(u8, Version)>,
    /// The tickets that no plain `open` has got.
    given: BTreeSet<(u8, Version)>,
}

impl Phones {
    fn new() -> Self {
        Self {
            bench: Bench::enrolled(),
            calls: BTreeMap::new(),
            heard: BTreeMap::new(),
            waited: BTreeSet::new(),
            given: BTreeSet::new(),
        }
    }

    fn send(&mut self, phone: u8, goes_first: bool, operation: Operation) {
        let Bench {
            cx,
            logs,
            disk,
            requests,
            last_id,
            ..
        } = &mut self.bench;
        let has_waited = matches!(&operation, Operation::Reset(it) if self.waited.contains(&(phone, it.of.version)));
        let (mut request, receipt) = Request::new(
            logs[HOME].ledger.read(disk, account(), operation.write()),
            operation,
        );
        request.has_waited = has_waited;
        (request.goes_first, *last_id) = (goes_first, *last_id + 1);
        self.calls.insert(*last_id, (phone, receipt));
        requests.request(cx, logs, *last_id, request);
    }

    /// Phone 0 has a wrong password.
    fn a_try(&self, phone: u8, version: Version, writes: bool) -> Operation {
        let (expected, presented) = (Proof::new([1; _]), Proof::new([phone.min(1); _]));
        let id = (account(), version, TryId([phone; _]));
        Operation::of_a_try(
            Attempt::new(&self.bench.cx.keys, id, &expected, &presented),
            writes.then(|| self.bench.reset(version, phone).successor),
            Vec::new(),
        )
    }

    fn change(&mut self, phone: u8, version: Version, has_turn: bool) {
        self.send(phone, has_turn, self.a_try(phone, version, true));
    }

    fn recover(&mut self, phone: u8, version: Version, has_lost: bool) {
        self.send(phone, has_lost, self.a_try(phone, version, false));
    }

    fn reset(&mut self, phone: u8, version: Version, key: u8) {
        let resetting = Resetting {
            of: milestone(version),
            id: TryId([phone; _]),
            change: Some(self.bench.reset(version, phone)),
            key: Some(TryId([key; _])),
            earliest: version + Version::from(!self.given.contains(&(phone, version))),
        };
        self.send(phone, false, Operation::Reset(resetting));
    }

    /// Every log commits once in each tick. Gives what the phones have heard, by their numbers.
    fn run(&mut self, ticks: u64) -> Vec<(u8, Heard)> {
        (0..ticks).for_each(|_| self.bench.commit_everywhere_and_tick());
        for effect in self.bench.cx.host.take_effects() {
            if let Effect::Outcome(id, outcome) = effect {
                let (phone, receipt) = self.calls.remove(&id).unwrap();
                let heard = match receipt.redeem(outcome) {
                    Decision::Answer(Answer::Changed) => Changed,
                    Decision::Answer(Answer::Wrong { .. }) => Wrong,
                    Decision::Answer(Answer::Again) => Again,
                    Decision::Right { .. } => Key,
                    Decision::Settled(at) => {
                        self.waited.insert((phone, at.version));
                        Waited(at.version)
                    }
                    Decision::Next { at, has_turn } => Ticket(at.version, has_turn),
                    _ => panic!("phone {phone} heard something else"),
                };
                if let Waited(version) | Ticket(version, _) = heard {
                    self.given.insert((phone, version));
                }
                self.heard.insert(phone, heard);
            }
        }
        std::mem::take(&mut self.heard).into_iter().collect()
    }

    fn records_written(&self) -> u64 {
        let totals = self.bench.logs[HOME].ledger.standing.totals;
        totals.spent[crate::governance::budget::Budget::Writes as usize]
    }

    fn is_done(&self, phone: u8) -> bool {
        let home = &self.bench.logs[HOME].ledger;
        home.comparable(account(), TryId([phone; _])) == Err(Known::Changed)
    }
}

/// Time enough for one write.
const ROUND: u64 = 8;

#[test]
fn a_new_key_outlasts_four_rivals() {
    let mut phones = Phones::new();
    (1..=5).for_each(|phone| phones.change(phone, 1, false));
    for (winner, version) in (1..=4).zip(2..) {
        let next = winner + 1;
        assert_eq!(
            phones.run(ROUND),
            [(winner, Changed), (next, Ticket(version, true))]
        );
        // A quicker phone comes with a ticket of its own, and goes to the back.
        phones.change(10 + winner, version, false);
        assert_eq!(phones.run(ROUND), []);
        phones.change(next, version, true);
    }
    assert_eq!(phones.run(ROUND), [(5, Changed), (11, Ticket(6, true))]);
}

#[test]
fn a_turn_that_nobody_takes_lapses_for_all_at_once_and_its_write_never_happens() {
    let mut phones = Phones::new();
    (1..=4).for_each(|phone| phones.change(phone, 1, false));
    assert_eq!(phones.run(ROUND), [(1, Changed), (2, Ticket(2, true))]);
    phones.change(5, 2, false);
    assert_eq!(phones.run(TURN_TICKS - ROUND), []);
    let heard = phones.run(2 * ROUND);
    assert_eq!(
        heard,
        [(3, Ticket(2, false)), (4, Ticket(2, false)), (5, Changed)]
    );

    // Those phones are gone too, and lose their places.
    phones.run(PLACE_TICKS);
    phones.change(6, 3, false);
    assert_eq!(phones.run(ROUND), [(6, Changed)]);
    assert!(!(2..=4).any(|phone| phones.is_done(phone)));
}

#[test]
fn a_late_copy_of_a_finish_that_has_had_its_turn_gets_a_ticket_but_no_second_turn() {
    let mut phones = Phones::new();
    (1..=3).for_each(|phone| phones.change(phone, 1, false));
    assert_eq!(phones.run(ROUND), [(1, Changed), (2, Ticket(2, true))]);
    // Phone 2 takes its turn under another id.
    phones.change(12, 2, true);
    assert_eq!(phones.run(ROUND), [(3, Ticket(3, true)), (12, Changed)]);
    phones.change(2, 1, false);
    phones.change(4, 3, false);
    assert_eq!(phones.run(ROUND), [(2, Ticket(3, false))]);
    phones.change(3, 3, true);
    assert_eq!(phones.run(ROUND), [(3, Changed), (4, Ticket(4, true))]);
}

#[test]
fn a_wrong_write_that_can_still_be_compared_does_not_wait_for_its_turn() {
    let mut phones = Phones::new();
    (1..=2).for_each(|phone| phones.change(phone, 1, false));
    assert_eq!(phones.run(ROUND), [(1, Changed), (2, Ticket(2, true))]);
    phones.change(0, 2, false);
    assert_eq!(phones.run(ROUND), [(0, Wrong)]);
}

#[test]
fn a_write_that_comes_after_the_fence_waits_and_a_wrong_one_ends_its_turn() {
    let mut phones = Phones::new();
    phones.reset(1, 1, 7);
    assert_eq!(phones.run(2), [(1, Changed)]);
    phones.change(0, 1, false);
    phones.change(2, 1, false);
    assert_eq!(phones.run(ROUND), [(0, Ticket(2, true))]);
    assert_eq!(phones.bench.head().guesses_left(), 10);
    phones.change(0, 2, true);
    assert_eq!(phones.run(ROUND), [(0, Wrong), (2, Ticket(2, false))]);
}

#[test]
fn a_write_that_is_being_compared_is_not_overtaken_by_one_that_comes_after_the_fence() {
    let mut phones = Phones::new();
    phones.change(1, 1, false);
    phones.bench.apply(HOME);
    phones.change(2, 1, false);
    phones.bench.apply(HOME + 1);
    phones.change(3, 1, false);
    assert_eq!(phones.run(ROUND), [(1, Changed), (2, Ticket(2, true))]);
}

#[test]
fn a_finish_that_is_replayed_long_after_holds_up_nobody() {
    let mut phones = Phones::new();
    let latest = MAX_VERSIONS_BEHIND + 2;
    for version in 1..latest {
        phones.change(version as u8, version, false);
        assert_eq!(phones.run(ROUND), [(version as u8, Changed)]);
    }
    phones.change(100, 1, true);
    phones.reset(101, 1, 7);
    assert_eq!(phones.run(ROUND), [(100, Again), (101, Again)]);
    phones.change(102, latest, false);
    assert_eq!(phones.run(ROUND), [(102, Changed)]);
}

#[test]
fn writes_rest_for_a_recovery_that_loses_twice_but_only_so_long() {
    let mut phones = Phones::new();
    phones.change(1, 1, false);
    assert_eq!(phones.run(2), [(1, Changed)]);
    phones.recover(2, 1, false);
    phones.recover(3, 1, true);
    assert_eq!(phones.run(4), [(2, Again), (3, Ticket(2, false))]);
    phones.reset(4, 2, 7);
    assert_eq!(phones.run(REST_TICKS - ROUND), []);
    phones.recover(3, 2, true);
    assert_eq!(phones.run(1), [(3, Key)]);
    // Copies of the one that lost get one more rest at most.
    for _ in 0..REST_TICKS + ROUND {
        phones.recover(3, 1, true);
        phones.run(1);
    }
    assert!(phones.is_done(4));
}

/// See `journal/bugs/losing-to-one-steady-writer.md`, as for the next.
#[test]
fn a_write_that_loses_its_turn_to_one_on_its_way_has_the_next_however_far_its_box_is() {
    let mut phones = Phones::new();
    (1..=2).for_each(|phone| phones.change(phone, 1, false));
    assert_eq!(phones.run(ROUND), [(1, Changed), (2, Ticket(2, true))]);
    let rival = Command::Change(phones.bench.reset(2, 3));
    phones.bench.propose(HOME, rival);
    phones.change(2, 2, true);
    // Its box hears of the loss only after the rival's write is settled.
    phones.bench.requests = Requests::default();
    phones.send(3, false, Operation::Read(Read::Recall(TryId([3; _]))));
    assert_eq!(phones.run(ROUND), [(3, Changed)]);
    phones.change(4, 3, false);
    assert_eq!(phones.run(ROUND), []);
    phones.change(2, 2, true);
    assert_eq!(phones.run(ROUND), [(2, Ticket(3, true))]);
}

#[test]
fn a_rest_that_was_too_short_for_a_recovery_is_followed_by_a_longer_one() {
    let mut phones = Phones::new();
    phones.change(1, 1, false);
    phones.run(ROUND);
    let mut version = 1;
    for writer in [11, 12] {
        phones.recover(2, version, true);
        version += 1;
        assert_eq!(phones.run(1), [(2, Ticket(version, false))]);
        phones.change(writer, version, false);
        phones.run(REST_TICKS * 3 / 2);
    }
    phones.recover(2, version, true);
    assert_eq!(phones.run(ROUND), [(2, Key), (12, Changed)]);
}

#[test]
fn resets_rest_at_a_recoverys_first_loss() {
    let mut phones = Phones::new();
    phones.reset(1, 1, 7);
    assert_eq!(phones.run(2), [(1, Changed)]);
    phones.recover(2, 1, false);
    assert_eq!(phones.run(4), [(2, Again)]);
    phones.reset(3, 2, 7);
    assert_eq!(phones.run(2 * REST_TICKS - ROUND), []);
    assert_eq!(phones.run(2 * ROUND), [(3, Changed)]);
}

#[test]
fn a_rest_ends_when_all_its_recoveries_have_their_verdicts_and_their_copies_get_no_other() {
    let mut phones = Phones::new();
    phones.reset(1, 1, 7);
    phones.run(ROUND);
    phones.recover(0, 1, false);
    phones.recover(2, 1, false);
    assert_eq!(phones.run(1), [(0, Again), (2, Again)]);
    phones.reset(3, 2, 7);
    phones.recover(0, 2, true);
    assert_eq!(phones.run(ROUND), [(0, Wrong)]);
    phones.recover(2, 2, true);
    assert_eq!(phones.run(ROUND), [(2, Key), (3, Changed)]);
    phones.recover(2, 2, true);
    phones.run(1);
    phones.reset(4, 3, 7);
    assert_eq!(phones.run(ROUND), [(4, Changed)]);
}

/// See journal/bugs/a-lagging-box-upsets-a-rest.md.
#[test]
fn a_copy_of_a_recovery_at_a_box_that_lags_does_not_end_its_rest() {
    let mut phones = Phones::new();
    for phone in 1..=3 {
        phones.change(phone, phone.into(), false);
        assert_eq!(phones.run(ROUND), [(phone, Changed)]);
    }
    phones.recover(5, 3, true);
    assert_eq!(phones.run(1), [(5, Ticket(4, false))]);
    let late = Wait::Rest(TryId([5; _]));
    phones
        .bench
        .commit_alone(HOME, Command::Wait((account(), late)));
    phones.reset(4, 4, 7);
    assert_eq!(phones.run(REST_TICKS - ROUND), []);
}

/// See journal/bugs/abandoned-places-jam-the-line.md.
#[test]
fn places_that_are_left_behind_when_a_turn_lapses_get_no_turns() {
    let mut phones = Phones::new();
    (1..=5).for_each(|phone| phones.change(phone, 1, false));
    phones.run(TURN_TICKS + ROUND);
    // Phone 2 has gone, and phones 3 and 4 go on under other ids. Phone 5 has kept its place ahead of those.
    for phone in [13, 14, 5] {
        phones.change(phone, 2, false);
    }
    assert_eq!(phones.run(ROUND), [(5, Ticket(3, true)), (13, Changed)]);
    phones.change(5, 3, true);
    assert_eq!(phones.run(ROUND), [(5, Changed), (14, Ticket(4, true))]);
}

/// It may be a replay, and every write in line would wait for every rest.
#[test]
fn changes_in_line_do_not_rest_at_a_recoverys_first_loss() {
    let mut phones = Phones::new();
    phones.reset(1, 1, 7);
    phones.change(2, 1, false);
    assert_eq!(phones.run(2), [(1, Changed), (2, Ticket(2, true))]);
    phones.recover(3, 1, false);
    assert_eq!(phones.run(ROUND), [(3, Again)]);
    phones.change(2, 2, true);
    assert_eq!(phones.run(ROUND), [(2, Changed)]);
}

/// See `journal/bugs/a-reset-among-rivals-timed-out.md`.
#[test]
fn resets_that_lose_a_race_end_with_the_winner_and_write_nothing() {
    let mut phones = Phones::new();
    (1..=3).for_each(|phone| phones.reset(phone, 1, 7));
    let first = (0..ROUND).map(|_| phones.run(1)).find(|it| !it.is_empty());
    assert_eq!(first.unwrap(), [(1, Ticket(2, false))]);
    phones.reset(1, 2, 7);
    assert_eq!(phones.run(2), [1, 2, 3].map(|phone| (phone, Changed)));
    assert_eq!(phones.records_written(), 2);
    // They have left no turn behind them.
    phones.change(4, 2, false);
    assert_eq!(phones.run(ROUND), [(4, Changed)]);
}

#[test]
fn a_reset_that_has_lost_waits_for_the_winners_word_while_writes_rest() {
    let mut phones = Phones::new();
    (1..=2).for_each(|phone| phones.reset(phone, 1, 7));
    phones.run(1);
    phones.recover(3, 1, false);
    let heard = phones.run(REST_TICKS);
    assert_eq!(heard, [(1, Ticket(2, false)), (3, Again)]);
    phones.reset(1, 2, 7);
    assert_eq!(phones.run(2), [(1, Changed), (2, Changed)]);
    assert_eq!(phones.records_written(), 2);
}

#[test]
fn a_slow_winner_is_not_asked_for_its_word_by_a_reset_that_came_long_after_it() {
    let mut phones = Phones::new();
    phones.reset(1, 1, 7);
    phones.bench.apply(HOME);
    // No fence commits until its box has given up.
    while phones.bench.tick().is_none() {}
    phones.reset(2, 1, 7);
    phones.reset(1, 1, 7);
    assert_eq!(phones.run(ROUND), [(1, Changed), (2, Ticket(2, false))]);
}

#[test]
fn a_reset_does_not_wait_for_a_winner_that_may_have_had_its_answer() {
    for commits in 1..ROUND {
        let mut phones = Phones::new();
        phones.reset(1, 1, 7);
        phones.run(commits);
        phones.reset(2, 1, 7);
        assert!(phones.run(ROUND).contains(&(2, Ticket(2, false))));
    }
}

#[test]
fn resets_that_wait_count_as_just_before_one_whose_phone_is_still_there_afterwards() {
    let mut phones = Phones::new();
    (1..=3).for_each(|phone| phones.reset(phone, 1, 7));
    phones.run(1);
    phones.send(4, false, Operation::Read(Read::LocateForReset));
    let tickets = [1, 2, 3].map(|phone| (phone, Ticket(2, false)));
    let heard = phones.run(ROUND);
    assert!(heard[..3] == tickets && heard[3..] == [(4, Waited(2))]);
    // They race again. Phone 5 has begun since, and phone 6 names another key.
    (2..=5).for_each(|phone| phones.reset(phone, 2, 7));
    phones.reset(6, 2, 8);
    phones.reset(1, 2, 7);
    assert_eq!(phones.run(1), [(1, Changed), (3, Changed), (4, Changed)]);
    assert_eq!(
        phones.run(ROUND),
        [(2, Ticket(3, false)), (6, Ticket(3, false))]
    );
    assert_eq!(phones.records_written(), 3);
}

/// A recall has told the repeat that version 2 came without it, and phone 3's call may have ended since.
#[test]
fn a_reset_that_is_repeated_does_not_count_as_before_one_that_came_before_the_repeat() {
    let mut phones = Phones::new();
    (1..=2).for_each(|phone| phones.reset(phone, 1, 7));
    let tickets = [1, 2].map(|phone| (phone, Ticket(2, false)));
    assert_eq!(phones.run(ROUND), tickets);
    phones.reset(1, 2, 7);
    assert_eq!(phones.run(ROUND), [(1, Changed)]);

    // Phone 2 never got that ticket, and opens one for its repeat.
    phones.given.clear();
    phones.reset(3, 2, 7);
    phones.reset(2, 2, 7);
    let tickets = [2, 3].map(|phone| (phone, Ticket(3, false)));
    assert_eq!(phones.run(ROUND), tickets);
    phones.reset(2, 3, 7);
    phones.run(ROUND);
    assert!(phones.is_done(2));
}

/// Its credentials were renewed with another pepper, or its ticket showed a dearer cost.
#[test]
fn a_reset_in_line_is_judged_by_the_key_that_its_latest_finish_names() {
    let mut phones = Phones::new();
    phones.reset(1, 1, 7);
    phones.reset(2, 1, 7);
    phones.run(ROUND);
    phones.reset(1, 2, 7);
    assert_eq!(phones.run(ROUND), [(1, Changed)]);
    phones.reset(3, 2, 7);
    phones.reset(2, 2, 8);
    assert!(!phones.run(2 * ROUND).contains(&(2, Changed)));
}

#[test]
fn a_reset_that_was_overwritten_gets_no_turn_once_one_of_another_cost_has_won() {
    let mut phones = Phones::new();
    (1..=2).for_each(|phone| phones.reset(phone, 1, 7));
    phones.run(ROUND);
    phones.reset(1, 2, 7);
    assert_eq!(phones.run(ROUND), [(1, Changed)]);
    // Phone 2 is gone. Its turn lapses, and it stays in line.
    phones.run(TURN_TICKS);
    (3..=4).for_each(|phone| phones.reset(phone, 2, 8));
    phones.run(ROUND);
    phones.reset(3, 3, 8);
    assert_eq!(phones.run(ROUND), [(3, Changed)]);
    for phone in 5..=6 {
        phones.reset(phone, Version::from(phone) - 2, 8);
        assert_eq!(phones.run(ROUND), [(phone, Changed)]);
    }
}

/// A repeat whose `open` hears `no_account` sends its first call's `finish` again.
#[test]
fn a_reset_that_is_repeated_after_an_erasure_does_not_count_as_before_one_that_was_erased() {
    let mut phones = Phones::new();
    phones.reset(1, 1, 7);
    phones.run(1);
    phones.send(2, false, Operation::Read(Read::LocateForReset));
    assert_eq!(phones.run(ROUND), [(1, Ticket(2, false)), (2, Waited(2))]);
    // Phone 2's `finish` is lost, and its call ends.
    phones.reset(1, 2, 7);
    assert_eq!(phones.run(ROUND), [(1, Changed)]);
    let Operation::Write(mut erasure) = phones.a_try(3, 2, true) else {
        unreachable!()
    };
    let enrollment = TryId([9; _]);
    erasure.successor = Successor::Nothing { enrollment };
    phones.send(3, false, Operation::Write(erasure));
    assert_eq!(phones.run(ROUND), [(3, Changed)]);

    // Another device enrolls just before that `finish` comes.
    let Operation::Enroll(mut other) = phones.bench.enrolling() else {
        unreachable!()
    };
    (other.version, other.id) = (3, TryId([77; _]));
    phones.bench.commit_alone(HOME, Command::Enroll(other));
    let version = phones.bench.head().in_force().unwrap();
    phones.reset(2, 2, 7);
    assert_eq!(phones.run(ROUND), [(2, Ticket(version, false))]);
}

#[test]
fn a_reset_is_asked_for_one_more_finish_only_if_a_call_has_waited_for_it() {
    let mut phones = Phones::new();
    phones.reset(1, 1, 7);
    assert_eq!(phones.run(ROUND), [(1, Changed)]);
    phones.reset(2, 2, 7);
    phones.run(1);
    phones.send(3, false, Operation::Read(Read::LocateForReset));
    assert_eq!(phones.run(ROUND), [(2, Ticket(3, false)), (3, Waited(3))]);
}

#[test]
fn resets_that_keep_coming_leave_a_change_its_turn() {
    let mut phones = Phones::new();
    phones.reset(1, 1, 7);
    phones.run(1);
    phones.change(2, 1, false);
    phones.reset(3, 1, 7);
    assert_eq!(
        phones.run(ROUND),
        [(1, Ticket(2, false)), (2, Ticket(2, true))]
    );
    phones.reset(4, 2, 7);
    phones.reset(1, 2, 7);
    assert_eq!(phones.run(ROUND), [(1, Changed), (3, Changed)]);
    phones.change(2, 2, true);
    assert_eq!(phones.run(ROUND), [(2, Changed), (4, Ticket(3, false))]);
}

#[test]
fn a_reset_in_doubt_does_not_outlast_one_that_took_effect_after_its_phone_had_left() {
    let mut phones = Phones::new();
    // A gateway holds back both resets. The first's phone gives up, and the old password still works after that.
    phones.recover(3, 1, false);
    assert_eq!(phones.run(1), [(3, Key)]);
    phones.reset(1, 1, 7);
    phones.reset(2, 1, 7);
    phones.run(ROUND);
    assert!(phones.is_done(1));
    // A copy of its `finish` does not show that its phone is there, whether this box gets it or one that lags.
    let copy = Place {
        saw: 2,
        write: Write {
            id: TryId([1; _]),
            version: 1,
            key: Some(TryId([7; _])),
            earliest: 2,
        },
        had_turn: false,
        has_waited: false,
    };
    (phones.bench).commit_alone(HOME, Command::Wait((account(), Wait::Place(copy))));
    phones.reset(1, 1, 7);
    phones.reset(2, 1, 7);
    assert_eq!(
        phones.run(TURN_TICKS),
        [(1, Ticket(2, false)), (2, Ticket(2, false))]
    );
    phones.reset(2, 2, 7);
    assert_eq!(phones.run(ROUND), [(2, Changed)]);
    assert_eq!(phones.records_written(), 3);
}

/// Each tick here is one commit at home.
fn commits_for(rivals: u8) -> u64 {
    let (mut phones, mut changed, mut commits) = (Phones::new(), 0, 0);
    (1..=rivals).for_each(|phone| phones.change(phone, 1, false));
    while changed < rivals {
        commits += 1;
        assert!(commits < 3 * ROUND);
        for (phone, heard) in phones.run(1) {
            match heard {
                Ticket(version, has_turn) => phones.change(phone, version, has_turn),
                heard => changed += u8::from(heard == Changed),
            }
        }
    }
    commits
}

#[test]
fn a_write_that_waits_behind_a_deletion_hears_of_that_and_gets_no_turn() {
    let mut bench = Bench::enrolled();
    bench.hear(HOME, Command::Change(bench.reset(1, 1)));
    bench.request(bench.writing(1, RIGHT));
    bench.apply(HOME);
    bench.hear(HOME, Command::Delete(Deletion(account())));
    let outcome = (0..4 * LOGS).find_map(|log| bench.commit(log % LOGS));
    assert!(matches!(outcome, Some(Decision::Answer(Answer::Locked))));
}

#[test]
fn three_rival_changes_end_within_ten_commits() {
    assert!(commits_for(3) <= 10);
}

/// See journal/bugs/rivals-outwait-their-deadline.md.
#[test]
fn four_rival_changes_end_within_ten_commits() {
    assert!(
        commits_for(4) <= 10,
        "at a second for a commit, the last one outwaits its phone"
    );
}

/// See journal/bugs/recoveries-lose-to-resets.md.
#[test]
fn a_recovery_that_takes_a_second_to_use_its_rest_gets_the_key() {
    let mut phones = Phones::new();
    phones.reset(1, 1, 7);
    assert_eq!(phones.run(2), [(1, Changed)]);
    phones.recover(2, 1, false);
    assert_eq!(phones.run(4), [(2, Again)]);
    phones.reset(3, 2, 7);
    phones.run(REST_TICKS * 5 / 4);
    phones.recover(2, 2, true);
    assert!(phones.run(ROUND).contains(&(2, Key)));
}

/// See `journal/bugs/a-reset-among-rivals-timed-out.md`.
#[test]
#[should_panic(expected = "known issue")]
fn six_rival_changes_end_within_ten_commits() {
    assert!(commits_for(6) <= 10, "known issue");
}
