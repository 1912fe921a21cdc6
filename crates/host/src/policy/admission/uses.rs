//! Ranks a call by how much its sender has used this box.

use std::hash::{BuildHasher, Hash, RandomState};
use std::time::Duration;

use hushvault_link::{Blame, Freshness, Report};
use hushvault_protocol::envelope::Envelope;

use super::Rank;
use super::counts::{Counts, Name, beside};
use crate::kernel::calls::Caller;
use crate::policy::tuning::{
    BUDGET_CALLS, COUNTED_CALLS, COUNTED_SENDERS, FLOODED_TOKENS, HOSTILE_CALLS, HOSTILE_COPIES,
    HOSTILE_FINISHES, USUAL_CALLS,
};

pub struct Uses {
    namer: RandomState,
    /// The different calls of each pass and token, the finishes of each token, and the tokens of each account.
    senders: Counts,
    /// The deliveries of each call that were not refused.
    calls: Counts,
}

/// How one delivery stands.
#[derive(Clone, Copy, Debug)]
pub struct Priority {
    pub rank: Rank,
    pub freshness: Freshness,
    /// A box serves only so many hostile calls, even when it is idle. They are shared out by this part of their pass's name.
    pub hostile_sender: Option<u8>,
    /// This box's word, for the reply.
    pub blame: Blame,
    is_open: bool,
    is_copy: bool,
    /// What a refusal takes back: the delivery, unless it had sunk, and the token's charges.
    charged: (Option<Name>, [Option<Name>; 2]),
}

impl Priority {
    pub fn of(rank: Rank) -> Self {
        Self {
            rank,
            freshness: Freshness::default(),
            hostile_sender: None,
            blame: Blame::Nobody,
            is_open: rank != Rank::Finishing,
            is_copy: false,
            charged: (None, [None; _]),
        }
    }

    fn judge(&mut self, sender: Name, calls: u8) {
        self.freshness.calls = self.freshness.calls.max(calls);
        if calls > USUAL_CALLS {
            self.sink(Rank::Repeated);
        }
        if calls > BUDGET_CALLS {
            self.sink(Rank::Deferred);
        }
        if calls > HOSTILE_CALLS {
            self.condemn(sender);
        }
    }

    fn sink(&mut self, rank: Rank) {
        (self.rank, self.charged.0) = (self.rank.max(rank), None);
    }

    fn condemn(&mut self, sender: Name) {
        self.sink(Rank::Deferred);
        (self.hostile_sender, self.blame) = (Some(sender as u8), Blame::Sender);
    }
}

impl Default for Uses {
    fn default() -> Self {
        Self {
            namer: RandomState::new(),
            senders: Counts::new(COUNTED_SENDERS),
            calls: Counts::new(COUNTED_CALLS),
        }
    }
}

