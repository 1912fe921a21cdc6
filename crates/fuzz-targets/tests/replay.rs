//! Replays what the fuzzer starts from and what it has kept.

use hushvault_fuzz_targets::{TARGETS, corpus};

/// Otherwise the fuzzer would spend its time outside the parser.
#[test]
fn every_target_takes_its_seeds_and_turns_down_noise() {
    for (name, make) in TARGETS {
        let mut target = make();
        let seeds = target.seeds();
        let taken = seeds.iter().filter(|seed| target.run(seed)).count();
        let needed = match name {
            // The frames with no entry hold what every box has, or only note a commit.
            "journal" => {
                let has_entry = |seed: &&Vec<u8>| matches!(seed[..], [1, _, _, 0, 1..=u8::MAX, ..]);
                assert!(seeds.iter().filter(has_entry).all(|seed| target.run(seed)));
                25
            }
            // Some frames make no sense out of turn.
            "frame" => seeds.len() / 2 + 1,
            _ => seeds.len(),
        };
        assert!(
            taken >= needed,
            "{name} takes {taken} of its {} seeds",
            seeds.len()
        );
        assert!(!target.run(&[0xf1; 40]), "{name} takes noise");
    }
}

#[test]
fn no_input_of_the_corpus_breaks_a_box() {
    for (name, make) in TARGETS {
        let mut target = make();
        for input in corpus(name) {
            target.run(&input);
        }
    }
}
