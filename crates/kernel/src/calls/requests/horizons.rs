//! The two waits that keep `guesses_left` exact, though a right try does not ask the home log.
//!
//! Each batch says how far its box had applied all five logs, and the most that a log has heard is its *horizon*.
//!
//! 1. No answer shows a tally until every lane's horizon has passed that tally, or else its hold.
//! 2. A right try reads the count only once this box has reached its lane's horizon, and sees no hold without a tally.
//!    A lane may have forgotten that hold, so it must also be past every lane's floor. A commit at home does as well, so it asks for one if it has to wait.

use std::collections::BTreeSet;

use hushvault_protocol::wire::Hint;

use super::lanes::views;
use super::tallying::unblock;
use super::{Next, Open, Operation, Request, Requests, Scene, Stage};
use crate::base::hardware::Position;
use crate::base::{LOGS, RequestId};
use crate::consensus::context::{Context, Decision};
use crate::consensus::replica::Logs;
use crate::ledger::command::Matched;
use crate::ledger::lanes::LaneView;

/// For each log, requests by a position in that log at which they look again.
pub(super) type Queues = [BTreeSet<(Position, RequestId)>; LOGS];

/// An answer in the first wait.
pub(super) struct Decided {
    decision: Decision,
    /// In the home log, the last tally that it may show.
    tallied: Position,
    /// In each log, the last hold of those tallies that some lane had yet to hear of.
    held: [Position; LOGS],
}

/// A right try in the second.
pub(super) struct CatchingUp {
    matched: Matched,
    horizon: [Position; LOGS],
    home: HomeCommit,
}

#[derive(PartialEq)]
enum HomeCommit {
    Unasked,
    Asked,
    Seen,
}

impl Decided {
    fn awaited(&self, home: usize) -> impl Iterator<Item = (usize, Position)> + use<> {
        let holds = self.held.into_iter().enumerate();
        let holds = holds.filter(|(_, at)| ![Position::default(), Position::UNKNOWN].contains(at));
        holds.chain([(home, self.tallied)])
    }

    fn is_heard(&self, home: usize, heard: &[Position; LOGS]) -> bool {
        self.tallied <= heard[home] || (0..LOGS).all(|lane| self.held[lane] <= heard[lane])
    }
}

impl Requests {
    pub(super) fn wait_for_the_lanes(&mut self, scene: &Scene, decision: Decision) -> Stage {
        let home = scene.account.home();
        let (mut tallied, mut held) = (Position::default(), [Position::default(); LOGS]);
        for (lane, at) in scene.home().tally_positions(&scene.head) {
            if at.tallied <= heard_of(scene.logs, home) {
                break;
            }
            (tallied, held[lane]) = (tallied.max(at.tallied), held[lane].max(at.held));
        }
        let decided = Decided {
            decision,
            tallied,
            held,
        };
        for (log, at) in decided.awaited(home) {
            self.decided[log].insert((at, scene.request_id));
        }
        Stage::Decided(decided.into())
    }

    pub(super) fn wait_for_this_box(
        &mut self,
        scene: &Scene,
        lane: usize,
        matched: Matched,
    ) -> Stage {
        self.catching_up[lane].insert((Position::default(), scene.request_id));
        Stage::CatchingUp(Box::new(CatchingUp {
            matched,
            horizon: *scene.logs[lane].ledger.horizon(),
            home: match lane == scene.account.home() {
                true => HomeCommit::Seen,
                false => HomeCommit::Unasked,
            },
        }))
    }

    /// Something that the request proposed has committed in this log.
    pub(super) fn note_commit(&mut self, log: usize, request_id: RequestId) {
        if let Some(Open { request, stage, .. }) = self.open.get_mut(&request_id)
            && let Stage::CatchingUp(it) = stage
            && log == request.account.home()
        {
            it.home = HomeCommit::Seen;
            self.catching_up[log].insert((Position::default(), request_id));
        }
    }

    pub(super) fn poll_horizons(&mut self, cx: &mut Context, logs: &mut Logs) {
        for log in 0..LOGS {
            let through = logs[log].ledger.tip().through;
            while let Some(request_id) = pop_through(&mut self.catching_up[log], through) {
                self.catch_up(cx, logs, request_id);
            }
        }
        let heard = std::array::from_fn(|log| heard_of(logs, log));
        for log in 0..LOGS {
            while let Some(request_id) = pop_through(&mut self.decided[log], heard[log]) {
                self.answer_if_heard(cx, &heard, request_id);
            }
        }
    }

