//! Loads an account's head from its row, and stores what a command has made of it. Nothing here decides.

use hushvault_protocol::Version;
use hushvault_protocol::pace::QuickSites;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::Ledger;
use super::budgets::Budgets;
use super::funds::Funds;
use super::head::{Fact, Head, HeadRules};
use super::record::Record;
use super::rulings::NoRecord;
use super::stamps::Stamp;
use crate::base::encode;
use crate::base::hardware::{Position, first_term};
use crate::base::tuning::MAX_UNCLOSED;
use crate::governance::keys::{AccountHash, TryId};
use crate::store::Stored;
use crate::store::segments::{self, Heads, Key, Row};

/// A record in force, on its way to a call.
pub(crate) struct Found {
    pub version: Version,
    pub record: Record,
    pub head: TicketHead,
    pub quick_sites: QuickSites,
    pub funds: Funds,
}

/// What spares a `finish` its read. It has no bytes if some of the account's writes have rows of their own.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct TicketHead {
    /// An entry of the home log after which it was true.
    pub index: u64,
    bytes: Vec<u8>,
}

/// Whether some of the account's writes had rows of their own when it was read.
pub(crate) fn has_older_writes(stored: &Stored) -> bool {
    let bytes = stored.row.as_ref().map_or(&[][..], |it| it.row().head);
    Head::from_bytes(stored.account, Stamp::default(), bytes).is_none_or(|it| it.has_older_writes())
}

impl TicketHead {
    /// Its ticket must be of this era.
    pub fn as_if_read(
        &self,
        era: u32,
        account: AccountHash,
        write: Option<TryId>,
    ) -> Option<Stored> {
        let (term, index) = (first_term(era), self.index);
        let row = Row::new(Key::of(account), &self.bytes, segments::Record::AsBefore);
        (!self.bytes.is_empty()).then(|| Stored {
            account,
            as_of: Position { term, index },
            row: Some(row.into()),
            write: write.map(|id| (id, false)),
        })
    }
}

impl Ledger {
    /// Lays memory over an older head, and over what was known then of one write. Memory must have every change since.
    pub(super) fn overlay(
        &self,
        account: AccountHash,
        older: &[u8],
        write: Option<(TryId, bool)>,
    ) -> Option<Head> {
        let latest = self.store.head(Key::of(account));
        let mut head = Head::from_bytes(account, self.stamp(), latest.unwrap_or(older))?;
        if let Some((id, was_done)) = write.filter(|_| head.has_older_writes()) {
            let is_done = was_done || self.store.head(Key::of_write(account, id)).is_some();
            head.older_write = is_done.then_some(id);
        }
        Some(head)
    }

    /// The account's head as it is now, or `None` if it must be read again.
    pub(crate) fn head_from(&self, stored: &Stored) -> Option<Head> {
        let (account, index) = (stored.account, stored.as_of.index);
        if index > self.through() || !self.store.has_every_change_after(account, index) {
            return None;
        }
        let older = stored.row.as_ref().map_or(&[][..], |it| it.row().head);
        self.overlay(account, older, stored.write)
    }

    /// The same with no read, if it has changed lately. It knows only of its latest writes.
    pub(crate) fn recent_head(&self, account: AccountHash) -> Option<Head> {
        Head::from_bytes(account, self.stamp(), self.store.head(Key::of(account))?)
    }

    /// Whether memory could soon lack some change since that read.
    pub(crate) fn is_ageing(&self, stored: &Stored) -> bool {
        stored.as_of.index + self.window() * 3 / 4 < self.through()
    }

    /// Whether a read that was not ageing after that entry may have used up a quarter of its spare time.
    pub(crate) fn reads_have_aged_since(&self, index: u64) -> bool {
        index + self.window() / 16 <= self.through()
    }

    /// A recent entry since which the account has not changed. It is not the very latest if it need not be, since the
    /// box that takes a ticket may be a little behind this one.
    fn true_since(&self, stored: &Stored) -> u64 {
        match self.store.head(Key::of(stored.account)) {
            Some(_) => self.through(),
            None => (self.through().saturating_sub(self.window() / 2)).max(stored.as_of.index),
        }
    }

