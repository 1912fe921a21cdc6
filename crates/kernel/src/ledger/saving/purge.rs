//! One purge, as a store's thread does it: it blanks the records that have ended, in every segment and block in use.
//! See `journal/purging.md`.

use std::io;

use crate::base::hardware::Disk;
use crate::base::tuning::{BLOCKS_PER_PURGE, OVERWRITE_BYTES};
use crate::governance::keys::Keys;
use crate::ledger::Ledger;
use crate::ledger::saving::chain::{Block, Holders};
use crate::store::Purging;
use crate::store::segments::{Heads, Name, Overwrite, Row, Successors};

pub(crate) struct Purge {
    log: usize,
    partitions: Vec<Purging>,
    blocks: Vec<(Name, Holders)>,
    successors: Successors,
    holders: Holders,
}

pub(crate) struct Purged {
    pub successors: Successors,
    /// They may still have such records.
    pub unread_blocks: Vec<Name>,
    /// It has left some blocks to the next.
    pub is_partial: bool,
}

impl Purge {
    /// Blanks what memory may yet write. `None` if there is nothing to do on the disk.
    pub fn begin(ledger: &mut Ledger, heads: &impl Heads) -> Option<Self> {
        let successors = ledger.store.successors();
        let partitions = ledger.store.begin_purge(&successors, heads);
        if partitions.is_empty() {
            return None;
        }
        let holders = Holders::among(successors.0.keys().copied());
        let (open, has_ended) = (&mut ledger.store.changes, |it: &Row| {
            successors.end(it, heads)
        });
        open.blank(0..open.text().len(), has_ended);
        ledger.chain.blank(&holders, has_ended);
        Some(Self {
            log: ledger.log(),
            partitions,
            blocks: ledger.chain.holders(),
            successors,
            holders,
        })
    }

    pub fn run(self, disk: &mut impl Disk, keys: &Keys, heads: &impl Heads) -> io::Result<Purged> {
        let (mut batch, mut unread_blocks) = (Vec::<Overwrite>::new(), Vec::new());
        let is_full = |batch: &[Overwrite]| {
            batch.iter().map(|it| it.sealed.len()).sum::<usize>() >= OVERWRITE_BYTES
        };
        for partition in self.partitions {
            // Two partitions can share a page from before a split, and the second must read what the first has made of it.
            if is_full(&batch) || batch.iter().any(|it| partition.reads(&it.file)) {
                Overwrite::make_all(disk, self.log, &std::mem::take(&mut batch))?;
            }
            batch.extend(partition.overwrites(disk, heads));
        }
        let mut first_readings = 0;
        for (name, holders) in (self.blocks.iter()).filter(|(_, it)| it.may_meet(&self.holders)) {
            if first_readings == BLOCKS_PER_PURGE {
                break;
            }
            let Some(opened) = Block::open(disk, keys, *name) else {
                unread_blocks.push(*name);
                continue;
            };
            first_readings += usize::from(holders.learn_from(&opened.block));
            let blanked = opened.block.blanked(|it| self.successors.end(it, heads));
            batch.extend(blanked.and_then(|it| it.overwrite(keys)));
            if is_full(&batch) {
                Overwrite::make_all(disk, self.log, &std::mem::take(&mut batch))?;
            }
        }
        Overwrite::make_all(disk, self.log, &batch)?;
        Ok(Purged {
            successors: self.successors,
            unread_blocks,
            is_partial: first_readings == BLOCKS_PER_PURGE,
        })
    }
}
