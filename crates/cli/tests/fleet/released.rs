//! What a release has stored opens, whole, in every later one. `verification/released/README.md` says what is kept.
//!
//! If this fails, change the code or add a migration. The kept files never change.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

use hushvault_kernel::amendment::Provision;
use hushvault_lab::folder::Folder;
use hushvault_lab::local::{LocalFleet, Options};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::custodians::assert_says;
use crate::rig::{PATIENCE, PROGRAM, People, eventually, hushvault, succeed, turn, with};

#[tokio::test]
async fn a_fleet_of_release_0_1_0_opens_with_every_key_count_and_budget() {
    check(&kept_by("0.1.0"), PROGRAM.as_ref()).await;
}

#[tokio::test]
async fn a_fleet_of_release_0_2_0_opens_with_every_key_count_and_budget() {
    check(&kept_by("0.2.0"), PROGRAM.as_ref()).await;
}

#[tokio::test]
async fn a_fleet_of_release_0_3_0_opens_with_every_key_count_and_budget() {
    check(&kept_by("0.3.0"), PROGRAM.as_ref()).await;
}

#[tokio::test]
async fn a_fleet_of_release_0_3_0_in_format_5_opens_with_every_key_count_and_budget() {
    check(&kept_by("0.3.0-format-5"), PROGRAM.as_ref()).await;
}

#[tokio::test]
#[ignore = "slow"]
async fn a_fleet_that_lacks_a_converted_record_opens_with_all_the_rest_and_gives_that_name_to_nobody()
 {
    let _turn = turn(5).await;
    let upgraded = Upgraded::open(&kept_by("0.3.0-lacking")).await;
    upgraded.is_whole(PROGRAM.as_ref()).await;
    let (name, account) = upgraded.accounts("lost")[0];
    let request = with(recover(name, &account["password"]), "deadline_ms", 3000);
    let enroll = with(
        with(request.clone(), "op", "enroll"),
        "key",
        account["key"].clone(),
    );
    for answer in People(upgraded.fleet.folder().path()).ask([request, enroll]) {
        let result = &answer["result"];
        assert!(result == "refused" || result == "unknown", "{answer}");
    }
}

#[tokio::test]
#[ignore = "slow"]
async fn a_fleet_in_format_6_stays_there_until_the_custodians_order_the_switch_and_then_has_everything()
 {
    let _turn = turn(5).await;
    let upgraded = Upgraded::open(&kept_by("0.3.0")).await;
    upgraded.takes_the_old_papers().await;
    let folder = upgraded.fleet.folder();
    let status = || {
        succeed(
            hushvault(["fleet", "status", "--dir"]).arg(folder.path()),
            "",
        )
    };
    assert_says(
        &status(),
        "Format 6 is in force. The switch to format 7 is due:",
    );
    folder.amend(Provision::Format { format: 7 }).await.unwrap();
    assert_says(&status(), "Format 7 is in force.\n");
    upgraded.answers_the_old_receipts();
    upgraded.has_every_account_at_every_box();
    upgraded.gives_exactly_the_guesses_that_were_left();
}

#[tokio::test]
#[ignore = "needs the release's programs; .ci/upgrade runs it"]
async fn a_fleet_that_the_release_has_just_made_opens_and_serves_its_client() {
    let path = |name| PathBuf::from(env::var_os(name).expect(name));
    check(&path("RELEASED_FLEET"), &path("RELEASED_CLIENT")).await;
}

#[tokio::test]
#[ignore = "slow"]
async fn its_chips_take_an_epochs_key_and_every_account_outlives_the_rotation() {
    let _turn = turn(5).await;
    let upgraded = Upgraded::open(&kept_by("0.1.0")).await;
    let folder = upgraded.fleet.folder().path();
    succeed(hushvault(["rotate", "--dir"]).arg(folder), "");
    let boxes = upgraded.fleet.boxes();
    boxes.iter().for_each(|one| one.kill());
    boxes.iter().for_each(|one| one.restart().unwrap());
    succeed(hushvault(["reopen", "--dir"]).arg(folder), "");
    upgraded.fleet.wait_until_ready(PATIENCE).await.unwrap();
    upgraded.has_every_account_at_every_box();
    upgraded.gives_exactly_the_guesses_that_were_left();
}

