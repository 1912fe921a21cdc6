//! Converts a disk of release 0.1.0, before the vault starts. It leaves that release's files as they were.
//!
//! Each log is converted at the last entry that this disk shows to be committed. The journal's later entries are only
//! translated, and the reopening decides about them: see `ledger/takeover.rs`. Copies keep their positions, so the
//! chip's marks refuse an old disk as they did before.
//!
//! The first three steps may run for the five logs at once: [`Read::of`], [`Read::replay`] and [`Replay::sort`].
//! Then comes [`finish`]. After any failure, [`begin`] again. That includes a failed read, which these steps take for damage.

pub(crate) mod origin;

use std::io;

use bytes::Bytes;
use serde::Deserialize;
use zeroize::Zeroizing;

use self::origin::Origin;
use crate::base::hardware::{Chip, Disk, Position};
use crate::base::{LOGS, encode};
use crate::consensus::frames::{Batch, Checkpoint, Entry, Payload};
use crate::consensus::journal::frames::Head;
use crate::consensus::journal::{self, Edit, Found, Journal};
use crate::consensus::raft::committed_before;
use crate::governance::keys::{Keys, Sealer};
use crate::governance::order::Incarnation;
use crate::ledger::history::Tip;
pub use crate::ledger::released::is_released_file;
use crate::ledger::released::{self, OldCommand, OldTip, Outline, Replayed, SPILL, Spill};
use crate::ledger::stamps::Stamp;
use crate::store::segments::Name;
use crate::store::{Schedule, Sizes};

#[derive(Deserialize)]
struct OldEdit {
    log: u8,
    base: Option<(Position, OldTip)>,
    entries: Vec<Entry>,
    committed: Position,
}

#[derive(Deserialize)]
struct OldBatch {
    origin: Incarnation,
    number: u64,
    seen: [Position; LOGS],
    commands: Vec<OldCommand>,
    _usages: Vec<[u8; 6]>,
}

/// The freshest copy of one log in that release's journal.
struct OldCopy {
    base: Position,
    tip: OldTip,
    entries: Vec<Entry>,
    /// Not always in this copy.
    committed: Vec<Position>,
}

/// The journal's files, with their keys.
pub struct OldJournal(Vec<(String, Sealer)>);

/// Removes all that an earlier conversion wrote, since the old release may have run again since. It comes before
/// `Journal::open`.
pub fn begin(disk: &mut impl Disk, chip: &impl Chip, keys: &Keys) -> io::Result<OldJournal> {
    let mut files = Vec::new();
    for file in disk.list()? {
        if file.starts_with("journal-4-") {
            let sealer = journal::sealer(chip, keys.fleet(), &file, None);
            files.push((file, sealer));
        } else if [SPILL, journal::PREFIX]
            .iter()
            .any(|it| file.starts_with(it))
            || Name::parse(&file).is_some()
        {
            disk.remove(&file)?;
        }
    }
    released::mend_torn_blocks(disk)?;
    Ok(OldJournal(files))
}

impl OldJournal {
    fn copy(&self, disk: &impl Disk, log: usize) -> Option<OldCopy> {
        let edits = |(file, sealer): &(String, Sealer)| {
            let (mut head, mut ahead) = (Head::default(), Vec::new());
            let all = std::iter::from_fn(|| {
                let mut frame = Zeroizing::new(head.read(disk, file, &mut ahead).ok()?);
                head.open::<OldEdit>(sealer, &mut frame)
            });
            Vec::from_iter(all.filter(|edit| usize::from(edit.log) == log))
        };
        let mut files = Vec::from_iter(self.0.iter().map(edits));
        let committed = Vec::from_iter(files.iter().flatten().map(|edit| edit.committed));
        let end = |edit: &OldEdit| {
            edit.entries
                .last()
                .map(|it| it.at)
                .or(edit.base.as_ref().map(|it| it.0))
        };
        let freshest = files.iter().flatten().filter_map(end).max()?;
        let rebuild = |edits: &mut Vec<OldEdit>| {
            edits.truncate(1 + edits.iter().position(|it| end(it) == Some(freshest))?);
            let from = edits.iter().rposition(|it| it.base.is_some())?;
            let ((base, tip), mut entries) = (edits[from].base.take()?, Vec::new());
            for edit in edits.drain(from..).filter(|it| !it.entries.is_empty()) {
                let kept = edit.entries[0].at.index.checked_sub(base.index + 1)? as usize;
                entries.get(..kept)?;
                entries.splice(kept.., edit.entries);
            }
            let committed = committed.clone();
            Some(OldCopy {
                base,
                tip,
                entries,
                committed,
            })
        };
        files.iter_mut().find_map(rebuild)
    }
}

