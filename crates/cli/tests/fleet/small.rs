//! The count, partitions and reopening, on five boxes.

use hushvault_client::{BackupKey, Outcome, Password};
use hushvault_lab::local::LocalBox;
use hushvault_link::{Room, State, ToGateway};
use hushvault_protocol::wire::{Hint, Purpose, Reply};
use serde_json::{Value, json};

use crate::by_hand::{Link, opening};
use crate::rig::*;

#[tokio::test]
async fn nine_wrong_tries_and_then_the_right_one_return_the_key() {
    let rig = Rig::five().await;
    let people = rig.people();
    people.enroll(0..1);
    for left in (1..10).rev() {
        people.mistype(0..1, left);
        people.recover(0..1, left, Some(usize::from(left) % 5));
    }
    people.mistype(0..1, 0);
    assert_eq!(
        people.ask([recover(0), status(0)]),
        vec![json!({"result": "locked"}); 2]
    );
    assert_ne!(people.ask_one(enroll(0))["result"], "enrolled");
    assert_eq!(people.ask_one(recover(0))["result"], "locked");
}

/// A release has no `tick_ms`, so the distance that the manual allows must need none.
#[tokio::test]
#[ignore = "slow"]
async fn with_the_timers_of_a_release_sites_350_ms_apart_serve_after_two_have_died() {
    let rig = Rig::far_apart(350).await;
    let config = hushvault_box::Config::load(&rig.folder().config(0)).unwrap();
    assert_eq!(config.tick_ms, None);
    let people = rig.people();
    people.enroll(0..20);
    people.mistype(0..20, 9);
    for one in &rig.boxes()[..2] {
        one.kill();
    }
    people.recover(0..20, 9, None);
    people.mistype(0..20, 8);
}

/// That is longer than an election's usual timeout.
#[tokio::test]
#[ignore = "slow"]
async fn a_local_fleet_opens_with_a_second_between_its_sites() {
    Rig::far_apart(1000).await;
}

#[tokio::test]
#[ignore = "slow"]
async fn a_fresh_enrollment_is_recoverable_at_once_at_every_site() {
    let rig = Rig::five().await;
    // Each client sits beside its box, so the recovery races the commit's own way there.
    for person in 0..20 {
        let (phone, typed) = (
            |site| rig.phone(person, rig.token(person), site),
            Password::new(&password(person)),
        );
        let mut new_phones = [0, 1, 2, 3, 4].map(phone);
        let enrolled = phone(person % 5)
            .enroll(typed.clone(), &BackupKey::new([person as u8; 32]))
            .await;
        assert!(
            matches!(enrolled, Outcome::Enrolled { guesses_left: 10 }),
            "{enrolled}"
        );
        let recoveries = new_phones
            .iter_mut()
            .map(|phone| phone.recover(typed.clone()));
        for outcome in futures_util::future::join_all(recoveries).await {
            let right = matches!(&outcome, Outcome::Key { key, guesses_left: 10 } if *key.expose() == [person as u8; 32]);
            assert!(right, "{outcome}");
        }
    }
}

#[tokio::test]
async fn of_racing_enrollments_exactly_one_wins_and_its_key_comes_back() {
    let rig = Rig::five().await;
    let people = rig.people();
    let answers = people.ask((0..20).map(|n| with(with(enroll(0), "site", n % 5), "key", key(n))));
    let results = |name: &'static str| {
        (0..20)
            .filter(|n| answers[*n]["result"] == name)
            .collect::<Vec<_>>()
    };
    assert_eq!(
        (results("enrolled").len(), results("exists").len()),
        (1, 19)
    );
    assert_eq!(
        people.ask_one(recover(0)),
        key_answer(results("enrolled")[0], 10)
    );
}

#[tokio::test]
async fn a_box_that_is_cut_off_answers_nobody_and_catches_up_when_healed() {
    let rig = Rig::five().await;
    let people = rig.people();
    people.enroll(0..10);
    rig.cut(2).unwrap();
    people.mistype(0..10, 9);
    people.enroll(10..11);

    let requests = [status(0), recover(0), status(10), recover(10)];
    for answer in
        people.ask(requests.map(|request| with(with(request, "box", 2), "deadline_ms", BRIEF_MS)))
    {
        assert!(
            answer["result"] == "refused" || answer["result"] == "unknown",
            "{answer}"
        );
    }
    eventually("the box knows that it is alone", async || {
        !rig.boxes()[2].admin.is_ready().await
    })
    .await;

    rig.heal(2).unwrap();
    people.recover(0..10, 9, Some(2));
    people.recover(10..11, 10, Some(2));
}

