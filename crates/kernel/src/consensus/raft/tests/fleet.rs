//! One log under steady load, on links with a delay and a speed. The simulator's logs are too quiet for this.
//!
//! Seat 0 leads. The load never lets up, and there are no snapshots, seat changes or costs in CPU.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use raft::eraftpb::ConfState;

use crate::base::encode;
use crate::base::tuning::Tuning;
use crate::consensus::context::host::{Effect, Host};
use crate::consensus::frames::{Batch, Parcel};
use crate::consensus::raft::*;
use crate::consensus::replica::Replica;
use crate::fixtures::{TestContext, context, incarnation, renew_policy};
use crate::governance::order::Incarnation;
use crate::ledger::Ledger;
use crate::ledger::command::Command;
use crate::policy;

/// In ticks.
pub const SECOND: usize = 50;
/// Speeds are in bytes a millisecond, which is KB/s.
const LEADER_SPEED: usize = 150_000;
const MAX_QUEUE: usize = 16 << 20;

#[derive(Clone, Copy)]
pub struct Shape {
    pub boxes: Seat,
    pub site_boxes: Seat,
    /// How far time moves at once. No frame arrives sooner.
    pub step_ms: usize,
    /// One way between sites.
    pub delay_ms: usize,
    /// Added to that for the last site.
    pub farther_ms: usize,
    /// Of each link from the leader to another site. They also share `LEADER_SPEED`. `None` is no bound at all.
    pub link_speed: Option<usize>,
    pub batch_ms: usize,
    pub entries_a_batch: usize,
    pub entry_bytes: usize,
}

/// What becomes of frames from one seat to another.
#[derive(Clone, Copy, PartialEq)]
pub enum Fate {
    Carried,
    /// They wait, and arrive in order afterwards.
    Stalled,
    /// To this speed.
    Slowed(usize),
    Lost,
}

/// What the leader did during one run.
#[derive(Debug, Default)]
pub struct Seen {
    pub bytes_to_other_sites: usize,
    pub most_bytes_in_a_step: usize,
    pub slowest_commit_ms: usize,
}

pub struct Member {
    pub cx: TestContext,
    pub log: Replica,
    pub joiners: Joiners,
}

#[derive(Default)]
struct Link {
    queue: VecDeque<Bytes>,
    queued_bytes: usize,
    /// How much of the queue has been transmitted.
    credit: usize,
    /// With the time at which each arrives.
    flying: VecDeque<(usize, Bytes)>,
}

pub struct Fleet {
    shape: Shape,
    pub members: Vec<Member>,
    /// Only those that carry something, by sender and receiver.
    links: BTreeMap<(Seat, Seat), Link>,
    now_ms: usize,
    entry: Vec<u8>,
    /// The index and time of each entry that the leader has yet to apply.
    proposed: VecDeque<(u64, usize)>,
}

impl Fleet {
    /// It has been running for a second.
    pub fn new(shape: Shape) -> Self {
        let mut members: Vec<_> = (0..shape.boxes)
            .map(|seat| Member::new(shape, incarnation(seat, 0, 0)))
            .collect();
        let Member { cx, log, .. } = &mut members[0];
        log.consensus.node.raw.campaign().unwrap();
        let entry = encode(&Batch::<Command> {
            origin: cx.me,
            number: 0,
            seen: cx.seen,
            stamps: Default::default(),
            commands: vec![],
            // No command takes them.
            heads: postcard::from_bytes(&encode(&vec![0_u8; shape.entry_bytes])).unwrap(),
        });
        let (links, proposed) = Default::default();
        let mut fleet = Self {
            shape,
            members,
            links,
            now_ms: 0,
            entry,
            proposed,
        };
        fleet.run(SECOND);
        fleet
    }

    pub fn run(&mut self, ticks: usize) -> Seen {
        self.run_with(ticks, Fate::Carried, |_, _| false)
    }

    /// The fate befalls the links that `between` picks by sender and receiver.
    pub fn run_with(
        &mut self,
        ticks: usize,
        fate: Fate,
        between: impl Fn(Seat, Seat) -> bool,
    ) -> Seen {
        let fate_of = |from, to| {
            if between(from, to) {
                fate
            } else {
                Fate::Carried
            }
        };
        let mut seen = Seen::default();
        for _ in 0..ticks * tick_ms() / self.shape.step_ms {
            self.now_ms += self.shape.step_ms;
            self.members
                .iter_mut()
                .for_each(|one| one.cx.now = Duration::from_millis(self.now_ms as u64));
            self.load(&mut seen);
            self.carry(fate_of);
            (0..self.shape.boxes).for_each(|seat| self.work(seat, fate_of, &mut seen));
        }
        seen
    }

