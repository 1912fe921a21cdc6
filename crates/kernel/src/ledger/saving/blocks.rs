//! How a ledger becomes blocks of the [chain](super::chain), and learns from them.
//!
//! A block holds absolute values, so it can be learnt over any ledger that has come as far as its beginning.

use std::sync::Arc;

use hushvault_protocol::bytes::encoded_size;
use serde::{Deserialize, Serialize};

use super::chain::{Block, Opened, Restates};
use crate::base::encode;
use crate::base::hardware::Position;
use crate::base::keyring::Epoch;
use crate::governance::formats::{AFTER_0_2_0, AFTER_0_3_0};
use crate::governance::keys::Keys;
use crate::ledger::charter_commands::Enacted;
use crate::ledger::head::HeadRules;
use crate::ledger::history::Tip;
use crate::ledger::lanes::LaneChange;
use crate::ledger::{Ledger, Standing};
use crate::store::segments::{Heads, Name, Partition, Plain, Record, Row, Segment};
use crate::store::{Cut, Schedule, Sizes};

/// All that a block has but rows.
#[derive(Serialize, Deserialize)]
pub(super) struct Notes {
    pub tip: Tip,
    standing: Standing,
    pub progress: Progress,
    lanes: Vec<LaneChange>,
    /// All of them, if the block restates them.
    charter_commands: Vec<Enacted>,
    /// They close the block. Without any, a longer one will replace it.
    cuts: Vec<Cut>,
    /// What its writer needed of its own chain. It is only a hint.
    pub needs_chain_after: u64,
}

impl Notes {
    /// Whether a box could have written them into a block of that name.
    pub fn are_possible(&self, name: &Name, sizes: &Sizes) -> bool {
        let is_real = |it: Partition| Partition::new(it.bits(), it.number()).is_some();
        self.tip.through == name.cut
            && self.progress.schedule.bits <= sizes.most_bits
            && self.cuts.iter().all(|it| is_real(it.partition))
    }
}

/// It is the same on every box.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Progress {
    pub schedule: Schedule,
    blocks: u64,
    /// Of all changes, so that operators can compare boxes.
    digest: u64,
}

/// The block that is being filled. The store has its rows.
pub(in crate::ledger) struct Open {
    after: Position,
    restates: Restates,
    lanes: Vec<LaneChange>,
    cuts: Vec<Cut>,
    /// How many bytes of rows it had before this entry.
    row_bytes: usize,
}

impl Open {
    pub fn after(after: Position) -> Self {
        Self {
            after,
            restates: Restates::default(),
            lanes: Vec::new(),
            cuts: Vec::new(),
            row_bytes: 0,
        }
    }
}

/// Writing.
impl Ledger {
    pub(crate) fn begin_entry(&mut self, at: Position) {
        assert_eq!(
            at.index,
            self.through() + 1,
            "entries are applied in order, and each once"
        );
        if at.era() != self.tip.through.era() {
            // Boxes that were converted from an earlier release at different entries are alike from here on.
            let is_converted = self.awaits_takeover();
            self.progress.schedule.begin_era(&self.sizes, is_converted);
            self.progress.blocks = 0;
            // From format 7 on, a reopening hides no difference between two boxes.
            if self.in_force.format < AFTER_0_3_0 {
                self.progress.digest = 0;
            }
        }
        self.feed.begin_entry(self.tip.through, at);
        self.tip.advance(at);
        // The window after a switch repeats what the blocks before it are needed for, so that they can go.
        let window_began = at.index.saturating_sub(self.sizes.window);
        if let Some(switch) = self.switches_since(window_began).max() {
            self.open.restates.charter |= switch + 1 == at.index;
            self.restate_some_charges();
        }
    }

    /// The command has a number, so that it counts once however many boxes propose it.
    pub(crate) fn sweep(&mut self, step: u64) {
        let (index, schedule) = (self.through(), &mut self.progress.schedule);
        if step == schedule.steps {
            self.open.cuts.extend(schedule.sweep(&self.sizes, index));
            let oldest = schedule.sweeps_began[0].min(self.lanes_need_chain_after());
            self.tip.forget_before(oldest, self.in_force.format);
        }
    }

    /// Adds this entry's changes to the open block, and returns their bytes.
    pub(crate) fn note_changes(&mut self) -> usize {
        let (lanes, open) = (Vec::from_iter(self.lanes.take_changes()), &mut self.open);
        let rows = &self.store.changes.text()[open.row_bytes..];
        let (progress, mut bytes) = (&mut self.progress, rows.len());
        if !rows.is_empty() || !lanes.is_empty() {
            let (lanes, mut hasher) = (encode(&(progress.digest, &lanes)), blake3::Hasher::new());
            progress.digest = short(hasher.update(&lanes).update(rows).finalize());
            bytes += lanes.len().saturating_sub(size_of::<u64>());
        }
        open.row_bytes += rows.len();
        open.lanes.extend(lanes);
        bytes
    }