    /// The same read, as if it had been made just now.
    pub(crate) fn renewed(&self, stored: &Stored) -> Option<Stored> {
        let head = self.head_from(stored)?;
        Some(Stored {
            account: stored.account,
            as_of: Position {
                index: self.true_since(stored),
                ..self.tip.through
            },
            row: self.row_from(stored).map(Into::into),
            write: (stored.write).map(|(id, _)| (id, head.older_write.is_some())),
        })
    }

    fn row_from<'a>(&'a self, stored: &'a Stored) -> Option<Row<'a>> {
        let older = stored.row.as_ref().map(|it| it.row());
        let latest = self.store.get(Key::of(stored.account));
        older
            .into_iter()
            .chain(latest)
            .reduce(|old, new| HeadRules.mend(old, new).over(old))
    }

    /// The latest record, settled or not. `head` must have come from `stored` just now.
    pub(crate) fn found(&self, head: &Head, stored: &Stored) -> Option<Box<Found>> {
        let record = self.record(stored)?;
        let carried = (!head.has_older_writes()).then(|| TicketHead {
            index: self.true_since(stored),
            bytes: head.to_bytes().to_vec(),
        });
        Some(Box::new(Found {
            version: head.record.filter(|_| !head.is_parked())?,
            record,
            head: carried.unwrap_or_default(),
            quick_sites: QuickSites::default(),
            funds: self.funds(Some(head)),
        }))
    }

    /// It may be a parked one, which no exchange must use.
    pub(crate) fn record(&self, stored: &Stored) -> Option<Record> {
        let segments::Record::Some(record) = self.row_from(stored)?.record else {
            return None;
        };
        postcard::from_bytes(record).ok()
    }

    /// `proposed` is the record that the command brings, if it has one and that opens.
    pub(super) fn with_head<T>(
        &mut self,
        head: &mut Head,
        proposed: Option<&Record>,
        command: impl FnOnce(&mut Head, Budgets) -> T,
    ) -> T {
        let versions = head.vacant_version();
        let was_locked = head.in_force() == Err(NoRecord::Locked);
        let ruling = command(head, self.budgets());
        if head.learnt.is_empty() {
            return ruling;
        }
        (head.learnt.iter()).for_each(|fact| self.standing.totals.count(*fact, versions));
        self.tell_of(head);
        self.put_head(head, proposed);
        if !was_locked {
            self.note_if_locked(head);
        }
        ruling
    }

    pub(super) fn put_head(&mut self, head: &mut Head, proposed: Option<&Record>) {
        let (account, mut written) = (head.account, None);
        for fact in std::mem::take(&mut head.learnt) {
            match fact {
                Fact::Enrolled | Fact::Changed { .. } => {
                    written = proposed.map(|it| Zeroizing::new(encode(it)));
                }
                Fact::Displaced(id) => {
                    self.store.put(Row::new(
                        Key::of_write(account, id),
                        &[],
                        segments::Record::None,
                    ));
                }
                _ => {}
            }
        }
        let record = match (head.record, &written) {
            (None, _) => segments::Record::None,
            (Some(_), Some(written)) => segments::Record::Some(written),
            (Some(_), None) => segments::Record::AsBefore,
        };
        let bytes = head.to_bytes();
        let row = Row::new(Key::of(account), &bytes, record);
        self.store.put(row);
        self.store.note_if_successor(row, &HeadRules);
    }

    /// An account's own row, which has come in a block and from no command.
    pub(crate) fn absorbed_row(&mut self, account: AccountHash, row: Row) {
        self.store.note_if_successor(row, &HeadRules);
        let Some(head) = Head::from_bytes(account, Stamp::default(), row.head) else {
            return;
        };
        self.note_if_untold(&head);
        if row.record == segments::Record::None {
            self.note_if_locked(&head);
        }
    }

    fn note_if_locked(&mut self, head: &Head) {
        if self.newly_locked.len() < MAX_UNCLOSED {
            self.newly_locked.extend(head.closure());
        }
    }
}
