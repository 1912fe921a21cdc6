//! One incarnation's Raft node, for one log and one era. It starts empty, whatever is on the disk.

use std::collections::VecDeque;
use std::time::Duration;

use raft::eraftpb::{self, ConfState, EntryType, HardState, Message, MessageType, Snapshot};
use raft::{Progress, ProgressState, RawNode, StateRole};

use super::elections::MAX_TIMEOUT_TICKS;
use super::handover::Handover;
use super::memory_log::{MemoryLog, empty_entries, position};
use super::message::frame_of;
use super::seats::SeatChange;
use crate::base::Seat;
use crate::base::hardware::{Position, first_term};
use crate::base::tuning::{
    APPENDS_IN_FLIGHT, BEHIND_ENTRIES, ELECTION_TICKS, HEARTBEAT_TICKS, HUNG_SYNC_TICKS,
    MAX_HELD_READIES, MAX_KEPT_BYTES, MAX_LOG_BYTES, RAFT_UNCOMMITTED_BYTES, SPARE_ENTRIES,
};
use crate::consensus::context::Context;
use crate::consensus::context::host::Effect;
use crate::consensus::frames::{Checkpoint, Entry, Kind, Parcel, Payload, RaftFrame};
use crate::consensus::journal::{Edit, LogCopy};
use crate::consensus::raft::opening::Opening;
use crate::governance::operator::Notice;
use crate::governance::order::{Incarnation, OrderId};
use crate::ledger::history::Tip;

/// What Raft wants to say once the journal has caught up with it.
struct Held {
    edits: u64,
    ready: u64,
    messages: Vec<Message>,
    since: Duration,
}

pub(super) struct Node {
    pub log: usize,
    pub era: u32,
    /// The ballot that opened the log. A node is silent until it has opened or has been told.
    pub order: OrderId,
    pub raw: RawNode<MemoryLog>,
    /// This node began with the copy that the ballot named.
    pub opened: bool,
    /// Where that copy ends, and by which ballot, if this node began with any copy.
    pub named_end: Option<(OrderId, Position)>,
    /// At its last tick as leader, it had lately heard from a majority.
    pub backed: bool,
    /// The relay that brought the last word from a leader, if one did. Acknowledgements go back the same way.
    pub fed_by: Option<Seat>,
    /// The newest checkpoint that the store has made durable. A segment starts from it.
    pub saved: Option<Checkpoint>,
    /// A majority's stores hold the ledger through this index. Later entries may be the only way to their blocks.
    pub widely_saved: u64,
    /// As leader, it keeps the later entries for followers that are catching up.
    pub kept_after: u64,
    /// The snapshot that Raft is restoring.
    restoring: Option<Checkpoint>,
    /// For the journal, and how many there have been in all.
    pub edits: Vec<Edit>,
    pub edits_made: u64,
    edits_synced: u64,
    /// The commit that the last edit told of.
    noted_commit: u64,
    held: VecDeque<Held>,
    /// To the leader of which term a gap was last reported, and when.
    pub gap_reported: Option<(u64, Duration)>,
    pub handover: Handover,
    /// The entry with which this node last began to lead.
    pub first_own_index: u64,
    /// Applying takes a millisecond or more, for which the sync and the acknowledgement of new entries must not wait.
    pub postponed_commit: Option<Position>,
    /// Its box has yet to catch up. It follows the log, and helps to elect a leader, but counts toward no commit.
    pub abstains: bool,
}

