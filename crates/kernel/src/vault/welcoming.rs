//! Whether a blank chip may be given the fleet's secrets.
//!
//! It asks with a key of its own making, its *claim*, which no earlier copy of it has. Log 0 commits the first claim of
//! each chip, and boxes give to no other. So a welcome that is lost can be given again, and a copy gets none.

use super::Vault;
use crate::base::PublicKey;
use crate::base::tuning::CHARTER_COMMAND_TICKS;
use crate::charter::amendment::{CharterCommand, Tenure};
use crate::context::host::Host;
use crate::ledger::command::Command;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unwelcome {
    #[error("this box does not serve, so it cannot tell whether the chip still holds its seat")]
    OutOfDate,
    #[error("the chip's claim is not committed yet")]
    NotYet,
    #[error("only the founder gives the secrets to a founding stand-in")]
    NotTheFounder,
    #[error("the chip or a copy of it has had the secrets, or may have; the seat needs a new chip")]
    NotAwaited,
}

impl<H: Host> Vault<H> {
    /// A chip that hears `NotYet` asks again, here or elsewhere.
    pub fn admit(&mut self, chip: Tenure, claim: PublicKey) -> Result<(), Unwelcome> {
        // Nobody serves yet, and nobody will until this chip has left era 0. It keeps the claims itself.
        if self.era == 0 && self.cx.me.tenure() == Tenure::default() {
            return Ok(());
        }
        // An old or empty disk shows retired chips in their seats.
        self.cx.now = self.now();
        if !self.takes_requests() {
            return Err(Unwelcome::OutOfDate);
        }
        self.admit_by_log(chip, claim)
    }

    /// A box whose links are held back seems to serve. But it commits nothing, and so learns of no new claim.
    pub(super) fn admit_by_log(&mut self, chip: Tenure, claim: PublicKey) -> Result<(), Unwelcome> {
        let (log, cx) = (&mut self.logs[0], &self.cx);
        let in_force = log.ledger.in_force();
        // A reopening forgets who voted in a seat that it leaves vacant. So from then on a stand-in is awaited only
        // while its seat changes hands. A TPM is never blank twice under one identity.
        let may_have_voted =
            self.era > 1 && in_force.charter.tpm.is_none() && in_force.counts(chip);
        if may_have_voted || log.consensus.voters().any(|voter| voter == chip) {
            return Err(Unwelcome::NotAwaited);
        }
        if let Some(first) = log.ledger.claim(chip) {
            return (first == claim).then_some(()).ok_or(Unwelcome::NotAwaited);
        }
        let next = self.next_claims.entry(chip.seat).or_default();
        if cx.now >= *next {
            *next = cx.now + cx.ticks(CHARTER_COMMAND_TICKS);
            let command = CharterCommand::Claimed(chip, claim);
            (log.proposer).commit(cx, None, Command::Enact(command.into()));
        }
        Err(Unwelcome::NotYet)
    }
}
