//! No file keeps a record that has ended, and every other record stays.

use super::*;
use crate::base::hardware::Disk;
use crate::base::keyring::{Epoch, EpochKey, Keyring};
use crate::fixtures::{FailingDisk, TearingDisk};
use crate::ledger::head::HeadRules;
use crate::ledger::saving::chain::Block;
use crate::ledger::saving::purge::Purge;
use crate::ledger::saving::worker::Done;
use crate::store::distrust_the_cache;
use crate::store::segments::Successors;
use crate::store::{Step, Stock};

impl Copy {
    pub(super) fn purge(&mut self) {
        self.blank();
        self.work();
    }

    fn blank(&mut self) {
        if let Some(purge) = Purge::begin(&mut self.ledger, &Counters) {
            self.flush();
            let done = purge.run(&mut self.worker.disk, &self.keys, &Counters);
            (self.storage).purged(&mut self.ledger, done.unwrap(), Duration::ZERO);
        }
    }

    /// In any file.
    pub(super) fn ended_records(&self) -> usize {
        let has_ended = |row: &Row| {
            let (_, kept, _) = self.model[&row.key.account()];
            row.record.is_secret() && kept.is_none_or(|it| row.record != Record::Some(&[it; 100]))
        };
        let (disk, mut count) = (&self.worker.disk, 0);
        let mut each = |row: Row| count += usize::from(has_ended(&row));
        for name in self.names() {
            if let Some(segment) = Segment::open(disk, &self.keys, name) {
                segment.each_row(disk, &mut each);
            } else {
                let block = Block::open(disk, &self.keys, name).unwrap().block;
                let mut rows = block.rows();
                std::iter::from_fn(|| Row::take(&mut rows)).for_each(&mut each);
            }
        }
        count
    }

    fn assert_that_a_purge_leaves_none(&mut self) {
        assert!(self.ended_records() > 0);
        self.purge();
        assert_eq!((self.ended_records(), self.check()), (0, vec![]));
    }
}

#[test]
fn a_purge_leaves_no_ended_record_through_splits_folds_and_late_merges() {
    for (seed, scale) in [(0, 4), (1, 16), (2, 64)] {
        let mut copy = Copy::of_scale(seed, scale);
        for round in 0..60 {
            (0..10).for_each(|entry| copy.apply(3, entry % 4 == 0));
            if round % 2 == 0 {
                copy.purge();
            }
            copy.work();
            copy.purge();
            assert_eq!((copy.ended_records(), copy.check()), (0, vec![]));
        }
        copy.restart();
        assert!(!copy.ledger.found_damage && copy.check().is_empty());
    }
}

/// No purge reaches a file that has been replaced.
#[test]
fn ended_records_leave_every_file_though_the_old_segments_are_still_unread() {
    let mut copy = Copy::of_scale(3, 16);
    copy.serve(900);
    copy.restart();
    copy.purge();
    copy.restart();
    let checks = copy.files().checks().into_iter();
    for check in checks.filter(|it| !it.name().is_old()) {
        assert!(check.run(&copy.worker.disk));
    }
    for _ in 0..8 {
        (0..10).for_each(|_| copy.apply(3, false));
        copy.work_unchecked();
    }
    assert!(copy.ended_records() > 0);
    copy.blank();
    copy.work_unchecked();
    assert_eq!((copy.ended_records(), copy.check()), (0, vec![]));
    assert_eq!(copy.ledger.store.stock(), Stock::Unchecked);
}

#[test]
fn a_start_purges_what_had_ended_long_before_it() {
    for entries in [150, 300, 900] {
        let mut copy = Copy::of_scale(3, 16);
        copy.serve(entries);
        copy.restart();
        copy.assert_that_a_purge_leaves_none();
    }
}

#[test]
fn records_that_come_back_with_a_peers_pages_are_purged_again() {
    let (mut copy, mut peer) = (Copy::of_scale(4, 16), Copy::of_scale(4, 16));
    copy.serve(600);
    peer.serve(600);
    copy.purge();
    for segment in copy.files().segments(Partition::ALL) {
        copy.worker.disk.file(segment.file())[PAGE] ^= 1;
        copy.scrub(segment.name());
        copy.fetch(&peer, segment.name());
    }
    copy.assert_that_a_purge_leaves_none();
}

