//! Lanes that forget and heads that commands carry, together with shut lanes, changes and an uneven rollback.
//!
//! As in the rest of the model, boxes have no state. Every decision picks any earlier state of each log, which stands
//! for a box that lags as well as for a command that was held back or repeated.

mod steps;
mod world;

use std::mem::discriminant;

use rand::prelude::*;
use stateright::{Checker, Expectation, Model, Property};

use self::steps::{HomeCommand, LaneCommand, Step};
use self::world::{Log, Version, World};
use crate::properties::{NO_DEAD_END, WITHIN_THE_LIMIT};

const NO_FORK: &str = "boxes rule alike, whatever they keep in memory";
const OLD_RECORD_IS_DEAD: &str = "nothing is compared with a record once its successor is in force";
const TALLIED_BY_SETTLING: &str =
    "every guess at the old record is tallied when a change is settled";
const READERS_MISS_NOTHING: &str = "a right try that has read past a hold shows its tally";
const WRITES_COUNT_ONCE: &str = "a lane counts each write once";
const LANES_EMPTY: &str = "every row can be forgotten";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    NoWindow,
    MemoryBeforeTheStamp,
    /// A ticket's head, or a page's, is used after memory has dropped a later change.
    OldHeadUnderANewStamp,
    /// The first state of home has no tallies, like an account that is absent.
    FailedReadIsAnAbsence,
    StampsWithoutEras,
    ForgetUntallied,
    ForgetBeforeLanesAreShut,
    ForgetUnsettled,
    ForgetAFenceAheadOfHome,
    ForgetSetsNoFloor,
    FinalOnlyIfHeld,
    AnEmptyLaneIsShut,
    FloorShutsOverAnUntalliedTry,
    ShutBelowItsFloor,
    ReaderIgnoresTheFloor,
    FencesPassTheFloor,
    FenceWithoutTheOneBefore,
}

#[derive(Clone, Copy, Debug)]
struct Forgetting {
    lanes: usize,
    limit: usize,
    changes: Version,
    /// Whether home's memory drops rows. Otherwise no carried head is ever used.
    sheds: bool,
    rolls_back: bool,
    copies_ahead: bool,
    /// Without this, a fork goes on until it breaks something else.
    checks_forks: bool,
    flaw: Option<Flaw>,
}

const TRIES: Forgetting = Forgetting {
    lanes: 2,
    limit: 3,
    changes: 0,
    sheds: false,
    rolls_back: false,
    copies_ahead: false,
    checks_forks: true,
    flaw: None,
};
const HEADS: Forgetting = Forgetting {
    limit: 2,
    sheds: true,
    ..TRIES
};
const CHANGES: Forgetting = Forgetting {
    limit: 2,
    changes: 1,
    ..TRIES
};
const ROLLBACK: Forgetting = Forgetting {
    limit: 2,
    rolls_back: true,
    ..TRIES
};
const REAL: Forgetting = Forgetting {
    lanes: 5,
    limit: 10,
    changes: 3,
    sheds: true,
    rolls_back: true,
    copies_ahead: true,
    ..TRIES
};

impl Forgetting {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// What an up-to-date box does while it looks through the lanes, until nothing changes.
    fn tidied(&self, world: &World) -> World {
        let mut world = world.clone();
        loop {
            let (seen, before) = (world.home.states.len() - 1, world.clone());
            let is_upkeep = |it: &HomeCommand| *it != HomeCommand::Change;
            if let Some(command) = self.offer_at_home(&world, seen).into_iter().find(is_upkeep) {
                let stamp = seen;
                self.take(
                    &mut world,
                    Step::AtHome {
                        seen,
                        stamp,
                        command,
                    },
                );
                if world != before {
                    continue;
                }
            }
            for lane in 0..self.lanes {
                let (head, held) = (world.home.now(), world.lanes.iter().map(|it| it.now().held));
                let is_wanted = held.flatten().next().is_some() && head.names(lane);
                let is_upkeep = |it: &LaneCommand| match it {
                    LaneCommand::Copy(_) => is_wanted && world.lanes[lane].now().floor < head.now,
                    other => matches!(other, LaneCommand::Fence | LaneCommand::Forget),
                };
                if let Some(command) = self
                    .offer_in_lane(&world, lane, seen)
                    .into_iter()
                    .find(is_upkeep)
                {
                    self.take(
                        &mut world,
                        Step::InLane {
                            lane,
                            seen,
                            command,
                        },
                    );
                }
            }
            if world == before {
                return world;
            }
            // A box that is up to date sees nothing older.
            world
                .lanes
                .iter_mut()
                .for_each(|it| it.first = it.states.len() - 1);
        }
    }

