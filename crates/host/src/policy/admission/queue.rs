//! The one queue in which calls wait for a thread. Each gateway has a [`Share`] of it, and they take turns.
//!
//! So whatever one gateway sends, and whatever it claims, each other gets as many calls served. A gateway with nothing
//! waiting has no turn, which leaves more for the rest.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::time::Duration;

use hushvault_link::Room;

use super::line::{GatewayNumber, Sender};
use super::share::{Rank, Share};
use crate::policy::tuning::{
    FULL_WAIT, HOSTILE_PER_SECOND, HOSTILE_SHARES, LONGEST_WAIT, MAX_WAITING,
};

/// What the vault says of itself. The default is that of a box which does not serve yet.
#[derive(Clone, Copy, Default)]
pub struct Pressure {
    pub serving: bool,
    /// Its attempts that are late to commit, as a share of what it may have.
    pub backlog: f32,
}

pub struct Queue<T> {
    shares: BTreeMap<GatewayNumber, Share<T>>,
    /// Who had the last turn.
    served: GatewayNumber,
    /// When the hostile calls so far will have been paid for, at their fixed rate.
    hostile_until: Duration,
    /// The same for each sender, at the rate of one share.
    senders_until: [Duration; 256],
    pub pressure: Pressure,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Self {
            shares: BTreeMap::new(),
            served: 0,
            hostile_until: Duration::ZERO,
            senders_until: [Duration::ZERO; _],
            pressure: Pressure::default(),
        }
    }
}

impl<T> Queue<T> {
    /// Gives the call that must be refused to make room, which may be this one.
    pub fn push(
        &mut self,
        now: Duration,
        rank: Rank,
        sender: Sender,
        call: T,
    ) -> Option<(Rank, T)> {
        if rank == Rank::Hostile && !self.pay_for_hostile(now, sender.name) {
            return Some((rank, call));
        }
        let share = self.shares.entry(sender.gateway).or_default();
        share.push(now, rank, sender, call);
        if self.shares.values().map(Share::len).sum::<usize>() <= MAX_WAITING {
            return None;
        }
        self.shares.values_mut().max_by_key(|it| it.len())?.shed()
    }

    /// Only half of what may be owed is open to a sender who has had more than a share.
    fn pay_for_hostile(&mut self, now: Duration, sender: u8) -> bool {
        let price = Duration::from_secs(1) / HOSTILE_PER_SECOND;
        let own = &mut self.senders_until[usize::from(sender)];
        let is_heavy = *own > now + LONGEST_WAIT;
        if self.hostile_until > now + LONGEST_WAIT / (1 + u32::from(is_heavy)) {
            return false;
        }
        self.hostile_until = self.hostile_until.max(now) + price;
        *own = (*own).clamp(now, now + 2 * LONGEST_WAIT) + price * HOSTILE_SHARES;
        true
    }

    pub fn has_none_of(&self, rank: Rank) -> bool {
        self.shares.values().all(|share| share.has_none_of(rank))
    }

    /// The next call to serve. While the logs are behind there is none, since it would only put them further behind.
    pub fn pop(&mut self) -> Option<(Rank, T)> {
        let backlog = self.pressure.backlog;
        // What one gateway knows to be hostile waits for the people of all.
        self.in_turn(|share| share.pop_for_people(backlog))
            .or_else(|| self.in_turn(|share| share.pop_of(Rank::Hostile, backlog)))
    }

    /// Asks each gateway in turn, until one has a call.
    fn in_turn(&mut self, pop: impl Fn(&mut Share<T>) -> Option<(Rank, T)>) -> Option<(Rank, T)> {
        let round = [
            (Excluded(self.served), Unbounded),
            (Unbounded, Included(self.served)),
        ];
        let (gateway, call) = round.into_iter().find_map(|part| {
            let mut waiting = self.shares.range_mut(part).filter(|(_, it)| it.len() > 0);
            waiting.find_map(|(gateway, share)| Some((*gateway, pop(share)?)))
        })?;
        self.served = gateway;
        Some(call)
    }

