//! What a node keeps while it leads, and its duties at each tick. Each duty has a file of its own.

use std::collections::BTreeMap;
use std::time::Duration;

use raft::ProgressState;

use super::inbox::Inbox;
use super::node::Node;
use super::seats::Joiners;
use super::touch::{Heard, Touch};
use crate::consensus::context::Context;
use crate::governance::amendment::InForce;
use crate::governance::operator::Notice;
use crate::governance::order::Incarnation;

/// It lasts for one term.
pub(super) struct Leader {
    pub log: usize,
    pub term: u64,
    pub inbox: Inbox,
    last_empty_entry: Duration,
    pub heard: Heard,
    /// How far each voter's store holds the ledger, by Raft id.
    pub saved: BTreeMap<u64, u64>,
    pub snapshots_sent: BTreeMap<u64, Duration>,
    /// For each follower that is catching up, the index of the first snapshot that it was offered.
    pub first_snapshots: BTreeMap<u64, u64>,
}

impl Leader {
    pub fn new(cx: &mut Context, log: usize, term: u64) -> Self {
        cx.notice(Notice::Leading { log, term });
        Self {
            log,
            term,
            inbox: Inbox::default(),
            // Raft has just begun the term with one, so no handover, however soon, stops the log's clock.
            last_empty_entry: cx.now,
            heard: Heard::new(cx),
            saved: BTreeMap::new(),
            snapshots_sent: BTreeMap::new(),
            first_snapshots: BTreeMap::new(),
        }
    }

    pub fn tick(
        &mut self,
        cx: &mut Context,
        node: &mut Node,
        joiners: &Joiners,
        in_force: Option<&InForce>,
        last_step: u32,
    ) {
        self.heard.forget_the_removed(node);
        self.count_the_saved(cx, node);
        self.keep_what_follows_snapshots(cx, node);
        self.retry_snapshots(cx, node);
        if Touch::since(cx, self.heard.presumed) != Touch::Close {
            node.doubt_the_silent();
        }
        self.heard.bear_with_silence(cx, node);
        self.take_pace(cx, node, joiners);
        if let Some(in_force) = in_force.filter(|_| node.raw.raft.lead_transferee.is_none()) {
            self.seat_newcomers(cx, node, joiners, in_force, last_step);
        }
    }

    /// As with a commit, a swap of seats takes a majority of the old voters and of the new.
    pub fn count_the_saved(&mut self, cx: &Context, node: &mut Node) {
        let seats = &node.memory().seats;
        let sides = [&seats.voters, &seats.voters_outgoing];
        self.saved.insert(cx.me.raft_id(), node.saved_index());
        (self.saved).retain(|id, _| sides.iter().any(|side| side.contains(id)));
        let of_majority = |voters: &Vec<u64>| {
            let saved = |id| self.saved.get(id).copied().unwrap_or(0);
            let mut indexes = Vec::from_iter(voters.iter().map(saved));
            indexes.sort_unstable();
            indexes.into_iter().nth_back(voters.len() / 2)
        };
        let index = sides.into_iter().filter_map(of_majority).min();
        node.widely_saved = node.widely_saved.max(index.unwrap_or(0));
    }

    /// On TPMs, empty entries are the clock that bounds a rollback. One that is due goes before any other entry.
    pub fn keep_time(&mut self, cx: &Context, node: &mut Node) {
        let is_due = cx.now >= self.last_empty_entry + cx.tuning.between_empty_entries();
        // Whenever Raft drops this proposal, it drops all others too.
        if cx.charter.tpm.is_some() && is_due && node.raw.propose(Vec::new(), Vec::new()).is_ok() {
            // Wakings that are a little late must not add up.
            let period = cx.tuning.between_empty_entries();
            self.last_empty_entry = (self.last_empty_entry + period).max(cx.now - period / 10);
        }
    }

    pub fn keeps_up(&self, cx: &Context, node: &Node, one: Incarnation) -> bool {
        let (raft, id) = (&node.raw.raft, one.raft_id());
        let close = raft.prs().get(id).is_some_and(|progress| {
            // After a snapshot Raft probes until the next entry, which in an idle log never comes.
            let slack = if progress.state == ProgressState::Replicate {
                64
            } else {
                0
            };
            progress.matched + slack >= raft.raft_log.committed
        });
        close && self.heard.is_close(cx, id)
    }
}
