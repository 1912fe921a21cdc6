//! What a log keeps as a lane: for each account that has just had a wrong try or a change, its hold and its fence.
//!
//! Those matter only until the account's home log shows the tally, or the change settled. So after a few seconds a
//! lane *forgets* them, which is a pardon in bulk. In exchange it has a *floor* in each home log, and voids the
//! commands of a box that had not read so far. `calls/requests/forgetting.rs` earns that pardon.
//! Of an account that is locked or deleted it keeps [a tombstone](super::tombstones).

use hashbrown::HashTable;
use hushvault_protocol::Version;
use serde::{Deserialize, Serialize};

use super::budgets::Budgets;
use super::charges::Charges;
use super::command::{Attempt, Fence, Forget};
use super::feed::Happening;
use super::rulings::Ruling;
use super::stamps::{Stamp, Stamps};
use super::tallies::{Guess, Tag};
use super::{Committed, Ledger};
use crate::base::hardware::Position;
use crate::base::tuning::MAX_LANE_ROWS;
use crate::governance::budget::Budget;
use crate::governance::keys::{AccountHash, Keys, TryId};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct LaneHead {
    pub account: AccountHash,
    pub(super) log: u8,
    pub held: Option<TryId>,
    /// That try's. Whatever stores or sends a row with a tag has a variant for that.
    #[serde(skip)]
    pub tag: Option<Tag>,
    /// The oldest version that this lane still compares with.
    pub fence: Version,
    /// The index of the entry that last changed it, or that kept it from being forgotten.
    pub changed: u64,
}

impl LaneHead {
    pub(super) fn empty(account: AccountHash, log: u8) -> Self {
        Self {
            account,
            log,
            held: None,
            tag: None,
            fence: 0,
            changed: 0,
        }
    }

    pub fn guess(&self) -> Option<Guess> {
        self.held.map(|id| Guess { id, tag: self.tag })
    }

    pub(super) fn hold(&mut self, Guess { id, tag }: Guess) {
        (self.held, self.tag) = (Some(id), tag);
    }

    fn to_change(self) -> LaneChange {
        (self.tag).map_or(LaneChange::Row(self), |tag| LaneChange::Tagged(self, tag))
    }
}

/// What one lane tells a box about one account.
#[derive(Clone, Copy, Default)]
pub(crate) struct LaneView {
    pub held: Option<Guess>,
    pub fence: Version,
    /// In the account's home log. Whatever this lane has forgotten, home had dealt with by then.
    pub floor: Stamp,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[serde(from = "StoredForgotten", into = "StoredForgotten")]
pub(crate) struct Forgotten {
    /// No row is left that last changed in this entry or before.
    pub through: u64,
    pub floors: Stamps,
    /// The entry before the one that last gave an empty lane a row, and the last entry that changed or kept one.
    rows_between: (u64, u64),
    /// How many lists of tombstones the lane has written.
    pub lists: u64,
}

/// Format 5 has no field for `lists`. So that goes above `through` in one number, whose bytes are the same while it is 0.
type StoredForgotten = (u128, Stamps, (u64, u64));

impl From<Forgotten> for StoredForgotten {
    fn from(it: Forgotten) -> Self {
        let both = u128::from(it.lists) << u64::BITS | u128::from(it.through);
        (both, it.floors, it.rows_between)
    }
}

impl From<StoredForgotten> for Forgotten {
    fn from((both, floors, rows_between): StoredForgotten) -> Self {
        Self {
            through: both as u64,
            floors,
            rows_between,
            lists: (both >> u64::BITS) as u64,
        }
    }
}

impl Forgotten {
    pub(super) fn raise_floors(&mut self, to: Stamps) {
        for (floor, new) in self.floors.iter_mut().zip(to) {
            *floor = new.max(*floor);
        }
    }

    /// An entry before the last change of every row, if there is any row.
    fn rows_after(&self) -> Option<u64> {
        let (after, last) = self.rows_between;
        (last > self.through).then_some(after.max(self.through))
    }
}

/// Each gives a value outright, so they can be replayed from any point that [`Ledger::lanes_need_chain_after`] allows.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum LaneChange {
    Row(LaneHead),
    ForgotThrough(u64),
    /// All that the lane still has comes next.
    Restated,
    Charge {
        generation: u64,
        key: u64,
        stands: bool,
    },
    /// From format 6 on, the feed's events travel here too. Those of one entry follow its position.
    Entry(Position),
    Event(Happening),
    Tagged(LaneHead, Tag),
}

#[derive(Default)]
pub(crate) struct Lanes {
    rows: HashTable<LaneHead>,
    pub(super) charges: Charges,
    changes: Vec<LaneChange>,
}

impl Lanes {
    pub fn get(&self, account: AccountHash) -> Option<&LaneHead> {
        self.rows.find(account.spread(), |it| it.account == account)
    }

    /// In an order that differs from box to box.
    pub fn rows(&self) -> impl Iterator<Item = &LaneHead> {
        self.rows.iter()
    }

    /// Those that commands have made since the last call.
    pub fn take_changes(&mut self) -> impl Iterator<Item = LaneChange> {
        self.changes.drain(..)
    }

    /// Changes that make this very lane out of any other.
    pub fn restate(&self) -> Vec<LaneChange> {
        // In order, since blocks of one name must have the same bytes on every box.
        let mut rows = Vec::from_iter(self.rows().copied());
        rows.sort_unstable_by_key(|it| it.account);
        let all = (rows.into_iter().map(LaneHead::to_change)).chain(self.charges.restate());
        [LaneChange::Restated].into_iter().chain(all).collect()
    }

