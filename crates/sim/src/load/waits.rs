//! How far over the limit of its distances each site's crowd waits, from a box's door to its answer.
//!
//! ```sh
//! cargo test -p hushvault-sim --lib table_of_waits -- --ignored --nocapture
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
#[ignore = "prints a table, and checks nothing"]
fn table_of_waits() {
    let maps = [
        ("even", Map::even(5, Map::EVEN_MS)),
        ("atlantic", Map::atlantic()),
        ("world", Map::world()),
    ];
    let fleets: [(_, &[_]); 4] = [(15, &[]), (15, &[0]), (15, &[0, 2]), (45, &[])];
    let cells =
        Vec::from_iter((fleets.iter()).flat_map(|it| maps.iter().map(move |map| (it, map))));
    let rows = cells.into_par_iter().map(|(&(boxes, down), (name, map))| {
        let sites = excess(map.clone(), boxes, down);
        let [p50, p99] = [0, 1].map(|at| Vec::from_iter(sites.iter().map(|it| it[at].as_millis())));
        format!("| {boxes} | {down:?} | {name} | {p50:?} | {p99:?} |\n")
    });
    let rows: String = rows.collect();
    println!("| boxes | sites down | map | median | p99 |\n{rows}");
}
