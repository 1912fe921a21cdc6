//! A tool does what it reports, whatever form a file has, or fails and names the cause.

use hushvault_box::Config;
use hushvault_ops::ceremony::OrderFile;

use super::*;
use crate::custodians::{command, order};

const ID: &str = "abcdef0123456789abcdef0123456789abcdef0123456789abcdef0123456789";

/// The shipped config, which lists that id, as several editors and libraries would write it.
fn spellings() -> Vec<String> {
    let shipped = fs::read_to_string(repository("deploy/five-sites/config.toml")).unwrap();
    let plain = shipped.replace("gateways = []", &format!("gateways = [\"{ID}\"]"));
    vec![
        plain.replace('"', "'"),
        plain.replace("\npeers = [", "\n  \"peers\"\t= ["),
        plain.replace("\ngateways = [", "\n 'gateways'=[ # [old]\n"),
        plain.replace(ID, &format!("\\u0061{}", &ID[1..])),
        plain.replace(ID, &format!("{}\", \"{ID}", ID.to_uppercase())),
        format!("\u{feff}{}", plain.replace('\n', "\r\n")),
    ]
}

#[test]
fn lists_are_changed_however_a_config_spells_them() {
    let dir = TempDir::new().unwrap();
    let desk = Desk::at(dir.path());
    let folders = [dir.path().into(), desk.machine("a/etc/hushvault")];
    let files = folders.map(|it: PathBuf| it.join("config.toml"));
    desk.machine("b");
    for config in spellings() {
        files.iter().for_each(|it| fs::write(it, &config).unwrap());
        fs::set_permissions(&files[1], fs::Permissions::from_mode(0o640)).unwrap();
        stdout_of(desk.run(&format!(
            "echo a - b > hosts && : > gateways && hushvault config list-boxes && hushvault config revoke-gateway {ID} a"
        )));
        for file in &files {
            let config = Config::load(file).unwrap();
            assert_eq!(config.gateways, []);
            assert_eq!(config.peers, ["a:7001", "-", "b:7001"]);
            assert_says(&fs::read_to_string(file).unwrap(), "# Open 7000");
        }
        assert_eq!(
            files[1].metadata().unwrap().permissions().mode() & 0o777,
            0o640
        );
    }
}

#[test]
fn an_edit_that_would_have_no_effect_fails() {
    let dir = TempDir::new().unwrap();
    let desk = Desk::at(dir.path());
    let file = desk.machine("a/etc/hushvault").join("config.toml");
    let revoke = |rest: &str| desk.run(&format!("hushvault config revoke-gateway {rest}"));
    fs::write(&file, &spellings()[0]).unwrap();
    assert_eq!(revoke(ID).status.code(), Some(2));
    assert_fails(
        &revoke(&format!("{} a", "0".repeat(64))),
        "nothing was revoked",
    );
    assert_eq!(revoke("abc a").status.code(), Some(2));
    desk.machine("bare");
    assert_fails(&revoke(&format!("{ID} bare")), "it has no config");

    // The box would keep its last list.
    let broken = format!("worker = 2\n{}", spellings()[0]);
    fs::write(&file, &broken).unwrap();
    assert_fails(&revoke(&format!("{ID} a")), "unknown field `worker`");
    assert_eq!(fs::read_to_string(&file).unwrap(), broken);

    for (hosts, cause) in [
        ("a,b", "not the name of a machine"),
        ("\"a\"", "not the name of a machine"),
        ("a b a", "two seats"),
        ("bare:7001", "host:port"),
    ] {
        let lines =
            format!("echo '{hosts}' > hosts && : > gateways && hushvault config list-boxes");
        assert_fails(&desk.run(&lines), cause);
    }
}

