//! The timers follow the commit times that the boxes have measured.

use std::time::Duration;

use hushvault_protocol::pace::Pace;

use crate::world::{HOME, Link, Mood, NONE, World, at_home, is_finish, ms};

const TYPING: Duration = ms(3000);

/// A prepared phone 70 ms from a site whose commits take so long.
fn phone(commit: Duration) -> World {
    let (nearest, farthest) = (commit, commit * 2);
    phone_told(Pace { nearest, farthest }, commit)
}

fn phone_told(pace: Pace, commit: Duration) -> World {
    let link = Link {
        round_trip_ms: 70..=70,
        ..NONE
    };
    let mut world = World::new(1, link, at_home());
    world.vault.pace = pace;
    world.conduct = Box::new(move |vault, call| {
        let (takes, reply) = vault.serve(call);
        vec![(
            if is_finish(call) {
                commit + ms(15)
            } else {
                takes
            },
            reply,
        )]
    });
    world.prepare(TYPING);
    world
}

#[test]
fn a_right_password_goes_to_one_site_however_far_that_is_from_the_others() {
    for commit in [30, 80, 175, 350] {
        let mut world = phone(ms(commit));
        assert_eq!(world.wait_for_key(), ms(70 + commit + 15));
        assert_eq!(world.seen.finishes_at.len(), 1, "{commit} ms");
    }
}

#[test]
fn a_busy_box_gets_half_a_second_before_its_call_goes_to_a_second_site() {
    let mut world = phone_told(Pace::SLOWEST, ms(440));
    world.wait_for_key();
    assert_eq!(world.seen.finishes_at.len(), 1);
}

#[test]
fn a_site_that_dies_with_the_call_is_left_soon_after_its_answer_was_due() {
    for (commit, hedge_by) in [(80, 230), (175, 320), (5000, 540)] {
        let mut world = phone(ms(commit));
        world.mood = Box::new(|gateway, now| match gateway.site {
            HOME if now > TYPING + ms(80) => Mood::Off,
            _ => Mood::Serving,
        });
        world.conduct = crate::world::honest();
        world.wait_for_key();
        let mut packets = world.seen.packets.iter();
        let hedge = packets.find(|(at, to, _)| *at > TYPING && to.site != HOME);
        let after = hedge.unwrap().0 - TYPING;
        assert!(after <= ms(hedge_by), "{commit} ms: {after:?}");
    }
}
