//! Parses a history file on all cores, and deals its calls out to shards by account.

use std::fs::File;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::{self, BufRead, BufReader};
use std::path::Path;
use std::sync::{Mutex, PoisonError};

use anyhow::Context;
use hushvault_protocol::text::decode;
use rayon::prelude::*;

use super::{conditions::Conditions, entry::Entry, shard::Shard};
use crate::history::Line;

/// Enough that threads seldom meet at a lock.
const SHARDS: usize = 1024;
const CHUNK_BYTES: usize = 1 << 20;

/// Whole lines of the file.
struct Chunk {
    first_line: u64,
    text: Vec<u8>,
}

pub fn file(path: &Path) -> anyhow::Result<(Vec<Shard>, Conditions)> {
    let shards: Vec<Mutex<Shard>> = (0..SHARDS).map(|_| Mutex::default()).collect();
    let conditions = Mutex::new(Conditions::default());
    chunks(BufReader::with_capacity(CHUNK_BYTES, File::open(path)?))
        .par_bridge()
        .try_for_each(|chunk| deal(&chunk?, &shards, &conditions))?;
    let shards = shards
        .into_iter()
        .map(|shard| shard.into_inner().unwrap_or_else(PoisonError::into_inner));
    Ok((
        shards.collect(),
        conditions
            .into_inner()
            .unwrap_or_else(PoisonError::into_inner),
    ))
}

fn chunks(mut reader: impl BufRead) -> impl Iterator<Item = io::Result<Chunk>> {
    let mut next_line = 1;
    std::iter::from_fn(move || {
        let mut chunk = Chunk {
            first_line: next_line,
            text: Vec::new(),
        };
        while chunk.text.len() < CHUNK_BYTES {
            match reader.read_until(b'\n', &mut chunk.text) {
                Ok(0) => break,
                Ok(_) => next_line += 1,
                Err(error) => return Some(Err(error)),
            }
        }
        (!chunk.text.is_empty()).then_some(Ok(chunk))
    })
}

fn deal(
    chunk: &Chunk,
    shards: &[Mutex<Shard>],
    conditions: &Mutex<Conditions>,
) -> anyhow::Result<()> {
    let numbered = (chunk.first_line..).zip(decode(&chunk.text)?.lines());
    for (number, text) in numbered.filter(|(_, text)| !text.trim().is_empty()) {
        let line: Line = serde_json::from_str(text).with_context(|| {
            format!("line {number} is not in the format of docs/benchmarking.md")
        })?;
        match Entry::of(number, &line) {
            Some((account, entry)) => {
                let shard =
                    BuildHasherDefault::<DefaultHasher>::new().hash_one(account) as usize % SHARDS;
                shards[shard]
                    .lock()
                    .unwrap_or_else(PoisonError::into_inner)
                    .add(account, entry);
            }
            None => conditions
                .lock()
                .unwrap_or_else(PoisonError::into_inner)
                .add(number, &line),
        }
    }
    Ok(())
}
