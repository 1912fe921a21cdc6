//! The marks, through power cuts, damage, and the files of releases 0.1.0 and 0.2.0.

use std::os::unix::fs::FileExt;

use super::*;
use crate::files::unpack;

/// The blocks at `COPIES`.
type Blocks = [Vec<u8>; 4];

impl TestChip {
    pub(super) fn member() -> Self {
        let chip = Self::new(&Factory::generate());
        let joined = (chip.hold().unwrap()).join(membership(&[&chip]), None, false);
        joined.map(|()| chip).unwrap()
    }

    fn blocks(&self) -> Blocks {
        let mut bytes = fs::read(&self.path).unwrap();
        bytes.resize(TWINS + 2 * BLOCK, 0);
        COPIES.map(|at| bytes[at..][..BLOCK].into())
    }

    fn put(&self, blocks: &Blocks) -> fs::File {
        let file = files::open_plain(&self.path, rustix::fs::OFlags::RDWR).unwrap();
        for (at, block) in COPIES.iter().zip(blocks) {
            file.write_all_at(block, *at as u64).unwrap();
        }
        file
    }

    /// None if the chip says that it is damaged or has lost its marks. It must then leave them as they are.
    fn start_on(&self, blocks: &Blocks) -> Option<Marks> {
        self.put(blocks);
        let exact = match self.hold() {
            Err(ChipError::Damaged(_)) => None,
            held => Some(held.unwrap()).filter(|it| it.recall() == Recall::Exact),
        };
        assert!(exact.is_some() || self.blocks() == *blocks);
        exact.map(|it| it.marks())
    }

    /// The marks and the blocks after each of three rises in one run.
    fn rises(&self) -> [(Marks, Blocks); 3] {
        let mut held = self.hold().unwrap();
        [1, 2, 300].map(|index| {
            held.intend(marks(1, index));
            held.raise(marks(1, index)).unwrap();
            (held.marks(), self.blocks())
        })
    }
}

fn spoiled(blocks: &Blocks, copies: &[usize], byte: u8) -> Blocks {
    let mut blocks = blocks.clone();
    copies.iter().for_each(|copy| blocks[*copy].fill(byte));
    blocks
}

fn every_set_of_copies() -> impl Iterator<Item = Vec<usize>> {
    (0..16).map(|bits| (0..4).filter(|copy| bits >> copy & 1 == 1).collect())
}

/// Release 0.1.0 reads the first two blocks, and 0.2.0 all four.
fn as_released_reads(blocks: &[Vec<u8>]) -> Released {
    let copies = (blocks.iter()).filter_map(|it| Some(unpack::<Released>(CHECKSUM, it)?.0));
    copies.max_by_key(|copy| copy.0).unwrap()
}

/// A rise is two such writes in release 0.1.0, and one `with_twin` in 0.2.0.
fn as_released_writes(blocks: &mut Blocks, marks: Marks, with_twin: bool) {
    let (writes, count, lost, _) = as_released_reads(blocks);
    let packed = pack(CHECKSUM, &(writes + 1, count, lost, marks));
    let first = (writes as usize + 1) % 2;
    for copy in [first, first + 2 * usize::from(with_twin)] {
        blocks[copy][..packed.len()].copy_from_slice(&packed);
    }
}

#[test]
fn a_write_torn_at_any_byte_leaves_the_old_marks_or_the_new() {
    let chip = TestChip::member();
    for [(old, before), (new, after)] in chip.rises().array_windows() {
        let mut torn = before.clone();
        for copy in 0..2 {
            for at in (0..BLOCK).filter(|at| before[copy][*at] != after[copy][*at]) {
                torn[copy][at] = after[copy][at];
                let expected = if torn[0] == after[0] { new } else { old };
                assert_eq!(chip.start_on(&torn), Some(*expected));
            }
        }
    }
}

/// One spoiled block costs nothing, and more cost at worst the chip.
fn assert_no_damage_sets_back(chip: &TestChip, blocks: &Blocks, marks: Marks) {
    for copies in every_set_of_copies() {
        for byte in [0, 0x55] {
            let read = chip.start_on(&spoiled(blocks, &copies, byte));
            let is_refused = read.is_none() && copies.len() > 1;
            assert!(read == Some(marks) || is_refused, "{copies:?}: {read:?}");
        }
    }
}

#[test]
fn damage_to_any_copies_undoes_no_marks_that_were_raised_or_read() {
    let chip = TestChip::member();
    let [_, (old, before), (new, after)] = chip.rises();
    assert_no_damage_sets_back(&chip, &after, new);
    // The power failed between the two writes, and the next start may acknowledge on the strength of one copy.
    for copy in 0..2 {
        let mut cut = before.clone();
        cut[copy] = after[copy].clone();
        let read = chip.start_on(&cut).unwrap();
        assert!([old, new].contains(&read));
        assert_no_damage_sets_back(&chip, &chip.blocks(), read);
    }
}

#[test]
fn a_file_of_the_first_release_opens_whole_with_either_copy_damaged() {
    let chip = TestChip::member();
    let mut blocks = chip.blocks();
    (0..2).for_each(|_| as_released_writes(&mut blocks, marks(2, 7), false));
    for copies in [&[][..], &[0], &[1]] {
        let file = chip.put(&spoiled(&blocks, copies, 0x55));
        file.set_len(3 * BLOCK as u64).unwrap();
        let held = chip.hold().unwrap();
        assert!(held.membership().is_some());
        assert_eq!((held.marks(), held.recall()), (marks(2, 7), Recall::Exact));
    }
}

