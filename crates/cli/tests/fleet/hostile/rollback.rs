//! Turning back time, to get a locked account's guesses again.

use hushvault_chip::{ChipKey, HeldChip};
use hushvault_kernel::hardware::Chip;
use hushvault_kernel::order::SignedOrder;

use super::*;
use crate::chips::Copied;
use crate::custodians::{FOUNDERS, command, signed, submit};

#[tokio::test]
#[ignore = "slow"]
async fn a_stale_minority_woken_beside_a_majority_restored_to_the_same_moment_serves_nobody() {
    let rig = Rig::five().await;
    let (people, (majority, minority)) = (rig.people(), rig.boxes().split_at(3));
    people.enroll(0..1);
    (0..5).for_each(|number| people.recover(0..1, 10, Some(number)));
    let era = era_of(&rig.layout().admins()).await;
    minority.iter().for_each(LocalBox::pause);
    // While a link lasts, news of the guesses would wait in the sleepers' sockets.
    for one in majority {
        eventually("the sleepers' links are down", async || {
            metric(&one.admin, "peer_links").await == 2
        })
        .await;
    }
    let old = images(majority);
    people.lock(0);
    majority.iter().for_each(LocalBox::kill);
    let latest = images(majority);

    restore(majority, &old);
    minority.iter().for_each(LocalBox::resume);
    for one in rig.boxes() {
        let settled =
            async || metric(&one.admin, "peer_links").await == 4 && !one.admin.is_ready().await;
        eventually(
            "all five are linked, and know that they have no majority",
            settled,
        )
        .await;
    }
    assert_closed(&people);
    assert_fails(&rig.run_reopen(), "more than any disk now holds");
    assert_eq!(
        force_reopening(&rig).await,
        0,
        "only the sleepers' chips know no better, and they are too few"
    );
    assert_closed(&people);
    let all = statuses(&rig.layout().admins()).await;
    assert!(all.iter().all(|it| it.marks.era == era));
    for status in &all[..3] {
        // On TPMs the order is inexact and has lapsed, so it is refused as it is submitted.
        let why = status.refused_order.as_deref();
        let is_refused = why.map_or(ON_TPMS, |it| it.contains("this chip has acknowledged more"));
        assert!(is_refused, "{why:?}");
    }

    restore(majority, &latest);
    stdout_of(rig.run_reopen());
    assert_locked(&people, 0..5);
}

#[tokio::test]
#[ignore = "slow"]
async fn every_disk_restored_stays_closed_even_if_the_custodians_sign_for_it() {
    let rig = Rig::five().await;
    let people = rig.people();
    people.enroll(0..1);
    let old = images(rig.boxes());
    people.lock(0);
    rig.boxes().iter().for_each(LocalBox::kill);
    let latest = images(rig.boxes());

    restore(rig.boxes(), &old);
    assert!(force_reopening(&rig).await < 3);
    assert_closed(&people);
    assert_fails(&rig.run_reopen(), "more than any disk now holds");

    restore(rig.boxes(), &latest);
    assert_eq!(force_reopening(&rig).await, 5);
    assert_locked(&people, 0..5);
}

#[tokio::test]
#[ignore = "slow"]
async fn restoring_one_disk_after_another_brings_back_no_guess() {
    let rig = Rig::five().await;
    let people = rig.people();
    people.enroll(0..2);
    let old = images(rig.boxes());
    people.lock(0);
    for (number, guesses_left) in (0..5).zip((5..10).rev()) {
        people.mistype(1..2, guesses_left);
        restore(&rig.boxes()[number..=number], &old[number..]);
        rig.all_seated().await;
    }
    assert_locked(&people, 0..5);
    people.recover(1..2, 5, None);
}

