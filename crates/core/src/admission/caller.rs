//! Ranks a call that has opened, by how much its token, its account and its very bytes have been used.

use std::time::Duration;

use hushvault_protocol::token::Fingerprint;

use super::recent::Name;
use super::{Rank, Recent, Usage};
use crate::base::tuning::{BUSY_ACCOUNT_CALLS, HOSTILE_CALLS, REPEATED_CALLS};
use crate::keys::AccountHash;

/// Who sent a call, as far as a valid token says.
#[derive(Clone, Copy)]
pub struct Caller {
    token: Name,
    account: Name,
    /// A keyed hash of the call's bytes.
    call: u64,
    finishing: bool,
}

impl Caller {
    pub(crate) fn new(
        token: Fingerprint,
        account: AccountHash,
        call: u64,
        finishing: bool,
    ) -> Self {
        let name = |bytes: &[u8]| std::array::from_fn(|at| bytes[at]);
        Self {
            token: name(&token.0),
            account: name(&account.0),
            call,
            finishing,
        }
    }

    /// Notes the call, and adds what the other boxes should hear of it to `news`.
    ///
    /// An `open` with nothing against it has no rank: it has passed a gate already, and has cost the most.
    pub fn arrive(&self, now: Duration, recent: &Recent, news: &mut Vec<Usage>) -> Option<Rank> {
        let call = self.call as u8;
        let mut note = |usage| news.extend(recent.note(now, usage).then_some(usage));
        note(Usage::Token {
            name: self.token,
            call,
        });
        if self.finishing {
            note(Usage::Account {
                name: self.account,
                call,
            });
        }
        // A repeat sinks only itself, or a gateway could replay one call until its owner's token looked hostile.
        let (repeats, calls) = (recent.repeat(self.call), recent.calls(now, self.token));
        if repeats > 1 || calls >= HOSTILE_CALLS {
            Some(Rank::Hostile)
        } else if repeats > 0 || calls >= REPEATED_CALLS {
            Some(Rank::Repeated)
        } else if !self.finishing {
            None
        } else if recent.calls(now, self.account) >= BUSY_ACCOUNT_CALLS {
            // The owner of a flooded account has a fresh token, and so comes before those who flood it.
            Some(Rank::BusyAccount)
        } else {
            Some(Rank::Finishing)
        }
    }

    /// Whether a gateway should hold this against the caller's pass. A repeat is no reason: anyone can send one.
    pub fn has_hostile_token(&self, now: Duration, recent: &Recent) -> bool {
        recent.calls(now, self.token) >= HOSTILE_CALLS
    }

    /// The box refused the call or gave it up. That is the fleet's failing, so the retry is no repeat.
    pub fn unserved(&self, recent: &Recent) {
        recent.unrepeat(self.call);
    }
}

#[cfg(test)]
mod tests {
    use super::Rank::{BusyAccount, Finishing, Hostile, Repeated};
    use super::*;

    fn caller(token: u8, call: u8, finishing: bool) -> Caller {
        let call = u64::from_le_bytes([call, token, 0, 0, 0, 0, 1, 1]);
        Caller {
            token: [token, 0, 0, 1, 1],
            account: [7, 1, 0, 1, 1],
            call,
            finishing,
        }
    }

    fn arrive(recent: &Recent, caller: Caller) -> Option<Rank> {
        caller.arrive(Duration::from_secs(1), recent, &mut Vec::new())
    }

    #[test]
    fn a_token_sinks_with_use_and_the_accounts_owner_stays_above_it() {
        let recent = Recent::default();
        let ranks: Vec<_> = (0..13)
            .filter_map(|call| arrive(&recent, caller(1, call, true)))
            .collect();
        assert_eq!(
            ranks[2..7],
            [Finishing, BusyAccount, BusyAccount, BusyAccount, Repeated]
        );
        assert_eq!(ranks[11..], [Repeated, Hostile]);
        assert_eq!(arrive(&recent, caller(2, 20, false)), None);
        assert_eq!(arrive(&recent, caller(2, 21, true)), Some(BusyAccount));
    }

    #[test]
    fn saved_up_tickets_sink_their_token_and_not_the_owner() {
        let recent = Recent::default();
        (0..13).for_each(|call| _ = arrive(&recent, caller(1, call, false)));
        assert_eq!(arrive(&recent, caller(1, 20, true)), Some(Hostile));
        assert_eq!(arrive(&recent, caller(2, 21, true)), Some(Finishing));
    }

    #[test]
    fn a_replayed_call_sinks_itself_and_not_its_token() {
        let recent = Recent::default();
        let ranks: Vec<_> = (0..1000)
            .filter_map(|_| arrive(&recent, caller(1, 0, true)))
            .collect();
        assert_eq!(ranks[..3], [Finishing, Repeated, Hostile]);
        assert_eq!(ranks[999], Hostile);
        assert_eq!(arrive(&recent, caller(1, 1, true)), Some(Finishing));
    }

    #[test]
    fn a_caller_who_is_refused_again_and_again_loses_no_rank() {
        let (recent, honest) = (Recent::default(), caller(1, 0, true));
        for _ in 0..1000 {
            assert_eq!(arrive(&recent, honest), Some(Finishing));
            honest.unserved(&recent);
        }
    }

    #[test]
    fn every_box_hears_of_a_call_once() {
        let (here, there, mut news) = (Recent::default(), Recent::default(), Vec::new());
        for call in (0..13).chain(0..13) {
            caller(1, call, false).arrive(Duration::ZERO, &here, &mut news);
        }
        assert_eq!(news.len(), 13);
        there.note_all(Duration::ZERO, &news);
        assert_eq!(arrive(&there, caller(1, 20, false)), Some(Hostile));
    }
}
