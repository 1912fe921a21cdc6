//! The records in entries that this box has logged, and may never apply: those of an earlier start or era, and those
//! that a snapshot overtakes. It has acknowledged them, and every other copy may be lost.
//!
//! It need not know which were committed. The ledger names each record by its digest, so when the facts come from a
//! peer, they pick out the right ones.

use std::collections::BTreeMap;

use crate::base::tuning::MAX_SALVAGED_BYTES;
use crate::frames::{Batch, Entry};
use crate::keys::Keys;
use crate::ledger::Put;
use crate::ledger::blocks::Written;
use crate::ledger::record::{Digest, Sealed};

#[derive(Clone, Default)]
pub(crate) struct Salvage(BTreeMap<Digest, Box<Sealed>>);

impl Salvage {
    pub fn keep(&mut self, entry: &Entry) {
        let batches = Batch::all_in(entry).unwrap_or_default();
        let commands = batches.into_iter().flat_map(|batch| batch.commands);
        let records = commands.filter_map(|command| command.into_record());
        let room = MAX_SALVAGED_BYTES / size_of::<Sealed>() - self.0.len();
        (self.0).extend(records.take(room).map(|it| (it.digest(), it)));
    }

    pub fn put(&self, keys: &Keys, Written { at, digest }: &Written) -> Option<Put> {
        let record = self.0.get(&(*digest)?)?.open_proposed(keys, at.account)?;
        Some((at.slot, at.seal(keys, &record)))
    }
}
