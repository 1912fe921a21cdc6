//! What tests do to a ledger in place of a log, a call and a store's thread.

use hushvault_protocol::Version;

use crate::base::LOGS;
use crate::base::hardware::{Position, first_term};
use crate::fixtures::MemoryDisk;
use crate::governance::amendment::Amendment;
use crate::governance::keys::{AccountHash, Keys, TryId};
use crate::ledger::command::Command;
use crate::ledger::head::{Head, HeadRules};
use crate::ledger::rulings::{Known, NoRecord, Ruling};
use crate::ledger::stamps::{CarriedHeads, Stamp, Stamps};
use crate::ledger::{Committed, Ledger};
use crate::store::{Cut, Stored};

impl Ledger {
    pub(crate) fn for_each_log(keys: &Keys) -> [Self; LOGS] {
        std::array::from_fn(|log| Self::new(keys, log))
    }

    pub(crate) fn assume_amended(&mut self, amendment: &Amendment) {
        self.in_force = self.in_force.preview(amendment).unwrap();
    }

    pub(crate) fn assume_format(&mut self, format: u16) {
        self.in_force.format = format;
    }

    pub(crate) fn begin_next_entry(&mut self) {
        let Position { term, index } = self.tip.through;
        let index = index + 1;
        self.begin_entry(Position { term, index });
    }

    /// Likewise, as the first of a new era.
    pub(crate) fn begin_next_era(&mut self) {
        let Position { term, index } = self.tip.through;
        let (term, index) = (term + first_term(1), index + 1);
        self.begin_entry(Position { term, index });
    }

    pub(crate) fn leap_to(&mut self, index: u64) {
        self.tip.through.index = index;
    }

    /// Commits it in an entry of its own, as proposed by a box that is up to date. Nothing may have left memory.
    pub(crate) fn assume(&mut self, command: Command, keys: &Keys) -> Ruling {
        let mut stamps = [Stamp::from(Position::UNKNOWN); LOGS];
        stamps[self.log()] = self.stamp();
        let head = (command.needs_head()).map(|(account, _)| self.head_of(account));
        self.assume_stamped((command, head.as_ref()), stamps, keys)
    }

    pub(crate) fn assume_stamped(
        &mut self,
        (command, head): (Command, Option<&Head>),
        stamps: Stamps,
        keys: &Keys,
    ) -> Ruling {
        let mut heads = CarriedHeads::default();
        head.inspect(|head| heads.push(head));
        self.begin_next_entry();
        (self.batch.stamps, self.batch.is_outdated) = (stamps, false);
        let ruling = self.rule_on(Committed::assumed(command), &mut heads.iter(), keys);
        self.end_entry();
        ruling
    }

    pub(crate) fn read(&self, disk: &MemoryDisk, of: AccountHash, write: Option<TryId>) -> Stored {
        self.store.shelf().look_up(of, write).finish(disk).unwrap()
    }

    /// Merges every row into segments, and lets a window of entries pass, so that memory has none.
    pub(crate) fn shed_everything(&mut self, disk: &mut MemoryDisk, keys: &Keys) {
        self.cut(Cut {
            folds: true,
            ..Cut::EVERYTHING
        });
        while let Some(merging) = self.store.next_merge(u64::MAX, false) {
            self.adopt(merging.run(disk, keys, &HeadRules).unwrap().unwrap());
        }
        (0..self.window()).for_each(|_| self.begin_next_entry());
        self.store.shed(self.through());
    }

    /// This and the rest go by memory alone.
    pub(crate) fn head_of(&self, account: AccountHash) -> Head {
        self.overlay(account, &[], None).unwrap()
    }

    pub(crate) fn comparable(&self, account: AccountHash, id: TryId) -> Result<Version, Known> {
        (self.overlay(account, &[], Some((id, false))).unwrap()).comparable(id)
    }

    pub(crate) fn standing(&self, account: AccountHash) -> Result<u8, NoRecord> {
        self.head_of(account).standing()
    }

    pub(crate) fn held(&self, account: AccountHash) -> Option<TryId> {
        self.lane_view(account).held.map(|it| it.id)
    }

    pub(crate) fn fence(&self, account: AccountHash) -> Version {
        self.lane_view(account).fence
    }
}
