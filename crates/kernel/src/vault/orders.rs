//! How the custodians' amendments come into a vault.

use std::collections::BTreeSet;

use super::Vault;
use crate::base::Seat;
use crate::consensus::context::host::Host;
use crate::governance::amendment::{Amendment, CharterCommand, InForce};
use crate::governance::formats::{AFTER_0_2_0, FORMATS};
use crate::governance::keys::Keys;
use crate::governance::order::{OrderError, Signed};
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
            true => self.poll_the_rest(CharterCommand::Amend(signed)),
            false => self.propose(CharterCommand::Amend(signed)),
        }
        Ok(())
    }

    /// These seats' last hellos have shown that they know format 7. Only the platform can say so: no host has a `Keys`.
    pub fn note_upgraded(&mut self, _: &Keys, seats: BTreeSet<Seat>) {
        self.upgraded = seats;
    }

    /// Release 0.3.0 cannot read this command. So it waits for every seat, even one whose box is down and may return.
    pub(super) fn leave_format_5(&self) -> Option<CharterCommand> {
        let is_upgraded = |seat| {
            seat == self.cx.me.seat()
                || (self.upgraded.contains(&seat) && self.cx.linked.contains(&seat))
        };
        let is_due = self.in_force().format < AFTER_0_2_0
            && self.serves()
            && !self.logs.iter().any(|log| log.ledger.awaits_takeover())
            && self
                .in_force()
                .keyholders()
                .all(|(seat, _)| is_upgraded(seat));
        is_due.then_some(CharterCommand::LeftFormat5)
    }

    pub(super) fn propose(&mut self, command: CharterCommand) {
        (self.logs[0].proposer).commit(&self.cx, None, Command::Enact(command.into()));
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
