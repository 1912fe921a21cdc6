//! A ledger and its files against a map in memory. Heads are counters here, so no rule is involved.

mod absences;
mod bounds;
mod fetching;
mod piecing;
mod presence;
mod purging;

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::fixtures::{MemoryDisk, context};
use crate::governance::Charter;
use crate::governance::amendment::Tenure;
use crate::governance::keys::{AccountHash, Keys, Membership, Seed};
use crate::ledger::saving::worker::StoreWorker;
use crate::migrate::origin::Origin;
use crate::store::Sizes;
use crate::store::segments::{Heads, Key, PAGE, Record, Row, Unreadable};

/// For each account: how often it has changed, its record, and the entry of its last change.
type Model = BTreeMap<AccountHash, (u32, Option<u8>, u64)>;

/// A start reads heads by the real rules. To those, this bit says that the account may have had another record.
const PAST: u32 = 0x20 << 24;

struct Counters;

impl Heads for Counters {
    fn can_follow(&self, older: &[u8], newer: &[u8]) -> bool {
        older <= newer
    }

    fn is_closed(&self, _: &[u8]) -> bool {
        false
    }

    fn share_a_record(&self, _: &[u8], _: &[u8]) -> bool {
        false
    }
}

/// One box's copy of log 0.
struct Copy {
    keys: Arc<Keys>,
    ledger: Ledger,
    storage: Storage,
    worker: StoreWorker<MemoryDisk>,
    model: Model,
    dice: SmallRng,
    term: u64,
    /// By a peer that is away.
    wanted_after: u64,
    accounts: u16,
}

fn account(number: u16) -> AccountHash {
    let hash = blake3::hash(&number.to_le_bytes());
    AccountHash(std::array::from_fn(|at| {
        hash.as_bytes()[at] * u8::from(at / 2 != 4)
    }))
}

impl Copy {
    /// Two with one seed make the same entries.
    fn new(seed: u64) -> Self {
        Self::of_scale(seed, 4)
    }

    fn of_scale(seed: u64, block_facts: u32) -> Self {
        let mut charter = context(1).situation.charter;
        charter.block_facts = block_facts;
        let keys = Arc::new(Keys::new(&Membership {
            seed: Seed::new([0; 32]),
            charter,
            tenure: Tenure::default(),
            signatures: Vec::new(),
        }));
        Self {
            ledger: Ledger::new(&keys, 0),
            storage: Storage::default(),
            worker: StoreWorker::new(MemoryDisk::default(), keys.clone()),
            keys,
            model: Model::new(),
            dice: SmallRng::seed_from_u64(seed),
            term: 2,
            wanted_after: u64::MAX,
            accounts: 300,
        }
    }

