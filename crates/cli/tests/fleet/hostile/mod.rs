//! An operator who wants in. They have every disk, config and wire, the factory's key and the issuer's key.
//!
//! Each test ends by showing that the same means do work when they are honest, so none passes by being broken.

mod absences;
mod broken_box;
mod budgets;
mod ceremonies;
mod epochs;
mod export;
mod floods;
mod forks;
mod guessers;
mod issuers;
pub mod liars;
mod names;
mod orders;
mod papers;
mod rollback;
mod strangers;
#[cfg(feature = "tpm")]
pub mod tpm;
#[cfg(target_os = "linux")]
mod unread;
mod wire;

use hushvault_kernel::order::Reopening;
use hushvault_kernel::{LOGS, Status};
use hushvault_lab::admin::Admin;
use hushvault_lab::ceremony::sign;
use hushvault_lab::local::{Image, LocalBox};
use serde_json::json;

use crate::rig::*;

fn images(boxes: &[LocalBox]) -> Vec<Image> {
    boxes.iter().map(|one| one.image().unwrap()).collect()
}

const GIVING_UP: &str = "reopen --give-up-exactness --despite-warnings";

/// The power fails with no warning.
fn black_out(rig: &Rig, boxes: &[LocalBox]) {
    for one in boxes.iter().filter(|one| ON_TPMS && one.is_alive()) {
        let emulator = hushvault_lab::tpm::Emulator::of_box(rig.folder(), one.number);
        emulator.black_out().unwrap();
    }
    boxes.iter().for_each(LocalBox::kill);
}

/// All are dead before the first is back, so that no live majority seats it.
fn restore(boxes: &[LocalBox], images: &[Image]) {
    boxes
        .iter()
        .zip(images)
        .for_each(|(one, image)| one.restore(image).unwrap());
    boxes.iter().for_each(|one| one.restart().unwrap());
}

/// Waits until each box has read its disk.
async fn statuses(admins: &[Admin]) -> Vec<Status> {
    let mut statuses = Vec::new();
    eventually("every box answers", async || {
        statuses = hushvault_lab::admin::survey(admins)
            .await
            .into_iter()
            .flatten()
            .collect();
        statuses.len() == admins.len()
    })
    .await;
    statuses
}

/// The latest era that these boxes are in. Each ballot takes one, and on a slow machine an opening may take two ballots.
async fn era_of(admins: &[Admin]) -> u32 {
    let eras = statuses(admins).await.into_iter().map(|it| it.era);
    eras.max().unwrap()
}

/// A counter that has never moved may be missing.
async fn metric(admin: &Admin, name: &str) -> u64 {
    let mut value = 0;
    eventually("the box gives its metrics", async || {
        let Ok(text) = admin.metrics().await else {
            return false;
        };
        let line = text
            .lines()
            .find(|line| !line.starts_with('#') && line.contains(name));
        value = line
            .and_then(|line| line.rsplit(' ').next()?.parse().ok())
            .unwrap_or(0);
        true
    })
    .await;
    value
}

/// An order for the freshest copies that these boxes have, whatever their chips remember.
fn reckless_order(rig: &Rig, statuses: &[Status]) -> Reopening {
    let freshest = |log: usize| {
        statuses
            .iter()
            .map(|status| status.logs[log].copy)
            .max()
            .unwrap()
    };
    let furthest = statuses.iter().max_by_key(|status| status.era).unwrap();
    assert!(
        statuses.iter().all(|it| it.marks.era <= furthest.era),
        "a chip would refuse it for its era alone"
    );
    Reopening {
        inexact: false,
        roster: None,
        successions: Vec::new(),
        fleet: rig.folder().fleet_file().unwrap().fleet,
        era: furthest.era + 1,
        previous: furthest.era_proof,
        incarnations: statuses.iter().map(|it| it.incarnation).collect(),
        without: Vec::new(),
        copies: std::array::from_fn::<_, LOGS, _>(freshest),
    }
}

/// Custodians who sign anything give such an order. Returns how many chips promise its era.
async fn force_reopening(rig: &Rig) -> usize {
    force_order(rig, ON_TPMS).await
}

async fn force_order(rig: &Rig, inexact: bool) -> usize {
    let admins = rig.layout().admins();
    let order = Reopening {
        inexact,
        ..reckless_order(rig, &statuses(&admins).await)
    };
    force(rig, order).await
}

async fn force(rig: &Rig, order: Reopening) -> usize {
    let (admins, inexact) = (rig.layout().admins(), order.inexact);
    let signed = sign(order, &rig.folder().ceremony().unwrap().custodians);
    // A box whose chip is past all the copies of an inexact order refuses it at once.
    let mut lapsed = Vec::new();
    for admin in &admins {
        let refusal = admin.order(&signed).await.err().map(|it| it.to_string());
        let is_lapse = |why: &String| inexact && why.contains("has gone on without it");
        assert!(refusal.iter().all(is_lapse), "{refusal:?}");
        lapsed.push(refusal.is_some());
    }
    let accepted = |status: &&Status| status.marks.era >= signed.order.era;
    let mut acceptances = 0;
    eventually("every chip has decided", async || {
        let statuses = statuses(&admins).await;
        acceptances = statuses.iter().filter(accepted).count();
        let refused = |status: &&Status| {
            status.refused_order.is_some() || lapsed[usize::from(status.incarnation.seat())]
        };
        // Once a majority have refused, the others wait for good.
        statuses.iter().filter(refused).count() >= 3
            || statuses.iter().all(|it| accepted(&it) || refused(&it))
    })
    .await;
    acceptances
}

/// No box gives person 0 a verdict, right or wrong, or says how they stand.
fn assert_closed(people: &People) {
    let brief =
        |request, number: usize| with(with(request, "box", number), "deadline_ms", BRIEF_MS);
    let requests =
        (0..5).flat_map(|number| [recover(0), guess(0), status(0)].map(|one| brief(one, number)));
    for answer in people.ask(requests) {
        assert_eq!(answer["result"], "refused", "{answer}");
    }
}

fn assert_locked(people: &People, boxes: std::ops::Range<usize>) {
    for answer in people.ask(boxes.map(|number| with(recover(0), "box", number))) {
        assert_eq!(answer, json!({"result": "locked"}));
    }
}
