//! Blocks that are kept for a peer that is away, and how it catches up by them.

use super::*;
use crate::base::tuning::BLOCKS_PER_PURGE;
use crate::ledger::saving::purge::Purge;
use crate::ledger::saving::rescue::Rescue;

/// It has kept every block, and no sweep has begun.
fn lender(seed: u64, scale: u32, entries: usize) -> Copy {
    let mut copy = Copy::of_scale(seed, scale);
    copy.wanted_after = 0;
    for _ in 0..entries / 20 {
        (0..20).for_each(|_| copy.apply(6, false));
        copy.work();
    }
    copy
}

#[test]
fn blocks_that_are_kept_for_a_peer_are_purged_and_outlast_no_sweep() {
    let mut copy = lender(1, 4, 600);
    assert!(copy.ledger.chain.from() == Position::GENESIS.index && copy.ended_records() > 0);
    copy.purge();
    assert_eq!((copy.ended_records(), copy.check()), (0, vec![]));

    let before = copy.ledger.through();
    for _ in 0..2 * Sizes::of(&copy.keys.founding().charter).sweep_steps() {
        copy.apply(0, true);
        copy.work();
    }
    assert!(copy.names().iter().all(|it| it.cut.index > before));
}

/// Its files stay until it has read those that replace them.
#[test]
fn a_lender_that_restarts_purges_all_that_it_had_kept_in_bounded_steps() {
    let mut copy = lender(2, 1, 2 * BLOCKS_PER_PURGE);
    copy.purge();
    copy.restart();
    assert!(copy.ledger.chain.loose.len() > BLOCKS_PER_PURGE);
    copy.end_every_record();
    for is_last in [false, true] {
        let purge = Purge::begin(&mut copy.ledger, &Counters).unwrap();
        let done = purge.run(&mut copy.worker.disk, &copy.keys, &Counters);
        (copy.storage).purged(&mut copy.ledger, done.unwrap(), Duration::ZERO);
        assert_eq!(copy.ended_records() == 0, is_last);
    }
    copy.work();
    copy.work();
    assert!(copy.ledger.chain.loose.is_empty());
}

/// Its last entries were undone, and may have enrolled the account again.
#[test]
fn a_start_lists_no_block_of_another_history_for_its_purges() {
    let (mut copy, mut fork) = (lender(3, 4, 600), Copy::new(3));
    fork.term = 1;
    fork.serve(10);
    let strange = Vec::from_iter(fork.files().blocks());
    for file in strange.iter().map(Name::to_string) {
        *copy.worker.disk.file(&file) = fork.worker.disk.0[&file].clone();
    }
    copy.restart();
    let loose = &copy.ledger.chain.loose;
    assert!(!loose.is_empty() && strange.iter().all(|it| !loose.contains_key(it)));
}

/// See `journal/bugs/lost-page-keeps-every-key.md`.
#[test]
fn a_rescue_keeps_every_row_that_blocks_had_and_claims_no_entry_of_one_that_does_not_open() {
    for (spoils_a_block, rotates) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut copy = lender(5, 16, 300);
        let all = copy.files().segments(Partition::ALL);
        let lost = all.iter().find(|it| it.name().is_old()).unwrap();
        copy.worker.disk.file(lost.file())[PAGE] ^= 1;
        copy.scrub(lost.name());
        let refused = copy.check();
        copy.wanted_after = u64::MAX;
        for _ in 0..2 * copy.ledger.sizes.sweep_steps() {
            copy.apply(0, true);
            copy.work();
        }
        let kept = Vec::from_iter(copy.ledger.chain.loose.keys().copied());
        let spoiled = Vec::from_iter(kept.iter().copied().filter(|it| it.cut < lost.name().cut));
        let spoiled = spoils_a_block.then(|| spoiled[spoiled.len() / 2]);
        spoiled
            .iter()
            .for_each(|it| copy.worker.disk.file(&it.to_string()).fill(1));

        let gap = copy.files().gaps()[0];
        assert!(!refused.is_empty());
        if rotates {
            (copy.ledger).switch_to(super::purging::next_epoch(&copy.keys));
        }
        while let Some(rescue) = Rescue::plan(&copy.ledger, gap)
            && let Some(segment) = rescue.run(&mut copy.worker.disk, &copy.keys).unwrap()
        {
            copy.ledger.adopt(segment);
        }
        copy.work();
        let left = copy.names().into_iter().filter(|it| kept.contains(it));
        assert_eq!(Vec::from_iter(left), Vec::from_iter(spoiled));
        assert!(spoils_a_block || copy.check().is_empty());
        assert!(copy.check().len() <= refused.len());
    }
}

