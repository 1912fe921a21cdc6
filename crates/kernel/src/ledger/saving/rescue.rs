//! Blocks stay beneath a lost page, since they may have the last copy of its rows. They would keep their epoch's key for
//! ever, and any record whose erasure this box has missed.
//!
//! A *rescue* writes those rows into a sound segment of the present epoch, and so the blocks become needless.

use std::io;

use super::chain::Block;
use crate::base::hardware::Disk;
use crate::base::keyring::Epoch;
use crate::governance::keys::Keys;
use crate::ledger::Ledger;
use crate::ledger::head::HeadRules;
use crate::store::segments::{Name, Partition, Plain, Row, Segment};
use crate::store::{Gap, Merging, Worth};

pub(crate) struct Rescue {
    pub partition: Partition,
    epoch: Epoch,
    /// In the order of their cuts.
    blocks: Vec<Name>,
}

impl Rescue {
    /// `None` if no block stays for this gap's sake.
    pub fn plan(ledger: &Ledger, Gap { partition, .. }: Gap) -> Option<Self> {
        let (epoch, from) = (ledger.epoch(), ledger.chain.from());
        let stays = |block: &Name| {
            let partition = Some(partition);
            let share = Name {
                partition,
                ..*block
            };
            block.cut.index <= from && !ledger.store.covers(Worth::Sound, &share, u64::MAX)
        };
        let blocks = Vec::from_iter(ledger.chain.loose.keys().copied().filter(stays));
        (!blocks.is_empty()).then_some(Self {
            partition,
            epoch,
            blocks,
        })
    }

    /// The segment speaks for every entry in its range, so it ends at the first block that is missing or does not open.
    pub fn run(self, disk: &mut impl Disk, keys: &Keys) -> io::Result<Option<Segment>> {
        let (mut kept, mut range, own) = (Plain::default(), None::<Name>, self.partition.keys());
        for name in self.blocks {
            if range.is_none_or(|it| name.after <= it.cut)
                && let Some(opened) = Block::open(disk, keys, name)
            {
                let mut rows = opened.block.rows();
                let rows = std::iter::from_fn(|| Row::take(&mut rows));
                rows.filter(|it| own.contains(&it.key))
                    .for_each(|it| kept.push(&it));
                let after = range.map_or(name.after, |it| it.after);
                range = Some(Name {
                    after,
                    ..name.in_epoch(self.epoch)
                });
            }
        }
        let merging = range.map(|it| Merging::of_rows(it, self.partition, kept.text()));
        merging.map_or(Ok(None), |it| it.run(disk, keys, &HeadRules))
    }
}
