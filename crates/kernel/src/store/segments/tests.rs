//! Segments against a map in memory.

mod cost;
mod hostile;
mod merges;

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::base::hardware::Position;
use crate::fixtures::{MemoryDisk, context};
use crate::governance::keys::{AccountHash, TryId};
use crate::ledger::saving::worker::StoreWorker;

type Model = BTreeMap<Key, RowBuf>;

/// Where an old segment begins, and a young one.
const OLD: u64 = 1;
const YOUNG: u64 = 2;

const CLOSED: u8 = 255;

/// A head's first byte never falls.
struct Counting;

impl Heads for Counting {
    fn can_follow(&self, older: &[u8], newer: &[u8]) -> bool {
        older.first() <= newer.first()
    }

    fn is_closed(&self, head: &[u8]) -> bool {
        head.first() == Some(&CLOSED)
    }

    fn share_a_record(&self, _: &[u8], _: &[u8]) -> bool {
        false
    }
}

fn dice(seed: u64) -> SmallRng {
    SmallRng::seed_from_u64(seed)
}

fn keys() -> &'static Keys {
    static KEYS: LazyLock<Arc<Keys>> = LazyLock::new(|| context(1).keys);
    &KEYS
}

/// In the last of 1,024 partitions, whose end is no hash.
fn account(dice: &mut SmallRng) -> AccountHash {
    let mut hash: [u8; 12] = dice.random();
    (hash[0], hash[1]) = (0xff, hash[1] | 0xc0);
    AccountHash(hash)
}

fn partition() -> Partition {
    Partition::of(Key::of(AccountHash([0xff; 12])), 10)
}

fn name(after: u64, index: u64) -> Name {
    let [after, cut] = [after, index].map(|index| Position { term: 1, index });
    Name {
        log: 0,
        partition: Some(partition()),
        cut,
        after,
        epoch: Default::default(),
        size: 0,
        lacks_records: false,
    }
}

impl Segment {
    fn get(&self, disk: &impl Disk, key: Key) -> Result<Option<RowBuf>, Unreadable> {
        let mut lookup = self.look_up(key);
        loop {
            match lookup {
                Lookup::Found(row) => return Ok(Some(row)),
                Lookup::Absent => return Ok(None),
                Lookup::Read(search) => {
                    let (offset, len) = search.extent();
                    let bytes = disk.read(&self.file, offset, len);
                    lookup = self.resume(search, &bytes.unwrap_or_default())?;
                }
            }
        }
    }

    fn scrub(&self, disk: &impl Disk) -> Vec<u64> {
        self.damaged_pages(disk)
    }
}

fn row(key: Key, head: &[u8], record: Record) -> (Key, RowBuf) {
    let row = Row {
        key,
        head,
        record,
        is_disputed: false,
    };
    (key, row.into())
}

/// With a record, and a head of up to five tallies.
fn aged(key: Key, dice: &mut SmallRng) -> (Key, RowBuf) {
    let head = vec![0; 3 + 9 * dice.random_range(0..6)];
    row(key, &head, Record::Some(&[dice.random(); 169]))
}

fn accounts(count: usize, dice: &mut SmallRng) -> Model {
    Model::from_iter((0..count).map(|_| aged(Key::of(account(dice)), dice)))
}

fn bytes(model: &Model) -> u64 {
    model.values().map(|it| it.row().bytes() as u64).sum()
}

fn write_planned(
    disk: &mut impl Disk,
    name: Name,
    model: &Model,
    planned: u64,
) -> std::io::Result<Segment> {
    let mut out = Writer::create(keys(), name, planned)?;
    (model.values()).try_for_each(|it| out.push(disk, &it.row()))?;
    out.finish(disk)
}

/// As a restart finds it.
fn write(disk: &mut MemoryDisk, name: Name, model: &Model) -> Segment {
    let written = write_planned(disk, name, model, bytes(model)).unwrap();
    Segment::open(disk, keys(), written.name).unwrap()
}

fn scan(model: &Model) -> Scan<'static> {
    let rows = Vec::from_iter(model.values().map(RowBuf::row));
    Scan::of_rows(partition().keys(), &rows)
}

fn all_of(segment: &Segment) -> Scan<'_> {
    Scan::of(segment, partition().keys().start)
}

/// `None` if an input is damaged.
fn merged<D: Disk>(disk: &mut D, name: Name, inputs: Vec<Scan>, planned: u64) -> Option<Segment> {
    let mut out = Writer::create(keys(), name, planned).unwrap();
    let push = |disk: &mut D, row: &Row| out.push(disk, row);
    merge(disk, name.partition?, inputs, &Counting, push).ok()?;
    out.finish(disk).ok()
}

fn assert_holds(disk: &impl Disk, segment: &Segment, model: &Model) {
    for (key, row) in model {
        assert!(segment.get(disk, *key) == Ok(Some(row.clone())), "{key:?}");
    }
    let summary = segment.summary();
    assert_eq!(summary.rows, model.len() as u64);
    assert_eq!(summary.row_bytes, bytes(model));
    assert!(segment.scrub(disk).is_empty());
}

fn reads(disk: &MemoryDisk, segment: &Segment, key: Key) -> usize {
    let (mut lookup, mut reads) = (Ok(segment.look_up(key)), 0);
    while let Lookup::Read(search) = lookup.unwrap() {
        let (offset, len) = search.extent();
        let file = disk.0.values().next().unwrap();
        lookup = segment.resume(search, &file[offset as usize..][..len]);
        reads += 1;
    }
    reads
}

