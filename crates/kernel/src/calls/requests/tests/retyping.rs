//! One typo from one anchor, in lanes that have yet to hear of each other's try. See `journal/one-anchor.md`.

use super::*;
use crate::base::encode;
use crate::base::tuning::MAX_BATCH_BYTES;
use crate::governance::budget::Budget;
use crate::governance::formats::{AFTER_0_2_0, AFTER_0_3_0};
use crate::ledger::command::{Forget, Rewrite, Successor};
use crate::ledger::record::Sealed;
use crate::ledger::rule::Forerunner;

fn attempt(number: u8, typo: u8) -> Attempt {
    let keys = &context(1).keys;
    let of = (account(), 1, TryId([number; _]));
    let mut attempt = Attempt::new(keys, of, &Proof::new([RIGHT; _]), &Proof::new([number; _]));
    attempt.anchor(Some(Proof::new([typo; _])));
    attempt
}

fn typing(number: u8, typo: u8) -> Operation {
    Operation::of_a_try(attempt(number, typo), None, Vec::new())
}

impl Bench {
    fn with_tags_after(typos: u8) -> Self {
        let mut bench = Self::enrolled();
        (bench.logs.iter_mut()).for_each(|it| it.ledger.assume_format(AFTER_0_3_0));
        (0..typos).for_each(|number| drop(bench.serve(typing(number, number))));
        bench.tidy_up();
        bench
    }

    /// Each open lane compares one try of the same typo, and its box dies. Gives the tries' numbers.
    fn hold_one_typo_everywhere(&mut self) -> Vec<u8> {
        let head = self.head();
        let open = (0..LOGS as u8).filter(|lane| !head.tallies.names(*lane));
        let hold = |lane: u8| {
            self.commit_alone(lane.into(), Command::Attempt(attempt(50 + lane, 50)));
            50 + lane
        };
        open.map(hold).collect()
    }

    fn allowance_spent(&self) -> u64 {
        let spent = |log: &Replica| log.ledger.standing.totals.spent[Budget::Allowance as usize];
        self.logs.iter().map(spent).sum()
    }

    fn says(&mut self, operation: Operation) -> String {
        match self.serve(operation) {
            Decision::Answer(answer) => format!("{answer:?}"),
            Decision::Right { guesses_left, .. } => format!("Right {guesses_left}"),
            _ => "no answer".into(),
        }
    }
}

#[test]
fn a_typo_that_every_lane_holds_at_once_is_one_guess_and_leaves_all_the_others() {
    for (typos, is_orphaned) in (0..9).flat_map(|it| [(it, false), (it, true)]) {
        let mut bench = Bench::with_tags_after(typos);
        let (numbers, left) = (bench.hold_one_typo_everywhere(), 9 - typos);
        if is_orphaned {
            bench.tidy_up();
        }
        let mut answers = Vec::from_iter(numbers.iter().map(|it| bench.says(typing(*it, 50))));
        answers.sort();
        assert_eq!(
            answers.pop(),
            Some(format!("Wrong {{ guesses_left: {left} }}"))
        );
        let repeated = format!("Repeated {{ guesses_left: {left} }}");
        assert!(answers.iter().all(|it| *it == repeated), "{answers:?}");
        for left in (0..left).rev() {
            assert_eq!(bench.says(trying(RIGHT)), format!("Right {}", left + 1));
            let answer = bench.says(typing(20 + left, 20 + left));
            assert_eq!(answer, format!("Wrong {{ guesses_left: {left} }}"));
        }
        assert_eq!(bench.says(trying(RIGHT)), "Locked");
        bench.tidy_up();
    }
}

/// See `journal/bugs/charged-five-times.md`. Each hold is forgotten, or else replaced by the next typo or by a copy.
#[test]
fn a_typo_that_every_lane_holds_at_once_stays_charged_to_the_allowance_once() {
    for (typos, later) in (0..9).flat_map(|it| [(it, 0), (it, 10 - it - 1)]) {
        let mut bench = Bench::with_tags_after(typos);
        let first = bench.hold_one_typo_everywhere()[0];
        bench.serve(typing(first, 50));
        (0..later).for_each(|number| drop(bench.serve(typing(20 + number, 20 + number))));
        bench.tidy_up();
        let guesses = typos + 1 + later;
        assert_eq!(bench.head().guesses_left(), 10 - guesses);
        assert_eq!(
            bench.allowance_spent(),
            u64::from(guesses),
            "{typos} and {later}"
        );
    }
}

