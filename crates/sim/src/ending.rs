//! After the storm: service must return wherever it is owed, and everything acknowledged must still be there.

use std::collections::BTreeSet;
use std::time::Duration;

use hushvault_kernel::hardware::Position;

use hushvault_kernel::hardware::Chip;
use hushvault_kernel::order::Reopening;
use hushvault_kernel::{LOGS, Status};

use super::agenda::{millis, seconds};
use super::clients::{Call, Guess, Manner, Op, account_id};
use super::hardware::Image;
use super::machine::{Machine, Tampered};
use super::plan::Plot;
use super::tamper;
use super::watch::broken;
use super::world::{Checked, World};
use hushvault_check as check;
use hushvault_check::history::Got;

/// How long a calm fleet gets for anything that is demanded of it.
const PATIENCE: Duration = seconds(30);
/// How long to wait for what may happen but is not owed.
const HOPE: Duration = seconds(4);
/// A rotation hurries at most four sweeps, of 20.5 s each.
const LONGEST_HURRY: Duration = seconds(82);

fn is_served(call: &Call) -> bool {
    !matches!(call.result, Some(Got::Refused | Got::Unknown))
}

/// Whether this box serves beyond the order's copies, in an era that the order did not open.
fn has_gone_on_without(order: &Reopening, status: &Status) -> bool {
    let is_beyond = |log: usize| status.logs[log].last_commit > order.copies[log];
    status.ready && status.era < order.era && (0..LOGS).any(is_beyond)
}

impl World {
    pub fn end(&mut self) -> Checked {
        self.calm_down()?;
        let sound_disks = self.tampered_disks() <= self.plan.minority();
        let at_risk =
            self.accounts(|call| call.op == Op::Enroll && self.operator.may_have_lost_records);
        if self.bring_back_service(sound_disks)? {
            self.demand_tallies()?;
            if self.plan.amendments {
                self.top_up_for_the_audit(sound_disks)?;
            }
            self.spill_the_hoard()?;
            if sound_disks {
                self.final_blow()?;
            }
            self.audit(sound_disks, &at_risk)?;
            if sound_disks
                && !self.operator.may_have_lost_records
                && self.tampered_disks() == 0
                && self.dice.chance(0.2)
            {
                self.roll()?;
                self.audit(true, &at_risk)?;
            }
            self.plan.idle.map_or(Ok(()), |idle| self.run_for(idle))?;
            if !self.plan.skips_first_attacks {
                self.stage_attacks(sound_disks)?;
            }
            self.stage_last_attacks()?;
            if self.plan.ails && self.is_in_good_health() {
                self.ail_a_minority()?;
            }
        } else {
            self.note("the vault stayed closed for good");
            self.schedule_calls(10, seconds(1));
        }
        self.check_history()
    }

    pub fn check_history(&mut self) -> Checked {
        self.run_until(PATIENCE, |world| world.clients.all_concluded())?;
        self.end_outage();
        match check::lines(std::mem::take(&mut self.clients.history))
            .violations
            .first()
        {
            Some(violation) => Err(violation.to_string()),
            None => Ok(()),
        }
    }

    fn calm_down(&mut self) -> Checked {
        self.operator.at_large = false;
        self.custodians.on_call = false;
        self.reform_hosts()?;
        // A slow disk can hold up a job, and an order behind it, beyond the end of its fault.
        while self.now() < self.operator.quiet_at {
            self.run_for(self.operator.quiet_at - self.now())?;
        }
        self.run_for(millis(500))?;
        for index in 0..self.machines.len() {
            let loser = match self.machines[index] {
                Machine {
                    superseded: true, ..
                } => index,
                Machine {
                    seat,
                    generation: 0,
                    ..
                } if index >= self.plan.boxes => self.dice.pick(&[index, seat.into()]),
                _ => continue,
            };
            self.machines[loser].retired = true;
            self.kill(loser);
        }
        self.trace(format_args!("the storm is over\n{}", self.describe_fleet()));
        Ok(())
    }

