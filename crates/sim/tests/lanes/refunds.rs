//! The allowance, on one account: its owner mistypes and then recovers, while an insider guesses.
//!
//! A refund that some box could have proposed may commit in any lane, at any later time, any number of times.

use std::collections::BTreeSet;

use stateright::{Checker, Model, Property};

use crate::rules::{Id, Tallies, Tally};
use crate::scope::Scope;

const INSIDER_PAYS: &str =
    "every guess of the insider's stays charged, and no lane passes its allowance";
const WITHIN_THE_LIMIT: &str = "wrong passwords compared never pass the limit";

/// The owner's right try lists these. The ids after them are the insider's.
const TYPOS: Id = 2;
const IDS: Id = 5;
/// For each lane.
const ALLOWANCE: i8 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    AnyEarlierTryRefunded,
    RefundedAgain,
    RefundFreesTheLane,
}

#[derive(Debug)]
struct Refunds {
    scope: Scope,
    flaw: Option<Flaw>,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct Lane {
    held: Option<Id>,
    ever_held: BTreeSet<Id>,
    charged: BTreeSet<Id>,
    spent: i8,
}

#[derive(Clone, Debug, Hash, PartialEq)]
struct World {
    home: Tallies,
    lanes: Vec<Lane>,
    recovered: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Wrong { id: Id, lane: usize },
    Right,
    Tally(Tally),
    Copy { id: Id, lane: usize },
    Refund { id: Id, lane: usize },
}

impl Refunds {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }
}

impl World {
    fn compared(&self) -> usize {
        self.lanes
            .iter()
            .flat_map(|lane| &lane.ever_held)
            .collect::<BTreeSet<_>>()
            .len()
    }
}

impl Model for Refunds {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let lanes = vec![Lane::default(); self.scope.lanes.into()];
        vec![World {
            home: Tallies::default(),
            lanes,
            recovered: false,
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        let listed = if self.has(Flaw::AnyEarlierTryRefunded) {
            IDS
        } else {
            TYPOS
        };
        for (lane, state) in world.lanes.iter().enumerate() {
            if state.spent < ALLOWANCE
                && self
                    .scope
                    .is_free(&world.home, (lane as u8, state.held), |other| {
                        world.lanes[other].held
                    })
            {
                steps.extend(
                    (0..IDS)
                        .filter(|id| state.held != Some(*id))
                        .map(|id| Step::Wrong { id, lane }),
                );
                steps.push(Step::Right);
            }
            for &id in &state.ever_held {
                steps.extend(
                    self.scope
                        .tallies_of(&world.home, id)
                        .into_iter()
                        .map(Step::Tally),
                );
            }
            let copies = self.scope.late(&world.home).filter(|(_, it)| {
                usize::from(it.shuts) == lane
                    && self
                        .scope
                        .may_copy(&world.home, (it.shuts, state.held), it.id)
            });
            steps.extend(copies.map(|(_, it)| Step::Copy { id: it.id, lane }));
            steps.extend(
                (0..listed)
                    .filter(|_| world.recovered)
                    .map(|id| Step::Refund { id, lane }),
            );
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        match step {
            Step::Wrong { id, lane } => {
                let lane = &mut world.lanes[lane];
                (lane.held, lane.spent) = (Some(id), lane.spent + 1);
                lane.ever_held.insert(id);
                lane.charged.insert(id);
            }
            Step::Copy { id, lane } => world.lanes[lane].held = Some(id),
            Step::Right => world.recovered = true,
            Step::Tally(tally) => self.scope.tally(&mut world.home, tally),
            Step::Refund { id, lane } => {
                let lane = &mut world.lanes[lane];
                if lane.charged.remove(&id)
                    || (self.has(Flaw::RefundedAgain) && lane.ever_held.contains(&id))
                {
                    lane.spent -= 1;
                    lane.held.take_if(|_| self.has(Flaw::RefundFreesTheLane));
                }
            }
        }
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(INSIDER_PAYS, |_, world| {
                let insiders = |lane: &Lane| lane.ever_held.range(TYPOS..).count() as i8;
                world
                    .lanes
                    .iter()
                    .all(|lane| (insiders(lane)..=ALLOWANCE).contains(&lane.spent))
            }),
            Property::<Self>::always(WITHIN_THE_LIMIT, |model, world| {
                world.compared() <= model.scope.limit.into()
            }),
            Property::<Self>::sometimes("both typos are refunded in every lane", |_, world| {
                world
                    .lanes
                    .iter()
                    .all(|lane| lane.ever_held.len() == usize::from(TYPOS) && lane.spent == 0)
            }),
        ]
    }
}

fn assert_broken(flaw: Flaw, property: &'static str) {
    let model = Refunds {
        scope: Scope::new(2, 3, 0),
        flaw: Some(flaw),
    };
    crate::assert_breaks(model, flaw, property);
}

#[test]
#[ignore = "slow"]
fn refunds_leave_the_limit_and_the_insiders_charges_alone() {
    for scope in [
        Scope::new(2, 3, 0),
        Scope::new(2, 4, 0),
        Scope::new(3, 4, 0),
    ] {
        let checker = Refunds { scope, flaw: None }
            .checker()
            .threads(2)
            .spawn_dfs()
            .join();
        println!(
            "{} states in {:?}",
            checker.unique_state_count(),
            checker.model()
        );
        checker.assert_properties();
    }
}

#[test]
fn refunding_more_than_the_phones_own_typos_once_each_pays_for_the_insider() {
    assert_broken(Flaw::AnyEarlierTryRefunded, INSIDER_PAYS);
    assert_broken(Flaw::RefundedAgain, INSIDER_PAYS);
}

#[test]
fn a_refund_that_frees_its_lane_buys_another_guess() {
    assert_broken(Flaw::RefundFreesTheLane, WITHIN_THE_LIMIT);
}