    fn files(&mut self) -> Files<'_> {
        Files {
            storage: &mut self.storage,
            ledger: &mut self.ledger,
            goal: None,
            awaits_a_commit: false,
        }
    }

    /// An entry with so many changes, and perhaps a step of the sweep.
    fn apply(&mut self, changes: usize, sweeps: bool) {
        let (term, index) = (self.term, self.ledger.through() + 1);
        self.ledger.begin_entry(Position { term, index });
        for _ in 0..changes {
            let account = account(self.dice.random_range(0..self.accounts));
            let (count, kept, changed) = self.model.entry(account).or_default();
            self.ledger.standing.totals.enrollments += u64::from(*count == 0);
            let new = [self.dice.random(); 100];
            let record = [Record::AsBefore, Record::None, Record::Some(&new)];
            let record = record[self.dice.random_range(0..3)];
            if record != Record::AsBefore {
                *kept = (record != Record::None).then_some(new[0]);
            }
            (*count, *changed) = (*count + 1, index);
            let head = (*count | PAST).to_be_bytes();
            let row = Row::new(Key::of(account), &head, record);
            self.ledger.store.put(row);
            self.ledger.store.note_if_successor(row, &Counters);
        }
        if sweeps {
            self.ledger.sweep(self.ledger.progress.schedule.steps);
        }
        self.ledger.end_entry();
    }

    fn serve(&mut self, entries: usize) {
        for entry in 0..entries {
            self.apply(3, entry % 4 == 0);
            self.work();
        }
    }

    fn flush(&mut self) {
        let (tuning, at) = (&Tuning::USUAL, self.ledger.tip().through);
        self.storage.is_overdue = true;
        let flush = self
            .storage
            .flush_if_due(&mut self.ledger, None, at, tuning);
        self.worker.run(flush.unwrap()).1.unwrap();
        self.storage.flushed();
    }

    fn next_merge(&mut self, line: &mut Vec<usize>) -> Option<StoreJob> {
        (self.storage).tend(&mut self.ledger, &Tuning::USUAL, line)
    }

    /// Checks, flushes, merges and removes all that is due.
    fn work(&mut self) {
        self.run_checks();
        self.work_unchecked();
    }

    /// Returns the segments that fail.
    fn run_checks(&self) -> Vec<Name> {
        let run = |it: Check| Some(it.name()).filter(|_| !it.run(&self.worker.disk));
        Vec::from_iter(self.ledger.store.checks().into_iter().filter_map(run))
    }

    fn work_unchecked(&mut self) {
        self.flush();
        while let Some(StoreJob(_, Task::Merge(it, _))) = self.next_merge(&mut vec![]) {
            let merged = it
                .run(&mut self.worker.disk, &self.keys, &Counters)
                .unwrap();
            merged.into_iter().for_each(|it| self.ledger.adopt(it));
            self.storage.is_merging = false;
        }
        let (names, wanted_after) = (self.names(), self.wanted_after);
        self.files().expire_blocks(&names, wanted_after);
        for name in self.files().needless(names.into_iter()) {
            self.worker.disk.0.remove(&name.to_string());
        }
    }

    fn names(&self) -> Vec<Name> {
        Vec::from_iter(self.worker.disk.0.keys().filter_map(|it| Name::parse(it)))
    }

    fn restart(&mut self) {
        self.restart_from(u64::MAX);
    }

    fn restart_from(&mut self, checkpoint: u64) {
        self.ledger = Ledger::resume(0, &self.worker.disk, &self.keys, checkpoint);
        self.storage = Storage::default();
        self.storage.stand_on(&self.ledger);
    }

    fn scrub(&mut self, name: Name) {
        let survey = self.worker.survey(name);
        self.files().take(survey);
    }

    fn fetch(&mut self, peer: &Self, name: Name) {
        let file = name.to_string();
        *self.worker.disk.file(&file) = peer.worker.disk.0[&file].clone();
        self.scrub(name);
    }

    /// Whatever it reads is true, and memory has the window. Returns the accounts that it cannot read.
    fn check(&self) -> Vec<(AccountHash, Unreadable)> {
        let (store, mut unread) = (&self.ledger.store, Vec::new());
        let window = Sizes::of(&self.keys.founding().charter).window;
        for account in (0..310).map(account) {
            let (due, latest) = (self.model.get(&account), store.get(Key::of(account)));
            let is_recent = due.is_some_and(|it| it.2 + window > self.ledger.through());
            assert!(latest.is_some() || !is_recent);
            let read = store.shelf().look_up(account, None);
            let Ok(stored) = read
                .finish(&self.worker.disk)
                .map_err(|why| unread.push((account, why)))
            else {
                continue;
            };
            assert!(store.has_every_change_after(account, stored.as_of.index));
            let rows = stored.row.iter().map(|it| it.row()).chain(latest);
            let found = rows.reduce(|older, newer| newer.over(older)).map(|row| {
                let count = u32::from_be_bytes(row.head.try_into().unwrap()) & !PAST;
                match row.record {
                    Record::Some(record) => (count, Some(record[0])),
                    _ => (count, None),
                }
            });
            assert_eq!(found, due.map(|it| (it.0, it.1)));
        }
        unread
    }
}

