//! Times a box's cryptography for whole tries, on each path in turn. The argument is the number of rounds.

#[path = "../tests/curves/tries.rs"]
mod tries;

use std::time::{Duration, Instant};

use hushvault_curves::{Checked, unchecked_vectors};

fn main() {
    let rounds: usize =
        (std::env::args().nth(1)).map_or(1024, |n| n.parse().expect("give a number of rounds"));
    let (fleet, start) = (tries::Fleet::new(), Instant::now());
    let mut paths = vec![("library", Checked::new(None))];
    paths.extend(unchecked_vectors().map(|(name, vectors)| (name, Checked::new(Some(vectors)))));
    println!(
        "The tables and the check at the start took {:.1?}.",
        start.elapsed()
    );
    println!(
        "µs a try: the median of each stage, then of the whole. Only the mean includes the sampled checks."
    );
    println!("path    batch envelope    token    share   finish    least   median     mean");
    for calls in [1, 2, 4, 8, 16] {
        let mut samples = vec![Vec::new(); paths.len()];
        for _ in 0..rounds {
            for ((_, path), samples) in paths.iter().zip(&mut samples) {
                samples.push(fleet.serve(path, calls));
            }
        }
        for ((name, _), samples) in paths.iter().zip(samples) {
            let ranked = |stages: std::ops::Range<usize>, rank: usize| {
                let times = samples.iter().map(|it| it[stages.clone()].iter().sum());
                *Vec::<Duration>::from_iter(times)
                    .select_nth_unstable(rank)
                    .1
            };
            let mean = samples.iter().flatten().sum::<Duration>() / rounds as u32;
            let stages = (0..4).map(|stage| ranked(stage..stage + 1, rounds / 2));
            print!("{name:7} {calls:5}");
            for time in stages.chain([ranked(0..4, 0), ranked(0..4, rounds / 2), mean]) {
                print!("{:9.1}", time.as_secs_f64() * 1e6 / calls as f64);
            }
            println!();
        }
    }
}
