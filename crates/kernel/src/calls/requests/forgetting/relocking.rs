//! Keeps a lockout, a deletion or a wrong try through a rollback of its home log.
//!
//! The lanes keep a last fence, or a try that they held, as [a tombstone](crate::ledger::tombstones). If home has lost
//! the entry at such a lane's floor, its requests wait, and the lane forgets nothing more. A box goes through the lists,
//! from the newest back to one whose floors all stand, and has home delete each account that is not locked, and tally
//! each try that it lacks. Then it raises the floors. Only that ends the wait, so the work outlasts any restart.
//!
//! An account that cannot be read must not hold up the others. The lane keeps its tombstones in memory, for the first
//! request that can read it.

use std::collections::BTreeMap;

use super::Needed;
use crate::base::LOGS;
use crate::base::tuning::{MAX_KEPT_ROWS, MAX_LOOKUPS, ORPHAN_TICKS, RETRY_TICKS};
use crate::calls::requests::lanes::views;
use crate::calls::requests::tallying::tally;
use crate::consensus::context::Context;
use crate::consensus::replica::Logs;
use crate::governance::keys::AccountHash;
use crate::ledger::DELETED;
use crate::ledger::command::{Command, Milestone, Relocked};
use crate::ledger::head::Head;
use crate::ledger::rulings::NoRecord;
use crate::ledger::tallies::Guess;
use crate::ledger::tombstones::Tombstones;

/// Proposes the last fences of an account that a try has just locked, unless a lane besides home has one. If so, it
/// returns the nearest lane to wait for. A deletion has its fences from step 2.
pub(in crate::calls::requests) fn fence_a_lockout(
    cx: &Context,
    logs: &mut Logs,
    head: &Head,
) -> Option<usize> {
    if head.in_force() != Err(NoRecord::Locked) {
        return None;
    }
    let views = views(logs, head.account);
    let keeps =
        |lane: &usize| *lane != head.account.home() && logs[*lane].ledger.keeps_tombstones();
    let lanes = Vec::from_iter((0..LOGS).filter(keeps));
    // The tenth try stays held until some box has seen such a fence.
    if views.iter().all(|it| it.held.is_none())
        || lanes.iter().any(|it| views[*it].fence >= DELETED)
    {
        return None;
    }
    for &lane in &lanes {
        (logs[lane].proposer).commit(cx, None, Command::Fence(head.fence(DELETED)));
    }
    (lanes.into_iter()).min_by_key(|lane| logs[*lane].consensus.reach(cx))
}

/// Whether some account of this home may lack a lock that a lane has kept, in this box's ledger at least.
pub(in crate::calls::requests) fn may_lack_locks(logs: &Logs, home: usize) -> bool {
    let ledger = &logs[home].ledger;
    logs.iter().any(|lane| {
        let forgotten = &lane.ledger.standing.forgotten;
        let floor = forgotten.floors[home];
        forgotten.lists > 0 && (ledger.has_lost(floor) || ledger.stamp() < floor)
    })
}

/// Proposes whatever this account lacks because it could not be read after a rollback, and says if there is any.
pub(in crate::calls::requests) fn relock_late(cx: &Context, logs: &mut Logs, head: &Head) -> bool {
    (0..LOGS).any(|lane| {
        let all = logs[lane].ledger.unread_tombstones().iter();
        let own = all.filter(|(account, _)| *account == head.account);
        let owed = own.map(|(_, id)| id.map(Guess::from));
        let owed = Vec::from_iter(owed.filter(|it| lacks(head, *it)));
        make_up_for(cx, logs, lane, head, &owed);
        !owed.is_empty()
    })
}

fn lacks(head: &Head, wrong: Option<Guess>) -> bool {
    head.lacks_cause_of(DELETED) && wrong.is_none_or(|it| !head.tallies.has(it))
}

/// One lane's.
pub(super) struct Relocking {
    /// How many lists the lane had when this began.
    lists: u64,
    /// Those below this number are yet to be wanted.
    next: u64,
    /// Lists, which are in the lane's own store, and accounts, which never are.
    pub wanted: BTreeMap<AccountHash, Needed>,
    /// What each of those accounts must show, unless it is locked. `None` is a lock.
    owed: BTreeMap<AccountHash, Vec<Option<Guess>>>,
    /// For so many ticks of its turns, nothing that is wanted could be read.
    stalled: u64,
    next_proposal: u64,
}

