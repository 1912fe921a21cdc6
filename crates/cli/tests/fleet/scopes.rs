//! Scoped tokens, and a job of deletions that has only `fleet.json` and credentials.

use serde_json::{Value, json};

use crate::rig::*;

#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow"]
async fn a_job_does_only_what_its_scope_allows_and_resumes_where_it_was_cut_off() {
    let rig = Rig::five().await;
    let (people, folder) = (rig.people(), rig.folder());
    people.enroll(0..4);
    let token = |scope, name: &str| {
        run(
            hushvault(["token", "--scope", scope, "--dir"])
                .arg(folder.path())
                .arg(name),
            "",
        )
    };
    let scoped = |scope, request: Value| {
        let credentials = stdout_of(token(scope, request["account"].as_str().unwrap()));
        with(request, "credentials", credentials)
    };
    let op = |op, person| {
        with(
            with(enroll(person), "new_password", "fig-leaf-377"),
            "op",
            op,
        )
    };
    assert_fails(&token("status,destroy", "ana"), "must list some of");

    let others = [
        "enroll",
        "recover",
        "change_password",
        "replace_key",
        "erase",
        "reset_password",
        "delete",
    ];
    let by_status = others.map(|it| scoped("status", op(it, 0)));
    let at_the_finish = [
        ("enroll", "delete"),
        ("delete", "enroll"),
        ("recover", "change_password"),
        ("recover", "erase"),
    ];
    let at_the_finish = at_the_finish.map(|(scope, it)| scoped(scope, op(it, 0)));
    for answer in people.ask(
        by_status
            .into_iter()
            .chain(at_the_finish)
            .chain([scoped("reset", guess(0))]),
    ) {
        assert_eq!(answer["result"], "denied", "{answer}");
        assert!(
            answer["reason"].as_str().unwrap().contains("scope"),
            "{answer}"
        );
    }
    let untouched = json!({"result": "active", "guesses_left": 10});
    assert_eq!(people.ask_one(scoped("status", status(0))), untouched);
    assert_eq!(
        people.ask_one(scoped("enroll,recover", recover(0))),
        key_answer(0, 10)
    );
    let pepper = |scope| {
        stdout_of(token(scope, "ana"))
            .parse::<hushvault_client::Credentials>()
            .unwrap()
            .pepper
            .unwrap()
    };
    assert_ne!(pepper("status delete").expose(), pepper("recover").expose());

    let path = folder.path().join("deleted.jsonl");
    let job = |requests: &[Value]| {
        let lines = Vec::from_iter(requests.iter().map(Value::to_string));
        let mut command = hushvault(["batch", "--rate", "1000", "--fleet"]);
        run(
            command.arg(folder.fleet_path()).arg("--resume").arg(&path),
            &lines.join("\n"),
        )
    };
    let delete = |person| scoped("delete", op("delete", person));
    let first = job(&[
        delete(1),
        scoped("status", op("delete", 2)),
        op("delete", 3),
        scoped("recover", guess(0)),
    ]);
    assert_fails(&first, "0 done before; 3 failed");
    let cut_short =
        std::fs::read_to_string(&path).unwrap() + r#"{"account":"person-2","op":"delete"}"#;
    std::fs::write(&path, cut_short).unwrap();
    for expected in [2, 0] {
        let answers = stdout_of(job(&[3, 2, 1].map(delete)));
        assert_eq!(
            (answers.lines().count(), answers.matches("locked").count()),
            (expected, expected)
        );
    }
    let locked = json!({"result": "locked"});
    assert_eq!(
        people.ask((0..4).map(status)),
        [untouched, locked.clone(), locked.clone(), locked]
    );

    std::fs::write(&path, "a list of names").unwrap();
    assert_fails(&job(&[]), "name a new file");
    assert_eq!(std::fs::read_to_string(&path).unwrap(), "a list of names");
}
