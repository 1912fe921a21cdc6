//! Whether a blank chip may be given the fleet's secrets.
//!
//! It asks with a key of its own making, its *claim*, which no earlier copy of it has. Log 0 commits the first claim of
//! each chip, and boxes give to no other. So a welcome that is lost can be given again, and a copy gets none.

use super::Vault;
use crate::base::tuning::CHARTER_COMMAND_TICKS;
use crate::base::{PublicKey, Seat};
use crate::consensus::context::host::Host;
use crate::governance::amendment::{CharterCommand, Tenure};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unwelcome {
    #[error("this box does not serve, so it cannot tell whether the chip still holds its seat")]
    OutOfDate,
    #[error("the chip's seat is not handed over yet, or its claim is not committed")]
    NotYet,
    #[error("only the founder gives the secrets to a founding stand-in")]
    NotTheFounder,
    #[error("the chip or a copy of it has had the secrets, or may have; the seat needs a new chip")]
    NotAwaited,
    #[error("the chip has lost its seat, and can never have another")]
    Retired,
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
        let log = &self.logs[0];
        let in_force = log.ledger.in_force();
        // A seat is handed over only when its new chip is there. Until then the old one may serve.
        if chip.generation > in_force.tenure(chip.seat).generation {
            let (after, seat) = (in_force.decisions, chip.seat);
            self.poll_the_rest(CharterCommand::HandedOver { after, seat });
            return Err(Unwelcome::NotYet);
        }
        // Its hello may have begun before it lost its seat, and that takes no amendment.
        if in_force.is_retired(chip) || !in_force.after_its_step().is_wanted(chip.seat) {
            return Err(Unwelcome::Retired);
        }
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
        self.propose_for(chip.seat, CharterCommand::Claimed(chip, claim));
        Err(Unwelcome::NotYet)
    }

    fn propose_for(&mut self, seat: Seat, command: CharterCommand) {
        let (next, cx) = (self.next_claims.entry(seat).or_default(), &self.cx);
        if cx.now >= *next {
            *next = cx.now + cx.ticks(CHARTER_COMMAND_TICKS);
            self.propose(command);
        }
    }
}
