//! One log's rows: the latest changes in memory, and the rest in segments. It is a log-structured merge tree, whose
//! write-ahead log is the ledger's chain.
//!
//! The accounts are split into *partitions*, by hash. Each has a table in memory. A *cut* freezes that table, and a merge
//! writes it to the partition's [`stack`] of segments.
//!
//! **A row leaves memory only when sound segments have it, and the log is a window past its last change.** The first
//! keeps every row on this box. The second lets every box rule alike, with no read.

mod cache;
mod check;
mod chunks;
mod folds;
mod merging;
pub(crate) mod parity;
mod purge;
mod schedule;
pub mod segments;
mod shelf;
mod sizes;
mod stack;
mod stock;
mod table;
mod unconverted;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

pub use self::cache::distrust_the_cache;
pub use self::check::{Check, mark_of_doubt};
pub(crate) use self::merging::Merging;
pub(crate) use self::purge::Purging;
pub(crate) use self::schedule::{Cut, Schedule};
use self::shelf::Stacks;
pub use self::shelf::{Reading, Shelf, Step, Stored};
pub use self::sizes::Sizes;
use self::stack::Stack;
pub(crate) use self::stack::Worth;
pub(crate) use self::stock::{Cause, Holes, Stock};
use self::table::Table;
pub(crate) use self::unconverted::Recovered;
use crate::base::hardware::Position;
use crate::base::keyring::Epoch;
use crate::governance::keys::AccountHash;
use crate::store::segments::{Key, Name, Partition, Plain, Record, Row, Segment, Successors};

const FIRST: u64 = Position::GENESIS.index;

pub(crate) struct Store {
    log: usize,
    window: u64,
    parts: Vec<Part>,
    /// The few that have frozen tables. Every tick looks at them.
    with_frozen: BTreeSet<usize>,
    /// Memory has seen every entry after this one. Tables from before it only wait for their merges.
    from: Position,
    shelf: Arc<Shelf>,
    /// Files that it could use, and that the disk fails to open.
    unreadable: Vec<Name>,
    /// The disk had a [`mark_of_doubt`].
    pub was_loaded_in_doubt: bool,
    /// By partition, the cut of the last fold, until that has been made. See [`folds`].
    owed_folds: BTreeMap<usize, Position>,
    /// The partitions whose damaged segments may make a sound one between them.
    to_piece: BTreeSet<usize>,
    unpurged: Successors,
    /// The rows of the chain's open block, in the order of their changes.
    pub changes: Plain,
}

/// What memory has of one partition.
struct Part {
    table: Table,
    /// The table has the changes after this entry.
    after: Position,
    /// The oldest comes first.
    frozen: VecDeque<Frozen>,
    /// But for `unpurged`, its segments hold no record that has ended.
    is_purged: bool,
}

#[derive(Clone)]
struct Frozen {
    table: Arc<Table>,
    /// This partition's share of it.
    bytes: usize,
    after: Position,
    cut: Position,
    epoch: Epoch,
    folds: bool,
}

/// A partition whose whole segments do not reach from the log's beginning through this index.
#[derive(Clone, Copy, Debug)]
pub struct Gap {
    pub partition: Partition,
    pub through: u64,
}

impl Part {
    /// Segments must have the changes up to here.
    fn memory_after(&self, from: Position) -> Position {
        self.frozen
            .front()
            .map_or(self.after, |it| it.after)
            .max(from)
    }
}

impl Frozen {
    fn is_in(&self, stack: &Stack) -> bool {
        stack.covers(Worth::Sound, self.after.index, self.cut.index)
    }
}

/// Rows.
impl Store {
    /// It is empty, and has a shelf of its own.
    pub fn new(log: usize, sizes: &Sizes) -> Self {
        let (shelf, from) = (Arc::<Shelf>::default(), Position::GENESIS);
        *shelf.write(log) = Stacks {
            by_partition: vec![Stack::default()],
            memory_from: from,
        };
        Self {
            log,
            window: sizes.window,
            parts: vec![Part {
                table: Table::default(),
                after: from,
                frozen: VecDeque::new(),
                is_purged: false,
            }],
            with_frozen: BTreeSet::new(),
            from,
            shelf,
            unreadable: Vec::new(),
            was_loaded_in_doubt: false,
            owed_folds: BTreeMap::new(),
            to_piece: BTreeSet::new(),
            unpurged: Successors::default(),
            changes: Plain::default(),
        }
    }

    /// For other threads' reads.
    pub fn shelf(&self) -> &Arc<Shelf> {
        &self.shelf
    }

