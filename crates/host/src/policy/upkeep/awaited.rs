//! The replies to one request that have not come yet.
//!
//! On a slow link a large reply is late, and not lost. Asking again would put a second copy on the links, and make
//! every other reply later still.

use std::collections::BTreeSet;

use crate::kernel::Seat;
use crate::policy::context::Context;
use crate::policy::tuning::{LATE_BYTES_PER_TICK, LATE_REPLY_TICKS};

#[derive(Default)]
pub(super) struct Awaited {
    peers: BTreeSet<Seat>,
    /// By the links' clock, in ticks.
    since: u64,
    patience: u64,
}

impl Awaited {
    /// Each of the `peers` has just been asked for so many bytes.
    pub fn new(cx: &Context, peers: BTreeSet<Seat>, bytes: u64) -> Self {
        Self {
            peers,
            since: cx.shared.links.clock(),
            patience: (bytes / LATE_BYTES_PER_TICK as u64).min(LATE_REPLY_TICKS.into()),
        }
    }

    pub fn came_from(&mut self, peer: Seat) {
        self.peers.remove(&peer);
    }

    pub fn may_be_on_its_way(&self, cx: &Context) -> bool {
        let links = &cx.shared.links;
        (self.peers.iter()).any(|peer| links.may_hold_a_reply(*peer, self.since, self.patience))
    }
}
