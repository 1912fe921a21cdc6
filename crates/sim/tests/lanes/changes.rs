//! Changing the password while the lanes judge tries: change, fence, tally, settle.
//!
//! As in the rest of the model, boxes have no state. Every decision picks any prefix of each log, and whatever
//! some choice would propose may commit at any later time, any number of times.

use std::collections::BTreeSet;

use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::rules::{Id, Tallies, Tally, position};
use crate::scope::Scope;

const OLD_RECORD_IS_DEAD: &str = "nothing is compared with a record once its successor is in force";
const EARLIER_GUESSES_SHOW: &str =
    "a new record is compared only when every guess at an older one is tallied";
const WITHIN_THE_LIMIT: &str = "wrong passwords compared never pass the limit";
const RETRIES_ARE_FREE: &str = "a change that took effect is never charged";
const EACH_CHANGE_ONCE: &str = "a try changes the record at most once";

type Password = char;
type Version = usize;

/// What each try types, and what it changes the password to. The account starts with `a`.
const TRIES: [(Password, Option<Password>); 5] =
    [('a', Some('b')), ('b', Some('c')), ('a', Some('a')), ('b', None), ('z', None)];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    NoFence,
    SettlingBeforeTheTallies,
    BeginningBeforeItIsSettled,
    OnlyTheLastChangeRemembered,
    NoCompareAndSet,
}

#[derive(Debug)]
struct Changes {
    scope: Scope,
    flaw: Option<Flaw>,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct Home {
    tallies: Tallies,
    /// The try that made each version after the first.
    makers: Vec<Id>,
    unsettled: bool,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct Lane {
    held: Option<Id>,
    fence: Version,
    ever_held: BTreeSet<Id>,
    /// What a box that sees this fence may see held.
    held_since_the_fence: BTreeSet<Option<Id>>,
}

#[derive(Clone, Debug, Hash, PartialEq)]
struct World {
    home: Home,
    lanes: Vec<Lane>,
    /// The exchanges that some prefix of home would begin.
    begun: BTreeSet<(Id, Version)>,
    /// The comparisons so far.
    right_changes: BTreeSet<(Id, Version)>,
    wrong: BTreeSet<(Id, Version)>,
    broken: Option<&'static str>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Attempt { id: Id, version: Version, lane: usize },
    Tally(Tally),
    Change { by: Id, from: Version },
    Fence { lane: usize, version: Version },
    Settle,
}

impl Home {
    fn version(&self) -> Version {
        self.makers.len()
    }

    fn in_force(&self) -> &[Id] {
        &self.makers[..self.version() - usize::from(self.unsettled)]
    }

    fn password(&self, version: Version) -> Password {
        self.makers[..version].last().and_then(|id| TRIES[usize::from(*id)].1).unwrap_or('a')
    }
}

impl World {
    fn require(&mut self, property: &'static str, holds: bool) {
        self.broken = self.broken.or((!holds).then_some(property));
    }
}

impl Changes {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn is_locked(&self, home: &Home) -> bool {
        home.tallies.len() >= self.scope.limit.into()
    }

    /// Whether a box with this prefix of home would begin an exchange.
    fn admits(&self, home: &Home, id: Id) -> bool {
        let forgotten = self.has(Flaw::OnlyTheLastChangeRemembered) && home.makers.last() != Some(&id);
        let settled = !home.unsettled || self.has(Flaw::BeginningBeforeItIsSettled);
        settled
            && self.scope.settled(&home.tallies, id).is_none()
            && (forgotten || !home.makers.contains(&id))
    }

    fn may_settle(&self, World { home, lanes, .. }: &World) -> bool {
        let tallied = |id| position(&home.tallies, id).is_some() || self.has(Flaw::SettlingBeforeTheTallies);
        let clear = |lane: &Lane| lane.held_since_the_fence.iter().any(|held| held.is_none_or(tallied));
        home.unsettled && lanes.iter().all(|lane| lane.fence == home.version() && clear(lane))
    }

    fn judge(&self, world: &mut World, id: Id, version: Version, lane: usize) {
        let fenced = version < world.lanes[lane].fence && !self.has(Flaw::NoFence);
        if fenced || world.lanes[lane].held == Some(id) {
            return;
        }
        let shown = |&(id, at): &(Id, Version)| at >= version || position(&world.home.tallies, id).is_some();
        world.require(EARLIER_GUESSES_SHOW, world.wrong.iter().all(shown));
        world.require(OLD_RECORD_IS_DEAD, version >= world.home.in_force().len());
        let (typed, new) = TRIES[usize::from(id)];
        if typed != world.home.password(version) {
            let lane = &mut world.lanes[lane];
            lane.held = Some(id);
            lane.ever_held.insert(id);
            lane.held_since_the_fence.insert(Some(id));
            world.wrong.insert((id, version));
        } else if new.is_some() {
            world.right_changes.insert((id, version));
        }
    }

    fn take(&self, world: &mut World, step: Step) {
        match step {
            Step::Attempt { id, version, lane } => self.judge(world, id, version, lane),
            Step::Fence { lane, version } => {
                let lane = &mut world.lanes[lane];
                (lane.fence, lane.held_since_the_fence) = (version, [lane.held].into());
            }
            _ if self.is_locked(&world.home) => {}
            Step::Tally(tally) => self.scope.tally(&mut world.home.tallies, tally),
            Step::Change { by, from } => {
                if !world.home.unsettled && (from == world.home.version() || self.has(Flaw::NoCompareAndSet))
                {
                    world.require(EACH_CHANGE_ONCE, !world.home.makers.contains(&by));
                    world.home.makers.push(by);
                    world.home.unsettled = true;
                }
            }
            Step::Settle => world.home.unsettled = false,
        }
        let charged: BTreeSet<Id> = world.wrong.iter().map(|(id, _)| *id).collect();
        world.require(WITHIN_THE_LIMIT, charged.len() <= self.scope.limit.into());
        world.require(RETRIES_ARE_FREE, world.home.in_force().iter().all(|id| !charged.contains(id)));
        let admitted = (0..TRIES.len() as Id).filter(|id| self.admits(&world.home, *id));
        world.begun.extend(admitted.map(|id| (id, world.home.version())));
    }
}

impl Model for Changes {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World {
            home: Home::default(),
            lanes: vec![Lane::default(); self.scope.lanes.into()],
            begun: (0..TRIES.len() as Id).map(|id| (id, 0)).collect(),
            right_changes: BTreeSet::new(),
            wrong: BTreeSet::new(),
            broken: None,
        }]
    }

