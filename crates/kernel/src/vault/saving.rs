//! When a box saves its tables, which keeps its restarts short.
//!
//! The tables must stand still meanwhile. So the box hands over its logs and its clients, and lends the ledgers to the
//! store. It goes on voting, so the majority does not depend on it, and afterwards applies what it has missed.

use std::time::Duration;

use super::Vault;
use crate::base::LOGS;
use crate::base::tuning::{OUTCOME_TICKS, TURN_BYTES_PER_S};
use crate::context::host::{Effect, Host};
use crate::disk::store::{StoreJob, Task};
use crate::ledger::Ledger;
use crate::ledger::saved::SavedTables;
use crate::operator::Notice;

pub(super) enum Saving {
    /// Not before then.
    Idle(Duration),
    /// Its turn begins then.
    Due(Duration),
    /// It takes no more requests, and those that are open will have ended by then.
    Draining(Duration),
    /// With the ledgers that are back. They share a table, so none may change until all are saved.
    Writing(SavedTables, Vec<(Box<Ledger>, std::io::Result<()>)>),
}

impl Saving {
    pub fn has_begun(&self) -> bool {
        matches!(self, Self::Draining(_) | Self::Writing(..))
    }
}

impl<H: Host> Vault<H> {
    pub(super) fn save_if_due(&mut self) {
        let now = self.cx.now;
        let ledgers = self.logs.each_ref().map(|log| &log.ledger);
        let unsaved: u64 = ledgers.iter().map(|ledger| ledger.unsaved_bytes()).sum();
        match self.saving {
            // All boxes may fall due at once, so they take turns by seat. None saves straight after a restart.
            Saving::Idle(at) if now >= at && unsaved > self.cx.tuning.unsaved_bytes => {
                self.saving = Saving::Due(now + self.turn() * (u32::from(self.cx.me.seat()) + 1))
            }
            // All that missed their turns in an outage would otherwise stop serving together, just as it ends.
            Saving::Due(at) if now > at + self.cx.ticks(OUTCOME_TICKS) => {
                self.saving = Saving::Due(at + self.round())
            }
            Saving::Due(at) if now >= at && self.takes_requests() => {
                self.saving = Saving::Draining(now + self.cx.ticks(OUTCOME_TICKS))
            }
            Saving::Draining(at)
                if now >= at && self.logs.iter().all(|log| log.can_save(&self.cx)) =>
            {
                let tables = SavedTables::of(ledgers);
                self.cx.notice(Notice::SavingTables);
                self.orphans.hand_back(&mut self.logs);
                for log in &mut self.logs {
                    log.save(&mut self.cx, tables);
                }
                self.saving = Saving::Writing(tables, Vec::new());
            }
            // A box that has fallen behind, or is mending its records, tries again later.
            Saving::Draining(at) if now >= at + self.cx.ticks(OUTCOME_TICKS) => self.rest(),
            _ => {}
        }
    }

    pub(super) fn saved(&mut self, ledger: Box<Ledger>, result: std::io::Result<()>) {
        let Saving::Writing(tables, back) = &mut self.saving else {
            unreachable!("the store saves only what it was lent");
        };
        back.push((ledger, result));
        if back.len() < LOGS {
            return;
        }
        let error = back.iter().find_map(|(_, result)| result.as_ref().err());
        let whole = error.is_none().then_some(*tables);
        self.cx.notice(match error {
            Some(error) => Notice::TablesNotSaved(error.to_string()),
            None => Notice::SavedTables,
        });
        for (mut ledger, _) in back.drain(..) {
            if whole.is_some() {
                ledger.saved_bytes = ledger.head().offset;
            }
            let log = usize::from(ledger.log);
            self.logs[log].ledger = *ledger;
            let job = StoreJob(log, Task::EndSaving(whole));
            self.cx.tell(Effect::Store(job));
        }
        self.rest();
    }

    /// For one round of turns, so that a box whose savings fail still serves.
    fn rest(&mut self) {
        self.saving = Saving::Idle(self.cx.now + self.round());
    }

    fn round(&self) -> Duration {
        self.turn() * self.cx.charter.seats.len() as u32
    }

    fn turn(&self) -> Duration {
        let writing = Duration::from_secs(self.cx.tuning.unsaved_bytes / TURN_BYTES_PER_S);
        self.cx.ticks(2 * OUTCOME_TICKS) + writing
    }
}