    pub fn batch(&self) -> Bytes {
        self.entry.clone().into()
    }

    pub fn lose_what_is_on_its_way(&mut self) {
        self.links.clear();
    }

    pub fn behind(&self, seat: Seat) -> u64 {
        self.log(0).ledger.through() - self.log(seat).ledger.through()
    }

    pub fn is_lost(&self, seat: Seat) -> bool {
        let Member { cx, log, .. } = &self.members[usize::from(seat)];
        log.consensus.reach(cx) == Reach::Lost
    }

    pub fn log(&self, seat: Seat) -> &Replica {
        &self.members[usize::from(seat)].log
    }

    fn load(&mut self, seen: &mut Seen) {
        let log = &mut self.members[0].log;
        if self.now_ms.is_multiple_of(self.shape.batch_ms) && log.consensus.leads() {
            for _ in 0..self.shape.entries_a_batch {
                let _ = log
                    .consensus
                    .node
                    .raw
                    .propose(Vec::new(), self.entry.clone());
            }
            self.proposed.push_back((
                log.consensus.node.raw.raft.raft_log.last_index(),
                self.now_ms,
            ));
        }
        self.proposed
            .retain(|(index, _)| *index > log.ledger.through());
        let waited = self.proposed.front().map_or(0, |(_, at)| self.now_ms - at);
        seen.slowest_commit_ms = seen.slowest_commit_ms.max(waited);
    }

    fn carry(&mut self, fate_of: impl Fn(Seat, Seat) -> Fate) {
        let (shape, now) = (self.shape, self.now_ms);
        let mut moving: Vec<_> = self
            .links
            .iter_mut()
            .filter(|((from, to), _)| fate_of(*from, *to) != Fate::Stalled)
            .collect();
        // Shortest queue first, so that what one link leaves of its share goes to the others.
        moving.sort_by_key(|(_, link)| link.queued_bytes - link.credit);
        let mut sharers = moving
            .iter()
            .filter(|((from, to), _)| shape.is_leaders_wide(*from, *to))
            .count();
        let mut spare = LEADER_SPEED * shape.step_ms;
        for (&(from, to), link) in moving {
            let mut bytes = link.queued_bytes - link.credit;
            if let Fate::Slowed(speed) = fate_of(from, to) {
                bytes = bytes.min(speed * shape.step_ms);
            }
            if let Some(speed) = shape.link_speed.filter(|_| shape.is_leaders_wide(from, to)) {
                bytes = bytes.min(speed * shape.step_ms).min(spare / sharers);
                (spare, sharers) = (spare - bytes, sharers - 1);
            }
            link.transmit(bytes, now + shape.delay_ms(from, to) - shape.step_ms);
            while let Some((_, frame)) = link.flying.pop_front_if(|(at, _)| *at <= now) {
                self.members[usize::from(to)].receive(from, &frame);
            }
        }
        self.links
            .retain(|_, link| !link.queue.is_empty() || !link.flying.is_empty());
    }

    fn work(&mut self, from: Seat, fate_of: impl Fn(Seat, Seat) -> Fate, seen: &mut Seen) {
        // Boxes do not tick in step.
        let own_ms = self.now_ms + usize::from(from) * self.shape.step_ms;
        let replica = &mut self.members[usize::from(from)];
        let sent = replica.work(
            own_ms.is_multiple_of(tick_ms()),
            own_ms.is_multiple_of(self.shape.batch_ms),
        );
        let wide = sent
            .iter()
            .filter(|(to, _)| self.shape.is_leaders_wide(from, *to));
        let bytes = wide.map(|(_, frame)| frame.len()).sum();
        seen.bytes_to_other_sites += bytes;
        seen.most_bytes_in_a_step = seen.most_bytes_in_a_step.max(bytes);
        for (to, frame) in sent
            .into_iter()
            .filter(|(to, _)| fate_of(from, *to) != Fate::Lost)
        {
            self.links.entry((from, to)).or_default().push(frame);
        }
    }
}

impl Shape {
    pub fn site(&self, seat: Seat) -> u8 {
        seat / self.site_boxes
    }

