//! A running box, as its operator meets it.

use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

use hushvault_lab::admin::{AdminError, genuine_fleet};
use hushvault_lab::ceremony::sign;
use hushvault_lab::folder::{Folder, Layout};
use hushvault_protocol::fleet::Stretching;
use rustix::process::{Pid, Signal, kill_process};

use crate::prober::{Prober, enroll_accounts};
use crate::rig::*;

#[tokio::test]
#[ignore = "slow"]
async fn every_box_signs_for_the_same_key_and_none_founds_twice() {
    let rig = Rig::five().await;
    let (charter, pinned) = (
        rig.folder().charter().unwrap(),
        rig.folder().fleet_file().unwrap().key,
    );
    let custodians = rig.folder().custodians().unwrap();
    for (one, seat) in rig.boxes().iter().zip(&charter.seats) {
        one.admin
            .found(&sign(charter.clone(), &custodians))
            .await
            .unwrap();
        let mut other = charter.clone();
        (other.seats[one.number].chip, other.seats[0].chip) = (charter.seats[0].chip, seat.chip);
        other.threshold = 1;
        let refusal = one.admin.found(&sign(other, &custodians)).await;
        assert!(
            matches!(refusal, Err(AdminError::Refused(why)) if why.contains("another charter"))
        );

        let signed = one.admin.fleet().await.unwrap();
        assert_eq!(genuine_fleet(&signed, &seat.chip).unwrap().key, pinned);
        let mut own = pinned;
        own.0[0] ^= 1;
        let edited = serde_json::to_string(&signed)
            .unwrap()
            .replace(&pinned.to_string(), &own.to_string());
        assert!(genuine_fleet(&serde_json::from_str(&edited).unwrap(), &seat.chip).is_none());
    }
}

#[tokio::test]
#[ignore = "slow"]
async fn metrics_count_what_happened_and_nothing_names_an_account() {
    let rig = Rig::five().await;
    rig.people().enroll(0..1);
    rig.people().recover(0..1, 10, Some(0));
    let metrics = rig.boxes()[0].admin.metrics().await.unwrap();
    for line in [
        r#"hushvault_responses_total{result="key"}"#,
        "hushvault_gateway_links 5",
    ] {
        assert!(metrics.contains(line), "{line} is not in {metrics}");
    }
    assert!(!(metrics + &rig.boxes()[0].log()).contains(account(0).as_str()));
}

#[tokio::test]
#[ignore = "slow"]
async fn sigterm_stops_a_box_with_success() {
    let rig = Rig::five().await;
    let first = &rig.boxes()[0];
    first.kill();
    let mut started = Started::quietly(
        crate::chips::by_hand(&rig.folder().home(0))
            .arg("--config")
            .arg(rig.folder().config(0)),
    );
    eventually("the box is ready", async || first.admin.is_ready().await).await;
    kill_process(Pid::from_child(&started.0), Signal::TERM).unwrap();
    assert!(started.0.wait().unwrap().success());
}

/// An output that blocks for as long as its other end is kept.
fn unread_log() -> (UnixStream, OwnedFd) {
    let (unread, mut full) = UnixStream::pair().unwrap();
    full.set_nonblocking(true).unwrap();
    while full.write(b" ").is_ok() {}
    full.set_nonblocking(false).unwrap();
    (unread, full.into())
}

#[tokio::test]
async fn a_server_that_fails_ends_though_nobody_reads_its_log() {
    for mut command in [hushvault_box(["--config"]), hushvault_gateway()] {
        let (_unread, log) = unread_log();
        command.arg("/no/such/file").stderr(log);
        let mut started = Started(command.spawn().unwrap());
        eventually("it ends", async || started.0.try_wait().unwrap().is_some()).await;
        assert_eq!(started.0.wait().unwrap().code(), Some(1));
    }
}

#[tokio::test]
#[ignore = "slow"]
async fn a_box_whose_log_nobody_reads_serves() {
    let rig = Rig::five().await;
    let first = &rig.boxes()[0];
    first.kill();
    let (_unread, log) = unread_log();
    let mut command = crate::chips::by_hand(&rig.folder().home(0));
    command.arg("--config").arg(rig.folder().config(0));
    let _started = Started(command.stderr(log).spawn().unwrap());
    eventually("the box is ready", async || first.admin.is_ready().await).await;
    rig.people().enroll(0..1);
    rig.people().recover(0..1, 10, Some(0));
}

#[tokio::test]
async fn a_health_check_may_use_head_or_options_or_add_a_query() {
    let rig = Rig::five().await;
    let ask = |request: &str| {
        let mut port = std::net::TcpStream::connect(&rig.boxes()[0].admin.0).unwrap();
        write!(port, "{request} HTTP/1.0\r\n\r\n").unwrap();
        std::io::read_to_string(port).unwrap()
    };
    for (request, body) in [
        ("HEAD /ready", ""),
        ("OPTIONS /ready", "ready\n"),
        ("GET /ready?x=1", "ready\n"),
        ("HEAD /metrics?x", ""),
    ] {
        eventually(request, async || {
            let answer = ask(request);
            answer.starts_with("HTTP/1.1 200") && answer.ends_with(&format!("\r\n\r\n{body}"))
        })
        .await;
    }
    assert!(ask("HEAD /order").starts_with("HTTP/1.1 404"));
}

/// Tools that rotate logs send it, and a majority that ended together would close the vault.
#[tokio::test]
async fn sighup_ends_no_box_gateway_or_prober() {
    let rig = Rig::five().await;
    enroll_accounts(&rig);
    let prober = Prober::start(&rig);
    prober.sees(1, 0, "key").await;
    let servers = || rig.boxes().iter().chain(rig.gateways());
    for pid in servers().map(|it| it.pid()).chain([prober.running.0.id()]) {
        kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::HUP).unwrap();
    }
    rig.people().enroll(0..1);
    assert!(servers().all(|it| it.is_alive()));
    prober.sees(1, 0, "key").await;
}

#[test]
fn no_program_quotes_a_secret_that_it_was_given_in_place_of_another_file() {
    let (file, secret) = (tempfile::NamedTempFile::new().unwrap(), key(0));
    std::fs::write(&file, format!("\"{secret}\"\n")).unwrap();
    let tool = hushvault(["batch", "--fleet"]);
    for mut command in [tool, hushvault_box(["--config"]), hushvault_gateway()] {
        let output = run(command.arg(file.path()), "");
        assert_fails(&output, file.path().to_str().unwrap());
        assert!(!String::from_utf8_lossy(&output.stderr).contains(&secret));
    }
}

#[tokio::test]
async fn a_blank_box_asks_a_peer_that_is_listed_after_its_start() {
    let dir = tempfile::TempDir::new().unwrap();
    let (folder, mut layout) = (
        Folder::at(dir.path()).unwrap(),
        Layout::on_loopback(3, 1, 1).unwrap(),
    );
    let _leases = lease_ports(&mut layout);
    folder.lay_out(&layout, Stretching::CHEAP).unwrap();
    let _started = Started::quietly(hushvault_box(["--config"]).arg(folder.config(1)));
    let admin = layout.boxes[1].admin();
    eventually("it runs", async || admin.metrics().await.is_ok()).await;

    let peer = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut config = hushvault_box::Config::load(&folder.config(1)).unwrap();
    config.peers[0] = peer.local_addr().unwrap().to_string();
    std::fs::write(folder.config(1), config.to_toml().unwrap()).unwrap();
    assert!(tokio::time::timeout(PATIENCE, peer.accept()).await.is_ok());
}
