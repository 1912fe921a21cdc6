//! One of the five logs, with the ledger that it feeds.

mod candidates;
mod commit;
mod leader;
mod node;
mod orders;
mod pacing;
mod routes;
mod seats;
#[cfg(test)]
mod tests;
mod window;

use std::time::Duration;

use self::candidates::Candidates;
pub(crate) use self::commit::Committed;
#[cfg(test)]
pub(crate) use self::commit::commit_at_once;
#[cfg(feature = "replay")]
pub use self::commit::replay;
use self::leader::Leader;
pub(crate) use self::node::ELECTION_TICKS;
use self::node::Node;
pub(crate) use self::orders::Reopened;
pub(crate) use self::seats::Joiners;
use self::window::Window;
use crate::command::Batch;
use crate::context::Context;
use crate::desk::Desk;
use crate::frame::{Frame, Kind, LogFrame, RaftFrame};
use crate::hardware::{Position, first_term};
use crate::journal::Edit;
use crate::ledger::blocks::Tip;
use crate::order::Incarnation;
use crate::record::Locator;
use crate::status::Objection;
use crate::stock::Stock;
use crate::{Ledger, LogStatus, Notice, Seat, Ticket, shelf};

/// Followers count only a leader that has heard a majority within this time. One that has not goes on for a
/// second or more, and they would take commands all that while which they ought to refuse.
const BACKED_TICKS: u32 = 8;

/// A leader that has missed a heartbeat by this much is not waited for.
const LOST_TICKS: u32 = 8;

/// A new start for the node. It waits until the shelf durably holds the ledger and records that it
/// stands on, or the node would acknowledge enrollments that it does not have.
enum Footing {
    Snapshot(Box<RaftFrame>, Tip),
    Copy(Box<Reopened>),
}

impl Footing {
    fn tip(&self) -> &Tip {
        match self {
            Self::Snapshot(_, tip) => tip,
            Self::Copy(reopened) => &reopened.copy.base.tip,
        }
    }
}

/// How soon a log could commit something for this box, soonest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Reach {
    LedInThisSite,
    /// In this site too, but only until its home site is fit again. The handover will hold it up.
    LedHereForNow,
    LedElsewhere,
    Lost,
}

pub(crate) struct Log {
    log: usize,
    succession: Vec<Seat>,
    candidates: Candidates,
    node: Node,
    leader: Option<Leader>,
    footing: Option<Footing>,
    older_copy: Option<Box<Reopened>>,
    objection: Option<Objection>,
    /// The last leader that was known to have a majority, and when.
    contact: Option<(Seat, Duration)>,
    was_seated: bool,
    pub desk: Desk,
    /// The term whose leader the desk has been sending to.
    desk_term: u64,
    pub ledger: Ledger,
    stock: Stock,
}

impl Log {
    pub fn new(cx: &mut Context, log: usize, era: u32, ledger: Ledger) -> Self {
        if ledger.found_damage {
            cx.notice(Notice::DamagedLedger(log));
        }
        Self {
            log,
            succession: seats::succession(&cx.charter, log),
            candidates: Candidates::default(),
            node: Node::new(cx, log, era, Window::default()),
            leader: None,
            footing: None,
            older_copy: None,
            objection: None,
            contact: None,
            was_seated: false,
            desk: Desk::default(),
            desk_term: 0,
            stock: Stock::new(cx, log, &ledger),
            ledger,
        }
    }

    /// Leaves the old era's Raft state behind. The ledger stays: it holds only what was committed.
    pub fn enter(&mut self, cx: &Context, era: u32) {
        self.node = Node::new(cx, self.log, era, Window::default());
        (self.leader, self.footing, self.older_copy, self.contact) = (None, None, None, None);
    }

    pub fn open(&mut self, reopened: Reopened) {
        self.footing.get_or_insert(Footing::Copy(reopened.into()));
    }

