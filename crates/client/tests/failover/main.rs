//! The client against scripted boxes. Time is virtual, so the waits asserted here are the client's own
//! schedule and not the machine's speed.

mod fake;

use std::collections::HashSet;
use std::time::Duration;

use fake::{Act, COMMIT, Fleet, KEY, PASSWORD, account, sign_in, token};
use hushvault_client::{AccountId, BackupKey, Obstacle, Options, Outcome, Password, SignIn, Watch};
use hushvault_protocol::wire::{Refusal, Response};
use rand::seq::SliceRandom;
use tokio::time::{Instant, timeout};

fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

fn refusal(reason: Refusal, retry_after_ms: u32) -> Response {
    Response::Refused { reason, retry_after_ms }
}

async fn recover_with(fleet: &Fleet, options: &Options) -> Outcome {
    fleet.client().recover(&sign_in(), Password::new(PASSWORD), options).await
}

async fn recover(fleet: &Fleet) -> Outcome {
    recover_with(fleet, &Options::default()).await
}

async fn enroll(fleet: &Fleet, password: &str) -> Outcome {
    fleet
        .client()
        .enroll(&sign_in(), Password::new(password), &BackupKey::new(KEY), &Options::default())
        .await
}

async fn wait_for_key(fleet: &Fleet) -> Duration {
    let start = Instant::now();
    let outcome = recover(fleet).await;
    assert!(matches!(&outcome, Outcome::Key { key, .. } if key.expose() == &KEY), "{outcome:?}");
    start.elapsed()
}

fn bodies(fleet: &Fleet, path: &str) -> Vec<String> {
    fleet.seen().requests.into_iter().filter(|request| request.0 == path).map(|request| request.1).collect()
}

#[tokio::test(start_paused = true)]
async fn a_healthy_fleet_answers_each_call_on_one_connection_in_the_clients_site() {
    let fleet = Fleet::in_turn([Act::Serve]);
    let (client, options) = (fleet.client(), Options { site: 3, ..Options::default() });
    for _ in 0..20 {
        assert_eq!(recover_with(&fleet, &options).await.name(), "key");
    }
    assert_eq!(client.recover(&sign_in(), Password::new("typo"), &options).await.name(), "wrong");
    assert_eq!(client.status(&sign_in(), &options).await.name(), "active");
    let boxes: Vec<_> = fleet.seen().connections.iter().map(|connection| connection.0).collect();
    assert_eq!(boxes.len(), 22);
    assert!(boxes.iter().all(|number| number / 9 == 3) && boxes.iter().any(|number| *number != boxes[0]));
}

#[tokio::test(start_paused = true)]
async fn losing_the_clients_whole_site_costs_one_patience_at_most() {
    let remote_attempt = ms(4 * 80) + COMMIT;
    let no_majority = Act::Say(refusal(Refusal::NoMajority, 1000));
    for (fault, patience) in [(Act::Dead, 0), (no_majority, 0), (Act::Paused, 250), (Act::Hang, 500)] {
        let fleet = Fleet::new(move |route, _| if route.to_site == 0 { fault.clone() } else { Act::Serve });
        assert_eq!(wait_for_key(&fleet).await, ms(patience) + remote_attempt);
    }
}

#[tokio::test(start_paused = true)]
async fn a_dead_box_far_away_sends_the_client_back_to_its_own_site() {
    let fleet = Fleet::in_turn([Act::Dead, Act::Dead, Act::Dead, Act::Dead, Act::Dead, Act::Serve]);
    wait_for_key(&fleet).await;
    let at_home: Vec<_> = fleet.seen().connections.iter().map(|connection| connection.0 < 9).collect();
    assert_eq!(at_home, [true, true, false, true, true, true]);
}

#[tokio::test(start_paused = true)]
async fn a_site_that_is_cut_off_is_left_for_good_even_if_another_is_too() {
    let no_majority = Act::Say(refusal(Refusal::NoMajority, 100));
    let fleet = Fleet::in_turn([no_majority.clone(), no_majority.clone(), no_majority, Act::Serve]);
    wait_for_key(&fleet).await;
    assert!(fleet.seen().connections[2..].iter().all(|connection| connection.0 >= 9));
}

