//! A phone must not add to the trouble of a whole fleet. See `journal/what-feeds-an-overload.md`.

use hushvault_protocol::wire::Hint;

use crate::vault::PASSWORD;
use crate::world::{GOOD, Mood, NONE, Udp, World, at_home, is_finish, ms};

#[test]
fn a_fleet_that_says_it_is_at_work_is_sent_no_handshake() {
    let mut world = World::usual();
    world.prepare(ms(500));
    world.conduct = Box::new(|vault, call| {
        let (took, reply) = vault.serve(call);
        vec![(if is_finish(call) { ms(4000) } else { took }, reply)]
    });
    assert!(world.wait_for_key() < ms(4100));
    assert_eq!((world.seen.connections, world.seen.handshakes), (0, 0));
}

#[test]
fn an_outage_in_which_two_sites_are_silent_is_waited_out_with_few_probes_and_no_connection() {
    let mut world = World::usual();
    world.prepare(ms(500));
    world.mood = Box::new(|gateway, now| match gateway.site {
        3 | 4 if now > ms(1500) => Mood::Paused,
        _ => Mood::Says(Hint::NoMajority),
    });
    assert_eq!(world.recover(PASSWORD).name(), "unknown");
    let resting = world.seen.packets.iter().filter(|it| it.0 > ms(1500));
    let sent = (resting.count(), world.seen.connections);
    assert!(sent.0 <= 20 && sent.1 == 0, "{sent:?}");
}

#[test]
fn a_resting_phone_whose_datagrams_no_longer_pass_turns_to_https() {
    let mut world = World::usual();
    world.prepare(ms(500));
    world.mood = Box::new(|_, now| match now < ms(2000) {
        true => Mood::Says(Hint::NoMajority),
        false => Mood::Paused,
    });
    assert_eq!(world.recover(PASSWORD).name(), "unknown");
    assert!(world.seen.connections > 0);
}

#[test]
fn a_phone_stays_and_probes_less_while_its_person_types_if_every_gateway_is_late() {
    let mut world = World::usual();
    world.prepare(ms(500));
    let before = world.seen.packets.len();
    world.mood = Box::new(|_, _| Mood::Slow);
    world.idle(ms(15_000));
    let probes = world.seen.packets.len() - before;
    assert!(probes <= 30, "{probes}");
}

#[test]
fn a_phone_that_types_follows_no_gateway_that_is_slower_than_its_late_one() {
    let stays = |seed: &u64| {
        let mut world = World::new(*seed, NONE, at_home());
        world.prepare(ms(500));
        let first = world.seen.packets[0].1;
        world.mood =
            Box::new(
                move |gateway, _| match gateway.site == first.site && gateway != first {
                    true => Mood::Paused,
                    false => Mood::Slow,
                },
            );
        world.idle(ms(700));
        world.mood = Box::new(|_, _| Mood::Serving);
        let before = world.seen.packets.len();
        world.wait_for_key();
        world.seen.packets[before].1 == first
    };
    // A slow gateway loses some probes, and is then rightly left.
    let stayed = (0..100).filter(stays).count();
    assert!(stayed > 60, "{stayed}");
}

/// Each gateway is left before it has an answer to lose. See `journal/bugs/slow-commits-hid-dropped-answers.md`.
#[test]
fn slow_commits_do_not_keep_a_phone_from_https_on_a_network_that_drops_answers() {
    for (link, commit_ms) in [(NONE, 1000), (NONE, 2500), (GOOD, 1000), (GOOD, 1500)] {
        for drops_from_the_start in [true, false] {
            let mut world = World::new(1, link.clone(), at_home());
            world.conduct = Box::new(move |vault, call| {
                let (took, reply) = vault.serve(call);
                vec![(if is_finish(call) { ms(commit_ms) } else { took }, reply)]
            });
            if drops_from_the_start {
                world.link.udp = Udp::SmallRepliesOnly;
            }
            world.prepare(ms(3000));
            world.link.udp = Udp::SmallRepliesOnly;
            let most = ms(if drops_from_the_start { 3000 } else { 5000 });
            let waited = world.wait_for_key();
            assert!(waited < most, "{commit_ms} ms a commit: {waited:?}");
        }
    }
}
