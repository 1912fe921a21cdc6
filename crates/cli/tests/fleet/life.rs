//! The rest of an account's life: typos that are refunded, a forgotten password, and deletion.

use futures_util::future::join_all;
use hushvault_client::{Outcome, Password, Stretching};
use hushvault_edge::envelope::TicketExt;
use hushvault_edge::exchange::Prover;
use hushvault_kernel::budget::Budget;
use hushvault_kernel::governance::Charter;
use hushvault_protocol::GUESSES;
use hushvault_protocol::exchange::Binding;
use hushvault_protocol::wire::{Aim, Answer, Finish, Purpose, Try};
use serde_json::{Value, json};

use crate::by_hand::{Link, opening};
use crate::custodians::{FOUNDERS, assert_says, order, power_cut, statement};
use crate::rig::*;

const NEW: &str = "quince-hedge-7";

fn reset(person: usize, key: String) -> Value {
    with(
        with(with(status(person), "op", "reset_password"), "key", key),
        "new_password",
        NEW,
    )
}

fn delete(person: usize) -> Value {
    with(status(person), "op", "delete")
}

#[track_caller]
fn assert_everywhere(rig: &Rig, request: Value, due: Value) {
    assert_eq!(
        rig.people()
            .ask((0..5).map(|at| with(request.clone(), "box", at))),
        vec![due; 5]
    );
}

#[tokio::test]
#[ignore = "slow"]
async fn a_phones_own_typos_are_refunded_in_every_lane_and_an_insiders_guesses_are_not() {
    let rig = Rig::five().await;
    rig.people().enroll(0..1);
    assert_eq!(
        rig.people().ask_one(with(guess(0), "box", 0))["result"],
        "wrong"
    );
    let insiders = rig.boxes()[0]
        .status()
        .await
        .unwrap()
        .spent(Budget::Allowance);
    // From the sixth wrong try on, each blocks its lane, so the right one is judged in another.
    let mut phone = rig.phone(0, rig.token(0), 0);
    for typo in 0..7 {
        assert!(matches!(
            phone.recover(Password::new(&format!("plum-{typo}"))).await,
            Outcome::Wrong { .. }
        ));
    }
    assert!(matches!(
        phone.recover(Password::new(&password(0))).await,
        Outcome::Key {
            guesses_left: 2,
            ..
        }
    ));
    eventually("only the insider's guess is charged", async || {
        let status = rig.boxes()[0].status().await.unwrap();
        status.total(|log| log.refunds) >= 7 && status.spent(Budget::Allowance) == insiders
    })
    .await;
    assert!(insiders > 0);
    rig.people().recover(0..1, 2, None);
}

/// See journal/bugs/charged-five-times.md.
#[tokio::test]
#[ignore = "slow"]
async fn a_wrong_try_that_is_sent_to_every_site_at_once_stays_charged_once() {
    let rig = &Rig::five().await;
    rig.people().enroll(0..1);
    let binding = Binding {
        fleet: rig.folder().fleet_file().unwrap().fleet,
        account: account(0),
    };
    let mut links = join_all((0..5).map(|number| Link::to(rig, number))).await;
    for tries in 1..=GUESSES {
        let typo = Password::new("a typo").stretch(
            &binding.fleet,
            &binding.account,
            None,
            Stretching::CHEAP,
        );
        let prover = Prover::new(typo.unwrap(), &[tries; _]);
        let open = opening(rig, rig.token(0), Purpose::Exchange);
        let Answer::Exchange { ticket, share, .. } = links[0].ask(&open).await else {
            panic!("there is no ticket")
        };
        let tried = Try {
            account: account(0),
            share: prover.share(),
            proof: prover.prove(&binding, &share).unwrap().1,
            aim: Aim::Recover,
            earlier: Vec::new(),
        };
        let finish = ticket.seal(&Finish::Try(tried), rand::random());
        for answer in join_all(links.iter_mut().map(|it| it.ask(&finish))).await {
            assert!(
                matches!(answer, Answer::Wrong { guesses_left } if guesses_left == GUESSES - tries),
                "{answer:?}"
            );
        }
    }
    eventually("every copy is refunded", async || {
        let status = rig.boxes()[0].status().await.unwrap();
        status.total(|log| log.refunds) > 0 && status.spent(Budget::Allowance) == u64::from(GUESSES)
    })
    .await;
}

