//! From a stretched password to the secrets that enroll and recover. The client library does the stretching.
//!
//! Every step is frozen by `docs/vectors.json`: a change would make right passwords wrong.

use std::fmt;
#[cfg(feature = "load-tests")]
use std::sync::Arc;

use curve25519_dalek::{RistrettoPoint, Scalar};
use hushvault_protocol::exchange::{Binding, Verifier, WrappedKey};
use hushvault_protocol::fleet::Stretching;
use hushvault_protocol::pepper::PepperCheck;
use hushvault_protocol::reset::ResetSecret;
use hushvault_protocol::symmetric::{Key, Root};
use hushvault_protocol::wire::NewRecord;
use hushvault_protocol::{EnrollmentId, Version, secret_bytes};
use zeroize::{ZeroizeOnDrop, Zeroizing};

#[cfg(feature = "load-tests")]
use crate::shortcuts::Shortcut;

secret_bytes! {
    /// One account's secret from the account service, for life. The client library mixes it into the password.
    Pepper, 32
}

secret_bytes! {
    /// The key of a person's chat backup. No box ever sees it.
    BackupKey, 32
}

impl BackupKey {
    /// What shows a box that the phone still holds this key.
    pub fn reset_secret(&self, Binding { fleet, account }: &Binding) -> ResetSecret {
        let label = [
            b"hushvault v2 reset",
            &fleet.0[..],
            account.as_str().as_bytes(),
        ]
        .concat();
        ResetSecret::new(*Root::extract(&self.0).expand(&label))
    }

    /// Names the copy of the old fleet's record at `version`. Phones that move it at once so park the same one, and
    /// nobody without the key can park another under its name.
    pub fn parking_id(
        &self,
        Binding { fleet, account }: &Binding,
        version: Version,
    ) -> EnrollmentId {
        let (version, account) = (version.to_be_bytes(), account.as_str().as_bytes());
        let label = [b"hushvault v5 parking", &fleet.0[..], &version, account].concat();
        EnrollmentId(*Root::extract(&self.0).expand(&label))
    }
}

/// The rule by which typed text becomes the bytes that are stretched. A record keeps its rule for life.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Spelling {
    /// Unicode 14's NFKC, as in the records that version 0.1.0 makes.
    Nfkc,
    /// For every new password. It also evens out what keyboards vary, and drops what cannot be seen.
    Folded,
}

/// A stretched password: as good as the password itself, for one account of one fleet.
#[derive(Clone, ZeroizeOnDrop)]
pub struct Stretched {
    pub(crate) w0: Scalar,
    pub(crate) w1: Scalar,
    #[zeroize(skip)] // It zeroizes itself.
    wrap_key: Key,
    /// Set if another spelling would have given its text other bytes.
    #[zeroize(skip)]
    pub only_for: Option<Spelling>,
    #[cfg(feature = "load-tests")]
    #[zeroize(skip)]
    pub(crate) shortcut: Option<Arc<Shortcut>>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the stored key was not wrapped under this password")]
pub struct BadWrappedKey;

impl Stretched {
    /// Takes the output of Argon2id, with the pepper mixed in if the fleet has one.
    pub fn from_output(output: &[u8; 32]) -> Self {
        let root = Root::extract(output);
        let scalar = |label| Scalar::from_bytes_mod_order_wide(&root.expand(label));
        Self {
            w0: scalar(b"hushvault v1 w0"),
            w1: scalar(b"hushvault v1 w1"),
            wrap_key: root.key(b"hushvault v1 wrap"),
            only_for: None,
            #[cfg(feature = "load-tests")]
            shortcut: None,
        }
    }

    /// Makes its tries cheap, and gives up its secrecy.
    #[cfg(feature = "load-tests")]
    pub fn with_shortcut(mut self) -> Self {
        self.shortcut = Some(Shortcut::new(&self.w0).into());
        self
    }

    /// Another password, whose `w1` has seven bits. A shortcut multiplies by it quickly, and all else in the usual time.
    #[cfg(feature = "load-tests")]
    pub fn shortened(mut self) -> Self {
        // It is even, since a phone multiplies by its half.
        self.w1 = (self.w1[0] & 0x3e | 0x40).into();
        self
    }

    /// Another password to a phone, and the same to a box.
    #[cfg(feature = "load-tests")]
    pub fn in_disguise(&self, name: &[u8]) -> Self {
        let mut other = self.clone();
        other.wrap_key = Root::extract(name).key(&[]);
        other
    }

    pub fn verifier(&self) -> Verifier {
        #[cfg(feature = "load-tests")]
        if let Some(shortcut) = &self.shortcut {
            return shortcut
                .verifier
                .get_or_init(|| self.compute_verifier())
                .clone();
        }
        self.compute_verifier()
    }

    fn compute_verifier(&self) -> Verifier {
        let mut bytes = Zeroizing::new([0; 64]);
        bytes[..32].copy_from_slice(self.w0.as_bytes());
        bytes[32..].copy_from_slice(RistrettoPoint::mul_base(&self.w1).compress().as_bytes());
        Verifier::new(*bytes)
    }

    pub fn wrap(&self, key: &BackupKey) -> WrappedKey {
        WrappedKey::new(self.wrap_key.seal(key.expose()))
    }

    pub fn unwrap(&self, wrapped: &WrappedKey) -> Result<BackupKey, BadWrappedKey> {
        unseal(&self.wrap_key, wrapped.expose())
            .map(BackupKey)
            .ok_or(BadWrappedKey)
    }
}

impl fmt::Debug for Stretched {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Stretched(..)")
    }
}

/// Makes what the vault will keep.
pub trait NewRecordExt {
    fn new(
        binding: &Binding,
        password: &Stretched,
        cost: Stretching,
        pepper_check: Option<PepperCheck>,
        key: &BackupKey,
    ) -> Self;
}

impl NewRecordExt for NewRecord {
    fn new(
        binding: &Binding,
        password: &Stretched,
        cost: Stretching,
        pepper_check: Option<PepperCheck>,
        key: &BackupKey,
    ) -> Self {
        Self {
            verifier: password.verifier(),
            wrapped_key: password.wrap(key),
            cost,
            reset_check: key.reset_secret(binding).check(),
            pepper_check,
        }
    }
}

/// Undoes [`Key::seal`].
pub(crate) fn unseal<const PLAIN: usize>(key: &Key, sealed: &[u8]) -> Option<[u8; PLAIN]> {
    key.open_copy(&[], sealed)?.as_slice().try_into().ok()
}