    /// Returns whether every box is ready again.
    fn bring_back_service(&mut self, sound_disks: bool) -> Checked<bool> {
        let majority_survived = self.surviving_seats() >= self.plan.majority();
        if majority_survived && sound_disks {
            self.demand(
                "though a majority survived, not every box got its seat back",
                Self::all_ready,
            )?;
        }
        if self.run_until(HOPE, Self::all_ready)? {
            if self.watch.outage.is_some() {
                return Err(broken(6, "a closed vault opened without an order"));
            }
            self.note("service returned unaided");
            return Ok(true);
        }
        if self.plan.plot == Plot::CopiedChips || self.must_be_founded_again() {
            return Ok(false);
        }
        if !self.seems_closed() {
            self.note("a majority was seated, yet some box needed an order");
        }
        self.reopen_honestly(sound_disks)
    }

    /// Steady boxes in the latest era that has served. They must bring back every other, even a stranded one.
    fn surviving_seats(&self) -> usize {
        let era = self.custodians.served_era;
        self.machines
            .iter()
            .filter(|machine| machine.is_steady() && machine.hardware.marks().era == era)
            .count()
    }

    /// One signing must be enough, unless too few of those that it names still run and have a say. That is how a rollback looks, so then one more must be.
    pub fn reopen_honestly(&mut self, owed: bool) -> Checked<bool> {
        let (is_owed, shown) = (self.reopen() && owed, self.sound_statuses());
        let restarts = is_owed && self.charter.tpm.is_none() && self.dice.chance(0.3);
        let is_outlived = restarts && self.restart_in_mid_reopening()?;
        let is_open = |world: &Self| {
            let eras = BTreeSet::from_iter(world.statuses().iter().map(|status| status.era));
            world.all_ready() && eras.len() == 1
        };
        let mut has_opened = self.run_until(if is_owed { PATIENCE } else { HOPE }, is_open)?;
        if is_outlived && !has_opened && self.seems_closed() && self.reopen() {
            self.note("restarts closed a vault that had gone on without its order");
            has_opened = self.run_until(PATIENCE, is_open)?;
        } else if is_owed && !has_opened && self.order_names_a_useless_copy(&shown) && self.reopen()
        {
            self.note("an order named a copy that no sound voter had");
            has_opened = self.run_until(PATIENCE, is_open)?;
        } else if restarts && !has_opened && self.first_order_lacks_its_founder() && self.reopen() {
            self.note("a stand-in founder restarted before the first opening");
            has_opened = self.run_until(PATIENCE, is_open)?;
        }
        if has_opened {
            self.note("service returned after an honest reopening");
            return Ok(true);
        }
        if owed {
            return Err(format!(
                "honest disks and custodians could not reopen\n{}",
                self.describe_fleet()
            ));
        }
        Ok(false)
    }

    fn sound_statuses(&self) -> Vec<Status> {
        let sound = (0..self.machines.len()).filter(|at| self.machines[*at].tampered.is_none());
        sound.filter_map(|at| self.status(at)).collect()
    }

    /// An excuse for a second signing: log 0 cannot begin without seat 0, and a stand-in counts only if the order names it.
    pub fn first_order_lacks_its_founder(&self) -> bool {
        let Some(signed) = self.custodians.unspent().last() else {
            return false;
        };
        let statuses = self.statuses();
        let is_named_founder = |it: &Status| {
            it.incarnation.seat() == 0 && signed.order.incarnations.contains(&it.incarnation)
        };
        self.charter.tpm.is_none()
            && (statuses.iter()).all(|it| it.logs[0].copy == Position::GENESIS)
            && !statuses.iter().any(is_named_founder)
    }

    /// An excuse for a second signing: whoever showed that copy has a hostile host, a tampered disk, or no say in its log.
    fn order_names_a_useless_copy(&self, shown_by_the_sound: &[Status]) -> bool {
        let Some(signed) = self.custodians.unspent().last() else {
            return false;
        };
        let (statuses, sound) = (self.statuses(), self.sound_statuses());
        (0..LOGS).any(|log| {
            let objections = statuses.iter().flat_map(|it| &it.logs[log].objection);
            let latest = objections.max_by_key(|it| it.era);
            let can_open = |it: &Status| {
                it.logs[log].copy >= signed.order.copies[log]
                    && latest.is_none_or(|by| by.counted.contains(&it.incarnation.tenure()))
            };
            let is_tampered = self.machines.iter().any(|it| it.tampered.is_some())
                && !shown_by_the_sound.iter().any(can_open);
            (self.plan.hostile || is_tampered || latest.is_some()) && !sound.iter().any(can_open)
        })
    }

