//! Ranks a call that has opened, by how much its token has been used.

use std::time::Duration;

use hushvault_link::Blame;

use super::recent::{MOST_COPIES, Name};
use super::{Rank, Recent};
use crate::kernel::{Usage, calls};
use crate::policy::tuning::{HOSTILE_CALLS, REPEATED_CALLS};

/// Who sent a call, as far as a valid token says.
#[derive(Clone, Copy)]
pub struct Caller {
    token: Name,
    /// A byte of a keyed hash of the call's bytes.
    call: u8,
    finishing: bool,
    /// The call's ticket has expired. Anyone can hoard those, and this box has long forgotten their tokens.
    expired: bool,
}

impl Caller {
    pub fn new(of: calls::Caller) -> Self {
        Self {
            token: std::array::from_fn(|at| of.token.0[at]),
            call: of.call,
            finishing: of.finishing,
            expired: of.expired,
        }
    }

    /// Notes the call, and adds what the other boxes should hear of it to `news`.
    ///
    /// Also says whether the call is to its link's credit. No copy is, or whoever has overheard many calls could
    /// have each served once by every box, ahead of all honest opens.
    pub fn arrive(
        &self,
        now: Duration,
        recent: &Recent,
        news: &mut Vec<Usage>,
    ) -> (Rank, Blame, bool) {
        // The two kinds share no bit, or replays of an `open` could sink the `finish` that follows it.
        let usage = Usage {
            name: self.token,
            call: self.call << 1 | u8::from(self.finishing),
        };
        let (calls, is_new) = recent.note(now, usage);
        // Copies sink only copies, or a gateway could replay one call until its owner's token looked hostile.
        // The first keeps its rank, since a phone may send a call through a second gateway.
        let copies = if is_new {
            news.push(usage);
            0
        } else {
            recent.count_copies(self.token, 1)
        };
        let (rank, blame) = if recent.most_of_a_kind(self.token) >= HOSTILE_CALLS {
            (Rank::Hostile, Blame::Sender)
        } else if copies == MOST_COPIES {
            (Rank::Hostile, Blame::Copy)
        } else if copies > 1 || calls >= REPEATED_CALLS || self.expired {
            (Rank::Repeated, Blame::Nobody)
        } else if self.finishing {
            (Rank::Finishing, Blame::Nobody)
        } else {
            (Rank::Opening, Blame::Nobody)
        };
        (rank, blame, is_new && rank < Rank::Repeated)
    }

