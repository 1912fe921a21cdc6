//! What an app may choose.

use std::time::Duration;

use crate::{FleetFile, Strength, Stretching};

#[derive(Clone, Debug)]
pub struct Options {
    /// The site nearest to the phone. Without it the client uses the fleet file's `nearest`, or asks every site.
    // It spares a new phone the search for its site, a gain that was not measured. It is off because the library cannot
    // know where the phone is. Set it if the app does. See journal/client-timers.md.
    pub site: Option<usize>,
    /// How long a call keeps trying, counted from the end of stretching.
    pub deadline: Duration,
    /// What a new password must have. No existing password is ever refused.
    pub least_strength: Strength,
    /// The most memory and passes at which the app will stretch for a record, so that none can exhaust the phone.
    /// The fleet file's cost always passes, and none below the founders' ever does.
    pub most_cost: Stretching,
    /// Send no datagrams.
    // It gains only that no UDP leaves, which was not measured. It is off because it is slower: on a link of 70 ms a
    // cold try's p99 was 482 ms in place of 270, in one run. Set it if all traffic must go through the app's own stack,
    // or to test HTTPS. A network that blocks datagrams needs no setting. See journal/client-timers.md.
    pub https_only: bool,
    /// How often each datagram of a call is sent at first, from 1 to 4.
    pub copies: u8,
    /// Have this box alone take the calls. This is for tests and probers.
    // It shows what one box answers, and there is no gain to measure. It is off because no other box can then step in.
    // Never set it in an app. It has no journal entry: see `box` in docs/interface.md.
    pub only_box: Option<u8>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            site: None,
            deadline: Duration::from_secs(10),
            least_strength: Strength::default(),
            most_cost: Stretching::MOST,
            https_only: false,
            copies: 2,
            only_box: None,
        }
    }
}

impl Options {
    pub(crate) fn accepts(&self, cost: Stretching, file: &FleetFile) -> bool {
        cost == file.stretching
            || cost.validate().is_ok() && cost.lies_within(file.least_stretching, self.most_cost)
    }
}
