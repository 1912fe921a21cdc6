//! One merge, as a store's thread does it: a frozen table over the segments beneath it.

use std::io;
use std::sync::Arc;

use super::stack::{Stack, Worth};
use super::table::Table;
use super::{FIRST, Frozen, Recovered};
use crate::base::hardware::{Disk, Position};
use crate::governance::keys::Keys;
use crate::store::segments::{
    Heads, Name, Partition, Record, Row, RowBuf, Scan, Segment, Unmerged, Writer, merge,
};

pub(crate) struct Merging {
    /// All but its size.
    name: Name,
    pub partition: Partition,
    table: Arc<Table>,
    beneath: Vec<Arc<Segment>>,
    recovered: Recovered,
    has_holes: bool,
    /// About how many it will write.
    pub bytes: u64,
}

/// About how many of its bytes are this partition's. It may be from before a split.
fn share(segment: &Segment, partition: Partition) -> u64 {
    let bits = segment.name().partition.map_or(0, Partition::bits);
    segment.summary().row_bytes >> (partition.bits() - bits)
}

impl Merging {
    /// The usual merges write each row about 20 times. A hurried one leaves every larger segment to a later merge, unless
    /// a rotation waits for that.
    pub(super) fn plan(
        (log, partition): (u8, Partition),
        frozen: &Frozen,
        stack: &Stack,
        is_hurried: bool,
    ) -> Self {
        let (mut after, mut bytes, mut beneath) = (frozen.after, frozen.bytes as u64, Vec::new());
        for segment in (stack.segments().iter()).filter(|it| it.name().cut <= frozen.cut) {
            let (name, share) = (segment.name(), share(segment, partition));
            // A small old segment costs no more to rewrite than the young one.
            let can_wait =
                (name.is_old() && !frozen.folds) || (is_hurried && name.epoch == frozen.epoch);
            if name.cut < after || segment.is_damaged() || (can_wait && share > bytes) {
                // It claims no more than it must. Then it joins that segment exactly, and so vouches for it for ever.
                after = after.max(name.cut.min(frozen.after));
                break;
            }
            (after, bytes) = (after.min(name.after), bytes + share);
            beneath.push(segment.clone());
        }
        Self {
            name: Name {
                log,
                partition: Some(partition),
                cut: frozen.cut,
                after,
                epoch: frozen.epoch,
                size: 0,
                lacks_records: false,
            },
            partition,
            table: frozen.table.clone(),
            beneath,
            recovered: Recovered::new(),
            has_holes: false,
            bytes,
        }
    }

    /// These are all the partition's changes in the range of that name, in their order.
    pub fn of_rows(range: Name, partition: Partition, mut rows: &[u8]) -> Self {
        let mut table = Table::default();
        std::iter::from_fn(|| Row::take(&mut rows)).for_each(|it| table.put(it));
        let frozen = Frozen {
            bytes: table.bytes(),
            table: table.into(),
            after: range.after,
            cut: range.cut,
            epoch: range.epoch,
            folds: false,
        };
        Self::plan((range.log, partition), &frozen, &Stack::default(), false)
    }

    /// Folds the whole stack, damaged segments and all. It fails unless the pages that open have every row.
    pub(super) fn piece_together(partition: Partition, stack: &Stack) -> Option<Self> {
        let beneath = stack.segments().to_vec();
        let top = beneath.first()?.name();
        stack
            .covers(Worth::Damaged, FIRST, top.cut.index)
            .then_some(())?;
        Some(Self {
            name: Name {
                partition: Some(partition),
                after: Position::GENESIS,
                size: 0,
                lacks_records: false,
                ..top
            },
            partition,
            table: Arc::default(),
            bytes: beneath.iter().map(|it| share(it, partition)).max()?,
            beneath,
            recovered: Recovered::new(),
            has_holes: true,
        })
    }

    pub(super) fn with(self, recovered: Recovered) -> Self {
        Self { recovered, ..self }
    }

    /// A peer's record takes the place of a mark, if it is the version that the head names.
    fn complete<'a>(&'a self, mut row: Row<'a>, heads: &impl Heads) -> Row<'a> {
        if row.record == Record::MISSING
            && let Some(theirs) = self.recovered.get(&row.key).map(RowBuf::row)
            && heads.share_a_record(theirs.head, row.head)
        {
            row.record = theirs.record;
        }
        row
    }

    /// The index since which it has been due.
    pub fn cut(&self) -> u64 {
        self.name.cut.index
    }

    /// `None` if it has met damage. The next plan leaves that segment out.
    pub fn run(
        self,
        disk: &mut impl Disk,
        keys: &Keys,
        heads: &impl Heads,
    ) -> io::Result<Option<Segment>> {
        match self.write(disk, keys, heads) {
            Ok(segment) => Ok(Some(segment)),
            Err(Unmerged::Damaged) => Ok(None),
            Err(Unmerged::Unwritten(error)) => Err(error),
        }
    }

    fn write(
        &self,
        disk: &mut impl Disk,
        keys: &Keys,
        heads: &impl Heads,
    ) -> Result<Segment, Unmerged> {
        let (partition, rows) = (self.partition, self.table.sorted(self.partition));
        let inputs = || {
            let beneath = (self.beneath.iter())
                .map(|it| Scan::of(it, partition.keys().start).with_holes(self.has_holes));
            Vec::from_iter(
                [Scan::of_rows(partition.keys(), &rows)]
                    .into_iter()
                    .chain(beneath),
            )
        };
        let (mut name, mut bytes) = (self.name, 0);
        if self.name.is_old() {
            // Nearly all of a disk is old segments, so they are worth a pass that only measures.
            merge(disk, partition, inputs(), heads, |_, row| {
                let row = self.complete(*row, heads);
                bytes += row.bytes() as u64;
                name.lacks_records |= row.record == Record::MISSING;
                Ok(())
            })?;
        } else {
            name.lacks_records = rows.iter().any(|row| row.record == Record::MISSING)
                || self.beneath.iter().any(|it| it.name().lacks_records);
            bytes += rows.iter().map(|row| row.bytes() as u64).sum::<u64>();
            bytes += (self.beneath.iter().map(|it| share(it, partition))).sum::<u64>();
        }
        let names = self.beneath.iter().map(|it| it.name());
        let replaces = Vec::from_iter(names.filter(|it| it.lacks_records || it.cut == name.cut));
        // It must not take the name of an input, and so remove that.
        for input in replaces
            .iter()
            .filter(|it| Name { size: 0, ..**it } == name)
        {
            bytes = bytes.max(Writer::bytes_to_exceed(input.size));
        }
        let mut out = Writer::create(keys, name, bytes)?;
        merge(disk, partition, inputs(), heads, |disk, row| {
            out.push(disk, &self.complete(*row, heads))
        })?;
        let mut segment = out.finish(disk)?;
        segment.replaces = replaces;
        Ok(segment)
    }
}