    /// The box refused the call or gave it up. That is the fleet's failing, so the retry does not sink.
    ///
    /// A call that had sunk already stays counted, or a box too busy to serve replays would never blame them.
    pub fn unserved(&self, rank: Rank, recent: &Recent) {
        if rank < Rank::Repeated {
            recent.count_copies(self.token, -1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Rank::{Finishing, Hostile, Opening, Repeated};
    use super::*;

    fn caller(token: u8, call: u8, finishing: bool) -> Caller {
        Caller {
            token: [token, 0, 0, 1, 1],
            call,
            finishing,
            expired: false,
        }
    }

    fn arrive(recent: &Recent, caller: Caller) -> Rank {
        caller
            .arrive(Duration::from_secs(1), recent, &mut Vec::new())
            .0
    }

    #[test]
    fn a_token_sinks_with_use_and_the_accounts_owner_stays_above_it() {
        let recent = Recent::default();
        let ranks: Vec<_> = (0..13)
            .map(|call| arrive(&recent, caller(1, call, true)))
            .collect();
        assert_eq!(ranks[5..7], [Finishing, Repeated]);
        assert_eq!(ranks[11..], [Repeated, Hostile]);
        assert_eq!(arrive(&recent, caller(2, 20, false)), Opening);
        assert_eq!(arrive(&recent, caller(2, 21, true)), Finishing);
    }

    /// The command line opens anew for each try, and so does an app that is closed between them.
    #[test]
    fn ten_tries_that_each_have_their_own_open_are_not_hostile() {
        let recent = Recent::default();
        for call in (0..10).flat_map(|call| [false, true].map(|kind| caller(1, call, kind))) {
            assert!(arrive(&recent, call) < Hostile);
        }
    }

    /// See `journal/bugs/one-pass-starves-last-guesses.md`.
    #[test]
    #[should_panic(expected = "known issue")]
    fn ten_tries_that_each_follow_a_status_are_not_hostile() {
        let recent = Recent::default();
        for call in 0..10 {
            for (call, kind) in [(call + 10, false), (call, false), (call, true)] {
                let rank = arrive(&recent, caller(1, call, kind));
                assert!(rank < Hostile, "known issue: the owner has sunk");
            }
        }
    }

    #[test]
    fn saved_up_tickets_sink_their_token_and_not_the_owner() {
        let recent = Recent::default();
        (0..13).for_each(|call| _ = arrive(&recent, caller(1, call, false)));
        assert_eq!(arrive(&recent, caller(1, 20, true)), Hostile);
        assert_eq!(arrive(&recent, caller(2, 21, true)), Finishing);
    }

    #[test]
    fn a_replayed_call_sinks_itself_and_not_its_token() {
        let recent = Recent::default();
        let ranks: Vec<_> = (0..1000)
            .map(|_| arrive(&recent, caller(1, 0, true)))
            .collect();
        assert_eq!(ranks[..4], [Finishing, Finishing, Repeated, Hostile]);
        assert_eq!(ranks[999], Hostile);
        assert_eq!(arrive(&recent, caller(1, 1, true)), Finishing);
    }

    #[test]
    fn replays_of_an_open_never_sink_its_finish_nor_blame_its_sender() {
        let recent = Recent::default();
        let replay = || caller(1, 0, false).arrive(Duration::ZERO, &recent, &mut Vec::new());
        assert_eq!([(); 9].map(|()| replay())[8], (Hostile, Blame::Copy, false));
        assert_eq!(arrive(&recent, caller(1, 0, true)), Finishing);
    }

    /// How many of these deliveries rank as well as an honest `finish`.
    fn unsunk(recent: &Recent, callers: impl Iterator<Item = Caller>) -> usize {
        let ranks = callers.map(|caller| arrive(recent, caller));
        ranks.filter(|rank| *rank < Repeated).count()
    }

    fn stranger() -> Caller {
        Caller {
            token: rand::random(),
            call: rand::random(),
            ..caller(0, 0, true)
        }
    }

    #[test]
    fn calls_whose_hashes_nearly_agree_do_not_hide_each_other_even_in_a_full_table() {
        let recent = Recent::default();
        for round in 0..3_000_000 {
            let name = rand::random();
            let usages = [0, 1].map(|call| Usage { name, call });
            recent.note_all(Duration::from_millis(round / 100), &usages);
        }
        let twins = [1, 2, 3, 4, 5, 6].map(|number| Caller {
            token: [9, 9, 9, number, number],
            ..stranger()
        });
        let deliveries = twins.iter().cycle().take(6000);
        let ranks =
            deliveries.map(|twin| twin.arrive(Duration::from_secs(31), &recent, &mut vec![]).0);
        assert!(ranks.filter(|rank| *rank < Repeated).count() <= 2 * twins.len());
    }

    #[test]
    fn a_quarter_of_a_million_calls_in_a_cycle_all_sink() {
        let recent = Recent::default();
        let overheard = Vec::from_iter((0..250_000).map(|_| stranger()));
        let rounds = [(); 4].map(|()| unsunk(&recent, overheard.iter().copied()));
        assert!(rounds[2] + rounds[3] < 100, "{rounds:?}");
    }

    #[test]
    fn a_link_that_brings_each_overheard_call_once_loses_its_standing_and_one_with_hedges_does_not()
    {
        let stays_proven = [1, 3].map(|one_copy_in| {
            let (recent, link) = (Recent::default(), super::super::Standing::default());
            (0..2000).for_each(|_| link.carried(true));
            for number in 0..1000 {
                let call = stranger();
                if number % one_copy_in == 0 {
                    arrive(&recent, call);
                }
                link.carried(call.arrive(Duration::from_secs(1), &recent, &mut vec![]).2);
            }
            link.is_proven()
        });
        assert_eq!(stays_proven, [false, true]);
    }

    #[test]
    fn a_hedge_keeps_its_rank_at_another_box_and_at_the_same() {
        let (here, there, mut news) = (Recent::default(), Recent::default(), Vec::new());
        for (call, rank) in [
            (caller(1, 0, false), Opening),
            (caller(1, 1, true), Finishing),
        ] {
            assert_eq!(call.arrive(Duration::ZERO, &here, &mut news).0, rank);
            there.note_all(Duration::ZERO, &news);
            assert_eq!([&here, &there].map(|at| arrive(at, call)), [rank; 2]);
        }
    }

    #[test]
    #[should_panic(expected = "known issue")]
    fn one_call_outranks_people_at_no_more_boxes_than_a_phone_would_try() {
        let (call, mut news) = (caller(1, 0, true), Vec::new());
        let ranks = [(); 9].map(|()| {
            let recent = Recent::default();
            recent.note_all(Duration::ZERO, &news);
            call.arrive(Duration::ZERO, &recent, &mut news).0
        });
        assert_eq!(ranks[..2], [Finishing; 2]);
        assert!(
            ranks[8] > Opening,
            "known issue: every box gives its first copy the top rank"
        );
    }

    #[test]
    fn a_caller_who_is_refused_again_and_again_loses_no_rank() {
        let (recent, honest) = (Recent::default(), caller(1, 0, true));
        for _ in 0..1000 {
            assert_eq!(arrive(&recent, honest), Finishing);
            honest.unserved(Finishing, &recent);
        }
    }

    /// Each of these refusals costs the link its standing, so an honest gateway must be told to stop.
    #[test]
    fn a_box_that_is_too_busy_for_repeated_calls_still_blames_their_copies() {
        let recent = Recent::default();
        (0..7).for_each(|call| _ = arrive(&recent, caller(3, call, false)));
        let expired = Caller {
            expired: true,
            ..caller(2, 0, true)
        };
        for replayed in [caller(1, 0, false), expired, caller(3, 0, false)] {
            let blames = [(); 4].map(|()| {
                let (rank, blame, _) =
                    replayed.arrive(Duration::from_secs(1), &recent, &mut vec![]);
                if rank >= Repeated {
                    replayed.unserved(rank, &recent);
                }
                blame
            });
            assert_eq!(blames[3], Blame::Copy);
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
        assert_eq!(arrive(&there, caller(1, 20, false)), Hostile);
    }
}