impl Relocking {
    /// Begins or ends it, as the logs demand.
    pub fn follow(relocking: &mut Option<Self>, logs: &Logs, lane: usize) {
        let forgotten = &logs[lane].ledger.standing.forgotten;
        let has_lost = |home: usize| logs[home].ledger.has_lost(forgotten.floors[home]);
        let lists = forgotten.lists;
        let begun = relocking.take().filter(|it| it.lists == lists);
        *relocking = (lists > 0 && (0..LOGS).any(has_lost)).then(|| {
            begun.unwrap_or(Self {
                lists,
                next: lists,
                wanted: BTreeMap::new(),
                owed: BTreeMap::new(),
                stalled: 0,
                next_proposal: 0,
            })
        });
    }

    /// Returns what must be read first.
    pub fn go_on(
        &mut self,
        cx: &Context,
        logs: &mut Logs,
        lane: usize,
        now: u64,
    ) -> Vec<AccountHash> {
        self.stalled += 1;
        while self.next > 0 && self.wanted.len() < MAX_LOOKUPS / LOGS {
            self.next -= 1;
            self.want(logs[lane].ledger.key_of_list(self.next));
        }
        let mut unread = Vec::new();
        for (account, mut needed) in std::mem::take(&mut self.wanted) {
            let (home, read) = (&logs[account.home()].ledger, needed.read.as_ref());
            let mut head = None;
            if account.home() != lane {
                head = (home.recent_head(account)).or_else(|| home.head_from(read?));
            } else if let Some(list) = home.tombstones(account, read) {
                self.take_list(logs, list);
                continue;
            }
            let mut owed = self.owed.remove(&account).unwrap_or_default();
            if let Some(head) = &head {
                self.stalled = 0;
                owed.retain(|it| lacks(head, *it));
                if owed.is_empty() {
                    continue;
                }
            }
            if needed.next_look <= now {
                needed.next_look = now + RETRY_TICKS;
                match &head {
                    Some(head) => make_up_for(cx, logs, lane, head, &owed),
                    None => unread.push(account),
                }
            }
            if !owed.is_empty() {
                self.owed.insert(account, owed);
            }
            self.wanted.insert(account, needed);
        }
        let has_every_list = self.next == 0 && self.wanted.len() == self.owed.len();
        let is_over = self.owed.is_empty() || self.stalled > ORPHAN_TICKS;
        if has_every_list && is_over && self.next_proposal <= now {
            self.next_proposal = now + RETRY_TICKS;
            let owed = self.owed.iter();
            let owed =
                owed.flat_map(|(account, all)| all.iter().map(|it| (*account, it.map(|it| it.id))));
            let relocked = Relocked {
                lists: self.lists,
                floors: logs.each_ref().map(|it| it.ledger.stamp()),
                unread: owed.collect(),
            };
            if relocked.unread.len() <= MAX_KEPT_ROWS {
                (logs[lane].proposer).commit(cx, None, Command::Relocked(relocked.into()));
            }
        }
        unread
    }

    fn take_list(&mut self, logs: &Logs, list: Tombstones) {
        let Tombstones {
            floors,
            locked,
            wrong,
            tagged,
        } = list;
        self.stalled = 0;
        let has_lost = |home: usize| logs[home].ledger.has_lost(floors[home]);
        // Floors only rise, and pass a rollback only once that is made up for.
        if !(0..LOGS).any(has_lost) {
            self.next = 0;
        }
        let locks = locked.into_iter().map(|account| (account, None));
        let untagged = wrong.into_iter().map(|(account, id)| (account, id.into()));
        let tries = (untagged.chain(tagged)).map(|(account, guess)| (account, Some(guess)));
        for (account, owed) in locks.chain(tries).filter(|it| has_lost(it.0.home())) {
            self.owed.entry(account).or_default().push(owed);
            self.want(account);
        }
    }

    fn want(&mut self, key: AccountHash) {
        self.wanted.entry(key).or_default();
    }
}

fn make_up_for(cx: &Context, logs: &mut Logs, lane: usize, head: &Head, owed: &[Option<Guess>]) {
    let (account, version) = (head.account, DELETED);
    if owed.contains(&None) {
        let skip = Command::Skip(Milestone { account, version });
        return (logs[account.home()].proposer).commit_with(cx, None, (skip, head));
    }
    for guess in owed.iter().flatten() {
        tally(cx, logs, lane, head, *guess);
    }
}
