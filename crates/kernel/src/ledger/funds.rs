//! What a ticket knows of its home log's budgets, so that a write can be refused for good.
//!
//! A gateway may deliver a refused `finish` again once a budget has been raised or refilled. The phone can report
//! `refused` only if that copy does nothing either. So a write's ticket is tied to the budgets that it was issued under.

use serde::{Deserialize, Serialize};

use super::Ledger;
use super::command::Command;
use super::head::Head;
use crate::governance::budget::Budget;
use crate::governance::formats::AFTER_0_2_0;

/// Rises with whatever can make room for an enrollment or a deletion: an amendment, or a refill of the deletions.
/// It wraps, but not in the life of a ticket.
pub(crate) type Round = u32;

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum Funds {
    /// As in format 5. A write is refused only for the moment.
    #[default]
    Unstated,
    /// An enrollment or a deletion takes effect in this round or never.
    Round(Round),
    /// No box proposes these under this ticket. A round would not do, since any lane can count a try without home.
    Lacking { for_a_record: bool, to_erase: bool },
}

impl Ledger {
    fn round(&self) -> Round {
        (self.in_force.serial()).wrapping_add(self.standing.totals.refilled_deletions as u32)
    }

    /// For a ticket with this account's record, or with none.
    pub(crate) fn funds(&self, of: Option<&Head>) -> Funds {
        let budgets = of.map_or(self.budgets(), |it| self.budgets_for(it));
        match of.map(|it| (!it.can_write(budgets), budgets.is_spent(Budget::Allowance))) {
            _ if self.in_force.format < AFTER_0_2_0 => Funds::Unstated,
            None => Funds::Round(self.round()),
            Some((false, false)) => Funds::Unstated,
            Some((for_a_record, to_erase)) => Funds::Lacking {
                for_a_record,
                to_erase,
            },
        }
    }

    pub(super) fn has_left_the_round_of(&self, command: &Command) -> bool {
        matches!(command, Command::EnrollIn(round, _) | Command::DeleteIn(round, _) if *round != self.round())
    }
}
