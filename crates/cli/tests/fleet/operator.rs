//! The operator's commands, used as a script would use them.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::Command;

use hushvault_lab::admin::Admin;
use hushvault_lab::files;
use hushvault_lab::folder::{Folder, Layout, Member};
use hushvault_lab::local::{Lease, Listing};
use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use tempfile::tempdir;

use crate::rig::*;

pub fn up(dir: &Path) -> (Started, Vec<Listing>) {
    let mut command = hushvault(["up", "--boxes-per-site", "1", "--cheap-stretching", "--dir"]);
    let mut up = Started::quietly(command.arg(dir));
    let mut line = String::new();
    BufReader::new(up.0.stdout.take().unwrap())
        .read_line(&mut line)
        .unwrap();
    assert!(line.starts_with("ready"), "{line:?}");
    (up, files::read(&dir.join("boxes.json")).unwrap())
}

fn pid(number: u32) -> Pid {
    Pid::from_raw(number as i32).unwrap()
}

fn exists(listing: &Listing) -> bool {
    test_kill_process(pid(listing.pid)).is_ok()
}

fn by_hand(listing: &Listing) -> Command {
    let mut command = Command::new(&listing.command[0]);
    command.args(&listing.command[1..]);
    command
}

#[tokio::test]
#[ignore = "slow"]
async fn up_leaves_dead_boxes_dead_and_starts_the_same_fleet_again() {
    let (_turn, dir) = (turn(5).await, tempdir().unwrap());
    let people = People(dir.path());
    let (mut first, boxes) = up(dir.path());
    people.enroll(0..20);
    people.mistype(0..20, 9);
    assert_fails(
        &run(hushvault(["up", "--dir"]).arg(dir.path()), ""),
        "already running",
    );

    boxes
        .iter()
        .for_each(|listing| kill_process(pid(listing.pid), Signal::KILL).unwrap());
    eventually("all boxes are reaped", async || !boxes.iter().any(exists)).await;
    fs::remove_dir_all(&boxes[0].disk).unwrap();
    let restarted: Vec<Started> = boxes
        .iter()
        .map(|listing| Started::quietly(&mut by_hand(listing)))
        .collect();
    succeed(hushvault(["reopen", "--dir"]).arg(dir.path()), "");
    people.mistype(0..20, 8);
    assert!(first.0.try_wait().unwrap().is_none());
    drop(restarted);
    kill_process(pid(first.0.id()), Signal::INT).unwrap();
    assert!(first.0.wait().unwrap().success());

    let (mut second, boxes) = up(dir.path());
    people.recover(0..20, 8, Some(0));
    kill_process(pid(boxes[1].pid), Signal::STOP).unwrap();
    kill_process(pid(second.0.id()), Signal::TERM).unwrap();
    assert!(second.0.wait().unwrap().success());
    assert!(!boxes.iter().any(exists));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn no_box_outlives_an_up_that_is_killed_outright() {
    let (_turn, dir) = (turn(5).await, tempdir().unwrap());
    let (up, boxes) = up(dir.path());
    kill_process(pid(boxes[0].pid), Signal::STOP).unwrap();
    drop(up);
    // A zombie that waits for init has no command line.
    let runs = |listing: &Listing| {
        fs::read(format!("/proc/{}/cmdline", listing.pid)).is_ok_and(|line| !line.is_empty())
    };
    eventually("every box is gone", async || !boxes.iter().any(runs)).await;
}

/// The kernel gives the `/proc` files of a process that is not dumpable to root's group.
#[cfg(target_os = "linux")]
#[tokio::test]
#[ignore = "slow"]
async fn a_box_is_not_dumpable() {
    use std::os::unix::fs::MetadataExt;
    use std::os::unix::process::CommandExt;

    let rig = Rig::five().await;
    let start = |command: &mut Command| {
        if rustix::process::geteuid().is_root() {
            command.gid(65534);
        }
        Started::quietly(command)
    };
    let group = |started: &Started| {
        fs::metadata(format!("/proc/{}/mem", started.0.id()))
            .unwrap()
            .gid()
    };
    let ordinary = start(Command::new("sleep").arg("600"));
    eventually("an ordinary process shows as dumpable", async || {
        group(&ordinary) != 0
    })
    .await;

    rig.boxes()[0].kill();
    let started = start(
        crate::chips::by_hand(&rig.folder().home(0))
            .arg("--config")
            .arg(rig.folder().config(0)),
    );
    rig.all_seated().await;
    assert_eq!(group(&started), 0);
}

fn start_box(config: &Path) -> Started {
    Started::quietly(hushvault_box(["--config"]).arg(config))
}

#[tokio::test]
async fn a_folder_laid_out_for_other_machines_is_founded_and_serves() {
    let (_turn, dir) = (turn(5).await, tempdir().unwrap());
    let lease = Lease::take(0).unwrap();
    let port = lease.port.to_string();
    let hosts = ["--site", "127.0.0.1", "--gateways", "127.0.0.2"];
    let lay_out = [
        &["lay-out", "--cheap-stretching"],
        &hosts[..],
        &["--port", &port, "--dir"],
    ]
    .concat();
    succeed(hushvault(lay_out.clone()).arg(dir.path()), "");
    assert_fails(
        &run(hushvault(lay_out).arg(dir.path()), ""),
        "already holds a fleet",
    );

    let elsewhere = tempdir().unwrap();
    let folder = Folder::at(dir.path()).unwrap();
    fs::rename(folder.home(0), elsewhere.path().join("box")).unwrap();
    fs::rename(
        folder.home_of(Member::Gateway(0)),
        elsewhere.path().join("gateway"),
    )
    .unwrap();
    let _gateway =
        Started::quietly(hushvault_gateway().arg(elsewhere.path().join("gateway/config.toml")));
    let _running = start_box(&elsewhere.path().join("box/config.toml"));
    succeed(hushvault(["found", "--dir"]).arg(dir.path()), "");
    let answers = [enroll(0), recover(0)].map(|request| People(dir.path()).ask_one(request));
    assert_eq!(answers[1], key_answer(0, 10));
}

#[tokio::test]
#[ignore = "slow"]
async fn a_fleet_is_made_founded_and_opened_from_separate_files() {
    let (_turn, dir) = (turn(5).await, tempdir().unwrap());
    let attempt = |line: &str| run(hushvault(line.split(' ')).current_dir(&dir), "");
    let must = |line: &str| stdout_of(attempt(line));
    let mut layout = Layout::on_loopback(1, 3, 1).unwrap();
    let _leases = lease_ports(&mut layout);
    let places = &layout.boxes;

    must("make factory factory.key");
    let pepper = must("make pepper pepper.key");
    let issuer = must("make issuer issuer.key");
    let custodians = ["a", "b", "c"]
        .map(|name| must(&format!("make custodian {name}.key")))
        .join(",");
    let (chips, _running): (Vec<_>, Vec<_>) = (0..3)
        .map(|number| {
            let home = dir.path().join(number.to_string());
            fs::create_dir(&home).unwrap();
            fs::write(
                home.join("config.toml"),
                layout.config(number).to_toml().unwrap(),
            )
            .unwrap();
            (
                must(&format!("make chip --factory factory.key {number}/chip")),
                start_box(&home.join("config.toml")),
            )
        })
        .unzip();
    let charter = |threshold, file| {
        must(&format!(
            "make charter --stand-in-chips --despite-warnings --site {} --custodians {custodians} --threshold {threshold} --issuers {issuer} --pepper {pepper} {file}",
            chips.join(",")
        ));
    };
    let sign_and_found = |custodian, file| {
        must(&format!("order sign --yes --key {custodian}.key {file}"));
        let (admin, gateway) = (places[0].admin().0, layout.gateways[0].gateway().url);
        attempt(&format!(
            "found --charter {file} --admin {admin} --site {gateway} --out fleet.json"
        ))
    };
    charter(2, "charter.json");
    // A threshold is not enough: the third key may be nobody's.
    for custodian in ["a", "b"] {
        assert_fails(
            &sign_and_found(custodian, "charter.json"),
            "each new custodian",
        );
    }
    stdout_of(sign_and_found("c", "charter.json"));
    charter(1, "weaker.json");
    assert_fails(&sign_and_found("a", "weaker.json"), "another charter");

    let admins = places
        .iter()
        .map(|place| place.admin().0)
        .collect::<Vec<_>>()
        .join(",");
    let reopen = |rest| {
        attempt(&format!(
            "reopen --fleet fleet.json --admins {admins} --charter {rest}"
        ))
    };
    assert_fails(
        &reopen("charter.json --custodians a.key,a.key"),
        "2 of the charter's custodians",
    );
    stdout_of(reopen("charter.json --custodians a.key,c.key"));
    eventually("all are ready", async || {
        futures_util::future::join_all(layout.admins().iter().map(Admin::is_ready)).await
            == [true; 3]
    })
    .await;
}

#[tokio::test]
#[ignore = "slow"]
async fn the_demo_tells_its_story_to_the_end() {
    let _turn = turn(45).await;
    let story = succeed(&mut hushvault(["demo"]), "");
    assert!(story.contains("locked, for good"), "{story}");
}

#[tokio::test]
#[ignore = "slow"]
async fn up_starts_a_fleet_again_whose_first_seat_has_a_new_chip() {
    let (_turn, dir) = (turn(5).await, tempdir().unwrap());
    let must = |line: &str| succeed(hushvault(line.split(' ')).current_dir(&dir), "");
    let (mut first, boxes) = up(dir.path());
    People(dir.path()).enroll(0..1);
    kill_process(pid(boxes[0].pid), Signal::KILL).unwrap();
    eventually("the box is reaped", async || !exists(&boxes[0])).await;
    fs::remove_file(&boxes[0].chip).unwrap();
    let chip = must("make chip --factory factory.key boxes/0/chip");
    must(&format!(
        "order propose --dir . --out order new-chip --seat 0 --chip {chip}"
    ));
    for key in 0..3 {
        must(&format!(
            "order sign --yes --fleet fleet.json --key custodians/{key}.key order"
        ));
    }
    eventually("the others carry it out", async || {
        let mut submit = hushvault(["order", "submit", "--dir", ".", "order"]);
        run(submit.current_dir(&dir), "").status.success()
    })
    .await;
    must("fleet restart --dir . --only 0");
    kill_process(pid(first.0.id()), Signal::INT).unwrap();
    assert!(first.0.wait().unwrap().success());

    let _second = up(dir.path());
    People(dir.path()).recover(0..1, 10, Some(0));
}