/// So no box has a sound copy of any partition.
#[tokio::test]
async fn boxes_that_each_lack_another_record_of_that_release_mend_each_other() {
    const SLOT: usize = 185;
    let _turn = turn(5).await;
    let damaged = copy_of(&kept_by("0.1.0"));
    for number in 0..5 {
        let disk = damaged
            .path()
            .join(format!("test-fleet/boxes/{number}/disk"));
        for log in 0..5 {
            fs::write(disk.join(format!("spare-records-{log}")), "").unwrap();
            let file = disk.join(format!("records-{log}"));
            let mut records = fs::read(&file).unwrap();
            let at = (number * SLOT + SLOT / 2) % records.len();
            records[at] ^= 1;
            fs::write(file, records).unwrap();
        }
    }
    let upgraded = Upgraded::open(damaged.path()).await;
    for one in upgraded.fleet.boxes() {
        let status = one.status().await.unwrap();
        assert_eq!(status.total(|log| log.missing_records), 0);
    }
    upgraded.has_the_totals_and_budgets().await;
    upgraded.has_every_account_at_every_box();
}

/// That release refuses any other mark, and ignores the new files.
#[tokio::test]
async fn that_releases_files_stay_until_the_reopening_and_then_open_nothing() {
    let _turn = turn(5).await;
    let upgraded = Upgraded::open(&kept_by("0.1.0")).await;
    let fleet = &upgraded.fleet;
    for one in fleet.boxes() {
        eventually("a box has only the new format", async || {
            let marker = fs::read_to_string(one.disk().join("version")).unwrap();
            marker.contains("format 7") && !one.disk().join("records-0").exists()
        })
        .await;
    }
    fleet.boxes().iter().for_each(|one| one.kill());
    for one in fleet.boxes() {
        let old = kept_by("0.1.0").join(format!("test-fleet/boxes/{}/disk", one.number));
        let mut cp = Command::new("cp");
        succeed(cp.arg("-R").arg(old.join(".")).arg(one.disk()), "");
        one.restart().unwrap();
        eventually("a box has read its disk", async || {
            one.status().await.is_ok()
        })
        .await;
        for file in fs::read_dir(old).unwrap().map(Result::unwrap) {
            let now = fs::read(one.disk().join(file.file_name())).unwrap();
            assert!(
                now == fs::read(file.path()).unwrap(),
                "{file:?} has changed"
            );
        }
    }
    assert!(
        fleet.open().await.is_err(),
        "old disks have opened the vault"
    );
}

fn kept_by(release: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../../verification/released")
        .join(release)
}

fn copy_of(kept: &Path) -> TempDir {
    let copy = TempDir::new().unwrap();
    let mut cp = Command::new("cp");
    succeed(cp.arg("-RP").arg(kept.join(".")).arg(copy.path()), "");
    copy
}

async fn check(kept: &Path, client: &Path) {
    let _turn = turn(5).await;
    Upgraded::open(kept).await.is_whole(client).await;
}

/// Today's programs, on a copy of what `make.py` wrote.
struct Upgraded {
    fleet: LocalFleet,
    copy: TempDir,
    expected: Value,
}

impl Upgraded {
    async fn open(kept: &Path) -> Self {
        let copy = copy_of(kept);
        let folder = Folder::at(&copy.path().join("test-fleet")).unwrap();
        let mut old_file = read(&folder.fleet_path());
        let options = Options {
            rtt_ms: Some(0),
            ..Options::new(PROGRAM, folder.path())
        };
        let fleet = LocalFleet::start(&options).await.unwrap();
        for one in fleet.boxes() {
            assert_ne!(one.status().await.unwrap().in_force.format, 5);
        }
        // A gateway keeps its port, unless something else on this machine has it.
        for place in &fleet.layout().gateways {
            let gateway = &mut old_file["sites"][place.site][0];
            gateway["url"] = place.gateway().url.into();
            gateway["datagrams"] = place.calls().into();
        }
        fs::write(copy.path().join("fleet.json"), old_file.to_string()).unwrap();
        Self {
            fleet,
            expected: read(&kept.join("expected.json")),
            copy,
        }
    }

