//! The vault: one box's five logs, its era and its journal. Events go in and effects come out.

mod canvass;
mod census;
mod journaling;
mod key_sharing;
mod orders;
mod readiness;
mod reopening;
mod rotating;
mod seating;
#[cfg(test)]
mod tests;
mod wear;
mod welcoming;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hushvault_protocol::pace::Pace;
use hushvault_protocol::wire::Hint;

use self::census::Census;
use self::journaling::Journaling;
use self::key_sharing::KeySharing;
use self::reopening::Reopener;
use self::rotating::Begun;
use self::wear::Wear;
pub use self::welcoming::Unwelcome;
use crate::base::hardware::Position;
use crate::base::tuning::{ANNOUNCE_TICKS, Tuning};
use crate::base::{LOGS, RequestId, Seat};
use crate::calls::OpeningId;
use crate::calls::events::{Excerpt, Inquiry, Unanswered};
use crate::calls::requests::{Closing, Forgetting, Refilling, Request, Requests};
use crate::consensus::context::host::{Effect, Host};
use crate::consensus::context::{Context, Decision, Outcome, Situation};
use crate::consensus::frames::{Frame, Join, Kind, LogFrame, Parcel, RaftFrame, Wire};
use crate::consensus::journal::{Found, JournalDone};
use crate::consensus::raft::{Joiners, Reach, Touch};
use crate::consensus::replica::{Logs, Replica, Rulings};
use crate::governance::amendment::{CharterCommand, Tenure};
use crate::governance::formats::AFTER_0_3_0;
use crate::governance::keys::Keys;
use crate::governance::operator::{Notice, Stall, Status};
use crate::governance::order::{Incarnation, Roster};
use crate::ledger::Ledger;
use crate::ledger::saving::storage::Files;
use crate::ledger::saving::worker::{Done, StoreDone, StoreJob, Task};
use crate::store::Shelf;

const FORKED: &str =
    "its ledger is of a history that a rollback abandoned; empty its disk and start it again";
/// Marks never fall, so nothing of this era could raise them.
const FORKED_MARKS: &str = "its chip's marks are of a history that a rollback abandoned; give its seat a new chip and an empty disk";

pub struct Start {
    pub keys: Arc<Keys>,
    pub tenure: Tenure,
    /// Fresh randomness, for the incarnation.
    pub entropy: [u8; 32],
    /// Any monotonic clock. It is not the host's to give, since it paces the allowance's refills, and on TPMs the bound on a rollback.
    pub clock: Box<dyn Fn() -> Duration>,
    pub tuning: Tuning,
    /// From `Journal::open`.
    pub found: Found,
    /// From `Ledger::resume`, which may run in parallel.
    pub ledgers: [Ledger; LOGS],
    /// An empty one, which the vault fills and calls read.
    pub shelf: Arc<Shelf>,
}

pub enum Event {
    /// There is now an authenticated link to the box in this seat. A newer link replaces an older one.
    Linked(Seat),
    Unlinked(Seat),
    Frame(Seat, Wire),
    /// Its id must be higher than any before.
    Request(RequestId, Request),
    Journal(JournalDone),
    Store(StoreDone),
    /// The box is about to stop. It goes on voting and answering, but hands over its logs.
    Leave,
    /// Some work of the host's own has failed on the disk.
    Failed(std::io::Error),
    /// The disk has begun to keep the box waiting, or has stopped.
    Stalled(Option<Stall>),
    /// A read of the disk that had failed has now worked.
    Readable,
}

