//! When a ledger counts as durable, and what the host may do with its files.
//!
//! A *flush* writes the chain up to the ledger's last entry. One flush and one merge are under way at a time, so a slow
//! disk builds no queue. The rule: **a box that has flushed an entry keeps its changes,** in the chain until they are
//! merged, and then in segments until sound ones cover those.
//!
//! A box may lack older segments all the same, or have yet to read them. The host fetches and reads those, through
//! [`Files`]. What that has proved is for the kernel alone to say: see `vault/census.rs`.

mod purging;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use self::purging::Purging;
use crate::base::hardware::Position;
use crate::base::tuning::{
    LEISURE_BACKLOG_PARTS, LEISURE_WINDOWS, SPARE_CHAIN_CUTS, SPARE_CHAIN_LAPS, Tuning,
};
use crate::governance::operator::Digests;
use crate::ledger::Ledger;
use crate::ledger::history::{Checkpoint, Tip};
use crate::ledger::saving::chain::Chain;
use crate::ledger::saving::worker::{Content, StoreJob, Survey, Task};
use crate::store::segments::{Finding, Name, Partition, Segment};
use crate::store::{Check, Cut, Gap, Holes, Worth};

#[derive(Default)]
pub(crate) struct Storage {
    /// Bytes of log applied since the last flush.
    pub unflushed: usize,
    /// However few they are, they have waited long enough.
    pub is_overdue: bool,
    /// With what the ledger then needed of its chain.
    flushing: Option<(Checkpoint, u64)>,
    flushed_through: u64,
    /// A restart needs the chain after this index, besides what is not merged.
    needs_chain_after: u64,
    /// Of blocks that have been found damaged, until all that they had is on the disk again.
    pub lost_bytes: u64,
    /// They are to be read again, since damage has been found.
    doubted_blocks: BTreeSet<Name>,
    /// One that the ledger had to be loaded without can now be read.
    pub has_regained_a_block: bool,
    /// The last entry that is only in the journal, and that the ledger has jumped past. See `consensus/replica/stranded.rs`.
    pub stranded: Option<u64>,
    /// Its holes, if they are on every box.
    pub lost: Option<Holes>,
    /// Where the last segment that opened here ends, of those from beyond the ledger.
    last_opened_cut: Position,
    pub is_merging: bool,
    purging: Purging,
    /// Some box that is catching up waits for the merges that are due.
    pub is_awaited: bool,
    /// Blocks have come faster than the usual merges could take their rows, and some of those still wait.
    is_catching_up: bool,
    /// Each step of the fetch would wait for a merge, and the box needs none to vote.
    pub is_fetching: bool,
    has_had_its_turn: bool,
    pub is_loading: bool,
    /// So much waits in memory for the disk that the ledger must take no more.
    pub is_behind: bool,
}

impl Storage {
    /// For a ledger that has just been read from synced files.
    pub fn stand_on(&mut self, ledger: &Ledger) {
        self.flushed_through = ledger.through();
        self.needs_chain_after = ledger.needs_chain_after();
        self.doubted_blocks = ledger
            .chain
            .names()
            .filter(|_| ledger.found_damage)
            .collect();
    }

    /// Whether the ledger up to this tip is durable.
    pub fn holds(&self, tip: &Tip) -> bool {
        self.flushed_through >= tip.through.index
    }

    /// It is due for any whole block, for the goal, when overdue, or after a 16th of a journal's segment.
    pub fn flush_if_due(
        &mut self,
        ledger: &mut Ledger,
        goal: Option<&Tip>,
        applied: Position,
        tuning: &Tuning,
    ) -> Option<StoreJob> {
        let is_awaited = |to: &Tip| ledger.through() >= to.through.index && !self.holds(to);
        let is_due = goal.is_some_and(is_awaited)
            || !ledger.chain.unwritten.is_empty()
            || self.is_overdue
            || self.unflushed > tuning.segment_bytes / 16;
        if !is_due || self.flushing.is_some() || self.is_loading {
            return None;
        }
        let (blocks, at, tip) = (ledger.take_unwritten(), applied, ledger.tip().clone());
        self.flushing = Some((Checkpoint { at, tip }, ledger.needs_chain_after()));
        (self.unflushed, self.is_overdue) = (0, false);
        Some(StoreJob(ledger.log(), Task::Flush(blocks)))
    }

