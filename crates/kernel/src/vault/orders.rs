//! How the custodians' amendments come into a vault.

use std::collections::BTreeSet;

use super::Vault;
use crate::base::Seat;
use crate::base::tuning::INVENTORY_TICKS;
use crate::charter::amendment::{Amendment, CharterCommand, InForce};
use crate::charter::formats::FORMATS;
use crate::charter::order::{OrderError, Signed};
use crate::context::host::Host;
use crate::ledger::command::Command;

impl<H: Host> Vault<H> {
    /// Takes an amendment. After `Ok`, `in_force` shows whether it has won. Until it or a rival has, offer it again.
    pub fn amend(&mut self, mut signed: Signed<Amendment>) -> Result<(), OrderError> {
        if !self.serves() {
            return Err(OrderError::NotReady);
        }
        let in_force = self.in_force();
        let next = in_force.accept(&signed)?;
        next.target.check_returns(in_force)?;
        // A format that no release knows would close the vault until one does.
        if !FORMATS.includes(next.format) {
            return Err(OrderError::UnknownFormat(next.format));
        }
        self.could_serve(&next)?;
        // Anyone can add signatures of their own, and the ledger would keep them for good.
        let has_a_say = |key| {
            [in_force, &next]
                .iter()
                .any(|it| it.charter.custodians.contains(&key))
        };
        let mut kept = BTreeSet::new();
        signed
            .signatures
            .retain(|(key, _)| has_a_say(*key) && kept.insert(*key));
        match next.retired.len() > in_force.retired.len() {
            true => self.hold_amendment(signed),
            false => self.propose_amendment(signed),
        }
        Ok(())
    }

    /// A chip is retired at once and for good, and a box that died a moment ago still seems to vote.
    fn hold_amendment(&mut self, signed: Signed<Amendment>) {
        let same = (self.held_amendment.take()).filter(|(held, _)| held.order == signed.order);
        self.held_amendment = same.or(Some((signed, self.now())));
    }

    pub(super) fn release_amendment(&mut self) {
        let Some((signed, since)) = self.held_amendment.take() else {
            return;
        };
        let next = self.in_force().accept(&signed).ok();
        match next.filter(|it| self.serves() && self.could_serve(it).is_ok()) {
            Some(next) if self.keeps_enough_copies(&next, since) => self.propose_amendment(signed),
            Some(_) if self.cx.within(INVENTORY_TICKS, since) => {
                self.held_amendment = Some((signed, since))
            }
            _ => {}
        }
    }

    fn propose_amendment(&mut self, signed: Signed<Amendment>) {
        let command = Command::Enact(CharterCommand::Amend(signed).into());
        self.logs[0].proposer.commit(&self.cx, None, command);
    }

    /// A box that is stranded, unseated, out of touch or waiting for its disk keeps asking to join. Only its own link can
    /// show that, or one host could block every new chip with old requests.
    pub(super) fn seems_to_vote(&self, linked: Seat) -> bool {
        !self.halted_peers.contains(&linked) && self.joiners.is_content(&self.cx, linked)
    }

    /// By what this box knows log 0 to have committed.
    pub fn in_force(&self) -> &InForce {
        self.logs[0].ledger.in_force()
    }

    /// The highest in any of its logs, and so in anything that it writes. None while it only waits in a closed vault.
    pub fn format(&self) -> Option<u16> {
        let formats = self.logs.iter().map(|log| log.ledger.in_force().format);
        formats.max().filter(|_| self.has_joined)
    }

    /// Those that log 0 has carried out after this serial, the oldest first.
    pub fn amendments(&self, after: u32) -> impl Iterator<Item = &Signed<Amendment>> {
        self.logs[0].ledger.amendments(after)
    }
}
