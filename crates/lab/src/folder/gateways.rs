//! What a rehearsal's gateways need: a secret for passes, and a certificate in place of one from a public CA.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use hushvault_edge::pass::PassSecret;
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};

use super::{Folder, Layout, Member};
use crate::files;

pub const PASS_SECRETS: &str = "passes.json";
pub const CERTIFICATE: &str = "certificate.pem";
pub const KEY: &str = "key.pem";

impl Folder {
    pub(super) fn lay_out_gateways(&self, layout: &Layout) -> Result<()> {
        let secrets = [PassSecret::new(rand::random())];
        files::create_secret(&self.0.join(PASS_SECRETS), &secrets)?;
        let root = root()?;
        fs::write(self.gateway_roots_path(), root.pem())?;
        for (number, place) in layout.gateways.iter().enumerate() {
            let home = self.home_of(Member::Gateway(number));
            fs::create_dir_all(&home)?;
            files::create_secret(&home.join(PASS_SECRETS), &secrets)?;
            let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
            let certificate = request(&place.host)?.signed_by(&key, &root)?;
            fs::write(home.join(CERTIFICATE), certificate.pem())?;
            files::create_private(&home.join(KEY), key.serialize_pem().as_bytes())?;
            self.write_config(
                Member::Gateway(number),
                layout.gateway_config(number).to_toml()?,
            )?;
        }
        Ok(())
    }

    /// The root of the gateways' certificates. Its key was thrown away.
    pub fn gateway_roots_path(&self) -> PathBuf {
        self.0.join("gateway-roots.pem")
    }

    pub fn pass_secret(&self) -> Result<PassSecret> {
        let secrets: Vec<PassSecret> = files::read(&self.0.join(PASS_SECRETS))?;
        secrets
            .into_iter()
            .next_back()
            .with_context(|| format!("{PASS_SECRETS} lists no secret"))
    }
}

/// Keys are ECDSA on P-256, which every browser accepts.
fn root() -> Result<CertifiedIssuer<'static, KeyPair>> {
    let mut params = CertificateParams::default();
    params
        .distinguished_name
        .push(DnType::CommonName, "Hushvault rehearsal root");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    Ok(CertifiedIssuer::self_signed(
        params,
        KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?,
    )?)
}

fn request(host: &str) -> Result<CertificateParams> {
    let mut params = CertificateParams::new([host.trim_matches(['[', ']']).to_owned()])
        .with_context(|| format!("`{host}` cannot be named in a certificate"))?;
    params
        .distinguished_name
        .push(DnType::CommonName, "Hushvault rehearsal gateway");
    params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    params.use_authority_key_identifier_extension = true;
    Ok(params)
}
