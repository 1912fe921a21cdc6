//! The receiver's side of HPKE (RFC 9180) in its base mode, with X-Wing, HKDF-SHA-256 and AES-256-GCM.
//!
//! The `hpke` crate would expand the key's seed and hash `info` for every call, and cannot take a batch. Phones seal
//! with that crate, so every call checks this against it.

use aes_gcm::{AeadInOut, AesGcm, KeyInit};
use curve25519_dalek::MontgomeryPoint;
use ml_kem::{Decapsulate, FromSeed, KeyExport, MlKem768};
use sha3::{Digest, Sha3_256};
use shake::{ExtendableOutput, Shake256};
use zeroize::Zeroizing;

use crate::arithmetic::{Arithmetic, Bytes};
use crate::bytes::Wiped;
use crate::symmetric::{Root, TAG, mac};

/// ML-KEM-768's, then X25519's.
pub const CIPHERTEXT: usize = 1088 + 32;

/// What HPKE puts before each label: its version, and the numbers of the three algorithms.
const SUITE: &[u8] = b"HPKE-v1HPKE\x64\x7a\x00\x01\x00\x02";

pub struct PrivateKey {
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
            ml_kem: MlKem768::from_seed(ml_kem.try_into().expect("64 bytes are left")).0,
            x25519_public: MontgomeryPoint::mul_base_clamped(*x25519),
            x25519: Zeroizing::new(*x25519),
        }
    }

    pub fn public_key(&self) -> [u8; 1216] {
        let parts = [
            &self.ml_kem.encapsulation_key().to_bytes()[..],
            &self.x25519_public.0,
        ];
        parts
            .concat()
            .try_into()
            .expect("those are 1,184 bytes and 32")
    }

    /// X-Wing's shared secret for each ciphertext, or `None` if its point is on the twist.
    pub fn decapsulate_all<'a>(
        &self,
        arithmetic: &dyn Arithmetic,
        ciphertexts: impl Iterator<Item = &'a [u8; CIPHERTEXT]> + Clone,
    ) -> impl Iterator<Item = Option<Zeroizing<Bytes>>> {
        let parts = ciphertexts.map(|it| it.split_last_chunk::<32>().expect("it ends in a point"));
        let points = Vec::from_iter(parts.clone().map(|(_, point)| *point));
        let shared = arithmetic.x25519(&self.x25519, &points);
        parts.enumerate().map(move |(at, (ml_kem, point))| {
            let (shared, ml_kem) = (shared[at].as_ref()?, ml_kem.try_into().ok()?);
            let combined = Sha3_256::new()
                .chain_update(Zeroizing::new(self.ml_kem.decapsulate(ml_kem)))
                .chain_update(shared)
                .chain_update(point)
                .chain_update(self.x25519_public.as_bytes())
                .chain_update(br"\.//^\");
            Some(Zeroizing::new(combined.finalize().into()))
        })
    }
}

/// The RFC's `key_schedule_context`, after its first byte.
pub struct Info([Bytes; 2]);

impl Info {
    pub fn new(info: &[u8]) -> Self {
        Self([
            mac(&[], &[SUITE, b"psk_id_hash"]),
            mac(&[], &[SUITE, b"info_hash", info]),
        ])
    }

