//! The stand-in for a hardware maker: it makes chips and certifies that they are genuine.

use std::path::{Path, PathBuf};

use hushvault_chip::certificates::SigningKey;
use hushvault_chip::files::{CHECKSUM, create_private, pack, unpack};
use hushvault_chip::marks::{BLOCK, MarksCopy};
use hushvault_chip::{ChipError, Device};
use hushvault_kernel::governance::PublicKey;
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
        create_private(path, &pack(CHECKSUM, &self.0))
            .map_err(|error| ChipError::Io(path.into(), error))
    }

    pub fn load(path: &Path) -> Result<Self, FactoryError> {
        let bytes = Zeroizing::new(
            std::fs::read(path).map_err(|error| FactoryError::Unreadable(path.into(), error))?,
        );
        let (key, _) =
            unpack(CHECKSUM, &bytes).ok_or_else(|| FactoryError::NotAFactory(path.into()))?;
        Ok(Self(key))
    }

    /// Makes a chip that belongs to no fleet yet, and returns its identity. Never overwrites a file.
    pub fn make_chip(&self, path: &Path) -> Result<PublicKey, ChipError> {
        let device = Device::new(SigningKey::generate(), &self.0);
        let mut marks = pack(CHECKSUM, &MarksCopy::default());
        marks.resize(2 * BLOCK, 0);
        let bytes = Zeroizing::new([&marks[..], &pack(CHECKSUM, &device)].concat());
        create_private(path, &bytes).map_err(|error| ChipError::Io(path.into(), error))?;
        Ok(device.key.public())
    }
}
