//! One try, replayed on every core for a while.
//!
//! Arithmetic on zeros draws less power, and a processor that draws less may run faster (Hertzbleed). It takes
//! milliseconds to adjust, so tries that alternate would never show that.

use std::hint::black_box;
use std::ops::Range;
use std::time::Instant;

use hushvault_kernel::calls::{Call, Circumstances, Step};
use hushvault_protocol::token::Issuers;
use hushvault_protocol::wire::Aim;

use super::fleet::{Fleet, TIME_OF_DAY};
use super::phone::{Blinding, Phone};
use super::statistics::{Comparison, quantile};
use crate::dice::Dice;

/// About a tenth of a second.
const REPLAYS: usize = 1500;

/// Each seed is one burst, and one sample: the median time of a call in it. Returns what `measure` does.
pub fn measure_sustained(seeds: Range<u64>, blinding: Blinding) -> (String, bool) {
    let (mut times, mut classes, mut controls) = (Vec::new(), Vec::new(), Vec::new());
    for mut dice in seeds.map(Dice::new) {
        let mut fleet = Fleet::found(&mut dice);
        let right = dice.chance(0.5);
        let call = Phone::enroll(&mut fleet, 0, &mut dice).finish(
            right,
            blinding,
            Aim::Recover,
            &mut dice,
        );
        let (keys, issuers) = (&fleet.keys, &Issuers::from(&fleet.issuer));
        let circumstances = Circumstances {
            now: TIME_OF_DAY,
            opening: fleet.opening(),
            issuers,
            shelf: fleet.shelf(),
        };
        let replay = |_| {
            let start = Instant::now();
            let step =
                black_box(Call::unseal(keys, circumstances, &call.bytes, [0; 32]).map(Call::start));
            let time = start.elapsed();
            assert!(matches!(step, Ok(Step::Request(..))));
            time.as_nanos() as f64
        };
        times.push(quantile(
            rayon::broadcast(|_| Vec::from_iter((0..REPLAYS).map(replay))).concat(),
            0.5,
        ));
        classes.push(right);
        controls.push(dice.chance(0.5));
    }
    let comparison = Comparison::new(vec![times]);
    let (difference, control) = (comparison.between(&classes), comparison.between(&controls));
    let table = format!(
        "Bursts: {comparison}\n  right against wrong  {difference}\n  control              {control}\n"
    );
    (table, difference.is_noticed())
}
