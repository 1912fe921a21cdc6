//! A peer's block on its way to this disk.

use std::io;

use super::*;
use crate::base::hardware::Disk;
use crate::ledger::chain::Block;

/// Reads fail until something is written, as those of a bad sector do.
struct BadSector(MemoryDisk, bool);

impl Disk for BadSector {
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn read(&self, file: &str, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        match self.1 {
            true => Err(io::Error::other("bad sector")),
            false => self.0.read(file, offset, len),
        }
    }

    fn write(&mut self, file: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.1 = false;
        self.0.write(file, offset, bytes)
    }

    fn sync(&mut self, file: &str) -> io::Result<()> {
        self.0.sync(file)
    }

    fn remove(&mut self, file: &str) -> io::Result<()> {
        self.0.remove(file)
    }
}

/// Whether the block opens after the fetch, and whether its file is then just what a flush had written.
fn fetch(over_a_bad_sector: bool, from_a_spoiled_copy: bool) -> (bool, bool) {
    let mut copy = Copy::of_scale(5, 64);
    copy.serve(200);
    let name = copy.files().blocks().max_by_key(|it| it.size).unwrap();
    let (mut disk, file) = (copy.worker.disk.clone(), name.to_string());
    let sound = disk.file(&file).clone();
    if !over_a_bad_sector {
        disk.remove(&file).unwrap();
    }
    let mut sent = sound[..Block::len(name)].to_vec();
    sent[PAGE] ^= u8::from(from_a_spoiled_copy);
    let mut worker = StoreWorker::new(BadSector(disk, over_a_bad_sector), copy.keys.clone());
    for (page, bytes) in sent.chunks(PAGE).enumerate().rev() {
        worker.patch(name, page as u64, bytes).unwrap();
    }
    let opens = worker.finish(name).unwrap().damaged_pages().is_empty();
    (opens, *worker.disk.0.file(&file) == sound)
}

#[test]
fn a_fetched_block_gets_its_parity() {
    assert_eq!(fetch(false, false), (true, true));
}

#[test]
fn a_block_that_fails_to_be_read_is_replaced_by_a_sound_one_and_by_no_other() {
    assert_eq!(fetch(true, false), (true, true));
    assert_eq!(fetch(true, true), (false, true));
}