    pub fn fetch_record(&mut self, cx: &mut Context, ticket: Ticket, locator: Locator) {
        self.stock.fetch_for(cx, &self.ledger, ticket, locator);
    }

    pub fn reach(&self, cx: &Context) -> Reach {
        let linked = |leader: &Seat| *leader == cx.me.seat() || cx.linked.contains(leader);
        let heard = self.last_contact().is_some_and(|at| cx.within(LOST_TICKS, at));
        match self
            .node
            .leader_or_heir()
            .filter(linked)
            .filter(|_| heard)
            .map(|leader| cx.charter.site_of(leader))
        {
            Some(site) if site != cx.charter.site_of(cx.me.seat()) => Reach::LedElsewhere,
            Some(site) if site == Some(seats::home(&cx.charter, self.log)) => Reach::LedInThisSite,
            Some(_) => Reach::LedHereForNow,
            None => Reach::Lost,
        }
    }

    pub fn receive(&mut self, cx: &mut Context, from: Seat, frame: LogFrame) {
        match frame {
            LogFrame::Raft(frame) if self.node.could_get(&frame) => self.receive_raft(cx, from, frame),
            LogFrame::Raft(_) => cx.notice(Notice::BadFrame(from)),
            // Once committed, an entry that does not parse would stop the log at every box, and for good.
            LogFrame::Propose(batch) if !Batch::is_whole(&batch) => cx.notice(Notice::BadFrame(from)),
            LogFrame::Propose(batch) => {
                self.leader.iter_mut().for_each(|leader| leader.receive(cx, from, batch.clone()))
            }
            LogFrame::Committed(at) => self.node.learn_commit(at),
            LogFrame::Leaderless(end) => self.candidates.heard(cx, from, end),
            other => self.stock.receive(cx, &mut self.ledger, from, other),
        }
    }

    fn receive_raft(&mut self, cx: &mut Context, sender: Seat, frame: RaftFrame) {
        let Some(frame) = self.node.unless_handing_over(cx, frame) else { return };
        self.open_older_copy(cx, &frame);
        if let Kind::Snapshot(snapshot) = &frame.kind {
            let tip = snapshot.checkpoint.tip.clone();
            // A copy, or a dead leader's snapshot, may stand on blocks that no peer can write until this node
            // helps to commit them.
            self.footing.take_if(|footing| match footing {
                Footing::Snapshot(held, _) => held.term < frame.term,
                Footing::Copy(_) => true,
            });
            // Keeping a leader's first makes sure that fetching ends, however fast the ledger grows.
            self.footing.get_or_insert(Footing::Snapshot(frame.into(), tip));
        } else if !self.node.is_choked() && !self.node.repeats_a_gap(cx, &frame) {
            let (from, backed) = (frame.from, frame.backed);
            let follows = matches!(frame.kind, Kind::Appended { .. } | Kind::Alive);
            if matches!(frame.kind, Kind::Append(_)) {
                self.node.fed_by = (sender != from.seat()).then_some(sender);
            }
            self.node.step(frame);
            if let Some(leader) = self.leader.as_mut().filter(|_| follows) {
                leader.heard(cx, from);
            }
            if self.node.raw.raft.leader_id == from.raft_id() && backed {
                self.contact = Some((from.seat(), cx.now));
            }
        }
    }

    pub fn unlinked(&mut self, seat: Seat) {
        if self.node.leader() == Some(seat) {
            self.node.hurry();
        }
    }

    pub fn shelf_done(&mut self, cx: &mut Context, done: shelf::Done) {
        let Some(flushed) = self.stock.done(cx, &mut self.ledger, done) else { return };
        let applied = self.node.window().applied.index;
        if let Some(saved) = &mut self.node.saved
            && (saved.at.index..=applied).contains(&flushed.at.index)
        {
            *saved = flushed;
        }
    }

