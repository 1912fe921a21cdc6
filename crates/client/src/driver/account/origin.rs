//! Whether a receipt from a fleet that the file does not name may be this account's.

use std::sync::Mutex;

use hushvault_protocol::moving::Whereabouts;
use hushvault_protocol::wire::{Answer, Objection};

use super::Account;
use super::errands::{ask, whereabouts_in};
use crate::machine::{AppRequest, Question};
use crate::{Obstacle, Outcome};

impl Account {
    /// Comes before a request in the fleet that it faces. Only that fleet knows whether the account has come from another.
    pub(super) async fn weigh_foreign_receipts(
        &mut self,
        request: &AppRequest,
    ) -> Result<(), Outcome> {
        use AppRequest::{Delete, Enroll, Prepare, Resume, Status};
        if matches!(
            request,
            Prepare | Status | Enroll { .. } | Delete | Resume { .. }
        ) || !self.receipts.has_foreign()
            || self.session.flaw_in(request).is_some()
        {
            return Ok(());
        }
        let tell = Mutex::new(&mut self.tell);
        let side = (&mut self.session, &mut self.wires);
        let has_moved = match ask(side, (self.epoch, &tell), Question::Origin).await? {
            // A box of 0.3.0 does not know the question.
            Answer::Whereabouts(Whereabouts::Arrived) | Answer::Invalid(Objection::Malformed) => {
                true
            }
            Answer::Active { .. } => false,
            // There is no record to try, as the request will hear.
            Answer::NoAccount | Answer::Locked | Answer::Invalid(_) => return Ok(()),
            other => return whereabouts_in(other).map(drop),
        };
        self.receipts.settle_foreign(has_moved);
        let reason = Obstacle::NotSaved;
        self.load_receipts().or(Err(Outcome::Refused { reason }))
    }
}
