//! Software TPMs for a local fleet, and the stand-in for measured boot.
//!
//! | path | holds |
//! |---|---|
//! | `tpm-maker/` | the keys and certificates of the maker of this fleet's TPMs |
//! | `hushvault-box` | the release that the fleet was founded with. A rebuild must not change it |
//! | `boxes/N/tpm/` | what is inside the TPM. In earnest nobody can read, copy or restore this |
//! | `boxes/N/hushvault-box` | a link to the program that the machine boots |

use std::convert::Infallible;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use aws_lc_rs::digest::{Digest, SHA256, digest};
use futures_util::future::try_join_all;
use hushvault_chip::ChipError;
use hushvault_chip::tpm::{self, PCR, TpmConfig};
use hushvault_kernel::releases::{Approvals, Release, TpmTerms};
use hushvault_ops::admin::Admin;
use hushvault_ops::attest::{attest, measure};
use rayon::prelude::*;

use crate::files;
use crate::folder::Folder;
use crate::local::Lease;

const PROGRAM: &str = "hushvault-box";
const GLANCE: Duration = Duration::from_millis(5);
/// For an emulator to start, or its predecessor to die.
const PATIENCE: Duration = Duration::from_secs(10);
const ATTEST_PATIENCE: Duration = Duration::from_secs(60);
const INSTALL: &str = "in Debian, install swtpm and swtpm-tools";

/// A company that makes TPMs, and vouches for their endorsement keys.
pub struct Maker(PathBuf);

impl Maker {
    /// Its keys come into being with its first TPM.
    pub fn create(dir: &Path) -> Result<Self> {
        fs::create_dir_all(dir)?;
        let at = dir.display();
        let keys = format!(
            "signingkey = {at}/key.pem\nissuercert = {at}/issuer.pem\ncertserial = {at}/serial\n"
        );
        fs::write(
            dir.join("authority.conf"),
            format!("statedir = {at}\n{keys}"),
        )?;
        fs::write(dir.join("options"), "")?;
        let tool = format!(
            "create_certs_tool_config = {at}/authority.conf\ncreate_certs_tool_options = {at}/options"
        );
        fs::write(
            dir.join("setup.conf"),
            format!("create_certs_tool = swtpm_localca\n{tool}\n"),
        )?;
        Ok(Self(dir.into()))
    }

    pub fn make(&self, tpm: &Emulator) -> Result<()> {
        fs::create_dir_all(&tpm.0)?;
        let mut setup = Command::new("swtpm_setup");
        setup
            .args([
                "--tpm2",
                "--create-ek-cert",
                "--overwrite",
                "--pcr-banks",
                "sha256",
                "--tpmstate",
            ])
            .arg(&tpm.0);
        let made = setup
            .arg("--config")
            .arg(self.0.join("setup.conf"))
            .output();
        let made = made.with_context(|| format!("cannot run swtpm_setup; {INSTALL}"))?;
        ensure!(
            made.status.success(),
            "cannot make a TPM: {}",
            String::from_utf8_lossy(&made.stdout)
        );
        Ok(fs::copy(self.0.join("issuer.pem"), tpm.intermediates()).map(drop)?)
    }

    /// In PEM.
    pub fn root(&self) -> Result<String> {
        Ok(fs::read_to_string(
            self.0.join("swtpm-localca-rootca-cert.pem"),
        )?)
    }
}

/// One `swtpm`, by the folder that holds its state.
pub struct Emulator(pub PathBuf);

/// Dropping it cuts the TPM's power.
pub struct Powered(Child);

impl Emulator {
    pub fn of_box(folder: &Folder, number: usize) -> Self {
        Self(folder.home(number).join("tpm"))
    }

    /// Gives it two ports, for commands and for control.
    pub fn wire(&self) -> Result<Lease> {
        let lease = Lease::take(self.port().unwrap_or(0))?;
        files::publish(&self.0.join("port"), &lease.port)?;
        Ok(lease)
    }

    pub fn port(&self) -> Result<u16> {
        files::read(&self.0.join("port"))
    }

    /// For a box that reaches it at `port`.
    pub fn config(&self, port: u16) -> TpmConfig {
        let connection = format!("swtpm:host=127.0.0.1,port={port}");
        TpmConfig {
            connection,
            certificate: None,
            intermediates: Some(self.intermediates()),
            advance_ms: None,
            rollback_ms: None,
        }
    }

