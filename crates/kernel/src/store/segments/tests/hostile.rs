//! A disk may keep a row back, and must never change one or make it seem absent.

use super::*;
use crate::fixtures::{FailingDisk, TearingDisk};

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
fn a_file_opens_only_under_its_own_name() {
    let disk = &mut MemoryDisk::default();
    let own = write(disk, name(OLD, 9), &Model::new()).name;
    let edits: [fn(&mut Name); _] = [
        |it| it.log += 1,
        |it| it.partition = Partition::new(10, 0),
        |it| it.partition = Partition::new(11, 1023),
        |it| it.after.term += 1,
        |it| it.after.index += 1,
        |it| it.cut.term += 1,
        |it| it.cut.index += 1,
        |it| it.epoch.0 += 1,
        |it| it.size += 1,
        |it| it.lacks_records = true,
    ];
    for edit in edits {
        let mut other = own;
        edit(&mut other);
        assert_eq!(Name::parse(&other.to_string()), Some(other));
        *disk.file(&other.to_string()) = disk.file(&own.to_string()).clone();
        assert!(Segment::open(disk, keys(), other).is_none(), "{other}");
    }
}

#[test]
fn only_the_one_spelling_of_a_name_parses() {
    assert!(Name::parse("segment-4-1-1-1-1-1-2-0-1").is_some());
    for file in [
        "segment-5-1-1-1-1-1-2-0-1",
        "segment-4-1-2-1-1-1-2-0-1",
        "segment-4-257-1-1-1-1-2-0-1",
        "segment-4-1-1-1-1-1-02-0-1",
        "segment-4-1-1-1-1-1-2-0-1-",
        "block-4-1-1-1-1-1-2-0-1",
        "../block-4-1-1-1-2-0-1",
        "",
    ] {
        assert_eq!(Name::parse(file), None, "{file}");
    }
}

#[test]
fn a_start_finds_a_short_file_and_a_scrub_finds_the_very_page_of_any_other_damage() {
    for name in [YOUNG, OLD].map(|after| name(after, 9)) {
        let (model, mut whole) = (accounts(200, &mut dice(1)), MemoryDisk::default());
        let name = write(&mut whole, name, &model).name;
        for at in (0..whole.file(&name.to_string()).len()).step_by(1021) {
            let (mut short, mut rotten) = (whole.clone(), whole.clone());
            short.file(&name.to_string()).truncate(at);
            assert!(Segment::open(&short, keys(), name).is_none_or(|it| it.is_damaged()));
            rotten.file(&name.to_string())[at] ^= 1;
            let Some(segment) = Segment::open(&rotten, keys(), name) else {
                assert!(at < PAGE);
                continue;
            };
            assert_eq!(segment.scrub(&rotten), [(at / PAGE) as u64]);
            let lost = model.len() - assert_never_lies(&rotten, &segment, &model);
            assert!(lost <= 21, "one page's rows, and not {lost}");
        }
    }
}

/// A segment may have rows that have not changed, so boxes can seal different pages and filters under one name.
#[test]
fn no_splice_of_pages_drops_a_row_from_a_lookup_or_a_merge() {
    let dice = &mut dice(2);
    let (model, mut own) = (accounts(300, dice), name(YOUNG, 9));
    let mut donors = Vec::from_iter([0, 0, 20, 100, 300].map(|unchanged| {
        let (mut disk, mut rows) = (MemoryDisk::default(), accounts(unchanged, dice));
        rows.extend(model.clone());
        own = write_planned(&mut disk, own, &rows, bytes(&model))
            .unwrap()
            .name;
        disk.file(&own.to_string()).clone()
    }));
    let disk = &mut MemoryDisk::default();
    let other = write_planned(disk, name(YOUNG, 8), &Model::new(), bytes(&model));
    donors.push(disk.file(other.unwrap().file()).clone());

    let (mut partly_read, mut unmerged) = (0, 0);
    for _ in 0..300 {
        let mut spliced = donors[dice.random_range(0..4)].clone();
        for _ in 0..dice.random_range(1..4) {
            let donor = &donors[dice.random_range(0..donors.len())];
            let pages = donor.len().min(spliced.len()) / PAGE;
            let to = dice.random_range(0..pages);
            let from = [to, dice.random_range(0..pages)][dice.random_range(0..5) / 4];
            let len = dice.random_range(1..=pages - to.max(from)) * PAGE;
            spliced[to * PAGE..][..len].copy_from_slice(&donor[from * PAGE..][..len]);
        }
        let disk = &mut MemoryDisk([(own.to_string(), spliced)].into());
        if let Some(segment) = Segment::open(disk, keys(), own) {
            let read = assert_never_lies(disk, &segment, &model);
            partly_read += usize::from(0 < read && read < model.len());
            match merged(disk, name(YOUNG, 10), vec![all_of(&segment)], bytes(&model)) {
                Some(new) => assert_eq!(assert_never_lies(disk, &new, &model), model.len()),
                None => {
                    assert!(segment.is_damaged() && !segment.scrub(disk).is_empty());
                    unmerged += 1;
                }
            }
        }
    }
    assert!(
        partly_read > 30 && unmerged > 30,
        "{partly_read} {unmerged}"
    );
}

