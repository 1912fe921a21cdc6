//! Raft changes its voters when it applies an entry. That is safe only while a node that holds a second change knows
//! that the first is committed. Otherwise it stands for election among voters that are two changes old.

use bytes::Bytes;
use raft::eraftpb::{Message, MessageType};

use super::fleet::{Member, Shape};
use super::laggards::SMALL;
use crate::base::{LOGS, encode};
use crate::consensus::frames::{Batch, Join};
use crate::consensus::raft::*;
use crate::fixtures::incarnation;
use crate::governance::order::Incarnation;
use crate::ledger::command::Command;

/// Five voters, and a newcomer to the last one's seat. That one still runs, as a retired chip or a clone may.
const LEADER: usize = 0;
const LOYAL: usize = 1;
const WITNESS: usize = 2;
const USURPER: usize = 3;
const OUSTED: usize = 4;
const NEWCOMER: usize = 5;

fn who(member: usize) -> Incarnation {
    incarnation(member.min(OUSTED) as Seat, 0, (member / NEWCOMER) as u8)
}

impl Member {
    fn last(&self) -> u64 {
        self.log.consensus.node.memory().last().index
    }

    fn committed(&self, index: u64) -> Option<Position> {
        self.log.consensus.committed(index).map(|entry| entry.at)
    }
}

struct Fleet {
    members: Vec<Member>,
    /// The newcomer's request, once it makes one.
    join: Option<Join>,
    /// What was sent to the usurper while it was out of reach.
    held_up: Vec<Bytes>,
}

impl Fleet {
    /// Frames pass within each of these groups.
    fn tick(&mut self, groups: &[&[usize]]) {
        for from in 0..self.members.len() {
            let member = &mut self.members[from];
            member.cx.situation.now += member.cx.tuning.tick;
            if let Some(join) = self.join {
                member.joiners.heard(&member.cx, join);
            }
            for (seat, frame) in member.work(true, true) {
                for to in (0..=NEWCOMER).filter(|to| who(*to).seat() == seat) {
                    if groups
                        .iter()
                        .any(|it| it.contains(&from) && it.contains(&to))
                    {
                        self.members[to].receive(who(from).seat(), &frame);
                    } else if (from, to) == (LEADER, USURPER) {
                        self.held_up.push(frame.clone());
                    }
                }
            }
        }
    }

    fn run_until(&mut self, groups: &[&[usize]], done: impl Fn(&[Member]) -> bool) {
        for _ in 0..500 {
            if done(&self.members) {
                return;
            }
            self.tick(groups);
        }
        panic!("the scene could not be set");
    }

    fn propose(&mut self) {
        let Member { cx, log, .. } = &mut self.members[LEADER];
        let batch = encode(&Batch::<Command> {
            origin: cx.me,
            number: 0,
            seen: cx.seen,
            stamps: Default::default(),
            heads: Default::default(),
            commands: Vec::new(),
        });
        log.consensus.node.raw.propose(Vec::new(), batch).unwrap();
    }
}

/// The index before an append's entries, its last, and the leader's commit.
fn relayed(frame: &Bytes) -> Option<(u64, u64, u64)> {
    let Some(Frame::Relay(_, frame, _)) = Frame::decode(frame) else {
        return None;
    };
    let Kind::Append(entries) = &frame.kind else {
        return None;
    };
    let at = frame.at.index;
    Some((at, at + entries.len() as u64, frame.commit.index))
}

