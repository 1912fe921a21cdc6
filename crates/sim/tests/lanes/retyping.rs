//! Typos that are typed again. A try has an id and may have a tag, and either shows that its password is counted already.
//!
//! A caller chooses both freely, but neither can stand for two passwords. As in the main model, a box may act on any
//! prefix of each log at any time. Answers and horizons are left out.

use std::collections::BTreeSet;

use stateright::{Checker, Model, Property};

use crate::assert_breaks;

const WITHIN_THE_LIMIT: &str = "wrong passwords compared never pass the limit";
const CHARGED_ONCE: &str = "no try and no tag is charged twice";
const NO_FREE_TEST: &str = "a tag shows only where another password would cost a guess";
const NO_DEAD_END: &str = "a new password is compared while a guess is left";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    ProposerComparesTags,
    TagsBeforeThePardon,
    HomeIgnoresTags,
    CopyDropsTheTag,
    PardonNamesOnlyTheId,
}

#[derive(Clone, Copy, Debug)]
struct Retyping {
    lanes: usize,
    limit: usize,
    /// So many passwords come with two ids and two tags, in any pairing. The others have one of each.
    retyped: u8,
    flaw: Option<Flaw>,
}

/// Its id and its tag are numbered among those of its password.
#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Guess {
    password: u8,
    id: u8,
    tag: Option<u8>,
}

impl Guess {
    fn first(password: u8) -> Self {
        let (id, tag) = (0, Some(0));
        Self { password, id, tag }
    }

    fn has_id_of(self, other: Self) -> bool {
        (self.password, self.id) == (other.password, other.id)
    }

    fn has_tag_of(self, other: Self) -> bool {
        self.tag.is_some() && (self.password, self.tag) == (other.password, other.tag)
    }
}

/// With the lane that it names, unless it is an early one.
type Tally = (Guess, Option<usize>);

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct Lane {
    held: Option<Guess>,
    ever_held: BTreeSet<Guess>,
}

#[derive(Clone, Debug, Hash, PartialEq)]
struct World {
    home: Vec<Tally>,
    lanes: Vec<Lane>,
    /// How many wrong passwords have been compared.
    passwords: u8,
}

/// What a box saw as it proposed: so many tallies, and this hold in that lane.
#[derive(Clone, Copy, Debug, PartialEq)]
struct View {
    seen: usize,
    lane: usize,
    after: Option<Guess>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Attempt(View, Guess),
    Tally(Tally),
    Copy(usize, Guess),
}

#[derive(PartialEq)]
enum Fate {
    NotProposed,
    Declined,
    Retyped,
    Held,
}

