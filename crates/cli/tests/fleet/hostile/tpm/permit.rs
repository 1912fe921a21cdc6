//! The standing permit, and hosts that would like more of it than the custodians gave.

use std::time::Duration;

use hushvault_lab::ceremony::{OrderFile, Paper};

use super::*;

/// Every box reboots cleanly, while people recover their keys.
async fn reboot(rig: &Rig) {
    let people = rig.people();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let brief = |person| with(recover(person), "deadline_ms", BRIEF_MS);
            for answer in rig.people().ask((1..20).map(brief)) {
                assert_ne!(answer["result"], "wrong");
            }
        });
        people.recover(1..2, 10, None);
        rig.boxes().iter().for_each(LocalBox::kill);
    });
    rig.boxes().iter().for_each(|one| one.restart().unwrap());
    statuses(&rig.layout().admins()).await;
}

async fn assert_stays_closed(rig: &Rig) {
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert_closed(&rig.people());
}

async fn with_a_permit() -> Rig {
    let rig = Rig::five().await;
    rig.people().enroll(0..20);
    stdout_of(order(&rig, "standing-permit", &FOUNDERS));
    rig
}

#[tokio::test]
async fn a_fleet_that_reboots_reopens_itself_three_times_in_a_row_and_each_is_counted() {
    let rig = with_a_permit().await;
    for uses in 1..=3 {
        rig.people().mistype(0..1, 10 - uses);
        reboot(&rig).await;
        rig.all_seated().await;
        rig.people().recover(0..1, 10 - uses, None);
        assert_says(
            &statement(&rig, 0),
            &format!("under the standing permit: {uses}"),
        );
        assert_eq!(
            metric(&rig.boxes()[0].admin, "permit_uses_owed").await,
            uses as u64
        );
    }
    // Signing it again is no way to more.
    stdout_of(order(&rig, "standing-permit", &FOUNDERS));
    reboot(&rig).await;
    assert_stays_closed(&rig).await;
    stdout_of(rig.run_reopen());
    rig.people().recover(0..1, 7, None);
}

#[tokio::test]
async fn a_permit_that_is_withdrawn_opens_nothing_even_from_disks_that_still_have_it() {
    let rig = with_a_permit().await;
    let old = Machines::copy(&rig);
    stdout_of(order(&rig, "withdraw-permit", &FOUNDERS));
    assert_says(&statement(&rig, 0), "No such permit is in force");
    reboot(&rig).await;
    assert_stays_closed(&rig).await;
    rig.boxes().iter().for_each(LocalBox::kill);
    old.put_back(&rig).await;
    assert_stays_closed(&rig).await;
}

#[tokio::test]
async fn the_permit_opens_neither_old_files_nor_chips_that_lost_power_with_no_warning() {
    let rig = with_a_permit().await;
    let old = Machines::copy(&rig);
    rig.people().lock(0);
    rig.boxes().iter().for_each(LocalBox::kill);
    let latest = Machines::copy(&rig);
    old.put_back(&rig).await;
    assert_stays_closed(&rig).await;
    latest.put_back(&rig).await;
    rig.all_seated().await;
    assert_locked(&rig.people(), 0..5);

    black_out(&rig, rig.boxes());
    rig.boxes().iter().for_each(|one| one.restart().unwrap());
    statuses(&rig.layout().admins()).await;
    assert_stays_closed(&rig).await;
}

#[tokio::test]
async fn an_order_that_gave_up_exactness_cannot_be_replayed_with_the_files_of_its_day() {
    let rig = Rig::five().await;
    rig.people().enroll(0..1);
    black_out(&rig, rig.boxes());
    let closing = Machines::copy(&rig);
    closing.put_back(&rig).await;
    let files = crate::custodians::signed(&rig, "order", GIVING_UP, &FOUNDERS);
    stdout_of(crate::custodians::submit(&rig, &files));
    rig.people().lock(0);
    black_out(&rig, rig.boxes());
    let latest = Machines::copy(&rig);

    let mut file: OrderFile =
        hushvault_lab::files::read(&rig.folder().path().join("order")).unwrap();
    let Paper::Reopening(signed) = &mut file.paper else {
        panic!("a reopening was proposed")
    };
    let signed = sign(signed.order.clone(), &rig.folder().custodians().unwrap());
    for machines in [closing, latest] {
        machines.put_back(&rig).await;
        for admin in &rig.layout().admins() {
            admin.order(&signed).await.ok();
        }
        assert_stays_closed(&rig).await;
    }
}
