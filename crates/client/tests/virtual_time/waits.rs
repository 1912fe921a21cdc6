//! What faults cost a person, and what retries cost the fleet.

use std::sync::Arc;
use std::time::Duration;

use hushvault_client::machine::{Fleet, Session};
use hushvault_client::{Obstacle, Options, Outcome};
use hushvault_protocol::wire::Hint;
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::requests::enroll;
use crate::vault::{COMMIT, PASSWORD};
use crate::world::{
    GOOD, HOME, Link, Mood, NONE, POOR, Udp, World, at_home, credentials, fleet_file, is_finish, ms,
};

/// The links at their slowest, without loss.
fn steady() -> [(Link, Duration); 3] {
    [1, 80, 300].map(|round_trip| {
        (
            Link {
                round_trip_ms: round_trip..=round_trip,
                ..NONE
            },
            ms(round_trip),
        )
    })
}

fn https_only() -> Options {
    Options {
        https_only: true,
        ..at_home()
    }
}

fn both_ways(seeds: u64) -> impl Iterator<Item = (u64, Options)> {
    (0..seeds).flat_map(|seed| [(seed, at_home()), (seed, https_only())])
}

/// The longest wait, over moments at which the phone's own site may fall into this mood.
fn worst_wait(mood: Mood, options: &Options) -> Duration {
    let wait = |from| {
        let mut world = World::new(from, NONE, options.clone());
        world.mood = Box::new(move |gateway, now| {
            if gateway.site == HOME && now >= ms(from) {
                mood
            } else {
                Mood::Serving
            }
        });
        world.wait_for_key()
    };
    (0..100).map(wait).max().unwrap()
}

#[test]
fn a_person_waits_for_two_round_trips_and_a_commit_or_one_if_the_app_prepared() {
    for (link, round_trip) in steady() {
        let mut world = World::new(1, link.clone(), at_home());
        assert_eq!(world.wait_for_key(), round_trip * 2 + COMMIT + ms(1));
        assert_eq!((world.seen.calls.len(), world.seen.handshakes), (2, 0));

        let mut world = World::new(1, link.clone(), at_home());
        world.stretching_takes = ms(400);
        assert_eq!(world.wait_for_key(), ms(400) + round_trip + COMMIT);

        for options in [at_home(), https_only()] {
            let mut world = World::new(1, link.clone(), options.clone());
            world.prepare(ms(3000));
            assert_eq!(world.wait_for_key(), round_trip + COMMIT);

            let mut world = World::new(1, link.clone(), options);
            (world.vault.record, world.vault.version) = (None, 0);
            world.prepare(ms(3000));
            assert_eq!(world.call(enroll(PASSWORD)).name(), "enrolled");
            assert_eq!(world.now, ms(3000) + round_trip + COMMIT);
        }
    }
}

#[test]
fn a_network_that_blocks_datagrams_costs_one_round_trip_more_than_https_alone() {
    for (link, round_trip) in steady() {
        let alone = World::new(1, link.clone(), https_only()).wait_for_key();
        for udp in [Udp::Dropped, Udp::Rejected] {
            let wait = World::new(
                1,
                Link {
                    udp,
                    ..link.clone()
                },
                at_home(),
            )
            .wait_for_key();
            // With no distance a round trip is nothing, and the floor of 100 ms shows.
            assert!(
                wait <= alone
                    + if round_trip > ms(50) {
                        round_trip
                    } else {
                        ms(100)
                    },
                "{wait:?} {alone:?}"
            );
        }
        assert!(
            World::new(
                1,
                Link {
                    udp: Udp::SmallOnly,
                    ..link
                },
                at_home()
            )
            .wait_for_key()
                < ms(5000)
        );
    }
}

#[test]
fn where_datagrams_pass_hardly_any_try_pays_for_a_handshake() {
    for link in [NONE, GOOD, POOR] {
        let handshakes = |seed| {
            let mut world = World::new(seed, link.clone(), at_home());
            let _ = world.call(hushvault_client::machine::AppRequest::Status);
            world.seen.handshakes
        };
        assert!((0..200).map(handshakes).sum::<usize>() <= 8);
    }
}

