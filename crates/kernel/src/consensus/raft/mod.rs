//! Raft, for one log. Nothing outside this folder uses the `raft` crate, and only this folder makes a `Committed`.
//!
//! | for safety | |
//! |---|---|
//! | `commit` | what counts as committed |
//! | `node` | nothing is acknowledged before it is synced; how a log begins from a copy |
//! | `opening` | when a ballot for a new era has a majority |
//! | `seats` | a new incarnation takes its box's seat by joint consensus |
//! | `elections` | who may stand in a new era |
//! | `leader` | `keep_time` bounds a rollback on TPMs |
//! | `message`, `memory_log` | what Raft is given to read |
//!
//! | only for speed | |
//! |---|---|
//! | `touch` | whether a leader or a follower is there |
//! | `inbox` | when a leader cuts an entry |
//! | `pacing`, `handover` | a leader's other duties |

pub(crate) mod commit;
mod elections;
mod handover;
mod inbox;
mod leader;
mod memory_log;
mod message;
mod node;
pub(crate) mod opening;
mod pacing;
mod seats;
#[cfg(test)]
mod tests;
mod touch;

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;

pub(crate) use self::commit::{CommittedEntry, committed_before};
use self::leader::Leader;
use self::memory_log::MemoryLog;
use self::node::Node;
use self::opening::Opening;
pub(crate) use self::seats::Joiners;
pub(crate) use self::touch::Touch;
use crate::base::Seat;
use crate::base::hardware::{Position, first_term};
use crate::base::tuning::{MISSED_TICKS, RELUCTANCE_TICKS};
use crate::consensus::context::Context;
use crate::consensus::frames::{Checkpoint, Entry, Frame, Kind, LogFrame, RaftFrame};
use crate::consensus::journal::salvage::Salvage;
use crate::consensus::journal::{Edit, LogCopy};
use crate::governance::amendment::{InForce, Tenure};
use crate::governance::operator::Notice;
use crate::governance::order::Incarnation;
use crate::governance::order::OrderId;
use crate::ledger::history::Tip;

/// How soon a log could commit something for this box, soonest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Reach {
    LedInThisSite,
    /// In this site too, but only until its home site is fit again. The handover will hold it up.
    LedHereForNow,
    LedElsewhere,
    Lost,
}

/// Where this box stands in a log.
pub(crate) struct View {
    pub era: u32,
    pub term: u64,
    pub leader: Option<Seat>,
    pub last_index: u64,
    pub committed: u64,
    /// The last entry that is both committed and on this box's own disk.
    pub applied: Position,
    /// Seats are being swapped.
    pub swapping: bool,
    /// It has applied something that this era committed, and something that the present leader did.
    pub has_this_era: bool,
    pub is_current: bool,
}

pub(crate) struct Consensus {
    log: usize,
    node: Node,
    leader: Option<Leader>,
    /// The last leader that was known to have a majority, and when.
    contact: Option<(Seat, Duration)>,
    /// When any leader was last heard, with a majority or without.
    led_at: Option<Duration>,
    /// When the link to a leader last closed.
    unlinked_at: Option<Duration>,
    was_seated: bool,
    pub salvage: Salvage,
}

/// Events.
impl Consensus {
    pub fn new(cx: &Context, log: usize, era: u32) -> Self {
        Self {
            log,
            node: Node::new(cx, log, era, MemoryLog::default()),
            leader: None,
            contact: None,
            led_at: None,
            unlinked_at: None,
            was_seated: false,
            salvage: Salvage::default(),
        }
    }

    /// Leaves the old era's Raft state behind.
    pub fn enter(&mut self, cx: &Context, era: u32) {
        (self.node.memory().after(0)).for_each(|it| self.salvage.keep(&it.into()));
        let abstains = self.node.abstains;
        self.node = Node::new(cx, self.log, era, MemoryLog::default());
        self.node.abstains = abstains;
        (self.leader, self.contact) = (None, None);
    }

    /// Begins an era from a copy, which is the one that the ballot `named` or an older one.
    pub fn open(&mut self, cx: &mut Context, copy: LogCopy, opening: &Opening, named: bool) {
        self.node.open(cx, copy, opening, named);
    }

    /// Raft may panic on a frame that fails this.
    pub fn could_get(&self, frame: &RaftFrame) -> bool {
        frame.is_possible(
            self.node.raw.raft.term,
            self.node.raw.raft.raft_log.last_index(),
        )
    }

