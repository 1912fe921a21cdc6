//! A reply that has not come yet.
//!
//! On a slow link a large reply is late, and not lost. Asking again would put a second copy on the links, and make
//! every other reply later still.

use crate::kernel::Seat;
use crate::policy::context::Context;
use crate::policy::tuning::{LATE_BYTES_PER_TICK, LATE_REPLY_TICKS};

pub(super) struct Awaited {
    peer: Seat,
    /// By the links' clock, in ticks.
    since: u64,
    patience: u64,
}

impl Awaited {
    /// The peer has just been asked for so many bytes.
    pub fn new(cx: &Context, peer: Seat, bytes: u64) -> Self {
        Self {
            peer,
            since: cx.shared.links.clock(),
            patience: (bytes / LATE_BYTES_PER_TICK as u64).min(LATE_REPLY_TICKS.into()),
        }
    }

    pub fn may_be_on_its_way(&self, cx: &Context) -> bool {
        let links = &cx.shared.links;
        links.may_hold_a_reply(self.peer, self.since, self.patience)
    }
}
