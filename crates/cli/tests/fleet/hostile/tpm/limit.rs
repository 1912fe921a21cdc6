//! Turning back a machine's files, its marks among them, after a power cut with no warning. `docs/tpm.md` states the bound that is shown here.

use std::time::Duration;

use hushvault_kernel::tuning::MAX_SECONDS_ABOVE;
use hushvault_lab::ceremony::{OrderFile, Paper};

use super::*;

async fn advance(one: &LocalBox) {
    let before = metric(&one.admin, "tpm_writes").await;
    // The advance that is under way may have begun earlier.
    eventually("the TPM has advanced", async || {
        metric(&one.admin, "tpm_writes").await >= before + 3
    })
    .await;
}

/// A fleet whose bound is 3 seconds in place of 25 minutes: its leaders append their empty entries that much sooner.
async fn hurried() -> Rig {
    hurry(Rig::five().await).await
}

pub async fn hurry(rig: Rig) -> Rig {
    for number in 0..5 {
        reconfigure(&rig, number, |tpm| tpm.rollback_ms = Some(3000));
        rig.all_seated().await;
    }
    rig
}

/// Nobody calls meanwhile, so the logs grow by empty entries alone.
async fn let_time_pass(one: &LocalBox, empty_entries: u64) {
    let committed = async || {
        let status = statuses(std::slice::from_ref(&one.admin)).await.remove(0);
        status.logs.map(|log| log.committed)
    };
    let before = committed().await;
    eventually("the logs' clocks have moved", async || {
        let now = committed().await;
        (0..LOGS).all(|log| now[log] >= before[log] + empty_entries)
    })
    .await;
}

/// No fix exists: see `journal/bugs/giving-up-exactness.md`.
#[tokio::test]
#[should_panic(expected = "known issue")]
async fn an_order_that_gives_up_exactness_unlocks_no_account() {
    let rig = Rig::five().await;
    let people = rig.people();
    people.enroll(0..1);
    let old = Machines::copy(&rig);
    people.lock(0);
    old.put_back(&rig).await;
    stdout_of(order(&rig, GIVING_UP, &FOUNDERS));
    rig.all_seated().await;
    let result = people.ask([recover(0)]).remove(0)["result"].take();
    assert!(result == "key" || result == "locked");
    assert_eq!(
        result, "locked",
        "known issue: a locked account gives its key"
    );
}

/// Or anyone with tokens could wear the chips out. See `journal/bugs/giving-up-exactness.md`.
#[tokio::test]
#[ignore = "slow"]
async fn wrong_guesses_cost_a_tpm_no_write() {
    let rig = Rig::five().await;
    rig.people().enroll(0..2);
    let before = writes(&rig).await;
    (0..2).for_each(|person| rig.people().lock(person));
    assert_eq!(writes(&rig).await - before, 0);
}

/// This is weaker than promises 1, 3 and 5.
#[tokio::test]
async fn the_limit_an_order_that_gives_up_exactness_undoes_all_since_the_last_advance() {
    // The next advance is 23 minutes away.
    let rig = Rig::five().await;
    let (people, admins) = (rig.people(), rig.layout().admins());
    let first = era_of(&admins).await;
    people.enroll(0..1);
    (0..5).for_each(|number| people.recover(0..1, 10, Some(number)));
    let old = Machines::copy(&rig);
    people.lock(0);

    old.put_back(&rig).await;
    assert_eq!(force_order(&rig, false).await, 0);
    assert_closed(&people);
    assert_eq!(era_of(&admins).await, first);
    stdout_of(order(&rig, GIVING_UP, &FOUNDERS));
    rig.all_seated().await;
    people.recover(0..1, 10, None);
    let era = era_of(&admins).await;
    assert!(era > first);
    assert_says(
        &statement(&rig, 0),
        &format!("in era {era}.\nReopenings that gave up exactness: 1"),
    );

    // The same copies do not work twice, and they cannot hide that there was a reopening.
    people.lock(0);
    old.put_back(&rig).await;
    assert!(statuses(&admins).await.iter().all(|it| it.era == era));
    assert_eq!(force_reopening(&rig).await, 0);
    assert_closed(&people);
}

/// These fleets shorten the bound, so each counts for ten seconds.
const MAX_EMPTY_ENTRIES: u64 = MAX_SECONDS_ABOVE / 10;

#[tokio::test]
async fn an_operator_who_waits_beyond_the_bound_undoes_nothing() {
    let rig = hurried().await;
    let people = rig.people();
    people.enroll(0..1);
    let old = Machines::copy(&rig);
    people.lock(0);
    let_time_pass(&rig.boxes()[0], MAX_EMPTY_ENTRIES + 1).await;

    old.put_back(&rig).await;
    assert!(force_reopening(&rig).await < 3);
    assert_closed(&people);
}