#[test]
fn rows_survive_cuts_folds_splits_late_merges_and_restarts_and_files_do_not_pile_up() {
    for seed in 0..3 {
        let (mut copy, dice) = (Copy::new(seed), &mut SmallRng::seed_from_u64(seed));
        for _ in 0..150 {
            for _ in 0..dice.random_range(1..20) {
                copy.term += u64::from(dice.random_bool(0.3));
                copy.apply(dice.random_range(0..6), dice.random_bool(0.2));
            }
            assert_eq!(copy.check(), []);
            copy.work();
            if dice.random_bool(0.3) {
                let digest = copy.ledger.digest();
                copy.restart();
                assert_eq!(copy.ledger.digest(), digest);
            }
        }
        let (accounts, partitions) = copy.files().size();
        assert!(accounts > 290 && partitions == 32);
        assert!(copy.names().len() < 7 * 32 && copy.ledger.store.memory_bytes() < 32 * 1000);
    }
}

#[test]
fn a_restart_finds_every_row_in_many_partitions_and_in_a_block_that_fills_many_chunks() {
    let mut copy = Copy::of_scale(7, 16);
    copy.ledger.standing.totals.enrollments = 1 << 20;
    for changes in [0, 20_000, 0] {
        (0..150).for_each(|_| copy.apply(60, false));
        copy.apply(changes, false);
        copy.work();
        copy.restart();
        assert_eq!((copy.files().size().1, copy.check()), (128, vec![]));
    }
}

#[test]
fn boxes_write_the_same_files_however_late_they_merge_and_whenever_they_restart() {
    let (mut prompt, mut late) = (Copy::new(1), Copy::new(1));
    for round in 0..60 {
        prompt.serve(20);
        (0..20).for_each(|entry| late.apply(3, entry % 4 == 0));
        late.work();
        if round % 7 == 0 {
            late.restart();
        }
    }
    for segment in prompt.files().segments(Partition::ALL) {
        assert!(prompt.worker.disk.0[segment.file()] == late.worker.disk.0[segment.file()]);
    }
}

#[test]
fn an_idle_log_has_no_file_left_from_before_its_last_two_sweeps() {
    let mut copy = Copy::new(2);
    copy.serve(500);
    let erased_by = copy.ledger.through();
    for _ in 0..2 * Sizes::of(&copy.keys.founding().charter).sweep_steps() {
        copy.apply(0, true);
        copy.work();
    }
    let is_new = |it: &Name| it.after.index > erased_by || it.is_old() && it.cut.index > erased_by;
    assert!(copy.names().iter().all(is_new));
    copy.restart();
    assert_eq!(copy.check(), []);
}

#[test]
fn a_log_that_falls_quiet_flushes_once_to_let_go_of_a_block_that_has_left_the_window() {
    let mut copy = Copy::new(2);
    let sizes = Sizes::of(&copy.keys.founding().charter);
    // Overdue steps share an entry, so a sweep can be shorter than the window.
    for index in 2..6 {
        copy.ledger.begin_entry(Position { term: 2, index });
        for _ in 0..sizes.sweep_steps() {
            copy.ledger.sweep(copy.ledger.progress.schedule.steps);
        }
        copy.ledger.end_entry();
        copy.work();
    }
    let oldest = copy.files().blocks().next().unwrap();
    (0..sizes.window).for_each(|_| copy.apply(0, false));
    copy.files().expire_blocks(&[], u64::MAX);
    assert!(copy.storage.is_overdue && copy.names().contains(&oldest));
    copy.work();
    assert!(!copy.storage.is_overdue && !copy.names().contains(&oldest));
}

/// See `journal/bugs/killed-box-reports-a-damaged-block.md`.
#[test]
fn a_ledger_that_began_with_its_rows_in_segments_restarts_whole_after_each_of_its_first_entries() {
    let (mut copy, at) = (Copy::new(1), Position { term: 2, index: 2 });
    let (disk, keys) = (&mut copy.worker.disk, &copy.keys);
    let (origin, ledger) = (Origin::new(keys, 0, at, 0), &mut copy.ledger);
    (origin.write_partition(disk, keys, Partition::ALL, &[])).unwrap();
    origin.write_block(disk, keys, ledger).unwrap();
    for index in 2..60 {
        copy.restart();
        assert_eq!(copy.ledger.through(), index);
        assert!(!copy.ledger.found_damage && copy.check().is_empty());
        copy.serve(1);
    }
}