    async fn is_whole(&self, client: &Path) {
        self.has_the_totals_and_budgets().await;
        self.takes_the_old_papers().await;
        self.answers_the_old_receipts();
        self.has_every_account_at_every_box();
        self.counts_its_accounts().await;
        self.serves_by_the_old_fleet_file(client);
        self.gives_exactly_the_guesses_that_were_left();
    }

    /// They include the held try, which the boxes must find and tally with no call to prompt them.
    async fn has_the_totals_and_budgets(&self) {
        for one in self.fleet.boxes() {
            let mut last = Vec::new();
            eventually("a box has the release's totals", async || {
                let logs = json!(one.status().await.unwrap().logs);
                let mut wrong = Vec::new();
                for (log, totals) in self.expected["logs"].as_array().unwrap().iter().enumerate() {
                    for (name, total) in totals.as_object().unwrap() {
                        let found = &logs[log][name];
                        if found != total {
                            wrong.push(format!("log {log} has {name} {found}, not {total}"));
                        }
                    }
                }
                if wrong != last {
                    eprintln!("box {}: {wrong:?}", one.number);
                }
                last = wrong;
                last.is_empty()
            })
            .await;
        }
    }

    /// The order replaces the issuer. That ends the dates in the ledgers, so the rest works whatever this machine's
    /// clock says.
    async fn takes_the_old_papers(&self) {
        for words in [
            "statement verify --fleet fleet.json --nonce kept statement.json",
            "order inspect order.json",
            "order submit --dir test-fleet order.json",
        ] {
            succeed(hushvault(words.split(' ')).current_dir(&self.copy), "");
        }
        let next_issuer = self.copy.path().join("next-issuer.key");
        fs::rename(next_issuer, self.fleet.folder().issuer_path()).unwrap();
        let before = self.expected["logs"][0]["amendments"].as_u64().unwrap();
        for one in self.fleet.boxes() {
            eventually("every log has carried out the order", async || {
                let logs = one.status().await.unwrap().logs;
                logs.iter().all(|it| u64::from(it.amendments) == before + 1)
            })
            .await;
        }
    }

    /// Without its receipt, each of these calls would be a wrong guess.
    fn answers_the_old_receipts(&self) {
        let mut receipts = 0;
        for (name, account) in self.accounts("active") {
            let Some(receipt) = account["receipt"].as_str() else {
                continue;
            };
            let passwords = [&account["old_password"], &account["password"]];
            let words = ["change-password", "--after", receipt];
            let answer = self.as_person(&mut hushvault(words), name, &passwords);
            assert_eq!(answer["result"], "changed", "{name}");
            receipts += 1;
        }
        assert_eq!(receipts, 3);
    }

    fn has_every_account_at_every_box(&self) {
        for status in ["active", "locked", "no_account"] {
            for number in 0..self.fleet.boxes().len() {
                self.ask_each(status, |name, account| {
                    let answer = match status {
                        "active" => key_answer(account),
                        _ => json!({"result": status}),
                    };
                    let request = recover(name, &account["password"]);
                    Some((with(request, "box", number), answer))
                });
            }
        }
    }

    fn serves_by_the_old_fleet_file(&self, client: &Path) {
        for (name, account) in self.accounts("active") {
            let password = [&account["password"]];
            let answer = self.as_person(Command::new(client).arg("recover"), name, &password);
            for (field, value) in key_answer(account).as_object().unwrap() {
                assert_eq!(answer[field], *value, "{name}");
            }
        }
    }