    /// To the one that the five logs share.
    pub fn move_to(&mut self, shelf: Arc<Shelf>) {
        let stacks = std::mem::take(&mut *self.shelf.write(self.log));
        *shelf.write(self.log) = stacks;
        self.shelf = shelf;
    }

    /// The row, if it has changed lately. On every box that includes the last `Sizes::window` entries.
    /// Its record may be `AsBefore`.
    pub fn get(&self, key: Key) -> Option<Row<'_>> {
        let mut rows = self.newest_first(key);
        let mut row = rows.next()?;
        while row.record == Record::AsBefore
            && let Some(older) = rows.next()
        {
            row = row.over(older);
        }
        Some(row)
    }

    /// That row's head, which spares the search of older tables for its record.
    pub fn head(&self, key: Key) -> Option<&[u8]> {
        Some(self.newest_first(key).next()?.head)
    }

    fn newest_first(&self, key: Key) -> impl Iterator<Item = Row<'_>> {
        let part = &self.parts[Partition::of(key, self.bits()).number()];
        let frozen = part.frozen.iter().rev().take_while(|it| it.cut > self.from);
        let tables = std::iter::once(&part.table).chain(frozen.map(|it| &*it.table));
        tables.filter_map(move |table| table.get(key))
    }

    /// Only while an entry is applied.
    pub fn put(&mut self, row: Row) {
        self.changes.push(&row);
        let number = Partition::of(row.key, self.bits()).number();
        self.parts[number].table.put(row);
    }

    /// For a row of a block that ends at `cut`. [`Self::index`] must follow before the next read.
    pub fn learn(&mut self, row: Row, encoded: &[u8], cut: Position) {
        let number = Partition::of(row.key, self.bits()).number();
        if self.parts[number].after < cut {
            self.parts[number].table.queue(encoded);
            self.parts[number].table.lacks_records |= row.record == Record::MISSING;
        }
    }

    pub fn index(&mut self, partition: Partition) {
        let parts = partition.parts(self.bits());
        (self.parts[parts].iter_mut()).for_each(|it| it.table.index());
    }

    /// For each partition, the index through which a log that is applied through `last` needs no row in memory.
    pub fn needless_through(&self, last: u64) -> Vec<u64> {
        let (stacks, aged) = (self.shelf.read(self.log), last.saturating_sub(self.window));
        Vec::from_iter(stacks.by_partition.iter().map(|it| it.reach().min(aged)))
    }

    /// Before a start replays a block that ends at `cut`. It is spared the rows that it would shed, which are half of all.
    pub fn pass_over_merged(&mut self, cut: Position, needless_through: &[u64]) {
        for (part, through) in self.parts.iter_mut().zip(needless_through) {
            if cut.index <= *through && part.frozen.is_empty() && part.table.bytes() == 0 {
                part.after = part.after.max(cut);
            }
        }
    }

    /// Whether [`Self::get`] knows of every change to this account's rows after that index. If so, what was true then
    /// is true now, once memory is laid over it. Boxes differ in this, so no ruling may rest on it.
    pub fn has_every_change_after(&self, account: AccountHash, index: u64) -> bool {
        let part = &self.parts[Partition::of(Key::of(account), self.bits()).number()];
        part.memory_after(self.from).index <= index
    }

    pub fn bits(&self) -> u8 {
        self.parts.len().ilog2() as u8
    }

    fn partition(&self, number: usize) -> Partition {
        Partition::new(self.bits(), number).expect("it is one of the parts")
    }
}

/// From memory to the disk.
impl Store {
    /// `at` is the last entry that has been applied.
    pub fn cut(&mut self, Cut { partition, folds }: Cut, at: Position, epoch: Epoch) {
        let parts = partition.parts(self.bits());
        self.with_frozen.extend(parts.clone());
        if folds {
            self.owed_folds.extend(parts.clone().map(|it| (it, at)));
        }
        for part in self.parts[parts].iter_mut().filter(|it| it.after < at) {
            part.table.index();
            part.frozen.push_back(Frozen {
                bytes: part.table.bytes(),
                folds,
                table: std::mem::take(&mut part.table).into(),
                after: std::mem::replace(&mut part.after, at),
                cut: at,
                epoch,
            });
        }
    }

