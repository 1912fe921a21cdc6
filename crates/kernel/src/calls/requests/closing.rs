//! Closes an account some minutes after it was locked or deleted, which frees all but 15 of its bytes.
//!
//! Its home log's leader proposes that. One that is lost costs only those bytes.

use std::collections::VecDeque;
use std::time::Duration;

use crate::base::tuning::MAX_UNCLOSED;
use crate::consensus::context::Context;
use crate::consensus::replica::Logs;
use crate::ledger::Closure;
use crate::ledger::command::Command;

#[derive(Default)]
pub(crate) struct Closing {
    /// It counts ticks of service, so that an outage or a clock that leaps leaves a retry its time.
    served: Duration,
    /// Each with when it is due. Every box keeps the list, since any may be leader by then.
    accounts: VecDeque<(Duration, Closure)>,
}

impl Closing {
    pub fn tick(&mut self, cx: &Context, logs: &mut Logs) {
        self.served += cx.tuning.tick;
        let locked = logs
            .iter_mut()
            .flat_map(|log| log.ledger.newly_locked.drain(..));
        let due = locked.map(|it| (self.served + cx.tuning.close_after, it));
        self.accounts
            .extend(due.take(MAX_UNCLOSED - self.accounts.len()));
        while let Some((_, closure)) = self.accounts.pop_front_if(|(due, _)| *due <= self.served) {
            let home = &mut logs[closure.account().home()];
            if home.consensus.leads() {
                home.proposer.commit(cx, None, Command::Close(closure));
            }
        }
    }
}