    fn answer_if_heard(
        &mut self,
        cx: &mut Context,
        heard: &[Position; LOGS],
        request_id: RequestId,
    ) {
        let is_heard = |open: &Open| matches!(&open.stage, Stage::Decided(it) if it.is_heard(open.request.account.home(), heard));
        if let Some(Open { request, stage, .. }) = self.take_if(request_id, is_heard)
            && let Stage::Decided(decided) = stage
        {
            for (log, at) in decided.awaited(request.account.home()) {
                self.decided[log].remove(&(at, request_id));
            }
            request.end(cx, request_id, decided.decision);
        }
    }

    fn catch_up(&mut self, cx: &mut Context, logs: &mut Logs, request_id: RequestId) {
        let Some(Open {
            request,
            stage: Stage::CatchingUp(it),
            ..
        }) = self.open.get(&request_id)
        else {
            return;
        };
        if let Some((log, at)) = it.awaited(logs, request) {
            self.catching_up[log].insert((at, request_id));
        } else if let Some(open) = self.open.remove_entry(&request_id) {
            self.resume((cx, logs), open, |_, scene, request, stage| {
                match (stage, &request.operation) {
                    (Stage::CatchingUp(it), Operation::Recover(recovering)) => {
                        recovering.caught_up(scene, it.matched)
                    }
                    _ => Next::Reply(Decision::Hint(Hint::GaveUp)),
                }
            });
        }
    }

    /// Proposes what would end the waits that are still going on.
    pub(super) fn tick_horizons(&mut self, cx: &Context, logs: &mut Logs) {
        // The log that this box lacks may have lost its leader, and a right try must not wait for that election.
        for (_, request_id) in self.catching_up.iter().flatten() {
            if let Some(Open { request, stage, .. }) = self.open.get_mut(request_id)
                && let Stage::CatchingUp(it) = stage
                && it.home == HomeCommit::Unasked
                && let Some(head) = logs[request.account.home()]
                    .ledger
                    .head_from(&request.stored)
            {
                it.home = HomeCommit::Asked;
                (0..LOGS).for_each(|lane| unblock(cx, logs, lane, &head));
                (logs[request.account.home()].proposer).barrier(Some(*request_id));
            }
        }
        // Any batch widens a horizon, so only a lane that this box is not using needs an empty one.
        for (lane, log) in logs.iter_mut().enumerate() {
            let is_awaited = |other: usize| {
                let last = self.decided[other].last();
                last.is_some_and(|(at, _)| log.ledger.horizon()[other] < *at)
            };
            if log.proposer.is_idle() && (0..LOGS).any(|other| other != lane && is_awaited(other)) {
                log.proposer.barrier(None);
            }
        }
    }
}

impl CatchingUp {
    /// A log that this box must apply further before it reads the count, and how far.
    fn awaited(&self, logs: &Logs, request: &Request) -> Option<(usize, Position)> {
        let home = request.account.home();
        let through = |log: usize| logs[log].ledger.tip().through;
        let lacks =
            |log: usize| (through(log) < self.horizon[log]).then_some((log, self.horizon[log]));
        if self.home == HomeCommit::Seen {
            return lacks(home);
        }
        (0..LOGS).find_map(lacks).or_else(|| {
            // Somebody may have been told of such a try's tally, which this box has yet to see.
            let head = logs[home].ledger.head_from(&request.stored)?;
            let is_ahead = |lane: &LaneView| {
                lane.held.is_some_and(|it| head.tallies.lacks(it))
                    || lane.floor > logs[home].ledger.stamp()
            };
            let Position { term, index } = through(home);
            let next = Position {
                term,
                index: index + 1,
            };
            (views(logs, head.account).iter().any(is_ahead)).then_some((home, next))
        })
    }
}

/// How far every other lane has heard of this log.
fn heard_of(logs: &Logs, log: usize) -> Position {
    let others = (0..LOGS).filter(|lane| *lane != log);
    let horizons = others.map(|lane| logs[lane].ledger.horizon()[log]);
    horizons.min().unwrap_or_default()
}

fn pop_through(queue: &mut BTreeSet<(Position, RequestId)>, at: Position) -> Option<RequestId> {
    queue.first().filter(|(awaited, _)| *awaited <= at)?;
    queue.pop_first().map(|(_, request_id)| request_id)
}