#[tokio::test]
#[ignore = "slow"]
async fn the_backup_key_resets_the_password_at_every_box_and_gives_no_guess_back() {
    let rig = Rig::five().await;
    let people = rig.people();
    let result = |request| people.ask_one(request)["result"].clone();
    let renewed = |request| with(request, "password", NEW);
    assert_eq!(result(reset(0, key(0))), "no_account");
    people.enroll(0..2);
    people.mistype(0..1, 9);
    assert_says(
        people.ask_one(reset(0, key(1)))["reason"].as_str().unwrap(),
        "not the backup key",
    );
    assert_everywhere(&rig, recover(0), key_answer(0, 9));

    assert_eq!(result(reset(0, key(0))), "changed");
    assert_everywhere(&rig, renewed(recover(0)), key_answer(0, 9));
    assert_eq!(
        people.ask_one(recover(0)),
        json!({"result": "wrong", "guesses_left": 8})
    );

    assert_eq!(
        result(renewed(with(
            with(recover(0), "op", "replace_key"),
            "key",
            key(7)
        ))),
        "changed"
    );
    assert_eq!(result(reset(0, key(0))), "invalid");
    assert_eq!(result(reset(0, key(7))), "changed");
    assert_everywhere(&rig, renewed(recover(0)), key_answer(7, 8));

    people.lock(1);
    assert_eq!(result(reset(1, key(1))), "locked");
}

#[tokio::test]
#[ignore = "slow"]
async fn a_deletion_needs_no_password_outlives_a_power_cut_and_is_counted_apart() {
    let rig = Rig::five().await;
    let (people, locked) = (rig.people(), json!({"result": "locked"}));
    people.enroll(0..3);
    people.lock(1);
    // Person 1 is locked already, and person 9 never enrolled.
    assert_eq!(
        people.ask([0, 0, 1, 9].map(delete)),
        vec![locked.clone(); 4]
    );
    assert_everywhere(&rig, recover(0), locked.clone());

    power_cut(&rig).await;
    stdout_of(order(&rig, "reopen", &FOUNDERS));
    rig.all_seated().await;
    for request in [
        recover(0),
        status(0),
        enroll(0),
        reset(0, key(0)),
        enroll(9),
    ] {
        assert_everywhere(&rig, request, locked.clone());
    }
    people.recover(2..3, 10, None);
    let statement = statement(&rig, 0);
    assert_says(&statement, "1 lockouts");
    assert_says(&statement, "Deletions: 2 of 10000000 made");
}

#[tokio::test]
#[ignore = "slow"]
async fn the_end_of_the_budget_refuses_only_deletions_until_a_top_up() {
    let rig = Rig::with_charter(|charter| Charter {
        deletions: 0,
        ..charter
    })
    .await;
    let people = rig.people();
    people.enroll(0..2);
    eventually(
        "a deletion is turned down for this very reason",
        async || {
            let answer = people.ask_one(with(delete(0), "deadline_ms", BRIEF_MS));
            assert_ne!(answer["result"], "locked");
            answer["reason"]
                .as_str()
                .is_some_and(|why| why.contains("allow"))
        },
    )
    .await;
    people.mistype(0..2, 9);
    people.recover(0..2, 9, None);

    stdout_of(order(&rig, "top-up-deletions --deletions 50", &FOUNDERS));
    eventually("it is deleted", async || {
        people.ask_one(delete(0))["result"] == "locked"
    })
    .await;
    assert_says(&statement(&rig, 0), "Deletions: 1 of 50 made");
}

#[tokio::test]
#[ignore = "slow"]
async fn the_end_of_the_budget_for_writes_refuses_only_enrollments_and_changes_until_it_is_raised()
{
    let rig = Rig::five().await;
    let people = rig.people();
    people.enroll(0..3);
    stdout_of(order(&rig, "write-budget --writes 0", &FOUNDERS));
    eventually("every log has carried it out", async || {
        rig.boxes()[0]
            .status()
            .await
            .unwrap()
            .total(|log| log.granted[Budget::Writes as usize])
            == 0
    })
    .await;
    let change = with(
        with(recover(1), "op", "change_password"),
        "new_password",
        NEW,
    );
    for write in [enroll(3), change.clone(), reset(2, key(2))] {
        eventually("a write is turned down for this very reason", async || {
            let answer = people.ask_one(with(write.clone(), "deadline_ms", BRIEF_MS));
            assert!(
                answer["result"] == "refused" || answer["result"] == "unknown",
                "{answer}"
            );
            answer["reason"]
                .as_str()
                .is_some_and(|why| why.contains("allow"))
        })
        .await;
    }
    people.recover(0..3, 10, None);
    assert_eq!(
        people.ask_one(with(recover(0), "op", "erase"))["result"],
        "erased"
    );

    stdout_of(order(&rig, "write-budget --writes 50", &FOUNDERS));
    eventually("every log has carried it out", async || {
        rig.boxes()[0]
            .status()
            .await
            .unwrap()
            .total(|log| log.granted[Budget::Writes as usize])
            == 50
    })
    .await;
    eventually("it is changed", async || {
        people.ask_one(change.clone())["result"] == "changed"
    })
    .await;
    assert_says(&statement(&rig, 0), "Writes: 4 of 50 made");
}
