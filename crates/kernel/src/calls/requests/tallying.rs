//! How a held try reaches its tally, and a lane that home has named is shut.
//!
//! Two things here bear on the promises, since the logs believe them. [`tally`] reports only a try that a lane has
//! really held, and where. A copy replaces only a try that was tallied before its own. The rest is for speed.

use std::cmp::Reverse;

use super::lanes::{distance, pardon, untallied_hold, views};
use crate::base::{LOGS, RequestId};
use crate::consensus::context::Context;
use crate::consensus::raft::Reach;
use crate::consensus::replica::{Logs, Replica};
use crate::governance::keys::TryId;
use crate::ledger::command::{Command, Tally};
use crate::ledger::head::Head;
use crate::ledger::rule::NoPardon;
use crate::ledger::tallies::{Guess, WrongTry};

/// Proposes the tally of a try that the lane has held, and says whether it needed one.
///
/// Every lane hears of the hold meanwhile, so that the answer need not wait for them to hear of the tally.
pub(super) fn tally(cx: &Context, logs: &mut Logs, lane: usize, head: &Head, held: Guess) -> bool {
    let (account, tallies, id) = (head.account, &head.tallies, held.id);
    if !tallies.lacks(held) {
        return false;
    }
    let order = least_needed_first(cx, logs, head, id);
    // This lane may have only a copy. The charge must stay with one that compared the try.
    let charged = (0..LOGS).filter(|lane| {
        let ledger = &logs[*lane].ledger;
        ledger.is_charged(account, id) && ledger.lane_view(account).held == Some(held)
    });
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
    let tally = match held.tag {
        None => Command::Tally(tally),
        Some(tag) => Command::TaggedTally(tally, tag),
    };
    (logs[account.home()].proposer).commit_with(cx, None, (tally, head));
    for other in (0..LOGS).filter(|other| *other != lane) {
        logs[other].proposer.barrier(None);
        if logs[other].consensus.reach(cx) == Reach::LedElsewhere {
            logs[other].proposer.hurry(cx);
        }
    }
    true
}

/// For whatever may end the lane's hold. A refund that is due goes first, since nothing else shows whose charge that is.
pub(super) fn propose_over_the_hold(
    cx: &Context,
    lane: &mut Replica,
    waiter: Option<RequestId>,
    (command, head): (Command, &Head),
) {
    refund_a_repeat(cx, lane, head);
    match command.needs_head() {
        Some(_) => lane.proposer.commit_with(cx, waiter, (command, head)),
        None => lane.proposer.commit(cx, waiter, command),
    }
}

/// Says whether it was due.
pub(super) fn refund_a_repeat(cx: &Context, lane: &mut Replica, head: &Head) -> bool {
    let refund = lane.ledger.refund_of_a_repeat(head);
    (refund.map(|it| lane.proposer.commit(cx, None, it))).is_some()
}

/// Sends a copy to the lane that this box's tally will name, so that it is shut by the time of the answer. If home
/// names another after all, the copy is pardoned like any retry.
///
/// Only the box whose attempt was held does this. Another might choose differently, and its copy be in the next one's way.
pub(super) fn copy_ahead(cx: &Context, logs: &mut Logs, head: &Head, id: TryId) {
    let (account, tallies) = (head.account, &head.tallies);
    let order = least_needed_first(cx, logs, head, id);
    if let Some(named) = head.next_to_shut(order).map(usize::from) {
        let over = logs[named].ledger.lane_view(account).held;
        if let Some((_, held)) = untallied_hold(logs, head, id)
            && over.is_none_or(|over| tallies.has(over))
        {
            let copy = Command::hold_copy(account, held, over);
            propose_over_the_hold(cx, &mut logs[named], None, (copy, head));
            // Or another box's batch would tell that lane of the hold first, and let the answer overtake the copy.
            if logs[named].consensus.reach(cx) >= Reach::LedElsewhere {
                logs[named].proposer.close_at_next_poll(cx);
            }
        }
    }
}

/// The order in which the account can best spare its lanes. Those that its tries come from are last, and the farthest first.
///
/// A phone's hedge may be tallied by a box in another site. That box sees the same history, and so spares the same lane.
///
/// A fault can send a typo or two to another lane, and that must not shut the owner's for good. Three show a move.
pub(super) fn least_needed_first(cx: &Context, logs: &Logs, head: &Head, id: TryId) -> [u8; LOGS] {
    let (account, tallies) = (head.account, &head.tallies);
    let mut needs: [_; LOGS] = std::array::from_fn(|after_home| {
        let lane = (account.home() + after_home) % LOGS;
        let has_compared = logs[lane].ledger.is_charged(account, id);
        let lacks_a_copy = logs[lane]
            .ledger
            .lane_view(account)
            .held
            .is_none_or(|it| it.id != id);
        let latest = tallies.iter().skip(tallies.iter().len().saturating_sub(4));
        let lately = latest.filter(|it| usize::from(it.lane) == lane).count();
        let is_usual = lately + usize::from(has_compared) >= 3;
        let uses = (
            is_usual,
            has_compared,
            lacks_a_copy,
            tallies.reported_by(lane),
        );
        let reach = logs[lane].consensus.reach(cx);
        let nearness = Reverse((distance(cx, reach, &logs[lane]), after_home));
        (uses, nearness, lane)
    });
    needs.sort_unstable();
    needs.map(|(.., lane)| lane as u8)
}

/// Proposes what the lane's pardon waits for, if anything.
pub(super) fn unblock(cx: &Context, logs: &mut Logs, lane: usize, head: &Head) {
    if let Some(held) = logs[lane].ledger.lane_view(head.account).held
        && !tally(cx, logs, lane, head, held)
        && pardon(logs, lane, head) == Err(NoPardon::NotYetShut)
    {
        shut(cx, logs, head);
    }
}

/// Takes the next step for each lane that home has named and that is not yet shut.
pub(super) fn shut(cx: &Context, logs: &mut Logs, head: &Head) {
    let (account, views) = (head.account, views(logs, head.account));
    for (lane, naming) in head.not_yet_shut(|lane| views[lane]) {
        let over = views[lane].held;
        // A lane that holds a later try waits only for this box to pass its floor.
        let is_needed = over.is_none_or(|over| head.tallies.is_before(over, naming));
        if !over.is_some_and(|over| tally(cx, logs, lane, head, over)) && is_needed {
            let copy = Command::hold_copy(account, naming, over);
            propose_over_the_hold(cx, &mut logs[lane], None, (copy, head));
        }
    }
}
