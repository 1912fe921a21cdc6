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
    /// An answer holds only for the fleets that were asked.
    predecessor: Option<FleetId>,
    /// What earlier runs have settled, by hash.
    settled: HashSet<[u8; 16]>,
    began: Instant,
    done: u64,
    skipped: u64,
    failed: u64,
}

impl Job {
    /// The file's first line names the fleet. Each other line is an answer, with its `op`, `account` and
    /// `predecessor`, and a `check` of all that.
    pub fn open(path: &Path, fleet: FleetId, predecessor: Option<FleetId>) -> Result<Self> {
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
        let mut unusable = 0;
        while lines.read_until(b'\n', &mut line)? > 0 {
            let json: Option<Value> = text::decode(&line).ok().and_then(|it| it.parse().ok());
            ensure!(
                whole > 0
                    || json.as_ref() == Some(&heading)
                    || heading.to_string().as_bytes().starts_with(&line),
                "it is not from a `batch --resume` with this fleet, or is damaged; name a new file"
            );
            // A crash may have cut the last line short. That request is made again.
            if !line.ends_with(b"\n") {
                break;
            }
            match json.filter(|it| is_sound(it) && is_final(&it["op"], it)) {
                Some(it) => drop(settled.insert(name_of(&it, &it["predecessor"]))),
                None => unusable += u64::from(whole > 0),
            }
            whole += line.len() as u64;
            line.clear();
        }
        if unusable > 0 {
            eprintln!(
                "Warning: {unusable} lines of {} are damaged or not final. Their requests are made again.",
                path.display()
            );
        }
        file.set_len(whole)?;
        if whole == 0 {
            file.write_all(format!("{heading}\n").as_bytes())?;
            file.sync_data()?;
        }
        Ok(Self {
            file,
            predecessor,
            settled,
            began: Instant::now(),
            done: 0,
            skipped: 0,
            failed: 0,
        })
    }

    pub(super) fn skips(&mut self, request: &Value) -> bool {
        let is_settled = self
            .settled
            .contains(&name_of(request, &json!(self.predecessor)));
        self.skipped += u64::from(is_settled);
        is_settled
    }

    /// Nothing is synced, since a request whose line is lost is harmless to repeat.
    pub(super) fn note(&mut self, request: &Value, answer: &Value) -> std::io::Result<()> {
        if !is_final(&request["op"], answer) {
            self.failed += 1;
            return Ok(());
        }
        let mut line = answer.clone();
        (line["op"], line["account"]) = (request["op"].clone(), request["account"].clone());
        line["predecessor"] = json!(self.predecessor);
        line["check"] = check_of(&line);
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

/// A deletion is done only once its name is locked.
fn is_final(op: &Value, answer: &Value) -> bool {
    matches!(
        (op.as_str(), answer["result"].as_str()),
        (Some("delete"), Some("locked"))
            | (Some("status"), Some("locked" | "active" | "no_account"))
    )
}

/// Release 0.2.0 wrote neither field.
fn is_sound(line: &Value) -> bool {
    line["check"] == check_of(line) || line.get("check").or(line.get("predecessor")).is_none()
}

fn check_of(line: &Value) -> Value {
    let fields = [
        "id",
        "op",
        "account",
        "predecessor",
        "result",
        "guesses_left",
    ];
    hex::encode(&hash(&json!(fields.map(|it| &line[it])))[..8]).into()
}

fn name_of(request: &Value, predecessor: &Value) -> [u8; 16] {
    hash(&json!([request["op"], request["account"], predecessor]))
}

fn hash(json: &Value) -> [u8; 16] {
    let hash = mac(&[], &[json.to_string().as_bytes()]);
    std::array::from_fn(|at| hash[at])
}

#[cfg(test)]
mod tests {
    use std::fs;

    use tempfile::NamedTempFile;

    use super::*;

    fn open(file: &NamedTempFile, predecessor: Option<FleetId>) -> Result<Job> {
        Job::open(file.path(), FleetId([1; 32]), predecessor)
    }

    fn delete(account: &str) -> Value {
        json!({"op": "delete", "account": account})
    }

    fn after_one_deletion(result: &str) -> NamedTempFile {
        let file = NamedTempFile::new().unwrap();
        let mut job = open(&file, None).unwrap();
        job.note(&delete("50"), &json!({"result": result})).unwrap();
        assert_eq!(job.is_complete(), result == "locked");
        file
    }

    #[test]
    fn a_deletion_is_done_only_once_it_is_locked_in_the_same_fleets() {
        let file = after_one_deletion("locked");
        assert!(open(&file, None).unwrap().skips(&delete("50")));
        let with_both = open(&file, Some(FleetId([2; 32])));
        assert!(!with_both.unwrap().skips(&delete("50")));
        let file = after_one_deletion("no_account");
        assert!(!open(&file, None).unwrap().skips(&delete("50")));
    }

    #[test]
    fn no_flipped_bit_makes_another_name_done_and_any_cut_can_be_resumed() {
        let file = after_one_deletion("locked");
        let whole = fs::read(&file).unwrap();
        for at in 0..whole.len() {
            let mut damaged = whole.clone();
            damaged[at] ^= 1;
            fs::write(&file, damaged).unwrap();
            assert!(!open(&file, None).is_ok_and(|mut it| it.skips(&delete("51"))));
            fs::write(&file, &whole[..at]).unwrap();
            assert!(!open(&file, None).unwrap().skips(&delete("50")));
        }
    }

    #[test]
    fn a_file_of_release_0_2_0_is_resumed() {
        let (file, fleet) = (NamedTempFile::new().unwrap(), "01".repeat(32));
        let text = format!(
            r#"{{"fleet":"{fleet}"}}
{{"account":"50","id":1,"op":"delete","result":"locked"}}
{{"account":"51","id":2,"op":"delete","result":"no_account"}}
"#
        );
        fs::write(&file, text).unwrap();
        let mut job = open(&file, None).unwrap();
        assert!(job.skips(&delete("50")) && !job.skips(&delete("51")));
    }
}
