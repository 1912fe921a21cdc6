//! Ranks a call that has opened, by how much its token has been used.

use std::time::Duration;

use hushvault_link::{Blame, Freshness};

use super::recent::{MOST_COPIES, Name};
use super::{GatewayNumber, Rank, Recent, Sender};
use crate::kernel::Usage;
use crate::kernel::calls::{self, Kind};
use crate::policy::tuning::{FLOODED_TOKENS, HOSTILE_CALLS, HOSTILE_COPIES, REPEATED_CALLS};

/// Who sent a call, as far as a valid token says.
#[derive(Clone, Copy)]
pub struct Caller {
    token: Name,
    account: Name,
    call: Name,
    kind: Kind,
    /// The call's ticket has expired. Anyone can hoard those, and this box has long forgotten their tokens.
    expired: bool,
    date: u64,
}

impl Caller {
    pub fn new(of: calls::Caller) -> Self {
        Self {
            token: of.token,
            account: of.account,
            call: of.call,
            kind: of.kind,
            expired: of.expired,
            date: of.date,
        }
    }

    /// For [`super::Queue::push`], once the call has arrived.
    pub fn sender(
        &self,
        gateway: GatewayNumber,
        now: Duration,
        recent: &Recent,
        is_good: bool,
    ) -> Sender {
        let kinds = self.names().map(|name| recent.users.count(now, name));
        let calls = kinds.as_flattened().iter().sum::<u32>() as u8 + u8::from(!is_good);
        Sender {
            gateway,
            name: self.token[0],
            freshness: Freshness {
                date: self.date,
                calls,
            },
        }
    }

    /// Notes the call, and adds what the other boxes should hear of it to `news`.
    ///
    /// Also says whether the call is good: it is no copy, and has nothing against it.
    pub fn arrive(
        &self,
        now: Duration,
        recent: &Recent,
        news: &mut Vec<Usage>,
    ) -> (Rank, Blame, bool) {
        let mut tell = |usage| {
            let (_, is_new) = recent.users.note(now, usage);
            news.extend(is_new.then_some(usage));
            is_new
        };
        let usage = self.usage();
        let is_new = tell(usage);
        let kinds = self.names().map(|name| recent.users.count(now, name));
        let calls: u32 = kinds.as_flattened().iter().sum();
        if is_new && calls == 1 && !self.expired {
            let (name, call) = (self.account, self.token[0]);
            tell(Usage { name, call });
        }
        // Copies sink only copies of the same bytes, or an eavesdropper could sink the owner's next call.
        let copies = if is_new {
            0
        } else {
            let name = self.call;
            recent.calls.note(now, Usage { name, ..usage });
            recent.calls.count_copies(name, 1)
        };
        // The first keeps its rank: it may be a phone's hedge, or a new call that picked a bit which is set.
        // It may also be one that this box has forgotten, so a token has only so many.
        let is_spared =
            is_new || (copies == 1 && recent.users.count_copies(usage.name, 1) < MOST_COPIES);
        let (rank, blame) = if kinds.as_flattened().iter().any(|it| *it >= HOSTILE_CALLS) {
            (Rank::Hostile, Blame::Sender)
        } else if copies >= HOSTILE_COPIES {
            (Rank::Hostile, Blame::Copy)
        } else if !is_spared || calls >= REPEATED_CALLS || self.expired {
            (Rank::Repeated, Blame::Nobody)
        } else if recent.users.count(now, self.account).iter().sum::<u32>() >= FLOODED_TOKENS {
            (Rank::Flooded, Blame::Nobody)
        } else if self.kind == Kind::Finish {
            (Rank::Finishing, Blame::Nobody)
        } else {
            (Rank::Opening, Blame::Nobody)
        };
        (rank, blame, is_new && rank < Rank::Repeated)
    }

    /// A token's opens and finishes are counted under one name, and its statuses and recalls under another.
    fn names(&self) -> [Name; 2] {
        let [a, b, c, d, e] = self.token;
        [self.token, [a, b, c, !d, e]]
    }

    /// No two kinds share a bit, or replays of an `open` could sink the `finish` that follows it.
    fn usage(&self) -> Usage {
        let kind = self.kind as u8;
        Usage {
            name: self.names()[usize::from(kind / 2)],
            call: (self.call[0] << 1) | (kind % 2),
        }
    }

