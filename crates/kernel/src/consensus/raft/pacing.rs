//! How a leader sends to followers that are new to it, or have missed something. The host sets the pace for the rest.

use raft::{Progress, ProgressState, SnapshotStatus};

use super::leader::Leader;
use super::node::Node;
use super::seats::Joiners;
use super::touch::Touch;
use crate::base::tuning::{GAP_TICKS, SNAPSHOT_TICKS};
use crate::consensus::context::Context;
use crate::consensus::context::host::{Follower, Lead, Pace};
use crate::consensus::frames::{Kind, RaftFrame};
use crate::governance::order::Incarnation;

impl Leader {
    pub fn take_pace(&self, cx: &mut Context, node: &mut Node, joiners: &Joiners) {
        let raft = &node.raw.raft;
        let follower = |(&id, progress): (&u64, &Progress)| {
            let who = Incarnation::of_raft_id(id);
            Follower {
                who,
                matched: progress.matched,
                streams: progress.state == ProgressState::Replicate,
                is_close: self.heard.is_close(cx, id),
                could_lead: node.memory().seats.voters.contains(&id)
                    && self.keeps_up(cx, node, who),
                last_join: joiners.last_heard(who.seat()),
            }
        };
        let lead = Lead {
            log: self.log,
            committed: raft.raft_log.committed,
            is_choked: node.is_choked(),
            is_handing_over: raft.lead_transferee.is_some(),
            followers: raft.prs().iter().map(follower).collect(),
        };
        for (who, pace) in cx.host.pace(&cx.situation, lead) {
            match (node.raw.raft.mut_prs().get_mut(who.raft_id()), pace) {
                (_, Pace::StepDown) => return node.step_down(),
                (Some(_), Pace::HandOver) => node.raw.transfer_leader(who.raft_id()),
                (Some(it), Pace::Window(appends)) => it.ins.set_cap(appends),
                (Some(it), _) if it.state != ProgressState::Replicate => {}
                (Some(it), Pace::Probe) => it.become_probe(),
                (Some(it), Pace::Resend) => it.become_replicate(),
                (None, _) => {}
            }
        }
    }

    /// Fetching a snapshot's blocks takes several round trips. If the next entries had gone by then, the follower would
    /// need another snapshot, and might never catch up.
    pub fn keep_what_follows_snapshots(&mut self, cx: &Context, node: &mut Node) {
        let (mut before, mut least) = (std::mem::take(&mut self.first_snapshots), u64::MAX);
        for (id, progress) in node.raw.raft.prs().iter() {
            let offered =
                (progress.state == ProgressState::Snapshot).then_some(progress.pending_snapshot);
            if let Some(first) = before.remove(id).or(offered)
                && progress.matched < first.max(node.widely_saved)
                && self.heard.touch(cx, *id) <= Touch::Out
            {
                self.first_snapshots.insert(*id, first);
                least = least.min(first.max(progress.matched));
            }
        }
        node.kept_after = least;
    }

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

/// Left to itself, Raft would start again from the very beginning a follower that it streams to on presumption.
fn doubt(follower: &mut Progress, next_index: u64) {
    if follower.state == ProgressState::Replicate && follower.matched == 0 {
        follower.become_probe();
        follower.next_idx = next_index;
    }
}
