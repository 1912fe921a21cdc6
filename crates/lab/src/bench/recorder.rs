//! Writes `history.jsonl` as calls end.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::PathBuf;
use std::sync::mpsc::{SyncSender, TryRecvError, sync_channel};
use std::sync::{Mutex, OnceLock};
use std::thread::JoinHandle;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use hushvault_client::{BackupKey, Outcome};
use hushvault_protocol::wire;

use super::lock;
use super::people::{Person, Typed};
use crate::history::{Call, Got, Line};

/// A disk that falls further behind than this holds up the generator, which shows as lag. No line is lost.
const BACKLOG: usize = 1 << 17;
/// Waking the writer for each line would cost more than writing it.
const NAP: Duration = Duration::from_millis(5);

/// Microseconds since the Unix epoch, by a clock that cannot be set back.
pub fn now_us() -> u64 {
    static ORIGIN: OnceLock<(Instant, SystemTime)> = OnceLock::new();
    let (instant, wall) = ORIGIN.get_or_init(|| (Instant::now(), SystemTime::now()));
    (*wall + instant.elapsed())
        .duration_since(UNIX_EPOCH)
        .unwrap_or_default()
        .as_micros() as u64
}

/// What came back, from the client library or straight from a box.
#[derive(Clone)]
pub struct Answer {
    pub got: Got,
    pub key: Option<BackupKey>,
    pub guesses_left: Option<u8>,
}

pub struct Recorder {
    lines: SyncSender<Option<Line>>,
    writer: Mutex<Option<JoinHandle<io::Result<()>>>>,
}

impl Recorder {
    /// Each account's calls all go to one of the files, the same on every machine.
    pub fn append_to(paths: &[PathBuf]) -> Result<Self> {
        let open = |path: &PathBuf| {
            let file = File::options().create(true).append(true).open(path);
            Ok(BufWriter::with_capacity(
                1 << 18,
                file.with_context(|| format!("cannot write {}", path.display()))?,
            ))
        };
        let mut files = paths.iter().map(open).collect::<Result<Vec<_>>>()?;
        let (lines, queue) = sync_channel(BACKLOG);
        let writer = std::thread::spawn(move || {
            loop {
                match queue.try_recv() {
                    Ok(Some(line)) => deal(&mut files, &line)?,
                    Err(TryRecvError::Empty) => std::thread::sleep(NAP),
                    Ok(None) | Err(TryRecvError::Disconnected) => break,
                }
            }
            files.iter_mut().try_for_each(Write::flush)
        });
        Ok(Self {
            lines,
            writer: Mutex::new(Some(writer)),
        })
    }

    pub fn write(&self, line: Line) {
        // This fails only after the writer has, and `finish` reports that.
        let _ = self.lines.send(Some(line));
    }

    /// Records a try that began at `start_us` and has just ended.
    pub fn recover(&self, person: &Person, typed: Typed, start_us: u64, answer: &Answer) {
        self.write(Line::Recover(answer.call(person, typed, start_us)));
    }

    pub fn enroll(&self, person: &Person, start_us: u64, answer: Answer) {
        let answer = Answer {
            key: Some(person.key()),
            ..answer
        };
        self.write(Line::Enroll(answer.call(person, Typed::Right, start_us)));
    }

    pub fn finish(&self) -> Result<()> {
        let _ = self.lines.send(None);
        let writer = lock(&self.writer).take();
        let written = writer.map_or(Ok(()), |writer| {
            writer.join().expect("the writer does not panic")
        });
        written.context("the history is incomplete, so the run cannot be checked")
    }
}

fn deal(files: &mut [impl Write], line: &Line) -> io::Result<()> {
    let Some(call) = line.call().filter(|_| files.len() > 1) else {
        return files.iter_mut().try_for_each(|file| write_line(file, line));
    };
    let hash = blake3::hash(call.account.as_bytes());
    let shard =
        usize::from(u16::from_be_bytes([hash.as_bytes()[0], hash.as_bytes()[1]])) % files.len();
    write_line(&mut files[shard], line)
}

