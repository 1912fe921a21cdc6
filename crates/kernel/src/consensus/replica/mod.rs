//! This box's replica of one log: its consensus, the proposer that feeds it, and the ledger and store that it feeds.

mod apply;
mod epochs;
mod mending;
mod orders;
mod proposer;
mod stranded;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use self::epochs::Hurry;
use self::mending::Mending;
use self::orders::OwnCopy;
pub(crate) use self::orders::Reopened;
use self::proposer::Proposer;
pub(crate) use self::proposer::Rulings;
use crate::base::hardware::Position;
use crate::base::tuning::{ENTRY_BYTES, FETCHING_TICKS, MAX_SWEEP_STEPS};
use crate::base::{LOGS, Seat};
use crate::consensus::context::Context;
use crate::consensus::context::host::Effect;
use crate::consensus::frames::{Batch, Frame, Kind, LogFrame, RaftFrame};
use crate::consensus::journal::floor::Lasting;
use crate::consensus::raft::{Consensus, Joiners, Touch};
use crate::governance::budget::Budget;
use crate::governance::formats::LaterFormat;
use crate::governance::operator::{LogStatus, Notice, RefusedCopy, Wholeness};
use crate::governance::permit::Permit;
use crate::ledger::Ledger;
use crate::ledger::command::Command;
use crate::ledger::head::HeadRules;
use crate::ledger::history::Tip;
use crate::ledger::saving::storage::{Files, Storage};
use crate::ledger::saving::worker::{Done, StoreJob, Task};
use crate::store::segments::{PAGE, Partition};
use crate::store::{Shelf, Sizes, Stock};

/// A new start for the node. It waits until the store durably holds the ledger that it stands on,
/// or the node would acknowledge enrollments that it does not have.
enum PendingRestore {
    Snapshot(Box<RaftFrame>, Tip),
    Copy(Box<Reopened>),
}

impl PendingRestore {
    fn tip(&self) -> &Tip {
        match self {
            Self::Snapshot(_, tip) => tip,
            Self::Copy(reopened) => &reopened.copy.base.tip,
        }
    }
}

pub(crate) type Logs = [Replica; LOGS];

pub(crate) struct Replica {
    log: usize,
    pub consensus: Consensus,
    pending: Option<PendingRestore>,
    pub own_copy: OwnCopy,
    objection: Option<RefusedCopy>,
    /// The next entry to apply orders it.
    stopped_before: Option<LaterFormat>,
    /// As leader of this term, and at this revision, it proposes no more charter commands until then.
    next_charter_commands: (u64, u32, Duration),
    /// How the standing permit stands, and since when this box has seen it so.
    permit_seen: (Permit, Duration),
    pub proposer: Proposer,
    /// The term whose leader the proposer has been sending to.
    proposer_term: u64,
    pub ledger: Ledger,
    pub lasting: Lasting,
    storage: Storage,
    /// How far the ledger has come on its way to a goal, and until when more blocks are expected.
    last_fetched: (u64, Duration),
    hurry: Hurry,
    mending: Mending,
    /// The ledger was loaded without a key that the chip now has again.
    pub must_reload: bool,
    /// What is on no seated box may be on a retired one, so no epoch must be dropped while there is a hole.
    pub spares_a_retired_disk: bool,
    /// How many steps the sweeps have taken, and when this box first saw that many.
    swept: (u64, Duration),
    /// It has counted as a copy since its ledger was loaded.
    has_been_whole: bool,
    /// That lets it vote, and give nothing up.
    has_been_present: bool,
    /// Something has reached it since its last poll. A tick counts, so nothing waits for longer than that.
    is_stirred: bool,
    /// As leader, when it last applied a batch of each box.
    senders: BTreeMap<Seat, Duration>,
}