#[tokio::test]
async fn a_box_without_a_majority_tells_its_gateways_and_refuses_before_any_cryptography() {
    let rig = Rig::five().await;
    let mut link = Link::to(&rig, 0).await;
    rig.boxes()[2..].iter().for_each(LocalBox::kill);
    let mut call = opening(&rig, rig.token(0), Purpose::Write).bytes;
    eventually("the box says that it has no majority", async || {
        // The call keeps the link from falling silent.
        link.send(&call).await;
        matches!(
            link.hear().await.unwrap(),
            ToGateway::State {
                state: State {
                    room: Room::NoMajority,
                    ..
                },
                ..
            }
        )
    })
    .await;
    // Had the box tried to open this, it would call it unreadable.
    call[100] ^= 1;
    let mut link = Link::to(&rig, 0).await;
    link.send(&call).await;
    assert_eq!(link.reply().await, Reply::Hint(Hint::NoMajority));
}

#[tokio::test]
#[ignore = "slow"]
async fn reopen_gives_no_order_to_a_fleet_that_serves_or_is_reseating() {
    let rig = Rig::five().await;
    let era = rig.boxes()[4].status().await.unwrap().era;
    stdout_of(rig.run_reopen());
    rig.boxes()[..2]
        .iter()
        .for_each(|one| one.restart().unwrap());
    stdout_of(rig.run_reopen());
    rig.all_seated().await;
    for one in rig.boxes() {
        let status = one.status().await.unwrap();
        assert_eq!((status.era, status.marks.era), (era, era));
    }
}

#[tokio::test]
async fn rolling_back_every_disk_leaves_the_vault_closed_until_a_latest_disk_returns() {
    let rig = Rig::five().await;
    let people = rig.people();
    let images = || {
        rig.boxes()
            .iter()
            .map(|one| one.image().unwrap())
            .collect::<Vec<_>>()
    };
    people.enroll(0..1);
    let old = images();
    people.lock(0);
    for number in 0..5 {
        assert_eq!(
            people.ask_one(with(status(0), "box", number))["result"],
            "locked"
        );
    }
    rig.boxes().iter().for_each(LocalBox::kill);
    let latest = images();

    for (one, image) in rig.boxes().iter().zip(&old) {
        one.restore(image).and_then(|()| one.restart()).unwrap();
    }
    assert_fails(&rig.run_reopen(), "more than any disk now holds");
    assert_eq!(
        people.ask_one(with(recover(0), "deadline_ms", BRIEF_MS))["result"],
        "refused"
    );

    for (one, image) in rig.boxes().iter().zip(&latest).skip(2) {
        one.restore(image).and_then(|()| one.restart()).unwrap();
    }
    stdout_of(rig.run_reopen());
    let at_every_box = (0..5).map(|number| with(recover(0), "box", number));
    assert_eq!(
        people.ask(at_every_box),
        vec![json!({"result": "locked"}); 5]
    );
}

#[tokio::test]
async fn no_disk_or_log_holds_a_name_a_password_or_a_key() {
    let rig = Rig::five().await;
    let people = rig.people();
    people.enroll(0..1);
    people.mistype(0..1, 9);
    people.recover(0..1, 9, None);
    let raw_key = serde_json::from_value::<BackupKey>(Value::from(key(0))).unwrap();
    let (name, password, hex_key) = (account(0), password(0), key(0));
    let secrets = [
        name.as_str().as_bytes(),
        password.as_bytes(),
        hex_key.as_bytes(),
        raw_key.expose(),
    ];
    for one in rig.boxes() {
        one.kill();
        let files = crate::disks::files(one)
            .into_iter()
            .map(|file| std::fs::read(file).unwrap());
        for bytes in files.chain([one.log().into_bytes()]) {
            assert!(
                !secrets
                    .iter()
                    .any(|secret| bytes.windows(secret.len()).any(|window| window == *secret))
            );
        }
    }
}
