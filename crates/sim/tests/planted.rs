//! `verification/planted/run` builds once for every bug, which is slow. This only keeps its patches from going stale.

use std::fs;
use std::path::Path;

#[test]
fn every_line_that_a_planted_bug_replaces_is_still_there() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let mut patches: Vec<_> = fs::read_dir(root.join("verification/planted"))
        .unwrap()
        .map(|file| file.unwrap().path())
        .collect();
    patches.retain(|path| {
        path.extension()
            .is_some_and(|extension| extension == "patch")
    });
    assert!(!patches.is_empty());
    for path in patches {
        let mut source = String::new();
        for line in fs::read_to_string(&path).unwrap().lines() {
            if let Some(file) = line.strip_prefix("--- a/") {
                source = fs::read_to_string(root.join(file)).unwrap_or_default();
            } else if let Some(replaced) = line.strip_prefix('-') {
                let found = source.lines().any(|line| line == replaced);
                assert!(
                    found,
                    "edit {} to fit the code, which no longer has: {replaced}",
                    path.display()
                );
            }
        }
    }
}
