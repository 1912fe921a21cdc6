//! The safety checks that need to see inside: every answer that any box makes, delivered or not, and every
//! chip. The history checker sees only what reaches clients.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hushvault_core::hardware::{Chip, Position};
use hushvault_core::{LOGS, Request, Seat, Status};
use hushvault_protocol::GUESSES;
use hushvault_protocol::exchange::Share;
use hushvault_protocol::wire::{Refusal, Response};

use super::agenda::millis;
use super::changers::Deed;
use super::clients::{Guess, Op, RIGHT, account_id};
use super::machine::Tampered;
use super::plan::Plan;
use super::totals::count;
use super::world::{Checked, Happening, World};
use crate::history::Line;

pub struct Watch {
    pub probe: Probe,
    /// For each log and seat, the highest mark that any copy of its chip has had.
    marks: [Vec<Position>; LOGS],
    /// For each account, the tries that some box has called wrong.
    wrong: BTreeMap<usize, BTreeSet<Share>>,
    /// By connection.
    requests: BTreeMap<usize, Arrival>,
    digests: BTreeMap<(usize, u64), u64>,
    leaders: BTreeMap<(usize, u64), Seat>,
    /// Since when the vault has been closed for certain.
    pub outage: Option<Duration>,
}

/// How things stood when a request reached its box.
#[derive(Clone, Copy)]
struct Arrival {
    /// The log that must commit first, unless any may: the box chooses the lane that judges a try.
    log: Option<usize>,
    /// For each log, no chip had acknowledged anything beyond this.
    frontier: [Position; LOGS],
    wrong_tries: usize,
    id_spent: bool,
}

/// Records what can be seen from outside, until one chosen attempt may have been committed.
#[derive(Default)]
pub struct Probe {
    pub flips: bool,
    pub fingerprint: u64,
    after: Option<Duration>,
    call: Option<usize>,
    arrival: Option<Arrival>,
    observed: Option<(Duration, u64)>,
}

impl Probe {
    pub fn observe(&mut self, now: Duration, what: [usize; 3]) {
        for word in [now.as_micros() as usize, what[0], what[1], what[2]] {
            self.fingerprint =
                (self.fingerprint.rotate_left(5) ^ word as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        }
    }

    /// Whether this new try is the chosen one.
    pub fn chooses(&mut self, call: usize, now: Duration) -> bool {
        let chosen = self.after.take_if(|after| now >= *after).is_some();
        self.call = chosen.then_some(call).or(self.call);
        chosen
    }

    /// When the attempt could first have been committed, and the fingerprint until then.
    pub fn observed(&self) -> Option<(Duration, u64)> {
        self.observed
    }
}

impl Watch {
    pub fn new(plan: &Plan) -> Self {
        Self {
            probe: Probe { after: plan.probe_at, ..Probe::default() },
            marks: std::array::from_fn(|_| vec![Position::default(); plan.boxes]),
            wrong: BTreeMap::new(),
            requests: BTreeMap::new(),
            digests: BTreeMap::new(),
            leaders: BTreeMap::new(),
            outage: None,
        }
    }

    /// A command that a request caused lies beyond its frontier, so until this holds it is not committed.
    fn majority_is_beyond(&self, arrival: Arrival) -> bool {
        (0..LOGS).filter(|log| arrival.log.is_none_or(|home| home == *log)).any(|log| {
            let marks = &self.marks[log];
            marks.iter().filter(|mark| **mark > arrival.frontier[log]).count() > marks.len() / 2
        })
    }
}

impl World {
    pub fn record_marks(&mut self, index: usize) {
        let (machine, watch) = (&self.machines[index], &mut self.watch);
        for (marks, mark) in watch.marks.iter_mut().zip(machine.hardware.marks().logs) {
            let highest = &mut marks[usize::from(machine.seat)];
            *highest = mark.max(*highest);
        }
        if watch.probe.arrival.is_some_and(|arrival| watch.majority_is_beyond(arrival)) {
            watch.probe.observed.get_or_insert((self.agenda.now(), watch.probe.fingerprint));
        }
    }

