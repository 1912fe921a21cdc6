//! Boxes give each other the records that their conversions have left out: see `store/unconverted.rs`.
//!
//! A box takes one partition at a time. It lists what that lacks, asks each peer in turn, and folds in what has come.
//! None of this needs a commit.

use std::collections::BTreeSet;
use std::time::Duration;

use super::Replica;
use crate::base::Seat;
use crate::base::tuning::{RECORDS_AT_ONCE, RESEND_TICKS};
use crate::consensus::context::Context;
use crate::consensus::context::host::Effect;
use crate::consensus::frames::{Frame, LogFrame, Records};
use crate::governance::keys::AccountHash;
use crate::ledger::saving::worker::{StoreJob, Task};
use crate::store::segments::{Key, Partition, Plain, Record, Row};
use crate::store::{Cut, Merging, Recovered, Stored};

#[derive(Default)]
pub(super) struct Mending {
    search: Option<Search>,
    last: Option<Partition>,
    next_step: Duration,
    /// The peers whose questions are with the store.
    askers: BTreeSet<Seat>,
}

struct Search {
    partition: Partition,
    /// In the order of their keys. `None` until the store has listed them.
    wanted: Option<Vec<AccountHash>>,
    /// The last is being asked.
    peers: Vec<Seat>,
    asked: usize,
    recovered: Recovered,
}

impl Replica {
    /// Marks that have come in a block are merged at once, so that they show as gaps.
    pub(super) fn cut_marked_tables(&mut self) {
        for partition in self.ledger.store.marked() {
            let folds = true;
            self.ledger.cut(Cut { partition, folds });
            (self.storage.is_overdue, self.storage.is_awaited) = (true, true);
        }
    }

    /// Begins with the next partition that lacks records. These peers' holes differ from this box's.
    pub fn seek_records(&mut self, cx: &mut Context, peers: Vec<Seat>) {
        let (own, store) = (&mut self.mending, &self.ledger.store);
        if own.search.is_some() || peers.is_empty() || self.storage.is_merging {
            return;
        }
        let lacking = |partition| {
            let all = store.segments(partition).into_iter();
            Vec::from_iter(all.filter(|it| it.name().lacks_records))
        };
        let mut partitions = store.gaps().into_iter().map(|it| it.partition);
        own.last = partitions.find(|it| Some(*it) > own.last && !lacking(*it).is_empty());
        if let Some(partition) = own.last {
            cx.tell(Effect::Store(StoreJob(
                self.log,
                Task::List(lacking(partition)),
            )));
            own.search = Some(Search {
                partition,
                wanted: None,
                peers,
                asked: 0,
                recovered: Recovered::new(),
            });
        }
    }

    fn fold_in(&mut self, cx: &mut Context, fold: Merging) {
        self.storage.is_merging = true;
        self.ledger.store.purge_anew(fold.partition);
        cx.tell(Effect::Store(StoreJob(
            self.log,
            Task::Merge(fold.into(), 0.0),
        )));
    }

    pub(super) fn records_listed(&mut self, mut accounts: Vec<AccountHash>) {
        accounts.sort_by_key(|it| Key::of(*it));
        if let Some(search) = &mut self.mending.search {
            search.wanted = Some(accounts);
        }
    }

    pub(super) fn go_on_seeking(&mut self, cx: &mut Context) {
        let own = &mut self.mending;
        let Some(search) = own.search.as_mut().filter(|_| cx.now >= own.next_step) else {
            return;
        };
        let Some(wanted) = &mut search.wanted else {
            return;
        };
        if search.asked == wanted.len() {
            wanted.retain(|it| !search.recovered.contains_key(&Key::of(*it)));
            search.peers.pop();
            search.asked = 0;
        }
        if let Some(peer) = search.peers.last().filter(|_| !wanted.is_empty()) {
            let next = Vec::from_iter(wanted[search.asked..].iter().copied().take(RECORDS_AT_ONCE));
            search.asked += next.len();
            own.next_step = cx.now + cx.ticks(RESEND_TICKS);
            cx.send(
                *peer,
                &Frame::Log(self.log as u8, LogFrame::Records(Records::Wanted(next))),
            );
        } else if self.storage.may_merge()
            && let Some(done) = own.search.take()
            && let Some(merge) = self.ledger.store.refold(done.partition, done.recovered)
        {
            self.fold_in(cx, merge);
        }
    }

    pub(super) fn hear_of_records(&mut self, cx: &mut Context, from: Seat, records: Records) {
        let own = &mut self.mending;
        match records {
            Records::Wanted(accounts) if own.askers.insert(from) => {
                let accounts = accounts.into_iter().filter(|it| it.home() == self.log);
                let steps = accounts
                    .take(RECORDS_AT_ONCE)
                    .map(|it| self.ledger.store.shelf().look_up(it, None));
                cx.tell(Effect::Store(StoreJob(
                    self.log,
                    Task::Find(from, steps.collect()),
                )));
            }
            Records::Found(term, rows) if term == self.ledger.tip().through.term => {
                let Some(Search {
                    wanted: Some(wanted),
                    recovered,
                    ..
                }) = &mut own.search
                else {
                    return;
                };
                let is_wanted = |key| wanted.binary_search_by_key(&key, |it| Key::of(*it)).is_ok();
                Row::are_all(&rows, |row| {
                    recovered.extend(is_wanted(row.key).then(|| (row.key, row.into())));
                    true
                });
                own.next_step = cx.now;
            }
            Records::Wanted(_) | Records::Found(..) => {}
        }
    }

    pub(super) fn records_found(&mut self, cx: &mut Context, asker: Seat, found: &[Stored]) {
        self.mending.askers.remove(&asker);
        let mut text = Plain::default();
        let rows = found.iter().flat_map(|it| &it.row).map(|it| it.row());
        rows.filter(|it| matches!(it.record, Record::Some([_, ..])))
            .for_each(|it| text.push(&it));
        let answer = Records::Found(self.ledger.tip().through.term, text.text().to_vec().into());
        cx.send(
            asker,
            &Frame::Log(self.log as u8, LogFrame::Records(answer)),
        );
    }
}
