//! The safety checks that need to see inside: every answer that any box makes, delivered or not, and every
//! chip. The history checker sees only what reaches clients.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::time::Duration;

use hushvault_kernel::calls::Ending;
use hushvault_kernel::hardware::{Chip, Position, Recall};
use hushvault_kernel::order::{Incarnation, Order, SignedOrder};
use hushvault_kernel::{LOGS, Seat, Status};
use hushvault_protocol::GUESSES;
use hushvault_protocol::exchange::Share;
use hushvault_protocol::token::Issuers;
use hushvault_protocol::wire::{Answer, Hint, Objection, Reply};

use super::agenda::millis;
use super::changers::{Deed, FIRST_ACCOUNT};
use super::clients::{Guess, Op, RIGHT, account_id};
use super::gateway::Delivery;
use super::machine::Tampered;
use super::phone::Envelope;
use super::plan::Plan;
use super::seals::Seals;
use super::totals::count;
use super::world::{Checked, Happening, World};
use hushvault_check::history::Line;

pub struct Watch {
    pub probe: Probe,
    pub seals: Seals,
    /// For each log and seat, the highest mark that any copy of its chip has had.
    marks: [Vec<Position>; LOGS],
    majority: usize,
    /// For each account, the tries that some box has called wrong.
    wrong: BTreeMap<usize, BTreeSet<Share>>,
    /// For each account and try, how many copies have reached a box and not got a sealed refusal.
    unrefused: BTreeMap<(usize, Share), usize>,
    /// For each account and try, the envelopes whose proofs have heard `allowance_spent`.
    unaffordable: BTreeMap<(usize, Share), BTreeSet<usize>>,
    /// The accounts that have heard `barred`, which does promise that no copy counts.
    barred: BTreeSet<usize>,
    /// The accounts that some box has shown to exist.
    existing: BTreeSet<usize>,
    /// The accounts that someone has set out to erase.
    erasable: BTreeSet<usize>,
    /// The calls that some box has told that there is no majority.
    pub refused: BTreeSet<usize>,
    /// What boxes knew as they died, until the next inspection.
    pub last_words: Vec<Status>,
    incarnations: BTreeSet<Incarnation>,
    /// By delivery.
    requests: BTreeMap<usize, Arrival>,
    digests: BTreeMap<(usize, u64), u64>,
    leaders: BTreeMap<(usize, u64), Seat>,
    /// The highest that any chip has reached.
    era: u32,
    has_skipped_an_era: bool,
    /// Since when the vault has been closed for certain.
    pub outage: Option<Duration>,
    /// A rollback has broken the promises that it watches.
    pub is_off: bool,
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
    /// Some box had called the account locked.
    locked: bool,
    altered: bool,
    /// It is an `Open` whose token this box has a reason to turn down.
    bad_token: bool,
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
    /// By envelope, those of its proofs that have reached a box.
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
            probe: Probe {
                after: plan.probe_at,
                ..Probe::default()
            },
            seals: Seals::new(),
            marks: std::array::from_fn(|_| vec![Position::default(); plan.most_seats()]),
            majority: plan.least_majority(),
            wrong: BTreeMap::new(),
            unrefused: BTreeMap::new(),
            unaffordable: BTreeMap::new(),
            barred: BTreeSet::new(),
            existing: BTreeSet::new(),
            erasable: BTreeSet::new(),
            refused: BTreeSet::new(),
            last_words: Vec::new(),
            incarnations: BTreeSet::new(),
            requests: BTreeMap::new(),
            digests: BTreeMap::new(),
            leaders: BTreeMap::new(),
            era: 0,
            has_skipped_an_era: false,
            outage: None,
            is_off: false,
        }
    }

    fn majority_marked(&self, log: usize, far_enough: impl Fn(Position) -> bool) -> bool {
        self.marks[log]
            .iter()
            .filter(|mark| far_enough(**mark))
            .count()
            >= self.majority
    }

    pub fn check_digest(&mut self, log: usize, (index, digest): (u64, u64)) -> Checked {
        if *self.digests.entry((log, index)).or_insert(digest) != digest {
            return Err(broken(
                5,
                format!("log {log} has two different ledgers at index {index}"),
            ));
        }
        Ok(())
    }
}

