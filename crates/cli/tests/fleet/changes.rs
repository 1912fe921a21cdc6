//! Changing the password, replacing the key and erasing the record.

use serde_json::{Value, json};

use crate::rig::*;

const NEW: &str = "quince-hedge-7";

fn op(name: &str) -> Value {
    with(recover(0), "op", name)
}

fn change_password(from: &str, to: &str) -> Value {
    with(
        with(op("change_password"), "password", from),
        "new_password",
        to,
    )
}

fn wrong(guesses_left: u8) -> Value {
    json!({"result": "wrong", "guesses_left": guesses_left})
}

#[tokio::test]
async fn each_change_proves_the_password_shows_at_every_box_and_keeps_the_count() {
    let rig = Rig::five().await;
    let people = rig.people();
    let result = |request| people.ask_one(request)["result"].clone();
    let everywhere = |request: Value, due: Value| {
        assert_eq!(
            people.ask((0..5).map(|at| with(request.clone(), "box", at))),
            vec![due; 5]
        );
    };
    let renewed = |request| with(request, "password", NEW);
    people.enroll(0..1);
    assert_eq!(people.ask_one(change_password(NEW, NEW)), wrong(9));
    assert_eq!(
        people.ask_one(renewed(with(op("replace_key"), "key", key(1)))),
        wrong(8)
    );
    assert_eq!(people.ask_one(renewed(op("erase"))), wrong(7));
    assert_eq!(result(change_password(&password(0), "123456")), "invalid");
    everywhere(recover(0), key_answer(0, 7));

    assert_eq!(result(change_password(&password(0), NEW)), "changed");
    everywhere(renewed(recover(0)), key_answer(0, 7));
    assert_eq!(people.ask_one(recover(0)), wrong(6));
    assert_eq!(
        result(renewed(with(op("replace_key"), "key", key(1)))),
        "changed"
    );
    everywhere(renewed(recover(0)), key_answer(1, 6));
    assert_eq!(result(renewed(op("erase"))), "erased");
    everywhere(renewed(recover(0)), json!({"result": "no_account"}));

    assert_eq!(
        people.ask_one(enroll(0)),
        json!({"result": "enrolled", "guesses_left": 6})
    );
    everywhere(recover(0), key_answer(0, 6));
    (0..6).rev().for_each(|left| people.mistype(0..1, left));
    for request in [op("erase"), change_password(&password(0), NEW), enroll(0)] {
        assert_eq!(result(request), "locked");
    }
}

#[tokio::test]
#[ignore = "slow"]
async fn a_change_of_password_never_undoes_a_new_key_that_it_races_with() {
    let rig = Rig::five().await;
    let people = rig.people();
    people.enroll(0..40);
    let theirs = |request, person| with(request, "account", account(person).as_str());
    let answers = people.ask((0..40).flat_map(|person| {
        let replace = with(with(recover(person), "op", "replace_key"), "key", key(100));
        [
            theirs(change_password(&password(person), NEW), person),
            replace,
        ]
    }));
    for (person, pair) in answers.chunks(2).enumerate() {
        let (renewed, replaced) = (
            pair[0]["result"] == "changed",
            pair[1]["result"] == "changed",
        );
        assert!(renewed || replaced, "{pair:?}");
        let request = if renewed {
            with(recover(person), "password", NEW)
        } else {
            recover(person)
        };
        let due = if replaced {
            key_answer(100, 10)
        } else {
            key_answer(person, 9)
        };
        assert_eq!(people.ask_one(request), due, "{pair:?}");
    }
}
