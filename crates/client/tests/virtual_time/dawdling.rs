//! Gateways that lie in the clear: by their hints, and by being late on purpose, since timers follow what is measured.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use hushvault_client::Options;
use hushvault_protocol::wire::Hint;

use crate::world::{HOME, Link, Mood, NONE, Udp, World, at_home, is_finish, ms};

/// By datagram, with datagrams blocked, and by HTTPS alone.
fn phones(round_trip_ms: u64) -> [World; 3] {
    [
        (Udp::Passes, false),
        (Udp::Dropped, false),
        (Udp::Passes, true),
    ]
    .map(|(udp, https_only)| {
        let link = Link {
            round_trip_ms: round_trip_ms..=round_trip_ms,
            udp,
            ..NONE
        };
        let options = Options {
            https_only,
            ..at_home()
        };
        World::new(1, link, options)
    })
}

/// The longest wait for the key, whichever way the phone calls and however late the home site is.
fn worst_wait(home: Mood) -> Duration {
    let mut worst = Duration::ZERO;
    for late in (100..2500).step_by(100).map(ms) {
        for is_prepared in [false, true] {
            for mut world in phones(70) {
                world.home_dawdles = late;
                world.mood = Box::new(move |gateway, _| match gateway.site {
                    HOME => home,
                    _ => Mood::Serving,
                });
                if is_prepared {
                    world.prepare(ms(3000));
                }
                worst = worst.max(world.wait_for_key());
            }
        }
    }
    worst
}

#[test]
fn a_site_that_is_late_and_then_silent_cannot_keep_a_phone_until_its_deadline() {
    for mood in [Mood::Paused, Mood::Cut, Mood::Says(Hint::Working)] {
        let wait = worst_wait(mood);
        assert!(wait <= ms(5000), "{mood:?}: {wait:?}");
    }
}

#[test]
fn a_site_that_is_late_in_refusing_cannot_keep_a_phone_until_its_deadline() {
    for hint in [Hint::Overload, Hint::NoMajority, Hint::NoBox] {
        let wait = worst_wait(Mood::Says(hint));
        assert!(wait <= ms(5000), "{hint:?}: {wait:?}");
    }
}

#[test]
fn a_link_that_is_truly_slow_is_still_served() {
    for round_trip_ms in [400, 600, 1000, 1500, 1900] {
        for mut world in phones(round_trip_ms) {
            let wait = world.wait_for_key();
            assert!(
                wait <= ms(5 * round_trip_ms + 100),
                "{round_trip_ms}: {wait:?}"
            );
            assert!(world.seen.calls.len() <= 3 && world.seen.handshakes <= 3);
        }
    }
}

#[test]
fn no_run_of_hints_makes_a_phone_flood_the_fleet_or_spend_two_guesses() {
    const MOODS: [Mood; 9] = [
        Mood::Serving,
        Mood::Cut,
        Mood::Paused,
        Mood::Dead,
        Mood::Crowded,
        Mood::Says(Hint::Working),
        Mood::Says(Hint::NoBox),
        Mood::Says(Hint::GaveUp),
        Mood::Says(Hint::Overload),
    ];
    for seed in 0..300_u64 {
        for mut world in phones(1 + 69 * (seed % 2)) {
            world.mood = Box::new(move |gateway, now| {
                let mut hasher = DefaultHasher::new();
                let spell = now.as_millis() >> (seed % 11);
                (seed, gateway.site, gateway.number, spell).hash(&mut hasher);
                MOODS[hasher.finish() as usize % MOODS.len()]
            });
            // The boxes get every `finish`, and the phone no verdict.
            world.conduct = Box::new(|vault, call| {
                Vec::from_iter(Some(vault.serve(call)).filter(|_| !is_finish(call)))
            });
            assert!(matches!(
                world.recover("typo").name(),
                "refused" | "unknown"
            ));
            assert!(world.vault.wrong.len() <= 1);
            let seen = &world.seen;
            let sent = (seen.packets.len(), seen.calls.len(), seen.handshakes);
            assert!(
                sent.0 <= 150 && sent.1 <= 20 && sent.2 <= 25,
                "{seed}: {sent:?}"
            );
        }
    }
}