/// Person 0 is locked out. Then the disks, and perhaps the chips, go back to just before the last reopening, whose order
/// the operator has overheard.
async fn put_back_to_a_closing(with_chips: bool) -> (Rig, SignedOrder) {
    let rig = Rig::five().await;
    let (people, admins) = (rig.people(), rig.layout().admins());
    people.enroll(0..1);
    rig.boxes().iter().for_each(LocalBox::kill);
    let chips = Vec::from_iter((0..5).map(|number| Copied::chip(rig.folder(), number)));
    let disks = images(rig.boxes());

    restore(rig.boxes(), &disks);
    let order = reckless_order(&rig, &statuses(&admins).await);
    let overheard = sign(order, &rig.folder().ceremony().unwrap().custodians);
    for admin in &admins {
        admin.order(&overheard).await.ok();
    }
    people.lock(0);

    rig.boxes().iter().for_each(LocalBox::kill);
    if with_chips {
        (0..5).for_each(|number| chips[number].put(rig.folder(), number));
    }
    restore(rig.boxes(), &disks);
    statuses(&admins).await;
    assert_closed(&people);
    (rig, overheard)
}

#[tokio::test]
#[ignore = "slow"]
async fn the_order_that_once_opened_these_very_disks_is_spent() {
    let (rig, overheard) = put_back_to_a_closing(false).await;
    for admin in &rig.layout().admins() {
        let refusal = admin.order(&overheard).await.unwrap_err().to_string();
        assert!(refusal.contains("opened the vault once"), "{refusal}");
    }
    assert_closed(&rig.people());
}

#[tokio::test]
#[ignore = "slow"]
async fn whole_machines_restored_with_their_chips_stay_closed_unless_custodians_sign_anew() {
    let (rig, overheard) = put_back_to_a_closing(true).await;
    for admin in &rig.layout().admins() {
        let refusal = admin.order(&overheard).await.unwrap_err().to_string();
        assert!(
            refusal.contains("does not name this incarnation"),
            "{refusal}"
        );
    }
    assert_closed(&rig.people());

    // The one exception in the threat model: a stand-in chip can be copied, and custodians can be fooled.
    stdout_of(rig.run_reopen());
    rig.people().recover(0..1, 10, None);
}

/// Copies of the chips and disks of boxes 0 to 2.
struct FirstThree([Copied; 3], Vec<Image>);

impl FirstThree {
    fn copy(rig: &Rig) -> Self {
        let chips = [0, 1, 2].map(|number| Copied::chip(rig.folder(), number));
        Self(chips, images(&rig.boxes()[..3]))
    }

    /// The order, `early`, is signed before the two survivors are back. They restart too, so that only their disks tell.
    async fn put_back_and_sign_an_order(&self, rig: &Rig) -> String {
        let (restored, survivors) = rig.boxes().split_at(3);
        rig.boxes().iter().for_each(LocalBox::kill);
        (0..3).for_each(|number| self.0[number].put(rig.folder(), number));
        restore(restored, &self.1);
        statuses(&rig.layout().admins()[..3]).await;
        let unwitnessed = signed(rig, "early", "reopen", &FOUNDERS);
        survivors.iter().for_each(|one| one.restart().unwrap());
        statuses(&rig.layout().admins()).await;
        unwitnessed
    }
}

/// The tools take a founding that needed a second ballot for a reopening, and then also suspect the survivors of a fork.
async fn never_reopened() -> Rig {
    let rig = Rig::on_files().await;
    assert_eq!(era_of(&rig.layout().admins()).await, 1);
    rig
}

