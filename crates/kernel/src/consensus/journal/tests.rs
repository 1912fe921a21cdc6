use bytes::Bytes;
use ed25519_dalek::{Signer, SigningKey};

use super::*;
use crate::base::hardware::SealingKey;
use crate::consensus::frames::{KeyFrame, Payload, WrappedKeys};
use crate::fixtures::{FailingDisk, MemoryDisk, TearingDisk, context};
use crate::governance::ballot::Warrant;

#[derive(Default)]
struct MemoryChip {
    secret: u8,
    marks: Marks,
    recall: Recall,
}

impl Chip for MemoryChip {
    fn sealing_key(&self) -> SealingKey {
        SealingKey::new([self.secret; 32])
    }

    fn sign(&self, message: &[u8]) -> Signature {
        let key = SigningKey::from_bytes(&[self.secret; 32]);
        Signature(key.sign(message).to_bytes())
    }

    fn marks(&self) -> Marks {
        self.marks
    }

    fn recall(&self) -> Recall {
        self.recall
    }

    fn regain(&mut self) -> io::Result<()> {
        self.recall = Recall::Exact;
        Ok(())
    }

    fn keep(&mut self, _: &crate::base::keyring::Keyring) -> io::Result<()> {
        Ok(())
    }

    fn raise(&mut self, marks: Marks) -> io::Result<()> {
        self.marks = marks;
        Ok(())
    }
}

type InMemory = Journal<MemoryDisk, MemoryChip>;

fn open<D: Disk>(disk: D, chip: MemoryChip, start: u8) -> Journal<D, MemoryChip> {
    Journal::open(disk, chip, &context(1).keys, [start; 32])
        .unwrap()
        .0
}

fn at(term: u64, index: u64) -> Position {
    Position { term, index }
}

/// For log 0. Entries that begin at index 2 come with their base, and so are a whole copy.
fn edit(term: u64, indexes: std::ops::RangeInclusive<u64>) -> Edit {
    let base = (*indexes.start() == 2).then(|| Checkpoint {
        at: Position::GENESIS,
        tip: Tip::genesis(),
    });
    let entry = |index| Entry {
        at: at(term, index),
        payload: Payload::Batches(Bytes::new()),
    };
    Edit {
        log: 0,
        base,
        skipped: None,
        entries: indexes.map(entry).collect(),
        committed: Position::GENESIS,
    }
}

/// One segment, in which the entries 4 and 5 of term 2 were overwritten by entry 4 of term 3.
fn written() -> InMemory {
    let mut journal = open(MemoryDisk::default(), MemoryChip::default(), 1);
    for edit in [edit(2, 2..=3), edit(2, 4..=5), edit(3, 4..=4)] {
        journal.write(0, &[edit], &[]).unwrap();
    }
    journal
}

fn reopened(harm: impl FnOnce(&mut Vec<u8>)) -> InMemory {
    let Journal { mut disk, chip, .. } = written();
    harm(disk.0.values_mut().next().unwrap());
    open(disk, chip, 2)
}

fn entries(journal: &mut InMemory, end: Position) -> Option<Vec<Position>> {
    Some(
        journal
            .read(0, end)?
            .entries
            .iter()
            .map(|entry| entry.at)
            .collect(),
    )
}

#[test]
fn a_restart_finds_every_copy_that_the_log_has_had_and_no_other() {
    let mut journal = reopened(|_| ());
    assert_eq!(
        (journal.found().copies[0], journal.found().marks.logs[0]),
        (at(3, 4), at(3, 4))
    );
    assert_eq!(
        entries(&mut journal, at(3, 4)).unwrap(),
        [at(2, 2), at(2, 3), at(3, 4)]
    );
    assert_eq!(
        entries(&mut journal, at(2, 5)).unwrap(),
        [at(2, 2), at(2, 3), at(2, 4), at(2, 5)]
    );
    assert_eq!(entries(&mut journal, at(3, 5)), None);
}

#[test]
fn a_frame_with_only_a_commit_outlasts_a_restart_and_changes_no_copy_or_mark() {
    let mut journal = written();
    let note = Edit {
        entries: Vec::new(),
        committed: at(3, 4),
        ..edit(3, 4..=4)
    };
    journal.write(0, &[note], &[]).unwrap();
    assert_eq!(journal.chip.marks, written().chip.marks);
    journal.write(0, &[edit(3, 5..=5)], &[]).unwrap();
    let mut journal = open(journal.disk, journal.chip, 2);
    assert_eq!(journal.found().committed[0], at(3, 4));
    assert_eq!(entries(&mut journal, at(3, 5)).unwrap().len(), 4);
}

