//! Attacks that a storm seldom makes by chance, staged after the audit on an account of their own.

use super::agenda::{millis, seconds};
use super::clients::{Guess, Manner, Op, RIGHT, account_id};
use super::machine::{Address, Tampered};
use super::plan::Plot;
use super::watch::broken;
use super::world::{Checked, World};
use hushvault_check::history::Got;
use hushvault_kernel::LOGS;

/// No other client comes to these.
const ACCOUNT: usize = 99;
const ORPHANED: usize = 94;
const REWRITTEN: usize = 93;

impl World {
    pub fn stage_attacks(&mut self, sound_disks: bool) -> Checked {
        let may_scheme = self.plan.hostile && self.plan.amendments && self.tampered_disks() == 0;
        if may_scheme && self.dice.chance(0.5) {
            self.seat_a_retired_chip()?;
        } else if self.dice.chance(0.3)
            && self.call_alone(ACCOUNT, Op::Enroll, Manner::default())? == Some(Got::Enrolled)
        {
            self.recover_behind_the_count()?;
            if self.plan.plot != Plot::CopiedChips {
                self.roll_back_and_reopen()?;
            }
        } else if sound_disks
            && self.tampered_disks() == 0
            && self.plan.plot != Plot::CopiedChips
            && self.dice.chance(0.5)
        {
            self.start_on_an_abandoned_fork()?;
        } else if self.charter.tpm.is_some() && self.plan.minority() >= LOGS {
            self.part_the_leaders()?;
        } else if self.tampered_disks() == 0
            && !self.operator.may_have_lost_records
            && self.plan.plot != Plot::CopiedChips
            && !self.plan.amendments
        {
            self.endanger_records()?;
        }
        Ok(())
    }

    /// These need a fleet that the others have left whole. No check can follow a rollback, so that comes last.
    pub fn stage_last_attacks(&mut self) -> Checked {
        let is_sound = self.tampered_disks() == 0 && self.plan.plot != Plot::CopiedChips;
        if !is_sound || self.plan.load || !self.all_ready() || self.steady_seats() < self.plan.boxes
        {
            return Ok(());
        }
        if !self.plan.amendments && self.dice.chance(0.3) {
            self.reset_again_and_again()?;
        }
        if self.plan.minority() >= 2 && self.dice.chance(0.3) {
            self.orphan_a_guess()?;
        }
        if self.plan.amendments {
            self.hold_back_a_retired_issuers_calls()?;
        } else if self.charter.tpm.is_none() && self.dice.chance(0.3) {
            self.roll_back_one_log()?;
        }
        Ok(())
    }

    /// Resets come several times faster than they can be settled one by one, and all are owed their answer.
    fn reset_again_and_again(&mut self) -> Checked {
        let enrollment = self.clients.calls.len();
        if self.call_alone(REWRITTEN, Op::Enroll, Manner::default())? != Some(Got::Enrolled) {
            return Ok(());
        }
        self.note("in the end, an account was reset again and again");
        let (mut resets, stored) = (Vec::new(), self.wiretap.changes.len());
        for _ in 0..12 {
            let reset = self.call(REWRITTEN, Op::Reset(RIGHT), Manner::default(), seconds(10));
            self.clients.calls[reset].key = self.clients.calls[enrollment].key;
            resets.push(reset);
            self.run_for(self.plan.latency)?;
        }
        self.demand(
            &broken(5, "a reset was not served in a calm fleet"),
            |world| (resets.iter()).all(|it| world.clients.calls[*it].result == Some(Got::Changed)),
        )?;
        if self.wiretap.changes.len() - stored < resets.len() {
            self.note("in the end, a reset counted as just before another");
        }
        Ok(())
    }

    /// A box dies as soon as its lane has found a try wrong. So does the lane's leader, just before it would look back.
    fn orphan_a_guess(&mut self) -> Checked {
        self.call_alone(ORPHANED, Op::Enroll, Manner::default())?;
        let running = self.running();
        let (taker, witness) = (running[0].machine, running[1].machine);
        let spent = |world: &Self, log: usize| Some(world.status(taker)?.logs[log].spent);
        let before = Vec::from_iter((0..LOGS).map(|log| spent(self, log)));
        let patience = millis(300);
        self.call(
            ORPHANED,
            Op::Try(Guess::Wrong),
            Manner::only_at(taker),
            patience,
        );
        let end = self.now() + patience;
        let lane = loop {
            match (0..LOGS).find(|log| spent(self, *log) != before[*log]) {
                Some(lane) => break lane,
                None if self.now() > end => return Ok(()),
                None => self.run_for(millis(1))?,
            }
        };
        self.note("in the end, a wrong guess lost its box and its lane's leader");
        self.kill(taker);
        self.run_for(millis(1400))?;
        let seat = self.status(witness).and_then(|it| it.logs[lane].leader);
        let leads = |it: &&Address| Some(self.machines[it.machine].seat) == seat;
        if let Some(leader) = running.iter().find(leads) {
            self.kill(leader.machine);
        }
        self.demand_tallies()?;
        running.iter().try_for_each(|it| self.start(it.machine))?;
        self.demand("boxes that restarted got no seat", Self::all_ready)
    }

