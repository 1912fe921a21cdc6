//! A host holds back what its box proposes, until every log has retired the issuer of the tokens behind it.

use hushvault_check::history::Got;
use hushvault_kernel::amendment::Provision;
use hushvault_kernel::budget::PerBudget;
use hushvault_kernel::{LOGS, Status};

use super::agenda::{millis, seconds};
use super::clients::{Guess, Manner, Op, account_id};
use super::watch::broken;
use super::world::{Checked, World};

/// No other client comes to this one.
const ACCOUNT: usize = 95;

impl World {
    pub fn hold_back_a_retired_issuers_calls(&mut self) -> Checked {
        if self.call_alone(ACCOUNT, Op::Enroll, Manner::default())? != Some(Got::Enrolled) {
            return Ok(());
        }
        // A batch waits for one leader, so home must keep the one that it has.
        let home = self.keys.hash(&account_id(ACCOUNT)).home();
        let leader = self.statuses()[0].logs[home].leader;
        let running = self.running().into_iter().map(|it| it.machine);
        let others = Vec::from_iter(running.filter(|it| Some(self.machines[*it].seat) != leader));
        let (hoarder, witness) = (others[0], others[1]);
        let end = self.now() + seconds(5);
        self.network.straggler = Some((hoarder, self.now()..end));
        for op in [Op::Try(Guess::Wrong), Op::Delete] {
            self.call(ACCOUNT, op, Manner::only_at(hoarder), millis(300));
        }
        self.run_for(millis(300))?;

        let issuers = self.service.only_a_new_issuer(&mut self.dice);
        let signed = self.sign_amendment(Provision::Issuers { issuers });
        let serial = signed.order.serial;
        self.drive(witness, |it| it.vault.amend(signed));
        self.run_for(end - self.now() - millis(1))?;
        let is_carried_out = |it: &Status| it.logs.iter().all(|log| log.amendments >= serial);
        let Some(before) = self.status(witness).filter(is_carried_out) else {
            return Ok(());
        };
        self.note("in the end, calls were held back until their issuer was retired");
        self.run_for(seconds(1))?;
        if self
            .status(witness)
            .is_some_and(|after| spent(&after) != spent(&before))
        {
            return Err(broken(
                7,
                "a token took effect after every log had retired its issuer",
            ));
        }
        Ok(())
    }
}

fn spent(status: &Status) -> [PerBudget; LOGS] {
    status.logs.each_ref().map(|log| log.spent)
}