/// The operator cuts a box off and has two lose power, so that the vault seems to need such an order. It comes back without.
#[tokio::test]
async fn an_order_that_gives_up_exactness_cannot_be_kept_for_a_later_day() {
    let rig = hurried().await;
    let (people, boxes) = (rig.people(), rig.boxes());
    (0..3).for_each(|number| rig.cut(number).unwrap());
    black_out(&rig, &boxes[..2]);
    boxes[..2].iter().for_each(|one| one.restart().unwrap());
    let shown = &rig.layout().admins()[..3];
    statuses(shown).await;
    let shown = Vec::from_iter(shown.iter().map(|it| it.0.to_string())).join(",");
    let propose = format!("order propose --admins {shown} --fleet fleet.json --out kept");
    say(&rig, &format!("{propose} {GIVING_UP}"));
    let file: OrderFile = hushvault_lab::files::read(&rig.folder().path().join("kept")).unwrap();
    let Paper::Reopening(draft) = file.paper else {
        panic!("a reopening was proposed")
    };
    assert!(draft.order.inexact);
    let kept = sign(draft.order, &rig.folder().custodians().unwrap());
    let that_day = Machines::copy(&rig);
    (0..3).for_each(|number| rig.heal(number).unwrap());
    rig.all_seated().await;
    let_time_pass(&boxes[0], MAX_EMPTY_ENTRIES + 1).await;

    // Now the next advance is 23 minutes away.
    for number in 0..5 {
        reconfigure(&rig, number, |tpm| tpm.rollback_ms = None);
        rig.all_seated().await;
    }
    people.enroll(0..1);
    (0..5).for_each(|number| people.recover(0..1, 10, Some(number)));
    let later = Machines::copy(&rig);
    people.lock(0);
    for machines in [&that_day, &later] {
        machines.put_back(&rig).await;
        for admin in &rig.layout().admins() {
            admin.order(&kept).await.ok();
        }
        tokio::time::sleep(Duration::from_secs(3)).await;
        assert_closed(&people);
    }
    stdout_of(order(&rig, GIVING_UP, &FOUNDERS));
}

/// A start believes marks that were put back. But they die before the box has a vote.
#[tokio::test]
async fn marks_that_are_put_back_at_every_restart_reopen_nothing() {
    let rig = Rig::five().await;
    let (people, folder) = (rig.people(), rig.folder());
    people.enroll(0..1);
    (0..5).for_each(|number| people.recover(0..1, 10, Some(number)));
    let mut old = Machines::copy(&rig);

    for guesses_left in [9, 8, 7] {
        people.mistype(0..1, guesses_left);
        for one in rig.boxes() {
            black_out(&rig, std::slice::from_ref(one));
            old.1[one.number].put(folder, one.number);
            rig.cut(one.number).unwrap();
            one.restart().unwrap();
            statuses(std::slice::from_ref(&one.admin)).await;
            old.1[one.number] = Copied::files(folder, one.number, &["chip.marks"]);
            rig.heal(one.number).unwrap();
            rig.all_seated().await;
        }
    }
    old.put_back(&rig).await;
    assert_eq!(force_reopening(&rig).await, 0);
    assert_closed(&people);
}

/// A commit needs only one of the chips that reopen, and none of them serves for as long as the bound. But each
/// learns from the log how much it has missed.
#[tokio::test]
async fn chips_that_are_used_in_turn_add_nothing_to_the_bound() {
    let rig = hurried().await;
    let (people, boxes) = (rig.people(), rig.boxes());
    people.enroll(0..1);
    (0..5).for_each(|number| people.recover(0..1, 10, Some(number)));
    let mut old = Machines::copy(&rig);

    // Boxes 3 and 4 see everything. The others wait for their turns.
    (1..3).for_each(|number| rig.cut(number).unwrap());
    for (one, guesses_left) in boxes.iter().zip([9, 8, 7]) {
        old.1[one.number] = Copied::files(rig.folder(), one.number, &["chip.marks"]);
        old.0[one.number] = one.image().unwrap();
        rig.heal(one.number).unwrap();
        people.mistype(0..1, guesses_left);
        let_time_pass(&boxes[4], MAX_EMPTY_ENTRIES / 3 + 1).await;
        black_out(&rig, std::slice::from_ref(one));
    }
    old.put_back(&rig).await;
    assert!(force_reopening(&rig).await < 3);
    assert_closed(&people);
}

