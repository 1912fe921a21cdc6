//! The pepper secret: the founders' choice, a bad deployment, and the drill with its shares.

use std::fs;

use hushvault_kernel::governance::{Charter, PublicKey};
use hushvault_kernel::keys::fleet_id;
use hushvault_lab::folder::{Folder, Layout};
use hushvault_ops::ceremony::KeyKind;
use hushvault_protocol::AccountId;
use hushvault_protocol::fleet::Stretching;
use hushvault_protocol::pepper::PepperFingerprint;
use serde_json::json;

use crate::custodians::{command, say};
use crate::prober::{Prober, enroll_accounts, signing_in_by};
use crate::rig::*;

/// Gives what the file held before.
pub fn deploy_another_secret(rig: &Rig) -> Vec<u8> {
    let path = rig.folder().pepper_path();
    let founders = fs::read(&path).unwrap();
    fs::write(path, "5a".repeat(32)).unwrap();
    founders
}

#[test]
fn the_founders_must_choose_and_the_fleets_id_covers_their_choice() {
    let dir = tempfile::tempdir().unwrap();
    let folder = Folder::at(dir.path()).unwrap();
    let layout = Layout::on_loopback(1, 1, 1).unwrap();
    folder.lay_out(&layout, Stretching::CHEAP).unwrap();
    let charter = folder.charter().unwrap();
    let make = |choice: &str| {
        let chip = KeyKind::Chip.print(&charter.seats[0].chip.0);
        let custodian = KeyKind::Custodian.print(&charter.custodians[0].0);
        let issuer = KeyKind::Issuer.print(&charter.issuers.keys().next().unwrap().0);
        let line = format!(
            "make charter --stand-in-chips charter.json --despite-warnings --site {chip} --custodians {custodian} --threshold 1 --issuers {issuer} {choice}"
        );
        run(hushvault(line.split_whitespace()).current_dir(&dir), "")
    };
    let chosen = || folder.charter().unwrap().pepper;
    assert_fails(&make(""), "every backup key is lost");
    assert_fails(&make(""), "can test passwords without limit");
    stdout_of(make("--no-pepper"));
    assert_eq!(chosen(), None);
    stdout_of(make(&format!(
        "--pepper {}",
        KeyKind::Pepper.print(&charter.pepper.unwrap().0)
    )));
    assert_eq!(chosen(), charter.pepper);

    let id = |pepper| {
        fleet_id(
            &PublicKey([1; 32]),
            &Charter {
                pepper,
                ..charter.clone()
            },
        )
    };
    assert_ne!(id(charter.pepper), id(None));
    assert_ne!(id(charter.pepper), id(Some(PepperFingerprint([2; 32]))));
}

#[tokio::test]
#[ignore = "slow"]
async fn another_secret_is_refused_costs_nothing_and_is_noticed_by_the_prober() {
    let rig = Rig::five().await;
    let people = rig.people();
    people.enroll(0..1);
    enroll_accounts(&rig);
    let founders = deploy_another_secret(&rig);

    let token = command(&rig, "token --dir . person-0");
    assert_eq!((token.status.code(), token.stdout.len()), (Some(16), 0));
    let reset = with(
        with(enroll(0), "op", "reset_password"),
        "new_password",
        password(1),
    );
    for answer in people.ask([recover(0), guess(0), reset, enroll(1)]) {
        assert_eq!(answer["result"], "denied");
    }
    Prober::start(&rig).sees(1, 0, "other_pepper").await;

    // An account service that never looks at the fingerprint.
    let careless = rig.folder().careless_account_service().unwrap();
    let credentials = careless.credentials(&AccountId::new("hushvault-prober/one/0").unwrap());
    fs::write(rig.folder().path().join("word"), credentials.expose()).unwrap();
    let prober = Prober::run(signing_in_by(&rig, "cat word".into()));
    prober.sees(3, 0, "other_pepper").await;

    fs::write(rig.folder().pepper_path(), founders).unwrap();
    Prober::start(&rig).sees(1, 0, "key").await;
    people.recover(0..1, 10, None);
    assert_eq!(people.ask_one(status(1)), json!({"result": "no_account"}));
}

/// Whoever still types `--token` is told of `--token-file`, and may well change only the option's name.
#[tokio::test]
#[ignore = "slow"]
async fn credentials_in_place_of_their_files_name_are_not_printed() {
    let rig = Rig::five().await;
    let word = rig.credentials(0).expose();
    let mut status = hushvault(["status", "--account", "ana", "--token-file", &word, "--dir"]);
    let output = run(status.arg(rig.folder().path()), "");
    assert_fails(&output, "--token-file");
    assert!(!String::from_utf8_lossy(&output.stderr).contains(&word[64..107]));
}

#[tokio::test]
#[ignore = "slow"]
async fn three_of_five_shares_restore_a_lost_secret_and_prove_it() {
    let rig = Rig::five().await;
    let home = rig.folder().path();
    say(
        &rig,
        "pepper split pepper.key --threshold 3 --shares 5 --out held",
    );
    let restore = |rest: &str| {
        let line = format!("pepper restore --fleet fleet.json --name one {rest} --credentials");
        let sign_in = format!("'{PROGRAM}' token --dir . $ACCOUNT");
        run(
            hushvault(line.split(' ')).arg(sign_in).current_dir(home),
            "",
        )
    };
    let three = "held/1.share held/3.share held/5.share";
    assert_fails(&restore(three), "is not proved");
    enroll_accounts(&rig);
    rig.people().enroll(0..1);
    assert!(stdout_of(restore(three)).ends_with("the key of hushvault-prober/one/0"));

    let rotten = hushvault_lab::files::read(&home.join("held/2.share")).unwrap();
    let rotten = with(rotten, "points", "02".repeat(33));
    fs::write(home.join("rotten"), rotten.to_string()).unwrap();
    assert_fails(
        &restore("held/1.share rotten held/3.share"),
        "rotten: it is damaged",
    );
    assert_fails(&restore("held/1.share held/2.share"), "takes 3 shares");
    assert_fails(&restore("held/1.share held/2.share held/2.share"), "once");

    deploy_another_secret(&rig);
    assert!(stdout_of(restore(three)).contains("the account service has another secret"));

    fs::remove_file(rig.folder().pepper_path()).unwrap();
    assert_fails(&command(&rig, "token --dir . person-0"), "pepper.key");
    stdout_of(restore(
        "--out pepper.key held/2.share held/4.share held/5.share",
    ));
    rig.people().recover(0..1, 10, None);
}