pub struct Vault<H> {
    cx: Context<H>,
    clock: Box<dyn Fn() -> Duration>,
    era: u32,
    /// It has promised an era or heard from Raft since it started. Until then it has no new entry to write.
    has_joined: bool,
    logs: Logs,
    requests: Requests,
    last_request: RequestId,
    forgetting: Forgetting,
    closing: Closing,
    refilling: Refilling,
    joiners: Joiners,
    /// What this box last asked of the leaders.
    last_join: Option<Join>,
    next_tick: Duration,
    /// For so many ticks in a row it has missed nearly all its leaders.
    silent_ticks: u32,
    next_announcement: Duration,
    halted: Option<String>,
    /// Those that have said so on their present links.
    halted_peers: BTreeSet<Seat>,
    stall: Option<Stall>,
    stopping: bool,
    journal: Journaling,
    reopener: Reopener,
    wear: Wear,
    sharing: KeySharing,
    begun: Begun,
    census: Census,
    /// Commands that give up a chip or a seat, and since when each waits for the boxes that stay to answer once more.
    polls: Vec<(CharterCommand, Duration)>,
    /// For each seat, when this box may propose another claim.
    next_claims: BTreeMap<Seat, Duration>,
    /// Of the seats in `cx`.
    seating_as_of: Position,
    /// The peers that know format 7, while the fleet is in format 5.
    upgraded: BTreeSet<Seat>,
    /// Its seat is about to be removed.
    going: bool,
}

impl<H: Host> Vault<H> {
    pub fn new(start: Start, host: H) -> Self {
        let (now, mut found) = ((start.clock)(), start.found);
        let me = Incarnation::new(start.tenure, &start.entropy);
        let mut cx = Context::new(now, me, start.tuning, start.keys, host);
        if found.is_stale() {
            cx.notice(Notice::StaleDisk);
        }
        let (era, epoch) = (found.marks.era, cx.keys.keyring().newest());
        let mut vault = Self {
            logs: (start.ledgers).map(|ledger| {
                let salvage = std::mem::take(&mut found.salvage[ledger.log()]);
                let mut log = Replica::new(&mut cx, era, ledger, &start.shelf);
                log.take_salvage(&salvage);
                log
            }),
            cx,
            clock: start.clock,
            era,
            has_joined: false,
            requests: Requests::default(),
            last_request: 0,
            forgetting: Forgetting::default(),
            closing: Closing::default(),
            refilling: Refilling::default(),
            joiners: Joiners::default(),
            last_join: None,
            next_tick: now,
            silent_ticks: 0,
            next_announcement: now,
            halted: None,
            halted_peers: BTreeSet::new(),
            stall: None,
            stopping: false,
            journal: Journaling::new(found, now, epoch),
            reopener: Reopener::default(),
            wear: Wear::default(),
            sharing: KeySharing::default(),
            begun: Begun::default(),
            census: Census::default(),
            polls: Vec::new(),
            next_claims: BTreeMap::new(),
            seating_as_of: Position::default(),
            upgraded: BTreeSet::new(),
            going: false,
        };
        vault.follow_own_seating();
        vault
    }

    pub fn handle(&mut self, event: Event) {
        self.cx.now = self.now();
        match event {
            Event::Request(id, request) => {
                // An earlier request's attempt may still commit, and its match must not pass to this one.
                assert!(id > self.last_request, "a request's id is never reused");
                self.last_request = id;
                if self.takes_requests() && request.opening.iter().all(|it| **it == self.opening())
                {
                    (self.requests).request(&mut self.cx, &mut self.logs, id, request)
                } else {
                    request.end(&mut self.cx, id, Decision::Hint(Hint::NoMajority))
                }
            }
            Event::Linked(seat) if self.halted.is_some() => {
                self.cx.linked.insert(seat);
                self.say_halted(seat);
            }
            _ if self.halted.is_some() => {}
            Event::Leave => {
                self.stopping = true;
                self.cx.leaving = true;
            }
            Event::Stalled(stall) => self.stall = stall,
            Event::Readable => self.read_the_disk_again(),
            Event::Linked(seat) => {
                self.cx.linked.insert(seat);
                self.halted_peers.remove(&seat);
                self.joiners.linked(&self.cx, seat);
                self.census_linked(seat);
                self.tell_seating(seat);
                self.tell_holding(seat);
                if let Some(join) = self.last_join {
                    self.cx.send(seat, &Frame::Join(join));
                }
            }
            Event::Unlinked(seat) => {
                self.cx.linked.remove(&seat);
                self.logs
                    .iter_mut()
                    .for_each(|log| log.consensus.unlinked(&self.cx, seat));
            }
            Event::Frame(from, frame) => match Frame::decode(&frame.0) {
                Some(frame) => self.receive(from, frame),
                None => self.cx.notice(Notice::BadFrame(from)),
            },
            Event::Journal(done) => self.end_journal_job(done),
            Event::Store(StoreDone(_, Err(error))) | Event::Failed(error) => self.halt(&error),
            Event::Store(StoreDone(_, Ok(Done::LookedUp(read)))) => self.forgetting.looked_up(read),
            Event::Store(StoreDone(log, Ok(done))) => self.logs[log].store_done(&mut self.cx, done),
        }
    }

