//! Paces the refills of the allowance.
//!
//! A box proposes a log's next refill only once it has known of the last for long enough, by the platform's monotonic
//! clock. It cannot know of one before that is committed. So however many boxes propose, and whatever their hosts
//! delay, repeat, restart or set as the tick or the time of day, refills come no faster than real time allows.

use std::time::Duration;

use crate::base::LOGS;
use crate::context::Context;
use crate::ledger::command::Command;
use crate::replica::Logs;

#[derive(Default)]
pub(crate) struct Refilling {
    /// For each log, how many refills it has had, and when this box first saw that many.
    seen: [Option<(u64, Duration)>; LOGS],
}

impl Refilling {
    /// Every box keeps the time, since any may be leader when it is up.
    pub fn tick(&mut self, cx: &Context, logs: &mut Logs, leads: [bool; LOGS]) {
        for ((log, seen), leads) in logs.iter_mut().zip(&mut self.seen).zip(leads) {
            let refills = log.ledger.standing.totals.refills;
            seen.take_if(|(count, _)| *count != refills);
            let (_, since) = *seen.get_or_insert((refills, cx.now));
            let is_due = |(wait, _)| cx.now.saturating_sub(since) >= wait;
            // It is proposed at every tick until it shows, which costs a few bytes.
            if leads && log.ledger.next_refill(&cx.keys).is_some_and(is_due) {
                log.proposer.commit(cx, None, Command::Refill(refills));
            }
        }
    }
}
