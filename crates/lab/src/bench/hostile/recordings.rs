//! The calls that a `replay` attack sends again and again, and its search for those that a box keeps serving.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use hushvault_edge::envelope::SealedCall;
use hushvault_edge::pass::Credentials;

use super::lines::End;

/// So many calls are being recorded at once. The other requests replay what there is.
const AT_ONCE: usize = 64;
/// The worse half is dropped once each call has been sent about this often.
const SENDS_TO_JUDGE: usize = 40;
/// The search ends at this many calls.
const FEWEST: usize = 8;

pub struct Recording {
    pub call: SealedCall,
    /// How often it was answered since the last halving.
    pub served: AtomicU32,
}

#[derive(Default)]
pub struct Recordings {
    calls: Vec<Arc<Recording>>,
    /// A pass is not bound to a call, so all of them stay in use.
    passes: Vec<Arc<Credentials>>,
    under_way: usize,
    /// Each door gets the calls in turn, so that two which displace each other in a table do so every time.
    turns: HashMap<End, usize>,
    sent: usize,
}

impl Recordings {
    /// A call to send again. `None` asks for a new one, and [`Self::add`] is then due.
    pub fn next(&mut self, wanted: u64, end: End) -> Option<(Arc<Recording>, Arc<Credentials>)> {
        let lacking = (wanted as usize).saturating_sub(self.passes.len());
        if self.calls.is_empty() || self.under_way < lacking.min(AT_ONCE) {
            self.under_way += 1;
            return None;
        }
        self.sent += usize::from(lacking == 0);
        if self.sent > SENDS_TO_JUDGE * self.calls.len() && self.calls.len() > FEWEST {
            self.keep_better_half();
        }
        let turn = self.turns.entry(end).or_default();
        *turn += 1;
        Some((
            self.calls[*turn % self.calls.len()].clone(),
            self.passes[rand::random_range(..self.passes.len())].clone(),
        ))
    }

    pub fn add(&mut self, recorded: Option<(SealedCall, Credentials)>) {
        self.under_way -= 1;
        if let Some((call, credentials)) = recorded {
            let served = 0.into();
            self.calls.push(Recording { call, served }.into());
            self.passes.push(credentials.into());
        }
    }

    fn keep_better_half(&mut self) {
        self.calls
            .sort_by_cached_key(|call| std::cmp::Reverse(call.served.swap(0, Relaxed)));
        self.calls.truncate(FEWEST.max(self.calls.len() / 2));
        self.sent = 0;
    }
}
