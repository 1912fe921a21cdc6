//! `bench --lean` and `limit`. Lean phones must notice all that real ones do.

use std::fs;
use std::path::Path;

use hushvault_client::{AccountId, BackupKey, Options, Stretched};
use hushvault_lab::machine;
use hushvault_lab::programs::sibling;
use serde_json::{Value, json};

use crate::bench::{bench, folder_with, report};
use crate::rig::{PROGRAM, Rig, assert_fails, hushvault, run, succeed, turn};

/// So few people come that none has a real phone.
const FEW: &str =
    "seed = 1\naccounts = 3\nphase = [{ name = 'few', seconds = 2, recoveries = 15 }]";

const EVERYONE: &str = r#"
seed = 1
accounts = 400
past = "aged"

[[phase]]
name = "a gateway is silent"
seconds = 3
recoveries = 100
enrollments = 10
statuses = 10
changes = 5
typo = 0.2
zipf = 0.5
fault = [{ kind = "pause", target = "gateway:0", seconds = 3 }]
"#;

/// As `bench` derives it.
fn right_password(name: &str) -> Stretched {
    let hash = *blake3::hash(name.as_bytes()).as_bytes();
    let text = format!("{} right", u16::from_le_bytes([hash[2], hash[3]]) % 4096);
    Stretched::from_output(&blake3::derive_key(
        "hushvault bench password",
        text.as_bytes(),
    ))
}

#[tokio::test]
async fn lean_phones_notice_a_wrong_key_and_a_wrong_count() {
    let (rig, dir) = (Rig::five().await, folder_with(FEW));
    let step = |step| {
        let arguments = ["--lean", "--steps", step, "--remote"];
        succeed(
            bench(dir.path(), "part")
                .args(arguments)
                .arg(rig.folder().path()),
            "",
        )
    };
    let phone = |name| {
        let service = rig.folder().account_service().unwrap();
        let credentials = service.credentials(&AccountId::new(name).unwrap());
        rig.folder()
            .client()
            .unwrap()
            .account(name, credentials, Options::default())
            .unwrap()
    };
    step("enroll");
    // The history has neither call, so to the generator it is the vault that errs.
    let replaced = phone("1-0")
        .replace_key(right_password("1-0"), &BackupKey::new([7; 32]))
        .await;
    let guessed = phone("1-1").recover(Stretched::from_output(&[0; 32])).await;
    assert_eq!([replaced.name(), guessed.name()], ["changed", "wrong"]);
    step("load");

    let merged = run(
        hushvault(["merge", "part", "--out", "all"]).current_dir(&dir),
        "",
    );
    let report = report(&dir.path().join("all"));
    let found = report["violations"].to_string();
    assert!(!merged.status.success());
    assert!(report["checked"]["calls"].as_u64().unwrap() < 100);
    assert_eq!(
        ["1-0", "1-1", "1-2"].map(|name| found.contains(name)),
        [true, true, false],
        "{found}"
    );
}

#[tokio::test]
#[ignore = "slow"]
async fn lean_phones_go_round_a_silent_gateway_beside_some_real_ones() {
    let (_turn, dir) = (turn(5).await, folder_with(EVERYONE));
    let arguments = "--lean --fill --sites 3 --boxes-per-site 1 --rtt-ms 20".split(' ');
    succeed(bench(dir.path(), "out").args(arguments), "");

    let report = report(&dir.path().join("out"));
    let phase = &report["phases"][0];
    assert_eq!(
        (&report["violations"], &phase["failed"]),
        (&json!([]), &json!(0))
    );
    for result in ["key", "wrong", "enrolled", "active", "changed"] {
        assert!(phase["results"][result].as_u64() > Some(0), "{result}");
    }
    assert!(phase["real_phones"]["count"].as_u64() > Some(0));
    // Going elsewhere takes 30 ms and four round trips. Otherwise those of the first second would wait for over two.
    let wait_ms = report["series"][0]["site_p99_ms"][0].as_f64().unwrap();
    assert!((100.0..2000.0).contains(&wait_ms), "{wait_ms}");
}

#[tokio::test]
#[ignore = "slow"]
async fn the_limit_of_this_build_or_another_is_found_and_then_exceeded() {
    let _turn = turn(usize::MAX).await;
    let dir = folder_with(
        "seed = 1\naccounts = 5000\nphase = [{ name = 'a', seconds = 1, recoveries = 1000 }]",
    );
    let programs = Path::new(PROGRAM).parent().unwrap();
    for name in ["hushvault-box", "hushvault-gateway"] {
        sibling(Path::new(PROGRAM), name).unwrap();
    }
    let programs = format!("--programs={}", programs.display());
    for build in [&["--fill", &programs][..], &[&programs]] {
        let arguments = "limit workload.toml --out out --sites 3 --box-cores 0.33 --gateway-cores 0.33 \
                         --rtt-ms 0 --p99-ms 1000 --seconds 2 --times 1.5";
        let output = run(
            hushvault(arguments.split(' '))
                .args(build)
                .current_dir(&dir),
            "",
        );
        if machine::cores() < 3 {
            return assert_fails(&output, "too few");
        }
        assert!(output.status.success(), "{output:?}");
        let found: Value =
            serde_json::from_slice(&fs::read(dir.path().join("out/limit.json")).unwrap()).unwrap();
        let figure = |pointer| found.pointer(pointer).and_then(Value::as_f64).unwrap();
        let limit = figure("/limit/offered_per_s");
        assert!(figure("/limit/p99_ms") <= 1000.0 && found["beyond"].is_object());
        assert!(
            (1.2..1.8).contains(&(figure("/multiples/0/1/offered_per_s") / limit)),
            "{found}"
        );
        // The three boxes share one core.
        let report = report(&dir.path().join("out"));
        let overloaded = report["phases"].as_array().unwrap().last().unwrap();
        assert!(
            (0.01..1.2).contains(&overloaded["box_cores"].as_f64().unwrap()),
            "{overloaded}"
        );
    }
}
