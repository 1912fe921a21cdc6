//! A model of the three links, by which the timers were chosen. It measures nothing of a real fleet.
//!
//! ```sh
//! cargo test -p hushvault-client --test virtual_time model -- --ignored --nocapture
//! ```

use std::time::Duration;

use hushvault_client::Options;

use crate::world::{GOOD, Link, NONE, POOR, Udp, World, at_home, ms};

const TRIES: u64 = 10_000;

fn row(name: &str, link: &Link, options: &Options) -> String {
    let mut row = format!("| {name} |");
    for prepared in [false, true] {
        let (mut waits, mut costs) = (Vec::<Duration>::new(), [0; 4]);
        for seed in 0..TRIES {
            let mut world = World::new(seed, link.clone(), options.clone());
            if prepared {
                world.prepare(ms(3000));
            }
            waits.push(world.wait_for_key());
            let seen = &world.seen;
            let cost = [
                seen.packets.len(),
                seen.calls.len(),
                seen.connections,
                seen.handshakes,
            ];
            costs = std::array::from_fn(|at| costs[at] + cost[at]);
        }
        waits.sort();
        assert!(
            !waits.contains(&Duration::MAX),
            "a phone got no key: {name}"
        );
        let at = |thousandths: usize| waits[waits.len() * thousandths / 1000].as_millis();
        row += &format!(" {} / {} / {} |", at(500), at(990), at(999));
        if prepared {
            row.extend(costs.map(|cost| format!(" {:.2} |", cost as f64 / TRIES as f64)));
        }
    }
    row
}

#[test]
#[ignore = "a benchmark"]
fn model_of_the_links() {
    let (usual, copies) = (at_home(), |copies| Options {
        copies,
        ..at_home()
    });
    let https = Options {
        https_only: true,
        ..at_home()
    };
    let mut rows = vec![
        ("none".to_owned(), NONE, usual.clone()),
        ("none, HTTPS only".into(), NONE, https.clone()),
    ];
    for (name, link) in [("good", GOOD), ("poor", POOR)] {
        let variants = [
            ("1 copy", link.clone(), copies(1)),
            ("2 copies", link.clone(), usual.clone()),
            ("3 copies", link.clone(), copies(3)),
            (
                "loss both ways",
                Link {
                    loses_replies_too: true,
                    ..link.clone()
                },
                usual.clone(),
            ),
            (
                "loss in bursts of 5 ms",
                Link {
                    burst_ms: Some(5),
                    ..link.clone()
                },
                usual.clone(),
            ),
            (
                "loss in bursts of 20 ms",
                Link {
                    burst_ms: Some(20),
                    ..link.clone()
                },
                usual.clone(),
            ),
            ("HTTPS only", link.clone(), https.clone()),
            (
                "datagrams blocked",
                Link {
                    udp: Udp::Dropped,
                    ..link
                },
                usual.clone(),
            ),
        ];
        rows.extend(
            variants.map(|(variant, link, options)| (format!("{name}, {variant}"), link, options)),
        );
    }
    println!(
        "| p50 / p99 / p99.9 in ms | cold | prepared | packets | calls to boxes | TCP | TLS |"
    );
    std::thread::scope(|scope| {
        let spawn = |(name, link, options): (String, _, _)| {
            scope.spawn(move || row(&name, &link, &options))
        };
        let running: Vec<_> = rows.into_iter().map(spawn).collect();
        running
            .into_iter()
            .for_each(|row| println!("{}", row.join().unwrap()));
    });
}