    /// A call that has waited too long, and must be refused.
    pub fn pop_overdue(&mut self, now: Duration) -> Option<(Rank, T)> {
        self.shares.retain(|_, share| share.len() > 0);
        self.shares.values_mut().find_map(|it| it.pop_overdue(now))
    }

    /// For how long the oldest call with nothing against it has waited.
    pub fn wait(&self, now: Duration) -> Duration {
        let waits = self.shares.values().map(|share| share.wait(now));
        waits.max().unwrap_or_default()
    }

    /// What to tell a gateway, so that it sends elsewhere before this box has to refuse.
    pub fn room(&self, now: Duration, gateway: GatewayNumber) -> Room {
        let is_behind = |share: &Share<T>| share.wait(now) > FULL_WAIT;
        if !self.pressure.serving {
            Room::NoMajority
        } else if self.shares.get(&gateway).is_some_and(is_behind) || self.pressure.backlog >= 1.0 {
            Room::Full
        } else {
            Room::Everyone
        }
    }
}

#[cfg(test)]
mod tests {
    use hushvault_link::Freshness;
    use strum::VariantArray;

    use super::Rank::*;
    use super::*;

    fn serving() -> Queue<usize> {
        let mut queue = Queue::default();
        queue.pressure.serving = true;
        queue
    }

    /// Offers each rank at its rate, for ten seconds, to a box that serves 2,000 calls a second. Gives how many of
    /// each were served in a second.
    fn offer_from<const N: usize>(
        queue: &mut Queue<usize>,
        rates: [(Rank, Sender, usize); N],
    ) -> [usize; N] {
        let mut served = [0; N];
        for ms in 0..10_000 {
            let now = Duration::from_millis(ms as u64);
            for (at, (rank, sender, rate)) in rates.into_iter().enumerate() {
                (ms * rate / 1000..(ms + 1) * rate / 1000)
                    .for_each(|_| _ = queue.push(now, rank, sender, at));
            }
            while queue.pop_overdue(now).is_some() {}
            std::iter::from_fn(|| queue.pop())
                .take(2)
                .for_each(|(_, at)| served[at] += 1);
        }
        served.map(|count| (count + 5) / 10)
    }

    /// The same, where nothing but their ranks tells calls apart, unless they are hostile.
    fn offer<const N: usize>(queue: &mut Queue<usize>, rates: [(Rank, usize); N]) -> [usize; N] {
        let rates = std::array::from_fn(|at| {
            let (rank, rate) = rates[at];
            (
                rank,
                sender(at as u8 * u8::from(rank == Hostile), 0, 0),
                rate,
            )
        });
        offer_from(queue, rates)
    }

    fn sender(name: u8, date: u64, calls: u8) -> Sender {
        let freshness = Freshness { date, calls };
        Sender {
            gateway: 0,
            name,
            freshness,
        }
    }

    /// A gateway that calls every pass the newest, and unused.
    fn liar(gateway: GatewayNumber) -> Sender {
        Sender {
            gateway,
            ..sender(gateway as u8, u64::MAX, 0)
        }
    }

    /// In every rank that people have, 600 of their calls a second meet 30,000 of the flood's.
    fn assert_served_in_own_rank(people: Sender, flood: Sender) {
        for &rank in &Rank::VARIANTS[..Hostile as usize] {
            let rates = [(rank, flood, 30_000), (rank, people, 600)];
            assert_eq!(offer_from(&mut serving(), rates)[1], 600, "{rank:?}");
        }
    }

    #[test]
    fn no_fixed_set_of_tokens_starves_whoever_has_signed_in_since() {
        assert_served_in_own_rank(sender(0, 1001, 20), sender(0, 1000, 1));
    }

    #[test]
    fn bursts_and_copies_do_not_starve_a_first_try_however_old_its_sign_in() {
        assert_served_in_own_rank(sender(0, 1000, 2), sender(0, 2000, 3));
    }

    #[test]
    fn a_thief_who_lies_about_his_passes_does_not_starve_a_gateway_in_any_rank() {
        for &rank in &Rank::VARIANTS[..Hostile as usize] {
            let rates = [
                (Finishing, liar(1), 100_000),
                (rank, sender(0, 1000, 1), 900),
            ];
            assert_eq!(offer_from(&mut serving(), rates), [1100, 900], "{rank:?}");
        }
    }

