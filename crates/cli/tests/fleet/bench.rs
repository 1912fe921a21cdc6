//! `bench` and `merge`. They must exercise what they claim to, and be able to fail.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::{SystemTime, UNIX_EPOCH};

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::rig::{PATIENCE, PROGRAM, Rig, assert_fails, hushvault, run, stdout_of, succeed, turn};

const TRAFFIC: &str = r#"
seed = 1
accounts = 300

[[phase]]
name = "traffic"
seconds = 3
recoveries = 40
enrollments = 10
typo = 0.2
vanish = 0.2
fresh = 0.2
zipf = 0.5
attack = [
    { kind = "guess", rate = 30, accounts = 5, zipf = 0.8 },
    { kind = "own", rate = 10, accounts = 10 },
    { kind = "abandon", rate = 10, accounts = 10 },
    { kind = "forged", rate = 10, accounts = 10 },
    { kind = "garbage", rate = 10 },
    { kind = "guess", rate = 10, accounts = 20, way = "direct" },
    { kind = "tokenless", rate = 5, way = "https" },
    { kind = "replay", rate = 10, accounts = 5 },
]
"#;

const FAULTS: &str = r#"
[[phase]]
name = "faults"
seconds = 14
recoveries = 20
enrollments = 10
typo = 0.2
attack = [{ kind = "guess", rate = 5, accounts = 10 }]
fault = [
    { at = 0, kind = "pause", target = "leaders:1", seconds = 2 },
    { at = 1, kind = "cut", target = "site:1", seconds = 2 },
    { at = 4, kind = "restore", target = "box:2", seconds = 1 },
    { at = 6, kind = "wipe", target = "box:3", seconds = 1 },
    { at = 11, kind = "kill", target = "random:5", seconds = 1 },
]
"#;

const LINKS: &str = r#"
seed = 1
accounts = 100

[[phase]]
name = "cold"
seconds = 2
recoveries = 20
link_rtt_ms = 150
copies = 1

[[phase]]
name = "https"
seconds = 2
recoveries = 20
link_rtt_ms = 150
way = "https"

[[phase]]
name = "prepared"
seconds = 12
recoveries = 20
link_rtt_ms = 150
prepared = true
fault = [
    { at = 0, kind = "kill", target = "gateway:0", seconds = 1 },
    { at = 1, kind = "pause", target = "boxes:1", seconds = 1 },
    { at = 3, kind = "restart", target = "all", seconds = 9 },
]
"#;

const SLOW: &str = r#"
seed = 1
accounts = 100

[[phase]]
name = "a slow gateway"
seconds = 2
recoveries = 20
fault = [{ kind = "slow", target = "gateway:0", seconds = 3, delay_ms = 150, loss_percent = 15 }]

[[phase]]
name = "the same by HTTPS"
seconds = 2
recoveries = 20
way = "https"
fault = [{ at = 1, kind = "slow", target = "gateway:0", seconds = 3, delay_ms = 150 }]

[[phase]]
name = "slow disks"
seconds = 2
recoveries = 20
fault = [{ kind = "slow_disk", target = "boxes:0", seconds = 2, sync_ms = 300 }]
"#;

pub fn bench(dir: &Path, out: &str) -> Command {
    let mut command = hushvault(["bench", "workload.toml", "--out", out]);
    command.current_dir(dir);
    command
}

pub fn folder_with(workload: &str) -> TempDir {
    let dir = TempDir::new().unwrap();
    fs::write(dir.path().join("workload.toml"), workload).unwrap();
    dir
}

pub fn report(out: &Path) -> Value {
    serde_json::from_slice(&fs::read(out.join("report.json")).unwrap()).unwrap()
}

#[track_caller]
fn assert_counted(report: &Value, pointers: &[&str]) {
    for pointer in pointers {
        let count = report.pointer(pointer).and_then(Value::as_f64);
        assert!(
            count.is_some_and(|count| count > 0.0),
            "{pointer} is {count:?} in {}",
            report["phases"]
        );
    }
}