#[test]
fn a_block_that_is_written_again_from_memory_brings_no_record_back() {
    let mut copy = Copy::of_scale(5, 64);
    copy.serve(100);
    copy.purge();
    for name in Vec::from_iter(copy.files().blocks()) {
        copy.worker.disk.0.remove(&name.to_string());
        copy.scrub(name);
    }
    copy.apply(0, false);
    copy.work();
    assert_eq!(copy.ended_records(), 0);
}

#[test]
fn a_power_cut_in_any_sync_of_a_purge_spoils_nothing() {
    for syncs in 0.. {
        let mut copy = Copy::of_scale(6, 64);
        copy.serve(200);
        let mut disk = TearingDisk::default();
        (disk.files, disk.syncs_left) = (copy.worker.disk.clone(), Some(syncs));
        let purge = Purge::begin(&mut copy.ledger, &Counters).unwrap();
        if purge.run(&mut disk, &copy.keys, &Counters).is_ok() {
            return assert!(syncs > 4);
        }
        distrust_the_cache(&mut disk).unwrap();
        copy.worker.disk = disk.files;
        for name in copy.names() {
            assert!(copy.worker.survey(name).damaged_pages().is_empty());
        }
        copy.restart();
        copy.purge();
        assert_eq!((copy.ended_records(), copy.check()), (0, vec![]));
    }
}

#[test]
fn one_erasure_changes_one_page_of_a_large_segment() {
    let mut copy = Copy::of_scale(7, 2048);
    copy.apply(3000, false);
    copy.ledger.cut(Cut::EVERYTHING);
    copy.work();
    copy.purge();
    let segment = copy.files().segments(Partition::ALL).remove(0);
    let before = copy.worker.disk.file(segment.file()).clone();
    let (account, _) = copy.model.iter().find(|(_, it)| it.1.is_some()).unwrap();
    let row = Row::new(Key::of(*account), &[99; 4], Record::None);
    copy.ledger.store.note_if_successor(row, &Counters);
    copy.purge();
    let pages = copy.worker.disk.file(segment.file()).chunks(PAGE);
    let changed = pages.zip(before.chunks(PAGE)).filter(|(a, b)| a != b);
    assert!(changed.count() == 1 && before.len() > 5 * PAGE);
}

#[test]
fn a_blank_is_no_record_of_any_length() {
    for len in 0..256 {
        let blank = vec![Record::BLANK; len];
        assert!(postcard::from_bytes::<crate::ledger::record::Record>(&blank).is_err());
    }
}

/// A rollback may undo the change.
#[test]
fn a_change_of_password_blanks_nothing_but_another_enrollment_does() {
    let ends = |enrollment| {
        let (old, new) = ([[1; 16], [2; 16]], [[enrollment; 16], [3; 16]]);
        let [old, new] = [&old, &new].map(|it| Record::Some(it.as_flattened()));
        // A closed head lets any record end.
        let [old, new] = [(&[0x10], old), (&[0x40], new)]
            .map(|(head, it)| Row::new(Key::of(account(0)), head, it));
        Successors([(new.key, new.into())].into()).end(&old, &HeadRules)
    };
    assert_eq!([1, 9].map(ends), [false, true]);
}

#[test]
fn a_call_that_reads_half_of_an_overwrite_fails_and_leaves_no_lasting_damage() {
    let mut copy = Copy::of_scale(8, 64);
    copy.serve(200);
    let Step::Read(reading) = copy.ledger.store.shelf().look_up(account(0), None) else {
        panic!("a segment has it");
    };
    let (file, offset, len) = reading.extent();
    let mut bytes = copy.worker.disk.read(file, offset, len).unwrap();
    bytes.chunks_mut(PAGE).for_each(|it| it[..PAGE / 2].fill(1));
    assert!(reading.resume(&bytes).finish(&copy.worker.disk).is_err());
    for name in copy.files().unchecked() {
        copy.scrub(name);
    }
    assert_eq!(
        (copy.ledger.store.stock(), copy.check()),
        (Stock::Full, vec![])
    );
}