    pub(crate) fn end_entry(&mut self) {
        let mut events = self.feed.of_this_entry();
        events.retain(|_| self.in_force.format >= AFTER_0_2_0);
        // No merge writes events, so they count only enough to bound a block, at four times its usual size.
        let for_events = encoded_size(&events) / 4;
        self.open.lanes.extend(events);
        self.feed.end_entry();
        let (bytes, open, progress) = (self.note_changes(), &mut self.open, &mut self.progress);
        let (bytes, accounts) = (bytes + for_events, self.standing.totals.enrollments);
        open.cuts.extend(
            progress
                .schedule
                .count(&self.sizes, bytes, self.tip.through.index),
        );
        open.cuts
            .extend(progress.schedule.split(&self.sizes, accounts));
        self.open.restates.charter |= self.has_just_enacted();
        if !self.open.cuts.is_empty() {
            // Once a lap, so that the blocks before can go.
            let lap = 1 << self.progress.schedule.bits;
            self.open.restates.charter |= self.progress.blocks.is_multiple_of(lap);
            self.progress.blocks += 1;
            self.write_open_block();
            self.close_block();
        }
        self.sample_digest();
    }

    pub(crate) fn has_just_enacted(&self) -> bool {
        let last = self.charter_commands.last();
        last.is_some_and(|(index, _)| *index == self.through())
    }

    fn close_block(&mut self) {
        let closed = std::mem::replace(&mut self.open, Open::after(self.tip.through));
        closed.cuts.into_iter().for_each(|cut| self.cut(cut));
        if self.store.bits() < self.progress.schedule.bits {
            self.cut(Cut::EVERYTHING);
            self.store.split_to(self.progress.schedule.bits);
        }
        self.store.changes = Plain::default();
    }

    /// A box may also cut out of turn. Its segments then differ from its peers' for a while.
    pub(crate) fn cut(&mut self, cut: Cut) {
        self.store.cut(cut, self.tip.through, self.epoch());
    }

    pub(crate) fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Between two entries.
    pub(crate) fn switch_to(&mut self, epoch: Epoch) {
        self.epoch = self.epoch.max(epoch);
    }

    /// Call before each entry. The ledger takes none after a switch until the chip has the key, or a host could keep
    /// its box writing under one that a retired chip has.
    ///
    /// A box that is far behind may find that the fleet has since erased that key. A later one does as well.
    pub(crate) fn follow_epoch(&mut self, keys: &Keys) {
        let current = self.in_force().epochs.current;
        if self.lacks_a_key()
            && let Some((epoch, _)) = keys.keyring().keys.range(current..).next()
        {
            self.switch_to(*epoch);
        }
    }

    pub(crate) fn lacks_a_key(&self) -> bool {
        self.epoch() < self.in_force().epochs.current
    }

    fn write_open_block(&mut self) {
        let (open, charter) = (&self.open, self.charter_commands.iter());
        let notes = Notes {
            tip: self.tip.clone(),
            standing: self.standing.clone(),
            progress: self.progress,
            lanes: open.lanes.clone(),
            charter_commands: charter.filter(|_| open.restates.charter).cloned().collect(),
            cuts: open.cuts.clone(),
            needs_chain_after: self.needs_chain_after(),
        };
        let name = Name {
            log: self.log,
            partition: None,
            cut: self.tip.through,
            after: open.after,
            epoch: self.epoch(),
            size: 0,
            lacks_records: false,
        };
        let rows = self.store.changes.text();
        let block = Arc::new(Block::new(name, open.restates, &notes, rows));
        self.chain.unwritten.push(block.clone());
        self.chain.add(block, self.sizes.window);
    }

    /// Once these are written, a restart finds the ledger as it is now.
    pub(crate) fn take_unwritten(&mut self) -> Vec<Arc<Block>> {
        if !self.is_complete() {
            self.restate();
        } else if self.chain.end() < self.tip.through {
            self.write_open_block();
        }
        std::mem::take(&mut self.chain.unwritten)
    }

    fn restate(&mut self) {
        self.open.lanes.extend(self.lanes.restate());
        (self.open.restates.lanes, self.open.restates.charter) = (Some(0), true);
        self.write_open_block();
    }

    /// Memory has all that a damaged block had, so the box writes that again, and needs no peer.
    pub(crate) fn lose_block(&mut self, name: Name) {
        self.chain.lose(name);
        for partition in self.store.uncut_since(self.chain.from()) {
            let folds = false;
            self.cut(Cut { partition, folds });
        }
    }

    /// Begins the chain, for a ledger whose rows are all in segments and whose other state has been set. The store's
    /// `changes` must have every row that has changed since `after`.
    pub(crate) fn begin_chain(
        &mut self,
        after: Position,
        tip: Tip,
        schedule: Schedule,
    ) -> Arc<Block> {
        let at = tip.through;
        (self.tip, self.open) = (tip, Open::after(after));
        (self.progress.schedule, self.open.restates.window) = (schedule, true);
        self.chain = Default::default();
        self.restate();
        self.open = Open::after(at);
        self.chain.unwritten.pop().expect("it was just made")
    }
}