    /// Takes any message but a snapshot. `sender` may be a relay.
    pub fn receive(&mut self, cx: &Context, sender: Seat, frame: RaftFrame) {
        let Some(frame) = self.node.unless_handing_over(cx, frame) else {
            return;
        };
        if self.node.is_choked()
            || self.node.repeats_a_gap(cx, &frame)
            || self.awaits_a_fitter_candidate(cx, &frame)
        {
            return;
        }
        let RaftFrame {
            from,
            backed,
            saved,
            ..
        } = frame;
        let follows = matches!(
            frame.kind,
            Kind::AppendResponse { .. } | Kind::HeartbeatResponse
        );
        let leads = matches!(frame.kind, Kind::Append(_) | Kind::Heartbeat);
        // A leader that hears nothing sends only heartbeats. They must end the use of a relay, which may have halted.
        if leads {
            self.led_at = Some(cx.now);
            self.node.fed_by = (sender != from.seat()).then_some(sender);
        }
        self.node.yield_to_a_rival(cx, &frame);
        self.node.step(frame);
        // A relay may still have held a dead leader's last appends.
        if leads && self.seems_dead(cx, from.seat()) {
            self.node.miss_the_leader_after(0);
        }
        if let Some(leader) = self.leader.as_mut().filter(|_| follows) {
            leader.heard.note(cx, from.raft_id());
            leader.saved.insert(from.raft_id(), saved);
        }
        if self.node.raw.raft.leader_id == from.raft_id() && leads {
            self.node.widely_saved = self.node.widely_saved.max(saved);
        }
        if self.node.raw.raft.leader_id == from.raft_id() && backed {
            self.contact = Some((from.seat(), cx.now));
        }
    }

    /// A box on bad links misses its leader before the others do, so no turn can keep it from standing first.
    fn awaits_a_fitter_candidate(&self, cx: &Context, frame: &RaftFrame) -> bool {
        matches!(frame.kind, Kind::RequestVote { pre: true, .. })
            && (self.led_at).is_some_and(|at| cx.within(RELUCTANCE_TICKS, at))
            && !cx.host.is_fit_to_lead(cx, frame.from.seat())
    }

    /// Takes a snapshot, whose ledger must be on the disk by now.
    pub fn restore(&mut self, snapshot: RaftFrame) {
        self.node.fed_by = None;
        self.node.step(snapshot);
    }

    /// A snapshot stands `at` a committed entry. What this log holds of the entries up to there is applied first, since
    /// no peer may have their blocks.
    pub fn commit_what_precedes(&mut self, at: Position, order: OrderId) {
        // An era's first commit takes in the whole of the copy that it opened from.
        let is_committed = |(by, _): &(_, _)| *by == order && at.era() == self.node.era;
        let named_end = self.node.named_end.filter(is_committed).map(|(_, end)| end);
        for Position { term, index } in named_end.into_iter().chain([at]) {
            // One leader wrote all the entries of a term, so an earlier one of a committed entry's term is committed.
            let index = index.min(self.node.memory().last().index);
            self.node.learn_commit(Position { term, index });
        }
    }

    /// News from an earlier era is ignored. A rollback may have undone it, and left the entry in this box's copy.
    pub fn hear_of_commit(&mut self, at: Position) {
        if at.term > first_term(self.node.era) {
            self.node.learn_commit(at);
        }
    }

    /// Some box's ledger has come to this entry, so it is committed.
    ///
    /// Once this log has an entry of this era, all before it are the named copy's, which no leader of the era lacks.
    pub fn follow_a_ledger(&mut self, at: Position) {
        let last = self.node.memory().last();
        if last.term > first_term(self.node.era) && at.index <= last.index {
            (self.node.raw.raft.raft_log).maybe_commit(at.index, at.term);
        }
    }

    pub fn abstain(&mut self, abstains: bool) {
        self.node.abstain(abstains);
    }

    /// Takes a batch for the next entry. A box that does not lead drops it.
    pub fn propose(&mut self, cx: &Context, from: Seat, batch: Bytes) {
        if let Some(leader) = &mut self.leader {
            leader.inbox.receive(cx, from, batch);
        }
    }

    pub fn unlinked(&mut self, cx: &Context, seat: Seat) {
        if self.node.leader_or_heir() == Some(seat) {
            self.unlinked_at = Some(cx.now);
        }
        if self.node.leader() == Some(seat) {
            self.node.miss_the_leader_after(0);
        }
    }
}