/// In office again, they could approve a program that prints the root.
#[tokio::test]
async fn no_rollback_brings_back_custodians_whose_retirement_was_carried_out() {
    let rig = Rig::five().await;
    let people = rig.people();
    people.enroll(0..1);
    let old = Machines::copy(&rig);
    let heir = say(&rig, "make custodian custodians/heir.key");
    let succession = format!("custodians --threshold 1 --keys {heir}");
    stdout_of(order(&rig, &succession, &["0", "2", "4", "heir"]));

    // The founders sign, and the power goes at once, so that no chip gains any time.
    old.put_back(&rig).await;
    assert!(force_reopening(&rig).await < 3);
    assert_closed(&people);
}

#[tokio::test]
async fn marks_from_before_the_last_advance_reopen_nothing_even_if_the_custodians_sign() {
    let rig = Rig::five().await;
    for number in 0..5 {
        reconfigure(&rig, number, |tpm| tpm.advance_ms = Some(100));
        rig.all_seated().await;
    }
    let people = rig.people();
    people.enroll(0..1);
    let old = Machines::copy(&rig);
    people.lock(0);
    for one in rig.boxes() {
        advance(one).await;
    }

    old.put_back(&rig).await;
    assert_fails(&rig.run_reopen(), "have lost their marks");
    assert_eq!(force_reopening(&rig).await, 0);
    assert_closed(&people);
}

#[tokio::test]
async fn a_box_without_marks_counts_in_no_reopening_until_it_has_served_again() {
    let rig = Rig::five().await;
    let (people, boxes) = (rig.people(), rig.boxes());
    people.enroll(0..1);
    people.mistype(0..1, 9);

    black_out(&rig, &boxes[..2]);
    boxes.iter().for_each(LocalBox::kill);
    (0..2)
        .for_each(|number| fs::remove_file(rig.folder().home(number).join("chip.marks")).unwrap());
    crate::custodians::power_cut(&rig).await;
    let acceptances = |one: &LocalBox| one.log().matches("accepted the ballot for era").count();
    let at_founding = Vec::from_iter(boxes.iter().map(acceptances));
    // A box that has joined the new era looks like one that accepted, so these two are kept out until the count.
    (0..2).for_each(|number| rig.cut(number).unwrap());
    // An order waits for the copies that it names, and those two may alone have a last, uncommitted entry.
    let found = statuses(&rig.layout().admins()).await;
    let reopening = Reopening {
        inexact: true,
        copies: reckless_order(&rig, &found[2..]).copies,
        ..reckless_order(&rig, &found)
    };
    assert_eq!(force(&rig, reopening).await, 3);
    (0..2).for_each(|number| rig.heal(number).unwrap());
    rig.all_seated().await;
    for one in &boxes[..2] {
        assert_eq!(acceptances(one), at_founding[one.number]);
        eventually("it has its marks again", async || {
            one.log().contains("has its marks again")
        })
        .await;
    }

    let era = era_of(&rig.layout().admins()).await;
    let words = format!("accepted the ballot for era {era}");
    assert_says(&boxes[2].log(), &words);

    people.mistype(0..1, 8);
    boxes.iter().for_each(LocalBox::kill);
    boxes[..3].iter().for_each(|one| one.restart().unwrap());
    stdout_of(rig.run_reopen());
    people.recover(0..1, 8, None);
}

#[tokio::test]
async fn a_copy_of_all_that_a_machine_stores_gives_nothing_without_its_tpm() {
    let rig = Rig::five().await;
    let (folder, one) = (rig.folder(), &rig.boxes()[4]);
    rig.people().enroll(0..1);
    one.kill();
    let (membership, sealing_key) = break_open(folder, 4);
    let stored = ["chip", "chip.marks", "config.toml", "log"].map(|name| folder.home(4).join(name));
    for file in crate::disks::files(one).into_iter().chain(stored) {
        let holds = |secret: &[u8; 32]| {
            fs::read(&file)
                .unwrap()
                .windows(32)
                .any(|bytes| bytes == secret)
        };
        assert!(
            !holds(membership.seed.expose()) && !holds(sealing_key.expose()),
            "{file:?}"
        );
    }

    // The approved release boots on those files, with a genuine new TPM and then with another member's.
    let own = Copied::chip(folder, 4);
    new_tpm(folder, 4, "tpm-maker");
    one.restart().unwrap();
    assert_stops_saying(one, "is another machine's").await;
    Copied::files(folder, 3, &["tpm/tpm2-00.permall"]).put(folder, 4);
    one.restart().unwrap();
    assert_stops_saying(one, "another TPM's").await;

    own.put(folder, 4);
    one.restart().unwrap();
    rig.all_seated().await;
}