    pub fn tick(&mut self, cx: &mut Context, joiners: &Joiners) {
        let rank = self.node.is_overdue().then(|| self.offer_to_stand(cx, joiners));
        self.node.tick(rank);
        self.advance(cx);
        if let Some(leader) = &mut self.leader {
            let contact = leader.contact(cx, &self.node);
            self.contact = Some((cx.me.seat(), contact));
            self.node.backed = cx.within(BACKED_TICKS, contact);
            leader.tick(cx, &mut self.node, joiners, &self.succession, self.ledger.in_force());
        }
        self.send_batches(cx);
        self.stock.tick(cx, &self.ledger, self.node.is_current());
        let saved = self.node.saved.as_ref().map_or(0, |saved| saved.at.index);
        self.node.raw.mut_store().trim(saved, cx.pace.window_bytes);
        if self.node.is_seated() && !self.was_seated {
            cx.notice(Notice::Seated(self.log));
        }
        self.was_seated = self.node.is_seated();
        self.objection.take_if(|_| self.node.has_this_era());
    }

    /// Returns this box's rank among the candidates.
    fn offer_to_stand(&mut self, cx: &mut Context, joiners: &Joiners) -> usize {
        let end = self.node.window().last();
        if self.candidates.should_tell(cx, end) {
            cx.broadcast(&Frame::Log(self.log as u8, LogFrame::Leaderless(end)));
        }
        self.candidates.rank(
            cx,
            &self.node,
            &self.succession,
            joiners,
            self.contact.map(|(leader, _)| leader),
        )
    }

    pub fn poll(&mut self, cx: &mut Context) {
        match self.footing.take_if(|footing| self.stock.holds(footing.tip())) {
            Some(Footing::Snapshot(frame, _)) => self.node.step(*frame),
            Some(Footing::Copy(reopened)) => self.judge_copy(cx, reopened),
            None => {}
        }
        self.node.vote_for_heir_if_due(cx);
        // A leader may die before this box has heard of a commit that others have. Right tries wait for every commit
        // that their lane has heard of, and would wait for the election.
        let elsewhere = cx.seen_elsewhere[self.log];
        if elsewhere.term > first_term(self.node.era) {
            self.node.learn_commit(elsewhere);
        }
        self.advance(cx);
        let term = self.node.leader().map_or(0, |_| self.node.raw.raft.term);
        if self.desk.close_if_due(cx) | (std::mem::replace(&mut self.desk_term, term) != term) {
            self.send_batches(cx);
        }
        if let Some(leader) = &mut self.leader {
            leader.cut_entries(cx, &mut self.node);
        }
        self.advance(cx);
        let (goal, applied) = (self.footing.as_ref().map(Footing::tip), self.node.window().applied);
        self.stock.poll(cx, &mut self.ledger, goal, applied);
        // The next poll applies it, at once, but after this one's effects have been carried out.
        if let Some(at) = self.node.postponed_commit.take() {
            self.node.learn_commit(at);
        }
    }

    fn send_batches(&mut self, cx: &mut Context) {
        let Some(to) = self.node.leader() else { return };
        for batch in self.desk.unsent(cx, self.node.raw.raft.term) {
            match &mut self.leader {
                Some(leader) => leader.receive(cx, to, batch),
                None => cx.send(to, &Frame::Log(self.log as u8, LogFrame::Propose(batch))),
            }
        }
    }

    fn advance(&mut self, cx: &mut Context) {
        self.node.advance(cx, self.ledger.tip());
        let term = self.node.leads().then_some(self.node.raw.raft.term);
        if self.leader.as_ref().map(|leader| leader.term) != term {
            self.leader = term.map(|term| Leader::new(cx, self.log, term));
            if self.leads() {
                self.node.presume_followers_are_level();
            }
        }
        let mut waiting = self.apply(cx);
        if self.leads() && !waiting.is_empty() {
            waiting.sort_unstable();
            waiting.dedup();
            let (index, term) = self.node.raw.raft.raft_log.commit_info();
            let frame = Frame::Log(self.log as u8, LogFrame::Committed(Position { term, index }));
            waiting.into_iter().for_each(|seat| cx.send(seat, &frame));
        }
    }

