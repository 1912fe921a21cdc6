//! Many gateways fail at once, or all are slow, and the person still gets the key.

use std::collections::HashSet;

use hushvault_client::machine::AppRequest;
use hushvault_client::{Options, Outcome};
use hushvault_edge::packet::Packet;
use hushvault_protocol::wire::Hint;

use crate::requests::{enroll, key_of};
use crate::vault::{KEY, PASSWORD};
use crate::world::{GOOD, HOME, Link, Mood, NONE, World, at_home, is_finish, ms};

const NO_MAJORITY: Mood = Mood::Says(Hint::NoMajority);

/// Both ways to a gateway, each with this many seeds.
fn worlds(seeds: u64) -> impl Iterator<Item = World> {
    (0..2 * seeds).map(|seed| {
        World::new(
            seed,
            NONE,
            Options {
                https_only: seed % 2 == 1,
                ..at_home()
            },
        )
    })
}

#[test]
fn healthy_phones_call_only_their_own_site_and_spread_over_its_gateways() {
    let mut asked = HashSet::new();
    for mut world in worlds(10) {
        assert_eq!(key_of(world.recover(PASSWORD)), KEY);
        assert_eq!(world.seen.calls.len(), 2);
        asked.extend(
            world
                .seen
                .packets
                .iter()
                .map(|(_, gateway, _)| (gateway.site, gateway.number)),
        );
    }
    assert_eq!(asked, HashSet::from([(HOME, 0), (HOME, 1)]));
}

#[test]
fn the_only_live_gateway_is_found() {
    for live in 0..10 {
        for mut world in worlds(2) {
            world.mood = Box::new(move |gateway, _| {
                if 2 * gateway.site + gateway.number == live {
                    Mood::Serving
                } else {
                    Mood::Dead
                }
            });
            assert_eq!(key_of(world.recover(PASSWORD)), KEY);
        }
    }
}

#[test]
fn a_key_comes_back_when_the_first_five_gateways_asked_are_dead_silent_or_refusing() {
    let faults = [Mood::Dead, Mood::Paused, Mood::Cut, NO_MAJORITY];
    let mixed = (0..4).map(|first| std::array::from_fn(|at| faults[(first + at) % 4]));
    for moods in mixed.chain(faults.map(|fault| [fault; 5])) {
        for (seed, mut world) in worlds(5).enumerate() {
            let asked = std::cell::RefCell::new(Vec::new());
            world.mood = Box::new(move |gateway, _| {
                let mut asked = asked.borrow_mut();
                if !asked.contains(&gateway) {
                    asked.push(gateway);
                }
                let turn = asked
                    .iter()
                    .position(|earlier| *earlier == gateway)
                    .unwrap();
                moods.get(turn).copied().unwrap_or(Mood::Serving)
            });
            let outcome = world.recover(PASSWORD);
            assert!(
                matches!(outcome, Outcome::Key { .. }),
                "{moods:?}, seed {seed}: {outcome:?}"
            );
        }
    }
}

#[test]
fn a_site_that_has_said_it_is_cut_off_gets_no_more_calls_even_if_another_is_too() {
    for mut world in worlds(10) {
        world.mood = Box::new(|gateway, _| {
            if gateway.site / 2 == 1 {
                NO_MAJORITY
            } else {
                Mood::Serving
            }
        });
        assert_eq!(key_of(world.recover(PASSWORD)), KEY);
        let sites = world
            .seen
            .packets
            .iter()
            .map(|(_, gateway, _)| gateway.site);
        assert!(
            sites
                .skip_while(|site| *site == HOME)
                .all(|site| site != HOME)
        );
    }
}

#[test]
fn a_stalled_call_can_still_win() {
    for mut world in worlds(2) {
        let mut finishes = 0..;
        world.conduct =
            Box::new(
                move |vault, call| match is_finish(call).then(|| finishes.next()) {
                    None => vec![vault.serve(call)],
                    Some(Some(0)) => vec![(ms(1000), vault.serve(call).1)],
                    Some(_) => vec![],
                },
            );
        assert!(world.wait_for_key() < ms(1010));
    }
}

#[test]
fn a_slow_fleet_is_not_asked_over_and_over() {
    for mut world in worlds(2) {
        world.conduct = Box::new(|vault, call| vec![(ms(1000), vault.serve(call).1)]);
        assert_eq!(key_of(world.recover(PASSWORD)), KEY);
        let finishes = world
            .seen
            .calls
            .iter()
            .filter(|call| is_finish(call))
            .count();
        assert!(
            finishes <= 4 && world.seen.calls.len() - finishes <= 4,
            "{}",
            world.seen.calls.len()
        );
    }
}

#[test]
fn a_client_held_to_one_box_names_it_in_every_retry() {
    let mut world = World::new(
        1,
        NONE,
        Options {
            only_box: Some(20),
            ..at_home()
        },
    );
    world.mood = Box::new(|_, now| {
        if now < ms(700) {
            NO_MAJORITY
        } else {
            Mood::Serving
        }
    });
    assert_eq!(key_of(world.recover(PASSWORD)), KEY);
    let named = |packet| Packet::decode(packet).unwrap().label.only_box;
    assert!(
        world
            .seen
            .packets
            .iter()
            .all(|(_, _, packet)| named(packet) == Some(20))
    );
}