    /// An order is spent once every log has an entry of its era, so this comes before that.
    ///
    /// It may have been signed for a vault that was open, and only slow to seat a box. No box may keep it for a later
    /// closing. So this returns whether too few of those that it names are left, since some were seen to serve on.
    fn restart_in_mid_reopening(&mut self) -> Checked<bool> {
        let Some(signed) = self.custodians.unspent().last().cloned() else {
            return Ok(false);
        };
        let has_begun = |world: &Self| {
            let is_new = |at: &Position| at.era() >= signed.order.era;
            (world.machines.iter()).any(|it| it.hardware.marks().logs.iter().any(is_new))
        };
        let delay = self.dice.any_scale_up_to(seconds(1));
        if self.run_until(delay, has_begun)? {
            return Ok(false);
        }
        self.note("boxes restarted in mid-reopening");
        let count = self.dice.within(1..=self.plan.boxes);
        let victims = self
            .dice
            .sample(self.running().iter().map(|it| it.machine), count);
        victims.iter().for_each(|index| self.kill(*index));
        victims.iter().try_for_each(|index| self.start(*index))?;
        let statuses = self.statuses();
        let is_named = |it: &&Status| {
            signed.order.incarnations.contains(&it.incarnation)
                && self.amendments.latest.counts(it.incarnation.tenure())
        };
        let mut named = Vec::from_iter(statuses.iter().filter(is_named).map(|it| it.incarnation));
        if named.len() < self.plan.majority() {
            self.run_for(millis(200))?;
            self.reopen();
            return Ok(false);
        }
        // As `order submit` does.
        for _ in 0..5 {
            for _ in 0..10 {
                self.run_for(millis(20))?;
                let mut serving = self.statuses();
                serving.retain(|it| has_gone_on_without(&signed.order, it));
                named.retain(|one| serving.iter().all(|it| it.incarnation != *one));
            }
            self.submit_order(signed.clone(), self.running());
        }
        Ok(named.len() < self.plan.majority())
    }

    /// Every wrong try that was compared must reach the count with no further call, or a tenth would erase nothing.
    ///
    /// A tally needs its account's row. So if the wait is in vain, and the operator may have destroyed every copy of a
    /// row, the disks are searched for it.
    pub fn demand_tallies(&mut self) -> Checked {
        if self.run_until(PATIENCE, |world| world.has_tallied(|_| 0))? {
            return Ok(());
        }
        let excused = |account| match self.operator.may_have_lost_records {
            true if self.is_unreadable_everywhere(account) => self.untallied(account),
            _ => 0,
        };
        if !self.has_tallied(excused) {
            let what = broken(3, "a wrong try was compared, and never put on the count");
            return Err(format!("{what}\n{}", self.describe_fleet()));
        }
        self.note("a wrong try waited for a row that was on no disk");
        Ok(())
    }

    /// Whether one box has, in every log, the tallies of all comparisons but so many of each account's.
    pub fn has_tallied(&self, excused: impl Fn(usize) -> u64) -> bool {
        let mut due = [0; LOGS];
        for (account, compared) in self.wiretap.comparisons() {
            due[self.keys.hash(&account_id(account)).home()] += compared - excused(account);
        }
        let has_all = |it: &Status| (0..LOGS).all(|log| it.logs[log].wrong_guesses >= due[log]);
        self.statuses().iter().any(has_all)
    }

    /// Those that it has had tallied are not excused, or they would make up for another account's.
    pub fn untallied(&self, account: usize) -> u64 {
        let compared = self.wiretap.comparisons().find(|it| it.0 == account);
        let (tallied, _) = self.wiretap.replay.head(&account_id(account));
        compared.map_or(0, |it| it.1.saturating_sub(tallied.into()))
    }

