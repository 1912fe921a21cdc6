//! Ed25519 certificates, for the factory's chips and for the fleet's boxes.

use std::ops::Range;

use aws_lc_rs::signature::Ed25519KeyPair;
use hushvault_kernel::charter::{PublicKey, Signature};
use hushvault_kernel::keys::Keys;
use hushvault_protocol::secret_bytes;
use rcgen::{
    BasicConstraints, Certificate, CertificateParams, DistinguishedName, DnType,
    ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose, PKCS_ED25519,
};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer};
use time::OffsetDateTime;
use zeroize::Zeroizing;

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
        let pair = Ed25519KeyPair::from_seed_unchecked(self.expose()).expect(SOUND);
        Signature(
            pair.sign(message)
                .as_ref()
                .try_into()
                .expect("an Ed25519 signature has 64 bytes"),
        )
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

/// A root. Its certificate depends on its key and name alone, so every box makes the same bytes.
pub struct Authority {
    key: SigningKey,
    params: CertificateParams,
}

impl Authority {
    pub fn new(key: SigningKey, name: &str) -> Self {
        let mut params = named(name, forever());
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        Self { key, params }
    }

    /// The root that the fleet's id commits to.
    pub fn of_fleet(keys: &Keys) -> Self {
        Self::new(SigningKey::new(*keys.root_seed()), "Hushvault fleet root")
    }

    pub fn public(&self) -> PublicKey {
        self.key.public()
    }

    /// A digest is too short to be a certificate, so this cannot be made to issue one.
    pub fn sign(&self, digest: &[u8; 32]) -> Signature {
        self.key.sign(digest)
    }

    pub fn certificate(&self) -> Certificate {
        self.params.self_signed(&*self.key.pair()).expect(SOUND)
    }

    pub fn certify(
        &self,
        key: &SigningKey,
        host: &str,
        valid: Range<OffsetDateTime>,
    ) -> CertificateDer<'static> {
        let mut params = named(host, valid);
        params.subject_alt_names = vec![rcgen::SanType::DnsName(host.try_into().expect(SOUND))];
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![
            ExtendedKeyUsagePurpose::ServerAuth,
            ExtendedKeyUsagePurpose::ClientAuth,
        ];
        params.use_authority_key_identifier_extension = true;
        let root = self.key.pair();
        params
            .signed_by(&*key.pair(), &Issuer::from_params(&self.params, &*root))
            .expect(SOUND)
            .into()
    }
}

pub fn ed25519_key(spki: &[u8]) -> Option<PublicKey> {
    spki.strip_prefix(&SPKI_PREFIX)?
        .try_into()
        .ok()
        .map(PublicKey)
}

/// Every connection shows a certificate and makes fresh keys. With no tickets there is no 0-RTT to replay.
pub fn forbid_resumption(config: &mut rustls::ServerConfig) {
    config.session_storage = std::sync::Arc::new(rustls::server::NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    config.max_early_data_size = 0;
}

/// For certificates that must not depend on a clock.
pub fn forever() -> Range<OffsetDateTime> {
    rcgen::date_time_ymd(1970, 1, 1)..rcgen::date_time_ymd(9999, 12, 31)
}

fn named(name: &str, valid: Range<OffsetDateTime>) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, name);
    (params.not_before, params.not_after) = (valid.start, valid.end);
    params
}
