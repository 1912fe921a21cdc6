//! What the upkeep does on a store's thread. It handles only sealed bytes, and asks the kernel whether they open.

use std::io;

use bytes::Bytes;

use crate::kernel::hardware::Disk;
use crate::kernel::{
    self, CHUNK, Head, LEDGER_FILES, Locator, NO_VERSION, Put, RECORD_FILES, Sealed, Seat, Slot,
    Store, StoreJob,
};
use crate::policy::Event;
use crate::policy::messages::{LogMessage, Records};

/// A slot's number and its record.
const FOUND_BYTES: usize = size_of::<Slot>() + Locator::LEN;

pub enum Job {
    Vault(StoreJob),
    Upkeep(usize, Task),
}

pub enum Task {
    /// For a peer. The reply comes back with `found` filled in.
    ReadRecords(Seat, Vec<Locator>, Records),
    /// For a peer, from this offset.
    ReadBlocks(Seat, u64),
    /// Writes those of the wanted records that open, from what a peer has `found`. Without that, looks on this disk.
    TakeRecords {
        request: u64,
        wanted: Vec<Locator>,
        offered: Option<(Seat, Bytes)>,
    },
    CheckRecords(Vec<Locator>),
    CheckBlocks(Head),
}

pub enum Done {
    /// The reply for this peer.
    Read(Seat, LogMessage),
    /// For this request, and from this peer if from any.
    TookRecords(u64, Option<Seat>, Vec<Put>),
    DamagedRecords(Vec<Locator>),
    /// How far the chain holds, within one chunk.
    CheckedBlocks(Head),
}

impl Job {
    pub fn log(&self) -> usize {
        match self {
            Self::Vault(job) => job.log(),
            Self::Upkeep(log, _) => *log,
        }
    }

    /// It blocks.
    pub fn run(self, store: &mut Store<impl Disk>) -> Event {
        match self {
            Self::Vault(job) => Event::Vault(kernel::Event::Store(store.run(job))),
            Self::Upkeep(log, task) => match store.unless_failed(|it| perform(it, log, task)) {
                Ok(done) => Event::Upkeep(log, done),
                Err(error) => Event::Vault(kernel::Event::Failed(error)),
            },
        }
    }
}

fn perform(store: &mut Store<impl Disk>, log: usize, task: Task) -> io::Result<Done> {
    Ok(match task {
        Task::ReadRecords(asker, wanted, mut reply) => {
            let mut found = Vec::with_capacity(wanted.len() * FOUND_BYTES);
            for (at, sealed) in wanted.iter().zip(read_records(store, log, &wanted)) {
                if sealed != Sealed::ERASED {
                    found.extend(at.slot.to_le_bytes());
                    found.extend(sealed.0);
                }
            }
            reply.found = found.into();
            Done::Read(asker, LogMessage::Records(reply))
        }
        Task::ReadBlocks(asker, offset) => {
            let bytes = read_blocks(&store.disk, log, offset).into();
            Done::Read(asker, LogMessage::Blocks { offset, bytes })
        }
        Task::TakeRecords {
            request,
            wanted,
            offered,
        } => {
            let (from, found) = offered.unzip();
            Done::TookRecords(request, from, take_records(store, log, wanted, found)?)
        }
        Task::CheckRecords(locators) => Done::DamagedRecords(check_records(store, log, &locators)?),
        Task::CheckBlocks(from) => {
            let bytes = read_blocks(&store.disk, log, from.offset);
            Done::CheckedBlocks(store.verify(log, from, &bytes))
        }
    })
}

/// One for each locator. What cannot be read counts as erased, and so as damaged.
fn read_records(store: &Store<impl Disk>, log: usize, locators: &[Locator]) -> Vec<Sealed> {
    let mut records = Vec::with_capacity(locators.len());
    for run in locators.chunk_by(|a, b| a.slot.checked_add(1) == Some(b.slot)) {
        let bytes = (store.disk).read(RECORD_FILES[log], run[0].offset(), run.len() * Locator::LEN);
        let slots = bytes.as_deref().unwrap_or_default().chunks(Locator::LEN);
        let erased = std::iter::repeat(Sealed::ERASED);
        records.extend(slots.map(Sealed::from_slice).chain(erased).take(run.len()));
    }
    for (at, record) in locators.iter().zip(&mut records) {
        *record = store.held(log, at.slot).unwrap_or(*record);
    }
    records
}

fn read_blocks(disk: &impl Disk, log: usize, offset: u64) -> Vec<u8> {
    let bytes = disk.read(LEDGER_FILES[log], offset, CHUNK);
    bytes.unwrap_or_default()
}

/// Returns those that open, by rising slot.
fn take_records(
    store: &mut Store<impl Disk>,
    log: usize,
    mut wanted: Vec<Locator>,
    found: Option<Bytes>,
) -> io::Result<Vec<Put>> {
    wanted.sort_unstable();
    let mut sound: Vec<Put> = match &found {
        Some(found) => (found.as_chunks::<FOUND_BYTES>().0.iter())
            .map(|&[a, b, c, d, sealed @ ..]| (Slot::from_le_bytes([a, b, c, d]), Sealed(sealed)))
            .collect(),
        None => (wanted.iter().map(|at| at.slot))
            .zip(read_records(store, log, &wanted))
            .filter(|(_, sealed)| *sealed != Sealed::ERASED)
            .collect(),
    };
    sound.retain(|(slot, sealed)| {
        let at = wanted.binary_search_by_key(slot, |at| at.slot);
        at.is_ok_and(|at| store.opens(&wanted[at], sealed))
    });
    sound.sort_unstable_by_key(|(slot, _)| *slot);
    if found.is_some() {
        store.put(log, &sound)?;
    }
    Ok(sound)
}

/// Also erases again whatever an old disk has brought back into a free slot.
fn check_records(
    store: &mut Store<impl Disk>,
    log: usize,
    locators: &[Locator],
) -> io::Result<Vec<Locator>> {
    let (records, mut damaged) = (read_records(store, log, locators), Vec::new());
    let mut erasures = Vec::new();
    for (locator, sealed) in locators.iter().zip(records) {
        if locator.version != NO_VERSION {
            damaged.extend((!store.opens(locator, &sealed)).then_some(*locator));
        } else if sealed != Sealed::ERASED {
            erasures.push((locator.slot, Sealed::ERASED));
        }
    }
    store.put(log, &erasures)?;
    Ok(damaged)
}
