//! One gate for each rank. A gate stands open until work has queued for longer than its rank is worth.
//!
//! It then lets only so many through in each round, and adjusts that number to hold the delay there. Worse
//! ranks are worth less delay. So while a gate can keep the delay down by itself, those of better ranks
//! never learn of the flood, and it is shut altogether before any of them narrows.

use std::time::Duration;

use hushvault_protocol::link::Room;
use strum::{EnumCount, IntoStaticStr, VariantArray};

use crate::base::LOGS;
use crate::base::tuning::{
    BUSY_ROUND, CALM_ROUND, FULL_BACKLOG, FULL_DELAY, HOSTILE_PER_SECOND, OPEN_ROOM_CALLS,
    QUIET_ROUNDS,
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
    /// A fresh token for an account that has had many comparisons: its owner, or an insider.
    BusyAccount,
    /// A token that has had more than a few tries, or a call that this box has served before.
    Repeated,
    /// An `open` on a link that is new, or has carried too much junk.
    Stranger,
    Hostile,
}

/// How hard pressed a box is. The default is that of a box which does not serve yet.
#[derive(Clone, Copy, Default)]
pub struct Pressure {
    pub serving: bool,
    /// How long work waits for this box's threads for calls or its vault's thread, whichever is slower.
    pub threads: Duration,
    /// How much longer than usual its batches take in each log.
    pub logs: [Duration; LOGS],
    /// Its attempts that are late to commit, as a share of what it may have.
    pub backlog: f32,
}

struct Rules {
    threads_ms: f32,
    log_ms: f32,
    /// From this backlog on, nobody passes. A delay shows only in commits, so a log that has stalled shows none.
    backlog: f32,
    /// How many late rounds it takes to narrow an open gate.
    grace: f32,
    /// How many may pass in each of those rounds. With no bound, a flood would make each longer than the last.
    burst: f32,
    /// How much unused room a narrowed gate keeps. Gateways deliver in bursts, which are no reason to refuse.
    saved: f32,
    /// How much wider it gets in a round with no delay.
    growth: f32,
    /// However long the delay, it lets through so many a round, and this share of those who ask.
    least: f32,
    least_share: f32,
}

impl Rank {
    fn rules(self) -> Rules {
        let suspect = |threads_ms, log_ms, backlog| Rules {
            threads_ms,
            log_ms,
            backlog,
            grace: 3.0,
            burst: 32.0,
            saved: 1.0,
            growth: 0.01,
            least: 0.0,
            least_share: 0.0,
        };
        let honest = Rules {
            grace: 4.0,
            burst: 64.0,
            saved: OPEN_ROOM_CALLS,
            growth: 0.05,
            least: 1.0,
            ..suspect(50.0, 400.0, 1.0)
        };
        match self {
            Self::Finishing => Rules {
                threads_ms: 200.0,
                log_ms: 1000.0,
                backlog: 2.0,
                burst: OPEN_ROOM_CALLS,
                ..honest
            },
            Self::Opening => honest,
            // Its owner must get through by retrying, even if an insider's flood looks just the same.
            Self::BusyAccount => Rules {
                threads_ms: 30.0,
                log_ms: 300.0,
                least_share: 0.25,
                ..honest
            },
            // A leader's move to another site adds 80 ms, and must not shut out someone's fifth try.
            Self::Repeated => suspect(10.0, 120.0, 0.8),
            // A gateway that has just started must be able to prove itself, even in a flood.
            Self::Stranger => Rules {
                least: 1.0,
                ..suspect(5.0, 120.0, 0.8)
            },
            Self::Hostile => suspect(3.0, 30.0, 0.5),
        }
    }

    /// The delay, as a multiple of what this rank is worth.
    fn strain(self, pressure: &Pressure) -> f32 {
        // One slow log is reason to refuse suspects. It may have other causes than load, so the rest take most logs.
        let mut logs = pressure.logs;
        logs.sort();
        let log = logs[if self >= Self::Repeated {
            LOGS - 1
        } else {
            LOGS / 2
        }];
        let Rules {
            threads_ms, log_ms, ..
        } = self.rules();
        1000.0
            * f32::max(
                pressure.threads.as_secs_f32() / threads_ms,
                log.as_secs_f32() / log_ms,
            )
    }
}

#[derive(Default)]
pub struct Gates {
    gates: [Gate; Rank::COUNT],
    pressure: Pressure,
    /// The delay of the threads, averaged over the last few rounds.
    delay: Duration,
}

struct Gate {
    /// How many may pass in a round. `None` while it is open.
    width: Option<f32>,
    /// How many more may pass in this one.
    room: f32,
    asked: u32,
    passed: u32,
    /// Late rounds, less half of those that were not. A runtime is unfair, so some are quick in any overload.
    late_rounds: f32,
    quiet_rounds: u32,
}

