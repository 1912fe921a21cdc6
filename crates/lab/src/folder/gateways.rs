//! What a rehearsal's gateways need: keys that the boxes know, a secret for passes, and a certificate in place of one from a public CA.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use hushvault_edge::pass::PassSecret;
use hushvault_link::handshake::{GatewayId, LinkKey};
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};

use super::{Folder, Layout, Member};
use crate::files;

pub const PASS_SECRETS: &str = "passes.json";
pub const CERTIFICATE: &str = "certificate.pem";
pub const KEY: &str = "key.pem";
pub const LINK_KEY: &str = "link.key";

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

    /// What the boxes' configs list. It makes the keys that are missing, as all are in a folder from release 0.1.0.
    pub fn gateway_ids(&self, layout: &Layout) -> Result<Vec<GatewayId>> {
        let key = |number| self.home_of(Member::Gateway(number)).join(LINK_KEY);
        let keys = (0..layout.gateways.len()).map(key);
        keys.chain([self.0.join(LINK_KEY)])
            .map(|path| id_of(&path))
            .collect()
    }

    /// A key that the boxes know, and no gateway uses.
    pub fn spare_gateway_key(&self) -> Result<LinkKey> {
        files::read(&self.0.join(LINK_KEY))
    }

    /// The programs of release 0.1.0 have no keys, and refuse a config that names any.
    pub(crate) fn fit_configs_to(&self, gateway_program: &Path, layout: &Layout) -> Result<()> {
        let help = Command::new(gateway_program).arg("--help").output();
        let help = help.with_context(|| format!("cannot run {}", gateway_program.display()))?;
        if !help.status.success() || String::from_utf8_lossy(&help.stdout).contains("link_key") {
            return Ok(());
        }
        for member in layout.members() {
            let config = fs::read_to_string(self.config_of(member))?;
            let is_new =
                |line: &str| line.starts_with("gateways = [") || line.starts_with("link_key = ");
            let known = config.split_inclusive('\n').filter(|line| !is_new(line));
            self.write_config(member, known.collect())?;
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

fn id_of(path: &Path) -> Result<GatewayId> {
    if !path.exists() {
        files::create_secret(path, &LinkKey::new(rand::random()))?;
    }
    Ok(files::read::<LinkKey>(path)?.id())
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