/// Every box and host is honest. The network only delays and loses frames.
#[test]
fn a_box_that_holds_a_whole_swap_is_not_elected_by_the_voters_from_before_it() {
    let member = |it| Member::new(Shape { boxes: 5, ..SMALL }, who(it));
    let mut fleet = Fleet {
        members: (0..=NEWCOMER).map(member).collect(),
        join: None,
        held_up: Vec::new(),
    };
    let is_level = |all: &[Member], one: usize| {
        all[one].log.consensus.view().applied.index == all[LEADER].last()
    };
    let leader = &mut fleet.members[LEADER].log.consensus;
    leader.node.raw.campaign().unwrap();
    (0..50).for_each(|_| fleet.tick(&[&[LEADER, LOYAL, WITNESS, USURPER, OUSTED]]));

    // The old box is cut off, and the newcomer becomes a learner.
    let join = |fit| Join {
        incarnation: who(NEWCOMER),
        era: 0,
        fit: [fit; LOGS],
    };
    fleet.join = Some(join(false));
    (0..150).for_each(|_| fleet.tick(&[&[LEADER, LOYAL, WITNESS, USURPER, NEWCOMER]]));
    assert!(is_level(&fleet.members, USURPER) && is_level(&fleet.members, NEWCOMER));

    // It is swapped in, by two entries. The usurper's link stalls, but it answers heartbeats.
    let end = fleet.members[LEADER].last() + 2;
    fleet.join = Some(join(true));
    let alive = |fleet: &mut Fleet| {
        let Member { cx, log, .. } = &mut fleet.members[LEADER];
        let leader = log.consensus.leader.as_mut().unwrap();
        leader.heard.note(cx, who(USURPER).raft_id());
    };
    while !fleet.members[LEADER]
        .log
        .consensus
        .has_voter(who(NEWCOMER).tenure())
        || fleet.members[LEADER].log.consensus.view().applied.index < end
    {
        alive(&mut fleet);
        fleet.tick(&[&[LEADER, LOYAL, WITNESS, NEWCOMER]]);
    }

    // The leader goes on with a majority of the new voters, and commits two more entries.
    let new_majority: &[usize] = &[LEADER, LOYAL, NEWCOMER];
    for index in [end + 1, end + 2] {
        fleet.propose();
        while fleet.members[LEADER].committed(index).is_none() {
            alive(&mut fleet);
            fleet.tick(&[new_majority]);
        }
    }

    // The usurper gets the swap at last. The next append is lost, and the one after it comes in the same poll.
    let frames = std::mem::take(&mut fleet.held_up);
    let arrives = |frame: &&Bytes| {
        relayed(frame).is_some_and(|(at, last, commit)| last <= end || (at > end && commit > end))
    };
    for frame in frames.iter().filter(arrives) {
        fleet.members[USURPER].receive(0, frame);
    }
    fleet.run_until(&[new_majority], |all| all[USURPER].last() == end);

    // The other three are a majority of the old voters only.
    (0..500).for_each(|_| fleet.tick(&[new_majority, &[WITNESS, USURPER, OUSTED]]));
    let committed = [LEADER, USURPER].map(|one| fleet.members[one].committed(end + 1));
    assert!(
        committed[1].is_none() || committed[0] == committed[1],
        "two leaders have committed different entries at one index: {committed:?}"
    );
}

/// On slow disks its first two acknowledgements would take five syncs.
#[test]
fn a_box_that_has_restarted_is_swapped_in_once_it_is_fit_and_before_it_has_acknowledged_the_rest() {
    let member = |it| Member::new(Shape { boxes: 5, ..SMALL }, who(it));
    let mut fleet = Fleet {
        members: (0..=NEWCOMER).map(member).collect(),
        join: None,
        held_up: Vec::new(),
    };
    let leader = &mut fleet.members[LEADER].log.consensus;
    leader.node.raw.campaign().unwrap();
    (0..50).for_each(|_| fleet.tick(&[&[LEADER, LOYAL, WITNESS, USURPER, OUSTED]]));
    for (fit, is_heard) in [(false, true), (true, false), (true, true)] {
        let (incarnation, era) = (who(NEWCOMER), 0);
        (0..60).for_each(|_| fleet.tick(&[&[LEADER, LOYAL, WITNESS]]));
        let join = Join {
            incarnation,
            era,
            fit: [fit; LOGS],
        };
        for _ in 0..100 {
            let Member { cx, log, joiners } = &mut fleet.members[LEADER];
            joiners.heard(cx, join);
            let leader = log.consensus.leader.as_mut().filter(|_| is_heard);
            (leader.into_iter()).for_each(|it| it.heard.note(cx, incarnation.raft_id()));
            fleet.propose();
            fleet.tick(&[&[LEADER, LOYAL, WITNESS]]);
        }
        let leader = &fleet.members[LEADER].log.consensus;
        assert_eq!(leader.is_voter(incarnation), fit && is_heard);
    }
}

