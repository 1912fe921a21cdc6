//! Blocks that the fuzzer made and sealed under the true key. See `journal/bugs/a-sealed-block-stops-a-start.md`.

use hushvault_fuzz_targets::TARGETS;

fn is_loaded(block: &[u8]) -> bool {
    let (_, make) = TARGETS.into_iter().find(|it| it.0 == "ledger").unwrap();
    make().run(block)
}

#[test]
fn a_sealed_block_with_half_a_row_counts_as_damaged() {
    assert!(!is_loaded(include_bytes!("short-row.bin")));
}

#[test]
fn a_sealed_block_with_too_many_partitions_counts_as_damaged() {
    assert!(!is_loaded(include_bytes!("many-partitions.bin")));
}
