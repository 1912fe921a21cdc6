//! How fast a leader sends to followers that are new to it, have missed something, or have fallen far behind.
//!
//! All at once, those that are far behind would fill its links, and cost it the followers that it still has. Shared out evenly, the
//! same bytes would hardly outrun the log, and the next fault may need one of them. So they take turns.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use raft::{Progress, ProgressState, SnapshotStatus};

use super::leader::Leader;
use super::node::Node;
use crate::base::tuning::{
    APPENDS_IN_FLIGHT, APPENDS_IN_TURN, GAP_TICKS, LAG_ENTRIES, LAGGARDS_IN_TURN, SNAPSHOT_TICKS,
    STALL_TICKS,
};
use crate::context::Context;
use crate::frames::{Kind, RaftFrame};

/// For each lagging follower, how far it has got and since when.
#[derive(Default)]
pub(super) struct Pacing(BTreeMap<u64, (u64, Duration)>);

impl Pacing {
    pub fn tick<'a>(
        &mut self,
        cx: &Context,
        committed: u64,
        followers: impl Iterator<Item = (&'a u64, &'a mut Progress)>,
    ) {
        let (before, mut queue) = (std::mem::take(&mut self.0), Vec::new());
        for (&id, follower) in followers {
            if follower.matched + LAG_ENTRIES >= committed {
                follower.ins.set_cap(APPENDS_IN_FLIGHT);
            } else if follower.state != ProgressState::Replicate {
                follower.ins.set_cap(1);
            } else {
                let unmoved = before
                    .get(&id)
                    .filter(|(matched, _)| *matched == follower.matched);
                let since = unmoved.map_or(cx.now, |(_, since)| *since);
                if cx.within(STALL_TICKS, since) {
                    self.0.insert(id, (follower.matched, since));
                    queue.push((id, follower));
                } else {
                    follower.become_probe();
                }
            }
        }
        queue.sort_unstable_by_key(|(id, follower)| Reverse((follower.matched, *id)));
        for (turn, (_, follower)) in queue.into_iter().enumerate() {
            follower.ins.set_cap(if turn < LAGGARDS_IN_TURN {
                APPENDS_IN_TURN
            } else {
                1
            });
        }
    }
}

impl Leader {
    /// Raft sends a follower nothing more until it hears what became of its snapshot.
    pub fn retry_snapshots(&mut self, cx: &Context, node: &mut Node) {
        let waiting = node
            .raw
            .raft
            .prs()
            .iter()
            .filter(|(_, progress)| progress.state == ProgressState::Snapshot);
        let sent = |id: &u64| self.snapshots_sent.get(id).copied().unwrap_or(cx.now);
        self.snapshots_sent = waiting.map(|(id, _)| (*id, sent(id))).collect();
        for (id, _) in self
            .snapshots_sent
            .extract_if(.., |_, sent| !cx.within(SNAPSHOT_TICKS, *sent))
        {
            node.raw.report_snapshot(id, SnapshotStatus::Failure);
        }
    }
}

impl Node {
    /// Raft would send a new leader's followers one entry, and wait a round trip to learn where their logs end. Nearly
    /// all end where the leader's did, so it streams at once. Raft's own check on each append still guards the log.
    pub fn presume_followers_are_level(&mut self) {
        let (me, last) = (self.raw.raft.id, self.raw.raft.raft_log.last_index());
        (self.first_own_index, self.backed) = (last, true);
        for (_, follower) in self
            .raw
            .raft
            .mut_prs()
            .iter_mut()
            .filter(|(id, at)| **id != me && at.matched == 0)
        {
            follower.become_replicate();
            follower.next_idx = last + 1;
        }
    }

    pub fn doubt_the_silent(&mut self) {
        let first = self.first_own_index;
        self.raw
            .raft
            .mut_prs()
            .iter_mut()
            .for_each(|(_, follower)| doubt(follower, first));
    }

    pub fn doubt_if_rejected(&mut self, frame: &RaftFrame) {
        if matches!(frame.kind, Kind::AppendResponse { reject: true, .. })
            && frame.term == self.raw.raft.term
            && let Some(follower) = self.raw.raft.mut_prs().get_mut(frame.from.raft_id())
        {
            doubt(follower, frame.at.index + 1);
        }
    }

    /// Whether to drop an append in silence. Raft would reject every one that follows a gap, and if the missing
    /// ones then arrive after all, the leader sends its whole backlog again for each rejection.
    pub fn repeats_a_gap(&mut self, cx: &Context, frame: &RaftFrame) -> bool {
        if !frame.leaves_a_gap(self.raw.raft.raft_log.last_index()) {
            return false;
        }
        let repeats = self
            .gap_reported
            .is_some_and(|(term, at)| term == frame.term && cx.within(GAP_TICKS, at));
        if !repeats {
            self.gap_reported = Some((frame.term, cx.now));
        }
        repeats
    }
}

/// It is streamed to, though it has yet to acknowledge anything to this leader.
pub(super) fn is_presumed(follower: &Progress) -> bool {
    follower.state == ProgressState::Replicate && follower.matched == 0
}

/// Left to itself, Raft would start a presumed follower again from the very beginning.
fn doubt(follower: &mut Progress, next_index: u64) {
    if is_presumed(follower) {
        follower.become_probe();
        follower.next_idx = next_index;
    }
}
