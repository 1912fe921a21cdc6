//! The safety checks that need to see inside: every answer that any box makes, delivered or not, and every
//! chip. The history checker sees only what reaches clients.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::time::Duration;

use hushvault_core::hardware::{Chip, Position};
use hushvault_core::order::Incarnation;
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
    /// The accounts that some box has shown to exist.
    existing: BTreeSet<usize>,
    /// The accounts that someone has set out to erase.
    erasable: BTreeSet<usize>,
    /// What boxes knew as they died, until the next inspection.
    pub last_words: Vec<Status>,
    incarnations: BTreeSet<Incarnation>,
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
    home: usize,
    /// For each log, no chip had acknowledged anything beyond this.
    frontier: [Position; LOGS],
    wrong_tries: usize,
    id_spent: bool,
    existed: bool,
}

/// Words a violation of one of the numbered promises in `docs/promises.md`.
pub fn broken(promise: u8, what: impl Display) -> String {
    format!("promise {promise} is broken: {what}")
}

/// Records what can be seen from outside, until one chosen attempt may have been committed.
#[derive(Default)]
pub struct Probe {
    pub flips: bool,
    pub fingerprint: u64,
    after: Option<Duration>,
    call: Option<usize>,
    /// By connection, those of its proofs that have reached a box.
    arrivals: Vec<(usize, Arrival)>,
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

    pub fn close(&mut self, now: Duration) {
        if self.call.is_some() {
            self.observed.get_or_insert((now, self.fingerprint));
        }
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
            existing: BTreeSet::new(),
            erasable: BTreeSet::new(),
            last_words: Vec::new(),
            incarnations: BTreeSet::new(),
            requests: BTreeMap::new(),
            digests: BTreeMap::new(),
            leaders: BTreeMap::new(),
            outage: None,
        }
    }

    fn majority_marked(&self, log: usize, far_enough: impl Fn(Position) -> bool) -> bool {
        self.marks[log].iter().filter(|mark| far_enough(**mark)).count() > self.marks[log].len() / 2
    }

    pub fn check_digest(&mut self, log: usize, (index, digest): (u64, u64)) -> Checked {
        if *self.digests.entry((log, index)).or_insert(digest) != digest {
            return Err(broken(5, format!("log {log} has two different ledgers at index {index}")));
        }
        Ok(())
    }
}

impl World {
    pub fn record_marks(&mut self, index: usize) {
        let (machine, watch) = (&self.machines[index], &mut self.watch);
        for (marks, mark) in watch.marks.iter_mut().zip(machine.hardware.marks().logs) {
            let highest = &mut marks[usize::from(machine.seat)];
            *highest = mark.max(*highest);
        }
        let mut arrivals = self.watch.probe.arrivals.iter();
        if arrivals.any(|(connection, arrival)| self.majority_has_proof(*connection, &arrival.frontier)) {
            self.watch.probe.close(self.now());
        }
    }

    /// Whether a majority has acknowledged an entry that carries this connection's proof, in that entry's log.
    fn majority_has_proof(&self, connection: usize, frontier: &[Position; LOGS]) -> bool {
        let mut carriers = self.wiretap.carriers(connection).iter();
        carriers.any(|&(log, at)| self.watch.majority_marked(log, |mark| mark >= at && mark > frontier[log]))
    }

    /// The same for any proof of this connection's try, however long ago.
    fn majority_has_try(&self, connection: usize) -> bool {
        let (connections, calls) = (&self.clients.connections, &self.clients.calls);
        let share = |connection: usize| calls[connections[connection].call].share;
        let mut retries = (0..connections.len()).filter(|other| share(*other) == share(connection));
        retries.any(|retry| self.majority_has_proof(retry, &Default::default()))
    }

    /// A box that starts has forgotten its votes. Under an old id, its peers would count it at once.
    pub fn check_incarnation_is_new(&mut self, index: usize) -> Checked {
        if self.status(index).is_some_and(|status| !self.watch.incarnations.insert(status.incarnation)) {
            return Err(broken(
                6,
                format!("box {index} is back under its old id, with a vote that it has not earned"),
            ));
        }
        Ok(())
    }

    /// A mark stands for a synced copy, so only tampering can leave a disk behind its chip.
    pub fn check_disk_holds_marks(&self, index: usize) -> Checked {
        let Some(status) = self.status(index).filter(|_| self.machines[index].tampered.is_none()) else {
            return Ok(());
        };
        match (0..LOGS).find(|log| status.logs[*log].copy < status.marks.logs[*log]) {
            Some(log) => Err(broken(
                5,
                format!("box {index} acknowledged more of log {log} than its honest disk holds"),
            )),
            None => Ok(()),
        }
    }

    pub fn watch_request(&mut self, connection: usize, request: &Request) {
        let index = self.clients.connections[connection].call;
        let (watch, call) = (&mut self.watch, &self.clients.calls[index]);
        let finishes = matches!(request, Request::Finish(_) | Request::Change(_) | Request::Erase(_));
        let wrong = watch.wrong.entry(call.account).or_default();
        let arrival = Arrival {
            home: self.keys.hash(&account_id(call.account)).home(),
            frontier: watch.marks.each_ref().map(|marks| marks.iter().copied().max().unwrap_or_default()),
            wrong_tries: wrong.len(),
            id_spent: wrong.contains(&call.share),
            existed: watch.existing.contains(&call.account),
        };
        if let Request::Erase(_) = request {
            watch.erasable.insert(call.account);
        }
        if finishes && watch.probe.call == Some(index) {
            watch.probe.arrivals.push((connection, arrival));
        }
        watch.requests.insert(connection, arrival);
    }

