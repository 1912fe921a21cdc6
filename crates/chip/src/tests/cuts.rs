//! Every state that the three blocks can reach, through any number of power cuts, damaged blocks and changes of release.
//!
//! This release's writes are those that the real code makes. Those of release 0.3.0 are modelled.

use std::collections::{BTreeSet, HashSet};
use std::os::unix::fs::FileExt;

use super::*;
use crate::files::unpack;
use crate::marks::{MarksFile, Trailer};

const INTENT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Block {
    Sound { writes: u64, index: u64 },
    Erased,
    Torn,
    Damaged,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct State {
    blocks: [Block; 3],
    /// The last entry that the journal has. A frame that is torn is as good as missing.
    journal: u64,
    /// The highest marks on whose strength the box may have acknowledged.
    relied_on: u64,
}

enum Step {
    /// Of the same bytes to these blocks, and perhaps of this entry to the journal as well.
    Sync(Vec<usize>, Block, Option<u64>),
    Journal(u64),
    Rely(u64),
}

#[derive(Clone, Copy, Debug)]
enum Release {
    This,
    /// A stand-in's start wrote both copies, and a TPM's did not.
    Last {
        on_a_tpm: bool,
    },
}

/// What a start believes, and all that its box then does.
type Run = Option<(u64, Vec<Step>)>;

fn this_release(file: &fs::File, state: State) -> Run {
    for (at, block) in state.blocks.into_iter().enumerate() {
        let mut bytes = match block {
            Block::Sound { writes, index } => {
                let copy = (writes, 0_u64, false, marks(1, index));
                pack(CHECKSUM, &(copy, Trailer::default())).to_vec()
            }
            Block::Erased => Vec::new(),
            Block::Torn | Block::Damaged => vec![0x55; BLOCK],
        };
        bytes.resize(BLOCK, 0);
        file.write_all_at(&bytes, (at * BLOCK) as u64).unwrap();
    }
    let syncs = |entry| {
        SYNCS.take().into_iter().map(move |(places, bytes)| {
            let ((writes, _, _, marks), _) = unpack::<Released>(CHECKSUM, &bytes).unwrap();
            let (places, index) = (places.iter().map(|at| at / BLOCK), marks.logs[0].index);
            Step::Sync(places.collect(), Block::Sound { writes, index }, entry)
        })
    };
    let (path, file) = (Path::new("marks"), file.try_clone().unwrap());
    let mut chip = MarksFile::new(path, file, INTENT * BLOCK, CHECKSUM, 0).unwrap();
    chip.mend().unwrap();
    let mut steps = Vec::from_iter(syncs(None));
    if chip.current().lost {
        assert!(steps.is_empty());
        return None;
    }
    let believed = chip.current().marks.logs[0].index;
    steps.push(Step::Rely(believed));
    for (index, meets_an_advance) in (believed.max(state.journal) + 1..).zip([false, true, false]) {
        chip.intend(marks(1, index));
        steps.extend(syncs(Some(index)));
        if meets_an_advance {
            chip.update(|_| ()).unwrap();
            steps.extend(syncs(Some(index)));
        }
        steps.push(Step::Journal(index));
        chip.raise(marks(1, index)).unwrap();
        steps.extend(syncs(None).chain([Step::Rely(index)]));
    }
    Some((believed, steps))
}

fn last_release(state: State, on_a_tpm: bool) -> Run {
    let read = |at: usize| match state.blocks[at] {
        Block::Sound { writes, index } => Some((at, writes, index)),
        _ => None,
    };
    let copies = [INTENT, 0, 1].into_iter().filter_map(read);
    let (at, writes, believed) = copies.max_by_key(|it| it.1)?;
    let (second, mut steps) = (at % 2, Vec::new());
    if read(1 - second).is_some() {
        steps.push(Step::Sync(vec![at], state.blocks[at], None));
    }
    let next = believed.max(state.journal) + 1;
    let changes = [believed, next, next + 1].into_iter().skip(on_a_tpm.into());
    for (index, writes) in changes.zip(writes + 1..) {
        let copy = Block::Sound { writes, index };
        steps.extend((index > believed).then_some(Step::Journal(index)));
        steps.extend([1 - second, second].map(|at| Step::Sync(vec![at], copy, None)));
        if state.blocks[INTENT] != Block::Erased {
            steps.push(Step::Sync(vec![INTENT], Block::Erased, None));
        }
        steps.push(Step::Rely(index));
    }
    Some((believed, steps))
}

impl State {
    /// What a power cut can leave, at any moment of these steps.
    fn cut_in(mut self, steps: Vec<Step>) -> Vec<Self> {
        let mut left = Vec::new();
        for step in steps {
            match step {
                Step::Journal(index) => self.journal = index,
                Step::Rely(index) => self.relied_on = index,
                Step::Sync(places, new, entry) => {
                    let journals = [self.journal, entry.unwrap_or(self.journal)];
                    let mut cut = journals.map(|journal| Self { journal, ..self }).to_vec();
                    for at in places {
                        let fates = |it: &Self| [*it, it.with(at, new), it.with(at, Block::Torn)];
                        cut = cut.iter().flat_map(fates).collect();
                        self.blocks[at] = new;
                    }
                    left.append(&mut cut);
                }
            }
            left.push(self);
        }
        left
    }

    fn with(mut self, at: usize, block: Block) -> Self {
        self.blocks[at] = block;
        self
    }

    /// Only the order of the numbers matters, and which writes are none. So there are only so many states.
    fn ranked(mut self) -> Self {
        let mut all_writes = BTreeSet::from([0]);
        let mut indexes = BTreeSet::from([self.journal, self.relied_on]);
        for block in self.blocks {
            if let Block::Sound { writes, index } = block {
                all_writes.insert(writes);
                indexes.insert(index);
            }
        }
        let rank = |all: &BTreeSet<u64>, it: &mut u64| *it = all.range(..*it).count() as u64;
        for block in &mut self.blocks {
            if let Block::Sound { writes, index } = block {
                rank(&all_writes, writes);
                rank(&indexes, index);
            }
        }
        rank(&indexes, &mut self.journal);
        rank(&indexes, &mut self.relied_on);
        self
    }
}

/// Returns how many states there are.
fn explore(damages: bool, check: impl Fn(State, Option<u64>) -> bool) -> usize {
    let file = tempfile::tempfile().unwrap();
    let copy = Block::Sound {
        writes: 1,
        index: 0,
    };
    let first = State {
        blocks: [copy, copy, Block::Erased],
        journal: 0,
        relied_on: 0,
    };
    let (mut seen, mut waiting) = (HashSet::from([first]), vec![first]);
    while let Some(state) = waiting.pop() {
        let damaged = (0..3).filter(|_| damages);
        let mut next = Vec::from_iter(damaged.map(|at| state.with(at, Block::Damaged)));
        let last = [false, true].map(|on_a_tpm| Release::Last { on_a_tpm });
        for release in last.into_iter().chain([Release::This]) {
            let run = match release {
                Release::This => this_release(&file, state),
                Release::Last { on_a_tpm } => last_release(state, on_a_tpm),
            };
            let believed = run.as_ref().map(|it| it.0);
            let holds = check(state, believed);
            assert!(holds, "{release:?} believes {believed:?} of {state:?}");
            if let Some((believed, steps)) = run {
                // Marks that are too high stay so until the box has caught up.
                let journal = state.journal.max(believed);
                next.extend(State { journal, ..state }.cut_in(steps));
            }
        }
        let next = next.into_iter().map(State::ranked);
        waiting.extend(next.filter(|it| seen.insert(*it)));
    }
    seen.len()
}

fn is_right(state: State, believed: Option<u64>) -> bool {
    believed.is_some_and(|it| (state.relied_on..=state.journal).contains(&it))
}

#[test]
fn power_cuts_alone_never_lose_the_marks_lower_them_or_put_them_past_the_journal() {
    assert!(explore(false, is_right) > 50);
}

#[test]
fn no_damage_lowers_the_marks_and_with_one_spoiled_block_they_never_pass_the_journal() {
    let check = |state: State, believed: Option<u64>| {
        let is_spoiled = |it: &&Block| matches!(it, Block::Torn | Block::Damaged);
        match state.blocks.iter().filter(is_spoiled).count() {
            0 | 1 => is_right(state, believed),
            _ => believed.is_none_or(|it| it >= state.relied_on),
        }
    };
    assert!(explore(true, check) > 100);
}

#[test]
fn a_plain_rise_waits_for_one_sync_after_the_journals_and_a_new_era_is_no_plain_rise() {
    let chip = TestChip::member();
    let mut held = chip.hold().unwrap();
    let mut rise = |to| {
        let places = || Vec::from_iter(SYNCS.take().into_iter().map(|it| it.0));
        let (before, _) = (held.marks(), places());
        held.intend(to);
        assert_eq!(held.marks(), before);
        let beside_the_journal = places();
        held.raise(to).unwrap();
        (beside_the_journal, places())
    };
    let (early, late) = rise(marks(1, 1));
    assert_eq!((early.len(), late.len()), (0, 3));
    for index in [2, 3] {
        let plain = (vec![vec![TWINS]], vec![vec![0, BLOCK]]);
        assert_eq!(rise(marks(1, index)), plain);
    }
}

#[test]
fn a_rise_fails_and_writes_no_final_copy_if_its_intent_was_not_synced() {
    let chip = TestChip::member();
    let read_only = fs::File::open(&chip.path).unwrap();
    let mut file = crate::blocks::BlockFile::new(&chip.path, read_only).unwrap();
    file.begin_write(TWINS, vec![1]);
    SYNCS.take();
    assert!(file.write(&[0, BLOCK], &[1]).is_err());
    assert_eq!(SYNCS.take(), []);
}
