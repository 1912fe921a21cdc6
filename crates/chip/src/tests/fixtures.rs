//! Chips and charters for tests, here and in `hushvault-platform`.

use std::path::PathBuf;
use std::time::Duration;

use hushvault_edge::token::Issuer;
use hushvault_kernel::governance::{Charter, PublicKey, SeatHolder};
use hushvault_kernel::keys::{Membership, Seed};
use hushvault_ops::factory::Factory;
use hushvault_protocol::GUESSES;
use hushvault_protocol::fleet::Stretching;
use tempfile::TempDir;

use super::{ChipError, HeldChip, random};

pub struct TestChip {
    pub path: PathBuf,
    pub identity: PublicKey,
    _folder: TempDir,
}

impl TestChip {
    pub fn new(factory: &Factory) -> Self {
        let folder = TempDir::new().unwrap();
        let path = folder.path().join("chip");
        Self {
            identity: factory.make_chip(&path).unwrap(),
            path,
            _folder: folder,
        }
    }

    pub fn hold(&self) -> Result<HeldChip, ChipError> {
        HeldChip::stand_in(&self.path, None, Duration::ZERO)
    }
}

/// A new fleet, in one site, that seats these chips.
pub fn membership(chips: &[&TestChip]) -> Membership {
    let charter = Charter {
        seats: chips
            .iter()
            .map(|chip| SeatHolder {
                site: 0,
                chip: chip.identity,
            })
            .collect(),
        custodians: vec![PublicKey([1; 32])],
        threshold: 1,
        issuers: (&Issuer::from_seed([9; 32])).into(),
        guesses: GUESSES,
        allowance: Charter::ALLOWANCE,
        deletions: Charter::DELETIONS,
        writes: Charter::WRITES,
        stretching: Stretching::CHEAP,
        pepper: None,
        block_facts: Charter::BLOCK_FACTS,
        format: hushvault_kernel::formats::FORMATS.newest,
        test_fleet: false,
        production: false,
        tpm: None,
    };
    Membership {
        seed: Seed::new(random()),
        charter,
        tenure: Default::default(),
        signatures: Vec::new(),
    }
}
