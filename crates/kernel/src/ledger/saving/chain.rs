//! The chain: files of all that a ledger has changed lately. It is what a restart replays, and what a box that has
//! fallen behind fetches.
//!
//! A *block* runs from one cut to the next, and is sealed by itself, under its name. A flush writes the open block as far
//! as it has come, and a later one writes it again under a new name. Only a purge or a repair overwrites one.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};

use super::blocks::Notes;
use crate::base::encode;
use crate::base::hardware::{Disk, Position};
use crate::base::tuning::MAX_STORED_FRAME_BYTES;
use crate::governance::keys::{Keys, TAG};
use crate::ledger::Ledger;
use crate::ledger::history::Tip;
use crate::store::segments::{Key, Name, Overwrite, PAGE, Plain, Row};
use crate::store::{Sizes, parity};

/// For a gap in the chain. It applies the ledger's next entry in that tip's history, if this box has logged it.
pub(crate) type Bridge = Box<dyn Fn(&mut Ledger, &Tip, &Keys) -> bool + Send>;

/// What a block has the whole of, so that no earlier block is needed for it.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Restates {
    pub charter: bool,
    /// It is an `Option` so that the block gets another size, and so another name.
    pub lanes: Option<u8>,
    /// The chain begins here. No later command carries a head from before it.
    pub window: bool,
}

pub(crate) struct Block {
    pub name: Name,
    pub(super) restates: Restates,
    /// What it restates, the ledger's notes, and then rows.
    text: Plain,
    rows_at: usize,
    holders: Holders,
}

/// Some bits of each account whose record a block has, so that a purge need not read the other blocks.
/// They are unknown until the block has been read.
#[derive(Clone, Default)]
pub(crate) struct Holders(Arc<OnceLock<Vec<u32>>>);

impl Holders {
    fn of(mut rows: &[u8]) -> Self {
        let rows = std::iter::from_fn(|| Row::take(&mut rows));
        Self::among(rows.filter(|it| it.record.is_secret()).map(|it| it.key))
    }

    pub fn among(keys: impl Iterator<Item = Key>) -> Self {
        let mut all = Vec::from_iter(keys.map(|it| (it.spread() >> 32) as u32));
        all.sort_unstable();
        Self(Arc::new(all.into()))
    }

    pub fn may_meet(&self, others: &Self) -> bool {
        let others = others.0.get().map_or(&[][..], Vec::as_slice);
        let meet = |own: &Vec<u32>| own.iter().any(|it| others.binary_search(it).is_ok());
        self.0.get().map_or(!others.is_empty(), meet)
    }

    /// Says whether they were unknown.
    pub fn learn_from(&self, block: &Block) -> bool {
        (block.holders.0.get()).is_some_and(|it| self.0.set(it.clone()).is_ok())
    }
}

/// A block from the disk, whose seal is true and whose shape has been checked.
pub(crate) struct Opened {
    pub block: Block,
    pub(super) notes: Notes,
}

impl Block {
    pub(super) fn new(name: Name, restates: Restates, notes: &Notes, rows: &[u8]) -> Self {
        let notes = encode(&(restates, notes));
        let mut text = Plain::with_room_for(notes.len() + rows.len());
        text.extend(&notes);
        text.extend(rows);
        let size = (text.text().len() + TAG) as u64;
        Self {
            name: Name { size, ..name },
            restates,
            text,
            rows_at: notes.len(),
            holders: Holders::of(rows),
        }
    }

    pub fn rows(&self) -> &[u8] {
        &self.text.text()[self.rows_at..]
    }

    /// `None` if it has no such record.
    pub fn blanked(&self, has_ended: impl Fn(&Row) -> bool) -> Option<Self> {
        let (mut text, rows) = (Plain::default(), self.rows_at..self.text.text().len());
        text.extend(self.text.text());
        let holders = self.holders.clone();
        (text.blank(rows, has_ended)).then_some(Self {
            text,
            holders,
            ..*self
        })
    }

    pub fn open(disk: &impl Disk, keys: &Keys, name: Name) -> Option<Opened> {
        Self::try_open(disk, keys, name).ok()?
    }

    /// The same, but it tells a failed read from damage.
    pub fn try_open(disk: &impl Disk, keys: &Keys, name: Name) -> io::Result<Option<Opened>> {
        let sealed = disk.read(&name.to_string(), 0, Self::len(name))?;
        Ok(Self::unseal(keys, name, &sealed))
    }

