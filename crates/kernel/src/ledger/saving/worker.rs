//! What a log's store does on the disk. Nothing read from it is believed until it opens.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;

use super::purge::{Purge, Purged};
use super::rescue::Rescue;
use crate::base::Seat;
use crate::base::hardware::Disk;
use crate::base::keyring::Epoch;
use crate::base::tuning::{ARRIVING_BLOCKS, MAX_STORED_FRAME_BYTES, PURGE_LEISURE};
use crate::governance::keys::{AccountHash, Keys};
use crate::ledger::Ledger;
use crate::ledger::head::HeadRules;
use crate::ledger::saving::chain::{Block, Bridge, Opened};
use crate::store::segments::{Finding, Name, Overwrite, PAGE, Segment, Unreadable};
use crate::store::{Merging, Step, Stored};

pub struct StoreJob(pub(crate) usize, pub(crate) Task);

impl StoreJob {
    /// Only the jobs of one log need to run in order, so each log may have a worker of its own.
    pub fn log(&self) -> usize {
        self.0
    }

    /// From 1, for a merge that has all the time that it wants, to 0 for any job that should run flat out.
    pub fn leisure(&self) -> f32 {
        match self.1 {
            Task::Merge(_, leisure) => leisure,
            Task::Purge(_) => PURGE_LEISURE,
            _ => 0.0,
        }
    }

    /// About the size of the segment that it writes, if any. Later jobs may overtake such a job.
    pub fn segment_bytes(&self) -> u64 {
        match &self.1 {
            Task::Merge(it, _) => it.bytes,
            Task::Reseal(it, _) => it.summary().row_bytes,
            _ => 0,
        }
    }

    /// Whether the jobs before it should hurry for its sake.
    pub fn is_urgent(&self) -> bool {
        matches!(self.1, Task::Load(_) | Task::LookUp(_))
    }
}

pub(crate) enum Task {
    Flush(Vec<Arc<Block>>),
    /// With its leisure.
    Merge(Box<Merging>, f32),
    Purge(Box<Purge>),
    /// Into this epoch, without the pages that were so found to be lost.
    Reseal(Arc<Segment>, (Epoch, Finding)),
    Rescue(Rescue),
    Load(Option<Bridge>),
    LookUp(Step),
    /// Lists the accounts whose records these lack.
    List(Vec<Arc<Segment>>),
    /// Looks up records that a peer lacks.
    Find(Seat, Vec<Step>),
}

pub struct StoreDone(pub(crate) usize, pub(crate) io::Result<Done>);

impl StoreDone {
    pub fn log(&self) -> usize {
        self.0
    }

    pub fn ends_a_merge(&self) -> bool {
        matches!(self.1, Ok(Done::Merged(_)))
    }
}

pub(crate) enum Done {
    Flushed,
    Merged(Option<Box<Segment>>),
    Purged(Purged),
    Loaded(Box<Ledger>),
    LookedUp(Result<Stored, Unreadable>),
    Listed(Vec<AccountHash>),
    Found(Seat, Vec<Stored>),
}

/// What one file of this disk has proved to be. Give it to `Files::take`.
pub struct Survey {
    pub(crate) name: Name,
    pub(crate) content: Option<Content>,
    /// Of a block, it says only whether the read has failed.
    pub(crate) finding: Finding,
    damaged_pages: Vec<u64>,
}

pub(crate) enum Content {
    Block(Box<Opened>),
    Segment(Box<Segment>),
}

impl Survey {
    pub fn name(&self) -> Name {
        self.name
    }

    /// In order. Of a segment with no first page, no other is known. A block is damaged as a whole.
    pub fn damaged_pages(&self) -> &[u64] {
        &self.damaged_pages
    }
}

/// It blocks, so a box gives it a thread.
///
/// The host fetches and scrubs through it too. It can ask whether bytes open, and never learns what they hold.
pub struct StoreWorker<D> {
    pub disk: D,
    keys: Arc<Keys>,
    /// After a failed write, a flush would vouch for blocks that are not there.
    failed: bool,
    /// The files that it has made, until they are removed or found damaged.
    made: BTreeSet<Name>,
    /// A block is sealed as a whole, so a peer's waits here until it can be judged.
    arriving: VecDeque<(Name, Vec<u8>)>,
}

impl<D: Disk> StoreWorker<D> {
    pub fn new(disk: D, keys: Arc<Keys>) -> Self {
        Self {
            disk,
            keys,
            failed: false,
            made: BTreeSet::new(),
            arriving: VecDeque::new(),
        }
    }