    fn is_leaders_wide(&self, from: Seat, to: Seat) -> bool {
        from == 0 && self.site(to) != 0
    }

    fn delay_ms(&self, from: Seat, to: Seat) -> usize {
        let far = self.site(from.max(to)) == self.site(self.boxes - 1);
        if self.site(from) == self.site(to) {
            self.step_ms
        } else {
            self.delay_ms + usize::from(far) * self.farther_ms
        }
    }
}

impl Link {
    fn push(&mut self, frame: Bytes) {
        if self.queued_bytes + frame.len() <= MAX_QUEUE {
            self.queued_bytes += frame.len();
            self.queue.push_back(frame);
        }
    }

    fn transmit(&mut self, bytes: usize, arrival: usize) {
        self.credit += bytes;
        while let Some(frame) = self.queue.pop_front_if(|frame| frame.len() <= self.credit) {
            self.credit -= frame.len();
            self.queued_bytes -= frame.len();
            self.flying.push_back((arrival, frame));
        }
    }
}

impl Member {
    /// The voters are each seat's first incarnation.
    pub fn new(shape: Shape, me: Incarnation) -> Self {
        let (mut cx, seat) = (context(shape.boxes), me.seat());
        (0..)
            .zip(&mut cx.charter.seats)
            .for_each(|(seat, holder)| holder.site = shape.site(seat));
        cx.me = me;
        cx.tuning.batch = Duration::from_millis(shape.batch_ms as u64);
        renew_policy(&mut cx);
        cx.linked = (0..shape.boxes).filter(|other| *other != seat).collect();
        let [ledger, ..] = Ledger::for_each_log(&cx.keys);
        let mut log = Replica::new(&mut cx, 0, ledger, &Default::default());
        let voters = (0..shape.boxes)
            .map(|seat| incarnation(seat, 0, 0).raft_id())
            .collect();
        let seats = ConfState {
            voters,
            ..ConfState::default()
        };
        log.consensus.node = Node::new(&cx, 0, 0, MemoryLog::at(Position::GENESIS, seats));
        let joiners = Joiners::default();
        Self { cx, log, joiners }
    }

    pub fn receive(&mut self, from: Seat, frame: &Bytes) {
        let Self { cx, log, .. } = self;
        match Frame::decode(frame).unwrap() {
            Frame::Host => {
                let message = postcard::from_bytes(&frame[1..]).unwrap();
                cx.host.receive(&cx.situation, log.files(), from, message);
            }
            Frame::Log(_, LogFrame::Raft(frame)) if frame.to != cx.me => {}
            Frame::Log(_, frame) => log.receive(cx, from, frame),
            Frame::Relay(log, frame, to) => {
                cx.tell(Effect::Relay(Parcel::received((log, frame)), to))
            }
            Frame::Bundle(frames) => {
                let parcels = frames.into_iter().map(Parcel::received).collect();
                for parcel in cx.host.unbundle(&cx.situation, from, parcels) {
                    if parcel.to() == cx.me {
                        log.receive(cx, from, LogFrame::Raft(parcel.frame));
                    }
                }
            }
            _ => {}
        }
    }

    /// Returns what it sends.
    pub fn work(&mut self, ticks: bool, syncs: bool) -> Vec<(Seat, Bytes)> {
        let Self { cx, log, joiners } = self;
        if ticks {
            log.tick(cx, joiners, u32::MAX, &mut Vec::new());
        }
        for parcel in cx.host.release(&cx.situation) {
            let me = cx.me.seat();
            log.receive(cx, me, LogFrame::Raft(parcel.frame));
        }
        log.poll(cx, true, &mut Vec::new());
        if syncs {
            let edits = log.consensus.take_edits(&mut Vec::new());
            log.synced(cx, edits);
        }
        cx.tell(Effect::Polled);
        // Only the leader is ever asked for old entries, and 45 whole logs would take gigabytes.
        if cx.me.seat() != 0 {
            let applied = log.consensus.node.raw.raft.raft_log.applied;
            log.consensus.node.raw.mut_store().trim(applied, 1 << 20);
        }
        let sent = |effect| {
            if let policy::Effect::Send(to, frame) = effect {
                Some((to, frame.0))
            } else {
                None
            }
        };
        cx.host
            .take_effects()
            .into_iter()
            .filter_map(sent)
            .collect()
    }
}

fn tick_ms() -> usize {
    Tuning::default().tick.as_millis() as usize
}
