//! A long run of deletions or statuses: a file of the answers that are final, so that it can be resumed, and its progress.

use std::collections::HashSet;
use std::fmt;
use std::fs::{File, OpenOptions};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use hushvault_protocol::symmetric::mac;
use hushvault_protocol::{FleetId, text};
use serde_json::{Value, json};

pub struct Job {
    file: File,
    /// What earlier runs have settled, by hash.
    settled: HashSet<[u8; 16]>,
    began: Instant,
    done: u64,
    skipped: u64,
    failed: u64,
}

impl Job {
    /// The file's first line names the fleet. Each other line is an answer, with its `op` and `account`.
    pub fn open(path: &Path, fleet: FleetId) -> Result<Self> {
        let mut options = OpenOptions::new();
        let mut file = options
            .read(true)
            .append(true)
            .create(true)
            .mode(0o600)
            .open(path)?;
        (file.try_lock().ok()).context("another `batch` is using it")?;
        let (heading, mut settled) = (json!({ "fleet": fleet }), HashSet::new());
        let (mut lines, mut line, mut whole) = (BufReader::new(&file), Vec::new(), 0);
        while lines.read_until(b'\n', &mut line)? > 0 {
            let json: Option<Value> = text::decode(&line).ok().and_then(|it| it.parse().ok());
            ensure!(
                whole > 0 || json.as_ref() == Some(&heading),
                "it is not from a `batch --resume` with this fleet; name a new file"
            );
            // A crash may have cut the last line short. That request is made again.
            if line.ends_with(b"\n") {
                settled.extend(json.as_ref().map(name_of));
                whole += line.len() as u64;
            }
            line.clear();
        }
        file.set_len(whole)?;
        if whole == 0 {
            file.write_all(format!("{heading}\n").as_bytes())?;
        }
        Ok(Self {
            file,
            settled,
            began: Instant::now(),
            done: 0,
            skipped: 0,
            failed: 0,
        })
    }

    pub(super) fn skips(&mut self, request: &Value) -> bool {
        let is_settled = request["op"].is_string() && self.settled.contains(&name_of(request));
        self.skipped += u64::from(is_settled);
        is_settled
    }

    /// Nothing is synced, since a request whose line is lost is harmless to repeat.
    pub(super) fn note(&mut self, request: &Value, answer: &Value) -> std::io::Result<()> {
        if !matches!(
            answer["result"].as_str(),
            Some("locked" | "active" | "no_account")
        ) {
            self.failed += 1;
            return Ok(());
        }
        let mut line = answer.clone();
        (line["op"], line["account"]) = (request["op"].clone(), request["account"].clone());
        self.done += 1;
        self.file.write_all(format!("{line}\n").as_bytes())
    }

    pub(super) fn is_complete(&self) -> bool {
        self.failed == 0
    }
}

impl fmt::Display for Job {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            done,
            skipped,
            failed,
            ..
        } = self;
        let rate = *done as f64 / self.began.elapsed().as_secs_f64();
        write!(
            f,
            "{done} done, at {rate:.0} a second; {skipped} done before; {failed} failed"
        )
    }
}

fn name_of(line: &Value) -> [u8; 16] {
    let hash = mac(
        &[],
        &[json!([line["op"], line["account"]]).to_string().as_bytes()],
    );
    std::array::from_fn(|at| hash[at])
}