#[test]
fn a_segment_has_what_was_written_and_nothing_else_however_badly_its_size_was_planned() {
    let dice = &mut dice(1);
    for count in [0, 1, 18, 19, 20, 2000] {
        let mut model = accounts(count, dice);
        let edges = [[0xff, 0xc0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0], [0xff; 12]].map(AccountHash);
        for edge in edges.into_iter().take(count) {
            model.extend([
                row(Key::of(edge), &[0; 255], Record::Some(&[1; 255])),
                row(Key::of_write(edge, TryId([0; 8])), &[], Record::None),
                row(Key::of_write(edge, TryId([255; 8])), &[], Record::AsBefore),
            ]);
        }
        for planned in [0, bytes(&model), 5 * bytes(&model)] {
            for name in [YOUNG, OLD].map(|after| name(after, 9)) {
                let disk = &mut MemoryDisk::default();
                let name = write_planned(disk, name, &model, planned).unwrap().name;
                let segment = Segment::open(disk, keys(), name).unwrap();
                assert_holds(disk, &segment, &model);
                assert!((0..200).all(|_| segment.get(disk, Key::of(account(dice))) == Ok(None)));
            }
        }
    }
}

#[test]
fn an_aged_account_takes_under_245_bytes_and_one_read_and_a_young_segment_seldom_costs_another() {
    let dice = &mut dice(2);
    let model = accounts(20_000, dice);
    let disk = &mut MemoryDisk::default();
    let segment = write(disk, name(YOUNG, 9), &model);
    assert!(disk.file(segment.file()).len() < 245 * model.len());
    let present: usize = model.keys().map(|key| reads(disk, &segment, *key)).sum();
    assert!(present <= model.len() * 103 / 100, "{present}");
    let absent = (0..20_000).map(|_| reads(disk, &segment, Key::of(account(dice))));
    assert!(absent.sum::<usize>() <= 20_000 / 90);
}

/// A host sees which page a name reads, and so can collect names for one page.
#[test]
fn accounts_that_are_aimed_at_one_page_cost_the_logarithm_of_their_number() {
    let dice = &mut dice(3);
    let mut model = accounts(2000, dice);
    for _ in 0..20_000 {
        let mut aimed = account(dice);
        aimed.0[1..5].fill(0xd0);
        model.extend([aged(Key::of(aimed), dice)]);
    }
    let disk = &mut MemoryDisk::default();
    let segment = write(disk, name(OLD, 9), &model);
    for (key, row) in model.iter().step_by(20) {
        assert!(reads(disk, &segment, *key) <= 20);
        assert!(segment.get(disk, *key) == Ok(Some(row.clone())));
    }
}

#[test]
fn every_account_is_in_one_partition_whatever_their_number() {
    let dice = &mut dice(4);
    for bits in 0..16 {
        for hash in [[0; 12], [255; 12], dice.random()] {
            let (key, buckets) = (Key::of(AccountHash(hash)), dice.random_range(1..100_000));
            let partition = Partition::of(key, bits);
            let keys = partition.keys();
            assert_eq!(keys.end.hash - keys.start.hash, 1 << (96 - bits));
            let bucket = partition.bucket(key, buckets);
            let [start, end] = [bucket, bucket + 1].map(|it| partition.bucket_start(it, buckets));
            assert!(keys.start <= start && start <= key && key < end && end <= keys.end);
        }
    }
}

/// See `journal/bugs/shorter-layout-leaves-a-tail.md`.
#[test]
fn no_row_is_left_behind_a_segment_that_is_written_or_fetched_over_a_longer_layout() {
    for is_fetched in [false, true] {
        let (mut disk, mut peer) = (MemoryDisk::default(), MemoryDisk::default());
        let mut model = accounts(200, &mut dice(1));
        let write = |disk: &mut _, model: &_| write_planned(disk, name(OLD, 9), model, 0).unwrap();
        let long = write(&mut disk, &model);
        (0..60).for_each(|_| drop(model.pop_first()));
        let short = write(if is_fetched { &mut peer } else { &mut disk }, &model);
        if is_fetched {
            let mut worker = StoreWorker::new(disk, context(1).keys);
            worker.patch(short.name, 0, &peer.0[short.file()]).unwrap();
            worker.finish(&[short.name]).unwrap();
            disk = worker.disk;
        }
        assert!(short.name == long.name && short.summary.pages() + 1 < long.summary.pages());
        let (mut rows, sealer) = (0, short.name.sealer(keys()).unwrap());
        let pages = disk.0[short.file()].chunks(PAGE).skip(1).zip(0..);
        for span in pages.filter_map(|(sealed, at)| page::Span::open(&sealer, at, sealed)) {
            rows += span.rows().count();
        }
        assert_eq!((rows, short.scrub(&disk)), (model.len(), vec![]));
    }
}

#[test]
fn the_first_page_of_a_shorter_layout_costs_a_longer_one_no_row() {
    let (mut disk, mut peer) = (MemoryDisk::default(), MemoryDisk::default());
    let [long, short] = [(&mut disk, 200), (&mut peer, 100)].map(|(disk, rows)| {
        write_planned(disk, name(OLD, 9), &accounts(rows, &mut dice(1)), 0).unwrap()
    });
    let mut worker = StoreWorker::new(disk, context(1).keys);
    let first = &peer.0[short.file()][..PAGE];
    worker.patch(short.name, 0, first).unwrap();
    worker.finish(&[short.name]).unwrap();
    assert!(long.scrub(&worker.disk).is_empty());
}
