//! What the operator hands to an approved release: its config, its files and its environment.

use std::os::unix::fs::symlink;

use super::*;

impl Workbench {
    /// From now on, what this bench's chip sends to its TPM goes to the other's.
    fn divert_to(&self, other: &Self) {
        self.tap.traffic().divert = Some(other.emulator.port().unwrap());
    }

    /// The inspectors' command, with this root certificate.
    pub(super) fn inspect(&self, maker: &str) -> Output {
        fs::write(self.file("maker.pem"), maker).unwrap();
        let words = "tpm endorsement --tpm-maker maker.pem --intermediates tpm-intermediates.pem";
        let connection = self.emulator.config(self.tap.port).connection;
        let mut command = hushvault([]);
        command
            .args(words.split(' '))
            .args(["--connection", &connection]);
        command.current_dir(self.file("")).output().unwrap()
    }

    fn root(&mut self) -> Vec<u8> {
        self.power_on(1);
        let read = "nvread 0x1485610 -s 32 -C 0x1485610 -P pcr:sha256:4";
        let root = tool(&self.emulator, read).stdout;
        assert_eq!(root.len(), 32);
        root
    }

    /// The operator makes a key, and puts it where the endorsement key is usually kept.
    fn plant_a_key(&mut self) {
        self.power_on(9);
        let context = self.file("planted.ctx");
        for line in [
            "evictcontrol -C o -c 0x81010001".into(),
            format!("createprimary -C o -G rsa -c {}", context.display()),
            format!("evictcontrol -C o -c {} 0x81010001", context.display()),
        ] {
            stdout_of(tool(&self.emulator, &line));
        }
    }
}

#[test]
fn a_tpm_that_is_swapped_in_after_the_quote_gets_no_root() {
    let (mut bench, mut operators) = (Workbench::new(), Workbench::new());
    let mut chip = bench.boot(1).unwrap();
    operators.power_on(1);
    bench.divert_to(&operators);
    let joined = chip.join(bench.membership.clone(), Some(approved(0, &[1])), false);
    assert!(!gives_its_root(&operators.emulator));
    assert!(joined.is_err());
}

#[test]
fn a_tpm_that_is_swapped_in_while_a_member_runs_gets_no_root_and_takes_no_advance() {
    let (mut bench, mut operators) = (Workbench::new(), Workbench::new());
    drop(bench.member(&[1]));
    for attack in ["advance", "era", "upgrade"] {
        bench.tap.traffic().divert = None;
        let mut chip = bench.boot(1).unwrap();
        // No operator can have so good a forgery: it has the true TPM's count, promises and slots.
        operators.power = None;
        let memory = "tpm/tpm2-00.permall";
        fs::copy(bench.file(memory), operators.file(memory)).unwrap();
        operators.power_on(2);
        bench.divert_to(&operators);
        let handle = chip.handle().clone();
        let anchor = handle.anchor();
        let is_believed = match attack {
            "advance" => anchor.advance().is_ok(),
            "era" => chip.raise(marks(1, 1)).is_ok(),
            _ => anchor.approve(approved(1, &[1, 2])).is_ok(),
        };
        assert!(!is_believed, "{attack}");
        assert!(!gives_its_root(&operators.emulator), "{attack}");
    }
}

/// The operator's TPM is there from the start, and the true one is brought in only for the quote and the challenge.
#[test]
fn a_chip_shows_no_certificate_but_that_of_the_tpm_which_will_get_its_root() {
    let (mut genuine, mut operators) = (Workbench::new(), Workbench::new());
    genuine.power_on(9);
    let (der, pem) = (genuine.file("ek.der"), genuine.file("ek.pem"));
    let read = format!("nvread 0x1c00002 -o {}", der.display());
    stdout_of(tool(&genuine.emulator, &read));
    let mut convert = Command::new("openssl");
    convert.args(["x509", "-inform", "der", "-in"]).arg(der);
    fs::write(&pem, succeed(&mut convert, "")).unwrap();

    operators.power_on(1);
    let mut config = operators.emulator.config(operators.tap.port);
    config.certificate = Some(pem);
    let refusal = HeldChip::on_tpm(&operators.file("chip"), &config, &keeper()).err();
    assert_says(&refusal.unwrap().to_string(), "another endorsement key");
}