/// Each takes an era, and no seed lasts for so many after its last order.
const MOST_BALLOTS: u32 = 20;

impl World {
    pub fn record_marks(&mut self, index: usize) {
        let (machine, watch) = (&self.machines[index], &mut self.watch);
        let era = machine.hardware.marks().era;
        let next = watch.era.saturating_add(1);
        watch.has_skipped_an_era |= era > self.custodians.highest_era().max(next);
        watch.era = era.max(watch.era);
        for (marks, mark) in watch.marks.iter_mut().zip(machine.hardware.marks().logs) {
            let highest = &mut marks[usize::from(machine.seat)];
            *highest = mark.max(*highest);
        }
        let mut arrivals = self.watch.probe.arrivals.iter();
        if arrivals.any(|(envelope, arrival)| self.majority_has_proof(*envelope, &arrival.frontier))
        {
            self.watch.probe.close(self.now());
        }
    }

    /// Whether a majority has acknowledged an entry that carries this envelope's proof, in that entry's log.
    fn majority_has_proof(&self, envelope: usize, frontier: &[Position; LOGS]) -> bool {
        let guess = self.clients.envelopes[envelope].guess.iter();
        let mut carriers = guess.flat_map(|guess| self.wiretap.carriers(&guess.proof));
        carriers.any(|&(log, at)| {
            self.watch
                .majority_marked(log, |mark| mark >= at && mark > frontier[log])
        })
    }

    /// The same for any proof of this envelope's try, however long ago.
    fn majority_has_try(&self, envelope: usize) -> bool {
        let envelopes = &self.clients.envelopes;
        let share = |envelope: usize| envelopes[envelope].guess.as_ref().map(|guess| guess.share);
        let own = share(envelope).or(self.apps.recalled(envelope));
        let mut retries = (0..envelopes.len()).filter(|other| share(*other) == own);
        retries.any(|retry| self.majority_has_proof(retry, &Default::default()))
    }

    /// A box that starts has forgotten its votes. Under an old id, its peers would count it at once.
    pub fn check_incarnation_is_new(&mut self, index: usize) -> Checked {
        if self
            .status(index)
            .is_some_and(|status| !self.watch.incarnations.insert(status.incarnation))
        {
            return Err(broken(
                6,
                format!("box {index} is back under its old id, with a vote that it has not earned"),
            ));
        }
        Ok(())
    }

    /// A mark stands for a synced copy, so only tampering can leave a disk behind its chip.
    pub fn check_disk_holds_marks(&self, index: usize) -> Checked {
        let Some(status) = self
            .status(index)
            .filter(|_| self.machines[index].tampered.is_none())
        else {
            return Ok(());
        };
        // A chip that joined late shows no marks until it has regained them.
        let is_lost = self.machines[index].hardware.recall() == Recall::Lost;
        let is_ahead = |mark, copy| !is_lost && copy < mark;
        match (0..LOGS).find(|log| is_ahead(status.marks.logs[*log], status.logs[*log].copy)) {
            Some(log) => Err(broken(
                5,
                format!("box {index} acknowledged more of log {log} than its honest disk holds"),
            )),
            None => Ok(()),
        }
    }

