//! The two halves of a move between fleets, each on a box of its own.

use hushvault_protocol::GUESSES;
use hushvault_protocol::moving::Destination;

use super::*;
use crate::base::hardware::Position;
use crate::charter::budget::Budget;
use crate::keys::Lineage;
use crate::ledger::feed::Kind;
use crate::ledger::moves::{Move, Parking, Step};
use crate::requests::Moving;

const TO: Destination = Destination([7; _]);
const FROM: Lineage = Lineage([8; _]);

fn taking(step: Step) -> Operation {
    Operation::Move(Moving {
        step: Some(step),
        ..Moving::default()
    })
}

impl Bench {
    fn parking(&self, to: Destination) -> Step {
        let Operation::Enroll(Enrollment { record, .. }) = self.enrolling() else {
            unreachable!()
        };
        let (voucher, version) = ((FROM, to), 1);
        Step::Park(Parking { voucher, version }, record)
    }
}

/// For each write that could take a parked record's place: whether that record still arrives, and the first event.
fn intrusions(may_evict: bool) -> [(bool, Option<Kind>); 4] {
    let arrive = |record| {
        taking(Step::Arrive {
            record,
            from: FROM,
            guesses_left: GUESSES,
        })
    };
    std::array::from_fn(|number| {
        let mut bench = Bench::empty();
        bench.serve(taking(bench.parking(TO)));
        let mut intrusion = match number {
            0 => bench.enrolling(),
            1 => taking(bench.parking(Destination([1; _]))),
            2 => arrive(None),
            _ => taking(Step::Leave {
                to: TO,
                from: 0,
                enrollment: None,
            }),
        };
        match &mut intrusion {
            Operation::Enroll(it) => it.may_evict = may_evict,
            Operation::Move(it) => it.may_evict = may_evict,
            _ => unreachable!(),
        }
        bench.serve(intrusion);
        bench.serve(arrive(Some(TO)));
        let feed = bench.logs[HOME].ledger.events_after(Position::GENESIS);
        let first = feed.events.first().map(|(_, events)| events[0].kind);
        (bench.head().in_force() == Ok(1), first)
    })
}

#[test]
fn only_a_token_that_could_lock_the_account_evicts_a_parked_record_and_the_feed_shows_it() {
    assert_eq!(intrusions(false), [(true, Some(Kind::Enrolled)); 4]);
    assert_eq!(intrusions(true), [(false, Some(Kind::Erased)); 4]);
}

/// See journal/bugs/parked-copy-is-evicted.md.
#[test]
#[should_panic(expected = "known issue")]
fn a_move_that_was_cut_off_outlasts_an_enrollment_by_an_app_that_names_no_predecessor() {
    assert!(
        intrusions(true)[0].0,
        "known issue: the new fleet cannot tell whether the old one is gone"
    );
}

#[test]
fn a_voucher_counts_the_tries_that_lanes_judge_until_they_are_fenced() {
    let mut bench = Bench::enrolled();
    bench.hold(1, 1);
    let step = Step::Leave {
        to: TO,
        from: 1,
        enrollment: Some(TryId([9; _])),
    };
    let (account, order) = (account(), [0, 1, 2, 3, 4]);
    bench.commit_alone(
        HOME,
        Command::Move(Move {
            account,
            step,
            may_evict: false,
            order,
        }),
    );
    bench.hold(2, 2);
    let heard = bench.serve(Operation::Move(Moving::default()));
    assert!(matches!(heard, Decision::Left(TO, 8)));
}

#[test]
fn a_record_that_arrives_gets_exactly_the_guesses_of_its_voucher() {
    for guesses_left in 1..=GUESSES {
        let mut bench = Bench::empty();
        bench.serve(taking(bench.parking(TO)));
        bench.shed();
        bench.serve(taking(Step::Arrive {
            record: Some(TO),
            from: FROM,
            guesses_left,
        }));
        bench.shed();
        let is_free = |lane: &usize| bench.head().pardon(*lane, |_| Default::default()).is_ok();
        assert_eq!(
            (0..LOGS).filter(is_free).count(),
            LOGS.min(guesses_left.into())
        );
        for left in (0..guesses_left).rev() {
            assert!(matches!(bench.serve(trying(RIGHT)), Decision::Right { .. }));
            let heard = bench.serve(trying(left));
            assert!(
                matches!(heard, Decision::Answer(Answer::Wrong { guesses_left }) if guesses_left == left)
            );
        }
        assert!(matches!(
            bench.serve(trying(RIGHT)),
            Decision::Answer(Answer::Locked)
        ));
    }
}

#[test]
fn a_count_that_arrives_alone_is_charged_to_the_allowance_once() {
    let mut bench = Bench::empty();
    for _ in 0..2 {
        bench.serve(taking(Step::Arrive {
            record: None,
            from: FROM,
            guesses_left: 3,
        }));
    }
    let spent = bench.logs[HOME].ledger.standing.totals.spent;
    assert_eq!(
        [Budget::Allowance, Budget::Writes].map(|it| spent[it as usize]),
        [7, 1]
    );
    assert_eq!(bench.head().guesses_left(), 3);
}
