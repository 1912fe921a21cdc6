//! Programs that the custodians did not approve, and then did, and then retired.

use std::path::{Path, PathBuf};

use hushvault_kernel::amendment::{Amendment, Provision};
use hushvault_kernel::governance::Charter;
use hushvault_lab::local::wait_until_ready;
use hushvault_ops::ceremony::KeyKind;
use rustix::process::{Signal, kill_process};

use super::*;
use crate::custodians::{command, signed, submit};

/// The fleet's release with one more byte. It runs the same, but measures differently.
fn altered(rig: &Rig) -> (PathBuf, String) {
    let path = rig.folder().path().join("altered");
    // Through a shell, so that no other test's fork can inherit the file while it is open for writing.
    let script = "cp hushvault-box altered && cat >> altered";
    succeed(
        Command::new("sh")
            .args(["-c", script])
            .current_dir(rig.folder().path()),
        "!",
    );
    (path, say(rig, "tpm measure altered"))
}

async fn all_ready(boxes: &[LocalBox]) {
    wait_until_ready(boxes, PATIENCE).await.unwrap();
}

async fn upgrade(rig: &Rig, boxes: &[LocalBox], program: &Path) {
    for one in boxes {
        eventually("the TPM follows", async || {
            one.log().contains("now unseals")
        })
        .await;
        rig.all_seated().await;
        tpm::install(rig.folder(), one.number, program).unwrap();
        one.restart().unwrap();
    }
    rig.all_seated().await;
}

#[tokio::test]
async fn a_release_runs_only_between_its_approval_and_its_retirement() {
    let rig = Rig::five().await;
    let (people, folder, last) = (rig.people(), rig.folder(), &rig.boxes()[4]);
    let (first, (program, second)) = (say(&rig, "tpm measure hushvault-box"), altered(&rig));
    let boot = |number: usize, program: &PathBuf| {
        tpm::install(folder, number, program).unwrap();
        rig.boxes()[number].restart().unwrap();
    };
    let followed = async |one: &LocalBox, serial: u32| {
        let line = format!("and no others serial={serial}");
        eventually("the TPM has followed the amendment", async || {
            one.log().contains(&line)
        })
        .await;
    };
    people.enroll(0..1);
    assert_says(
        &statement(&rig, 0),
        &format!("below version 1:\n  version 1: {first}\n"),
    );
    boot(4, &program);
    assert_stops_saying(last, "not a release that the custodians approve").await;
    boot(4, &folder.path().join("hushvault-box"));

    let both = format!("releases --release 1:{first} --release 2:{second}");
    assert_fails(
        &order(&rig, &both, &FOUNDERS[..2]),
        "signatures of 3 different",
    );
    stdout_of(order(&rig, &both, &FOUNDERS));
    let retire = format!("releases --release 2:{second}");
    assert_fails(&order(&rig, &retire, &FOUNDERS), "upgrade the boxes first");
    rig.all_seated().await;
    let old_disk = rig.boxes()[0].image().unwrap();
    for one in &rig.boxes()[..4] {
        followed(one, 1).await;
        boot(one.number, &program);
        rig.all_seated().await;
    }

    // The box that was left behind stops, and can come back only on the new release.
    assert_fails(
        &order(&rig, &retire, &FOUNDERS),
        "seats [4] have not signed",
    );
    assert_stops_saying(last, "have retired this release").await;
    last.restart().unwrap();
    assert_stops_saying(last, "not a release that the custodians approve").await;
    boot(4, &program);
    rig.all_seated().await;
    stdout_of(submit(&rig, "order"));

    followed(&rig.boxes()[0], 2).await;
    rig.boxes()[0].restore(&old_disk).unwrap();
    boot(0, &folder.path().join("hushvault-box"));
    assert_stops_saying(&rig.boxes()[0], "not a release that the custodians approve").await;
    let again =
        crate::custodians::command(&rig, &format!("order propose --dir . --out again {both}"));
    assert_fails(&again, "least version cannot fall");
    assert_says(
        &statement(&rig, 1),
        &format!("below version 2:\n  version 2: {second}\n"),
    );
    people.recover(0..1, 10, Some(4));
}

