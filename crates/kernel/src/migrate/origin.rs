//! A log's files, for a ledger that no commands have built: a test fleet's, or one from an earlier release.

use std::io;

use crate::base::hardware::{Disk, Position};
use crate::base::keyring::Epoch;
use crate::governance::keys::Keys;
use crate::ledger::Ledger;
use crate::ledger::history::Tip;
use crate::store::segments::{Name, Partition, Record, Row, Writer};
use crate::store::{Schedule, Sizes};

/// Write every one of its partitions, on any threads and in any order, and then its block.
pub struct Origin {
    log: usize,
    at: Position,
    schedule: Schedule,
}

impl Origin {
    /// The rows are those after the entry `at`. No later command may carry a head from before its block's changes.
    pub fn new(keys: &Keys, log: usize, at: Position, enrollments: u64) -> Self {
        assert!(at > Position::GENESIS, "at its beginning a log has no rows");
        let schedule = Schedule::for_accounts(&Sizes::of(&keys.founding().charter), enrollments);
        Self { log, at, schedule }
    }

    pub fn partitions(&self) -> impl Iterator<Item = Partition> {
        (0..).map_while(|number| Partition::new(self.schedule.bits, number))
    }

    /// The rows are in the order of their keys.
    pub fn write_partition(
        &self,
        disk: &mut impl Disk,
        keys: &Keys,
        partition: Partition,
        rows: &[Row],
    ) -> io::Result<Name> {
        let name = Name {
            log: self.log as u8,
            partition: Some(partition),
            cut: self.at,
            after: Position::GENESIS,
            epoch: Epoch::FOUNDING,
            size: 0,
            lacks_records: rows.iter().any(|row| row.record == Record::MISSING),
        };
        let bytes = rows.iter().map(|row| row.bytes() as u64).sum();
        let mut out = Writer::create(keys, name, bytes)?;
        rows.iter().try_for_each(|row| out.push(disk, row))?;
        Ok(out.finish(disk)?.name())
    }

    /// Give it a new ledger whose lanes, standing and charter commands have been set. Afterwards it has the tip for a
    /// journal's checkpoint, and `Ledger::load` finds it on the disk.
    #[cfg(any(test, feature = "twin"))]
    pub(crate) fn write_block(
        &self,
        disk: &mut impl Disk,
        keys: &Keys,
        ledger: &mut Ledger,
    ) -> io::Result<Name> {
        self.write_block_after(disk, keys, ledger, (self.at, Tip::at(self.at)))
    }

    /// The same, with the changes since an earlier entry: see [`Ledger::begin_chain`].
    pub(crate) fn write_block_after(
        &self,
        disk: &mut impl Disk,
        keys: &Keys,
        ledger: &mut Ledger,
        (after, tip): (Position, Tip),
    ) -> io::Result<Name> {
        let block = ledger.begin_chain(after, tip, self.schedule);
        block.write(disk, keys).map(|()| block.name)
    }
}