    /// Tests what the fleet now claims: that it can lose any minority with their disks, or all its power.
    fn final_blow(&mut self) -> Checked {
        if self.machines.iter().any(|machine| machine.copied) {
            self.demand_all_caught_up("the boxes did not catch up with each other")?;
        }
        let minority = self.dice.sample(
            self.running().iter().map(|one| one.machine),
            self.plan.minority(),
        );
        if let Some(span) = self.plan.exile {
            return self.exile(&minority, span);
        }
        let lose_power = self.plan.plot != Plot::CopiedChips && self.dice.chance(0.3);
        let lose_minority = self.tampered_disks() == 0 && self.dice.chance(0.4);
        if lose_minority {
            self.note("in the end, a minority lost their disks");
            for &index in &minority {
                self.kill(index);
                let machine = &mut self.machines[index];
                machine.hardware.restore(Image::new());
                machine.tampered = Some(Tampered::SetBack);
            }
            self.demand_service_outside(&minority)?;
        }
        if lose_power {
            self.cut_power_under_load(&minority)?;
        }
        (0..self.machines.len()).try_for_each(|index| self.start(index))?;
        if lose_power {
            self.run_for(millis(200))?;
            self.reopen_honestly(true)?;
        }
        self.demand_all_caught_up("the boxes that lost their disks did not get their seats back")
    }

    /// The moment is one at which boxes differ most in what they have synced. It may ruin a `minority` of disks.
    fn cut_power_under_load(&mut self, minority: &[usize]) -> Checked {
        self.note("in the end, the whole fleet lost power");
        self.plan.accounts += 5;
        self.schedule_calls(12, millis(300));
        self.run_for(millis(300))?;
        let ruins = self.tampered_disks() == 0;
        for index in 0..self.machines.len() {
            self.kill(index);
            self.cut_power(index);
            let machine = &mut self.machines[index];
            if ruins && minority.contains(&index) {
                let mut image = machine.hardware.image();
                tamper::damage(&mut image, &mut self.dice);
                machine.hardware.restore(image);
                machine.tampered = Some(Tampered::Damaged);
            }
        }
        Ok(())
    }

    fn exile(&mut self, minority: &[usize], span: Duration) -> Checked {
        self.note(if span > seconds(3600) {
            "a minority was cut off for hours"
        } else {
            "a minority was cut off"
        });
        let ways = self.ways_around(minority);
        self.network.cut(&ways);
        self.demand_service_outside(minority)?;
        self.schedule_calls(self.plan.calls, span);
        self.run_for(span)?;
        self.heal(&ways);
        self.demand(
            "the boxes that were cut off did not come back",
            Self::all_ready,
        )
    }

    /// Any majority that stays up and connected serves everyone.
    fn demand_service_outside(&mut self, lost: &[usize]) -> Checked {
        let others = self
            .running()
            .into_iter()
            .map(|one| one.machine)
            .filter(|one| !lost.contains(one));
        let others: Vec<_> = others.collect();
        let calls: Vec<_> = (0..10)
            .map(|account| (account, Op::Status, self.dice.pick(&others)))
            .collect();
        self.call_each(calls, true)
    }

    /// Every box must hand out every key from its own records. The checker then judges keys and counts.
    ///
    /// The operator may have destroyed every copy of a record that is `at_risk`. Its count is owed all the same,
    /// and so is its key if any box can serve it.
    fn audit(&mut self, owed: bool, at_risk: &BTreeSet<usize>) -> Checked {
        self.run_until(PATIENCE, |world| world.clients.all_concluded())?;
        let boxes: Vec<_> = self.running().iter().map(|one| one.machine).collect();
        let everywhere = |accounts: &BTreeSet<usize>, op: &dyn Fn(usize) -> Op| {
            accounts
                .iter()
                .flat_map(|&account| boxes.iter().map(move |&at| (account, op(account), at)))
                .collect()
        };
        let mut lost = BTreeSet::new();
        if owed && !at_risk.is_empty() {
            self.call_each(everywhere(at_risk, &|_| Op::Status), true)?;
            let first = self.clients.calls.len();
            self.call_each(
                everywhere(at_risk, &|account| self.clients.beliefs.recovery(account)),
                false,
            )?;
            let served = self.clients.calls[first..]
                .iter()
                .filter(|call| is_served(call));
            lost = at_risk - &served.map(|call| call.account).collect();
            lost.iter()
                .for_each(|_| self.note("every copy of a record was destroyed"));
        }
        let accounts = &self.accounts(|_| true) - &lost;
        self.call_each(
            everywhere(&accounts, &|account| self.clients.beliefs.recovery(account)),
            owed,
        )?;
        if owed && !lost.contains(&0) && self.dice.chance(0.25) {
            self.note("the audit guessed until an account locked");
            for op in [Op::Try(Guess::Wrong); 11]
                .into_iter()
                .chain([Op::Try(Guess::Right)])
            {
                let at = self.dice.pick(&boxes);
                self.call_each(vec![(0, op, at)], true)?;
            }
        }
        Ok(())
    }