/// The other two hold the end of the swap, and one entry more than the newcomer. So it cannot win, and they need the
/// old voters until they hear that the swap is committed.
#[test]
fn a_majority_that_has_its_seats_elects_a_leader_though_only_the_newcomer_knows_that_its_swap_is_over()
 {
    let member = |it| Member::new(Shape { boxes: 5, ..SMALL }, who(it));
    let mut fleet = Fleet {
        members: (0..=NEWCOMER).map(member).collect(),
        join: None,
        held_up: Vec::new(),
    };
    let leader = &mut fleet.members[LEADER].log.consensus;
    leader.node.raw.campaign().unwrap();
    (0..50).for_each(|_| fleet.tick(&[&[LEADER, LOYAL, WITNESS, USURPER, OUSTED]]));
    fleet.join = Some(Join {
        incarnation: who(NEWCOMER),
        era: 0,
        fit: [true; LOGS],
    });
    let all: &[usize] = &[LEADER, LOYAL, WITNESS, USURPER, NEWCOMER];
    fleet.run_until(&[all], |all| {
        let voters = &all[LEADER].log.consensus.node.memory().seats.voters;
        voters.contains(&who(NEWCOMER).raft_id())
    });
    let view = fleet.members[LEADER].log.consensus.view();
    let (term, end) = (view.term, view.applied.index + 1);
    let near: &[usize] = &[LEADER, USURPER, NEWCOMER];
    fleet.run_until(&[near], |all| all[NEWCOMER].last() == end);

    // The leader's last frames with those two: appends that leave before the commit, and their acknowledgements.
    let message = |msg_type, from, to, index| Message {
        msg_type,
        from: who(from).raft_id(),
        to: who(to).raft_id(),
        term,
        log_term: term,
        index,
        commit: end - 1,
        ..Message::default()
    };
    for one in [LOYAL, WITNESS] {
        let last = fleet.members[one].last();
        let mut append = message(MessageType::MsgAppend, LEADER, one, last);
        let log = fleet.members[LEADER].log.consensus.node.memory();
        let more = raft::eraftpb::Entry {
            term,
            index: end + 1,
            ..Default::default()
        };
        append.entries = log.after(last).cloned().chain([more]).collect();
        let ack = message(MessageType::MsgAppendResponse, one, LEADER, end);
        for (to, message) in [(one, append), (LEADER, ack)] {
            let node = &mut fleet.members[to].log.consensus.node;
            node.raw.step(message).unwrap();
        }
    }
    (0..5).for_each(|_| fleet.tick(&[near]));
    let stands = |one: usize| {
        let member = &fleet.members[one];
        let is_seated = member.log.consensus.node.is_seated();
        (is_seated, member.last(), member.committed(end).is_some())
    };
    let behind = (true, end + 1, false);
    assert_eq!(
        [LOYAL, WITNESS, NEWCOMER].map(stands),
        [behind, behind, (true, end, true)]
    );

    fleet.join = None;
    (0..500).for_each(|_| fleet.tick(&[&[LOYAL, WITNESS, NEWCOMER]]));
    assert!(fleet.members[NEWCOMER].committed(end + 2).is_some());
}

#[test]
fn during_a_swap_a_block_is_widely_saved_only_with_a_majority_of_the_old_voters_and_of_the_new() {
    let widely_saved = |stores: &[usize]| {
        let Member { cx, log, .. } = &mut Member::new(Shape { boxes: 5, ..SMALL }, who(LEADER));
        let (node, mut leader) = (&mut log.consensus.node, Leader::new(cx, 0, 1));
        let seats = &mut node.raw.mut_store().seats;
        seats.voters_outgoing = seats.voters.clone();
        seats.voters[OUSTED] = who(NEWCOMER).raft_id();
        leader.saved = stores.iter().map(|it| (who(*it).raft_id(), 9)).collect();
        leader.count_the_saved(cx, node);
        node.widely_saved
    };
    assert_eq!(widely_saved(&[LOYAL, WITNESS, OUSTED]), 0);
    assert_eq!(widely_saved(&[LOYAL, WITNESS, NEWCOMER]), 0);
    assert_eq!(widely_saved(&[LOYAL, OUSTED, NEWCOMER]), 0);
    assert_eq!(widely_saved(&[LOYAL, WITNESS, OUSTED, NEWCOMER]), 9);
    assert_eq!(widely_saved(&[LOYAL, WITNESS, USURPER]), 9);
}
