//! How the custodians' amendments come into a vault.

use std::collections::BTreeSet;

use super::Vault;
use crate::base::Seat;
use crate::charter::amendment::{Amendment, CharterCommand, InForce, Provision, Tenure};
use crate::charter::formats::FORMATS;
use crate::charter::order::{OrderError, Signed};
use crate::context::host::Host;
use crate::ledger::command::Command;
use crate::operator::are_connected;

impl<H: Host> Vault<H> {
    /// Takes an amendment. `Ok` means that log 0 will hear of it; `in_force` then shows whether a rival won.
    pub fn amend(&mut self, mut signed: Signed<Amendment>) -> Result<(), OrderError> {
        if !self.serves() {
            return Err(OrderError::NotReady);
        }
        let in_force = self.in_force();
        let next = in_force.accept(&signed)?;
        // A format that no release knows would close the vault until one does.
        if !FORMATS.includes(next.format) {
            return Err(OrderError::UnknownFormat(next.format));
        }
        // Seats that are changing hands have no say in a reopening, so a majority must stay as it is.
        let steady = |tenure: &Tenure| {
            self.logs
                .iter()
                .all(|log| log.ledger.in_force().counts(*tenure))
        };
        // The boxes that are down may be gone for good, and a mistyped seat must not cost the last majority.
        let up = |it: &Tenure| it.seat == self.cx.me.seat() || self.cx.linked.contains(&it.seat);
        let staying = Vec::from_iter(next.counted().filter(steady).filter(up));
        if staying.len() < next.charter.majority() {
            return Err(OrderError::TooManyNewChips);
        }
        // A retired chip loses its vote and its links at once.
        let voting = staying.iter().filter(|it| self.seems_to_vote(it.seat));
        let links = voting.map(|it| (it.seat, self.cx.host.reached_by(&self.cx, it.seat)));
        if matches!(signed.order.change, Provision::NewChip { .. })
            && !are_connected(next.charter.majority(), &links.collect())
        {
            return Err(OrderError::TooFewVotes);
        }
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
        let command = CharterCommand::Amend(signed);
        self.logs[0]
            .proposer
            .commit(&self.cx, None, Command::Enact(command.into()));
        Ok(())
    }

    /// A box that is stranded, unseated, out of touch or waiting for its disk keeps asking to join. Only its own link can
    /// show that, or one host could block every new chip with old requests.
    pub(super) fn seems_to_vote(&self, linked: Seat) -> bool {
        !self.halted_peers.contains(&linked) && !self.joiners.asks_by_its_link(&self.cx, linked)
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
