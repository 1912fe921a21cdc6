//! A peer's block on its way to this disk.

use super::*;
use crate::fixtures::FailingDisk;
use crate::ledger::saving::chain::Block;

/// Whether the block opens after the fetch, and whether its file is then just what a flush had written.
fn fetch(over_a_bad_sector: bool, from_a_spoiled_copy: bool) -> (bool, bool) {
    let mut copy = Copy::of_scale(5, 64);
    copy.serve(200);
    let name = copy.files().blocks().max_by_key(|it| it.size).unwrap();
    let (mut disk, file) = (copy.worker.disk.clone(), name.to_string());
    let sound = disk.file(&file).clone();
    if !over_a_bad_sector {
        disk.0.remove(&file);
    }
    let mut sent = sound[..Block::len(name)].to_vec();
    sent[PAGE] ^= u8::from(from_a_spoiled_copy);
    let mut worker = StoreWorker::new(FailingDisk::with_bad_sectors(disk, 0), copy.keys.clone());
    for (page, bytes) in sent.chunks(PAGE).enumerate().rev() {
        worker.patch(name, page as u64, bytes).unwrap();
    }
    let opens = worker
        .finish(&[name])
        .unwrap()
        .remove(0)
        .damaged_pages()
        .is_empty();
    (opens, *worker.disk.files.file(&file) == sound)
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
