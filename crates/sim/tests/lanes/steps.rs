//! Everything that can happen next.

use stateright::{Model, Property};

use crate::properties;
use crate::rules::{Answer, HOME, Id, Judgement, RIGHT, Tally, position};
use crate::scope::{Flaw, Scope};
use crate::world::{Lane, Reader, World};

/// A command as its box proposed it, having applied `seen` tallies and found `after` in the lane.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Attempt {
    id: Id,
    lane: u8,
    after: Option<Id>,
    seen: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    WrongAttempt(Attempt),
    Tally(Tally),
    Copy { lane: u8, id: Id },
    EmptyBatch { lane: u8, seen: u8 },
    AllHearOfHolds { lane: u8, holds: u8 },
    AnswerWrongTry { id: Id, answer: Answer },
    Begin { reader: usize },
    RightAttempt { reader: usize, attempt: Attempt },
    Barrier { reader: usize },
    Read { reader: usize, seen: u8 },
    AnswerReader { reader: usize, answer: Answer },
}

impl Model for Scope {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::new(self)]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        // One id past those compared so far is a fresh try.
        for id in 0..=world.wrong_ids {
            self.offer_attempts(world, id, |attempt| steps.push(Step::WrongAttempt(attempt)));
        }
        for id in 0..world.wrong_ids {
            steps.extend(
                self.tallies_of(&world.home, id)
                    .into_iter()
                    .map(Step::Tally),
            );
            // A lane ignores a copy that names another try than it holds, so those are not offered.
            let takers = world
                .numbered_lanes()
                .filter(|(lane, it)| self.may_copy(&world.home, (*lane, it.held), id));
            steps.extend(takers.map(|(lane, _)| Step::Copy { lane, id }));
        }
        if self.readers > 0 {
            self.offer_batches_and_answers(world, steps);
        }
        for reader in 0..world.readers.len() {
            self.offer_reader_steps(world, reader, steps);
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = *before;
        self.take(&mut world, step);
        (world != *before).then_some(world)
    }

    /// A broken rule could go on without end, so stop one step past the limit.
    fn within_boundary(&self, world: &World) -> bool {
        world.wrong_passwords.max(world.count()) <= self.limit + 1
    }

    fn properties(&self) -> Vec<Property<Self>> {
        properties::all(self)
    }
}

impl Scope {
    fn offer_attempts(&self, world: &World, id: Id, mut offer: impl FnMut(Attempt)) {
        for seen in
            (0..=world.count()).filter(|&seen| self.settled(world.prefix(seen), id).is_none())
        {
            for (lane, state) in world.numbered_lanes() {
                let free = state.views().filter(|&after| {
                    self.is_free(world.prefix(seen), (lane, after), |other| {
                        world.lanes[other].ever_held
                    })
                });
                free.for_each(|after| {
                    offer(Attempt {
                        id,
                        lane,
                        after,
                        seen,
                    })
                });
            }
        }
    }

    fn offer_batches_and_answers(&self, world: &World, steps: &mut Vec<Step>) {
        for (lane, state) in world.numbered_lanes() {
            // To hear of any other hold allows no answer, and only makes readers read more.
            let is_awaited =
                |id| position(&world.home, id).is_some_and(|at| !self.may_show(world, at));
            let awaited = (1..).zip(state.ever_held).filter(|(_, id)| is_awaited(*id));
            steps.extend(awaited.map(|(holds, _)| Step::AllHearOfHolds { lane, holds }));
        }
        for seen in 1..=world.count() {
            let behind = (0..self.lanes).filter(|&lane| world.horizon(lane) < seen);
            steps.extend(behind.map(|lane| Step::EmptyBatch { lane, seen }));
            if self.may_answer(world, seen) {
                let answer = |id| {
                    Some(Step::AnswerWrongTry {
                        id,
                        answer: self.settled(world.prefix(seen), id)?,
                    })
                };
                steps.extend((0..=world.wrong_ids).filter_map(answer));
            }
        }
    }

    fn offer_reader_steps(&self, world: &World, reader: usize, steps: &mut Vec<Step>) {
        match world.readers[reader] {
            Reader::Idle => steps.push(Step::Begin { reader }),
            Reader::Begun { .. } => {
                steps.push(Step::Barrier { reader });
                self.offer_attempts(world, RIGHT, |attempt| {
                    steps.push(Step::RightAttempt { reader, attempt })
                });
                if self.settled(&world.home, RIGHT).is_some() {
                    steps.push(Step::Read {
                        reader,
                        seen: world.count(),
                    });
                }
            }
            Reader::CatchingUp { through, .. } => {
                steps.extend((through..=world.count()).map(|seen| Step::Read { reader, seen }));
            }
            Reader::Holding { count, .. } if self.may_answer(world, count) => {
                steps.push(Step::AnswerReader {
                    reader,
                    answer: self.read(count),
                });
            }
            Reader::Holding { .. } => {}
        }
    }