    /// Call after any number of events, and at `wake_at`.
    pub fn poll(&mut self) {
        let now = self.now();
        self.cx.now = now;
        // Missed ticks are not made up, so a box that wakes from a pause listens before it suspects anyone.
        let tick = now >= self.next_tick;
        if tick {
            self.next_tick =
                (self.next_tick + self.cx.tuning.tick).max(now + self.cx.tuning.tick / 2);
        }
        if self.halted.is_none() {
            let mut ruled: [Rulings; LOGS] = Default::default();
            if tick {
                self.tick(&mut ruled);
            }
            let own = self.cx.host.release(&self.cx.situation);
            self.receive_parcels(self.cx.me.seat(), own);
            self.open_what_has_carried();
            // An operator could cut the five leaders off from each other alone, while all other boxes serve.
            let is_open = self.logs.iter().any(|log| log.consensus.leads())
                && (self.serves() || !self.joiners.make_a_majority_with_us(&self.cx));
            for (log, ruled) in self.logs.iter_mut().zip(&mut ruled) {
                log.poll(&mut self.cx, is_open, ruled);
            }
            self.cx.tell(Effect::Polled);
            if self.logs.iter().all(Replica::is_usable) {
                self.requests.poll(&mut self.cx, &mut self.logs, ruled);
            } else {
                self.requests.dismiss(&mut self.cx);
            }
            if self.logs.iter().any(Replica::is_forked) {
                self.halt(&std::io::Error::other(FORKED));
            } else if let Some(later) = self.logs.iter().find_map(Replica::later_format) {
                self.fall_silent(later.to_string(), Notice::LaterFormat(later));
            } else {
                self.start_journal_job();
            }
        }
    }

    pub fn host(&self) -> &H {
        &self.cx.host
    }

    pub fn host_mut(&mut self) -> &mut H {
        &mut self.cx.host
    }

    /// For the host's work between two polls.
    pub fn with_files(&mut self, log: usize) -> (&mut H, &Situation, Files<'_>) {
        self.cx.now = self.now();
        let files = self.logs[log].files();
        (&mut self.cx.host, &self.cx.situation, files)
    }

    pub fn now(&self) -> Duration {
        (self.clock)()
    }

    pub fn situation(&self) -> &Situation {
        &self.cx
    }

    pub fn era(&self) -> u32 {
        self.era
    }

    /// While the box takes requests, only a new era or the switch to format 7 changes this. A new era ends them all.
    pub fn opening(&self) -> OpeningId {
        let is_named = self.in_force().format >= AFTER_0_3_0;
        OpeningId {
            era: self.era,
            ballot: is_named.then(|| self.logs[0].consensus.ballot()),
        }
    }

    pub fn has_halted(&self) -> bool {
        self.halted.is_some()
    }

    pub fn pace(&self) -> Pace {
        let last = self.logs.iter().map(|log| log.proposer.last_commit_time());
        let nearest = last.filter(|it| !it.is_zero()).min().unwrap_or_default();
        let usual = self.logs.iter().map(|log| log.proposer.usual_commit_time());
        let farthest = usual.fold(nearest, Duration::max);
        Pace {
            nearest,
            farthest,
            is_busy: false,
        }
    }

    /// Those that should have committed by now.
    pub fn late_attempts(&self) -> usize {
        // Attempts leave a lane that is lost, and the copies that stay behind are no reason to refuse anyone.
        let is_led = |log: &&Replica| log.consensus.reach(&self.cx) != Reach::Lost;
        let lanes = self.logs.iter().filter(is_led);
        lanes.map(|log| log.proposer.late_attempts).sum()
    }

