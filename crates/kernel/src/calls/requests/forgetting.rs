//! Looks back at what the lanes hold, finishes what was left undone, and has the lanes forget the rest.
//!
//! A box may die between a lane's ruling and the tally, or in the middle of a change. The guess is spent either way, but
//! until it is tallied the count does not show it, and if it was the tenth the record is not erased. So a row stays in
//! its lane until somebody has seen that home needs nothing more of it. [`finish`] decides that, and the log believes it.
//!
//! The lane's leader does this. It may be unable to, so the other boxes take turns as well.

mod relocking;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use self::relocking::Relocking;
pub(super) use self::relocking::{fence_a_lockout, may_lack_locks, relock_late};
use super::lanes::{report_fence, settle, views};
use super::tallying::{refund_a_repeat, shut, tally};
use crate::base::LOGS;
use crate::base::tuning::{
    LOOK_TICKS, MAX_KEPT_ROWS, MAX_LOOKED_AT, MAX_LOOKUPS, MIN_LOOKED_AT, ORPHAN_TICKS, RETRY_TICKS,
};
use crate::consensus::context::Context;
use crate::consensus::replica::{Logs, Replica};
use crate::governance::keys::AccountHash;
use crate::ledger::command::{Command, Forget};
use crate::ledger::head::Head;
use crate::ledger::lanes::LaneHead;
use crate::ledger::rulings::NoRecord;
use crate::store::segments::Unreadable;
use crate::store::{Step, Stored};

#[derive(Default)]
pub(crate) struct Forgetting {
    lanes: [Lane; LOGS],
    /// How many reads are under way.
    lookups: usize,
    /// It counts ticks of service.
    now: u64,
}

#[derive(Default)]
struct Lane {
    /// Where the log stood at each of the last looks, the oldest first.
    marks: VecDeque<u64>,
    /// Of the rows that last changed in this entry or before, only those in `needed` are needed.
    looked_through: u64,
    needed: BTreeMap<AccountHash, Needed>,
    /// Each with when it is to be proposed.
    earned: VecDeque<(Duration, Forget)>,
    /// The newer generation of charges, and when this box first saw it.
    generation: Option<(u64, Duration)>,
    relocking: Option<Relocking>,
}

#[derive(Default)]
struct Needed {
    next_look: u64,
    /// An orphan's head is seldom in memory.
    read: Option<Stored>,
}

impl Forgetting {
    /// Each of the reads that it returns must come back to [`Self::looked_up`].
    pub fn tick(&mut self, cx: &Context, logs: &mut Logs) -> Vec<Step> {
        self.now += 1;
        let turn = self.now / ORPHAN_TICKS % cx.charter.seats.len() as u64;
        // Floors of a new era would hide a rollback from a lane whose last old entries this box has yet to apply.
        let era = logs[0].ledger.stamp().era;
        if logs.iter().any(|log| log.ledger.stamp().era != era) {
            return Vec::new();
        }
        let mut unread = Vec::new();
        for (number, lane) in self.lanes.iter_mut().enumerate() {
            let has_turn = logs[number].consensus.leads() || turn == u64::from(cx.me.seat());
            Relocking::follow(&mut lane.relocking, logs, number);
            if let Some(relocking) = &mut lane.relocking {
                if has_turn {
                    unread.extend(relocking.go_on(cx, logs, number, self.now));
                }
                continue;
            }
            if self.now % LOOK_TICKS == number as u64 {
                if let Some(due) = lane.mark(&logs[number]).filter(|_| has_turn) {
                    unread.extend(lane.look(cx, logs, (number, due), self.now));
                }
                lane.age_charges(cx, &mut logs[number], has_turn);
            }
            lane.propose(cx, &mut logs[number]);
        }
        unread.truncate(MAX_LOOKUPS - self.lookups);
        self.lookups += unread.len();
        let shelf = logs[0].ledger.store.shelf();
        unread
            .into_iter()
            .map(|it| shelf.look_up(it, None))
            .collect()
    }

    pub fn begin_anew(&mut self) {
        self.lanes = Default::default();
    }

    /// After a read that failed, the row stays needed. Another box will deal with it.
    pub fn looked_up(&mut self, read: Result<Stored, Unreadable>) {
        self.lookups = self.lookups.saturating_sub(1);
        let Ok(stored) = read else { return };
        for lane in &mut self.lanes {
            let wanted = lane.relocking.iter_mut().map(|it| &mut it.wanted);
            let all = wanted.chain([&mut lane.needed]);
            for needed in all.filter_map(|it| it.get_mut(&stored.account)) {
                (needed.next_look, needed.read) = (0, Some(stored.clone()));
            }
        }
    }
}

impl Lane {
    /// Where the log stood `ORPHAN_TICKS` ago.
    fn mark(&mut self, log: &Replica) -> Option<u64> {
        self.marks.push_back(log.ledger.through());
        let is_old = self.marks.len() as u64 > ORPHAN_TICKS / LOOK_TICKS;
        self.marks.pop_front_if(|_| is_old)
    }

