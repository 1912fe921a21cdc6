//! What a box thinks of one link. Anyone may connect and call itself a gateway, so a link earns its place.

use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::Relaxed;

use hushvault_protocol::envelope::Envelope;

use super::Rank;
use crate::policy::tuning::{MOST_CREDIT_CALLS, PROVEN_CALLS};

#[derive(Default)]
pub struct Standing {
    credit: AtomicI32,
}

impl Standing {
    pub fn is_proven(&self) -> bool {
        self.credit.load(Relaxed) >= PROVEN_CALLS
    }

    /// The rank of a call that has cost nothing yet. Junk in the shape of a `finish` must not outrank a gateway's opens.
    ///
    /// `suspect` is the gateway's word. It sinks only this delivery, so a false gateway can brand no token.
    pub fn rank(&self, envelope: &Envelope, suspect: bool, is_designated: bool) -> Rank {
        match envelope {
            _ if suspect => Rank::Hostile,
            Envelope::Finish(_) if !self.is_proven() => Rank::StrangersFinish,
            Envelope::Open(_) if !self.is_proven() => Rank::Stranger,
            _ if !is_designated => Rank::Common,
            Envelope::Finish(_) => Rank::Finishing,
            Envelope::Open(_) => Rank::Opening,
        }
    }

    /// The rank of a call that has opened. A stranger's good call has its caller's, so that a gateway serves its people
    /// while it earns its place.
    pub fn rank_of_opened(&self, callers: Rank, is_good: bool, is_designated: bool) -> Rank {
        if is_designated && (is_good || self.is_proven()) {
            callers
        } else {
            callers.max(Rank::Common)
        }
    }

    /// Call for each call that the link delivered as unsuspected, once it has opened or failed to.
    pub fn carried(&self, good: bool) {
        let step = if good { 1 } else { -1 };
        self.credit.update(Relaxed, Relaxed, |credit| {
            (credit + step).clamp(0, MOST_CREDIT_CALLS)
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_is_proven_by_good_calls_and_only_while_they_outnumber_the_bad() {
        let link = Standing::default();
        (0..10_000).for_each(|call| link.carried(call % 2 == 0));
        assert!(!link.is_proven());
        (0..10_000).for_each(|call| link.carried(call % 3 != 0));
        assert!(link.is_proven());
        (0..MOST_CREDIT_CALLS).for_each(|_| link.carried(false));
        assert!(!link.is_proven());
    }

    #[test]
    fn nothing_from_a_stranger_comes_before_a_proven_links_open() {
        let (stranger, gateway) = (Standing::default(), Standing::default());
        (0..PROVEN_CALLS).for_each(|_| gateway.carried(true));
        let open = Envelope::of(&[1; 1649]).unwrap();
        let finish = Envelope::of(&[2; 609]).unwrap();
        let ranks =
            [&gateway, &stranger].map(|link| [&finish, &open].map(|it| link.rank(it, false, true)));
        assert!(ranks.as_flattened().is_sorted_by(|a, b| a < b), "{ranks:?}");
        let opened = [true, false].map(|it| stranger.rank_of_opened(Rank::Finishing, it, true));
        assert_eq!(opened, [Rank::Finishing, Rank::Common]);
        assert_eq!(gateway.rank(&finish, false, false), Rank::Common);
    }
}
