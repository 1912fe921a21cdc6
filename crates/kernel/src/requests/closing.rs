//! Closes an account some minutes after it was locked or deleted, which frees 100 of its 120 bytes.
//!
//! Each log's leader proposes the fence for its own log. One that is lost costs only those bytes.

use std::collections::VecDeque;
use std::time::Duration;

use crate::base::tuning::MAX_UNCLOSED;
use crate::context::Context;
use crate::keys::AccountHash;
use crate::ledger::CLOSED;
use crate::ledger::command::{Command, Milestone};
use crate::ledger::rulings::NoRecord;
use crate::replica::Logs;

#[derive(Default)]
pub(crate) struct Closing {
    /// It counts ticks of service, so that an outage or a clock that leaps leaves a retry its time.
    served: Duration,
    /// Each with when it is due. Every box keeps the list, since any may be leader by then.
    accounts: VecDeque<(Duration, AccountHash)>,
}

impl Closing {
    pub fn tick(&mut self, cx: &Context, logs: &mut Logs) {
        self.served += cx.tuning.tick;
        let locked = logs
            .iter_mut()
            .flat_map(|log| log.ledger.newly_locked.drain(..));
        let due = locked.map(|account| (self.served + cx.tuning.close_after, account));
        self.accounts
            .extend(due.take(MAX_UNCLOSED - self.accounts.len()));
        while let Some((_, account)) = self.accounts.pop_front_if(|(due, _)| *due <= self.served) {
            // This never changes once it is true. Closing any other account would destroy its key.
            let is_locked = logs[account.home()].ledger.locate(account) == Err(NoRecord::Locked);
            for log in logs
                .iter_mut()
                .filter(|log| is_locked && log.consensus.leads())
            {
                if log.ledger.fence(account) != CLOSED {
                    let version = CLOSED;
                    log.proposer
                        .commit(cx, None, Command::Fence(Milestone { account, version }));
                }
            }
        }
    }
}