#[test]
fn a_box_that_loses_its_whole_chain_writes_all_that_it_held_again_from_memory() {
    let mut copy = Copy::new(3);
    copy.serve(500);
    for name in Vec::from_iter(copy.files().blocks()) {
        copy.worker.disk.0.remove(&name.to_string());
        copy.scrub(name);
    }
    assert!(copy.storage.lost_bytes > 0);
    copy.work();
    assert_eq!(copy.storage.lost_bytes, 0);
    let digest = copy.ledger.digest();
    copy.restart();
    assert_eq!((copy.ledger.digest(), copy.check()), (digest, vec![]));
}

/// It then has no window, or no segments that reach its memory, and must not seem to have either.
#[test]
fn whatever_files_are_gone_a_start_gives_an_earlier_ledger_or_gaps_and_never_a_wrong_row() {
    let (mut copy, mut models) = (Copy::new(4), vec![Model::new(); 2]);
    for _ in 0..400 {
        copy.serve(1);
        models.push(copy.model.clone());
    }
    let (whole, dice) = (copy.worker.disk.clone(), &mut SmallRng::seed_from_u64(4));
    let (mut earlier, mut gaps) = (0, 0);
    for _ in 0..100 {
        let lost = dice.random_range(0.0..0.2);
        copy.worker.disk = whole.clone();
        copy.worker.disk.0.retain(|_, _| !dice.random_bool(lost));
        copy.restart();
        copy.model = models[copy.ledger.through() as usize].clone();
        let has_gaps = !copy.files().gaps().is_empty();
        assert!(copy.check().is_empty() || has_gaps);
        earlier += usize::from(copy.ledger.through() < 401);
        gaps += usize::from(has_gaps);
    }
    assert!(earlier > 10 && gaps > 10, "{earlier} {gaps}");
}

#[test]
fn a_start_stands_on_no_torn_or_loose_segment_whose_rows_it_has_replayed() {
    for is_torn in [false, true] {
        let mut copy = Copy::of_scale(1, 2048);
        for changes in [200, 1] {
            copy.apply(changes, false);
            copy.ledger.cut(Cut::EVERYTHING);
            copy.work();
        }
        let [_, old] = &copy.files().segments(Partition::ALL)[..] else {
            panic!("a young segment lies above an old one");
        };
        let file = old.name().to_string();
        match is_torn {
            true => copy.worker.disk.file(&file).truncate(PAGE),
            false => drop(copy.worker.disk.0.remove(&file)),
        }
        copy.restart();
        assert!(copy.files().gaps().is_empty());
        assert_eq!(copy.check().len(), 0);
    }
}

#[test]
fn a_peers_late_bytes_are_written_over_a_block_that_the_box_has_made_only_once_it_is_damaged() {
    let mut copy = Copy::new(5);
    copy.serve(3);
    let name = copy.files().blocks().last().unwrap();
    let sound = copy.worker.disk.file(&name.to_string()).clone();
    // A write that a power cut tears may leave anything.
    copy.worker.patch(name, 0, &[0; 16]).unwrap();
    copy.worker.finish(&[name]).unwrap();
    let flushed = copy.files().flushed_through();
    copy.restart();
    assert_eq!(copy.ledger.through(), flushed);

    copy.worker.disk.file(&name.to_string())[0] ^= 1;
    assert_eq!(copy.worker.survey(name).damaged_pages(), [0]);
    copy.worker.patch(name, 0, &sound).unwrap();
    assert!(
        copy.worker
            .finish(&[name])
            .unwrap()
            .remove(0)
            .damaged_pages()
            .is_empty()
    );
}

#[test]
fn a_block_that_a_start_went_without_is_kept_until_segments_have_its_rows() {
    let mut copy = Copy::new(5);
    copy.serve(300);
    for _ in 0..200 {
        copy.apply(3, true);
        copy.flush();
    }
    let kept = copy.files().keeps_chain_after();
    let name = copy
        .files()
        .blocks()
        .find(|it| it.after.index > kept + 40)
        .unwrap();
    let sound = copy.worker.disk.0.remove(&name.to_string()).unwrap();
    copy.restart();
    *copy.worker.disk.file(&name.to_string()) = sound;
    copy.work();
    assert!(!copy.files().gaps().is_empty() && copy.files().keeps_chain_after() >= name.cut.index);
    copy.restart();
    copy.work();
    assert_eq!(copy.check(), []);
}

