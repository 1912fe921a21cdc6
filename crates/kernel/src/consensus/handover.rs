//! How a leader passes its log on, with as short a pause as an election allows.

use std::time::Duration;

use super::leader::Leader;
use super::node::Node;
use super::seats::{Joiners, holder, home};
use crate::base::Seat;
use crate::base::tuning::{LINGER_TICKS, SETTLE_TICKS, SLOW_DISK_TICKS};
use crate::context::Context;
use crate::frames::{Kind, RaftFrame};
use crate::operator::Notice;

/// What a node knows of a handover that is under way.
#[derive(Default)]
pub(super) struct Handover {
    /// Who is being handed the log, and the term in which it stands.
    heir: Option<(Seat, u64)>,
    /// The heir's request for this leader's vote, and when it came.
    request: Option<(RaftFrame, Duration)>,
}

impl Handover {
    pub fn overhear(&mut self, frame: &RaftFrame) {
        self.heir = match &frame.kind {
            Kind::TimeoutNow => Some((frame.to.seat(), frame.term.saturating_add(1))),
            // Only an heir gives a reason for standing.
            Kind::RequestVote { context, .. } if !context.is_empty() => {
                Some((frame.from.seat(), frame.term))
            }
            _ => self.heir,
        };
    }
}

impl Leader {
    /// Passes the log to its home site, or to anyone if this box is leaving or its disk holds the log up.
    pub fn hand_over(
        &mut self,
        cx: &mut Context,
        node: &mut Node,
        joiners: &Joiners,
        succession: &[Seat],
    ) -> bool {
        let at_home = |seat| cx.charter.site_of(seat) == Some(home(&cx.charter, self.log));
        let stuck = node.is_choked()
            || node
                .unsynced_since()
                .is_some_and(|at| !cx.within(SLOW_DISK_TICKS, at));
        let content =
            cx.within(SETTLE_TICKS, self.last_handover) || (at_home(cx.me.seat()) && !stuck);
        if content && !cx.leaving {
            return false;
        }
        let settled = |seat: &Seat| {
            (stuck || cx.leaving || at_home(*seat))
                && joiners.recent(cx, *seat, SETTLE_TICKS).is_none()
        };
        let voters = succession
            .iter()
            .copied()
            .filter(settled)
            .filter_map(|seat| holder(&node.memory().seats.voters, seat));
        let mut heirs = voters.filter(|voter| self.keeps_up(cx, node, *voter));
        // When boxes restart in turn, the one that has just done so, or else the last, keeps the log longest.
        let staying = |seat| (at_home(seat), joiners.last_heard(seat), seat);
        let heir = if cx.leaving {
            heirs.max_by_key(|heir| staying(heir.seat()))
        } else {
            heirs.next()
        };
        let Some(heir) = heir else { return false };
        self.last_handover = cx.now;
        cx.notice(Notice::HandingOver {
            log: self.log,
            to: heir.seat(),
        });
        node.raw.transfer_leader(heir.raft_id());
        true
    }
}

impl Node {
    /// A handover is over sooner than a try would be judged in another site.
    pub fn leader_or_heir(&self) -> Option<Seat> {
        self.leader().or(self
            .handover
            .heir
            .filter(|(_, term)| *term == self.raw.raft.term)
            .map(|(heir, _)| heir))
    }

    /// Raft would have a leader step down as soon as its heir stands, and its last entries would then wait two more
    /// round trips. So the news of the election is held up until they have committed, as any network might hold it.
    pub fn unless_handing_over(&mut self, cx: &Context, frame: RaftFrame) -> Option<RaftFrame> {
        let raft = &self.raw.raft;
        match frame.kind {
            _ if raft.lead_transferee.is_none() || frame.term <= raft.term => Some(frame),
            Kind::RequestVote { pre: false, .. } if self.handover.request.is_none() => {
                self.handover.request = Some((frame, cx.now));
                None
            }
            Kind::AppendResponse { .. } if self.handover.request.is_some() => None,
            _ => Some(frame),
        }
    }

    pub fn vote_for_heir_if_due(&mut self, cx: &Context) {
        let log = &self.raw.raft.raft_log;
        let done = !self.leads() || self.memory().applied.index == log.last_index();
        if let Some((frame, _)) = self
            .handover
            .request
            .take_if(|(_, at)| done || !cx.within(LINGER_TICKS, *at))
        {
            self.step(frame);
        }
    }
}
