//! What a ledger knows of the charter: the charter commands that its log has enacted.

use hushvault_protocol::FleetId;

use super::Ledger;
use crate::base::PublicKey;
use crate::base::hardware::Position;
use crate::governance::amendment::{
    Amendment, CharterCommand, InForce, Inheritance, Provision, Tenure,
};
use crate::governance::epochs::Rotation;
use crate::governance::formats::{AFTER_0_2_0, AFTER_0_3_0};
use crate::governance::order::Signed;
use crate::ledger::Committed;

/// A charter command, with the index of the entry that enacted it.
pub(crate) type Enacted = (u64, CharterCommand);

impl Ledger {
    pub(crate) fn enact(&mut self, command: Committed<Box<CharterCommand>>) {
        let is_second =
            matches!(**command, CharterCommand::Claimed(tenure, _) if self.claim(tenure).is_some());
        if self.in_force.allows(&command) && !is_second {
            self.follow((self.through(), CharterCommand::clone(&command)));
        }
    }

    /// For one that this log has allowed.
    pub(super) fn follow(&mut self, enacted: Enacted) {
        self.in_force.apply(&enacted.1);
        if matches!(&enacted.1, CharterCommand::Amend(it) if it.order.change == Provision::Rotate) {
            self.disks_given_up = self.in_force.epochs.departed.len();
        }
        if let CharterCommand::ReopenedInexactly(_) = enacted.1 {
            let names = |it: &Provision| matches!(it, Provision::Successor { .. });
            let has_named = self.provisions().any(names);
            self.is_inexact_since_a_successor = has_named;
        }
        self.charter_commands.push(enacted);
    }

    #[cfg(test)]
    pub(crate) fn forge(&mut self, charter: crate::governance::Charter, command: CharterCommand) {
        self.in_force.charter = charter;
        self.follow((self.through(), command));
    }

    pub(crate) fn in_force(&self) -> &InForce {
        &self.in_force
    }

    /// The index of that entry. `None` if the log began in a later format.
    pub(super) fn last_in_format_5(&self) -> Option<u64> {
        if self.in_force.format < AFTER_0_2_0 {
            return Some(self.through());
        }
        let (switch, _) = self.charter_commands.iter().find(|(_, it)| match it {
            CharterCommand::Amend(it) => {
                it.order.change
                    == Provision::Format {
                        format: AFTER_0_2_0,
                    }
            }
            other => *other == CharterCommand::LeftFormat5,
        })?;
        Some(switch.saturating_sub(1))
    }

    /// The entries that have switched to a new epoch, from the latest back to this index.
    pub(super) fn switches_since(&self, index: u64) -> impl Iterator<Item = u64> {
        let newest_first = self.charter_commands.iter().rev();
        let since = newest_first.take_while(move |(at, _)| *at >= index);
        since.filter_map(|(at, command)| match command {
            CharterCommand::Rotation {
                step: Rotation::Switched(_),
                ..
            } => Some(*at),
            _ => None,
        })
    }

    /// Of log 0. Whether a retired or removed chip's disk may still open, and custodians have ordered no rotation since.
    pub(crate) fn spares_a_retired_disk(&self) -> bool {
        let epochs = &self.in_force.epochs;
        let mut since = epochs.departed.iter().skip(self.disks_given_up);
        since.any(|(_, last)| *last >= epochs.dropped)
    }

    /// Whether a later entry than this one has replaced the list of issuers.
    pub(crate) fn has_new_issuers_after(&self, seen: Position) -> bool {
        let newest_first = self.charter_commands.iter().rev();
        let mut later = newest_first.take_while(|(at, _)| *at > seen.index);
        later.any(|(_, command)| match command {
            CharterCommand::Amend(it) => matches!(it.order.change, Provision::Issuers { .. }),
            _ => false,
        })
    }

    pub(crate) fn amendments(&self, after: u32) -> impl Iterator<Item = &Signed<Amendment>> {
        let commands = self.charter_commands.iter();
        commands.filter_map(move |(_, command)| match command {
            CharterCommand::Amend(signed) if signed.order.serial > after => Some(signed),
            _ => None,
        })
    }

    /// What the custodians last said of a predecessor.
    pub(crate) fn inheritance(&self) -> Option<Inheritance> {
        self.provisions().find_map(|it| match *it {
            Provision::Predecessor(it) => Some(it),
            _ => None,
        })
    }

    pub(crate) fn successor(&self) -> Option<FleetId> {
        self.provisions().find_map(|it| match *it {
            Provision::Successor { fleet } => Some(fleet),
            _ => None,
        })
    }

    /// Whether an order has given up exactness since a successor was named. Boxes of 0.3.0 do not ask.
    pub(crate) fn may_have_undone_a_leaving(&self) -> bool {
        self.in_force.format >= AFTER_0_3_0 && self.is_inexact_since_a_successor
    }

    /// The newest first.
    fn provisions(&self) -> impl Iterator<Item = &Provision> {
        let newest_first = self.charter_commands.iter().rev();
        newest_first.filter_map(|(_, command)| match command {
            CharterCommand::Amend(it) => Some(&it.order.change),
            _ => None,
        })
    }

    /// The one that follows so many others.
    pub(crate) fn decision(&self, after: u32) -> Option<&CharterCommand> {
        let commands = self.charter_commands.iter().map(|(_, command)| command);
        commands.filter(|it| it.is_decision()).nth(after as usize)
    }

    /// The one key for which that chip may be given the secrets.
    pub(crate) fn claim(&self, chip: Tenure) -> Option<PublicKey> {
        let mut commands = self.charter_commands.iter();
        commands.find_map(|(_, command)| match command {
            CharterCommand::Claimed(tenure, key) if *tenure == chip => Some(*key),
            _ => None,
        })
    }

    /// The eras that began with an order which gave up exactness.
    pub(crate) fn inexact_eras(&self) -> impl Iterator<Item = u32> {
        let commands = self.charter_commands.iter();
        commands.filter_map(|(_, command)| match command {
            CharterCommand::ReopenedInexactly(era) => Some(*era),
            _ => None,
        })
    }

    pub(crate) fn charter_commands_through(
        &self,
        index: u64,
    ) -> impl Iterator<Item = &CharterCommand> {
        self.charter_commands
            .iter()
            .take_while(move |(at, _)| *at <= index)
            .map(|(_, command)| command)
    }
}