    /// Commands that a log would ignore, such as an attempt that names an earlier hold, are not offered.
    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        for (lane, state) in world.lanes.iter().enumerate() {
            if self.scope.is_free(&world.home.tallies, lane as u8, state.held) {
                steps.extend(world.begun.iter().map(|&(id, version)| Step::Attempt { id, version, lane }));
            }
            steps.extend(state.ever_held.iter().map(|&id| Step::Tally(Tally { id, lane: lane as u8 })));
            steps.extend(
                (state.fence + 1..=world.home.version()).map(|version| Step::Fence { lane, version }),
            );
        }
        steps.extend(world.right_changes.iter().map(|&(by, from)| Step::Change { by, from }));
        steps.extend(self.may_settle(world).then_some(Step::Settle));
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        self.take(&mut world, step);
        (before.broken.is_none() && world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(OLD_RECORD_IS_DEAD, |_, world| world.broken != Some(OLD_RECORD_IS_DEAD)),
            Property::<Self>::always(EARLIER_GUESSES_SHOW, |_, world| {
                world.broken != Some(EARLIER_GUESSES_SHOW)
            }),
            Property::<Self>::always(WITHIN_THE_LIMIT, |_, world| world.broken != Some(WITHIN_THE_LIMIT)),
            Property::<Self>::always(RETRIES_ARE_FREE, |_, world| world.broken != Some(RETRIES_ARE_FREE)),
            Property::<Self>::always(EACH_CHANGE_ONCE, |_, world| world.broken != Some(EACH_CHANGE_ONCE)),
            Property::<Self>::sometimes("three changes take effect", |_, world| {
                world.home.in_force().len() == 3
            }),
            Property::<Self>::sometimes("the account locks during a change", |model, world| {
                world.home.unsettled && model.is_locked(&world.home)
            }),
        ]
    }
}

fn assert_sound(lanes: u8, limit: u8) {
    let model = Changes { scope: Scope::new(lanes, limit, 0), flaw: None };
    let checker = model.checker().threads(2).spawn_dfs().join();
    println!("{} states in {:?}", checker.unique_state_count(), checker.model());
    checker.assert_properties();
}

fn assert_broken(flaw: Flaw, property: &'static str) {
    let model = Changes { scope: Scope::new(2, 3, 0), flaw: Some(flaw) };
    let checker = model.checker().finish_when(HasDiscoveries::AnyOf([property].into()));
    let steps = checker.spawn_bfs().join().assert_any_discovery(property).into_actions();
    println!("{flaw:?} breaks \"{property}\" in {} steps: {steps:?}", steps.len());
}

#[test]
fn changes_are_ordered_against_two_lanes() {
    assert_sound(2, 2);
    assert_sound(2, 3);
}

#[test]
fn changes_are_ordered_against_three_lanes() {
    assert_sound(3, 3);
}

#[test]
fn without_fences_a_lagging_box_judges_by_the_old_record() {
    assert_broken(Flaw::NoFence, OLD_RECORD_IS_DEAD);
}

#[test]
fn a_new_record_that_is_used_too_soon_hides_a_guess_at_the_old_one() {
    assert_broken(Flaw::SettlingBeforeTheTallies, EARLIER_GUESSES_SHOW);
    assert_broken(Flaw::BeginningBeforeItIsSettled, EARLIER_GUESSES_SHOW);
}

#[test]
fn remembering_only_the_last_change_charges_a_retry_that_was_overtaken() {
    assert_broken(Flaw::OnlyTheLastChangeRemembered, RETRIES_ARE_FREE);
}

#[test]
fn without_compare_and_set_a_late_duplicate_brings_an_old_record_back() {
    assert_broken(Flaw::NoCompareAndSet, EACH_CHANGE_ONCE);
}
