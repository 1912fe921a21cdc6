//! What tests do to a chip, whichever kind it is.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use hushvault_chip::HeldChip;
use hushvault_kernel::hardware::{Chip, SealingKey};
use hushvault_kernel::keys::Membership;
use hushvault_lab::ceremony::KeyKind;
use hushvault_lab::folder::Folder;
use hushvault_lab::tpm::{self, Emulator, Maker};

use crate::rig::*;

/// The box with this `home`, as its machine would start it. It lacks only its arguments.
pub fn by_hand(home: &Path) -> Command {
    if !home.join("tpm").exists() {
        return hushvault_box([]);
    }
    let mut command = hushvault(["tpm", "boot"]);
    command
        .arg(home.join("tpm"))
        .arg("--")
        .arg(home.join("hushvault-box"));
    command
}

/// A test's own program cannot keep the marks of a chip that it opens.
pub fn keeper() -> PathBuf {
    hushvault_box([]).get_program().into()
}

/// Some of a machine's files, by their paths from its home.
pub struct Copied(Vec<(PathBuf, Vec<u8>)>);

impl Copied {
    /// All of a chip, even the inside of its TPM. No real chip can be copied so.
    pub fn chip(folder: &Folder, number: usize) -> Self {
        let all = ["chip", "chip.marks", "tpm/tpm2-00.permall"];
        Self::files(
            folder,
            number,
            if tpm::is_on_tpms(folder) {
                &all
            } else {
                &all[..1]
            },
        )
    }

    pub fn files(folder: &Folder, number: usize, names: &[&str]) -> Self {
        Self(
            names
                .iter()
                .map(|name| {
                    (
                        name.into(),
                        fs::read(folder.home(number).join(name)).unwrap(),
                    )
                })
                .collect(),
        )
    }

    /// The box must be dead.
    pub fn put(&self, folder: &Folder, number: usize) {
        let _off = tpm::is_on_tpms(folder)
            .then(|| Emulator::of_box(folder, number).switched_off().unwrap());
        self.0
            .iter()
            .for_each(|(name, bytes)| fs::write(folder.home(number).join(name), bytes).unwrap());
    }
}

/// Gives a dead box a new chip from the fleet's own factory or maker, and starts it. Returns the chip's identity.
pub async fn start_on_a_new_chip(rig: &Rig, number: usize) -> String {
    let (folder, one) = (rig.folder(), &rig.boxes()[number]);
    fs::remove_file(folder.chip(number)).unwrap();
    let Some(terms) = folder.charter().unwrap().tpm else {
        let identity = crate::custodians::say(
            rig,
            &format!("make chip --factory factory.key boxes/{number}/chip"),
        );
        one.restart().unwrap();
        return identity;
    };
    new_tpm(folder, number, "tpm-maker");
    one.restart().unwrap();
    let chip = tpm::patiently_attest(&one.admin, &terms).await.unwrap();
    KeyKind::Chip.print(&chip.0)
}

pub fn new_tpm(folder: &Folder, number: usize, maker: &str) {
    let emulator = Emulator::of_box(folder, number);
    let _off = emulator.switched_off().unwrap();
    Maker::create(&folder.path().join(maker))
        .unwrap()
        .make(&emulator)
        .unwrap();
}

/// The lasting secrets of a dead box.
pub fn break_open(folder: &Folder, number: usize) -> (Membership, SealingKey) {
    inside(folder, number, |it| {
        (it.membership().unwrap().clone(), it.sealing_key())
    })
}

/// Looks into a dead box's chip. On a TPM, the test lies to it that the box's own release has booted.
pub fn inside<T>(folder: &Folder, number: usize, look: impl FnOnce(&HeldChip) -> T) -> T {
    if !tpm::is_on_tpms(folder) {
        return look(&folder.hold_chip(number, Duration::ZERO).unwrap());
    }
    let (emulator, release) = (
        Emulator::of_box(folder, number),
        fs::read(tpm::installed(folder, number)).unwrap(),
    );
    let _power = emulator.power_on(PROGRAM.as_ref(), &release).unwrap();
    let port = emulator.port().unwrap();
    // Another test's child can inherit a socket of the TSS, and `swtpm` serves nobody else until that is closed.
    #[cfg(feature = "tpm")]
    let tap = crate::hostile::tpm::tap::Tap::before(port);
    #[cfg(feature = "tpm")]
    let port = tap.port;
    let chip = HeldChip::on_tpm(&folder.chip(number), &emulator.config(port), &keeper()).unwrap();
    look(&chip)
}

#[test]
fn founders_must_choose_stand_ins_by_name_and_each_signer_sees_that_after_the_seats() {
    let dir = tempfile::tempdir().unwrap();
    let command = |line: &str| run(hushvault(line.split_whitespace()).current_dir(&dir), "");
    let custodian = stdout_of(command("make custodian mine.key"));
    let issuer = stdout_of(command("make issuer issuer.key"));
    stdout_of(command("make factory factory.key"));
    let chip = |seat| stdout_of(command(&format!("make chip --factory factory.key {seat}")));
    let chips = Vec::from_iter((0..45).map(chip)).join(",");
    let make = format!(
        "make charter charter.json --despite-warnings --no-pepper --site {chips} --custodians {custodian} --threshold 1 --issuers {issuer}"
    );
    assert_fails(&command(&make), "--stand-in-chips");
    assert!(!dir.path().join("charter.json").exists());

    stdout_of(command(&format!("{make} --stand-in-chips")));
    let shown = stdout_of(command("order sign --yes --key mine.key charter.json"));
    let mut screen = shown.lines().rev().take(20);
    assert!(screen.any(|line| line.contains("stand-in")), "{shown}");
}

#[tokio::test]
async fn the_statement_of_a_fleet_on_stand_ins_says_so() {
    let statement = crate::custodians::statement(&Rig::on_files().await, 0);
    assert!(statement.contains("NO SECURE HARDWARE.\nThe chips are stand-in files"));
}