/// Work. Whoever calls [`Self::advance`] must apply all that is then committed before any further event, since a
/// snapshot promises a ledger that reaches it.
impl Consensus {
    pub fn tick(&mut self, cx: &mut Context, joiners: &Joiners) {
        self.node.miss_the_leader_after(MISSED_TICKS);
        let lost = self.contact.map(|(leader, _)| leader);
        let wait = || self.node.wait_to_stand(cx, joiners, lost);
        self.node.tick(self.node.is_overdue().then(wait));
    }

    /// The rest of a tick, once its first part has been carried out.
    pub fn tick_as_leader(
        &mut self,
        cx: &mut Context,
        joiners: &Joiners,
        in_force: Option<&InForce>,
        last_step: u32,
    ) {
        let Some(leader) = &mut self.leader else {
            return;
        };
        let contact = leader.heard.majority(cx, &self.node);
        (self.contact, self.led_at) = (Some((cx.me.seat(), contact)), Some(cx.now));
        // A leader that has lost its majority goes on for a second or more. Its followers must not count on it, or
        // they would take commands all that while which they ought to refuse.
        self.node.backed = Touch::since(cx, contact) == Touch::Close;
        leader.tick(cx, &mut self.node, joiners, in_force, last_step);
    }

    /// Notes the last commit, forgets old entries, and tells the operator of a seat.
    pub fn end_tick(&mut self, cx: &mut Context) {
        self.node.note_last_commit();
        self.node.trim(cx.tuning.memory_log_bytes);
        if self.node.is_seated() && !self.was_seated {
            cx.notice(Notice::Seated(self.log));
        }
        self.was_seated = self.node.is_seated();
    }

    pub fn begin_poll(&mut self, cx: &Context) {
        self.node.vote_for_heir_if_due(cx);
        // A leader may die before this box has heard of a commit that others have. Right tries wait for every commit
        // that their lane has heard of, and would wait for the election.
        self.hear_of_commit(cx.seen_elsewhere[self.log]);
    }

    pub fn cut_entries(&mut self, cx: &Context, is_open: bool) {
        if let Some(leader) = &mut self.leader {
            // The time of a closed vault is no service, and must not wear its TPMs.
            if is_open || leader.inbox.wake_at(cx).is_some() {
                leader.keep_time(cx, &mut self.node);
            }
            leader.inbox.cut_entries(cx, &mut self.node);
        }
    }

    /// Carries out all that Raft has decided. `tip` completes a snapshot.
    pub fn advance(&mut self, cx: &mut Context, tip: &Tip) {
        self.node.advance(cx, tip);
        let term = self.node.leads().then_some(self.node.raw.raft.term);
        if self.leader.as_ref().map(|leader| leader.term) != term {
            self.leader = term.map(|term| Leader::new(cx, self.log, term));
            if self.leads() {
                self.node.presume_followers_are_level();
            }
        }
    }

    /// A leader tells these boxes of its commit, sooner than the next entry would.
    pub fn announce_commit(&self, cx: &mut Context, waiting: BTreeSet<Seat>) {
        if !waiting.is_empty() {
            let (index, term) = self.node.raw.raft.raft_log.commit_info();
            let frame = Frame::Log(
                self.log as u8,
                LogFrame::Committed(Position { term, index }),
            );
            waiting.into_iter().for_each(|seat| cx.send(seat, &frame));
        }
    }

    /// The next poll applies a postponed commit, at once, but after this one's effects have been carried out.
    pub fn end_poll(&mut self) {
        if let Some(at) = self.node.postponed_commit.take() {
            self.node.learn_commit(at);
        }
    }

    pub fn has_work(&self) -> bool {
        self.node.raw.has_ready()
    }

    /// When it is to cut an entry, if it leads and has a batch.
    pub fn cuts_at(&self, cx: &Context) -> Option<Duration> {
        self.leader.as_ref()?.inbox.wake_at(cx)
    }

    pub fn is_at_its_beat(&self, cx: &Context) -> bool {
        (self.leader.as_ref()).is_some_and(|it| it.inbox.cuts_at(cx) <= cx.now)
    }
}

/// The disk.
impl Consensus {
    /// When its edits should be synced. A leader's own can wait for a round of the relay to bring company, since its
    /// distant followers take far longer to answer.
    pub fn sync_at(&self, cx: &Context) -> Option<Duration> {
        (!self.node.edits.is_empty()).then(|| match self.node.unsynced_since() {
            Some(since) if self.leads() => since + 3 * cx.tuning.batch,
            Some(since) => since,
            None => cx.now,
        })
    }