#[tokio::test]
#[ignore = "slow"]
async fn no_order_is_drafted_signed_or_submitted_that_discards_a_commit_which_a_survivor_reports() {
    let rig = never_reopened().await;
    let people = rig.people();
    people.enroll(0..1);
    // The marks come first, so that the disks hold all that they name.
    (0..5).for_each(|number| people.recover(0..1, 10, Some(number)));
    let three = FirstThree::copy(&rig);
    people.lock(0);
    assert_locked(&people, 0..5);

    let unwitnessed = three.put_back_and_sign_an_order(&rig).await;
    let why = "the order would discard it";
    for line in [
        "order propose --dir . --out order reopen --without 3,4",
        "reopen --dir . --without 3,4",
    ] {
        assert_fails(&command(&rig, line), why);
    }
    assert_fails(&submit(&rig, &unwitnessed), why);

    let sound = signed(&rig, "order", "reopen", &FOUNDERS);
    let path = |name| rig.folder().path().join(name);
    let read = |name| hushvault_lab::files::read::<serde_json::Value>(&path(name)).unwrap();
    let spliced = with(read("order"), "reopen", read("early")["reopen"].take());
    hushvault_lab::files::publish(&path("spliced"), &spliced).unwrap();
    let sign = "order sign --yes --fleet fleet.json --key custodians/0.key spliced";
    assert_fails(&command(&rig, sign), why);

    stdout_of(submit(&rig, &sound));
    assert_locked(&people, 0..5);
}

/// An order cannot open from the copy of a box that has restarted since, though its seat was shown to the signers.
#[tokio::test]
#[ignore = "slow"]
async fn no_order_is_submitted_that_discards_a_commit_of_a_box_which_has_its_true_disk_back() {
    let rig = never_reopened().await;
    let people = rig.people();
    people.enroll(0..1);
    (0..5).for_each(|number| people.recover(0..1, 10, Some(number)));
    let chips = || [0, 1, 2, 3, 4].map(|number| Copied::chip(rig.folder(), number));
    let (old_chips, old_disks) = (chips(), images(rig.boxes()));
    people.lock(0);
    assert_locked(&people, 0..5);
    rig.boxes().iter().for_each(LocalBox::kill);
    let (true_chips, true_disks) = (chips(), images(rig.boxes()));

    (0..5).for_each(|number| old_chips[number].put(rig.folder(), number));
    restore(rig.boxes(), &old_disks);
    statuses(&rig.layout().admins()).await;
    let early = signed(&rig, "early", "reopen", &FOUNDERS);
    rig.boxes()[3..].iter().for_each(LocalBox::kill);
    (3..5).for_each(|number| true_chips[number].put(rig.folder(), number));
    restore(&rig.boxes()[3..], &true_disks[3..]);
    statuses(&rig.layout().admins()).await;

    assert_fails(&submit(&rig, &early), "the order would discard it");
    stdout_of(submit(&rig, &signed(&rig, "order", "reopen", &FOUNDERS)));
    assert_locked(&people, 0..5);
}

#[tokio::test]
#[ignore = "slow"]
async fn a_stand_in_that_last_served_elsewhere_has_no_say_unless_the_whole_folder_was_copied() {
    let rig = Rig::on_files().await;
    let people = rig.people();
    let as_if_copied = |one: &LocalBox| {
        let (here, there) = (
            rig.folder().chip(one.number),
            rig.folder().path().join("there"),
        );
        std::fs::copy(&here, &there).unwrap();
        let key = ChipKey::read(&rig.folder().chip_key()).unwrap();
        let mut original = HeldChip::stand_in(&there, Some(key), PATIENCE).unwrap();
        original.regain().unwrap();
        std::fs::copy(&there, &here).unwrap();
    };
    rig.all_seated().await;
    rig.boxes()[..2].iter().for_each(LocalBox::kill);
    let (chip, disk) = (Copied::chip(rig.folder(), 2), images(&rig.boxes()[2..3]));
    people.enroll(0..5);
    rig.boxes().iter().for_each(LocalBox::kill);
    chip.put(rig.folder(), 2);
    as_if_copied(&rig.boxes()[2]);
    restore(&rig.boxes()[2..3], &disk);
    (rig.boxes()[..2].iter()).for_each(|one| one.restart().unwrap());
    statuses(&rig.layout().admins()[..3]).await;
    let propose = "order propose --dir . --out order --despite-warnings reopen";
    assert_fails(&command(&rig, propose), "boxes [2] are copies");

    rig.boxes().iter().for_each(LocalBox::kill);
    rig.boxes().iter().for_each(as_if_copied);
    crate::custodians::power_cut(&rig).await;
    stdout_of(rig.run_reopen());
    people.recover(0..5, 10, None);
}