#[tokio::test(start_paused = true)]
async fn a_key_comes_back_past_sixteen_boxes_that_are_rebuilding() {
    let rebuilding = Act::Say(refusal(Refusal::NoMajority, 100));
    for _ in 0..20 {
        let rebuilding = rebuilding.clone();
        wait_for_key(&Fleet::new(move |_, turn| if turn < 16 { rebuilding.clone() } else { Act::Serve }))
            .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_stalled_attempt_can_still_win() {
    let fleet = Fleet::in_turn([Act::Slow(ms(300)), Act::Paused]);
    assert_eq!(wait_for_key(&fleet).await, ms(3 * 300) + COMMIT);
}

#[tokio::test(start_paused = true)]
async fn four_silent_boxes_do_not_hold_a_call_until_its_deadline() {
    for silent in [Act::Paused, Act::Hang] {
        let fleet = Fleet::new(move |_, turn| if turn < 4 { silent.clone() } else { Act::Serve });
        wait_for_key(&fleet).await;
        assert_eq!(fleet.seen().connections.len(), 5);
    }
}

#[tokio::test(start_paused = true)]
async fn every_attempt_repeats_the_same_try_or_enrollment() {
    for path in ["/v1/begin", "/v1/enroll"] {
        let fleet = Fleet::in_turn([Act::Hang, Act::Crash, Act::Serve]);
        let outcome =
            if path == "/v1/begin" { recover(&fleet).await } else { enroll(&fleet, PASSWORD).await };
        assert!(matches!(outcome, Outcome::Key { .. } | Outcome::Enrolled));
        let bodies = bodies(&fleet, path);
        assert_eq!((bodies.len(), HashSet::<_>::from_iter(&bodies).len()), (3, 1));
    }
}

#[tokio::test(start_paused = true)]
async fn the_only_live_box_is_found() {
    for live in 0..45 {
        let fleet = Fleet::new(move |route, _| if route.to_box == live { Act::Serve } else { Act::Dead });
        wait_for_key(&fleet).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_key_comes_back_when_the_first_22_boxes_asked_are_dead_silent_or_refusing() {
    let mut faults = vec![Act::Dead; 11];
    faults.extend(vec![Act::Paused; 6]);
    faults.extend(vec![Act::Say(refusal(Refusal::NoMajority, 500)); 5]);
    for _ in 0..20 {
        faults.shuffle(&mut rand::rng());
        let faults = faults.clone();
        wait_for_key(&Fleet::new(move |_, turn| faults.get(turn).cloned().unwrap_or(Act::Serve))).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_fleet_is_not_asked_over_and_over() {
    let fleet = Fleet::in_turn([Act::Slow(ms(1000))]);
    wait_for_key(&fleet).await;
    assert!(fleet.seen().connections.len() <= 4);
}

#[tokio::test(start_paused = true)]
async fn an_overloaded_fleet_is_left_alone_for_as_long_as_it_asks() {
    let fleet = Fleet::in_turn([Act::Say(refusal(Refusal::Overload, 2000))]);
    assert!(matches!(recover(&fleet).await, Outcome::Refused { reason: Obstacle::Overload }));
    let connections = fleet.seen().connections;
    assert!(connections.len() > 3);
    assert!(connections[2..].windows(2).all(|pair| pair[1].1 - pair[0].1 >= ms(2000)));
}

#[tokio::test(start_paused = true)]
async fn a_client_held_to_one_box_retries_there_and_no_sooner_than_asked() {
    let fleet = Fleet::in_turn([Act::Say(refusal(Refusal::NoMajority, 700)), Act::Serve]);
    assert_eq!(
        recover_with(&fleet, &Options { only_box: Some(20), ..Options::default() }).await.name(),
        "key"
    );
    let [(20, first), (20, second)] = fleet.seen().connections[..] else { panic!("asked other boxes") };
    assert!(second - first >= ms(700));
}

#[tokio::test(start_paused = true)]
async fn a_try_is_refused_when_no_proof_can_have_been_counted() {
    let turned_down = Act::Conclude(ms(0), refusal(Refusal::NoMajority, 60_000));
    for acts in [[Act::Dead, Act::Dead], [Act::Paused, Act::Paused], [turned_down, Act::Dead]] {
        assert_eq!(recover(&Fleet::in_turn(acts)).await.name(), "refused");
    }
}

#[tokio::test(start_paused = true)]
async fn one_unanswered_command_makes_the_outcome_unknown_whatever_other_boxes_say_of_their_own() {
    let later = [
        Act::Paused,
        Act::Say(refusal(Refusal::NoMajority, 100)),
        Act::Say(Response::NoAccount),
        Act::Say(Response::Denied { reason: "expired".into() }),
        Act::Say(Response::Invalid { reason: "odd".into() }),
    ];
    for first in [Act::Crash, Act::Hang, Act::Conclude(ms(0), Response::Unknown)] {
        for later in &later {
            let fleet = || Fleet::in_turn([first.clone(), later.clone()]);
            assert_eq!(recover(&fleet()).await.name(), "unknown");
            assert_eq!(enroll(&fleet(), PASSWORD).await.name(), "unknown");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_tenth_wrong_guess_is_wrong_even_if_another_attempt_hears_locked_first() {
    let fleet = |first| Fleet::in_turn([first, Act::Say(Response::Locked)]);
    let tenth = Act::Conclude(ms(1200), Response::Wrong { guesses_left: 0 });
    assert!(matches!(recover(&fleet(tenth)).await, Outcome::Wrong { guesses_left: 0 }));
    assert!(matches!(recover(&fleet(Act::Hang)).await, Outcome::Locked));
}

#[tokio::test(start_paused = true)]
async fn a_dropped_try_tells_whether_its_proof_was_sent() {
    for (act, sent) in [(Act::Paused, false), (Act::Hang, true)] {
        let (fleet, watch) = (Fleet::in_turn([act]), Watch::default());
        let options = Options { watch: Some(watch.clone()), ..Options::default() };
        assert!(timeout(ms(100), recover_with(&fleet, &options)).await.is_err());
        assert_eq!(watch.may_be_committed(), sent);
        assert_eq!(bodies(&fleet, "/v1/finish").len(), usize::from(sent));
    }
}

#[tokio::test(start_paused = true)]
async fn a_false_fleet_is_named_and_hears_nothing() {
    let fleet = Fleet::in_turn([Act::Impostor]);
    assert!(matches!(enroll(&fleet, PASSWORD).await, Outcome::Refused { reason: Obstacle::FalseFleet }));
    assert!(matches!(recover(&fleet).await, Outcome::Refused { reason: Obstacle::FalseFleet }));
    assert!(fleet.seen().requests.is_empty());
    wait_for_key(&Fleet::in_turn([Act::Impostor, Act::Serve])).await;
}

#[tokio::test(start_paused = true)]
async fn a_key_without_the_boxs_proof_is_not_accepted() {
    assert_eq!(recover(&Fleet::in_turn([Act::ForgeProof])).await.name(), "unknown");
}

#[tokio::test(start_paused = true)]
async fn bad_input_is_turned_down_before_any_connection() {
    let (fleet, options) = (Fleet::in_turn([Act::Serve]), Options::default());
    assert_eq!(enroll(&fleet, "123456").await.name(), "invalid");
    assert_eq!(fleet.client().recover(&sign_in(), Password::new(""), &options).await.name(), "invalid");
    let two_lines = SignIn::new(account(), format!("{}\r\nX: y", token()));
    assert_eq!(fleet.client().status(&two_lines, &options).await.name(), "denied");
    assert_eq!(recover_with(&fleet, &Options { site: 5, ..Options::default() }).await.name(), "invalid");
    assert_eq!(recover_with(&fleet, &Options { only_box: Some(45), ..options }).await.name(), "invalid");
    assert!(fleet.seen().connections.is_empty());
}

#[tokio::test(start_paused = true)]
async fn an_enrollment_that_every_box_refuses_is_refused_wherever_the_deadline_falls() {
    let fleet = Fleet::in_turn([Act::Say(refusal(Refusal::NoMajority, 100))]);
    for deadline in (100..2000).step_by(20).map(ms) {
        let options = Options { deadline, ..Options::default() };
        let outcome =
            fleet.client().enroll(&sign_in(), Password::new(PASSWORD), &BackupKey::new(KEY), &options).await;
        assert_eq!(outcome.name(), "refused", "at {deadline:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_key_from_an_old_record_is_ignored_once_the_password_is_put_to_a_newer_one() {
    let wrong = Act::Conclude(ms(2000), Response::Wrong { guesses_left: 9 });
    let fleet = Fleet::in_turn([Act::CommitIn(ms(1000)), Act::At(2, wrong.into()), Act::Serve]);
    assert!(matches!(recover(&fleet).await, Outcome::Wrong { .. }));
    assert_eq!(fleet.seen().requests.iter().filter(|(path, _)| path == "/v1/finish").count(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_change_of_password_stops_if_the_record_moves_on_after_its_key_was_read() {
    let fleet = Fleet::in_turn([Act::Serve, Act::At(2, Act::Serve.into())]);
    let (current, new) = (Password::new(PASSWORD), Password::new("quince-hedge-7"));
    let outcome = fleet.client().change_password(&sign_in(), current, new, &Options::default()).await;
    assert!(matches!(outcome, Outcome::Refused { reason: Obstacle::Overtaken }), "{outcome:?}");
    assert!(fleet.seen().requests.iter().all(|(path, _)| path != "/v1/change"));
}

#[tokio::test(start_paused = true)]
async fn no_call_sends_anything_with_a_token_for_another_name() {
    let (fleet, options) = (Fleet::in_turn([Act::Serve]), &Options::default());
    let (client, who) = (fleet.client(), &SignIn::new(AccountId::new("someone else").unwrap(), token()));
    let (typed, key) = (|| Password::new(PASSWORD), &BackupKey::new(KEY));
    for outcome in [
        client.enroll(who, typed(), key, options).await,
        client.enroll(who, client.stretch(who.account(), typed()).await, key, options).await,
        client.recover(who, typed(), options).await,
        client.change_password(who, typed(), typed(), options).await,
        client.replace_key(who, typed(), key, options).await,
        client.erase(who, typed(), options).await,
        client.status(who, options).await,
    ] {
        assert_eq!(outcome.name(), "denied");
    }
    assert!(fleet.seen().connections.is_empty());
}
