//! The prober, as a process beside a fleet.

use std::fs;
use std::process::Command;

use hushvault_lab::admin::Admin;
use hushvault_lab::local::Lease;
use serde_json::{Value, json};

use crate::rig::*;

pub struct Prober {
    pub running: Started,
    _lease: Lease,
    pub admin: Admin,
}

/// The account service is down for as long as a file named `down` exists.
fn command(rig: &Rig) -> Command {
    signing_in_by(
        rig,
        format!("test ! -e down && '{PROGRAM}' token --dir . $ACCOUNT"),
    )
}

pub fn signing_in_by(rig: &Rig, credentials: String) -> Command {
    let mut command = hushvault([
        "probe",
        "--fleet",
        "fleet.json",
        "--name",
        "one",
        "--credentials",
    ]);
    command.arg(credentials).current_dir(rig.folder().path());
    command
}

pub fn enroll_accounts(rig: &Rig) {
    succeed(
        command(rig).args([
            "--enroll",
            "--deadline-ms",
            &PATIENCE.as_millis().to_string(),
        ]),
        "",
    );
}

impl Prober {
    pub fn start(rig: &Rig) -> Self {
        Self::run(command(rig))
    }

    pub fn run(mut command: Command) -> Self {
        let lease = Lease::take(0).unwrap();
        let admin = Admin(format!("127.0.0.1:{}", lease.port));
        let arguments = [
            "--listen",
            &admin.0,
            "--every-ms",
            "300",
            "--deadline-ms",
            &BRIEF_MS.to_string(),
        ];
        Self {
            running: Started::quietly(command.args(arguments)),
            _lease: lease,
            admin,
        }
    }

    async fn count(&self, site: usize, way: &str, result: &str) -> u64 {
        let series = format!(
            r#"hushvault_prober_probes_total{{site="{site}",way="{way}",result="{result}"}} "#
        );
        let page = self.admin.metrics().await.unwrap_or_default();
        page.lines()
            .find_map(|line| line.strip_prefix(&series)?.parse().ok())
            .unwrap_or(0)
    }

    /// Waits for so many more such probes in each way.
    pub async fn sees(&self, more: u64, site: usize, result: &str) {
        for way in ["usual", "https"] {
            let enough = self.count(site, way, result).await + more;
            let what = format!("site {site} gave {result} by the {way} way");
            eventually(&what, async || {
                self.count(site, way, result).await >= enough
            })
            .await;
        }
    }
}

fn of_account(site: usize, request: Value) -> Value {
    with(request, "account", format!("hushvault-prober/one/{site}"))
}

#[tokio::test]
#[ignore = "slow"]
async fn the_prober_tells_a_dead_site_from_a_missing_account_and_from_its_own_trouble_and_spends_no_guess()
 {
    let rig = Rig::five().await;
    let prober = Prober::start(&rig);
    prober.sees(1, 0, "altered").await;
    enroll_accounts(&rig);
    enroll_accounts(&rig);
    for site in 0..5 {
        prober.sees(1, site, "key").await;
    }

    rig.layout()
        .gateways_in(3)
        .for_each(|number| rig.gateways()[number].kill());
    prober.sees(1, 3, "refused").await;
    prober.sees(1, 2, "key").await;
    rig.layout()
        .gateways_in(3)
        .for_each(|number| rig.gateways()[number].restart().unwrap());
    prober.sees(1, 3, "key").await;

    rig.boxes()[..3].iter().for_each(|one| one.pause());
    prober.sees(1, 4, "refused").await;
    rig.boxes()[..3].iter().for_each(|one| one.resume());
    prober.sees(1, 4, "key").await;

    fs::write(rig.folder().path().join("down"), "").unwrap();
    prober.sees(1, 1, "no_credentials").await;
    for answer in rig
        .people()
        .ask((0..5).map(|site| of_account(site, status(site))))
    {
        assert_eq!(answer, json!({"result": "active", "guesses_left": 10}));
    }
}

#[tokio::test]
#[ignore = "slow"]
async fn accounts_that_someone_has_changed_are_reported_and_cost_one_guess_through_any_restarts() {
    let rig = Rig::five().await;
    let public = with(enroll(1), "password", "the prober's public password");
    for answer in rig
        .people()
        .ask([of_account(0, enroll(0)), of_account(1, public)])
    {
        assert_eq!(answer["result"], "enrolled");
    }
    for _ in 0..3 {
        let prober = Prober::start(&rig);
        prober.sees(4, 0, "altered").await;
        prober.sees(1, 1, "altered").await;
    }
    let left = rig
        .people()
        .ask([0, 1].map(|site| of_account(site, status(site))));
    assert_eq!(
        [&left[0]["guesses_left"], &left[1]["guesses_left"]],
        [9, 10]
    );
}

#[tokio::test]
async fn lost_datagrams_show_though_https_works_but_not_at_a_site_that_takes_none() {
    let rig = Rig::five().await;
    let hole = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let mut file = rig.folder().fleet_file().unwrap();
    for gateway in &mut file.sites[0] {
        gateway.datagrams = Some(hole.local_addr().unwrap().to_string());
    }
    file.sites[1].iter_mut().for_each(|it| it.datagrams = None);
    hushvault_ops::files::publish(&rig.folder().fleet_path(), &file).unwrap();
    enroll_accounts(&rig);

    let prober = Prober::start(&rig);
    eventually("only HTTPS works at site 0", async || {
        prober.count(0, "usual", "refused").await > 0 && prober.count(0, "https", "key").await > 0
    })
    .await;
    assert_eq!(prober.count(0, "usual", "key").await, 0);
    prober.sees(1, 1, "key").await;
}