    /// No leader serves, since each misses another's log. If a majority still does, the logs must keep time.
    fn part_the_leaders(&mut self) -> Checked {
        // Each log goes home first.
        self.run_for(seconds(5))?;
        let leads = |index: &usize| {
            let seat = Some(self.machines[*index].seat);
            self.status(*index)
                .is_some_and(|it| it.logs.iter().any(|log| log.leader == seat))
        };
        let leaders = Vec::from_iter((0..self.machines.len()).filter(leads));
        let pairs = leaders
            .iter()
            .flat_map(|from| leaders.iter().map(|to| (*from, *to)));
        let ways = Vec::from_iter(pairs.filter(|(from, to)| from != to));
        self.network.cut(&ways);
        self.network.drops_detours = true;
        self.run_for(seconds(20))?;
        self.network.drops_detours = false;
        let ready = self.statuses().iter().filter(|it| it.ready).count();
        if ready >= self.plan.majority() {
            self.note("in the end, a majority served and no leader did");
        }
        self.heal(&ways);
        self.run_for(seconds(1))
    }

    /// One box stops hearing the account's home log. It misses a wrong guess, and is then asked for the key.
    fn recover_behind_the_count(&mut self) -> Checked {
        let home = self.keys.hash(&account_id(ACCOUNT)).home();
        let running = self.running();
        let behind = self.dice.pick(&running).machine;
        let seat = self
            .status(behind)
            .and_then(|status| status.logs[home].leader);
        let leader = running
            .iter()
            .map(|one| one.machine)
            .find(|one| Some(self.machines[*one].seat) == seat);
        let Some(leader) = leader.filter(|leader| *leader != behind) else {
            return Ok(());
        };
        self.note("in the end, a box missed a wrong guess");
        let ways = [(leader, behind)];
        self.network.cut(&ways);
        self.call_alone(ACCOUNT, Op::Try(Guess::Wrong), Manner::only_at(leader))?;
        self.call(
            ACCOUNT,
            Op::Try(Guess::Right),
            Manner::only_at(behind),
            seconds(3),
        );
        self.run_for(millis(600))?;
        self.heal(&ways);
        self.run_for(seconds(1))
    }

    /// Every disk is put back to before a wrong guess, and the custodians sign for those disks. Only the chips'
    /// marks can keep the vault closed now.
    fn roll_back_and_reopen(&mut self) -> Checked {
        let images: Vec<_> = self
            .machines
            .iter()
            .map(|machine| machine.hardware.image())
            .collect();
        if self.call_alone(ACCOUNT, Op::Try(Guess::Wrong), Manner::default())? != Some(Got::Wrong) {
            return Ok(());
        }
        self.note("in the end, every disk was rolled back");
        for (index, image) in images.into_iter().enumerate() {
            self.kill(index);
            self.machines[index].hardware.restore(image);
            self.machines[index].tampered = Some(Tampered::Damaged);
        }
        (0..self.machines.len()).try_for_each(|index| self.start(index))?;
        self.run_for(millis(200))?;
        if let Some(order) = self.draft_blindly(&self.statuses()) {
            self.sign_and_submit(order, self.running());
        }
        if self.run_until(seconds(3), |world| {
            world.statuses().iter().any(|status| status.ready)
        })? {
            return Err(broken(
                1,
                "disks from before a wrong guess have reopened the vault",
            ));
        }
        Ok(())
    }

    pub fn call_alone(&mut self, account: usize, op: Op, manner: Manner) -> Checked<Option<Got>> {
        let call = self.call(account, op, manner, seconds(3));
        self.run_until(seconds(4), |world| {
            world.clients.calls[call].result.is_some()
        })?;
        Ok(self.clients.calls[call].result)
    }
}