#[test]
fn a_site_that_fails_at_any_point_of_a_try_costs_little() {
    for (mood, limit) in [
        (Mood::Dead, 350),
        (Mood::Paused, 550),
        (Mood::Cut, 550),
        (Mood::Says(Hint::NoMajority), 350),
    ] {
        let wait = worst_wait(mood, &at_home());
        assert!(wait <= ms(limit), "{wait:?} is over {limit}");
        let limit = if mood == Mood::Says(Hint::NoMajority) {
            490
        } else {
            1060
        };
        assert!(worst_wait(mood, &https_only()) <= ms(limit));
    }
}

#[test]
fn a_refused_connection_moves_the_datagrams_on_when_nothing_else_says_that_a_site_is_dead() {
    for seed in 0..20 {
        let mut world = World::new(seed, NONE, at_home());
        world.mood = Box::new(|gateway, _| {
            if gateway.site == HOME {
                Mood::DeadInACrowd
            } else {
                Mood::Serving
            }
        });
        assert!(world.wait_for_key() <= ms(300));
    }
}

#[test]
fn a_new_phone_leaves_a_silent_site_after_one_probe_elsewhere() {
    for (link, round_trip) in steady() {
        let mut world = World::new(1, link, at_home());
        world.mood = Box::new(|gateway, _| match gateway.site {
            HOME => Mood::Off,
            _ => Mood::Serving,
        });
        let wait = world.wait_for_key();
        assert_eq!(wait, ms(30) + (round_trip + ms(80)) * 3 + COMMIT + ms(1));
        assert_eq!(world.seen.calls.len(), 2);
    }
}

#[test]
fn a_phone_does_not_knock_at_every_gateway_of_a_large_dead_site() {
    let mut file = fleet_file();
    file.sites[HOME] = vec![file.sites[HOME][0].clone(); 12];
    let fleet = Arc::new(Fleet::new(file).unwrap());
    for seed in 0..20 {
        let mut world = World::new(seed, NONE, at_home());
        let mut random = StdRng::seed_from_u64(seed);
        world.session =
            Session::new(fleet.clone(), "ana", credentials(), at_home(), &mut random).unwrap();
        world.mood = Box::new(|gateway, _| {
            if gateway.site == HOME {
                Mood::DeadInACrowd
            } else {
                Mood::Serving
            }
        });
        assert!(world.wait_for_key() <= ms(300));
        assert!(world.seen.connections <= 4, "{}", world.seen.connections);
    }
}

#[test]
fn a_dead_gateways_phones_stay_in_their_site() {
    for (seed, options) in (0..8).zip([at_home(), https_only()].iter().cycle()) {
        let mut world = World::new(seed, NONE, options.clone());
        world.mood = Box::new(|gateway, _| {
            if gateway.number == 0 {
                Mood::Dead
            } else {
                Mood::Serving
            }
        });
        assert!(world.wait_for_key() < ms(105));
    }
}

#[test]
fn without_a_site_the_phone_finds_the_nearest() {
    for seed in 0..20 {
        for (link, round_trip) in steady() {
            let mut world = World::new(
                seed,
                link,
                Options {
                    site: None,
                    https_only: seed % 2 == 0,
                    ..at_home()
                },
            );
            world.prepare(ms(3000));
            assert_eq!(world.wait_for_key(), round_trip + COMMIT, "seed {seed}");
        }
    }
}

#[test]
fn a_gateway_whose_boxes_are_in_another_site_causes_no_hedge() {
    let mut world = World::usual();
    world.conduct = Box::new(|vault, call| {
        let queue = ms(if is_finish(call) { 60 } else { 0 });
        let (takes, reply) = vault.serve(call);
        vec![(takes + queue + ms(100), reply)]
    });
    assert!(world.wait_for_key() < ms(400));
    assert_eq!(world.seen.calls.len(), 2);
}

