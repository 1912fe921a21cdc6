//! How a held try reaches its tally, and a lane that home has named is shut.
//!
//! Two things here bear on the promises, since the logs believe them. [`tally`] reports only a try that a lane has
//! really held, and where. A [`HoldCopy`] replaces only a try that was tallied before its own. The rest is for speed.

use std::cmp::Reverse;
use std::collections::VecDeque;

use super::lanes::{distance, pardon};
use crate::base::LOGS;
use crate::base::tuning::ORPHAN_TICKS;
use crate::consensus::Reach;
use crate::context::Context;
use crate::keys::{AccountHash, TryId};
use crate::ledger::command::{Command, HoldCopy, Tally};
use crate::ledger::rule::NoPardon;
use crate::ledger::tallies::{Tallies, WrongTry};
use crate::replica::Logs;

/// Proposes the tally of a try that the lane has held, and says whether it needed one.
///
/// Every lane hears of the hold meanwhile, so that the answer need not wait for them to hear of the tally.
pub(super) fn tally(
    cx: &Context,
    logs: &mut Logs,
    lane: usize,
    account: AccountHash,
    id: TryId,
) -> bool {
    let tallies = logs[account.home()].ledger.tallies(account);
    if tallies.has(id) {
        return false;
    }
    let order = least_needed_first(cx, logs, &tallies, account, id);
    // This lane may have only a copy. The charge must stay with one that compared the try.
    let charged = (0..LOGS).filter(|lane| logs[*lane].ledger.is_charged(account, id));
    let most_used = charged.min_by_key(|lane| Reverse(tallies.reported_by(*lane)));
    let lane = most_used.unwrap_or(lane);
    let tally = Tally {
        account,
        wrong: WrongTry {
            id,
            lane: lane as u8,
        },
        held: logs[lane].ledger.tip().through,
        order,
    };
    (logs[account.home()].proposer).commit(cx, None, Command::Tally(tally));
    for other in (0..LOGS).filter(|other| *other != lane) {
        logs[other].proposer.barrier(None);
        if logs[other].consensus.reach(cx) == Reach::LedElsewhere {
            logs[other].proposer.hurry(cx);
        }
    }
    true
}

/// Sends a copy to the lane that this box's tally will name, so that it is shut by the time of the answer. If home
/// names another after all, the copy is pardoned like any retry.
///
/// Only the box whose attempt was held does this. Another might choose differently, and its copy be in the next one's way.
pub(super) fn copy_ahead(cx: &Context, logs: &mut Logs, account: AccountHash, id: TryId) {
    let tallies = logs[account.home()].ledger.tallies(account);
    let order = least_needed_first(cx, logs, &tallies, account, id);
    if let Some(named) = tallies.next_to_shut(order).map(usize::from) {
        let over = logs[named].ledger.held(account);
        if !tallies.has(id) && over.is_none_or(|over| tallies.has(over)) {
            let copy = Command::HoldCopy(HoldCopy { account, id, over });
            logs[named].proposer.commit(cx, None, copy);
        }
    }
}

/// The order in which the account can best spare its lanes. Those that its tries come from are last, and the farthest first.
///
/// A phone's hedge may be tallied by a box in another site. That box sees the same history, and so spares the same lane.
fn least_needed_first(
    cx: &Context,
    logs: &Logs,
    tallies: &Tallies,
    account: AccountHash,
    id: TryId,
) -> [u8; LOGS] {
    let mut needs: [_; LOGS] = std::array::from_fn(|after_home| {
        let lane = (account.home() + after_home) % LOGS;
        let has_compared = logs[lane].ledger.is_charged(account, id);
        let lacks_a_copy = logs[lane].ledger.held(account) != Some(id);
        let reports = tallies.reported_by(lane);
        let reach = logs[lane].consensus.reach(cx);
        let nearness = Reverse((distance(cx, reach, &logs[lane]), after_home));
        (has_compared, lacks_a_copy, reports, nearness, lane)
    });
    needs.sort_unstable();
    needs.map(|(.., lane)| lane as u8)
}

/// Proposes what the lane's pardon waits for, if anything.
pub(super) fn unblock(cx: &Context, logs: &mut Logs, lane: usize, account: AccountHash) {
    if let Some(id) = logs[lane].ledger.held(account)
        && !tally(cx, logs, lane, account, id)
        && pardon(logs, lane, account) == Err(NoPardon::NotYetShut)
    {
        shut(cx, logs, account);
    }
}

/// Takes the next step for each lane that home has named and that is not yet shut.
fn shut(cx: &Context, logs: &mut Logs, account: AccountHash) {
    let tallies = logs[account.home()].ledger.tallies(account);
    let holds = logs.each_ref().map(|lane| lane.ledger.held(account));
    for (lane, id) in tallies.not_yet_shut(|lane| holds[lane]) {
        let over = holds[lane];
        if !over.is_some_and(|over| tally(cx, logs, lane, account, over)) {
            let copy = Command::HoldCopy(HoldCopy { account, id, over });
            logs[lane].proposer.commit(cx, None, copy);
        }
    }
}

/// A box may die between a lane's ruling and the tally. The guess is spent either way, but until it is tallied
/// the count does not show it, and if it was the tenth the record is not erased. So every box looks back at the
/// tries that the lanes have held, and looks again until it has seen each on the count, and its named lane shut.
///
/// The lane's leader proposes what is missing. It may be unable to, so the other boxes take turns as well.
///
/// The same look finds the lanes that have charged a mere retry, and has them refund it.
#[derive(Default)]
pub(crate) struct Orphans {
    /// For each lane, by the tick at which they are due.
    waiting: [VecDeque<VecDeque<(AccountHash, TryId)>>; LOGS],
    ticks: usize,
}

impl Orphans {
    pub fn tick(&mut self, cx: &Context, logs: &mut Logs) {
        self.ticks += 1;
        let turn = self.ticks / ORPHAN_TICKS % cx.charter.seats.len();
        for (lane, by_tick) in self.waiting.iter_mut().enumerate() {
            let mut later = std::mem::take(&mut logs[lane].ledger.newly_held);
            let has_turn = logs[lane].consensus.leads() || turn == usize::from(cx.me.seat());
            let is_due = by_tick.len() == ORPHAN_TICKS;
            for (account, id) in by_tick.pop_front_if(|_| is_due).into_iter().flatten() {
                // A locked account takes no tally, and a closed one has forgotten those that it took.
                let home = &logs[account.home()].ledger;
                let tallies = home.tallies(account);
                let held = |lane: usize| logs[lane].ledger.held(account);
                let is_charged = |lane: usize| logs[lane].ledger.is_charged(account, id);
                if (!tallies.has(id) || tallies.not_yet_shut(held).next().is_some())
                    && home.guesses_left(account) > 0
                {
                    if has_turn && !tally(cx, logs, lane, account, id) {
                        shut(cx, logs, account);
                    }
                    later.push_back((account, id));
                } else if let Some(refund) =
                    tallies.refund_of_a_retry(account, lane, id, is_charged)
                    && logs[lane].ledger.is_refundable(account, id)
                {
                    if has_turn {
                        logs[lane]
                            .proposer
                            .commit(cx, None, Command::Refund(refund));
                    }
                    later.push_back((account, id));
                }
            }
            by_tick.push_back(later);
        }
    }

    /// Before the tables are saved. A box that starts from them replays none of these tries.
    pub fn hand_back(&mut self, logs: &mut Logs) {
        for (log, by_tick) in logs.iter_mut().zip(&mut self.waiting) {
            log.ledger.newly_held.extend(by_tick.drain(..).flatten());
        }
    }
}