    pub fn is_on(&self) -> bool {
        File::open(self.0.join("power")).is_ok_and(|switch| switch.try_lock().is_err())
    }

    /// Waits until it is off. It stays off for as long as the file is open.
    pub fn switched_off(&self) -> Result<File> {
        let (switch, deadline) = (
            File::create(self.0.join("power"))?,
            Instant::now() + PATIENCE,
        );
        while switch.try_lock().is_err() {
            ensure!(
                Instant::now() < deadline,
                "another process holds the chip {}",
                self.0.display()
            );
            std::thread::sleep(GLANCE);
        }
        Ok(switch)
    }

    /// Does what a machine's firmware does: resets the TPM, and records what is about to run. The TPM loses
    /// power when the calling thread ends. `hushvault` is the path of that command.
    pub fn power_on(&self, hushvault: &Path, image: &[u8]) -> Result<Powered> {
        let (switch, port, deadline) = (
            self.switched_off()?,
            self.port()?,
            Instant::now() + PATIENCE,
        );
        let mut swtpm = Command::new(hushvault);
        swtpm.args([
            "tethered",
            &std::process::id().to_string(),
            "--",
            "swtpm",
            "socket",
            "--tpm2",
        ]);
        swtpm.args([
            "--flags",
            "not-need-init,startup-clear",
            "--tpmstate",
            &format!("dir={}", self.0.display()),
        ]);
        swtpm.args([
            "--server",
            &format!("port={port}"),
            "--ctrl",
            &format!("type=tcp,port={}", port + 1),
        ]);
        // The emulator keeps the lock, and so lets go of it only by dying.
        swtpm
            .stdin(switch)
            .stdout(Stdio::null())
            .stderr(File::create(self.0.join("log"))?);
        let mut powered = Powered(swtpm.spawn()?);
        let event = digest(&SHA256, image);
        while extend(port, &event).is_err() {
            ensure!(
                Instant::now() < deadline,
                "swtpm does not start on port {port}; {INSTALL}"
            );
            // Its predecessor's ports close a moment after its lock is free.
            if powered.0.try_wait()?.is_some() {
                std::thread::sleep(40 * GLANCE);
                powered = Powered(swtpm.spawn()?);
            }
            std::thread::sleep(GLANCE);
        }
        Ok(powered)
    }

    /// Becomes `program`, on a machine that has just been switched on. As on a real one, the TPM has power until the
    /// program and its children have ended.
    pub fn boot(
        &self,
        hushvault: &Path,
        program: &Path,
        arguments: &[PathBuf],
    ) -> Result<Infallible> {
        let mut supply = Command::new(hushvault);
        supply.args(["tpm", "supply"]).args([&self.0, program]);
        supply.stdin(Stdio::piped()).stdout(Stdio::piped());
        let supply = supply.process_group(0).spawn()?;
        let (cord, mut lamp) = supply.stdin.zip(supply.stdout).context("both are piped")?;
        lamp.read_exact(&mut [0])
            .context("the machine did not come on")?;
        rustix::io::fcntl_setfd(&cord, rustix::io::FdFlags::empty())?;
        Err(Command::new(program).args(arguments).exec()).context("cannot start the box")
    }

    /// Keeps the TPM on, with `program` measured, until standard input ends.
    pub fn supply(&self, hushvault: &Path, program: &Path) -> Result<()> {
        let image =
            fs::read(program).with_context(|| format!("cannot read {}", program.display()))?;
        let _powered = self.power_on(hushvault, &image)?;
        writeln!(std::io::stdout())?;
        Ok(std::io::stdin().read_to_end(&mut Vec::new()).map(drop)?)
    }

    /// The TPM loses power with no warning, so nothing that ends afterwards can write to it.
    pub fn black_out(&self) -> Result<()> {
        const SHUTDOWN: u32 = 3;
        let mut control = TcpStream::connect((Ipv4Addr::LOCALHOST, self.port()? + 1))?;
        control.write_all(&SHUTDOWN.to_be_bytes())?;
        Ok(control.read_exact(&mut [0; 4])?)
    }

    fn intermediates(&self) -> PathBuf {
        self.0.with_file_name("tpm-intermediates.pem")
    }
}

