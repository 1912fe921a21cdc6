//! This box's replica of one log: its consensus, the proposer that feeds it, and the ledger and store that it feeds.

mod apply;
mod orders;
mod proposer;

use std::time::Duration;

use self::orders::OwnCopy;
pub(crate) use self::orders::Reopened;
use self::proposer::Proposer;
pub(crate) use self::proposer::Rulings;
use crate::base::hardware::Position;
use crate::base::{LOGS, Seat};
use crate::charter::budget::Budget;
use crate::charter::formats::LaterFormat;
use crate::charter::permit::Permit;
use crate::consensus::{Consensus, Joiners, Touch};
use crate::context::Context;
use crate::context::host::Effect;
use crate::disk::salvage::Salvage;
use crate::disk::store::Done;
use crate::frames::{Batch, Frame, Kind, LogFrame, RaftFrame};
use crate::keys::Keys;
use crate::ledger::Ledger;
use crate::ledger::blocks::Tip;
use crate::ledger::saved::SavedTables;
use crate::operator::{LogStatus, Notice, RefusedCopy};
use crate::storage::{Files, Logged, Storage};

/// A new start for the node. It waits until the store durably holds the ledger and records that it
/// stands on, or the node would acknowledge enrollments that it does not have.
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
    storage: Storage,
}

impl Replica {
    pub fn new(cx: &mut Context, era: u32, ledger: Ledger) -> Self {
        let log = usize::from(ledger.log);
        if ledger.found_damage {
            cx.notice(Notice::DamagedLedger(log));
        }
        Self {
            log,
            consensus: Consensus::new(cx, log, era),
            pending: None,
            own_copy: OwnCopy::Done,
            objection: None,
            stopped_before: None,
            next_charter_commands: Default::default(),
            permit_seen: (Permit::default(), cx.now),
            proposer: Proposer::default(),
            proposer_term: 0,
            storage: Storage::new(&ledger),
            ledger,
        }
    }

    pub fn with_salvage(mut self, salvage: Salvage) -> Self {
        self.storage.salvage = salvage;
        self
    }

    /// The ledger stays from one era to the next: it holds only what was committed, and `agrees` finds a rollback.
    pub fn enter(&mut self, cx: &Context, era: u32) {
        (self.consensus).salvage_after(self.ledger.through(), &mut self.storage.salvage);
        self.consensus.enter(cx, era);
        self.proposer.forget();
        (self.pending, self.own_copy) = (None, OwnCopy::Awaited(cx.now));
    }

    pub fn open(&mut self, reopened: Reopened) {
        self.pending
            .get_or_insert(PendingRestore::Copy(reopened.into()));
    }

    pub fn files<'a>(&'a mut self, keys: &'a Keys) -> Files<'a> {
        let view = self.consensus.view();
        let leader = match &self.pending {
            Some(PendingRestore::Snapshot(frame, _)) => view.leader.or(Some(frame.from.seat())),
            // There may be no leader until this copy opens.
            Some(PendingRestore::Copy(_)) => None,
            None => view.leader,
        };
        Files {
            storage: &mut self.storage,
            ledger: &mut self.ledger,
            keys,
            logged: &self.consensus,
            goal: self.pending.as_ref().map(PendingRestore::tip),
            leader: leader.filter(|_| !self.consensus.leads()),
            applied: view.applied,
            awaits_a_commit: view.committed < view.last_index,
        }
    }

    pub fn receive(&mut self, cx: &mut Context, from: Seat, frame: LogFrame) {
        match frame {
            LogFrame::Raft(frame) if self.consensus.could_get(&frame) => {
                self.receive_raft(cx, from, frame)
            }
            LogFrame::Raft(_) => cx.notice(Notice::BadFrame(from)),
            // Once committed, an entry that does not parse would stop the log at every box, and for good.
            LogFrame::Propose(_, batch) if !Batch::is_whole(&batch) => {
                cx.notice(Notice::BadFrame(from))
            }
            LogFrame::Propose(era, _) if era != self.consensus.view().era => {}
            LogFrame::Propose(_, batch) => self.consensus.propose(cx, from, batch),
            LogFrame::Committed(at) => self.consensus.hear_of_commit(at),
        }
    }

    fn receive_raft(&mut self, cx: &mut Context, sender: Seat, frame: RaftFrame) {
        let Kind::Snapshot(snapshot) = &frame.kind else {
            return self.consensus.receive(cx, sender, frame);
        };
        let tip = snapshot.checkpoint.tip.clone();
        // A copy, or a dead leader's snapshot, may stand on blocks that no peer can write until this node
        // helps to commit them. A copy that lacks no block stays: it holds records that the snapshot only names.
        let blocks_end = self.ledger.head().offset;
        self.pending.take_if(|pending| match pending {
            PendingRestore::Snapshot(held, _) => held.term < frame.term,
            PendingRestore::Copy(own) => own.copy.base.tip.head.offset > blocks_end,
        });
        // Keeping a leader's first makes sure that fetching ends, however fast the ledger grows.
        if self.pending.is_none() {
            self.pending = Some(PendingRestore::Snapshot(frame.into(), tip));
        }
    }

