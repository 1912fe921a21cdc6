//! What only a leader does: cut entries, seat newcomers, and hand the log back to its home.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use raft::{Progress, ProgressState, SnapshotStatus};

use super::LOST_TICKS;
use super::node::{Node, is_presumed};
use super::pacing::Pacing;
use super::routes::Streaming;
use super::seats::{Joiners, SeatChange, holder, home, succession};
use crate::amendment::{Article, InForce};
use crate::command::{Batch, Command};
use crate::context::Context;
use crate::frame::Join;
use crate::order::Incarnation;
use crate::{LOGS, Notice, Seat, encode};

const MAX_INBOX: usize = 8 << 20;
const ENTRY_BYTES: usize = 256 << 10;
/// An incarnation that has said nothing for this long may lose its place to a newer one.
const SILENT_TICKS: u32 = 20;
const SNAPSHOT_TICKS: u32 = 75;
/// A box must have settled for this long before it is handed a log, and so must a leader before it hands one on.
const SETTLE_TICKS: u32 = 100;
const ARTICLE_TICKS: u32 = 10;
const SLOW_DISK_TICKS: u32 = 50;
/// How much longer than Raft's own 20 to 40 ticks a leader waits for the last few of its majority. With 23 boxes
/// left any one of them can silence it, and every hiccup would cost five elections.
const HICCUP_TICKS: u32 = 40;

/// It lasts for one term.
pub(super) struct Leader {
    log: usize,
    pub term: u64,
    elected: Duration,
    last_handover: Duration,
    inbox: VecDeque<Bytes>,
    inbox_bytes: usize,
    next_entry: Duration,
    /// The boxes of this site that had a batch in the last entry, and those that have one in the inbox.
    regulars: BTreeSet<Seat>,
    arrived: BTreeSet<Seat>,
    next_articles: Duration,
    heard: BTreeMap<u64, Duration>,
    snapshots_sent: BTreeMap<u64, Duration>,
    pacing: Pacing,
    /// The box that each log would most like as its leader.
    favourites: [Seat; LOGS],
}

impl Leader {
    pub fn new(cx: &mut Context, log: usize, term: u64) -> Self {
        cx.notice(Notice::Leading { log, term });
        let (inbox, heard, snapshots_sent, now) = (VecDeque::new(), BTreeMap::new(), BTreeMap::new(), cx.now);
        Self {
            log,
            term,
            elected: now,
            last_handover: now,
            inbox,
            inbox_bytes: 0,
            next_entry: now,
            regulars: BTreeSet::new(),
            arrived: BTreeSet::new(),
            next_articles: now,
            heard,
            snapshots_sent,
            pacing: Pacing::default(),
            favourites: std::array::from_fn(|log| succession(&cx.charter, log)[0]),
        }
    }

    /// A batch that does not fit is dropped, and its box sends it again.
    pub fn receive(&mut self, cx: &Context, from: Seat, batch: Bytes) {
        if cx.is_in_this_site(from) {
            self.arrived.insert(from);
        }
        if self.inbox_bytes + batch.len() <= MAX_INBOX && batch.len() <= ENTRY_BYTES {
            self.inbox_bytes += batch.len();
            self.inbox.push_back(batch);
        }
    }

    /// Articles go into this term's log or nowhere: a desk might resend them to a leader with an older log.
    pub fn enact(&mut self, cx: &Context, articles: impl Iterator<Item = Article>) {
        let commands: Vec<_> = articles.map(|article| Command::Enact(article.into())).collect();
        if !commands.is_empty() && cx.now >= self.next_articles {
            self.next_articles = cx.now + cx.ticks(ARTICLE_TICKS);
            // No desk waits for a batch with the number 0.
            self.receive(
                cx,
                cx.me.seat(),
                encode(&Batch { origin: cx.me, number: 0, seen: cx.seen, commands, sightings: Vec::new() })
                    .into(),
            );
        }
    }

    pub fn wake_at(&self, cx: &Context) -> Option<Duration> {
        (!self.inbox.is_empty()).then(|| self.cuts_at(cx))
    }

    /// A neighbour's batch that just missed an entry would wait a whole beat, so a regular is given a little longer.
    fn cuts_at(&self, cx: &Context) -> Duration {
        self.next_entry
            + if self.regulars.is_subset(&self.arrived) { Duration::ZERO } else { cx.pace.batch / 4 }
    }