pub fn write_line(to: &mut impl Write, line: &Line) -> io::Result<()> {
    serde_json::to_writer(&mut *to, line)?;
    to.write_all(b"\n")
}

impl Answer {
    pub fn call(&self, person: &Person, typed: Typed, start_us: u64) -> Call {
        Call {
            new_password: None,
            account: person.account.as_str().into(),
            start_us,
            end_us: now_us(),
            password: Some(typed.label()),
            key: self.key.as_ref().map(|key| hex::encode(key.expose())),
            result: self.got,
            guesses_left: self.guesses_left,
            forged: false,
            malformed: false,
        }
    }

    /// Whether the vault said something about the account.
    pub fn is_answered(&self) -> bool {
        !matches!(
            self.got,
            Got::Refused | Got::Unknown | Got::Denied | Got::Invalid
        )
    }

    /// `None` if the answer settles nothing. A key is left sealed, and a `key` that holds none fails the check.
    pub fn of_box(answer: &wire::Answer) -> Option<Self> {
        use wire::Answer as Sealed;
        Some(match *answer {
            Sealed::Key { guesses_left, .. } => Self::counted(Got::Key, guesses_left),
            Sealed::Wrong { guesses_left }
            | Sealed::Retyped { guesses_left, .. }
            | Sealed::Repeated { guesses_left } => Self::counted(Got::Wrong, guesses_left),
            Sealed::Active { guesses_left } => Self::counted(Got::Active, guesses_left),
            Sealed::Enrolled { guesses_left } => Self::counted(Got::Enrolled, guesses_left),
            Sealed::Exists => Got::Exists.into(),
            Sealed::Changed => Got::Changed.into(),
            Sealed::Locked => Got::Locked.into(),
            Sealed::NoAccount => Got::NoAccount.into(),
            Sealed::Denied(_) => Got::Denied.into(),
            Sealed::Invalid(_) => Got::Invalid.into(),
            Sealed::Exchange { .. } | Sealed::SameKey { .. } => return None,
            Sealed::Ticket(_) | Sealed::Vacant { .. } => return None,
            Sealed::Again
            | Sealed::AllowanceSpent
            | Sealed::Barred
            | Sealed::Unseen { .. }
            | Sealed::Marked { .. }
            | Sealed::Whereabouts(_) => return None,
        })
    }

    pub fn counted(got: Got, guesses_left: u8) -> Self {
        Self {
            guesses_left: Some(guesses_left),
            ..got.into()
        }
    }
}

impl From<Got> for Answer {
    fn from(got: Got) -> Self {
        Self {
            got,
            key: None,
            guesses_left: None,
        }
    }
}

impl From<Outcome> for Answer {
    fn from(outcome: Outcome) -> Self {
        match outcome {
            Outcome::Key { key, guesses_left } => Self {
                key: Some(key),
                ..Self::counted(Got::Key, guesses_left)
            },
            Outcome::Wrong { guesses_left, .. } => Self::counted(Got::Wrong, guesses_left),
            Outcome::Active { guesses_left } => Self::counted(Got::Active, guesses_left),
            Outcome::Enrolled { guesses_left } => Self::counted(Got::Enrolled, guesses_left),
            Outcome::Exists => Got::Exists.into(),
            Outcome::Changed => Got::Changed.into(),
            Outcome::Erased => Got::Erased.into(),
            Outcome::Locked => Got::Locked.into(),
            Outcome::NoAccount => Got::NoAccount.into(),
            Outcome::Refused { .. } => Got::Refused.into(),
            Outcome::Unknown { .. } => Got::Unknown.into(),
            Outcome::Denied { .. } => Got::Denied.into(),
            Outcome::Invalid { .. } => Got::Invalid.into(),
        }
    }
}
