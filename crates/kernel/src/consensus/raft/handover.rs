//! How a leader passes its log on, with as short a pause as an election allows. The host says when, and to whom.

use std::time::Duration;

use raft::eraftpb::{Message, MessageType};

use super::node::Node;
use crate::base::Seat;
use crate::base::tuning::LINGER_TICKS;
use crate::consensus::context::Context;
use crate::consensus::frames::{Kind, RaftFrame};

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

    /// Raft gives a handover one election timeout. It takes a round trip to bring the heir level, and another to hear it stand.
    pub fn give_the_heir_time(&mut self, sent: &[Message]) {
        if sent
            .iter()
            .any(|it| it.msg_type == MessageType::MsgTimeoutNow)
        {
            self.raw.raft.election_elapsed = 0;
        }
    }

    pub fn vote_for_heir_if_due(&mut self, cx: &Context) {
        let raft = &self.raw.raft;
        let done = raft.lead_transferee.is_none()
            || self.memory().applied.index == raft.raft_log.last_index();
        if let Some((frame, _)) = self
            .handover
            .request
            .take_if(|(_, at)| done || !cx.within(LINGER_TICKS, *at))
        {
            self.step(frame);
        }
    }
}