impl Drop for Powered {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// `TPM2_PCR_Extend` with the empty password, written out so that the lab needs no TSS.
fn extend(port: u16, event: &Digest) -> Result<()> {
    let head = [0x80, 2, 0, 0, 0, 65, 0, 0, 1, 0x82, 0, 0, 0, PCR];
    let (password, one_sha256) = (
        [0, 0, 0, 9, 0x40, 0, 0, 9, 0, 0, 0, 0, 0],
        [0, 0, 0, 1, 0, 0x0b],
    );
    let (mut tpm, mut answer) = (TcpStream::connect((Ipv4Addr::LOCALHOST, port))?, [0; 10]);
    tpm.write_all(&[&head[..], &password, &one_sha256, event.as_ref()].concat())?;
    tpm.read_exact(&mut answer)?;
    ensure!(answer.ends_with(&[0; 4]), "the TPM refused");
    Ok(())
}

/// Whether the folder's fleet is on TPMs.
pub fn is_on_tpms(folder: &Folder) -> bool {
    folder.charter().is_ok_and(|charter| charter.tpm.is_some())
}

/// Where box `number` boots from.
pub fn installed(folder: &Folder, number: usize) -> PathBuf {
    folder.home(number).join(PROGRAM)
}

/// Has box `number` boot `program` from its next start on.
pub fn install(folder: &Folder, number: usize, program: &Path) -> Result<()> {
    fs::remove_file(installed(folder, number)).ok();
    Ok(std::os::unix::fs::symlink(
        program,
        installed(folder, number),
    )?)
}

/// The words that boot box `number`, to which its arguments are added.
pub fn boot_command(hushvault: &Path, folder: &Folder, number: usize) -> Vec<PathBuf> {
    let (state, program) = (
        Emulator::of_box(folder, number).0,
        installed(folder, number),
    );
    vec![
        hushvault.into(),
        "tpm".into(),
        "boot".into(),
        state,
        "--".into(),
        program,
    ]
}

/// Takes the stand-in chips out of a fleet that is laid out, puts TPMs in, and approves `program` as version 1.
pub fn equip(folder: &Folder, program: &Path) -> Result<()> {
    ensure!(tpm::BUILT, ChipError::NotBuilt);
    let (mut charter, release) = (folder.charter()?, folder.path().join(PROGRAM));
    ensure!(
        !charter.test_fleet,
        "a filled fleet keeps its stand-in chips"
    );
    fs::copy(program, &release)?;
    let maker = Maker::create(&folder.path().join("tpm-maker"))?;
    let equip = |number| {
        maker.make(&Emulator::of_box(folder, number))?;
        fs::remove_file(folder.chip(number)).ok();
        install(folder, number, &Path::new("../..").join(PROGRAM))
    };
    equip(0)?;
    (1..charter.seats.len())
        .into_par_iter()
        .try_for_each(equip)?;
    let releases = vec![Release {
        version: 1,
        measurement: measure(&release)?,
    }];
    let approvals = Approvals {
        least_version: 1,
        releases,
    };
    charter.tpm = Some(TpmTerms {
        makers: vec![maker.root()?],
        approvals,
    });
    folder.write_charter(charter)
}

/// Before founding, has each running box prove its chip, and names those chips in the charter.
pub async fn name_chips(folder: &Folder) -> Result<()> {
    let mut charter = folder.charter()?;
    let Some(terms) = charter
        .tpm
        .clone()
        .filter(|_| !folder.path().join("attested").exists())
    else {
        return Ok(());
    };
    let admins = folder.layout()?.admins();
    let chips = try_join_all(admins.iter().map(|admin| patiently_attest(admin, &terms))).await?;
    charter
        .seats
        .iter_mut()
        .zip(chips)
        .for_each(|(seat, chip)| seat.chip = chip);
    folder.write_charter(charter)?;
    Ok(fs::write(folder.path().join("attested"), "")?)
}

/// Like `attest`, for a box that may still be booting.
pub async fn patiently_attest(
    admin: &Admin,
    terms: &TpmTerms,
) -> Result<hushvault_kernel::governance::PublicKey> {
    let deadline = Instant::now() + ATTEST_PATIENCE;
    loop {
        match attest(admin, terms).await {
            Err(_) if Instant::now() < deadline => tokio::time::sleep(10 * GLANCE).await,
            outcome => return outcome,
        }
    }
}
