//! Paces the refills of the allowance, and of the deletions.
//!
//! A box proposes a log's next refill only once it has known of the last for long enough, by the platform's monotonic
//! clock. It cannot know of one before that is committed. So however many boxes propose, and whatever their hosts
//! delay, repeat, restart or set as the tick or the time of day, refills come no faster than real time allows.

use std::time::Duration;

use crate::base::LOGS;
use crate::consensus::context::Context;
use crate::consensus::replica::Logs;
use crate::ledger::command::Command;

#[derive(Default)]
pub(crate) struct Refilling {
    /// For each log, how far each of the two has been refilled, and when this box first saw that.
    seen: [[Option<(u64, Duration)>; 2]; LOGS],
}

impl Refilling {
    /// Every box keeps the time, since any may be leader when it is up.
    pub fn tick(&mut self, cx: &Context, logs: &mut Logs, leads: [bool; LOGS]) {
        for ((log, [guesses, deletions]), leads) in logs.iter_mut().zip(&mut self.seen).zip(leads) {
            let waited = |seen: &mut Option<(u64, Duration)>, count| {
                seen.take_if(|(earlier, _)| *earlier != count);
                cx.now.saturating_sub(seen.get_or_insert((count, cx.now)).1)
            };
            let (ledger, totals) = (&log.ledger, &log.ledger.standing.totals);
            // Each is proposed at every tick until it shows, which costs a few bytes.
            let time = waited(guesses, totals.refills);
            if leads && (ledger.next_refill(&cx.keys)).is_some_and(|(wait, _)| time >= wait) {
                (log.proposer).commit(cx, None, Command::Refill(totals.refills));
            }
            let time = waited(deletions, totals.refilled_deletions);
            if leads
                && (ledger.next_refill_of_deletions(&cx.keys)).is_some_and(|(wait, _)| time >= wait)
            {
                (log.proposer).commit(
                    cx,
                    None,
                    Command::RefillDeletions(totals.refilled_deletions),
                );
            }
        }
    }
}
