//! Making a ledger from whatever files a disk has. A start does that, and so does a box that is too far behind to catch
//! up, once it has fetched a peer's chain. Damage is no error: the rest comes from peers.

use std::cmp::Reverse;
use std::io;

use super::blocks::{Notes, may_stand_on};
use super::chain::{Block, Bridge, Opened};
use crate::base::hardware::{Disk, Position};
use crate::base::tuning::MAX_REPLAYED_BYTES;
use crate::governance::keys::Keys;
use crate::ledger::Ledger;
use crate::store::segments::{Name, Partition, Segment};
use crate::store::{Worth, mark_of_doubt};

/// A file of this name, and then an index, says that the box has left its own chain for one that reaches so far. Whoever
/// forges or removes it gets no ledger that he could not get by removing blocks.
fn reload_prefix(log: usize) -> String {
    format!("reloaded-{log}-")
}

/// One log's files.
struct Listing {
    log: usize,
    /// The newest comes first.
    segments: Vec<Name>,
    /// The oldest comes first.
    blocks: Vec<Name>,
    reloads: Vec<u64>,
    is_in_doubt: bool,
    bridge: Option<Bridge>,
}

impl Listing {
    fn of(log: usize, disk: &impl Disk) -> Self {
        let (files, prefix) = (disk.list().unwrap_or_default(), reload_prefix(log));
        let names = files.iter().filter_map(|file| Name::parse(file));
        let own = names.filter(|name| usize::from(name.log) == log);
        let (mut segments, mut blocks): (Vec<_>, Vec<_>) =
            own.partition(|it| it.partition.is_some());
        segments.sort_by_key(|it| (Reverse(it.cut), it.after));
        // Of two blocks that end alike, the longer restates more.
        blocks.sort_by_key(|it| (it.cut, it.after, it.size));
        let index = |file: &String| file.strip_prefix(&prefix)?.parse().ok();
        Self {
            log,
            segments,
            blocks,
            reloads: files.iter().filter_map(index).collect(),
            is_in_doubt: files.contains(&mark_of_doubt(log)),
            bridge: None,
        }
    }
}

impl Ledger {
    /// For a start: the latest one that the box has stood on. Its journal has the entries after `checkpoint`.
    ///
    /// Blocks beyond a gap may have been fetched and never used. To take those would skip entries that the box has
    /// acknowledged, and has only in its journal. If it did use them, a checkpoint, a segment or a reload shows that.
    pub fn resume(log: usize, disk: &impl Disk, keys: &Keys, checkpoint: u64) -> Self {
        let files = Listing::of(log, disk);
        let reached = files.reloads.iter().copied().fold(checkpoint, u64::max);
        let mut ledger = Self::load_before(u64::MAX, &files, disk, keys);
        loop {
            let (from, segments) = (ledger.chain.from(), ledger.store.segments(Partition::ALL));
            if from <= reached.max(Position::GENESIS.index)
                || segments.iter().any(|it| from <= it.name().cut.index)
            {
                return ledger;
            }
            let earlier = Self::load_before(from, &files, disk, keys);
            if earlier.through() < reached || earlier.tip.forks_from(&ledger.tip) {
                return ledger;
            }
            ledger = earlier;
        }
    }

    /// For a box that has fetched a peer's chain, and has applied all that it can of its own. No later start goes back.
    pub(crate) fn reload(
        log: usize,
        disk: &mut impl Disk,
        keys: &Keys,
        bridge: Option<Bridge>,
    ) -> io::Result<Self> {
        let files = Listing {
            bridge,
            ..Listing::of(log, disk)
        };
        let ledger = Self::load_before(u64::MAX, &files, disk, keys);
        let file = |index| format!("{}{index}", reload_prefix(log));
        disk.write(&file(ledger.through()), 0, b"only the name counts\n")?;
        disk.sync(&file(ledger.through()))?;
        let mut others = files
            .reloads
            .into_iter()
            .filter(|it| *it != ledger.through());
        others.try_for_each(|it| disk.remove(&file(it)))?;
        Ok(ledger)
    }

    /// The latest one that is complete.
    pub fn load(log: usize, disk: &impl Disk, keys: &Keys) -> Self {
        Self::load_before(u64::MAX, &Listing::of(log, disk), disk, keys)
    }

