//! HKDF-SHA-256 and AES-256-GCM-SIV over fixed sizes, for the exchange and for key wrapping.

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::hkdf;
use zeroize::Zeroizing;

const TAG: usize = 16;

/// A secret from which keys are derived by label: HKDF with an empty salt.
pub struct Root(hkdf::Prk);

struct Length(usize);

impl hkdf::KeyType for Length {
    fn len(&self) -> usize {
        self.0
    }
}

impl Root {
    pub fn extract(secret: &[u8]) -> Self {
        Self(hkdf::Salt::new(hkdf::HKDF_SHA256, &[]).extract(secret))
    }

    pub fn expand<const N: usize>(&self, label: &[u8]) -> Zeroizing<[u8; N]> {
        let mut bytes = Zeroizing::new([0; N]);
        let filled = self.0.expand(&[label], Length(N)).and_then(|output| output.fill(&mut *bytes));
        filled.expect("HKDF gives up to 8,160 bytes");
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
    pub fn seal<const PLAIN: usize, const SEALED: usize>(&self, plain: &[u8; PLAIN]) -> [u8; SEALED] {
        const { assert!(SEALED == PLAIN + TAG) };
        let mut sealed = [0; SEALED];
        let (text, tag) = sealed.split_at_mut(PLAIN);
        text.copy_from_slice(plain);
        let made = self.cipher().seal_in_place_separate_tag(no_nonce(), Aad::empty(), text);
        tag.copy_from_slice(made.expect("the text is short").as_ref());
        sealed
    }

    pub fn open<const PLAIN: usize, const SEALED: usize>(
        &self,
        sealed: &[u8; SEALED],
    ) -> Option<[u8; PLAIN]> {
        const { assert!(SEALED == PLAIN + TAG) };
        let mut buffer = Zeroizing::new(*sealed);
        self.cipher().open_in_place(no_nonce(), Aad::empty(), &mut *buffer).ok()?.try_into().ok()
    }

    fn cipher(&self) -> LessSafeKey {
        LessSafeKey::new(UnboundKey::new(&AES_256_GCM_SIV, &*self.0).expect("the key has 32 bytes"))
    }
}

fn no_nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; 12])
}
