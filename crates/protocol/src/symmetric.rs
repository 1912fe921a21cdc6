//! HKDF-SHA-256, HMAC-SHA-256 and AES-256-GCM-SIV, as the rest of the protocol uses them.

use aes_gcm_siv::{AeadInOut, AesGcmSiv, KeyInit, Nonce};
use hkdf::Hkdf;
use hmac::{Hmac, Mac};
use sha2::Sha256;
use zeroize::Zeroizing;

use crate::bytes::Wiped;

pub const TAG: usize = 16;

/// The library's own alias also expands the keys for decrypting blocks, which this mode never does.
pub type Aes256GcmSiv = AesGcmSiv<aes::Aes256Enc>;

/// The HMAC of the parts, joined.
pub fn mac(key: &[u8], parts: &[&[u8]]) -> [u8; 32] {
    let mut mac = Hmac::<Sha256>::new_from_slice(key).expect("HMAC takes a key of any length");
    parts.iter().for_each(|part| mac.update(part));
    mac.finalize().into_bytes().into()
}

/// A secret from which keys are derived by label.
pub struct Root(Hkdf<Sha256>);

impl Root {
    pub fn extract(secret: &[u8]) -> Self {
        Self::salted(&[], secret)
    }

    pub fn salted(salt: &[u8], secret: &[u8]) -> Self {
        Self(Hkdf::new(Some(salt), secret))
    }

    /// For what has been extracted already.
    pub(crate) fn of_key(key: &[u8; 32]) -> Self {
        Self(Hkdf::from_prk(key).expect("it is as long as a hash"))
    }

    pub fn expand<const N: usize>(&self, label: &[u8]) -> Zeroizing<[u8; N]> {
        self.expand_parts(&[label])
    }

    pub(crate) fn expand_parts<const N: usize>(&self, label: &[&[u8]]) -> Zeroizing<[u8; N]> {
        let mut bytes = Zeroizing::new([0; N]);
        self.0
            .expand_multi_info(label, &mut *bytes)
            .expect("HKDF gives up to 8,160 bytes");
        bytes
    }

    pub fn key(&self, label: &[u8]) -> Key {
        Key(self.expand(label))
    }
}

/// Encrypts without a nonce. If one key ever seals two secrets, SIV shows only whether they are equal.
#[derive(Clone)]
pub struct Key(Zeroizing<[u8; 32]>);

impl Key {
    pub fn seal<const PLAIN: usize, const SEALED: usize>(
        &self,
        plain: &[u8; PLAIN],
    ) -> [u8; SEALED] {
        const { assert!(SEALED == PLAIN + TAG) };
        let mut sealed = [0; SEALED];
        sealed[..PLAIN].copy_from_slice(plain);
        self.seal_in_place(&[], &mut sealed);
        sealed
    }

    /// Encrypts all but the last `TAG` bytes, and puts the tag in those.
    pub fn seal_in_place(&self, associated: &[u8], buffer: &mut [u8]) {
        let (text, room) = buffer.split_at_mut(buffer.len() - TAG);
        let tag = self
            .cipher()
            .encrypt_inout_detached(&Nonce::default(), associated, text.into());
        room.copy_from_slice(&tag.expect("the text is short"));
    }

    pub fn open_copy(&self, associated: &[u8], sealed: &[u8]) -> Option<Wiped> {
        let (text, tag) = sealed.split_last_chunk::<TAG>()?;
        let mut plain = Wiped(text.to_vec());
        let buffer = plain.0.as_mut_slice().into();
        self.cipher()
            .decrypt_inout_detached(&Nonce::default(), associated, buffer, tag.into())
            .ok()?;
        Some(plain)
    }

    fn cipher(&self) -> Aes256GcmSiv {
        Aes256GcmSiv::new((&*self.0).into())
    }
}
