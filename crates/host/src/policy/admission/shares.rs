//! Where calls wait for a thread. Each gateway has a [`Queue`], and they take turns.
//!
//! So whatever one gateway sends, and whatever it claims, each other gets as many calls served. A gateway with nothing
//! waiting has no turn, which leaves more for the rest.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::time::Duration;

use hushvault_link::Room;
use hushvault_link::queue::{LONGEST_WAIT, Queue};
use strum::VariantArray;

use super::{Priority, Rank};
use crate::policy::tuning::{
    FULL_WAIT, HOSTILE_PER_SECOND, HOSTILE_SHARES, MAX_WAITING, SHORT_WAIT,
};

/// Tells gateways apart, within one box.
pub type GatewayNumber = u64;

/// What the vault says of itself. The default is that of a box which does not serve yet.
#[derive(Clone, Copy, Default)]
pub struct Pressure {
    pub serving: bool,
    pub hears_a_majority: bool,
    /// Its attempts that are late to commit, as a share of what it may have.
    pub backlog: f32,
}

pub struct Shares<T> {
    queues: BTreeMap<GatewayNumber, Queue<T>>,
    /// Who had the last turn.
    served: GatewayNumber,
    waiting: usize,
    /// When the hostile calls so far will have been paid for, at their fixed rate.
    hostile_until: Duration,
    /// The same for each sender, at the rate of one share.
    senders_until: [Duration; 256],
    pub pressure: Pressure,
}

impl<T> Default for Shares<T> {
    fn default() -> Self {
        Self {
            queues: BTreeMap::new(),
            served: 0,
            waiting: 0,
            hostile_until: Duration::ZERO,
            senders_until: [Duration::ZERO; _],
            pressure: Pressure::default(),
        }
    }
}

impl<T> Shares<T> {
    /// Gives the call that must be refused to make room, which may be this one.
    pub fn push(
        &mut self,
        now: Duration,
        gateway: GatewayNumber,
        priority: Priority,
        call: T,
    ) -> Option<(Rank, T)> {
        if (priority.hostile_sender).is_some_and(|sender| !self.pay_for_hostile(now, sender)) {
            return Some((priority.rank, call));
        }
        let queue = self.queues.entry(gateway);
        let queue = queue.or_insert_with(|| Queue::new(SHORT_WAIT));
        queue.push(now, priority.rank, priority.freshness, call);
        if self.waiting < MAX_WAITING {
            self.waiting += 1;
            return None;
        }
        self.queues
            .values_mut()
            .max_by_key(|it| it.len())?
            .shed(now)
    }

    /// Only half of what may be owed is open to a sender who has had more than a share.
    fn pay_for_hostile(&mut self, now: Duration, sender: u8) -> bool {
        let price = Duration::from_secs(1) / HOSTILE_PER_SECOND;
        let own = &mut self.senders_until[usize::from(sender)];
        let is_heavy = *own > now + LONGEST_WAIT;
        // Hostile calls must not be what keeps the logs behind.
        if self.hostile_until > now + LONGEST_WAIT / (1 + u32::from(is_heavy))
            || self.pressure.backlog >= 0.25
        {
            return false;
        }
        self.hostile_until = self.hostile_until.max(now) + price;
        *own = (*own).clamp(now, now + 2 * LONGEST_WAIT) + price * HOSTILE_SHARES;
        true
    }

    /// Whether hostile calls come faster than they may be served.
    pub fn is_flooded(&self, now: Duration) -> bool {
        self.hostile_until > now + LONGEST_WAIT / 4
    }

    pub fn len(&self) -> usize {
        self.waiting
    }

    pub fn is_empty(&self) -> bool {
        self.waiting == 0
    }

    /// The next call to serve. While the logs are behind, more calls would only put them further behind.
    pub fn pop(&mut self, now: Duration) -> Option<(Rank, T)> {
        let backlog = self.pressure.backlog;
        let wanted = |rank| backlog < if rank == Rank::Finishing { 2.0 } else { 1.0 };
        let round = [
            (Excluded(self.served), Unbounded),
            (Unbounded, Included(self.served)),
        ];
        let (gateway, call) = round.into_iter().find_map(|part| {
            let mut waiting = self.queues.range_mut(part).filter(|(_, it)| !it.is_empty());
            waiting.find_map(|(gateway, queue)| Some((*gateway, queue.pop(now, wanted)?)))
        })?;
        (self.served, self.waiting) = (gateway, self.waiting - 1);
        Some(call)
    }