#[tokio::test]
#[ignore = "slow"]
async fn five_boxes_keep_the_promises_under_every_attack_and_every_fault() {
    let _turn = turn(10).await;
    let dir = folder_with(&format!("{TRAFFIC}{FAULTS}"));
    succeed(
        bench(dir.path(), "out").args(["--boxes-per-site", "1", "--rtt-ms", "20"]),
        "",
    );

    let (out, report) = (dir.path().join("out"), report(&dir.path().join("out")));
    assert_eq!(report["violations"], json!([]));
    assert_eq!(report["faults"].as_array().unwrap().len(), 5);
    assert_eq!(
        report["reopenings"].as_array().unwrap().last().unwrap()["granted"],
        true
    );
    assert_counted(
        &report,
        &[
            "/crypto_floor_us",
            "/checked/locked_accounts",
            "/audit/enrolled_during_run",
        ],
    );
    let traffic = &report["phases"][0];
    assert_counted(
        traffic,
        &[
            "/box_cpu_us_per_try",
            "/results/key",
            "/results/wrong",
            "/results/vanished",
        ],
    );
    assert_counted(
        traffic,
        &["/gateway_cpu_us_per_try", "/hostile/fresh_opens_per_s"],
    );
    let attacks = [
        "/guess/wrong",
        "/own/key",
        "/abandon/abandoned",
        "/forged/denied",
        "/garbage/unreadable",
    ];
    assert_counted(&traffic["hostile"]["results"], &attacks);
    assert!(
        fs::read_to_string(out.join("history.jsonl"))
            .unwrap()
            .contains("no_majority")
    );
    assert!(
        fs::read_to_string(out.join("report.html"))
            .unwrap()
            .contains("restore box:2")
    );
}

