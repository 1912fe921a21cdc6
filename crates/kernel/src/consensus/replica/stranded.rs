//! Entries are *stranded* if this box has logged them, and its ledger has jumped past them to a peer's chain. That
//! happens when a block before them cannot be read.
//!
//! They may be the last copy. So the box keeps them, and its older blocks, until segments have their rows. Should the
//! block come back, a new ledger applies them on its way.

use super::Replica;
use super::apply::later_format_in;
use crate::consensus::journal::salvage::Salvage;
use crate::consensus::raft::Consensus;
use crate::ledger::Ledger;
use crate::ledger::saving::chain::Bridge;

impl Replica {
    /// For a ledger that has just been loaded.
    pub(super) fn find_stranded(&mut self) {
        let (tip, jump) = (self.ledger.tip(), self.ledger.store.memory_from());
        self.storage.stranded = self.consensus.salvage.last_in(tip, jump.index);
        self.release_stranded();
    }

    pub(super) fn release_stranded(&mut self) {
        let store = &self.ledger.store;
        (self.storage.stranded)
            .take_if(|last| self.has_been_whole || store.has_files_through(*last));
    }

    /// The index of the last.
    pub fn stranded(&self) -> Option<u64> {
        self.storage.stranded
    }

    /// The journal has shown these entries, at a start or once a read has passed. The block may be back too.
    pub fn take_salvage(&mut self, more: &Salvage) {
        self.consensus.salvage.add(more);
        self.find_stranded();
        self.must_reload |= self.stranded().is_some();
    }

    pub(super) fn bridge(&self) -> Option<Bridge> {
        let salvage = self.stranded().map(|_| self.consensus.salvage.clone())?;
        Some(Box::new(move |ledger: &mut Ledger, tip, keys| {
            ledger.follow_epoch(keys);
            let entry = Consensus::salvaged(&salvage, tip, ledger.through() + 1);
            let Some((at, batches)) = entry.and_then(|it| Some((it.at, it.batches?))) else {
                return false;
            };
            let mut commands = batches.iter().flat_map(|it| &it.commands);
            if ledger.lacks_a_key() || commands.any(|it| later_format_in(it).is_some()) {
                return false;
            }
            ledger.begin_entry(at);
            for batch in batches {
                ledger.begin_batch(batch.seen, batch.stamps);
                let mut heads = batch.heads.iter();
                for command in batch.commands {
                    ledger.rule_on(command, &mut heads, keys);
                }
            }
            ledger.end_entry();
            true
        }))
    }
}