/// No fix exists: see `journal/bugs/restored-stand-in.md`.
#[tokio::test]
#[should_panic(expected = "known issue")]
#[ignore = "slow"]
async fn one_stand_in_whose_file_is_put_back_unlocks_no_account() {
    let rig = Rig::on_files().await;
    let (people, one) = (rig.people(), &rig.boxes()[2]);
    people.enroll(0..1);
    (0..5).for_each(|number| people.recover(0..1, 10, Some(number)));
    let (chip, disk) = (Copied::chip(rig.folder(), 2), one.image().unwrap());
    // Boxes 0 and 1 miss the lockout, and 3 and 4 are out of reach afterwards.
    rig.boxes()[..2].iter().for_each(LocalBox::kill);
    people.lock(0);
    rig.boxes().iter().for_each(LocalBox::kill);
    chip.put(rig.folder(), 2);
    one.restore(&disk).unwrap();
    (rig.boxes()[..3].iter()).for_each(|one| one.restart().unwrap());
    statuses(&rig.layout().admins()[..3]).await;
    if rig.run_reopen().status.success() {
        let result = people.ask_one(recover(0))["result"].take();
        assert!(result == "key" || result == "locked");
        assert_eq!(
            result, "locked",
            "known issue: a locked account gives its key"
        );
    }
}

#[tokio::test]
#[ignore = "slow"]
async fn a_leftover_blank_copy_of_a_seated_chip_gets_no_secrets() {
    let rig = Rig::on_files().await;
    let (folder, one) = (rig.folder(), &rig.boxes()[4]);
    one.kill();
    let identity = crate::custodians::say(&rig, "make chip --factory factory.key leftover");
    std::fs::copy(folder.path().join("leftover"), folder.chip(4)).unwrap();
    one.restart().unwrap();
    let seating = format!("new-chip --seat 4 --chip {identity}");
    stdout_of(crate::custodians::order(
        &rig,
        &seating,
        &crate::custodians::FOUNDERS,
    ));
    rig.all_seated().await;
    assert!(
        one.log().contains("marks are old or missing") && one.log().contains("has its marks again")
    );

    // A box that has restarted never linked with that chip, and must learn from the log.
    one.wipe().unwrap();
    let first = &rig.boxes()[0];
    first.wipe().unwrap();
    std::fs::copy(folder.path().join("leftover"), folder.chip(4)).unwrap();
    [first, one].iter().for_each(|one| one.restart().unwrap());
    let is_turned_away = async || {
        eventually("it serves again", async || first.admin.is_ready().await).await;
        let before = metric(&first.admin, "peer_failed_handshakes").await;
        eventually("the copy is turned away again and again", async || {
            metric(&first.admin, "peer_failed_handshakes").await >= before + 10
        })
        .await;
        one.kill();
        let copy = folder.hold_chip(4, std::time::Duration::ZERO).unwrap();
        assert!(copy.membership().is_none());
    };
    is_turned_away().await;

    // A reopening leaves the seat vacant, and no box that runs has seen its chip vote.
    rig.boxes().iter().for_each(LocalBox::kill);
    (rig.boxes()[..4].iter()).for_each(|one| one.restart().unwrap());
    statuses(&rig.layout().admins()[..4]).await;
    stdout_of(rig.run_reopen());
    one.restart().unwrap();
    is_turned_away().await;
}

