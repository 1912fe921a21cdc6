//! A floor under the time of day, which is otherwise the host's word.
//!
//! A token shows how late it is at least, on its issuer's word. `calls/requests/dating.rs` gathers such dates, and each batch
//! that rests on a token brings one. A log keeps the latest, and voids a batch whose tokens or tickets had ended by then.
//!
//! A date counts only while its issuer is in force, so an order ends one that was false.

use hushvault_protocol::token::IssuerName;
use serde::{Deserialize, Serialize};

use super::{Committed, Ledger};
use crate::base::tuning::DATE_STEP_S;
use crate::governance::formats::AFTER_0_2_0;

/// That issuer has signed that this time has come, in seconds since the Unix epoch.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Date {
    pub seconds: u64,
    pub issuer: IssuerName,
}

/// Comes first in its batch.
#[derive(Serialize, Deserialize)]
pub(crate) struct Dateline {
    /// The latest that its box knew.
    pub date: Option<Date>,
    /// When the first of the batch's tokens and tickets ends.
    pub expiry: u64,
}

impl Ledger {
    pub(crate) fn date(&self) -> Option<Date> {
        let issuers = &self.in_force.charter.issuers;
        let dates = self
            .standing
            .dates
            .iter()
            .filter(|it| issuers.includes(it.issuer));
        dates.copied().max_by_key(|it| it.seconds)
    }

    pub(super) fn take_dateline(&mut self, line: Committed<Dateline>) {
        // An expired token can outlive a step. Format 5 must rule as release 0.2.0 does.
        let step = if self.in_force.format < AFTER_0_2_0 {
            DATE_STEP_S
        } else {
            1
        };
        let known = self.date().map_or(0, |it| it.seconds);
        self.batch.is_outdated |= line.expiry <= known;
        if let Some(date) = line.date
            && date.seconds.saturating_sub(known) >= step
            && self.in_force.charter.issuers.includes(date.issuer)
        {
            self.standing.dates.retain(|it| it.issuer != date.issuer);
            self.standing.dates.push(date);
        }
    }
}