impl Default for Gate {
    fn default() -> Self {
        Self {
            width: None,
            room: OPEN_ROOM_CALLS,
            asked: 0,
            passed: 0,
            late_rounds: 0.0,
            quiet_rounds: 0,
        }
    }
}

impl Gates {
    /// What to tell the gateways, so that they send elsewhere before this box has to refuse.
    pub fn room(&self) -> Room {
        if !self.pressure.serving {
            Room::NoMajority
        } else if self.delay > FULL_DELAY || self.pressure.backlog >= FULL_BACKLOG {
            Room::Full
        } else if self.is_narrowed(Rank::Hostile) {
            Room::NoSuspects
        } else {
            Room::Everyone
        }
    }

    pub fn admit(&mut self, rank: Rank) -> bool {
        if self.is_backed_up(rank) {
            return false;
        }
        let gate = &mut self.gates[rank as usize];
        gate.asked += 1;
        gate.room += rank.rules().least_share;
        let passes = gate.room >= 1.0;
        if passes {
            gate.passed += 1;
            gate.room -= 1.0;
        }
        passes
    }

    fn is_narrowed(&self, rank: Rank) -> bool {
        self.gates[rank as usize].width.is_some() || self.is_backed_up(rank)
    }

    fn is_backed_up(&self, rank: Rank) -> bool {
        self.pressure.backlog >= rank.rules().backlog
    }

    /// Ends a round, and says how long the next should last. It lasts longer if its caller has to queue
    /// with the clients' work, as it should: a round then admits no more than fits in the delay.
    pub fn next_round(&mut self, pressure: Pressure) -> Duration {
        self.pressure = pressure;
        self.delay = (self.delay * 3 + pressure.threads) / 4;
        for (gate, rank) in self.gates.iter_mut().zip(Rank::VARIANTS) {
            gate.next_round(rank.strain(&pressure), &rank.rules());
        }
        let busy = Rank::VARIANTS.iter().any(|rank| self.is_narrowed(*rank));
        let round = if busy { BUSY_ROUND } else { CALM_ROUND };
        self.gates[Rank::Hostile as usize].limit(HOSTILE_PER_SECOND, round);
        round
    }
}

impl Gate {
    fn limit(&mut self, per_second: f32, round: Duration) {
        let most = per_second * round.as_secs_f32();
        self.width = self.width.map(|width| width.min(most));
        self.room = self.room.min(most + 1.0);
    }

