//! 45 boxes in five sites, 80 ms apart, at three times peak. Trouble with relays must end when its cause does.

use super::fleet::{Fate, Fleet, SECOND, Shape};
use crate::base::Seat;

const WIDE: Shape = Shape {
    boxes: 45,
    site_boxes: 9,
    step_ms: 4,
    delay_ms: 40,
    farther_ms: 0,
    link_speed: Some(25_000),
    batch_ms: 8,
    entries_a_batch: 1,
    entry_bytes: 24_000,
};
const LOG_BYTES_A_SECOND: usize = WIDE.entry_bytes * 1000 / WIDE.batch_ms;
/// The first in each site's succession.
const RELAYS: [Seat; 4] = [9, 18, 27, 36];

/// For half a second, commits take one round trip, the leader sends about so many copies of the log to other
/// sites, and every box that is up keeps up.
#[track_caller]
fn assert_calm(fleet: &mut Fleet, copies: usize, cut: impl Fn(Seat, Seat) -> bool) {
    let seen = fleet.run_with(SECOND / 2, Fate::Lost, &cut);
    assert!(
        fleet.log(0).consensus.leads() && seen.slowest_commit_ms <= 120,
        "{seen:?}"
    );
    assert!(
        2 * seen.bytes_to_other_sites < (copies + 1) * LOG_BYTES_A_SECOND,
        "{seen:?}"
    );
    for seat in (0..WIDE.boxes).filter(|seat| !cut(0, *seat)) {
        assert!(
            fleet.behind(seat) < 16,
            "seat {seat} is {} behind",
            fleet.behind(seat)
        );
    }
}

fn nothing(_: Seat, _: Seat) -> bool {
    false
}

#[test]
fn a_calm_leader_sends_each_entry_once_to_each_site() {
    assert_calm(&mut Fleet::new(WIDE), 4, nothing);
}

#[test]
fn a_hiccup_of_all_relays_passes() {
    let mut fleet = Fleet::new(WIDE);
    fleet.run_with(15, Fate::Stalled, |from, to| {
        from == 0 && RELAYS.contains(&to)
    });
    let seen = fleet.run(2 * SECOND);
    assert!(seen.slowest_commit_ms < 600, "{seen:?}");
    assert_calm(&mut fleet, 4, nothing);
}

#[test]
fn a_hiccup_of_all_the_leaders_wide_links_passes() {
    for fate in [Fate::Stalled, Fate::Lost] {
        let mut fleet = Fleet::new(WIDE);
        fleet.run_with(15, fate, |from, to| from == 0 && WIDE.site(to) != 0);
        let seen = fleet.run(2 * SECOND);
        assert!(seen.slowest_commit_ms < 800, "{seen:?}");
        assert_calm(&mut fleet, 4, nothing);
    }
}

#[test]
fn relays_that_die_in_silence_are_replaced() {
    let dead = |from, to| RELAYS.contains(&from) || RELAYS.contains(&to);
    let mut fleet = Fleet::new(WIDE);
    let seen = fleet.run_with(3 * SECOND, Fate::Lost, dead);
    assert!(seen.slowest_commit_ms < 600, "{seen:?}");
    assert_calm(&mut fleet, 4, dead);
}

#[test]
fn a_site_that_is_farther_than_the_majority_gets_its_relay_back() {
    let mut fleet = Fleet::new(Shape {
        farther_ms: 28,
        ..WIDE
    });
    fleet.run_with(15, Fate::Stalled, |from, to| {
        from == 0 && RELAYS.contains(&to)
    });
    fleet.run(2 * SECOND);
    assert_calm(&mut fleet, 4, nothing);
}

#[test]
fn a_relay_on_a_slow_link_does_not_hold_its_site_back() {
    let mut fleet = Fleet::new(WIDE);
    fleet.run_with(4 * SECOND, Fate::Slowed(2_200), |from, to| {
        (from, to) == (0, RELAYS[0])
    });
    assert!((10..18).all(|seat| fleet.behind(seat) < 16));
}

#[test]
#[ignore = "slow"]
fn a_laggard_out_of_its_relays_reach_catches_up_and_stays_up() {
    let (laggard, mut fleet) = (12, Fleet::new(WIDE));
    fleet.run_with(3 * SECOND, Fate::Lost, |from, to| {
        from == laggard || to == laggard
    });
    let cut = |from, to| (from, to) == (RELAYS[0], laggard);
    fleet.run_with(3 * SECOND, Fate::Lost, cut);
    assert_calm(&mut fleet, 5, cut);
}

#[test]
fn a_site_that_returns_catches_up_without_slowing_commits() {
    let mut fleet = Fleet::new(WIDE);
    fleet.run_with(3 * SECOND, Fate::Lost, |from, to| {
        (WIDE.site(from) == 2) != (WIDE.site(to) == 2)
    });
    let seen = fleet.run(3 * SECOND);
    assert!(seen.slowest_commit_ms <= 120, "{seen:?}");
    assert!((18..27).all(|seat| fleet.behind(seat) < 16));
    // It takes 53 s of the log in all, so there is no room to send even one box its missed 3 s twice.
    assert!(
        seen.bytes_to_other_sites < 55 * LOG_BYTES_A_SECOND,
        "{seen:?}"
    );
    (0..2).for_each(|_| assert_calm(&mut fleet, 4, nothing));
}

#[test]
fn a_handover_holds_up_no_entry_of_the_old_leader_and_the_heirs_take_one_round_trip() {
    let mut fleet = Fleet::new(WIDE);
    fleet.members[0].cx.leaving = true;
    let mut ticks = 0;
    while !fleet.log(8).consensus.leads() {
        let seen = fleet.run(1);
        assert!(
            seen.slowest_commit_ms <= 100 && ticks < 8,
            "{seen:?} after {ticks} ticks"
        );
        assert!((1..9).all(|seat| !fleet.is_lost(seat)));
        ticks += 1;
    }
    let heir = &mut fleet.members[8].log.consensus.node.raw;
    heir.propose(Vec::new(), Vec::new()).unwrap();
    let index = heir.raft.raft_log.last_index();
    fleet.run(5);
    assert_eq!(fleet.log(8).ledger.through(), index);
}

#[test]
fn a_leader_that_keeps_a_minority_makes_way_for_a_successor_who_needs_their_votes() {
    // Site 4 is gone. Site 0 is being cut off, and only seats 9 to 14 still hear it.
    let apart = |one, other| WIDE.site(one) == 4 || (WIDE.site(one) == 0 && other >= 15);
    let cut = |from, to| apart(from, to) || apart(to, from);
    for phase in [0, 10] {
        let mut fleet = Fleet::new(Shape {
            entry_bytes: 100,
            ..WIDE
        });
        fleet.run(phase);
        fleet.run_with(SECOND, Fate::Lost, cut);
        assert!(!fleet.log(0).consensus.leads());
        fleet.run_with(SECOND, Fate::Lost, cut);
        assert!((9..36).any(|seat| fleet.log(seat).consensus.leads()));
    }
}
