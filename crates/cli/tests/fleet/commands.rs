//! One person's commands: each result, with its exit code.

use std::fs;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use hushvault_edge::packet::Packet;
use hushvault_lab::files;
use hushvault_lab::local::LocalBox;
use hushvault_protocol::envelope::Envelope;
use serde_json::{Value, json};

use crate::by_hand::relay;
use crate::rig::*;

struct Phone {
    fleet: PathBuf,
    account: String,
    token: String,
    deadline_ms: u64,
    state: tempfile::TempDir,
}

impl Phone {
    fn of(rig: &Rig, person: usize) -> Self {
        let token = succeed(
            hushvault(["token", account(person).as_str(), "--dir"]).arg(rig.folder().path()),
            "",
        );
        let account = account(person).as_str().into();
        Self {
            fleet: rig.folder().fleet_path(),
            account,
            token,
            deadline_ms: PATIENCE.as_millis() as u64,
            state: tempfile::tempdir().unwrap(),
        }
    }

    fn run(&self, arguments: &[&str], password: &str) -> std::process::Output {
        let mut command = hushvault(arguments.iter().copied());
        command
            .args(["--account", &self.account])
            .env("XDG_STATE_HOME", self.state.path())
            .env("HUSHVAULT_TOKEN", &self.token);
        command
            .args(["--json", "--password-stdin", "--fleet"])
            .arg(&self.fleet);
        run(
            command.args(["--deadline-ms", &self.deadline_ms.to_string()]),
            password,
        )
    }

    /// Checks the result and the exit code, and returns the whole answer.
    #[track_caller]
    fn expect(&self, arguments: &[&str], password: &str, result: &str, code: i32) -> Value {
        let output = self.run(arguments, password);
        let answer: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        assert_eq!(
            (answer["result"].as_str(), output.status.code()),
            (Some(result), Some(code)),
            "{output:?}"
        );
        answer
    }
}

#[tokio::test]
async fn every_result_has_its_exit_code() {
    let rig = Rig::five().await;
    let (phone, right) = (Phone::of(&rig, 0), password(0));
    phone.expect(&["status"], "", "no_account", 13);
    phone.expect(&["recover"], &right, "no_account", 13);
    phone.expect(&["enroll"], "123456", "invalid", 17);
    Phone {
        account: phone.account.clone(),
        ..Phone::of(&rig, 1)
    }
    .expect(&["enroll"], &right, "denied", 16);
    Phone::of(&rig, 1).expect(&["status"], "", "no_account", 13);
    let made = phone.expect(&["enroll"], &right, "enrolled", 0)["key"].take();
    phone.expect(&["enroll"], &right, "exists", 10);
    assert_eq!(
        phone.expect(&["recover"], "plum-tree", "wrong", 11)["guesses_left"],
        9
    );
    assert_eq!(
        phone.expect(&["recover"], &right, "key", 0),
        json!({"result": "key", "key": made, "guesses_left": 9})
    );
    assert_eq!(
        phone.expect(&["status"], "", "active", 0)["guesses_left"],
        9
    );
    (0..9)
        .rev()
        .for_each(|left| rig.people().mistype(0..1, left));
    phone.expect(&["recover"], &right, "locked", 12);
    Phone {
        token: phone.token.clone() + "A",
        ..Phone::of(&rig, 0)
    }
    .expect(&["status"], "", "denied", 16);

    rig.boxes().iter().for_each(LocalBox::kill);
    Phone {
        deadline_ms: BRIEF_MS,
        ..phone
    }
    .expect(&["recover"], &right, "refused", 14);
}

