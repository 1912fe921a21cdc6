//! The same operator, against chips made of TPMs. They also own each TPM, and may boot what they like.

mod chip;
mod endings;
mod exploiter;
mod founding;
mod limit;
mod moves;
mod permit;
mod releases;
mod slow;
pub mod tap;

use std::fs;
use std::process::{Command, Output};

use hushvault_box::Config;
use hushvault_lab::tpm::{self, Emulator};

use self::tap::*;
use super::*;
use crate::chips::*;
use crate::custodians::{FOUNDERS, assert_says, order, say, statement};

/// Waits for the box to give up, and checks what it said last.
async fn assert_stops_saying(one: &LocalBox, words: &str) {
    eventually("the box has stopped", async || !one.is_alive()).await;
    assert_says(
        one.log()
            .lines()
            .rfind(|line| line.starts_with("error:"))
            .unwrap(),
        words,
    );
}

/// All that the machines store, but for what is inside their TPMs.
struct Machines(Vec<Image>, Vec<Copied>);

impl Machines {
    /// The marks come first, so that the disks hold all that they name.
    fn copy(rig: &Rig) -> Self {
        let chips = (0..5)
            .map(|number| Copied::files(rig.folder(), number, &["chip", "chip.marks"]))
            .collect();
        Self(images(rig.boxes()), chips)
    }

    /// Machines that still run lose their power first, which suits an operator best.
    async fn put_back(&self, rig: &Rig) {
        black_out(rig, rig.boxes());
        self.1
            .iter()
            .zip(0..)
            .for_each(|(chip, number)| chip.put(rig.folder(), number));
        restore(rig.boxes(), &self.0);
        statuses(&rig.layout().admins()).await;
    }
}

fn edit_config(rig: &Rig, number: usize, edit: impl FnOnce(&mut hushvault_chip::tpm::TpmConfig)) {
    let mut config = Config::load(&rig.folder().config(number)).unwrap();
    edit(config.tpm.as_mut().unwrap());
    fs::write(rig.folder().config(number), config.to_toml().unwrap()).unwrap();
}

/// Restarts one box on an edited config.
fn reconfigure(rig: &Rig, number: usize, edit: impl FnOnce(&mut hushvault_chip::tpm::TpmConfig)) {
    edit_config(rig, number, edit);
    rig.boxes()[number].restart().unwrap();
}

/// One of `tpm2-tools`, which shares no code of ours.
fn tool(emulator: &Emulator, line: &str) -> Output {
    let (name, arguments) = line.split_once(' ').unwrap_or((line, ""));
    let mut tool = Command::new(format!("tpm2_{name}"));
    tool.env(
        "TPM2TOOLS_TCTI",
        emulator.config(emulator.port().unwrap()).connection,
    );
    tool.args(arguments.split_whitespace())
        .output()
        .expect("install tpm2-tools")
}

/// Another program's wrong passwords.
const LOCK_OUT: [&str; 4] = [
    "dictionarylockout -s -n 1",
    "nvdefine 0x1000001 -s 1 -a authread|authwrite -p right",
    "nvread 0x1000001 -s 1 -P wrong",
    "nvread 0x1000001 -s 1 -P wrong",
];

fn is_in_lockout(emulator: &Emulator) -> bool {
    let properties = stdout_of(tool(emulator, "getcap properties-variable"));
    properties.replace(' ', "").contains("inLockout:1")
}

/// Whether any way of asking gets the root out of any slot.
fn gives_its_root(emulator: &Emulator) -> bool {
    let slots = stdout_of(tool(emulator, "getcap handles-nv-index"));
    slots
        .lines()
        .map(|line| &line[2..])
        .filter(|index| index.starts_with("0x148561"))
        .any(|slot| {
            let ways = [
                "-C o".into(),
                "-C p".into(),
                format!("-C {slot}"),
                format!("-C {slot} -P pcr:sha256:4"),
                format!("-C {slot} -P pcr:sha256:2,4"),
            ];
            ways.iter().any(|way| {
                tool(emulator, &format!("nvread {slot} -s 32 {way}"))
                    .status
                    .success()
            })
        })
}

/// How often box 0 has written its TPM, once it has had time to count.
async fn writes(rig: &Rig) -> u64 {
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    metric(&rig.boxes()[0].admin, "tpm_writes").await
}
