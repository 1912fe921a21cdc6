//! The metrics, the alerts and the dashboard, before a real Prometheus. `.ci/operations` runs this.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use hushvault_lab::files;
use hushvault_lab::local::{Lease, Server};
use serde_json::{Value, json};

use crate::prober::{Prober, enroll_accounts};
use crate::rig::*;

pub fn deploy(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../../deploy")
        .join(path)
}

struct Prometheus {
    _running: Started,
    lease: Lease,
}

impl Prometheus {
    fn watching(rig: &Rig, prober: &Prober) -> Self {
        let targets = |servers: &[Server]| {
            let target =
                |one: &Server| json!({"targets": [one.admin.0], "labels": {"site": one.site}});
            Vec::from_iter(servers.iter().map(target))
        };
        let config = json!({
            "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
            "rule_files": [deploy("monitoring/alerts.yml")],
            "scrape_configs": [
                {"job_name": "hushvault", "static_configs": targets(rig.boxes())},
                {"job_name": "hushvault-gateway", "static_configs": targets(rig.gateways())},
                {"job_name": "hushvault-prober", "static_configs": [{"targets": [prober.admin.0]}]},
            ],
        });
        fs::write(
            rig.folder().path().join("prometheus.yml"),
            config.to_string(),
        )
        .unwrap();
        let lease = Lease::take(0).unwrap();
        let listen = format!("--web.listen-address=127.0.0.1:{}", lease.port);
        let mut command = Command::new("prometheus");
        command.args([
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=series",
            &listen,
        ]);
        Self {
            _running: Started::quietly(command.current_dir(rig.folder().path())),
            lease,
        }
    }

    /// Waits until the query gives something.
    async fn finds(&self, query: &str) {
        let server = format!("http://127.0.0.1:{}", self.lease.port);
        let ask = || {
            run(
                Command::new("promtool").args(["query", "instant", &server, query]),
                "",
            )
            .stdout
        };
        eventually(&format!("{query} gives something"), async || {
            ask().windows(2).any(|pair| pair == b"=>")
        })
        .await;
    }
}

#[tokio::test]
#[ignore = "slow"]
async fn metrics_show_the_distances_and_the_tries_that_leave_their_site() {
    let rig = Rig::far_apart(110).await;
    let sum = async |series: &str| {
        let text = rig.boxes()[0].admin.metrics().await.unwrap();
        let series = format!("hushvault_{series}");
        let lines = text.lines().filter(|line| line.starts_with(&series));
        let values = lines.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap());
        values.sum::<f64>()
    };
    let leaders = async || {
        let logs = rig.boxes()[0].status().await.unwrap().logs;
        logs.map(|log| (log.leader, log.term))
    };
    let mut settled = leaders().await;
    eventually(
        "box 0 has timed box 3, and leads only its own log",
        async || {
            let trip = sum(r#"peer_round_trip_seconds{peer="3",peer_site="3"}"#).await;
            settled = leaders().await;
            (0.109..0.125).contains(&trip) && settled.map(|it| it.0) == [0, 1, 2, 3, 4].map(Some)
        },
    )
    .await;
    rig.people().enroll(0..1);
    // The guesses at box 1 shut every lane but that box's, so the last must leave its site.
    for number in [0, 1, 1, 1, 1, 1, 1, 1, 1, 0] {
        let answer = rig.people().ask_one(with(guess(0), "box", number));
        assert_eq!(answer["result"], "wrong");
    }
    // A busy machine may rightly move a leader. So each count is demanded as far as the leaders determine it.
    // `calm_leaders_stay_at_home…` plays this round in the simulator, where none may move.
    let (all, own) = (
        sum("log_attempts_total").await,
        sum(r#"log_attempts_total{log="0"}"#).await,
    );
    assert!(all >= 2.0, "{all}");
    for (log, leader) in settled.into_iter().enumerate() {
        let distant = sum(&format!(r#"log_distant_attempts_total{{log="{log}"}}"#)).await;
        let sent = sum(&format!(r#"log_attempts_total{{log="{log}"}}"#)).await;
        match leaders().await[log] == leader {
            true => assert_eq!(distant, if log == 0 { 0.0 } else { sent }, "log {log}"),
            false => assert!(distant <= sent, "log {log}: {distant} of {sent}"),
        }
    }
    if leaders().await == settled {
        assert!(0.0 < own && own < all, "{own} of {all}");
    }
    let mean = sum("log_commit_seconds_total").await / sum("log_commits_total").await;
    assert!((0.11..3.0).contains(&mean), "{mean}");
}

#[tokio::test]
#[ignore = "needs prometheus and promtool"]
async fn metrics_pass_promtool_every_panel_has_data_and_a_closed_vault_raises_its_alert() {
    let rig = Rig::five().await;
    enroll_accounts(&rig);
    let prober = Prober::start(&rig);
    let prometheus = Prometheus::watching(&rig, &prober);
    rig.people().enroll(0..20);
    rig.people().mistype(1..20, 9);
    rig.people().lock(0);
    rig.people().recover(1..20, 9, Some(0));
    prometheus
        .finds("count(hushvault_prober_recovery_seconds_count) == 10")
        .await;
    for admin in [
        &rig.boxes()[0].admin,
        &rig.gateways()[0].admin,
        &prober.admin,
    ] {
        succeed(
            Command::new("promtool").args(["check", "metrics"]),
            &admin.metrics().await.unwrap(),
        );
    }

    let dashboard: Value = files::read(&deploy("monitoring/dashboard.json")).unwrap();
    let panels = dashboard["panels"].as_array().unwrap();
    for target in panels
        .iter()
        .flat_map(|panel| panel["targets"].as_array().unwrap())
    {
        prometheus
            .finds(
                &target["expr"]
                    .as_str()
                    .unwrap()
                    .replace("$__rate_interval", "1m"),
            )
            .await;
    }
    prometheus
        .finds("hushvault:spare_boxes == 2 and hushvault:wrong_guesses == 29")
        .await;
    // These three speak of the machine that runs the test. alerts.test.yml has their cases.
    prometheus
        .finds(r#"absent(ALERTS{alertname!~"DiskFilling|InodesRunningOut|MemoryRunningOut"})"#)
        .await;

    let founders = crate::pepper::deploy_another_secret(&rig);
    prometheus
        .finds(r#"ALERTS{alertname="PepperChanged"}"#)
        .await;
    std::fs::write(rig.folder().pepper_path(), founders).unwrap();

    rig.boxes()[..2].iter().for_each(|one| one.kill());
    prometheus
        .finds(r#"ALERTS{alertname="MajorityAtRisk"}"#)
        .await;
    rig.boxes()[2].kill();
    prometheus.finds(r#"ALERTS{alertname="VaultClosed"}"#).await;
    prometheus
        .finds(r#"ALERTS{alertname="ProbesFailing", site="4"}"#)
        .await;
}
