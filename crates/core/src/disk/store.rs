//! The store: the record files and the ledger files. Nothing read from it is believed until it opens.

use std::io;
use std::sync::Arc;

use bytes::Bytes;

use crate::base::Seat;
use crate::base::hardware::Disk;
use crate::frames::{LogFrame, Records};
use crate::keys::Keys;
use crate::ledger::Put;
use crate::ledger::blocks::{CHUNK, Head, LEDGER_FILES, Piece};
use crate::ledger::record::{Locator, NO_VERSION, RECORD_FILES, Sealed, Slot, slot_offset};

pub struct StoreJob {
    pub(crate) log: usize,
    pub(crate) task: Task,
}

impl StoreJob {
    /// Only the jobs of one log need to run in order, so each log may have a store of its own.
    pub fn log(&self) -> usize {
        self.log
    }
}

pub(crate) enum Task {
    Put(Vec<Put>),
    /// Syncs the records and only then writes the blocks, so that a block on the disk vouches for its records.
    Flush(Vec<Piece>),
    /// For a peer, or for this box itself. `reply` comes back with `found` filled in.
    ReadRecords {
        asker: Seat,
        wanted: Vec<Locator>,
        reply: Records,
    },
    ReadBlocks {
        asker: Seat,
        offset: u64,
    },
    ReadRange {
        asker: Seat,
        first: Slot,
        slots: usize,
    },
    /// Finds out which of these records this disk lacks.
    FindMissing(Vec<Locator>),
    /// Writes those of the wanted records that open. `bytes` are a peer's slots, from `first` on.
    PutRange {
        wanted: Vec<Locator>,
        first: Slot,
        bytes: Bytes,
    },
    CheckRecords(Vec<Locator>),
    CheckBlocks(Head),
}

pub struct StoreDone {
    pub(crate) log: usize,
    pub(crate) result: io::Result<Done>,
}

pub(crate) enum Done {
    Put,
    Flushed,
    Read {
        asker: Seat,
        reply: LogFrame,
    },
    /// Both with the records that are still missing.
    FoundMissing(Vec<Locator>),
    PutRange(Vec<Locator>),
    DamagedRecords(Vec<Locator>),
    /// How far the chain holds, within one chunk.
    CheckedBlocks(Head),
}

/// Reads and writes the record files and ledger files. It blocks, so a box gives it a thread.
pub struct Store<D> {
    disk: D,
    keys: Arc<Keys>,
    /// After a failed write, a flush would vouch for records that are not there.
    failed: bool,
}

impl<D: Disk> Store<D> {
    pub fn new(disk: D, keys: Arc<Keys>) -> Self {
        Self {
            disk,
            keys,
            failed: false,
        }
    }

    pub fn run(&mut self, StoreJob { log, task }: StoreJob) -> StoreDone {
        let result = match task {
            _ if self.failed => Err(io::Error::other("an earlier write failed")),
            Task::Put(puts) => self.put(log, &puts).map(|()| Done::Put),
            Task::Flush(pieces) => self.flush(log, &pieces).map(|()| Done::Flushed),
            Task::ReadRecords {
                asker,
                wanted,
                mut reply,
            } => {
                let slots = wanted
                    .iter()
                    .map(|locator| locator.slot)
                    .zip(self.read_records(log, &wanted));
                reply.found = slots
                    .filter(|(_, sealed)| *sealed != Sealed::ERASED)
                    .collect();
                Ok(Done::Read {
                    asker,
                    reply: LogFrame::Records(reply),
                })
            }
            Task::ReadBlocks { asker, offset } => {
                let bytes = self.read_blocks(log, offset).into();
                Ok(Done::Read {
                    asker,
                    reply: LogFrame::Blocks { offset, bytes },
                })
            }
            Task::ReadRange {
                asker,
                first,
                slots,
            } => {
                let bytes =
                    self.disk
                        .read(RECORD_FILES[log], slot_offset(first), slots * Locator::LEN);
                let reply = LogFrame::Range {
                    first,
                    bytes: bytes.unwrap_or_default().into(),
                };
                Ok(Done::Read { asker, reply })
            }
            Task::FindMissing(wanted) => Ok(Done::FoundMissing(self.find_missing(log, &wanted))),
            Task::PutRange {
                wanted,
                first,
                bytes,
            } => self
                .put_range(log, wanted, first, &bytes)
                .map(Done::PutRange),
            Task::CheckRecords(locators) => {
                self.check_records(log, &locators).map(Done::DamagedRecords)
            }
            Task::CheckBlocks(from) => Ok(Done::CheckedBlocks(from.verify(
                &self.keys,
                log,
                &self.read_blocks(log, from.offset),
            ))),
        };
        self.failed = result.is_err();
        StoreDone { log, result }
    }