    pub fn run(&mut self, StoreJob(log, task): StoreJob) -> StoreDone {
        StoreDone(log, self.unless_failed(|store| store.perform(log, task)))
    }

    pub fn unless_failed<T>(
        &mut self,
        work: impl FnOnce(&mut Self) -> io::Result<T>,
    ) -> io::Result<T> {
        if self.failed {
            return Err(io::Error::other("an earlier write failed"));
        }
        work(self).inspect_err(|_| self.failed = true)
    }

    fn perform(&mut self, log: usize, task: Task) -> io::Result<Done> {
        let (disk, keys) = (&mut self.disk, &*self.keys);
        Ok(match task {
            Task::Flush(blocks) => {
                blocks.iter().try_for_each(|it| it.write(disk, keys))?;
                self.made.extend(blocks.iter().map(|it| it.name));
                Done::Flushed
            }
            Task::Merge(it, _) => {
                let merged = it.run(disk, keys, &HeadRules)?;
                self.made.extend(merged.iter().map(Segment::name));
                Done::Merged(merged.map(Box::new))
            }
            Task::Purge(it) => {
                mend_what_is_torn(disk, keys, log)?;
                Done::Purged(it.run(disk, keys, &HeadRules)?)
            }
            // An unread buffer may have the page that seems lost, and knows only the file's present name.
            Task::Reseal(..) if !mend_what_is_torn(disk, keys, log)? => Done::Merged(None),
            Task::Reseal(it, how) => Done::Merged(it.reseal(disk, keys, how)?.map(Box::new)),
            Task::Rescue(it) => Done::Merged(it.run(disk, keys)?.map(Box::new)),
            Task::Load(bridge) => {
                mend_what_is_torn(disk, keys, log)?;
                Done::Loaded(Ledger::reload(log, disk, keys, bridge)?.into())
            }
            Task::LookUp(step) => Done::LookedUp(step.finish(disk)),
            Task::List(segments) => Done::Listed(
                segments
                    .iter()
                    .flat_map(|it| it.unconverted(disk))
                    .collect(),
            ),
            Task::Find(asker, steps) => Done::Found(
                asker,
                steps.into_iter().flat_map(|it| it.finish(disk)).collect(),
            ),
        })
    }

    /// Writes a peer's bytes at this page, unless the box has made that file itself while they were on their way.
    /// A flush may have vouched for it since, and a power cut can spoil any page that is being written.
    pub fn patch(&mut self, name: Name, page: u64, bytes: &[u8]) -> io::Result<()> {
        if self.made.contains(&name) {
            return Ok(());
        } else if name.partition.is_none() {
            self.gather(name, page, bytes);
            return Ok(());
        }
        let (file, offset) = (name.to_string(), page * PAGE as u64);
        // The first page is fetched first, so the file has been removed since. A part of it would keep its epoch's key.
        if page > 0 && self.disk.read(&file, 0, 1).is_ok_and(|it| it.is_empty()) {
            return Ok(());
        }
        let own = self.disk.read(&file, offset, bytes.len());
        let is_blank = own
            .as_ref()
            .is_ok_and(|it| it.iter().all(|byte| *byte == 0));
        // A page that has only failed to be read may be the last good copy, and the peer's a spoiled one.
        let judge = (!is_blank).then(|| Segment::judge_of_pages(&self.disk, &self.keys, name));
        // It may be readable by now, and a power cut could tear it. One of another layout must be replaced though it opens.
        let own = own.unwrap_or_default();
        let own_at = |at: u64| {
            own.chunks(PAGE)
                .nth((at - page) as usize)
                .unwrap_or_default()
        };
        match judge.flatten() {
            Some(opens) => (bytes.chunks(PAGE).zip(page..))
                .filter(|(bytes, page)| opens(*page, bytes) && own_at(*page) != *bytes)
                .try_for_each(|(bytes, page)| self.disk.write(&file, page * PAGE as u64, bytes)),
            None => self.disk.write(&file, offset, bytes),
        }
    }

    fn gather(&mut self, name: Name, page: u64, bytes: &[u8]) {
        let mut sealed = (self.take_arriving(name)).unwrap_or_else(|| vec![0; Block::len(name)]);
        let place = sealed.iter_mut().skip(PAGE.saturating_mul(page as usize));
        place.zip(bytes).for_each(|(to, byte)| *to = *byte);
        self.arriving.push_front((name, sealed));
        self.arriving.truncate(ARRIVING_BLOCKS);
        // A peer's host chooses the names, and so the sizes.
        let mut held = 0;
        self.arriving.retain(|(_, it)| {
            held += it.len();
            held <= MAX_STORED_FRAME_BYTES
        });
    }

