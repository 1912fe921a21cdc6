//! The standing permit, under which a fleet on TPMs reopens itself.

use serde::{Deserialize, Serialize};

use crate::base::tuning::PERMIT_USES_IN_A_ROW;

/// Only log 0 counts its uses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Permit {
    // A fleet whose boxes all reboot then serves again within seconds, with no custodian. It is off because nobody is
    // then made to ask why the fleet stopped. Custodians sign it if someone looks into each alert. See
    // journal/freeze-then-choose.md.
    pub is_granted: bool,
    /// Since founding.
    pub uses: u32,
    /// Those of them that time has made up for.
    pub rested: u32,
}

impl Permit {
    /// How many more reopenings it allows in a row.
    pub fn left(self) -> u32 {
        PERMIT_USES_IN_A_ROW.saturating_sub(self.uses.saturating_sub(self.rested))
    }

    pub fn is_usable(self) -> bool {
        self.is_granted && self.left() > 0
    }
}