/// A power cut has torn a page in a purge, and the start could not read the buffer.
fn with_an_unread_buffer() -> (Copy, FailingDisk) {
    let mut copy = Copy::of_scale(6, 64);
    copy.serve(200);
    let mut disk = TearingDisk::default();
    (disk.files, disk.syncs_left) = (copy.worker.disk.clone(), Some(1));
    let purge = Purge::begin(&mut copy.ledger, &Counters).unwrap();
    assert!(purge.run(&mut disk, &copy.keys, &Counters).is_err());
    let mut disk = FailingDisk::with_bad_sectors(disk.files, 0);
    disk.bad_sectors
        .retain(|(it, _)| it.starts_with("overwrites"));
    distrust_the_cache(&mut disk).unwrap();
    (copy, disk)
}

/// See `journal/bugs/unread-buffer-is-dropped.md`.
#[test]
fn no_segment_is_resealed_without_the_page_that_an_unread_buffer_has() {
    let (copy, disk) = with_an_unread_buffer();
    let epoch = next_epoch(&copy.keys);
    let mut segments = copy.ledger.store.segments(Partition::ALL).into_iter();
    let torn = segments
        .find(|it| !it.damaged_pages(&disk).is_empty())
        .unwrap();

    let mut worker = StoreWorker::new(disk, copy.keys.clone());
    for can_read in [false, true] {
        worker.disk.bad_sectors.retain(|_| !can_read);
        let done = worker.run(StoreJob(
            copy.ledger.log(),
            Task::Reseal(torn.clone(), (epoch, torn.finding())),
        ));
        let Ok(Done::Merged(resealed)) = done.1 else {
            panic!("the reseal has failed");
        };
        assert!(resealed.is_none_or(|it| it.damaged_pages(&worker.disk).is_empty()));
        assert_eq!(torn.damaged_pages(&worker.disk).is_empty(), can_read);
    }
}

#[test]
fn a_buffer_that_a_start_could_not_read_is_kept_and_mends_the_torn_page_later() {
    let (mut copy, mut disk) = with_an_unread_buffer();
    let purge = Purge::begin(&mut copy.ledger, &Counters).unwrap();
    purge.run(&mut disk, &copy.keys, &Counters).unwrap();

    disk.bad_sectors.clear();
    let mut worker = StoreWorker::new(disk, copy.keys.clone());
    let mut names = copy.names().into_iter();
    let torn = names.find(|it| !worker.survey(*it).damaged_pages().is_empty());
    assert!(
        worker
            .finish(&[torn.unwrap()])
            .unwrap()
            .remove(0)
            .damaged_pages()
            .is_empty()
    );
}

impl Copy {
    /// With no entry, so that no merge follows.
    pub(super) fn end_every_record(&mut self) {
        for (account, (_, kept, _)) in &mut self.model {
            let row = Row::new(Key::of(*account), &[99; 4], Record::None);
            self.ledger.store.note_if_successor(row, &Counters);
            *kept = None;
        }
    }
}

#[test]
fn a_buffer_that_is_read_late_brings_back_no_record_that_has_since_been_blanked() {
    let (mut copy, mut disk) = with_an_unread_buffer();
    copy.end_every_record();
    let purge = Purge::begin(&mut copy.ledger, &Counters).unwrap();
    let done = purge.run(&mut disk, &copy.keys, &Counters).unwrap();
    (copy.storage).purged(&mut copy.ledger, done, Duration::ZERO);

    copy.worker.disk = disk.files;
    for name in copy.names() {
        let survey = copy.worker.finish(&[name]).unwrap().remove(0);
        copy.files().take(survey);
    }
    // Only the page that was torn is written again, and a mended page is purged anew.
    let in_one_page = PAGE / 100;
    assert!((1..in_one_page).contains(&copy.ended_records()));
}