    /// Looks at the rows up to the entry `due`, and returns the accounts that must be read first.
    fn look(
        &mut self,
        cx: &Context,
        logs: &mut Logs,
        (lane, due): (usize, u64),
        now: u64,
    ) -> Vec<AccountHash> {
        let (mut unread, next_look) = (Vec::new(), now + RETRY_TICKS);
        let looked_before = self.looked_through;
        for row in self.rows_to_look_at(&logs[lane], due, now) {
            let home = &logs[row.account.home()].ledger;
            let read = self.needed.remove(&row.account).and_then(|it| it.read);
            let head = home.recent_head(row.account);
            match head.or_else(|| home.head_from(read.as_ref()?)) {
                Some(head) if finish(cx, logs, lane, &head) => continue,
                Some(_) => {}
                None => unread.push(row.account),
            }
            self.needed.insert(row.account, Needed { next_look, read });
        }
        // A row that is kept counts as new. If none had time to be read, it would be kept again and again.
        let through = match unread.is_empty() {
            true => self.looked_through,
            false => looked_before,
        };
        self.earn(cx, logs, lane, through);
        unread
    }

    fn rows_to_look_at(&mut self, log: &Replica, due: u64, now: u64) -> Vec<LaneHead> {
        let (lanes, looked) = (&log.ledger.lanes, self.looked_through);
        (self.needed).retain(|account, _| lanes.get(*account).is_some());
        let mut rows = Vec::new();
        if self.needed.len() <= MAX_KEPT_ROWS {
            rows.extend(
                lanes
                    .rows()
                    .filter(|it| looked < it.changed && it.changed <= due),
            );
            rows.sort_unstable_by_key(|it: &LaneHead| (it.changed, it.account));
            // A turn begins with seconds of rows, which all at once would hold up this thread.
            let most = match log.consensus.leads() {
                true => MAX_LOOKED_AT,
                false => (rows.len() / 8).clamp(MIN_LOOKED_AT, MAX_LOOKED_AT),
            };
            let last = rows.get(most).map_or(due, |it| it.changed);
            rows.retain(|it| it.changed <= last);
            self.looked_through = rows.last().map_or(looked, |it| it.changed);
            rows.retain(|it| !self.needed.contains_key(&it.account));
        }
        let again = self.needed.iter().filter(|(_, it)| it.next_look <= now);
        rows.extend(again.filter_map(|(account, _)| lanes.get(*account)));
        rows
    }

    fn earn(&mut self, cx: &Context, logs: &Logs, lane: usize, through: u64) {
        let ledger = &logs[lane].ledger;
        let earned = self.earned.back().map_or(0, |(_, it)| it.through);
        if through > earned.max(ledger.standing.forgotten.through)
            && self.needed.len() <= MAX_KEPT_ROWS
        {
            let keep = self.needed.keys().filter_map(|it| ledger.lanes.get(*it));
            let forget = Forget {
                through,
                floors: logs.each_ref().map(|home| home.ledger.stamp()),
                keep: keep.copied().collect(),
            };
            (self.earned).push_back((cx.now + cx.tuning.forget_after, forget));
        }
    }

    fn propose(&mut self, cx: &Context, log: &mut Replica) {
        while let Some((_, forget)) = self.earned.pop_front_if(|(due, _)| *due <= cx.now) {
            if forget.through > log.ledger.standing.forgotten.through {
                (log.proposer).commit(cx, None, Command::forget(forget));
            }
        }
    }

    /// Every box keeps the time, since any may be leader when it is up.
    fn age_charges(&mut self, cx: &Context, log: &mut Replica, has_turn: bool) {
        let (number, after) = (
            log.ledger.standing.charges.number,
            log.ledger.charges_after(),
        );
        (self.generation).take_if(|(seen, _)| *seen != number || after.is_none());
        let (_, since) = *self.generation.get_or_insert((number, cx.now));
        let is_due = cx.now - since >= cx.tuning.refund_time || log.ledger.lane_chain_is_long();
        if has_turn && is_due && after.is_some() {
            (log.proposer).commit(cx, None, Command::EndGeneration(number));
        }
    }
}

/// Proposes whatever this lane's row still waits for. If that is nothing, it says that the row may be forgotten.
fn finish(cx: &Context, logs: &mut Logs, lane: usize, head: &Head) -> bool {
    let views = views(logs, head.account);
    let mut is_finished = !refund_retries(cx, logs, lane, head);
    is_finished &= !refund_a_repeat(cx, &mut logs[lane], head);
    // It takes no tally, and whoever has seen that proposes no attempt.
    if head.in_force() == Err(NoRecord::Locked) {
        return fence_a_lockout(cx, logs, head).is_none() && is_finished;
    }
    if let Some(held) = views[lane].held {
        if tally(cx, logs, lane, head, held) {
            is_finished = false;
        } else if head.not_yet_shut(|lane| views[lane]).next().is_some() {
            shut(cx, logs, head);
            is_finished = false;
        }
    }
    if head.lacks_cause_of(views[lane].fence) {
        report_fence(cx, logs, head);
        is_finished = false;
    } else if let Err(NoRecord::Unsettled(version)) = head.in_force() {
        settle(cx, logs, None, head, version);
        is_finished = false;
    }
    is_finished
}

/// Has the lane refund each mere retry that it has charged, and says whether there was any.
fn refund_retries(cx: &Context, logs: &mut Logs, lane: usize, head: &Head) -> bool {
    let (account, mut has_any) = (head.account, false);
    for id in head.tallies.iter().map(|tally| tally.id) {
        let is_charged = |lane: usize| logs[lane].ledger.is_charged(account, id);
        if let Some(refund) = (head.tallies).refund_of_a_retry(account, lane, id, is_charged)
            && logs[lane].ledger.is_refundable(account, id)
        {
            (logs[lane].proposer).commit(cx, None, Command::Refund(refund));
            has_any = true;
        }
    }
    has_any
}
