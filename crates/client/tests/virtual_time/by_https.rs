//! How a phone that has only HTTPS gets away from a crowded, slow or silent gateway, and what that costs.

use std::time::Duration;

use hushvault_client::machine::GatewayId;
use hushvault_client::{Options, Outcome};
use hushvault_protocol::wire::Hint;

use crate::world::{
    GOOD, HOME, Link, Mood, NONE, POOR, Udp, World, at_home, fleet_file, is_finish, ms,
};

const TYPING: Duration = ms(3000);

/// Its round trip is 70 ms, and 150 to another site. The home site is in `mood` from `since` on.
fn phone(mood: Mood, since: Duration) -> World {
    let link = Link {
        round_trip_ms: 70..=70,
        ..NONE
    };
    let options = Options {
        https_only: true,
        ..at_home()
    };
    let mut world = World::new(1, link, options);
    world.mood =
        Box::new(
            move |gateway: GatewayId, now| match gateway.site == HOME && now >= since {
                true => mood,
                false => Mood::Serving,
            },
        );
    world
}

fn prepared(mood: Mood, since: Duration) -> World {
    let mut world = phone(mood, since);
    world.prepare(TYPING);
    world
}

#[test]
fn a_crowded_site_costs_a_phone_two_round_trips_and_no_handshake() {
    let mut cold = phone(Mood::Crowded, ms(0));
    assert!(cold.wait_for_key() <= ms(2 * 70 + 4 * 150 + 100));
    assert_eq!(cold.seen.handshakes, 1);
    assert!(prepared(Mood::Crowded, ms(0)).wait_for_key() <= ms(150 + 100));
}

#[test]
fn a_person_who_types_holds_one_connection() {
    assert_eq!(prepared(Mood::Serving, ms(0)).seen.connections, 1);
}

#[test]
fn a_finish_that_is_not_acknowledged_moves_to_a_connection_that_is_ready() {
    let wait = prepared(Mood::Paused, TYPING).wait_for_key();
    assert!(wait <= ms(3 * 150 + 100), "{wait:?}");
}

#[test]
fn a_gateway_that_is_slow_while_the_phone_prepares_is_left_before_the_tap() {
    let wait = prepared(Mood::Slow, ms(0)).wait_for_key();
    assert!(wait <= ms(150 + 100), "{wait:?}");
}

#[test]
fn a_wrong_password_is_posted_once_although_its_verdict_is_slow() {
    let mut world = prepared(Mood::Serving, ms(0));
    world.conduct = Box::new(|vault, call| vec![(ms(400), vault.serve(call).1)]);
    assert!(matches!(world.recover("wrong"), Outcome::Wrong { .. }));
    assert_eq!(
        world
            .seen
            .calls
            .iter()
            .filter(|call| is_finish(call))
            .count(),
        1
    );
    assert_eq!(world.seen.handshakes, 1);
}

#[test]
fn a_gateway_that_acknowledges_and_drops_gains_no_time_by_it() {
    let wait = prepared(Mood::Cut, ms(0)).wait_for_key();
    assert!(
        wait <= ms(5 * 70 + 600 + 110) + ms(3 * 150 + 100),
        "{wait:?}"
    );
}

/// Whether the key comes back, whichever one of the ten gateways serves.
fn finds_the_one_that_serves(others: Mood, has_own_stack: bool) -> bool {
    let phones = [(GOOD, Some(HOME)), (POOR, Some(HOME)), (GOOD, None)];
    phones.into_iter().all(|(mut link, site)| {
        (link.udp, link.loss) = (Udp::Dropped, 0.0);
        (0..10).all(|serving| {
            let mut world = World::new(1, link.clone(), Options { site, ..at_home() });
            world.has_own_stack = has_own_stack;
            world.mood = Box::new(move |it, _| match it.site * 2 + it.number == serving {
                true => Mood::Serving,
                false => others,
            });
            world.wait_for_key() < Duration::MAX
        })
    })
}

#[test]
fn the_one_gateway_of_ten_that_has_power_is_found_within_the_deadline() {
    assert!(finds_the_one_that_serves(Mood::Off, false));
}

#[test]
fn an_apps_own_stack_finds_the_one_gateway_of_ten_that_is_not_silent() {
    assert!(finds_the_one_that_serves(Mood::Paused, true));
}

#[test]
fn the_one_gateway_of_ten_that_is_not_paused_is_found_within_the_deadline() {
    assert!(finds_the_one_that_serves(Mood::Paused, false));
}

#[test]
fn gateways_that_fail_by_datagram_do_not_keep_a_phone_from_those_that_have_only_https() {
    let hints = [Hint::NoBox, Hint::NoMajority, Hint::Overload, Hint::BadPass];
    for mood in hints.map(Mood::Says).into_iter().chain([Mood::Cut]) {
        let (mut world, mut file) = (phone(mood, ms(0)), fleet_file());
        for site in (0..5).filter(|site| *site != HOME) {
            file.sites[site]
                .iter_mut()
                .for_each(|it| it.datagrams = None);
        }
        world.restart_with(file);
        assert!(world.wait_for_key() < Duration::MAX, "{mood:?}");
    }
}

#[test]
fn acknowledgements_by_datagram_do_not_keep_a_phone_from_https_if_no_answer_follows() {
    for link in [NONE, GOOD, POOR] {
        for seed in 0..10 {
            let udp = Udp::SmallRepliesOnly;
            let mut world = World::new(
                seed,
                Link {
                    udp,
                    ..link.clone()
                },
                at_home(),
            );
            assert!(world.wait_for_key() < Duration::MAX, "{seed}");
        }
    }
}

#[test]
fn a_network_that_begins_to_drop_answers_does_not_keep_a_phone_from_https() {
    let far = Link {
        round_trip_ms: 350..=350,
        ..NONE
    };
    for link in [NONE, GOOD, far] {
        for seed in 0..10 {
            let mut world = World::new(seed, link.clone(), at_home());
            world.prepare(TYPING);
            world.link.udp = Udp::SmallRepliesOnly;
            assert!(world.wait_for_key() < Duration::MAX, "{seed}");
        }
    }
}