#[test]
fn no_variable_makes_the_tpms_library_print_the_root() {
    let mut bench = Workbench::new();
    drop(bench.member(&[1]));
    let root = hex::encode(bench.root());
    let folder = Folder::at(bench.dir.path()).unwrap();
    let mut config = Config::load(&folder.config(0)).unwrap();
    config.chip = bench.file("chip");
    config.tpm = Some(bench.emulator.config(bench.tap.port));
    fs::write(folder.config(0), config.to_toml().unwrap()).unwrap();
    for (name, value) in [("TSS2_LOG", "all+trace"), ("OPENSSL_CONF", "/dev/null")] {
        bench.power_on(1);
        let mut program = hushvault_box(["--config"]);
        let output = program.arg(folder.config(0)).env(name, value).output();
        let output = output.unwrap();
        assert!(!String::from_utf8_lossy(&output.stderr).contains(&root[..32]));
        assert_fails(&output, name);
    }
}

#[test]
fn no_file_of_a_chip_may_be_a_link_or_a_pipe() {
    let mut bench = Workbench::new();
    let certificates = bench.file("tpm-intermediates.pem");
    let elsewhere = bench.file("elsewhere");
    let refuses = |bench: &mut Workbench, path: &PathBuf| {
        fs::rename(path, &elsewhere).unwrap();
        symlink(&elsewhere, path).unwrap();
        assert!(bench.boot(1).is_err(), "{path:?} is a link");
        fs::remove_file(path).unwrap();
        succeed(Command::new("mkfifo").arg(path), "");
        assert!(bench.boot(1).is_err(), "{path:?} is a pipe");
        fs::rename(&elsewhere, path).unwrap();
    };
    refuses(&mut bench, &certificates);
    drop(bench.member(&[1]));
    for path in [bench.file("chip"), bench.file("chip.marks")] {
        refuses(&mut bench, &path);
    }
    assert_eq!(bench.boot(1).unwrap().recall(), Recall::Exact);
}

#[tokio::test]
async fn a_key_that_is_planted_at_the_usual_handle_is_never_used() {
    let mut bench = Workbench::new();
    bench.plant_a_key();
    let (chip, evidence) = bench.evidence(1);
    let approvals = approved(0, &[1]).approvals;
    let pending = evidence.check(&[bench.maker.clone()], &approvals).unwrap();
    let challenge = pending.challenge.clone();
    let answer = chip.handle().answer(challenge, Claim::Blank).await;
    assert!(pending.conclude(answer.unwrap(), Claim::Blank).is_ok());
}

#[test]
fn inspectors_get_the_key_that_the_maker_certified_or_none() {
    let (mut host, mut other) = (Workbench::new(), Workbench::new());
    let at_the_handle = |bench: &Workbench| {
        let pem = bench.file("ek.pem");
        let read = format!("readpublic -c 0x81010001 -f pem -o {}", pem.display());
        stdout_of(tool(&bench.emulator, &read));
        fs::read_to_string(pem).unwrap().trim().to_owned()
    };
    host.power_on(9);
    let genuine = at_the_handle(&host);
    host.plant_a_key();
    assert_ne!(at_the_handle(&host), genuine);
    host.power_on(9);
    assert_eq!(stdout_of(host.inspect(&host.maker)).trim(), genuine);
    assert_eq!(host.tap.traffic().writes, 0);
    host.power_on(9);
    assert_fails(&host.inspect(&other.maker), "none of those makers");

    // Something that is no TPM repeats a genuine one's key, and the TPM behind it cannot go on.
    host.power_on(9);
    other.power_on(9);
    let messages = host.tap.traffic().messages;
    host.tap.traffic().divert_after = messages + 4;
    host.divert_to(&other);
    assert_fails(&host.inspect(&host.maker), "the TPM failed");
    host.tap.traffic().divert = None;

    // The TPM keeps its certificate, and has a new seed.
    host.power_on(9);
    stdout_of(tool(&host.emulator, "changeeps"));
    assert_fails(&host.inspect(&host.maker), "another endorsement key");
}