#[test]
fn a_wrong_password_is_sent_to_two_boxes_at_most() {
    for (link, _) in steady() {
        for options in [at_home(), https_only()] {
            let mut world = World::new(1, link.clone(), options);
            assert_eq!(world.recover("typo").name(), "wrong");
            assert!(
                world
                    .seen
                    .calls
                    .iter()
                    .filter(|call| is_finish(call))
                    .count()
                    <= 2
            );
        }
    }
}

#[test]
fn an_outage_is_told_within_two_seconds_waited_out_with_probes_and_left_soon_after_it_ends() {
    for (seed, options) in (0..40).zip([at_home(), https_only()].iter().cycle()) {
        let mut world = World::new(
            seed,
            NONE,
            Options {
                deadline: ms(60_000),
                ..options.clone()
            },
        );
        world.mood = Box::new(|_, now| {
            if now < ms(30_000) {
                Mood::Says(Hint::NoMajority)
            } else {
                Mood::Serving
            }
        });
        assert!(world.wait_for_key() < ms(32_000));
        assert!(matches!(world.seen.obstacles[..], [(at, Obstacle::NoMajority)] if at <= ms(2000)));

        let late = world
            .seen
            .packets
            .iter()
            .filter(|(at, ..)| (ms(1000)..ms(30_000)).contains(at));
        assert!(late.clone().all(|(_, _, packet)| packet.len() < 50) && late.count() < 45);
        assert!(world.seen.handshakes <= if options.https_only { 14 } else { 0 });
    }
}

/// See `journal/bugs/cut-site-says-no-majority.md`.
#[test]
fn an_app_hears_of_no_lost_majority_while_a_connected_site_has_its_call() {
    for (seed, options) in both_ways(40) {
        let mut world = World::new(seed, NONE, options);
        world.mood = Box::new(|gateway, now| match gateway.site {
            HOME | 0 => Mood::Says(Hint::NoMajority),
            // The others are electing leaders.
            _ if now < ms(2200) => Mood::Cut,
            _ => Mood::Serving,
        });
        world.wait_for_key();
        let told = &world.seen.obstacles;
        assert!(matches!(told[..], [(_, Obstacle::NoAnswer)]), "{told:?}");
    }
}

/// See `journal/bugs/cut-site-says-no-majority.md`.
#[test]
fn an_app_hears_of_no_lost_majority_when_a_second_cut_site_notices_late() {
    for (seed, options) in both_ways(225) {
        let mut world = World::new(seed, NONE, options);
        world.mood = Box::new(move |gateway, now| match gateway.site {
            HOME if now < ms(100 * (seed / 15)) => Mood::Cut,
            0 if now < ms(100 * (seed % 15)) => Mood::Cut,
            HOME | 0 => Mood::Says(Hint::NoMajority),
            _ if now < ms(2200) => Mood::Cut,
            _ => Mood::Serving,
        });
        world.wait_for_key();
        let told = &world.seen.obstacles;
        let is_true = told.iter().all(|(_, it)| *it != Obstacle::NoMajority);
        assert!(is_true, "seed {seed}: {told:?}");
    }
}

/// See `journal/bugs/own-stack-hears-no-majority.md`.
#[test]
fn an_app_with_its_own_stack_hears_of_no_lost_majority_from_one_cut_site() {
    let is_misled = |has_own_stack| {
        let mut world = World::new(0, NONE, https_only());
        world.has_own_stack = has_own_stack;
        world.prepare(ms(1000));
        world.mood = Box::new(|gateway, now| match gateway.site {
            HOME => Mood::Says(Hint::NoMajority),
            _ if now < ms(1000 + 2200) => Mood::Cut,
            _ => Mood::Serving,
        });
        assert!(world.wait_for_key() < Duration::MAX);
        (world.seen.obstacles.iter()).any(|(_, it)| *it == Obstacle::NoMajority)
    };
    assert!(!is_misled(false));
    assert!(!is_misled(true));
}