impl OldCopy {
    fn positions(&self) -> impl Iterator<Item = Position> {
        [self.base]
            .into_iter()
            .chain(self.entries.iter().map(|it| it.at))
    }
}

fn batches_in(entry: &Entry) -> io::Result<Vec<OldBatch>> {
    let (mut rest, mut batches) = (entry.batches(), Vec::new());
    while !rest.is_empty() {
        let batch;
        (batch, rest) = postcard::take_from_bytes(rest).map_err(io::Error::other)?;
        batches.push(batch);
    }
    Ok(batches)
}

/// One log, after the first step.
pub struct Read {
    log: usize,
    outline: Outline,
    tip: Option<OldTip>,
    /// Those after the ledger's last entry that are known to be committed, and then the rest.
    entries: [Vec<Entry>; 2],
    /// It ends at the last committed entry, and has no gap since `after`.
    history: Tip,
    after: Position,
}

impl Read {
    pub fn of(disk: &impl Disk, keys: &Keys, journal: &OldJournal, log: usize) -> io::Result<Self> {
        let copy = journal.copy(disk, log);
        let mut outline = Outline::of(disk, keys, log, copy.as_ref().map(|it| &it.tip));
        let (through, mut known, mut entries, mut tip) =
            (outline.through, Vec::new(), Vec::new(), None);
        if let Some(copy) = copy {
            // Otherwise the ledger is ahead of the copy, damaged, or of another history. It then stands alone, as an old disk does.
            if copy.positions().any(|at| at == through) {
                known = Vec::from_iter(copy.positions());
                let committed = copy
                    .committed
                    .iter()
                    .filter(|at| known.binary_search(at).is_ok());
                let last = committed.fold(through, |last, at| last.max(*at));
                known.retain(|at| *at <= last);
                entries = Vec::from_iter(copy.entries.into_iter().filter(|it| it.at > through));
            }
            tip = Some(copy.tip);
        }
        let (first, last) = (
            *known.first().unwrap_or(&through),
            *known.last().unwrap_or(&through),
        );
        // A head that is carried further would be void. No log has had so many entries without a commit.
        entries.retain(|it| it.at.index <= last.index + Sizes::of(&keys.founding().charter).window);
        for entry in &entries {
            let commands = batches_in(entry)?.into_iter().flat_map(|it| it.commands);
            outline.named.extend(commands.filter_map(|it| it.account()));
        }
        let rest = entries.split_off(entries.partition_point(|it| it.at <= last));
        let since = outline.since;
        let after = if since.term == first.term || since > first {
            since
        } else {
            first
        };
        let mut history = outline.history_through(after);
        let later = known.into_iter().chain([last]).filter(|at| *at > after);
        later.for_each(|at| history.advance(at));
        Ok(Self {
            log,
            outline,
            tip,
            entries: [entries, rest],
            history,
            after,
        })
    }

    /// Learns the facts, and applies the committed entries. `key` must be fresh. `scratch` is the same folder.
    pub fn replay(
        &self,
        (disk, scratch): (&impl Disk, &mut impl Disk),
        keys: &Keys,
        (all, key): (&[Self; LOGS], &[u8; 32]),
        progress: impl FnMut(f32),
    ) -> io::Result<Replay> {
        let sizes = Sizes::of(&keys.founding().charter);
        let bits = all
            .each_ref()
            .map(|it| Schedule::for_accounts(&sizes, it.outline.enrollments).bits);
        let (log, spill) = (
            (self.log, self.tip.as_ref(), &self.outline),
            Spill::new(self.log, key, bits),
        );
        let mut replayed = Replayed::of(disk, scratch, keys, log, spill, progress)?;
        for entry in &self.entries[0] {
            let batches = translate(&mut replayed, keys, entry)?;
            let ledger = &mut replayed.ledger;
            ledger.begin_entry(entry.at);
            for batch in batches {
                let batch = committed_before(batch, entry.at, self.history.through);
                ledger.begin_batch(batch.seen, batch.stamps);
                let mut heads = batch.heads.iter();
                (batch.commands.into_iter())
                    .for_each(|it| _ = ledger.rule_on(it, &mut heads, keys));
            }
        }
        replayed.spill_changes(scratch)?;
        Ok(Replay(replayed))
    }