impl Replica {
    pub fn new(cx: &mut Context, era: u32, mut ledger: Ledger, shelf: &Arc<Shelf>) -> Self {
        let mut storage = Storage::default();
        storage.stand_on(&ledger);
        ledger.store.move_to(shelf.clone());
        let log = usize::from(ledger.log);
        if ledger.found_damage {
            cx.notice(Notice::DamagedLedger(log));
        }
        let mut consensus = Consensus::new(cx, log, era);
        consensus.abstain(true);
        Self {
            log,
            consensus,
            has_been_whole: false,
            has_been_present: false,
            is_stirred: true,
            senders: BTreeMap::new(),
            lasting: Lasting::default(),
            pending: None,
            own_copy: OwnCopy::Done,
            objection: None,
            stopped_before: None,
            next_charter_commands: Default::default(),
            permit_seen: (Permit::default(), cx.now),
            proposer: Proposer::default(),
            proposer_term: 0,
            storage,
            last_fetched: Default::default(),
            hurry: Hurry::default(),
            mending: Mending::default(),
            must_reload: false,
            spares_a_retired_disk: false,
            swept: (ledger.progress.schedule.steps, cx.now),
            ledger,
        }
    }

    /// The ledger stays from one era to the next: it holds only what was committed, and `agrees` finds a rollback.
    pub fn enter(&mut self, cx: &Context, era: u32) {
        self.is_stirred = true;
        self.consensus.enter(cx, era);
        self.proposer.forget();
        (self.pending, self.own_copy) = (None, OwnCopy::Awaited(cx.now));
    }

    pub fn open(&mut self, reopened: Reopened) {
        self.is_stirred = true;
        self.pending
            .get_or_insert(PendingRestore::Copy(reopened.into()));
    }

