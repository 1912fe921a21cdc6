//! What one wrong password costs an app that keeps a folder, when it is typed again. See `journal/one-anchor.md`.

use std::path::Path;

use hushvault_client::{Account, Client, Options, Outcome, Password};
use hushvault_kernel::governance::Charter;
use tokio::task::JoinSet;

use crate::rig::*;

fn screen(rig: &Rig, client: &Client, (person, site): (usize, usize), folder: &Path) -> Account {
    let options = Options {
        site: Some(site),
        deadline: PATIENCE,
        ..Options::default()
    };
    let (name, credentials) = (account(person), rig.credentials(person));
    let mut screen = client.account(name.as_str(), credentials, options).unwrap();
    screen.keep_receipts_in(folder).unwrap();
    screen
}

/// As after a restart of the app.
fn process(rig: &Rig, at: (usize, usize), folder: &Path) -> Account {
    screen(rig, &rig.folder().client().unwrap(), at, folder)
}

async fn mistype(screen: &mut Account, typo: &str) -> u8 {
    match screen.recover(Password::new(typo)).await {
        Outcome::Wrong { guesses_left, .. } => guesses_left,
        other => panic!("{other}"),
    }
}

#[tokio::test]
async fn five_processes_that_make_one_typo_at_once_pay_once_down_to_the_last_guess() {
    let (rig, folder) = (Rig::five().await, tempfile::tempdir().unwrap());
    rig.people().enroll(0..1);
    for left in (1..10).rev() {
        let mut tries = JoinSet::new();
        for site in 0..5 {
            let mut process = process(&rig, (0, site), folder.path());
            tries.spawn(async move { mistype(&mut process, &format!("typo {left}")).await });
        }
        assert_eq!(tries.join_all().await, [left; 5]);
    }
    rig.people().recover(0..1, 1, None);
}

#[tokio::test]
#[ignore = "slow"]
#[should_panic(expected = "known issue")]
async fn a_typo_is_one_guess_after_a_restart_in_format_6_too() {
    let rig = Rig::with_charter(|it| Charter { format: 6, ..it }).await;
    let folder = tempfile::tempdir().unwrap();
    rig.people().enroll(0..1);
    let unseen = async || mistype(&mut process(&rig, (0, 0), folder.path()), "typo").await;
    assert_eq!(unseen().await, 9);
    assert_eq!(unseen().await, 9, "known issue");
}

#[tokio::test]
async fn one_wrong_password_locks_the_account_if_each_verdict_is_seen() {
    let (rig, folder) = (Rig::five().await, tempfile::tempdir().unwrap());
    rig.people().enroll(0..4);
    let client = rig.folder().client().unwrap();
    for left in (0..10).rev() {
        let mut acknowledges = process(&rig, (0, 0), folder.path());
        assert_eq!(mistype(&mut acknowledges, "typo").await, left);
        acknowledges.acknowledge();
        let mut never_does = screen(&rig, &client, (1, 0), folder.path());
        assert_eq!(mistype(&mut never_does, "typo").await, left);
        let another_phone = tempfile::tempdir().unwrap();
        let mut another_phone = process(&rig, (2, 0), another_phone.path());
        assert_eq!(mistype(&mut another_phone, "typo").await, left);
        rig.people().mistype(3..4, left);
    }
    assert_eq!(folder.path().read_dir().unwrap().count(), 0);
}

#[tokio::test]
async fn a_verdict_that_the_person_has_not_seen_since_the_typo_spares_it() {
    let (rig, folder) = (Rig::five().await, tempfile::tempdir().unwrap());
    rig.people().enroll(0..3);
    let client = rig.folder().client().unwrap();
    let unwritable = folder.path().join("file");
    std::fs::write(&unwritable, "").unwrap();
    let mut late = process(&rig, (0, 0), folder.path());
    assert_eq!(mistype(&mut late, "another typo").await, 9);
    for _ in 0..3 {
        let mut killed = process(&rig, (0, 0), folder.path());
        assert_eq!(mistype(&mut killed, "typo").await, 8);
        late.acknowledge();

        let mut cancelled = screen(&rig, &client, (1, 0), folder.path());
        let watch = cancelled.watch();
        assert_eq!(mistype(&mut cancelled, "typo").await, 9);
        assert!(watch.outcome_was_lost());

        let mut has_no_room = process(&rig, (2, 0), &unwritable);
        assert_eq!(mistype(&mut has_no_room, "typo").await, 9);
    }
}