    pub fn watch_arrival(&mut self, machine: usize, delivery: usize) {
        let Delivery {
            envelope,
            ref altered,
        } = self.gateway.deliveries[delivery];
        let Envelope {
            call: index,
            issuer,
            version,
            ref guess,
            ..
        } = self.clients.envelopes[envelope];
        let issuers = self.machines[machine]
            .process
            .iter()
            .map(|one| &one.engine.vault.in_force().charter.issuers);
        let known_issuer = issuers
            .flat_map(Issuers::keys)
            .any(|key| Some(key) == issuer);
        let bad_token = version.is_none() && !(known_issuer && self.takes_tokens(machine));
        let (watch, call, proves) = (&mut self.watch, &self.clients.calls[index], guess.is_some());
        let wrong = watch.wrong.entry(call.account).or_default();
        let arrival = Arrival {
            home: self.keys.hash(&account_id(call.account)).home(),
            frontier: watch
                .marks
                .each_ref()
                .map(|marks| marks.iter().copied().max().unwrap_or_default()),
            wrong_tries: wrong.len(),
            id_spent: guess
                .as_ref()
                .is_some_and(|guess| wrong.contains(&guess.share)),
            altered: altered.is_some(),
            bad_token,
            locked: self.wiretap.is_locked(call.account),
            existed: watch.existing.contains(&call.account),
        };
        if let Some(guess) = guess {
            *watch
                .unrefused
                .entry((call.account, guess.share))
                .or_default() += 1;
        }
        if proves && matches!(call.op, Op::Owner(_, Deed::Erase)) {
            watch.erasable.insert(call.account);
        }
        if proves && watch.probe.call == Some(index) {
            watch.probe.arrivals.push((envelope, arrival));
        }
        watch.requests.insert(delivery, arrival);
    }

    pub fn watch_reply(&mut self, index: usize, delivery: usize, ending: &Ending) -> Checked {
        let (kind, envelope) = (ending.name, self.gateway.deliveries[delivery].envelope);
        let call = self.clients.envelopes[envelope].call;
        self.trace(format_args!(
            "box {index} answers call {call}, envelope {envelope}: {kind}"
        ));
        count(&mut self.totals.results, kind);
        if ending.reply == Reply::Hint(Hint::NoMajority) {
            self.watch.refused.insert(call);
        }
        self.watch.probe.observe(
            self.agenda.now(),
            [index, delivery, kind.bytes().map(usize::from).sum()],
        );
        let arrival = self
            .watch
            .requests
            .remove(&delivery)
            .ok_or("a request was answered twice")?;
        if self.watch.is_off {
            return Ok(());
        }
        self.check_reply(envelope, arrival, &ending.reply)
            .map_err(|(promise, what)| {
                broken(
                    promise,
                    format!("box {index} answered call {call} `{kind}` {what}"),
                )
            })
    }

    fn check_reply(&mut self, envelope: usize, arrival: Arrival, reply: &Reply) -> Kept {
        let sealed = match reply {
            // A spliced ticket would have a right password counted wrong.
            Reply::Answer(_) if arrival.altered => {
                return Err((2, "though a gateway had altered it"));
            }
            Reply::Answer(sealed) => sealed,
            // A failure to open for some passwords would be an uncounted verdict.
            Reply::Hint(hint) => {
                return rule(
                    4,
                    arrival.altered || *hint != Hint::Unreadable,
                    "to a well-sealed call",
                );
            }
        };
        let answer = self.clients.envelopes[envelope].sealed.answers.open(sealed);
        let answer = answer.ok_or((2, "under a key that its caller does not have"))?;
        let account = self.clients.calls[self.clients.envelopes[envelope].call].account;
        self.watch
            .seals
            .check_answer(sealed, &answer, account >= FIRST_ACCOUNT)?;
        if arrival.bad_token {
            return rule(
                7,
                matches!(answer, Answer::Denied(_)),
                "on a token that it had to deny",
            );
        }
        self.check_committed(envelope, arrival, &answer)?;
        self.check_existence(envelope, arrival, &answer)?;
        self.check_guesses_spent(envelope, account, &answer)?;
        self.check_verdict(envelope, arrival, &answer)
    }