/// See `journal/bugs/own-stack-hears-no-majority.md`.
#[test]
fn an_open_that_leaves_a_cut_site_for_slow_ones_hears_of_no_lost_majority() {
    for (seed, options) in both_ways(10) {
        let mut world = World::new(seed, NONE, options);
        world.mood = Box::new(|gateway, _| match gateway.site {
            HOME => Mood::Says(Hint::NoMajority),
            _ => Mood::Serving,
        });
        world.conduct = Box::new(|vault, call| vec![(ms(2200), vault.serve(call).1)]);
        world.wait_for_key();
        let told = &world.seen.obstacles;
        assert!(
            told.iter().all(|it| it.1 != Obstacle::NoMajority),
            "{told:?}"
        );
    }
}

/// See `journal/bugs/own-stack-hears-no-majority.md`.
#[test]
fn a_call_that_outlasts_the_loss_of_a_majority_ends_with_the_overload_that_follows() {
    for (seed, options) in both_ways(10) {
        let deadline = ms(40_000);
        let mut world = World::new(
            seed,
            NONE,
            Options {
                deadline,
                ..options
            },
        );
        world.mood = Box::new(|_, now| match now < ms(2000) {
            true => Mood::Says(Hint::NoMajority),
            false => Mood::Asks(1000),
        });
        let outcome = world.recover(PASSWORD);
        assert!(
            matches!(
                outcome,
                Outcome::Refused {
                    reason: Obstacle::Overload
                }
            ),
            "{outcome:?}"
        );
    }
}

#[test]
fn a_call_that_leaves_a_cut_site_for_slow_or_busy_ones_ends_with_their_reason() {
    for (mood, reason) in [
        (Mood::Cut, Obstacle::NoAnswer),
        (Mood::Says(Hint::Overload), Obstacle::Overload),
        (Mood::Asks(3000), Obstacle::Overload),
    ] {
        for seed in 0..10 {
            let mut world = World::new(seed, NONE, at_home());
            world.mood = Box::new(move |gateway, _| match gateway.site {
                HOME => Mood::Says(Hint::NoMajority),
                _ => mood,
            });
            let outcome = world.recover(PASSWORD);
            let (Outcome::Refused { reason: last } | Outcome::Unknown { reason: last }) = outcome
            else {
                panic!("{outcome:?}")
            };
            let told = &world.seen.obstacles;
            assert_eq!([last, told.last().unwrap().1], [reason; 2], "{told:?}");
        }
    }
}

/// See `journal/bugs/silence-passes-for-a-lost-majority.md`.
#[test]
fn the_word_of_too_few_sites_is_told_within_two_seconds_and_not_as_a_lost_majority() {
    for mood in [Mood::Off, Mood::Paused, Mood::Dead, Mood::Says(Hint::NoBox)] {
        for (seed, options) in both_ways(40) {
            let mut world = World::new(seed, NONE, options);
            world.mood = Box::new(move |gateway, _| {
                match [HOME, seed as usize % 5].contains(&gateway.site) {
                    true => Mood::Says(Hint::NoMajority),
                    false => mood,
                }
            });
            let _ = world.recover(PASSWORD);
            let told = world.seen.obstacles.last().unwrap();
            let is_prompt = told.0 <= ms(2000) && told.1 == Obstacle::NoAnswer;
            assert!(is_prompt, "{mood:?}, seed {seed}: {told:?}");
        }
    }
}

#[test]
fn a_majority_that_is_lost_under_a_call_is_told_within_two_seconds() {
    for noticed in (100..1700).step_by(100).map(ms) {
        let mut world = World::usual();
        world.mood = Box::new(move |_, now| {
            if now < noticed {
                Mood::Cut
            } else {
                Mood::Says(Hint::NoMajority)
            }
        });
        assert!(matches!(
            world.recover(PASSWORD),
            Outcome::Unknown {
                reason: Obstacle::NoMajority
            }
        ));
        let told = world.seen.obstacles.last().unwrap();
        assert!(
            told.0 <= ms(2000) && told.1 == Obstacle::NoMajority,
            "{noticed:?}: {told:?}"
        );
    }
}