#[test]
fn one_spoiled_page_in_each_block_loses_nothing() {
    for page in 0..4 {
        let mut copy = Copy::of_scale(5, 64);
        copy.serve(200);
        for name in Vec::from_iter(copy.files().blocks()) {
            let file = copy.worker.disk.file(&name.to_string());
            file.chunks_mut(PAGE)
                .skip(page)
                .take(1)
                .for_each(|it| it.fill(7));
        }
        copy.restart();
        assert_eq!((copy.ledger.through(), copy.check()), (201, vec![]));
    }
}

#[test]
fn the_scrub_writes_a_blocks_spoiled_parity_again() {
    let mut copy = Copy::of_scale(5, 64);
    copy.serve(200);
    let blocks = Vec::from_iter(copy.files().blocks());
    assert!(!blocks.is_empty());
    for name in blocks {
        let file = copy.worker.disk.file(&name.to_string());
        let sound = file.clone();
        file[(name.size as usize).next_multiple_of(PAGE)..].fill(7);
        for is_urgent in [true, false] {
            let survey = copy.worker.scrub(name, is_urgent).unwrap();
            assert!(survey.damaged_pages().is_empty());
            let is_mended = *copy.worker.disk.file(&name.to_string()) == sound;
            assert_eq!(is_mended, !is_urgent);
        }
    }
}

#[test]
fn a_spoiled_first_page_is_written_anew_from_the_rows() {
    let mut copy = Copy::new(5);
    copy.serve(300);
    let segments = copy.files().segments(Partition::ALL);
    assert!(segments.iter().any(|it| !it.name().is_old()));
    for name in segments.iter().map(|it| it.name()) {
        let sound = copy.worker.disk.file(&name.to_string()).clone();
        copy.worker.disk.file(&name.to_string())[..PAGE].fill(7);
        assert!(
            copy.worker
                .finish(&[name])
                .unwrap()
                .remove(0)
                .damaged_pages()
                .is_empty()
        );
        assert!(*copy.worker.disk.file(&name.to_string()) == sound);
    }
}

/// It was asked for since a read had failed.
#[test]
fn a_peers_spoiled_page_is_not_written_over_a_good_one() {
    let mut copy = Copy::new(5);
    copy.serve(100);
    // A new worker does not know that this box has made them.
    copy.worker = StoreWorker::new(copy.worker.disk.clone(), copy.keys.clone());
    let block = copy.files().blocks().last().unwrap();
    for name in [copy.files().segments(Partition::ALL)[0].name(), block] {
        copy.worker.patch(name, 0, &[7; 2 * PAGE]).unwrap();
        assert!(
            copy.worker
                .finish(&[name])
                .unwrap()
                .remove(0)
                .damaged_pages()
                .is_empty()
        );
    }
}

/// See `journal/bugs/start-jumps-to-fetched-blocks.md`.
#[test]
fn a_start_does_not_leave_a_whole_ledger_for_blocks_that_were_fetched_and_never_used() {
    let (mut copy, mut peer) = (Copy::new(5), Copy::new(5));
    copy.serve(20);
    peer.serve(600);
    for name in Vec::from_iter(peer.files().blocks()) {
        copy.fetch(&peer, name);
    }
    assert!(copy.files().gaps().is_empty());
    let own = copy.ledger.through();
    for checkpoint in [0, own] {
        copy.restart_from(checkpoint);
        assert!(copy.files().gaps().is_empty() && !copy.ledger.found_damage);
        assert_eq!((copy.ledger.through(), copy.check()), (own, vec![]));
    }

    // It does once it has used them, whichever file shows that.
    let unused = copy.worker.disk.clone();
    copy.restart_from(own + 1);
    assert_eq!(copy.ledger.through(), peer.ledger.through());
    let newest = peer.names().into_iter().filter(|it| it.partition.is_some());
    copy.fetch(&peer, newest.max_by_key(|it| it.cut).unwrap());
    copy.restart_from(own);
    assert_eq!(copy.ledger.through(), peer.ledger.through());
    copy.worker.disk = unused;
    copy.worker.run(StoreJob(0, Task::Load(None))).1.unwrap();
    copy.restart_from(own);
    assert_eq!(copy.ledger.through(), peer.ledger.through());
}