    fn origin(&self, keys: &Keys) -> Option<Origin> {
        let at = Some(self.history.through).filter(|at| *at > Position::GENESIS)?;
        Some(Origin::new(keys, self.log, at, self.outline.enrollments))
    }
}

/// The batches carry what is true after the ledger's last entry.
fn translate(replayed: &mut Replayed, keys: &Keys, entry: &Entry) -> io::Result<Vec<Batch>> {
    let (era, index) = (entry.at.era(), replayed.ledger.through());
    let translate = |old: OldBatch| {
        let (commands, heads) = replayed.translate(keys, old.commands);
        Batch {
            number: old.number,
            stamps: [Stamp { era, index }; LOGS],
            commands,
            heads,
            ..Batch::enacting(old.origin, old.seen, [])
        }
    };
    Ok(batches_in(entry)?.into_iter().map(translate).collect())
}

/// One log, after the second step.
pub struct Replay(Replayed);

/// And after the third.
pub struct Sorted(released::Sorted);

impl Replay {
    /// Writes that log's segments.
    pub fn sort(
        all: &[Self; LOGS],
        disk: &mut impl Disk,
        keys: &Keys,
        (read, log): (&[Read; LOGS], usize),
        progress: impl FnMut(f32),
    ) -> io::Result<Sorted> {
        let (origin, spills) = (read[log].origin(keys), all.each_ref().map(|it| &it.0.spill));
        let home = (
            log,
            origin.as_ref(),
            read.each_ref().map(|it| &it.outline.named),
        );
        released::sort(disk, keys, home, spills, progress).map(Sorted)
    }
}

/// What the operator should hear.
#[derive(Debug, Default)]
pub struct Report {
    pub accounts: u64,
    pub missing_records: u64,
    /// The reopening decides about these.
    pub undecided_entries: usize,
    /// They must come from peers.
    pub skipped_logs: Vec<usize>,
}

/// Writes each log's block, and then the journal.
pub fn finish(
    (disk, journal): (&mut impl Disk, &mut Journal<impl Disk, impl Chip>),
    keys: &Keys,
    (read, replays, sorted): ([Read; LOGS], [Replay; LOGS], [Sorted; LOGS]),
) -> io::Result<(Found, Report)> {
    let (mut edits, mut report) = (Vec::new(), Report::default());
    for (read, Replay(mut replayed)) in read.into_iter().zip(replays) {
        let (log, at, tip) = (read.log, read.history.through, read.history.clone());
        disk.remove(&format!("{SPILL}{log}"))?;
        let homes = sorted.each_ref().map(|it| &it.0);
        if let Some(origin) = read.origin(keys)
            && !replayed.write_block(disk, keys, (&origin, read.after, tip.clone()), homes)?
        {
            report.skipped_logs.push(log);
            continue;
        }
        report.accounts += replayed.ledger.standing.totals.enrollments;
        report.missing_records += homes[log].missing;
        let [_, mut entries] = read.entries;
        report.undecided_entries += entries.len();
        for entry in entries
            .iter_mut()
            .filter(|it| matches!(it.payload, Payload::Batches(_)))
        {
            let mut batches = translate(&mut replayed, keys, entry)?;
            // A log with no commit has no block, and must wait for its takeover all the same.
            if entry.at.index == Position::GENESIS.index + 1 {
                let (commands, nobody) =
                    (replayed.translate(keys, Vec::new()).0, Incarnation([0; _]));
                batches.push(Batch {
                    commands,
                    ..Batch::enacting(nobody, Default::default(), [])
                });
            }
            entry.payload = Payload::Batches(Bytes::from_iter(batches.iter().flat_map(encode)));
        }
        edits.push(Edit {
            log: log as u8,
            base: Some(Checkpoint { at, tip }),
            skipped: None,
            entries,
            committed: at,
        });
    }
    Ok((journal.import(&edits)?, report))
}