/// See `journal/bugs/host-takes-a-wrong-config.md`.
#[test]
fn a_host_on_the_boot_image_is_sent_no_config_that_its_box_would_refuse() {
    let dir = TempDir::new().unwrap();
    let desk = Desk::at(dir.path());
    // With no operator's key, a config that passes gets no further either.
    let configure = "hushvault fleet host configure config.toml 127.0.0.1";
    let sound = desk.run(&format!("echo '[tpm]' >> config.toml && {configure}"));
    assert_fails(&sound, "operator's key");
    let misspelt = desk.run(&format!(
        "sed -i s/^founders/founder/ config.toml && {configure}"
    ));
    assert_fails(&misspelt, "unknown field `founder`");
}

#[test]
fn a_config_that_is_cut_short_on_its_way_replaces_nothing() {
    let dir = TempDir::new().unwrap();
    let desk = Desk::at(dir.path());
    let file = desk.machine("a/etc/hushvault").join("config.toml");
    fs::write(&file, &spellings()[0]).unwrap();
    let lines = format!(
        "mv stubs/ssh stubs/whole && printf '#!/bin/sh\\nhead -c 100 | whole \"$@\"' > stubs/ssh && chmod +x stubs/ssh
         hushvault config revoke-gateway {ID} a"
    );
    assert_fails(&desk.run(&lines), "cannot write");
    assert_eq!(fs::read_to_string(&file).unwrap(), spellings()[0]);
    assert_eq!(
        stdout_of(desk.run("ls machines/a/etc/hushvault")),
        "config.toml"
    );
}

#[test]
fn a_gateway_is_given_no_files_on_which_it_could_not_start() {
    let dir = TempDir::new().unwrap();
    let desk = Desk::at(dir.path());
    let (etc, upgrade) = install_a_gateway(&desk);
    let installed = || ["passes.json", "gateway.toml"].map(|it| fs::read(etc.join(it)).unwrap());
    let before = installed();
    for (file, edit, cause) in [
        ("passes.json", "s/]/,]/", "a JSON list"),
        ("gateway.toml", "s/^fleet_file/fleetfile/", "unknown field"),
    ] {
        let output = desk.run(&format!(
            "sed -i.good '{edit}' {file}\n{upgrade}\nmv {file}.good {file}"
        ));
        assert_says(&String::from_utf8_lossy(&output.stderr), cause);
        assert_eq!(installed(), before);
    }
    let output = desk.run(&format!("touch machines/g/crashes\n{upgrade}"));
    assert_says(&String::from_utf8_lossy(&output.stderr), "does not stay up");
}

/// See `journal/bugs/first-certificate-sticks.md`.
#[test]
fn a_first_install_with_the_wrong_tls_key_is_mended_by_running_it_again() {
    let dir = TempDir::new().unwrap();
    let desk = Desk::at(dir.path());
    let key = desk.machine("g").join("etc/hushvault-gateway/key.pem");
    let install = step("Gateways", "while read");
    let output = desk.run(&format!(
        "echo g > gateways && echo wrong | tee *.pem machines/g/crashes\n{}{install}",
        step("Gateways", "rand")
    ));
    assert_says(&String::from_utf8_lossy(&output.stderr), "does not stay up");
    let mend = "rm machines/g/crashes && printf right > key.pem";
    stdout_of(desk.run(&format!("{mend}\n{install}")));
    assert_eq!(fs::read_to_string(&key).unwrap(), "right");

    // A pair that has served outlasts an upgrade that fails.
    desk.run(&format!(
        "echo wrong | tee key.pem machines/g/crashes\n{install}\n{install}"
    ));
    assert_eq!(fs::read_to_string(&key).unwrap(), "right");
}

