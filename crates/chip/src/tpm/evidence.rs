//! How a blank chip proves that its identity key belongs to an approved release on a genuine TPM.
//!
//! 1. The maker's certificate vouches for the TPM's *endorsement key*.
//! 2. That key can only decrypt. So the verifier encrypts a challenge to it, which a TPM opens only if it also
//!    holds the *attestation key* that the challenge names (`TPM2_MakeCredential`).
//! 3. The attestation key signs only what the TPM itself says. It has quoted the measurement, with the identity
//!    and a *witness*: a key that the release made in this boot, and never stores.
//! 4. The witness signs what the challenge held, with a [`Claim`].
//!
//! The quote is made once, before the chip caps the register, so it has no nonce, and the witness supplies the
//! freshness. The identity's key cannot. An operator can have a blank chip join a fleet of their own, which approves
//! a release that gives that key away, and any program on the host can have the TPM open a challenge.
//!
//! Checking takes no TPM, so a custodian's laptop can do it.

use std::io;

use aws_lc_rs::cipher::{AES_128, EncryptingKey, EncryptionContext, UnboundCipherKey};
use aws_lc_rs::encoding::AsDer;
use aws_lc_rs::hmac;
use aws_lc_rs::rsa::{
    OAEP_SHA256_MGF1SHA256, OaepPublicEncryptingKey, PublicEncryptingKey, PublicKeyComponents,
};
use aws_lc_rs::signature::{ECDSA_P256_SHA256_FIXED, UnparsedPublicKey};
use hushvault_kernel::governance::{PublicKey, Signature};
use hushvault_kernel::releases::{Approvals, Measurement};
use hushvault_protocol::{FleetId, public_bytes};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, UnixTime};
use serde::{Deserialize, Serialize};

use super::boot::Registers;
use super::bus::{Tpm, TpmConfig, sha256};
use crate::error::{ChipError, Result};
use crate::files::read_plain;

/// The `TPMT_PUBLIC` of an attestation key, up to its point: ECC, named by SHA-256; fixedTPM, fixedParent,
/// sensitiveDataOrigin, userWithAuth, noDA, restricted and sign; no policy; ECDSA with SHA-256 on P-256.
///
/// The verifier names the key from these bytes, so a key that could sign a forged quote opens no challenge.
pub(super) const ATTESTATION_KEY: [u8; 20] = [
    0, 0x23, 0, 0x0b, 0, 0x05, 0x04, 0x72, 0, 0, 0, 0x10, 0, 0x18, 0, 0x0b, 0, 0x03, 0, 0x10,
];

/// `TPM_GENERATED_VALUE`, which a restricted key signs for nobody but the TPM, and `TPM_ST_ATTEST_QUOTE`.
const QUOTE_HEAD: [u8; 6] = [0xff, b'T', b'C', b'G', 0x80, 0x18];

/// The purpose tcg-kp-EKCertificate, 2.23.133.8.1.
const ENDORSEMENT: &[u8] = &[0x67, 0x81, 0x05, 0x08, 0x01];

public_bytes! {
    /// A point on P-256: x, then y.
    AttestationKey, 64
}

public_bytes! {
    /// What a challenge held.
    Opened, 32
}

/// What the release that was quoted says, in the very boot that was quoted.
#[derive(Clone, Copy, Debug, Serialize)]
pub enum Claim {
    /// "I have joined no fleet."
    Blank,
    /// "I have joined no fleet, and the TLS connection with this channel binding ends in me."
    Requesting([u8; 32]),
    /// "I have made this fleet's secrets."
    Founded(FleetId),
}

