//! The limit rests on three proof tokens: `Committed`, `Matched` and `Pardon`. This asks the compiler to forge each.
//!
//! A `compile_fail` example or `trybuild` would build outside the crate, and so fail merely because it cannot name them.

mod compiler;

use std::fs;
use std::path::{Path, PathBuf};

#[test]
#[ignore = "slow"]
fn no_proof_token_can_be_forged_even_inside_the_kernel() {
    compiler::refuses_just_what_is_marked(include_str!("attempts.rs"));
}

/// An encoded command shows the presented proof, and `Attempt::new` encrypts whatever it is told to expect. So code
/// that called it could compare the two. The compiler cannot forbid that, since the simulator's load calls it too.
#[test]
fn only_the_call_that_has_both_proofs_makes_an_attempt() {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let mut makers = files_in(&source);
    makers.retain(|path| {
        let text = fs::read_to_string(path).unwrap();
        let code = text.split("#[cfg(test)]\nmod tests {").next().unwrap();
        code.contains("Attempt::new")
    });
    assert_eq!(makers, [source.join("calls/finish.rs")]);
}

fn files_in(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        _ if path.file_stem().is_some_and(|name| name == "tests") => Vec::new(),
        Ok(inside) => inside
            .flat_map(|it| files_in(&it.unwrap().path()))
            .collect(),
        Err(_) => vec![path.to_owned()],
    }
}
