//! The journal: the five logs on the disk, and the marks in the chip.
//!
//! A box never trusts its journal with a vote. Only a reopening reads a log back from it. A start takes
//! just its entries, as [`Salvage`].
//!
//! It is a few *segments*. Each is a chain of sealed frames, written once, by one incarnation, under a key of its own.
//! All that an operator can do to a segment is cut it short, which leaves an older copy.

mod custody;
pub(super) mod floor;
pub(crate) mod frames;
pub(crate) mod salvage;
mod survey;
#[cfg(test)]
mod tests;

use std::io;

use hushvault_protocol::FleetId;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use self::custody::Custody;
pub(crate) use self::custody::{KeyJob, KeysDone};
use self::floor::Floor;
use crate::base::hardware::{Chip, Disk, Marks, Position, Recall};
use crate::base::keyring::{Epoch, EpochKey};
use crate::base::{LOGS, Signature};
use crate::consensus::frames::{Checkpoint, Entry};
use crate::consensus::journal::frames::Head;
use crate::consensus::journal::salvage::Salvage;
use crate::governance::ballot::{Ballot, vouch};
use crate::governance::keys::{Keys, Sealer, SharedKeyring};
use crate::governance::order::OrderError;
use crate::ledger::history::Tip;

/// A segment's name is this, its salt, and any epoch but the founding one. The digit is the format's version.
pub(crate) const PREFIX: &str = "journal-5-";

/// One frame. With a base it replaces the log's copy. Without, it continues or overwrites the copy's tail.
#[derive(Serialize, Deserialize)]
pub(crate) struct Edit {
    pub log: u8,
    pub base: Option<Checkpoint>,
    /// For the floor: the empty entries between what the node had applied and the base, if it can tell.
    #[serde(skip)]
    pub skipped: Option<u64>,
    pub entries: Vec<Entry>,
    /// The last entry that the node knew to be committed.
    pub committed: Position,
}

impl Edit {
    fn position(&self) -> Position {
        let last = self.entries.last().map(|entry| entry.at);
        last.or(self.base.as_ref().map(|base| base.at))
            .unwrap_or_default()
    }
}

/// A whole log, uncommitted tail included.
pub(crate) struct LogCopy {
    pub base: Checkpoint,
    pub entries: Vec<Entry>,
}

impl LogCopy {
    pub fn includes(&self, at: Position) -> bool {
        self.base.at == at || self.entries.iter().any(|entry| entry.at == at)
    }
}

pub struct JournalJob(pub(crate) Job);

pub(crate) enum Job {
    /// Writes the edits. If `next_segment` is not empty, a new segment then begins with those whole copies.
    Write {
        era: u32,
        edits: Vec<Edit>,
        next_segment: Vec<Edit>,
        /// On TPMs, what each empty entry counts for.
        empty_entry_seconds: u64,
        /// For each log, the last entry whose rows the store may lack, though later copies stand beyond it.
        stranded: [Option<u64>; LOGS],
    },
    /// The chip leaves every earlier era for good.
    Promise(u32),
    Accept(Box<Ballot>),
    /// Makes the marks exact if they have reached these commits, which follow all that earlier incarnations had a part in.
    Regain([Position; LOGS]),
    Read {
        log: usize,
        at: Position,
    },
    Keys(KeyJob),
    Survey,
}

pub struct JournalDone {
    pub(crate) result: io::Result<Done>,
    pub(crate) found: Found,
}

pub(crate) enum Done {
    Written {
        segment_bytes: u64,
        /// Of a TPM's counter.
        advances: u32,
    },
    /// `None` if the chip had reached that era before.
    Promised(Option<u32>),
    Accepted(u32, Result<Signature, OrderError>),
    Regained(bool),
    Surveyed(Box<[Salvage; LOGS]>),
    Keys(Option<KeysDone>),
    Read {
        log: usize,
        at: Position,
        copy: Option<Box<LogCopy>>,
    },
}

/// What the chip and the disk hold.
#[derive(Clone)]
pub struct Found {
    pub(crate) marks: Marks,
    pub(crate) recall: Recall,
    pub(crate) copies: [Position; LOGS],
    /// For each log, the last entry that the disk shows to be committed.
    pub(crate) committed: [Position; LOGS],
    pub(crate) checkpoints: Box<[Position; LOGS]>,
    /// For each log, where the latest eras of the freshest copy end.
    pub(crate) era_ends: Box<[Vec<Position>; LOGS]>,
    /// It is empty but at the start.
    pub(crate) salvage: Box<[Salvage; LOGS]>,
}

impl Found {
    /// For each log, the freshest copy on the disk.
    pub fn copies(&self) -> [Position; LOGS] {
        self.copies
    }