    fn take_arriving(&mut self, name: Name) -> Option<Vec<u8>> {
        let at = self.arriving.iter().position(|(it, _)| *it == name)?;
        self.arriving.remove(at).map(|(_, sealed)| sealed)
    }

    /// Syncs some files of one log that are being fetched, all at once. A segment that lacks its first page is given one.
    pub fn finish(&mut self, names: &[Name]) -> io::Result<Vec<Survey>> {
        if let Some(name) = names.first() {
            mend_what_is_torn(&mut self.disk, &self.keys, name.log.into())?;
        }
        for &name in names {
            if let Some(sealed) = self.take_arriving(name)
                && !self.made.contains(&name)
            {
                Block::adopt(&mut self.disk, &self.keys, name, sealed)?;
            }
        }
        let files = Vec::from_iter(names.iter().map(Name::to_string));
        (self.disk.sync_each(&files).into_iter()).collect::<io::Result<()>>()?;
        names.iter().map(|it| self.survey_fetched(*it)).collect()
    }

    fn survey_fetched(&mut self, name: Name) -> io::Result<Survey> {
        Segment::restore_summary(&mut self.disk, &self.keys, name)?;
        let survey = self.survey(name);
        if let Some(Content::Segment(segment)) = &survey.content
            && segment.was_found_sound()
        {
            segment.clear_tail(&mut self.disk)?;
        }
        Ok(survey)
    }

    /// A survey, after which a first page that the disk cannot read is written anew. No peer can take the file without.
    /// So is a block's spoiled parity, unless it is urgent: that write may wait for room, which the check must help to make.
    pub fn scrub(&mut self, name: Name, is_urgent: bool) -> io::Result<Survey> {
        let survey = self.survey(name);
        if !is_urgent && let Some(Content::Block(opened)) = &survey.content {
            opened.block.mend_parity(&mut self.disk, &self.keys)?;
        }
        if survey.finding != Finding::Failed || name.partition.is_none() {
            return Ok(survey);
        }
        Segment::restore_summary(&mut self.disk, &self.keys, name)?;
        Ok(self.survey(name))
    }

    pub fn remove(&mut self, name: Name) -> io::Result<()> {
        self.made.remove(&name);
        self.disk.remove(&name.to_string())
    }

    /// Reads the whole file.
    pub fn survey(&mut self, name: Name) -> Survey {
        let (disk, keys) = (&self.disk, &*self.keys);
        let (content, finding, damaged_pages) = if name.partition.is_none() {
            let (block, finding) = match Block::try_open(disk, keys, name) {
                Ok(block) => (block, Finding::Unread),
                Err(_) => (None, Finding::Failed),
            };
            let pages = Block::len(name).div_ceil(PAGE).max(1) as u64;
            let damaged = Vec::from_iter((0..pages).filter(|_| block.is_none()));
            let content = block.map(|it| Content::Block(it.into()));
            (content, finding, damaged)
        } else {
            match Segment::try_open(disk, keys, name) {
                Ok(Some(segment)) => {
                    let (damaged, finding) = (segment.damaged_pages(disk), segment.finding());
                    (Some(Content::Segment(segment.into())), finding, damaged)
                }
                Ok(None) => (None, Finding::Gone, vec![0]),
                Err(_) => (None, Finding::Failed, vec![0]),
            }
        };
        if !damaged_pages.is_empty() {
            self.made.remove(&name);
        }
        Survey {
            name,
            content,
            finding,
            damaged_pages,
        }
    }
}

/// From a double-write buffer that the start failed to read. Whatever opens is left as it is, since more may have been
/// blanked in it meanwhile. Says whether no such buffer is left.
fn mend_what_is_torn<D: Disk>(disk: &mut D, keys: &Keys, log: usize) -> io::Result<bool> {
    let opens = |disk: &D, it: &Overwrite| {
        let name = Name::parse(&it.file)?;
        let Some(judge) = Segment::judge_of_pages(disk, keys, name) else {
            return Block::open(disk, keys, name).map(drop);
        };
        let page = disk.read(&it.file, it.offset, PAGE).ok()?;
        judge(it.offset / PAGE as u64, &page).then_some(())
    };
    Overwrite::finish(disk, log, |disk, it| opens(disk, it).is_none())
}