#[test]
fn a_filter_of_another_length_does_not_open() {
    let dice = &mut dice(5);
    let (model, disk) = (accounts(20, dice), &mut MemoryDisk::default());
    let mut more = accounts(20, dice);
    more.extend(model.clone());
    let files = [&more, &model].map(|rows| {
        let segment = write_planned(disk, name(YOUNG, 9), rows, 20 * bytes(&model)).unwrap();
        (segment.name, disk.file(segment.file()).clone())
    });
    let [(_, donor), (name, own)] = files;
    assert_eq!(donor.len(), own.len());
    let filter = own.len() - PAGE;
    disk.file(&name.to_string())[filter..].copy_from_slice(&donor[filter..]);
    let segment = Segment::open(disk, keys(), name).unwrap();
    assert_eq!(assert_never_lies(disk, &segment, &model), model.len());
}

#[test]
fn after_a_power_cut_a_segment_is_whole_or_does_not_open() {
    let model = accounts(3000, &mut dice(3));
    let name = write(&mut MemoryDisk::default(), name(YOUNG, 9), &model).name;
    for syncs in 0.. {
        let mut disk = TearingDisk::default();
        disk.syncs_left = Some(syncs);
        let written = write_planned(&mut disk, name, &model, bytes(&model));
        let opened = Segment::open(&disk, keys(), name);
        assert_eq!(opened.is_some(), written.is_ok());
        if let Some(segment) = opened {
            assert_eq!(syncs, 2, "the summary is written after the rest is synced");
            return assert_holds(&disk, &segment, &model);
        }
        let again = write_planned(&mut disk, name, &model, bytes(&model)).unwrap();
        assert!(again.scrub(&disk).is_empty());
    }
}

#[test]
fn a_read_that_fails_is_no_absence_and_stops_a_merge_and_a_scrub_blames_only_its_page() {
    let (model, mut disk) = (accounts(3000, &mut dice(4)), MemoryDisk::default());
    let old = write(&mut disk, name(OLD, 1), &model);
    let disk = &mut FailingDisk::with_bad_sectors(disk, 70 * PAGE as u64);
    assert!(assert_never_lies(disk, &old, &model) < model.len());
    assert!(merged(disk, name(OLD, 2), vec![all_of(&old)], bytes(&model)).is_none());
    assert_eq!(old.scrub(disk), [70]);
}

/// It takes an epoch's key, or a bug in a writer.
#[test]
fn a_malformed_page_with_a_true_seal_counts_as_damaged() {
    let (model, mut whole) = (accounts(5, &mut dice(1)), MemoryDisk::default());
    let own = write(&mut whole, name(YOUNG, 9), &model);
    let with_page = |page: usize, text: &[u8]| {
        let (mut disk, mut sealed) = (whole.clone(), Vec::new());
        let part = own.summary.part_at(page as u64);
        Plain::seal(&own.sealer, part, &[text], &mut sealed);
        disk.file(&own.file)[page * PAGE..][..PAGE].copy_from_slice(&sealed);
        disk
    };
    for (row_pages, filter_bytes) in [(0, 0), (u64::MAX, 0), (1, u64::MAX), (1 << 23, 1 << 35)] {
        let mut summary = own.summary;
        (summary.row_pages, summary.filter_bytes) = (row_pages, filter_bytes);
        let disk = with_page(0, &crate::base::encode(&summary));
        assert!(Segment::open(&disk, keys(), own.name).is_none_or(|it| it.is_damaged()));
    }
    let (rows, all) = (
        Vec::from_iter(model.values().map(RowBuf::row)),
        partition().keys(),
    );
    let (a, b, both) = (rows[0], rows[1], rows[0].bytes() + rows[1].bytes());
    for (keys, rows, row_bytes, is_sound) in [
        (all.clone(), [a, b], both, true),
        (all.clone(), [a, b], both - 1, false),
        (all.clone(), [a, b], PAGE, false),
        (all.clone(), [b, a], both, false),
        (all.start..b.key, [a, b], both, false),
    ] {
        let mut text = page::Header { keys, row_bytes }.encode();
        rows.iter()
            .for_each(|it| it.encode(|part| text.extend(part)));
        let disk = with_page(1, &text);
        assert_eq!(own.get(&disk, a.key).is_ok(), is_sound);
        assert_eq!(own.scrub(&disk).is_empty(), is_sound);
    }
}