impl Uses {
    /// Makes [`Self::arrive`] quicker for these calls.
    pub fn prefetch_arrivals<'a>(&self, calls: impl Iterator<Item = (Envelope<'a>, Report)>) {
        let names =
            calls.map(|(envelope, report)| (self.name(envelope.tag()), self.name(report.pass)));
        let names = Vec::from_iter(names);
        self.calls.prefetch(names.iter().map(|it| it.0));
        self.senders.prefetch(names.iter().map(|it| it.1));
    }

    /// The same for [`Self::opened`].
    pub fn prefetch_callers(&self, callers: impl Iterator<Item = Caller>) {
        let names = callers.flat_map(|it| [it.token, it.account]);
        self.senders.prefetch(names.map(|it| self.name(it)));
    }

    /// Counts a call against its pass, before any decryption. What the gateway reports can only lower this delivery.
    pub fn arrive(&self, now: Duration, envelope: &Envelope, report: Report) -> Priority {
        let (call, pass) = (self.name(envelope.tag()), self.name(report.pass));
        let copies = self.calls.add(now, call, 1);
        // Copies sink only copies of the same bytes, or an eavesdropper could sink the owner's next call.
        let calls = match copies {
            None => self.charge(now, pass),
            Some(_) => self.senders.get(now, pass),
        };
        let copies = copies.unwrap_or(0);
        let mut priority = Priority {
            freshness: report.freshness,
            hostile_sender: report.is_suspect.then_some(pass as u8),
            is_open: matches!(envelope, Envelope::Open(_)),
            is_copy: copies > 0,
            charged: (Some(call), [None; _]),
            ..Priority::of(report.rank(envelope))
        };
        // The first copy keeps its rank, since it may be a phone's hedge.
        priority.freshness.calls = (report.freshness.calls).max(calls.saturating_add(copies));
        if copies > 1 {
            priority.sink(Rank::Deferred);
        }
        if copies >= HOSTILE_COPIES {
            (priority.hostile_sender, priority.blame) = (Some(pass as u8), Blame::Copy);
        }
        priority.judge(pass, calls);
        priority
    }

    /// Counts a call that has opened against its token and its account. Whoever has a gateway can make any number of
    /// passes, but not of those.
    pub fn opened(&self, now: Duration, caller: Caller, priority: &mut Priority) {
        let (token, account) = (self.name(caller.token), self.name(caller.account));
        let is_charged = !priority.is_copy;
        let before = self.senders.add(now, token, is_charged.into());
        priority.charged.1[0] = is_charged.then_some(token);
        priority.judge(token, before.unwrap_or(0).saturating_add(is_charged.into()));
        // Anyone can hoard tickets, and this box has long forgotten their tokens.
        if caller.expired {
            priority.sink(Rank::Deferred);
        }
        if priority.is_open {
            let tokens = match before {
                None => self.charge(now, account),
                Some(_) => self.senders.get(now, account),
            };
            if tokens >= FLOODED_TOKENS {
                priority.rank = Rank::Deferred;
            }
        } else {
            let finishes = beside(token);
            let before = self.senders.add(now, finishes, is_charged.into());
            priority.charged.1[1] = is_charged.then_some(finishes);
            if before.unwrap_or(0).saturating_add(is_charged.into()) > HOSTILE_FINISHES {
                priority.condemn(token);
            }
        }
    }

    /// The box refused the call or gave it up. That is the fleet's failing, so the retry does not sink.
    ///
    /// A call that had sunk already stays counted, or a box too busy to serve replays would never blame them.
    pub fn unserved(&self, now: Duration, priority: &Priority) {
        if let (Some(call), charges) = priority.charged {
            self.calls.add(now, call, -1);
            for name in charges.into_iter().flatten() {
                self.senders.add(now, name, -1);
            }
        }
    }

    fn charge(&self, now: Duration, sender: Name) -> u8 {
        let before = self.senders.add(now, sender, 1);
        before.unwrap_or(0).saturating_add(1)
    }

    fn name(&self, of: impl Hash) -> Name {
        self.namer.hash_one(of)
    }
}

#[cfg(test)]
mod tests {
    use super::Rank::{Deferred, Finishing, Opening, Repeated};
    use super::*;

    const NOW: Duration = Duration::from_secs(1);

    #[derive(Clone, Copy)]
    struct Call {
        pass: u64,
        token: u64,
        account: u64,
        id: u64,
        is_open: bool,
        expired: bool,
    }

    fn open(sender: u64, id: u64) -> Call {
        Call {
            pass: sender,
            token: sender,
            account: sender,
            id,
            is_open: true,
            expired: false,
        }
    }

    fn finish(sender: u64, id: u64) -> Call {
        Call {
            is_open: false,
            ..open(sender, id)
        }
    }

    impl Call {
        /// The gateway says the best of it.
        fn sealed_at(self, now: Duration, uses: &Uses) -> Priority {
            let (kind, length) = if self.is_open { (1, 1377) } else { (2, 593) };
            let mut bytes = vec![kind; length];
            bytes.extend(self.token.to_be_bytes());
            bytes.extend((2 * self.id + u64::from(kind)).to_be_bytes());
            let mut report = Report::default();
            (report.pass, report.freshness.calls) = (self.pass, 0);
            uses.arrive(now, &Envelope::of(&bytes).unwrap(), report)
        }

        fn opened(self, uses: &Uses) -> Priority {
            self.opened_at(NOW, uses)
        }

        fn opened_at(self, now: Duration, uses: &Uses) -> Priority {
            let name = |kind, number| std::array::from_fn(|at| (number >> (8 * at)) as u8 ^ kind);
            let caller = Caller {
                token: name(1, self.token),
                account: name(2, self.account),
                expired: self.expired,
            };
            let mut priority = self.sealed_at(now, uses);
            uses.opened(now, caller, &mut priority);
            priority
        }
    }