    /// Reads it again page by page, and makes up for one that is spoiled or cannot be read. The file stays as it is.
    pub(super) fn salvage(disk: &impl Disk, keys: &Keys, name: Name) -> Option<Opened> {
        let (file, mut sealed) = (name.to_string(), Vec::new());
        for offset in (0..Self::len(name)).step_by(PAGE) {
            let len = PAGE.min(Self::len(name) - offset);
            let page = disk
                .read(&file, offset as u64, len)
                .unwrap_or_else(|_| vec![0; len]);
            sealed.extend(Some(page).filter(|it| it.len() == len)?);
        }
        Self::unseal(keys, name, &sealed).or_else(|| {
            let (offset, len) = parity::extent(sealed.len());
            parity::repair(&mut sealed, &disk.read(&file, offset as u64, len).ok()?)?;
            Self::unseal(keys, name, &sealed)
        })
    }

    pub fn len(name: Name) -> usize {
        MAX_STORED_FRAME_BYTES.min(name.size as usize)
    }

    /// One that no box would write counts as damaged, though its seal is true.
    fn unseal(keys: &Keys, name: Name, sealed: &[u8]) -> Option<Opened> {
        let text = Plain::unseal(&name.sealer(keys)?, [0; 12], sealed)?;
        let ((restates, notes), rows): ((_, Notes), _) =
            postcard::take_from_bytes(text.text()).ok()?;
        let is_sound = notes.are_possible(&name, &Sizes::of(&keys.founding().charter))
            && Row::are_all(rows, |_| true);
        let holders = is_sound.then(|| Holders::of(rows))?;
        let rows_at = text.text().len() - rows.len();
        let block = Self {
            name,
            restates,
            text,
            rows_at,
            holders,
        };
        Some(Opened { block, notes })
    }

    fn seal(&self, keys: &Keys) -> Option<Vec<u8>> {
        let sealer = self.name.sealer(keys)?;
        let mut sealed = [self.text.text(), &[0; TAG]].concat();
        sealer.seal([0; 12], &[], &mut sealed);
        Some(sealed)
    }

    pub fn write(&self, disk: &mut impl Disk, keys: &Keys) -> io::Result<()> {
        let sealed = self.seal(keys);
        let sealed = sealed.ok_or_else(|| io::Error::other("the epoch's key is gone"))?;
        Self::put(disk, keys, self.name, sealed)?;
        disk.sync(&self.name.to_string())
    }

    /// Of all its file.
    pub fn overwrite(&self, keys: &Keys) -> Option<Overwrite> {
        Some(Overwrite {
            file: self.name.to_string(),
            offset: 0,
            sealed: parity::with_trailer(self.seal(keys)?),
        })
    }

    /// Writes its parity again if that is spoiled. It has pages of its own, so a power cut cannot harm the block.
    pub fn mend_parity(&self, disk: &mut impl Disk, keys: &Keys) -> io::Result<()> {
        let Some(Overwrite { file, sealed, .. }) = self.overwrite(keys) else {
            return Ok(());
        };
        let (offset, len) = parity::extent(Self::len(self.name));
        // A file with no parity is left so, since the disk may have no room.
        let stored = disk.read(&file, offset as u64, len);
        if stored.is_ok_and(|it| it.is_empty() || it == sealed[offset..]) {
            return Ok(());
        }
        disk.write(&file, offset as u64, &sealed[offset..])?;
        disk.sync(&file)
    }

    /// Writes a peer's copy, if it opens. This disk's may only have failed to be read, and be the last good one.
    pub fn adopt(disk: &mut impl Disk, keys: &Keys, name: Name, sealed: Vec<u8>) -> io::Result<()> {
        match Self::unseal(keys, name, &sealed) {
            Some(_) => Self::put(disk, keys, name, sealed),
            None => Ok(()),
        }
    }

    /// The caller syncs it.
    fn put(disk: &mut impl Disk, keys: &Keys, name: Name, sealed: Vec<u8>) -> io::Result<()> {
        let file = name.to_string();
        // It may be both fetched and made. A power cut in rewriting it would leave a hole before the later ones.
        if Self::open(disk, keys, name).is_some() {
            return Ok(());
        }
        let (offset, sealed) = (0, parity::with_trailer(sealed));
        // Its parity may still make up for the damage, and no other disk may have more.
        if !disk.read(&file, offset, 1).is_ok_and(|it| it.is_empty()) {
            return Overwrite::make_all(
                disk,
                name.log.into(),
                &[Overwrite {
                    file,
                    offset,
                    sealed,
                }],
            );
        }
        disk.write(&file, offset, &sealed)
    }
}