impl Claim {
    pub fn digest(&self, opened: &Opened) -> [u8; 32] {
        blake3::derive_key(
            "hushvault 1 witness",
            &hushvault_kernel::encode(&(self, opened)),
        )
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Answer {
    pub opened: Opened,
    /// The witness's, on a claim.
    pub signature: Signature,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Quote {
    pub key: AttestationKey,
    /// A `TPMS_ATTEST`.
    pub attest: Vec<u8>,
    /// ECDSA's r, then s.
    pub signature: Signature,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Evidence {
    pub identity: PublicKey,
    pub witness: PublicKey,
    pub measurement: Measurement,
    /// In DER: the endorsement key's, then any between it and the maker's root.
    pub certificates: Vec<Vec<u8>>,
    pub quote: Quote,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Challenge {
    pub credential: Vec<u8>,
    pub secret: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unproven {
    #[error("no maker that the charter names vouches for the chip's TPM ({0})")]
    Maker(String),
    #[error("the chip runs {0}, which is not an approved release")]
    Release(Measurement),
    #[error("the TPM's quote is forged, or is about another chip or release")]
    Quote,
    #[error("the evidence is another chip's")]
    OtherChip,
    #[error("the quote does not come from the TPM that the maker vouched for")]
    Answer,
    #[error(
        "the evidence is replayed or relayed, or the chip has joined a fleet since it was made"
    )]
    Witness,
}

/// Evidence that holds if the chip can answer the challenge.
pub struct Pending {
    pub challenge: Challenge,
    identity: PublicKey,
    witness: PublicKey,
    expected: blake3::Hash,
}

impl Pending {
    /// The identity that is now proven.
    pub fn conclude(&self, answer: Answer, claim: Claim) -> Result<PublicKey, Unproven> {
        if self.expected != answer.opened.0 {
            return Err(Unproven::Answer);
        }
        let is_witnessed = self
            .witness
            .signed(&claim.digest(&answer.opened), &answer.signature);
        if is_witnessed {
            Ok(self.identity)
        } else {
            Err(Unproven::Witness)
        }
    }
}

impl Evidence {
    /// `makers` are root certificates in PEM.
    pub fn check(&self, makers: &[String], approvals: &Approvals) -> Result<Pending, Unproven> {
        if !approvals.cover(self.measurement) {
            return Err(Unproven::Release(self.measurement));
        }
        self.check_quote().ok_or(Unproven::Quote)?;
        let endorsement = endorsement_key(&self.certificates, makers)
            .map_err(|error| Unproven::Maker(error.to_string()))?;
        let secret = crate::random();
        let challenge = make_credential(&endorsement, &self.quote.key, &secret);
        let challenge = challenge.ok_or_else(|| Unproven::Maker("its key is not RSA".into()))?;
        Ok(Pending {
            challenge,
            identity: self.identity,
            witness: self.witness,
            expected: secret.into(),
        })
    }

    fn check_quote(&self) -> Option<()> {
        let Quote {
            key,
            attest,
            signature,
        } = &self.quote;
        let key = UnparsedPublicKey::new(&ECDSA_P256_SHA256_FIXED, [&[4][..], &key.0].concat());
        key.verify(attest, &signature.0).ok()?;
        let (signer, rest) = attest.strip_prefix(&QUOTE_HEAD)?.split_first_chunk()?;
        let rest = rest.get(u16::from_be_bytes(*signer).into()..)?;
        let rest = rest.strip_prefix(&sized(&subject(&self.identity, &self.witness))[..])?;
        // After the TPM's clock and the version of its firmware come the registers, and nothing else.
        let quoted = rest.get(17 + 8..)?;
        let mut readings = Registers::ALL.iter().map(|it| it.demand(self.measurement));
        readings
            .any(|it| *quoted == [&it.selection()[..], &sized(&it.digest())].concat())
            .then_some(())
    }
}

/// For inspectors: the certificates for the key that this TPM has just proved to hold. It writes nothing.
pub fn inspect(config: &TpmConfig) -> Result<Vec<Vec<u8>>> {
    endorsement(&mut *super::connect(&config.connection)?, config)
}

/// Ties all that follows to the TPM's endorsement key, and returns the certificates for that key.
pub(super) fn endorsement(tpm: &mut dyn Tpm, config: &TpmConfig) -> Result<Vec<Vec<u8>>> {
    let modulus = tpm.endorse()?;
    // A maker vouches for every TPM that it sold, even one on a workbench, which quotes whatever it is told. So a
    // charter may name instead those who inspect hosts, and their certificate is not in the TPM.
    let mut certificates = Vec::new();
    if config.certificate.is_none() {
        certificates.push(tpm.endorsement_certificate()?);
    }
    for path in config.certificate.iter().chain(&config.intermediates) {
        let failed = ChipError::at(path);
        let pem = read_plain(path).and_then(|bytes| Ok(hushvault_protocol::text::clean(&bytes)?));
        for certificate in CertificateDer::pem_slice_iter(pem.map_err(failed)?.as_bytes()) {
            let certificate = certificate.map_err(|error| failed(io::Error::other(error)))?;
            certificates.push(certificate.to_vec());
        }
    }
    // Otherwise one TPM could pass the verifier's challenge, and another get the root.
    first_is_for(&certificates, &modulus).ok_or(ChipError::OtherKey)?;
    Ok(certificates)
}

fn first_is_for(certificates: &[Vec<u8>], n: &[u8]) -> Option<()> {
    let key: PublicEncryptingKey = PublicKeyComponents { n, e: &[1, 0, 1] }.try_into().ok()?;
    let leaf = CertificateDer::from(&certificates.first()?[..]);
    let leaf = webpki::EndEntityCert::try_from(&leaf).ok()?;
    (key.as_der().ok()?.as_ref() == leaf.subject_public_key_info().as_ref()).then_some(())
}

/// The first certificate's key as a `SubjectPublicKeyInfo`, if the rest lead from it to one of `makers`.
pub fn endorsement_key(
    certificates: &[Vec<u8>],
    makers: &[String],
) -> Result<Vec<u8>, webpki::Error> {
    let roots: Vec<_> = makers
        .iter()
        .flat_map(|pem| CertificateDer::from_pem_slice(pem.as_bytes()))
        .collect();
    let roots: Vec<_> = roots
        .iter()
        .flat_map(webpki::anchor_from_trusted_cert)
        .collect();
    let chain: Vec<_> = certificates
        .iter()
        .map(|der| CertificateDer::from(&der[..]))
        .collect();
    let (leaf, between) = chain.split_first().ok_or(webpki::Error::BadDer)?;
    let leaf = webpki::EndEntityCert::try_from(leaf)?;
    let algorithms = webpki::ALL_VERIFICATION_ALGS;
    let purpose = webpki::KeyUsage::required_if_present(ENDORSEMENT);
    let now = UnixTime::now();
    leaf.verify_for_usage(algorithms, &roots, between, now, purpose, None, None)?;
    Ok(leaf.subject_public_key_info().to_vec())
}

pub(super) fn subject(identity: &PublicKey, witness: &PublicKey) -> [u8; 32] {
    blake3::derive_key(
        "hushvault 1 quoted identity",
        &[identity.0, witness.0].concat(),
    )
}

/// A `TPM2B`.
fn sized(bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u16).to_be_bytes()[..], bytes].concat()
}

/// TPM 2.0 Library, part 1, section 24, for the standard RSA endorsement key.
fn make_credential(
    endorsement: &[u8],
    key: &AttestationKey,
    secret: &[u8; 32],
) -> Option<Challenge> {
    let (x, y) = key.0.split_at(32);
    let name = [
        &[0, 0x0b][..],
        &sha256(&[&ATTESTATION_KEY, &sized(x), &sized(y)]),
    ]
    .concat();
    let seed: [u8; 32] = crate::random();
    // KDFa, of which one block is enough.
    let derive = |label: &[u8], context: &[u8], bits: u32| {
        let input = [
            &1_u32.to_be_bytes()[..],
            label,
            context,
            &bits.to_be_bytes(),
        ]
        .concat();
        hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &seed), &input)
    };
    let cipher =
        UnboundCipherKey::new(&AES_128, &derive(b"STORAGE\0", &name, 128).as_ref()[..16]).ok()?;
    let (mut hidden, zero_iv) = (sized(secret), EncryptionContext::Iv128([0; 16].into()));
    EncryptingKey::cfb128(cipher)
        .ok()?
        .less_safe_encrypt(&mut hidden, zero_iv)
        .ok()?;
    let integrity = hmac::Key::new(hmac::HMAC_SHA256, derive(b"INTEGRITY\0", &[], 256).as_ref());
    let tag = hmac::sign(&integrity, &[&hidden[..], &name].concat());

    let endorsement =
        OaepPublicEncryptingKey::new(PublicEncryptingKey::from_der(endorsement).ok()?).ok()?;
    let mut room = vec![0; endorsement.ciphertext_size()];
    let wrapped = endorsement
        .encrypt(
            &OAEP_SHA256_MGF1SHA256,
            &seed,
            &mut room,
            Some(b"IDENTITY\0"),
        )
        .ok()?;
    Some(Challenge {
        credential: [sized(tag.as_ref()), hidden].concat(),
        secret: wrapped.to_vec(),
    })
}
