//! A population of phones in the ten seconds after a fault begins, with five gateways in each site.
//!
//! ```sh
//! cargo test -p hushvault-client --test virtual_time onset -- --ignored --nocapture
//! ```

use std::sync::Arc;
use std::time::Duration;

use hushvault_client::machine::{Fleet, GatewayId, Session};
use hushvault_protocol::wire::Hint;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::vault::COMMIT;
use crate::world::{
    GOOD, HOME, Link, Mood, NONE, POOR, World, at_home, credentials, fleet_file, is_finish, ms,
};

const TYPING: Duration = ms(3000);
const WINDOW_MS: u64 = 10_000;
const BUSIEST_SITE: f64 = 0.45;

/// What befalls the busiest site: its first so many gateways fall into a mood.
#[derive(Clone, Copy)]
struct Fault(usize, Mood);

const CALM: Fault = Fault(0, Mood::Serving);

#[derive(Clone)]
struct Crowd {
    fleet: Arc<Fleet>,
    link: Link,
    prepared: bool,
    fault: Fault,
}

impl Crowd {
    fn new(link: Link, prepared: bool, fault: Fault) -> Self {
        let mut file = fleet_file();
        file.sites = vec![vec![file.sites[0][0].clone(); 5]; 5];
        Self {
            fleet: Arc::new(Fleet::new(file).unwrap()),
            link,
            prepared,
            fault,
        }
    }

    /// One phone at its tap, which falls anywhere in the window.
    fn phone(&self, seed: u64) -> World {
        let mut random = StdRng::seed_from_u64(seed ^ 0x5eed);
        let mut world = World::new(seed, self.link.clone(), at_home());
        let fleet = self.fleet.clone();
        world.session = Session::new(fleet, "ana", credentials(), at_home(), &mut random).unwrap();
        let onset = TYPING.saturating_sub(ms(random.random_range(0..WINDOW_MS)));
        let lives_there = random.random_bool(BUSIEST_SITE);
        let site = if lives_there { HOME } else { HOME + 1 };
        let Fault(gateways, mood) = self.fault;
        world.mood = Box::new(move |gateway: GatewayId, now| {
            if gateway.site == site && gateway.number < gateways && now >= onset {
                mood
            } else {
                Mood::Serving
            }
        });
        // Real commits vary. This gives about the median and the tail that 45 machines have in calm.
        world.conduct = Box::new(move |vault, call| {
            let (takes, reply) = vault.serve(call);
            let most = if is_finish(call) { 36 } else { 2 };
            vec![(takes + ms(random.random_range(0..most)), reply)]
        });
        if self.prepared {
            world.prepare(TYPING);
        }
        world.now = TYPING;
        world
    }

    fn measure(&self, phones: u64) -> Figures {
        let mut figures = Figures::default();
        for seed in 0..phones {
            let mut world = self.phone(seed);
            figures.waits.push(world.wait_for_key());
            figures.datagrams += world.seen.packets.len() + world.seen.replies;
            figures.calls += world.seen.calls.len();
        }
        figures.waits.sort();
        figures
    }
}

#[derive(Default)]
struct Figures {
    waits: Vec<Duration>,
    /// To and from gateways.
    datagrams: usize,
    calls: usize,
}

impl Figures {
    fn percentile(&self, percent: usize) -> Duration {
        self.waits[self.waits.len() * percent / 100]
    }

    fn for_each_try(&self, count: usize) -> f64 {
        count as f64 / self.waits.len() as f64
    }
}

fn prepared(fault: Fault) -> Figures {
    Crowd::new(GOOD, true, fault).measure(600)
}

#[test]
fn phones_that_have_prepared_at_a_site_that_then_stops_wait_under_450_ms() {
    for mood in [Mood::Paused, Mood::DeadInACrowd, Mood::Dead] {
        let wait = prepared(Fault(5, mood)).percentile(98);
        assert!(wait <= ms(450), "{mood:?}: {wait:?}");
    }
}

/// The wait of a prepared phone whose site is killed so long after the tap.
fn wait_if_killed_after(link: Link, after: Duration) -> Duration {
    let mut world = World::new(1, link, at_home());
    world.prepare(TYPING);
    world.mood = Box::new(move |gateway, now| {
        if gateway.site == HOME && now >= TYPING + after {
            Mood::DeadInACrowd
        } else {
            Mood::Serving
        }
    });
    world.wait_for_key()
}

