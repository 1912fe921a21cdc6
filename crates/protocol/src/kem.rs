//! X-Wing decapsulation with the private key expanded once.
//!
//! The `hpke` crate keeps only the key's seed and expands it for every call, which adds a seventh to the
//! cryptography of a try. Phones seal with that crate's own X-Wing, so every call checks this against it.

use curve25519_dalek::MontgomeryPoint;
use hpke::kem::{SharedSecret, XWing};
use hpke::{Deserializable, HpkeError, Kem, Serializable};
use ml_kem::{Decapsulate, FromSeed, MlKem768};
use rand_core::CryptoRng;
use sha3::{Digest, Sha3_256};
use shake::{ExtendableOutput, Shake256};
use subtle::{Choice, ConstantTimeEq};
use zeroize::Zeroizing;

/// ML-KEM-768's, then X25519's.
pub const CIPHERTEXT: usize = 1088 + 32;

pub struct ExpandedXWing;

#[derive(Clone)]
pub struct PrivateKey {
    seed: <XWing as Kem>::PrivateKey,
    ml_kem: ml_kem::ml_kem_768::DecapsulationKey,
    x25519: Zeroizing<[u8; 32]>,
    x25519_public: MontgomeryPoint,
}

impl PrivateKey {
    pub fn expand(seed: &[u8; 32]) -> Self {
        let mut expanded = Zeroizing::new([0; 96]);
        Shake256::digest_xof(seed, &mut *expanded);
        let (ml_kem, x25519) = expanded
            .split_last_chunk::<32>()
            .expect("96 bytes end in 32");
        Self {
            seed: Deserializable::from_bytes(seed).expect("any 32 bytes are a key"),
            ml_kem: MlKem768::from_seed(ml_kem.try_into().expect("64 bytes are left")).0,
            x25519_public: MontgomeryPoint::mul_base_clamped(*x25519),
            x25519: Zeroizing::new(*x25519),
        }
    }
}

impl Kem for ExpandedXWing {
    type PublicKey = <XWing as Kem>::PublicKey;
    type PrivateKey = PrivateKey;
    type EncappedKey = <XWing as Kem>::EncappedKey;
    type NSecret = <XWing as Kem>::NSecret;

    const KEM_ID: u16 = XWing::KEM_ID;

    fn decap(
        key: &PrivateKey,
        _sender: Option<&Self::PublicKey>,
        encapsulated: &Self::EncappedKey,
    ) -> Result<SharedSecret<Self>, HpkeError> {
        let bytes = encapsulated.to_bytes();
        let (ml_kem, x25519) = bytes
            .split_last_chunk::<32>()
            .ok_or(HpkeError::DecapError)?;
        let ml_kem = ml_kem.try_into().map_err(|_| HpkeError::DecapError)?;
        // X25519 by way of the Edwards form, for which the library has vector code. That form has no point for
        // one on the twist, which no honest sender makes.
        let theirs = MontgomeryPoint(*x25519)
            .to_edwards(0)
            .ok_or(HpkeError::DecapError)?;
        let shared = Zeroizing::new(theirs.mul_clamped(*key.x25519).to_montgomery());
        let combined = Sha3_256::new()
            .chain_update(Zeroizing::new(key.ml_kem.decapsulate(ml_kem)))
            .chain_update(shared.as_bytes())
            .chain_update(x25519)
            .chain_update(key.x25519_public.as_bytes())
            .chain_update(br"\.//^\");
        Ok(SharedSecret(combined.finalize()))
    }

    fn sk_to_pk(key: &PrivateKey) -> Self::PublicKey {
        XWing::sk_to_pk(&key.seed)
    }

    fn derive_keypair(material: &[u8]) -> (PrivateKey, Self::PublicKey) {
        let (seed, public) = XWing::derive_keypair(material);
        (PrivateKey::expand(&seed.to_bytes().into()), public)
    }

    fn encap_with_rng(
        recipient: &Self::PublicKey,
        _sender: Option<(&PrivateKey, &Self::PublicKey)>,
        random: &mut impl CryptoRng,
    ) -> Result<(SharedSecret<Self>, Self::EncappedKey), HpkeError> {
        XWing::encap_with_rng(recipient, None, random)
            .map(|(secret, sent)| (SharedSecret(secret.0), sent))
    }
}

impl Serializable for PrivateKey {
    type OutputSize = <<XWing as Kem>::PrivateKey as Serializable>::OutputSize;

    fn write_exact(&self, buffer: &mut [u8]) {
        self.seed.write_exact(buffer);
    }
}

impl Deserializable for PrivateKey {
    fn from_bytes(seed: &[u8]) -> Result<Self, HpkeError> {
        seed.try_into()
            .map(Self::expand)
            .map_err(|_| HpkeError::IncorrectInputLength(32, seed.len()))
    }
}

impl ConstantTimeEq for PrivateKey {
    fn ct_eq(&self, other: &Self) -> Choice {
        self.seed.ct_eq(&other.seed)
    }
}