    /// See `journal/bugs/a-burst-of-opens.md`.
    #[test]
    fn a_pass_sinks_with_each_call_before_any_is_decrypted_and_the_accounts_owner_stays_above_it() {
        let uses = Uses::default();
        let burst = Vec::from_iter((0..270).map(|id| open(1, id).sealed_at(NOW, &uses)));
        assert!((0..200).all(|id| usize::from(burst[id].freshness.calls) == id + 1));
        let count = |is: fn(&Priority) -> bool| burst.iter().filter(|it| is(it)).count();
        assert_eq!(count(|it| it.rank == Opening), 6);
        assert_eq!(count(|it| it.rank < Deferred), 22);
        assert_eq!(count(|it| it.hostile_sender.is_none()), 44);
        assert_eq!(finish(1, 0).opened(&uses).blame, Blame::Sender);
        let owner = |call| Call { account: 1, ..call }.opened(&uses);
        let owners = [open(2, 0), finish(2, 0)].map(owner);
        assert_eq!(owners.map(|it| it.rank), [Opening, Finishing]);
        assert_eq!(owners.map(|it| it.freshness.calls), [1, 2]);
    }

    #[test]
    fn a_new_pass_does_not_make_a_used_token_fresh() {
        let uses = Uses::default();
        let call = |pass| Call {
            pass,
            ..open(1, pass)
        };
        let calls = Vec::from_iter((0..45).map(|pass| call(pass).opened(&uses)));
        assert_eq!(
            [5, 6, 21, 22].map(|at| calls[at].rank),
            [Opening, Repeated, Repeated, Deferred]
        );
        assert!(calls[44].hostile_sender.is_some());
    }

    /// See `journal/bugs/fresh-token-flood.md`. Each call has a new pass.
    #[test]
    fn a_reused_token_ranks_beside_people_only_once_in_50_seconds_however_it_is_paced() {
        for (burst, gap_s) in [(1, 1), (1, 14), (1, 50), (6, 301), (22, 301), (22, 1101)] {
            let (uses, mut numbers, mut beside_people) = (Uses::default(), 0.., 0);
            for then in (0..11_000).step_by(gap_s).map(Duration::from_secs) {
                for pass in numbers.by_ref().take(burst) {
                    let call = Call {
                        pass,
                        ..open(1, pass)
                    };
                    beside_people += u32::from(call.opened_at(then, &uses).rank < Deferred);
                }
            }
            assert!(beside_people <= 222, "{beside_people} every {gap_s} s");
        }
    }

    /// See `journal/bugs/used-tokens-ranked-as-people.md`.
    #[test]
    fn a_token_sinks_at_its_seventh_finish_and_is_hostile_at_its_thirteenth_under_any_passes() {
        let passes: [fn(u64) -> u64; 2] = [|_| 1, |id| id];
        for pass in passes {
            let uses = Uses::default();
            let call = |id| Call {
                pass: pass(id),
                ..finish(1, id)
            };
            let calls = Vec::from_iter((0..13).map(|id| call(id).opened(&uses)));
            assert_eq!(
                [5, 6, 11].map(|at| calls[at].rank),
                [Finishing, Repeated, Repeated]
            );
            assert_eq!(
                [11, 12].map(|at| calls[at].hostile_sender.is_some()),
                [false, true]
            );
            assert_eq!(calls[12].blame, Blame::Sender);
        }
    }

    /// The command line opens anew for each try, and so does an app that is closed between them.
    #[test]
    fn ten_tries_that_each_have_their_own_open_stay_above_the_deferred() {
        let uses = Uses::default();
        for id in 0..10 {
            let ranks = [open(1, id), finish(1, id)].map(|call| call.opened(&uses).rank);
            let due = if id < 3 {
                [Opening, Finishing]
            } else {
                [Repeated; 2]
            };
            assert_eq!(ranks, due);
        }
    }

    #[test]
    fn ten_tries_that_each_follow_a_recall_and_a_status_are_not_hostile() {
        let uses = Uses::default();
        for id in 0..10 {
            for call in [
                open(1, id),
                open(1, 10 + id),
                open(1, 20 + id),
                finish(1, id),
            ] {
                assert_eq!(call.opened(&uses).hostile_sender, None);
            }
        }
    }

    #[test]
    fn replays_of_all_of_a_tokens_calls_leave_each_next_one_its_rank_and_never_blame_its_sender() {
        let uses = Uses::default();
        let calls = Vec::from_iter((0..10).flat_map(|id| [open(1, id), finish(1, id)]));
        for (before, next) in calls.iter().enumerate() {
            let next = next.opened(&uses);
            assert_eq!(next.rank < Repeated, before < 6);
            assert!(next.rank < Deferred && usize::from(next.freshness.calls) == before + 1);
            for replay in calls[..=before].iter().cycle().take(1000) {
                assert_ne!(replay.opened(&uses).blame, Blame::Sender);
            }
        }
    }