#[test]
fn a_repeats_refund_that_commits_again_takes_no_charge_of_a_guess() {
    let mut bench = Bench::with_tags_after(0);
    let numbers = bench.hold_one_typo_everywhere();
    bench.serve(typing(numbers[0], 50));
    let head = bench.head();
    let refund_in = |bench: &Bench, lane: usize| bench.logs[lane].ledger.refund_of_a_repeat(&head);
    let lane = (0..LOGS)
        .rfind(|it| refund_in(&bench, *it).is_some())
        .unwrap();
    let [refund, again] = [(); 2].map(|()| refund_in(&bench, lane).unwrap());
    bench.commit_alone(lane, refund);
    let mut other = attempt(numbers[lane], 51);
    let views = bench
        .logs
        .each_ref()
        .map(|it| it.ledger.lane_view(account()));
    other.pardon = head.pardon(lane, |it| views[it]).unwrap();
    bench.commit_alone(lane, Command::Attempt(other));
    bench.commit_alone(lane, again);
    bench.tidy_up();
    assert_eq!(
        (bench.head().guesses_left(), bench.allowance_spent()),
        (8, 2)
    );
}

#[test]
fn a_hold_keeps_its_tag_when_its_lane_forgets_the_others_or_is_restated() {
    let mut bench = Bench::with_tags_after(0);
    bench.hold_one_typo_everywhere();
    for lane in 0..LOGS {
        let ledger = &bench.logs[lane].ledger;
        let forget = Forget {
            through: ledger.through(),
            floors: Default::default(),
            keep: ledger.lanes.rows().copied().collect(),
        };
        bench.commit_alone(lane, Command::forget(forget));
        let lanes = &mut bench.logs[lane].ledger.lanes;
        let changes: Vec<_> = postcard::from_bytes(&encode(&lanes.restate())).unwrap();
        changes.iter().for_each(|it| lanes.learn(it));
    }
    bench.tidy_up();
    assert_eq!(bench.head().guesses_left(), 9);
}

#[test]
fn a_typo_that_every_lane_has_held_is_one_guess_after_a_rollback_of_home_too() {
    let mut bench = Bench::with_tags_after(0);
    bench.hold_one_typo_everywhere();
    bench.tidy_up();
    bench.roll_back_home();
    bench.serve_in_time(trying(RIGHT));
    let tags = Vec::from_iter(bench.head().tallies.guesses().map(|it| it.tag.is_some()));
    assert_eq!(tags, [true]);
}

#[test]
fn no_try_has_a_tag_until_every_log_is_in_format_7() {
    let mut bench = Bench::with_tags_after(0);
    bench.logs[LOGS - 1].ledger.assume_format(AFTER_0_2_0);
    bench.serve(typing(1, 1));
    assert!(bench.head().tallies.guesses().all(|it| it.tag.is_none()));
}

/// See `journal/bugs/memos-trust-too-much.md`.
#[test]
fn a_batch_of_the_longest_writes_stays_within_its_limit() {
    let mut bench = Bench::with_tags_after(9);
    let (mut with_memos, mut with_tags) = (attempt(20, 20), attempt(21, 21));
    let proofs = [1, 2].map(|it| Proof::new([it; _]));
    let memo = |place| Forerunner::new(&bench.cx.keys, (place, TryId([place; _])), &proofs);
    with_memos.forerunners = (0..3).map(memo).collect();
    bench.head().mark_repeats(&mut with_tags, AFTER_0_3_0);
    for attempt in [with_memos, with_tags] {
        for _ in 0..1000 {
            let rewrite = Rewrite {
                attempt: attempt.clone(),
                from: 1,
                successor: Successor::Record(Sealed([0; _]).into()),
            };
            bench.propose(HOME, Command::Rewrite(rewrite.into()));
        }
        let batches = bench.logs[HOME].proposer.unsent(&bench.cx, 1);
        let longest = batches.into_iter().map(|it| it.len()).max().unwrap();
        // A batch's own fields take the rest.
        assert!(longest <= MAX_BATCH_BYTES + 512, "{longest}");
    }
}