impl Retyping {
    const fn new(lanes: usize, limit: usize, retyped: u8) -> Self {
        Self {
            lanes,
            limit,
            retyped,
            flaw: None,
        }
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn position(&self, home: &[Tally], guess: Guess) -> Option<usize> {
        let by_tag = |it| guess.has_tag_of(it) && !self.has(Flaw::HomeIgnoresTags);
        (home.iter()).position(|(it, _)| guess.has_id_of(*it) || by_tag(*it))
    }

    fn is_free(&self, world: &World, View { seen, lane, after }: View) -> bool {
        let home = &world.home[..seen];
        let is_shut = |(at, (_, named)): (usize, &Tally)| {
            let is_as_late = |held: &Guess| self.position(home, *held) >= Some(at);
            named.is_none_or(|it| world.lanes[it].ever_held.iter().any(is_as_late))
        };
        let is_pardoned = |held| {
            (self.position(home, held)).is_some_and(|at| {
                at < self.limit - self.lanes || home.iter().enumerate().all(is_shut)
            })
        };
        home.iter().all(|(_, named)| *named != Some(lane)) && after.is_none_or(is_pardoned)
    }

    fn free_views(&self, world: &World) -> Vec<View> {
        let mut views = Vec::new();
        for (lane, it) in world.lanes.iter().enumerate() {
            for after in it.ever_held.iter().copied().map(Some).chain([None]) {
                views.extend((0..=world.home.len()).map(|seen| View { seen, lane, after }));
            }
        }
        views.retain(|view| self.is_free(world, *view));
        views
    }

    fn fate(&self, world: &World, view: View, guess: Guess) -> Fate {
        let mut seen = world.home[..view.seen].iter().map(|(it, _)| *it);
        let is_tallied = seen.clone().any(|it| guess.has_id_of(it));
        let is_repeat = seen.any(|it| guess.has_tag_of(it));
        let is_pardoned = match (world.lanes[view.lane].held, view.after) {
            (Some(held), Some(after)) if self.has(Flaw::PardonNamesOnlyTheId) => {
                held.has_id_of(after)
            }
            (held, after) => held == after,
        };
        match is_repeat {
            _ if is_tallied => Fate::NotProposed,
            true if self.has(Flaw::ProposerComparesTags) => Fate::NotProposed,
            true if self.has(Flaw::TagsBeforeThePardon) => Fate::Retyped,
            _ if !is_pardoned => Fate::Declined,
            true => Fate::Retyped,
            false => Fate::Held,
        }
    }

    fn guesses(&self, world: &World) -> Vec<Guess> {
        let mut all = Vec::from_iter((0..=world.passwords).map(Guess::first));
        for password in 0..self.retyped.min(world.passwords) {
            let others = [(1, Some(0)), (1, Some(1)), (0, Some(1)), (1, None)];
            all.extend(others.map(|(id, tag)| Guess { password, id, tag }));
        }
        all
    }

    fn tallies_of(&self, home: &[Tally], guess: Guess) -> Vec<Tally> {
        let is_open = |lane: &usize| home.iter().all(|(_, named)| *named != Some(*lane));
        let open = (0..self.lanes).filter(is_open);
        match self.position(home, guess) {
            Some(_) => Vec::new(),
            None if home.len() < self.limit - self.lanes => vec![(guess, None)],
            None => open.map(|lane| (guess, Some(lane))).collect(),
        }
    }

    /// A box that has not seen the copy's tally may send it ahead.
    fn may_copy(&self, world: &World, lane: usize, guess: Guess) -> bool {
        let at = |it| self.position(&world.home, it).unwrap_or(usize::MAX);
        let is_late = at(guess).min(world.home.len()) >= self.limit - self.lanes;
        is_late && (world.lanes[lane].held).is_none_or(|over| at(over) < at(guess))
    }

    /// The thief's new try has either the tag of a typo, or another password.
    fn no_free_test(&self, world: &World) -> bool {
        self.free_views(world).into_iter().all(|view| {
            let other = self.fate(world, view, Guess::first(world.passwords));
            let same = |(it, _): &Tally| self.fate(world, view, Guess { id: u8::MAX, ..*it });
            let is_alike = world.home.iter().all(|it| same(it) == other);
            let is_committed = world.home.iter().all(|it| same(it) != Fate::NotProposed);
            is_committed && (is_alike || other == Fate::Held)
        })
    }

    /// An up-to-date box tallies the holds, shuts the named lanes, and makes a new try.
    fn no_dead_end(&self, world: &World) -> bool {
        let mut world = world.clone();
        for held in world.lanes.iter().filter_map(|it| it.held) {
            let tally = self.tallies_of(&world.home, held).pop();
            world.home.extend(tally);
        }
        for (guess, named) in world.home.clone() {
            if let Some(lane) = named.filter(|lane| self.may_copy(&world, *lane, guess)) {
                world.lanes[lane].hold(guess);
            }
        }
        let is_compared = |view| self.fate(&world, view, Guess::first(u8::MAX)) == Fate::Held;
        self.free_views(&world).into_iter().any(is_compared) == (world.home.len() < self.limit)
    }
}

impl Lane {
    fn hold(&mut self, guess: Guess) {
        self.held = Some(guess);
        self.ever_held.insert(guess);
    }
}

impl World {
    fn ever_held(&self) -> BTreeSet<Guess> {
        (self.lanes.iter().flat_map(|it| it.ever_held.clone())).collect()
    }