/// Reading.
impl Ledger {
    /// Learns from a block that is on this disk, if it goes on from this ledger's last entry.
    pub(crate) fn absorb(&mut self, block: Opened) -> bool {
        let own = self.tip.through;
        let goes_on = self.absorb_unindexed(block);
        if goes_on {
            self.disown_unstored_events(own);
        }
        self.store.index(Partition::ALL);
        goes_on
    }

    pub(super) fn absorb_unindexed(&mut self, opened: Opened) -> bool {
        let (name, notes, own) = (opened.block.name, &opened.notes, self.tip.through);
        let goes_on = name.after <= own && (name.cut > own || name.after == own);
        if name.log != self.log || !goes_on || notes.tip.includes(own) != Some(true) {
            return false;
        }
        if name.after > self.chain.end() {
            self.write_open_block();
        }
        self.open.after = name.after;
        self.switch_to(name.epoch);
        self.learn_block(opened);
        true
    }

    /// Before it learns a block beyond a gap. The ledger is not complete until enough blocks have followed that.
    pub(super) fn skip_to(&mut self, name: Name) {
        self.cut(Cut::EVERYTHING);
        self.store.skip_to(name.after);
        self.switch_to(name.epoch);
        (self.lanes, self.open) = (Default::default(), Open::after(name.after));
    }

    pub(super) fn learn_block(&mut self, opened: Opened) {
        let Opened { block, notes } = opened;
        let (restates, mut rows) = (block.restates, block.rows());
        // The format is not known yet: a start has the founders' until a block restates the charter.
        if !restates.window {
            let after = self.tip.through.max(block.name.after);
            self.feed.learn(&notes.lanes, after, notes.tip.through);
        }
        (self.tip, self.standing, self.progress) = (notes.tip, notes.standing, notes.progress);
        for enacted in notes
            .charter_commands
            .into_iter()
            .skip(self.charter_commands.len())
        {
            self.follow(enacted);
        }
        notes.lanes.iter().for_each(|it| self.lanes.learn(it));
        self.store.changes = Plain::default();
        if notes.cuts.is_empty() {
            self.store.changes.extend(rows);
        }
        while let (before, Some(mut row)) = (rows, Row::take(&mut rows)) {
            let (mut encoded, mut mended);
            encoded = &before[..before.len() - rows.len()];
            if row.record == Record::MISSING {
                (self.store).index(Partition::of(row.key, self.store.bits()));
                row = (self.store.get(row.key)).map_or(row, |own| HeadRules.mend(own, row));
                mended = Plain::default();
                mended.push(&row);
                encoded = mended.text();
            }
            self.store.learn(row, encoded, self.tip.through);
            if row.key.is_an_accounts_own() {
                self.absorbed_row(row.key.account(), row);
            }
        }
        self.last_tallies.forget_through(self.tip.through);
        self.open = Open {
            after: self.open.after,
            restates,
            lanes: notes.lanes,
            cuts: notes.cuts,
            row_bytes: self.store.changes.text().len(),
        };
        if !self.open.cuts.is_empty() || restates.window {
            self.close_block();
        }
        self.chain.add(block.into(), self.sizes.window);
    }

    /// The chain must have the changes after this index, for all but rows that have left the window. It is worked out
    /// from the blocks that are there, since a peer may have restated what this box has not.
    pub(crate) fn needs_chain_after(&self) -> u64 {
        let window = self.through().saturating_sub(self.sizes.window);
        let window = window.max(self.chain.restated_after(|it| it.window));
        let lanes = self.chain.restated_after(|it| it.lanes.is_some());
        let charter = self.chain.restated_after(|it| it.charter);
        window
            .min(lanes.max(self.lanes_need_chain_after()))
            .min(charter)
    }

    /// Whether a replay of its chain would rule as this ledger does.
    pub(crate) fn is_complete(&self) -> bool {
        self.chain.from() <= self.needs_chain_after()
    }

    /// Whether a restart would replay more than a lap for the lanes' sake.
    pub(crate) fn lane_chain_is_long(&self) -> bool {
        let lap_ago = self.chain.names().nth_back(1 << self.sizes.most_bits);
        lap_ago.is_some_and(|it| self.lanes_need_chain_after() < it.after.index)
    }

    /// Whether the segment is of this ledger's history. For one of an era that the tip has forgotten, a segment
    /// that begins at its very cut vouches.
    pub(crate) fn may_stand_on(&self, name: &Name) -> bool {
        may_stand_on(&self.tip, &self.store, name)
    }

    pub(crate) fn adopt(&mut self, segment: Segment) {
        if self.may_stand_on(&segment.name()) {
            self.store.adopt(segment);
        }
    }

    pub(crate) fn digest(&self) -> u64 {
        let all = (self.tip.through, self.progress.digest, &self.standing);
        short(blake3::hash(&encode(&all)))
    }
}

pub(super) fn may_stand_on(tip: &Tip, store: &crate::store::Store, name: &Name) -> bool {
    tip.includes(name.cut).unwrap_or_else(|| {
        let above = store.segments(name.partition.unwrap_or(Partition::ALL));
        tip.follows_in_its_era(name.cut) || above.iter().any(|it| it.name().after == name.cut)
    })
}

fn short(hash: blake3::Hash) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at]))
}
