//! A short soak, and the proof that its check of service can fail.
#![cfg(target_os = "linux")]

use hushvault_lab::local::LocalBox;
use serde_json::json;
use tempfile::TempDir;

use crate::bench::{bench, folder_with, report};
use crate::rig::*;

const CALM: &str = r#"
seed = 1
accounts = 50
soak = true
phase = [{ name = "before", seconds = 2, recoveries = 10 }, { name = "after", seconds = 2, recoveries = 10 }]
"#;

#[tokio::test]
#[ignore = "slow"]
async fn five_boxes_come_through_a_short_soak() {
    let (_turn, out) = (turn(15).await, TempDir::new().unwrap());
    let mut soak = hushvault([
        "soak",
        "--faults",
        "40",
        "--seconds",
        "45",
        "--boxes-per-site",
        "1",
    ]);
    soak.args([
        "--gateways-per-site",
        "1",
        "--rate-scale",
        "0.001",
        "--account-scale",
        "0.0002",
    ]);
    succeed(soak.arg("--out").arg(out.path()), "");

    let report = report(out.path());
    assert_eq!(
        (&report["violations"], &report["soak"]["faults"]),
        (&json!([]), &json!(40))
    );
    assert_eq!(report["reopenings"][0]["granted"], true);
    assert!(report["soak"]["service"]["owed_calls"].as_u64().unwrap() > 1000);
    for volume in ["journal_sync", "chip_sync"] {
        assert!(report["soak"][volume]["median_second_ms"].as_f64().unwrap() > 0.0);
    }
    let starts = report["soak"]["starts"].as_array().unwrap();
    assert!(starts.iter().any(|it| it["voted"] == true));
}

#[tokio::test]
#[ignore = "slow"]
async fn an_outage_that_no_fault_explains_fails_a_soak() {
    let (rig, dir) = (Rig::five().await, folder_with(CALM));
    let step = |step| {
        succeed(
            bench(dir.path(), "a")
                .args(["--steps", step, "--remote"])
                .arg(rig.folder().path()),
            "",
        )
    };
    step("enroll");
    rig.boxes()[..3].iter().for_each(LocalBox::pause);
    step("load");
    assert!(
        !run(
            hushvault(["merge", "a", "--out", "all"]).current_dir(&dir),
            ""
        )
        .status
        .success()
    );
    assert!(
        report(&dir.path().join("all"))["violations"]
            .to_string()
            .contains("calls owed in second 1 failed")
    );
}
