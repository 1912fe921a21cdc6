//! What boxes propose, and what the logs make of it. `seen` is the state of home that the box went by.

use super::world::{Head, Lane, Stamp, Tallied, Version, World};
use super::{Flaw, Forgetting, NO_FORK, OLD_RECORD_IS_DEAD, TALLIED_BY_SETTLING};
use crate::rules::Id;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    InLane {
        lane: usize,
        seen: usize,
        command: LaneCommand,
    },
    /// It carries the head `seen`. Its stamp is the same, unless the box has made a mistake.
    AtHome {
        seen: usize,
        stamp: usize,
        command: HomeCommand,
    },
    /// Other accounts' entries move the window past this index.
    Age(u8),
    /// So many states of home go, and of each lane in the set of bits so many.
    Rollback { home: usize, lanes: (u8, usize) },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LaneCommand {
    Wrong(Id),
    Copy(Id),
    Fence,
    Forget,
    /// It forgets only other accounts.
    RaiseFloor,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum HomeCommand {
    /// With the lane that it would rather shut.
    Tally(Id, usize),
    Change,
    Settle,
    Skip(Version),
}

impl Forgetting {
    pub fn is_locked(&self, head: &Head) -> bool {
        head.tallies.len() >= self.limit
    }

    fn early(&self) -> usize {
        self.limit - self.lanes
    }

    fn is_below(&self, one: Stamp, other: Stamp) -> bool {
        match self.has(Flaw::StampsWithoutEras) {
            true => one.1 < other.1,
            false => one < other,
        }
    }

    fn are_all_shut(&self, world: &World, head: &Head) -> bool {
        head.named().all(|(named_at, lane, stamp)| {
            world.lanes[lane].views().iter().any(|view| {
                let is_past = !self.is_below(view.floor, stamp);
                let is_shut = match view.held.map(|id| head.position(id)) {
                    Some(None) => is_past && self.has(Flaw::FloorShutsOverAnUntalliedTry),
                    Some(Some(at)) if at >= named_at => true,
                    None if self.has(Flaw::AnEmptyLaneIsShut) => true,
                    _ => is_past,
                };
                is_shut
                    && (!self.is_below(head.now, view.floor) || self.has(Flaw::ShutBelowItsFloor))
            })
        })
    }

    fn may_attempt(&self, world: &World, head: &Head, lane: usize) -> bool {
        let held = world.lanes[lane].now().held;
        let is_pardoned = |id| {
            (head.position(id))
                .is_some_and(|at| at < self.early() || self.are_all_shut(world, head))
        };
        let is_final = head.names(lane) && (held.is_some() || !self.has(Flaw::FinalOnlyIfHeld));
        !self.is_locked(head) && !is_final && held.is_none_or(is_pardoned)
    }

    fn may_forget(&self, world: &World, head: &Head, Lane { held, fence, .. }: Lane) -> bool {
        let is_done = |id| {
            (head.has(id) || self.has(Flaw::ForgetUntallied))
                && (self.are_all_shut(world, head) || self.has(Flaw::ForgetBeforeLanesAreShut))
        };
        let has_cause = fence <= head.latest || self.has(Flaw::ForgetAFenceAheadOfHome);
        let is_settled = !head.is_unsettled || self.has(Flaw::ForgetUnsettled);
        self.is_locked(head) || (held.is_none_or(is_done) && has_cause && is_settled)
    }

    fn may_settle(&self, world: &World, head: &Head) -> bool {
        let is_clear = |it: &Lane| it.fence >= head.latest && it.held.is_none_or(|id| head.has(id));
        head.is_unsettled && (world.lanes.iter()).all(|lane| lane.views().iter().any(is_clear))
    }

    /// A command that names another hold than the lane has would do nothing, and is not offered.
    pub fn offer_in_lane(&self, world: &World, lane: usize, seen: usize) -> Vec<LaneCommand> {
        let (head, now) = (&world.home.states[seen], *world.lanes[lane].now());
        let mut commands = Vec::new();
        if self.may_attempt(world, head, lane) {
            // One id past those compared so far is a fresh try.
            let ids = (0..=world.next_id).filter(|id| !head.has(*id));
            commands.extend(ids.map(LaneCommand::Wrong));
        }
        let may_copy = |id: &Id| {
            let at = head.position(*id);
            let is_earlier = |over| head.has(over) && at.is_none_or(|_| head.position(over) < at);
            let is_named = head.named().any(|it| (Some(it.0), it.1) == (at, lane));
            let is_ahead = at.is_none() && head.tallies.len() >= self.early() && !head.names(lane);
            (is_named || (is_ahead && self.copies_ahead)) && now.held.is_none_or(is_earlier)
        };
        commands.extend((0..world.next_id).filter(may_copy).map(LaneCommand::Copy));
        commands.extend((head.is_unsettled && !self.is_locked(head)).then_some(LaneCommand::Fence));
        if (now.held.is_some() || now.fence > 0) && self.may_forget(world, head, now) {
            commands.push(LaneCommand::Forget);
        }
        // A floor matters only to the commands that it voids, and to a lane that it shuts.
        commands.extend(head.names(lane).then_some(LaneCommand::RaiseFloor));
        commands
    }

    pub fn offer_at_home(&self, world: &World, seen: usize) -> Vec<HomeCommand> {
        let (head, now) = (&world.home.states[seen], world.home.now());
        let mut commands = Vec::new();
        for id in world.ever_held().into_iter().filter(|id| !head.has(*id)) {
            let choices = if now.tallies.len() < self.early() {
                1
            } else {
                self.lanes
            };
            commands.extend((0..choices).map(|lane| HomeCommand::Tally(id, lane)));
        }
        commands.extend((now.latest < self.changes).then_some(HomeCommand::Change));
        commands.extend(self.may_settle(world, head).then_some(HomeCommand::Settle));
        let fences = world.lanes.iter().map(|lane| lane.now().fence);
        commands.extend(fences.filter(|it| *it > head.latest).map(HomeCommand::Skip));
        commands
    }

    pub fn take(&self, world: &mut World, step: Step) {
        match step {
            Step::InLane {
                lane,
                seen,
                command,
            } => self.in_lane(world, lane, seen, command),
            Step::AtHome {
                seen,
                stamp,
                command,
            } => self.at_home(world, (seen, stamp), command),
            Step::Age(index) => world.window = index,
            Step::Rollback { home, lanes } => {
                let last = |len: usize, lost: usize| (len - 1).saturating_sub(lost);
                for (number, lane) in world.lanes.iter_mut().enumerate() {
                    let lost = lanes.1 * usize::from(lanes.0 >> number & 1);
                    lane.cut_back(last(lane.states.len(), lost));
                }
                world.home.cut_back(last(world.home.states.len(), home));
                let head = world.home.states.last_mut().unwrap();
                head.now.0 += 1;
                world.compared = head.tallies.iter().map(|it| it.id).collect();
                world.window = world.window.min(head.now.1);
            }
        }
    }

    fn in_lane(&self, world: &mut World, number: usize, seen: usize, command: LaneCommand) {
        let (head, mut lane) = (world.home.states[seen].clone(), *world.lanes[number].now());
        let is_void = self.is_below(head.now, lane.floor);
        match command {
            LaneCommand::Forget | LaneCommand::RaiseFloor => {
                if !is_void && !self.has(Flaw::ForgetSetsNoFloor) {
                    lane.floor = head.now;
                }
                if command == LaneCommand::Forget {
                    (lane.held, lane.fence) = (None, 0);
                }
            }
            LaneCommand::Fence if !is_void || self.has(Flaw::FencesPassTheFloor) => {
                let after = if self.has(Flaw::FenceWithoutTheOneBefore) {
                    0
                } else {
                    head.record
                };
                lane.writes += head.latest.saturating_sub(lane.fence.max(after));
                lane.fence = lane.fence.max(head.latest);
            }
            _ if is_void => {}
            LaneCommand::Wrong(id) => {
                let version = if head.is_unsettled {
                    head.record
                } else {
                    head.latest
                };
                if lane.held != Some(id) && version >= lane.fence {
                    world.require(OLD_RECORD_IS_DEAD, head.record == world.home.now().record);
                    world.compared.insert(id);
                    world.next_id = world.next_id.max(id + 1);
                    lane.held = Some(id);
                }
            }
            LaneCommand::Copy(id) => lane.held = Some(id),
            LaneCommand::Fence => {}
        }
        world.lanes[number].set(lane);
    }

    /// The command is ruled on by a box that keeps as little in memory as it may, and by one that keeps everything.
    fn at_home(&self, world: &mut World, (seen, stamp): (usize, usize), command: HomeCommand) {
        let (carried, truth) = (&world.home.states[seen], world.home.now());
        let is_stale = stamp < world.window.into() && !self.has(Flaw::NoWindow);
        let rule = |is_in_memory: bool| {
            let head = if is_in_memory { truth } else { carried };
            let is_void = is_stale && !(is_in_memory && self.has(Flaw::MemoryBeforeTheStamp));
            let now = (truth.now.0, truth.now.1 + 1);
            let next = self.rule(head, carried, now, command);
            next.filter(|_| !is_void)
        };
        let (forgetful, other) = (rule(truth.now.1 > world.window), rule(true));
        world.require(NO_FORK, forgetful == other || !self.checks_forks);
        if let Some(head) = forgetful {
            let is_counted = world.compared.iter().all(|id| head.has(*id));
            world.require(
                TALLIED_BY_SETTLING,
                command != HomeCommand::Settle || is_counted,
            );
            world.home.set(head);
        }
    }

    fn rule(&self, old: &Head, seen: &Head, now: Stamp, command: HomeCommand) -> Option<Head> {
        let mut head = Head { now, ..old.clone() };
        match command {
            _ if self.is_locked(old) => return None,
            HomeCommand::Tally(id, first) if !old.has(id) => {
                let mut order = (first..self.lanes).chain(0..first);
                let named = order.find(|lane| !old.names(*lane));
                let shuts = named.filter(|_| old.tallies.len() >= self.early());
                let shuts = shuts.map(|lane| (lane, now));
                head.tallies.push(Tallied { id, shuts });
            }
            HomeCommand::Change if !old.is_unsettled && old.record == seen.record => {
                (head.latest, head.is_unsettled) = (old.latest + 1, true);
            }
            HomeCommand::Settle if old.is_unsettled && old.latest == seen.latest => {
                (head.record, head.is_unsettled) = (old.latest, false);
            }
            HomeCommand::Skip(fence) if fence > old.latest => head.latest = fence,
            _ => return None,
        }
        Some(head)
    }
}
