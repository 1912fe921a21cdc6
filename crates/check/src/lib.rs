//! Holds a history against the promises. `docs/benchmarking.md` gives the format and the rules.
//!
//! This crate is written from the promises and the interface alone. It shares no code with the vault, not
//! even the number ten, so that a mistake there cannot excuse itself here.

mod account;
mod changes;
mod conditions;
mod entry;
mod findings;
pub mod history;
mod linearize;
mod owner;
mod read;
mod rules;
mod shard;

use std::path::Path;

use anyhow::Context;
use rayon::prelude::*;

pub use self::findings::{Findings, Rule, Violation};
use self::{conditions::Conditions, shard::Shard};
use crate::history::Line;

/// Checks a `history.jsonl`, on all cores. Fails if the file cannot be read or a line cannot be parsed.
pub fn file(path: &Path) -> anyhow::Result<Findings> {
    let (shards, mut conditions) =
        read::file(path).with_context(|| format!("cannot read the history {}", path.display()))?;
    let of_conditions = conditions.settle();
    let of_shards: Vec<_> = shards
        .into_par_iter()
        .map(|shard| shard.check(&conditions))
        .collect();
    Ok(Findings::total(
        of_shards.into_iter().chain([of_conditions]),
    ))
}

/// Checks a history that is in memory, on this thread. Its lines are numbered from 1.
pub fn lines(lines: impl IntoIterator<Item = Line>) -> Findings {
    let mut shard = Shard::default();
    let mut conditions = Conditions::default();
    for (number, line) in (1..).zip(lines) {
        match entry::Entry::of(number, &line) {
            Some((account, entry)) => shard.add(account, entry),
            None => conditions.add(number, &line),
        }
    }
    let of_conditions = conditions.settle();
    Findings::total([shard.check(&conditions), of_conditions])
}