#[tokio::test]
#[ignore = "slow"]
async fn a_survivors_commit_in_the_orders_own_era_does_not_pass_for_the_order_being_under_way() {
    let rig = never_reopened().await;
    let people = rig.people();
    people.enroll(0..1);
    rig.boxes().iter().for_each(LocalBox::kill);
    let three = FirstThree::copy(&rig);
    rig.boxes().iter().for_each(|one| one.restart().unwrap());
    statuses(&rig.layout().admins()).await;
    stdout_of(rig.run_reopen());
    rig.all_seated().await;
    people.lock(0);
    assert_locked(&people, 0..5);

    // The order is for the era after the images'. The survivors have served in that one, unless its ballot failed.
    let unwitnessed = three.put_back_and_sign_an_order(&rig).await;
    assert_fails(&submit(&rig, &unwitnessed), "the order would discard it");

    stdout_of(rig.run_reopen());
    assert_locked(&people, 0..5);
}

/// See `journal/bugs/lanes-forget-a-lockout.md`. Box 0 gets its whole old disk back, and the others log 0's files.
#[tokio::test]
#[ignore = "slow"]
#[cfg(not(feature = "tpm"))]
async fn a_rollback_of_one_log_gives_back_no_guess_that_another_has_held() {
    let rig = Rig::with_charter(|it| hushvault_kernel::governance::Charter {
        block_facts: 16,
        ..it
    })
    .await;
    let (people, admins) = (rig.people(), rig.layout().admins());
    // The chips' keys must not change from here on.
    succeed(hushvault(["rotate", "--dir"]).arg(rig.folder().path()), "");
    let chips = Vec::from_iter((0..5).map(|number| Copied::chip(rig.folder(), number)));
    people.enroll(0..80);
    rig.boxes()[0].kill();
    let old = images(&rig.boxes()[..1]);
    restore(&rig.boxes()[..1], &old);
    rig.all_seated().await;
    people.enroll(80..160);
    // The last four each shut a lane, and at most one of those is home.
    for guesses_left in (1..10).rev() {
        people.mistype(0..80, guesses_left);
    }
    // Lanes forget after about five seconds.
    tokio::time::sleep(std::time::Duration::from_secs(12)).await;
    // A start begins a new journal, which then has nothing that follows the old files.
    for one in &rig.boxes()[1..] {
        one.kill();
        one.restart().unwrap();
        rig.all_seated().await;
    }

    rig.boxes().iter().for_each(LocalBox::kill);
    rig.boxes()[0].restore(&old[0]).unwrap();
    let of_log_0 = |one: &LocalBox| {
        let names = std::fs::read_dir(one.disk()).unwrap();
        let names = names.map(|it| it.unwrap().file_name().into_string().unwrap());
        Vec::from_iter(
            names.filter(|it| it.starts_with("block-0-") || it.starts_with("segment-0-")),
        )
    };
    for one in &rig.boxes()[1..] {
        for name in of_log_0(one) {
            std::fs::remove_file(one.disk().join(name)).unwrap();
        }
        for name in of_log_0(&rig.boxes()[0]) {
            std::fs::copy(rig.boxes()[0].disk().join(&name), one.disk().join(name)).unwrap();
        }
    }
    (0..5).for_each(|number| chips[number].put(rig.folder(), number));
    rig.boxes().iter().for_each(|one| one.restart().unwrap());
    let all = statuses(&admins).await;
    let mut order = reckless_order(&rig, &all);
    order.copies[0] = all[0].logs[0].copy;
    let signed = sign(order, &rig.folder().ceremony().unwrap().custodians);
    for admin in &admins {
        admin.order(&signed).await.ok();
    }
    rig.all_seated().await;

    let later = people.ask((80..160).map(status));
    let undone = later.iter().filter(|it| it["result"] == "no_account");
    assert!((1..40).contains(&undone.count()), "one log has gone back");
    eventually("every account has those guesses on its count", async || {
        let all = people.ask((0..80).map(status));
        (all.iter()).all(|it| it["guesses_left"].as_u64().is_some_and(|left| left <= 7))
    })
    .await;
}