#[test]
fn a_try_that_was_acknowledged_leaves_a_killed_site_as_soon_as_its_answer_is_late() {
    let link = Link {
        round_trip_ms: 72..=72,
        ..NONE
    };
    let (silence, elsewhere) = (ms(72 * 5 / 4 + 30), ms(72 + 80) + COMMIT);
    let waits = [0, 40, 120].map(|after| wait_if_killed_after(link.clone(), ms(after)));
    let late = silence + ms(110) + elsewhere;
    let expected = [silence + elsewhere, late, late];
    let is_near = |at: usize| waits[at].abs_diff(expected[at]) <= ms(2);
    assert!((0..3).all(is_near), "{waits:?}");
}

/// It adds at most 130 ms, of which the way to another site is 80.
#[test]
fn a_near_gateway_that_was_prompt_with_every_probe_is_left_after_a_short_silence() {
    let wait = wait_if_killed_after(NONE, ms(0));
    assert!(wait <= COMMIT + ms(115), "{wait:?}");
}

#[test]
fn a_near_gateway_whose_probes_have_queued_may_keep_a_call_as_long() {
    let hedged = |seed: &u64| {
        let mut world = World::new(*seed, NONE, at_home());
        world.mood = Box::new(|_, _| Mood::Queued(60));
        world.prepare(TYPING);
        world.wait_for_key();
        world.seen.finishes_at.len() > 1
    };
    assert!((0..300).filter(hedged).count() <= 3);
}

/// Before there were acknowledgements, a silent gateway held a call for 250 ms with no distance.
#[test]
fn a_gateway_that_acknowledges_and_drops_holds_a_near_phone_for_under_250_ms() {
    let mut world = World::usual();
    world.prepare(TYPING);
    world.mood = Box::new(|gateway, _| match gateway.site {
        HOME => Mood::Cut,
        _ => Mood::Serving,
    });
    let wait = world.wait_for_key();
    assert!(wait <= ms(250 + 81) + COMMIT, "{wait:?}");
}

#[test]
fn a_phone_leaves_a_site_whose_gateways_all_turn_slow_while_its_person_types() {
    let link = Link {
        round_trip_ms: 70..=70,
        ..NONE
    };
    let mut world = World::new(1, link, at_home());
    world.prepare(ms(500));
    world.mood = Box::new(|gateway, _| match gateway.site {
        HOME => Mood::Slow,
        _ => Mood::Serving,
    });
    world.idle(ms(1000));
    assert_eq!(world.wait_for_key(), ms(70 + 80) + COMMIT);
}

#[test]
fn a_phone_leaves_a_site_that_is_slow_from_the_start_and_keeps_one_that_is_only_far() {
    for (round_trip, mood, wait) in [(70, Mood::Slow, 70 + 80), (220, Mood::Serving, 220)] {
        let link = Link {
            round_trip_ms: round_trip..=round_trip,
            ..NONE
        };
        let mut world = World::new(1, link, at_home());
        world.mood = Box::new(move |gateway, _| match gateway.site {
            HOME => mood,
            _ => Mood::Serving,
        });
        world.prepare(ms(1300));
        assert_eq!(world.wait_for_key(), ms(wait) + COMMIT);
    }
}

#[test]
fn a_slow_gateway_costs_its_phones_one_silent_round_trip() {
    let wait = prepared(Fault(1, Mood::Slow)).percentile(99);
    assert!(wait <= ms(340), "{wait:?}");
}

#[test]
fn a_phone_leaves_a_gateway_that_fails_while_its_person_types() {
    for mood in [Mood::Slow, Mood::Paused, Mood::Says(Hint::NoMajority)] {
        let mut world = World::usual();
        world.prepare(ms(500));
        let first = world.seen.packets[0].1;
        world.mood = Box::new(move |gateway, _| {
            if gateway == first {
                mood
            } else {
                Mood::Serving
            }
        });
        world.idle(ms(700));
        assert_eq!(world.wait_for_key(), ms(1) + COMMIT, "{mood:?}");
    }
}

/// On 45 machines the late reply often came just before the neighbour's, and the phone then stayed.
#[test]
fn a_late_reply_keeps_no_phone_from_a_neighbour_that_replies_after_it() {
    let link = Link {
        round_trip_ms: 120..=120,
        ..NONE
    };
    let mut world = World::new(1, link, at_home());
    world.prepare(ms(500));
    let first = world.seen.packets[0].1;
    world.mood = Box::new(move |gateway, _| {
        if gateway == first {
            Mood::Slow
        } else {
            Mood::Serving
        }
    });
    world.idle(ms(3000));
    assert_eq!(world.wait_for_key(), ms(120) + COMMIT);
}