/// One box that runs the new release is enough to take the order, and all the others would then stop.
#[tokio::test]
async fn a_retirement_halfway_through_an_upgrade_does_not_close_the_vault() {
    let rig = Rig::five().await;
    let (first, (program, second)) = (say(&rig, "tpm measure hushvault-box"), altered(&rig));
    let both = format!("releases --release 1:{first} --release 2:{second}");
    stdout_of(order(&rig, &both, &FOUNDERS));
    upgrade(&rig, &rig.boxes()[..2], &program).await;
    let retire = format!("releases --release 2:{second}");
    let files = signed(&rig, "order", &retire, &FOUNDERS);
    assert_fails(&submit(&rig, &files), "seats [2, 3, 4] still run");
    let unseen = format!("order submit --admins {} {files}", rig.boxes()[0].admin.0);
    assert_fails(
        &crate::custodians::command(&rig, &unseen),
        "seats [1, 2, 3, 4] do not answer",
    );
    rig.people().enroll(0..1);

    upgrade(&rig, &rig.boxes()[2..], &program).await;
    stdout_of(submit(&rig, &files));
}

/// See `journal/bugs/tpm-misses-an-upgrade.md`. The order goes straight to the boxes, past any check of a tool.
#[tokio::test]
#[ignore = "slow"]
async fn no_format_is_switched_on_while_a_tpm_may_have_missed_the_upgrade() {
    let rig = Rig::with_charter(|it| Charter { format: 6, ..it }).await;
    let (others, last) = (&rig.boxes()[..4], &rig.boxes()[4]);
    last.kill();
    for one in others {
        one.restart().unwrap();
        all_ready(others).await;
    }
    let in_force = rig.folder().in_force().await.unwrap();
    let switch = Amendment {
        fleet: in_force.fleet,
        serial: in_force.serial() + 1,
        nonce: 0,
        change: Provision::Format { format: 7 },
    };
    let switch = sign(switch, &rig.folder().custodians().unwrap());
    let why = "seats [4] have not shown that they know format 7";
    for one in others {
        let refusal = one.admin.amendment(&switch).await.unwrap_err();
        assert_says(&refusal.to_string(), why);
    }
    let files = signed(&rig, "order", "format --to 7", &FOUNDERS);
    assert_fails(&submit(&rig, &files), why);

    // Once it has run the new release, it holds nothing up.
    last.restart().unwrap();
    rig.all_seated().await;
    last.kill();
    all_ready(others).await;
    stdout_of(submit(&rig, &files));
    last.restart().unwrap();
    rig.all_seated().await;
}

/// See `journal/bugs/order-beside-a-restart.md`.
#[tokio::test]
#[ignore = "slow"]
async fn no_box_is_restarted_while_a_slow_tpm_has_yet_to_retire_its_release() {
    let rig = Rig::five().await;
    let (first, (program, second)) = (say(&rig, "tpm measure hushvault-box"), altered(&rig));
    let both = format!("releases --release 1:{first} --release 2:{second}");
    stdout_of(order(&rig, &both, &FOUNDERS));
    upgrade(&rig, &rig.boxes()[..4], &program).await;
    let retire = format!("releases --release 2:{second}");
    let file = signed(&rig, "retirement", &retire, &FOUNDERS);
    let mut submit = hushvault(format!("order submit --dir . {file}").split(' '));
    submit.current_dir(rig.folder().path());

    let tpm = super::endings::tpm_of(&rig, 4);
    kill_process(tpm, Signal::STOP).unwrap();
    let submitting = std::thread::spawn(move || run(&mut submit, ""));
    eventually("every log has the order", async || {
        let status = rig.boxes()[0].status().await.unwrap();
        status.logs.iter().all(|log| log.amendments == 2)
    })
    .await;
    let restart = "fleet restart --dir . --only 0 --margin 0 --patience 2 --command false";
    let restarted = command(&rig, restart);
    kill_process(tpm, Signal::CONT).unwrap();
    submitting.join().unwrap();
    assert_fails(&restarted, "it is not safe to restart box 0");
}

