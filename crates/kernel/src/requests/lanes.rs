//! Which lane judges a try, and how a held try reaches its tally.
//!
//! A lane compares only with a [`Pardon`] for the try that it holds, and only `ledger/rule.rs` can make one. So
//! no choice of lane buys a guess. Two things here do bear on the promises: [`tally`] must report only what a lane
//! really holds, since home believes it, and [`settle`] must wait for every fence and tally.

use std::collections::VecDeque;
use std::time::Duration;

use crate::base::tuning::{LATE_TICKS, ORPHAN_TICKS};
use crate::base::{LOGS, RequestId};
use crate::charter::budget::Budget;
use crate::consensus::Reach;
use crate::context::Context;
use crate::keys::{AccountHash, TryId};
use crate::ledger::command::{
    Attempt, Command, Matched, Milestone, Refund, Rewrite, Successor, Tally,
};
use crate::ledger::rule::{NoPardon, Pardon, WrongTry};
use crate::replica::{Logs, Replica};

/// Sends an attempt to the quickest lane that may compare it, and returns the log to wait for.
///
/// Tries that block quicker lanes are tallied on the way. If no lane is free, or the try is already known to be
/// wrong, the wait is for a barrier behind those tallies, and then the request looks again.
///
/// A write that may go ahead brings its `successor`. Home is then the quickest, since it needs no second commit for step 1.
pub(crate) fn place(
    cx: &Context,
    logs: &mut Logs,
    request_id: RequestId,
    attempt: &Attempt,
    successor: Option<&Successor>,
) -> usize {
    let (account, home) = (attempt.account, attempt.account.home());
    let judged = is_judged(logs, attempt);
    let mut lanes = quickest_first(cx, logs, home);
    lanes.sort_by_key(|lane| successor.is_some() && *lane != home);
    for lane in lanes {
        if !judged
            && !logs[lane].ledger.is_spent(Budget::Allowance)
            && let Ok(pardon) = pardon(logs, lane, account)
        {
            let (from, mut attempt) = (attempt.version, attempt.clone());
            attempt.version = logs[home].ledger.version_in_lanes(&attempt);
            attempt.pardon = pardon;
            let command = match successor.filter(|_| lane == home).cloned() {
                Some(successor) => Command::Rewrite(Box::new(Rewrite {
                    attempt,
                    from,
                    successor,
                })),
                None => Command::Attempt(attempt),
            };
            let is_distant = logs[lane].consensus.reach(cx) >= Reach::LedElsewhere;
            let proposer = &mut logs[lane].proposer;
            proposer.totals.attempts += 1;
            proposer.totals.distant_attempts += u64::from(is_distant);
            proposer.commit(cx, Some(request_id), command);
            return lane;
        }
        if let Some(id) = logs[lane]
            .ledger
            .held(account)
            .filter(|id| !judged || *id == attempt.try_id)
        {
            tally(cx, logs, lane, account, id);
        }
    }
    logs[home].proposer.barrier(Some(request_id));
    home
}

/// The nearest lane is the quickest by a wide-area round trip, unless its leader is slow. Among equals, home comes first.
fn quickest_first(cx: &Context, logs: &mut Logs, home: usize) -> [usize; LOGS] {
    let reach = logs.each_ref().map(|lane| lane.consensus.reach(cx));
    let times: [Duration; LOGS] = std::array::from_fn(|lane| match reach[lane] {
        Reach::Lost => Duration::MAX,
        Reach::LedElsewhere => logs[lane].proposer.commit_time(cx, cx.ticks(LATE_TICKS)),
        _ => logs[lane].proposer.commit_time(cx, Duration::ZERO),
    });
    let quickest = times.into_iter().min().unwrap_or_default();
    let is_slow = |lane: usize| times[lane] - quickest > cx.tuning.tick;
    for (lane, Replica { proposer, .. }) in logs.iter_mut().enumerate() {
        // Unless something goes on measuring it, tries would find out again and again that it is slow.
        if is_slow(lane) && reach[lane] < Reach::LedElsewhere && proposer.is_idle() {
            proposer.barrier(None);
        }
    }
    let mut lanes = std::array::from_fn(|at| (home + at) % LOGS);
    lanes.sort_by_key(|&lane| (is_slow(lane), reach[lane]));
    lanes
}

/// Whether `place` would find the attempt a lane that has a leader.
pub(crate) fn can_move(cx: &Context, logs: &Logs, attempt: &Attempt) -> bool {
    let open = |lane: usize| {
        logs[lane].consensus.reach(cx) != Reach::Lost && is_free(logs, lane, attempt.account)
    };
    !is_judged(logs, attempt) && (0..LOGS).any(open)
}

/// Has each lane that charged one of a right try's `earlier` tries refund it. Nobody waits for that: a refund that is
/// lost with its box only leaves a typo charged.
pub(crate) fn refund(
    cx: &Context,
    logs: &mut Logs,
    right: &Attempt,
    matched: &Matched,
    earlier: &[TryId],
) {
    for lane in logs {
        for &id in earlier
            .iter()
            .filter(|id| lane.ledger.is_refundable(right.account, **id))
        {
            lane.proposer
                .commit(cx, None, Command::Refund(Refund::new(right, matched, id)));
        }
    }
}

