//! A stand-in's key outlasts what is done to its host. This runs the real `systemd-creds` and `needrestart`'s config,
//! on software TPMs, with each machine's id in a mount namespace. `.ci/operations` runs it.

use super::*;

const TPM: &str = "export TPM2TOOLS_TCTI=swtpm:path=$PWD/tpm.socket";

/// The kernel's resource manager would do the flushing.
const SYSTEMD_CREDS: &str = r#"tpm2_flushcontext -t 2>/dev/null; tpm2_flushcontext -l 2>/dev/null
SYSTEMD_CREDENTIAL_SECRET=$PWD/credential.secret exec unshare --map-root-user --mount sh -c \
    'mount --bind machine-id /etc/machine-id && exec /usr/bin/systemd-creds --tpm2-device=$TPM2TOOLS_TCTI "$@"' - "$@""#;

/// What systemd gives the box, by its unit and any drop-in.
const LOAD_KEY: &str = r#"line=$(cat etc/systemd/system/hushvault.service etc/systemd/system/hushvault.service.d/* | grep ^LoadCredential | tail -n 1)
case $line in
LoadCredential=chip-key:*) base64 ".${line#*:}" ;;
LoadCredentialEncrypted=chip-key:*) systemd-creds decrypt --name=chip-key ".${line#*:}" - | base64 ;;
esac"#;

/// The machine `a`, with the operator's folder.
struct Host {
    tpm: Option<Started>,
    has_tpm: bool,
    dir: TempDir,
}

impl Host {
    fn new(has_tpm: bool) -> Self {
        let dir = TempDir::new().unwrap();
        let desk = Desk::at(dir.path());
        desk.machine("a/tpm");
        let stub = format!("#!/bin/sh\n{TPM}\n{SYSTEMD_CREDS}");
        fs::write(dir.path().join("stubs/systemd-creds"), stub).unwrap();
        let unit = "hushvault.service";
        fs::copy(repository("deploy").join(unit), dir.path().join(unit)).unwrap();
        stdout_of(desk.run("hushvault make factory factory.key"));
        let tpm = None;
        let mut host = Self { tpm, has_tpm, dir };
        host.boot(1, 1);
        host
    }

    fn desk(&self, lines: &str) -> Output {
        Desk(self.dir.path()).run(lines)
    }

    fn run(&self, lines: &str) -> Output {
        self.desk(&format!("cd machines/a && {TPM}\n{lines}"))
    }

    fn switch_off(&mut self) {
        self.run("tpm2_shutdown -c; rm -rf run");
        self.tpm = None;
    }

    fn boot(&mut self, secure_boot_lists: u8, machine_id: u8) {
        self.switch_off();
        stdout_of(self.run(&format!("echo {machine_id:032x} > machine-id")));
        if self.has_tpm {
            let line = "socket --tpm2 --tpmstate dir=tpm --server type=unixio,path=tpm.socket \
                        --ctrl type=unixio,path=tpm.socket.ctrl --flags not-need-init,startup-clear";
            let (mut swtpm, home) = (Command::new("swtpm"), self.dir.path().join("machines/a"));
            let swtpm = swtpm.args(line.split_whitespace()).current_dir(home);
            self.tpm = Some(Started::quietly(swtpm));
            stdout_of(self.run(&format!(
                "timeout 30 sh -c 'until tpm2_pcrextend 7:sha256={secure_boot_lists:064x}; do :; done'"
            )));
        }
    }

    /// Empty if the box could not start.
    fn key(&self) -> String {
        stdout_of(self.run(LOAD_KEY))
    }

    fn provision(&self) -> String {
        stdout_of(self.desk("./provision a"));
        let key = self.key();
        assert_eq!(key.len(), 44);
        key
    }

    /// As release 0.3.0 left it, while its box runs.
    fn provision_as_before(&self) -> String {
        let (key, with) = (self.provision(), if self.has_tpm { "+tpm2" } else { "" });
        stdout_of(self.run(&format!(
            "rm -rf ../../a.chip-key etc/hushvault/chip-key* etc/systemd/system/*.d etc/needrestart
             mkdir -p run/credentials/hushvault.service && echo {key} | base64 -d | tee run/credentials/hushvault.service/chip-key |
             systemd-creds encrypt --name=chip-key --with-key=host{with} - etc/hushvault/chip-key.cred"
        )));
        key
    }
}

