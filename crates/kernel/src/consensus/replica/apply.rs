//! Committed entries, on their way to the ledger.

use std::collections::BTreeSet;

use super::{PendingRestore, Replica, Rulings};
use crate::base::Seat;
use crate::base::tuning::{BUSY_LOG_ENTRIES, SENDER_TICKS};
use crate::consensus::context::Context;
use crate::consensus::frames::Batch;
use crate::consensus::raft::CommittedEntry;
use crate::governance::amendment::{CharterCommand, Provision};
use crate::governance::formats::LaterFormat;
use crate::governance::operator::Notice;
use crate::ledger::command::Command;

impl Replica {
    /// Whether the log has committed the ledger's last entry. Until then the ledger may be of a fork that a rollback
    /// abandoned, and would skip the guesses made since. So nothing is applied to it, and nothing answered from it.
    pub fn agrees(&self) -> bool {
        self.consensus.has_committed(self.ledger.tip().through) == Some(true)
    }

    pub fn is_usable(&self) -> bool {
        self.agrees() && self.can_take_entries()
    }

    fn can_take_entries(&self) -> bool {
        !self.storage.is_behind
            && !self.storage.is_loading
            && !self.lacks_a_key()
            && self.later_format().is_none()
    }

    /// On the way to a snapshot, it is any entry of that snapshot's history which this box has logged.
    fn next_entry(&self) -> Option<CommittedEntry> {
        let (own, next) = (self.ledger.tip().through, self.ledger.through() + 1);
        let committed = self.agrees().then(|| self.consensus.committed(next));
        committed.flatten().or_else(|| match &self.pending {
            Some(PendingRestore::Snapshot(_, tip)) if tip.includes(own) == Some(true) => {
                self.consensus.committed_in(tip, next)
            }
            _ => None,
        })
    }

    /// This release would rule otherwise than the fleet does. A ledger from a disk or a peer may be past the switch.
    pub fn later_format(&self) -> Option<LaterFormat> {
        (self.stopped_before).or(LaterFormat::unless_known(self.ledger.in_force().format))
    }

    /// The ledger will never agree.
    pub fn is_forked(&self) -> bool {
        let tip = self.ledger.tip();
        self.consensus.has_committed(tip.through) == Some(false)
            || self.pending.iter().any(|it| it.tip().forks_from(tip))
    }

    /// Applies what is newly committed. A leader returns the boxes that should hear of that at once.
    pub(super) fn apply(&mut self, cx: &mut Context, ruled: &mut Rulings) -> BTreeSet<Seat> {
        let (mut origins, leads) = (BTreeSet::new(), self.consensus.leads());
        self.ledger.follow_epoch(&cx.keys);
        if !self.can_take_entries() {
            return origins;
        }
        let mut sites = BTreeSet::new();
        while let Some(CommittedEntry {
            at,
            weight,
            is_empty,
            batches,
        }) = self.next_entry()
        {
            let Some(batches) = batches else {
                cx.notice(Notice::BadEntry(self.log));
                break;
            };
            let mut commands = batches.iter().flat_map(|batch| &batch.commands);
            self.stopped_before = commands.find_map(|it| later_format_in(it));
            if self.stopped_before.is_some() {
                break;
            }
            self.ledger.begin_entry(at);
            if is_empty && at.term == self.consensus.view().term {
                self.lasting.note(at.index, cx.tuning.empty_entry_seconds());
            }
            for Batch {
                origin,
                number,
                seen,
                stamps,
                heads,
                commands,
                ..
            } in batches
            {
                let (ledger, mut heads) = (&mut self.ledger, heads.iter());
                ledger.begin_batch(seen, stamps);
                cx.seen_elsewhere =
                    std::array::from_fn(|log| cx.seen_elsewhere[log].max(seen[log]));
                if leads {
                    origins.insert(origin.seat());
                    self.senders.insert(origin.seat(), cx.now);
                    let pardons = commands.iter().any(|command| command.earns_a_pardon());
                    sites.extend(pardons.then(|| cx.site_of(origin.seat())));
                }
                let rulings = commands
                    .into_iter()
                    .map(|command| ledger.rule_on(command, &mut heads, &cx.keys));
                if origin == cx.me {
                    ruled.extend(self.proposer.committed(cx.now, number, rulings.collect()));
                } else {
                    rulings.for_each(drop);
                }
            }
            self.ledger.end_entry();
            // A restart should find a charter command at once.
            self.storage.is_overdue |= self.ledger.has_just_enacted();
            self.storage.unflushed += weight;
            self.ledger.follow_epoch(&cx.keys);
            if self.lacks_a_key() {
                break;
            }
        }
        if !self.agrees() {
            return BTreeSet::new();
        }
        // What has gathered was asked for under the old issuers, and its batch must say so.
        if self.ledger.has_new_issuers_after(cx.seen[self.log]) {
            self.proposer.close_now(cx);
        }
        cx.seen[self.log] = self.ledger.tip().through;
        for site in sites {
            let boxes = cx.boxes().filter(|seat| cx.site_of(*seat) == site);
            origins.extend(boxes.filter(|seat| self.awaits_pardons(cx, *seat)));
        }
        origins
    }

    /// A phone's next try may come to any box of its site, which must know that its lane is free. But gateways fill one
    /// box after another, and in a busy log the idle ones learn it from the next entry.
    fn awaits_pardons(&self, cx: &Context, seat: Seat) -> bool {
        let (view, sent) = (self.consensus.view(), self.senders.get(&seat));
        view.last_index < view.committed + BUSY_LOG_ENTRIES
            || sent.is_some_and(|at| cx.within(SENDER_TICKS, *at))
    }
}

/// The commands after it in its entry would have the new format's rulings, and an entry is applied whole or not at all.
pub(super) fn later_format_in(command: &Command) -> Option<LaterFormat> {
    if let Command::Enact(command) = command
        && let CharterCommand::Amend(signed) = &**command
        && let Provision::Format { format } = signed.order.change
    {
        return LaterFormat::unless_known(format);
    }
    None
}
