//! The timers follow the commit times that the boxes have measured.

use std::time::Duration;

use hushvault_client::Options;
use hushvault_protocol::pace::{Pace, QuickSites};

use crate::world::{HOME, Link, Mood, NONE, World, at_home, is_finish, ms};

const TYPING: Duration = ms(3000);

/// A prepared phone 70 ms from a site whose commits take so long.
fn phone(commit: Duration) -> World {
    phone_told(pace(commit), commit)
}

fn pace(commit: Duration) -> Pace {
    let (nearest, farthest) = (commit, commit * 2);
    Pace {
        nearest,
        farthest,
        is_busy: false,
    }
}

fn busy(commit: Duration) -> Pace {
    Pace {
        is_busy: true,
        ..pace(commit)
    }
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
fn a_busy_box_gets_the_time_of_a_wrong_password_before_its_call_goes_to_a_second_site() {
    for (commit, takes) in [(80, 440), (330, 1400)] {
        let mut world = phone_told(busy(ms(commit)), ms(takes));
        world.wait_for_key();
        assert_eq!(world.seen.finishes_at.len(), 1);
    }
}

#[test]
fn a_site_that_dies_with_the_call_is_left_soon_after_its_answer_was_due() {
    let calm = [(80, 230), (175, 320), (395, 540)].map(|(it, by)| (pace(ms(it)), by));
    for (pace, hedge_by) in calm
        .into_iter()
        .chain([(busy(ms(80)), 350), (busy(ms(5000)), 540)])
    {
        let mut world = phone_told(pace, pace.nearest);
        world.mood = Box::new(|gateway, now| match gateway.site {
            HOME if now > TYPING + ms(80) => Mood::Off,
            _ => Mood::Serving,
        });
        world.conduct = crate::world::honest();
        world.wait_for_key();
        let mut packets = world.seen.packets.iter();
        let hedge = packets.find(|(at, to, _)| *at > TYPING && to.site != HOME);
        let after = hedge.unwrap().0 - TYPING;
        assert!(after <= ms(hedge_by), "{pace:?}: {after:?}");
    }
}

/// The last other site, if any, that hears of a try whose account has shut every lane but those of `open`.
fn finishes_in(open: [usize; 2], home: Mood, mut world: World, typing: Duration) -> usize {
    world.vault.quick_sites = QuickSites::of(open);
    if !typing.is_zero() {
        world.prepare(typing);
    }
    world.mood = Box::new(move |gateway, _| match gateway.site {
        HOME => home,
        _ => Mood::Serving,
    });
    assert!(world.wait_for_key() < ms(1000));
    let mut sites = world.seen.packets.iter().map(|(_, to, _)| to.site);
    sites.rfind(|site| *site != HOME).unwrap_or(HOME)
}

#[test]
fn a_worn_account_leaves_only_a_failed_site_and_for_one_whose_lane_is_open() {
    for seed in 0..20 {
        let phone = |https_only| {
            World::new(
                seed,
                NONE,
                Options {
                    https_only,
                    ..at_home()
                },
            )
        };
        for (https_only, typing) in [(false, ms(0)), (false, TYPING), (true, TYPING)] {
            assert_eq!(
                finishes_in([HOME, 4], Mood::Off, phone(https_only), typing),
                4
            );
            assert_eq!(
                finishes_in([3, 4], Mood::Serving, phone(https_only), typing),
                HOME
            );
        }
    }
}
