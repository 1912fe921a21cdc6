//! The ways out of a fleet.

use serde_json::{Value, json};

use super::*;
use crate::custodians;
use crate::successor::Fleets;

#[tokio::test]
#[ignore = "slow"]
async fn people_move_to_a_new_fleet_and_those_who_hold_their_keys_outlive_the_loss_of_the_old() {
    let fleets @ Fleets { old, new } = &Fleets::start().await;
    old.people().enroll(0..2);
    old.people().mistype(0..1, 9);
    let dir = TempDir::new().unwrap();
    let desk = Desk::at(dir.path());
    for (name, rig) in [("old", old), ("new", new)] {
        symlink(rig.folder().path(), dir.path().join(name)).unwrap();
    }
    let follow = |heading, words, person: usize, typed: &str| {
        let (name, key, admins) = (account(person), key(person), admins(old));
        desk.run(&format!(
            "ADMINS={admins} NAME={}; echo {key} > backup.key
             NEW_CREDENTIALS=$(hushvault token --dir new $NAME) OLD_CREDENTIALS=$(hushvault token --dir old $NAME)
             echo {typed} > password\n{}",
            name.as_str(),
            step(heading, words)
        ))
    };
    let last = |output| -> Value {
        serde_json::from_str(stdout_of(output).lines().last().unwrap()).unwrap()
    };

    let name_the_old = |more| {
        let file = old.folder().path().join("fleet.json");
        let terms = format!("predecessor --file {}{more}", file.display());
        stdout_of(custodians::order(new, &terms, &custodians::FOUNDERS));
    };

    name_the_old("");
    let terms = format!("successor --file {}", new.folder().fleet_path().display());
    stdout_of(custodians::order(old, &terms, &custodians::FOUNDERS));
    assert_eq!(new.people().ask_one(enroll(1))["result"], "invalid");
    let moving = "Moving to a new fleet";
    stdout_of(follow(moving, "make successor", 0, ""));
    assert_fails(&follow(moving, "make successor", 0, ""), "exists");
    let own =
        "hushvault make successor --fleet old/fleet.json --predecessor old/fleet.json own.json";
    assert_fails(&desk.run(own), "must be another fleet");
    let alone = desk.run("HUSHVAULT_TOKEN=$(hushvault token --dir new ana) hushvault status --fleet app.json --account ana");
    assert_eq!(alone.status.code(), Some(16), "{alone:?}");
    let moved = last(follow(moving, "hushvault move", 0, &password(0)));
    assert_eq!(moved, json!({"result": "active", "guesses_left": 9}));
    fleets.count([1, 1, 0]).await;
    assert!(
        stdout_of(follow(moving, "fleet status", 0, "")).contains("Accounts with a key here: 1.")
    );

    old.servers().for_each(|it| it.kill());
    name_the_old(" --gone");
    for (person, typed, guesses_left) in [(0, &*password(0), 9), (1, "fig-orchard-77", 10)] {
        let recovered = last(follow("A lost fleet", "hushvault enroll", person, typed));
        assert_eq!(recovered, key_answer(person, guesses_left));
    }
}
