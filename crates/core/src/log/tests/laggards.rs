//! A leader under steady load, whose followers miss some of it. The simulator's logs are too quiet for this.

use std::ops::Range;

use raft::eraftpb::ConfState;

use crate::Effect;
use crate::fixtures::{context, incarnation};
use crate::log::*;

const BOXES: u8 = 11;
const ENTRIES_A_TICK: usize = 3;
const ENTRY_BYTES: usize = 4000;
const SECOND: usize = 50;

struct Replica {
    cx: Context,
    log: Log,
    /// Frames that arrive at the next tick.
    inbox: Vec<(Seat, LogFrame)>,
}

/// Seat 0 leads.
struct Fleet(Vec<Replica>);

impl Fleet {
    fn new() -> Self {
        let voters: Vec<_> = (0..BOXES).map(|seat| incarnation(seat, 0, 0).raft_id()).collect();
        let replica = |seat| {
            let mut cx = context(BOXES);
            (cx.me, cx.linked) =
                (incarnation(seat, 0, 0), (0..BOXES).filter(|other| *other != seat).collect());
            let ledger = Ledger::empty(&cx.keys, 0);
            let mut log = Log::new(&mut cx, 0, 0, ledger);
            let seats = ConfState { voters: voters.clone(), ..ConfState::default() };
            log.node = Node::new(&cx, 0, 0, Window::at(Position::GENESIS, seats));
            Replica { cx, log, inbox: Vec::new() }
        };
        let mut fleet = Self((0..BOXES).map(replica).collect());
        fleet.0[0].log.node.raw.campaign().unwrap();
        fleet.run(SECOND, 0..0);
        fleet
    }

    /// Nothing reaches the `deaf`. Returns the most bytes that the leader sent in one tick.
    fn run(&mut self, ticks: usize, deaf: Range<Seat>) -> usize {
        (0..ticks).map(|_| self.tick(&deaf)).max().unwrap()
    }

    fn tick(&mut self, deaf: &Range<Seat>) -> usize {
        let Replica { cx, log, .. } = &mut self.0[0];
        let batch = Batch { origin: cx.me, number: 0, seen: cx.seen, commands: vec![], sightings: vec![] };
        let batch = crate::encode(&batch);
        for _ in 0..ENTRIES_A_TICK {
            let _ = log.node.raw.propose(Vec::new(), batch.repeat(ENTRY_BYTES / batch.len()));
        }
        let sent: Vec<_> = self.0.iter_mut().map(Replica::tick).collect();
        let by_leader = sent[0].iter().map(|(_, frame)| frame.len()).sum();
        for (from, frames) in (0..).zip(sent) {
            for (to, frame) in frames.into_iter().filter(|(to, _)| !deaf.contains(to)) {
                let frame = match Frame::decode(&frame).unwrap() {
                    Frame::Log(_, frame) => frame,
                    Frame::Relay { frame, .. } => LogFrame::Raft(frame),
                    _ => continue,
                };
                self.0[usize::from(to)].inbox.push((from, frame));
            }
        }
        by_leader
    }

    fn behind(&self, seat: usize) -> u64 {
        self.0[0].log.ledger.through() - self.0[seat].log.ledger.through()
    }

    fn is_lost(&self, seat: usize) -> bool {
        self.0[seat].log.reach(&self.0[seat].cx) == Reach::Lost
    }
}

impl Replica {
    fn tick(&mut self) -> Vec<(Seat, bytes::Bytes)> {
        let Self { cx, log, inbox } = self;
        cx.now += cx.pace.tick;
        inbox.drain(..).for_each(|(from, frame)| log.receive(cx, from, frame));
        log.tick(cx, &Joiners::default());
        let edits = log.take_edits(&mut Vec::new());
        log.synced(cx, edits);
        let sent = |effect| if let Effect::Send { to, frame } = effect { Some((to, frame)) } else { None };
        cx.effects.drain(..).filter_map(sent).collect()
    }
}

#[test]
fn a_follower_whose_appends_were_lost_catches_up_as_soon_as_it_hears_again() {
    for lost_ticks in [30, 80, 90, 100, 120, 300] {
        let mut fleet = Fleet::new();
        fleet.run(lost_ticks, 1..2);
        fleet.run(SECOND, 0..0);
        assert!(fleet.behind(1) < 10, "{} behind after {lost_ticks} ticks", fleet.behind(1));
    }
}

#[test]
fn many_followers_catch_up_without_flooding_the_leaders_links() {
    let mut fleet = Fleet::new();
    fleet.run(12 * SECOND, 1..6);
    let owed = 5 * fleet.behind(1) as usize * ENTRY_BYTES;
    assert!(fleet.run(SECOND, 0..0) < owed / 6);
    assert!((1..6).all(|seat| fleet.behind(seat) < 10));
}

#[test]
fn a_follower_that_is_far_behind_counts_its_log_as_lost() {
    let mut fleet = Fleet::new();
    fleet.run(12 * SECOND, 1..2);
    let mut heard_while_behind = false;
    while fleet.behind(1) > 600 {
        heard_while_behind |= fleet.0[1].log.node.leader() == Some(0);
        assert!(fleet.is_lost(1));
        fleet.run(1, 0..0);
    }
    fleet.run(SECOND, 0..0);
    assert!(heard_while_behind && !fleet.is_lost(1));
}

#[test]
fn a_leader_outlasts_a_hiccup_of_the_last_of_its_majority_but_not_a_cut() {
    for (ticks, deaf, leads) in [(SECOND, 1..7, true), (2 * SECOND, 1..7, false), (SECOND, 0..1, false)] {
        let mut fleet = Fleet::new();
        fleet.run(ticks, deaf);
        assert_eq!(fleet.0[0].log.leads(), leads);
        assert!((0..BOXES.into()).all(|seat| fleet.is_lost(seat)));
    }
}

#[test]
fn with_a_bare_majority_left_the_box_with_the_longest_log_need_not_wait_for_its_turn() {
    let mut fleet = Fleet::new();
    fleet.run(5, 1..BOXES - 1);
    fleet.0.iter_mut().for_each(|one| one.inbox.clear());
    fleet.0[0].cx.linked.clear();
    fleet.run(ELECTION_TICKS + 20, 0..BOXES / 2);
    assert!(fleet.0[usize::from(BOXES) - 1].log.leads());
}