#[test]
fn a_fleet_in_any_trouble_is_sent_little() {
    for mood in [
        Mood::Dead,
        Mood::Paused,
        Mood::Cut,
        Mood::Says(Hint::Overload),
        Mood::Says(Hint::Working),
    ] {
        for options in [at_home(), https_only()] {
            let mut world = World::new(1, NONE, options);
            world.mood = Box::new(move |_, _| mood);
            // Only gateways that are cut off serve the `open`, and so get a proof.
            assert_eq!(
                world.recover(PASSWORD).name(),
                if mood == Mood::Cut {
                    "unknown"
                } else {
                    "refused"
                }
            );
            assert_eq!(world.now, ms(10_000));
            let seen = &world.seen;
            assert!(seen.obstacles[0].0 <= ms(2000));
            let sent = (seen.packets.len(), seen.calls.len(), seen.handshakes);
            assert!(
                sent.0 <= 100 && sent.1 <= 7 && sent.2 <= 6,
                "{mood:?}: {sent:?}"
            );
        }
    }
}

/// See `journal/the-storm-on-the-world-map.md`.
#[test]
fn the_new_phones_of_two_silent_sites_ask_all_others_by_100_ms_and_spread_evenly() {
    let mut served = [0; 5];
    for seed in 0..300 {
        let mut world = World::new(seed, NONE, at_home());
        world.mood = Box::new(|gateway, _| match gateway.site {
            HOME | 1 => Mood::Off,
            _ => Mood::Serving,
        });
        world.wait_for_key();
        let packets = &world.seen.packets;
        let asks = |site| (packets.iter()).any(|(at, to, _)| *at <= ms(100) && to.site == site);
        assert!((0..5).all(asks), "seed {seed}");
        served[packets.last().unwrap().1.site] += 1;
    }
    assert!(served.iter().all(|phones| *phones < 125), "{served:?}");
}

/// See `journal/bugs/slow-news-of-dead-sites.md`.
#[test]
fn a_site_with_no_power_costs_a_phone_with_only_https_as_little_as_a_dead_one() {
    let wait = worst_wait(Mood::Off, &https_only());
    assert!(wait <= ms(1060), "it waits {wait:?}");
}

/// See `journal/bugs/slow-news-of-dead-sites.md`.
#[test]
fn a_lost_majority_is_told_within_two_seconds_on_a_slow_link() {
    let told = both_ways(5).map(|(seed, options)| {
        let [.., (slowest, _)] = steady();
        let mut world = World::new(seed, slowest, options);
        world.mood = Box::new(|gateway, _| match (gateway.site + 5 - HOME) % 5 {
            0 | 1 => Mood::Off,
            _ => Mood::Says(Hint::NoMajority),
        });
        let _ = world.recover(PASSWORD);
        let mut heard = world.seen.obstacles.iter();
        heard.find(|it| it.1 == Obstacle::NoMajority).map(|it| it.0)
    });
    let told = Vec::from_iter(told);
    let is_prompt = told.iter().all(|it| it.is_some_and(|at| at <= ms(2000)));
    assert!(is_prompt, "it is told after {told:?}");
}

/// See `journal/bugs/slow-news-of-dead-sites.md`.
#[test]
fn an_app_with_its_own_stack_hears_of_a_lost_majority_within_two_seconds() {
    for (seed, first_off) in (0..20).zip((0..5).cycle()) {
        let [.., (slowest, _)] = steady();
        let mut world = World::new(seed / 5, slowest, https_only());
        world.has_own_stack = true;
        world.mood = Box::new(move |gateway, _| match (gateway.site + 5 - first_off) % 5 {
            0 | 1 => Mood::Off,
            _ => Mood::Says(Hint::NoMajority),
        });
        let _ = world.recover(PASSWORD);
        let heard = &world.seen.obstacles;
        assert!(
            heard
                .iter()
                .any(|it| it.1 == Obstacle::NoMajority && it.0 <= ms(2000)),
            "seed {seed}: {heard:?}"
        );
    }
}
