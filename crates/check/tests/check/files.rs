//! Histories on disk.

use hushvault_check::history::{Call, Got, Line};
use hushvault_check::{self as check, Findings, Rule};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use crate::model::{self, Shape};

fn check_text(text: &str) -> anyhow::Result<Findings> {
    let file = tempfile::NamedTempFile::new()?;
    std::fs::write(&file, text)?;
    check::file(file.path())
}

fn text_of(lines: &[Line]) -> String {
    lines
        .iter()
        .map(|line| serde_json::to_string(line).unwrap() + "\n")
        .collect()
}

fn locked_from_nowhere(account: usize) -> Line {
    Line::Status(Call {
        account: format!("ghost-{account}"),
        result: Got::Locked,
        ..Call::default()
    })
}

#[test]
fn a_file_of_many_chunks_has_the_same_findings_as_its_lines() {
    let rng = &mut StdRng::seed_from_u64(1);
    let shape = Shape {
        calls: 20,
        spread: 20,
        slack: 15,
        guess: 0.9,
        lost: 0.1,
        bare: 0.0,
        changes: 0.0,
        resets: 0.0,
    };
    let mut lines: Vec<_> = (0..2_000)
        .flat_map(|n| model::history(rng, &format!("person-{n}"), shape))
        .collect();
    lines.extend((0..20).map(locked_from_nowhere).chain([Line::Clock {
        slack_us: shape.slack,
    }]));
    lines.shuffle(rng);
    let findings = check_text(&text_of(&lines)).unwrap();
    assert_eq!(
        (findings.calls, findings.accounts, findings.violations.len()),
        (40_020, 2_020, 20)
    );
    assert_eq!(findings, check::lines(lines));
}

#[test]
fn all_violations_are_counted_and_a_hundred_of_each_rule_are_listed() {
    let lines: Vec<_> = (0..500).map(locked_from_nowhere).collect();
    for findings in [check_text(&text_of(&lines)).unwrap(), check::lines(lines)] {
        assert_eq!(
            (
                findings.broken[&Rule::OneEnrollmentWins],
                findings.violations.len()
            ),
            (500, 100)
        );
    }
}

#[test]
fn a_line_that_was_cut_short_is_named() {
    let text = text_of(&[locked_from_nowhere(0), locked_from_nowhere(1)]);
    let error = format!("{:#}", check_text(&text[..text.len() - 9]).unwrap_err());
    assert!(error.contains("line 2 is not in the format"), "{error}");
}

#[test]
fn an_empty_file_fails() {
    assert_eq!(
        check_text("\n").unwrap().violations[0].rule,
        Rule::WellFormed
    );
}
