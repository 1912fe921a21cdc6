//! The reopening order of release 0.1.0. Its files can be read, but no box takes it: it names starts that have ended.

use hushvault_kernel::LOGS;
use hushvault_kernel::amendment::Amendment;
use hushvault_kernel::hardware::Position;
use hushvault_kernel::order::{EraProof, Incarnation, Order, Reopening, Roster, Signed};
use hushvault_protocol::FleetId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FormerReopening {
    fleet: FleetId,
    era: u32,
    previous: EraProof,
    incarnations: Vec<Incarnation>,
    copies: [Position; LOGS],
    inexact: bool,
    roster: Option<Roster>,
    successions: Vec<Signed<Amendment>>,
}

impl Order for FormerReopening {
    const PURPOSE: &str = "hushvault 1 reopening order";
}

impl FormerReopening {
    pub const VOID: &str =
        "this is a reopening of release 0.1.0, which no later box takes; propose it again";

    /// Only to show it.
    pub(super) fn terms(&self) -> Reopening {
        Reopening {
            fleet: self.fleet,
            era: self.era,
            previous: self.previous,
            copies: self.copies,
            incarnations: self.incarnations.clone(),
            without: Vec::new(),
            inexact: self.inexact,
            roster: self.roster.clone(),
            successions: self.successions.clone(),
        }
    }
}
