//! A box dies between a lane's ruling and the tally, or in a change. This one leads no log.

use super::*;
use crate::base::hardware::Position;
use crate::base::keyring::Epoch;
use crate::base::tuning::{LOOK_TICKS, ORPHAN_TICKS};
use crate::governance::amendment::CharterCommand;
use crate::governance::epochs::Rotation;
use crate::ledger::command::{Deletion, Rewrite, Successor};
use crate::ledger::feed::Kind;
use crate::ledger::lanes::LaneChange;
use crate::ledger::rulings::NoRecord;

/// A lane holds the tenth wrong try, and nobody has tallied it.
fn abandoned() -> Bench {
    let mut bench = Bench::enrolled();
    (1..10).for_each(|number| _ = bench.serve(trying(number)));
    bench.request(trying(10));
    bench.requests.dismiss(&mut bench.cx);
    bench.outcome();
    (0..LOGS).for_each(|log| _ = bench.commit(log));
    assert_eq!(bench.logs[HOME].ledger.standing(account()), Ok(1));
    bench
}

const ONE_LOOK: u64 = ORPHAN_TICKS + 2 * LOOK_TICKS;

impl Bench {
    fn is_erased_within(&mut self, ticks: u64) -> bool {
        self.look_back(ticks);
        self.commit(HOME);
        self.head().standing() == Err(NoRecord::Locked)
    }
}

#[test]
fn a_tenth_guess_erases_the_record_though_its_first_tallies_are_lost() {
    let mut bench = abandoned();
    for _ in 0..3 {
        bench.look_back(ONE_LOOK);
        bench.logs[HOME].proposer.forget();
    }
    assert!(bench.is_erased_within(ORPHAN_TICKS));
}

#[test]
fn a_box_that_has_just_started_finds_it_and_reads_its_head_from_the_disk() {
    let mut bench = abandoned();
    bench.look_back(ORPHAN_TICKS / 2);
    bench.forgetting = Forgetting::default();
    bench.shed();
    assert!(bench.is_erased_within(ONE_LOOK + LOOK_TICKS));
}

#[test]
fn a_try_whose_head_cannot_be_read_is_never_forgotten_and_holds_up_no_other() {
    let mut bench = Bench::enrolled();
    bench.hold(1, 1);
    bench.shed();
    let sound = std::mem::take(&mut bench.disk);
    let mut other = AccountHash::unused(2);
    other.0[0] = 1;
    bench.logs[2]
        .ledger
        .assume(Command::Delete(Deletion(other)), &bench.cx.keys);
    let fence = bench.logs[2].ledger.head_of(other).fence(Version::MAX - 1);
    bench.logs[1]
        .ledger
        .assume(Command::Fence(fence), &bench.cx.keys);
    bench.cx.seen = bench.logs.each_ref().map(|it| it.ledger.tip().through);
    for _ in 0..1000 {
        bench.look_back(1);
        bench.commit_everywhere_and_tick();
    }
    assert!((bench.logs[1].ledger.lanes.rows().map(|it| it.account)).eq([account()]));
    bench.disk = sound;
    bench.tidy_up();
    assert_eq!(bench.head().standing(), Ok(9));
}

#[test]
fn tries_that_are_on_the_count_or_of_a_closed_account_are_let_go() {
    let mut bench = abandoned();
    assert!(bench.is_erased_within(ONE_LOOK));
    bench.commit_alone(HOME, Command::Close(bench.head().closure().unwrap()));
    bench.tidy_up();
}

#[test]
fn a_change_that_was_left_undone_is_settled_before_its_fence_is_forgotten() {
    let mut bench = Bench::enrolled();
    bench.hold(2, 1);
    bench.commit_alone(HOME, Command::Change(bench.reset(1, 7)));
    bench.commit_alone(1, fence(2));
    bench.tidy_up();
    assert_eq!(
        (bench.head().in_force(), bench.head().guesses_left()),
        (Ok(2), 9)
    );
}

#[test]
fn an_account_has_just_ten_guesses_if_the_lanes_forget_after_each() {
    let mut bench = Bench::enrolled();
    for left in (0..10).rev() {
        let wrong = bench.serve(trying(left));
        assert!(
            matches!(wrong, Decision::Answer(Answer::Wrong { guesses_left }) if guesses_left == left)
        );
        // The lanes that were shut long ago need no new copy.
        bench.request(trying(RIGHT));
        assert_eq!(
            matches!(bench.commit(HOME), Some(Decision::Right { .. })),
            left > 0
        );
        bench.tidy_up();
        bench.outcome();
        bench.shed();
    }
    assert!(matches!(
        bench.serve(trying(RIGHT)),
        Decision::Answer(Answer::Locked)
    ));
}