    /// This log's edits for the journal, and the number to pass to `synced` afterwards.
    pub fn take_edits(&mut self, edits: &mut Vec<Edit>) -> u64 {
        edits.append(&mut self.node.edits);
        self.node.edits_made
    }

    pub fn synced(&mut self, cx: &mut Context, edits: u64, tip: &Tip) {
        self.node.synced(cx, edits, tip);
    }

    /// The ledger is durable up to here, so the journal and the memory need no earlier entries.
    pub fn checkpoint(&mut self, durable: Checkpoint) {
        let applied = self.node.memory().applied.index;
        if let Some(saved) = &mut self.node.saved
            && (saved.at.index..=applied).contains(&durable.at.index)
        {
            *saved = durable;
        }
    }

    /// Committed or not.
    fn entries_after(&self, index: u64) -> impl Iterator<Item = Entry> {
        self.node.memory().after(index).map(Entry::from)
    }

    /// The whole log, to begin a segment with.
    pub fn whole_copy(&self) -> Option<Edit> {
        let base = self.node.saved.clone()?;
        let entries = self.entries_after(base.at.index).collect();
        Some(Edit {
            log: self.log as u8,
            committed: self.node.memory().applied,
            base: Some(base),
            skipped: None,
            entries,
        })
    }
}

/// Questions.
impl Consensus {
    pub fn view(&self) -> View {
        let (raft, memory) = (&self.node.raw.raft, self.node.memory());
        View {
            era: self.node.era,
            term: raft.term,
            leader: self.node.leader(),
            last_index: raft.raft_log.last_index(),
            committed: raft.raft_log.committed,
            applied: memory.applied,
            swapping: !memory.seats.voters_outgoing.is_empty(),
            has_this_era: self.node.has_this_era(),
            is_current: self.node.is_current(),
        }
    }

    pub fn abstains(&self) -> bool {
        self.node.abstains
    }

    pub fn leads(&self) -> bool {
        self.leader.is_some()
    }

    pub fn is_seated(&self) -> bool {
        self.node.is_seated() && self.node.has_this_era()
    }

    /// Whether that chip holds its seat, with no swap under way.
    pub fn has_voter(&self, tenure: Tenure) -> bool {
        let seats = &self.node.memory().seats;
        let voter = seats::holder(&seats.voters, tenure.seat);
        seats.voters_outgoing.is_empty() && voter.is_some_and(|voter| voter.tenure() == tenure)
    }

    /// Whether exactly these seats vote, with no change under way.
    pub fn has_seats(&self, wanted: &BTreeSet<Seat>) -> bool {
        let (raft, seats) = (&self.node.raw.raft, &self.node.memory().seats);
        let is_settled = !raft.has_pending_conf() && seats.voters_outgoing.is_empty();
        is_settled && seats::seats_of(&seats.voters) == *wanted
    }

    /// The chips that hold a vote.
    pub fn voters(&self) -> impl Iterator<Item = Tenure> {
        let voters = self.node.memory().seats.voters.iter();
        let voters = voters.map(|id| Incarnation::of_raft_id(*id));
        let held = voters.filter(|one| *one != Incarnation::vacancy(one.seat()));
        held.map(Incarnation::tenure)
    }

    /// With a leader that has a majority.
    pub fn touch(&self, cx: &Context, now: Duration) -> Touch {
        self.contact.map_or(Touch::Gone, |(_, at)| {
            Touch::after(cx, now.saturating_sub(at))
        })
    }

    /// A leader whose link has just closed has probably died. One that is still heard later on comes by a detour.
    fn seems_dead(&self, cx: &Context, leader: Seat) -> bool {
        (self.unlinked_at).is_some_and(|at| Touch::since(cx, at) <= Touch::Late)
            && !(leader == cx.me.seat() || cx.linked.contains(&leader))
    }

    pub fn reach(&self, cx: &Context) -> Reach {
        let leader = self
            .node
            .leader_or_heir()
            .filter(|it| !self.seems_dead(cx, *it))
            .filter(|_| self.touch(cx, cx.now) == Touch::Close);
        match leader {
            None => Reach::Lost,
            Some(leader) if !cx.is_in_this_site(leader) => Reach::LedElsewhere,
            Some(leader)
                if cx.charter.site_of(leader) == Some(cx.charter.preferred_site(self.log)) =>
            {
                Reach::LedInThisSite
            }
            Some(_) => Reach::LedHereForNow,
        }
    }
}