    /// A mark stands for a synced copy, so only tampering can leave a disk behind its chip.
    pub fn check_disk_holds_marks(&self, index: usize) -> Checked {
        let Some(status) = self.status(index).filter(|_| self.machines[index].tampered.is_none()) else {
            return Ok(());
        };
        match (0..LOGS).find(|log| status.logs[*log].copy < status.marks.logs[*log]) {
            Some(log) => {
                Err(format!("box {index} acknowledged more of log {log} than its honest disk holds"))
            }
            None => Ok(()),
        }
    }

    pub fn watch_request(&mut self, connection: usize, request: &Request) {
        let index = self.clients.connections[connection].call;
        let (watch, call) = (&mut self.watch, &self.clients.calls[index]);
        let finishes = matches!(request, Request::Finish(_) | Request::Change(_) | Request::Erase(_));
        let wrong = watch.wrong.entry(call.account).or_default();
        let arrival = Arrival {
            log: (!finishes).then(|| self.keys.hash(&account_id(call.account)).home()),
            frontier: watch.marks.each_ref().map(|marks| marks.iter().copied().max().unwrap_or_default()),
            wrong_tries: wrong.len(),
            id_spent: wrong.contains(&call.share),
        };
        if finishes && watch.probe.call == Some(index) {
            watch.probe.arrival.get_or_insert(arrival);
        }
        watch.requests.insert(connection, arrival);
    }

    pub fn watch_reply(&mut self, index: usize, connection: usize, response: &Response) -> Checked {
        let (kind, call) = (kind(response), self.clients.connections[connection].call);
        self.trace(format_args!("box {index} answers call {call}: {kind}"));
        count(&mut self.totals.results, kind);
        self.watch.probe.observe(self.agenda.now(), [index, connection, kind.bytes().map(usize::from).sum()]);
        let arrival = self.watch.requests.remove(&connection).ok_or("a request was answered twice")?;
        self.check_committed(arrival, response)
            .and_then(|()| self.check_verdict(connection, arrival, response))
            .map_err(|what| format!("box {index} answered call {call} `{kind}` {what}"))
    }

    /// Whatever a box says about an account must come from a commit that follows the request.
    fn check_committed(&self, arrival: Arrival, response: &Response) -> Result<(), &'static str> {
        let needs_commit = match response {
            Response::Share { .. } | Response::Refused { .. } | Response::Unknown => false,
            // Every request here is well formed. An error for some passwords would be an uncounted verdict.
            Response::Invalid { .. } | Response::Denied { .. } => return Err("to a well-formed request"),
            _ => true,
        };
        if needs_commit && !self.watch.majority_is_beyond(arrival) {
            return Err("before a majority had synced anything newer than the request");
        }
        Ok(())
    }

