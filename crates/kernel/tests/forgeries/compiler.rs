//! Builds this package with `tests/forgeries/attempts.rs` as one of its modules. The host's tests use it too.

use std::process::Command;

const FILE: &str = "tests/forgeries/attempts.rs";

/// A line of that file which ends in a comment must get that error, and no other line may get any.
pub fn refuses_just_what_is_marked(source: &str) {
    let check = "rustc --lib --profile check --offline --message-format short --package";
    let output = Command::new(env!("CARGO"))
        .args(check.split(' '))
        .arg(env!("CARGO_PKG_NAME"))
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

    let lines = (1..).zip(source.lines());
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