#[tokio::test]
async fn a_person_changes_their_password_replaces_their_key_and_erases_it() {
    let rig = Rig::five().await;
    let (phone, old, new) = (Phone::of(&rig, 0), password(0), password(1));
    rig.people().enroll(0..1);
    phone.expect(
        &["change-password"],
        &format!("{old}\n{new}\n"),
        "changed",
        0,
    );
    phone.expect(&["erase"], &old, "wrong", 11);
    let made = phone.expect(&["replace-key"], &new, "changed", 0)["key"].take();
    assert_eq!(phone.expect(&["recover"], &new, "key", 0)["key"], made);
    phone.expect(&["erase"], &new, "erased", 0);
    phone.expect(&["status"], "", "no_account", 13);
}

#[tokio::test]
async fn a_key_file_comes_back_alone_on_standard_output() {
    let rig = Rig::five().await;
    let (phone, file) = (Phone::of(&rig, 0), rig.folder().path().join("backup.key"));
    fs::write(&file, key(0)).unwrap();
    phone.expect(
        &["enroll", "--key-file", file.to_str().unwrap()],
        &password(0),
        "enrolled",
        0,
    );
    let token_file = file.with_file_name("token");
    fs::write(&token_file, format!("{}\n", phone.token)).unwrap();
    let mut recover = hushvault([
        "recover",
        "--password-stdin",
        "--token-file",
        token_file.to_str().unwrap(),
        "--fleet",
    ]);
    assert_eq!(
        succeed(
            recover
                .arg(&phone.fleet)
                .args(["--account", &phone.account]),
            &password(0)
        ),
        key(0)
    );
}