#[test]
fn a_page_that_is_lost_stops_no_merge_and_costs_only_its_own_rows_until_any_copy_is_back() {
    let mut copy = Copy::new(5);
    copy.serve(600);
    let segments = copy.files().segments(Partition::ALL);
    let old = segments.iter().find(|it| it.name().is_old()).unwrap();
    let sound = copy.worker.disk.file(old.file()).clone();
    copy.worker.disk.file(old.file())[PAGE] ^= 1;
    // So many terms and sweeps go by that only the segment above it can vouch for it.
    for _ in 0..300 {
        copy.term += 1;
        copy.apply(0, true);
        copy.work();
    }
    copy.restart();
    assert_eq!(copy.ledger.tip().includes(old.name().cut), None);
    let unread = copy.check();
    assert!((1..20).contains(&unread.len()) && unread[0].1 == Unreadable::Damaged);
    assert!(copy.files().gaps().len() == 1 && copy.ledger.store.memory_bytes() == 0);

    *copy.worker.disk.file(old.file()) = sound;
    copy.scrub(old.name());
    assert!(copy.check().is_empty() && copy.files().gaps().is_empty());
}

#[test]
fn a_box_that_is_loaded_anew_keeps_its_own_rows_sheds_new_ones_and_takes_any_segments_that_join() {
    let (mut peer, mut copy) = (Copy::new(6), Copy::new(6));
    peer.serve(1000);
    copy.serve(300);
    let own = copy.ledger.through();
    for name in peer.files().blocks().collect::<Vec<_>>() {
        copy.fetch(&peer, name);
    }
    assert_eq!(copy.ledger.through(), own, "they do not go on from its own");
    copy.restart();
    (copy.model, copy.dice) = (peer.model.clone(), peer.dice.clone());
    copy.work();
    assert_eq!(copy.ledger.store.stored_through(), own);

    peer.serve(500);
    copy.serve(500);
    assert!(copy.check().iter().any(|it| it.1 == Unreadable::Missing));
    assert_eq!(
        copy.ledger.store.memory_bytes(),
        peer.ledger.store.memory_bytes()
    );
    for gap in copy.files().gaps() {
        for segment in peer.files().segments(gap.partition) {
            if copy.files().would_fill(gap, &segment.name()) {
                copy.fetch(&peer, segment.name());
            }
        }
    }
    assert!(copy.check().is_empty() && copy.files().gaps().is_empty());
}

/// See `journal/bugs/rebuild-misses-a-fold.md`.
#[test]
fn a_box_that_fetches_segments_from_before_a_fold_ends_with_the_same_files_as_its_peers() {
    let (mut peer, mut copy) = (Copy::new(6), Copy::new(6));
    peer.serve(600);
    copy.serve(600);
    let (lent, before) = (
        copy.worker.disk.clone(),
        copy.files().segments(Partition::ALL),
    );
    (copy.worker.disk.0).retain(|name, _| name.starts_with("block"));
    copy.restart();
    for one in [&mut peer, &mut copy] {
        one.apply(0, false);
        let (partition, folds) = (Partition::ALL, true);
        one.ledger.cut(Cut { partition, folds });
        one.work();
        one.apply(0, false);
        one.ledger.cut(Cut::EVERYTHING);
        one.work();
    }
    for segment in before {
        *copy.worker.disk.file(segment.file()) = lent.0[segment.file()].clone();
        copy.scrub(segment.name());
    }
    copy.work();
    let [own, theirs] = [&mut copy, &mut peer].map(|one| {
        let segments = one.files().segments(Partition::ALL);
        Vec::from_iter(
            segments
                .iter()
                .map(|it| one.worker.disk.0[it.file()].clone()),
        )
    });
    assert!(own == theirs && copy.check().is_empty());
}

