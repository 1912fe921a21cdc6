//! The exit code of `hushvault check`.

use std::path::Path;
use std::process::Command;

fn passes(history: &str) -> bool {
    let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join("check.jsonl");
    std::fs::write(&path, history).unwrap();
    Command::new(env!("CARGO_BIN_EXE_hushvault"))
        .arg("check")
        .arg(path)
        .output()
        .unwrap()
        .status
        .success()
}

#[test]
fn the_documented_example_passes_but_not_when_it_is_false_cut_short_or_empty() {
    let page = include_str!("../../../docs/benchmarking.md");
    let example = page
        .lines()
        .filter(|line| line.starts_with('{'))
        .collect::<Vec<_>>()
        .join("\n");
    assert!(passes(&example));
    assert!(passes(&format!("\u{feff}{example}").replace('\n', "\r\n")));
    assert!(!passes(
        &example.replace(r#""guesses_left": 9"#, r#""guesses_left": 8"#)
    ));
    assert!(!passes(&example[..example.len() - 1]));
    assert!(!passes(""));
}
