//! The documents' own lines, run by a shell. Each machine is a folder, which `ssh` and `scp` reach if it is there.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use tempfile::TempDir;

use crate::custodians::{FOUNDERS, say, submit};
use crate::rig::*;

const CHIP: &str = "var/lib/hushvault-chip/chip";

/// What needs a network or root.
const STUBS: [(&str, &str); 11] = [
    (
        "ssh",
        r#"cd "machines/$1" && shift && DESTDIR=$PWD sh -c "$(echo "$*" | sed 's| /| ./|g')""#,
    ),
    (
        "scp",
        r#"for to; do :; done; while [ $# -gt 1 ]; do cp "$1" "machines/${to%%:*}/${to#*:}" || exit; shift; done"#,
    ),
    ("sudo", r#""$@""#),
    (
        "install",
        r#"command -p install $(echo "$*" | sed 's/-[og] [a-z-]*//g')"#,
    ),
    ("systemctl", r#"echo "$*" >> systemctl.log"#),
    ("useradd", ""),
    ("mountpoint", ""),
    ("systemd-creds", r#"for to; do :; done; cat > "$to""#),
    ("sysctl", ""),
    ("curl", ""),
    ("openssl", r#"od -An -N32 -tx1 /dev/urandom | tr -d ' \n'"#),
];

fn repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../..")
        .join(path)
}

/// The blocks of shell under one heading.
fn blocks(document: &str, heading: &str) -> Vec<String> {
    let text = fs::read_to_string(repository(document)).unwrap();
    let mut sections = text.split("\n## ");
    let section = sections.find(|it| it.starts_with(heading)).unwrap();
    let blocks = section.split("```sh\n").skip(1);
    Vec::from_iter(blocks.map(|it| it.split("```").next().unwrap().to_owned()))
}

/// The operator's folder.
struct Desk<'a>(&'a Path);

impl<'a> Desk<'a> {
    fn at(path: &'a Path) -> Self {
        let stubs = path.join("stubs");
        fs::create_dir(&stubs).unwrap();
        symlink(PROGRAM, stubs.join("hushvault")).unwrap();
        for (name, script) in STUBS {
            fs::write(stubs.join(name), format!("#!/bin/sh\n{script}\n")).unwrap();
            fs::set_permissions(stubs.join(name), fs::Permissions::from_mode(0o755)).unwrap();
        }
        for script in ["provision", "install", "install-gateway"] {
            symlink(repository("deploy").join(script), path.join(script)).unwrap();
        }
        let desk = Self(path);
        let files = "touch config.toml hushvault-box hushvault.service \
                     gateway.toml hushvault-gateway hushvault-gateway.service certificate.pem key.pem";
        stdout_of(desk.run(files));
        desk
    }

    fn machine(&self, name: &str) -> PathBuf {
        let machine = self.0.join("machines").join(name);
        fs::create_dir_all(&machine).unwrap();
        machine
    }

    fn run(&self, script: &str) -> Output {
        let script = format!("PATH=$PWD/stubs:$PATH\n{script}");
        run(
            Command::new("sh").args(["-c", &script]).current_dir(self.0),
            "",
        )
    }
}

/// Returns the old machine's chip, if it still has one.
async fn move_box_4(rig: &Rig, can_be_reached: bool) -> Option<Vec<u8>> {
    let (folder, one) = (rig.folder(), &rig.boxes()[4]);
    let desk = Desk::at(folder.path());
    let old = desk.machine(if can_be_reached { "old" } else { "cut-off" });
    let new = desk.machine("new");
    rig.people().enroll(0..5);
    one.wipe().unwrap();
    fs::create_dir_all(old.join(CHIP).parent().unwrap()).unwrap();
    fs::rename(folder.chip(4), old.join(CHIP)).unwrap();

    let admins = Vec::from_iter(rig.layout().admins().into_iter().map(|it| it.0)).join(",");
    let follow = |lines| desk.run(&format!("ADMINS={admins} SEAT=4 OLD=old NEW=new\n{lines}"));
    let [before, after] = &blocks("docs/runbook.md", "Moving a box")[..] else {
        panic!("the procedure has lines to run before the order, and after it")
    };
    // Whoever is interrupted begins again.
    stdout_of(follow(before));
    stdout_of(follow(before));
    fs::rename(new.join(CHIP), folder.chip(4)).unwrap();
    one.restart().unwrap();
    for custodian in FOUNDERS {
        let key = format!("--key custodians/{custodian}.key");
        say(
            rig,
            &format!("order sign --yes --fleet fleet.json {key} order.json"),
        );
    }
    stdout_of(submit(rig, "order.json"));
    assert_eq!(follow(after).status.success(), can_be_reached);
    rig.all_seated().await;
    rig.people().recover(0..5, 10, Some(4));

    let told = fs::read_to_string(old.join("systemctl.log")).unwrap_or_default();
    assert_eq!(told.contains("disable --now hushvault"), can_be_reached);
    fs::read(old.join(CHIP)).ok()
}

#[tokio::test]
async fn a_box_is_moved_and_leaves_no_chip_behind() {
    assert!(move_box_4(&Rig::on_files().await, true).await.is_none());
}

#[tokio::test]
async fn a_box_is_moved_from_a_machine_that_cannot_be_reached_and_that_one_never_acknowledges_again()
 {
    let rig = Rig::on_files().await;
    let (old_chip, boxes) = (move_box_4(&rig, false).await.unwrap(), rig.boxes());
    boxes[4].wipe().unwrap();
    fs::write(rig.folder().chip(4), old_chip).unwrap();
    boxes[4].restart().unwrap();
    eventually("the old machine runs", async || {
        boxes[4].status().await.is_ok()
    })
    .await;
    let briefly = |request| rig.people().ask_one(with(request, "deadline_ms", BRIEF_MS));
    assert_eq!(briefly(with(recover(0), "box", 4))["result"], "refused");

    // It would make the majority.
    boxes[2..4].iter().for_each(|one| one.kill());
    assert_ne!(briefly(enroll(5))["result"], "enrolled");
}

#[test]
fn the_founding_loop_may_be_run_again() {
    let dir = TempDir::new().unwrap();
    let desk = Desk::at(dir.path());
    stdout_of(desk.run("hushvault make factory factory.key"));
    let lines = blocks("docs/founding.md", "A real fleet").remove(0);
    let the_loop = format!("HOSTS='a b'\n{}", lines.split("CHIPS=").next().unwrap());
    let ids = || ["a.id", "b.id"].map(|id| fs::read_to_string(dir.path().join(id)).unwrap());

    let a = desk.machine("a");
    assert!(!desk.run(&the_loop).status.success());
    let (first, b) = (ids(), desk.machine("b"));
    let waiting = fs::read(dir.path().join("b.chip")).ok();
    let output = desk.run(&the_loop);
    assert_eq!(ids(), first);
    stdout_of(output);
    assert!(a.join(CHIP).exists() && fs::read(b.join(CHIP)).ok() == waiting);
    assert_eq!(
        stdout_of(desk.run("find . -name '*.chip' -o -path './machines/?/chip'")),
        ""
    );
}

#[test]
fn upgrading_a_gateway_keeps_its_pass_secret() {
    let dir = TempDir::new().unwrap();
    let desk = Desk::at(dir.path());
    let installed = desk.machine("g").join("etc/hushvault-gateway/passes.json");
    let in_service = || fs::read_to_string(&installed).unwrap();
    let lines = blocks("docs/runbook.md", "Gateways").concat();
    stdout_of(desk.run(&format!("echo g > gateways\n{lines}")));
    let first = in_service();

    // In the same folder, and in one that has lost the file.
    for before in ["", "rm passes.json"] {
        desk.run(&format!("{before}\n{lines}"));
        assert_eq!(in_service(), first);
    }
    let rotated = first.replace(']', &format!(",\"{}\"]", "ab".repeat(32)));
    fs::write(dir.path().join("passes.json"), &rotated).unwrap();
    desk.run(&lines);
    assert_eq!(in_service(), rotated);
}