impl Copy {
    /// With terms, cuts out of turn, purges, and flushes that leave shorter versions of blocks.
    fn serve_unevenly(&mut self, dice: &mut SmallRng, rounds: usize) {
        for _ in 0..rounds {
            for _ in 0..dice.random_range(1..20) {
                self.term += u64::from(dice.random_bool(0.1));
                self.apply(dice.random_range(0..6), dice.random_bool(0.1));
                match dice.random_range(0..40) {
                    0 => self.ledger.cut(Cut::EVERYTHING),
                    1..8 => self.flush(),
                    _ => {}
                }
            }
            match dice.random_bool(0.3) {
                true => self.purge(),
                false => self.work(),
            }
        }
    }

    /// As a host does, it reads the segments and then takes the spare ones that fill a gap.
    fn restart_and_repair(&mut self) {
        self.flush();
        self.restart();
        self.check();
        for _ in 0..2 {
            (self.files().unchecked().into_iter()).for_each(|it| self.scrub(it));
            for gap in self.files().gaps() {
                for name in self.names() {
                    if self.files().would_fill(gap, &name) {
                        self.scrub(name);
                    }
                }
            }
        }
        // A start may have taken rows from a segment back into memory, where `check` does not look first.
        self.ledger.cut(Cut::EVERYTHING);
        self.work();
    }

    /// Returns how many segments it has written.
    fn rescue(&mut self) -> usize {
        let mut count = 0;
        for gap in self.files().gaps() {
            while let Some(rescue) = Rescue::plan(&self.ledger, gap)
                && let Some(segment) = rescue.run(&mut self.worker.disk, &self.keys).unwrap()
            {
                self.ledger.adopt(segment);
                self.check();
                count += 1;
                assert!(count < 1000, "it never ends");
            }
        }
        count
    }
}

/// `check` compares every row that can be read with the model.
#[test]
fn whatever_blocks_are_left_a_rescue_makes_no_read_wrong_and_hides_no_hole() {
    let (mut rescues, mut healed) = (0, 0);
    for seed in 0..18 {
        let dice = &mut SmallRng::seed_from_u64(seed);
        let mut copy = Copy::of_scale(seed, [4, 16, 64][seed as usize % 3]);
        copy.wanted_after = [0, u64::MAX][dice.random_range(0..2)];
        let rounds = dice.random_range(10..60);
        copy.serve_unevenly(dice, rounds);
        let (all, mut sound) = (copy.files().segments(Partition::ALL), BTreeMap::new());
        for lost in all.iter().filter(|_| dice.random_bool(0.4)) {
            let file = copy.worker.disk.file(lost.file());
            sound.entry(lost.name()).or_insert(file.clone());
            file[PAGE] = !sound[&lost.name()][PAGE];
            copy.scrub(lost.name());
        }
        (copy.files().unchecked().into_iter()).for_each(|it| copy.scrub(it));
        copy.wanted_after = u64::MAX;
        copy.serve_unevenly(dice, 40);
        let kept = Vec::from_iter(copy.ledger.chain.loose.keys().map(Name::to_string));
        for file in kept
            .iter()
            .filter(|_| seed % 4 > 1 && dice.random_bool(0.1))
        {
            copy.worker.disk.0.remove(file);
        }
        if dice.random_bool(0.5) {
            copy.restart_and_repair();
        }

        let (refused, gaps) = (copy.check(), copy.files().gaps().len());
        if seed < 12 {
            (copy.ledger).switch_to(super::purging::next_epoch(&copy.keys));
        }
        rescues += copy.rescue();
        healed += gaps - copy.files().gaps().len();
        for _ in 0..3 {
            let left = copy.check();
            let was_refused = |it: &(_, _)| refused.iter().any(|(old, _)| *old == it.0);
            assert!(left.iter().all(was_refused), "seed {seed}");
            assert!(left.is_empty() || !copy.files().gaps().is_empty());
            copy.serve_unevenly(dice, 10);
            copy.restart_and_repair();
        }

        // The pages come back after all.
        for (name, bytes) in sound {
            *copy.worker.disk.file(&name.to_string()) = bytes;
            copy.scrub(name);
        }
        for _ in 0..2 {
            assert_eq!(copy.check(), [], "seed {seed}");
            copy.serve_unevenly(dice, 20);
        }
    }
    assert!(rescues > healed && healed > 0);
}