#[test]
fn a_screen_that_is_left_open_sends_few_probes_and_then_none() {
    for (mood, most) in [(Mood::Serving, 30), (Mood::Paused, 90)] {
        let mut world = World::usual();
        world.prepare(ms(500));
        let before = world.seen.packets.len();
        world.mood = Box::new(move |_, _| mood);
        world.idle(ms(600_000));
        let probes = &world.seen.packets[before..];
        assert!(probes.len() <= most && probes.iter().all(|(.., probe)| probe.len() == 44));
        assert_eq!(world.session.wake_at(), None);
    }
}

#[test]
fn in_calm_hardly_any_call_is_hedged() {
    for link in [GOOD, POOR] {
        let link = Link {
            loses_replies_too: true,
            ..link
        };
        let figures = Crowd::new(link, true, CALM).measure(600);
        assert!(figures.for_each_try(figures.calls) <= 2.02);
    }
}

/// A box that sees a lane hold a try does not place it again, so only copies that race each other are both charged.
#[test]
fn a_typo_reaches_no_second_gateway_before_it_is_committed() {
    for link in [NONE, GOOD, POOR] {
        let crowd = Crowd::new(link, true, CALM);
        let races = |seed: &u64| {
            let mut world = crowd.phone(*seed);
            assert_eq!(world.recover("typo").name(), "wrong");
            matches!(world.seen.finishes_at[..], [first, second, ..] if second - first < ms(200))
        };
        assert!((0..300).filter(races).count() <= 3);
    }
}

#[test]
fn a_gateway_that_acknowledges_and_drops_gains_no_phones_and_no_time() {
    let liar = Crowd::new(GOOD, false, Fault(1, Mood::Cut)).measure(600);
    assert!(liar.for_each_try(liar.calls) - 2.0 <= 2.0 * BUSIEST_SITE / 5.0);
    // The `open`, the stall, and a call to another site, each at its slowest.
    assert!(liar.percentile(99) <= ms(82 + 2 * 82 + 330 + 160 + 131));
}

#[test]
fn the_phones_of_a_silent_gateway_spread_over_its_neighbours() {
    let crowd = Crowd::new(NONE, false, Fault(1, Mood::Paused));
    let mut moved_to = [0; 5];
    for seed in 0..1000 {
        let mut world = crowd.phone(seed);
        world.wait_for_key();
        let asked = |at: usize| world.seen.packets[at].1;
        if asked(0).number == 0 {
            moved_to[asked(world.seen.packets.len() - 1).number] += 1;
        }
    }
    let moved: usize = moved_to[1..].iter().sum();
    assert!(
        moved_to[1..].iter().all(|to| *to < moved / 2),
        "{moved_to:?}"
    );
}

#[test]
#[ignore = "a benchmark"]
fn model_of_a_faults_onset() {
    let faults = [
        ("calm", CALM),
        ("one gateway slow", Fault(1, Mood::Slow)),
        ("one gateway silent", Fault(1, Mood::Paused)),
        ("one gateway lies", Fault(1, Mood::Cut)),
        ("site slow", Fault(5, Mood::Slow)),
        ("site queues up to 150 ms", Fault(5, Mood::Queued(150))),
        ("site queues up to 300 ms", Fault(5, Mood::Queued(300))),
        ("site paused", Fault(5, Mood::Paused)),
        ("site killed", Fault(5, Mood::DeadInACrowd)),
        ("site killed, and says so", Fault(5, Mood::Dead)),
    ];
    let cell = |crowd: Crowd| {
        let figures = crowd.measure(6000);
        assert!(
            !figures.waits.contains(&Duration::MAX),
            "a phone got no key"
        );
        format!(
            " {} / {} ({:.1}, {:.2}) |",
            figures.percentile(50).as_millis(),
            figures.percentile(99).as_millis(),
            figures.for_each_try(figures.datagrams),
            figures.for_each_try(figures.calls)
        )
    };
    println!(
        "| p50 / p99 (datagrams, calls) | good, prepared | good, cold | poor, prepared | poor, cold |"
    );
    std::thread::scope(|scope| {
        let rows = faults.map(|(name, fault)| {
            let cells = [(GOOD, true), (GOOD, false), (POOR, true), (POOR, false)].map(
                |(link, prepared)| scope.spawn(move || cell(Crowd::new(link, prepared, fault))),
            );
            (name, cells)
        });
        for (name, cells) in rows {
            println!(
                "| {name} |{}",
                cells.map(|cell| cell.join().unwrap()).concat()
            );
        }
    });
}
