//! How long a log stands still at any box, under the crowd, when links break or boxes stop.
//!
//! ```sh
//! cargo test -p hushvault-sim --lib load::gaps -- --include-ignored --nocapture
//! ```

use std::collections::BTreeSet;
use std::time::Duration;

use hushvault_kernel::LOGS;
use rayon::prelude::*;

use super::crowd::PEAK;
use super::{BOXES, SCALE};
use crate::Options;
use crate::agenda::{millis, seconds};
use crate::ailments::Ailment;
use crate::clients::{Manner, Op, account_id};
use crate::world::World;

const STEP: Duration = millis(10);

/// A loaded fleet, and what its watched boxes have seen since it was calm.
struct Scene {
    world: World,
    watched: Vec<usize>,
    /// For each box and log, what it has applied, and since when.
    applied: Vec<[(u64, Duration); LOGS]>,
    busy_log: usize,
    first_terms: u64,
    gap: Duration,
    /// How many of the crowd had been served by each step.
    served: Vec<usize>,
    refusing_sites: BTreeSet<usize>,
}

#[derive(Debug)]
struct Seen {
    /// The longest that a watched box applied nothing of some log.
    gap: Duration,
    /// The share of the crowd that the worst sliding second served. No gateway or phone adds to its waits.
    percent: usize,
    /// In so many sites, one of them found that it had no majority.
    refusing_sites: usize,
    has_bypassed: bool,
    elections: u64,
}

impl Scene {
    fn new(map: &str, seed: u64) -> Self {
        let options = Options {
            boxes: BOXES,
            load: true,
            map: Some(Box::leak(Box::new(map.parse().unwrap()))),
            ..crate::tests::FIVE
        };
        let mut world = World::with_plan(seed, options, |plan| {
            (plan.disk_latency, plan.hostility, plan.uplink_mb_s) = (millis(2), 0.0, 1000.0);
            (plan.block_facts, plan.faults_before_opening) = (2048, false);
        });
        (world.machines.iter_mut()).for_each(|it| it.sync_time = millis(3));
        world.open_first().unwrap();
        // Each log goes home first.
        world.run_for(seconds(8)).unwrap();
        world.enroll_crowd().unwrap();
        world.run_for(millis(1500 + 130 * seed)).unwrap();
        world.totals.notices.clear();
        Self {
            watched: (0..BOXES).collect(),
            applied: vec![[(0, world.now()); LOGS]; BOXES],
            busy_log: 0,
            first_terms: terms(&world),
            gap: Duration::ZERO,
            served: vec![world.crowd.waits.len()],
            refusing_sites: BTreeSet::new(),
            world,
        }
    }

    fn watch(&mut self, span: Duration) {
        for _ in 0..span.as_millis() / STEP.as_millis() {
            // The crowd's tries go to any lane, so a log that is led far from home would be idle.
            self.busy_log = (self.busy_log + 1) % LOGS;
            let home = |it: &usize| self.world.keys.hash(&account_id(*it)).home();
            let account = (60..).find(|it| home(it) == self.busy_log).unwrap();
            let at = Manner::only_at(self.world.dice.pick(&self.watched));
            self.world.call(account, Op::Status, at, seconds(1));
            self.world.run_for(STEP).unwrap();
            self.served.push(self.world.crowd.waits.len());
            let now = self.world.now();
            for &machine in &self.watched {
                let site = self.world.site_of(machine);
                let vault = &self.world.process(machine).engine.vault;
                (self.refusing_sites).extend((!vault.state().hears_a_majority()).then_some(site));
                for (log, last) in vault.status().logs.iter().zip(&mut self.applied[machine]) {
                    self.gap = self.gap.max(now - last.1);
                    if log.applied != last.0 {
                        *last = (log.applied, now);
                    }
                }
            }
        }
    }

    fn ways(&self, sites: &[(usize, usize)]) -> Vec<(usize, usize)> {
        let boxes = |site| self.world.boxes_in(site).into_iter();
        let between = |&(a, b): &_| boxes(a).flat_map(move |it| boxes(b).map(move |to| (it, to)));
        sites.iter().flat_map(between).collect()
    }

