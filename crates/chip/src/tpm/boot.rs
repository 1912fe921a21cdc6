//! What a release's measurement says about a boot, and the TPM's policy that demands such a boot.
//!
//! The firmware itself extends two registers before it runs any code that is not its own: PCR 2 for a driver or an
//! option ROM, and PCR 4 for a program. So no other code can arrive at the same pair. PCR 0, which has the firmware,
//! is left out, so that an update costs no chip. See journal/bugs/drivers-are-not-in-pcr-4.md.

use hushvault_kernel::releases::Measurement;

use super::bus::sha256;

pub const DRIVERS_PCR: u8 = 2;
pub const PCR: u8 = 4;

/// The two registers, in the SHA-256 bank.
#[derive(Clone, Copy, PartialEq)]
pub struct Boot {
    pub drivers: Measurement,
    pub program: Measurement,
}

/// Which registers a measurement is about. A chip keeps the kind with which it joined.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Registers {
    Both,
    /// Release 0.3.0 and earlier knew only this, and the stand-in for measured boot records no more.
    Program,
}

/// A measurement, read as one of those kinds.
#[derive(Clone, Copy)]
pub(super) struct Demand {
    pub registers: Registers,
    pub release: Measurement,
}

impl Boot {
    /// What custodians approve. Every firmware extends PCR 2, if only with a separator.
    pub fn measurement(self) -> Measurement {
        self.for_a_blank_chip().release
    }

    pub(super) fn for_a_blank_chip(self) -> Demand {
        self.read_as(match self.drivers == Measurement([0; 32]) {
            true => Registers::Program,
            false => Registers::Both,
        })
    }

    pub(super) fn read_as(self, registers: Registers) -> Demand {
        let release = match registers {
            Registers::Both => Measurement(inverted(sha256(&[&self.drivers.0, &self.program.0]))),
            Registers::Program => self.program,
        };
        Demand { registers, release }
    }
}

/// Approvals do not say which kind a measurement is, so no boot may fit one in the other reading. The plain digest would
/// not do: it is also what one register holds after two extensions, which a driver can make.
fn inverted(digest: [u8; 32]) -> [u8; 32] {
    digest.map(|byte| !byte)
}

impl Registers {
    pub const ALL: [Self; 2] = [Self::Both, Self::Program];

    pub fn numbers(self) -> &'static [u8] {
        match self {
            Self::Both => &[DRIVERS_PCR, PCR],
            Self::Program => &[PCR],
        }
    }

    pub fn demand(self, release: Measurement) -> Demand {
        Demand {
            registers: self,
            release,
        }
    }
}

impl Demand {
    /// As a `TPML_PCR_SELECTION`.
    pub fn selection(self) -> [u8; 10] {
        let bits = self.registers.numbers().iter().map(|it| 1 << it).sum();
        [0, 0, 0, 1, 0, 0x0b, 3, bits, 0, 0]
    }

    /// Of the selected registers' values, as a quote and a policy have it.
    pub fn digest(self) -> [u8; 32] {
        match self.registers {
            Registers::Both => inverted(self.release.0),
            Registers::Program => sha256(&[&self.release.0]),
        }
    }

    /// The digest of a policy that has one step, `TPM2_PolicyPCR` (TPM 2.0 Library, part 3, section 23.7).
    pub fn policy(self) -> [u8; 32] {
        let command = 0x17f_u32.to_be_bytes();
        sha256(&[&[0; 32], &command, &self.selection(), &self.digest()])
    }
}

/// What a register holds after it is extended with the digest of `event`. It starts as zeros.
pub fn extended(register: Measurement, event: &[u8]) -> Measurement {
    Measurement(sha256(&[&register.0, &sha256(&[event])]))
}