    fn check_verdict(
        &mut self,
        connection: usize,
        arrival: Arrival,
        response: &Response,
    ) -> Result<(), &'static str> {
        let rule = |holds, otherwise| if holds { Ok(()) } else { Err(otherwise) };
        let connection = &self.clients.connections[connection];
        let call = &self.clients.calls[connection.call];
        let at_most_left = usize::from(GUESSES).saturating_sub(arrival.wrong_tries);
        match *response {
            Response::Wrong { .. } => {
                let wrong = self.watch.wrong.entry(call.account).or_default();
                wrong.insert(call.share);
                rule(call.op != Op::Try(Guess::Right) || self.watch.probe.flips, "to the right password")?;
                rule(wrong.len() <= GUESSES.into(), "as an eleventh verdict")?;
                let verdicts = self.watch.wrong.values().map(BTreeSet::len).sum::<usize>() as u64;
                rule(verdicts <= self.amendments.ever_allowed, "beyond the fleet's allowance")
            }
            Response::Key { guesses_left, .. } => {
                rule(
                    connection.password == RIGHT || matches!(call.op, Op::Owner(_, Deed::Recover)),
                    "to a wrong password",
                )?;
                rule(!arrival.id_spent, "under a spent try id, which makes guessing free")?;
                rule((1..=at_most_left).contains(&guesses_left.into()), "but forgot a wrong guess")
            }
            Response::Active { guesses_left } => {
                rule((1..=at_most_left).contains(&guesses_left.into()), "but forgot a wrong guess")
            }
            _ => Ok(()),
        }
    }

    /// Looks at every box's status, several times a second.
    pub fn inspect(&mut self) -> Checked {
        for index in 0..self.machines.len() {
            let Some(status) = self.status(index) else { continue };
            self.check_agreement(&status).map_err(|what| format!("box {index} {what}"))?;
            self.check_amendments(&status).map_err(|what| format!("box {index} {what}"))?;
            let machine = &mut self.machines[index];
            let Some(process) = &mut machine.process else { continue };
            if status.halted.is_some() && !process.doomed && machine.tampered.is_none() {
                return Err(format!("box {index} halted on a sound disk: {:?}", status.halted));
            }
            if status.ready {
                process.ready_in = Some(status.era);
            }
            if status.ready && status.logs.iter().all(|log| log.missing_records == 0) {
                machine.tampered.take_if(|how| *how == Tampered::SetBack);
            }
        }
        self.agenda.after(millis(100), Happening::Inspection);
        Ok(())
    }

    fn check_agreement(&mut self, status: &Status) -> Checked {
        for (log, status) in status.logs.iter().enumerate() {
            let (index, digest) = status.ledger_digest;
            if *self.watch.digests.entry((log, index)).or_insert(digest) != digest {
                return Err(format!(
                    "has another ledger for log {log} at index {index} than a box had before"
                ));
            }
            let Some(leader) = status.leader else { continue };
            if *self.watch.leaders.entry((log, status.term)).or_insert(leader) != leader {
                return Err(format!("follows a second leader of log {log} in term {:x}", status.term));
            }
        }
        Ok(())
    }

    /// Once fewer than a majority of the seats have a running box, only an order can bring service back.
    pub fn begin_outage_if_due(&mut self) {
        let seats: BTreeSet<_> =
            self.running().iter().map(|address| self.machines[address.machine].seat).collect();
        if seats.len() < self.plan.majority() && self.watch.outage.is_none() {
            self.note("a majority was down at once");
            self.watch.outage = Some(self.now() + Duration::from_micros(1));
        }
    }

    pub fn end_outage(&mut self) {
        let Some(start) = self.watch.outage.take().filter(|start| *start <= self.now()) else { return };
        let (start_us, end_us) = (start.as_micros() as u64, self.now().as_micros() as u64);
        self.clients.history.push(Line::NoMajority { start_us, end_us });
    }
}

fn kind(response: &Response) -> &'static str {
    match response {
        Response::Share { .. } => "share",
        Response::Key { .. } => "key",
        Response::Wrong { guesses_left: 0 } => "wrong, the tenth",
        Response::Wrong { .. } => "wrong",
        Response::Enrolled => "enrolled",
        Response::Exists => "exists",
        Response::Vacant { .. } => "vacant",
        Response::Changed => "changed",
        Response::Active { .. } => "active",
        Response::Locked => "locked",
        Response::NoAccount => "no account",
        Response::Refused { reason: Refusal::NoMajority, .. } => "refused: no majority",
        Response::Refused { reason: Refusal::Overload, .. } => "refused: overload",
        Response::Refused { reason: Refusal::Again, .. } => "refused: again",
        Response::Refused { reason: Refusal::AllowanceSpent, .. } => "refused: allowance spent",
        Response::Unknown => "unknown",
        Response::Denied { .. } => "denied",
        Response::Invalid { .. } => "invalid",
    }
}
