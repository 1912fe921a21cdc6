//! The stand-in for a hardware maker: it makes chips and certifies that they are genuine.

use std::path::Path;

use hushvault_core::charter::PublicKey;
use hushvault_core::hardware::SealingKey;
use zeroize::Zeroizing;

use crate::certificates::{Authority, SigningKey, forever};
use crate::chip::{self, ChipError, Device, FileChip};

/// The name in every chip's certificate. The key, not the name, identifies a chip.
pub(crate) const CHIP_NAME: &str = "chip.hushvault.internal";

/// Whoever holds a factory's file can make chips, but a chip gets no secret without a seat.
pub struct Factory(SigningKey);

impl Factory {
    pub fn generate() -> Self {
        Self(SigningKey::generate())
    }

    /// Never overwrites a file.
    pub fn save(&self, path: &Path) -> Result<(), ChipError> {
        chip::create_private(path, &chip::pack(&self.0))
    }

    pub fn load(path: &Path) -> Result<Self, ChipError> {
        let bytes = Zeroizing::new(std::fs::read(path).map_err(|error| ChipError::Io(path.into(), error))?);
        let (key, _) = chip::unpack(&bytes).ok_or_else(|| ChipError::NotAFactory(path.into()))?;
        Ok(Self(key))
    }

    /// Makes a chip that belongs to no fleet yet, and returns its identity. Never overwrites a file.
    pub fn make_chip(&self, path: &Path) -> Result<PublicKey, ChipError> {
        let authority = Authority::new(self.0.clone(), "Hushvault chip factory");
        let key = SigningKey::generate();
        let device = Device {
            format: Default::default(),
            certificate: authority.certify(&key, CHIP_NAME, forever()).to_vec(),
            factory_root: authority.certificate().der().to_vec(),
            sealing_key: SealingKey::new(crate::random()),
            key,
        };
        FileChip::create(path, &device)?;
        Ok(device.key.public())
    }
}
