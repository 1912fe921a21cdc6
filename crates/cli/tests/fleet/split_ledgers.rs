//! Boxes whose ledgers differ. No fault of a disk or a network causes that, so `fill` writes one box other accounts.

use hushvault_lab::local::{LocalFleet, Options};
use serde_json::{Value, json};

use crate::filled::{laid_out, within};
use crate::rig::{PROGRAM, eventually, run, succeed, turn};

#[tokio::test]
#[ignore = "slow"]
async fn boxes_and_fleet_status_say_which_ledger_differs() {
    let _turn = turn(3).await;
    for (mistyped, expected) in [
        ("0", json!([])),
        ("0.5", json!([{"seat": 1, "from": [0, 2]}])),
    ] {
        let dir = laid_out();
        for (boxes, mistyped) in [("0,2", "0"), ("1", mistyped)] {
            let fill = "fill workload.toml --dir fleet --accounts 2000";
            let fill = format!("{fill} --boxes {boxes} --mistyped {mistyped}");
            succeed(&mut within(&dir, &fill), "");
        }
        let options = Options::new(PROGRAM, dir.path().join("fleet"));
        let fleet = LocalFleet::start(&options).await.unwrap();
        let are_alike = expected == json!([]);
        if !are_alike {
            eventually("every box has noticed", async || {
                (fleet.boxes().iter()).all(|it| it.log().contains("ledgers_differ"))
            })
            .await;
        }

        let status = run(&mut within(&dir, "fleet status --dir fleet --json"), "");
        let standing: Value = serde_json::from_slice(&status.stdout).unwrap();
        assert_eq!(standing["differences"], expected);
        assert_eq!(status.status.success(), are_alike);
        let words = run(&mut within(&dir, "fleet status --dir fleet"), "").stdout;
        let is_named = String::from_utf8_lossy(&words).contains("box 1 disagrees with box 0, 2");
        assert_eq!(is_named, !are_alike);
    }
}
