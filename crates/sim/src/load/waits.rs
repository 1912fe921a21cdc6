//! How far over the limit of its distances each site's crowd waits, from a box's door to its answer.
//!
//! ```sh
//! cargo test -p hushvault-sim --lib load::waits -- --ignored --nocapture
//! ```

use std::time::Duration;

use hushvault_map::Map;
use rayon::prelude::*;

use crate::Options;
use crate::agenda::{millis, seconds};
use crate::world::World;

/// For each site that is up, its median and its p99 over its limit. A sync takes 3 to 5 ms.
fn excess(map: Map, boxes: usize, down: &[usize]) -> Vec<[Duration; 2]> {
    let map = &*Box::leak(Box::new(map));
    let options = Options {
        boxes,
        load: true,
        map: Some(map),
        ..crate::tests::FIVE
    };
    let mut world = World::with_plan(0, options, |plan| {
        (plan.disk_latency, plan.hostility, plan.uplink_mb_s) = (millis(2), 0.0, 1000.0);
        plan.block_facts = 2048;
    });
    (world.machines.iter_mut()).for_each(|it| it.sync_time = millis(3));
    world.open_first().unwrap();
    // Each log goes home first.
    world.run_for(seconds(6)).unwrap();
    world.enroll_crowd().unwrap();
    for machine in 0..boxes {
        if down.contains(&world.site_of(machine)) {
            world.kill(machine);
        }
    }
    let elections = seconds(if down.is_empty() { 1 } else { 5 });
    world.run_for(elections).unwrap();
    world.crowd.waits.clear();
    world.run_for(seconds(2)).unwrap();
    let of_site = |site| {
        let here = (world.crowd.waits.iter()).filter(|(at, _)| world.site_of(*at) == site);
        let mut waits = Vec::from_iter(here.map(|(_, wait)| *wait));
        waits.sort_unstable();
        let limit = millis(map.commit_ms(site, down).unwrap());
        [50, 99].map(|percent| waits[waits.len() * percent / 100] - limit)
    };
    let up = (0..map.sites()).filter(|site| !down.contains(site));
    up.map(of_site).collect()
}

#[test]
#[ignore = "slow"]
fn each_sites_p99_is_within_30_ms_of_its_limit_on_every_map_and_with_a_site_down() {
    let cells = ["even", "atlantic", "world"].map(|map| [(map, &[][..]), (map, &[0])]);
    cells.as_flattened().par_iter().for_each(|(map, down)| {
        let sites = excess(map.parse().unwrap(), 15, down);
        println!("{map}, without {down:?}: {sites:.0?}");
        assert!(sites.iter().all(|[_, p99]| *p99 <= millis(30)));
    });
}
