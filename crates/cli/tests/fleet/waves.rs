//! `fleet restart` takes several boxes at a time.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;

use hushvault_ops::operate::{Operator, Restart};

use crate::rig::*;

async fn operator(rig: &Rig) -> Operator {
    let admins = rig.folder().admins().unwrap();
    Operator::meet(admins).await.unwrap()
}

#[tokio::test]
#[ignore = "slow"]
async fn waves_that_empty_every_disk_keep_the_margin_and_lose_no_key_or_guess() {
    let rig = Rig::fifteen().await;
    rig.people().enroll(0..40);
    rig.people().mistype(0..40, 9);
    let operator = &operator(&rig).await;
    let restart = Restart {
        operator,
        margin: 3,
        at_once: usize::MAX,
        patience: PATIENCE,
    };
    let (away, mut most_away) = (RefCell::new(BTreeSet::new()), 0);
    let empty = async |seat: usize| {
        away.borrow_mut().insert(seat);
        most_away = most_away.max(away.borrow().len());
        rig.boxes()[seat].wipe()?;
        rig.boxes()[seat].restart()
    };
    let seats = operator.look().await.seats_across_sites();
    let note = |seat, _| assert!(away.borrow_mut().remove(&seat));
    restart.all(&seats, empty, note).await.unwrap();
    assert!((2..=4).contains(&most_away), "{most_away} were away");
    assert!(away.borrow().is_empty());
    rig.people().recover(0..40, 9, None);
}

/// A command such as `reboot` returns while the box still says that it is ready.
#[tokio::test]
#[ignore = "slow"]
async fn a_box_that_has_yet_to_obey_its_command_is_not_counted_on() {
    let rig = Rig::five().await;
    let operator = &operator(&rig).await;
    let restart = Restart {
        operator,
        margin: 1,
        at_once: usize::MAX,
        patience: Duration::from_secs(20),
    };
    let mut commanded = Vec::new();
    let only_the_first_obeys = async |seat: usize| {
        commanded.push(seat);
        if seat == 0 {
            rig.boxes()[0].kill();
            rig.boxes()[0].restart()?;
        }
        Ok(())
    };
    let ended = restart.all(&[0, 1, 2], only_the_first_obeys, |_, _| ());
    let error = ended.await.unwrap_err().to_string();
    assert!(error.contains("box 1 was not restarted"), "{error}");
    assert_eq!(commanded, [0, 1]);
}

/// Boxes 0 and 1 vote, and none can tell yet that they lack a page. With box 2 emptied, only two boxes would have it.
#[cfg(target_os = "linux")]
#[tokio::test]
#[ignore = "slow"]
async fn no_disk_is_emptied_on_the_strength_of_boxes_that_have_not_read_theirs() {
    use crate::filled::within;
    use crate::unread::Unread;

    let unread = Unread::fleet().await;
    let (dir, boxes) = (&unread.dir, unread.fleet.boxes());
    for one in &boxes[..2] {
        unread.rot(one);
        one.restart().unwrap();
        eventually("it is present", async || Unread::is_present(one).await).await;
    }
    let mut restart = within(dir, "fleet restart --dir fleet --only 2 --patience 8");
    restart.args(["--command", "touch emptied && rm fleet/boxes/$SEAT/disk/*"]);
    let output = run(&mut restart, "");
    assert!(!dir.path().join("emptied").exists(), "the command has run");
    assert_fails(&output, "it is not safe to restart box 2");
    for one in &boxes[..2] {
        assert!(Unread::is_present(one).await);
        one.host().unwrap().set_scan_ms(0).unwrap();
    }

    let operator = Operator::meet(unread.fleet.folder().admins().unwrap()).await;
    let restart = Restart {
        operator: &operator.unwrap(),
        margin: 1,
        at_once: 1,
        patience: PATIENCE,
    };
    let empty = async |seat: usize| {
        boxes[seat].wipe()?;
        assert!(unread.sound_copies() >= 3);
        boxes[seat].restart()
    };
    restart.all(&[2], empty, |_, _| ()).await.unwrap();
    unread.fleet.wait_until_ready(PATIENCE).await.unwrap();
    assert_eq!(unread.sound_copies(), 5);
}