#[tokio::test]
async fn no_output_replaces_a_key_a_share_or_another_fleets_file() {
    let rig = Rig::on_files().await;
    let path = |file: &str| rig.folder().path().join(file);
    stdout_of(order(&rig, "fleet-file --like fleet.json", &FOUNDERS));
    say(
        &rig,
        "pepper split pepper.key --threshold 2 --shares 3 --out shares",
    );
    let mut other = rig.folder().fleet_file().unwrap();
    other.fleet.0[0] ^= 1;
    hushvault_lab::files::publish(&path("other.json"), &other).unwrap();
    let admin = &rig.boxes()[0].admin.0;
    let custodian = say(&rig, "make custodian new.key");
    let (chip, issuer) = (
        say(&rig, "make chip --factory factory.key new.chip"),
        say(&rig, "make issuer new-issuer.key"),
    );
    let fetch = format!("fleet-file --fleet fleet.json --admin {admin}");
    for line in [
        "order propose --dir . --out FILE rotate".into(),
        format!("statement fetch --admin {admin} --nonce today FILE"),
        format!("{fetch} --out FILE"),
        format!("{fetch} --out signed.json --plain FILE"),
        format!(
            "make charter --site {chip} --custodians {custodian} --threshold 1 --issuers {issuer} \
             --no-pepper --stand-in-chips --despite-warnings FILE"
        ),
    ] {
        for file in [
            "pepper.key",
            "custodians/0.key",
            "factory.key",
            "shares/1.share",
            "other.json",
        ] {
            let before = fs::read(path(file)).unwrap();
            assert_fails(&command(&rig, &line.replace("FILE", file)), "It was kept");
            assert_eq!(fs::read(path(file)).unwrap(), before, "{line}");
        }
        // The second run replaces what the first has written.
        (0..2).for_each(|_| drop(say(&rig, &line.replace("FILE", "fresh"))));
        fs::remove_file(path("fresh")).unwrap();
    }
}

/// See `journal/bugs/outputs-replace-signed-papers.md`.
#[tokio::test]
async fn no_output_loses_a_signed_paper() {
    let rig = Rig::on_files().await;
    let path = |file: &str| rig.folder().path().join(file);
    stdout_of(order(&rig, "fleet-file --like fleet.json", &FOUNDERS));
    let admin = &rig.boxes()[0].admin.0;
    let fetch_file = format!("fleet-file --fleet fleet.json --admin {admin} --out");
    let fetch_statement = format!("statement fetch --admin {admin} --nonce today");
    let propose = |file: &str| format!("order propose --dir . --out {file} rotate");
    say(&rig, &format!("{fetch_file} signed.json"));
    say(&rig, &format!("{fetch_statement} statement"));
    let fleet = rig.folder().fleet_file().unwrap().fleet.to_string();
    let signed = fs::read_to_string(path("signed.json")).unwrap();
    fs::write(path("other.json"), signed.replace(&fleet, ID)).unwrap();
    for (line, file) in [
        (propose("charter.json"), "charter.json"),
        (format!("{fetch_file} other.json"), "other.json"),
        (format!("{fetch_file} statement"), "statement"),
        (format!("{fetch_statement} signed.json"), "signed.json"),
    ] {
        let before = fs::read(path(file)).unwrap();
        assert_fails(&command(&rig, &line), "It was kept");
        assert_eq!(fs::read(path(file)).unwrap(), before, "{line}");
    }

    // The runbook writes every order to one name, and a custodian may have signed that very file.
    say(&rig, &propose("order.json"));
    let sign = "order sign --yes --fleet fleet.json --key custodians/0.key order.json";
    say(&rig, sign);
    let read = |file: &str| hushvault_lab::files::read::<OrderFile>(&path(file)).unwrap();
    let earlier = read("order.json");
    say(&rig, &propose("order.json"));
    let kept = read(&format!("order.json.{}", earlier.id()));
    assert_eq!(kept.signatures().len(), 1);
    assert!(kept.id() == earlier.id() && read("order.json").id() != earlier.id());
}

