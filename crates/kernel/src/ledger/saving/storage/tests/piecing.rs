//! Damage costs only the rows that no page of this disk has. See `journal/bugs/bad-page-hides-a-good-one.md`.

use super::*;
use crate::fixtures::{FailingDisk, TearingDisk};
use crate::ledger::saving::chain::Block;
use crate::store::Stock;
use crate::store::distrust_the_cache;

impl Copy {
    fn change_and_cut(&mut self, changes: usize, folds: bool) {
        let partition = Partition::ALL;
        self.apply(changes, false);
        self.ledger.cut(Cut { partition, folds });
        self.work();
    }

    /// Of its old segment.
    fn spoil(&mut self, page: usize) -> Name {
        let name = self.files().segments(Partition::ALL).pop().unwrap().name();
        self.worker.disk.file(&name.to_string())[page * PAGE] ^= 1;
        self.scrub(name);
        name
    }
}

/// The second has folded, and the first has not.
fn two_boxes() -> [Copy; 2] {
    [false, true].map(|folds| {
        let mut copy = Copy::of_scale(1, 2048);
        copy.change_and_cut(2000, true);
        copy.change_and_cut(20, folds);
        // The rows leave memory.
        (0..1100).for_each(|_| copy.apply(0, false));
        copy.work();
        copy
    })
}

#[test]
fn a_half_fetched_segment_hides_no_row_of_the_boxs_own() {
    let [mut copy, mut peer] = two_boxes();
    copy.spoil(4);
    let (lost, name) = (copy.check(), peer.spoil(4));
    peer.worker.disk.file(&name.to_string()).truncate(2 * PAGE);
    copy.fetch(&peer, name);
    copy.work();
    assert!(!lost.is_empty() && copy.files().stands_on(&name));
    assert_eq!(copy.check(), lost);
}

#[test]
fn two_folds_with_different_bad_pages_make_a_sound_one() {
    let [mut copy, mut peer] = two_boxes();
    copy.spoil(1);
    let name = peer.spoil(4);
    copy.fetch(&peer, name);
    assert_eq!(copy.check(), []);
    copy.work();
    assert!(copy.check().is_empty() && copy.files().gaps().is_empty());
}

/// Its peer may have erased the key of that segment's epoch, and then can never take it.
#[test]
fn an_outdated_segment_that_no_read_can_reach_does_not_make_a_boxs_holes_differ() {
    let (mut copy, mut peer) = (Copy::new(6), Copy::new(6));
    copy.serve(600);
    peer.serve(1500);
    (copy.worker.disk.0).retain(|it, _| it.starts_with("segment"));
    // The fold is then older than the chain.
    let name = peer.spoil(1);
    peer.serve(600);
    copy.worker.disk.0.extend(peer.worker.disk.0.clone());
    for one in [&mut copy, &mut peer] {
        one.restart();
        one.work();
        (one.files().unchecked().into_iter()).for_each(|it| one.scrub(it));
    }
    let stack = copy.files().segments(name.partition.unwrap());
    assert!(stack.iter().any(|it| it.name().cut.index <= 601));
    let [own, theirs] = [copy, peer].map(|it| it.ledger.store.stock());
    assert!(matches!(own, Stock::Lacks(_)) && own == theirs);
}

#[test]
fn a_first_page_that_cannot_be_read_is_written_anew() {
    let [_, mut copy] = two_boxes();
    let name = copy.files().segments(Partition::ALL)[0].name();
    let disk = FailingDisk::with_bad_sectors(copy.worker.disk, 0);
    let survey = StoreWorker::new(disk, copy.keys).scrub(name, true).unwrap();
    assert!(survey.damaged_pages().is_empty());
}

#[test]
fn a_block_that_parity_can_mend_outlives_a_power_cut_in_its_repair() {
    let [mut copy, _] = two_boxes();
    let name = copy.files().blocks().last().unwrap();
    let block = Block::open(&copy.worker.disk, &copy.keys, name)
        .unwrap()
        .block;
    copy.worker.disk.file(&name.to_string())[0] ^= 1;
    for syncs in 0..2 {
        let mut disk = TearingDisk::default();
        (disk.files, disk.syncs_left) = (copy.worker.disk.clone(), Some(syncs));
        assert!(block.write(&mut disk, &copy.keys).is_err());
        distrust_the_cache(&mut disk).unwrap();
        assert_eq!(Ledger::load(0, &disk, &copy.keys).through(), 1103);
    }
}

/// See `journal/bugs/merge-removes-its-last-output.md`.
#[test]
fn a_merge_that_meets_damage_leaves_the_file_that_it_had_made_before_a_restart() {
    let [mut copy, _] = two_boxes();
    copy.change_and_cut(100, false);
    let input = copy.files().segments(Partition::ALL).remove(0);
    copy.apply(1, false);
    copy.ledger.cut(Cut::EVERYTHING);
    let (store, disk) = (&copy.ledger.store, &mut copy.worker.disk);
    let merge = |disk: &mut MemoryDisk| {
        let merging = store.next_merge(u64::MAX, false).unwrap();
        merging.run(disk, &copy.keys, &Counters).unwrap()
    };
    let output = merge(disk).unwrap();
    assert!(!output.name().is_old());

    // A start has failed to read the output, so it merges again.
    disk.file(input.file())[PAGE] ^= 1;
    assert!(merge(disk).is_none());
    assert!(output.damaged_pages(disk).is_empty());
}
