//! The promises at full size: 45 boxes in 5 sites, 80 ms apart.

use hushvault_lab::local::{LocalBox, wait_until_ready};
use hushvault_link::{Room, State, ToGateway};
use serde_json::json;

use crate::by_hand::Link;
use crate::rig::*;

#[tokio::test]
#[ignore = "slow"]
async fn sixty_racing_guesses_from_all_sites_get_exactly_ten_verdicts() {
    let rig = Rig::forty_five().await;
    let people = rig.people();
    people.enroll(0..1);

    let racers = (0..60).map(|n| {
        with(
            with(guess(0), "site", n % 5),
            "password",
            format!("guess-{n}"),
        )
    });
    let (wrong, others): (Vec<_>, Vec<_>) = people
        .ask(racers)
        .into_iter()
        .partition(|answer| answer["result"] == "wrong");
    let mut left: Vec<u64> = wrong
        .iter()
        .map(|answer| answer["guesses_left"].as_u64().unwrap())
        .collect();
    left.sort();
    assert_eq!(left, [0, 1, 2, 3, 4, 5, 6, 7, 8, 9]);
    assert_eq!(others, vec![json!({"result": "locked"}); 50]);

    let at_every_box = (0..45).map(|number| with(recover(0), "box", number));
    assert_eq!(
        people.ask(at_every_box),
        vec![json!({"result": "locked"}); 45]
    );
}

#[tokio::test]
#[ignore = "slow"]
async fn any_twenty_three_boxes_serve_everyone_and_twenty_two_serve_nobody() {
    let rig = Rig::forty_five().await;
    let people = rig.people();
    people.enroll(0..200);
    people.mistype(0..50, 9);

    // Two whole sites, and the first box or two of each other site.
    let is_lost = |one: &&LocalBox| one.number < 20 || [27, 36].contains(&one.number);
    let (lost, left): (Vec<_>, Vec<_>) = rig.boxes().iter().partition(is_lost);
    assert_eq!(lost.len(), 22);
    lost.iter().for_each(|one| one.kill());
    lost.iter().for_each(|one| one.wipe().unwrap());
    people.recover(0..50, 9, None);
    people.recover(50..200, 10, None);
    people.enroll(200..220);

    left[0].pause();
    for one in &left[1..] {
        eventually("a minority knows that it is one", async || {
            !one.admin.is_ready().await
        })
        .await;
        // A box that is slow to answer its admin port looks unready too, so it must say so itself.
        let mut link = Link::to(&rig, one.number).await;
        while !matches!(
            link.hear().await.unwrap(),
            ToGateway::State {
                state: State {
                    room: Room::NoMajority,
                    ..
                },
                ..
            }
        ) {}
    }
    let requests = (0..10).flat_map(|person| {
        [
            recover(person),
            guess(person),
            status(person),
            enroll(300 + person),
        ]
    });
    for answer in people.ask(requests.map(|request| with(request, "deadline_ms", BRIEF_MS))) {
        assert_eq!(answer["result"], "refused", "{answer}");
    }

    left[0].resume();
    wait_until_ready(left, PATIENCE).await.unwrap();
    lost.iter().for_each(|one| one.restart().unwrap());
    rig.all_seated().await;
    people.recover(0..50, 9, Some(0));
    people.recover(50..220, 10, Some(36));
    assert_eq!(
        people.ask((300..310).map(status)),
        vec![json!({"result": "no_account"}); 10]
    );
}

#[tokio::test]
#[ignore = "slow"]
async fn killing_every_box_and_reopening_loses_no_enrollment_and_no_count() {
    let rig = Rig::forty_five().await;
    let people = rig.people();
    people.enroll(0..201);
    people.lock(200);
    people.mistype(0..100, 9);

    rig.boxes().iter().for_each(LocalBox::pause);
    rig.boxes().iter().for_each(LocalBox::kill);
    rig.boxes().iter().for_each(|one| one.restart().unwrap());
    assert_eq!(
        people.ask_one(with(recover(0), "deadline_ms", BRIEF_MS))["result"],
        "refused"
    );

    stdout_of(rig.run_reopen());
    people.recover(0..100, 9, None);
    people.recover(100..200, 10, None);
    assert_eq!(people.ask_one(recover(200)), json!({"result": "locked"}));
    rig.all_seated().await;
}