    pub fn learn(&mut self, change: &LaneChange) {
        let hash = |it: &LaneHead| it.account.spread();
        match *change {
            LaneChange::Row(row) => {
                let theirs = |it: &LaneHead| it.account == row.account;
                self.rows.entry(hash(&row), theirs, hash).insert(row);
            }
            LaneChange::Tagged(mut row, tag) => {
                row.tag = Some(tag);
                self.learn(&LaneChange::Row(row));
            }
            LaneChange::ForgotThrough(index) => {
                self.rows.retain(|it| it.changed > index);
                // After a flood, the table should fit the processor's cache again.
                if self.rows.capacity() > 16 * self.rows.len() {
                    self.rows.shrink_to(4 * self.rows.len(), hash);
                }
            }
            LaneChange::Entry(_) | LaneChange::Event(_) => {}
            LaneChange::Restated => (self.rows, self.charges) = Default::default(),
            LaneChange::Charge {
                generation,
                key,
                stands,
            } => self.charges.set(generation, key, stands),
        }
    }

    pub(super) fn change(&mut self, change: LaneChange) {
        self.learn(&change);
        self.changes.push(change);
    }
}

impl Ledger {
    pub(crate) fn lane_view(&self, account: AccountHash) -> LaneView {
        let row = self.lane_head(account);
        let (held, fence) = (row.guess(), row.fence);
        let floor = self.standing.forgotten.floors[account.home()];
        LaneView { held, fence, floor }
    }

    pub(super) fn lane_head(&self, account: AccountHash) -> LaneHead {
        let row = self.lanes.get(account).copied();
        row.unwrap_or(LaneHead::empty(account, self.log))
    }

    /// It takes no attempts until it has forgotten some rows. The room that is left is for fences and copies, without
    /// which some rows could never go.
    pub(crate) fn is_crowded(&self) -> bool {
        self.lanes.rows.len() >= MAX_LANE_ROWS / 2
    }

    /// `None` if the command is void. Its box may then have missed a tally or a change that this lane has forgotten.
    pub(super) fn with_lane_head<T>(
        &mut self,
        account: AccountHash,
        command: impl FnOnce(&mut LaneHead, Budgets) -> T,
    ) -> Option<T> {
        let (home, before) = (account.home(), self.lane_head(account));
        let is_stale = self.batch.stamps[home] < self.standing.forgotten.floors[home];
        let has_room = self.has_room_for(&before);
        if is_stale || !has_room {
            return None;
        }
        let mut head = before;
        let ruling = command(&mut head, self.budgets());
        if head != before {
            self.put_lane_head(head);
        }
        Some(ruling)
    }

    /// Whoever looks through this lane will come to the account again.
    pub(super) fn renew_lane_head(&mut self, account: AccountHash) {
        let head = self.lane_head(account);
        if self.has_room_for(&head) {
            self.put_lane_head(head);
        }
    }

    fn has_room_for(&self, head: &LaneHead) -> bool {
        self.lanes.rows.len() < MAX_LANE_ROWS || head.changed != 0
    }

    pub(super) fn put_lane_head(&mut self, head: LaneHead) {
        let (changed, forgotten) = (self.through(), &mut self.standing.forgotten);
        forgotten.rows_between = (forgotten.rows_after().unwrap_or(changed - 1), changed);
        (self.lanes).change(LaneHead { changed, ..head }.to_change());
    }

    pub(super) fn attempt(&mut self, attempt: Committed<Attempt>, keys: &Keys) -> Option<Ruling> {
        if self.is_crowded() {
            return Some(Ruling::Declined);
        }
        let account = attempt.account;
        let (ruling, newly_held) = self.with_lane_head(account, |lane, budgets| {
            let before = lane.guess();
            (
                lane.judge(budgets, attempt, keys),
                lane.held.filter(|_| lane.guess() != before),
            )
        })?;
        if let Some(id) = newly_held {
            self.standing.totals.spend(Budget::Allowance, 1);
            self.charge(account, id);
        }
        Some(ruling)
    }

    /// Step 2 of a change.
    pub(super) fn raise_fence(&mut self, fence: Committed<Fence>) -> Option<()> {
        let writes = self.with_lane_head(fence.change.account, |lane, _| {
            let writes = lane.writes_elsewhere(&fence);
            lane.fence = lane.fence.max(fence.change.version);
            writes
        })?;
        self.standing.totals.extra_writes_elsewhere += u64::from(writes);
        Some(())
    }

    /// Each speaks for all rows up to its index, so any may be lost, and one that comes late is not needed.
    pub(super) fn forget(&mut self, forget: Committed<Forget>) {
        let (now, forgotten) = (self.through(), &mut self.standing.forgotten);
        if forget.through <= forgotten.through || forget.through >= now {
            return;
        }
        forgotten.through = forget.through;
        forgotten.raise_floors(forget.floors);
        self.write_tombstones(&forget);
        self.lanes.change(LaneChange::ForgotThrough(forget.through));
        for kept in &forget.keep {
            if self.lanes.get(kept.account).is_none() {
                self.put_lane_head(*kept);
            }
        }
        self.forget_the_told();
    }

    /// A box that replays the changes of all later entries has this very lane. It goes by [`super::Standing`] alone.
    pub(crate) fn lanes_need_chain_after(&self) -> u64 {
        if self.awaits_takeover() {
            return 0;
        }
        let rows = self.standing.forgotten.rows_after();
        (rows.into_iter().chain(self.charges_after())).fold(u64::MAX, u64::min)
    }
}