#[test]
#[ignore = "needs systemd-creds and swtpm"]
fn new_lists_a_new_machine_id_and_a_reinstalled_systemd_cost_no_key() {
    for has_tpm in [true, false] {
        let mut host = Host::new(has_tpm);
        let key = host.provision();
        for (lists, id) in [(2, 1), (2, 2), (1, 1)] {
            host.boot(lists, id);
            assert_eq!(host.key(), key);
            host.run("rm -f credential.secret");
        }
    }
}

#[test]
#[ignore = "needs systemd-creds and swtpm"]
fn a_waiting_chip_outlasts_new_lists() {
    let mut host = Host::new(true);
    stdout_of(host.desk("./provision a --later"));
    host.boot(2, 2);
    host.provision();
}

#[test]
#[ignore = "needs systemd-creds and swtpm"]
fn an_earlier_install_is_carried_over_while_it_runs_or_stands_and_is_not_restarted() {
    for (has_tpm, before) in [true, false]
        .into_iter()
        .flat_map(|has_tpm| ["rm -r run", "rm credential.secret"].map(|before| (has_tpm, before)))
    {
        let mut host = Host::new(has_tpm);
        let key = host.provision_as_before();
        stdout_of(host.run(&format!("rm systemctl.log && {before}")));
        stdout_of(host.desk("./keep-chips a && ./keep-chips a"));
        assert_eq!(stdout_of(host.run("uniq systemctl.log")), "daemon-reload");
        stdout_of(host.run("test -s etc/needrestart/conf.d/hushvault.conf"));
        host.boot(2, 2);
        assert_eq!(host.key(), key);
    }
}

#[test]
#[ignore = "needs systemd-creds and swtpm"]
fn an_earlier_key_that_does_not_open_today_is_left_as_it_is() {
    let mut host = Host::new(true);
    let key = host.provision_as_before();
    host.boot(2, 1);
    assert_eq!(host.key(), "");
    assert_fails(&host.desk("./keep-chips a"), "Nothing was changed");
    host.boot(1, 1);
    assert_eq!(host.key(), key);
}

#[test]
#[ignore = "needs systemd-creds and swtpm"]
fn beside_another_tpm_the_volumes_give_no_key_until_the_operator_brings_that_chips_spare() {
    let mut host = Host::new(true);
    let key = host.provision();
    host.switch_off();
    stdout_of(host.run("rm tpm/*"));
    host.boot(1, 1);
    assert_eq!(host.key(), "");
    assert_eq!(
        stdout_of(host.run("ls etc/hushvault | grep key")),
        "chip-key.cred"
    );

    let of_another_chip = "mv a.chip-key right && { printf x; cat right; } > a.chip-key";
    stdout_of(host.desk(of_another_chip));
    assert_fails(&host.desk("./keep-chips a"), "no sound spare");
    stdout_of(host.desk("mv right a.chip-key && ./keep-chips a"));
    host.boot(1, 1);
    assert_eq!(host.key(), key);
}

#[test]
#[ignore = "needs systemd-creds and swtpm"]
fn the_spare_starts_a_box_whose_tpm_is_in_lockout() {
    let host = Host::new(true);
    let key = host.provision();
    host.run(
        "tpm2_dictionarylockout -s -n 1 && tpm2_nvdefine 0x1000001 -s 1 -a 'authread|authwrite' -p right
         tpm2_nvread 0x1000001 -s 1 -P wrong; tpm2_nvread 0x1000001 -s 1 -P wrong",
    );
    stdout_of(host.run("tpm2_getcap properties-variable | grep 'inLockout: *1'"));
    stdout_of(host.desk("./keep-chips a"));
    assert_eq!(host.key(), key);

    stdout_of(host.run("tpm2_dictionarylockout -c"));
    stdout_of(host.desk("./keep-chips a"));
    assert_eq!(host.key(), key);
    stdout_of(host.run("test ! -e etc/hushvault/chip-key"));
}

/// See `journal/bugs/keep-chips-keeps-a-wrong-key.md`.
#[test]
#[ignore = "needs systemd-creds and swtpm"]
fn a_system_from_an_old_image_gets_the_present_chips_key_and_the_spare_stays() {
    for has_tpm in [true, false] {
        let host = Host::new(has_tpm);
        let earlier = host.provision();
        stdout_of(host.run(&format!("cp -r etc image && rm {CHIP} ../../a.id")));
        let (key, spare) = (host.provision(), stdout_of(host.desk("cat a.chip-key")));
        stdout_of(host.run("rm -r etc && mv image etc"));
        assert!(host.key() == earlier && earlier != key);

        stdout_of(host.desk("./keep-chips a"));
        assert_eq!(host.key(), key);
        assert_eq!(stdout_of(host.desk("cat a.chip-key")), spare);
    }
}

