//! The two pairs of marks, through power cuts, damage, and a return to release 0.1.0.

use std::os::unix::fs::FileExt;

use super::*;
use crate::files::unpack;

/// The blocks at `COPIES`.
type Blocks = [Vec<u8>; 4];

/// A copy as release 0.1.0 has it: its writes, its count, whether it is lost, and the marks.
type Released = (u64, u64, bool, Marks);

impl TestChip {
    fn member() -> Self {
        let chip = Self::new(&Factory::generate());
        let joined = (chip.hold().unwrap()).join(membership(&[&chip]), None, false);
        joined.map(|()| chip).unwrap()
    }

    fn blocks(&self) -> Blocks {
        let bytes = [fs::read(&self.path).unwrap(), vec![0; BLOCK]].concat();
        COPIES.map(|at| bytes[at..][..BLOCK].into())
    }

    fn put(&self, blocks: &Blocks) -> fs::File {
        let file = files::open_plain(&self.path, rustix::fs::OFlags::RDWR).unwrap();
        for (at, block) in COPIES.iter().zip(blocks) {
            file.write_all_at(block, *at as u64).unwrap();
        }
        file
    }

    fn start_on(&self, blocks: &Blocks) -> Marks {
        self.put(blocks);
        self.hold().unwrap().marks()
    }

    /// The marks and the blocks after each of three rises in one run. The last two go to a pair each.
    fn rises(&self) -> [(Marks, Blocks); 3] {
        let mut held = self.hold().unwrap();
        [1, 2, 300].map(|index| {
            held.raise(marks(1, index)).unwrap();
            (held.marks(), self.blocks())
        })
    }
}

fn spoiled(blocks: &Blocks, copy: usize) -> Blocks {
    let mut blocks = blocks.clone();
    blocks[copy].fill(0x55);
    blocks
}

/// Each block that changes is left old, new or spoiled, whatever becomes of the others.
fn cuts(before: &Blocks, after: &Blocks) -> Vec<Blocks> {
    let changed = (0..4).filter(|it| before[*it] != after[*it]);
    changed.fold(vec![before.clone()], |cuts, copy| {
        let fates = |old: Blocks| {
            let mut new = old.clone();
            new[copy] = after[copy].clone();
            [spoiled(&old, copy), old, new]
        };
        cuts.into_iter().flat_map(fates).collect()
    })
}

fn as_released_reads(blocks: &Blocks) -> Released {
    let copies = (blocks[..2].iter()).filter_map(|it| Some(unpack::<Released>(CHECKSUM, it)?.0));
    copies.max_by_key(|copy| copy.0).unwrap()
}

fn as_released_raises(blocks: &mut Blocks, marks: Marks) {
    let (writes, count, lost, _) = as_released_reads(blocks);
    for writes in [writes + 1, writes + 2] {
        let packed = pack(CHECKSUM, &(writes, count, lost, marks));
        blocks[writes as usize % 2][..packed.len()].copy_from_slice(&packed);
    }
}

#[test]
fn a_write_torn_at_any_byte_leaves_the_old_marks_or_the_new() {
    let chip = TestChip::member();
    for [(old, before), (new, after)] in chip.rises().array_windows() {
        for tear in (0..BLOCK).filter(|at| (0..4).any(|it| before[it][*at] != after[it][*at])) {
            let torn =
                [0, 1, 2, 3].map(|it| [&after[it][..=tear], &before[it][tear + 1..]].concat());
            let expected = if torn == *after { new } else { old };
            assert_eq!(chip.start_on(&torn), *expected);
        }
    }
}

#[test]
fn damage_to_any_copy_undoes_no_marks_that_were_raised_or_read() {
    let chip = TestChip::member();
    let assert_keeps = |blocks: &Blocks, marks| {
        (0..4).for_each(|copy| assert_eq!(chip.start_on(&spoiled(blocks, copy)), marks));
    };
    for [(old, before), (new, after)] in chip.rises().array_windows() {
        assert_keeps(after, *new);
        let cuts = cuts(before, after);
        assert_eq!(cuts.len(), 3 * 3, "a rise writes one pair");
        // The next start may acknowledge on the strength of one copy.
        for cut in cuts {
            let read = chip.start_on(&cut);
            assert!([*old, *new].contains(&read));
            assert_keeps(&chip.blocks(), read);
        }
    }
}

#[test]
fn a_start_gives_a_lone_copy_its_twin_and_touches_nothing_else_first() {
    let chip = TestChip::member();
    for [(_, before), (_, after)] in chip.rises().array_windows() {
        for copy in (0..4).filter(|it| before[*it] != after[*it]) {
            let mut damaged = after.clone();
            damaged[copy][9] ^= 1;
            crate::marks::MarksFile::new(&chip.path, chip.put(&damaged), TWINS, CHECKSUM, 0)
                .unwrap();
            assert!(chip.blocks() == *after);
        }
    }
}

#[test]
fn a_file_of_the_first_release_opens_whole_wherever_its_first_start_is_cut() {
    let chip = TestChip::member();
    let mut blocks = chip.blocks();
    as_released_raises(&mut blocks, marks(2, 7));
    chip.put(&blocks);
    let released = fs::read(&chip.path).unwrap()[..3 * BLOCK].to_vec();
    let twin = pack(CHECKSUM, &as_released_reads(&blocks));
    let at = TWINS + as_released_reads(&blocks).0 as usize % 2 * BLOCK;
    for written in 0..=twin.len() {
        fs::write(&chip.path, &released).unwrap();
        let file = fs::File::options().write(true).open(&chip.path).unwrap();
        file.write_all_at(&twin[..written], at as u64).unwrap();
        let held = chip.hold().unwrap();
        assert!(held.membership().is_some());
        assert_eq!((held.marks(), held.recall()), (marks(2, 7), Recall::Exact));
    }
}

#[test]
fn the_first_release_reads_the_latest_marks_and_no_twin_hides_what_it_writes() {
    let chip = TestChip::member();
    let rises = chip.rises();
    // Until the reopening only the era can rise, and that outlasts damage to either of that release's copies.
    for copy in 0..2 {
        assert_eq!(as_released_reads(&spoiled(&rises[0].1, copy)).3, rises[0].0);
    }
    for [(_, before), (new, after)] in rises.array_windows() {
        assert_eq!(as_released_reads(after).3, *new);
        for mut cut in cuts(before, after) {
            as_released_raises(&mut cut, marks(2, 999));
            for copy in 0..4 {
                assert_eq!(chip.start_on(&spoiled(&cut, copy)), marks(2, 999));
            }
        }
    }
}

/// See `journal/bugs/chip-trusts-the-cache.md`.
#[test]
fn a_start_writes_the_current_pair_again_though_it_reads_as_sound() {
    let chip = TestChip::member();
    let [.., (_, blocks)] = chip.rises();
    let (file, never) = (chip.put(&blocks), std::time::UNIX_EPOCH);
    file.set_modified(never).unwrap();
    crate::marks::MarksFile::new(&chip.path, file, TWINS, CHECKSUM, 0).unwrap();
    assert!(chip.blocks() == blocks);
    assert_ne!(fs::metadata(&chip.path).unwrap().modified().unwrap(), never);
}

#[test]
fn a_start_mends_a_torn_or_missing_copy_before_it_touches_the_sound_one() {
    for (file, order) in [("okno", [2, 0]), ("ok", [2, 0]), ("nook", [0, 2])] {
        let places = crate::marks::sound_last(file.as_bytes(), [0, 2], b"ok");
        assert_eq!(places, order);
    }
}
