//! `timing FIRST COUNT [zero] [memo | sustained]`: times 1,000 tries for each seed, up to their commit, and fails if right and wrong
//! passwords differ. With `zero`, the phone does not blind its share. With `memo`, each try brings that of a right one.
//! With `sustained`, each seed is one try that every core replays. Build it with `--release`.

use hushvault_sim::timing::{Blinding, measure, measure_sustained};

fn main() -> std::process::ExitCode {
    let words: Vec<_> = std::env::args().skip(1).collect();
    let [first, count]: [u64; 2] = [0, 1].map(|at| words[at].parse().expect("a number of seeds"));
    let has = |flag| words.iter().any(|word| word == flag);
    let blinding = if has("zero") {
        Blinding::Zero
    } else {
        Blinding::Honest
    };
    let (table, leaks) = match has("sustained") {
        true => measure_sustained(first..first + count, blinding),
        false => measure(first..first + count, blinding, has("memo")),
    };
    print!("{table}");
    u8::from(leaks).into()
}
