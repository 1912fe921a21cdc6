//! The one measure of whether another box is there: how long ago it was last heard.
//!
//! A follower measures its leader this way, and a leader each follower and its majority as a whole. Nothing here
//! matters for safety.

use std::collections::BTreeMap;
use std::time::Duration;

use super::node::Node;
use crate::base::tuning::{
    CLOSE_TICKS, ELECTION_TICKS, HICCUP_TICKS, INTERRUPTED_TICKS, LONGEST_TRIP_TICKS, OUT_TICKS,
};
use crate::consensus::context::Context;

/// Best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Touch {
    /// No heartbeat has been missed. Only such a leader is sent tries, and only such a follower is relied on.
    Close,
    /// It has been silent for less than an election timeout.
    Late,
    /// An election would be over by the end of this.
    Interrupted,
    /// A box that has no leader for this long is not ready, and asks to join again.
    Out,
    /// When one log has had no leader for this long, all five stop.
    Gone,
}

impl Touch {
    /// The longest silence, in ticks, that each allows.
    const SILENCES: [(Self, u32); 4] = [
        (Self::Close, CLOSE_TICKS),
        (Self::Late, ELECTION_TICKS as u32),
        (Self::Interrupted, INTERRUPTED_TICKS),
        (Self::Out, OUT_TICKS),
    ];

    pub(super) fn since(cx: &Context, heard: Duration) -> Self {
        Self::after(cx, cx.now.saturating_sub(heard))
    }

    pub(super) fn after(cx: &Context, silence: Duration) -> Self {
        let mut allowing = Self::SILENCES
            .into_iter()
            .filter(|(_, ticks)| silence <= cx.ticks(*ticks));
        allowing.next().map_or(Self::Gone, |(touch, _)| touch)
    }
}

/// When a leader last heard each follower, by Raft id.
pub(super) struct Heard {
    /// A follower that has yet to answer counts as heard then. No distant one could have answered sooner.
    pub presumed: Duration,
    last: BTreeMap<u64, Duration>,
}

impl Heard {
    pub fn new(cx: &Context) -> Self {
        Self {
            presumed: cx.now + cx.ticks(LONGEST_TRIP_TICKS),
            last: BTreeMap::new(),
        }
    }

    pub fn note(&mut self, cx: &Context, id: u64) {
        self.last.insert(id, cx.now);
    }

    pub fn forget_the_removed(&mut self, node: &Node) {
        self.last
            .retain(|id, _| node.raw.raft.prs().get(*id).is_some());
    }

    /// It has answered this leader, and lately.
    pub fn is_close(&self, cx: &Context, id: u64) -> bool {
        self.last
            .get(&id)
            .is_some_and(|at| Touch::since(cx, *at) == Touch::Close)
    }

    pub fn touch(&self, cx: &Context, id: u64) -> Touch {
        Touch::since(cx, self.at(id))
    }

    /// When a majority was last known to follow.
    pub fn majority(&self, cx: &Context, node: &Node) -> Duration {
        let times = self.voters(cx, node);
        times[(times.len() - 1) / 2].min(cx.now)
    }

    /// Has Raft count a follower as active for longer than it would. Not so for a leader that hears only a few: it
    /// is cut off, and must go soon, since those few will vote for nobody else.
    pub fn bear_with_silence(&self, cx: &Context, node: &mut Node) {
        let times = self.voters(cx, node);
        let nearly_a_majority = (times.len() / 2 - times.len() / 20).max(2);
        if Touch::since(cx, times[times.len().saturating_sub(nearly_a_majority)]) != Touch::Close {
            return;
        }
        for (id, follower) in node.raw.raft.mut_prs().iter_mut() {
            follower.recent_active |= match self.last.get(id) {
                Some(at) => cx.within(HICCUP_TICKS, *at),
                None => cx.within(CLOSE_TICKS, self.presumed),
            };
        }
    }

    fn at(&self, id: u64) -> Duration {
        self.last.get(&id).copied().unwrap_or(self.presumed)
    }

    /// When each was last heard, earliest first.
    fn voters(&self, cx: &Context, node: &Node) -> Vec<Duration> {
        let heard = |&id: &u64| {
            if id == cx.me.raft_id() {
                cx.now
            } else {
                self.at(id)
            }
        };
        let mut times: Vec<_> = node.memory().seats.voters.iter().map(heard).collect();
        times.sort_unstable();
        times
    }
}
