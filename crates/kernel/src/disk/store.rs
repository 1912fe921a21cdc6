//! The store: the record files and the ledger files. Nothing read from it is believed until it opens.

use std::io;
use std::sync::Arc;

use bytes::Bytes;

use crate::base::Seat;
use crate::base::hardware::Disk;
use crate::frames::{LogFrame, Records};
use crate::keys::Keys;
use crate::ledger::blocks::{self, CHUNK, LEDGER_FILES, Piece};
use crate::ledger::chain::Head;
use crate::ledger::record::{Locator, NO_VERSION, RECORD_FILES, Sealed, Slot, slot_offset};
use crate::ledger::saved::SavedTables;
use crate::ledger::{Ledger, Put};

/// A slot's number and its record.
const FOUND_BYTES: usize = size_of::<Slot>() + Locator::LEN;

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
    /// For a peer. `reply` comes back with `found` filled in.
    ReadRecords {
        asker: Seat,
        wanted: Vec<Locator>,
        reply: Records,
    },
    ReadBlocks {
        asker: Seat,
        offset: u64,
    },
    /// Writes those of the wanted records that open, from what a peer has `found`. Without that, looks on this disk.
    TakeRecords {
        request: u64,
        wanted: Vec<Locator>,
        offered: Option<(Seat, Bytes)>,
    },
    /// Learning facts is mostly waiting for memory, so a rebuild does it here, for all five logs at once.
    Absorb(Box<Ledger>, Piece),
    Save(Box<Ledger>, SavedTables),
    /// With the saving, if it is whole.
    EndSaving(Option<SavedTables>),
    CheckRecords(Vec<Locator>),
    CheckBlocks(Head),
}

pub struct StoreDone {
    pub(crate) log: usize,
    pub(crate) result: io::Result<Done>,
}

pub(crate) enum Done {
    Nothing,
    Flushed,
    Read {
        asker: Seat,
        reply: LogFrame,
    },
    TookRecords {
        request: u64,
        from: Option<Seat>,
        sound: Vec<Put>,
    },
    Absorbed {
        lent: Box<Ledger>,
        valid: Piece,
        /// Those that the valid blocks name.
        records: Vec<Locator>,
    },
    /// A saving that fails harms nothing else.
    Saved(Box<Ledger>, io::Result<()>),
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
            Task::Put(puts) => self.put(log, &puts).map(|()| Done::Nothing),
            Task::Flush(pieces) => self.flush(log, &pieces).map(|()| Done::Flushed),
            Task::ReadRecords {
                asker,
                wanted,
                mut reply,
            } => {
                let mut found = Vec::with_capacity(wanted.len() * FOUND_BYTES);
                for (at, sealed) in wanted.iter().zip(self.read_records(log, &wanted)) {
                    if sealed != Sealed::ERASED {
                        found.extend(at.slot.to_le_bytes());
                        found.extend(sealed.0);
                    }
                }
                reply.found = found.into();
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
            Task::TakeRecords {
                request,
                wanted,
                offered,
            } => {
                let (from, found) = offered.unzip();
                let sound = self.take_records(log, wanted, found);
                sound.map(|sound| Done::TookRecords {
                    request,
                    from,
                    sound,
                })
            }
            Task::Absorb(mut lent, mut valid) => {
                let mut records = Vec::new();
                let len = lent.absorb_blocks(&self.keys, &valid.bytes, |at| records.push(at));
                valid.bytes.truncate(len);
                Ok(Done::Absorbed {
                    lent,
                    valid,
                    records,
                })
            }
            Task::Save(lent, tables) => {
                let result = tables.save(&lent, &mut self.disk, &self.keys);
                Ok(Done::Saved(lent, result))
            }
            Task::EndSaving(whole) => {
                SavedTables::end(whole, log as u8, &mut self.disk).map(|()| Done::Nothing)
            }
            Task::CheckRecords(locators) => {
                self.check_records(log, &locators).map(Done::DamagedRecords)
            }
            Task::CheckBlocks(from) => Ok(Done::CheckedBlocks(blocks::verify(
                from,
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

    /// Returns those that open, by rising slot.
    fn take_records(
        &mut self,
        log: usize,
        mut wanted: Vec<Locator>,
        found: Option<Bytes>,
    ) -> io::Result<Vec<Put>> {
        wanted.sort_unstable();
        let mut sound: Vec<Put> = match &found {
            Some(found) => (found.as_chunks::<FOUND_BYTES>().0.iter())
                .map(|&[a, b, c, d, sealed @ ..]| {
                    (Slot::from_le_bytes([a, b, c, d]), Sealed(sealed))
                })
                .collect(),
            None => (wanted.iter().map(|at| at.slot))
                .zip(self.read_records(log, &wanted))
                .filter(|(_, sealed)| *sealed != Sealed::ERASED)
                .collect(),
        };
        sound.retain(|(slot, sealed)| {
            let at = wanted.binary_search_by_key(slot, |at| at.slot);
            at.is_ok_and(|at| wanted[at].open(&self.keys, sealed).is_some())
        });
        sound.sort_unstable_by_key(|(slot, _)| *slot);
        if found.is_some() {
            self.put(log, &sound)?;
        }
        Ok(sound)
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
