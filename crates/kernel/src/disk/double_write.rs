//! A double write, as in InnoDB, for the record files and the ledger files.
//!
//! What is written there shares its blocks with what was acknowledged long ago, and which the journal no longer has.
//! All boxes write the same block at about the same time, so one power cut could tear every copy of it. So each such
//! block is first synced to a *spare* file, as it is going to be, and a start writes it again from there.
//!
//! A spare that is whole always holds the file's latest write, so using it twice does no harm. It has only sealed
//! bytes, and an operator who forges one could as well have edited the file.

use std::collections::BTreeMap;
use std::io;

use crate::base::encode;
use crate::base::hardware::Disk;
use crate::base::tuning::{MAX_DOUBLE_WRITES, MAX_STORED_FRAME_BYTES};
use crate::ledger::blocks::{LEDGER_FILES, Piece};
use crate::ledger::record::RECORD_FILES;

/// Durable when it returns. A power cut meanwhile spoils no block that held anything before.
pub(crate) fn write(disk: &mut impl Disk, file: &str, pieces: &[Piece]) -> io::Result<()> {
    let spare = spare_of(file);
    for pieces in pieces.chunks(MAX_DOUBLE_WRITES) {
        let mut bytes = pack(file, &blocks_at_risk(disk, file, pieces));
        disk.write(&spare, 0, &bytes)?;
        disk.sync(&spare)?;
        write_in_place(disk, file, pieces)?;
        // No record may stay here, since it may be erased.
        bytes.fill(0);
        disk.write(&spare, 0, &bytes)?;
    }
    Ok(())
}

/// A start must do this before it reads or writes a record file or a ledger file.
pub fn mend_torn_blocks(disk: &mut impl Disk) -> io::Result<()> {
    for file in RECORD_FILES.into_iter().chain(LEDGER_FILES) {
        let spare = spare_of(file);
        if let Some(blocks) = unpack(file, &disk.read(&spare, 0, MAX_STORED_FRAME_BYTES)?) {
            // The last incarnation may have died before its sync, and the power may fail again.
            disk.sync(&spare)?;
            write_in_place(disk, file, &blocks)?;
        }
        disk.remove(&spare)?;
    }
    Ok(())
}

fn write_in_place(disk: &mut impl Disk, file: &str, pieces: &[Piece]) -> io::Result<()> {
    for Piece { offset, bytes } in pieces {
        disk.write(file, *offset, bytes)?;
    }
    disk.sync(file)
}

/// Those that the pieces touch and that are not blank, with the pieces in them.
fn blocks_at_risk(disk: &impl Disk, file: &str, pieces: &[Piece]) -> Vec<Piece> {
    let size = disk.block_bytes() as u64;
    // A block that cannot be read is lost to this box already, and a write may be what mends it.
    let read = |start| disk.read(file, start, size as usize).ok();
    let mut blocks = BTreeMap::new();
    for Piece { offset, bytes } in pieces {
        let end = offset + bytes.len() as u64;
        for start in (offset - offset % size..end).step_by(size as usize) {
            let unless_blank = || read(start).filter(|block| block.iter().any(|byte| *byte != 0));
            if let Some(block) = blocks.entry(start).or_insert_with(unless_blank) {
                let (from, to) = (start.max(*offset), end.min(start + size));
                let place = |base: u64| (from - base) as usize..(to - base) as usize;
                block.resize(block.len().max(place(start).end), 0);
                block[place(start)].copy_from_slice(&bytes[place(*offset)]);
            }
        }
    }
    let piece = |(offset, bytes): (u64, Option<_>)| bytes.map(|bytes| Piece { offset, bytes });
    blocks.into_iter().filter_map(piece).collect()
}

fn spare_of(file: &str) -> String {
    format!("spare-{file}")
}

/// A checksum, a length, and then the blocks.
fn pack(file: &str, blocks: &[Piece]) -> Vec<u8> {
    let body = encode(&blocks);
    let len = (body.len() as u32).to_le_bytes();
    [&checksum(file, &body)[..], &len, &body].concat()
}

