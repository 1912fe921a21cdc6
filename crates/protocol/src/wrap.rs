//! HPKE with X-Wing, for a secret that one box gives another.

use std::convert::Infallible;

use hpke::aead::AesGcm256;
use hpke::kdf::HkdfSha256;
use hpke::kem::XWing;
use hpke::{Deserializable, Kem, OpModeR, OpModeS, Serializable};
use rand_core::{TryCryptoRng, TryRng, utils};
use shake::{ExtendableOutput, Shake256, Update, XofReader};
use zeroize::Zeroizing;

use crate::kem::CIPHERTEXT;

const INFO: &[u8] = b"hushvault 1 wrap";

pub struct Unwrapper(<XWing as Kem>::PrivateKey);

impl Unwrapper {
    pub fn new(entropy: &[u8; 32]) -> Self {
        Self(Deserializable::from_bytes(entropy).expect("any 32 bytes are a key"))
    }

    pub fn public_key(&self) -> Vec<u8> {
        XWing::sk_to_pk(&self.0).to_bytes().to_vec()
    }

    pub fn open(&self, wrapped: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
        let (capsule, sealed) = wrapped.split_at_checked(CIPHERTEXT)?;
        let capsule = Deserializable::from_bytes(capsule).ok()?;
        let open = hpke::single_shot_open::<AesGcm256, HkdfSha256, XWing>;
        let secret = open(&OpModeR::Base, &self.0, &capsule, INFO, sealed, &[]);
        secret.ok().map(Zeroizing::new)
    }
}

/// `None` if that is no public key.
pub fn wrap(to: &[u8], secret: &[u8], entropy: &[u8; 32]) -> Option<Vec<u8>> {
    let to = Deserializable::from_bytes(to).ok()?;
    let random = &mut Expanded(Shake256::default().chain(entropy).finalize_xof());
    let seal = hpke::single_shot_seal_with_rng::<AesGcm256, HkdfSha256, XWing>;
    let (capsule, sealed) = seal(&OpModeS::Base, &to, INFO, secret, &[], random).ok()?;
    Some([&capsule.to_bytes()[..], &sealed].concat())
}

/// The kernel has no generator, only entropy that it is given.
struct Expanded<R>(R);

impl<R: XofReader> TryRng for Expanded<R> {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        utils::next_word_via_fill(self)
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        utils::next_word_via_fill(self)
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        self.0.read(bytes);
        Ok(())
    }
}

impl<R: XofReader> TryCryptoRng for Expanded<R> {}
