//! What must hold in every state, and what must be reached for that to mean anything.

use stateright::Property;

use crate::rules::position;
use crate::scope::Scope;
use crate::world::{Reader, World};

pub const WITHIN_THE_LIMIT: &str = "wrong passwords compared never pass the limit";
pub const NEVER_LOCKED_EARLY: &str = "nobody is locked before the limit";
pub const ONLY_WRONG_TRIES_COST: &str = "a retry or a right password costs nothing";
pub const NO_DEAD_END: &str =
    "a fresh try is compared while a guess is left, and is locked out otherwise";
pub const LINEARIZABLE: &str = "answers are linearizable";

pub fn all(scope: &Scope) -> Vec<Property<Scope>> {
    let mut properties = vec![
        Property::<Scope>::always(WITHIN_THE_LIMIT, |scope, world| {
            world.wrong_passwords <= scope.limit
        }),
        Property::<Scope>::always(NEVER_LOCKED_EARLY, |scope, world| {
            world.count() < scope.limit || world.wrong_ids >= scope.limit
        }),
        Property::always(ONLY_WRONG_TRIES_COST, only_wrong_tries_cost),
        Property::always(NO_DEAD_END, no_dead_end),
        Property::<Scope>::always("a lane's later holds have later tallies", |_, world| {
            let tallied_at = |id| position(&world.home, id).unwrap_or(u8::MAX);
            (world.lanes.iter()).all(|lane| {
                lane.ids_ever_held()
                    .map(tallied_at)
                    .is_sorted_by(|a, b| a < b)
            })
        }),
        Property::<Scope>::sometimes("the account locks", |scope, world| {
            world.count() == scope.limit
        }),
        Property::<Scope>::sometimes("one lane holds every guess in turn", |scope, world| {
            world.lanes[1].ever_held.len() == usize::from(scope.limit)
        }),
        Property::<Scope>::sometimes("one try fills every lane", |_, world| {
            world.lanes.iter().all(|lane| lane.held == Some(0))
        }),
        Property::<Scope>::sometimes(
            "every lane holds a try that is not tallied",
            |scope, world| {
                world.wrong_ids == scope.limit && world.count() == scope.limit - scope.lanes
            },
        ),
    ];
    if scope.readers > 0 {
        properties.extend(of_answers());
    }
    properties
}

fn of_answers() -> [Property<Scope>; 4] {
    [
        Property::<Scope>::always(LINEARIZABLE, |_, world| !world.misanswered),
        Property::<Scope>::always(
            "no box waits for a tally that does not exist",
            |_, world| world.lanes.iter().all(|lane| lane.horizon <= world.count()),
        ),
        Property::<Scope>::sometimes("the last guess is answered", |scope, world| {
            world.highest_answered == scope.limit
        }),
        Property::<Scope>::sometimes(
            "a right try may read a stale count",
            |_, world| matches!(world.readers[0], Reader::CatchingUp { floor: 1.., through } if through < world.count() - 1),
        ),
    ]
}

fn only_wrong_tries_cost(_: &Scope, world: &World) -> bool {
    let mut tallies = (1..).zip(world.home);
    tallies.all(|(at, tally)| {
        tally.id < world.wrong_ids && position(&world.home, tally.id) == Some(at)
    })
}

/// Plays a fresh try at an up-to-date box. Its comparison leads to another state that is checked in turn, so
/// every remaining guess can be had.
fn no_dead_end(scope: &Scope, world: &World) -> bool {
    let any_free = |world: &World| {
        world.numbered_lanes().any(|(lane, state)| {
            scope.is_free(&world.home, (lane, state.held), |other| {
                world.lanes[other].held
            })
        })
    };
    let mut world = *world;
    if !any_free(&world) {
        for id in world.lanes.into_iter().filter_map(|lane| lane.held) {
            let tally = scope.tallies_of(&world.home, id)[0];
            scope.tally(&mut world.home, tally);
        }
        for (_, tally) in scope.late(&world.home) {
            let lane = &mut world.lanes[usize::from(tally.shuts)];
            if scope.may_copy(&world.home, (tally.shuts, lane.held), tally.id) {
                lane.hold(tally.id);
            }
        }
    }
    let locked = world.count() >= scope.limit;
    if world.wrong_ids < scope.limit {
        !locked && any_free(&world)
    } else {
        locked
    }
}
