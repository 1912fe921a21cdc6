//! How fast a leader sends to followers that have fallen far behind.
//!
//! All at once, they would fill its links, and cost it the followers that it still has. Shared out evenly, the
//! same bytes would hardly outrun the log, and the next fault may need one of them. So they take turns.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use super::tuning::{
    APPENDS_IN_FLIGHT, APPENDS_IN_TURN, LAG_ENTRIES, LAGGARDS_IN_TURN, STALL_TICKS,
};
use crate::kernel::Situation;
use crate::kernel::host::{Follower, Lead, Pace};
use crate::kernel::order::Incarnation;

/// For each lagging follower, how far it has got and since when.
#[derive(Default)]
pub struct Pacing(BTreeMap<Incarnation, (u64, Duration)>);

impl Pacing {
    /// A follower that is to be probed no longer `streams`.
    pub fn tick(&mut self, cx: &Situation, lead: &mut Lead) -> Vec<(Incarnation, Pace)> {
        let before = std::mem::take(&mut self.0);
        let (mut paces, mut queue) = (Vec::new(), Vec::new());
        for follower in lead.followers.iter_mut().filter(|it| !is_presumed(it)) {
            let Follower { who, matched, .. } = *follower;
            let unmoved = before.get(&who).filter(|(then, _)| *then == matched);
            let since = unmoved.map_or(cx.now, |(_, since)| *since);
            if matched + LAG_ENTRIES >= lead.committed {
                paces.push((who, Pace::Window(APPENDS_IN_FLIGHT)));
            } else if !follower.streams {
                paces.push((who, Pace::Window(1)));
            } else if cx.within(STALL_TICKS, since) {
                self.0.insert(who, (matched, since));
                queue.push(Reverse((matched, who)));
            } else {
                follower.streams = false;
                paces.push((who, Pace::Probe));
            }
        }
        queue.sort_unstable();
        for (turn, Reverse((_, who))) in queue.into_iter().enumerate() {
            let has_turn = turn < LAGGARDS_IN_TURN;
            let appends = if has_turn { APPENDS_IN_TURN } else { 1 };
            paces.push((who, Pace::Window(appends)));
        }
        paces
    }
}

/// It is streamed to, though it has yet to acknowledge anything to this leader.
pub fn is_presumed(follower: &Follower) -> bool {
    follower.streams && follower.matched == 0
}