#[test]
fn no_file_of_an_abandoned_fork_is_used_whether_it_is_offered_or_found_at_a_start() {
    let (mut fork, mut copy) = (Copy::new(7), Copy::new(7));
    fork.serve(300);
    copy.serve(300);
    (fork.dice, copy.term) = (SmallRng::seed_from_u64(8), 3);
    fork.serve(150);
    copy.serve(100);
    copy.worker
        .disk
        .0
        .retain(|name, _| name.starts_with("block"));
    copy.restart();
    let digest = copy.ledger.digest();
    fork.names()
        .into_iter()
        .for_each(|it| copy.fetch(&fork, it));
    copy.check();
    copy.restart();
    copy.check();
    assert_eq!(copy.ledger.digest(), digest);
}

/// Each box converts its own old files, at its own entry, and one of those may have had a rotten slot.
#[test]
fn a_segment_that_lacks_a_record_is_a_gap_through_its_folds_and_gives_way_only_to_a_whole_one() {
    let converted = |index, record| {
        let (mut copy, at) = (Copy::new(9), Position { term: 2, index });
        let (disk, keys) = (&mut copy.worker.disk, &copy.keys);
        let origin = Origin::new(keys, 0, at, 1);
        let row = Row::new(Key::of(account(0)), &[0; 4], record);
        origin
            .write_partition(disk, keys, Partition::ALL, &[row])
            .unwrap();
        origin
            .write_block(disk, keys, &mut Ledger::new(keys, 0))
            .unwrap();
        copy.restart();
        copy.model.insert(account(0), (0, Some(7), 0));
        copy
    };
    for sweeps in [false, true] {
        let mut copies = [
            (9, Record::MISSING),
            (8, Record::MISSING),
            (7, Record::Some(&[7])),
        ]
        .map(|(index, record)| converted(index, record));
        for copy in &mut copies {
            while copy.ledger.through() < 200 {
                copy.apply(0, sweeps && copy.ledger.through() > 9);
                copy.work();
            }
        }
        let [mut copy, peers @ ..] = copies;
        for (mut peer, is_whole) in peers.into_iter().zip([false, true]) {
            let gap = copy.files().gaps()[0];
            peer.files().cut_through(gap);
            peer.work();
            for segment in peer.files().segments(gap.partition) {
                if copy.files().would_fill(gap, &segment.name()) {
                    copy.fetch(&peer, segment.name());
                }
            }
            assert_eq!(copy.files().gaps().is_empty(), is_whole);
        }
        copy.work();
        copy.restart();
        assert_eq!(copy.check(), []);
    }
}

#[test]
fn segments_do_not_pile_up_beneath_one_that_lacks_a_record_for_good() {
    let mut copy = Copy::new(11);
    copy.ledger.begin_entry(Position { term: 2, index: 2 });
    let lost = Row::new(Key::of(account(400)), &[0; 4], Record::MISSING);
    copy.ledger.store.put(lost);
    copy.ledger.end_entry();
    copy.serve(1500);
    let gaps = copy.files().gaps();
    assert_eq!((gaps.len(), copy.check()), (1, vec![]));
    let stack = copy.files().segments(gaps[0].partition);
    assert!(stack.len() <= 2, "{} segments", stack.len());
}

#[test]
fn a_small_busy_log_gets_partitions_until_a_lap_outlasts_the_window() {
    let mut copy = Copy::of_scale(10, 64);
    copy.serve(100);
    assert_eq!(copy.files().size().1, 2, "its accounts need no more");
    for _ in 0..200 {
        copy.apply(40, false);
        copy.work();
    }
    assert_eq!((copy.files().size().1, copy.check()), (16, vec![]));
}

/// The journal would drop the entries in between, and a log that opened from it could never fill the gap.
#[test]
fn a_ledger_that_is_behind_its_log_makes_no_checkpoint() {
    let Copy {
        mut ledger,
        mut storage,
        ..
    } = Copy::new(0);
    let checkpoints = [1, 2].map(|index| {
        storage.is_overdue = true;
        storage.flush_if_due(
            &mut ledger,
            None,
            Position { term: 1, index },
            &Tuning::USUAL,
        );
        storage.flushed().is_some()
    });
    assert_eq!(checkpoints, [true, false]);
}