    pub fn watch_reply(&mut self, index: usize, connection: usize, response: &Response) -> Checked {
        let (kind, call) = (kind(response), self.clients.connections[connection].call);
        self.trace(format_args!("box {index} answers call {call}: {kind}"));
        count(&mut self.totals.results, kind);
        self.watch.probe.observe(self.agenda.now(), [index, connection, kind.bytes().map(usize::from).sum()]);
        let arrival = self.watch.requests.remove(&connection).ok_or("a request was answered twice")?;
        self.check_committed(connection, arrival, response)
            .and_then(|()| self.check_existence(connection, arrival, response))
            .and_then(|()| self.check_verdict(connection, arrival, response))
            .map_err(|(promise, what)| {
                broken(promise, format!("box {index} answered call {call} `{kind}` {what}"))
            })
    }

    /// Whatever a box says about an account must come from a commit that follows the request: that of the
    /// request's own proof, or one in the account's home log.
    fn check_committed(
        &self,
        connection: usize,
        Arrival { home, frontier, .. }: Arrival,
        response: &Response,
    ) -> Kept {
        let own_proof = self.majority_has_proof(connection, &frontier);
        let fresh = own_proof || self.watch.majority_marked(home, |mark| mark > frontier[home]);
        match response {
            Response::Share { .. } | Response::Refused { .. } | Response::Unknown => return Ok(()),
            // Every request here is well formed. An error for some passwords would be an uncounted verdict.
            Response::Invalid { .. } | Response::Denied { .. } => {
                return Err((4, "to a well-formed request"));
            }
            Response::Key { .. } => rule(4, own_proof, "before a majority had synced its attempt")?,
            Response::Wrong { .. } | Response::Changed => {
                rule(4, self.majority_has_try(connection), "before a majority had synced its attempt")?
            }
            _ => {}
        }
        rule(5, fresh, "before a majority had synced anything newer than the request")
    }

    /// A client that has a proof under way ignores `no_account`, so no history would show a false one.
    fn check_existence(&mut self, connection: usize, arrival: Arrival, response: &Response) -> Kept {
        let account = self.clients.calls[self.clients.connections[connection].call].account;
        match response {
            Response::NoAccount | Response::Vacant { .. } if arrival.existed => {
                return rule(5, self.watch.erasable.contains(&account), "for an account that had been shown");
            }
            Response::NoAccount | Response::Vacant { .. } | Response::Refused { .. } | Response::Unknown => {}
            _ => _ = self.watch.existing.insert(account),
        }
        Ok(())
    }

    fn check_verdict(&mut self, connection: usize, arrival: Arrival, response: &Response) -> Kept {
        let connection = &self.clients.connections[connection];
        let call = &self.clients.calls[connection.call];
        let at_most_left = usize::from(GUESSES).saturating_sub(arrival.wrong_tries);
        match *response {
            Response::Wrong { .. } => {
                let wrong = self.watch.wrong.entry(call.account).or_default();
                wrong.insert(call.share);
                rule(2, call.op != Op::Try(Guess::Right) || self.watch.probe.flips, "to the right password")?;
                rule(1, wrong.len() <= GUESSES.into(), "as an eleventh verdict")?;
                let verdicts = self.watch.wrong.values().map(BTreeSet::len).sum::<usize>() as u64;
                rule(1, verdicts <= self.amendments.ever_allowed, "beyond the fleet's allowance")
            }
            Response::Key { guesses_left, .. } => {
                rule(
                    7,
                    connection.password == RIGHT || matches!(call.op, Op::Owner(_, Deed::Recover)),
                    "to a wrong password",
                )?;
                rule(1, !arrival.id_spent, "under a spent try id, which makes guessing free")?;
                rule(5, (1..=at_most_left).contains(&guesses_left.into()), "but forgot a wrong guess")
            }
            Response::Active { guesses_left } => {
                rule(5, (1..=at_most_left).contains(&guesses_left.into()), "but forgot a wrong guess")
            }
            _ => Ok(()),
        }
    }

    /// Looks at every box's status, several times a second.
    pub fn inspect(&mut self) -> Checked {
        std::mem::take(&mut self.watch.last_words)
            .iter()
            .try_for_each(|status| self.follow_commits(status))?;
        for index in 0..self.machines.len() {
            let Some(status) = self.status(index) else { continue };
            self.follow_commits(&status)?;
            if status.marks.era > self.custodians.highest_era() {
                return Err(broken(5, "a chip has leapt to an era that no later order can follow"));
            }
            self.check_agreement(&status).map_err(|what| format!("{what}, at box {index}"))?;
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
            self.watch.check_digest(log, status.ledger_digest)?;
            let Some(leader) = status.leader else { continue };
            if *self.watch.leaders.entry((log, status.term)).or_insert(leader) != leader {
                return Err(format!("log {log} has a second leader in term {:x}", status.term));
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

/// Otherwise, the number of a promise and how an answer broke it.
type Kept = Result<(), (u8, &'static str)>;

fn rule(promise: u8, holds: bool, otherwise: &'static str) -> Kept {
    if holds { Ok(()) } else { Err((promise, otherwise)) }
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