    /// A fresh try at an up-to-date box. Its comparison leads to another state that is checked in turn.
    fn has_no_dead_end(&self, world: &World) -> bool {
        let world = self.tidied(world);
        let (seen, command) = (
            world.home.states.len() - 1,
            LaneCommand::Wrong(world.next_id),
        );
        let compares = |lane| {
            let mut after = world.clone();
            self.take(
                &mut after,
                Step::InLane {
                    lane,
                    seen,
                    command,
                },
            );
            self.offer_in_lane(&world, lane, seen).contains(&command) && after != world
        };
        match self.is_locked(world.home.now()) {
            true => world.compared.len() >= self.limit || world.has_rolled_back(),
            false => (0..self.lanes).any(compares),
        }
    }

    /// It reads home until it is past the lane's floor, and sees no hold without a tally.
    fn readers_miss_nothing(&self, world: &World) -> bool {
        let heads = || world.home.views().iter().filter(|it| !self.is_locked(it));
        let lanes = world.lanes.iter().map(Log::views);
        let mut prefixes = lanes.flat_map(|all| (0..all.len()).map(|last| &all[..=last]));
        prefixes.all(|read| {
            let view = read[read.len() - 1];
            let is_past = |now| now >= view.floor || self.has(Flaw::ReaderIgnoresTheFloor);
            (heads().filter(|it| is_past(it.now) && view.held.is_none_or(|id| it.has(id))))
                .all(|head| read.iter().filter_map(|it| it.held).all(|id| head.has(id)))
        })
    }
}

impl Model for Forgetting {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World {
            home: Log::new(),
            window: 0,
            lanes: vec![Log::new(); self.lanes],
            next_id: 0,
            compared: [].into(),
            broken: None,
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        let last = world.home.states.len() - 1;
        for seen in world.home.first..=last {
            for lane in 0..self.lanes {
                let commands = self.offer_in_lane(world, lane, seen).into_iter();
                steps.extend(commands.map(|command| Step::InLane {
                    lane,
                    seen,
                    command,
                }));
            }
            let is_mistaken = self.has(Flaw::OldHeadUnderANewStamp)
                || (self.has(Flaw::FailedReadIsAnAbsence) && seen == 0);
            let stamp = if is_mistaken { last } else { seen };
            let commands = self.offer_at_home(world, seen).into_iter();
            steps.extend(commands.map(|command| Step::AtHome {
                seen,
                stamp,
                command,
            }));
        }
        if self.sheds {
            steps.extend((world.window + 1..=last as u8).map(Step::Age));
        }
        if self.rolls_back && !world.has_rolled_back() {
            for (home, set) in
                (0..=last).flat_map(|it| (0..1 << self.lanes).map(move |set| (it, set)))
            {
                steps.extend([1, 2, 99].map(|lost| Step::Rollback {
                    home,
                    lanes: (set, lost),
                }));
            }
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        self.take(&mut world, step);
        (before.broken.is_none() && world != *before).then_some(world)
    }