/// Takes the next step of a change that is not yet settled, and returns the log to wait for.
///
/// Once a lane is fenced, only the try that it still holds can lack a tally: it needed a pardon to get past each
/// earlier one, and a pardon needs a tally.
pub(crate) fn settle(
    cx: &Context,
    logs: &mut Logs,
    request_id: RequestId,
    change: Milestone,
) -> usize {
    let (account, home) = (change.account, change.account.home());
    let mut awaited = None;
    for lane in 0..LOGS {
        if logs[lane].ledger.fence(account) < change.version {
            logs[lane].proposer.commit(cx, None, Command::Fence(change));
            awaited = awaited
                .into_iter()
                .chain([lane])
                .max_by_key(|&log| logs[log].consensus.reach(cx));
        } else if logs[lane]
            .ledger
            .held(account)
            .is_some_and(|id| tally(cx, logs, lane, account, id))
        {
            awaited.get_or_insert(home);
        }
    }
    match awaited {
        Some(log) => logs[log].proposer.barrier(Some(request_id)),
        None => logs[home]
            .proposer
            .commit(cx, Some(request_id), Command::Settle(change)),
    }
    awaited.unwrap_or(home)
}

/// Whether step 2 is done.
pub(crate) fn is_fenced(logs: &Logs, change: Milestone) -> bool {
    (logs.iter()).all(|lane| lane.ledger.fence(change.account) >= change.version)
}

/// Tells home of a fence that is ahead of it. Nearly always this box only lags, and home does nothing.
///
/// Nobody waits for that. Whatever the request goes on to propose at home comes after it.
pub(crate) fn report_fence(cx: &Context, logs: &mut Logs, account: AccountHash) {
    let fences = logs.iter().map(|lane| lane.ledger.fence(account));
    let version = fences.max().unwrap_or_default();
    let (fence, home) = (Milestone { account, version }, &mut logs[account.home()]);
    if home.ledger.lacks_cause_of(fence) {
        home.proposer.commit(cx, None, Command::Skip(fence));
    }
}

/// Whether no lane needs to compare it: it is known to be wrong, or its record is outdated.
pub(crate) fn is_judged(logs: &Logs, attempt: &Attempt) -> bool {
    let (account, try_id) = (attempt.account, attempt.try_id);
    let home = &logs[account.home()].ledger;
    let version = home.version_in_lanes(attempt);
    home.review_until_settled(attempt).is_err()
        || logs.iter().any(|lane| {
            lane.ledger.held(account) == Some(try_id) || lane.ledger.fence(account) > version
        })
}

fn is_free(logs: &Logs, lane: usize, account: AccountHash) -> bool {
    !logs[lane].ledger.is_spent(Budget::Allowance) && pardon(logs, lane, account).is_ok()
}

/// What an attempt must show in this lane. A lane that holds nothing needs no pardon.
fn pardon(logs: &Logs, lane: usize, account: AccountHash) -> Result<Option<Pardon>, NoPardon> {
    let held = logs[lane].ledger.held(account);
    held.map(|held| logs[account.home()].ledger.pardon(account, lane, held))
        .transpose()
}

/// Whether every lane in which the account has a guess left has spent its allowance.
pub(crate) fn is_out_of_allowance(logs: &Logs, account: AccountHash) -> bool {
    let spent = |lane: usize| logs[lane].ledger.is_spent(Budget::Allowance);
    let blocked = |lane: usize| pardon(logs, lane, account) == Err(NoPardon::Final);
    (0..LOGS).any(spent) && (0..LOGS).all(|lane| spent(lane) || blocked(lane))
}

/// Proposes the tally of a held try, and says whether it needed one.
fn tally(cx: &Context, logs: &mut Logs, lane: usize, account: AccountHash, id: TryId) -> bool {
    let home = &mut logs[account.home()];
    let untallied = home.ledger.pardon(account, lane, id) == Err(NoPardon::Untallied);
    if untallied {
        home.proposer.commit(
            cx,
            None,
            Command::Tally(Tally {
                account,
                wrong: WrongTry {
                    id,
                    lane: lane as u8,
                },
            }),
        );
    }
    untallied
}

/// A box may die between a lane's ruling and the tally. The guess is spent either way, but until it is tallied
/// the count does not show it, and if it was the tenth the record is not erased. So every box looks back at the
/// tries that the lanes have held, and looks again until it has seen each on the count.
///
/// The lane's leader proposes the tally. It may be unable to, so the other boxes take turns as well.
///
/// The same look finds the lanes that have charged a mere copy of a try, and has them refund it.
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
                if home.pardon(account, lane, id) == Err(NoPardon::Untallied)
                    && home.guesses_left(account) > 0
                {
                    if has_turn {
                        tally(cx, logs, lane, account, id);
                    }
                    later.push_back((account, id));
                } else if let Some(refund) = home.refund_of_a_copy(account, lane, id)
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