#[test]
#[ignore = "slow"]
fn damage_at_any_byte_leaves_an_older_copy_and_the_chip_shows_that_it_is_old() {
    let len = written().current.unwrap().head.offset as usize;
    for place in 0..len {
        let is_older = |found: Found| {
            found.is_stale() && [Position::GENESIS, at(2, 3), at(2, 5)].contains(&found.copies[0])
        };
        assert!(is_older(reopened(|file| file.truncate(place)).found()));
        // The last frame still opens if only its length has grown, since the file ends where the frame does.
        let mut flipped = reopened(|file| file[place] ^= 1);
        assert!(
            is_older(flipped.found())
                || entries(&mut flipped, at(3, 4)) == entries(&mut written(), at(3, 4))
        );
    }
}

#[test]
fn a_frame_does_not_open_in_another_place_under_another_name_or_for_another_chip() {
    let drop_the_second = |file: &mut Vec<u8>| {
        let end_of = |start: usize| {
            start + 4 + u32::from_le_bytes(*file[start..].first_chunk().unwrap()) as usize
        };
        file.drain(end_of(0)..end_of(end_of(0)));
    };
    assert_eq!(reopened(drop_the_second).found().copies[0], at(2, 3));

    let Journal { disk, chip, .. } = written();
    let renamed = MemoryDisk(
        disk.0
            .iter()
            .map(|(name, file)| (format!("{name}0"), file.clone()))
            .collect(),
    );
    assert_eq!(open(renamed, chip, 2).found().copies[0], Position::GENESIS);
    let stranger = MemoryChip {
        secret: 1,
        ..MemoryChip::default()
    };
    assert_eq!(open(disk, stranger, 2).found().copies[0], Position::GENESIS);
}

#[test]
fn no_mark_rises_for_a_write_that_was_not_synced() {
    let disk = FailingDisk {
        fails_to_sync: true,
        ..FailingDisk::default()
    };
    let mut journal = open(disk, MemoryChip::default(), 1);
    assert!(journal.write(0, &[edit(2, 2..=3)], &[]).is_err());
    assert_eq!(journal.chip.marks, Marks::default());
}

#[test]
fn a_power_cut_that_spoils_the_blocks_being_written_spares_all_that_was_acknowledged() {
    let mut journal = open(TearingDisk::default(), MemoryChip::default(), 1);
    let edits = [edit(2, 2..=3), edit(2, 4..=5)];
    journal.write(0, &edits, &[]).unwrap();
    journal.disk.syncs_left = Some(0);
    assert!(journal.write(0, &[edit(2, 6..=6)], &[]).is_err());
    let found = open(journal.disk, journal.chip, 2).found();
    assert_eq!((found.copies[0], found.is_stale()), (at(2, 5), false));
}

/// Frames are read by whole blocks. Here they end anywhere in a block, and some span two.
#[test]
fn a_bad_sector_costs_no_write_that_ended_before_its_block() {
    let mut journal = open(MemoryDisk::default(), MemoryChip::default(), 1);
    let (mut ends, mut next) = (Vec::new(), 2);
    for (frames, entries) in [(1, 1), (300, 1), (3, 2000), (40, 37), (1, 1)] {
        let firsts = (0..frames).map(|it| next + it * entries);
        let edits = Vec::from_iter(firsts.map(|it| edit(2, it..=it + entries - 1)));
        journal.write(0, &edits, &[]).unwrap();
        next += frames * entries;
        ends.push((journal.current.as_ref().unwrap().head.offset, next - 1));
    }
    for (offset, index) in ends {
        let disk = FailingDisk::with_bad_sectors(MemoryDisk(journal.disk.0.clone()), offset);
        let found = open(disk, MemoryChip::default(), 2).found();
        assert_eq!(found.copies[0], at(2, index));
    }
}

#[test]
fn a_segment_is_removed_only_once_another_holds_a_copy_as_fresh() {
    let mut journal = reopened(|_| ());
    journal.write(0, &[edit(2, 2..=3)], &[]).unwrap();
    assert_eq!(journal.disk.0.len(), 2);
    journal.write(0, &[edit(4, 4..=4)], &[]).unwrap();
    assert_eq!(journal.disk.0.len(), 1);
    journal.write(0, &[], &[edit(4, 2..=4)]).unwrap();
    assert_eq!(
        (journal.disk.0.len(), journal.found().copies[0]),
        (1, at(4, 4))
    );
}

#[test]
fn a_segment_that_could_not_be_read_stays_while_it_may_hold_the_marked_copy() {
    let mut journal = reopened(Vec::clear);
    journal.write(0, &[edit(2, 2..=3)], &[]).unwrap();
    assert_eq!(journal.disk.0.len(), 2);
    journal.write(0, &[edit(4, 4..=4)], &[]).unwrap();
    assert_eq!(journal.disk.0.len(), 1);
}

fn accept(
    journal: &mut InMemory,
    era: u32,
    copy: Position,
    inexact: bool,
) -> Result<(), OrderError> {
    journal.promise(era).unwrap();
    let mut ballot = crate::fixtures::ballot(&context(1), [copy; LOGS]);
    ballot.era = era;
    if let Warrant::Order(signed) = &mut ballot.warrant {
        signed.order.inexact = inexact;
    }
    journal.accept(&ballot).map(drop)
}

