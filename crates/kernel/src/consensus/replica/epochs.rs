//! One log's part in a rotation: it waits for the key, rewrites its files, and says when it has.

use std::time::Duration;

use super::Replica;
use crate::base::keyring::Epoch;
use crate::base::tuning::{
    HURRIED_ACCOUNTS_PER_S, HURRIED_STEPS_PER_TICK, HURRIED_SWEEPS, RESEND_TICKS,
};
use crate::consensus::context::Context;
use crate::consensus::context::host::Effect;
use crate::ledger::command::Command;
use crate::ledger::saving::rescue::Rescue;
use crate::ledger::saving::worker::{StoreJob, Task};
use crate::store::{Sizes, Stock};

#[derive(Default)]
pub(super) struct Hurry {
    epoch: Epoch,
    /// A hole that an absent box may fill keeps an epoch from being dropped, and must not keep the disks busy.
    last_step: u64,
    next_step: u64,
    next_at: Duration,
    /// Gaps take turns at a rescue, since one whose blocks do not open is never done.
    rescues: (usize, Duration),
}

impl Replica {
    pub fn lacks_a_key(&self) -> bool {
        self.ledger.lacks_a_key()
    }

    /// No sweep rewrites a segment that has a hole, or lies beneath one. Until no box can fill that, it must keep the
    /// name that peers know.
    pub(super) fn reseal_if_due(&mut self, cx: &mut Context) {
        let Some(lost) = self.storage.lost.filter(|_| self.storage.may_merge()) else {
            return;
        };
        let epoch = self.ledger.epoch();
        let task = match self.ledger.store.unmergeable_before(epoch) {
            Some(segment) => Some(Task::Reseal(segment.clone(), (epoch, segment.finding()))),
            None => self.next_rescue(cx).map(Task::Rescue),
        };
        if let Some(task) = task.filter(|_| self.stock() == Stock::Lacks(lost)) {
            if let Task::Rescue(it) = &task {
                self.ledger.store.purge_anew(it.partition);
            }
            self.storage.is_merging = true;
            cx.tell(Effect::Store(StoreJob(self.log, task)));
        }
    }

    fn next_rescue(&mut self, cx: &Context) -> Option<Rescue> {
        let (turn, _) = Some(self.hurry.rescues).filter(|(_, due)| cx.now >= *due)?;
        self.hurry.rescues = (turn + 1, cx.now + cx.ticks(RESEND_TICKS));
        let gaps = self.ledger.store.gaps();
        Rescue::plan(&self.ledger, gaps[turn.checked_rem(gaps.len())?])
    }

    /// Every record that any box has is in files of this epoch or a later one, and so is all that a restart needs.
    pub fn swept_into(&self) -> Epoch {
        let has_all = match self.stock() {
            Stock::Lacks(holes) => self.storage.lost == Some(holes) && !self.spares_a_retired_disk,
            stock => stock == Stock::Full,
        };
        if !has_all || self.is_rewriting() {
            return Epoch::FOUNDING;
        }
        let blocks = self.ledger.chain.names().map(|it| it.epoch);
        let files = blocks.chain(self.ledger.store.epochs());
        files.fold(self.ledger.epoch(), Epoch::min)
    }

    /// As leader, sweeps at a pace that fits the store's size, until log 0 has dropped the old epoch.
    pub fn hurry_the_sweep(&mut self, cx: &Context, dropped: u32) {
        let (epochs, hurry) = (&self.ledger.in_force().epochs, &mut self.hurry);
        let steps = self.ledger.progress.schedule.steps;
        let sweep = Sizes::of(&cx.charter).sweep_steps();
        if hurry.epoch != epochs.current {
            (hurry.epoch, hurry.last_step) = (epochs.current, steps + HURRIED_SWEEPS * sweep);
        }
        let is_wanted = dropped < epochs.current.number() && steps < hurry.last_step;
        if !is_wanted || !self.consensus.leads() || cx.now < hurry.next_at {
            return;
        }
        // Steps count only in order, so one that was lost voids all that are on their way.
        let most_ahead = HURRIED_STEPS_PER_TICK * u64::from(RESEND_TICKS);
        if !(steps..steps + most_ahead).contains(&hurry.next_step) {
            hurry.next_step = steps;
        }
        for _ in 0..HURRIED_STEPS_PER_TICK {
            (self.proposer).commit(cx, None, Command::Sweep(hurry.next_step));
            hurry.next_step += 1;
        }
        let accounts = self.ledger.standing.totals.enrollments * HURRIED_STEPS_PER_TICK / sweep;
        hurry.next_at = cx.now + Duration::from_millis(accounts * 1000 / HURRIED_ACCOUNTS_PER_S);
    }
}
