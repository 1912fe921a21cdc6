//! Closes an account some minutes after it was locked or deleted, which frees all but 15 of its bytes.
//!
//! Its home log's leader proposes that. One that is lost costs only those bytes. It waits until no order can undo the
//! lock, since a closed account cannot be dated, and its notice is signed at once.

use std::collections::VecDeque;
use std::time::Duration;

use super::moving::is_lasting;
use crate::base::tuning::MAX_UNCLOSED;
use crate::consensus::context::Context;
use crate::consensus::replica::Logs;
use crate::ledger::Closure;
use crate::ledger::command::Command;

#[derive(Default)]
pub(crate) struct Closing {
    /// It counts ticks of service, so that an outage or a clock that leaps leaves a retry its time.
    served: Duration,
    /// Each with when it is due, and an entry by which it was locked. Every box keeps the list, since any may be leader by then.
    pub(super) accounts: VecDeque<(Duration, u64, Closure)>,
}

impl Closing {
    pub fn tick(&mut self, cx: &Context, logs: &mut Logs) {
        self.served += cx.tuning.tick;
        let due = logs.iter_mut().flat_map(|log| {
            let (due, by) = (self.served + cx.tuning.close_after, log.ledger.through());
            (log.ledger.newly_locked.drain(..)).map(move |it| (due, by, it))
        });
        self.accounts
            .extend(due.take(MAX_UNCLOSED - self.accounts.len()));
        while let Some((.., closure)) = (self.accounts).pop_front_if(|(due, by, it)| {
            *due <= self.served && is_lasting(&logs[it.account().home()], *by)
        }) {
            let home = &mut logs[closure.account().home()];
            if home.consensus.leads() {
                home.proposer.commit(cx, None, Command::Close(closure));
            }
        }
    }
}
