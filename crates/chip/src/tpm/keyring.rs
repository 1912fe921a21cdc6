//! The epochs' keys on a TPM. They are in two files, sealed under a secret that only the TPM has. Each change replaces
//! that secret, so every earlier copy of the files becomes noise. That is two writes to the TPM, and four for a rotation.
//!
//! A change writes one file, then the TPM's two places, and then the other file. So the box can end at any moment.

use std::path::{Path, PathBuf};
use std::{fs, io};

use hushvault_kernel::encode;
use hushvault_kernel::keyring::{Erased, Keyring};
use hushvault_kernel::keys::{Sealer, TAG};
use hushvault_protocol::secret_bytes;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::bus::Tpm;
use super::{NONCE, Root};
use crate::error::{ChipError, Result};
use crate::files::{create_private, pack, read_plain, unpack, until_room};

/// In the TPM, after the last write.
const PLACES: [u8; 2] = [3, 4];

secret_bytes! {
    Secret, 32
}

/// What each place holds.
#[derive(Clone, Serialize, Deserialize)]
struct Seal {
    changes: u64,
    secret: Secret,
    /// It is here so that losing the files brings no key back.
    erased: Erased,
}

pub(super) struct SealedKeyring {
    files: [PathBuf; 2],
    key: Zeroizing<[u8; 32]>,
    changes: u64,
    pub current: Keyring,
}

impl SealedKeyring {
    /// Finishes any change that was cut short. If both files are old or gone it has no keys, and peers give them again.
    pub fn open(tpm: &mut dyn Tpm, chip: &Path, root: &Root) -> Result<Self> {
        let mut own = Self {
            files: ["keys-0", "keys-1"].map(|it| chip.with_added_extension(it)),
            key: root.derive("hushvault 1 tpm keyring"),
            changes: 0,
            current: Keyring::default(),
        };
        let mut found = Vec::new();
        for place in PLACES {
            let bytes = Zeroizing::new(tpm.read_keyed(place, &own.key)?.unwrap_or_default());
            found.push(unpack::<Seal>(&own.key, &bytes).map(|(seal, _)| seal));
        }
        let Some(seal) = found.iter().flatten().max_by_key(|it| it.changes) else {
            return Ok(own);
        };
        for (place, old) in PLACES.into_iter().zip(&found) {
            if old.as_ref().is_none_or(|it| it.changes < seal.changes) {
                tpm.write_keyed(place, &own.key, &pack(&own.key, seal), old.is_none())?;
            }
        }
        (own.changes, own.current.erased) = (seal.changes, seal.erased);
        let mut stale = Vec::new();
        for file in &own.files {
            let mut bytes = match read_plain(file) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => Zeroizing::default(),
                read => read.map_err(ChipError::at(file))?,
            };
            let opened = Sealer::new(seal.secret.expose()).open(NONCE, &[], &mut bytes);
            match opened.and_then(|it| postcard::from_bytes(it).ok()) {
                Some(keys) => own.current.keys = keys,
                None => stale.push(file),
            }
        }
        if let [file] = stale[..] {
            write(file, seal, &own.current)?;
        }
        Ok(own)
    }

    pub fn has_begun(&self) -> bool {
        self.changes > 0
    }

    pub fn keep(&mut self, tpm: &mut dyn Tpm, keyring: &Keyring) -> Result<()> {
        let seal = Seal {
            changes: self.changes + 1,
            secret: Secret::new(crate::random()),
            erased: keyring.erased,
        };
        until_room(|| write(&self.files[0], &seal, keyring))?;
        for place in PLACES {
            tpm.write_keyed(place, &self.key, &pack(&self.key, &seal), !self.has_begun())?;
        }
        until_room(|| write(&self.files[1], &seal, keyring))?;
        (self.changes, self.current) = (seal.changes, keyring.clone());
        Ok(())
    }
}

fn write(file: &Path, seal: &Seal, keyring: &Keyring) -> Result<()> {
    let mut sealed = encode(&(&keyring.keys, [0_u8; TAG]));
    Sealer::new(seal.secret.expose()).seal(NONCE, &[], &mut sealed);
    fs::remove_file(file).ok();
    create_private(file, &sealed).map_err(ChipError::at(file))
}
