//! Changing, resetting and deleting while the lanes judge tries: change, fence, tally, settle.
//!
//! As in the rest of the model, boxes have no state. Every decision picks any prefix of each log, and whatever
//! some choice would propose may commit at any later time, any number of times.

use std::collections::BTreeSet;

use stateright::{Checker, Model, Property};

use crate::rules::{Id, Tallies, Tally, position};
use crate::scope::Scope;

const OLD_RECORD_IS_DEAD: &str = "nothing is compared with a record once its successor is in force";
const EARLIER_GUESSES_SHOW: &str =
    "a new record is compared only when every guess at an older one is tallied";
const WITHIN_THE_LIMIT: &str = "wrong passwords compared never pass the limit";
const RETRIES_ARE_FREE: &str = "a change that took effect is never charged";
const EACH_CHANGE_ONCE: &str = "a try changes the record at most once";
const REPLACED_KEY_IS_DEAD: &str = "a key that was replaced resets nothing";
const DELETED_IS_DEAD: &str =
    "every guess is tallied before a deletion is acknowledged, and nothing is compared after";
const ANSWER_STANDS: &str =
    "once a change could be settled, no guess lacks its tally, and no older record is compared";

type Password = char;
type Version = usize;

/// What each try types, and what it changes the password to. The account starts with `a`.
const TRIES: [(Password, Option<Password>); 5] = [
    ('a', Some('b')),
    ('b', Some('c')),
    ('a', Some('a')),
    ('b', None),
    ('z', None),
];
/// It sets the password `b`, by the first key. It makes no attempt.
const RESET: Id = TRIES.len() as Id;
/// This change also replaces the key.
const NEW_KEY: Id = 2;
const DELETED: Version = 99;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    NoFence,
    SettlingBeforeTheTallies,
    BeginningBeforeItIsSettled,
    OnlyTheLastChangeRemembered,
    NoCompareAndSet,
    ResetNamesNoVersion,
    ResetClearsTheCount,
    ResetRepeatedUnderANewTicket,
    DeletionWithoutFences,
    ChangeIgnoresTheSkip,
}