    /// An erased account has kept its count as well.
    fn gives_exactly_the_guesses_that_were_left(&self) {
        self.ask_each("no_account", |name, account| {
            let request = with(recover(name, &account["password"]), "op", "enroll");
            let answer = json!({"result": "enrolled", "guesses_left": account["guesses_left"]});
            Some((with(request, "key", account["key"].clone()), answer))
        });
        for status in ["active", "no_account"] {
            for guesses in 1..=10 {
                self.ask_each(status, |name, account| {
                    let before = account["guesses_left"].as_u64().unwrap();
                    let left = before.checked_sub(guesses)?;
                    let answer = json!({"result": "wrong", "guesses_left": left});
                    Some((recover(name, &json!("another-guess")), answer))
                });
            }
            self.ask_each(status, |name, account| {
                let request = recover(name, &account["password"]);
                Some((request, json!({"result": "locked"})))
            });
        }
    }

    async fn counts_its_accounts(&self) {
        let all = self.expected["accounts"].as_object().unwrap().values();
        let active = all
            .filter(|it| it["status"] == "active" || it["status"] == "lost")
            .count() as u64;
        eventually("the fleet counts the release's accounts", async || {
            let status = self.fleet.boxes()[0].status().await;
            status.is_ok_and(|it| it.total(|log| log.accounts) == active)
        })
        .await;
    }

    /// Those that the release left with this status.
    fn accounts(&self, status: &str) -> Vec<(&String, &Value)> {
        let all = self.expected["accounts"].as_object().unwrap().iter();
        let accounts = Vec::from_iter(all.filter(|(_, it)| it["status"] == status));
        assert!(!accounts.is_empty());
        accounts
    }

    /// `case` gives an account's request, if it has one, and the answer that it must get.
    fn ask_each(&self, status: &str, case: impl Fn(&str, &Value) -> Option<(Value, Value)>) {
        let accounts = self.accounts(status).into_iter();
        let cases = Vec::from_iter(accounts.filter_map(|(name, account)| case(name, account)));
        let answers = People(self.fleet.folder().path()).ask(cases.iter().map(|it| it.0.clone()));
        for ((request, expected), answer) in cases.iter().zip(answers) {
            assert_eq!(answer, *expected, "{request}");
        }
    }

    fn as_person(&self, command: &mut Command, name: &str, passwords: &[&Value]) -> Value {
        let mut token = hushvault(["token", "--dir", "test-fleet", name]);
        let token = succeed(token.current_dir(&self.copy), "");
        command
            .args(["--fleet", "fleet.json", "--account", name])
            .args(["--password-stdin", "--json", "--deadline-ms"])
            .arg(PATIENCE.as_millis().to_string())
            .env("HUSHVAULT_TOKEN", token)
            .env("XDG_STATE_HOME", self.copy.path())
            .current_dir(&self.copy);
        let lines = Vec::from_iter(passwords.iter().map(|it| it.as_str().unwrap()));
        serde_json::from_str(&succeed(command, &lines.join("\n"))).unwrap()
    }
}

fn read(path: &Path) -> Value {
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

fn recover(name: &str, password: &Value) -> Value {
    let deadline_ms = PATIENCE.as_millis() as u64;
    json!({"op": "recover", "account": name, "password": password, "deadline_ms": deadline_ms})
}

fn key_answer(account: &Value) -> Value {
    json!({"result": "key", "key": account["key"], "guesses_left": account["guesses_left"]})
}

/// That release proposed it, and printed this id. It is kept without its witnesses.
#[tokio::test]
async fn a_reopening_of_the_release_is_still_read_and_is_given_to_no_box() {
    let file = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/tests/fleet/reopening-of-0.1.0.json"
    );
    let words = succeed(&mut hushvault(["order", "inspect", file]), "");
    assert!(
        words.starts_with("Order 7741286b38002a11c7a32508ad55be9d"),
        "{words}"
    );
    assert!(words.contains("no later box takes"), "{words}");
    let rig = crate::rig::Rig::five().await;
    crate::rig::assert_fails(&crate::custodians::submit(&rig, file), "no later box takes");
}