    pub fn cut_entries(&mut self, cx: &Context, node: &mut Node) {
        if self.cuts_at(cx) > cx.now {
            return;
        }
        self.next_entry = cx.next_beat(Duration::ZERO);
        self.regulars = std::mem::take(&mut self.arrived);
        while !self.inbox.is_empty() && node.raw.raft.lead_transferee.is_none() && !node.is_choked() {
            let mut entry = Vec::with_capacity(self.inbox_bytes.min(ENTRY_BYTES));
            while let Some(batch) = self.inbox.pop_front_if(|batch| entry.len() + batch.len() <= ENTRY_BYTES)
            {
                entry.extend_from_slice(&batch);
            }
            self.inbox_bytes -= entry.len();
            // Raft drops it when too much is uncommitted. The boxes then send their batches again.
            let _ = node.raw.propose(Vec::new(), entry);
        }
    }

    pub fn heard(&mut self, cx: &Context, from: Incarnation) {
        self.heard.insert(from.raft_id(), cx.now);
    }

    fn last_heard(&self, id: u64) -> Duration {
        self.heard.get(&id).copied().unwrap_or(self.elected)
    }

    /// When a majority was last known to follow.
    pub fn contact(&self, cx: &Context, node: &Node) -> Duration {
        let times = self.voters_heard(cx, node);
        times[(times.len() - 1) / 2]
    }

    /// When each was last heard, earliest first.
    fn voters_heard(&self, cx: &Context, node: &Node) -> Vec<Duration> {
        let heard = |&id: &u64| if id == cx.me.raft_id() { cx.now } else { self.last_heard(id) };
        let mut times: Vec<_> = node.window().seats.voters.iter().map(heard).collect();
        times.sort_unstable();
        times
    }

    pub fn tick(
        &mut self,
        cx: &mut Context,
        node: &mut Node,
        joiners: &Joiners,
        succession: &[Seat],
        in_force: &InForce,
    ) {
        self.heard.retain(|id, _| node.raw.raft.prs().get(*id).is_some());
        self.retry_snapshots(cx, node);
        if !cx.within(LOST_TICKS, self.elected) {
            node.doubt_the_silent();
        }
        self.bear_with_silence(cx, node);
        self.pacing.tick(
            cx,
            node.raw.raft.raft_log.committed,
            node.raw.raft.mut_prs().iter_mut().filter(|(_, at)| !is_presumed(at)),
        );
        if cx.pace.relays {
            self.choose_routes(cx, node, joiners);
        }
        if node.raw.raft.lead_transferee.is_some() || self.hand_over(cx, node, joiners, succession) {
            return;
        }
        if node.raw.raft.has_pending_conf() || !node.is_current() {
            return;
        }
        let mut change = SeatChange::default();
        if node.window().seats.voters_outgoing.is_empty() {
            let joins = cx.charter.all_seats().filter_map(|seat| joiners.recent(cx, seat, 50));
            // A seat goes only to the chip that this log's own amendments give it to.
            let rightful =
                |join: &&Join| join.incarnation.tenure() == in_force.tenure(join.incarnation.seat());
            for join in joins.filter(rightful).filter(|join| join.era <= node.era) {
                self.plan(cx, node, join, &mut change);
            }
            if change == SeatChange::default() {
                return;
            }
            cx.notice(Notice::Seating {
                log: self.log,
                learners: change.learners.len(),
                seats: change.seated.len(),
            });
        }
        // If Raft drops it, the next tick plans afresh.
        let _ = node.raw.propose_conf_change(encode(&change), change.to_raft());
    }

    fn choose_routes(&self, cx: &Context, node: &mut Node, joiners: &Joiners) {
        let raft = &mut node.raw.raft;
        let heard = self.heard.iter().filter(|(_, at)| cx.within(LOST_TICKS, **at));
        let streams = |(id, _): (&u64, _)| {
            let (one, progress) = (Incarnation::of_raft_id(*id), raft.prs().get(*id)?);
            let streams = progress.state == ProgressState::Replicate
                && !is_presumed(progress)
                && cx.linked.contains(&one.seat());
            streams.then_some((one, progress.matched))
        };
        let mut streaming: Streaming = heard.filter_map(streams).collect();
        // The leader may be its own site's relay, and is always in step with the best of its neighbours.
        let neighbours = streaming.iter().filter(|(one, _)| cx.is_in_this_site(one.seat()));
        streaming.extend(neighbours.map(|(_, matched)| *matched).max().map(|best| (cx.me, best)));
        // A box that is about to stop announces itself, and one that leads has work enough.
        let unsettled = |seat| {
            if seat == cx.me.seat() { cx.leaving } else { joiners.recent(cx, seat, SETTLE_TICKS).is_some() }
        };
        let rank = |seat| (unsettled(seat), self.favourites.contains(&seat), seat);
        for one in node.routes.choose(cx, &streaming, raft.raft_log.committed, rank) {
            // Sending again what it has not acknowledged spares it a gap, and the round trip of reporting one.
            let progress = raft.mut_prs().get_mut(one.raft_id()).filter(|_| one != cx.me);
            progress
                .filter(|at| at.state == ProgressState::Replicate)
                .into_iter()
                .for_each(Progress::become_replicate);
        }
    }