    fn accounts(&self, of: impl Fn(&Call) -> bool) -> BTreeSet<usize> {
        self.clients
            .calls
            .iter()
            .filter(|call| of(call))
            .map(|call| call.account)
            .collect()
    }

    /// Makes calls at once, each on an account and at one box only, and waits for them.
    pub fn call_each(&mut self, calls: Vec<(usize, Op, usize)>, owed: bool) -> Checked {
        self.call_each_within(if owed { PATIENCE } else { HOPE }, calls, owed)
    }

    pub fn call_each_within(
        &mut self,
        patience: Duration,
        calls: Vec<(usize, Op, usize)>,
        owed: bool,
    ) -> Checked {
        let made: Vec<_> = calls
            .iter()
            .map(|&(account, op, at)| self.call(account, op, Manner::only_at(at), patience))
            .collect();
        let result = |world: &Self, call: usize| world.clients.calls[call].result;
        self.run_until(2 * PATIENCE, |world| {
            made.iter().all(|call| result(world, *call).is_some())
        })?;
        let unserved = |(call, _): &(&usize, _)| !is_served(&self.clients.calls[**call]);
        match made.iter().zip(&calls).find(unserved) {
            Some((call, (_, op, at))) if owed => Err(broken(
                if matches!(op, Op::Status | Op::Enroll) {
                    5
                } else {
                    2
                },
                format!(
                    "box {at} did not serve call {call}, {op:?}, in a calm fleet\n{}",
                    self.describe_fleet()
                ),
            )),
            _ => Ok(()),
        }
    }

    pub fn all_ready(&self) -> bool {
        self.statuses()
            .iter()
            .all(|status| status.ready && status.whole && status.era == status.marks.era)
    }

    /// On TPMs the logs never stand still, so every box must reach where they ended once all were ready.
    ///
    /// Nor do they while a rotation hurries the sweep. Then that is due in the usual time, and all must be level afterwards.
    fn demand_all_caught_up(&mut self, otherwise: &str) -> Checked {
        let limit = self.now() + PATIENCE;
        self.demand(otherwise, Self::all_ready)?;
        let before = self.statuses();
        let have_all_reached = |world: &Self| {
            let has_reached = |now: &Status, then: &Status| {
                (0..LOGS).all(|log| now.logs[log].applied >= then.logs[log].copy.index)
            };
            let is_level = |now: &Status| before.iter().all(|then| has_reached(now, then));
            world.all_ready() && world.statuses().iter().all(is_level)
        };
        if !self.plan.has_quiet_logs(&self.charter) {
            return self.demand(otherwise, have_all_reached);
        }
        if self.run_until(limit.saturating_sub(self.now()), Self::all_caught_up)? {
            return Ok(());
        }
        let is_rotating = |it: &Status| {
            let epochs = &it.in_force.epochs;
            epochs.dropped < epochs.current.number()
        };
        if self.statuses().iter().all(is_rotating) && have_all_reached(self) {
            self.note("in the end, a rotation kept the logs busy");
            if self.run_until(LONGEST_HURRY, Self::all_caught_up)? {
                return Ok(());
            }
        }
        Err(format!("{otherwise}\n{}", self.describe_fleet()))
    }

    /// A box that lost its seat to a clone believes itself ready until it has applied that swap.
    fn all_caught_up(&self) -> bool {
        let statuses = self.statuses();
        let level = |log: usize| {
            let end = statuses
                .iter()
                .map(|status| status.logs[log].copy)
                .max()
                .unwrap_or_default();
            statuses
                .iter()
                .all(|status| status.logs[log].applied == end.index)
        };
        self.all_ready() && (0..LOGS).all(level)
    }

    pub fn demand(&mut self, otherwise: &str, done: impl Fn(&Self) -> bool) -> Checked {
        if self.run_until(PATIENCE, done)? {
            Ok(())
        } else {
            Err(format!("{otherwise}\n{}", self.describe_fleet()))
        }
    }
}