#[test]
fn a_quiet_lane_drops_its_charges_in_the_end() {
    let mut bench = Bench::enrolled();
    bench.cx.tuning.refund_time = bench.cx.ticks(300);
    bench.serve(trying(1));
    assert!(bench.logs[HOME].ledger.is_charged(account(), TryId([1; _])));
    bench.tidy_up();
    assert_eq!(bench.logs[HOME].ledger.lanes_need_chain_after(), u64::MAX);
}

/// See `journal/bugs/rotation-waits-for-old-typos.md`.
#[test]
fn a_switch_leaves_a_typo_its_time_for_a_refund_however_many_there_are() {
    for others in [0, 50_000] {
        let mut bench = Bench::enrolled();
        bench.cx.tuning.refund_time = bench.cx.ticks(3000);
        bench.serve(trying(1));
        let (
            Replica {
                ledger, proposer, ..
            },
            epoch,
        ) = (&mut bench.logs[HOME], Epoch(1 << 32));
        for key in 0..others {
            ledger.lanes.learn(&LaneChange::Charge {
                generation: 0,
                key,
                stands: true,
            });
        }
        ledger.take_unwritten();
        let (after, step) = (ledger.in_force().decisions, Rotation::Switched(epoch));
        let switch = CharterCommand::Rotation { after, step };
        proposer.commit(&bench.cx, None, Command::Enact(switch.into()));
        bench.apply(HOME);
        assert!(bench.logs[HOME].lacks_a_key());
        bench.logs[HOME].ledger.switch_to(epoch);
        bench.tidy_up();
        let ledger = &bench.logs[HOME].ledger;
        assert!(ledger.is_charged(account(), TryId([1; _])));
    }
}

/// Each `Forget` that keeps a row gives it a new index, which once made the box drop what it had read for that row.
#[test]
fn a_row_is_dealt_with_though_it_is_kept_before_its_head_has_been_read() {
    let mut bench = Bench::enrolled();
    bench.cx.tuning.forget_after = Duration::ZERO;
    bench.hold(1, 1);
    bench.shed();
    bench.tidy_up();
    assert_eq!(bench.head().standing(), Ok(9));
}

#[test]
fn a_tallied_try_is_let_go_though_its_head_has_left_memory() {
    let mut bench = Bench::enrolled();
    bench.serve(trying(1));
    bench.commit_everywhere_and_tick();
    bench.shed();
    bench.tidy_up();
}

type FirstStep = fn(&Bench) -> Command;

/// Step 1 of each kind of write, and its event.
const WRITES: [(FirstStep, Kind); 4] = [
    (|bench| Command::Change(bench.reset(1, 7)), Kind::Changed),
    (|bench| rewrite(bench.reset(1, 7).successor), Kind::Changed),
    (
        |_| {
            rewrite(Successor::Nothing {
                enrollment: TryId([9; _]),
            })
        },
        Kind::Erased,
    ),
    (|_| Command::Delete(Deletion(account())), Kind::Deleted),
];

fn rewrite(successor: Successor) -> Command {
    let (proof, id) = (Proof::new([RIGHT; _]), (account(), 1, TryId([7; _])));
    let attempt = Attempt::new(&context(1).keys, id, &proof, &proof);
    Command::Rewrite(Box::new(Rewrite {
        attempt,
        from: 1,
        successor,
    }))
}

impl Bench {
    fn has_told(&self, after: Position, kind: Kind) -> usize {
        let events = self.logs[HOME].ledger.events_after(after).events;
        let all = events.iter().flat_map(|(_, it)| it);
        all.filter(|it| it.kind == kind).count()
    }

    /// As a box would propose it that knows nothing of any write.
    fn serves_the_first_record(&mut self) -> bool {
        self.logs.iter_mut().any(|lane| {
            let Operation::Recover(Recovering { attempt, .. }) = trying(RIGHT) else {
                unreachable!()
            };
            let ruling = lane.ledger.assume(Command::Attempt(attempt), &self.cx.keys);
            matches!(ruling, crate::ledger::rulings::Ruling::Right(_))
        })
    }
}

/// See `journal/bugs/erased-record-is-still-served.md`.
#[test]
fn a_write_whose_box_died_before_any_fence_is_finished_and_only_then_told() {
    for ((write, kind), restarts) in WRITES.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut bench = Bench::enrolled();
        bench.commit_alone(HOME, write(&bench));
        if restarts {
            bench.shed();
            bench.restart();
        }
        for _ in 0..4 * ONE_LOOK {
            if bench.has_told(Position::GENESIS, kind) == 0 {
                bench.look_back(1);
                bench.commit_everywhere_and_tick();
            }
        }
        assert_eq!(bench.has_told(Position::GENESIS, kind), 1);
        assert!(!bench.serves_the_first_record(), "{kind:?}");
    }
}

