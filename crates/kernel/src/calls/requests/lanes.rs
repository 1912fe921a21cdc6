//! Which lane judges a try, and how a change passes the lanes.
//!
//! A lane compares only with a [`Pardon`] for the try that it holds, and only `ledger/rule.rs` can make one. So
//! no choice of lane buys a guess. Two things here do bear on the promises: [`pardon`] must tell the rule what the
//! lanes really hold, and [`settle`] must wait for every fence and tally.

use std::time::Duration;

use hushvault_protocol::Version;
use hushvault_protocol::pace::QuickSites;

use super::tallying::{propose_over_the_hold, tally, unblock};
use crate::base::tuning::LATE_TICKS;
use crate::base::{LOGS, RequestId};
use crate::consensus::context::Context;
use crate::consensus::raft::Reach;
use crate::consensus::replica::{Logs, Replica};
use crate::governance::keys::{AccountHash, TryId};
use crate::ledger::command::{Attempt, Command, Matched, Milestone, Refund, Rewrite, Successor};
use crate::ledger::head::Head;
use crate::ledger::lanes::LaneView;
use crate::ledger::rule::{NoPardon, Pardon};
use crate::ledger::tallies::Guess;

/// Sends an attempt to the quickest lane that may compare it, and returns the log to wait for.
///
/// Quicker lanes are unblocked on the way. If no lane is free, or the try is already known to be wrong, the wait is
/// for a barrier behind the tallies, and then the request looks again.
///
/// A write that may go ahead brings its `successor`. Home is then the quickest, since it needs no second commit for step 1.
pub(crate) fn place(
    cx: &Context,
    logs: &mut Logs,
    request_id: RequestId,
    (head, attempt): (&Head, &Attempt),
    successor: Option<&Successor>,
    command: fn(Attempt) -> Command,
) -> usize {
    let home = attempt.account.home();
    if is_judged(logs, head, attempt) {
        if let Some((lane, held)) = untallied_hold(logs, head, attempt.try_id) {
            tally(cx, logs, lane, head, held);
        }
        logs[home].proposer.barrier(Some(request_id));
        return home;
    }
    let reach = logs.each_ref().map(|lane| lane.consensus.reach(cx));
    let mut lanes = quickest_first(cx, logs, reach, home);
    spare_the_depleted(&mut lanes, logs, reach);
    if successor.is_some() {
        home_first_for_a_write(&mut lanes, head);
    }
    for lane in lanes {
        if has_room(&logs[lane], head)
            && let Ok(pardon) = pardon(logs, lane, head)
        {
            let (from, mut attempt) = (attempt.version, attempt.clone());
            attempt.version = head.version_in_lanes(&attempt);
            attempt.pardon = pardon;
            head.mark_repeats(&mut attempt, oldest_format(logs));
            let is_distant = logs[lane].consensus.reach(cx) >= Reach::LedElsewhere;
            let totals = &mut logs[lane].proposer.totals;
            totals.attempts += 1;
            totals.distant_attempts += u64::from(is_distant);
            let command = match successor.filter(|_| lane == home).cloned() {
                Some(successor) => Command::Rewrite(Box::new(Rewrite {
                    attempt,
                    from,
                    successor,
                })),
                None => command(attempt),
            };
            propose_over_the_hold(cx, &mut logs[lane], Some(request_id), (command, head));
            return lane;
        }
        unblock(cx, logs, lane, head);
    }
    logs[home].proposer.barrier(Some(request_id));
    home
}

/// Not from the fourth guess on. Those show which lane the owner needs, and so which is to be shut last.
pub(super) fn home_first_for_a_write(lanes: &mut [usize; LOGS], head: &Head) {
    if head.tallies.iter().len() < 3 {
        lanes.sort_by_key(|lane| *lane != head.account.home());
    }
}