    fn put(&mut self, log: usize, puts: &[Put]) -> io::Result<()> {
        puts.chunk_by(|(a, _), (b, _)| a + 1 == *b)
            .try_for_each(|run| {
                let bytes: Vec<_> = run.iter().map(|(_, sealed)| sealed.0).collect();
                self.disk.write(
                    RECORD_FILES[log],
                    slot_offset(run[0].0),
                    bytes.as_flattened(),
                )
            })
    }

    fn flush(&mut self, log: usize, pieces: &[Piece]) -> io::Result<()> {
        self.disk.sync(RECORD_FILES[log])?;
        pieces.iter().try_for_each(|piece| {
            self.disk
                .write(LEDGER_FILES[log], piece.offset, &piece.bytes)
        })?;
        self.disk.sync(LEDGER_FILES[log])
    }

    /// One for each locator. What cannot be read counts as erased, and so as damaged.
    fn read_records(&self, log: usize, locators: &[Locator]) -> Vec<Sealed> {
        let mut records = Vec::with_capacity(locators.len());
        for run in locators.chunk_by(|a, b| a.slot.checked_add(1) == Some(b.slot)) {
            let bytes =
                self.disk
                    .read(RECORD_FILES[log], run[0].offset(), run.len() * Locator::LEN);
            let slots = bytes
                .as_deref()
                .unwrap_or_default()
                .chunks(Locator::LEN)
                .map(Sealed::from_slice);
            records.extend(
                slots
                    .chain(std::iter::repeat(Sealed::ERASED))
                    .take(run.len()),
            );
        }
        records
    }

    fn read_blocks(&self, log: usize, offset: u64) -> Vec<u8> {
        self.disk
            .read(LEDGER_FILES[log], offset, CHUNK)
            .unwrap_or_default()
    }

    fn find_missing(&self, log: usize, wanted: &[Locator]) -> Vec<Locator> {
        let found = wanted.iter().zip(self.read_records(log, wanted));
        let missing = found.filter(|(at, sealed)| {
            *sealed == Sealed::ERASED || at.open(&self.keys, sealed).is_none()
        });
        missing.map(|(at, _)| *at).collect()
    }

    fn put_range(
        &mut self,
        log: usize,
        mut wanted: Vec<Locator>,
        first: Slot,
        bytes: &[u8],
    ) -> io::Result<Vec<Locator>> {
        let mut puts = Vec::with_capacity(wanted.len());
        wanted.retain(|at| {
            let sealed = bytes
                .chunks(Locator::LEN)
                .nth((at.slot - first) as usize)
                .map(Sealed::from_slice);
            let sound = sealed.filter(|sealed| at.open(&self.keys, sealed).is_some());
            puts.extend(sound.map(|sealed| (at.slot, sealed)));
            sound.is_none()
        });
        self.put(log, &puts).map(|()| wanted)
    }

    /// Also erases again whatever an old disk has brought back into a free slot.
    fn check_records(&mut self, log: usize, locators: &[Locator]) -> io::Result<Vec<Locator>> {
        let mut damaged = Vec::new();
        for (locator, sealed) in locators.iter().zip(self.read_records(log, locators)) {
            if locator.version != NO_VERSION {
                damaged.extend(
                    locator
                        .open(&self.keys, &sealed)
                        .is_none()
                        .then_some(*locator),
                );
            } else if sealed != Sealed::ERASED {
                self.put(log, &[(locator.slot, Sealed::ERASED)])?;
            }
        }
        Ok(damaged)
    }
}
