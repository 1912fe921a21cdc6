//! The two halves of a move between fleets, each on a box of its own.

use hushvault_protocol::GUESSES;
use hushvault_protocol::moving::Destination;

use super::*;
use crate::charter::budget::Budget;
use crate::keys::Lineage;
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
        let Operation::Enroll(Enrollment { record, .. }) = bench.enrolling() else {
            unreachable!()
        };
        bench.serve(taking(Step::Park(
            Parking {
                voucher: (FROM, TO),
                version: 1,
            },
            record,
        )));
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