    /// The box refused the call or gave it up. That is the fleet's failing, so the retry does not sink.
    ///
    /// A call that had sunk already stays counted, or a box too busy to serve replays would never blame them.
    pub fn unserved(&self, rank: Rank, recent: &Recent) {
        if rank < Rank::Repeated {
            recent.calls.count_copies(self.call, -1);
            recent.users.count_copies(self.usage().name, -1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Rank::{Common, Finishing, Flooded, Hostile, Opening, Repeated};
    use super::*;

    fn caller(token: u8, call: u8, finishing: bool) -> Caller {
        Caller {
            token: [token, 0, 0, 1, 1],
            account: [token, 0, 0, 2, 2],
            call: [call, token, 0, 3, 3],
            kind: if finishing { Kind::Finish } else { Kind::Open },
            expired: false,
            date: 0,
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

    #[test]
    fn ten_tries_that_each_follow_a_status_are_not_hostile() {
        let recent = Recent::default();
        for call in 0..10 {
            for kind in [Kind::Recall, Kind::Status, Kind::Open, Kind::Finish] {
                let call = caller(1, call + 10 * u8::from(kind == Kind::Status), false);
                assert!(arrive(&recent, Caller { kind, ..call }) < Hostile);
            }
        }
    }

    #[test]
    fn statuses_sink_their_token_as_other_calls_do() {
        let (recent, kind) = (Recent::default(), Kind::Status);
        let status = |call| Caller {
            kind,
            ..caller(1, call, false)
        };
        (0..6).for_each(|call| assert_eq!(arrive(&recent, status(call)), Opening));
        assert_eq!(arrive(&recent, caller(1, 0, true)), Repeated);
        (6..13).for_each(|call| _ = arrive(&recent, status(call)));
        assert_eq!(arrive(&recent, caller(1, 1, true)), Hostile);
    }

    #[test]
    fn ten_tries_whose_calls_all_pick_the_same_bits_are_not_hostile() {
        let recent = Recent::default();
        for call in (0..10).flat_map(|call| [false, true].map(|kind| caller(1, 16 * call, kind))) {
            assert!(arrive(&recent, call) < Hostile);
        }
    }

    /// The next try picks the typo's bit, as it does once in 16 times.
    #[test]
    fn replays_of_a_typo_leave_the_next_try_its_rank() {
        let recent = Recent::default();
        (0..100).for_each(|_| _ = arrive(&recent, caller(1, 0, true)));
        let next = arrive(&recent, caller(1, 16, true));
        assert!(next < Hostile);
        assert_eq!(next, Finishing, "it is taken for a copy");
    }

    #[test]
    fn replays_of_all_of_a_tokens_calls_leave_each_of_its_first_six_its_rank() {
        let recent = Recent::default();
        let calls = [0, 16, 32, 48, 64, 80].map(|call| caller(1, call, true));
        for (before, next) in calls.into_iter().enumerate() {
            assert_eq!(arrive(&recent, next), Finishing, "after {before}");
            let replays = calls[..=before].iter().cycle().take(100);
            replays.for_each(|replay| _ = arrive(&recent, *replay));
        }
    }

    /// A box that has forgotten a call's name cannot tell it from another that picks the same bit.
    #[test]
    fn a_token_has_only_so_many_copies_at_its_rank_however_new_they_look() {
        let calls = (0..16).map(|call| caller(1, 16 * call, true));
        assert_eq!(unsunk(&Recent::default(), calls), 1 + 6);
    }

    #[test]
    fn a_flood_with_a_fresh_token_for_every_call_ranks_below_people_whose_accounts_it_leaves_alone()
    {
        let (here, there, mut news) = (Recent::default(), Recent::default(), Vec::new());
        let flooder = |token| Caller {
            account: [9; 5],
            ..caller(token, 0, false)
        };
        let ranks = [1, 2, 3, 4, 5].map(|it| flooder(it).arrive(Duration::ZERO, &here, &mut news));
        assert_eq!(ranks[2].0, Opening);
        // The owner looks the same, so nothing is held against the call.
        assert_eq!(ranks[3..], [(Flooded, Blame::Nobody, true); 2]);
        there.note_all(Duration::ZERO, &news);
        assert_eq!(arrive(&there, flooder(6)), Flooded);
        assert_eq!(arrive(&there, caller(7, 0, false)), Opening);
    }

    /// A ticket opens for ever, so an eavesdropper can collect one from each sign-in.
    #[test]
    fn hoarded_tickets_do_not_make_an_account_look_flooded() {
        let recent = Recent::default();
        let call = |token, expired| Caller {
            account: [9; 5],
            expired,
            ..caller(token, 0, true)
        };
        (1..9).for_each(|token| _ = arrive(&recent, call(token, true)));
        assert_eq!(arrive(&recent, call(9, false)), Finishing);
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
            account: rand::random(),
            call: rand::random(),
            ..caller(0, 0, true)
        }
    }

    #[test]
    fn calls_whose_hashes_nearly_agree_do_not_hide_each_other_even_in_a_full_table() {
        let recent = Recent::default();
        for round in 0..6_000_000 {
            let name = rand::random();
            let usages = [0, 1].map(|call| Usage { name, call });
            recent.note_all(Duration::from_millis(round / 200), &usages);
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

    /// Ten times peak, and peak's people. The names of accounts and of calls must leave room for the tokens.
    #[test]
    fn a_million_tokens_in_a_cycle_sink() {
        let (recent, mut now) = (Recent::default(), Duration::ZERO);
        let flood = Vec::from_iter((0..1_000_000).map(|_| stranger()));
        let rounds = [(); 4].map(|()| {
            let ranks = flood.iter().enumerate().map(|(number, caller)| {
                now += Duration::from_secs(1) / 300_000;
                if number % 10 == 0 {
                    stranger().arrive(now, &recent, &mut vec![]);
                }
                caller.arrive(now, &recent, &mut vec![]).0
            });
            ranks.filter(|rank| *rank < Repeated).count()
        });
        assert!(rounds[3] < 5000, "{rounds:?}");
    }

    #[test]
    fn the_first_copy_of_an_overheard_call_counts_as_more_used_than_a_new_call() {
        let (recent, call, now) = (Recent::default(), stranger(), Duration::from_secs(1));
        let uses = [(); 2].map(|()| {
            let (.., is_good) = call.arrive(now, &recent, &mut vec![]);
            call.sender(0, now, &recent, is_good).freshness.calls
        });
        assert_eq!(uses, [1, 2]);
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

    /// The ranks of one call at each of 45 boxes, before any box has heard of another's.
    fn at_every_box(call: impl Fn(u8) -> (Caller, u8)) -> [Rank; 45] {
        std::array::from_fn(|seat| {
            let (caller, mark) = call(seat as u8);
            let is_designated = hushvault_link::is_designated(mark, seat as u8, 45);
            arrive(&Recent::default(), caller).at_box(is_designated)
        })
    }

    #[test]
    fn one_call_outranks_people_at_no_more_boxes_than_a_phone_would_try() {
        for site in at_every_box(|_| (caller(1, 0, true), 200)).chunks(9) {
            let count = |rank| site.iter().filter(|it| **it == rank).count();
            assert_eq!([Finishing, Common].map(count), [1, 8]);
        }
    }

    /// Each rank has turns of its own, and a flood of copies fills `Common` at every box.
    #[test]
    fn the_owner_of_a_flooded_account_does_not_wait_among_copies_at_a_designated_box() {
        let recent = Recent::default();
        let ranks = [1, 2, 3, 4, 5].map(|token| {
            let account = [9; 5];
            arrive(
                &recent,
                Caller {
                    account,
                    ..caller(token, 0, false)
                },
            )
        });
        let [here, elsewhere] = [true, false].map(|it| ranks[4].at_box(it));
        assert!(Opening < here && here < Common && elsewhere == Common);
    }

    /// See `journal/bugs/a-burst-of-opens.md`.
    #[test]
    #[should_panic(expected = "known issue")]
    fn one_tokens_opens_rank_as_peoples_at_no_more_boxes_than_a_phone_would_try() {
        let ranks = at_every_box(|seat| (caller(1, seat, false), seat));
        let as_people = ranks.iter().filter(|rank| **rank == Opening).count();
        assert!(as_people > 0);
        assert!(as_people <= 5, "known issue: each open picks its own boxes");
    }

    #[test]
    fn a_caller_who_is_refused_again_and_again_loses_no_rank() {
        let (recent, honest) = (Recent::default(), caller(1, 0, true));
        for _ in 0..1000 {
            assert_eq!(arrive(&recent, honest), Finishing);
            honest.unserved(Finishing, &recent);
        }
    }

    /// Each of these refusals costs the gateway a turn, so an honest one must be told to stop.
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
        // Once more of its token, under the account's name.
        assert_eq!(news.len(), 13 + 1);
        there.note_all(Duration::ZERO, &news);
        assert_eq!(arrive(&there, caller(1, 20, false)), Hostile);
    }
}