    /// Returns the checkpoint that is now durable.
    pub fn flushed(&mut self) -> Option<Checkpoint> {
        let (flushed, needs) = self.flushing.take()?;
        (self.flushed_through, self.needs_chain_after) = (flushed.tip.through.index, needs);
        // A ledger that waits for its merges is behind its log.
        Some(flushed).filter(|it| it.tip.through.index >= it.at.index)
    }

    pub fn may_merge(&self) -> bool {
        !self.is_merging && !self.is_loading && !self.purging.has_the_turn()
    }

    /// Forgets what it may, and begins the next merge.
    pub fn tend(
        &mut self,
        ledger: &mut Ledger,
        tuning: &Tuning,
        line: &mut Vec<usize>,
    ) -> Option<StoreJob> {
        ledger.store.shed(ledger.through());
        let is_free = self.may_merge();
        let (bytes, ample) = (
            ledger.store.backlog(),
            tuning.backlog_bytes / LEISURE_BACKLOG_PARTS,
        );
        self.is_catching_up &= bytes > ample;
        let unwritten = ledger
            .chain
            .unwritten
            .iter()
            .map(|it| it.name.size as usize);
        self.is_behind = bytes.max(unwritten.sum()) > tuning.backlog_bytes;
        let is_flushed = !self.is_overdue && self.flushing.is_none();
        if self.lost_bytes > 0
            && is_flushed
            && ledger.chain.from() <= self.keeps_chain_after(ledger)
        {
            self.lost_bytes = 0;
        }
        self.is_awaited &= bytes > 0;
        if self.is_merging || (self.is_fetching && !self.is_awaited && bytes <= ample) {
            return None;
        }
        let merge = (ledger.store).next_merge(self.flushed_through, self.is_catching_up);
        let (merge, sizes) = (merge.filter(|_| is_free), ledger.sizes);
        let late = merge.as_ref().map_or(0, |it| ledger.through() - it.cut());
        let late = late as f32 / (LEISURE_WINDOWS * sizes.window) as f32;
        let full = bytes as f32 / ample.max(1) as f32;
        let leisure = (1.0 - late.max(full).max(self.is_awaited.into())).max(0.0);
        let is_long = (merge.iter()).any(|it| it.bytes > sizes.cuts_per_fold * sizes.cut_bytes);
        let may_begin = self.wait_in(line, ledger.log(), is_long && leisure > 0.0);
        let merge = match merge {
            None if is_free => {
                (ledger.store.take_owed_fold()).or_else(|| ledger.store.take_piecing())?
            }
            _ => merge.filter(|_| may_begin)?,
        };
        self.is_merging = true;
        Some(StoreJob(ledger.log(), Task::Merge(merge.into(), leisure)))
    }

    /// While they have time, the logs take turns at long merges. Five at once would each keep a log from flushing for
    /// five times as long. Returns whether this log may go on.
    fn wait_in(&mut self, line: &mut Vec<usize>, log: usize, needs_a_turn: bool) -> bool {
        if self.has_had_its_turn || !needs_a_turn {
            line.retain(|it| *it != log);
        }
        if needs_a_turn && !line.contains(&log) {
            line.push(log);
        }
        self.has_had_its_turn = line.first() == Some(&log);
        self.has_had_its_turn || !needs_a_turn
    }

    /// The files that must be read before the box counts as a copy, with their rows.
    pub fn unchecked(&self, ledger: &Ledger) -> BTreeMap<Name, u64> {
        let segments = ledger.store.segments(Partition::ALL).into_iter();
        let segments = segments.filter(|it| it.is_unchecked());
        let segments = segments.map(|it| (it.name(), it.summary().rows));
        (segments.chain(self.unchecked_blocks(ledger).map(|it| (it, 0)))).collect()
    }

