//! On TPMs, what keeps a box that is often cut off from wearing its chip out. No promise but the ten years rests on it.
//!
//! Each log that catches up after a long cut must advance the TPM's counter before it acknowledges. So the logs share a
//! sync if they can. Whoever has the links can keep them apart, so such advances are rationed as well.

use std::time::Duration;

use super::Vault;
use super::reopening::Phase;
use crate::base::LOGS;
use crate::base::tuning::{LOGS_IN_FIRST_SYNC, SHARED_SYNC_TICKS, SPARE_ADVANCES};
use crate::consensus::context::host::Host;
use crate::consensus::raft::Touch;

#[derive(Default)]
pub(super) struct Wear {
    last_sync: Option<Duration>,
    /// Time makes up for the advances of all returns so far by then.
    repaid_at: Duration,
    /// The return that overdraws the ration goes on until then. A box that left after its snapshot would need another
    /// at the end of each rest, and would never be back.
    rests_from: Duration,
}

impl<H: Host> Vault<H> {
    /// When a sync that is wanted `at` may begin, if it is not to wait for more logs.
    pub(super) fn shared_sync_at(&self, at: Duration) -> Option<Duration> {
        // In a reopening the other logs may have no leader until this box has synced its copy.
        if self.cx.charter.tpm.is_none() || !matches!(self.reopener.phase, Phase::Unbound) {
            return Some(at);
        }
        let begun = (self.logs.iter()).filter(|log| log.consensus.sync_at(&self.cx).is_some());
        let Some(last) = self.wear.last_sync else {
            // A box is of no use with one log.
            return (begun.count() >= LOGS_IN_FIRST_SYNC).then_some(at);
        };
        let was_away = at > last + self.cx.tuning.rollback / 25;
        let waits = was_away && begun.count() < LOGS;
        Some(at + self.cx.ticks(SHARED_SYNC_TICKS * u32::from(waits)))
    }

    /// A sync has ended, and began so many advances.
    pub(super) fn note_wear(&mut self, advances: u32) {
        let (now, each) = (self.cx.now, self.cx.tuning.rollback);
        self.wear.last_sync = Some(now);
        // A log that it stays away from causes none. If the others' counted, the rest would never end.
        let may_be_returning = |log: usize| {
            self.logs[log].consensus.touch(&self.cx, now) > Touch::Out && !self.rests_its_tpm(log)
        };
        if advances > 0 && (0..LOGS).any(may_be_returning) {
            if !self.has_overdrawn() {
                self.wear.rests_from = now + each / 25 + self.cx.ticks(SHARED_SYNC_TICKS);
            }
            let most = now + each * (SPARE_ADVANCES + LOGS as u32);
            self.wear.repaid_at = most.min(self.wear.repaid_at.max(now) + each * advances);
        }
    }

    fn has_overdrawn(&self) -> bool {
        self.wear.repaid_at > self.cx.now + self.cx.tuning.rollback * SPARE_ADVANCES
    }

    /// Whether the box stays away from a log that it has lost touch with. It never does while the vault lacks its vote.
    pub(super) fn rests_its_tpm(&self, log: usize) -> bool {
        let now = self.cx.now;
        self.has_overdrawn()
            && now >= self.wear.rests_from
            && self.logs[log].consensus.touch(&self.cx, now) > Touch::Out
            && !self.joiners.make_a_majority_with_us(&self.cx)
    }
}