/// See `journal/bugs/fleet-file-is-not-checked.md`.
#[tokio::test]
async fn no_fleet_file_is_made_that_holds_a_private_key_or_that_phones_cannot_follow() {
    let rig = Rig::on_files().await;
    let path = |file: &str| rig.folder().path().join(file);
    let roots = fs::read_to_string(path("gateway-roots.pem")).unwrap();
    let pair = format!("{roots}-----BEGIN PRIVATE KEY-----\nAAAA\n-----END PRIVATE KEY-----\n");
    fs::write(path("pair.pem"), &pair).unwrap();
    let (admin, sites) = (&rig.boxes()[0].admin.0, " --site https://a".repeat(5));
    let found = format!("found --charter charter.json --admin {admin}{sites} --out new.json");
    for (more, cause) in [
        ("--gateway-roots pair.pem", "private key"),
        ("--gateway-roots pepper.key", "not PEM certificates"),
        ("--datagram-port 0", "host:port"),
    ] {
        assert_fails(&command(&rig, &format!("{found} {more}")), cause);
        assert!(!path("new.json").exists());
    }
    say(&rig, &format!("{found} --gateway-roots gateway-roots.pem"));

    let mut edited = [(); 2].map(|()| rig.folder().fleet_file().unwrap());
    edited[0].gateway_roots = Some(pair);
    edited[1].sites[0][0].datagrams = Some("eu1.vault.example".into());
    for (file, cause) in edited.iter().zip(["private key", "host:port"]) {
        hushvault_lab::files::publish(&path("like.json"), file).unwrap();
        let propose = "order propose --dir . --out order fleet-file --like like.json";
        assert_fails(&command(&rig, propose), cause);
    }
}

/// See `journal/bugs/misspelt-predecessor-is-left-out.md`.
#[tokio::test]
async fn no_command_takes_a_misspelt_predecessor_for_none() {
    let rig = Rig::on_files().await;
    let path = |file: &str| rig.folder().path().join(file);
    let file = fs::read_to_string(path("fleet.json")).unwrap();
    let edited = file.replacen('{', &format!("{{\"predecesor\": {file},"), 1);
    fs::write(path("app.json"), edited).unwrap();
    stdout_of(order(&rig, "fleet-file --like fleet.json", &FOUNDERS));
    let admin = &rig.boxes()[0].admin.0;
    for line in [
        "batch --fleet app.json",
        "probe --fleet app.json --name one --credentials false --enroll",
        "pepper restore --fleet app.json --name one --credentials false 1.share",
        &format!("events --fleet app.json --admins {admin} --key reader.key"),
        &format!("fleet status --fleet app.json --admins {admin}"),
        &format!("fleet-file --fleet app.json --admin {admin} --out signed.json"),
    ] {
        assert_fails(&command(&rig, line), "predecesor");
    }
}

#[tokio::test]
async fn a_misspelt_field_is_refused_in_a_fleet_file_and_in_a_request() {
    let rig = Rig::on_files().await;
    let path = |file: &str| rig.folder().path().join(file);
    let edited = fs::read_to_string(path("fleet.json")).unwrap();
    fs::write(
        path("like.json"),
        edited.replacen("\"datagrams\"", "\"datagram\"", 1),
    )
    .unwrap();
    for line in [
        "order propose --dir . --out order fleet-file --like like.json",
        "make successor --fleet like.json --predecessor fleet.json app.json",
        "status --fleet like.json --account ana",
    ] {
        assert_fails(&command(&rig, line), "sites.0.0.datagram");
    }
    let answer = rig.people().ask_one(with(recover(0), "deadline", 5));
    assert_says(
        answer["reason"].as_str().unwrap(),
        "unknown field `deadline`",
    );
}

#[tokio::test]
async fn no_order_is_drafted_on_the_word_of_an_emptied_box_alone() {
    let rig = Rig::on_files().await;
    stdout_of(order(&rig, "top-up --guesses 1000000", &FOUNDERS));
    rig.boxes().iter().for_each(|one| one.kill());
    let one = &rig.boxes()[0];
    one.wipe().unwrap();
    one.restart().unwrap();
    eventually("it answers", async || one.status().await.is_ok()).await;
    let propose = "order propose --dir . --out stale top-up --guesses 2000000";
    assert_fails(&command(&rig, propose), "which orders are in force");
}