    pub fn unchecked_blocks(&self, ledger: &Ledger) -> impl Iterator<Item = Name> {
        (self.doubted_blocks.iter().copied()).filter(|it| ledger.chain.has(it))
    }

    /// The blocks after this index may have the only copy of some change on this disk.
    pub fn keeps_chain_after(&self, ledger: &Ledger) -> u64 {
        self.needs_chain_after
            .min(ledger.store.merged_through(Partition::ALL))
    }
}

/// One log's files, as the host may work on them. It must queue the jobs that it is given, in order.
pub struct Files<'a> {
    pub(crate) storage: &'a mut Storage,
    pub(crate) ledger: &'a mut Ledger,
    pub(crate) goal: Option<&'a Tip>,
    pub(crate) awaits_a_commit: bool,
}

/// Questions.
impl Files<'_> {
    pub fn log(&self) -> usize {
        self.ledger.log()
    }

    /// The ledger's last entry.
    pub fn through(&self) -> Position {
        self.ledger.tip().through
    }

    pub fn format(&self) -> u16 {
        self.ledger.in_force().format
    }

    pub fn digests(&self) -> Digests {
        self.ledger.digests()
    }

    /// A restart would find the ledger at this index, or further.
    pub fn flushed_through(&self) -> u64 {
        self.storage.flushed_through
    }

    /// The index that the ledger must reach before Raft can take a snapshot or a copy.
    pub fn goal(&self) -> Option<u64> {
        self.goal.map(|it| it.through.index)
    }

    /// Whether the log ends in an entry that is not known to be committed.
    pub fn awaits_a_commit(&self) -> bool {
        self.awaits_a_commit
    }

    /// How many accounts have ever been enrolled in this log, and in how many partitions.
    pub fn size(&self) -> (u64, u64) {
        (
            self.ledger.standing.totals.enrollments,
            1 << self.ledger.store.bits(),
        )
    }

    /// The chain, but for blocks that no job has been queued for.
    pub fn blocks(&self) -> impl Iterator<Item = Name> {
        let unwritten = self.ledger.chain.unwritten.first().map(|it| it.name);
        (self.ledger.chain.names()).take_while(move |it| Some(*it) != unwritten)
    }

    /// With this box's segments, the blocks after this index make a whole ledger.
    pub fn keeps_chain_after(&self) -> u64 {
        self.storage.keeps_chain_after(self.ledger)
    }

    /// Those that this box stands on for any of these accounts.
    pub fn segments(&self, partition: Partition) -> Vec<Arc<Segment>> {
        self.ledger.store.segments(partition)
    }

    pub fn stands_on(&self, name: &Name) -> bool {
        match name.partition {
            Some(partition) => self.segments(partition).iter().any(|it| it.name() == *name),
            None => self.ledger.chain.has(name),
        }
    }

    pub fn gaps(&self) -> Vec<Gap> {
        self.ledger.store.gaps()
    }

    /// The box counts as no copy until each of these has been surveyed and taken.
    pub fn unchecked(&self) -> Vec<Name> {
        self.storage.unchecked(self.ledger).into_keys().collect()
    }

    /// Those of them that only a survey can clear, since something speaks against them.
    pub fn doubted(&self) -> Vec<Name> {
        let mut segments = self.segments(Partition::ALL);
        segments.retain(|it| it.is_unchecked() && !it.is_merely_unread());
        let names = segments.iter().map(|it| it.name());
        let names = names.chain(self.storage.unchecked_blocks(self.ledger));
        Vec::from_iter(BTreeSet::from_iter(names))
    }

    /// For the others.
    pub fn checks(&self) -> Vec<Check> {
        self.ledger.store.checks()
    }

    /// Files that the disk has failed to read, or no longer shows. That may pass.
    pub fn elusive(&self) -> Vec<Name> {
        self.ledger.store.elusive()
    }

    /// Only a ledger that had come so far can have sealed that segment. That proof needs no inventory.
    pub(crate) fn last_opened_cut(&self) -> Position {
        self.storage.last_opened_cut
    }

    /// Whether this segment would fill some of the gap.
    pub fn would_fill(&self, gap: Gap, name: &Name) -> bool {
        name.partition.is_some_and(|it| it.contains(gap.partition))
            && self.ledger.may_stand_on(name)
            && !self
                .ledger
                .store
                .covers(Worth::by_name(name), name, gap.through)
    }

    /// Whether this box has a copy of it in a later epoch, and no peer has a page more.
    pub fn has_resealed(&self, name: &Name) -> bool {
        self.storage.lost.is_some() && self.ledger.store.has_resealed(name)
    }

    /// Whether the ledger could learn from this block, by its name.
    pub fn would_go_on(&self, name: &Name) -> bool {
        let (own, is_block) = (self.through(), name.partition.is_none());
        let is_fork = |goal: &Tip| goal.includes(name.cut) == Some(false);
        is_block && name.cut > own && !self.goal.is_some_and(is_fork)
    }

    /// Whether the ledger may learn from more blocks now.
    pub fn can_absorb(&self) -> bool {
        !self.storage.is_behind && !self.storage.is_loading
    }

    /// Those of these files whose every change is in others that this box stands on or keeps, and has read or written.
    pub fn needless(&self, names: impl Iterator<Item = Name>) -> Vec<Name> {
        let (store, chain) = (&self.ledger.store, &self.ledger.chain);
        let kept = self.keeps_chain_after();
        // Memory may never have had its rows, if a start could not read it.
        let is_merged = |it: &Name| it.cut.index <= kept && store.has_replaced(Worth::Sound, it);
        let trusts_the_chain = self.storage.unchecked_blocks(self.ledger).next().is_none();
        let is_needless = |name: &Name| match name.partition {
            _ if self.storage.is_loading || self.stands_on(name) => false,
            None if self.storage.stranded >= Some(name.after.index) => false,
            Some(partition) => {
                // An old segment may have the last copy of a record that its successor lacks.
                let worth = match name.is_old() {
                    true => Worth::by_name(name),
                    false => Worth::Sound,
                };
                partition.bits() <= store.bits() && store.has_replaced(worth, name)
            }
            None => {
                name.cut.index < self.storage.flushed_through
                    && (is_merged(name) || (trusts_the_chain && name.after.index >= chain.from()))
            }
        };
        Vec::from_iter(names.filter(is_needless))
    }
}