    /// A phone stays in doubt after a refusal, so its history lets any try that has left it count. One that reached
    /// no log, or whose every copy got a sealed refusal, must cost nothing all the same. So must one that a recall has
    /// found dead, on the versions that it had been sent for, since its phone may then take a second `x`.
    fn check_guesses_spent(&mut self, envelope: usize, account: usize, answer: &Answer) -> Kept {
        if let (
            Answer::Again
            | Answer::Exchange { .. }
            | Answer::SameKey { .. }
            | Answer::AllowanceSpent
            | Answer::Barred,
            Some(guess),
        ) = (answer, &self.clients.envelopes[envelope].guess)
        {
            self.watch
                .unrefused
                .entry((account, guess.share))
                .and_modify(|copies| *copies -= 1);
            if matches!(answer, Answer::AllowanceSpent) {
                let refused = self.watch.unaffordable.entry((account, guess.share));
                refused.or_default().insert(envelope);
            } else if matches!(answer, Answer::Barred) {
                self.watch.barred.insert(account);
            }
        }
        let changes = account >= FIRST_ACCOUNT;
        let left = match *answer {
            Answer::Key { guesses_left, .. }
            | Answer::Wrong { guesses_left }
            | Answer::Repeated { guesses_left }
            | Answer::Enrolled { guesses_left }
            | Answer::Active { guesses_left } => guesses_left,
            Answer::Locked if !changes => 0,
            _ => return Ok(()),
        };
        let may_count = |&(call, share, version): &(usize, Share, _)| {
            let unrefused = self
                .watch
                .unrefused
                .get(&(account, share))
                .is_some_and(|copies| *copies > 0);
            // The box answers by the first of the two entries, and a refill may come before the second.
            let found_room = || {
                let refused = self.watch.unaffordable.get(&(account, share));
                let refused = refused.into_iter().flatten();
                let mut guesses = refused.flat_map(|it| &self.clients.envelopes[*it].guess);
                !self.watch.barred.contains(&account)
                    && guesses.any(|it| self.wiretap.was_wrong_when_resent(&it.proof))
            };
            (unrefused || found_room())
                && !self.apps.is_dead(share, version)
                && (changes || self.clients.calls[call].password != RIGHT)
        };
        let tries: BTreeSet<_> = self
            .wiretap
            .carried(account)
            .filter(may_count)
            .map(|(_, share, _)| share)
            .collect();
        rule(
            2,
            usize::from(GUESSES.saturating_sub(left)) <= tries.len(),
            "though fewer wrong tries can have counted",
        )
    }

    /// Whatever a box says about an account must come from a commit that follows the request: that of the
    /// request's own proof, or one in the account's home log.
    fn check_committed(
        &self,
        envelope: usize,
        Arrival { home, frontier, .. }: Arrival,
        answer: &Answer,
    ) -> Kept {
        let own_proof = self.majority_has_proof(envelope, &frontier);
        let fresh = own_proof
            || self
                .watch
                .majority_marked(home, |mark| mark > frontier[home]);
        let resets = matches!(
            self.clients.calls[self.clients.envelopes[envelope].call].op,
            Op::Reset(_)
        ) || self.apps.reset_recalls.contains(&envelope);
        match answer {
            Answer::Exchange { .. }
            | Answer::SameKey { .. }
            | Answer::Ticket(_)
            | Answer::Again
            | Answer::AllowanceSpent
            | Answer::Barred => {
                return Ok(());
            }
            // A reset makes no attempt.
            Answer::Changed | Answer::Invalid(Objection::OtherKey) if resets => {}
            // Every request here is well formed. An error for some passwords would be an uncounted verdict.
            Answer::Invalid(_) | Answer::Denied(_) => {
                return Err((4, "to a well-formed request"));
            }
            Answer::Key { .. } | Answer::Repeated { .. } => {
                rule(4, own_proof, "before a majority had synced its attempt")?
            }
            Answer::Wrong { .. } | Answer::Changed => rule(
                4,
                self.majority_has_try(envelope),
                "before a majority had synced its attempt",
            )?,
            _ => {}
        }
        rule(
            5,
            fresh,
            "before a majority had synced anything newer than the request",
        )
    }