    pub fn store_done(&mut self, cx: &mut Context, done: Done) {
        match done {
            Done::Nothing | Done::Saved(..) => {}
            Done::Put => self.storage.is_writing = false,
            Done::Flushed => {
                if let Some(flushed) = self.storage.flushed().filter(|_| self.agrees()) {
                    self.consensus.checkpoint(flushed);
                }
            }
            Done::Absorbed(lent, valid, records) => {
                let before = std::mem::replace(&mut self.ledger, *lent).through();
                let records = self.files(&cx.keys).absorbed(before, &records);
                let any_opened = !valid.bytes.is_empty();
                self.storage.blocks.extend(any_opened.then_some(valid));
                cx.tell(Effect::Absorbed(self.log, any_opened.then_some(records)));
            }
        }
    }

    pub fn flush_soon(&mut self) {
        self.storage.is_overdue = self.storage.unflushed > 0;
    }

    pub fn can_save(&self, cx: &Context) -> bool {
        let is_free = self.pending.is_none() && !cx.host.repairs(self.log).needs_ledger;
        self.is_usable() && is_free && self.storage.can_flush()
    }

    pub fn save(&mut self, cx: &mut Context, tables: SavedTables) {
        let jobs = self.files(&cx.keys).save(tables);
        jobs.into_iter().for_each(|job| cx.tell(Effect::Store(job)));
    }

    pub fn synced(&mut self, cx: &mut Context, edits: u64) {
        self.consensus.synced(cx, edits, self.ledger.tip());
    }

    pub fn tick(
        &mut self,
        cx: &mut Context,
        joiners: &Joiners,
        may_step: bool,
        ruled: &mut Rulings,
    ) {
        self.consensus.tick(cx, joiners);
        self.advance(cx, ruled);
        // A host can keep the ledger lent while a chip is retired, and that chip must not get its seat back.
        let in_force = self.is_usable().then(|| self.ledger.in_force());
        self.consensus
            .tick_as_leader(cx, joiners, in_force, may_step);
        self.send_batches(cx);
        let view = self.consensus.view();
        let is_current = view.is_current && self.is_usable();
        if is_current && self.pending.is_none() {
            // The ledger has all that earlier starts and eras committed.
            self.storage.salvage = Salvage::default();
        }
        let files = self.files(&cx.keys);
        cx.host.tick_files(&cx.situation, files, is_current);
        self.consensus.end_tick(cx);
        if view.has_this_era {
            (self.objection, self.own_copy) = (None, OwnCopy::Done);
        }
    }

    pub fn poll(&mut self, cx: &mut Context, is_open: bool, ruled: &mut Rulings) {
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
        self.consensus.cut_entries(cx, is_open);
        self.advance(cx, ruled);
        cx.host.poll_files(&cx.situation, self.files(&cx.keys));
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
        self.consensus
            .wake_at(cx)
            .into_iter()
            .chain(self.proposer.wake_at())
            .min()
    }

    /// A new chip is seated only once it would also count in a reopening.
    pub fn is_seated(&self, cx: &Context) -> bool {
        self.consensus.is_seated() && self.agrees() && self.ledger.in_force().counts(cx.me.tenure())
    }

    /// It has caught up, records included, and may be given its seat.
    pub fn is_fit(&self, cx: &Context) -> bool {
        self.consensus.view().is_current && self.agrees() && cx.host.repairs(self.log).is_fit
    }

    /// The loss of other boxes could take no record that this one should have had.
    pub fn is_whole(&self, cx: &Context) -> bool {
        self.pending.is_none() && !self.storage.lacks_records && cx.host.repairs(self.log).is_whole
    }

    /// If damage took the only blocks that its `copy` stands on, the next ballot must name another.
    pub fn openable(&self, copy: Position) -> Position {
        match &self.pending {
            Some(own @ PendingRestore::Copy(_))
                if own.tip().head.offset > self.ledger.tip().head.offset =>
            {
                Position::GENESIS
            }
            _ => copy,
        }
    }

    pub fn status(&self, cx: &Context, now: Duration, copy: Position) -> LogStatus {
        let (view, totals) = (self.consensus.view(), self.ledger.totals);
        let (repairs, tip) = (cx.host.repairs(self.log), self.ledger.tip());
        let goal = self.pending.as_ref().map_or(tip, PendingRestore::tip);
        let missing_ledger_bytes = goal.head.offset.saturating_sub(tip.head.offset);
        LogStatus {
            seated: self.is_seated(cx),
            swapping: view.swapping,
            leader: view
                .leader
                .filter(|_| self.consensus.touch(cx, now) <= Touch::Interrupted),
            term: view.term,
            committed: view.committed,
            applied: view.applied.index,
            copy: self.openable(copy),
            last_commit: tip.through.max(view.applied),
            missing_records: goal.records.saturating_sub(tip.records) + repairs.missing,
            unavailable_records: repairs.unavailable,
            unchecked_records: repairs.unchecked,
            missing_ledger_bytes,
            damaged_ledger_bytes: (repairs.broken_at)
                .map_or(0, |at| tip.head.offset.saturating_sub(at)),
            ledger_bytes: self.ledger.head().offset,
            unsaved_ledger_bytes: self.ledger.unsaved_bytes(),
            rebuild_seconds_left: repairs.seconds_left,
            enrollments: totals.enrollments,
            wrong_guesses: totals.wrong_guesses,
            lockouts: totals.lockouts,
            objection: self.objection.clone(),
            refunds: totals.refunded,
            refilled: totals.refilled,
            charged_by_erasures: totals.charged_by_erasures,
            granted: Budget::ALL.map(|budget| self.ledger.granted(budget)),
            spent: totals.spent,
            amendments: self.ledger.in_force().serial(),
            ledger_digest: (self.ledger.through(), self.ledger.digest()),
            proposals: self.proposer.totals,
        }
    }
}