fn unpack(file: &str, bytes: &[u8]) -> Option<Vec<Piece>> {
    let (sum, rest) = bytes.split_first_chunk()?;
    let (len, rest) = rest.split_first_chunk()?;
    let body = rest.get(..u32::from_le_bytes(*len) as usize)?;
    (checksum(file, body) == *sum).then(|| postcard::from_bytes(body).ok())?
}

fn checksum(file: &str, body: &[u8]) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new();
    hasher.update(file.as_bytes()).update(body);
    hasher.finalize().into()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::store::{Store, StoreJob, Task};
    use crate::fixtures::{TearingDisk, context};
    use crate::ledger::record::{Locator, Sealed};

    fn run(disk: &mut TearingDisk, task: Task) -> bool {
        let mut store = Store::new(disk.clone(), context(1).keys);
        let done = store.run(StoreJob(0, task));
        *disk = store.disk;
        done.1.is_ok()
    }

    fn put(slots: impl IntoIterator<Item = u32>, byte: u8) -> Task {
        let put = |slot| (slot, Sealed([byte; Locator::LEN]));
        Task::Put(slots.into_iter().map(put).collect())
    }

    fn blocks(offset: u64, byte: u8) -> Task {
        let bytes = vec![byte; 5000];
        Task::Flush(vec![Piece { offset, bytes }])
    }

    /// The power fails in each of the task's syncs, and again in each of the next start's.
    fn assert_survives_power_cuts(file: &str, task: impl Fn() -> Task) {
        let mut before = TearingDisk::default();
        assert!(run(&mut before, put(0..100, 1)) && run(&mut before, blocks(0, 1)));
        let mut after = before.clone();
        assert!(run(&mut after, task()));
        let len = before.files.0[file].len();
        let synced_part = |disk: &TearingDisk| disk.files.0[file][..len].to_vec();
        for (first, second) in (0..4).flat_map(|first| (0..3).map(move |next| (first, next))) {
            let mut disk = before.clone();
            disk.syncs_left = Some(first);
            run(&mut disk, task());
            disk.syncs_left = Some(second);
            while mend_torn_blocks(&mut disk).is_err() {}
            let is_whole = [&before, &after]
                .map(synced_part)
                .contains(&synced_part(&disk));
            assert!(is_whole, "after cuts in the syncs {first} and {second}");
        }
    }

    #[test]
    fn a_torn_block_takes_no_record_beside_one_that_is_added_changed_or_erased() {
        assert_survives_power_cuts(RECORD_FILES[0], || put(100..150, 2));
        // Slot 23 lies in two blocks.
        assert_survives_power_cuts(RECORD_FILES[0], || put([23, 70, 5], 2));
        assert_survives_power_cuts(RECORD_FILES[0], || put([50], 0));
    }

    #[test]
    fn a_torn_block_takes_nothing_from_a_ledger_that_grows_or_is_mended() {
        assert_survives_power_cuts(LEDGER_FILES[0], || blocks(5000, 2));
        assert_survives_power_cuts(LEDGER_FILES[0], || blocks(10, 2));
    }

    #[test]
    fn held_records_cost_no_sync_and_reach_the_disk_with_a_flush_unless_they_are_overwritten() {
        let [old, new] = [1, 2].map(|byte| Sealed([byte; Locator::LEN]));
        let mut store = Store::new(TearingDisk::default(), context(1).keys);
        store.run(StoreJob(0, Task::Hold(vec![(0, old), (1, old)])));
        assert!(store.disk.files.0.is_empty() && store.held(0, 0) == Some(old));
        store.put(0, &[(1, new)]).unwrap();
        store.run(StoreJob(0, Task::Flush(Vec::new())));
        assert_eq!(store.disk.files.0[RECORD_FILES[0]], [old.0, new.0].concat());
    }

    #[test]
    fn an_erased_record_stays_in_no_spare() {
        let mut disk = TearingDisk::default();
        for task in [put([0], 0xaa), put(1..50, 1), put([0], 0)] {
            assert!(run(&mut disk, task));
        }
        let has_it = |file: &Vec<u8>| file.windows(16).any(|bytes| bytes == [0xaa; 16]);
        assert!(!disk.files.0.values().any(has_it));
    }
}