#[test]
fn no_damage_sets_back_a_file_of_the_second_release_before_or_after_its_first_start() {
    let chip = TestChip::member();
    let mut blocks = chip.blocks();
    as_released_writes(&mut blocks, marks(2, 6), true);
    for index in [7, 8] {
        as_released_writes(&mut blocks, marks(2, index), true);
        assert_no_damage_sets_back(&chip, &blocks, marks(2, index));
    }
    chip.put(&blocks);
    chip.hold().unwrap().raise(marks(2, 9)).unwrap();
    assert_no_damage_sets_back(&chip, &chip.blocks(), marks(2, 9));
}

/// See `journal/bugs/torn-marks-of-0.2.0.md`.
#[test]
fn a_pair_that_was_torn_under_the_second_release_leaves_the_marks_inexact_until_they_are_regained()
{
    for rises in [1, 2] {
        let chip = TestChip::member();
        let mut blocks = chip.blocks();
        (0..rises).for_each(|_| as_released_writes(&mut blocks, marks(2, 6), true));
        let next = (as_released_reads(&blocks).0 as usize + 1) % 2;
        chip.put(&spoiled(&blocks, &[next, next + 2], 0x55));
        for era in [2, 3] {
            let mut held = chip.hold().unwrap();
            let promised = |era| Marks { era, ..marks(2, 6) };
            assert_eq!(
                (held.marks(), held.recall()),
                (promised(era), Recall::Inexact)
            );
            held.raise(promised(3)).unwrap();
        }
        chip.hold().unwrap().regain().unwrap();
        assert_eq!(chip.hold().unwrap().recall(), Recall::Exact);
    }
}

#[test]
fn both_releases_read_the_latest_marks_and_what_they_then_write_is_kept() {
    let chip = TestChip::member();
    for (raised, blocks) in chip.rises() {
        for (read, with_twin) in [(2, false), (4, true)] {
            assert_eq!(as_released_reads(&blocks[..read]).3, raised);
            let mut blocks = blocks.clone();
            as_released_writes(&mut blocks, marks(2, 999), with_twin);
            assert_eq!(chip.start_on(&blocks), Some(marks(2, 999)));
        }
    }
}

/// See `journal/bugs/chip-trusts-the-cache.md`.
#[test]
fn a_start_writes_the_current_copy_again_though_it_reads_as_sound() {
    let chip = TestChip::member();
    let [.., (raised, blocks)] = chip.rises();
    let (file, never) = (chip.put(&blocks), std::time::UNIX_EPOCH);
    file.set_modified(never).unwrap();
    SYNCS.take();
    assert_eq!(chip.hold().unwrap().marks(), raised);
    let places = Vec::from_iter(SYNCS.take().into_iter().map(|it| it.0));
    assert_eq!(places, [[0], [BLOCK], [TWINS]]);
    assert_ne!(fs::metadata(&chip.path).unwrap().modified().unwrap(), never);
}

/// A sync that fails leaves its bytes in the cache, and anything on the disk. No later sync writes them.
#[test]
fn a_failed_sync_a_restart_and_a_power_cut_in_any_write_lose_no_marks() {
    let copies = |(places, _): &Sync| {
        let copy = |at| COPIES.iter().position(|it| it == at).unwrap();
        Vec::from_iter(places.iter().map(copy))
    };
    let write = |blocks: &mut Blocks, sync: &Sync| {
        for copy in copies(sync) {
            blocks[copy][..sync.1.len()].copy_from_slice(&sync.1)
        }
    };
    for (is_plain, failed) in [(false, 0), (false, 1), (false, 2), (true, 0), (true, 1)] {
        let chip = TestChip::member();
        let mut held = chip.hold().unwrap();
        held.raise(marks(1, 1)).unwrap();
        let (mut cache, _) = (chip.blocks(), SYNCS.take());
        if is_plain {
            held.intend(marks(1, 2));
        }
        held.raise(marks(1, 2)).unwrap();
        drop(held);
        let syncs = SYNCS.take();
        syncs[..=failed].iter().for_each(|it| write(&mut cache, it));
        let mut disk = spoiled(&cache, &copies(&syncs[failed]), 0x55);

        chip.put(&cache);
        let mut held = chip.hold().unwrap();
        held.intend(marks(1, 3));
        held.raise(marks(1, 3)).unwrap();
        drop(held);
        for next in SYNCS.take() {
            let read = chip.start_on(&spoiled(&disk, &copies(&next), 0x55));
            let is_kept = (1..=3).any(|index| read == Some(marks(1, index)));
            assert!(is_kept, "sync {failed} failed, and left {read:?}");
            write(&mut disk, &next);
        }
        assert_eq!(chip.start_on(&disk), Some(marks(1, 3)));
    }
}

#[test]
fn a_start_mends_a_torn_or_missing_copy_before_it_touches_the_sound_one() {
    for (file, order) in [("okno", [2, 0]), ("ok", [2, 0]), ("nook", [0, 2])] {
        let places = crate::marks::sound_last(file.as_bytes(), [0, 2], b"ok");
        assert_eq!(places, order);
    }
}