    /// Whether this box could stop now without leaving any log to wait for an election.
    pub fn has_handed_over(&self) -> bool {
        !self.state().takes_part()
            || self.logs.iter().all(|log| {
                log.consensus
                    .view()
                    .leader
                    .is_some_and(|leader| leader != self.cx.me.seat())
            })
    }

    pub fn wake_at(&self) -> Duration {
        // A tick waits a little for other work, which spares a busy box a wake-up.
        let tick = self.next_tick + self.cx.tuning.tick / 2;
        let work = self
            .logs
            .iter()
            .filter_map(|log| log.wake_at(&self.cx))
            .chain(self.sync_at());
        work.filter(|_| self.halted.is_none())
            .fold(tick, Duration::min)
    }

    /// `outcomes` are those of the requests that came with the inquiry, in their order.
    pub fn events(&self, inquiry: Inquiry, outcomes: Vec<Outcome>) -> Result<Excerpt, Unanswered> {
        inquiry.read(&self.logs, outcomes)
    }

    pub fn status(&self) -> Status {
        let now = self.now();
        let wholeness: [_; LOGS] = std::array::from_fn(|log| self.wholeness(log));
        let recall = self.journal.found.recall;
        let mut facts = self.facts(now);
        facts.is_a_copy = wholeness.iter().all(|it| it.is_a_copy());
        let inexact_eras = self.logs.iter().flat_map(|log| log.ledger.inexact_eras());
        Status {
            release: env!("CARGO_PKG_VERSION").into(),
            incarnation: self.cx.me,
            state: Some(facts.state()),
            ready: facts.state().is_ready(),
            whole: facts.is_a_copy,
            halted: self.halted.clone(),
            stall: self.stall(),
            reaches: self.cx.host.reached_by(&self.cx, self.cx.me.seat()),
            era: self.era,
            era_proof: self.cx.keys.era_proof(self.era),
            marks: self.journal.found.marks,
            recall,
            inexact_reopenings: BTreeSet::from_iter(inexact_eras).len(),
            refused_order: self.reopener.refusal.map(|error| error.to_string()),
            in_force: self.in_force().clone(),
            era_ends: (*self.journal.found.era_ends).clone(),
            epochs: self.epoch_status(),
            roster: Roster::of(self.in_force(), &self.cx.keys.roster_key()),
            logs: std::array::from_fn(|at| {
                let mut log = self.logs[at].status(&self.cx, now, self.journal.found.copies[at]);
                log.wholeness = Some(wholeness[at]);
                log.last_commit = log.last_commit.max(self.journal.found.committed[at]);
                log
            }),
        }
    }

    fn stall(&self) -> Option<Stall> {
        let is_behind = self.logs.iter().any(Replica::waits_for_its_disk);
        let is_keyless = self.logs.iter().any(Replica::lacks_a_key);
        (self.stall.or(is_behind.then_some(Stall::Slow))).or(is_keyless.then_some(Stall::Keyless))
    }

    fn logs_in_touch(&self, at_worst: Touch) -> usize {
        self.logs
            .iter()
            .filter(|log| log.consensus.touch(&self.cx, self.cx.now) <= at_worst)
            .count()
    }

    fn is_seated(&self) -> bool {
        self.logs.iter().all(|log| log.is_seated(&self.cx))
    }