    /// A client that has a proof under way ignores `no_account`, so no history would show a false one.
    fn check_existence(&mut self, envelope: usize, arrival: Arrival, answer: &Answer) -> Kept {
        let account = self.clients.calls[self.clients.envelopes[envelope].call].account;
        match answer {
            Answer::NoAccount | Answer::Vacant { .. } if arrival.existed => {
                return rule(
                    5,
                    self.watch.erasable.contains(&account),
                    "for an account that had been shown",
                );
            }
            Answer::NoAccount
            | Answer::Vacant { .. }
            | Answer::Unseen { .. }
            | Answer::Ticket(_)
            | Answer::Again
            | Answer::AllowanceSpent
            | Answer::Barred => {}
            _ => _ = self.watch.existing.insert(account),
        }
        Ok(())
    }

    fn check_verdict(&mut self, envelope: usize, arrival: Arrival, answer: &Answer) -> Kept {
        let Envelope { call, guess, .. } = &self.clients.envelopes[envelope];
        let (is_retyped, call) = (self.is_retyped(*call), &self.clients.calls[*call]);
        let at_most_left = usize::from(GUESSES).saturating_sub(arrival.wrong_tries);
        match *answer {
            Answer::Wrong { guesses_left } => {
                let wrong = self.watch.wrong.entry(call.account).or_default();
                let recalled = self.apps.recalled(envelope);
                wrong.extend(guess.as_ref().map(|guess| guess.share).or(recalled));
                rule(
                    5,
                    recalled.is_none() || usize::from(guesses_left) <= at_most_left,
                    "but forgot a wrong guess",
                )?;
                rule(
                    2,
                    call.op != Op::Try(Guess::Right) || self.watch.probe.flips,
                    "to the right password",
                )?;
                rule(1, wrong.len() <= GUESSES.into(), "as an eleventh verdict")?;
                let verdicts = self.wiretap.beyond_typos(&self.watch.wrong);
                rule(
                    1,
                    verdicts <= self.ever_allowed(),
                    "beyond the fleet's allowance",
                )
            }
            Answer::Key { guesses_left, .. } => {
                rule(
                    7,
                    guess.as_ref().is_some_and(|guess| guess.password == RIGHT)
                        || matches!(
                            (call.op, call.manner.real),
                            (Op::Owner(_, Deed::Recover), _)
                                | (Op::Owner(_, Deed::Change(_)), true)
                        ),
                    "to a wrong password",
                )?;
                rule(
                    1,
                    !arrival.id_spent,
                    "under a spent try id, which makes guessing free",
                )?;
                rule(
                    5,
                    (1..=at_most_left).contains(&guesses_left.into()),
                    "but forgot a wrong guess",
                )
            }
            Answer::Repeated { guesses_left } => {
                let is_wrong = guess.as_ref().is_some_and(|it| it.password != RIGHT);
                rule(1, is_retyped && is_wrong, "to a try that repeats no typo")?;
                rule(
                    5,
                    usize::from(guesses_left) <= at_most_left,
                    "but forgot a wrong guess",
                )
            }
            // A history cannot show this, since the call may have begun long before the lockout.
            Answer::Enrolled { .. } if arrival.locked || at_most_left == 0 => {
                Err((3, "for an account that was locked"))
            }
            Answer::Locked => {
                self.wiretap.note_lock(call.account);
                Ok(())
            }
            Answer::Active { guesses_left } | Answer::Enrolled { guesses_left } => rule(
                5,
                (1..=at_most_left).contains(&guesses_left.into()),
                "but forgot a wrong guess",
            ),
            _ => Ok(()),
        }
    }

