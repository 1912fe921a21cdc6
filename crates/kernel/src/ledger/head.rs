//! An account's *head*: all that its home log knows of it, but for the record's bytes.
//!
//! Every command at home is a pure function of one head and the log's [`Budgets`](super::budgets::Budgets). It gives a
//! ruling, and changes the head only by learning facts. [`super::rows`] loads heads and stores them.

mod bytes;

use hushvault_protocol::Version;
use serde::{Deserialize, Serialize};
use tinyvec::TinyVec;

pub(crate) use self::bytes::HeadRules;
use super::moves::Transit;
use super::stamps::Stamp;
use super::tallies::{Tag, Tallied, Tallies};
use super::untold::Untold;
use super::versions::{DELETED, Maker, Past};
use crate::governance::keys::{AccountHash, TryId};

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Head {
    pub account: AccountHash,
    pub tallies: Tallies,
    /// The version of the stored record. It is in force unless a change is unsettled, or it is parked.
    pub(super) record: Option<Version>,
    pub(super) past: Option<Past>,
    pub transit: Option<Transit>,
    /// It has been locked for some minutes, and all else of it is forgotten.
    pub is_closed: bool,
    pub(super) untold: Untold,
    /// An entry since which it has not changed. Only a name that has left or is locked is dated, and only on TPMs.
    pub dated: Option<u64>,
    // The rest is not stored.
    /// Where the home log stands.
    pub(super) now: Stamp,
    /// The write that this head was loaded for, if that has a row of its own.
    pub(super) older_write: Option<TryId>,
    pub(super) learnt: TinyVec<[Fact; 4]>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) enum Fact {
    Enrolled,
    Wrong(Tallied),
    /// Follows the tenth `Wrong`.
    Locked,
    Changed {
        by: TryId,
    },
    Erased {
        by: TryId,
        enrollment: TryId,
    },
    /// An erasure has charged so many more of the account's wrong tries to the allowance.
    Charged(u8),
    Deleted,
    /// The account's record, if it has one, stays. Lanes know it by this version from now on.
    Skipped(Version),
    #[default]
    Settled,
    /// The head has no more room for this write's id, which gets a row of its own.
    Displaced(TryId),
    Closed,
    /// Follows whatever took the record away.
    Emptied,
    Moved(Transit),
    /// A wrong try that the predecessor counted.
    Carried(Tallied),
    /// A name with no record is about to leave or arrive.
    Reserved,
    /// The parked record makes way for something else.
    Evicted,
    /// The parked record has come into force, or is gone.
    Unparked,
    /// Follows the `Wrong` of a try that has a tag.
    Tagged(Tag),
    Dated,
    /// As `Evicted`, at no deletion.
    Replaced,
    /// The record stays, though its leaving was announced.
    Withdrawn,
}

impl Head {
    /// Of a name that has never been used.
    pub fn vacant(account: AccountHash, now: Stamp) -> Self {
        Self {
            account,
            tallies: Tallies::default(),
            record: None,
            past: None,
            transit: None,
            is_closed: false,
            untold: Untold::default(),
            dated: None,
            now,
            older_write: None,
            learnt: TinyVec::new(),
        }
    }

    pub(super) fn learn(&mut self, fact: Fact) {
        self.learnt.push(fact);
        self.dated = (fact == Fact::Dated).then_some(self.now.index);
        let had_record = self.record.is_some();
        match fact {
            Fact::Enrolled => self.record = Some(self.past.as_mut().map_or(1, Past::next_version)),
            Fact::Wrong(tally) | Fact::Carried(tally) => self.tallies.0.push(tally),
            // The ten try ids outlive the record, until the account is closed. The tags make room for the tenth.
            Fact::Locked => (self.record, self.tallies.1) = Default::default(),
            Fact::Tagged(tag) => self.tallies.1[self.tallies.0.len() - 1] = Some(tag),
            Fact::Changed { by } => self.supersede(by),
            Fact::Erased { by, enrollment } => {
                self.supersede(by);
                self.note_done(enrollment);
                self.record = None;
            }
            Fact::Charged(tries) => self.past().charged += tries,
            Fact::Deleted => {
                (self.past().version, self.record) = (DELETED, None);
                self.past().unsettled = Some(Maker::Deletion);
            }
            Fact::Skipped(version) => self.past().version = version,
            Fact::Settled => {
                self.past().fenced = self.past().version;
                if let Some(Maker::Change { by, .. }) = self.past().unsettled.take() {
                    self.note_done(by);
                }
            }
            Fact::Displaced(_) => self.past().has_older_writes = true,
            Fact::Closed => {
                (self.tallies, self.record, self.past) = Default::default();
                (self.transit, self.is_closed) = (None, true);
            }
            Fact::Emptied if self.is_parked() => self.learn(Fact::Unparked),
            Fact::Emptied | Fact::Reserved | Fact::Dated => {}
            Fact::Moved(transit) => self.transit = Some(transit),
            // It takes a version, as an erasure does, so no two records share one.
            Fact::Evicted | Fact::Replaced => (_, self.record) = (self.past().next_version(), None),
            Fact::Unparked => self.transit = None,
            Fact::Withdrawn => self.transit = self.origin().map(Transit::Arrived),
        }
        if had_record && self.record.is_none() {
            self.learn(Fact::Emptied);
        }
    }

    fn supersede(&mut self, by: TryId) {
        self.record = self.record.map(|from| {
            self.past().unsettled = Some(Maker::Change { by, from });
            self.past().next_version()
        });
    }

    fn note_done(&mut self, id: TryId) {
        let [last, before] = self.past().done;
        self.past().done = [Some(id), last];
        if let Some(displaced) = before {
            self.learn(Fact::Displaced(displaced));
        }
    }

    fn past(&mut self) -> &mut Past {
        self.past.get_or_insert(Past::NONE)
    }
}