    fn next_round(&mut self, strain: f32, rules: &Rules) {
        let (asked, passed) = (
            std::mem::take(&mut self.asked),
            std::mem::take(&mut self.passed),
        );
        let refused = asked > passed;
        // A round that only the bound on bursts kept short was late as well.
        let late = strain > 1.0 || (refused && self.width.is_none());
        self.late_rounds =
            (self.late_rounds + if late { 1.0 } else { -0.5 }).clamp(0.0, rules.grace);
        self.quiet_rounds = if refused {
            0
        } else {
            self.quiet_rounds.saturating_add(1)
        };
        let width = match self.width {
            None if self.late_rounds >= rules.grace && asked > 0 => {
                self.quiet_rounds = 0;
                Some(passed as f32 / strain.max(1.0))
            }
            Some(_) if self.quiet_rounds >= QUIET_ROUNDS => None,
            // One late round may be the operating system's doing.
            Some(width) if late && self.late_rounds > 1.0 => {
                Some(width * strain.powf(-0.25).max(0.5))
            }
            Some(width) if refused => {
                Some(width + (width + 2.0) * rules.growth * (1.0 - strain).max(0.0))
            }
            unchanged => unchanged,
        };
        self.width = width.map(|width| width.max(rules.least));
        self.room = match self.width {
            // While work queues, only a fraction of a call carries over.
            Some(width) => self.room.clamp(0.0, if late { 1.0 } else { rules.saved }) + width,
            None if self.late_rounds > 0.0 => rules.burst.max(passed as f32 / strain.max(1.0)),
            None => OPEN_ROOM_CALLS.max(2.0 * passed as f32),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::Rank::{BusyAccount, Hostile, Opening, Repeated};
    use super::*;

    /// A box that serves 2,000 requests a second from one queue, in virtual time.
    #[derive(Default)]
    struct Model {
        gates: Gates,
        queue: Duration,
        logs: [Duration; LOGS],
        backlog: f32,
    }

    const COST: Duration = Duration::from_micros(500);

    impl Model {
        /// Offers each rank at its rate for ten seconds, and gives the share of each that was admitted.
        fn offer<const N: usize>(&mut self, rates: [(Rank, f64); N]) -> [f64; N] {
            let (mut time, mut asked, mut admitted) = (0.0, [0.0; N], [0.0; N]);
            while time < 10.0 {
                let Self {
                    queue: threads,
                    logs,
                    backlog,
                    ..
                } = *self;
                let pressure = Pressure {
                    serving: true,
                    threads,
                    logs,
                    backlog,
                };
                let round = self.gates.next_round(pressure).max(self.queue);
                time += round.as_secs_f64();
                for (at, (rank, rate)) in rates.into_iter().enumerate() {
                    while asked[at] < rate * time {
                        let passes = self.gates.admit(rank);
                        asked[at] += 1.0;
                        admitted[at] += f64::from(passes);
                        self.queue += COST * passes.into();
                    }
                }
                self.queue = self.queue.saturating_sub(round);
            }
            std::array::from_fn(|at| admitted[at] / asked[at])
        }
    }

    #[test]
    fn with_time_to_spare_nobody_is_refused() {
        assert_eq!(
            Model::default().offer([(Opening, 900.0), (Hostile, 900.0)]),
            [1.0, 1.0]
        );
    }

    #[test]
    fn the_worst_rank_is_refused_first_and_the_others_not_at_all() {
        let mut model = Model::default();
        let flood = [
            (Opening, 600.0),
            (BusyAccount, 300.0),
            (Repeated, 300.0),
            (Hostile, 20_000.0),
        ];
        model.offer(flood);
        let [openings, owners, repeated, hostile] = model.offer(flood);
        assert_eq!([openings, owners, repeated], [1.0; 3]);
        assert!((0.02..0.05).contains(&hostile), "{hostile}");
        assert!(model.queue < Duration::from_millis(10));
    }

    #[test]
    fn too_many_honest_people_keep_the_box_busy_and_its_queue_short() {
        for rate in [4000.0, 40_000.0] {
            let mut model = Model::default();
            model.offer([(Opening, rate)]);
            let [share] = model.offer([(Opening, rate)]);
            assert!(share * rate > 1900.0, "{share}");
            assert!(model.queue < Duration::from_millis(100));
        }
    }

    #[test]
    fn a_gate_that_a_crowd_has_narrowed_takes_bursts_again_once_nothing_queues() {
        let (mut model, calm) = (
            Model::default(),
            Pressure {
                serving: true,
                ..Pressure::default()
            },
        );
        model.offer([(Opening, 40_000.0)]);
        for _ in 0..10 {
            (0..20).for_each(|_| _ = model.gates.next_round(calm));
            assert!((0..100).all(|_| model.gates.admit(Opening)));
        }
    }

    #[test]
    fn owners_of_busy_accounts_are_never_shut_out() {
        let [_, owners] = Model::default().offer([(Opening, 9000.0), (BusyAccount, 4000.0)]);
        assert!((0.25..0.5).contains(&owners), "{owners}");
    }

    #[test]
    fn one_slow_log_shuts_out_suspects_only() {
        let mut model = Model::default();
        model.logs[2] = Duration::from_secs(1);
        let [openings, hostile] = model.offer([(Opening, 500.0), (Hostile, 500.0)]);
        assert!(openings == 1.0 && hostile < 0.05, "{openings} {hostile}");
    }

    #[test]
    fn a_growing_backlog_shuts_out_one_rank_after_another_and_leaves_no_trace() {
        let mut model = Model::default();
        let shares = [0.6, 0.9, 1.0, 0.1].map(|backlog| {
            model.backlog = backlog;
            model.offer([(Opening, 500.0), (Repeated, 100.0), (Hostile, 100.0)])
        });
        assert_eq!(
            shares,
            [[1.0, 1.0, 0.0], [1.0, 0.0, 0.0], [0.0; 3], [1.0; 3]]
        );
    }

    #[test]
    fn gateways_hear_of_a_queue_before_any_honest_call_is_refused() {
        let mut model = Model::default();
        assert_eq!(model.gates.room(), Room::NoMajority);
        let rooms = [(500.0, 0.1), (500.0, 20_000.0), (2005.0, 0.1), (500.0, 0.1)].map(
            |(honest, hostile)| {
                assert!(model.offer([(Opening, honest), (Hostile, hostile)])[0] > 0.99);
                model.gates.room()
            },
        );
        assert_eq!(
            rooms,
            [Room::Everyone, Room::NoSuspects, Room::Full, Room::Everyone]
        );
    }

    #[test]
    fn every_gate_opens_again_after_a_flood() {
        let mut model = Model::default();
        model.offer([
            (Opening, 40_000.0),
            (Repeated, 40_000.0),
            (Hostile, 40_000.0),
        ]);
        model.offer([(Opening, 500.0), (Repeated, 100.0), (Hostile, 100.0)]);
        assert!(
            !Rank::VARIANTS
                .iter()
                .any(|rank| model.gates.is_narrowed(*rank))
        );
    }
}
