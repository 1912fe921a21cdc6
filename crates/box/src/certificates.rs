//! Ed25519 certificates, for the factory's chips and for the fleet's boxes.

use std::ops::Range;

use hushvault_core::charter::PublicKey;
use hushvault_protocol::secret_bytes;
use rcgen::{
    BasicConstraints, Certificate, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose,
    IsCa, Issuer, KeyPair, KeyUsagePurpose, PKCS_ED25519,
};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer};
use time::OffsetDateTime;
use zeroize::Zeroizing;

secret_bytes! {
    /// The seed of an Ed25519 key.
    SigningKey, 32
}

/// What precedes the seed in an Ed25519 private key (RFC 8410, section 7).
const PKCS8_PREFIX: [u8; 16] = [0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 4, 0x22, 4, 0x20];

const SOUND: &str = "any 32 bytes are an Ed25519 key, and the names are our own constants";

impl SigningKey {
    pub fn generate() -> Self {
        Self::new(crate::random())
    }

    pub fn public(&self) -> PublicKey {
        PublicKey(self.pair().public_key_raw().try_into().expect(SOUND))
    }

    pub fn pkcs8(&self) -> Zeroizing<PrivatePkcs8KeyDer<'static>> {
        Zeroizing::new([&PKCS8_PREFIX[..], self.expose()].concat().into())
    }

    fn pair(&self) -> Zeroizing<KeyPair> {
        Zeroizing::new(KeyPair::from_pkcs8_der_and_sign_algo(&self.pkcs8(), &PKCS_ED25519).expect(SOUND))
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
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        params.use_authority_key_identifier_extension = true;
        let root = self.key.pair();
        params.signed_by(&*key.pair(), &Issuer::from_params(&self.params, &*root)).expect(SOUND).into()
    }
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
