//! A reopening may be a rollback. Commands from before it rest on what it undid, and must never commit after it.

use super::fleet::{Fleet, Member, SECOND};
use super::laggards::SMALL;
use crate::base::hardware::first_term;
use crate::governance::keys::AccountHash;
use crate::ledger::command::{Command, Fence, Milestone};
use crate::policy::Effect;

fn propose_a_fence(Member { cx, log, .. }: &mut Member) {
    let (account, version) = (AccountHash::unused(0), 2);
    let fence = Command::Fence(Fence {
        change: Milestone { account, version },
        after: 0,
    });
    log.proposer.commit(cx, None, fence);
}

fn is_fenced(fleet: &mut Fleet) -> bool {
    fleet.run(SECOND);
    fleet.log(0).ledger.fence(AccountHash::unused(0)) == 2
}

/// As after a reopening in which seat 0 was elected again.
fn fleet_in(era: u32) -> Fleet {
    let mut fleet = Fleet::new(SMALL);
    fleet.lose_what_is_on_its_way();
    for Member { log, .. } in &mut fleet.members {
        log.consensus.node.era = era;
        let raft = &mut log.consensus.node.raw.raft;
        raft.become_follower(first_term(era), raft::INVALID_ID);
    }
    let leader = &mut fleet.members[0].log.consensus;
    leader.node.raw.campaign().unwrap();
    fleet.run(SECOND);
    fleet
}

#[test]
fn a_proposal_that_a_host_has_kept_commits_only_in_its_own_era() {
    let mut abandoned = fleet_in(1);
    let proposer = &mut abandoned.members[1];
    propose_a_fence(proposer);
    let Member { cx, log, .. } = proposer;
    cx.situation.now += cx.tuning.batch;
    log.poll(cx, true, &mut Vec::new());
    let kept = cx.host.take_effects();
    for (mut fleet, commits) in [(abandoned, true), (fleet_in(2), false)] {
        for effect in &kept {
            if let Effect::Send(0, frame) = effect {
                fleet.members[0].receive(1, &frame.0);
            }
        }
        assert_eq!(is_fenced(&mut fleet), commits);
    }
}

/// The host says when a batch closes, so it can keep one open for as long as it likes.
#[test]
fn a_box_that_enters_an_era_forgets_what_it_had_yet_to_propose() {
    let member = &mut fleet_in(1).members.swap_remove(1);
    propose_a_fence(member);
    member.log.enter(&member.cx, 2);
    assert!(member.log.proposer.is_idle());
}
