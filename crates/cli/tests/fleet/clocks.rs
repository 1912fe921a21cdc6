//! Tokens expire by the fleet's time of day, whatever happens to one box or its clock.

use std::time::{Duration, SystemTime};

use hushvault_client::{Outcome, Password};
use hushvault_kernel::governance::Charter;
use hushvault_protocol::wire::{Answer, Purpose};
use tokio::time::{sleep, timeout};

use crate::by_hand::{Link, opening};
use crate::rig::*;

const MINUTE: Duration = Duration::from_secs(60);

/// Whether box 0 denies a token for ten minutes that was signed then. It may first say that it cannot tell.
async fn denies(rig: &Rig, signed: SystemTime) -> bool {
    let (issuer, file) = (rig.folder().issuer(), rig.folder().fleet_file());
    let token = (issuer.unwrap()).mint(&file.unwrap().fleet, &account(0), signed, 10 * MINUTE);
    let call = opening(rig, token, Purpose::Status);
    matches!(Link::to(rig, 0).await.ask(&call).await, Answer::Denied(_))
}

#[tokio::test]
async fn no_fresh_token_is_denied_as_all_clocks_are_set_or_one_goes_wrong() {
    let rig = Rig::on_bad_hosts().await;
    for one in rig.boxes() {
        one.host().unwrap().set_clock(120).unwrap();
    }
    let now = || SystemTime::now() + 2 * MINUTE;
    for ahead_s in [120, 3600, -3600] {
        rig.boxes()[0].host().unwrap().set_clock(ahead_s).unwrap();
        assert!(!denies(&rig, now()).await, "{ahead_s}");
        assert!(denies(&rig, now() - 58 * MINUTE).await, "{ahead_s}");
    }
}

/// To serve one would raise the date in the logs, and every honest token would be expired until then.
#[tokio::test]
async fn a_box_that_hears_an_even_split_of_clocks_serves_no_token_from_the_future() {
    let rig = Rig::on_bad_hosts().await;
    let majority = rig.boxes().len() / 2 + 1;
    rig.boxes()[majority - 1].kill();
    for one in &rig.boxes()[majority..] {
        one.host().unwrap().set_clock(3600).unwrap();
    }
    assert_box_0_serves_no_token_from_the_future(&rig).await;
}

async fn assert_box_0_serves_no_token_from_the_future(rig: &Rig) {
    let (issuer, file) = (rig.folder().issuer(), rig.folder().fleet_file());
    let (issuer, fleet) = (issuer.unwrap(), file.unwrap().fleet);
    for _ in 0..8 {
        let signed = SystemTime::now() + 60 * MINUTE;
        let token = issuer.mint(&fleet, &account(0), signed, 10 * MINUTE);
        let (call, pause) = (opening(rig, token, Purpose::Status), MINUTE / 60);
        let asking = async { Link::to(rig, 0).await.ask(&call).await };
        let (answer, ()) = tokio::join!(timeout(pause, asking), sleep(pause));
        assert!(
            matches!(answer, Err(_) | Ok(Answer::Denied(_))),
            "{answer:?}"
        );
    }
}

/// See `journal/bugs/unsure-box-serves-the-future.md`.
#[tokio::test]
#[ignore = "slow"]
async fn a_bare_majority_serves_though_one_of_its_clocks_is_wrong() {
    let rig = Rig::on_bad_hosts().await;
    rig.people().enroll(0..20);
    let majority = rig.boxes().len() / 2 + 1;
    rig.boxes()[majority..].iter().for_each(|one| one.kill());
    for ahead_s in [-3600, 3600] {
        rig.boxes()[0].host().unwrap().set_clock(ahead_s).unwrap();
        // By then its peers have read that clock.
        sleep(Duration::from_secs(3)).await;
        rig.people().recover(0..20, 10, None);
    }
}

/// See `journal/bugs/unsure-box-serves-the-future.md`.
#[tokio::test]
#[ignore = "slow"]
async fn a_bare_majority_keeps_the_time_though_most_of_its_clocks_jump_ahead() {
    let rig = Rig::on_bad_hosts().await;
    rig.people().enroll(0..20);
    rig.boxes()[3..].iter().for_each(|one| one.kill());
    for one in &rig.boxes()[..2] {
        one.host().unwrap().set_clock(3600).unwrap();
    }
    // By then their peers have read those clocks.
    sleep(Duration::from_secs(3)).await;
    assert_box_0_serves_no_token_from_the_future(&rig).await;
    rig.people().recover(0..20, 10, None);
}

/// See `journal/bugs/clock-set-back-revives-tokens.md`.
#[tokio::test]
#[ignore = "slow"]
#[should_panic(expected = "known issue")]
async fn everyone_is_served_after_all_clocks_and_tokens_were_a_day_ahead() {
    assert_served_after_a_day_ahead(6).await;
}

#[tokio::test]
#[ignore = "slow"]
#[should_panic(expected = "known issue")]
async fn in_format_5_everyone_is_served_after_a_day_ahead_too() {
    assert_served_after_a_day_ahead(5).await;
}

async fn assert_served_after_a_day_ahead(format: u16) {
    let rig = Rig::on_bad_hosts_with(|it| Charter { format, ..it }).await;
    let day = 24 * 60 * MINUTE;
    rig.people().enroll(0..40);
    let set_all = |ahead_s| {
        let hosts = rig.boxes().iter().map(|one| one.host().unwrap());
        hosts.for_each(|host| host.set_clock(ahead_s).unwrap());
    };
    set_all(24 * 3600);
    let (issuer, file) = (rig.folder().issuer(), rig.folder().fleet_file());
    let (issuer, fleet) = (issuer.unwrap(), file.unwrap().fleet);
    for person in 0..20 {
        let token = issuer.mint(&fleet, &account(person), SystemTime::now() + day, MINUTE);
        let typed = Password::new(&password(person));
        let outcome = rig.phone(person, token, 0).recover(typed).await;
        assert!(matches!(outcome, Outcome::Key { .. }), "{outcome}");
    }
    set_all(0);
    let answer = rig.people().ask_one(recover(0));
    assert_ne!(answer["result"], "denied", "known issue: the date stays");
    rig.people().recover(0..40, 10, None);
}
