//! A host that hands its vault facts of its own making. The attack uses only what the platform exports.

#[path = "../../chip/src/tests/fixtures.rs"]
#[allow(dead_code)]
mod fixtures;

use std::io;

use hushvault_box::policy::Policy;
use hushvault_chip::{ChipError, HeldChip, random};
use hushvault_ops::factory::Factory;
use hushvault_platform::Platform;
use hushvault_platform::kernel::amendment::{Amendment, Provision};
use hushvault_platform::kernel::hardware::{Disk, Position};
use hushvault_platform::kernel::order::Signed;
use hushvault_platform::kernel::{Head, Tip, Tuning};

use self::fixtures::{TestChip, membership};

struct Empty;

impl Disk for Empty {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(Vec::new())
    }

    fn read(&self, _: &str, _: u64, _: usize) -> io::Result<Vec<u8>> {
        Ok(Vec::new())
    }

    fn write(&mut self, _: &str, _: u64, _: &[u8]) -> io::Result<()> {
        Ok(())
    }

    fn sync(&mut self, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn remove(&mut self, _: &str) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn a_host_cannot_seat_its_own_chip_with_an_amendment_that_nobody_signed() {
    let factory = Factory::generate();
    let [chip, other, operators] = [(); 3].map(|()| TestChip::new(&factory));
    let fleet = membership(&[&chip, &other]);
    chip.hold().unwrap().join(fleet, None).unwrap();
    let platform = Platform::take(&chip.path, None).unwrap();
    let member = platform.member().unwrap();
    let started = member.start(|| Empty, Tuning::default(), Policy::default());
    let mut vault = started.unwrap().vault;

    let order = Amendment {
        fleet: member.founding().fleet,
        serial: 1,
        change: Provision::NewChip {
            seat: 1,
            chip: operators.identity,
        },
    };
    let signatures = Vec::new();
    // `Fact::Enacted((2, CharterCommand::Amend(..)))`, which a host cannot name and need not.
    let facts = vec![(7_u8, 2_u64, 0_u8, Signed { order, signatures })];
    let (through, eras) = (Position { term: 1, index: 2 }, vec![Position::GENESIS]);
    let tip = (Head::default(), facts, through, [0_u64; 5], eras, 0_u64);
    let tip: Tip = postcard::from_bytes(postcard::to_slice(&tip, &mut [0; 999]).unwrap()).unwrap();
    let (_, _, mut files) = vault.with_files(0);
    files.goal = Some(&tip);
    files.absorb_goal();

    // `Member::answer` gives the fleet's seed to any blank chip that has a seat in this charter.
    member.follow(&vault);
    assert_eq!(vault.in_force().charter.seat_of(&operators.identity), None);
}
