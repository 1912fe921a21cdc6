//! Which links to other sites must wake the vault's thread, and when it may [nap](crate::nap) at all.
//!
//! A link is *urgent* while Raft's messages go on it, or hosts have more to say on it than their reports. The rest carry
//! reports, batches that a leader needs only at its beat, and notices of commits for a box that its calls keep awake.

use std::collections::BTreeMap;
use std::time::Duration;

use super::tuning::{FED_BEATS, URGENT_TICKS};
use crate::kernel::{Seat, Situation};

#[derive(Default)]
pub struct Attention {
    /// The urgent links, and when each was last used so.
    used: BTreeMap<Seat, Duration>,
    /// It rises whenever a link becomes urgent, or stops being so.
    pub revision: u64,
    /// When the journal was last given work.
    pub fed_at: Option<Duration>,
}

impl Attention {
    pub fn pay(&mut self, at: &Situation, seat: Seat) {
        self.revision += u64::from(self.used.insert(seat, at.now).is_none());
    }

    pub fn tick(&mut self, at: &Situation) {
        let idle = (self.used).extract_if(.., |_, used| !at.within(URGENT_TICKS, *used));
        self.revision += idle.count() as u64;
    }

    pub fn is_urgent(&self, seat: Seat) -> bool {
        self.used.contains_key(&seat)
    }

    /// Whether entries keep coming. A quiet fleet has nothing to gain from naps, and they would be long.
    pub fn is_fed(&self, at: &Situation) -> bool {
        (self.fed_at).is_some_and(|then| at.now < then + FED_BEATS * at.tuning.batch)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::policy::fixtures::situation;

    #[test]
    fn a_link_is_urgent_until_it_has_long_been_unused_and_each_change_is_told() {
        let (mut attention, mut at) = (Attention::default(), situation(3));
        let told = [true, true, false, false].map(|is_used| {
            if is_used {
                attention.pay(&at, 1);
            }
            at.now += at.ticks(URGENT_TICKS) * 2 / 3;
            attention.tick(&at);
            (attention.is_urgent(1), attention.revision)
        });
        assert_eq!(told, [(true, 1), (true, 1), (false, 2), (false, 2)]);
        assert!(!attention.is_urgent(2));
    }
}