    pub fn wake_at(&self, cx: &Context) -> Option<Duration> {
        let ready = self.node.raw.has_ready().then_some(cx.now);
        ready
            .into_iter()
            .chain(self.desk.wake_at())
            .chain(self.leader.as_ref().and_then(|leader| leader.wake_at(cx)))
            .min()
    }

    pub fn give_up(&mut self, cx: &mut Context, serving: bool) {
        self.desk.tick(cx, serving);
        self.stock.give_up(cx, serving);
    }

    /// When its edits should be synced. A leader's own can wait for a round of the relay to bring company, since its
    /// distant followers take far longer to answer.
    pub fn sync_at(&self, cx: &Context) -> Option<Duration> {
        let since = self.node.unsynced_since().filter(|_| !self.node.edits.is_empty())?;
        Some(if self.leads() { since + 3 * cx.pace.batch } else { since })
    }

    /// This log's edits for the journal, and the number to pass to `synced` afterwards.
    pub fn take_edits(&mut self, edits: &mut Vec<Edit>) -> u64 {
        edits.append(&mut self.node.edits);
        self.node.edits_made
    }

    pub fn synced(&mut self, cx: &mut Context, edits: u64) {
        self.node.synced(cx, edits, self.ledger.tip());
    }

    pub fn whole_copy(&self) -> Option<Edit> {
        self.node.whole_copy()
    }

    pub fn leads(&self) -> bool {
        self.leader.is_some()
    }

    pub fn is_led_by_another(&self, cx: &Context) -> bool {
        self.node.leader().is_some_and(|leader| leader != cx.me.seat())
    }

    /// A new chip is seated only once it would also count in a reopening.
    pub fn is_seated(&self) -> bool {
        let me = Incarnation::of_raft_id(self.node.raw.raft.id);
        self.node.is_seated() && self.node.has_this_era() && self.ledger.in_force().counts(me.tenure())
    }

    /// It has caught up, records included, and may be given its seat.
    pub fn is_fit(&self) -> bool {
        self.node.is_current() && self.stock.is_whole()
    }

    pub fn last_contact(&self) -> Option<Duration> {
        self.contact.map(|(_, at)| at)
    }

    pub fn status(&self, in_touch: bool, copy: Position) -> LogStatus {
        let (raft, totals) = (&self.node.raw.raft, self.ledger.totals);
        // If damage took the only blocks that this copy stands on, the next order must name another copy.
        let baseless = matches!(&self.footing, Some(footing @ Footing::Copy(_))
            if footing.tip().head.offset > self.ledger.head().offset);
        LogStatus {
            seated: self.is_seated(),
            swapping: !self.node.window().seats.voters_outgoing.is_empty(),
            leader: self.node.leader().filter(|_| in_touch),
            term: raft.term,
            committed: raft.raft_log.committed,
            applied: self.node.window().applied.index,
            copy: if baseless { Position::GENESIS } else { copy },
            missing_records: self.stock.missing() as u64,
            missing_ledger_bytes: self.stock.missing_bytes(&self.ledger),
            ledger_bytes: self.ledger.head().offset,
            rebuild_seconds_left: self.stock.seconds_left(&self.ledger),
            enrollments: totals.enrollments,
            wrong_guesses: totals.wrong_guesses,
            lockouts: totals.lockouts,
            objection: self.objection.clone(),
            allowance_granted: self.ledger.allowance(),
            allowance_spent: self.ledger.allowance_spent(),
            refunds: totals.refunded,
            deletions_granted: self.ledger.deletions_granted(),
            deletions: totals.deletions,
            amendments: self.ledger.in_force().serial(),
            ledger_digest: (self.ledger.through(), self.ledger.digest()),
        }
    }
}