fn assert_holds_of_the_rehearsal(script: &str) {
    let dir = TempDir::new().unwrap();
    fs::write(dir.path().join("script.py"), script).unwrap();
    let rehearsal = repository("bench/rehearsal");
    let command = format!("PYTHONPATH='{}' python3 -B script.py", rehearsal.display());
    let output = Desk::at(dir.path()).run(&command);
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn the_rehearsal_breaks_a_link_only_between_its_sites_and_in_its_direction() {
    let script = r#"
import faults
members = list(faults.members_of([{"boxes": [it], "gateways": []} for it in "abc"]))
for kind, stopped in ("cut", ["ab", "ba"]), ("mute", ["ab"]), ("deafen", ["ba"]):
    phase = {"seconds": 1, "fault": [{"kind": kind, "target": "link:0-1", "seconds": 1}]}
    script = faults.script({"seed": 1, "phase": [phase]}, members)
    got = [me.host + to for me in members for cut in faults.plan(me, members, script)[1] for to in cut.hosts]
    assert got == stopped, (kind, got)
"#;
    assert_holds_of_the_rehearsal(script);
}

#[test]
fn a_recovery_is_broken_down_rightly_though_no_two_clocks_agree() {
    let script = r#"
import breakdown, traces
rtt_ms = [[0, 80, 200], [80, 0, 150], [200, 150, 0]]
found = traces.Traces(rtt_ms, [["box", "leader"], ["near"], ["far"]])
for host, lines in {
    "load": "phone 7 7 0 0 5000 0 0 more,phone 7 8 0 6000 116000 0 0 right,phone 9 9 0 0 3000000 0 0 right",
    "gateway": "gateway 7 0 3000 1,gateway 8 0 107000 1",
    "box": "box 7 500000 500500 502000,box 8 600000 601000 706000,taken 8 3 603000,ruled 3 55 609000 702000,told 8 705000",
    "leader": "cut 55 2 41 1000 900000,decided 2 40 3 905000,decided 2 42 2 990000",
    "near": "synced 2 40 9000,synced 2 43 4000",
}.items():
    found.add(host, [line + "\n" for line in lines.split(",")] + ["gateway 9 0 30"])
followed, lost = found.recoveries()
assert {name: ms for name, ms in followed.parts_ms.items() if ms} == {
    "open: way": 2, "open: gateway": 1, "open: queue": 0.5, "open: work": 1.5, "phone": 1, "way": 3, "gateway": 1, "queue": 1,
    "work": 2, "beat": 7, "majority": 80, "sync": 4, "relays": 6, "apply": 2, "horizon": 3, "answer": 1,
}, followed
assert followed.parts_ms.keys() == traces.PARTS.keys() and followed.machines == ("load", "gateway", "box", "leader")
assert (lost.wait_ms, lost.parts_ms) == (3000, {})
assert [traces.limit_ms(rtt_ms, 0, dead) for dead in (set(), {1}, {0})] == [80, 200, 310]
assert breakdown.spread(range(1, 46)) == [23, 41, 45]
"#;
    assert_holds_of_the_rehearsal(script);
}

#[test]
fn the_rehearsal_refuses_a_fault_that_it_would_not_apply() {
    let dir = TempDir::new().unwrap();
    let desk = Desk::at(dir.path());
    let site = |it| format!("[[site]]\nboxes = ['127.0.{it}.1']\ngateways = []\nload = []\n");
    let machines = format!("judge = '127.0.0.1'\n{}{}", site(1), site(2));
    fs::write(dir.path().join("machines.toml"), machines).unwrap();
    for (fields, cause) in [
        ("target = 'link:0-1'", "cannot apply a fault to `link:0-1`"),
        ("target = 'site:7'", "no machine is `site:7`"),
        ("target = 'site:1'\ndelay = 5", "unknown field `delay`"),
    ] {
        let workload = format!(
            "seed = 1\naccounts = 1\n[[phase]]\nname = 'a'\nseconds = 1\n\
             [[phase.fault]]\nkind = 'slow'\nseconds = 1\n{fields}"
        );
        fs::write(dir.path().join("workload.toml"), workload).unwrap();
        let output = desk.run(&format!(
            "python3 -B '{}' workload.toml --name a --machines machines.toml --me 127.0.0.1 --binary false \
             --work work --disk disk --reports reports --patience 1",
            repository("bench/rehearsal/rehearse.py").display()
        ));
        assert_fails(&output, cause);
    }
}
