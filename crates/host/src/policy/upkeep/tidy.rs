//! Removes the files that a log no longer needs. One goes at the second look that finds it needless, since a call or a
//! peer may still be reading it at the first. It is needless only once this incarnation has read or written the files that replace it.

use std::collections::BTreeSet;
use std::time::Duration;

use super::{Absences, Task};
use crate::kernel::segments::Name;
use crate::kernel::{Files, Seat};
use crate::policy::context::Context;
use crate::policy::tuning::{
    FILES_PER_TIDY_TICK, TIDY_PATIENCE_TICKS, TIDY_STAGGER_TICKS, TIDY_TICKS,
};

#[derive(Default)]
pub(super) struct Tidy {
    is_listing: bool,
    next_look: Duration,
    needless: BTreeSet<Name>,
    /// Since when every look has found remnants.
    keeps_since: Option<Duration>,
    /// The segments that the last look found, and that the ledger does not stand on. `None` before the first.
    pub spare: Option<Vec<Name>>,
    pub absences: Absences,
}

impl Tidy {
    pub fn poll(&mut self, cx: &mut Context, log: usize) {
        if cx.now >= self.next_look && !std::mem::replace(&mut self.is_listing, true) {
            cx.store(log, Task::List);
        }
    }

    /// Spare segments that nothing known to be sound has replaced. They may have the last copy of some page.
    pub fn remnants(&self) -> impl Iterator<Item = Name> {
        let spare = self.spare.iter().flatten().copied();
        spare.filter(|it| !self.needless.contains(it))
    }

    /// Whether it has long kept files that only the check can make needless. No purge reaches those.
    pub fn is_kept_waiting(&self, cx: &Context) -> bool {
        (self.keeps_since).is_some_and(|it| !cx.within(TIDY_PATIENCE_TICKS, it))
    }

    fn rest_ticks(&self, seat: Seat, log: usize, files: usize) -> u32 {
        let turn = (u32::from(seat) * TIDY_STAGGER_TICKS + log as u32) % TIDY_TICKS;
        let stagger = if self.spare.is_none() { turn } else { 0 };
        TIDY_TICKS + stagger + (files / FILES_PER_TIDY_TICK) as u32
    }

    pub fn listed(&mut self, cx: &mut Context, files: &mut Files, names: Vec<Name>) {
        let ticks = self.rest_ticks(cx.me.seat(), files.log(), names.len());
        (self.is_listing, self.next_look) = (false, cx.now + cx.ticks(ticks));
        let wanted_after = self.absences.wanted_after(cx, files);
        files.expire_blocks(&names, wanted_after);
        let mut unused = Vec::from_iter(names.into_iter().filter(|it| !files.stands_on(it)));
        let needless = BTreeSet::from_iter(files.needless(unused.iter().copied()));
        let is_due = |it: &mut Name| needless.contains(it) && self.needless.contains(it);
        let due = Vec::from_iter(unused.extract_if(.., is_due));
        if !due.is_empty() {
            cx.store(files.log(), Task::Remove(due));
        }
        unused.retain(|it| it.partition.is_some());
        (self.needless, self.spare) = (needless, Some(unused));
        let keeps_any = self.remnants().next().is_some();
        self.keeps_since = keeps_any.then(|| self.keeps_since.unwrap_or(cx.now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kernel::LOGS;

    #[test]
    fn no_two_logs_of_45_boxes_that_start_together_remove_files_in_the_same_tick() {
        let looks = |tidy: Tidy| {
            let all = (0..45).flat_map(|seat| (0..LOGS).map(move |log| (seat, log)));
            BTreeSet::from_iter(all.map(|(seat, log)| tidy.rest_ticks(seat, log, 0)))
        };
        let first = looks(Tidy::default());
        assert_eq!(first.len(), 45 * LOGS);
        assert!(
            first
                .iter()
                .all(|it| (TIDY_TICKS..2 * TIDY_TICKS).contains(it))
        );
        let later = Tidy {
            spare: Some(Vec::new()),
            ..Tidy::default()
        };
        assert_eq!(looks(later), [TIDY_TICKS].into());
    }
}
