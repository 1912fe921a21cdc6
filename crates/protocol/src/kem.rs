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

use crate::arithmetic::{Arithmetic, Bytes};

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

    /// Does the X25519 of a whole batch, since `hpke` asks for one decapsulation at a time.
    pub fn receive_all<'a>(
        &self,
        arithmetic: &dyn Arithmetic,
        ciphertexts: impl Iterator<Item = &'a [u8; CIPHERTEXT]> + Clone,
    ) -> impl Iterator<Item = Result<Received, HpkeError>> {
        let point = |bytes: &[u8; CIPHERTEXT]| *bytes.last_chunk().expect("it ends in a point");
        let points: Vec<_> = ciphertexts.clone().map(point).collect();
        let shared = arithmetic.x25519(&self.x25519, &points);
        ciphertexts.enumerate().map(move |(at, bytes)| {
            Ok(Received {
                shared: shared[at].map(Zeroizing::new),
                ..Received::from_bytes(bytes)?
            })
        })
    }
}

/// A ciphertext, with the X25519 secret that [`PrivateKey::receive_all`] found for it. Without one it does not open.
#[derive(Clone)]
pub struct Received {
    sent: <XWing as Kem>::EncappedKey,
    shared: Option<Zeroizing<Bytes>>,
}

impl Serializable for Received {
    type OutputSize = <<XWing as Kem>::EncappedKey as Serializable>::OutputSize;

    fn write_exact(&self, buffer: &mut [u8]) {
        self.sent.write_exact(buffer);
    }
}

impl Deserializable for Received {
    fn from_bytes(bytes: &[u8]) -> Result<Self, HpkeError> {
        Deserializable::from_bytes(bytes).map(|sent| Self { sent, shared: None })
    }
}

impl Kem for ExpandedXWing {
    type PublicKey = <XWing as Kem>::PublicKey;
    type PrivateKey = PrivateKey;
    type EncappedKey = Received;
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
        let shared = encapsulated.shared.as_ref().ok_or(HpkeError::DecapError)?;
        let combined = Sha3_256::new()
            .chain_update(Zeroizing::new(key.ml_kem.decapsulate(ml_kem)))
            .chain_update(shared)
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
            .map(|(secret, sent)| (SharedSecret(secret.0), Received { sent, shared: None }))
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