    /// A lane can take a copy and forget it without end, and a broken rule could go on too.
    fn within_boundary(&self, world: &World) -> bool {
        let most = 2 * self.limit + 2 * usize::from(self.changes);
        world.compared.len() <= self.limit + 1
            && world.lanes.iter().all(|it| it.states.len() <= most + 1)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::<Self>::always(WITHIN_THE_LIMIT, |model, world| {
                world.compared.len() <= model.limit
            }),
            Property::<Self>::always(NO_FORK, |_, world| world.broken != Some(NO_FORK)),
            Property::<Self>::always(OLD_RECORD_IS_DEAD, |_, world| {
                world.broken != Some(OLD_RECORD_IS_DEAD)
            }),
            Property::<Self>::always(TALLIED_BY_SETTLING, |_, world| {
                world.broken != Some(TALLIED_BY_SETTLING)
            }),
            Property::<Self>::always(READERS_MISS_NOTHING, |model, world| {
                world.has_rolled_back() || model.readers_miss_nothing(world)
            }),
            Property::<Self>::always(WRITES_COUNT_ONCE, |_, world| {
                let highest = |lane: &Log<world::Lane>| lane.states.iter().map(|it| it.fence).max();
                world.has_rolled_back()
                    || (world.lanes.iter()).all(|lane| Some(lane.now().writes) == highest(lane))
            }),
            Property::<Self>::sometimes("the account locks, and is forgotten", |model, world| {
                let is_empty = |lane: &Log<world::Lane>| lane.now().held.is_none();
                model.is_locked(world.home.now()) && world.lanes.iter().all(is_empty)
            }),
        ];
        // A broken rule need never come to rest.
        if matches!(self.flaw, None | Some(Flaw::StampsWithoutEras)) {
            properties.push(Property::always(NO_DEAD_END, Self::has_no_dead_end));
            properties.push(Property::<Self>::always(LANES_EMPTY, |model, world| {
                let is_empty = |it: &Log<world::Lane>| (it.now().held, it.now().fence) == (None, 0);
                model.tidied(world).lanes.iter().all(is_empty)
            }));
        }
        properties
    }
}

fn assert_sound(model: Forgetting) {
    let checker = model.checker().threads(2).spawn_dfs().join();
    println!("{} states in {model:?}", checker.unique_state_count());
    checker.assert_properties();
}

fn assert_broken(model: Forgetting, flaw: Flaw, property: &'static str) {
    let model = Forgetting {
        flaw: Some(flaw),
        checks_forks: property == NO_FORK,
        ..model
    };
    crate::assert_breaks(model, flaw, property);
}

/// The real size is too large to exhaust. Each history goes on until nothing more can happen.
fn first_broken_in_random_histories(model: Forgetting, seeds: u64) -> Option<(u64, &'static str)> {
    let mut invariants = model.properties();
    invariants.retain(|property| property.expectation == Expectation::Always);
    (0..seeds).find_map(|seed| {
        let (mut random, mut world) = (StdRng::seed_from_u64(seed), model.init_states().pop()?);
        let rollback_after = random.random_range(0..200);
        for taken in 0.. {
            // Some commands far outnumber the others, so a kind comes first.
            let kind = |step: &Step| match step {
                Step::InLane { command, .. } => (Some(discriminant(command)), None),
                Step::AtHome { command, .. } => (None, Some(discriminant(command))),
                _ => (None, None),
            };
            let mut steps = Vec::new();
            model.actions(&world, &mut steps);
            steps.retain(|it| taken >= rollback_after || !matches!(it, Step::Rollback { .. }));
            steps.shuffle(&mut random);
            let mut kinds = Vec::new();
            for step in &steps {
                kinds.extend(Some(kind(step)).filter(|it| !kinds.contains(it)));
            }
            kinds.shuffle(&mut random);
            steps.sort_by_key(|step| kinds.iter().position(|it| *it == kind(step)));
            let mut next = steps.iter().filter_map(|it| model.next_state(&world, *it));
            world = next.find(|it| model.within_boundary(it))?;
            if let Some(broken) = invariants.iter().find(|it| !(it.condition)(&model, &world)) {
                return Some((seed, broken.name));
            }
        }
        None
    })
}

