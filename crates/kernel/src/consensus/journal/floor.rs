//! What bounds an order that gives up exactness. After a power cut with no warning a TPM has only a file's word for its
//! marks, and an operator can put that back as far as the last advance.
//!
//! The marks as they were then are the chip's *floor*. A box acknowledges nothing that is more than 25 minutes of service
//! above its floor, and helps to commit no amendment that is above it at all. Any majority that accepts a reopening
//! includes a chip that acknowledged the last commit, and that one refuses a copy below its floor.
//!
//! The time is the log's own: its leader appends an empty entry every second, and Raft begins each term with one. A box
//! that went by its own clock could be kept out of touch, and then be shown a year in a moment.

use std::collections::VecDeque;
use std::io;

use super::Edit;
use crate::base::LOGS;
use crate::base::hardware::{Advance, Chip, Marks};
use crate::base::tuning::{EARLY_SECONDS, MAX_SECONDS_ABOVE};
use crate::consensus::frames::{Batch, Entry};
use crate::ledger::command::Command;
use crate::ledger::history::Tip;

/// What must be below the floor before it is acknowledged counts as this many seconds.
const TOO_MANY: u64 = MAX_SECONDS_ABOVE + 1;

#[derive(Default)]
pub(super) struct Floor {
    /// For each log, the seconds of service that were written above the floor.
    above: [u64; LOGS],
    /// For each log, the index of the last amendment that was written.
    amendment: [u64; LOGS],
    /// The advance that has begun, and how much of `above` it covers.
    advancing: Option<(Advance, [u64; LOGS])>,
    /// An advance begins at this count. Boxes differ, so that one power cut does not find all their TPMs writing.
    early: u64,
    pub empty_entry_seconds: u64,
}

impl Floor {
    pub fn new(random: u8) -> Self {
        let choices = EARLY_SECONDS.end - EARLY_SECONDS.start;
        Self {
            early: EARLY_SECONDS.start + u64::from(random) % choices,
            empty_entry_seconds: 1,
            ..Self::default()
        }
    }

    /// Returns how many advances it began, once the edits may be acknowledged. The chip's marks have risen to them from `before`.
    ///
    /// Those for an amendment are left out. No cut causes them, so they are no reason for a box to rest its TPM.
    pub fn follow(&mut self, chip: &impl Chip, before: Marks, edits: &[Edit]) -> io::Result<u32> {
        let earlier = self.amendment;
        edits.iter().for_each(|edit| self.count(edit, before));
        let has_amendment = (0..LOGS).any(|log| self.amendment[log] > earlier[log]);
        let mut begun = 0;
        loop {
            let most = self.above.into_iter().max().unwrap_or_default();
            if most >= self.early && self.advancing.is_none() {
                self.advancing = Some((chip.begin_advance(), self.above));
                begun += u32::from(!has_amendment);
            }
            let Some((finish, covered)) = self.advancing.take_if(|_| most >= TOO_MANY) else {
                return Ok(begun);
            };
            // In calm running it ended long ago.
            finish()?;
            self.above = std::array::from_fn(|log| self.above[log] - covered[log]);
        }
    }

    fn count(&mut self, edit: &Edit, before: Marks) {
        let log = usize::from(edit.log);
        // Every start has a base that stands for any length of time, whatever marks were put back for that start.
        // An amendment in a later one is committed, and so is already below the floors of a majority.
        if edit.base.is_some() {
            self.above[log] +=
                edit.skipped.unwrap_or(TOO_MANY).min(TOO_MANY) * self.empty_entry_seconds;
            self.amendment[log] = 0;
        }
        // Or a second rollback could go over to the fork that the first one left.
        if edit.position().era() > before.logs[log].era() {
            self.above[log] += TOO_MANY;
        }
        for entry in &edit.entries {
            // Retired custodians could sign for a rollback to their own time, and then approve any program.
            if amends(entry) {
                self.above[log] += TOO_MANY;
                self.amendment[log] = entry.at.index;
            } else if entry.is_empty() {
                // This may begin the term that commits the amendment. A copy from a term in between could lack
                // the amendment and yet be above it, as in figure 8 of Raft's paper.
                let may_commit_it = self.amendment[log] > edit.committed.index;
                self.above[log] += if may_commit_it {
                    TOO_MANY
                } else {
                    self.empty_entry_seconds
                };
            }
        }
    }
}

