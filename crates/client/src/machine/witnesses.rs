//! Whether the vault has lost its majority, or only some sites have lost the vault.
//!
//! A site that is cut off says `no_majority` too. So that is believed once three sites say it, or once the next site has
//! had its time to speak, and no other has lately shown that it serves. A site that works on the call must not pass for a
//! silent one, so meanwhile a probe goes before a slow post that nothing would acknowledge.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::timing::TELL_AFTER;

/// What sites have said of one call.
#[derive(Default)]
pub struct Witnesses {
    without_majority: BTreeSet<usize>,
    /// By then the site that follows the last of those has replied, if it is up.
    next_due: Option<Duration>,
    last_said: Duration,
    /// When each of the others last showed that it serves.
    serving: BTreeMap<usize, Duration>,
    pub overloaded: BTreeSet<usize>,
}

impl Witnesses {
    pub fn has_no_majority(&mut self, site: usize, now: Duration, next_takes: Duration) {
        self.last_said = now;
        self.serving.remove(&site);
        if self.without_majority.insert(site) {
            self.next_due = Some(now + next_takes);
        }
    }

    pub fn serves(&mut self, site: usize, at: Duration) {
        if !self.without_majority.contains(&site) {
            self.serving.insert(site, at);
        }
    }

    /// For a passed probe or an `overload`. An acknowledgement may be older than the refusal.
    pub fn takes_back(&mut self, site: usize) {
        self.without_majority.remove(&site);
        self.next_due.take_if(|_| self.without_majority.is_empty());
    }

    /// The head of a response may be followed by `no_box`.
    pub fn fails(&mut self, site: usize) {
        self.serving.remove(&site);
    }

    pub fn without_majority(&self) -> impl Iterator<Item = usize> {
        self.without_majority.iter().copied()
    }

    /// When their word stands, unless more is heard.
    pub fn uncontested_at(&self) -> Option<Duration> {
        match self.serving.values().max() {
            Some(&at) if at >= self.last_said => None,
            // That site may since have died.
            Some(&at) => Some(self.next_due?.max(at + TELL_AFTER)),
            None => self.next_due,
        }
    }
}
