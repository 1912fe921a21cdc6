//! `seeds FIRST COUNT [boxes=N] [map=NAME] [amendments] [tpm] [hostile] [load] [resizing] [trace]`: the simulator alone, which builds much sooner than
//! `hushvault simulate`. `verification/planted/run` builds it once for every bug.

use hushvault_sim::Options;

fn main() -> std::process::ExitCode {
    let words: Vec<_> = std::env::args().skip(1).collect();
    let [first, count]: [u64; 2] = [0, 1].map(|at| words[at].parse().expect("a number of seeds"));
    let has = |flag| words.iter().any(|word| word == flag);
    let boxes = words
        .iter()
        .find_map(|word| word.strip_prefix("boxes=")?.parse().ok())
        .unwrap_or(5);
    let map = words.iter().find_map(|word| word.strip_prefix("map="));
    let options = Options {
        boxes,
        amendments: has("amendments"),
        tpm: has("tpm"),
        hostile: has("hostile"),
        load: has("load"),
        map: map.map(|name| &*Box::leak(Box::new(name.parse().expect("a map")))),
        trace: has("trace"),
    };
    let totals = match has("resizing") {
        true => hushvault_sim::resizings(first..first + count, options),
        false => hushvault_sim::seeds(first..first + count, options),
    };
    println!("{totals}");
    u8::from(!totals.failures.is_empty()).into()
}
