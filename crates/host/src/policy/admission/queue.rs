//! The one queue in which calls wait for a thread: best rank first, and a [`Line`] for each rank.
//!
//! The ranks in the middle take turns. A flood can fill any of them, and each has honest people too.

use std::time::Duration;

use hushvault_link::Room;
use strum::{EnumCount, IntoStaticStr, VariantArray};

use super::line::{Line, Sender};
use crate::policy::tuning::{
    COMMON_IN_A_TURN, FINISHES_IN_A_TURN, FULL_WAIT, HOSTILE_PER_SECOND, HOSTILE_SHARES,
    LONGEST_WAIT, MAX_WAITING, OPENS_TURN, OWNERS_TURN,
};

/// Best first.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, EnumCount, IntoStaticStr, VariantArray,
)]
#[strum(serialize_all = "snake_case")]
pub enum Rank {
    /// A `finish` with nothing against it. Refusing one would waste what its `open` has cost.
    Finishing,
    /// An `open` on a proven link, which could be anyone's.
    Opening,
    /// Either, for an account that many tokens have lately been used on.
    Flooded,
    /// Any of those, at a box that is not designated for it.
    Common,
    /// A token that has had more than a few tries, or a call that this box has served before.
    Repeated,
    /// A `finish` that has yet to be opened, on a link that is new or has carried too much junk.
    StrangersFinish,
    /// Likewise an `open`.
    Stranger,
    Hostile,
}

/// Each with the most calls that it gets in one turn. Strangers get so many for each call in the last turn of the busier
/// of the first two, since the copies which fill those ranks also make strangers of honest gateways.
const IN_TURN: [(Rank, usize); 5] = [
    (Rank::Flooded, COMMON_IN_A_TURN),
    (Rank::Common, COMMON_IN_A_TURN),
    (Rank::Repeated, 1),
    (Rank::StrangersFinish, FINISHES_IN_A_TURN),
    (Rank::Stranger, 1),
];

/// What the vault says of itself. The default is that of a box which does not serve yet.
#[derive(Clone, Copy, Default)]
pub struct Pressure {
    pub serving: bool,
    /// Its attempts that are late to commit, as a share of what it may have.
    pub backlog: f32,
}

pub struct Queue<T> {
    waiting: [Line<T>; Rank::COUNT],
    /// Counts up to [`OWNERS_TURN`].
    pops: usize,
    /// When the hostile calls so far will have been paid for, at their fixed rate.
    hostile_until: Duration,
    /// The same for each sender, at the rate of one share.
    senders_until: [Duration; 256],
    /// Whose turn it is, and how many calls it has had in this one.
    turn: (usize, usize),
    /// How many calls each of the first two had in its last turn.
    in_last_turn: [usize; 2],
    pub pressure: Pressure,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Self {
            waiting: Default::default(),
            pops: 0,
            hostile_until: Duration::ZERO,
            senders_until: [Duration::ZERO; _],
            turn: (0, 0),
            in_last_turn: [0; 2],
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
        self.waiting[rank as usize].push(now, sender, call);
        if self.waiting.iter().map(Line::len).sum::<usize>() <= MAX_WAITING {
            return None;
        }
        // Going by rank instead would leave no room for those who have turns beside a flood of the best.
        let ranks = Rank::VARIANTS.iter().copied();
        let longest = ranks.max_by_key(|rank| self.waiting[*rank as usize].len())?;
        let mut worst_first = [Rank::Hostile, longest].into_iter();
        worst_first.find_map(|rank| Some((rank, self.waiting[rank as usize].pop_oldest()?)))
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
        self.waiting[rank as usize].len() == 0
    }

    /// The next call to serve. While the logs are behind there is none, since it would only put them further behind.
    pub fn pop(&mut self) -> Option<(Rank, T)> {
        // A fixed set of tokens can fill the best ranks too, so those must not have every turn.
        self.pops = (self.pops + 1) % OWNERS_TURN;
        let first = match self.pops {
            1 => Rank::Flooded,
            2 => Rank::Repeated,
            pops if pops.is_multiple_of(OPENS_TURN) => Rank::Opening,
            _ => Rank::Finishing,
        };
        self.pop_of(first)
            .or_else(|| self.pop_of(Rank::Finishing))
            .or_else(|| self.pop_of(Rank::Opening))
            .or_else(|| self.pop_in_turn())
            .or_else(|| self.pop_of(Rank::Hostile))
    }

    fn pop_in_turn(&mut self) -> Option<(Rank, T)> {
        (0..=IN_TURN.len()).find_map(|_| {
            let (at, had) = self.turn;
            let (rank, mut most) = IN_TURN[at];
            if rank >= Rank::StrangersFinish {
                most *= self.in_last_turn.into_iter().fold(1, usize::max);
            }
            let next = (had < most).then(|| self.pop_of(rank)).flatten();
            if let Some(last) = self.in_last_turn.get_mut(at) {
                *last = had;
            }
            self.turn = match next {
                Some(_) => (at, had + 1),
                None => ((at + 1) % IN_TURN.len(), 0),
            };
            next
        })
    }

    fn pop_of(&mut self, rank: Rank) -> Option<(Rank, T)> {
        // What was opened is finished. Hostile calls must not be what keeps the logs behind.
        let most = match rank {
            Rank::Finishing => 2.0,
            Rank::Hostile => 0.25,
            _ => 1.0,
        };
        let line = (self.pressure.backlog < most).then_some(&mut self.waiting[rank as usize])?;
        Some((rank, line.pop_next()?))
    }