    fn load_before(index: u64, files: &Listing, disk: &impl Disk, keys: &Keys) -> Self {
        let (log, mut blocks) = (files.log, files.blocks.clone());
        blocks.retain(|it| it.cut.index < index);
        let (mut found_damage, mut is_hasty) = (false, files.bridge.is_none());
        while let Some(last) = blocks.last() {
            let opened =
                Block::open(disk, keys, *last).or_else(|| Block::salvage(disk, keys, *last));
            let Some(Opened { notes, .. }) = opened else {
                found_damage |= blocks.pop().is_some();
                continue;
            };
            let mut ledger = Self::new(keys, log);
            ledger.store.was_loaded_in_doubt = files.is_in_doubt;
            ledger.store.split_to(notes.progress.schedule.bits);
            for name in &files.segments {
                if may_stand_on(&notes.tip, &ledger.store, name)
                    && !ledger.store.covers(Worth::to_replace(name), name, u64::MAX)
                {
                    match Segment::try_open(disk, keys, *name) {
                        Ok(segment) => segment.into_iter().for_each(|it| ledger.store.adopt(it)),
                        Err(_) => _ = ledger.store.note_opening(*name, true),
                    }
                }
            }
            let needed = notes.needs_chain_after.min(ledger.store.stored_through());
            let own = blocks
                .iter()
                .filter(|it| notes.tip.includes(it.cut) == Some(true));
            let own = own.filter(|it| it.cut.index >= needed || !is_hasty);
            let own = Vec::from_iter(own.copied());
            let complete = ledger.replay(disk, keys, (&own, files.bridge.as_ref()), &notes);
            found_damage |= ledger.found_damage;
            if complete == Some(notes.tip.through) {
                ledger.store.drop_loose_segments();
                // In a block of another history, a record may be newer than the row that seems to end it.
                for name in blocks {
                    if !ledger.chain.has(&name) && ledger.may_stand_on(&name) {
                        ledger.chain.loose.entry(name).or_default();
                    }
                }
                return Self {
                    found_damage,
                    ..ledger
                };
            }
            if !std::mem::take(&mut is_hasty) {
                // Blocks that are too old for this tip to vouch for may still make a ledger of their own.
                let last = complete.map_or(ledger.chain.from(), |it| it.index);
                blocks.retain(|it| it.cut.index <= last && it.cut < notes.tip.through);
                found_damage = true;
            }
        }
        Self {
            found_damage,
            ..Self::new(keys, log)
        }
    }

    fn read_block(&mut self, disk: &impl Disk, keys: &Keys, name: Name) -> Option<Opened> {
        let first_try = Block::try_open(disk, keys, name);
        let has_failed = first_try.is_err();
        first_try.ok().flatten().or_else(|| {
            let salvaged = Block::salvage(disk, keys, name);
            self.found_damage |= salvaged.is_some();
            self.store
                .note_opening(name, has_failed && salvaged.is_none());
            salvaged
        })
    }

    /// Returns the last entry at which it was complete. What comes before a gap is kept for its merges, since this
    /// box may have acknowledged it.
    fn replay(
        &mut self,
        disk: &impl Disk,
        keys: &Keys,
        (blocks, bridge): (&[Name], Option<&Bridge>),
        last: &Notes,
    ) -> Option<Position> {
        let (mut complete, mut bytes) = (None, 0);
        let mut needless = self.store.needless_through(last.tip.through.index);
        // A ruling needs every row of its window.
        needless.retain(|_| bridge.is_none());
        let versions = blocks.chunk_by(|a, b| a.after == b.after && a.cut > a.after);
        let within_reach = versions.rev().take_while(|versions| {
            let longest = versions[versions.len() - 1];
            bytes = longest.size.saturating_add(bytes);
            bytes <= MAX_REPLAYED_BYTES || longest.cut.index >= last.needs_chain_after
        });
        for versions in Vec::from_iter(within_reach).into_iter().rev() {
            let mut longest_first = versions.iter().rev();
            let Some(opened) = longest_first.find_map(|name| self.read_block(disk, keys, *name))
            else {
                self.found_damage = true;
                continue;
            };
            let name = opened.block.name;
            if let Some(bridge) =
                bridge.filter(|_| name.after > self.tip.through && self.is_complete())
            {
                self.store.index(Partition::ALL);
                while self.tip.through < name.after && bridge(self, &last.tip, keys) {}
            }
            if name.after > self.tip.through {
                self.skip_to(name);
                self.store.pass_over_merged(name.cut, &needless);
                self.learn_block(opened);
            } else {
                self.store.pass_over_merged(name.cut, &needless);
                self.absorb_unindexed(opened);
            }
            self.store.shed(self.through());
            complete = self.is_complete().then_some(self.tip.through).or(complete);
        }
        self.store.index(Partition::ALL);
        self.disown_unstored_events(Position::GENESIS);
        complete
    }
}