/// A start replays only so much, so every box would lose the changes that had waited longest.
#[test]
fn reopenings_that_come_more_often_than_laps_leave_no_partition_uncut() {
    let mut copy = Copy::new(0);
    copy.serve(200);
    let (began, lap) = (copy.ledger.through(), 1 << copy.ledger.store.bits());
    for era in 1..=lap {
        copy.term = crate::base::hardware::first_term(era);
        (0..3).for_each(|_| copy.apply(5, false));
    }
    assert_eq!(copy.ledger.store.uncut_since(began), []);
}

/// One log of a large fleet, through two laps of tallies, which are the smallest rows. The disk is memory.
#[test]
#[ignore = "a benchmark"]
fn a_lap_of_tallies_and_a_restart() {
    use std::time::Instant;

    let mut copy = Copy::of_scale(0, Charter::BLOCK_FACTS);
    copy.ledger.standing.totals.enrollments = 200_000_000;
    let (mut applying, mut working, mut rows) = (Duration::ZERO, Duration::ZERO, 0);
    for index in 2..130_000 {
        let start = Instant::now();
        copy.ledger.begin_entry(Position { term: 2, index });
        for _ in 0..100 {
            let key = Key::of(AccountHash(copy.dice.random()));
            let older = copy.ledger.store.get(key);
            assert!(older.is_none());
            (copy.ledger.store).put(Row::new(key, &[1; 28], Record::AsBefore));
        }
        copy.ledger.end_entry();
        (applying, rows) = (applying + start.elapsed(), rows + 100);
        if !copy.ledger.chain.unwritten.is_empty() {
            let start = Instant::now();
            copy.work();
            working += start.elapsed();
        }
    }
    let (memory, kept) = (
        copy.ledger.store.memory_bytes(),
        copy.files().keeps_chain_after(),
    );
    let replayed = copy.ledger.chain.names().filter(|it| it.cut.index > kept);
    let replayed = replayed.map(|it| it.size).sum::<u64>();
    let start = Instant::now();
    copy.restart();
    println!(
        "a row: {:?} to apply and {:?} to write; {} MB of rows in memory; {} MB replayed in {:?}",
        applying / rows,
        working / rows,
        memory >> 20,
        replayed >> 20,
        start.elapsed()
    );
}

/// Each of its partitions is due for a long merge.
fn with_folds_due() -> Copy {
    let mut copy = Copy::new(0);
    copy.serve(600);
    copy.apply(1, false);
    copy.work();
    copy.apply(0, false);
    let (partition, folds) = (Partition::ALL, true);
    copy.ledger.cut(Cut { partition, folds });
    copy.flush();
    // At this scale none would count as long.
    copy.ledger.sizes.cuts_per_fold = 0;
    copy
}

#[test]
fn a_long_merge_waits_for_another_logs_until_it_is_late_or_a_peer_needs_it() {
    let mut copy = with_folds_due();
    for _ in 0..LEISURE_WINDOWS * copy.ledger.sizes.window {
        assert!(copy.next_merge(&mut vec![1]).is_none());
        copy.apply(0, false);
    }
    assert_eq!(copy.next_merge(&mut vec![1]).unwrap().leisure(), 0.0);

    let mut copy = with_folds_due();
    let (partition, through) = (Partition::ALL, copy.ledger.through());
    assert!(!copy.files().cut_through(Gap { partition, through }));
    assert_eq!(copy.next_merge(&mut vec![1]).unwrap().leisure(), 0.0);
}

#[test]
fn a_log_keeps_the_turn_for_one_merge_and_has_no_leisure_long_before_its_backlog_is_full() {
    let (mut copy, mut line) = (with_folds_due(), vec![0, 1]);
    assert!(copy.next_merge(&mut line).unwrap().leisure() > 0.99);
    assert!(copy.next_merge(&mut line).is_none());
    assert_eq!(line, [0, 1]);
    copy.storage.is_merging = false;
    assert!(copy.next_merge(&mut line).is_none());
    assert_eq!(line, [1, 0]);

    let tuning = Tuning {
        backlog_bytes: 4 * copy.ledger.store.backlog(),
        ..Tuning::USUAL
    };
    let merge = copy.storage.tend(&mut copy.ledger, &tuning, &mut line);
    assert_eq!((merge.unwrap().leisure(), line), (0.0, vec![1]));
}