#[test]
fn lanes_that_forget_count_exactly() {
    assert_sound(TRIES);
    assert_sound(Forgetting {
        limit: 2,
        copies_ahead: true,
        ..TRIES
    });
}

#[test]
fn carried_heads_give_every_box_the_same_ruling() {
    assert_sound(HEADS);
}

#[test]
fn changes_are_ordered_against_lanes_that_forget() {
    assert_sound(CHANGES);
}

#[test]
fn an_uneven_rollback_gives_back_only_what_home_has_lost() {
    assert_sound(ROLLBACK);
}

#[test]
fn random_histories_of_five_lanes_with_changes_and_a_rollback_break_nothing() {
    assert_eq!(first_broken_in_random_histories(REAL, 100), None);
}

#[test]
fn a_head_that_is_older_than_memory_forks_the_ledgers_and_buys_guesses() {
    use Flaw::*;
    for flaw in [
        NoWindow,
        MemoryBeforeTheStamp,
        OldHeadUnderANewStamp,
        FailedReadIsAnAbsence,
    ] {
        assert_broken(HEADS, flaw, NO_FORK);
    }
    for flaw in [NoWindow, OldHeadUnderANewStamp, FailedReadIsAnAbsence] {
        assert_broken(Forgetting { limit: 3, ..HEADS }, flaw, WITHIN_THE_LIMIT);
    }
}

#[test]
fn forgetting_a_try_that_has_earned_no_pardon_buys_another_guess() {
    assert_broken(TRIES, Flaw::ForgetUntallied, WITHIN_THE_LIMIT);
    assert_broken(TRIES, Flaw::ForgetBeforeLanesAreShut, WITHIN_THE_LIMIT);
}

#[test]
fn a_lane_that_forgets_needs_a_floor_and_stays_named() {
    assert_broken(TRIES, Flaw::ForgetSetsNoFloor, WITHIN_THE_LIMIT);
    assert_broken(TRIES, Flaw::FinalOnlyIfHeld, WITHIN_THE_LIMIT);
}

#[test]
fn a_floor_shuts_a_lane_only_for_a_box_that_has_all_its_tries() {
    use Flaw::*;
    for flaw in [
        AnEmptyLaneIsShut,
        FloorShutsOverAnUntalliedTry,
        ShutBelowItsFloor,
    ] {
        assert_broken(TRIES, flaw, WITHIN_THE_LIMIT);
    }
}

#[test]
fn forgetting_a_fence_too_soon_leaves_the_old_record_in_use() {
    assert_broken(CHANGES, Flaw::ForgetUnsettled, OLD_RECORD_IS_DEAD);
    assert_broken(CHANGES, Flaw::ForgetUnsettled, TALLIED_BY_SETTLING);
    assert_broken(CHANGES, Flaw::ForgetAFenceAheadOfHome, OLD_RECORD_IS_DEAD);
}

#[test]
fn a_right_try_that_ignores_a_floor_misses_a_forgotten_guess() {
    assert_broken(TRIES, Flaw::ReaderIgnoresTheFloor, READERS_MISS_NOTHING);
}

#[test]
fn a_lane_that_has_forgotten_a_fence_must_not_count_its_write_again() {
    assert_broken(CHANGES, Flaw::FencesPassTheFloor, WRITES_COUNT_ONCE);
    let twice = Forgetting {
        changes: 2,
        ..CHANGES
    };
    assert_broken(twice, Flaw::FenceWithoutTheOneBefore, WRITES_COUNT_ONCE);
}

#[test]
fn a_floor_from_before_a_rollback_must_not_void_the_new_era() {
    assert_broken(ROLLBACK, Flaw::StampsWithoutEras, NO_DEAD_END);
}
