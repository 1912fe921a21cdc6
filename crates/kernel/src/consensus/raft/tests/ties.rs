//! Two boxes that take the same rank, and stand at the same moment.

use raft::StateRole;
use raft::eraftpb::{Message, MessageType};

use super::fleet::{Member, SECOND, Shape};
use super::laggards::SMALL;
use crate::base::hardware::Position;
use crate::consensus::context::host::{Effect, Host};
use crate::consensus::frames::{Kind, RaftFrame};
use crate::fixtures::incarnation;

/// How many ticks a box waits before it stands again, each time that all others have turned it down.
fn waits(seat: u8) -> Vec<usize> {
    let mut member = Member::new(Shape { boxes: 4, ..SMALL }, incarnation(seat, 0, 0));
    let node = &mut member.log.consensus.node;
    let lose_and_wait = |_| {
        node.raw.raft.campaign(raft::CAMPAIGN_ELECTION);
        for voter in (0..4).filter(|voter| *voter != seat) {
            let refusal = Message {
                msg_type: MessageType::MsgRequestVoteResponse,
                from: incarnation(voter, 0, 0).raft_id(),
                term: node.raw.raft.term,
                reject: true,
                ..Message::default()
            };
            node.raw.step(refusal).unwrap();
        }
        assert_eq!(node.raw.raft.state, StateRole::Follower);
        let stands = |_: &usize| {
            node.tick(node.is_overdue().then_some(0));
            node.raw.raft.state != StateRole::Follower
        };
        (1..100).find(stands).unwrap()
    };
    (0..5).map(lose_and_wait).collect()
}

#[test]
fn candidates_that_lose_outright_do_not_stand_again_in_step() {
    assert_ne!(waits(0), waits(3));
}

/// Three boxes of five are up, so a winner needs every vote.
fn three_of_five() -> [Member; 3] {
    [0, 1, 2].map(|seat| Member::new(Shape { boxes: 5, ..SMALL }, incarnation(seat, 0, 0)))
}

fn exchange(up: &mut [Member; 3]) {
    let sent = up.each_mut().map(|it| it.work(false, true));
    for (from, frames) in (0..).zip(sent) {
        for (to, frame) in frames.into_iter().filter(|(to, _)| *to < 3) {
            up[usize::from(to)].receive(from, &frame);
        }
    }
}

/// No time passes, so nobody stands a second time.
fn assert_box_1_wins_a_tie_with_box_2(mut up: [Member; 3]) {
    for rival in &mut up[1..] {
        rival.log.consensus.node.raw.campaign().unwrap();
    }
    (0..10).for_each(|_| exchange(&mut up));
    assert_eq!(up.map(|it| it.log.consensus.leads()), [false, true, false]);
}

#[test]
fn of_two_boxes_that_stand_at_once_one_wins_the_first_term() {
    assert_box_1_wins_a_tie_with_box_2(three_of_five());
}

/// See `journal/bugs/cut-sites-elect-again-and-again.md`.
#[test]
fn two_boxes_that_find_each_other_unfit_do_not_split_the_vote() {
    let mut up = three_of_five();
    up[1..].iter_mut().for_each(|it| it.cx.leaving = true);
    for _ in 0..SECOND {
        up.iter_mut().for_each(|it| it.cx.tell(Effect::Tick));
        exchange(&mut up);
    }
    assert!(!up[2].cx.host.is_fit_to_lead(&up[2].cx, 1));
    assert_box_1_wins_a_tie_with_box_2(up);
}

/// See `journal/bugs/a-reset-among-rivals-timed-out.md`.
#[test]
fn a_box_that_has_won_its_pre_vote_is_elected_though_the_leader_is_heard_again() {
    let mut up = three_of_five();
    for candidate in [0, 1] {
        let raft = &mut up[candidate].log.consensus.node.raw.raft;
        raft.campaign(raft::CAMPAIGN_ELECTION);
        (0..10).for_each(|_| exchange(&mut up));
        assert!(up[candidate].log.consensus.leads());
    }
}

/// See `journal/bugs/stale-refusals-spoil-a-pre-vote.md`.
#[test]
fn refusals_of_an_earlier_pre_vote_do_not_count_against_the_next() {
    let [mut member, ..] = three_of_five();
    let node = &mut member.log.consensus.node;
    node.raw.campaign().unwrap();
    let term = node.raw.raft.term;
    for (voter, reject) in [(1, true), (2, true), (3, true), (1, false), (2, false)] {
        assert_eq!(node.raw.raft.state, StateRole::PreCandidate);
        node.step(RaftFrame {
            era: node.era,
            order: node.order,
            from: incarnation(voter, 0, 0),
            to: incarnation(0, 0, 0),
            term: term + u64::from(!reject),
            at: Position::GENESIS,
            commit: Position::GENESIS,
            backed: false,
            saved: 0,
            kind: Kind::RequestVoteResponse { pre: true, reject },
        });
    }
    assert_eq!(node.raw.raft.state, StateRole::Candidate);
}