/// Work.
impl Files<'_> {
    /// For a peer that asks for blocks through this index.
    pub fn flush_through(&mut self, index: u64) {
        let end = self.ledger.chain.end().index;
        self.storage.is_overdue |= end < index.min(self.ledger.through());
    }

    /// For a peer whose gap reaches past this box's segments, into its memory. Returns whether they reach it now.
    pub fn cut_through(&mut self, Gap { partition, through }: Gap) -> bool {
        let uncut = self.ledger.store.uncut_since(through);
        if through <= self.ledger.through() {
            for partition in uncut.into_iter().filter(|it| partition.contains(*it)) {
                let folds = false;
                self.ledger.cut(Cut { partition, folds });
                self.storage.is_overdue = true;
            }
        }
        let reaches = through <= self.ledger.store.merged_through(partition);
        self.storage.is_awaited |= !reaches;
        reaches
    }

    /// The ledger stands on a segment that adds anything, learns from a block that goes on from it, and notes damage.
    /// The file must have been synced.
    pub fn take(&mut self, survey: Survey) {
        let (name, is_sound) = (survey.name, survey.damaged_pages().is_empty());
        let mut same = name.partition.map_or(Vec::new(), |it| self.segments(it));
        same.retain(|it| it.name() == name);
        let was_doubted = self.storage.doubted_blocks.remove(&name);
        let was_trusted = same.iter().any(|it| it.was_found_sound())
            || (self.ledger.chain.has(&name) && !was_doubted);
        if was_trusted && !is_sound {
            self.ledger.store.doubt();
            self.storage.doubted_blocks = self.blocks().filter(|it| *it != name).collect();
        }
        if let Some(partition) = name
            .partition
            .filter(|_| same.iter().all(|it| it.is_damaged()))
        {
            self.ledger.store.purge_anew(partition);
        }
        match survey.content {
            Some(Content::Segment(segment)) => {
                if name.cut > self.through() {
                    self.storage.last_opened_cut = name.cut;
                }
                self.ledger.adopt(*segment)
            }
            Some(Content::Block(block)) if self.can_absorb() && self.would_go_on(&name) => {
                self.storage.is_catching_up = true;
                self.storage.is_overdue |= self.ledger.absorb(*block)
            }
            None if self.ledger.chain.has(&name) => {
                self.ledger.lose_block(name);
                self.storage.lost_bytes += name.size;
                self.storage.is_overdue = true;
            }
            Some(Content::Block(_)) | None => {}
        }
        let is_news = same.iter().all(|it| it.finding() != survey.finding);
        same.iter().for_each(|it| it.note(survey.finding));
        if let Some(partition) = name
            .partition
            .filter(|_| is_news && !is_sound && self.stands_on(&name))
        {
            self.ledger.store.try_piecing(partition);
            // Reads can fall back on this box's own segments only once those reach as far.
            if same.is_empty() {
                let through = name.cut.index;
                self.cut_through(Gap { partition, through });
            }
        }
        let has_failed = survey.finding == Finding::Failed && self.ledger.may_stand_on(&name);
        let is_unopened = has_failed && !self.stands_on(&name);
        let had_failed = self.ledger.store.note_opening(name, is_unopened);
        self.storage.has_regained_a_block |=
            had_failed && is_sound && name.partition.is_none() && !self.gaps().is_empty();
    }

    /// Makes a new ledger from the files on the disk, which replaces this one if it is further. It is for a box whose
    /// peers no longer have the blocks that go on from its own. `None` until all that it has is flushed.
    pub fn load(&mut self) -> Option<StoreJob> {
        let storage = &mut *self.storage;
        let is_flushed = storage.holds(self.ledger.tip()) && storage.flushing.is_none();
        storage.is_overdue |= !storage.holds(self.ledger.tip());
        (is_flushed && !std::mem::replace(&mut storage.is_loading, true))
            .then(|| StoreJob(self.ledger.log(), Task::Load(None)))
    }

    /// Lets go of old blocks. Some are spare, so that a peer which was away can catch up by them. None outlasts a sweep
    /// for that, since it may have a record that has been replaced. `listed` are the files on the disk.
    pub fn expire_blocks(&mut self, listed: &[Name], wanted_after: u64) {
        let (kept, ledger) = (self.keeps_chain_after(), &mut *self.ledger);
        let listed = BTreeSet::from_iter(listed);
        ledger.chain.loose.retain(|it, _| listed.contains(it));
        let spare = SPARE_CHAIN_CUTS.max(SPARE_CHAIN_LAPS << ledger.store.bits());
        let needless = ledger
            .chain
            .names()
            .rev()
            .skip_while(|it| it.cut.index > kept);
        let too_old = needless.into_iter().nth(spare).map_or(0, |it| it.cut.index);
        let swept = ledger.progress.schedule.sweeps_began[1];
        (ledger.chain).expire(kept.min(too_old.min(wanted_after).max(swept)));
        // A block that the ledger has stopped needing is kept until the next flush, which a quiet log puts off.
        let freed = self.storage.needs_chain_after + 1..=ledger.needs_chain_after();
        let oldest = ledger.chain.names().next();
        self.storage.is_overdue |= oldest.is_some_and(|it| freed.contains(&Chain::expiry(&it)));
    }
}