    /// The index of the latest ledger that a copy of this log stands on.
    pub fn checkpoint(&self, log: usize) -> u64 {
        self.checkpoints[log].index
    }

    /// The disk holds less than the chip has acknowledged.
    pub(crate) fn is_stale(&self) -> bool {
        self.copies
            .iter()
            .zip(self.marks.logs)
            .any(|(copy, mark)| *copy < mark)
    }
}

struct Segment {
    name: String,
    sealer: Sealer,
    head: Head,
    holds: Holds,
    /// A read failed at its last survey, so it may hold more.
    is_unread: bool,
}

/// For each log, the furthest that a segment has at any point.
#[derive(Default)]
struct Holds {
    copies: [Position; LOGS],
    committed: [Position; LOGS],
    checkpoints: [Position; LOGS],
    /// Of the copy as the segment leaves it.
    histories: [Option<Tip>; LOGS],
}

/// Writes the logs and raises the marks. It blocks, so a box gives it a thread.
pub struct Journal<D, C> {
    disk: D,
    chip: C,
    /// Only on TPMs.
    floor: Option<Floor>,
    /// The era to which this incarnation has raised the chip, until it has ruled on a ballot for it.
    promise: Option<u32>,
    fleet: FleetId,
    salt: blake3::Hash,
    keyring: SharedKeyring,
    custody: Custody,
    current: Option<Segment>,
    older: Vec<Segment>,
    stranded: [Option<u64>; LOGS],
}

impl<D: Disk, C: Chip> Journal<D, C> {
    /// `entropy` must be fresh at each start.
    pub fn open(disk: D, chip: C, keys: &Keys, entropy: [u8; 32]) -> io::Result<(Self, Found)> {
        let salt = blake3::hash(&entropy);
        let tpm = keys.founding().charter.tpm.as_ref();
        keys.keyring.set(chip.keyring());
        let mut journal = Self {
            disk,
            chip,
            floor: tpm.map(|_| Floor::new(entropy[0])),
            promise: None,
            fleet: keys.fleet(),
            salt,
            keyring: keys.keyring.clone(),
            custody: Custody::new(&entropy),
            current: None,
            older: Vec::new(),
            stranded: [None; LOGS],
        };
        let found = Found {
            salvage: journal.survey()?,
            ..journal.found()
        };
        Ok((journal, found))
    }

    pub fn run(&mut self, job: JournalJob) -> JournalDone {
        let result = match job.0 {
            Job::Write {
                era,
                edits,
                next_segment,
                empty_entry_seconds,
                stranded,
            } => {
                self.stranded = stranded;
                (self.floor.iter_mut()).for_each(|it| it.empty_entry_seconds = empty_entry_seconds);
                self.write(era, &edits, &next_segment)
            }
            Job::Promise(era) => self.promise(era),
            Job::Accept(ballot) => Ok(Done::Accepted(ballot.era, self.accept(&ballot))),
            Job::Keys(job) => self.tend_keys(job).map(Done::Keys),
            Job::Survey => Ok(Done::Surveyed(self.survey().unwrap_or_default())),
            Job::Regain(commits) => self.regain(commits),
            Job::Read { log, at } => Ok(Done::Read {
                log,
                at,
                copy: self.read(log, at).map(Box::new),
            }),
        };
        JournalDone {
            result,
            found: self.found(),
        }
    }

    /// The disk first and the mark second: a mark never names a copy that was not synced.
    fn write(&mut self, era: u32, edits: &[Edit], next_segment: &[Edit]) -> io::Result<Done> {
        let before = self.chip.marks();
        if era < before.era {
            return Err(io::Error::other(
                "the chip has promised to acknowledge nothing from this era",
            ));
        }
        let mut marks = Marks { era, ..before };
        edits.iter().for_each(|edit| raise(&mut marks.logs, edit));
        if marks != before {
            self.chip.intend(marks);
        }
        self.append(edits)?;
        if !next_segment.is_empty() {
            self.older.extend(self.current.take());
            self.append(next_segment)?;
        }
        if marks != before {
            self.chip.raise(marks)?;
        }
        let kept = self.chip.marks() == marks;
        assert!(kept, "a reopening could undo what is acknowledged unmarked");
        let advances = match &mut self.floor {
            Some(floor) => floor.follow(&self.chip, before, edits)?,
            None => 0,
        };
        self.prune()?;
        Ok(Done::Written {
            advances,
            segment_bytes: self
                .current
                .as_ref()
                .map_or(0, |segment| segment.head.offset),
        })
    }

    /// Takes copies that an earlier release has synced. No mark moves.
    pub(crate) fn import(&mut self, edits: &[Edit]) -> io::Result<Found> {
        self.append(edits)?;
        self.older.extend(self.current.take());
        Ok(self.found())
    }

