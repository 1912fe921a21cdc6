//! Someone with tokens wants guesses that the allowance does not show, or the writes that others need.

use hushvault_client::{Outcome, Password};
use serde_json::json;

use crate::custodians::{FOUNDERS, assert_says, order, power_cut, statement};
use crate::rig::*;

#[tokio::test]
#[ignore = "slow"]
async fn guesses_taken_from_a_name_before_its_owner_enrolls_stay_charged_and_she_is_told() {
    let rig = Rig::five().await;
    let people = rig.people();
    people.enroll(0..2);
    // The first name has its nine refunded by the erasure, and the second by a recovery before it.
    for name in 0..2 {
        let mut insider = rig.phone(name, rig.token(name), 0);
        for typo in 0..9 {
            let outcome = insider
                .recover(Password::new(&format!("plum-{typo}")))
                .await;
            assert!(matches!(outcome, Outcome::Wrong { .. }), "{outcome}");
        }
        if name == 1 {
            let outcome = insider.recover(Password::new(&password(name))).await;
            assert!(matches!(outcome, Outcome::Key { .. }), "{outcome}");
        }
        let outcome = insider.erase(Password::new(&password(name))).await;
        assert!(matches!(outcome, Outcome::Erased), "{outcome}");
    }
    eventually("the refunds are in", async || {
        let status = rig.boxes()[0].status().await.unwrap();
        status.total(|log| log.refunds) >= 18
            && statement(&rig, 0).contains("Allowance: 18 of 250000000 spent")
    })
    .await;

    power_cut(&rig).await;
    stdout_of(order(&rig, "reopen", &FOUNDERS));
    rig.all_seated().await;
    for name in 0..2 {
        let told = json!({"result": "enrolled", "guesses_left": 1});
        assert_eq!(people.ask_one(enroll(name)), told);
        assert_eq!(
            people.ask_one(with(recover(name), "op", "erase"))["result"],
            "erased"
        );
    }
    assert_says(&statement(&rig, 0), "Allowance: 18 of 250000000 spent");
}

#[tokio::test]
#[ignore = "slow"]
async fn an_account_that_writes_until_it_is_refused_has_taken_eight_of_everyones_writes() {
    // Each log has 100, and two extra ones for each account.
    let rig = Rig::five().await;
    stdout_of(order(&rig, "write-budget --writes 500", &FOUNDERS));
    let people = rig.people();
    people.enroll(0..1);
    let reset = with(
        with(with(status(0), "op", "reset_password"), "key", key(0)),
        "new_password",
        password(0),
    );
    for _ in 0..9 {
        assert_eq!(people.ask_one(reset.clone())["result"], "changed");
    }
    eventually("a write is turned down for this very reason", async || {
        let answer = people.ask_one(with(reset.clone(), "deadline_ms", BRIEF_MS));
        assert_ne!(answer["result"], "changed");
        answer["reason"]
            .as_str()
            .is_some_and(|why| why.contains("allow"))
    })
    .await;
    let said = statement(&rig, 0);
    assert_says(&said, "Writes: 8 of 500 made");
    assert_says(&said, "Extra writes: 2 of 750 made");
    people.enroll(1..40);
    people.recover(0..40, 10, None);
}

/// See `journal/bugs/spent-budget-ends-unknown.md`.
#[tokio::test]
#[ignore = "slow"]
async fn an_enrollment_that_finds_the_budget_spent_is_refused() {
    let rig = Rig::five().await;
    stdout_of(order(&rig, "write-budget --writes 5", &FOUNDERS));
    let (people, mut names, mut answer) = (rig.people(), 0.., json!({}));
    eventually("one is turned down for this very reason", async || {
        let enrollment = enroll(names.next().unwrap());
        answer = people.ask_one(with(enrollment, "deadline_ms", BRIEF_MS));
        (answer["reason"].as_str()).is_some_and(|why| why.contains("allow"))
    })
    .await;
    assert_eq!(answer["result"], "refused");
}
