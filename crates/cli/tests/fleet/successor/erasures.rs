//! An erasure that has taken effect unheard in one fleet, and an enrollment in the other.

use std::collections::HashSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use hushvault_client::{Account, Obstacle, Outcome};
use hushvault_edge::packet::Packet;
use hushvault_protocol::envelope::Envelope;

use super::{Fleets, key_of, typed};
use crate::by_hand::relay;
use crate::rig::*;

/// Says whether a datagram passes, given that and whether it is the phone's.
type Rule = Box<dyn FnMut(&[u8], bool) -> bool + Send>;

/// With the rules of its ways to the old fleet and the new.
fn troubled_phone(fleets: &Fleets) -> (Account, [Arc<Mutex<Rule>>; 2]) {
    let ways = [(); 2].map(|()| Arc::new(Mutex::new(pass())));
    let new = fleets.new.folder().fleet_file().unwrap().fleet;
    let phone = fleets.phone_with(0, Duration::from_secs(5), |file| {
        let way = ways[usize::from(file.fleet == new)].clone();
        let real = file.sites[0][0].datagrams.take().unwrap();
        let gateway = relay(real, move |bytes, from_phone| {
            way.lock().unwrap()(bytes, from_phone)
        });
        file.sites = vec![vec![gateway]];
    });
    (phone, ways)
}

fn pass() -> Rule {
    Box::new(|_, _| true)
}

fn is_finish(bytes: &[u8]) -> bool {
    let call = Packet::decode(bytes).and_then(|it| Envelope::of(it.piece));
    matches!(call, Some(Envelope::Finish(_)))
}

async fn erase_unheard(phone: &mut Account, way: &Mutex<Rule>) {
    let mut has_left = false;
    *way.lock().unwrap() = Box::new(move |bytes, from_phone| {
        has_left |= from_phone && is_finish(bytes);
        from_phone || !has_left
    });
    assert_eq!(phone.erase(typed(0)).await.name(), "unknown");
    *way.lock().unwrap() = pass();
}

/// See `journal/bugs/repeated-erasure-erases-a-later-key.md`.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "slow"]
async fn a_repeated_erasure_spares_a_later_key_in_the_old_fleet() {
    let fleets = Fleets::start().await;
    fleets.new.people().enroll(0..1);
    let (mut phone, [_, new]) = troubled_phone(&fleets);
    erase_unheard(&mut phone, &new).await;
    fleets.old.people().enroll(0..1);
    for _ in 0..2 {
        let _ = phone.erase(typed(0)).await;
    }
    let heard = fleets.old.people().ask_one(recover(0));
    assert_eq!(heard["result"], "key", "it is erased");
}

/// See `journal/bugs/doubts-beside-a-second-write.md`.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "slow"]
async fn an_erasure_that_is_done_is_not_awaited_once_the_name_has_moved() {
    let fleets = Fleets::start().await;
    fleets.old.people().enroll(0..1);
    let (mut phone, [old, new]) = troubled_phone(&fleets);
    erase_unheard(&mut phone, &old).await;
    // The first call brings the name, and the second would store the key.
    let mut calls = HashSet::new();
    *new.lock().unwrap() = Box::new(move |bytes, from_phone| {
        calls.extend((from_phone && is_finish(bytes)).then(|| bytes[17..25].to_vec()));
        calls.len() < 2
    });
    assert_eq!(phone.enroll(typed(0), &key_of(1)).await.name(), "unknown");
    let outcome = fleets.phone(0).resume(&phone.receipt().unwrap()).await;
    assert!(
        !matches!(
            outcome,
            Outcome::Unknown {
                reason: Obstacle::NotYet
            }
        ),
        "{outcome}"
    );
}