    #[test]
    fn a_hedge_keeps_its_rank_and_further_copies_sink_under_any_pass() {
        let uses = Uses::default();
        let copy = |pass| Call {
            pass,
            ..finish(1, 0)
        };
        let copies = [1, 1, 2, 3].map(|pass| copy(pass).sealed_at(NOW, &uses));
        let ranks = copies.map(|it| it.rank);
        assert_eq!(ranks, [Finishing, Finishing, Deferred, Deferred]);
        assert_eq!([0, 1].map(|at| copies[at].freshness.calls), [1, 2]);
        assert!(copies[3].hostile_sender.is_some() && copies[3].blame == Blame::Copy);
    }

    #[test]
    fn a_flood_with_a_fresh_token_for_every_call_ranks_below_people_whose_accounts_it_leaves_alone()
    {
        let uses = Uses::default();
        let flooder = |call| Call { account: 9, ..call }.opened(&uses);
        let flood = [1, 2, 3, 4, 5].map(|token| flooder(open(token, 0)));
        assert_eq!(flood.map(|it| it.rank)[2..], [Opening, Deferred, Deferred]);
        // The owner looks the same, so nothing is held against the call, and what it has begun is finished.
        assert!(flood[4].blame == Blame::Nobody && flood[4].hostile_sender.is_none());
        assert_eq!(flooder(finish(5, 0)).rank, Finishing);
        assert_eq!(open(7, 0).opened(&uses).rank, Opening);
    }

    /// A ticket opens for ever, so an eavesdropper can collect one from each sign-in.
    #[test]
    fn hoarded_tickets_sink_and_do_not_make_an_account_look_flooded() {
        let (uses, account, expired) = (Uses::default(), 9, true);
        for token in 1..9 {
            let hoarded = Call {
                account,
                expired,
                ..finish(token, 0)
            };
            assert_eq!(hoarded.opened(&uses).rank, Deferred);
        }
        assert_eq!(open(9, 0).opened(&uses).rank, Opening);
    }

    #[test]
    fn a_quarter_of_a_million_calls_in_a_cycle_all_sink() {
        let uses = Uses::default();
        let rounds = [(); 4].map(|()| {
            let ranks = (0..250_000).map(|sender| finish(sender, 0).sealed_at(NOW, &uses).rank);
            ranks.filter(|rank| *rank < Deferred).count()
        });
        assert!(rounds[2] + rounds[3] < 100, "{rounds:?}");
    }

    /// Ten times peak, and peak's people, all at one box.
    #[test]
    #[ignore = "slow"]
    fn a_million_tokens_in_a_cycle_sink() {
        let (uses, mut now, mut people) = (Uses::default(), Duration::ZERO, 1 << 32..);
        let rounds = [(); 4].map(|()| {
            let ranks = (0..1_000_000).map(|sender| {
                now += Duration::from_secs(1) / 300_000;
                if sender % 10 == 0 {
                    finish(people.next().unwrap(), 0).sealed_at(now, &uses);
                }
                finish(sender, 0).sealed_at(now, &uses).rank
            });
            ranks.filter(|rank| *rank < Deferred).count()
        });
        assert!(rounds[3] < 5000, "{rounds:?}");
    }

    #[test]
    fn a_caller_who_is_refused_again_and_again_loses_no_rank() {
        let uses = Uses::default();
        for (call, rank) in [(open(1, 0), Opening), (finish(2, 0), Finishing)] {
            for _ in 0..1000 {
                let priority = call.opened(&uses);
                assert_eq!((priority.rank, priority.freshness.calls), (rank, 1));
                uses.unserved(NOW, &priority);
            }
        }
    }

    /// Each of these refusals costs the gateway a turn, so an honest one must be told to stop.
    #[test]
    fn a_box_that_is_too_busy_for_sunk_calls_still_blames_their_copies() {
        let (uses, expired) = (Uses::default(), true);
        (1..8).for_each(|id| _ = open(3, id).opened(&uses));
        let expired = Call {
            expired,
            ..finish(2, 0)
        };
        for replayed in [open(1, 0), expired, open(3, 0)] {
            let blames = [(); 4].map(|()| {
                let priority = replayed.opened(&uses);
                if priority.rank >= Repeated {
                    uses.unserved(NOW, &priority);
                }
                priority.blame
            });
            assert_eq!(blames[3], Blame::Copy);
        }
    }
}