    /// Each tally is of a try that was compared, and no two have one id or one tag.
    fn is_charged_once(&self) -> bool {
        let held = self.ever_held();
        self.home.iter().enumerate().all(|(at, (guess, _))| {
            let is_same = |(it, _): &Tally| guess.has_id_of(*it) || guess.has_tag_of(*it);
            let has_lost_its_tag = guess.tag.is_none() && guess.id == 0;
            held.contains(guess) && !has_lost_its_tag && !self.home[..at].iter().any(is_same)
        })
    }
}

impl Model for Retyping {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World {
            home: Vec::new(),
            lanes: vec![Lane::default(); self.lanes],
            passwords: 0,
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        let views = self.free_views(world);
        for guess in self.guesses(world) {
            let mut holders = views.clone();
            holders.retain(|view| self.fate(world, *view, guess) == Fate::Held);
            holders.dedup_by_key(|view| view.lane);
            steps.extend(holders.into_iter().map(|view| Step::Attempt(view, guess)));
        }
        for guess in world.ever_held() {
            let tallies = self.tallies_of(&world.home, guess);
            steps.extend(tallies.into_iter().map(Step::Tally));
            let takers = (0..self.lanes).filter(|lane| self.may_copy(world, *lane, guess));
            steps.extend(takers.map(|lane| Step::Copy(lane, guess)));
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        match step {
            Step::Attempt(view, guess) => {
                world.lanes[view.lane].hold(guess);
                world.passwords = world.passwords.max(guess.password + 1);
            }
            Step::Tally(tally) => world.home.push(tally),
            Step::Copy(lane, guess) => {
                let tag = guess.tag.filter(|_| !self.has(Flaw::CopyDropsTheTag));
                world.lanes[lane].hold(Guess { tag, ..guess });
            }
        }
        (world != *before).then_some(world)
    }

    fn within_boundary(&self, world: &World) -> bool {
        usize::from(world.passwords) <= self.limit + 1
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(WITHIN_THE_LIMIT, |scope, world| {
                usize::from(world.passwords) <= scope.limit
            }),
            Property::<Self>::always(CHARGED_ONCE, |_, world| world.is_charged_once()),
            Property::always(NO_FREE_TEST, Self::no_free_test),
            Property::always(NO_DEAD_END, Self::no_dead_end),
            Property::<Self>::sometimes(
                "two lanes compare one typo, and every guess is still had",
                |scope, world| {
                    let again = Guess {
                        id: 1,
                        ..Guess::first(0)
                    };
                    world.ever_held().contains(&again)
                        && usize::from(world.passwords) == scope.limit
                },
            ),
        ]
    }
}

#[test]
fn a_retyped_typo_is_charged_once_and_buys_nothing() {
    for scope in [
        Retyping::new(2, 3, 2),
        Retyping::new(2, 4, 1),
        Retyping::new(2, 4, 2),
        Retyping::new(3, 3, 1),
    ] {
        let checker = scope.checker().threads(2).spawn_dfs().join();
        println!("{} states in {scope:?}", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn each_rule_about_tags_is_needed() {
    for (flaw, property) in [
        (Flaw::ProposerComparesTags, NO_FREE_TEST),
        (Flaw::TagsBeforeThePardon, NO_FREE_TEST),
        (Flaw::HomeIgnoresTags, CHARGED_ONCE),
        (Flaw::CopyDropsTheTag, CHARGED_ONCE),
        (Flaw::PardonNamesOnlyTheId, WITHIN_THE_LIMIT),
    ] {
        let scope = Retyping {
            flaw: Some(flaw),
            ..Retyping::new(2, 3, 2)
        };
        assert_breaks(scope, flaw, property);
    }
}