    /// Looks at every box's status, several times a second.
    pub fn inspect(&mut self) -> Checked {
        if self.watch.is_off {
            return Ok(());
        }
        if let Some(log) = self.wiretap.replay.stale_voters {
            let what = format!("voters of log {log} that are two changes old could elect a box");
            return Err(broken(5, what));
        }
        std::mem::take(&mut self.watch.last_words)
            .iter()
            .try_for_each(|status| self.follow_commits(status))?;
        for index in 0..self.machines.len() {
            let Some(status) = self.status(index) else {
                continue;
            };
            self.follow_commits(&status)?;
            let last = self.custodians.highest_era() + MOST_BALLOTS;
            if self.watch.has_skipped_an_era || status.marks.era > last {
                return Err(broken(
                    5,
                    "a chip has leapt to an era that no later order can follow",
                ));
            }
            // A box may load an abandoned fork's ledger, as long as it does not serve from it.
            if status.ready || self.fork.host != Some(index) {
                self.check_agreement(&status)
                    .map_err(|what| format!("{what}, at box {index}"))?;
                self.check_epochs(&status)?;
            }
            self.check_amendments(index, &status)
                .map_err(|what| format!("box {index} {what}"))?;
            self.check_records(index, &status)?;
            let machine = &mut self.machines[index];
            let Some(process) = &mut machine.process else {
                continue;
            };
            if status.halted.is_some() && !process.doomed && machine.tampered.is_none() {
                return Err(format!(
                    "box {index} halted on a sound disk: {:?}",
                    status.halted
                ));
            }
            if status.ready {
                process.ready_in = Some(status.era);
                self.custodians.served_era = status.era.max(self.custodians.served_era);
            }
            if status.ready
                && status.whole
                && status.logs.iter().all(|log| log.missing_records == 0)
            {
                machine.tampered.take_if(|how| *how == Tampered::SetBack);
            }
        }
        self.wiretap.check_copies()?;
        let period = millis(100);
        self.check_bound(period)?;
        self.agenda.after(period, Happening::Inspection);
        Ok(())
    }

    fn check_agreement(&mut self, status: &Status) -> Checked {
        for (log, status) in status.logs.iter().enumerate() {
            self.watch.check_digest(log, status.ledger_digest)?;
            let Some(leader) = status.leader else {
                continue;
            };
            if *self
                .watch
                .leaders
                .entry((log, status.term))
                .or_insert(leader)
                != leader
            {
                return Err(format!(
                    "log {log} has a second leader in term {:x}",
                    status.term
                ));
            }
        }
        Ok(())
    }

    /// Once fewer than a majority of the seats have a running box, only an order or the permit can bring service back.
    pub fn begin_outage_if_due(&mut self) {
        let seats: BTreeSet<_> = self
            .running()
            .iter()
            .map(|address| self.machines[address.machine].seat)
            .collect();
        if seats.len() < self.plan.least_majority() && self.watch.outage.is_none() {
            self.note("a majority was down at once");
            self.watch.outage = Some(self.now() + Duration::from_micros(1));
        }
    }

    /// A box that has restarted promises no era until it is handed an order. It may then follow any that is good.
    pub fn note_order_at_a_box(&mut self) {
        let is_genuine = |it: &SignedOrder| !self.amendments.usurped.contains(&it.order.digest());
        if self.custodians.unspent().any(is_genuine) {
            self.end_outage();
        }
    }

    pub fn end_outage(&mut self) {
        let Some(start) = self
            .watch
            .outage
            .take()
            .filter(|start| *start <= self.now())
        else {
            return;
        };
        let (start_us, end_us) = (start.as_micros() as u64, self.now().as_micros() as u64);
        self.clients
            .history
            .push(Line::NoMajority { start_us, end_us });
    }
}

/// Otherwise, the number of a promise and how an answer broke it.
pub type Kept = Result<(), (u8, &'static str)>;

pub fn rule(promise: u8, holds: bool, otherwise: &'static str) -> Kept {
    if holds {
        Ok(())
    } else {
        Err((promise, otherwise))
    }
}