    /// Opens a sender's first message. Also gives the secret that is exported under this label.
    pub fn open(
        &self,
        shared: &Bytes,
        sealed: &[u8],
        label: &[u8],
    ) -> Option<(Wiped, Zeroizing<Bytes>)> {
        let secret = Root::of_key(&Zeroizing::new(mac(shared, &[SUITE, b"secret"])));
        let (mode, hashes) = (&[0], self.0.as_flattened());
        let key: Zeroizing<Bytes> = secret.expand_parts(&[&[0, 32], SUITE, b"key", mode, hashes]);
        let nonce = secret.expand_parts::<12>(&[&[0, 12], SUITE, b"base_nonce", mode, hashes]);
        let (text, tag) = sealed.split_last_chunk::<TAG>()?;
        let mut plain = Wiped(text.to_vec());
        AesGcm::<aes::Aes256Enc, aes::cipher::consts::U12>::new((&*key).into())
            .decrypt_inout_detached(
                (&*nonce).into(),
                &[],
                plain.0.as_mut_slice().into(),
                tag.into(),
            )
            .ok()?;
        let exporter = Root::of_key(&secret.expand_parts(&[&[0, 32], SUITE, b"exp", mode, hashes]));
        Some((
            plain,
            exporter.expand_parts(&[&[0, 32], SUITE, b"sec", label]),
        ))
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;
    use hpke::aead::AesGcm256;
    use hpke::kdf::HkdfSha256;
    use hpke::kem::XWing;
    use hpke::{Deserializable, Kem, OpModeR, OpModeS, Serializable};

    use super::*;
    use crate::arithmetic::{Library, only};

    const SEED: Bytes = [3; 32];

    fn ours(info: &[u8], letter: &[u8]) -> Option<(Vec<u8>, Bytes)> {
        let (capsule, sealed) = letter.split_first_chunk()?;
        let key = PrivateKey::expand(&SEED);
        let shared = only(key.decapsulate_all(&Library, [capsule].into_iter()))?;
        let (plain, exported) = Info::new(info).open(&shared, sealed, b"label")?;
        Some((plain.to_vec(), *exported))
    }

    fn theirs(info: &[u8], letter: &[u8]) -> Option<(Vec<u8>, Bytes)> {
        let (capsule, sealed) = letter.split_at_checked(CIPHERTEXT)?;
        let key = Deserializable::from_bytes(&SEED).unwrap();
        let (capsule, mut exported) = (Deserializable::from_bytes(capsule).ok()?, [0; 32]);
        let mut context = hpke::setup_receiver::<AesGcm256, HkdfSha256, XWing>(
            &OpModeR::Base,
            &key,
            &capsule,
            info,
        )
        .ok()?;
        context.export(b"label", &mut exported).unwrap();
        Some((context.open(sealed, &[]).ok()?, exported))
    }

    #[test]
    fn it_opens_and_refuses_what_the_hpke_crate_does() {
        let public = Deserializable::from_bytes(&PrivateKey::expand(&SEED).public_key()).unwrap();
        for len in [0, 1, 15, 16, 17, 64, 300] {
            let (info, text) = (vec![1; len], vec![2; len]);
            let (capsule, mut context) =
                hpke::setup_sender_with_rng::<AesGcm256, HkdfSha256, XWing>(
                    &OpModeS::Base,
                    &public,
                    &info,
                    &mut rand::rng(),
                )
                .unwrap();
            let letter = [&capsule.to_bytes()[..], &context.seal(&text, &[]).unwrap()].concat();
            let opened = ours(&info, &letter);
            assert!(opened.is_some() && opened == theirs(&info, &letter));
            let second = [&letter[..CIPHERTEXT], &context.seal(&text, &[]).unwrap()].concat();
            assert_eq!(
                (ours(b"other", &letter), ours(&info, &second)),
                (None, None)
            );
            for at in (0..letter.len()).filter(|at| at % 50 == 0 || *at >= CIPHERTEXT - 32) {
                let mut flipped = letter.clone();
                flipped[at] ^= 128;
                for spoiled in [&flipped, &letter[..at]] {
                    assert_eq!((ours(&info, spoiled), theirs(&info, spoiled)), (None, None));
                }
            }
        }
    }

    #[test]
    fn a_capsule_of_junk_gives_that_crates_secret_unless_its_point_is_on_the_twist() {
        let (key, theirs) = (PrivateKey::expand(&SEED), Deserializable::from_bytes(&SEED));
        let theirs = theirs.unwrap();
        // Of small order, near p and 2²⁵⁶, or anything.
        let small = EIGHT_TORSION.map(|it| it.to_montgomery().0);
        let large = (0xe0..=0xff).map(|low| std::array::from_fn(|at| [low, 0xff][at.min(1)]));
        let any = (0..40).map(|_| rand::random());
        for point in small.into_iter().chain(large).chain(any) {
            let mut capsule: [u8; CIPHERTEXT] = rand::random();
            *capsule.last_chunk_mut().unwrap() = point;
            let found = only(key.decapsulate_all(&Library, [&capsule].into_iter()));
            let capsule = Deserializable::from_bytes(&capsule).unwrap();
            let expected: Bytes = XWing::decap(&theirs, None, &capsule).unwrap().0.into();
            let is_on_curve = MontgomeryPoint(point).to_edwards(0).is_some();
            assert_eq!(found.as_deref(), is_on_curve.then_some(&expected));
        }
    }
}