    /// The fewest tallies with which a box that has reached the horizon sees no hold without one.
    ///
    /// It may have read further. That makes no difference, since a lane's later holds have later tallies.
    fn tallies_for_the_holds(&self, world: &World) -> u8 {
        let last_heard = |lane: &Lane| lane.views().nth(lane.heard.into())?;
        let holds = world.lanes.iter().filter_map(last_heard);
        let tallies = holds.filter_map(|id| position(&world.home, id)).max();
        tallies
            .filter(|_| !self.has(Flaw::HoldsNotRead))
            .unwrap_or(0)
    }

    /// Whether every lane has heard of the tally at this position, or else of its hold.
    fn may_show(&self, world: &World, at: u8) -> bool {
        let id = world.home[usize::from(at) - 1].id;
        (0..self.lanes).all(|lane| world.horizon(lane) >= at)
            || (world.lanes.iter()).any(|lane| lane.ever_held[..lane.heard.into()].contains(&id))
    }

    fn may_answer(&self, world: &World, seen: u8) -> bool {
        self.has(Flaw::NoWaitBeforeAnswering) || (1..=seen).all(|at| self.may_show(world, at))
    }

    fn take(&self, world: &mut World, step: Step) {
        match step {
            Step::WrongAttempt(attempt) => {
                self.commit(world, attempt);
            }
            Step::Tally(tally) => self.tally(&mut world.home, tally),
            Step::Copy { lane, id } => world.lanes[usize::from(lane)].hold(id),
            Step::AllHearOfHolds { lane, holds } => world.lanes[usize::from(lane)].heard = holds,
            Step::EmptyBatch { lane, seen } => self.raise_horizon(world, lane, seen),
            Step::AnswerWrongTry { id, answer } => {
                // A try that was counted takes effect as that tally, and so has only one true answer.
                let truth = position(&world.home, id)
                    .map_or(Answer::Locked, |position| Answer::Wrong { position });
                world.misanswered |= answer != truth;
                world.observe(self, answer, 0);
            }
            Step::Begin { reader } => {
                world.readers[reader] = Reader::Begun {
                    floor: world.highest_answered,
                }
            }
            Step::RightAttempt { reader, attempt } => {
                if self.commit(world, attempt) == Judgement::Right {
                    let waits = attempt.lane == HOME || !self.has(Flaw::NoWaitBeforeReading);
                    let through = if waits {
                        world
                            .horizon(attempt.lane)
                            .max(self.tallies_for_the_holds(world))
                    } else {
                        attempt.seen
                    };
                    world.readers[reader] = Reader::CatchingUp {
                        floor: world.readers[reader].floor(),
                        through,
                    };
                }
            }
            Step::Barrier { reader } => {
                let floor = world.readers[reader].floor();
                world.readers[reader] = Reader::CatchingUp {
                    floor,
                    through: world.count(),
                };
            }
            Step::Read { reader, seen } => {
                world.readers[reader] = Reader::Holding {
                    floor: world.readers[reader].floor(),
                    count: seen,
                };
            }
            Step::AnswerReader { reader, answer } => {
                world.observe(self, answer, world.readers[reader].floor());
                world.readers[reader] = Reader::Idle;
            }
        }
    }

    fn commit(
        &self,
        world: &mut World,
        Attempt {
            id,
            lane,
            after,
            seen,
        }: Attempt,
    ) -> Judgement {
        self.raise_horizon(world, lane, seen);
        let lane = &mut world.lanes[usize::from(lane)];
        let judgement = self.judge(lane.held, id, after);
        if judgement == Judgement::Mismatch {
            lane.hold(id);
            let fresh = id == world.wrong_ids;
            world.wrong_ids += u8::from(fresh);
            world.wrong_passwords += u8::from(fresh || self.has(Flaw::IdsNotBoundToPasswords));
        }
        judgement
    }

    fn raise_horizon(&self, world: &mut World, lane: u8, seen: u8) {
        if self.readers > 0 && seen > world.horizon(lane) {
            world.lanes[usize::from(lane)].horizon = seen;
        }
    }
}
