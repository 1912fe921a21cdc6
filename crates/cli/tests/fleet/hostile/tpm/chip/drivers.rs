//! Under firmware, which also records in PCR 2 the drivers that it loads. See `journal/bugs/drivers-are-not-in-pcr-4.md`.

use aws_lc_rs::digest::{SHA256, digest};
use hushvault_chip::tpm::Boot;

use super::*;

const SEPARATOR: &[u8] = &[0; 4];
const ZEROS: Measurement = Measurement([0; 32]);

fn with_no_driver(serial: u32, versions: &[u8]) -> DatedApprovals {
    let mut dated = approved(serial, versions);
    for release in &mut dated.approvals.releases {
        let (drivers, program) = (extended(ZEROS, SEPARATOR), release.measurement);
        release.measurement = Boot { drivers, program }.measurement();
    }
    dated
}

impl Workbench {
    fn record(&self, register: u8, event: &[u8]) {
        let event = hex::encode(digest(&SHA256, event));
        let line = format!("pcrextend {register}:sha256={event}");
        stdout_of(tool(&self.emulator, &line));
    }

    fn power_on_under(&mut self, firmware: &[u8], driver: Option<&[u8]>, release: u8) {
        self.power_on(release);
        [0, 1, 7].iter().for_each(|it| self.record(*it, firmware));
        (driver.into_iter().chain([SEPARATOR])).for_each(|it| self.record(2, it));
    }
}

#[test]
fn a_driver_gets_no_root_and_new_firmware_costs_no_chip() {
    let mut bench = Workbench::new();
    bench.power_on_under(b"old", None, 1);
    let (mut chip, approvals) = (bench.open().unwrap(), with_no_driver(0, &[1, 2]));
    (chip.join(bench.membership.clone(), Some(approvals), false)).unwrap();
    drop(chip);
    for release in [1, 2] {
        bench.power_on_under(b"old", Some(b"driver"), release);
        assert!(!gives_its_root(&bench.emulator));
        assert!(matches!(bench.open(), Err(ChipError::NotApproved(_))));
        bench.power_on(release);
        assert!(!gives_its_root(&bench.emulator));

        bench.power_on_under(b"new", None, release);
        assert_eq!(bench.open().unwrap().recall(), Recall::Exact);
        assert!(!gives_its_root(&bench.emulator));
    }
}

#[test]
fn a_blank_chip_behind_a_driver_proves_nothing() {
    let mut bench = Workbench::new();
    let (makers, approvals) = ([bench.maker.clone()], with_no_driver(0, &[1]).approvals);
    let claimed = approvals.releases[0].measurement;
    let check = |bench: &Workbench| {
        let mut evidence = bench.open().unwrap().handle().evidence().unwrap().clone();
        evidence.measurement = claimed;
        evidence.check(&makers, &approvals).err()
    };
    bench.power_on_under(b"old", None, 1);
    assert_eq!(check(&bench), None);
    bench.power_on_under(b"old", Some(b"driver"), 1);
    assert_eq!(check(&bench), Some(Unproven::Quote));
    bench.power_on(1);
    assert_eq!(check(&bench), Some(Unproven::Quote));

    // A driver runs while PCR 4 is still empty. It puts the digest of both registers there, and quotes that one alone.
    bench.power = None;
    let firmware = bench.emulator.power_on(PROGRAM.as_ref(), SEPARATOR);
    bench.power = Some(firmware.unwrap());
    let program = approved(0, &[1]).approvals.releases[0].measurement;
    let extend = format!("pcrextend 4:sha256={program}");
    stdout_of(tool(&bench.emulator, &extend));
    assert_eq!(check(&bench), Some(Unproven::Quote));
}

/// As every chip of release 0.3.0 is.
#[test]
fn a_chip_that_was_sealed_to_pcr_4_alone_still_opens_under_firmware_and_takes_a_new_release() {
    let mut bench = Workbench::new();
    drop(bench.member(&[1]));
    bench.power_on_under(b"old", Some(b"a card's option ROM"), 1);
    let chip = bench.open().unwrap();
    (chip.handle().anchor().approve(approved(1, &[1, 2]))).unwrap();
    drop(chip);
    bench.power_on_under(b"new", None, 2);
    assert_eq!(bench.open().unwrap().recall(), Recall::Exact);
}
