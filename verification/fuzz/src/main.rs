//! Hands libFuzzer's inputs to the target that `FUZZ_TARGET` names. `verification/fuzz/run` starts it.

#![no_main]

use std::cell::RefCell;
use std::{env, fs};

use hushvault_fuzz_targets::{TARGETS, Target};

thread_local! {
    static TARGET: RefCell<Box<dyn Target>> = RefCell::new(start());
}

/// Also writes the seeds and the committed corpus to `FUZZ_SEEDS`, before libFuzzer reads that folder.
fn start() -> Box<dyn Target> {
    let name = env::var("FUZZ_TARGET").expect("start this with verification/fuzz/run");
    let (_, make) = TARGETS
        .iter()
        .find(|(known, _)| *known == name)
        .expect("no such target");
    let target = make();
    if let Ok(folder) = env::var("FUZZ_SEEDS") {
        let inputs = target
            .seeds()
            .into_iter()
            .chain(hushvault_fuzz_targets::corpus(&name));
        for (number, input) in inputs.enumerate() {
            fs::write(format!("{folder}/seed-{number}"), input).expect("the folder exists");
        }
    }
    target
}

libfuzzer_sys::fuzz_target!(init: TARGET.with(|_| ()), |input: &[u8]| {
    TARGET.with_borrow_mut(|target| target.run(input));
});