/// See `journal/bugs/blocks-beneath-a-lost-page.md`.
#[test]
fn blocks_that_are_kept_for_a_lost_pages_sake_are_purged_too() {
    for restarts in [false, true] {
        let mut copy = Copy::new(5);
        copy.serve(600);
        let segments = copy.files().segments(Partition::ALL);
        let old = segments.iter().filter(|it| it.name().is_old());
        let lost = old.max_by_key(|it| it.name().cut).unwrap();
        copy.worker.disk.file(lost.file())[PAGE] ^= 1;
        copy.scrub(lost.name());
        for _ in 0..300 {
            copy.apply(0, true);
            copy.purge();
        }
        if restarts {
            copy.restart();
        }
        let is_loose = |it: &Name| it.partition.is_none() && !copy.ledger.chain.has(it);
        assert!(copy.names().iter().any(is_loose));
        copy.work();
        copy.end_every_record();
        copy.purge();
        assert_eq!(copy.ended_records(), 0);
    }
}

/// A start knows of no damage until it has read every page, so it replays only the blocks that sound segments would need.
#[test]
fn so_are_those_that_a_start_has_not_replayed() {
    let mut copy = Copy::of_scale(5, 64);
    copy.serve(600);
    let segments = copy.files().segments(Partition::ALL);
    let old = segments.iter().filter(|it| it.name().is_old());
    let lost = old.max_by_key(|it| it.summary().pages()).unwrap();
    copy.worker.disk.file(lost.file())[PAGE] ^= 1;
    copy.scrub(lost.name());
    for _ in 0..300 {
        copy.apply(1, true);
        copy.purge();
    }
    copy.restart();
    (copy.files().unchecked().into_iter()).for_each(|it| copy.scrub(it));
    // A repair begins with the segments on this disk that would fill some of the gap.
    let gap = copy.files().gaps()[0];
    for name in copy.names() {
        if copy.files().would_fill(gap, &name) {
            copy.scrub(name);
        }
    }
    copy.work();
    copy.end_every_record();
    copy.purge();
    let is_loose = |it: &Name| it.partition.is_none() && !copy.ledger.chain.has(it);
    assert!(copy.names().iter().any(is_loose));
    assert_eq!(copy.ended_records(), 0);
}

/// See `journal/bugs/blank-outlives-a-rollback.md`.
#[test]
#[should_panic(expected = "known issue")]
fn a_box_that_has_a_blank_and_not_its_erasure_does_not_pass_for_whole() {
    let mut copy = Copy::of_scale(7, 64);
    copy.serve(200);
    copy.end_every_record();
    copy.purge();
    copy.restart();
    (copy.files().unchecked().into_iter()).for_each(|it| copy.scrub(it));
    let stock = copy.ledger.store.stock();
    assert!(stock != Stock::Full, "known issue: a blank is no hole");
}

pub(super) fn next_epoch(keys: &Keys) -> Epoch {
    let (key, mut keyring) = (EpochKey::new([1; 32]), Keyring::default());
    let epoch = Epoch::of(1, &key);
    keyring.keys.insert(epoch, key);
    keys.keyring.set(keyring);
    epoch
}

/// See `journal/bugs/lost-page-stalls-a-rotation.md`.
#[test]
fn a_reseal_gives_up_no_page_that_has_only_failed_to_be_read() {
    let mut copy = Copy::of_scale(7, 2048);
    copy.apply(3000, false);
    copy.ledger.cut(Cut::EVERYTHING);
    copy.work();
    let segment = copy.files().segments(Partition::ALL).remove(0);
    copy.worker.disk.file(segment.file())[PAGE] ^= 1;
    let (lost, known) = (segment.damaged_pages(&copy.worker.disk), segment.finding());
    let (epoch, keys) = (next_epoch(&copy.keys), &copy.keys);
    let mut disk = FailingDisk::with_bad_sectors(copy.worker.disk, 0);
    disk.bad_sectors = vec![(segment.file().into(), 3 * PAGE as u64)];
    assert!(
        segment
            .reseal(&mut disk, keys, (epoch, known))
            .unwrap()
            .is_none()
    );
    let again = segment.reseal(&mut disk, keys, (epoch, segment.finding()));
    assert!(again.unwrap().is_none());
    disk.bad_sectors.clear();
    let resealed = segment.reseal(&mut disk, keys, (epoch, known)).unwrap();
    assert_eq!(resealed.unwrap().damaged_pages(&disk), lost);
}
