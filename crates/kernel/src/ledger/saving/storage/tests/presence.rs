//! What a store may do before it has read its segments. See `journal/presence.md`.

use super::*;
use crate::store::{Stock, mark_of_doubt};

/// The file, and a page of it that opening it does not read.
fn inner_page(copy: &mut Copy) -> (Name, usize) {
    let all = copy.files().segments(Partition::ALL);
    let largest = all.iter().max_by_key(|it| it.name().size).unwrap().name();
    assert!(largest.size > 1);
    (largest, PAGE)
}

#[test]
fn a_store_with_a_rotten_inner_page_is_present_until_that_is_found_and_never_full() {
    let mut copy = Copy::of_scale(5, 64);
    copy.serve(600);
    let (name, at) = inner_page(&mut copy);
    copy.worker.disk.file(&name.to_string())[at] ^= 1;
    copy.restart();
    assert!(copy.ledger.store.is_present());
    assert_eq!(copy.run_checks(), [name]);
    assert_eq!(copy.ledger.store.stock(), Stock::Unchecked);
    copy.scrub(name);
    assert!(!copy.ledger.store.is_present());
    assert!(matches!(copy.ledger.store.stock(), Stock::Lacks(_)));
}

#[test]
fn a_missing_or_short_file_or_a_mark_of_doubt_leaves_a_store_absent() {
    let harms: [fn(&mut Copy, String); 3] = [
        |copy, file| drop(copy.worker.disk.0.remove(&file)),
        |copy, file| copy.worker.disk.file(&file).truncate(PAGE),
        |copy, _| drop(copy.worker.disk.0.insert(mark_of_doubt(0), vec![0])),
    ];
    for harm in harms {
        let mut copy = Copy::new(5);
        copy.serve(600);
        copy.restart();
        // This removes the spare blocks, which could make up for a segment.
        copy.work();
        assert!(copy.ledger.store.is_present() && copy.ledger.chain.from() > 1);
        let all = copy.files().segments(Partition::ALL);
        let name = all.iter().map(|it| it.name()).find(Name::is_old).unwrap();
        harm(&mut copy, name.to_string());
        copy.restart();
        assert!(!copy.ledger.store.is_present());
    }
}

#[test]
fn a_check_takes_back_no_damage_that_a_call_has_met_meanwhile() {
    let mut copy = Copy::of_scale(5, 64);
    copy.serve(600);
    copy.restart();
    let (checks, (name, at)) = (copy.files().checks(), inner_page(&mut copy));
    let before = copy.worker.disk.clone();
    copy.worker.disk.file(&name.to_string())[at] ^= 1;
    assert!(!copy.check().is_empty());
    assert!(checks.into_iter().all(|it| it.run(&before)));
    assert_eq!(copy.ledger.store.stock(), Stock::Unchecked);
    assert_eq!(copy.files().doubted(), [name]);
}

#[test]
fn a_replaced_file_is_needless_only_once_what_replaces_it_has_been_read() {
    let mut copy = Copy::new(5);
    copy.serve(300);
    let earlier = copy.worker.disk.clone();
    copy.serve(600);
    let mut replaced = Vec::from_iter(earlier.0.keys().filter_map(|it| Name::parse(it)));
    replaced.retain(|it| !copy.names().contains(it));
    assert!(replaced.iter().any(|it| it.partition.is_some()));
    assert!(replaced.iter().any(|it| it.partition.is_none()));
    copy.restart();
    assert_eq!(copy.files().needless(replaced.iter().copied()), []);
    assert_eq!(copy.run_checks(), []);
    assert_eq!(copy.files().needless(replaced.iter().copied()), replaced);
}
