//! A leader whose followers miss some of its log. Each box has a site of its own.

use std::ops::Range;

use super::fleet::{Fate, Fleet, Member, SECOND, Shape};
use crate::base::Seat;
use crate::base::tuning::ELECTION_TICKS;

const BOXES: Seat = 11;
pub const SMALL: Shape = Shape {
    boxes: BOXES,
    site_boxes: 1,
    step_ms: 20,
    delay_ms: 20,
    farther_ms: 0,
    link_speed: None,
    batch_ms: 20,
    entries_a_batch: 3,
    entry_bytes: 4000,
};

fn deafen(fleet: &mut Fleet, ticks: usize, deaf: Range<Seat>) {
    fleet.run_with(ticks, Fate::Lost, |_, to| deaf.contains(&to));
}

#[test]
fn a_follower_whose_appends_were_lost_catches_up_as_soon_as_it_hears_again() {
    for lost_ticks in [30, 80, 90, 100, 120, 300] {
        let mut fleet = Fleet::new(SMALL);
        deafen(&mut fleet, lost_ticks, 1..2);
        fleet.run(SECOND);
        assert!(
            fleet.behind(1) < 10,
            "{} behind after {lost_ticks} ticks",
            fleet.behind(1)
        );
    }
}

#[test]
fn many_followers_catch_up_without_flooding_the_leaders_links() {
    let mut fleet = Fleet::new(SMALL);
    deafen(&mut fleet, 12 * SECOND, 1..6);
    let owed = 5 * fleet.behind(1) as usize * SMALL.entry_bytes;
    assert!(fleet.run(SECOND).most_bytes_in_a_step < owed / 6);
    assert!((1..6).all(|seat| fleet.behind(seat) < 10));
}

#[test]
fn a_follower_that_is_far_behind_counts_its_log_as_lost() {
    let mut fleet = Fleet::new(SMALL);
    deafen(&mut fleet, 12 * SECOND, 1..2);
    let mut heard_while_behind = false;
    while fleet.behind(1) > 600 {
        heard_while_behind |= fleet.log(1).consensus.node.leader() == Some(0);
        assert!(fleet.is_lost(1));
        fleet.run(1);
    }
    fleet.run(SECOND);
    assert!(heard_while_behind && !fleet.is_lost(1));
}

#[test]
fn a_leader_whose_commits_stall_keeps_a_crowd_off_its_links_and_loses_none_of_it() {
    let mut fleet = Fleet::new(Shape {
        entries_a_batch: 0,
        entry_bytes: 200_000,
        ..SMALL
    });
    let (before, batch) = (fleet.log(0).ledger.through(), fleet.batch());
    let Member { cx, log, .. } = &mut fleet.members[0];
    (0..40).for_each(|_| log.consensus.propose(cx, 0, batch.clone()));
    let seen = fleet.run_with(10, Fate::Stalled, |_, to| to == 0);
    assert!(
        seen.bytes_to_other_sites < 20 * batch.len() * usize::from(BOXES - 1),
        "{seen:?}"
    );
    fleet.run(SECOND);
    assert_eq!(fleet.log(0).ledger.through(), before + 40);
}

/// Raft counts its followers every 20 ticks, so it matters when in that round the silence begins.
fn after_silence(ticks: usize, deaf: Range<Seat>) -> impl Iterator<Item = Fleet> {
    (0..ELECTION_TICKS).map(move |phase| {
        let mut fleet = Fleet::new(SMALL);
        fleet.run(phase);
        deafen(&mut fleet, ticks, deaf.clone());
        assert!((0..BOXES).all(|seat| fleet.is_lost(seat)));
        fleet
    })
}

#[test]
fn a_leader_outlasts_a_hiccup_of_the_last_of_its_majority() {
    for mut fleet in after_silence(SECOND, 1..7) {
        let term = fleet.log(0).consensus.node.raw.raft.term;
        assert!(fleet.log(0).consensus.leads());
        fleet.run(SECOND);
        assert!(
            fleet.log(0).consensus.leads() && fleet.log(0).consensus.node.raw.raft.term == term
        );
        assert!((0..BOXES).all(|seat| !fleet.is_lost(seat)));
    }
}

#[test]
fn a_leader_does_not_outlast_the_loss_of_its_majority_and_goes_sooner_if_it_is_cut_off() {
    for (ticks, deaf) in [(SECOND * 17 / 10, 1..7), (SECOND, 1..8), (SECOND, 0..1)] {
        assert!(
            after_silence(ticks, deaf.clone()).all(|fleet| !fleet.log(0).consensus.leads()),
            "{deaf:?} are deaf"
        );
    }
}

#[test]
fn with_a_bare_majority_left_the_box_with_the_longest_log_need_not_wait_for_its_turn() {
    let mut fleet = Fleet::new(SMALL);
    deafen(&mut fleet, 5, 1..BOXES - 1);
    fleet.lose_what_is_on_its_way();
    fleet.members[0].cx.linked.clear();
    deafen(&mut fleet, ELECTION_TICKS + 20, 0..BOXES / 2);
    assert!(fleet.log(BOXES - 1).consensus.leads());
}
