//! A box's way out to the other sites. Its links share it fairly, as TCP connections would.

use std::collections::BTreeMap;
use std::time::Duration;

use hushvault_kernel::{MAX_FRAME, Seat, Wire};

use super::SCALE;
use crate::machine::Address;
use crate::world::{Happening, World};

/// A box drops what does not fit into a link's queue.
const QUEUE_BYTES: usize = 4 * MAX_FRAME / SCALE;

#[derive(Default)]
pub struct Uplink {
    /// Self-clocked fair queueing: each frame is filed under the bytes that its link will then have been served.
    waiting: BTreeMap<(usize, Seat), Wire>,
    served: usize,
    last_of_link: BTreeMap<Seat, usize>,
    free_at: Duration,
}

impl World {
    pub fn queue_frame(&mut self, sender: Address, to: Seat, frame: Wire) {
        let uplink = &mut self.process(sender.machine).uplink;
        let last = uplink.last_of_link.entry(to).or_default();
        let place = uplink.served.max(*last) + frame.size();
        if place - uplink.served <= QUEUE_BYTES {
            *last = place;
            uplink.waiting.insert((place, to), frame);
            if uplink.waiting.len() == 1 {
                self.transmit(sender);
            }
        }
    }

    pub fn transmit(&mut self, sender: Address) {
        let (now, speed) = (self.now(), self.plan.uplink_mb_s * 1e6 / SCALE as f64);
        while self.address(sender.machine) == Some(sender) {
            let uplink = &mut self.process(sender.machine).uplink;
            // A millisecond's worth leaves at once, which spares an event for each small frame.
            let wait = uplink.free_at.saturating_sub(now);
            if wait > Duration::from_millis(1) && !uplink.waiting.is_empty() {
                return self.agenda.after(wait, Happening::Transmit(sender));
            }
            let Some(((place, to), frame)) = uplink.waiting.pop_first() else {
                return;
            };
            let takes = wait + Duration::from_secs_f64(frame.size() as f64 / speed);
            (uplink.served, uplink.free_at) = (place, now + takes);
            self.carry(sender.machine, to, frame, takes);
        }
    }
}
