//! The last entries of release 0.1.0, and the command that ends them.
//!
//! A box converts its disk as far as it knows the logs to be committed (`migrate/mod.rs`). To rule on a later entry then
//! would compare before the commit. So those are only translated, and carry their heads and their lanes' rows.
//!
//! Boxes convert at different entries, and so keep different rows in their lanes. A log therefore voids all new commands
//! until its leader has said which rows stay.

use serde::{Deserialize, Serialize};

use super::budgets::Totals;
use super::command::Command;
use super::lanes::{LaneChange, LaneHead};
use super::stamps::Stamp;
use super::{Committed, Ledger, Unfinished};
use crate::base::LOGS;
use crate::base::hardware::Position;

/// The `changed` of a converted row that its home log needs no more.
pub(super) const FINISHED: u64 = Position::GENESIS.index;

/// Begins each translated batch. It has each row that the batch names, followed by its account's charges.
#[derive(Serialize, Deserialize)]
pub(crate) struct Recall(pub(super) Vec<LaneChange>);

#[derive(Serialize, Deserialize)]
pub(crate) struct Takeover {
    totals: Totals,
    /// Each with whether the try that it holds is still charged.
    keep: Vec<(LaneHead, bool)>,
}

impl Ledger {
    pub(crate) fn awaits_takeover(&self) -> bool {
        self.standing.unfinished == Unfinished::Takeover
    }

    pub(super) fn must_wait_for_takeover(&self, command: &Command) -> bool {
        let may_pass = matches!(
            command,
            Command::Recall(_) | Command::Takeover(_) | Command::Enact(_)
        );
        self.awaits_takeover() && !self.batch.is_translated && !may_pass
    }

    /// As with heads, a row that has changed since the batch's stamp is in memory, and comes first.
    pub(super) fn recall(&mut self, recall: Committed<Recall>) {
        (self.batch.is_translated, self.standing.unfinished) = (true, Unfinished::Takeover);
        let mut is_known = false;
        for change in &recall.0 {
            if let LaneChange::Row(row) = change {
                is_known = self.lanes.get(row.account).is_some();
            }
            if !is_known {
                self.lanes.change(*change);
            }
        }
    }

    /// For a leader that has applied an entry of its own term, and so all the translated ones.
    pub(crate) fn next_takeover(&self) -> Option<Command> {
        self.awaits_takeover().then(|| {
            let keep = self.lanes.rows().filter(|it| it.changed != FINISHED);
            Command::Takeover(Box::new(Takeover {
                totals: self.standing.totals,
                keep: keep
                    .map(|it| {
                        (
                            *it,
                            it.held.is_some_and(|id| self.is_charged(it.account, id)),
                        )
                    })
                    .collect(),
            }))
        })
    }

    /// It is a `Forget` of everything. Whoever has applied an entry of this era at home has seen all that the old release did.
    pub(super) fn take_over(&mut self, takeover: Committed<Takeover>) {
        if !self.awaits_takeover() {
            return;
        }
        self.standing.unfinished = Unfinished::Nothing;
        let Stamp { era, index } = self.stamp();
        (self.standing.totals, self.standing.charges) = (takeover.totals, Default::default());
        self.standing.forgotten = Default::default();
        self.standing.forgotten.through = index - 1;
        self.standing.forgotten.floors = [Stamp { era, index: 0 }; LOGS];
        self.lanes.change(LaneChange::Restated);
        for &(row, is_charged) in &takeover.keep {
            self.put_lane_head(row);
            if let Some(id) = row.held.filter(|_| is_charged) {
                self.charge(row.account, id);
            }
        }
    }
}