    fn tick(&mut self, ruled: &mut [Rulings; LOGS]) {
        self.cx.tell(Effect::Tick);
        self.follow_own_seating();
        self.tick_census();
        let removal = self.end_polls();
        // Links end by log 0, so it takes each step last. One that it only begins in this tick must wait too.
        let ended = (self.in_force().stepping).filter(|_| self.others_have_stepped());
        let ended = ended.map_or(0, |it| it.number);
        let limit = if self.may_go_on_stepping() {
            u32::MAX
        } else {
            0
        };
        for (number, (log, ruled)) in self.logs.iter_mut().zip(ruled).enumerate() {
            let last_step = if number == 0 { ended.min(limit) } else { limit };
            log.tick(&mut self.cx, &self.joiners, last_step, ruled);
        }
        self.silent_ticks = match self.logs_in_touch(Touch::Close) {
            0 | 1 => self.silent_ticks.saturating_add(1),
            _ => 0,
        };
        self.watch_rotation();
        self.tick_keys();
        // An amendment of an abandoned fork must not spread to the other logs.
        if self.logs[0].agrees() {
            let decision = self.decide(removal).or_else(|| self.next_rotation());
            let decision = decision.or_else(|| self.leave_format_5());
            let [first, others @ ..] = &mut self.logs;
            first.carry_out(&self.cx, decision);
            for log in others {
                let next = first.ledger.decision(log.ledger.in_force().decisions);
                log.carry_out(&self.cx, next.cloned());
            }
        }
        self.renew_journal_if_due();
        self.going = self.is_going();
        // A leader must lend its blocks, and cannot while it waits for its disk.
        self.cx.leaving = self.stopping || self.going || self.stall().is_some() || self.abstains();
        self.attend_clients();
        self.tick_reopening();
        // No leader hands its log to a box that has lately announced itself, so one that is leaving does.
        if !self.cx.leaving && self.logs_in_touch(Touch::Interrupted) == LOGS && self.is_seated() {
            self.last_join = None;
            return;
        }
        let join = Join {
            incarnation: self.cx.me,
            era: self.era,
            fit: std::array::from_fn(|log| self.is_fit(log)),
        };
        if self.last_join.replace(join) != Some(join) || self.cx.now >= self.next_announcement {
            self.next_announcement = self.cx.now + self.cx.ticks(ANNOUNCE_TICKS);
            self.cx.broadcast(&Frame::Join(join));
        }
    }

    /// A present box may take over from its own chip's last incarnation, which gives nothing up. Leaders add seats and
    /// seat new chips by the same word, so for those it must have read its disk.
    fn is_fit(&self, log: usize) -> bool {
        let has_its_seat = self.in_each_log().all(|it| it.counts(self.cx.me.tenure()));
        self.logs[log].is_current()
            && !self.is_about_to_regain()
            && ((has_its_seat && self.logs[log].is_present())
                || self.wholeness(log).has_caught_up())
    }

    fn attend_clients(&mut self) {
        let serves = self.serves();
        let led = self.logs.each_ref().map(|log| log.consensus.leads());
        let leads = led.contains(&true);
        self.cx.tell(Effect::Standing { serves, leads });
        for log in &mut self.logs {
            log.proposer.tick(&self.cx, serves);
        }
        if serves {
            for step in self.forgetting.tick(&self.cx, &mut self.logs) {
                self.cx.tell(Effect::Store(StoreJob(0, Task::LookUp(step))));
            }
            self.logs
                .iter_mut()
                .for_each(|log| log.sweep_if_due(&self.cx));
            let dropped = self.in_force().epochs.dropped;
            (self.logs.iter_mut()).for_each(|log| log.hurry_the_sweep(&self.cx, dropped));
            self.closing.tick(&self.cx, &mut self.logs);
            self.refilling.tick(&self.cx, &mut self.logs, led);
            self.requests.tick(&mut self.cx, &mut self.logs);
        } else {
            self.requests.dismiss(&mut self.cx);
        }
    }

