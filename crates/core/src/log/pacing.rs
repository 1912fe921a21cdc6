//! How fast a leader sends to followers that have fallen far behind.
//!
//! All at once they would fill its links, and cost it the followers that it still has. Shared out evenly, the
//! same bytes would hardly outrun the log, and the next fault may need one of them. So they take turns.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use raft::{Progress, ProgressState};

use crate::context::Context;

/// How many appends may be on their way to a follower that keeps up, and to one whose turn it is.
pub(super) const IN_FLIGHT: usize = 512;
const IN_FLIGHT_IN_TURN: usize = 24;
const TURNS: usize = 3;
/// Behind the commit, so that a majority never lags.
const LAG_ENTRIES: u64 = 256;
/// What a lagging follower has not acknowledged by now is lost. Raft would write off one append with each
/// heartbeat, and send nothing until they had fallen below the new bound: 25 s for a follower that was cut off.
const STALL_TICKS: u32 = 25;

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
                follower.ins.set_cap(IN_FLIGHT);
            } else if follower.state != ProgressState::Replicate {
                follower.ins.set_cap(1);
            } else {
                let unmoved = before.get(&id).filter(|(matched, _)| *matched == follower.matched);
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
            follower.ins.set_cap(if turn < TURNS { IN_FLIGHT_IN_TURN } else { 1 });
        }
    }
}