/// No report shows whether such a chip has had the secrets.
#[tokio::test]
#[ignore = "slow"]
async fn a_retirement_names_a_seat_that_is_still_to_be_added() {
    let rig = Rig::five().await;
    let (first, (_, second)) = (say(&rig, "tpm measure hushvault-box"), altered(&rig));
    let chip = KeyKind::Chip.print(
        &hushvault_lab::ceremony::Custodian::generate()
            .public_key()
            .0,
    );
    let both = format!("releases --release 1:{first} --release 2:{second}");
    for terms in [both, format!("seats --add 5:0:{chip}")] {
        stdout_of(order(&rig, &terms, &FOUNDERS));
    }
    let retired = order(&rig, &format!("releases --release 1:{first}"), &FOUNDERS);
    assert_fails(&retired, "seats [5] have not signed");
}

/// Only a new design would mend it: see `journal/bugs/retired-release-unseals.md`.
#[tokio::test]
#[should_panic(expected = "known issue")]
async fn a_box_that_was_off_while_its_release_was_retired_is_named_and_unseals_nothing() {
    let rig = Rig::five().await;
    let (first, (program, second)) = (say(&rig, "tpm measure hushvault-box"), altered(&rig));
    let both = format!("releases --release 1:{first} --release 2:{second}");
    stdout_of(order(&rig, &both, &FOUNDERS));
    upgrade(&rig, &rig.boxes()[..4], &program).await;
    rig.boxes()[4].kill();
    let retire = format!("releases --release 2:{second}");
    assert_fails(
        &order(&rig, &retire, &FOUNDERS),
        "seats [4] have not signed",
    );

    let emulator = Emulator::of_box(rig.folder(), 4);
    let retired = fs::read(rig.folder().path().join("hushvault-box")).unwrap();
    let _power = emulator.power_on(PROGRAM.as_ref(), &retired).unwrap();
    assert!(!gives_its_root(&emulator), "known issue: it still unseals");
}

/// It is let back in on the retired release, which asks for the new key like any other.
#[tokio::test]
#[ignore = "slow"]
async fn that_box_gets_no_later_epochs_key_until_its_tpm_has_dropped_the_release() {
    use crate::hostile::epochs::{BrokenChip, Copies, erased_below, rotate, small_fleet, swept};
    let rig = small_fleet().await;
    let (others, last) = (&rig.boxes()[..4], &rig.boxes()[4]);
    let (first, (program, second)) = (say(&rig, "tpm measure hushvault-box"), altered(&rig));
    let both = format!("releases --release 1:{first} --release 2:{second}");
    stdout_of(order(&rig, &both, &FOUNDERS));
    upgrade(&rig, others, &program).await;
    erased_below(rig.boxes(), rotate(&rig).await).await;
    let by_the_flaw = BrokenChip::of(&rig, 4);
    rig.people().enroll(0..5);
    assert_eq!(by_the_flaw.opens(&Copies::of(others)), ["block", "segment"]);

    let retired = order(&rig, &format!("releases --release 2:{second}"), &FOUNDERS);
    assert_fails(&retired, "seats [4] have not signed");
    erased_below(others, swept(&rig).await).await;
    assert_eq!(BrokenChip::of(&rig, 4).opens(&Copies::of(others)), [""; 0]);

    let keys = || fs::read(rig.folder().home(4).join("chip.keys-0")).unwrap();
    let before = keys();
    last.restart().unwrap();
    assert_stops_saying(last, "have retired this release").await;
    assert_eq!(keys(), before);
    tpm::install(rig.folder(), 4, &program).unwrap();
    last.restart().unwrap();
    rig.all_seated().await;
    rig.people().recover(0..5, 10, Some(4));
}