#[test]
fn an_enrollment_that_every_gateway_refuses_is_refused_wherever_the_deadline_falls() {
    for deadline in (100..2000).step_by(20).map(ms) {
        let mut world = World::new(
            1,
            NONE,
            Options {
                deadline,
                ..at_home()
            },
        );
        world.mood = Box::new(|_, _| NO_MAJORITY);
        assert_eq!(
            world.call(enroll(PASSWORD)).name(),
            "refused",
            "at {deadline:?}"
        );
    }
}

#[test]
fn a_call_that_three_gateways_have_had_no_room_for_keeps_to_them() {
    for mut world in worlds(10) {
        world.mood = Box::new(|_, _| Mood::Says(hushvault_protocol::wire::Hint::Overload));
        let _ = world.recover(PASSWORD);
        let packets = world.seen.packets.iter();
        let sites = HashSet::<_>::from_iter(packets.map(|(_, gateway, _)| gateway.site));
        assert_eq!(sites.len(), 3);
    }
}

#[test]
fn a_phone_that_is_told_to_wait_tells_the_app_at_once_stays_away_that_long_and_says_that_it_returns()
 {
    let mut returns = HashSet::new();
    for mut world in worlds(10) {
        let began = world.now;
        world.mood = Box::new(move |_, now| match now < began + ms(2500) {
            true => Mood::Asks(3000),
            false => Mood::Serving,
        });
        assert_eq!(world.recover(PASSWORD).name(), "key");
        let (told_at, obstacle) = world.seen.obstacles[0];
        assert!(told_at < began + ms(1000) && obstacle == hushvault_client::Obstacle::Overload);
        let mut packets = world.seen.packets.iter();
        let (at, _, packet) = packets.find(|(at, ..)| *at > began + ms(1500)).unwrap();
        assert!((ms(3000)..ms(6000)).contains(&(*at - began)));
        assert!(
            hushvault_edge::packet::Packet::decode(packet)
                .unwrap()
                .has_returned
        );
        returns.insert((*at - began).as_millis() / 100);
    }
    assert!(returns.len() > 5, "they return together");
}

#[test]
fn one_site_that_asks_for_the_longest_wait_holds_nobody() {
    for mut world in worlds(10) {
        world.mood = Box::new(|gateway, _| match gateway.site {
            HOME => Mood::Asks(5100),
            _ => Mood::Serving,
        });
        assert!(world.wait_for_key() < ms(2000));
    }
}

/// See `journal/bugs/one-site-says-overload-twice.md`.
#[test]
fn one_site_that_asks_for_the_longest_wait_at_its_second_refusal_holds_nobody() {
    for mut world in worlds(10) {
        let began = world.now;
        world.mood = Box::new(move |gateway, now| match gateway.site {
            HOME if now < began + ms(20) => Mood::Says(Hint::Overload),
            HOME => Mood::Asks(5100),
            _ => Mood::Serving,
        });
        let wait = world.wait_for_key();
        assert!(wait < ms(3000), "{wait:?}");
    }
}

#[test]
fn a_phone_that_was_told_to_wait_long_takes_silence_for_a_refusal() {
    let mut world = World::new(1, NONE, at_home());
    let began = world.now;
    world.mood = Box::new(move |_, now| match now - began {
        since if since < ms(50) => Mood::Asks(3000),
        since if since < ms(3000) => Mood::Paused,
        _ => Mood::Serving,
    });
    assert_eq!(world.recover(PASSWORD).name(), "key");
    let packets = world.seen.packets.iter();
    let ignored = packets.filter(|(at, ..)| (ms(50)..ms(3000)).contains(&(*at - began)));
    assert_eq!(ignored.count(), 2 * 2, "two sites get two pieces each");
}

#[test]
fn a_site_that_asks_for_the_longest_wait_and_a_silent_one_hold_nobody() {
    for silent in 0..5 {
        let mut world = World::new(1, NONE, at_home());
        world.mood = Box::new(move |gateway, _| match gateway.site {
            HOME => Mood::Asks(5100),
            site if site == silent => Mood::Paused,
            _ => Mood::Serving,
        });
        assert!(world.wait_for_key() < ms(2000));
    }
}

/// The app is frozen while the person fetches their password from another, and its first call is answered meanwhile.
#[test]
fn a_phone_that_was_frozen_in_a_call_leaves_a_silent_site_as_one_that_has_measured_nothing() {
    for (frozen, https_only) in [(2500, false), (9000, false), (9000, true), (600_000, false)] {
        let options = Options {
            https_only,
            ..at_home()
        };
        let mut world = World::new(1, GOOD, options);
        world.run(AppRequest::Prepare, ms(50));
        world.now += ms(frozen);
        world.idle(ms(100));
        world.idle(ms(1000));
        world.mood = Box::new(|gateway, _| match gateway.site {
            HOME => Mood::Paused,
            _ => Mood::Serving,
        });
        let wait = world.wait_for_key();
        assert!(wait < ms(2000), "frozen for {frozen} ms: {wait:?}");
    }
}

#[test]
fn a_link_whose_round_trip_is_too_long_to_believe_still_serves() {
    let link = Link {
        round_trip_ms: 2500..=3000,
        ..NONE
    };
    let mut world = World::new(1, link, at_home());
    assert_eq!(key_of(world.recover(PASSWORD)), KEY);
    assert_eq!(key_of(world.recover(PASSWORD)), KEY);
}