#[tokio::test]
#[ignore = "slow"]
async fn two_machines_drive_one_fleet_and_their_merged_record_is_checked() {
    let (rig, dir) = (Rig::five().await, folder_with(TRAFFIC));
    // Says whether both were ready by the start time. Any other failure fails the test.
    let both = |arguments: &[&str]| {
        let outputs = std::thread::scope(|scope| {
            let parts = [("a", "0/2"), ("b", "1/2")].map(|(out, part)| {
                let mut command = bench(dir.path(), out);
                command
                    .args(["--part", part, "--remote"])
                    .arg(rig.folder().path())
                    .args(arguments);
                scope.spawn(move || run(&mut command, ""))
            });
            parts.map(|part| part.join().unwrap())
        });
        let failed: Vec<_> = outputs
            .iter()
            .filter(|output| !output.status.success())
            .collect();
        failed
            .iter()
            .for_each(|output| assert_fails(output, "give a later --start-at"));
        failed.is_empty()
    };
    let load_in = |seconds: u64| {
        let start = SystemTime::now()
            .duration_since(UNIX_EPOCH)
            .unwrap()
            .as_secs()
            + seconds;
        both(&["--steps", "load", "--start-at", &start.to_string()])
    };
    assert!(both(&["--steps", "enroll"]));
    assert!(!load_in(0));
    // A part that is late sends nothing. Whatever the other has sent stays in the history, and is checked.
    assert!([7, 30, PATIENCE.as_secs()].into_iter().any(load_in));
    assert!(both(&["--steps", "audit"]));

    let merge = |parts: &[&str]| {
        run(
            hushvault(["merge", "--out", "all"])
                .args(parts)
                .current_dir(&dir),
            "",
        )
    };
    let merged = || report(&dir.path().join("all"));
    assert!(merge(&["a", "b", "--clock-slack-ms", "1"]).status.success());
    assert_eq!(
        (&merged()["violations"], &merged()["audit"]["sampled"]),
        (&json!([]), &json!(300))
    );
    assert_counted(
        &merged(),
        &[
            "/phases/0/box_cpu_us_per_try",
            "/phases/0/peak_box_memory_bytes",
        ],
    );
    assert!(merge(&["a", "b", "--timing-only"]).status.success());
    assert_eq!(merged()["violations"], Value::Null);
    assert_fails(&merge(&["a"]), "part 1/2 is missing");

    // As an editor on Windows may save them.
    assert!(merge(&["a", "b", "--clock-slack-ms", "1"]).status.success());
    let checked = merged()["checked"].clone();
    for part in ["a", "b"] {
        for name in ["history.jsonl", "timing.json", "audit.json"] {
            let path = dir.path().join(part).join(name);
            let text = fs::read_to_string(&path)
                .unwrap()
                .trim_end()
                .replace('\n', "\r\n");
            fs::write(path, format!("\u{feff}{text}")).unwrap();
        }
    }
    stdout_of(merge(&["a", "b", "--clock-slack-ms", "1"]));
    assert_eq!(merged()["checked"], checked);

    // As if the vault had turned right passwords down.
    let history = dir.path().join("a/history.jsonl");
    let spoiled = fs::read_to_string(&history)
        .unwrap()
        .replace(r#""result":"key""#, r#""result":"wrong""#);
    fs::write(history, spoiled).unwrap();
    assert!(!merge(&["a", "b"]).status.success());
    assert_ne!(merged()["violations"], json!([]));
}

#[tokio::test]
#[ignore = "slow"]
async fn phones_pay_for_their_links_and_faults_reach_gateways() {
    let _turn = turn(10).await;
    let dir = folder_with(LINKS);
    succeed(
        bench(dir.path(), "out").args(["--sites", "3", "--boxes-per-site", "1", "--rtt-ms", "0"]),
        "",
    );

    let (out, report) = (dir.path().join("out"), report(&dir.path().join("out")));
    assert_eq!(report["violations"], json!([]));
    // Only the least waits are certain on a busy machine.
    for (phase, round_trips) in [2.0, 4.0, 1.0].into_iter().enumerate() {
        assert!(
            report["phases"][phase]["p50_ms"].as_f64().unwrap() >= 150.0 * round_trips,
            "in phase {phase}"
        );
    }
    assert_eq!(report["faults"][0]["members"], json!([{"gateway": 0}]));
    assert_eq!(report["faults"][1]["members"], json!([{"box": 1}]));
    let starts = |log| {
        fs::read_to_string(out.join("logs").join(log))
            .unwrap()
            .matches(" listening ")
            .count()
    };
    assert_eq!(["gateway-0.log", "gateway-2.log"].map(starts), [3, 2]);
}

#[tokio::test]
#[ignore = "slow"]
async fn slow_machines_cost_time_and_no_answer() {
    let _turn = turn(4).await;
    let dir = folder_with(SLOW);
    succeed(
        bench(dir.path(), "out").args(["--sites", "1", "--boxes-per-site", "3"]),
        "",
    );

    let report = report(&dir.path().join("out"));
    assert_eq!(report["violations"], json!([]));
    // Only the least waits are certain on a busy machine. A gateway sends twice for each of a try's two calls.
    for (phase, least_ms) in [600.0, 600.0, 300.0].into_iter().enumerate() {
        let phase = &report["phases"][phase];
        assert!(phase["p50_ms"].as_f64().unwrap() >= least_ms, "{phase}");
        assert_eq!(phase["failed_share"], 0.0, "{phase}");
    }
}

#[tokio::test]
#[ignore = "slow"]
async fn a_history_in_shards_is_checked_apart_and_a_lost_or_spoiled_shard_fails() {
    let (rig, dir) = (Rig::five().await, folder_with(TRAFFIC));
    let path = |name: &str| dir.path().join(name);
    succeed(
        bench(dir.path(), "a")
            .args(["--shards", "2", "--remote"])
            .arg(rig.folder().path()),
        "",
    );
    let check = |shard: &str, part: &str| {
        fs::create_dir_all(path(part)).unwrap();
        let findings = run(hushvault(["check", "--json"]).arg(path(shard)), "").stdout;
        fs::write(path(part).join("findings.json"), findings).unwrap();
    };
    let merge = || {
        run(
            hushvault(["merge", "a", "b", "--out", "all", "--checked-apart"]).current_dir(&dir),
            "",
        )
    };

    check("a/history-1.jsonl", "b");
    assert_fails(&merge(), "findings.json");
    check("a/history-0.jsonl", "a");
    assert!(merge().status.success());
    let [first, second] =
        ["a/history-0.jsonl", "a/history-1.jsonl"].map(|it| fs::read_to_string(path(it)).unwrap());
    assert_eq!(
        report(&path("all"))["checked"]["calls"],
        first.lines().count() + second.lines().count()
    );

    fs::write(
        path("spoiled"),
        second.replace(r#""result":"key""#, r#""result":"wrong""#),
    )
    .unwrap();
    check("spoiled", "b");
    assert!(!merge().status.success());
}

#[tokio::test]
#[ignore = "slow"]
async fn each_site_pays_for_its_own_distances_and_a_fault_can_hit_one_link() {
    let _turn = turn(6).await;
    let dir = folder_with(
        r#"
        seed = 1
        accounts = 100
        [[phase]]
        name = "whole"
        seconds = 2
        recoveries = 30
        [[phase]]
        name = "the short link is slow"
        seconds = 2
        recoveries = 30
        fault = [{ kind = "slow", target = "link:0-1", seconds = 2, delay_ms = 100 }]
        "#,
    );
    let map = "rtt_ms = [[0, 20, 200], [20, 0, 220], [200, 220, 0]]";
    fs::write(dir.path().join("map.toml"), map).unwrap();
    let mut command = bench(dir.path(), "out");
    command.args(["--boxes-per-site", "1", "--map", "map.toml"]);
    assert_fails(
        &run(&mut command, ""),
        "the map has 3 sites, but the fleet has 5",
    );
    succeed(command.args(["--sites", "3"]), "");

    let report = report(&dir.path().join("out"));
    assert_eq!(report["violations"], json!([]));
    // Only the least waits are certain on a busy machine.
    for (phase, site, least_ms) in [(0, 0, 20.0), (0, 2, 200.0), (1, 0, 120.0), (1, 1, 120.0)] {
        let waits = &report["phases"][phase]["sites"][site];
        assert!(waits["p50_ms"].as_f64().unwrap() >= least_ms, "{waits}");
    }
}

#[tokio::test]
#[ignore = "slow"]
async fn accounts_have_their_past_whether_enrolled_or_filled_and_every_kind_of_call_is_timed() {
    let _turn = turn(6).await;
    let dir = folder_with(
        r#"
        seed = 1
        accounts = 250
        past = [1, 0, 0, 0, 0, 0, 0, 0.2]
        [[phase]]
        name = "as they were"
        seconds = 1
        recoveries = 40
        [[phase]]
        name = "everything"
        seconds = 2
        recoveries = 30
        forgotten = 0.2
        pause_s = 0.1
        busy = 0.2
        enrollments = 4
        statuses = 4
        changes = 4
        resets = 4
        erasures = 4
        deletions = 4
        "#,
    );
    for fill in [None, Some("--fill")] {
        let shape = ["--sites", "3", "--boxes-per-site", "1", "--rtt-ms", "10"];
        succeed(bench(dir.path(), "out").args(shape).args(fill), "");

        let report = report(&dir.path().join("out"));
        assert_eq!(report["violations"], json!([]));
        let served = |phase: usize| {
            let rows = report["phases"][phase]["waits"].as_array().unwrap().iter();
            let rows = rows.filter(|row| row["failed"] == 0);
            Vec::from_iter(rows.map(|row| row["call"].as_str().unwrap()))
        };
        assert_eq!(served(0), ["right_after_0", "right_after_7"]);
        for call in [
            "wrong", "enroll", "status", "change", "reset", "erase", "delete",
        ] {
            assert!(served(1).contains(&call), "{call}: {}", report["phases"][1]);
        }
        assert_eq!(report["phases"][1]["limits_ms"], json!([10, 10, 10]));
        assert_counted(&report, &["/phases/1/returns", "/audit/written"]);
    }
}

#[tokio::test]
#[ignore = "slow"]
async fn attacks_by_https_get_their_verdicts() {
    let _turn = turn(4).await;
    let dir = folder_with(
        r#"
        seed = 1
        accounts = 20
        [[phase]]
        name = "attacks"
        seconds = 2
        attack = [
            { kind = "guess", rate = 10, way = "https" },
            { kind = "own", rate = 10, way = "https" },
            { kind = "forged", rate = 10, way = "https" },
        ]
        "#,
    );
    let shape = ["--sites", "3", "--boxes-per-site", "1", "--rtt-ms", "20"];
    succeed(bench(dir.path(), "out").args(shape), "");

    let report = report(&dir.path().join("out"));
    let results = &report["phases"][0]["hostile"]["results"];
    for unread in ["closed", "invalid", "garbled"] {
        assert!(!results.to_string().contains(unread), "{results}");
    }
    assert_counted(results, &["/guess/wrong", "/own/key", "/forged/denied"]);
}

#[tokio::test]
#[ignore = "slow"]
async fn phones_in_an_outage_leave_the_runner_its_files_and_come_back() {
    let _turn = turn(10).await;
    let dir = folder_with(
        r#"
        seed = 1
        accounts = 100
        [[phase]]
        name = "outage"
        seconds = 14
        recoveries = 100
        come_back = 1
        pause_s = 0.2
        fault = [
            { kind = "pause", target = "all", seconds = 12 },
            { at = 5, kind = "wipe", target = "box:0", seconds = 1 },
            { at = 8, kind = "wipe", target = "box:0", seconds = 1 },
        ]
        "#,
    );
    let mut limited = Command::new("sh");
    limited.args(["-c", r#"ulimit -n 500 && exec "$@""#, "sh", PROGRAM]);
    limited
        .args(bench(dir.path(), "out").get_args())
        .current_dir(&dir);
    succeed(limited.args(["--boxes-per-site", "1", "--rtt-ms", "0"]), "");

    let report = report(&dir.path().join("out"));
    assert_counted(
        &report,
        &[
            "/phases/0/generator/waited_for_sockets",
            "/phases/0/returns",
        ],
    );
}

#[test]
fn a_target_that_the_fleet_lacks_is_named_with_its_line() {
    let dir = folder_with(&SLOW.replace("gateway:0", "gateway:5"));
    assert_fails(
        &run(&mut bench(dir.path(), "out"), ""),
        "line 9: a fault aims at gateway:5",
    );
}