/// It can join no log before it has the new epoch's key. See `journal/bugs/former-custodians-approve-a-release.md`.
#[tokio::test]
#[ignore = "slow"]
async fn a_box_that_was_off_during_both_orders_of_an_upgrade_learns_of_them_and_returns() {
    use crate::hostile::epochs::{erased_below, rotate, small_fleet};
    let rig = small_fleet().await;
    let (others, last) = (&rig.boxes()[..4], &rig.boxes()[4]);
    let (first, (program, second)) = (say(&rig, "tpm measure hushvault-box"), altered(&rig));
    rig.people().enroll(0..5);
    last.kill();
    let both = format!("releases --release 1:{first} --release 2:{second}");
    stdout_of(order(&rig, &both, &FOUNDERS));
    for one in others {
        let follows = async || one.log().contains("now unseals");
        eventually("the TPM follows", follows).await;
        tpm::install(rig.folder(), one.number, &program).unwrap();
        one.restart().unwrap();
        all_ready(others).await;
    }
    let retired = order(&rig, &format!("releases --release 2:{second}"), &FOUNDERS);
    assert_fails(&retired, "seats [4] have not signed");
    erased_below(others, rotate(&rig).await).await;

    last.restart().unwrap();
    assert_stops_saying(last, "have retired this release").await;
    tpm::install(rig.folder(), 4, &program).unwrap();
    last.restart().unwrap();
    rig.all_seated().await;
    rig.people().recover(0..5, 10, Some(4));
}

#[tokio::test]
async fn a_chip_with_a_seat_gets_no_secrets_unless_it_proves_its_maker_and_release() {
    let rig = Rig::five().await;
    let (folder, one) = (rig.folder(), &rig.boxes()[4]);
    let (genuine, release) = (
        folder.path().join("hushvault-box"),
        say(&rig, "tpm measure hushvault-box"),
    );
    let (maker, admin) = ("tpm-maker/swtpm-localca-rootca-cert.pem", &one.admin.0);
    let attest = format!("tpm attest --admin {admin} --tpm-maker {maker} --release 1:{release}");
    let attempts = [
        ("tpm-maker", altered(&rig).0, "not an approved release"),
        ("forger", genuine.clone(), "no maker"),
    ];
    for (maker, program, why) in attempts {
        one.wipe().unwrap();
        fs::remove_file(folder.chip(4)).ok();
        new_tpm(folder, 4, maker);
        tpm::install(folder, 4, &program).unwrap();
        let earlier = one.log().len();
        one.restart().unwrap();
        eventually("the box waits", async || {
            one.log()[earlier..].contains("chip=")
        })
        .await;
        assert_fails(&crate::custodians::command(&rig, &attest), why);

        // Careless custodians take the identity from its log, and seat it all the same.
        let chip = one.log().rsplit_once("chip=").unwrap().1[..64].to_owned();
        let chip = KeyKind::Chip.print(&hex::FromHex::from_hex(chip).unwrap());
        stdout_of(order(
            &rig,
            &format!("new-chip --seat 4 --chip {chip}"),
            &FOUNDERS,
        ));
        eventually("a member has turned it away", async || {
            rig.boxes()[0].log().contains(why)
        })
        .await;
        assert!(!folder.chip(4).exists() && one.admin.fleet().await.is_err());
    }

    one.kill();
    new_tpm(folder, 4, "tpm-maker");
    one.restart().unwrap();
    eventually("it proves itself", async || {
        crate::custodians::command(&rig, &attest).status.success()
    })
    .await;
    stdout_of(order(
        &rig,
        &format!("new-chip --seat 4 --chip {}", say(&rig, &attest)),
        &FOUNDERS,
    ));
    rig.all_seated().await;
}