    fn receive(&mut self, from: Seat, frame: Frame) {
        match frame {
            Frame::Log(log, frame) => {
                if let LogFrame::Raft(raft) = &frame {
                    // What was meant for an earlier incarnation of this box must never reach this one.
                    if raft.to != self.cx.me || raft.era < self.era {
                        return;
                    }
                    // Raft speaks in an era only after a majority of chips has accepted it.
                    self.enter(raft.era);
                    if self.is_of_another_history(log.into(), raft)
                        || self.would_displace_own_copy(log.into(), raft)
                        || self.rests_its_tpm(log.into())
                    {
                        return;
                    }
                }
                self.logs[usize::from(log)].receive(&mut self.cx, from, frame);
            }
            Frame::Relay(log, frame, to) => {
                let parcel = Parcel::received((log, frame));
                self.cx.tell(Effect::Relay(parcel, to))
            }
            Frame::Bundle(frames) => {
                let parcels = frames.into_iter().map(Parcel::received).collect();
                let own = self.cx.host.unbundle(&self.cx.situation, from, parcels);
                self.receive_parcels(from, own);
            }
            Frame::Join(join) if join.incarnation.seat() == from => {
                self.joiners.heard(&self.cx, join)
            }
            Frame::Stance(stance) if stance.incarnation.seat() == from => self.hear_stance(*stance),
            Frame::Support(support) if support.seat == from => self.hear_support(*support),
            Frame::Seating(seating) => self.follow_seating(seating),
            Frame::Holding(it) if it.tenure.seat == from && from != self.cx.me.seat() => {
                self.sharing.holdings.insert(from, it);
            }
            Frame::Inventory(it) if it.sent.0.seat() == from && from != self.cx.me.seat() => {
                self.hear_inventory(*it)
            }
            Frame::Keys(frame) => self.hear_key_frame(from, *frame),
            Frame::Halted(seat) if seat == from => drop(self.halted_peers.insert(seat)),
            Frame::Detour {
                from: first,
                to,
                frame,
            } if to != self.cx.me.seat() => {
                // One that has already been passed on goes no further, so nothing can go round in a circle.
                if first == from {
                    let frame = Wire(frame).detour(from, to);
                    self.cx.tell(Effect::PassOn { to, frame })
                }
            }
            Frame::Detour { from, frame, .. } => match Frame::decode(&frame) {
                Some(Frame::Detour { .. }) | None => self.cx.notice(Notice::BadFrame(from)),
                Some(Frame::Join(join)) => self.joiners.heard_by_detour(&self.cx, join),
                // It may be of an earlier start.
                Some(Frame::Halted(_)) => {}
                Some(frame) => self.receive(from, frame),
            },
            Frame::Join(_)
            | Frame::Stance(_)
            | Frame::Support(_)
            | Frame::Halted(_)
            | Frame::Holding(_)
            | Frame::Inventory(_)
            | Frame::Host => {}
        }
    }

    /// Stand-ins that were put back can open one era twice. A box of the abandoned opening halts.
    fn is_of_another_history(&mut self, log: usize, raft: &RaftFrame) -> bool {
        let (own, found) = (&self.logs[log].consensus, &self.journal.found);
        // A leader that has just resumed seems backed, by the frames that waited for it.
        let is_led = own.touch(&self.cx, self.cx.now) == Touch::Close;
        let leaders = Position {
            term: raft.term,
            index: 0,
        };
        let leads = matches!(
            raft.kind,
            Kind::Append(_) | Kind::Heartbeat | Kind::Snapshot(_)
        );
        let mark = found.marks.logs[log];
        let is_outranked = leads && mark > leaders && mark.is_of_a_rival_opening(leaders);
        let is_rival = own.is_of_a_rival_opening(raft);
        if is_outranked && !is_led {
            self.halt(&std::io::Error::other(FORKED_MARKS));
        } else if is_rival && raft.backed && !is_led {
            self.halt(&std::io::Error::other(FORKED));
        }
        is_rival || self.has_halted()
    }

    fn receive_parcels(&mut self, from: Seat, parcels: Vec<Parcel>) {
        for Parcel { log, frame, .. } in parcels {
            self.receive(from, Frame::Log(log, LogFrame::Raft(frame)));
        }
    }

    /// After a failed sync nothing is known about the disk, so the box says so and falls silent, and its peers go on.
    fn halt(&mut self, error: &std::io::Error) {
        self.fall_silent(error.to_string(), Notice::Halted(error.to_string()));
    }

    fn fall_silent(&mut self, why: String, notice: Notice) {
        self.halted = Some(why);
        self.cx.notice(notice);
        for seat in self.cx.linked.clone() {
            self.say_halted(seat);
        }
        self.attend_clients();
    }

    /// On the link itself, however poor.
    fn say_halted(&mut self, to: Seat) {
        let frame = Frame::Halted(self.cx.me.seat()).encode();
        self.cx.tell(Effect::PassOn { to, frame });
    }
}