    /// A call that has waited too long, and must be refused.
    pub fn pop_overdue(&mut self, now: Duration) -> Option<(Rank, T)> {
        Rank::VARIANTS.iter().find_map(|&rank| {
            let line = &mut self.waiting[rank as usize];
            line.since().filter(|since| *since + LONGEST_WAIT < now)?;
            Some((rank, line.pop_oldest()?))
        })
    }

    /// For how long the oldest call with nothing against it has waited.
    pub fn wait(&self, now: Duration) -> Duration {
        let unsuspected = &self.waiting[..Rank::Repeated as usize];
        let oldest = unsuspected.iter().filter_map(Line::since).min();
        now.saturating_sub(oldest.unwrap_or(now))
    }

    /// What to tell the gateways, so that they send elsewhere before this box has to refuse.
    pub fn room(&self, now: Duration) -> Room {
        if !self.pressure.serving {
            Room::NoMajority
        } else if self.wait(now) > FULL_WAIT || self.pressure.backlog >= 1.0 {
            Room::Full
        } else {
            Room::Everyone
        }
    }
}

#[cfg(test)]
mod tests {
    use hushvault_link::Freshness;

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
        Sender { name, freshness }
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
    fn a_stranger_who_lies_about_his_passes_does_not_starve_a_gateway() {
        let rates = [
            (Stranger, sender(1, u64::MAX, 0), 100_000),
            (Stranger, sender(2, 1000, 1), 300),
        ];
        assert_eq!(offer_from(&mut serving(), rates)[1], 300);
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
        let rates = [(Opening, 900), (Stranger, 700), (Hostile, 200)];
        assert_eq!(offer(&mut serving(), rates), [900, 700, 200]);
    }

    #[test]
    fn the_worst_rank_is_refused_first_and_the_others_not_at_all() {
        let rates = [(Opening, 600), (Repeated, 600), (Stranger, 200_000)];
        let mut queue = serving();
        assert_eq!(offer(&mut queue, rates), [600, 600, 800]);
        assert_eq!(queue.room(Duration::from_secs(10)), Room::Everyone);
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

    /// An honest gateway is a stranger when it is new, and once it has carried a flood's copies.
    #[test]
    #[ignore = "slow"]
    fn no_flood_of_another_rank_shuts_out_a_gateway_without_standing_or_an_owners_last_guess() {
        for (honest, _) in IN_TURN {
            for (flood, _) in IN_TURN.into_iter().filter(|(rank, _)| *rank != honest) {
                let [_, served] = offer(&mut serving(), [(flood, 100_000), (honest, 100)]);
                assert_eq!(served, 100, "{honest:?} in a flood of {flood:?}");
            }
        }
        let rates = [(Common, 50_000), (StrangersFinish, 50_000), (Opening, 1900)];
        assert_eq!(offer(&mut serving(), rates)[2], 1900);
        let rates = [(Common, 100_000), (Flooded, 900)];
        assert_eq!(offer(&mut serving(), rates)[1], 900);
        let rates = [(Common, 1700), (Repeated, 100_000)];
        assert_eq!(offer(&mut serving(), rates), [1700, 300]);
    }

    /// The copies that fill `Common` are what has cost the gateways their standing.
    #[test]
    #[ignore = "slow"]
    fn gateways_without_standing_keep_up_with_the_copies_that_are_served() {
        let rates = [(Common, 100_000), (Repeated, 100_000), (Stranger, 900)];
        assert_eq!(offer(&mut serving(), rates)[2], 900);
        let rates = [(Common, 100_000), (StrangersFinish, 1800)];
        assert_eq!(offer(&mut serving(), rates)[1], 1800);
        let rates = [(Flooded, 100_000), (Stranger, 900)];
        assert_eq!(offer(&mut serving(), rates)[1], 900);
    }

    /// Each of its links is proven, and so believed. See `journal/bugs/a-proven-link-lies.md`.
    #[test]
    #[should_panic(expected = "known issue")]
    fn false_gateways_that_lie_about_old_passes_do_not_starve_a_true_one() {
        let served = |addresses: usize, date, calls| {
            let rates: [_; 101] = std::array::from_fn(|at| match at {
                0 => (Opening, sender(0, 1001, 1), 600),
                _ => (
                    Opening,
                    sender(1 + (at % addresses) as u8, date, calls),
                    300,
                ),
            });
            offer_from(&mut serving(), rates)[0]
        };
        assert_eq!(served(100, 1000, 1), 600);
        assert!(served(1, u64::MAX, 0) >= 2000 / 3 / 2);
        let people = served(100, u64::MAX, 0);
        assert_eq!(people, 600, "known issue: it has one sender's turns");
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
        assert_eq!(Queue::<()>::default().room(FULL_WAIT), Room::NoMajority);
        let mut queue = serving();
        queue.push(Duration::ZERO, Opening, Sender::default(), 7);
        assert_eq!(queue.room(FULL_WAIT), Room::Everyone);
        assert_eq!(queue.room(LONGEST_WAIT), Room::Full);
        assert_eq!(queue.pop_overdue(LONGEST_WAIT), None);
        assert_eq!(queue.pop_overdue(2 * LONGEST_WAIT), Some((Opening, 7)));
        assert_eq!(queue.room(2 * LONGEST_WAIT), Room::Everyone);
    }
}