    /// Takes out the calls that have waited too long, which must be refused.
    pub fn take_overdue(&mut self, now: Duration) -> Vec<(Rank, T)> {
        let mut overdue = Vec::new();
        for queue in self.queues.values_mut() {
            overdue.extend(std::iter::from_fn(|| queue.pop_overdue(now)));
        }
        self.waiting -= overdue.len();
        overdue
    }

    /// For how long the oldest call with nothing against it has waited.
    pub fn wait(&self, now: Duration) -> Duration {
        let waits = self.queues.values().map(|queue| wait(queue, now));
        waits.max().unwrap_or_default()
    }

    /// Whether one more call would be served only in place of another.
    pub fn is_saturated(&self, now: Duration) -> bool {
        let is_behind = |queue| Rank::VARIANTS.iter().any(|it| is_behind(queue, now, *it));
        self.queues.values().any(is_behind)
    }

    /// What to tell a gateway, so that it sends elsewhere before this box has to refuse.
    pub fn room(&self, now: Duration, gateway: GatewayNumber) -> Room {
        let queue = self.queues.get(&gateway);
        let is_behind = |rank| queue.is_some_and(|it| is_behind(it, now, rank));
        if !self.pressure.serving && self.pressure.hears_a_majority {
            Room::Unready
        } else if !self.pressure.serving {
            Room::NoMajority
        } else if is_behind(Rank::Finishing) || self.pressure.backlog >= 1.0 {
            Room::Full
        } else if is_behind(Rank::Opening) {
            Room::Crowded
        } else {
            Room::Everyone
        }
    }
}

fn is_behind<T>(queue: &Queue<T>, now: Duration, rank: Rank) -> bool {
    queue.wait(now, rank) > Some(FULL_WAIT) || queue.is_overloaded(now, rank)
}

