//! The epochs' keys on a TPM. They are in two files, sealed under a secret that only the TPM has. Each change replaces
//! that secret, so every earlier copy of the files becomes noise. That is two writes to the TPM, and four for a rotation.
//!
//! A change writes one file, then the TPM's two places, and then the other file. So the box can end at any moment.
//!
//! Files that a start does not find may only be mislaid, and have the last copy of a key. Their secret then stays until
//! the chip next erases keys, which it does only while its box serves.

use std::collections::BTreeMap;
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
    seal: Option<Seal>,
    /// Files under this seal may hold keys that `current` lacks. The files that take their place say so too.
    is_partial: bool,
    pub current: Keyring,
}

impl SealedKeyring {
    /// Finishes any change that was cut short. If both files are old or gone it has no keys, and peers give them again.
    pub fn open(tpm: &mut dyn Tpm, chip: &Path, root: &Root) -> Result<Self> {
        let mut own = Self {
            files: ["keys-0", "keys-1"].map(|it| chip.with_added_extension(it)),
            key: root.derive("hushvault 1 tpm keyring"),
            seal: None,
            is_partial: false,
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
        (own.seal, own.current.erased) = (Some(seal.clone()), seal.erased);
        let mut counts = Vec::new();
        for file in &own.files {
            let mut bytes = match read_plain(file) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => Zeroizing::default(),
                read => read.map_err(ChipError::at(file))?,
            };
            let opened = Sealer::new(seal.secret.expose()).open(NONCE, &[], &mut bytes);
            let read = opened.and_then(|it| postcard::take_from_bytes::<BTreeMap<_, _>>(it).ok());
            counts.push(read.as_ref().map(|(keys, _)| keys.len()));
            if let Some((mut keys, rest)) = read {
                own.current.keys.append(&mut keys);
                own.is_partial |= rest == encode(&true);
            }
        }
        if counts == [None, None] {
            own.is_partial = true;
            return Ok(own);
        }
        for (file, count) in own.files.iter().zip(counts) {
            if count != Some(own.current.keys.len()) {
                write(file, seal, &own.current, own.is_partial)?;
            }
        }
        Ok(own)
    }

    pub fn has_begun(&self) -> bool {
        self.seal.is_some()
    }

    pub fn keep(&mut self, tpm: &mut dyn Tpm, keyring: &Keyring) -> Result<()> {
        let is_partial = self.is_partial && keyring.erased == self.current.erased;
        let seal = (self.seal.clone().filter(|_| is_partial)).unwrap_or_else(|| Seal {
            changes: self.seal.as_ref().map_or(0, |it| it.changes) + 1,
            secret: Secret::new(crate::random()),
            erased: keyring.erased,
        });
        write(&self.files[0], &seal, keyring, is_partial)?;
        if !is_partial {
            for place in PLACES {
                tpm.write_keyed(place, &self.key, &pack(&self.key, &seal), !self.has_begun())?;
            }
        }
        write(&self.files[1], &seal, keyring, is_partial)?;
        (self.seal, self.is_partial, self.current) = (Some(seal), is_partial, keyring.clone());
        Ok(())
    }
}

/// Release 0.2.0 passes over what follows the keys. AES-GCM-SIV bears a nonce that is used again.
fn write(file: &Path, seal: &Seal, keyring: &Keyring, is_partial: bool) -> Result<()> {
    let mut sealed = encode(&(&keyring.keys, is_partial, [0_u8; TAG]));
    Sealer::new(seal.secret.expose()).seal(NONCE, &[], &mut sealed);
    let replace = || {
        fs::remove_file(file).ok();
        create_private(file, &sealed)
    };
    until_room(replace).map_err(ChipError::at(file))
}