/// The blocks that this box has, or is about to write. Each begins where the one before it ends.
#[derive(Default)]
pub(crate) struct Chain {
    links: VecDeque<(Name, Restates, Holders)>,
    /// Those that have left it, or that a start has not replayed. They must be purged for as long as their files stay.
    pub loose: BTreeMap<Name, Holders>,
    /// Those of the last window, which can be written again from here.
    recent: VecDeque<Arc<Block>>,
    pub unwritten: Vec<Arc<Block>>,
}

impl Chain {
    /// It replaces a shorter block with the same beginning. After a gap, the chain begins anew.
    pub(super) fn add(&mut self, block: Arc<Block>, window: u64) {
        let Name { after, cut, .. } = block.name;
        let replaces = |last: &Name| last.after == after && (last.cut > after || cut == after);
        (self.links).pop_back_if(|(last, ..)| replaces(last));
        (self.recent).pop_back_if(|last| replaces(&last.name));
        if self.end() < after {
            (self.loose).extend(self.links.drain(..).map(|(name, _, it)| (name, it)));
        }
        self.links
            .push_back((block.name, block.restates, block.holders.clone()));
        self.recent.push_back(block);
        let is_old = |it: &mut Arc<Block>| it.name.cut.index + window <= cut.index;
        while self.recent.pop_front_if(is_old).is_some() {}
    }

    pub fn names(&self) -> impl DoubleEndedIterator<Item = Name> {
        self.links.iter().map(|(name, ..)| *name)
    }

    pub fn holders(&self) -> Vec<(Name, Holders)> {
        let linked = self.links.iter().map(|(name, _, it)| (*name, it.clone()));
        linked.chain(self.loose.clone()).collect()
    }

    /// In the blocks that may yet be written from memory.
    pub fn blank(&mut self, holders: &Holders, has_ended: impl Fn(&Row) -> bool) {
        for block in self.recent.iter_mut().chain(&mut self.unwritten) {
            if block.holders.may_meet(holders)
                && let Some(blanked) = block.blanked(&has_ended)
            {
                *block = blanked.into();
            }
        }
    }

    pub fn end(&self) -> Position {
        let last = self.names().next_back();
        last.map_or(Position::GENESIS, |it| it.cut)
    }

    pub fn has(&self, name: &Name) -> bool {
        let first = self.links.partition_point(|(it, ..)| it.cut < name.cut);
        self.links.range(first..).take(2).any(|(it, ..)| it == name)
    }

    pub fn bytes(&self) -> u64 {
        self.names().map(|it| it.size).sum()
    }

    /// It has every change after this index.
    pub fn from(&self) -> u64 {
        let first = self.names().next();
        first.map_or(Position::GENESIS, |it| it.after).index
    }

    /// Where the last block begins that restates this.
    pub(super) fn restated_after(&self, what: impl Fn(&Restates) -> bool) -> u64 {
        let last = self.links.iter().rfind(|(_, restates, _)| what(restates));
        last.map_or(Position::GENESIS, |(it, ..)| it.after).index
    }

    /// The least index that lets this block go. One that spans no entry restates what is needed after its cut.
    pub fn expiry(block: &Name) -> u64 {
        block.cut.index.max(block.after.index + 1)
    }

    /// Forgets the blocks that a replay after this index does not need.
    pub fn expire(&mut self, index: u64) {
        self.forget_while(|it| Self::expiry(it) <= index);
    }

    fn forget_while(&mut self, can_go: impl Fn(&Name) -> bool) {
        while self.links.len() > 1
            && let Some((name, _, holders)) = self.links.pop_front_if(|it| can_go(&it.0))
        {
            self.loose.insert(name, holders);
        }
    }

    /// Its file does not open. It is written again if memory has it, and otherwise the chain now begins after it.
    pub(super) fn lose(&mut self, name: Name) {
        match self.recent.iter().find(|it| it.name == name) {
            Some(block) => self.unwritten.push(block.clone()),
            None if self.has(&name) => self.forget_while(|it| it.cut <= name.cut),
            None => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{TearingDisk, context};

    #[test]
    fn a_power_cut_takes_no_block_that_was_on_the_disk_before_the_box_came_to_write_it() {
        let (keys, mut disk) = (context(1).keys, TearingDisk::default());
        let mut ledger = Ledger::new(&keys, 0);
        ledger.begin_next_entry();
        let block = ledger.take_unwritten().pop().unwrap();
        block.write(&mut disk, &keys).unwrap();
        disk.syncs_left = Some(0);
        assert!(block.write(&mut disk, &keys).is_err());
        assert!(Block::open(&disk, &keys, block.name).is_some());
    }
}