#[test]
fn inexact_marks_take_only_an_order_that_says_so_and_no_order_gets_past_the_marks() {
    use OrderError::{MarkAhead, MarksInexact, MarksLost};
    for (recall, ordinary, inexact, behind) in [
        (Recall::Exact, Ok(()), Ok(()), MarkAhead(0)),
        (Recall::Inexact, Err(MarksInexact), Ok(()), MarkAhead(0)),
        (Recall::Lost, Err(MarksLost), Err(MarksLost), MarksLost),
    ] {
        let journal = &mut written();
        journal.chip.recall = recall;
        assert_eq!(accept(journal, 1, at(2, 5), true), Err(behind));
        assert_eq!(accept(journal, 2, at(3, 4), false), ordinary);
        assert_eq!(accept(journal, 3, at(3, 4), true), inexact);
        assert_eq!(journal.found().recall, recall, "accepting mends nothing");
    }
}

#[test]
fn marks_are_exact_again_only_once_they_reach_the_commit_that_seated_the_box() {
    let mut journal = written();
    journal.chip.recall = Recall::Inexact;
    for (commit, recall) in [(at(3, 5), Recall::Inexact), (at(3, 4), Recall::Exact)] {
        let mut commits = [Position::default(); LOGS];
        commits[0] = commit;
        let done = journal.run(JournalJob(Job::Regain(commits)));
        assert_eq!(done.found.recall, recall);
    }
}

#[test]
fn the_chip_accepts_one_ballot_for_an_era_and_none_for_a_copy_older_than_its_mark() {
    let mut journal = written();
    let mut accept = |era, copy| accept(&mut journal, era, copy, false);
    assert_eq!(accept(1, at(2, 5)), Err(OrderError::MarkAhead(0)));
    assert_eq!(accept(2, at(3, 4)), Ok(()));
    assert_eq!(accept(2, at(3, 9)), Err(OrderError::NotPromised(2)));
    assert!(
        journal.write(0, &[edit(3, 5..=5)], &[]).is_err(),
        "the old era must get no more acknowledgements"
    );
}

#[test]
fn a_segment_that_failed_to_be_read_stays_until_its_entries_have_been_salvaged() {
    let Journal { disk, chip, .. } = written();
    let mut journal = open(FailingDisk::with_bad_sectors(disk, 0), chip, 2);
    journal.write(0, &[edit(4, 2..=2)], &[]).unwrap();
    assert_eq!(journal.disk.list().unwrap().len(), 2);

    journal.disk.bad_sectors.clear();
    assert!(journal.survey().unwrap()[0].get(at(3, 4)).is_some());
    journal.write(0, &[edit(4, 3..=3)], &[]).unwrap();
    assert_eq!(journal.disk.list().unwrap().len(), 1);
}

/// The earlier incarnation may have accepted a rival.
#[test]
fn a_promise_does_not_outlive_a_restart() {
    let mut before = written();
    before.promise(1).unwrap();
    let (mut after, _) =
        Journal::open(before.disk, before.chip, &context(1).keys, [1; 32]).unwrap();
    assert_eq!(
        accept(&mut after, 1, at(3, 4), false),
        Err(OrderError::NotPromised(1))
    );
    assert_eq!(accept(&mut after, 2, at(3, 4), false), Ok(()));
}

impl<D: Disk, C: Chip> Journal<D, C> {
    /// What someone who has broken the chip reads in the files.
    pub(crate) fn every_entry(&self) -> Vec<Entry> {
        let files = self.disk.list().unwrap().into_iter();
        let entries = |name| {
            let segment = self.segment(name);
            Vec::from_iter(segment.edits(&self.disk).flat_map(|it| it.unwrap().entries))
        };
        files.flat_map(entries).collect()
    }
}

/// See `journal/bugs/epochs-key-is-not-checked.md`.
#[test]
fn a_chip_takes_no_key_under_another_keys_name() {
    use crate::base::keyring::{Epoch, EpochKey};
    let epoch = Epoch::of(1, &EpochKey::new([1; 32]));
    let takes = |byte| {
        let mut journal = open(MemoryDisk::default(), MemoryChip::default(), 0);
        let Ok(Some(KeysDone::Send(_, KeyFrame::Request(request)))) =
            journal.tend_keys(KeyJob::Ask(1))
        else {
            panic!("it asks for no key");
        };
        let keys = crate::base::encode(&vec![(epoch, EpochKey::new([byte; 32]))]);
        let bytes = hushvault_protocol::wrap::wrap(&request.wrap_to, &keys, &[0; 32]).unwrap();
        let wrapped = WrappedKeys { era: 1, bytes };
        journal.tend_keys(KeyJob::Take(wrapped)).unwrap();
        journal.keyring.get().keys.contains_key(&epoch)
    };
    assert!(takes(1));
    assert!(!takes(2));
}
