//! Heads that no log has made, for a new test fleet.

use hushvault_protocol::GUESSES;
use hushvault_protocol::wire::Enroll;

use super::Ledger;
use super::command::Command;
use super::head::{Fact, Head};
use super::lanes::{LaneChange, LaneHead};
use super::stamps::Stamp;
use super::takeover::Recall;
use super::tallies::Tallied;
use crate::base::LOGS;
use crate::base::tuning::{MAX_CONVERTED_LANE_ROWS, MAX_KEPT_ROWS};
use crate::governance::budget::Budget;
use crate::governance::keys::{AccountHash, TryId};

/// An account as it is to be found on the disks, long after its last try.
pub struct Account<'a> {
    pub hash: AccountHash,
    /// Without one it is a placeholder, whose row has only a head.
    pub record: Option<&'a Enroll>,
    /// With ten it is locked. Fewer were typos, and have been refunded.
    pub wrong_tries: u8,
    /// The log that the owner's site leads.
    pub lane: u8,
    /// It has had its password changed or reset once, which leave the same head. It must have a record.
    pub changed: bool,
    pub deleted: bool,
    /// Its last try came after its partition's last fold.
    pub is_young: bool,
}

/// All of an [`Account`] that its head depends on.
#[derive(Clone, Copy)]
pub(crate) struct Past {
    wrong_tries: u8,
    lane: u8,
    changed: bool,
    deleted: bool,
}

impl Account<'_> {
    pub(crate) fn past(&self) -> Past {
        Past {
            wrong_tries: self.wrong_tries,
            lane: self.lane,
            changed: self.changed,
            deleted: self.deleted,
        }
    }
}

impl Past {
    pub fn is_closed(self) -> bool {
        self.deleted || self.wrong_tries == GUESSES
    }

    /// The tries went to the owner's lane. Each after the fifth has shut a lane, and that one last.
    pub fn head(self, hash: AccountHash) -> Head {
        let (mut head, lane) = (Head::vacant(hash, Stamp::default()), self.lane);
        head.learn(Fact::Enrolled);
        if self.changed {
            let by = TryId([GUESSES; _]);
            head.learn(Fact::Changed { by });
            head.learn(Fact::Settled);
        }
        let mut order = std::array::from_fn(|at| ((hash.home() + LOGS - 1 - at) % LOGS) as u8);
        order.sort_by_key(|other| *other == lane);
        for number in 0..self.wrong_tries {
            // Every floor is past this stamp.
            let shuts = head.next_to_shut(order).map(|it| (it, Stamp::default()));
            let id = TryId([number; _]);
            head.learn(Fact::Wrong(Tallied { id, lane, shuts }));
        }
        if self.wrong_tries == GUESSES {
            head.learn(Fact::Locked);
        }
        if self.deleted {
            head.learn(Fact::Deleted);
        }
        if self.is_closed() {
            head.learn(Fact::Closed);
        }
        head
    }
}

impl Ledger {
    /// Adds the account to the totals. Every log must be given every account, since it may be the lane of any.
    pub(crate) fn count_in(&mut self, account: &Account) {
        let (is_home, totals) = (account.hash.home() == self.log(), &mut self.standing.totals);
        if is_home {
            (account.past().head(account.hash).learnt.into_iter())
                .for_each(|fact| totals.count(fact, 0));
        }
        match account.wrong_tries {
            _ if account.lane != self.log => {}
            GUESSES => totals.spend(Budget::Allowance, GUESSES.into()),
            typos => totals.refunded += u64::from(typos),
        }
    }
}

/// Translated commands that leave a lane with as many held tries as a conversion may.
pub(crate) fn most_recalls(log: u8, rows_in_each: usize) -> Vec<Command> {
    let row = |number: usize| {
        let hash = blake3::hash(&number.to_le_bytes());
        LaneChange::Row(LaneHead {
            account: AccountHash(std::array::from_fn(|at| hash.as_bytes()[at])),
            log,
            held: Some(TryId([1; _])),
            tag: None,
            fence: 0,
            changed: u64::MAX,
        })
    };
    let rows = Vec::from_iter((0..MAX_CONVERTED_LANE_ROWS + LOGS * MAX_KEPT_ROWS).map(row));
    let recall = |rows: &[LaneChange]| Command::Recall(Recall(rows.to_vec()));
    rows.chunks(rows_in_each).map(recall).collect()
}