    fn append(&mut self, edits: &[Edit]) -> io::Result<()> {
        if edits.is_empty() {
            return Ok(());
        }
        let segment = self.current.take().unwrap_or_else(|| {
            self.salt = blake3::hash(self.salt.as_bytes());
            let salt = &self.salt.to_hex()[..32];
            self.segment(match self.keyring.get().newest() {
                Epoch::FOUNDING => format!("{PREFIX}{salt}"),
                Epoch(epoch) => format!("{PREFIX}{salt}-{epoch}"),
            })
        });
        self.current.insert(segment).append(&mut self.disk, edits)
    }

    /// Removes each segment whose every copy is matched by a synced one elsewhere. The copy that a mark
    /// names therefore stays until there is one at least as fresh.
    fn prune(&mut self) -> io::Result<()> {
        // A segment whose key is missing looks empty, and may yet hold the copy that seems to be missing.
        if self.found().is_stale() {
            return Ok(());
        }
        for _ in 0..self.older.len() {
            let segment = self.older.remove(0);
            let Holds {
                copies,
                checkpoints,
                ..
            } = &segment.holds;
            let has_stranded = |log: usize| {
                checkpoints[log] < copies[log] && Some(checkpoints[log].index) < self.stranded[log]
            };
            if !segment.is_unread
                && !(0..LOGS).any(has_stranded)
                && segment
                    .holds
                    .copies
                    .iter()
                    .zip(self.found().copies)
                    .all(|(own, other)| *own <= other)
            {
                self.disk.remove(&segment.name)?;
            } else {
                self.older.push(segment);
            }
        }
        Ok(())
    }

    fn promise(&mut self, era: u32) -> io::Result<Done> {
        let marks = self.chip.marks();
        if era <= marks.era {
            return Ok(Done::Promised(None));
        }
        self.chip.raise(Marks { era, ..marks })?;
        self.promise = Some(era);
        Ok(Done::Promised(self.promise))
    }

    /// A chip reaches an era once, and a restart forgets the promise. So it accepts at most one ballot of an era.
    fn accept(&mut self, ballot: &Ballot) -> Result<Signature, OrderError> {
        let (marks, recall) = (self.chip.marks(), self.chip.recall());
        if self.promise.take() != Some(ballot.era) || marks.era != ballot.era {
            return Err(OrderError::NotPromised(ballot.era));
        }
        vouch(
            &marks.logs,
            recall,
            &ballot.copies,
            ballot.warrant.is_inexact(),
        )?;
        Ok(self.chip.sign(&ballot.acceptance()))
    }

    fn regain(&mut self, commits: [Position; LOGS]) -> io::Result<Done> {
        let marks = self.chip.marks().logs;
        let reached = (0..LOGS).all(|log| marks[log] >= commits[log]);
        if reached {
            self.chip.regain()?;
        }
        Ok(Done::Regained(reached))
    }

    fn read(&mut self, log: usize, at: Position) -> Option<LogCopy> {
        if at == Position::GENESIS {
            return Some(LogCopy {
                base: Checkpoint {
                    at,
                    tip: Tip::genesis(),
                },
                entries: Vec::new(),
            });
        }
        let mut holders = self
            .current
            .iter()
            .chain(&self.older)
            .filter(|segment| segment.holds.copies[log] >= at);
        let copy = holders.find_map(|segment| segment.copy(&self.disk, log, at));
        if copy.is_none() {
            // The disk changed under us, and the next order must be drafted from what it really holds.
            self.current
                .iter_mut()
                .chain(&mut self.older)
                .for_each(|segment| segment.survey(&self.disk, |_, _| ()));
        }
        copy
    }

    /// Without its epoch's key it reads as damaged.
    fn segment(&self, name: String) -> Segment {
        let keyring = self.keyring.get();
        let key = epoch_of(&name).and_then(|epoch| keyring.keys.get(&epoch));
        Segment {
            sealer: sealer(&self.chip, self.fleet, &name, key),
            name,
            head: Head::default(),
            holds: Holds::default(),
            is_unread: false,
        }
    }

