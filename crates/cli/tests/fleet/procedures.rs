//! The documents' own lines, run by a shell. Each machine is a folder, which `ssh` and `scp` reach if it is there.

mod closed_pipes;
mod host_upkeep;
mod replaced_orders;
mod saved_files;
mod seats;
mod stolen_box;
mod successor;
mod true_reports;

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use tempfile::TempDir;

use crate::custodians::{FOUNDERS, assert_says, say, statement, submit};
use crate::prober::enroll_accounts;
use crate::rig::*;

const CHIP: &str = "var/lib/hushvault-chip/chip";

/// What needs a network or root.
const STUBS: [(&str, &str); 15] = [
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
    (
        "systemctl",
        r#"echo "$*" >> systemctl.log
        [ ! -e dies ] || [ "$1" != enable ] || kill -9 $PPID
        [ "$1" != show ] || { [ -e crashes ] && echo $$ || echo 7; }
        [ "$1" != is-active ] || [ -e running ]"#,
    ),
    (
        "sync",
        r#"[ "$1" != -f ] || set -- .; find "$@" -type f -printf '%i\n' >> synced"#,
    ),
    (
        "ldd",
        "[ ! -e bare ] || echo 'libtss2-mu.so.0 => not found'",
    ),
    (
        "apt-get",
        r#"[ "$1" != install ] || [ -e unpackaged ] || rm bare"#,
    ),
    ("sleep", r#"[ -n "$DESTDIR" ] || exec /bin/sleep "$@""#),
    ("useradd", ""),
    ("mountpoint", ""),
    (
        "systemd-creds",
        r#"verb=$1; shift $(($# - 2))
        [ "$2" = - ] || exec > "$2"
        [ "$verb" = encrypt ] && { pwd; base64; } || cat "$1" | { read -r machine && [ "$machine" = "$PWD" ] && base64 -d; }"#,
    ),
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
    let section = sections.find(|it| it.starts_with(heading)).unwrap_or("");
    let blocks = section.split("```sh\n").skip(1);
    Vec::from_iter(blocks.map(|it| it.split("```").next().unwrap().to_owned()))
}

/// The first block under a heading that has these words, on the page for stand-ins or else in the runbook.
fn step(heading: &str, words: &str) -> String {
    let pages = ["docs/stand-ins.md", "docs/runbook.md"].into_iter();
    let mut blocks = pages.flat_map(|it| blocks(it, heading));
    blocks.find(|it| it.contains(words)).unwrap()
}

fn admins(rig: &Rig) -> String {
    Vec::from_iter(rig.layout().admins().into_iter().map(|it| it.0)).join(",")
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
        for script in [
            "provision",
            "install",
            "install-gateway",
            "keep-chips",
            "lines",
            "tunnels",
        ] {
            symlink(repository("deploy").join(script), path.join(script)).unwrap();
        }
        let desk = Self(path);
        stdout_of(desk.run(&format!(
            r#"touch hushvault-box hushvault.service hushvault-gateway.service certificate.pem key.pem
            printf '#!/bin/sh\nexec %s "$@"' "'{}'" > hushvault-gateway && cp '{}'/*.toml ."#,
            hushvault_gateway().get_program().display(),
            repository("deploy/five-sites").display()
        )));
        desk
    }

    fn machine(&self, name: &str) -> PathBuf {
        let machine = self.0.join("machines").join(name);
        fs::create_dir_all(&machine).unwrap();
        machine
    }

    /// Empties every file that was installed on that machine, and not synced.
    fn cut_power(&self, name: &str) {
        stdout_of(self.run(&format!(
            "cd machines/{name} && rm dies && for file in $(find etc usr var -type f); do
                 grep -qsx $(stat -c %i $file) synced || : > $file
             done"
        )));
    }

    fn run(&self, script: &str) -> Output {
        let script = format!("PATH=$PWD/stubs:$PATH\n{script}");
        run(
            with_own_state("sh")
                .args(["-c", &script])
                .current_dir(self.0),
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

    let admins = admins(rig);
    let follow = |lines| desk.run(&format!("ADMINS={admins} SEAT=4 OLD=old NEW=new\n{lines}"));
    let [before, after] = &blocks("docs/stand-ins.md", "Moving a box")[..] else {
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
#[ignore = "slow"]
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
    let lines = blocks("docs/stand-ins.md", "Founding").remove(0);
    let the_loop = format!("HOSTS='a b'\n{}", lines.split("CHIPS=").next().unwrap());
    let ids = || ["a.id", "b.id"].map(|id| fs::read_to_string(dir.path().join(id)).unwrap());

    let a = desk.machine("a");
    // A mistyped key must leave the config as it was, and no machine installed.
    let config = dir.path().join("config.toml");
    fs::copy(repository("deploy/five-sites/config.toml"), &config).unwrap();
    desk.run(&format!("echo typo > custodians.txt\n{the_loop}"));
    let has_line = |path, line| fs::read_to_string(path).unwrap().contains(line);
    assert!(has_line(config, "\nfounders = []") && !a.join(CHIP).exists());
    stdout_of(desk.run("hushvault make custodian mine.key > custodians.txt"));

    let b = desk.machine("b");
    stdout_of(desk.run("touch machines/b/running"));
    assert!(!desk.run(&the_loop).status.success());
    assert!(has_line(
        a.join("etc/hushvault/config.toml"),
        "\nfounders = [\""
    ));
    let unseal = "ssh b 'rm running && systemd-creds decrypt --name=chip ../../b.chip -'";
    let (first, waiting) = (ids(), Some(desk.run(unseal).stdout));
    let output = desk.run(&the_loop);
    assert_eq!(ids(), first);
    stdout_of(output);
    assert!(a.join(CHIP).exists() && fs::read(b.join(CHIP)).ok() == waiting);
    assert_eq!(
        stdout_of(desk.run("find . -name '*.chip' -o -path './machines/?/chip'")),
        ""
    );
}

/// See `journal/bugs/stand-in-is-not-sealed.md`.
#[test]
fn a_failed_install_leaves_nothing_behind_that_another_machine_could_run_as_its_chip() {
    let dir = TempDir::new().unwrap();
    let desk = Desk::at(dir.path());
    let [a, thief] = ["a", "thief"].map(|it| desk.machine(it));
    let is_a_chip =
        |path: PathBuf| hushvault_chip::HeldChip::stand_in(&path, None, PATIENCE).is_ok();
    stdout_of(desk.run("hushvault make factory factory.key && touch machines/a/running"));
    assert_fails(&desk.run("./provision a"), "still runs");
    for leftover in [dir.path().join("a.chip"), a.join("chip")] {
        assert!(leftover.exists() && !is_a_chip(leftover));
    }
    desk.run("cp a.chip thief.chip && cp a.id thief.id && ./provision thief");
    stdout_of(desk.run("rm machines/a/running && ./provision a"));
    assert!(is_a_chip(a.join(CHIP)) && !thief.join(CHIP).exists());

    let b = desk.machine("b");
    let as_0_2_0_left_it = "hushvault make chip --factory factory.key b.chip > b.id";
    stdout_of(desk.run(&format!("{as_0_2_0_left_it} && ./provision b")));
    assert!(is_a_chip(b.join(CHIP)));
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

#[test]
fn an_install_that_was_cut_short_is_finished_by_running_it_again() {
    let dir = TempDir::new().unwrap();
    let desk = Desk::at(dir.path());
    let a = desk.machine("a");
    stdout_of(desk.run("hushvault make factory factory.key && touch machines/a/dies"));
    assert!(!desk.run("./provision a").status.success());
    // The operator's machine may lose power too, and has the only copy of the chip's identity.
    stdout_of(desk.run("grep -x $(stat -c %i a.id) synced"));

    // The box may have started, and sealed its chip.
    fs::write(a.join(CHIP), "sealed").unwrap();
    let key = || fs::read(a.join("etc/hushvault/chip-key.cred")).unwrap();
    let first = key();
    stdout_of(desk.run("rm machines/a/dies machines/a/systemctl.log && ./provision a"));
    let told = fs::read_to_string(a.join("systemctl.log")).unwrap();
    assert_says(&told, "enable --now hushvault");
    assert!(!told.contains("stop") && !a.join("chip").exists() && key() == first);

    assert_fails(&desk.run("rm a.id && ./provision a"), "another chip");
    assert_eq!(fs::read(a.join(CHIP)).unwrap(), b"sealed");
}

#[test]
fn installs_that_a_power_cut_ends_are_finished_by_running_them_again() {
    let dir = TempDir::new().unwrap();
    let desk = Desk::at(dir.path());
    let g = desk.machine("g");
    stdout_of(desk.run(&format!(
        "hushvault make factory factory.key && echo g > gateways && {}
         echo whole | tee config.toml hushvault-box hushvault.service *.pem",
        step("Gateways", "rand")
    )));
    let read = |file: &str| fs::read_to_string(g.join(file)).unwrap();
    for lines in ["./provision g", &step("Gateways", "while read")] {
        desk.run(&format!("touch machines/g/dies\n{lines}"));
        desk.cut_power("g");
        stdout_of(desk.run(lines));
    }
    for file in [
        "usr/local/bin/hushvault-box",
        "etc/systemd/system/hushvault.service",
        "etc/hushvault/config.toml",
        "etc/hushvault-gateway/certificate.pem",
        "etc/hushvault-gateway/key.pem",
    ] {
        assert_eq!(read(file), "whole\n", "{file}");
    }

    let passes = "etc/hushvault-gateway/passes.json";
    fs::write(g.join(passes), "").unwrap();
    desk.run(&step("Gateways", "while read"));
    let ours = fs::read_to_string(dir.path().join("passes.json")).unwrap();
    assert_eq!(read(passes), ours);
}

#[test]
fn a_box_gets_its_libraries_and_counts_as_installed_only_once_it_stays_up() {
    let dir = TempDir::new().unwrap();
    let desk = Desk::at(dir.path());
    let a = desk.machine("a");
    stdout_of(desk.run(
        "hushvault make factory factory.key && cd machines/a && touch bare unpackaged crashes",
    ));
    assert_fails(&desk.run("./provision a"), "libtss2-mu.so.0");
    assert!(!a.join(CHIP).exists());
    assert_fails(
        &desk.run("rm machines/a/unpackaged && ./provision a"),
        "does not stay up",
    );
    stdout_of(desk.run("rm machines/a/crashes && echo mended > config.toml && ./provision a"));
    assert_eq!(
        fs::read(a.join("etc/hushvault/config.toml")).unwrap(),
        b"mended\n"
    );
}

#[test]
fn no_chip_is_installed_beneath_a_box_that_still_runs_on_its_old_one() {
    let dir = TempDir::new().unwrap();
    let desk = Desk::at(dir.path());
    let a = desk.machine("a");
    stdout_of(desk.run("hushvault make factory factory.key && touch machines/a/running"));
    assert_fails(&desk.run("./provision a"), "still runs");
    assert!(!a.join(CHIP).exists());
}

#[tokio::test]
async fn a_machine_gives_up_its_chip_for_a_new_one_but_not_while_the_vault_is_closed() {
    let rig = Rig::on_files().await;
    let desk = Desk::at(rig.folder().path());
    let chip = desk.machine("a").join(CHIP);
    let variables = format!("ADMINS={} SEAT=4 HOST=a", admins(&rig));
    let follow = |words| desk.run(&format!("{variables}\n{}", step("A dead box", words)));
    stdout_of(desk.run("./provision a"));
    let first = fs::read(&chip).unwrap();

    stdout_of(follow("shred"));
    let proposed = stdout_of(follow("new-chip"));
    assert_says(&proposed, &stdout_of(desk.run("cat a.id")));
    assert_ne!(fs::read(&chip).unwrap(), first);

    rig.boxes()[..3].iter().for_each(|one| one.kill());
    assert!(!follow("shred").status.success() && chip.exists());
}

/// A gateway `g`, as the runbook installs it. Returns its folder in `/etc`, and the lines that upgrade it.
fn install_a_gateway(desk: &Desk) -> (PathBuf, String) {
    let etc = desk.machine("g").join("etc/hushvault-gateway");
    let (secret, upgrade) = (step("Gateways", "rand"), step("Gateways", "while read"));
    stdout_of(desk.run(&format!("echo g > gateways\n{secret}{upgrade}")));
    (etc, upgrade)
}

#[test]
fn a_gateways_key_is_listed_at_every_box_and_only_a_revocation_takes_it_off() {
    let dir = TempDir::new().unwrap();
    let desk = Desk::at(dir.path());
    let shipped = fs::read_to_string(repository("deploy/five-sites/config.toml")).unwrap();
    let configs = [dir.path().into(), desk.machine("a/etc/hushvault")]
        .map(|it: PathBuf| it.join("config.toml"));
    fs::write(&configs[0], &shipped).unwrap();
    // As release 0.1.0 had it, from Windows.
    let old = shipped.replace("gateways = []\n", "").replace('\n', "\r\n");
    fs::write(&configs[1], old).unwrap();
    let lists = || {
        configs
            .each_ref()
            .map(|it| hushvault_box::Config::load(it).unwrap().gateways)
    };
    let (etc, install) = install_a_gateway(&desk);
    let install = |before: &str| {
        stdout_of(desk.run(&format!("HOSTS=a\n{before}\n{install}")));
        let key: hushvault_link::handshake::LinkKey =
            hushvault_lab::files::read(&etc.join("link.key")).unwrap();
        key.id()
    };
    let first = install("");
    assert_eq!((install(""), lists()), (first, [vec![first], vec![first]]));
    assert!(!desk.machine("g").join("link.key").exists());
    let second = install("rm g.link-key");
    assert_eq!(lists(), [[second, first]; 2]);

    let revoke = format!(
        "HOSTS='down a' ID={second}\n{}",
        step("A stolen gateway key", "revoke")
    );
    assert_fails(&desk.run(&revoke), "again for them: down");
    assert_eq!(lists(), [[first]; 2]);
    assert_ne!(install(""), second);
}

#[test]
fn an_old_folder_takes_back_no_rotation_and_leaves_no_secret_about() {
    let dir = TempDir::new().unwrap();
    let desk = Desk::at(dir.path());
    let (etc, upgrade) = install_a_gateway(&desk);
    let ours = dir.path().join("passes.json");
    let (old, new) = (fs::read_to_string(&ours).unwrap(), "ab".repeat(32));
    let rotated = old.replace(']', &format!(",\"{new}\"]"));
    fs::write(etc.join("passes.json"), &rotated).unwrap();

    desk.run(&upgrade);
    let in_service = || fs::read_to_string(etc.join("passes.json")).unwrap();
    assert_eq!(in_service(), rotated);
    assert!(!desk.machine("g").join("key.pem").exists());
    assert_eq!(fs::metadata(&ours).unwrap().permissions().mode() & 0o77, 0);

    fs::write(ours, format!("[\"{new}\"]")).unwrap();
    desk.run(&upgrade);
    assert_eq!(in_service(), format!("[\"{new}\"]"));
}

#[test]
fn upgrading_a_gateway_keeps_its_renewed_certificate() {
    let dir = TempDir::new().unwrap();
    let desk = Desk::at(dir.path());
    let (etc, upgrade) = install_a_gateway(&desk);
    let pair = ["certificate.pem", "key.pem"].map(|name| etc.join(name));
    let in_service = || pair.each_ref().map(|it| fs::read_to_string(it).unwrap());
    pair.iter().for_each(|it| fs::write(it, "renewed").unwrap());
    stdout_of(desk.run(&upgrade));
    assert_eq!(in_service(), ["renewed"; 2]);

    let renewal = step("Gateways", "for host in $(./lines gateways)");
    stdout_of(desk.run(&format!("printf again | tee *.pem\n{renewal}")));
    assert_eq!(in_service(), ["again"; 2]);
}

#[test]
fn a_renewal_reloads_the_proxy_if_there_is_one() {
    let dir = TempDir::new().unwrap();
    let desk = Desk::at(dir.path());
    install_a_gateway(&desk);
    let renewal = step("Gateways", "for host in $(./lines gateways)");
    for (before, reloads) in [("", false), ("touch machines/g/running", true)] {
        stdout_of(desk.run(&format!("{before}\n{renewal}")));
        let told = fs::read_to_string(desk.machine("g").join("systemctl.log")).unwrap();
        assert_eq!(told.contains("reload haproxy"), reloads);
    }
}

#[test]
fn a_fleet_file_that_is_cut_short_on_its_way_does_not_replace_a_gateways_own() {
    let dir = TempDir::new().unwrap();
    let desk = Desk::at(dir.path());
    let served = install_a_gateway(&desk).0.join("signed-fleet.json");
    fs::write(&served, "old").unwrap();
    fs::write(dir.path().join("signed-fleet.json"), "new").unwrap();
    let lines = step("New gateways", "signed-fleet.json");
    let follow = |stubs| desk.run(&format!("hushvault() {{ :; }}\n{stubs}\n{lines}"));

    follow("scp() { false; }\nssh() { head -c 1 | command ssh \"$@\"; }");
    assert_eq!(fs::read(&served).unwrap(), b"old");
    follow("hushvault() { false; }");
    assert_eq!(fs::read(&served).unwrap(), b"old");
    stdout_of(follow(""));
    assert_eq!(fs::read(&served).unwrap(), b"new");
}

#[test]
fn an_upgrade_that_cannot_copy_the_program_does_not_install_the_last_one() {
    let dir = TempDir::new().unwrap();
    let desk = Desk::at(dir.path());
    let installed = desk.machine("a").join("usr/local/bin/hushvault-box");
    stdout_of(desk.run("hushvault make factory factory.key && ./provision a"));
    // What `fleet restart` does with its last argument.
    let restart = r#"hushvault() { for last; do :; done; HOST=a sh -c "$last"; }"#;
    let lines = blocks("docs/upgrading.md", "A rolling upgrade").concat();
    let upgrade = format!("HOSTS=a\n{restart}\n{lines}");

    let uncopied = desk.run(&format!("rm hushvault-box\n{upgrade}"));
    assert!(!uncopied.status.success());
    stdout_of(desk.run(&format!("printf new > hushvault-box\n{upgrade}")));
    assert_eq!(fs::read(installed).unwrap(), b"new");
}

#[tokio::test]
async fn in_a_flood_the_issuer_is_retired_and_its_signatures_pass_for_no_other_order() {
    let rig = Rig::on_files().await;
    let desk = Desk::at(rig.folder().path());
    let issuer = say(&rig, "make issuer new.key");
    let variables = format!("ADMINS={} NEW_ISSUER={issuer}", admins(&rig));
    let follow = |heading, words| desk.run(&format!("{variables}\n{}", step(heading, words)));

    stdout_of(follow("A flood", "issuers"));
    stdout_of(desk.run(
        "mkdir signed; for it in 0 2 4; do cp order.json signed/$it
         hushvault order sign --yes --fleet fleet.json --key custodians/$it.key signed/$it; done",
    ));
    stdout_of(follow("Getting an order signed", "submit"));
    assert_says(&statement(&rig, 0), &issuer);

    stdout_of(follow("A flood", "top-up"));
    let unsigned = follow("Getting an order signed", "submit");
    assert_fails(&unsigned, "different orders");
}

#[tokio::test]
async fn the_drill_gives_the_probers_script_its_login() {
    let rig = Rig::on_files().await;
    enroll_accounts(&rig);
    let desk = Desk::at(rig.folder().path());
    let script = r#"[ -e "$CREDENTIALS_DIRECTORY/login" ] && hushvault token --dir . "$ACCOUNT""#;
    fs::write(desk.0.join("credentials"), script).unwrap();
    let [split, drill] = ["split", "restore"].map(|words| step("The pepper secret", words));
    let lines = format!("{split}mv shares/* . && touch login && chmod +x credentials\n{drill}");
    let said = stdout_of(desk.run(&format!("PROBER=one\n{lines}")));
    assert_says(&said, "it recovered the key");
}

#[test]
fn no_shipped_admin_port_can_be_reached_from_another_machine() {
    let example = |file| repository("deploy/five-sites").join(file);
    let of_box = hushvault_box::Config::load(&example("config.toml")).unwrap();
    let of_gateway = hushvault_gateway::Config::load(&example("gateway.toml")).unwrap();
    assert!(of_box.listen.admin.ip().is_loopback());
    assert!(of_gateway.listen.admin.ip().is_loopback());
    let prober = fs::read_to_string(repository("deploy/hushvault-prober.service")).unwrap();
    assert_says(&prober, "--listen 127.0.0.1:");
}

#[test]
fn each_tunnel_leads_to_the_machine_that_prometheus_takes_it_for() {
    let dir = TempDir::new().unwrap();
    let desk = Desk::at(dir.path());
    let ssh = "#!/bin/sh\necho \"$*\" >> asked\nexec sleep 600";
    fs::write(dir.path().join("stubs/ssh"), ssh).unwrap();
    let example = repository("deploy/five-sites");
    // This returns only once no `ssh` holds the output open.
    let asked = stdout_of(desk.run(&format!(
        "cp '{}'/* . && touch asked
         ./tunnels &
         timeout 60 sh -c 'until [ $(wc -l < asked) = 57 ]; do sleep 0.1; done'
         kill $! && cat asked",
        example.display()
    )));
    let prometheus = fs::read_to_string(example.join("prometheus.yml")).unwrap();
    assert_eq!(
        asked.lines().count(),
        prometheus.matches("targets:").count()
    );
    for line in asked.lines() {
        let (_, tunnel) = line.split_once("-L ").unwrap();
        let (near, machine) = tunnel.split_once(":127.0.0.1:7002 -- ").unwrap();
        let target = prometheus.lines().find(|it| it.contains(near)).unwrap();
        assert_says(target, &format!("\"{machine}:7002\""));
    }
}

#[tokio::test]
async fn a_restart_through_a_tunnel_names_the_machine_behind_it() {
    let rig = Rig::on_files().await;
    let desk = Desk::at(rig.folder().path());
    let told = desk.machine("e").join("systemctl.log");
    let restart = step("A dead box", "systemctl restart");
    let lines = format!(
        "echo a b c d e > hosts\nADMINS={} SEAT=4\n{} --patience 1",
        admins(&rig),
        restart.trim()
    );
    eventually("machine e is told to restart its box", async || {
        desk.run(&lines);
        told.exists()
    })
    .await;
}