/// Tells from the log alone how much of it is below the floors of a majority, at no write to any chip.
///
/// It is in memory only. So for 25 minutes after its start, a box vouches for no entry of the present era.
#[derive(Default)]
pub(crate) struct Lasting {
    /// The indexes of the latest empty entries, one more than can be above a floor.
    recent: VecDeque<u64>,
    through: u64,
}

impl Lasting {
    /// For an empty entry that was committed in its own term. Every later leader has it, so no copy at or above a floor
    /// that has passed it can lack it.
    pub fn note(&mut self, index: u64, empty_entry_seconds: u64) {
        // A ledger that is loaded again applies entries again.
        if self.recent.back().is_none_or(|last| *last < index) {
            self.recent.push_back(index);
        }
        if self.recent.len() as u64 > MAX_SECONDS_ABOVE / empty_entry_seconds + 1 {
            self.through = self.recent.pop_front().unwrap_or(self.through);
        }
    }

    /// Whether no order can undo the entry with this index, of a ledger with this tip.
    pub fn covers(&self, index: u64, tip: &Tip) -> bool {
        let earlier_eras = tip.era_ends().get(1).map_or(0, |end| end.index);
        index <= self.through.max(earlier_eras)
    }
}

fn amends(entry: &Entry) -> bool {
    let batches = Batch::all_in(entry).unwrap_or_default();
    let mut commands = batches.iter().flat_map(|batch| &batch.commands);
    commands.any(|it| matches!(it, Command::Enact(it) if it.is_binding()))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::sync::{Arc, Mutex};

    use super::*;
    use crate::base::hardware::{Position, SealingKey, first_term};
    use crate::base::{Signature, encode};
    use crate::consensus::frames::{Checkpoint, Payload};
    use crate::fixtures::context;
    use crate::governance::amendment::{Amendment, CharterCommand, Provision};
    use crate::governance::order::Signed;

    /// It keeps log 0, and its every advance takes as long as it may.
    #[derive(Default)]
    struct Tpm {
        marks: Marks,
        floor: Arc<Mutex<Position>>,
        committed: u64,
        rationed: u32,
    }

    impl Chip for Tpm {
        fn sealing_key(&self) -> SealingKey {
            unimplemented!()
        }

        fn sign(&self, _: &[u8]) -> Signature {
            unimplemented!()
        }

        fn marks(&self) -> Marks {
            self.marks
        }

        fn raise(&mut self, _: Marks) -> io::Result<()> {
            unimplemented!()
        }

        fn begin_advance(&self) -> Advance {
            let floor = self.floor.clone();
            let mark = self.marks.logs[0];
            Box::new(move || {
                *floor.lock().unwrap() = mark;
                Ok(())
            })
        }
    }

    impl Tpm {
        /// Returns how many entries are above the floor as the box acknowledges this one.
        fn write(&mut self, floor: &mut Floor, term: u64, bytes: Vec<u8>) -> u64 {
            let before = self.marks;
            let index = before.logs[0].index + 1;
            let at = Position { term, index };
            let payload = Payload::Batches(bytes.into());
            let edit = Edit {
                log: 0,
                base: (index == 1).then(|| Checkpoint {
                    at: Position::default(),
                    tip: Tip::genesis(),
                }),
                skipped: None,
                entries: vec![Entry { at, payload }],
                committed: Position {
                    term,
                    index: self.committed,
                },
            };
            self.marks.logs[0] = at;
            self.rationed += floor.follow(self, before, &[edit]).unwrap();
            index - self.floor.lock().unwrap().index
        }
    }

    fn amendment() -> Vec<u8> {
        let cx = context(1);
        let order = Amendment {
            fleet: cx.keys.fleet(),
            serial: 1,
            nonce: 0,
            change: Provision::TopUp { guesses: 1 },
        };
        let signatures = Vec::new();
        let command = CharterCommand::Amend(Signed { order, signatures });
        encode(&Batch::enacting(cx.me, cx.seen, [command]))
    }

    #[test]
    fn in_calm_running_advances_are_23_minutes_apart_and_have_40_seconds_to_end() {
        for random in 0..=255 {
            let mut floor = Floor::new(random);
            let mut tpm = Tpm::default();
            assert_eq!(tpm.write(&mut floor, 2, Vec::new()), 0, "a start");
            let above = Vec::from_iter((0..10_000).map(|_| tpm.write(&mut floor, 2, Vec::new())));
            assert_eq!(above.iter().max(), Some(&MAX_SECONDS_ABOVE));
            let waits = Vec::from_iter((1..10_000).filter(|at| above[*at] < above[at - 1]));
            assert!(waits.windows(2).all(|pair| pair[1] - pair[0] >= 23 * 60));
            assert!(waits.iter().all(|at| above[*at] >= 40));
        }
    }

    #[test]
    fn an_amendment_is_on_the_floor_and_so_is_every_term_that_might_commit_it() {
        let mut floor = Floor::new(0);
        let mut tpm = Tpm::default();
        tpm.write(&mut floor, 2, Vec::new());
        assert_eq!(tpm.write(&mut floor, 2, amendment()), 0);
        assert_eq!(tpm.write(&mut floor, 4, Vec::new()), 0);
        assert_eq!(tpm.write(&mut floor, 6, Vec::new()), 0);
        tpm.committed = 2;
        assert_eq!(tpm.write(&mut floor, 8, Vec::new()), 1);
    }

    /// See `journal/bugs/amendments-make-a-tpm-rest.md`.
    #[test]
    fn advances_for_amendments_are_not_rationed() {
        let (mut floor, mut tpm) = (Floor::new(0), Tpm::default());
        tpm.write(&mut floor, 2, Vec::new());
        assert!((0..100).all(|_| tpm.write(&mut floor, 2, amendment()) == 0));
        assert_eq!(tpm.rationed, 1, "only the start's");
    }

    #[test]
    fn a_box_that_needs_a_snapshot_every_minute_has_a_tpm_for_ten_years() {
        let (mut floor, mut tpm) = (Floor::new(0), Tpm::default());
        let mut floors = BTreeSet::new();
        for minute in 1..=24 * 60 {
            let (before, index) = (tpm.marks, 60 * minute);
            let (at, tip) = (Position { term: 2, index }, Tip::genesis());
            let snapshot = Edit {
                log: 0,
                base: Some(Checkpoint { at, tip }),
                skipped: Some(60),
                entries: Vec::new(),
                committed: at,
            };
            tpm.marks.logs[0] = at;
            floor.follow(&tpm, before, &[snapshot]).unwrap();
            let on_the_floor = *tpm.floor.lock().unwrap();
            assert!(index - on_the_floor.index <= MAX_SECONDS_ABOVE);
            floors.insert(on_the_floor);
        }
        let writes = 3653 * floors.len();
        assert!(writes < 500_000, "{writes} writes");
    }

    /// See `journal/bugs/successor-is-rolled-back.md`.
    #[test]
    fn what_is_called_lasting_is_on_the_floor_and_at_most_25_minutes_old() {
        for (random, seconds) in [(0, 1), (50, 1), (0, 10), (50, 10)] {
            let (mut floor, mut tpm) = (Floor::new(random), Tpm::default());
            let (mut lasting, tip) = (Lasting::default(), Tip::genesis());
            floor.empty_entry_seconds = seconds;
            for index in 1..5000 {
                let on_the_floor = index - tpm.write(&mut floor, 2, Vec::new());
                (0..2).for_each(|_| lasting.note(index, seconds));
                assert!(!lasting.covers(on_the_floor + 1, &tip));
                assert!(lasting.covers(index.saturating_sub(25 * 60 / seconds), &tip));
            }
        }
    }

    #[test]
    fn the_first_entry_of_an_era_is_on_the_floor() {
        let mut floor = Floor::new(0);
        let mut tpm = Tpm::default();
        tpm.write(&mut floor, 2, Vec::new());
        assert_eq!(tpm.write(&mut floor, first_term(1) + 1, Vec::new()), 0);
        assert_eq!(tpm.write(&mut floor, first_term(1) + 2, Vec::new()), 1);
    }
}
