//! The one queue in which calls wait for a thread: best rank first, and oldest first within a rank.
//!
//! The ranks in the middle take turns. A flood can fill any of them, and each has honest people too.

use std::collections::VecDeque;
use std::time::Duration;

use hushvault_link::Room;
use strum::{EnumCount, IntoStaticStr, VariantArray};

use crate::policy::tuning::{
    COMMON_IN_A_TURN, FINISHES_IN_A_TURN, FULL_WAIT, HOSTILE_PER_SECOND, HOSTILE_SHARES,
    LONGEST_WAIT, MAX_WAITING,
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
    /// By rank, each with the time at which it came.
    waiting: [VecDeque<(Duration, T)>; Rank::COUNT],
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
    ///
    /// `sender` stands for the call's token, or for its link while the token is unknown.
    pub fn push(&mut self, now: Duration, rank: Rank, sender: u8, call: T) -> Option<(Rank, T)> {
        if rank == Rank::Hostile && !self.pay_for_hostile(now, sender) {
            return Some((rank, call));
        }
        self.waiting[rank as usize].push_back((now, call));
        if self.waiting.iter().map(VecDeque::len).sum::<usize>() <= MAX_WAITING {
            return None;
        }
        let longest = IN_TURN.map(|(rank, _)| (self.waiting[rank as usize].len(), rank));
        let (_, longest) = longest.into_iter().max()?;
        let mut worst_first = [Rank::Hostile, longest, Rank::Opening, Rank::Finishing].into_iter();
        worst_first.find_map(|rank| Some((rank, self.waiting[rank as usize].pop_front()?.1)))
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
        self.waiting[rank as usize].is_empty()
    }

    /// The next call to serve. While the logs are behind there is none, since it would only put them further behind.
    pub fn pop(&mut self) -> Option<(Rank, T)> {
        self.pop_of(Rank::Finishing)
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
        let next = self.waiting[rank as usize].pop_front_if(|_| self.pressure.backlog < most);
        Some((rank, next?.1))
    }

    /// A call that has waited too long, and must be refused.
    pub fn pop_overdue(&mut self, now: Duration) -> Option<(Rank, T)> {
        Rank::VARIANTS.iter().find_map(|&rank| {
            let is_overdue = |(since, _): &mut (Duration, T)| *since + LONGEST_WAIT < now;
            Some((
                rank,
                self.waiting[rank as usize].pop_front_if(is_overdue)?.1,
            ))
        })
    }

    /// For how long the oldest call with nothing against it has waited.
    pub fn wait(&self, now: Duration) -> Duration {
        let unsuspected = &self.waiting[..Rank::Repeated as usize];
        let oldest = unsuspected.iter().filter_map(VecDeque::front);
        now.saturating_sub(oldest.map(|(since, _)| *since).min().unwrap_or(now))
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
    use super::Rank::*;
    use super::*;

    fn serving() -> Queue<usize> {
        let mut queue = Queue::default();
        queue.pressure.serving = true;
        queue
    }

    /// Offers each rank at its rate, for ten seconds, to a box that serves 2,000 calls a second. Gives how many of
    /// each were served in a second.
    fn offer<const N: usize>(queue: &mut Queue<usize>, rates: [(Rank, usize); N]) -> [usize; N] {
        let mut served = [0; N];
        for ms in 0..10_000 {
            let now = Duration::from_millis(ms as u64);
            for (at, (rank, rate)) in rates.into_iter().enumerate() {
                (ms * rate / 1000..(ms + 1) * rate / 1000)
                    .for_each(|_| _ = queue.push(now, rank, at as u8, at));
            }
            while queue.pop_overdue(now).is_some() {}
            std::iter::from_fn(|| queue.pop())
                .take(2)
                .for_each(|(_, at)| served[at] += 1);
        }
        served.map(|count| (count + 5) / 10)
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
    fn gateways_without_standing_keep_up_with_the_copies_that_are_served() {
        let rates = [(Common, 100_000), (Repeated, 100_000), (Stranger, 900)];
        assert_eq!(offer(&mut serving(), rates)[2], 900);
        let rates = [(Common, 100_000), (StrangersFinish, 1800)];
        assert_eq!(offer(&mut serving(), rates)[1], 1800);
        let rates = [(Flooded, 100_000), (Stranger, 900)];
        assert_eq!(offer(&mut serving(), rates)[1], 900);
    }

    /// Many tokens that have each had as many calls as an owner's. See `journal/bugs/fresh-token-flood.md`.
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
        queue.push(Duration::ZERO, Opening, 0, 7);
        assert_eq!(queue.room(FULL_WAIT), Room::Everyone);
        assert_eq!(queue.room(LONGEST_WAIT), Room::Full);
        assert_eq!(queue.pop_overdue(LONGEST_WAIT), None);
        assert_eq!(queue.pop_overdue(2 * LONGEST_WAIT), Some((Opening, 7)));
        assert_eq!(queue.room(2 * LONGEST_WAIT), Room::Everyone);
    }
}