impl Node {
    pub fn new(cx: &Context, log: usize, era: u32, memory: MemoryLog) -> Self {
        let config = raft::Config {
            id: cx.me.raft_id(),
            applied: memory.applied.index,
            heartbeat_tick: HEARTBEAT_TICKS,
            election_tick: ELECTION_TICKS,
            max_election_tick: MAX_TIMEOUT_TICKS,
            pre_vote: true,
            check_quorum: true,
            skip_bcast_commit: true,
            max_size_per_msg: cx.tuning.append_bytes as u64,
            max_inflight_msgs: APPENDS_IN_FLIGHT,
            max_uncommitted_size: RAFT_UNCOMMITTED_BYTES as u64,
            ..raft::Config::default()
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let raw = RawNode::new(&config, memory, &logger).expect("the configuration is a constant");
        let (edits, held) = Default::default();
        Self {
            log,
            era,
            order: OrderId([0; _]),
            raw,
            opened: false,
            named_end: None,
            backed: false,
            fed_by: None,
            saved: None,
            widely_saved: 0,
            kept_after: u64::MAX,
            restoring: None,
            edits,
            edits_made: 0,
            edits_synced: 0,
            noted_commit: 0,
            held,
            gap_reported: None,
            handover: Handover::default(),
            first_own_index: 0,
            postponed_commit: None,
            abstains: false,
        }
    }

    /// Takes a copy as this node's log, unless a leader has already begun to fill it.
    pub fn open(&mut self, cx: &mut Context, copy: LogCopy, opening: &Opening, named: bool) {
        let LogCopy { base, mut entries } = copy;
        if self.raw.raft.raft_log.last_index() > 0 {
            return;
        }
        let voters = opening.voters[self.log].iter().flatten();
        let voters = voters.map(|voter| voter.raft_id()).collect();
        let mut memory = MemoryLog::at(
            base.at,
            ConfState {
                voters,
                ..ConfState::default()
            },
        );
        // The tail stays uncommitted until this era commits it. Its seat changes name incarnations that are gone.
        for entry in &mut entries {
            if let Payload::Seats(_) = entry.payload {
                entry.payload = Payload::Batches(Default::default());
            }
            memory.push(entry.clone().into());
        }
        // A vote that was given while the log was empty still stands.
        memory.first_state = HardState {
            term: self.raw.raft.term.max(opening.term()),
            vote: self.raw.raft.vote,
            commit: base.at.index,
            ..HardState::default()
        };
        *self = Self {
            opened: named,
            abstains: self.abstains,
            named_end: Some((opening.id, opening.ballot.copies[self.log])),
            order: opening.id,
            saved: Some(base.clone()),
            ..Self::new(cx, self.log, self.era, memory)
        };
        self.edit(Some(base), None, entries);
        if named {
            cx.notice(Notice::Opened(self.log));
        }
    }

    pub fn memory(&self) -> &MemoryLog {
        self.raw.store()
    }

    pub fn leads(&self) -> bool {
        self.raw.raft.state == StateRole::Leader
    }

    pub fn leader(&self) -> Option<Seat> {
        let id = self.raw.raft.leader_id;
        (id != raft::INVALID_ID).then(|| Incarnation::of_raft_id(id).seat())
    }

    /// A newcomer counts as seated only once it has applied the end of its swap: until then the old seats
    /// still decide, and losing a box that looks spare could cost the majority.
    pub fn is_seated(&self) -> bool {
        let (me, seats) = (self.raw.raft.id, &self.memory().seats);
        seats.voters.contains(&me)
            && (seats.voters_outgoing.is_empty() || seats.voters_outgoing.contains(&me))
    }

    /// It has applied something that the present leader committed.
    pub fn is_current(&self) -> bool {
        self.memory().applied.term == self.raw.raft.term && self.has_this_era()
    }

    pub fn saved_index(&self) -> u64 {
        self.saved.as_ref().map_or(0, |saved| saved.at.index)
    }

    /// Forgets old entries, but for so many bytes of the latest.
    pub fn trim(&mut self, bytes: usize) {
        let saved = self.saved_index();
        let awaited = if self.leads() {
            self.kept_after
        } else {
            u64::MAX
        };
        let needless = saved.min(self.widely_saved).min(awaited);
        let memory = self.raw.mut_store();
        memory.trim(needless, bytes);
        memory.trim(
            needless.min(memory.applied.index.saturating_sub(SPARE_ENTRIES)),
            0,
        );
        // A choked node hears nobody, so it would never learn that the other stores had caught up.
        memory.trim(saved, MAX_KEPT_BYTES);
    }

    pub fn is_choked(&self) -> bool {
        self.memory().bytes > MAX_LOG_BYTES || self.held.len() > MAX_HELD_READIES
    }

    /// Since when the journal has kept this node waiting.
    pub fn unsynced_since(&self) -> Option<Duration> {
        self.held.front().map(|held| held.since)
    }

    /// It has applied something that this era committed.
    pub fn has_this_era(&self) -> bool {
        self.memory().applied.term > first_term(self.era)
    }

    /// Raft panics if it stands while a snapshot that it has taken in is still on its way to the disk.
    pub fn is_restoring(&self) -> bool {
        self.raw.raft.raft_log.applied != self.memory().applied.index
    }

    /// Raft takes this only if its own entry at that index has that term, and so is the same entry.
    pub fn learn_commit(&mut self, at: Position) {
        if self.raw.raft.state == StateRole::Follower
            && at.index <= self.raw.raft.raft_log.last_index()
        {
            self.raw.raft.raft_log.maybe_commit(at.index, at.term);
        }
    }

    /// The term stays, and with it this node's vote.
    pub fn step_down(&mut self) {
        let term = self.raw.raft.term;
        self.raw.raft.become_follower(term, raft::INVALID_ID);
    }

    pub fn step(&mut self, mut frame: RaftFrame) {
        if matches!(frame.kind, Kind::TimeoutNow) && self.is_restoring() {
            return;
        }
        self.order = frame.order;
        self.handover.overhear(&frame);
        self.doubt_if_rejected(&frame);
        self.postponed_commit = self.postponed_commit.max(frame.take_commit());
        frame.skip_through(self.raw.raft.raft_log.committed);
        let offered = match &frame.kind {
            Kind::Snapshot(snapshot) => Some(snapshot.checkpoint.clone()),
            _ => None,
        };
        // Raft reports messages from nodes that it no longer knows, which need nothing done.
        let _ = self.raw.step(frame.into());
        self.forget_refused_pre_votes();
        let taken = self
            .raw
            .snap()
            .map(|snapshot| snapshot.get_metadata().index);
        if let Some(checkpoint) = offered.filter(|checkpoint| Some(checkpoint.at.index) == taken) {
            self.restoring = Some(checkpoint);
        }
    }

    /// Carries out all that Raft has decided. A leader's messages leave at once. A follower's answers to appends, and the
    /// leader's count of its own append, wait until the journal has synced and the chip has its mark.
    pub fn advance(&mut self, cx: &mut Context, tip: &Tip) {
        while self.raw.has_ready() {
            let mut ready = self.raw.ready();
            self.give_the_heir_time(ready.messages());
            self.send(cx, ready.take_messages(), tip);
            let base = self.restoring.take();
            let skipped = (base.as_ref()).and_then(|base| self.restore(cx, base, ready.snapshot()));
            let entries = ready.take_entries();
            if base.is_some() || !entries.is_empty() {
                self.edit(base, skipped, entries.iter().map(Entry::from).collect());
            }
            for entry in entries {
                if self.raw.mut_store().push(entry) {
                    cx.notice(Notice::Truncated(self.log));
                }
            }
            let committed = ready.take_committed_entries();
            let mut messages = ready.take_persisted_messages();
            if self.shows_life(cx) {
                let is_pulse = |it: &mut Message| it.msg_type == MessageType::MsgHeartbeatResponse;
                self.send(cx, messages.extract_if(.., is_pulse).collect(), tip);
            }
            self.held.push_back(Held {
                edits: self.edits_made,
                ready: ready.number(),
                messages,
                since: cx.now,
            });
            self.raw.advance_append_async(ready);
            committed.iter().for_each(|entry| self.apply(cx, entry));
            self.synced(cx, self.edits_synced, tip);
        }
    }

    /// Replaces the log. Returns how many empty entries that skips, which only a node that has this era can tell.
    fn restore(&mut self, cx: &mut Context, base: &Checkpoint, from: &Snapshot) -> Option<u64> {
        let before = self.has_this_era().then_some(self.memory().empty_entries);
        let memory = self.raw.mut_store();
        *memory = MemoryLog::at(base.at, from.get_metadata().get_conf_state().clone());
        memory.empty_entries = empty_entries(from);
        self.saved = Some(base.clone());
        cx.notice(Notice::Snapshot {
            log: self.log,
            index: base.at.index,
        });
        self.memory().empty_entries.checked_sub(before?)
    }

    /// Whether to answer heartbeats ahead of the sync. Such an answer acknowledges no entry, and if slow disks held it
    /// back, no term would last. A box whose disk has hung falls silent, but a term's first entry may wait for a TPM.
    fn shows_life(&self, cx: &Context) -> bool {
        (self.unsynced_since()).is_none_or(|since| cx.within(HUNG_SYNC_TICKS, since))
            || (cx.charter.tpm.is_some() && !self.is_current())
    }

    /// Each edit tells of the commits before it, so the journal of a log that falls quiet would never show its last
    /// entries to be committed. After a restart the box could not witness against an order that discards them.
    pub fn note_last_commit(&mut self) {
        let log = &self.raw.raft.raft_log;
        let is_due = log.committed == log.last_index() && log.committed > self.noted_commit;
        if is_due && self.saved.is_some() {
            // No message waits for it.
            self.push_edit(None, None, Vec::new());
        }
    }

    fn edit(&mut self, base: Option<Checkpoint>, skipped: Option<u64>, entries: Vec<Entry>) {
        self.push_edit(base, skipped, entries);
        self.edits_made += 1;
    }

    fn push_edit(&mut self, base: Option<Checkpoint>, skipped: Option<u64>, entries: Vec<Entry>) {
        let (index, term) = self.raw.raft.raft_log.commit_info();
        self.noted_commit = index;
        self.edits.push(Edit {
            log: self.log as u8,
            base,
            skipped,
            entries,
            committed: Position { term, index },
        });
    }

    /// The journal has synced this many of the node's edits.
    pub fn synced(&mut self, cx: &mut Context, edits: u64, tip: &Tip) {
        assert!(
            edits <= self.edits_made,
            "a sync covers only edits that this node has made"
        );
        self.edits_synced = edits;
        let mut messages = Vec::new();
        while let Some(held) = self.held.pop_front_if(|held| held.edits <= edits) {
            self.note_persisted(held.ready);
            messages.extend(held.messages);
        }
        if self.abstains {
            // The leader goes on sending to a follower that acknowledges only what is committed already.
            let committed = self.raw.raft.raft_log.committed;
            let acks = messages.iter_mut().filter(|it| is_ack(it));
            acks.for_each(|it| it.index = it.index.min(committed));
        }
        messages.dedup_by(|later, earlier| {
            let repeats = is_ack(earlier)
                && is_ack(later)
                && (earlier.to, earlier.term) == (later.to, later.term);
            if repeats && later.index > earlier.index {
                std::mem::swap(earlier, later);
            }
            repeats
        });
        self.send(cx, messages, tip);
        let applied = self.memory().applied.index;
        if applied > self.raw.raft.raft_log.applied && applied <= self.raw.raft.raft_log.persisted {
            self.raw.advance_apply_to(applied);
        }
    }

    /// Raft counts a leader's own sync toward the commit, and that of no other role.
    fn note_persisted(&mut self, ready: u64) {
        let role = self.raw.raft.state;
        if self.abstains {
            self.raw.raft.state = StateRole::Follower;
        }
        self.raw.on_persist_ready(ready);
        self.raw.raft.state = role;
    }

    pub fn abstain(&mut self, abstains: bool) {
        if std::mem::replace(&mut self.abstains, abstains) && !abstains && self.leads() {
            let raft = &mut self.raw.raft;
            let (me, persisted) = (raft.id, raft.raft_log.persisted);
            let own = raft.mut_prs().get_mut(me);
            if own.is_some_and(|it| it.maybe_update(persisted)) && raft.maybe_commit() {
                raft.bcast_append();
            }
        }
    }

    fn send(&self, cx: &mut Context, messages: Vec<Message>, tip: &Tip) {
        let raft = &self.raw.raft;
        let saved = match self.leads() {
            true => self.widely_saved,
            false => self.saved_index(),
        };
        let parcel = |message: Message| {
            let follower = raft.prs().get(message.to);
            let backed = follower.is_some_and(|it| self.backs(it));
            Some(Parcel {
                log: self.log as u8,
                commit_term: raft.raft_log.term(message.commit).unwrap_or(0),
                streams: follower.is_some_and(|it| it.state == ProgressState::Replicate),
                frame: RaftFrame {
                    saved,
                    ..frame_of(self.era, self.order, backed, message, tip)?
                },
            })
        };
        let parcels = messages.into_iter().filter_map(parcel).collect();
        let fed_by = self.fed_by;
        cx.tell(Effect::Route { parcels, fed_by });
    }

    /// Whether this node leads with a majority, and the follower is close enough behind to serve clients.
    fn backs(&self, follower: &Progress) -> bool {
        let is_close = follower.next_idx + BEHIND_ENTRIES > self.raw.raft.raft_log.committed;
        self.backed && self.leads() && is_close
    }

    /// Only seat changes are applied here. The ledger follows the commit index by itself.
    fn apply(&mut self, cx: &mut Context, entry: &eraftpb::Entry) {
        self.raw.mut_store().applied = position(entry);
        // Nodes open an era from different copies, and would not agree on a count of earlier entries.
        if self.has_this_era() && Entry::from(entry).is_empty() {
            let count = &mut self.raw.mut_store().empty_entries;
            *count = count.saturating_add(1);
        }
        if entry.entry_type == EntryType::EntryNormal {
            return;
        }
        let change = postcard::from_bytes::<SeatChange>(&entry.context).ok();
        let Some(seats) =
            change.and_then(|change| self.raw.apply_conf_change(&change.to_raft()).ok())
        else {
            return cx.notice(Notice::BadEntry(self.log));
        };
        let me = self.raw.raft.id;
        if self.raw.raft.prs().get(me).is_none() {
            cx.notice(Notice::Removed(self.log));
            if self.leads() {
                // Raft would go on leading, and panic when it next looks itself up.
                self.step_down();
            }
        }
        self.raw.mut_store().seats = seats;
    }
}

/// Of several of these in a row, only the highest need be sent.
fn is_ack(message: &Message) -> bool {
    message.msg_type == MessageType::MsgAppendResponse && !message.reject
}