/// A busy site's wrong guesses can outrun its own lane's refills, long before they outrun the fleet's. So they then draw
/// on the other lanes, and leave the rest of this one to accounts that have a guess nowhere else.
pub(super) fn spare_the_depleted(lanes: &mut [usize; LOGS], logs: &Logs, reach: [Reach; LOGS]) {
    lanes.sort_by_key(|&lane| (reach[lane] == Reach::Lost, logs[lane].ledger.is_depleted()));
}

/// The nearest lane is the quickest by a wide-area round trip, unless its leader is slow. Among equals, home comes first.
pub(super) fn quickest_first(
    cx: &Context,
    logs: &mut Logs,
    reach: [Reach; LOGS],
    home: usize,
) -> [usize; LOGS] {
    // A distant lane adds the way there and back to a commit. So it is not taken for a quicker one without a measurement.
    let near = (0..LOGS).filter(|lane| reach[*lane] < Reach::LedElsewhere);
    let near = near
        .map(|lane| logs[lane].proposer.last_commit_time())
        .min();
    let late = cx.ticks(LATE_TICKS);
    let unmeasured = late.max(2 * near.unwrap_or_default());
    let times: [Duration; LOGS] = std::array::from_fn(|lane| {
        let proposer = &logs[lane].proposer;
        match reach[lane] {
            Reach::Lost => Duration::MAX,
            Reach::LedElsewhere => {
                proposer.commit_time(cx, unmeasured.max(proposer.usual_commit_time()))
            }
            _ => proposer.commit_time(cx, Duration::ZERO),
        }
    });
    let quickest = times.into_iter().min().unwrap_or_default();
    let is_slow = |lane: usize| times[lane] - quickest > cx.tuning.tick;
    for (lane, Replica { proposer, .. }) in logs.iter_mut().enumerate() {
        // Empty batches do the measuring, or tries would find out again and again that a lane is slow.
        let is_in_doubt = match reach[lane] {
            Reach::Lost => false,
            Reach::LedElsewhere => near > Some(late) && !proposer.is_measured(cx),
            _ => is_slow(lane),
        };
        if is_in_doubt && proposer.is_idle() {
            proposer.barrier(None);
        }
    }
    let mut lanes = std::array::from_fn(|at| (home + at) % LOGS);
    let distances: [_; LOGS] = std::array::from_fn(|lane| distance(cx, reach[lane], &logs[lane]));
    lanes.sort_by_key(|&lane| (is_slow(lane), distances[lane]));
    lanes
}

/// Orders lanes by how far away they are led. Those within a tick of each other are mostly equal.
pub(super) fn distance(cx: &Context, reach: Reach, lane: &Replica) -> (Reach, u32) {
    let ticks = (lane.proposer.usual_commit_time()).div_duration_f32(cx.tuning.tick);
    (
        reach,
        if reach == Reach::LedElsewhere {
            ticks as u32
        } else {
            0
        },
    )
}

/// Where a phone should go if its own site fails.
pub(super) fn quick_sites(cx: &Context, logs: &Logs, head: &Head) -> QuickSites {
    let is_open = |lane: &usize| !head.tallies.names(*lane as u8);
    if (0..LOGS).all(|lane| is_open(&lane)) {
        return QuickSites::default();
    }
    let open = (0..LOGS).filter(is_open).map(|lane| &logs[lane].consensus);
    let led = open.filter(|lane| lane.reach(cx) != Reach::Lost);
    QuickSites::of(led.filter_map(|lane| Some(cx.site_of(lane.view().leader?)?.into())))
}