/// See `journal/bugs/slow-lender-stalls-a-rebuild.md`.
#[test]
fn no_merge_begins_while_blocks_are_being_fetched_unless_a_peer_waits_or_memory_fills() {
    for (is_awaited, parts_of_memory, merges) in
        [(false, 9, false), (true, 9, true), (false, 7, true)]
    {
        let mut copy = Copy::new(6);
        (0..20).for_each(|_| copy.apply(6, false));
        copy.flush();
        (copy.storage.is_fetching, copy.storage.is_awaited) = (true, is_awaited);
        let backlog_bytes = parts_of_memory * copy.ledger.store.backlog();
        let tuning = Tuning {
            backlog_bytes,
            ..Tuning::USUAL
        };
        let job = copy.storage.tend(&mut copy.ledger, &tuning, &mut vec![]);
        assert_eq!(job.is_some(), merges);
    }
}

/// Takes all the lender's blocks, with memory for about so many. Returns the bytes that its merges have written.
fn catch_up(copy: &mut Copy, lender: &mut Copy, blocks: usize) -> u64 {
    let backlog_bytes = blocks * copy.ledger.sizes.cut_bytes as usize;
    let tuning = Tuning {
        backlog_bytes,
        ..Tuning::USUAL
    };
    let mut written = 0;
    for name in Vec::from_iter(lender.files().blocks()) {
        copy.fetch(lender, name);
        while copy.ledger.store.backlog() > backlog_bytes / 2 {
            copy.flush();
            let job = copy.storage.tend(&mut copy.ledger, &tuning, &mut vec![]);
            let Some(StoreJob(_, Task::Merge(it, _))) = job else {
                panic!("no merge is due");
            };
            let merged = it.run(&mut copy.worker.disk, &copy.keys, &Counters);
            let merged = merged.unwrap().unwrap();
            written += merged.summary().row_bytes;
            copy.ledger.adopt(merged);
            copy.storage.is_merging = false;
        }
    }
    copy.model = lender.model.clone();
    written
}

#[test]
fn a_box_that_catches_up_merges_little_and_has_its_peers_files_after_the_next_fold() {
    let (mut lender, mut copy) = (Copy::of_scale(4, 2048), Copy::of_scale(4, 2048));
    (lender.wanted_after, lender.accounts) = (0, u16::MAX);
    // Laps this long split no partition.
    for _ in 0..30 {
        (0..1100).for_each(|_| lender.apply(5, false));
        lender.work();
    }
    let written = catch_up(&mut copy, &mut lender, 4);
    assert!(written < 4 * lender.ledger.chain.bytes(), "{written}");
    assert_eq!(
        (copy.check(), copy.ledger.digest()),
        (vec![], lender.ledger.digest())
    );

    copy.dice = lender.dice.clone();
    let [own, its] = [&mut copy, &mut lender].map(|copy| {
        copy.work();
        (0..copy.ledger.sizes.sweep_steps()).for_each(|_| copy.apply(0, true));
        copy.work();
        let segments = copy.files().segments(Partition::ALL);
        Vec::from_iter(segments.iter().map(|it| it.name()))
    });
    assert_eq!(own, its);
}