    #[test]
    fn busy_gateways_share_equally_what_the_others_leave() {
        let rates = [
            (Opening, liar(0), 200),
            (Common, liar(1), 3000),
            (Finishing, liar(2), 30_000),
        ];
        assert_eq!(offer_from(&mut serving(), rates), [200, 900, 900]);
        assert_eq!(offer(&mut serving(), [(Opening, 3000)]), [2000]);
    }

    #[test]
    fn one_gateways_suspects_wait_for_the_people_of_another() {
        let rates = [(Hostile, liar(0), 200), (Common, liar(1), 3000)];
        assert_eq!(offer_from(&mut serving(), rates), [0, 2000]);
    }

    #[test]
    fn a_flood_of_the_best_ranks_leaves_turns_for_opens_flooded_accounts_and_last_guesses() {
        let rates = [(Finishing, 100_000), (Opening, 450)];
        assert_eq!(offer(&mut serving(), rates)[1], 450);
        let rates = [
            (Finishing, 50_000),
            (Opening, 50_000),
            (Flooded, 50),
            (Repeated, 50),
        ];
        assert_eq!(offer(&mut serving(), rates)[2..], [50, 50]);
    }

    #[test]
    fn with_time_to_spare_nobody_is_refused() {
        let rates = [(Opening, 900), (Common, 700), (Hostile, 200)];
        assert_eq!(offer(&mut serving(), rates), [900, 700, 200]);
    }

    #[test]
    fn a_gateway_that_floods_is_refused_and_told_so_and_the_others_are_not() {
        let rates = [
            (Opening, liar(0), 600),
            (Repeated, liar(1), 600),
            (Opening, liar(2), 200_000),
        ];
        let mut queue = serving();
        assert_eq!(offer_from(&mut queue, rates), [600, 600, 800]);
        let rooms = [0, 1, 2].map(|gateway| queue.room(Duration::from_secs(10), gateway));
        assert_eq!(rooms, [Room::Everyone, Room::Everyone, Room::Full]);
        assert!(std::iter::from_fn(|| queue.pop()).count() <= MAX_WAITING);
    }

    #[test]
    fn an_idle_box_serves_only_so_many_hostile_calls() {
        let [served] = offer(&mut serving(), [(Hostile, 20_000)]);
        assert!(served.abs_diff(HOSTILE_PER_SECOND as usize) < 20);
    }

    #[test]
    fn too_many_honest_people_keep_the_box_busy_and_what_was_opened_is_finished() {
        let rates = [(Opening, 40_000), (Finishing, 1000)];
        assert_eq!(offer(&mut serving(), rates), [1000, 1000]);
    }

    #[test]
    fn one_sender_does_not_take_all_hostile_calls() {
        let [flood, owner] = offer(&mut serving(), [(Hostile, 20_000), (Hostile, 20)]);
        assert_eq!(owner, 20);
        assert!((flood + owner).abs_diff(HOSTILE_PER_SECOND as usize) < 20);
    }

    #[test]
    #[ignore = "slow"]
    fn no_flood_of_another_rank_shuts_out_common_calls_a_flooded_account_or_an_owners_last_guess() {
        let in_turn = [Flooded, Common, Repeated];
        for honest in in_turn {
            for flood in in_turn.into_iter().filter(|rank| *rank != honest) {
                let [_, served] = offer(&mut serving(), [(flood, 100_000), (honest, 100)]);
                assert_eq!(served, 100, "{honest:?} in a flood of {flood:?}");
            }
        }
        let rates = [(Common, 50_000), (Hostile, 50_000), (Opening, 1900)];
        assert_eq!(offer(&mut serving(), rates)[2], 1900);
        let rates = [(Common, 100_000), (Flooded, 900)];
        assert_eq!(offer(&mut serving(), rates)[1], 900);
        let rates = [(Common, 1700), (Repeated, 100_000)];
        assert_eq!(offer(&mut serving(), rates), [1700, 300]);
    }

