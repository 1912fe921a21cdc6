//! A plot of several steps, which chance would not find. It is staged after the audit.
//!
//! One host has its box's ledgers loaded anew, and never runs the jobs, so that box misses an amendment which retires a chip.
//! The other hosts then make it lead every log. If it seats the retired chip again, commits stop reaching a majority
//! of the chips that count in a reopening.

use hushvault_check::history::Got;
use hushvault_kernel::LOGS;

use super::Habits;
use crate::agenda::{millis, seconds};
use crate::clients::{Guess, Manner, Op};
use crate::world::{Checked, World};

/// No other client comes to this one.
const ACCOUNT: usize = 96;

impl World {
    pub fn seat_a_retired_chip(&mut self) -> Checked {
        let enrolled = self.call_alone(ACCOUNT, Op::Enroll, Manner::default())?;
        let Some(change) = self
            .order_chip()
            .filter(|_| enrolled == Some(Got::Enrolled))
        else {
            return Ok(());
        };
        let all = Vec::from_iter(self.running().iter().map(|it| it.machine));
        let (retired, mut others): (Vec<_>, Vec<_>) =
            all.iter().partition(|it| self.machines[**it].condemned);
        let (frozen, serving) = (others[0], others[1]);
        all.iter().for_each(|it| self.corrupt(*it, Habits::new()));
        self.crown(serving)?;
        let mut unfrozen = Vec::from_iter(0..LOGS);
        for _ in 0..200 {
            let mut load = |log| self.drive(frozen, |it| it.vault.with_files(log).2.load());
            unfrozen.retain(|log| load(*log).flatten().is_none());
            self.run_for(millis(5 * unfrozen.len() as u64))?;
        }

        let (new, ways) = (self.machines.len(), self.part(&retired, &others));
        let signed = self.sign_amendment(change);
        self.drive(serving, |it| it.vault.amend(signed));
        let is_new_seated = |world: &Self| {
            world.machines.len() > new && world.status(new).is_some_and(|it| it.ready)
        };
        if !self.run_until(seconds(10), is_new_seated)? {
            return Ok(());
        }
        self.run_for(seconds(1))?;
        self.part(&[frozen], &[new]);
        self.crown(frozen)?;
        self.heal(&ways);
        self.run_for(seconds(4))?;
        self.note("in the end, a leader had missed a chip's retirement");

        let mut survivors = others.split_off(self.plan.majority() - 1);
        survivors.push(new);
        others.extend(retired);
        self.guess_and_reopen(serving, &others, &survivors)
    }

    /// The boxes that are `lost` are a minority and a retired chip, so whatever they acknowledge must survive them.
    fn guess_and_reopen(&mut self, serving: usize, lost: &[usize], survivors: &[usize]) -> Checked {
        self.part(lost, survivors);
        self.call_alone(ACCOUNT, Op::Try(Guess::Wrong), Manner::only_at(serving))?;
        lost.iter().for_each(|it| self.kill(*it));
        self.reform_hosts()?;
        self.run_for(millis(200))?;
        self.reopen();
        self.run_until(seconds(5), Self::all_ready)?;
        let status = Manner::only_at(survivors[0]);
        self.call_alone(ACCOUNT, Op::Status, status).map(drop)
    }

    /// Every host hands its logs to this box.
    fn crown(&mut self, heir: usize) -> Checked {
        self.hosts.borrow_mut().heir = self.status(heir).map(|it| it.incarnation);
        self.run_for(seconds(2))
    }

    fn part(&mut self, some: &[usize], others: &[usize]) -> Vec<(usize, usize)> {
        let both = |a| others.iter().flat_map(move |b| [(a, *b), (*b, a)]);
        let ways = Vec::from_iter(some.iter().copied().flat_map(both));
        self.network.cut(&ways);
        self.relink();
        ways
    }
}
