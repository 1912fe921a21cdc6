//! Two boxes that take the same rank, and stand at the same moment.

use raft::StateRole;
use raft::eraftpb::{Message, MessageType};

use super::fleet::{Member, Shape};
use super::laggards::SMALL;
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
