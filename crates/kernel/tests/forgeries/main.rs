//! The limit rests on three proof tokens: `Committed`, `Matched` and `Pardon`. This asks the compiler to forge each.
//!
//! A `compile_fail` example or `trybuild` would build outside the crate, and so fail merely because it cannot name them.

use std::process::Command;

const FILE: &str = "tests/forgeries/attempts.rs";

#[test]
fn no_proof_token_can_be_forged_even_inside_the_kernel() {
    let check =
        "rustc --package hushvault-kernel --lib --profile check --offline --message-format short";
    let output = Command::new(env!("CARGO"))
        .args(check.split(' '))
        .args([
            "--color",
            "never",
            "--",
            "--cfg",
            "forgeries",
            "--allow",
            "warnings",
        ])
        .output()
        .unwrap();
    let printed = String::from_utf8_lossy(&output.stderr);
    let errors: Vec<_> = printed
        .lines()
        .filter(|line| line.contains(": error"))
        .collect();

    let lines = (1..).zip(include_str!("attempts.rs").lines());
    let expected: Vec<_> = lines
        .filter_map(|(number, line)| Some((number, line.split_once("; // ")?.1.split_once(' ')?)))
        .collect();
    for (number, (code, words)) in &expected {
        let place = format!("{FILE}:{number}:");
        let found = errors.iter().any(|error| {
            [&*place, code, words]
                .iter()
                .all(|part| error.contains(part))
        });
        assert!(
            found,
            "line {number} of {FILE} should get {code}, \"{words}\". The compiler said:\n{printed}"
        );
    }
    assert_eq!(
        errors.len(),
        expected.len(),
        "something else does not compile:\n{printed}"
    );
}
