//! The stand-in for a hardware maker: it makes chips and certifies that they are genuine.

use std::path::{Path, PathBuf};

use hushvault_box::certificates::{Authority, SigningKey, forever};
use hushvault_box::chip::{self, CHIP_NAME, ChipError, Device, FileChip};
use hushvault_kernel::charter::PublicKey;
use hushvault_kernel::hardware::SealingKey;
use zeroize::Zeroizing;

#[derive(Debug, thiserror::Error)]
pub enum FactoryError {
    #[error("cannot read {0}: {1}")]
    Unreadable(PathBuf, std::io::Error),
    #[error("{0} is damaged or is not a factory's key")]
    NotAFactory(PathBuf),
}

/// Whoever holds a factory's file can make chips, but a chip gets no secret without a seat.
pub struct Factory(SigningKey);

impl Factory {
    pub fn generate() -> Self {
        Self(SigningKey::generate())
    }

    /// Never overwrites a file.
    pub fn save(&self, path: &Path) -> Result<(), ChipError> {
        chip::create_private(path, &chip::pack(&self.0))
            .map_err(|error| ChipError::Io(path.into(), error))
    }

    pub fn load(path: &Path) -> Result<Self, FactoryError> {
        let bytes = Zeroizing::new(
            std::fs::read(path).map_err(|error| FactoryError::Unreadable(path.into(), error))?,
        );
        let (key, _) =
            chip::unpack(&bytes).ok_or_else(|| FactoryError::NotAFactory(path.into()))?;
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
            sealing_key: SealingKey::new(rand::random()),
            key,
        };
        FileChip::create(path, &device)?;
        Ok(device.key.public())
    }
}
