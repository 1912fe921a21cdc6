//! The one queue in which calls wait for a thread: best rank first, and oldest first within a rank.

use std::collections::VecDeque;
use std::time::Duration;

use hushvault_link::Room;
use strum::{EnumCount, IntoStaticStr, VariantArray};

use crate::policy::tuning::{FULL_WAIT, HOSTILE_PER_SECOND, LONGEST_WAIT, MAX_WAITING};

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
    /// A token that has had more than a few tries, a call that this box has served before, or a stranger's `finish`.
    Repeated,
    /// An `open` on a link that is new, or has carried too much junk.
    Stranger,
    Hostile,
}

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
    pub pressure: Pressure,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Self {
            waiting: Default::default(),
            hostile_until: Duration::ZERO,
            pressure: Pressure::default(),
        }
    }
}

impl<T> Queue<T> {
    /// Gives the call that must be refused to make room, which may be this one.
    pub fn push(&mut self, now: Duration, rank: Rank, call: T) -> Option<(Rank, T)> {
        if rank == Rank::Hostile {
            if self.hostile_until > now + LONGEST_WAIT {
                return Some((rank, call));
            }
            self.hostile_until =
                self.hostile_until.max(now) + Duration::from_secs(1) / HOSTILE_PER_SECOND;
        }
        self.waiting[rank as usize].push_back((now, call));
        if self.waiting.iter().map(VecDeque::len).sum::<usize>() <= MAX_WAITING {
            return None;
        }
        let mut worst_first = Rank::VARIANTS.iter().rev();
        worst_first.find_map(|rank| Some((*rank, self.waiting[*rank as usize].pop_front()?.1)))
    }

    pub fn has_none_of(&self, rank: Rank) -> bool {
        self.waiting[rank as usize].is_empty()
    }

    /// The next call to serve. While the logs are behind there is none, since it would only put them further behind.
    pub fn pop(&mut self) -> Option<(Rank, T)> {
        Rank::VARIANTS.iter().find_map(|&rank| {
            // What was opened is finished. Hostile calls must not be what keeps the logs behind.
            let most = match rank {
                Rank::Finishing => 2.0,
                Rank::Hostile => 0.25,
                _ => 1.0,
            };
            let next = self.waiting[rank as usize].pop_front_if(|_| self.pressure.backlog < most);
            Some((rank, next?.1))
        })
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
    use super::Rank::{Finishing, Hostile, Opening, Repeated, Stranger};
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
                    .for_each(|_| _ = queue.push(now, rank, at));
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
    #[should_panic(expected = "known issue")]
    fn people_are_served_in_a_flood_that_has_a_fresh_token_for_every_call() {
        assert_eq!(
            offer(&mut serving(), [(Opening, 600), (Opening, 1000)])[0],
            600
        );
        let [people, _] = offer(&mut serving(), [(Opening, 600), (Opening, 20_000)]);
        assert_eq!(people, 600, "known issue: the flood ranks as people do");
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
        queue.push(Duration::ZERO, Opening, 7);
        assert_eq!(queue.room(FULL_WAIT), Room::Everyone);
        assert_eq!(queue.room(LONGEST_WAIT), Room::Full);
        assert_eq!(queue.pop_overdue(LONGEST_WAIT), None);
        assert_eq!(queue.pop_overdue(2 * LONGEST_WAIT), Some((Opening, 7)));
        assert_eq!(queue.room(2 * LONGEST_WAIT), Room::Everyone);
    }
}