/// Whether `place` would find the attempt a lane that has a leader.
pub(crate) fn can_move(cx: &Context, logs: &Logs, head: &Head, attempt: &Attempt) -> bool {
    let open =
        |lane: usize| logs[lane].consensus.reach(cx) != Reach::Lost && is_free(logs, lane, head);
    !is_judged(logs, head, attempt) && (0..LOGS).any(open)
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
/// earlier one, and a pardon needs a tally. A lane forgets its fence only once the change is settled.
pub(crate) fn settle(
    cx: &Context,
    logs: &mut Logs,
    waiter: Option<RequestId>,
    head: &Head,
    version: Version,
) -> usize {
    let (account, home) = (head.account, head.account.home());
    let mut awaited = None;
    for lane in 0..LOGS {
        let LaneView { held, fence, .. } = logs[lane].ledger.lane_view(account);
        if fence < version {
            (logs[lane].proposer).commit(cx, None, Command::Fence(head.fence(version)));
            awaited = awaited
                .into_iter()
                .chain([lane])
                .max_by_key(|&log| logs[log].consensus.reach(cx));
        } else if held.is_some_and(|it| tally(cx, logs, lane, head, it)) {
            awaited.get_or_insert(home);
        }
    }
    let last_step = (Command::Settle(Milestone { account, version }), head);
    match awaited {
        Some(log) => logs[log].proposer.barrier(waiter),
        None => logs[home].proposer.commit_with(cx, waiter, last_step),
    }
    awaited.unwrap_or(home)
}

/// Whether step 2 is done.
pub(crate) fn is_fenced(logs: &Logs, change: Milestone) -> bool {
    (views(logs, change.account).iter()).all(|lane| lane.fence >= change.version)
}

/// Tells home of a fence that is ahead of it. Nearly always this box only lags, and home does nothing.
///
/// Nobody waits for that. Whatever the request goes on to propose at home comes after it.
pub(crate) fn report_fence(cx: &Context, logs: &mut Logs, head: &Head) {
    let account = head.account;
    let fences = views(logs, account).map(|lane| lane.fence);
    let version = fences.into_iter().max().unwrap_or_default();
    if head.lacks_cause_of(version) {
        let skip = Command::Skip(Milestone { account, version });
        (logs[account.home()].proposer).commit_with(cx, None, (skip, head));
    }
}

/// Whether no lane needs to compare it: it is known to be wrong, or its record is outdated.
pub(crate) fn is_judged(logs: &Logs, head: &Head, attempt: &Attempt) -> bool {
    let version = head.version_in_lanes(attempt);
    head.review_until_settled(attempt).is_err()
        || untallied_hold(logs, head, attempt.try_id).is_some()
        || (views(logs, head.account).iter()).any(|lane| lane.fence > version)
}

/// A lane that holds this try. If another try with its tag was tallied first, it must be judged again to hear of that.
pub(super) fn untallied_hold(logs: &Logs, head: &Head, id: TryId) -> Option<(usize, Guess)> {
    let holds = views(logs, head.account).into_iter().enumerate();
    let mut holds = holds.filter_map(|(lane, view)| Some((lane, view.held?)));
    holds.find(|(_, held)| held.id == id && head.tallies.lacks(*held))
}

pub(super) fn oldest_format(logs: &Logs) -> u16 {
    (logs.iter().map(|log| log.ledger.in_force().format)).fold(u16::MAX, u16::min)
}

pub(super) fn views(logs: &Logs, account: AccountHash) -> [LaneView; LOGS] {
    logs.each_ref().map(|lane| lane.ledger.lane_view(account))
}

fn has_room(lane: &Replica, head: &Head) -> bool {
    lane.ledger.has_allowance_for(head) && !lane.ledger.is_crowded()
}

fn is_free(logs: &Logs, lane: usize, head: &Head) -> bool {
    has_room(&logs[lane], head) && pardon(logs, lane, head).is_ok()
}

/// What an attempt must show in this lane. A lane that holds nothing needs no pardon.
pub(super) fn pardon(logs: &Logs, lane: usize, head: &Head) -> Result<Option<Pardon>, NoPardon> {
    head.pardon(lane, |lane| logs[lane].ledger.lane_view(head.account))
}

/// Whether every lane in which the account has a guess left has spent the allowance that is open to it.
pub(crate) fn is_out_of_allowance(logs: &Logs, head: &Head) -> bool {
    let spent = |lane: usize| !logs[lane].ledger.has_allowance_for(head);
    let blocked = |lane: usize| pardon(logs, lane, head) == Err(NoPardon::Final);
    (0..LOGS).any(spent) && (0..LOGS).all(|lane| spent(lane) || blocked(lane))
}