fn wait<T>(queue: &Queue<T>, now: Duration) -> Duration {
    let [finishes, opens] = [Rank::Finishing, Rank::Opening].map(|rank| queue.wait(now, rank));
    finishes.max(opens).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use hushvault_link::Freshness;

    use super::Rank::*;
    use super::*;

    /// A gateway, and how its calls stand.
    type Calls = (GatewayNumber, Priority);

    fn calls(rank: Rank, date: u64, calls: u8) -> Calls {
        let mut priority = Priority::of(rank);
        priority.freshness = Freshness { date, calls };
        (0, priority)
    }

    fn new(rank: Rank) -> Calls {
        calls(rank, 1000, 1)
    }

    fn last_guesses() -> Calls {
        calls(Repeated, 1000, 20)
    }

    /// Nothing tells the flood's calls from the owners'.
    fn flooded_accounts() -> Calls {
        new(Deferred)
    }

    fn copies() -> Calls {
        calls(Deferred, 1000, 4)
    }

    fn hostile(sender: u8) -> Calls {
        let (gateway, mut priority) = calls(Deferred, 1000, 50);
        priority.hostile_sender = Some(sender);
        (gateway, priority)
    }

    /// A gateway that calls every pass the newest, and unused.
    fn liar(gateway: GatewayNumber, rank: Rank) -> Calls {
        (gateway, calls(rank, u64::MAX, 0).1)
    }

    fn serving() -> Shares<(usize, Duration)> {
        let mut shares = Shares::default();
        shares.pressure.serving = true;
        shares
    }

    /// Offers each kind of call at its rate, for ten seconds, to a box that serves 2,000 calls a second. Gives for how
    /// long each of those that were served had waited.
    fn waits<const N: usize>(
        shares: &mut Shares<(usize, Duration)>,
        rates: [(Calls, usize); N],
    ) -> [Vec<Duration>; N] {
        let mut waits = [const { Vec::new() }; N];
        for ms in 0..10_000 {
            let now = Duration::from_millis(ms as u64);
            // No kind is always the last to come.
            for at in (0..N).map(|at| (at + ms) % N) {
                let ((gateway, priority), rate) = rates[at];
                (ms * rate / 1000..(ms + 1) * rate / 1000)
                    .for_each(|_| _ = shares.push(now, gateway, priority, (at, now)));
            }
            shares.take_overdue(now);
            let served = std::iter::from_fn(|| shares.pop(now)).take(2);
            served.for_each(|(_, (at, since))| waits[at].push(now - since));
        }
        waits
    }

    /// How many of each were served in a second.
    fn offer<const N: usize>(rates: [(Calls, usize); N]) -> [usize; N] {
        waits(&mut serving(), rates).map(|waits| (waits.len() + 5) / 10)
    }

    /// In every rank, 600 of people's calls a second meet 30,000 of the flood's. Each is a date and a number of calls.
    fn assert_served_in_own_rank(people: (u64, u8), flood: (u64, u8)) {
        for &rank in Rank::VARIANTS {
            let [people, flood] = [people, flood].map(|(date, used)| calls(rank, date, used));
            assert_eq!(offer([(flood, 30_000), (people, 600)])[1], 600, "{rank:?}");
        }
    }

    #[test]
    fn no_fixed_set_of_tokens_starves_whoever_has_signed_in_since() {
        assert_served_in_own_rank((1001, 20), (1000, 1));
    }

    #[test]
    fn bursts_and_copies_do_not_starve_a_first_try_however_old_its_sign_in() {
        assert_served_in_own_rank((1000, 2), (2000, 3));
    }

    /// How many of so many first opens a second are served, beside 30,000 calls of a set that spends its first six each.
    fn served_in_a_burst(people: usize, signed_in: u64) -> usize {
        let [served, ..] = offer::<7>(std::array::from_fn(|nth| match nth {
            0 => (calls(Opening, signed_in, 1), people),
            _ => (calls(Opening, 2000, nth as u8), 5000),
        }));
        served
    }

    /// See `journal/bugs/fresh-token-flood.md`.
    #[test]
    fn a_burst_from_each_of_many_tokens_leaves_turns_for_older_sign_ins() {
        assert_eq!(served_in_a_burst(50, 1000), 50);
    }

    #[test]
    #[should_panic(expected = "known issue")]
    fn a_burst_from_each_of_many_tokens_starves_no_older_sign_in() {
        assert_eq!(served_in_a_burst(600, 2001), 600);
        assert_eq!(served_in_a_burst(600, 1000), 600, "known issue");
    }

    #[test]
    fn a_thief_who_lies_about_his_passes_does_not_starve_a_gateway_in_any_rank() {
        for &rank in Rank::VARIANTS {
            let rates = [(liar(1, Finishing), 100_000), (new(rank), 900)];
            assert_eq!(offer(rates), [1100, 900], "{rank:?}");
        }
    }

    /// They have one stolen key. See `journal/bugs/a-proven-link-lies.md`.
    #[test]
    fn false_gateways_that_lie_about_old_passes_do_not_starve_a_true_one() {
        for thieves in [(1, new(Opening).1), liar(1, Opening)] {
            let people = calls(Opening, 1001, 1);
            assert_eq!(offer([(people, 600), (thieves, 30_000)])[0], 600);
        }
    }

    #[test]
    fn busy_gateways_share_equally_what_the_others_leave() {
        let rates = [
            (liar(0, Opening), 200),
            (liar(1, Deferred), 3000),
            (liar(2, Finishing), 30_000),
        ];
        assert_eq!(offer(rates), [200, 900, 900]);
        assert_eq!(offer([(new(Opening), 3000)]), [2000]);
    }

    #[test]
    fn a_flood_of_the_best_ranks_leaves_turns_for_opens_flooded_accounts_and_last_guesses() {
        let rates = [(new(Finishing), 100_000), (new(Opening), 450)];
        assert_eq!(offer(rates)[1], 450);
        let rates = [
            (new(Finishing), 50_000),
            (new(Opening), 50_000),
            (flooded_accounts(), 50),
            (last_guesses(), 50),
        ];
        assert_eq!(offer(rates)[2..], [50, 50]);
    }

    /// See `journal/bugs/used-tokens-ranked-as-people.md`.
    #[test]
    fn a_flood_of_used_tokens_leaves_the_box_to_people() {
        let flood = calls(Repeated, 2000, 7);
        let rates = [(new(Opening), 900), (new(Finishing), 900), (flood, 50_000)];
        assert_eq!(offer(rates), [900, 900, 200]);
    }

    #[test]
    fn last_guesses_are_finished_in_a_crowd_of_opens() {
        let rates = [
            (new(Opening), 20_000),
            (new(Deferred), 20_000),
            (last_guesses(), 90),
        ];
        assert_eq!(offer(rates)[2], 90);
    }

    #[test]
    fn with_time_to_spare_nobody_is_refused() {
        let rates = [(new(Opening), 900), (copies(), 700), (hostile(0), 200)];
        assert_eq!(offer(rates), [900, 700, 200]);
    }

    #[test]
    fn a_gateway_that_floods_is_refused_and_told_so_and_the_others_are_not() {
        let rates = [
            (liar(0, Opening), 600),
            (liar(1, Deferred), 600),
            (liar(2, Opening), 200_000),
        ];
        let (mut shares, now) = (serving(), Duration::from_secs(10));
        let served = waits(&mut shares, rates).map(|waits| (waits.len() + 5) / 10);
        assert_eq!(served, [600, 600, 800]);
        let rooms = [0, 1, 2].map(|gateway| shares.room(now, gateway));
        assert_eq!(rooms, [Room::Everyone, Room::Everyone, Room::Crowded]);
        assert!(std::iter::from_fn(|| shares.pop(now)).count() <= MAX_WAITING);
        assert!(shares.is_empty());
    }

    #[test]
    fn an_idle_box_serves_only_so_many_hostile_calls() {
        let [served] = offer([(hostile(0), 20_000)]);
        assert!(served.abs_diff(HOSTILE_PER_SECOND as usize) < 20);
    }

    #[test]
    fn too_many_honest_people_keep_the_box_busy_and_what_was_opened_is_finished() {
        let rates = [(new(Opening), 40_000), (new(Finishing), 1000)];
        assert_eq!(offer(rates), [1000, 1000]);
    }

    #[test]
    fn in_an_overload_those_who_are_served_hardly_wait() {
        let [mut waits] = waits(&mut serving(), [(new(Opening), 2800)]);
        waits.sort();
        assert_eq!(waits.len(), 20_000);
        assert!(waits[18_000] < Duration::from_millis(2));
    }

    #[test]
    fn a_burst_of_finishes_leaves_no_queue_in_which_every_later_one_waits() {
        let mut shares = serving();
        for _ in 0..300 {
            shares.push(Duration::ZERO, 0, new(Finishing).1, (0, Duration::ZERO));
        }
        let [waits] = waits(&mut shares, [(new(Finishing), 2000)]);
        let late = waits.iter().filter(|it| it.as_millis() > 100).count();
        assert!(waits.len() == 20_000 && late <= 300, "{late}");
    }

    /// See `journal/bugs/a-stall-ends-in-refusals.md`. The calls wait in the queue, or else unread on their link.
    #[test]
    fn a_short_stall_costs_no_refusal_while_there_is_time_to_spare() {
        for (rate, stall_ms) in [(1000, 180), (1500, 100), (1500, 180), (1800, 100)] {
            for (rank, is_read) in [(Opening, true), (Finishing, true), (Finishing, false)] {
                let (mut shares, mut sent, mut served) = (serving(), 0, 0);
                for ms in 0..5000 {
                    let now = Duration::from_millis(ms);
                    let is_stalled = (1000..1000 + stall_ms).contains(&ms);
                    while (is_read || !is_stalled) && sent < ms * rate / 1000 {
                        shares.push(now, 0, new(rank).1, (0, now));
                        sent += 1;
                    }
                    let most = if is_stalled { 0 } else { 2 };
                    shares.take_overdue(now);
                    served += std::iter::from_fn(|| shares.pop(now)).take(most).count();
                }
                assert_eq!(served as u64, sent, "{rate} a second, {stall_ms} ms");
            }
        }
    }

    #[test]
    fn a_crowd_that_returns_keeps_no_newcomer_waiting() {
        let rates = [(new(Opening), 1000), (new(Deferred), 20_000)];
        let [newcomers, crowd] = waits(&mut serving(), rates);
        assert_eq!([newcomers.len(), crowd.len()], [10_000; 2]);
        assert!(newcomers.iter().all(Duration::is_zero));
    }

    #[test]
    fn one_sender_does_not_take_all_hostile_calls() {
        let [flood, owner] = offer([(hostile(0), 20_000), (hostile(1), 20)]);
        assert_eq!(owner, 20);
        assert!((flood + owner).abs_diff(HOSTILE_PER_SECOND as usize) < 20);
    }

    #[test]
    #[ignore = "slow"]
    fn no_flood_of_another_kind_shuts_out_a_flooded_account_a_hedge_or_an_owners_last_guess() {
        let kinds = [flooded_accounts(), copies(), last_guesses()];
        for (honest, flood) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
            let [_, served] = offer([(kinds[flood], 100_000), (kinds[honest], 100)]);
            assert_eq!(served, 100, "{honest} in a flood of {flood}");
        }
        let rates = [
            (copies(), 50_000),
            (hostile(0), 50_000),
            (new(Opening), 1900),
        ];
        assert_eq!(offer(rates)[2], 1900);
        let rates = [(copies(), 100_000), (flooded_accounts(), 900)];
        assert_eq!(offer(rates)[1], 900);
    }

    #[test]
    #[ignore = "slow"]
    fn a_gateway_that_carries_a_flood_of_copies_still_serves_its_people() {
        for (flood, people, rate) in [
            (copies(), Opening, 900),
            (copies(), Finishing, 1800),
            (flooded_accounts(), Opening, 900),
        ] {
            assert_eq!(offer([(flood, 200_000), (new(people), rate)])[1], rate);
        }
    }

    /// Many tokens that are as new as an owner's, and have each had as many calls. See `journal/bugs/fresh-token-flood.md`.
    #[test]
    #[should_panic(expected = "known issue")]
    fn a_last_guess_is_served_in_a_flood_of_tokens_that_are_as_much_used() {
        // At 100 a second the owners would always be the last to come in their millisecond, and so the newest.
        assert_eq!(offer([(last_guesses(), 90)]), [90]);
        let [owners, _] = offer([(last_guesses(), 90), (last_guesses(), 20_000)]);
        assert_eq!(owners, 90, "known issue: the flood ranks as owners do");
    }

    #[test]
    #[should_panic(expected = "known issue")]
    fn people_are_served_in_a_flood_that_has_a_fresh_account_for_every_call() {
        assert_eq!(offer([(new(Opening), 600), (new(Opening), 1000)])[0], 600);
        let [people, _] = offer([(new(Opening), 600), (new(Opening), 20_000)]);
        assert_eq!(people, 600, "known issue: the flood ranks as people do");
    }

    /// The flood's calls are deferred once it has come round its accounts, and so are those of their owners.
    #[test]
    #[should_panic(expected = "known issue")]
    fn people_are_served_in_a_flood_that_has_a_fresh_token_for_every_call() {
        let flooded = flooded_accounts();
        let [others, owners, _] = offer([(new(Opening), 600), (flooded, 100), (flooded, 20_000)]);
        assert_eq!(others, 600);
        assert_eq!(owners, 100, "known issue: the flood ranks as owners do");
    }

    #[test]
    fn a_growing_backlog_stops_hostile_calls_then_opens_and_then_finishes() {
        let served = [0.2, 0.25, 0.9, 1.0, 2.0].map(|backlog| {
            let mut shares = serving();
            shares.pressure.backlog = backlog;
            let rates = [
                (new(Finishing), 500),
                (new(Opening), 500),
                (hostile(0), 100),
            ];
            waits(&mut shares, rates).map(|waits| (waits.len() + 5) / 10)
        });
        let (all, honest) = ([500, 500, 100], [500, 500, 0]);
        assert_eq!(served, [all, honest, honest, [500, 0, 0], [0; 3]]);
    }

    #[test]
    fn gateways_hear_of_a_queue_before_any_honest_call_is_refused() {
        assert_eq!(Shares::<()>::default().room(FULL_WAIT, 0), Room::NoMajority);
        let (mut shares, call) = (serving(), (7, Duration::ZERO));
        shares.push(Duration::ZERO, 0, Priority::of(Opening), call);
        assert_eq!(shares.room(FULL_WAIT, 0), Room::Everyone);
        assert_eq!(shares.room(LONGEST_WAIT, 0), Room::Crowded);
        assert_eq!(shares.room(LONGEST_WAIT, 1), Room::Everyone);
        assert!(shares.is_saturated(LONGEST_WAIT) && !shares.is_saturated(FULL_WAIT));
        assert_eq!(shares.take_overdue(LONGEST_WAIT), []);
        assert_eq!(shares.take_overdue(2 * LONGEST_WAIT), [(Opening, call)]);
        assert_eq!(shares.room(3 * LONGEST_WAIT, 0), Room::Everyone);
    }
}