#[derive(Debug)]
struct Changes {
    scope: Scope,
    flaw: Option<Flaw>,
    /// Whether there are also a reset and a deletion.
    whole_life: bool,
    /// What a rollback of home has left in the first lane.
    stray_fence: Version,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct Home {
    tallies: Tallies,
    /// The try that made each version after the first.
    makers: Vec<Id>,
    /// For each version, the highest by which lanes have known it. Only a skip makes the two differ.
    in_lanes: Vec<Version>,
    unsettled: bool,
    deletion: Deletion,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Deletion {
    #[default]
    None,
    Unsettled,
    Settled,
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
    Attempt {
        id: Id,
        version: Version,
        lane: usize,
    },
    Tally(Tally),
    Copy {
        id: Id,
        lane: usize,
    },
    Change {
        by: Id,
        from: Version,
    },
    Fence {
        lane: usize,
        version: Version,
    },
    Settle,
    Delete,
    Skip(Version),
}

impl Home {
    fn version(&self) -> Version {
        self.makers.len()
    }

    fn latest(&self) -> Version {
        self.in_lanes[self.version()]
    }

    fn in_force(&self) -> &[Id] {
        &self.makers[..self.version() - usize::from(self.unsettled)]
    }

    fn password(&self, version: Version) -> Password {
        let set_by = |id: &Id| {
            TRIES
                .get(usize::from(*id))
                .map_or(Some('b'), |(_, new)| *new)
        };
        self.makers[..version]
            .last()
            .and_then(set_by)
            .unwrap_or('a')
    }

    /// The version that the lanes must be fenced at, if anything is unsettled.
    fn awaited_fence(&self) -> Option<Version> {
        match self.deletion {
            Deletion::None => self.unsettled.then_some(self.latest()),
            Deletion::Unsettled => Some(DELETED),
            Deletion::Settled => None,
        }
    }
}

impl Lane {
    fn hold(&mut self, id: Id) {
        self.held = Some(id);
        self.ever_held.insert(id);
        self.held_since_the_fence.insert(Some(id));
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
    fn may_compare(&self, home: &Home, id: Id) -> bool {
        let forgotten =
            self.has(Flaw::OnlyTheLastChangeRemembered) && home.makers.last() != Some(&id);
        let settled = !home.unsettled || self.has(Flaw::BeginningBeforeItIsSettled);
        settled
            && home.deletion == Deletion::None
            && self.scope.settled(&home.tallies, id).is_none()
            && (forgotten || !home.makers.contains(&id))
    }

    fn may_settle(&self, World { home, lanes, .. }: &World) -> bool {
        let tallied =
            |id| position(&home.tallies, id).is_some() || self.has(Flaw::SettlingBeforeTheTallies);
        let clear = |lane: &Lane| {
            lane.held_since_the_fence
                .iter()
                .any(|held| held.is_none_or(tallied))
        };
        let hasty = home.deletion == Deletion::Unsettled && self.has(Flaw::DeletionWithoutFences);
        let fenced = |version| {
            lanes
                .iter()
                .all(|lane| lane.fence >= version && clear(lane))
        };
        hasty || home.awaited_fence().is_some_and(fenced)
    }

    /// A flaw would break that first, and so hide what it is meant to break.
    fn may_be_answered(&self, world: &World) -> bool {
        self.flaw.is_none() && !self.is_locked(&world.home) && self.may_settle(world)
    }

    fn judge(&self, world: &mut World, id: Id, version: Version, lane: usize) {
        let fenced =
            world.home.in_lanes[version] < world.lanes[lane].fence && !self.has(Flaw::NoFence);
        if fenced || world.lanes[lane].held == Some(id) {
            return;
        }
        let shown = |&(id, at): &(Id, Version)| {
            at >= version || position(&world.home.tallies, id).is_some()
        };
        world.require(EARLIER_GUESSES_SHOW, world.wrong.iter().all(shown));
        world.require(OLD_RECORD_IS_DEAD, version >= world.home.in_force().len());
        world.require(DELETED_IS_DEAD, world.home.deletion != Deletion::Settled);
        world.require(ANSWER_STANDS, !self.may_be_answered(world));
        let (typed, new) = TRIES[usize::from(id)];
        if typed != world.home.password(version) {
            world.lanes[lane].hold(id);
            world.wrong.insert((id, version));
        } else if new.is_some() {
            world.right_changes.insert((id, version));
        }
    }

    fn take(&self, world: &mut World, step: Step) {
        match step {
            Step::Attempt { id, version, lane } => self.judge(world, id, version, lane),
            Step::Copy { id, lane } => world.lanes[lane].hold(id),
            Step::Fence { lane, version } => {
                let lane = &mut world.lanes[lane];
                (lane.fence, lane.held_since_the_fence) = (version, [lane.held].into());
            }
            _ if self.is_locked(&world.home) => {}
            Step::Tally(tally) => self.scope.tally(&mut world.home.tallies, tally),
            Step::Change { by, from } => {
                let any_version = self.has(Flaw::NoCompareAndSet)
                    || (by == RESET && self.has(Flaw::ResetNamesNoVersion));
                let is_steady = !world.home.unsettled && world.home.deletion == Deletion::None;
                let is_done = by == RESET
                    && world.home.makers.contains(&by)
                    && !self.has(Flaw::ResetRepeatedUnderANewTicket);
                if is_steady && !is_done && (from == world.home.version() || any_version) {
                    world.require(
                        REPLACED_KEY_IS_DEAD,
                        by != RESET || !world.home.makers.contains(&NEW_KEY),
                    );
                    if by == RESET && self.has(Flaw::ResetClearsTheCount) {
                        world.home.tallies.clear();
                        world.lanes.iter_mut().for_each(|lane| lane.held = None);
                    }
                    world.require(EACH_CHANGE_ONCE, !world.home.makers.contains(&by));
                    let follows = match self.has(Flaw::ChangeIgnoresTheSkip) {
                        true => world.home.version(),
                        false => world.home.latest(),
                    };
                    world.home.in_lanes.push(follows + 1);
                    world.home.makers.push(by);
                    world.home.unsettled = true;
                }
            }
            Step::Skip(fence) => {
                let version = world.home.version();
                world.home.in_lanes[version] = world.home.latest().max(fence);
            }
            Step::Delete => world.home.deletion = Deletion::Unsettled,
            Step::Settle if world.home.deletion == Deletion::None => world.home.unsettled = false,
            Step::Settle => {
                world.home.deletion = Deletion::Settled;
                let tallied =
                    |(id, _): &(Id, Version)| position(&world.home.tallies, *id).is_some();
                world.require(DELETED_IS_DEAD, world.wrong.iter().all(tallied));
            }
        }
        let charged: BTreeSet<Id> = world.wrong.iter().map(|(id, _)| *id).collect();
        let are_tallied = charged.len() == world.home.tallies.len();
        world.require(ANSWER_STANDS, are_tallied || !self.may_be_answered(world));
        world.require(WITHIN_THE_LIMIT, charged.len() <= self.scope.limit.into());
        world.require(
            RETRIES_ARE_FREE,
            world.home.in_force().iter().all(|id| !charged.contains(id)),
        );
        let admitted = (0..TRIES.len() as Id).filter(|id| self.may_compare(&world.home, *id));
        world
            .begun
            .extend(admitted.map(|id| (id, world.home.version())));
        // A ticket is issued for any settled record, whether or not the reset is done.
        if self.whole_life && !world.home.unsettled && !world.home.makers.contains(&NEW_KEY) {
            world.right_changes.insert((RESET, world.home.version()));
        }
    }
}

impl Model for Changes {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let mut lanes = vec![Lane::default(); self.scope.lanes.into()];
        if self.stray_fence > 0 {
            (lanes[0].fence, lanes[0].held_since_the_fence) = (self.stray_fence, [None].into());
        }
        vec![World {
            home: Home {
                in_lanes: vec![0],
                ..Home::default()
            },
            lanes,
            begun: (0..TRIES.len() as Id).map(|id| (id, 0)).collect(),
            right_changes: self.whole_life.then_some((RESET, 0)).into_iter().collect(),
            wrong: BTreeSet::new(),
            broken: None,
        }]
    }

    /// Commands that a log would ignore, such as an attempt that names an earlier hold, are not offered.
    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        let tallies = &world.home.tallies;
        for (lane, state) in world.lanes.iter().enumerate() {
            if self
                .scope
                .is_free(tallies, (lane as u8, state.held), |other| {
                    world.lanes[other].ever_held.iter().copied()
                })
            {
                steps.extend(world.begun.iter().map(|&(id, version)| Step::Attempt {
                    id,
                    version,
                    lane,
                }));
            }
            for &id in &state.ever_held {
                steps.extend(
                    self.scope
                        .tallies_of(tallies, id)
                        .into_iter()
                        .map(Step::Tally),
                );
            }
            let copies = world
                .wrong
                .iter()
                .filter(|(id, _)| self.scope.may_copy(tallies, (lane as u8, state.held), *id));
            steps.extend(copies.map(|&(id, _)| Step::Copy { id, lane }));
            steps.extend((state.fence < DELETED).then_some(Step::Skip(state.fence)));
            let versions = (1..=world.home.latest())
                .chain((world.home.deletion != Deletion::None).then_some(DELETED));
            steps.extend(
                versions
                    .filter(|version| *version > state.fence)
                    .map(|version| Step::Fence { lane, version }),
            );
        }
        steps.extend(
            world
                .right_changes
                .iter()
                .map(|&(by, from)| Step::Change { by, from }),
        );
        steps.extend(self.may_settle(world).then_some(Step::Settle));
        steps.extend(
            (self.whole_life && world.home.deletion == Deletion::None).then_some(Step::Delete),
        );
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        self.take(&mut world, step);
        (before.broken.is_none() && world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(OLD_RECORD_IS_DEAD, |_, world| {
                world.broken != Some(OLD_RECORD_IS_DEAD)
            }),
            Property::<Self>::always(EARLIER_GUESSES_SHOW, |_, world| {
                world.broken != Some(EARLIER_GUESSES_SHOW)
            }),
            Property::<Self>::always(WITHIN_THE_LIMIT, |_, world| {
                world.broken != Some(WITHIN_THE_LIMIT)
            }),
            Property::<Self>::always(RETRIES_ARE_FREE, |_, world| {
                world.broken != Some(RETRIES_ARE_FREE)
            }),
            Property::<Self>::always(EACH_CHANGE_ONCE, |_, world| {
                world.broken != Some(EACH_CHANGE_ONCE)
            }),
            Property::<Self>::always(REPLACED_KEY_IS_DEAD, |_, world| {
                world.broken != Some(REPLACED_KEY_IS_DEAD)
            }),
            Property::<Self>::always(ANSWER_STANDS, |_, world| {
                world.broken != Some(ANSWER_STANDS)
            }),
            Property::<Self>::always(DELETED_IS_DEAD, |_, world| {
                world.broken != Some(DELETED_IS_DEAD)
            }),
            Property::<Self>::sometimes(
                "a deletion follows a reset and overtakes a change",
                |model, World { home, .. }| {
                    let all = home.in_force().contains(&RESET)
                        && home.unsettled
                        && home.deletion == Deletion::Settled;
                    all || !model.whole_life
                },
            ),
            Property::<Self>::sometimes("every lane judges the first record", |_, world| {
                world.home.version() == 0 && world.lanes.iter().all(|lane| lane.held.is_some())
            }),
            Property::<Self>::sometimes("three changes take effect", |_, world| {
                world.home.in_force().len() == 3
            }),
            Property::<Self>::sometimes("the account locks during a change", |model, world| {
                world.home.unsettled && model.is_locked(&world.home)
            }),
        ]
    }
}

fn assert_sound(lanes: u8, limit: u8, whole_life: bool) {
    assert_holds(Changes {
        scope: Scope {
            stray_copies: lanes == 2,
            ..Scope::new(lanes, limit, 0)
        },
        flaw: None,
        whole_life,
        stray_fence: 0,
    });
}

fn assert_holds(model: Changes) {
    let checker = model.checker().threads(2).spawn_dfs().join();
    println!(
        "{} states in {:?}",
        checker.unique_state_count(),
        checker.model()
    );
    checker.assert_properties();
}

fn assert_broken(flaw: Flaw, property: &'static str) {
    let whole_life = matches!(
        flaw,
        Flaw::ResetNamesNoVersion
            | Flaw::ResetClearsTheCount
            | Flaw::ResetRepeatedUnderANewTicket
            | Flaw::DeletionWithoutFences
    );
    let model = Changes {
        scope: Scope::new(2, 3, 0),
        flaw: Some(flaw),
        whole_life,
        stray_fence: 2 * Version::from(flaw == Flaw::ChangeIgnoresTheSkip),
    };
    crate::assert_breaks(model, flaw, property);
}

#[test]
fn changes_are_ordered_against_two_lanes() {
    assert_sound(2, 2, false);
    assert_sound(2, 3, false);
}

#[test]
#[ignore = "slow"]
fn changes_are_ordered_against_three_lanes() {
    assert_sound(3, 3, false);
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

#[test]
#[ignore = "slow"]
fn a_reset_and_a_deletion_are_ordered_against_tries_and_changes() {
    assert_sound(2, 2, true);
    assert_sound(2, 3, true);
}

#[test]
fn a_reset_that_names_no_version_lets_a_replaced_key_take_the_account() {
    assert_broken(Flaw::ResetNamesNoVersion, REPLACED_KEY_IS_DEAD);
}

#[test]
fn a_reset_that_home_does_not_recognise_takes_effect_again_under_a_new_ticket() {
    assert_broken(Flaw::ResetRepeatedUnderANewTicket, EACH_CHANGE_ONCE);
}

#[test]
#[ignore = "slow"]
fn a_reset_that_clears_the_count_buys_another_guess() {
    assert_broken(Flaw::ResetClearsTheCount, WITHIN_THE_LIMIT);
}

#[test]
fn a_deletion_without_fences_lets_a_lagging_box_release_the_key() {
    assert_broken(Flaw::DeletionWithoutFences, DELETED_IS_DEAD);
}

#[test]
#[ignore = "slow"]
fn home_may_skip_at_any_time_to_a_fence_that_a_rollback_has_left() {
    assert_holds(Changes {
        scope: Scope::new(2, 2, 0),
        flaw: None,
        whole_life: true,
        stray_fence: 2,
    });
}

#[test]
fn a_change_that_does_not_follow_the_skip_leaves_the_old_record_in_use() {
    assert_broken(Flaw::ChangeIgnoresTheSkip, OLD_RECORD_IS_DEAD);
}
