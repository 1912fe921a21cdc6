//! Exhaustive models of the kernel's `ledger/lines.rs` and `ledger/rests.rs`, for up to three phones.

mod resets;
mod rests;
mod turns;

use std::collections::HashSet;
use std::hash::Hash;

/// The first state that can be reached and is bad.
fn search<S: Clone + Eq + Hash>(
    start: S,
    next: impl Fn(&S) -> Vec<S>,
    mut is_bad: impl FnMut(&S) -> bool,
) -> Option<S> {
    let (mut seen, mut todo) = (HashSet::new(), vec![start]);
    while let Some(state) = todo.pop() {
        if is_bad(&state) {
            return Some(state);
        }
        todo.extend(
            (next(&state).into_iter()).filter(|it| !seen.contains(it) && seen.insert(it.clone())),
        );
    }
    println!("{} states", seen.len());
    None
}

fn after<S: Clone>(state: &S, step: impl FnOnce(&mut S)) -> S {
    let mut state = state.clone();
    step(&mut state);
    state
}
