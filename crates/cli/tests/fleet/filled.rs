//! Fleets that `fill` made, with ledgers that take several fetches to copy.

use std::fs;
use std::os::unix::fs::FileExt;
use std::process::Command;

use hushvault_kernel::LOGS;
use hushvault_lab::local::{LocalBox, LocalFleet, Options};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::rig::{PATIENCE, PROGRAM, assert_fails, eventually, hushvault, run, succeed, turn};

pub const WORKLOAD: &str =
    "seed = 1\naccounts = 200\nphase = [{ name = 'a', seconds = 1, recoveries = 20 }]";

fn within(dir: &TempDir, arguments: &str) -> Command {
    let mut command = hushvault(arguments.split(' '));
    command.current_dir(dir);
    command
}

fn filled(accounts: u32) -> TempDir {
    let dir = TempDir::new().unwrap();
    fs::write(dir.path().join("workload.toml"), WORKLOAD).unwrap();
    succeed(
        &mut within(
            &dir,
            "lay-out --dir fleet --site 127.0.0.1,127.0.0.1,127.0.0.1",
        ),
        "",
    );
    succeed(
        &mut within(
            &dir,
            &format!("fill workload.toml --dir fleet --accounts {accounts}"),
        ),
        "",
    );
    dir
}

fn records(one: &LocalBox, log: usize) -> Vec<u8> {
    fs::read(one.disk().join(format!("records-{log}"))).unwrap()
}

#[tokio::test]
#[ignore = "slow"]
async fn filled_accounts_give_their_keys_and_an_opened_fleet_cannot_be_filled() {
    let _turn = turn(3).await;
    let dir = filled(20_000);
    succeed(
        &mut within(&dir, "bench workload.toml --dir fleet --out out"),
        "",
    );
    let report: Value =
        serde_json::from_slice(&fs::read(dir.path().join("out/report.json")).unwrap()).unwrap();
    assert_eq!(
        (&report["violations"], &report["audit"]["sampled"]),
        (&json!([]), &json!(200))
    );

    // The command serves it from its folder, but an app that was given its file refuses.
    let token = succeed(&mut within(&dir, "token --dir fleet ana"), "");
    let ask = |file| {
        run(
            within(
                &dir,
                &format!("status --fleet {file} --account ana --deadline-ms 1"),
            )
            .env("HUSHVAULT_TOKEN", &token),
            "",
        )
    };
    fs::copy(
        dir.path().join("fleet/fleet.json"),
        dir.path().join("shipped.json"),
    )
    .unwrap();
    assert_fails(&ask("shipped.json"), "secrets are public");
    assert!(
        String::from_utf8_lossy(&ask("fleet/fleet.json").stdout)
            .to_lowercase()
            .contains("refused")
    );

    let again = run(
        &mut within(&dir, "fill workload.toml --dir fleet --accounts 20000"),
        "",
    );
    assert_fails(&again, "only a new one can be filled");
}

#[tokio::test]
#[ignore = "slow"]
async fn a_rebuild_survives_an_interruption_and_damage_at_its_source() {
    let _turn = turn(3).await;
    let dir = filled(1_800_000);
    let fleet = LocalFleet::start(&Options::new(PROGRAM, dir.path().join("fleet")))
        .await
        .unwrap();
    let [first, second, rebuilt] = fleet.boxes() else {
        panic!("three boxes were laid out")
    };
    let sound: [_; LOGS] = std::array::from_fn(|log| records(first, log));
    // Whichever peer is the source, it has a bad record that the other must supply.
    for (source, offset) in [(first, 1_000), (second, 2_000)] {
        let file = fs::File::options()
            .write(true)
            .open(source.disk().join("records-0"))
            .unwrap();
        file.write_all_at(b"damage", offset).unwrap();
    }

    rebuilt.wipe().unwrap();
    rebuilt.restart().unwrap();
    eventually("a block arrived", async || {
        rebuilt.disk().join("ledger-0").exists()
    })
    .await;
    rebuilt.restart().unwrap();
    fleet.wait_until_ready(PATIENCE).await.unwrap();
    assert!((0..LOGS).all(|log| records(rebuilt, log) == sound[log]));
}
