//! A disk may keep a row back, and must never change one or make it seem absent.

use std::io;

use super::*;
use crate::fixtures::TearingDisk;

/// Returns how many of the rows it can read.
fn assert_never_lies(disk: &impl Disk, segment: &Segment, model: &Model) -> usize {
    let found = model.iter().filter_map(|(key, row)| {
        let found = segment.get(disk, *key).ok()?;
        assert!(found.as_ref() == Some(row), "{key:?}");
        Some(())
    });
    found.count()
}

#[test]
fn a_file_opens_only_under_its_own_name_and_epoch() {
    let (own, disk) = (name(Level::Old, 9), &mut MemoryDisk::default());
    write(disk, own, &Model::new());
    let edits: [fn(&mut Name); _] = [
        |it| it.log += 1,
        |it| it.partition = Partition::of(AccountHash([0; 12]), 10),
        |it| {
            it.partition =
                Partition::of(AccountHash([0x7f, 0xe0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0]), 11)
        },
        |it| it.level = Level::Young,
        |it| it.cut.term += 1,
        |it| it.cut.index += 1,
        |it| it.epoch += 1,
    ];
    for edit in edits {
        let mut other = own;
        edit(&mut other);
        *disk.file(&other.file()) = disk.file(&own.file()).clone();
        assert!(Segment::open(disk, &epoch(), other).is_err(), "{other:?}");
    }
    assert!(Segment::open(disk, &EpochKey::new([8; 32]), own).is_err());
}

#[test]
fn a_short_file_does_not_open_and_a_scrub_finds_any_other_damage() {
    for name in [Level::Young, Level::Old].map(|level| name(level, 9)) {
        let (model, mut whole) = (accounts(200, &mut dice(1)), MemoryDisk::default());
        write(&mut whole, name, &model);
        for at in (0..whole.file(&name.file()).len()).step_by(1021) {
            let (mut short, mut rotten) = (whole.clone(), whole.clone());
            short.file(&name.file()).truncate(at);
            assert!(Segment::open(&short, &epoch(), name).is_err());
            rotten.file(&name.file())[at] ^= 1;
            if let Ok(segment) = Segment::open(&rotten, &epoch(), name) {
                assert_eq!(segment.scrub(&rotten), Err(Unreadable::Damaged));
                assert!(assert_never_lies(&rotten, &segment, &model) > 120);
            }
        }
    }
}

/// Boxes with holes, or with other plans, seal different pages under one name and number.
#[test]
fn no_splice_of_pages_drops_a_row_from_a_lookup_or_a_merge() {
    let dice = &mut dice(2);
    let (model, own) = (accounts(300, dice), name(Level::Young, 9));
    let file = |name: Name, model: &Model, planned| {
        let mut disk = MemoryDisk::default();
        write_planned(&mut disk, name, model, planned).unwrap();
        disk.file(&name.file()).clone()
    };
    let mut donors =
        Vec::from_iter([10, 9, 11, 20].map(|it| file(own, &model, bytes(&model) * it / 10)));
    donors.push(file(name(Level::Young, 8), &Model::new(), bytes(&model)));
    let mut holed = MemoryDisk::default();
    let inputs = vec![Scan::missing(name(Level::Young, 8))];
    merged(&mut holed, own, inputs, bytes(&model));
    donors.push(holed.file(&own.file()).clone());

    let mut partly_read = 0;
    for _ in 0..200 {
        let mut spliced = donors[0].clone();
        for _ in 0..dice.random_range(1..4) {
            let donor = &donors[dice.random_range(0..donors.len())];
            let pages = donor.len().min(spliced.len()) / PAGE;
            let to = dice.random_range(0..pages);
            let from = [to, dice.random_range(0..pages)][dice.random_range(0..5) / 4];
            let len = dice.random_range(1..=pages - to.max(from)) * PAGE;
            spliced[to * PAGE..][..len].copy_from_slice(&donor[from * PAGE..][..len]);
        }
        let disk = &mut MemoryDisk([(own.file(), spliced)].into());
        if let Ok(segment) = Segment::open(disk, &epoch(), own) {
            assert_never_lies(disk, &segment, &model);
            let inputs = vec![Scan::of(&segment)];
            let new = merged(disk, name(Level::Young, 10), inputs, bytes(&model)).segment;
            let read = assert_never_lies(disk, &new, &model);
            assert_eq!(new.summary().holes == 0, segment.scrub(disk).is_ok());
            partly_read += usize::from(0 < read && read < model.len());
        }
    }
    assert!(partly_read > 30, "{partly_read}");
}

#[test]
fn after_a_power_cut_a_segment_is_whole_or_does_not_open() {
    let (model, name) = (accounts(3000, &mut dice(3)), name(Level::Young, 9));
    for syncs in 0.. {
        let mut disk = TearingDisk::default();
        disk.syncs_left = Some(syncs);
        let written = write_planned(&mut disk, name, &model, bytes(&model));
        let opened = Segment::open(&disk, &epoch(), name);
        assert_eq!(opened.is_ok(), written.is_ok());
        if let Ok(segment) = opened {
            assert_eq!(syncs, 2, "the summary is written after the rest is synced");
            return assert_holds(&disk, &segment, &model);
        }
        // The next attempt may plan otherwise.
        let again = write_planned(&mut disk, name, &model, 0).unwrap();
        assert_eq!(again.scrub(&disk), Ok(()));
    }
}

/// Every read that touches one offset of the first file fails.
struct BadSector(MemoryDisk, u64);

impl Disk for BadSector {
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn read(&self, file: &str, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        match self.list()?[0] == file && (offset..offset + len as u64).contains(&self.1) {
            true => Err(io::Error::other("a bad sector")),
            false => self.0.read(file, offset, len),
        }
    }

    fn write(&mut self, file: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write(file, offset, bytes)
    }

    fn sync(&mut self, file: &str) -> io::Result<()> {
        self.0.sync(file)
    }

    fn remove(&mut self, file: &str) -> io::Result<()> {
        self.0.remove(file)
    }
}

#[test]
fn a_read_that_fails_is_no_absence_and_costs_a_merge_only_its_own_page() {
    let (model, mut disk) = (accounts(3000, &mut dice(4)), MemoryDisk::default());
    let old = write(&mut disk, name(Level::Old, 1), &model);
    let disk = &mut BadSector(disk, 70 * PAGE as u64);
    assert!(assert_never_lies(disk, &old, &model) < model.len());
    let new = merged(
        disk,
        name(Level::Old, 2),
        vec![Scan::of(&old)],
        bytes(&model),
    );
    let lost = model.len() - assert_never_lies(disk, &new.segment, &model);
    assert!((1..=21).contains(&lost), "{lost}");
}
