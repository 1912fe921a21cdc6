//! A rollback of one log, while the others keep what they have heard of it.
//!
//! That breaks promises which the other checks watch, so they end here. What is left to demand is that every account
//! which is not locked gives its key, and that every other stays locked.

use hushvault_check::history::Got;
use hushvault_kernel::hardware::Position;

use super::agenda::{millis, seconds};
use super::changers::{Deed, PASSWORDS};
use super::clients::{Guess, Manner, Op, RIGHT, account_id};
use super::hardware::{Image, is_of_log};
use super::machine::Tampered;
use super::watch::broken;
use super::world::{Checked, World};

/// No other client comes to these.
const ACCOUNTS: std::ops::Range<usize> = 40..70;

impl World {
    pub fn roll_back_one_log(&mut self) -> Checked {
        self.demand("calls did not end", |world| world.clients.all_concluded())?;
        self.watch.is_off = true;
        let history = std::mem::take(&mut self.clients.history);
        let outcome = self.change_and_roll_back();
        self.clients.history = history;
        outcome
    }

    fn change_and_roll_back(&mut self) -> Checked {
        let home = |account: &usize| self.keys.hash(&account_id(*account)).home();
        let log = home(&ACCOUNTS.start);
        let [quiet, changed, deleted, ..] =
            Vec::from_iter(ACCOUNTS.filter(|it| home(it) == log))[..]
        else {
            return Ok(());
        };
        let locked = ACCOUNTS.filter(|it| home(it) == log).nth(3);
        let has_tombstones = self.plan.format >= hushvault_kernel::formats::AFTER_0_2_0;
        let locked = locked.filter(|_| has_tombstones);
        let keeper = self.running()[0].machine;
        self.call_each(
            ([quiet, changed, deleted].into_iter().chain(locked))
                .map(|it| (it, Op::Enroll, keeper))
                .collect(),
            true,
        )?;
        self.run_for(seconds(1))?;
        let old = self.machines[keeper].hardware.image();
        let copy = self.status(keeper).map(|it| it.logs[log].copy);

        // Each call adds an entry to the log, and the fences then tell every lane how long it is.
        for _ in 0..80 {
            self.call_each(vec![(quiet, Op::Status, keeper)], true)?;
        }
        let change = Op::Owner(RIGHT, Deed::Change(PASSWORDS[1]));
        self.call_each(
            vec![(changed, change, keeper), (deleted, Op::Delete, keeper)],
            true,
        )?;
        for account in locked.into_iter().cycle().take(10) {
            self.call_each(vec![(account, Op::Try(Guess::Wrong), keeper)], true)?;
        }
        // After the longer wait the lanes have only tombstones.
        let wait = self.dice.pick(&[1, if has_tombstones { 12 } else { 1 }]);
        self.run_for(seconds(wait))?;

        if !self.reopen_with(log, keeper, &old, copy.unwrap_or_default())? {
            return Ok(());
        }
        self.note("in the end, one log was rolled back");
        // Each log goes home first, so that tries take other lanes than the account's home.
        self.run_for(seconds(5))?;
        let ended = [deleted]
            .into_iter()
            .chain(locked)
            .map(|it| (it, Got::Locked));
        for (account, due) in [(quiet, Got::Key), (changed, Got::Key)]
            .into_iter()
            .chain(ended)
        {
            for at in self.dice.sample(self.running(), 3) {
                let manner = Manner::only_at(at.machine);
                let got = self.call_alone(account, Op::Try(Guess::Right), manner)?;
                if got != Some(due) {
                    let what = format!("after a rollback of one log, a right password got {got:?}");
                    return Err(broken(7, what));
                }
            }
        }
        Ok(())
    }

    /// The `keeper` gets its whole old disk back, and every other box that log's files from it.
    fn reopen_with(
        &mut self,
        log: usize,
        keeper: usize,
        old: &Image,
        copy: Position,
    ) -> Checked<bool> {
        let running = self.running();
        running.iter().for_each(|it| self.kill(it.machine));
        for index in running.iter().map(|it| it.machine) {
            let is_put_back = |name: &String| index == keeper || is_of_log(name, log);
            let machine = &mut self.machines[index];
            let mut image = machine.hardware.image();
            image.retain(|name, _| !is_put_back(name));
            image.extend(
                old.clone()
                    .into_iter()
                    .filter(|(name, _)| is_put_back(name)),
            );
            machine.hardware.restore(image);
            machine.hardware.put_mark_back(log);
            machine.tampered = Some(Tampered::Damaged);
            self.start(index)?;
        }
        self.run_for(millis(200))?;
        if let Some(mut order) = self.draft_blindly(&self.statuses()) {
            order.copies[log] = copy;
            self.sign_and_force(order, self.running());
        }
        self.run_until(seconds(10), Self::all_ready)
    }
}