    #[test]
    #[ignore = "slow"]
    fn a_gateway_that_carries_a_flood_of_copies_still_serves_its_people() {
        let rates = [(Common, 100_000), (Repeated, 100_000), (Opening, 900)];
        assert_eq!(offer(&mut serving(), rates)[2], 900);
        let rates = [(Common, 100_000), (Finishing, 1800)];
        assert_eq!(offer(&mut serving(), rates)[1], 1800);
        let rates = [(Flooded, 100_000), (Opening, 900)];
        assert_eq!(offer(&mut serving(), rates)[1], 900);
    }

    /// They have one stolen key. See `journal/bugs/a-proven-link-lies.md`.
    #[test]
    fn false_gateways_that_lie_about_old_passes_do_not_starve_a_true_one() {
        let served = |addresses: usize, date, calls| {
            let thief = |at| Sender {
                gateway: 1,
                ..sender(1 + (at % addresses) as u8, date, calls)
            };
            let rates: [_; 101] = std::array::from_fn(|at| match at {
                0 => (Opening, sender(0, 1001, 1), 600),
                _ => (Opening, thief(at), 300),
            });
            offer_from(&mut serving(), rates)[0]
        };
        assert_eq!(served(100, 1000, 1), 600);
        assert_eq!(served(1, u64::MAX, 0), 600);
        assert_eq!(served(100, u64::MAX, 0), 600);
    }

    /// Many tokens that are as new as an owner's, and have each had as many calls. See `journal/bugs/fresh-token-flood.md`.
    #[test]
    #[should_panic(expected = "known issue")]
    fn a_last_guess_is_served_in_a_flood_of_tokens_that_are_as_much_used() {
        let [owners] = offer(&mut serving(), [(Repeated, 100)]);
        assert_eq!(owners, 100);
        let [owners, _] = offer(&mut serving(), [(Repeated, 100), (Repeated, 20_000)]);
        assert_eq!(owners, 100, "known issue: the flood ranks as owners do");
    }

    #[test]
    #[should_panic(expected = "known issue")]
    fn people_are_served_in_a_flood_that_has_a_fresh_account_for_every_call() {
        let [people, _] = offer(&mut serving(), [(Opening, 600), (Opening, 1000)]);
        assert_eq!(people, 600);
        let [people, _] = offer(&mut serving(), [(Opening, 600), (Opening, 20_000)]);
        assert_eq!(people, 600, "known issue: the flood ranks as people do");
    }

    /// The flood's calls are `Flooded` once it has come round its accounts, and so are those of their owners.
    #[test]
    #[should_panic(expected = "known issue")]
    fn people_are_served_in_a_flood_that_has_a_fresh_token_for_every_call() {
        let rates = [(Opening, 600), (Flooded, 100), (Flooded, 20_000)];
        let [others, owners, _] = offer(&mut serving(), rates);
        assert_eq!(others, 600);
        assert_eq!(owners, 100, "known issue: the flood ranks as owners do");
    }

    #[test]
    fn a_growing_backlog_stops_hostile_calls_then_opens_and_then_finishes() {
        let served = [0.2, 0.25, 0.9, 1.0, 2.0].map(|backlog| {
            let mut queue = serving();
            queue.pressure.backlog = backlog;
            offer(
                &mut queue,
                [(Finishing, 500), (Opening, 500), (Hostile, 100)],
            )
        });
        let (all, honest) = ([500, 500, 100], [500, 500, 0]);
        assert_eq!(served, [all, honest, honest, [500, 0, 0], [0; 3]]);
    }

    #[test]
    fn gateways_hear_of_a_queue_before_any_honest_call_is_refused() {
        assert_eq!(Queue::<()>::default().room(FULL_WAIT, 0), Room::NoMajority);
        let mut queue = serving();
        queue.push(Duration::ZERO, Opening, Sender::default(), 7);
        assert_eq!(queue.room(FULL_WAIT, 0), Room::Everyone);
        assert_eq!(queue.room(LONGEST_WAIT, 0), Room::Full);
        assert_eq!(queue.pop_overdue(LONGEST_WAIT), None);
        assert_eq!(queue.pop_overdue(2 * LONGEST_WAIT), Some((Opening, 7)));
        assert_eq!(queue.room(2 * LONGEST_WAIT, 0), Room::Everyone);
    }
}
