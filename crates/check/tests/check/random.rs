//! Random histories from the model, whole and damaged.

use std::collections::BTreeMap;

use hushvault_check::history::{Call, Got, Line};
use hushvault_check::{self as check, Findings, Rule};
use rand::rngs::StdRng;
use rand::seq::{IndexedMutRandom, IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use crate::model::{self, Shape, answer_with, call, call_mut};

fn shape(rng: &mut StdRng, most_calls: u64) -> Shape {
    Shape {
        calls: rng.random_range(2..=most_calls),
        spread: *[0, 8, 20, 40].choose(rng).unwrap(),
        slack: *[0, 0, 15].choose(rng).unwrap(),
        guess: *[0.5, 1.0, 1.0].choose(rng).unwrap(),
        lost: *[0.0, 0.15, 0.3].choose(rng).unwrap(),
        bare: *[0.0, 0.0, 0.5, 1.0].choose(rng).unwrap(),
        changes: 0.0,
        resets: 0.0,
    }
}

fn shape_with_changes(rng: &mut StdRng, most_calls: u64) -> Shape {
    let (guess, changes) = *[(0.2, 0.6), (0.5, 0.3), (1.0, 0.3)].choose(rng).unwrap();
    Shape {
        guess,
        changes,
        ..shape(rng, most_calls)
    }
}

fn shape_with_resets(rng: &mut StdRng, most_calls: u64) -> Shape {
    Shape {
        resets: *[0.1, 0.4].choose(rng).unwrap(),
        ..shape_with_changes(rng, most_calls)
    }
}

fn shuffled_and_checked(rng: &mut StdRng, mut lines: Vec<Line>, slack_us: u64) -> Findings {
    lines.push(Line::Clock { slack_us });
    lines.shuffle(rng);
    check::lines(lines)
}

/// Demands that the model's history for each seed pass, and returns how many reached the limit.
fn assert_all_pass(seeds: u64, shape: fn(&mut StdRng, u64) -> Shape) -> u64 {
    let mut locked = 0;
    for seed in 0..seeds {
        let rng = &mut StdRng::seed_from_u64(seed);
        let shape = shape(rng, 60);
        let lines = model::history(rng, "ana", shape);
        let findings = shuffled_and_checked(rng, lines, shape.slack);
        assert!(findings.violations.is_empty(), "seed {seed}: {findings}");
        locked += findings.locked_accounts;
    }
    locked
}

#[test]
fn histories_from_the_model_pass() {
    let locked = assert_all_pass(20_000, shape);
    assert!(locked > 5_000, "only {locked} histories reached the limit");
}

#[test]
fn a_hot_account_with_many_calls_in_doubt_gets_an_exact_answer() {
    for seed in 0..6 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let bare = (seed % 2) as f64;
        let shape = Shape {
            calls: 50_000,
            spread: 5_000,
            slack: 100,
            guess: 0.002,
            lost: 0.3,
            bare,
            changes: 0.0,
            resets: 0.0,
        };
        let mut lines = model::history(rng, "ana", shape);
        let findings = shuffled_and_checked(rng, lines.clone(), shape.slack);
        assert_eq!(
            (findings.violations, findings.locked_accounts),
            (vec![], 1),
            "seed {seed}"
        );

        let mut late = lines
            .iter()
            .find(|line| call(line).result == Got::Key)
            .unwrap()
            .clone();
        (call_mut(&mut late).start_us, call_mut(&mut late).end_us) = (900_000, 900_001);
        lines.push(late);
        assert!(
            shuffled_and_checked(rng, lines, shape.slack)
                .broken
                .contains_key(&Rule::LockedForGood)
        );
    }
}

/// With no overlap and nothing in doubt there is one order only, so each of these changes must be caught.
#[test]
fn every_false_answer_in_a_sequential_history_fails() {
    for (seed, changes) in (0..200).flat_map(|seed| [(seed, 0.0), (seed, 0.3)]) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let shape = Shape {
            calls: 30,
            spread: 4,
            slack: 0,
            guess: 0.8,
            lost: 0.0,
            bare: 0.0,
            changes,
            resets: 0.0,
        };
        let lines = model::history(rng, "ana", shape);
        for (index, line) in lines.iter().enumerate() {
            for lie in lies(line) {
                let mut lines = lines.clone();
                lines[index] = lie;
                assert!(
                    !check::lines(lines).violations.is_empty(),
                    "seed {seed}, line {}",
                    index + 1
                );
            }
        }
    }
}