    /// Cuts the way from the first site of each pair to the second, and then heals it for as long.
    fn cut(&mut self, sites: &[(usize, usize)], span: Duration) {
        let ways = self.ways(sites);
        self.world.network.cut(&ways);
        self.watch(span);
        self.world.network.heal(&ways);
        self.watch(span.min(seconds(2)));
    }

    fn afflict(&mut self, boxes: &[usize], ailment: Ailment) {
        self.watched.retain(|it| !boxes.contains(it));
        (boxes.iter()).for_each(|it| self.world.afflict(*it, ailment).unwrap());
        if ailment == Ailment::Dead {
            self.world.relink();
        }
    }

    fn lose_sites(&mut self, sites: &[usize], ailment: Ailment) {
        let boxes = Vec::from_iter(sites.iter().flat_map(|it| self.world.boxes_in(*it)));
        self.afflict(&boxes, ailment);
        self.watch(seconds(2));
    }

    fn leader(&self, log: usize) -> usize {
        let status = self.world.status(self.watched[0]).unwrap();
        status.logs[log].leader.unwrap().into()
    }
}

fn terms(world: &World) -> u64 {
    let statuses = world.statuses();
    let latest = |log: usize| statuses.iter().map(|it| it.logs[log].term).max();
    (0..LOGS).filter_map(latest).sum()
}

/// Plays the fault in four seeds on the even map and on the world's, where no gap may be longer than `longest_ms`.
fn play(name: &str, longest_ms: [u64; 2], fault: impl Fn(&mut Scene, usize) + Sync) -> Vec<Seen> {
    let run = |number: usize| {
        let mut scene = Scene::new(["even", "world"][number / 4], number as u64 % 4);
        fault(&mut scene, number % 4);
        let steps = (1000 / STEP.as_millis() as usize).min(scene.served.len() - 1);
        let seconds = scene.served.windows(1 + steps);
        let fewest = seconds.map(|it| it[it.len() - 1] - it[0]).min();
        Seen {
            gap: scene.gap,
            percent: 100 * fewest.unwrap()
                / (PEAK / SCALE * steps * STEP.as_millis() as usize / 1000),
            refusing_sites: scene.refusing_sites.len(),
            has_bypassed: scene.world.totals.notices.contains_key("bypassing"),
            elections: terms(&scene.world) - scene.first_terms,
        }
    };
    let seen: Vec<Seen> = (0..8).into_par_iter().map(run).collect();
    let words = |it: &Seen| {
        (
            it.gap.as_millis(),
            it.percent,
            it.elections,
            it.refusing_sites,
        )
    };
    let all = Vec::from_iter(seen.iter().map(words));
    println!("{name}: (gap, percent served, elections, refusing sites) {all:?}");
    for (seen, ms) in seen.chunks(4).zip(longest_ms) {
        assert!(seen.iter().all(|it| it.gap <= millis(ms)), "{name}");
    }
    assert!(seen.iter().all(|it| it.percent >= 50), "{name}");
    // With São Paulo as the hub, Singapore is half a second from all the others. Its apps are better served elsewhere.
    let allowed = |number| usize::from(name == "hub" && number == 7);
    assert!(
        (0..)
            .zip(&seen)
            .all(|(n, it)| it.refusing_sites <= allowed(n)),
        "{name}"
    );
    seen
}

fn assert_no_election(seen: &[Seen]) {
    assert!(seen.iter().all(|it| it.elections == 0), "{seen:?}");
}

#[test]
#[ignore = "slow"]
fn a_cut_between_two_sites_is_soon_gone_round() {
    assert_no_election(&play("cut", [400, 600], |scene, n| {
        scene.cut(&[(n, n + 1), (n + 1, n)], seconds(5));
    }));
}

#[test]
#[ignore = "slow"]
fn a_cut_in_one_direction_is_soon_gone_round() {
    assert_no_election(&play("one way", [400, 600], |scene, n| {
        scene.cut(&[(n + 1, n)], seconds(3));
    }));
}

#[test]
#[ignore = "slow"]
fn a_link_that_flaps_is_soon_gone_round() {
    assert_no_election(&play("flapping", [400, 600], |scene, n| {
        let span = millis([700, 300, 150, 1100][n]);
        (0..3).for_each(|_| scene.cut(&[(n, n + 1), (n + 1, n)], span));
    }));
}