#[test]
fn a_write_that_format_5_has_told_of_ends_its_record_and_is_not_told_again() {
    for ((write, kind), format) in WRITES.into_iter().flat_map(|it| [(it, 5), (it, 6)]) {
        let mut bench = Bench::enrolled();
        bench.logs[HOME].ledger.assume_format(5);
        bench.commit_alone(HOME, write(&bench));
        assert!(bench.are_lanes_empty() && bench.has_told(Position::GENESIS, kind) == 1);
        bench.logs[HOME].ledger.assume_format(format);
        assert!(matches!(bench.serve(trying(RIGHT)), Decision::Answer(_)));
        bench.tidy_up();
        assert_eq!(bench.has_told(Position::GENESIS, kind), 1);
    }
}

/// See `journal/bugs/erased-record-is-still-served.md`.
#[test]
#[should_panic(expected = "known issue")]
fn in_format_5_no_lane_serves_a_record_whose_erasure_has_been_told() {
    let (mut bench, (erasure, kind)) = (Bench::enrolled(), WRITES[WRITES.len() - 2]);
    (bench.logs.iter_mut()).for_each(|it| it.ledger.assume_format(5));
    bench.commit_alone(HOME, erasure(&bench));
    assert_eq!(bench.has_told(Position::GENESIS, kind), 1);
    assert!(!bench.serves_the_first_record(), "known issue");
}

/// See `journal/bugs/feed-says-wrong-after-deleted.md`.
#[test]
#[should_panic(expected = "known issue")]
fn in_format_5_no_guess_shows_after_a_deletion() {
    let mut bench = Bench::enrolled();
    (bench.logs.iter_mut()).for_each(|it| it.ledger.assume_format(5));
    bench.commit_alone(HOME, Command::Delete(Deletion(account())));
    assert_eq!(bench.has_told(Position::GENESIS, Kind::Deleted), 1);
    let deleted = bench.logs[HOME].ledger.tip().through;
    bench.hold(HOME + 1, 1);
    bench.tidy_up();
    assert!(bench.has_told(deleted, Kind::Wrong) == 0, "known issue");
}

/// See `journal/bugs/feed-says-wrong-after-deleted.md`.
#[test]
fn no_guess_is_compared_with_a_record_whose_write_a_deletion_has_overtaken() {
    let mut bench = Bench::enrolled();
    bench.commit_alone(HOME, Command::Change(bench.reset(1, 5)));
    bench.commit_alone(HOME, Command::Delete(Deletion(account())));
    let Operation::Recover(Recovering { attempt, .. }) = trying_at(2, 1) else {
        unreachable!()
    };
    let (from, successor) = (2, bench.reset(2, 6).successor);
    bench.commit_alone(
        HOME,
        Command::Rewrite(Box::new(Rewrite {
            attempt,
            from,
            successor,
        })),
    );
    bench.tidy_up();
    assert_eq!(bench.has_told(Position::GENESIS, Kind::Wrong), 0);
}

#[test]
fn a_readers_barrier_waits_for_the_events_of_writes_that_may_have_been_answered() {
    let mut bench = Bench::enrolled();
    let mut other = account();
    other.0[0] = 1;
    let home = &mut bench.logs[HOME].ledger;
    home.assume(Command::Delete(Deletion(other)), &bench.cx.keys);
    bench.restart();
    let barrier = || Operation::Read(Read::Barrier);
    assert!(matches!(
        bench.serve(barrier()),
        Decision::Hint(Hint::GaveUp)
    ));
    bench.tidy_up();
    assert!(matches!(bench.serve(barrier()), Decision::Answer(_)));
}

/// See `journal/bugs/gap-beside-live-boxes.md`.
#[test]
fn events_outlast_a_restart_of_every_box() {
    let mut bench = Bench::enrolled();
    bench.serve(trying(1));
    bench.restart();
    bench.serve(trying(RIGHT));
    let feed = |bench: &Bench| bench.logs[HOME].ledger.events_after(Position::GENESIS);
    let before = feed(&bench).events;
    bench.restart();
    assert_eq!((feed(&bench).gap, feed(&bench).events), (None, before));
    for kind in [Kind::Enrolled, Kind::Wrong, Kind::Recovered] {
        assert_eq!(bench.has_told(Position::GENESIS, kind), 1);
    }
}
