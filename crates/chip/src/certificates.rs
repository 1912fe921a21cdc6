//! Ed25519 keys, and the certificates by which a factory vouches for a chip's.

use ed25519_dalek::Signer;
use hushvault_kernel::governance::{PublicKey, Signature};
use hushvault_protocol::secret_bytes;
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, IsCa, Issuer, KeyPair,
    PKCS_ED25519,
};
use rustls::pki_types::PrivatePkcs8KeyDer;
use zeroize::Zeroizing;

/// The name in every chip's certificate. The key, not the name, identifies a chip.
pub const CHIP_NAME: &str = "chip.hushvault.internal";

secret_bytes! {
    /// The seed of an Ed25519 key.
    SigningKey, 32
}

/// What precedes the seed in an Ed25519 private key (RFC 8410, section 7).
const PKCS8_PREFIX: [u8; 16] = [
    0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 4, 0x22, 4, 0x20,
];

/// What precedes the key in an Ed25519 `SubjectPublicKeyInfo` (RFC 8410, section 4).
const SPKI_PREFIX: [u8; 12] = [0x30, 0x2a, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 3, 0x21, 0];

const SOUND: &str = "any 32 bytes are an Ed25519 key, and the names are our own constants";

impl SigningKey {
    pub fn generate() -> Self {
        Self::new(crate::random())
    }

    pub fn public(&self) -> PublicKey {
        PublicKey(self.pair().public_key_raw().try_into().expect(SOUND))
    }

    pub fn sign(&self, message: &[u8]) -> Signature {
        let key = ed25519_dalek::SigningKey::from_bytes(self.expose());
        Signature(key.sign(message).to_bytes())
    }

    pub fn pkcs8(&self) -> Zeroizing<PrivatePkcs8KeyDer<'static>> {
        Zeroizing::new([&PKCS8_PREFIX[..], self.expose()].concat().into())
    }

    fn pair(&self) -> Zeroizing<KeyPair> {
        Zeroizing::new(
            KeyPair::from_pkcs8_der_and_sign_algo(&self.pkcs8(), &PKCS_ED25519).expect(SOUND),
        )
    }
}

/// In DER: the chip's certificate, and the factory's root. The root depends on its key alone, so all of a
/// factory's chips have the same bytes.
pub(crate) fn certify(chip: &SigningKey, factory: &SigningKey) -> (Vec<u8>, Vec<u8>) {
    let mut root = named("Hushvault chip factory");
    root.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));

    let mut leaf = named(CHIP_NAME);
    leaf.subject_alt_names = vec![rcgen::SanType::DnsName(CHIP_NAME.try_into().expect(SOUND))];

    let factory = factory.pair();
    let leaf = leaf.signed_by(&*chip.pair(), &Issuer::from_params(&root, &*factory));
    let root = root.self_signed(&*factory).expect(SOUND);
    (leaf.expect(SOUND).der().to_vec(), root.der().to_vec())
}

pub fn ed25519_key(spki: &[u8]) -> Option<PublicKey> {
    spki.strip_prefix(&SPKI_PREFIX)?
        .try_into()
        .ok()
        .map(PublicKey)
}

/// Valid for ever, since no clock is believed.
fn named(name: &str) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, name);
    params.not_before = rcgen::date_time_ymd(1970, 1, 1);
    params.not_after = rcgen::date_time_ymd(9999, 12, 31);
    params
}