    /// Everything must have just been cut. The halves share what was frozen, and the segments, until they are merged.
    pub fn split_to(&mut self, bits: u8) {
        while self.bits() < bits {
            let half = |whole: &Part| {
                assert_eq!(whole.table.bytes(), 0, "its rows would be lost");
                let mut frozen = whole.frozen.clone();
                frozen.iter_mut().for_each(|it| it.bytes /= 2);
                Part {
                    table: Table::default(),
                    after: whole.after,
                    frozen,
                    is_purged: whole.is_purged,
                }
            };
            self.parts = self
                .parts
                .iter()
                .flat_map(|it| [it, it])
                .map(half)
                .collect();
            let halves =
                |(number, cut): (&usize, &Position)| [0, 1].map(|it| (2 * number + it, *cut));
            self.owed_folds = self.owed_folds.iter().flat_map(halves).collect();
            self.with_frozen = (0..self.parts.len()).collect();
            let stacks = &mut self.shelf.write(self.log).by_partition;
            *stacks = stacks.iter().flat_map(|it| [it, it]).cloned().collect();
        }
    }

    /// The entries up to this one will never be seen. Everything must have just been cut.
    pub fn skip_to(&mut self, from: Position) {
        self.parts.iter_mut().for_each(|part| part.after = from);
        // They may no longer be their accounts' latest.
        self.unpurged = Successors::default();
        (self.from, self.shelf.write(self.log).memory_from) = (from, from);
    }

    /// Forgets what it may, now that the log is applied through this index.
    pub fn shed(&mut self, through: u64) {
        let stacks = self.shelf.read(self.log);
        self.with_frozen.retain(|number| {
            let (part, stack) = (&mut self.parts[*number], &stacks.by_partition[*number]);
            let can_go = |it: &mut Frozen| it.cut.index + self.window <= through && it.is_in(stack);
            while part.frozen.pop_front_if(can_go).is_some() {}
            !part.frozen.is_empty()
        });
    }

    /// Calls `each` for the frozen tables that no sound segments have.
    fn unmerged<'a>(&'a self, mut each: impl FnMut(usize, &'a Frozen)) {
        let stacks = self.shelf.read(self.log);
        for &number in &self.with_frozen {
            let (part, stack) = (&self.parts[number], &stacks.by_partition[number]);
            let frozen = part.frozen.iter().filter(|it| !it.is_in(stack));
            frozen.for_each(|it| each(number, it));
        }
    }

    /// The bytes that wait for a merge.
    pub fn backlog(&self) -> usize {
        let mut bytes = 0;
        self.unmerged(|_, it| bytes += it.bytes);
        bytes
    }

    /// The oldest, if the chain is durable through its cut. A restart would ignore a segment that is ahead of the chain.
    pub fn next_merge(&self, durable: u64, is_hurried: bool) -> Option<Merging> {
        let mut oldest = None::<(usize, &Frozen)>;
        self.unmerged(|number, it| {
            oldest = oldest
                .filter(|(_, old)| old.cut <= it.cut)
                .or(Some((number, it)));
        });
        let (number, frozen) = oldest.filter(|(_, it)| it.cut.index <= durable)?;
        let stack = &self.shelf.read(self.log).by_partition[number];
        let stack = self.above_an_owed_fold(number, frozen, stack);
        let place = (self.log as u8, self.partition(number));
        Some(Merging::plan(place, frozen, &stack, is_hurried))
    }

    /// Of these accounts' changes, memory has none from this index or before that waits for a merge.
    pub fn merged_through(&self, partition: Partition) -> u64 {
        let numbers = partition.parts(self.bits());
        let tables = self.parts[numbers.clone()].iter().map(|it| it.after.index);
        let mut least = tables.min().unwrap_or(FIRST);
        self.unmerged(|number, it| {
            if numbers.contains(&number) {
                least = least.min(it.after.index);
            }
        });
        least
    }

    /// Those whose tables have changes from this index or before.
    pub fn uncut_since(&self, index: u64) -> Vec<Partition> {
        let numbers = (0..self.parts.len()).filter(|it| self.parts[*it].after.index < index);
        numbers.map(|it| self.partition(it)).collect()
    }

    pub fn memory_bytes(&self) -> usize {
        let frozen = self.parts.iter().flat_map(|part| &part.frozen);
        let tables = self.parts.iter().map(|part| part.table.bytes());
        tables.chain(frozen.map(|it| it.bytes)).sum()
    }
}

/// Segments.
impl Store {
    /// Stands on it, where it adds anything. The caller has found its cut to be in this log's history.
    pub fn adopt(&mut self, segment: Segment) {
        let (numbers, segment) = (self.numbers(&segment.name()), Arc::new(segment));
        let mut changed = None;
        for stack in &mut self.shelf.write(self.log).by_partition[numbers] {
            if let Some(new) = stack.with(&segment) {
                (*stack, changed) = (new, segment.name().partition);
            }
        }
        changed.into_iter().for_each(|it| self.try_piecing(it));
    }