    pub fn files(&mut self) -> Files<'_> {
        self.is_stirred = true;
        let view = self.consensus.view();
        Files {
            storage: &mut self.storage,
            ledger: &mut self.ledger,
            goal: self.pending.as_ref().map(PendingRestore::tip),
            awaits_a_commit: view.committed < view.last_index,
        }
    }

    pub fn receive(&mut self, cx: &mut Context, from: Seat, frame: LogFrame) {
        self.is_stirred = true;
        match frame {
            LogFrame::Raft(frame) if self.consensus.could_get(&frame) => {
                self.receive_raft(cx, from, frame)
            }
            LogFrame::Raft(_) => cx.notice(Notice::BadFrame(from)),
            // Once committed, an entry that does not parse would stop the log at every box, and for good.
            LogFrame::Propose(_, batch)
                if batch.len() > ENTRY_BYTES || !Batch::is_whole(&batch) =>
            {
                cx.notice(Notice::BadFrame(from))
            }
            LogFrame::Propose(era, _) if era != self.consensus.view().era => {}
            LogFrame::Propose(_, batch) => self.consensus.propose(cx, from, batch),
            LogFrame::Committed(at) => self.consensus.hear_of_commit(at),
            LogFrame::Records(records) => self.hear_of_records(cx, from, records),
        }
    }

    fn receive_raft(&mut self, cx: &mut Context, sender: Seat, frame: RaftFrame) {
        let Kind::Snapshot(snapshot) = &frame.kind else {
            return self.consensus.receive(cx, sender, frame);
        };
        let tip = snapshot.checkpoint.tip.clone();
        // A copy, or a dead leader's snapshot, may stand on blocks that no peer can write until this node
        // helps to commit them. A copy that lacks no block stays: its entries may be in no block yet.
        let through = self.ledger.through();
        self.pending.take_if(|pending| match pending {
            PendingRestore::Snapshot(held, _) => held.term < frame.term,
            PendingRestore::Copy(own) => own.copy.base.tip.through.index > through,
        });
        // Keeping a leader's first makes sure that fetching ends, however fast the ledger grows.
        if self.pending.is_none() {
            self.pending = Some(PendingRestore::Snapshot(frame.into(), tip));
        }
    }

    pub fn store_done(&mut self, cx: &mut Context, done: Done) {
        self.is_stirred = true;
        match done {
            Done::Flushed => {
                if let Some(flushed) = self.storage.flushed().filter(|_| self.agrees()) {
                    self.consensus.checkpoint(flushed);
                }
            }
            Done::Merged(segment) => {
                self.storage.is_merging = false;
                if let Some(count @ 1..) = segment.as_ref().map(|it| it.summary().disputed) {
                    let log = self.log;
                    cx.notice(Notice::Disputed { log, count });
                }
                segment.into_iter().for_each(|it| self.ledger.adopt(*it));
            }
            Done::Purged(done) => self.storage.purged(&mut self.ledger, done, cx.now),
            Done::Loaded(ledger) => {
                self.storage.is_loading = false;
                let may_fill_gaps = ledger.through() == self.ledger.through()
                    && !self.ledger.store.gaps().is_empty();
                if (ledger.through() > self.ledger.through() || may_fill_gaps)
                    && !ledger.tip().forks_from(self.ledger.tip())
                {
                    let shelf = self.ledger.store.shelf().clone();
                    let earlier = std::mem::replace(&mut self.ledger, *ledger);
                    self.ledger.keep_the_events_of(earlier);
                    self.ledger.store.move_to(shelf);
                    self.storage.stand_on(&self.ledger);
                    (self.has_been_whole, self.has_been_present) = (false, false);
                    self.storage.lost = None;
                    self.find_stranded();
                    self.consensus.abstain(true);
                    cx.notice(Notice::Reloaded(self.log));
                }
            }
            Done::Listed(accounts) => self.records_listed(accounts),
            Done::Found(asker, found) => self.records_found(cx, asker, &found),
            Done::LookedUp(_) => unreachable!("the vault takes those"),
        }
        self.tend_store(cx);
    }

    fn tend_store(&mut self, cx: &mut Context) {
        let through = self.ledger.through();
        if self.pending.is_some() && self.last_fetched.0 != through {
            self.last_fetched = (through, cx.now + cx.ticks(FETCHING_TICKS));
        }
        self.storage.is_fetching = cx.now < self.last_fetched.1;
        self.storage.is_awaited |= self.pending.is_some() && !self.storage.is_fetching;
        let (tuning, line) = (&cx.situation.tuning, &mut cx.long_merges);
        if let Some(merge) = self.storage.tend(&mut self.ledger, tuning, line) {
            cx.tell(Effect::Store(merge));
        }
    }

    pub fn flush_soon(&mut self) {
        self.storage.is_overdue |= self.storage.unflushed > 0;
    }

    pub fn waits_for_its_disk(&self) -> bool {
        self.storage.is_behind
    }

    /// Every box keeps the time, since any may be leader when it is up.
    pub fn sweep_if_due(&mut self, cx: &Context) {
        let steps = self.ledger.progress.schedule.steps;
        if self.swept.0 != steps {
            self.swept = (steps, cx.now);
        }
        let pause = cx.tuning.sweep / Sizes::of(&cx.charter).sweep_steps() as u32;
        let due = (cx.now - self.swept.1).div_duration_f32(pause) as u64;
        if self.consensus.leads() && due > 0 {
            self.swept.1 = cx.now;
            for step in steps..steps + due.min(MAX_SWEEP_STEPS) {
                self.proposer.commit(cx, None, Command::Sweep(step));
            }
        }
    }

    pub fn synced(&mut self, cx: &mut Context, edits: u64) {
        self.is_stirred = true;
        self.consensus.synced(cx, edits, self.ledger.tip());
    }

    pub fn tick(
        &mut self,
        cx: &mut Context,
        joiners: &Joiners,
        last_step: u32,
        ruled: &mut Rulings,
    ) {
        self.consensus.tick(cx, joiners);
        self.advance(cx, ruled);
        // A host can keep the ledger waiting for its disk while a chip is retired, and that chip must not get its seat back.
        let in_force = self.is_usable().then(|| self.ledger.in_force());
        self.consensus
            .tick_as_leader(cx, joiners, in_force, last_step);
        self.send_batches(cx);
        let view = self.consensus.view();
        self.release_stranded();
        let is_settled = self.pending.is_none() && self.stranded().is_none();
        if view.is_current && self.is_usable() && is_settled {
            // The ledger has all that earlier starts and eras committed.
            self.consensus.salvage = Default::default();
        }
        self.must_reload |= std::mem::take(&mut self.storage.has_regained_a_block);
        if self.must_reload && self.files().load().is_some() {
            self.must_reload = false;
            cx.tell(Effect::Store(StoreJob(self.log, Task::Load(self.bridge()))));
        }
        self.cut_marked_tables();
        self.go_on_seeking(cx);
        self.tend_store(cx);
        self.reseal_if_due(cx);
        let files = self.files();
        cx.host.tick_files(&cx.situation, files);
        self.consensus.end_tick(cx);
        if view.has_this_era {
            (self.objection, self.own_copy) = (None, OwnCopy::Done);
        }
    }

    /// Most polls are for the sake of one log, or of none.
    pub fn poll(&mut self, cx: &mut Context, is_open: bool, ruled: &mut Rulings) {
        let is_behind = cx.seen[self.log] < cx.seen_elsewhere[self.log];
        if self.is_stirred || is_behind || self.consensus.is_at_its_beat(cx) {
            self.work(cx, is_open, ruled);
            let is_unapplied = self.ledger.through() < self.consensus.view().committed;
            self.is_stirred = is_unapplied || self.consensus.has_work();
        } else if self.proposer.close_if_due(cx) {
            self.send_batches(cx);
        }
    }

    fn work(&mut self, cx: &mut Context, is_open: bool, ruled: &mut Rulings) {
        match self
            .pending
            .take_if(|pending| self.storage.holds(pending.tip()))
        {
            Some(PendingRestore::Snapshot(frame, _)) => self.consensus.restore(*frame),
            Some(PendingRestore::Copy(reopened)) => self.judge_copy(cx, reopened),
            None => {}
        }
        if let Some(PendingRestore::Snapshot(frame, _)) = &self.pending
            && let Kind::Snapshot(snapshot) = &frame.kind
        {
            (self.consensus).commit_what_precedes(snapshot.checkpoint.at, frame.order);
        }
        self.consensus.begin_poll(cx);
        self.advance(cx, ruled);
        let view = self.consensus.view();
        let term = view.leader.map_or(0, |_| view.term);
        if self.proposer.close_if_due(cx)
            | (std::mem::replace(&mut self.proposer_term, term) != term)
        {
            self.send_batches(cx);
        }
        if self.consensus.leads() {
            self.consensus.cut_entries(cx, is_open);
            self.advance(cx, ruled);
        }
        cx.host.poll_files(&cx.situation, self.files());
        let agrees = self.agrees();
        let purge = (self.storage).purge_if_due(&mut self.ledger, agrees, cx.now, &HeadRules);
        let (goal, applied) = (
            self.pending.as_ref().map(PendingRestore::tip),
            self.consensus.view().applied,
        );
        if let Some(flush) =
            (self.storage).flush_if_due(&mut self.ledger, goal, applied, &cx.tuning)
        {
            cx.tell(Effect::Store(flush));
        }
        if let Some(purge) = purge {
            cx.tell(Effect::Store(StoreJob(self.log, Task::Purge(purge.into()))));
        }
        self.consensus.end_poll();
    }

    fn send_batches(&mut self, cx: &mut Context) {
        let view = self.consensus.view();
        let Some(to) = view.leader else { return };
        for batch in self.proposer.unsent(cx, view.term) {
            if self.consensus.leads() {
                self.consensus.propose(cx, to, batch);
            } else {
                let proposal = LogFrame::Propose(view.era, batch);
                cx.send(to, &Frame::Log(self.log as u8, proposal));
            }
        }
    }

    fn advance(&mut self, cx: &mut Context, ruled: &mut Rulings) {
        self.consensus.advance(cx, self.ledger.tip());
        let waiting = self.apply(cx, ruled);
        self.consensus.announce_commit(cx, waiting);
    }

    pub fn wake_at(&self, cx: &Context) -> Option<Duration> {
        let now = (self.is_stirred && self.consensus.has_work()).then_some(cx.now);
        let later = [self.consensus.cuts_at(cx), self.proposer.wake_at()];
        now.or(later.into_iter().flatten().min())
    }

    /// A new chip is seated only once it would also count in a reopening.
    pub fn is_seated(&self, cx: &Context) -> bool {
        self.consensus.is_seated() && self.agrees() && self.ledger.in_force().counts(cx.me.tenure())
    }

    /// Its ledger has what the present leader has committed.
    pub fn is_current(&self) -> bool {
        self.consensus.view().is_current && self.agrees() && !self.lacks_a_key()
    }

    pub fn stock(&self) -> Stock {
        (self.flaw_in_the_chain()).unwrap_or_else(|| self.ledger.store.stock())
    }

    /// It would be whole, if the pages that it has yet to read were sound. That is enough to vote, and for nothing else.
    pub fn is_present(&self) -> bool {
        self.flaw_in_the_chain().is_none() && !self.is_rewriting() && self.ledger.store.is_present()
    }

    fn flaw_in_the_chain(&self) -> Option<Stock> {
        if self.pending.is_some() || self.storage.is_loading || self.must_reload {
            return Some(Stock::Behind);
        }
        (self.storage.unchecked_blocks(&self.ledger).next()).map(|_| Stock::Unchecked)
    }

    pub fn is_rewriting(&self) -> bool {
        self.storage.lost_bytes > 0
    }

    /// A box counts toward no commit until it has caught up. One that has been present goes on counting while it mends
    /// later damage, since it holds all that it acknowledges. One that was only level stops if a peer `offers_more`.
    pub fn vote_by(&mut self, wholeness: Wholeness, offers_more: bool) {
        self.has_been_whole |= wholeness.is_a_copy();
        self.has_been_present = self.has_been_present || self.has_been_whole || self.is_present();
        self.storage.lost = (wholeness == Wholeness::WholeButForTheLost)
            .then(|| self.stock().holes())
            .flatten();
        let was_level = !self.consensus.abstains() && !offers_more;
        let votes = self.has_been_present || wholeness.has_caught_up() || was_level;
        self.consensus.abstain(!votes);
    }

    /// If damage took the only blocks that its `copy` stands on, the next ballot must name another.
    pub fn openable(&self, copy: Position) -> Position {
        match &self.pending {
            Some(own @ PendingRestore::Copy(_))
                if own.tip().through.index > self.ledger.through() =>
            {
                Position::GENESIS
            }
            _ => copy,
        }
    }

    pub fn status(&self, cx: &Context, now: Duration, copy: Position) -> LogStatus {
        let (view, totals) = (self.consensus.view(), self.ledger.standing.totals);
        let (repairs, tip) = (cx.host.repairs(self.log), self.ledger.tip());
        let goal = self.pending.as_ref().map_or(tip, PendingRestore::tip);
        let lacks_blocks = goal.through.index > tip.through.index;
        let (store, kept) = (
            &self.ledger.store,
            self.storage.keeps_chain_after(&self.ledger),
        );
        let replayed = self.ledger.chain.names().filter(|it| it.cut.index > kept);
        let segments = store.segments(Partition::ALL);
        let segments = BTreeMap::from_iter(segments.iter().map(|it| (it.name(), it.summary())));
        LogStatus {
            // A voter that catches up by blocks has a ledger that is ahead of its log, and keeps its vote.
            seated: self.is_seated(cx) || (self.consensus.is_seated() && !self.agrees()),
            wholeness: None,
            swapping: view.swapping,
            leader: view
                .leader
                .filter(|_| self.consensus.touch(cx, now) <= Touch::Interrupted),
            term: view.term,
            committed: view.committed,
            applied: view.applied.index,
            copy: self.openable(copy),
            last_commit: tip.through.max(view.applied),
            missing_records: repairs.missing,
            unavailable_records: repairs.unavailable,
            unchecked_records: self.storage.unchecked(&self.ledger).values().sum(),
            disputed_records: segments.values().map(|it| it.disputed).sum(),
            missing_ledger_bytes: repairs.missing_chain_bytes.max(lacks_blocks.into()),
            damaged_ledger_bytes: self.storage.lost_bytes,
            ledger_bytes: self.ledger.chain.bytes(),
            unsaved_ledger_bytes: replayed.map(|it| it.size).sum(),
            segment_bytes: segments.values().map(|it| it.pages() * PAGE as u64).sum(),
            memory_bytes: store.memory_bytes() as u64,
            table_bytes: self.ledger.table_bytes() as u64,
            rebuild_seconds_left: repairs.seconds_left,
            enrollments: totals.enrollments,
            accounts: totals.records.saturating_sub(totals.parked),
            parked: totals.parked,
            wrong_guesses: totals.wrong_guesses,
            lockouts: totals.lockouts,
            objection: self.objection.clone(),
            refunds: totals.refunded,
            refilled: totals.refilled,
            refilled_deletions: totals.refilled_deletions,
            charged_by_erasures: totals.charged_by_erasures,
            granted: Budget::ALL.map(|budget| self.ledger.granted(budget)),
            spent: totals.spent,
            amendments: self.ledger.in_force().serial(),
            ledger_digest: (self.ledger.through(), self.ledger.digest()),
            digests: self.ledger.digests(),
            proposals: self.proposer.totals,
        }
    }
}