#[test]
#[ignore = "needs systemd-creds and swtpm"]
fn the_key_of_a_box_that_stays_up_outweighs_the_hash_and_that_of_one_that_fails_does_not() {
    let host = Host::new(false);
    let hashed = host.provision();
    let running = stdout_of(host.run(
        "mkdir -p run/credentials/hushvault.service && touch crashes
         head -c 32 /dev/urandom | tee run/credentials/hushvault.service/chip-key | base64",
    ));
    stdout_of(host.desk("./keep-chips a"));
    assert_eq!(host.key(), hashed);
    stdout_of(host.desk("rm machines/a/crashes && ./keep-chips a"));
    assert_eq!(host.key(), running);
}

#[test]
#[ignore = "needs systemd-creds and swtpm"]
fn a_spare_with_a_typo_is_refused_and_keeps_no_sound_one_out() {
    let host = Host::new(false);
    let key = host.provision();
    stdout_of(host.run("rm etc/hushvault/chip-key"));
    stdout_of(host.desk("cp a.chip-key right && sed -i 's/:A/:B/;t;s/:./:A/' a.chip-key"));
    assert_fails(&host.desk("./keep-chips a"), "no sound spare");
    stdout_of(host.desk("mv right a.chip-key && ./keep-chips a"));
    assert_eq!(host.key(), key);
}

/// See `journal/bugs/reinstall-costs-a-chip.md`.
#[test]
#[ignore = "needs systemd-creds and swtpm"]
fn a_reinstalled_system_gets_its_box_back_on_the_same_chip() {
    for has_tpm in [true, false] {
        let mut host = Host::new(has_tpm);
        let key = host.provision();
        stdout_of(host.run(&format!("printf sealed > {CHIP} && rm -r etc usr *.log")));
        host.boot(2, 2);
        assert_fails(&host.desk("./provision a"), "--same-chip");

        stdout_of(host.desk("./provision a --same-chip"));
        assert_eq!(host.key(), key);
        assert_eq!(stdout_of(host.run(&format!("cat {CHIP}"))), "sealed");
        stdout_of(host.run(
            "ls usr/local/bin/hushvault-box etc/hushvault/config.toml && grep 'enable --now' systemctl.log",
        ));
        stdout_of(host.run(&format!("rm {CHIP}")));
        assert_fails(&host.desk("./provision a --same-chip"), "no chip");
    }
}

/// See `journal/bugs/upkeep-loses-the-chips-key.md`.
#[test]
#[ignore = "needs systemd-creds and swtpm"]
#[should_panic(expected = "known issue")]
fn a_waiting_chip_outlasts_a_new_machine_id_with_no_tpm() {
    let mut host = Host::new(false);
    stdout_of(host.desk("./provision a --later"));
    host.boot(1, 2);
    let output = host.desk("./provision a");
    if !output.status.success() {
        assert_fails(&output, "does not open");
        panic!("known issue: the waiting chip no longer opens");
    }
}

/// `needrestart` evaluates these files, and takes the first pattern that matches a unit's name.
#[test]
fn needrestart_is_told_to_leave_the_box_alone_by_the_script_and_by_the_package() {
    let dir = TempDir::new().unwrap();
    let desk = Desk::at(dir.path());
    let installed = desk
        .machine("a")
        .join("etc/needrestart/conf.d/hushvault.conf");
    stdout_of(desk.run("hushvault make factory factory.key && ./provision a"));
    let rule = fs::read_to_string(&installed).unwrap();
    let postinst = fs::read_to_string(repository("deploy/debian/postinst")).unwrap();
    assert_says(&postinst, rule.trim());
    let perl = r#"do shift or 1; for $unit (@ARGV) { for (keys %{$nrconf{override_rc}}) {
        print "$unit=$nrconf{override_rc}{$_}" if $unit =~ $_ } }"#;
    let mut command = Command::new("perl");
    command.args(["-e", perl]).arg(installed);
    command.args(["hushvault.service", "hushvault-gateway.service"]);
    assert_eq!(stdout_of(run(&mut command, "")), "hushvault.service=0");
}
