//! An account's *head*: all that one log knows of it, but for the record's bytes.
//!
//! Every command on an account is a pure function of its head and the log's [`Budgets`](super::budgets::Budgets). It
//! gives a ruling, and changes the head only by learning facts. [`super::tables`] loads heads and stores them.

use hushvault_protocol::{GUESSES, Version};
use tinyvec::TinyVec;

use super::Fact;
use super::tallies::Tallies;
use super::versions::{CLOSED, DELETED, Maker, Past};
use crate::keys::{AccountHash, TryId};

/// The part that every log has, as a lane.
#[derive(Debug, PartialEq)]
pub(crate) struct LaneHead {
    pub(super) account: AccountHash,
    pub(super) log: u8,
    pub(super) held: Option<TryId>,
    /// The oldest version that this lane still compares with.
    pub(super) fence: Version,
    /// The tries that it has charged to its allowance, and not refunded since. They are sorted.
    pub(super) charged: TinyVec<[[u8; 8]; GUESSES as usize]>,
    /// Since it was loaded, and at home the rest of the head's too.
    pub(super) learnt: Vec<Fact>,
}

/// Outside the account's home log, all but the lane's part is empty.
#[derive(Debug, PartialEq)]
pub(crate) struct Head {
    pub(super) lane: LaneHead,
    pub(super) tallies: Tallies,
    /// The version of the stored record. It is in force unless a change is unsettled.
    pub(super) record: Option<Version>,
    pub(super) past: Option<Past>,
}

impl LaneHead {
    pub(super) fn is_charged(&self, id: TryId) -> bool {
        self.charged.contains(&id.0)
    }

    pub(super) fn learn(&mut self, fact: Fact) {
        match fact {
            Fact::Held(_, id) => {
                self.held = Some(id);
                if let Err(at) = self.charged.binary_search(&id.0) {
                    self.charged.insert(at, id.0);
                }
            }
            Fact::HeldCopy(_, id) => self.held = Some(id),
            Fact::Refunded(_, id) => self.charged.retain(|charged| *charged != id.0),
            Fact::Fenced(_, CLOSED) => {
                (self.held, self.fence, self.charged) = (None, CLOSED, TinyVec::new());
            }
            Fact::Fenced(_, version) => self.fence = version,
            _ => {}
        }
        self.learnt.push(fact);
    }
}

impl Head {
    pub(super) fn account(&self) -> AccountHash {
        self.lane.account
    }

    pub(super) fn learn(&mut self, fact: Fact) {
        match fact {
            Fact::Wrong(_, wrong) => self.tallies.push(wrong),
            Fact::Named(_, lane) => self.tallies.rename_last(lane),
            Fact::Locked(_) => self.record = None,
            Fact::Enrolled(_) => {
                self.record = Some(self.past.as_mut().map_or(1, Past::next_version))
            }
            Fact::Changed { by, .. } => self.supersede(by),
            Fact::Erased { by, enrollment, .. } => {
                self.supersede(by);
                self.past().done.push(enrollment);
                self.record = None;
            }
            Fact::Deleted(_) => {
                (self.past().version, self.record) = (DELETED, None);
                self.past().unsettled = Some(Maker::Deletion);
            }
            Fact::Charged(_, tries) => self.past().charge(tries),
            Fact::Skipped(_, version) => self.past().version = version,
            Fact::Settled(_) => self.past().settle(),
            Fact::Fenced(_, CLOSED) => (self.tallies, self.past) = Default::default(),
            _ => {}
        }
        self.lane.learn(fact);
    }

    fn supersede(&mut self, by: TryId) {
        self.record = self.record.map(|from| {
            self.past().unsettled = Some(Maker::Change { by, from });
            self.past().next_version()
        });
    }

    fn past(&mut self) -> &mut Past {
        self.past.get_or_insert(Past::NONE)
    }
}