fn lies(truth: &Line) -> Vec<Line> {
    let changed = |change: &dyn Fn(&mut Line)| {
        let mut line = truth.clone();
        change(&mut line);
        line
    };
    let results: &[Got] = match call(truth).result {
        Got::Enrolled => &[Got::Exists, Got::Locked],
        Got::Exists => &[Got::Enrolled],
        Got::NoAccount => &[Got::Locked, Got::Active, Got::Wrong],
        Got::Locked => &[Got::NoAccount, Got::Active, Got::Wrong, Got::Enrolled],
        Got::Key | Got::Active | Got::Changed | Got::Erased => {
            &[Got::NoAccount, Got::Locked, Got::Wrong]
        }
        _ => &[Got::NoAccount, Got::Locked],
    };
    let mut lies: Vec<_> = results
        .iter()
        .map(|&result| changed(&|line| answer_with(line, result)))
        .collect();
    if let Some(left) = call(truth).guesses_left {
        let counts = (0..=11).filter(|&count| count != left);
        lies.extend(counts.map(|count| changed(&|line| call_mut(line).guesses_left = Some(count))));
    }
    if call(truth).result == Got::Key {
        lies.push(changed(&|line| call_mut(line).key = Some("ff".into())));
        lies.push(changed(&|line| {
            call_mut(line).password = Some("another".into())
        }));
    }
    lies
}

#[test]
fn the_checker_agrees_with_brute_force_on_damaged_histories() {
    let mut outcomes = BTreeMap::<Option<Rule>, u32>::new();
    for seed in 0..30_000 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (lines, slack) = damaged_history(rng);
        let linearizable = model::linearizable(&lines, slack);
        let findings = shuffled_and_checked(rng, lines, slack);
        assert_eq!(
            findings.violations.is_empty(),
            linearizable,
            "seed {seed}: {findings}"
        );
        *outcomes
            .entry(findings.violations.first().map(|violation| violation.rule))
            .or_default() += 1;
    }
    // Agreement means little unless passes, plain offences and subtle ones all came up.
    for outcome in [
        None,
        Some(Rule::NotLockedBeforeTen),
        Some(Rule::LockedForGood),
        Some(Rule::Linearizable),
    ] {
        assert!(outcomes.get(&outcome) > Some(&20), "{outcomes:?}");
    }
}

/// An erasure that begins after everything else explains nothing, but sends the account through the other search.
#[test]
fn the_search_for_changed_accounts_is_as_strict_as_brute_force() {
    let (start_us, password) = (u64::MAX / 2, Some("late".into()));
    let late = Line::Erase(Call {
        account: "ana".into(),
        start_us,
        end_us: start_us,
        password,
        ..Call::default()
    });
    for seed in 0..30_000 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (mut lines, slack) = damaged_history(rng);
        let linearizable = model::linearizable(&lines, slack);
        lines.push(late.clone());
        let findings = shuffled_and_checked(rng, lines, slack);
        assert_eq!(
            findings.violations.is_empty(),
            linearizable,
            "seed {seed}: {findings}"
        );
    }
}

#[test]
fn histories_with_changes_from_the_model_pass() {
    assert_all_pass(10_000, shape_with_changes);
}

#[test]
fn the_checker_agrees_with_brute_force_on_damaged_histories_with_changes() {
    assert_agrees_with_brute_force(shape_with_changes);
}

#[test]
#[ignore = "slow"]
fn histories_with_resets_and_deletions_pass_and_damaged_ones_fare_as_with_brute_force() {
    assert_all_pass(10_000, shape_with_resets);
    assert_agrees_with_brute_force(shape_with_resets);
}

fn assert_agrees_with_brute_force(shape: fn(&mut StdRng, u64) -> Shape) {
    let mut passed = 0;
    for seed in 0..30_000 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let shape = shape(rng, 22);
        let (lines, slack) = damaged(rng, shape);
        let linearizable = model::linearizable(&lines, slack);
        let findings = shuffled_and_checked(rng, lines, slack);
        assert_eq!(
            findings.violations.is_empty(),
            linearizable,
            "seed {seed}: {findings}"
        );
        passed += u32::from(linearizable);
    }
    assert!((5_000..25_000).contains(&passed), "{passed} passed");
}

pub fn damaged_history(rng: &mut StdRng) -> (Vec<Line>, u64) {
    let shape = shape(rng, 22);
    damaged(rng, shape)
}

fn damaged(rng: &mut StdRng, shape: Shape) -> (Vec<Line>, u64) {
    let mut lines = model::history(rng, "ana", shape);
    for _ in 0..rng.random_range(1..=3) {
        damage(rng, &mut lines);
    }
    (lines, shape.slack)
}

/// A small change, which may or may not leave the history linearizable.
fn damage(rng: &mut StdRng, lines: &mut Vec<Line>) {
    let line = lines.choose_mut(rng).unwrap();
    match rng.random_range(0..8) {
        0 => answer_with(line, Got::Refused),
        1 => answer_with(line, Got::Unknown),
        2 => *line = lies(line).choose(rng).unwrap().clone(),
        3 => call_mut(line).password = Some(format!("plum-{}", rng.random_range(0..4))),
        4 => {
            let twin = line.clone();
            lines.push(twin);
        }
        _ => {
            let call = call_mut(line);
            call.start_us = (call.start_us + rng.random_range(0..80)).saturating_sub(40);
            call.end_us = call.start_us + rng.random_range(0..20);
        }
    }
}