#[test]
#[ignore = "slow"]
fn the_fleet_goes_on_when_only_one_site_reaches_the_others() {
    play("hub", [600, 900], |scene, hub| {
        let all = (0..5).flat_map(|a| (0..5).map(move |b| (a, b)));
        let spokes = Vec::from_iter(all.filter(|&(a, b)| a != b && a != hub && b != hub));
        scene.cut(&spokes, seconds(4));
    });
}

#[test]
#[ignore = "slow"]
fn a_site_that_hears_nothing_soon_loses_its_log() {
    play("deaf", [1150, 1550], |scene, deaf| {
        let others = (0..5).filter(|it| *it != deaf);
        let ways = scene.ways(&Vec::from_iter(others.map(|it| (it, deaf))));
        let inside = scene.world.boxes_in(deaf);
        scene.watched.retain(|it| !inside.contains(it));
        scene.world.network.cut(&ways);
        scene.watch(seconds(3));
    });
}

#[test]
#[ignore = "slow"]
fn the_logs_of_two_dead_sites_soon_go_on() {
    play("two die", [400, 1000], |scene, n| {
        scene.lose_sites(&[n, n + 1], Ailment::Dead);
    });
}

/// See `journal/bugs/false-bypasses-hold-up-an-election.md`.
#[test]
#[ignore = "slow"]
fn links_that_have_just_stalled_do_not_delay_the_heirs_of_dead_sites() {
    play("stalls, and two die", [1000, 1400], |scene, _| {
        let others = [(0, 3), (0, 4), (3, 4)].into_iter();
        let ways = Vec::from_iter(others.flat_map(|(a, b)| [(a, b), (b, a)]));
        scene.cut(&ways, millis(400));
        // Every box has then sent a report since.
        scene.watch(millis(250));
        scene.lose_sites(&[1, 2], Ailment::Dead);
    });
}

#[test]
#[ignore = "slow"]
fn the_log_of_a_silent_site_soon_goes_on() {
    play("one pauses", [750, 1100], |scene, n| {
        scene.lose_sites(&[n], Ailment::Paused);
    });
}

#[test]
#[ignore = "slow"]
fn the_logs_of_two_silent_sites_soon_go_on() {
    play("two pause", [750, 1250], |scene, n| {
        scene.lose_sites(&[n, n + 1], Ailment::Paused);
    });
}

#[test]
#[ignore = "slow"]
fn a_dead_leader_is_soon_followed_though_boxes_are_down_in_three_sites() {
    play("leader dies", [400, 800], |scene, n| {
        let leaders = Vec::from_iter((0..LOGS).map(|log| scene.leader(log)));
        let spare =
            |site| (scene.world.boxes_in(site).into_iter()).rfind(|it| !leaders.contains(it));
        let down = Vec::from_iter((0..3).filter_map(spare));
        scene.afflict(&down, Ailment::Dead);
        scene.watch(seconds(3));
        scene.afflict(&[leaders[n]], Ailment::Dead);
        scene.watch(seconds(2));
    });
}

#[test]
#[ignore = "slow"]
fn a_pause_shorter_than_the_timeout_costs_no_election_and_no_bypass() {
    let seen = play("short pause", [700, 900], |scene, n| {
        for boxes in [vec![scene.leader(n)], scene.world.boxes_in(n + 1)] {
            scene.afflict(&boxes, Ailment::Paused);
            scene.watch(millis(380));
            boxes.iter().for_each(|it| scene.world.resume(*it));
            scene.watch(seconds(1));
        }
    });
    assert_no_election(&seen);
    assert!(seen.iter().all(|it| !it.has_bypassed), "{seen:?}");
}

/// Each of the journal's jobs then takes 300 ms, and an entry waits for up to two.
#[test]
#[ignore = "slow"]
fn most_disks_turning_slow_at_once_costs_no_election() {
    assert_no_election(&play("slow disks", [700, 900], |scene, _| {
        for index in scene.world.dice.sample(0..BOXES, 12) {
            scene.world.machines[index].sync_time = millis(300);
        }
        scene.watch(seconds(2));
    }));
}
