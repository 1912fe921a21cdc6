//! A fold that finds the older segments missing or damaged, or is hurried, is *owed*, and is made later. Otherwise a box
//! that catches up could end with other files than its peers, whose pages would then not mend its own.

use std::sync::Arc;

use super::stack::{Stack, Worth};
use super::{FIRST, Frozen, Merging, Store};
use crate::store::segments::Partition;

impl Store {
    /// What a merge may take in. It leaves the segments that end at an owed fold as they are.
    pub(super) fn above_an_owed_fold(&self, number: usize, it: &Frozen, stack: &Stack) -> Stack {
        match self.owed_folds.get(&number) {
            Some(cut) if *cut < it.cut && !stack.is_folded_through(*cut) => stack.after(cut.index),
            _ => stack.clone(),
        }
    }

    /// One that can now be made. Call it only while no other merge can begin.
    pub fn take_owed_fold(&mut self) -> Option<Merging> {
        let stacks = &self.shelf.read(self.log).by_partition;
        (self.owed_folds).retain(|number, cut| !stacks[*number].is_folded_through(*cut));
        let (number, fold) = self.owed_folds.iter().find_map(|(number, cut)| {
            let stack = Some(&stacks[*number]).filter(|it| cut.index <= it.reach())?;
            let stack = Some(stack.up_to(cut.index)).filter(|it| it.reach() == cut.index)?;
            Some((*number, self.fold_of(self.partition(*number), &stack)?))
        })?;
        self.owed_folds.remove(&number);
        Some(fold)
    }

    /// These accounts' segments, or their damage, have changed.
    pub fn try_piecing(&mut self, partition: Partition) {
        let stacks = &self.shelf.read(self.log).by_partition;
        let numbers = partition.parts(self.bits());
        (self.to_piece).extend(numbers.filter(|it| stacks[*it].may_make_up_for_its_damage()));
    }

    /// Segments of different cuts cannot mend each other page by page. But each may have the rows that the others lack.
    pub fn take_piecing(&mut self) -> Option<Merging> {
        let number = self.to_piece.pop_first()?;
        let stack = &self.shelf.read(self.log).by_partition[number];
        Merging::piece_together(self.partition(number), stack)
            .filter(|_| stack.may_make_up_for_its_damage())
    }

    /// It makes one of these segments, and takes no new entry of the log. `None` if pages must be fetched first.
    pub(super) fn fold_of(&self, partition: Partition, stack: &Stack) -> Option<Merging> {
        let top = stack.segments().first()?.name();
        let is_sound = stack.segments().iter().all(|it| !it.is_damaged())
            && stack.covers(Worth::Sound, FIRST, top.cut.index);
        let nothing = Frozen {
            table: Arc::default(),
            bytes: 0,
            after: top.cut,
            cut: top.cut,
            epoch: top.epoch,
            folds: true,
        };
        is_sound.then(|| Merging::plan((self.log as u8, partition), &nothing, stack, false))
    }
}