    fn numbers(&self, name: &Name) -> std::ops::Range<usize> {
        match usize::from(name.log) == self.log {
            true => name.partition.unwrap_or(Partition::ALL).parts(self.bits()),
            false => 0..0,
        }
    }

    /// Those that it stands on for any of these accounts. One from before a split comes once for each part.
    pub fn segments(&self, partition: Partition) -> Vec<Arc<Segment>> {
        let stacks = &self.shelf.read(self.log).by_partition[partition.parts(self.bits())];
        stacks.iter().flat_map(Stack::segments).cloned().collect()
    }

    /// Those of its segments, and of the merges that it has yet to make.
    pub fn epochs(&self) -> Vec<Epoch> {
        let segments = self.segments(Partition::ALL);
        let mut epochs = Vec::from_iter(segments.iter().map(|it| it.name().epoch));
        self.unmerged(|_, it| epochs.push(it.epoch));
        epochs
    }

    /// Whether segments of such worth have all the rows of this segment or block, as far as that index.
    pub fn covers(&self, worth: Worth, name: &Name, through: u64) -> bool {
        let stacks = &self.shelf.read(self.log).by_partition[self.numbers(name)];
        (stacks.iter()).all(|it| it.covers(worth, name.after.index, name.cut.index.min(through)))
    }

    /// Whether that is so of all its rows, by segments that this incarnation has itself read or written.
    pub fn has_replaced(&self, worth: Worth, name: &Name) -> bool {
        let stacks = &self.shelf.read(self.log).by_partition[self.numbers(name)];
        (stacks.iter()).all(|it| it.is_known_to_cover(worth, name))
    }

    /// Every partition's segments reach from the log's beginning through this index.
    pub fn stored_through(&self) -> u64 {
        let stacks = self.shelf.read(self.log);
        (stacks.by_partition.iter().map(Stack::reach).min()).unwrap_or(FIRST)
    }

    /// The same, though some pages may be damaged.
    pub fn has_files_through(&self, index: u64) -> bool {
        let stacks = self.shelf.read(self.log);
        (stacks.by_partition.iter()).all(|it| it.covers(Worth::Damaged, FIRST, index))
    }

    pub fn memory_from(&self) -> Position {
        self.from
    }

    /// A segment of an earlier epoch, in a partition that has a hole.
    pub fn unmergeable_before(&self, epoch: Epoch) -> Option<Arc<Segment>> {
        let stacks = self.shelf.read(self.log);
        let has_a_hole = |it: &&Stack| {
            it.segments()
                .first()
                .is_some_and(|top| it.reach() < top.name().cut.index)
        };
        let mut segments = stacks
            .by_partition
            .iter()
            .filter(has_a_hole)
            .flat_map(Stack::segments);
        segments.find(|it| it.name().epoch < epoch).cloned()
    }

    /// Whether it stands on a copy that this incarnation has made of that segment.
    pub fn has_resealed(&self, name: &Name) -> bool {
        let all = name.partition.map_or(Vec::new(), |it| self.segments(it));
        (all.iter()).any(|it| {
            it.name() != *name
                && it.name().in_epoch(name.epoch) == *name
                && it.replaces.contains(name)
        })
    }

    /// After a replay. Where memory joins sound segments, any newer one is torn, or lies above a hole that no read
    /// could cross. Memory has its rows, and merges them again.
    pub fn drop_loose_segments(&mut self) {
        let stacks = &mut self.shelf.write(self.log).by_partition;
        for (part, stack) in self.parts.iter().zip(stacks) {
            if part.memory_after(self.from).index <= stack.reach() {
                *stack = stack.up_to(stack.reach());
            }
        }
    }

    pub fn gaps(&self) -> Vec<Gap> {
        let stacks = self.shelf.read(self.log);
        let gap = |(number, (part, stack)): (usize, (&Part, &Stack))| {
            let flaw = stack.last_flaw().unwrap_or_default();
            let through = part.memory_after(self.from).max(flaw).index;
            let partition = self.partition(number);
            (!stack.covers(Worth::Whole, FIRST, through)).then_some(Gap { partition, through })
        };
        let parts = self.parts.iter().zip(&stacks.by_partition);
        parts.enumerate().filter_map(gap).collect()
    }
}