/// Once its first `Finish` has gone by, this phone hears nothing more.
fn going_deaf(rig: &Rig) -> Phone {
    let deaf = AtomicBool::new(false);
    let lossy = relay(
        rig.layout().gateways[0].calls(),
        move |bytes, from_phone| {
            let call = Packet::decode(bytes)
                .filter(|_| from_phone)
                .and_then(|packet| Envelope::of(packet.piece));
            deaf.fetch_or(matches!(call, Some(Envelope::Finish(_))), Relaxed);
            from_phone || !deaf.load(Relaxed)
        },
    );
    let mut file = rig.folder().fleet_file().unwrap();
    file.sites = vec![vec![lossy]];
    let fleet = rig.folder().path().join("lossy.json");
    files::publish(&fleet, &file).unwrap();

    Phone {
        fleet,
        deadline_ms: 5000,
        ..Phone::of(rig, 0)
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "slow"]
async fn an_erasure_whose_answer_is_lost_gives_a_receipt_and_no_advice_to_try_again() {
    let rig = Rig::five().await;
    rig.people().enroll(0..1);
    let lost = going_deaf(&rig).expect(&["erase"], &password(0), "unknown", 15);
    assert!(!lost["reason"].as_str().unwrap().contains("try again"));
    eventually("it is committed", async || {
        rig.people().ask_one(recover(0))["result"] == "no_account"
    })
    .await;
    let again = ["erase", "--after", lost["receipt"].as_str().unwrap()];
    Phone::of(&rig, 1).expect(&again, "", "invalid", 17);
    let found = Phone::of(&rig, 0).expect(&again, "", "erased", 0);
    assert_eq!(found, json!({"result": "erased"}));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "slow"]
async fn the_receipt_of_a_run_that_sent_no_change_does_not_give_the_result_of_the_run_before() {
    let rig = Rig::five().await;
    rig.people().enroll(0..1);
    let deaf = going_deaf(&rig);
    let lost = deaf.expect(&["erase"], &password(0), "unknown", 15);
    eventually("it is committed", async || {
        rig.people().ask_one(recover(0))["result"] == "no_account"
    })
    .await;
    let other = [
        "change-password",
        "--after",
        lost["receipt"].as_str().unwrap(),
    ];
    let signed_out = Phone {
        token: String::new(),
        ..Phone::of(&rig, 0)
    };
    let astray = [&other[..], &["--site", "7"]].concat();
    for unsent in [
        deaf.expect(&other, "", "unknown", 15),
        signed_out.expect(&other, "", "denied", 16),
        Phone::of(&rig, 0).expect(&astray, "", "invalid", 17),
    ] {
        let receipt = unsent["receipt"]
            .as_str()
            .expect("the erasure is not settled");
        let again = ["change-password", "--after", receipt];
        let found = Phone::of(&rig, 0).expect(&again, "", "unknown", 15);
        let doubt = hushvault_client::Obstacle::MaybeChanged.to_string();
        assert!(found["reason"].as_str().unwrap().contains(&doubt));
    }
}

/// Root ignores permissions, so a link to itself stands for what cannot be read, and a pipe that turns into a folder for what cannot be removed.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "slow"]
async fn a_folder_of_receipts_that_cannot_be_read_or_tidied_is_named() {
    let rig = Rig::five().await;
    rig.people().enroll(0..1);
    let deaf = going_deaf(&rig);
    let [file, folder, aside] =
        ["key", "hushvault/receipts", "aside"].map(|it| deaf.state.path().join(it));
    std::fs::write(&file, key(0)).unwrap();
    let reset = ["reset-password", "--key-file", file.to_str().unwrap()];
    let lost = deaf.expect(&reset, "quince-hedge-7", "unknown", 15);
    let same = Phone {
        state: deaf.state,
        ..Phone::of(&rig, 0)
    };
    let recover = || {
        let output = same.run(&["recover"], &password(0));
        let has_advice = String::from_utf8_lossy(&output.stderr).contains("--receipts");
        (output.status.code().unwrap(), has_advice)
    };
    let receipt = folder.read_dir().unwrap().next().unwrap().unwrap().path();
    std::fs::remove_file(&receipt).unwrap();
    let made = std::process::Command::new("mkfifo").arg(&receipt).status();
    assert!(made.unwrap().success());
    std::thread::spawn(move || {
        let mut pipe = std::fs::File::create(&receipt).unwrap();
        std::fs::remove_file(&receipt).unwrap();
        std::fs::create_dir(&receipt).unwrap();
        std::io::copy(&mut lost["receipt"].as_str().unwrap().as_bytes(), &mut pipe).unwrap();
    });
    let untidied = recover();
    std::fs::rename(&folder, aside).unwrap();
    std::os::unix::fs::symlink(&folder, &folder).unwrap();
    assert_eq!([untidied, recover()], [(14, true), (1, true)]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "slow"]
async fn a_later_run_does_not_try_the_password_that_an_unknown_one_has_replaced() {
    let rig = Rig::five().await;
    rig.people().enroll(0..1);
    let deaf = going_deaf(&rig);
    let file = deaf.state.path().join("key");
    std::fs::write(&file, key(0)).unwrap();
    let reset = ["reset-password", "--key-file", file.to_str().unwrap()];
    deaf.expect(&reset, "quince-hedge-7", "unknown", 15);
    let same = Phone {
        state: deaf.state,
        ..Phone::of(&rig, 0)
    };
    let stopped = same.expect(&["recover"], &password(0), "refused", 14);
    assert!(
        stopped["reason"]
            .as_str()
            .unwrap()
            .contains("earlier change")
    );
    let found = same.expect(&["recover"], "quince-hedge-7", "key", 0);
    assert_eq!(found, key_answer(0, 10));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "slow"]
async fn an_enrollment_whose_answer_is_lost_is_unknown_and_may_be_committed() {
    let rig = Rig::five().await;
    going_deaf(&rig).expect(&["enroll"], &password(0), "unknown", 15);
    eventually("it is committed", async || {
        rig.people().ask_one(recover(0))["result"] == "key"
    })
    .await;
}

#[tokio::test]
async fn a_local_fleets_folder_stands_in_for_its_file_and_the_credentials() {
    let rig = Rig::five().await;
    let call = |name, password| {
        let mut command = hushvault([name, "--account", "ana", "--password-stdin", "--dir"]);
        command
            .arg(rig.folder().path())
            .env_remove("HUSHVAULT_TOKEN");
        run(
            command.args(["--deadline-ms", &PATIENCE.as_millis().to_string()]),
            password,
        )
    };
    assert_eq!(call("enroll", "hunter2").status.code(), Some(17));
    let key = stdout_of(call("enroll", "plum-tree-41"));
    // Only choosing a password can be refused, and never trying one.
    let wrong = call("recover", "hunter2");
    assert_eq!(wrong.status.code(), Some(11));
    // See journal/bugs/a-verdict-in-place-of-the-key.md.
    assert_eq!(wrong.stdout, b"");
    assert!(String::from_utf8_lossy(&wrong.stderr).contains("Guesses left: 9"));
    assert_eq!(stdout_of(call("recover", "plum-tree-41")), key);
}

#[test]
fn the_help_groups_the_commands_and_there_are_completions_and_man_pages() {
    let help = succeed(&mut hushvault(["--help"]), "");
    let groups = Vec::from_iter(help.split("\n\n").filter(|part| part.starts_with("For ")));
    assert_eq!(groups.len(), 7, "{help}");
    assert!(groups[2].contains("custodians:") && groups[2].contains("\n  order "));
    assert!(succeed(&mut hushvault(["completions", "bash"]), "").contains("--password-stdin"));
    let folder = tempfile::tempdir().unwrap();
    succeed(hushvault(["man"]).arg(folder.path()), "");
    assert!(folder.path().join("hushvault-order-sign.1").exists());
}

/// Names on standard error each file that the program syncs.
const SYNCS: &str = r#"
    #include <stdio.h>
    #include <unistd.h>
    int fsync(int fd) {
        char link[32], name[4096] = {0};
        snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
        return readlink(link, name, sizeof name - 1) < 0 || fprintf(stderr, "synced %s\n", name) < 0;
    }
"#;

#[test]
fn a_key_and_a_paper_are_synced_and_then_their_folder() {
    let dir = tempfile::tempdir().unwrap();
    let folder = dir.path().canonicalize().unwrap();
    let mut cc = std::process::Command::new("cc");
    cc.args(["-shared", "-fPIC", "-xc", "-", "-o", "syncs.so"]);
    stdout_of(run(cc.current_dir(&folder), SYNCS));
    let make = |line: &str| {
        let mut command = hushvault(["make"].into_iter().chain(line.split(' ')));
        command.env("LD_PRELOAD", folder.join("syncs.so"));
        let output = run(command.current_dir(&folder), "");
        let said = String::from_utf8_lossy(&output.stderr);
        let synced = Vec::from_iter(said.lines().filter_map(|it| it.strip_prefix("synced ")));
        let [file, then] = synced[..] else {
            panic!("{line}: {said}");
        };
        assert!(folder == PathBuf::from(file).parent().unwrap() && folder.as_os_str() == then);
        stdout_of(output)
    };
    let (custodian, issuer) = (make("custodian ana.key"), make("issuer issuer.key"));
    make("factory factory.key");
    let chip = make("chip --factory factory.key a.chip");
    make(&format!(
        "charter charter.json --despite-warnings --stand-in-chips --no-pepper --site {chip} --custodians {custodian} --threshold 1 --issuers {issuer}"
    ));
}

/// See `journal/one-anchor.md`.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "slow"]
async fn a_typo_is_charged_again_only_after_the_person_has_seen_a_verdict() {
    let rig = Rig::five().await;
    rig.people().enroll(0..1);
    let mut same = Phone::of(&rig, 0);
    for _ in 0..6 {
        let deaf = Phone {
            state: same.state,
            deadline_ms: 3000,
            ..going_deaf(&rig)
        };
        deaf.expect(&["recover"], "typo", "unknown", 15);
        same.state = deaf.state;
    }
    for left in (0..10).rev() {
        let answer = same.expect(&["recover"], "typo", "wrong", 11);
        assert_eq!(answer["guesses_left"], left);
    }
    same.expect(&["recover"], &password(0), "locked", 12);
}