    fn found(&self) -> Found {
        let furthest = |of: fn(&Segment) -> &[Position; LOGS]| {
            std::array::from_fn(|log| {
                let segments = self.current.iter().chain(&self.older);
                segments.fold(Position::GENESIS, |end, segment| end.max(of(segment)[log]))
            })
        };
        let (mut marks, recall) = (self.chip.marks(), self.chip.recall());
        if recall == Recall::Lost {
            marks.logs = [Position::UNKNOWN; LOGS];
        }
        Found {
            marks,
            recall,
            copies: furthest(|segment| &segment.holds.copies),
            committed: furthest(|segment| &segment.holds.committed),
            checkpoints: furthest(|segment| &segment.holds.checkpoints).into(),
            era_ends: Box::new(std::array::from_fn(|log| {
                let segments = self.current.iter().chain(&self.older);
                let histories = segments.flat_map(|it| &it.holds.histories[log]);
                (histories.max_by_key(|it| it.through)).map_or(Vec::new(), Tip::era_ends)
            })),
            salvage: Default::default(),
        }
    }
}

/// `None` if the file is not the journal's.
fn epoch_of(file: &str) -> Option<Epoch> {
    match file.strip_prefix(PREFIX)?.split_once('-') {
        Some((_, epoch)) => epoch.parse().ok().map(Epoch),
        None => Some(Epoch::FOUNDING),
    }
}

/// Entries have records in them, so it takes an erasable key as well as the chip's own.
pub(crate) fn sealer(
    chip: &impl Chip,
    fleet: FleetId,
    file: &str,
    key: Option<&EpochKey>,
) -> Sealer {
    let mut hasher = blake3::Hasher::new_keyed(chip.sealing_key().expose());
    hasher.update(&fleet.0).update(file.as_bytes());
    hasher.update(key.map_or(&[], |it| it.expose()));
    Sealer::new(&Zeroizing::new(hasher.finalize().into()))
}

impl Segment {
    /// The last frame fills its block, so that no later write can tear a block with acknowledged frames.
    fn append(&mut self, disk: &mut impl Disk, edits: &[Edit]) -> io::Result<()> {
        let (offset, block) = (self.head.offset, disk.block_bytes());
        let seal = |(edit, number)| {
            let block = if number == edits.len() { block } else { 1 };
            self.head.seal_padded(&self.sealer, edit, block)
        };
        let frames = Vec::from_iter(edits.iter().zip(1..).map(seal)).concat();
        disk.write(&self.name, offset, &frames)?;
        disk.sync(&self.name)?;
        edits.iter().for_each(|edit| self.holds.note(edit));
        Ok(())
    }

    /// The frames before the first damaged one. Stop at an error.
    fn edits<'a>(&'a self, disk: &'a impl Disk) -> impl Iterator<Item = io::Result<Edit>> + 'a {
        let (mut head, mut ahead) = (Head::default(), Vec::new());
        let mut next = move || {
            let mut frame = Zeroizing::new(head.read(disk, &self.name, &mut ahead)?);
            let edit: Option<Edit> = head.open(&self.sealer, &mut frame);
            Ok(edit.filter(|it| usize::from(it.log) < LOGS))
        };
        std::iter::from_fn(move || next().transpose())
    }

    fn survey(&mut self, disk: &impl Disk, mut each: impl FnMut(usize, &Entry)) {
        let (mut holds, mut is_unread) = (Holds::default(), false);
        for edit in self.edits(disk) {
            let Ok(edit) = edit else {
                is_unread = true;
                break;
            };
            holds.note(&edit);
            edit.entries.iter().for_each(|it| each(edit.log.into(), it));
        }
        (self.holds, self.is_unread) = (holds, is_unread);
    }

    fn copy(&self, disk: &impl Disk, log: usize, at: Position) -> Option<LogCopy> {
        let mut copy = None;
        let edits = self.edits(disk).map_while(Result::ok);
        for edit in edits.filter(|edit| usize::from(edit.log) == log) {
            let position = edit.position();
            if let Some(base) = edit.base {
                copy = Some(LogCopy {
                    base,
                    entries: Vec::new(),
                });
            }
            let LogCopy { base, entries } = copy.as_mut()?;
            if let Some(first) = edit.entries.first() {
                let kept = first.at.index.checked_sub(base.at.index + 1)? as usize;
                entries.get(..kept)?;
                entries.splice(kept.., edit.entries);
            }
            if position == at {
                return copy;
            }
        }
        None
    }
}

impl Holds {
    fn note(&mut self, edit: &Edit) {
        let log = usize::from(edit.log);
        raise(&mut self.copies, edit);
        self.committed[log] = self.committed[log].max(edit.committed);
        if let Some(base) = &edit.base {
            self.checkpoints[log] = self.checkpoints[log].max(base.tip.through);
            self.histories[log] = Some(base.tip.clone());
        }
        if let Some(history) = &mut self.histories[log] {
            edit.entries.iter().for_each(|it| history.overwrite(it.at));
        }
    }
}

fn raise(positions: &mut [Position; LOGS], edit: &Edit) {
    let position = &mut positions[usize::from(edit.log)];
    *position = edit.position().max(*position);
}