    /// A leader that hears only a few is cut off. It must go soon, since those few will vote for nobody else.
    fn bear_with_silence(&self, cx: &Context, node: &mut Node) {
        let times = self.voters_heard(cx, node);
        let nearly_a_majority = (times.len() / 2 - times.len() / 20).max(2);
        if !cx.within(LOST_TICKS, times[times.len().saturating_sub(nearly_a_majority)]) {
            return;
        }
        for (id, follower) in node.raw.raft.mut_prs().iter_mut() {
            follower.recent_active |= self.heard.get(id).is_some_and(|at| cx.within(HICCUP_TICKS, *at));
        }
    }

    fn plan(&self, cx: &Context, node: &Node, join: &Join, change: &mut SeatChange) {
        let (newcomer, seat, seats) = (join.incarnation, join.incarnation.seat(), &node.window().seats);
        let Some(voter) = holder(&seats.voters, seat).filter(|voter| *voter != newcomer) else { return };
        let silent = |one: Incarnation| !cx.within(SILENT_TICKS, self.last_heard(one.raft_id()));
        match holder(&seats.learners, seat) {
            Some(learner) if learner == newcomer => {
                if join.fit[self.log] && self.keeps_up(cx, node, newcomer) && silent(voter) {
                    change.seated.push(newcomer);
                    change.removed.push(voter);
                }
            }
            Some(rival) if !silent(rival) => {}
            rival => {
                change.learners.push(newcomer);
                change.removed.extend(rival);
            }
        }
    }

    fn keeps_up(&self, cx: &Context, node: &Node, one: Incarnation) -> bool {
        let (raft, id) = (&node.raw.raft, one.raft_id());
        let close = raft.prs().get(id).is_some_and(|progress| {
            // After a snapshot Raft probes until the next entry, which in an idle log never comes.
            let slack = if progress.state == ProgressState::Replicate { 64 } else { 0 };
            progress.matched + slack >= raft.raft_log.committed
        });
        close && self.heard.get(&id).is_some_and(|at| cx.within(LOST_TICKS, *at))
    }

    /// Raft sends a follower nothing more until it hears what became of its snapshot.
    fn retry_snapshots(&mut self, cx: &Context, node: &mut Node) {
        let waiting =
            node.raw.raft.prs().iter().filter(|(_, progress)| progress.state == ProgressState::Snapshot);
        let sent = |id: &u64| self.snapshots_sent.get(id).copied().unwrap_or(cx.now);
        self.snapshots_sent = waiting.map(|(id, _)| (*id, sent(id))).collect();
        for (id, _) in self.snapshots_sent.extract_if(.., |_, sent| !cx.within(SNAPSHOT_TICKS, *sent)) {
            node.raw.report_snapshot(id, SnapshotStatus::Failure);
        }
    }

    /// Passes the log to its home site, or to anyone if this box is leaving or its disk holds the log up.
    fn hand_over(
        &mut self,
        cx: &mut Context,
        node: &mut Node,
        joiners: &Joiners,
        succession: &[Seat],
    ) -> bool {
        let at_home = |seat| cx.charter.site_of(seat) == Some(home(&cx.charter, self.log));
        let stuck =
            node.is_choked() || node.unsynced_since().is_some_and(|at| !cx.within(SLOW_DISK_TICKS, at));
        let content = cx.within(SETTLE_TICKS, self.last_handover) || (at_home(cx.me.seat()) && !stuck);
        if content && !cx.leaving {
            return false;
        }
        let settled = |seat: &Seat| {
            (stuck || cx.leaving || at_home(*seat)) && joiners.recent(cx, *seat, SETTLE_TICKS).is_none()
        };
        let voters = succession
            .iter()
            .copied()
            .filter(settled)
            .filter_map(|seat| holder(&node.window().seats.voters, seat));
        let mut heirs = voters.filter(|voter| self.keeps_up(cx, node, *voter));
        // When boxes restart in turn, the one that has just done so, or else the last, keeps the log longest.
        let staying = |seat| (at_home(seat), joiners.last_heard(seat), seat);
        let heir = if cx.leaving { heirs.max_by_key(|heir| staying(heir.seat())) } else { heirs.next() };
        let Some(heir) = heir else { return false };
        self.last_handover = cx.now;
        cx.notice(Notice::HandingOver { log: self.log, to: heir.seat() });
        node.raw.transfer_leader(heir.raft_id());
        true
    }
}
