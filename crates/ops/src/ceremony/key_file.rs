//! Where a custodian keeps their key: in a plain file, in an OpenSSH file with a passphrase, or behind `ssh-agent`.
//!
//! All three make the same Ed25519 signature, so a box cannot tell them apart.

use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use hushvault_kernel::governance::{PublicKey, Signature};
use ssh_key::PrivateKey;
use ssh_key::encoding::{Decode, Decoder, Encode};
use zeroize::Zeroizing;

use super::{Custodian, KeyKind};
use crate::files;

/// Two message numbers of the SSH agent protocol.
const SIGN_REQUEST: u8 = 13;
const SIGN_RESPONSE: u8 = 14;
const MAX_RESPONSE: u64 = 1024;

pub struct KeyFile {
    public: PublicKey,
    secret: Secret,
}

enum Secret {
    Plain(Custodian),
    OpenSsh(Box<PrivateKey>),
    /// The file is only the public half.
    InAgent(Box<ssh_key::PublicKey>),
}

impl KeyFile {
    /// It asks for no passphrase, so that a key can be checked before anyone types one.
    pub fn read(path: &Path) -> Result<Self> {
        let text = files::read_text(path)?;
        let unfit = || {
            format!(
                "{} is no key from `hushvault make custodian` or `ssh-keygen -t ed25519`",
                path.display()
            )
        };
        let text = text.trim();
        let (public, secret) = if text.starts_with('"') {
            let custodian: Custodian = files::parse(path, text.as_bytes())?;
            (custodian.public_key(), Secret::Plain(custodian))
        } else if text.starts_with("-----BEGIN") {
            let key = PrivateKey::from_openssh(text).with_context(unfit)?;
            (ed25519(key.public_key())?, Secret::OpenSsh(key.into()))
        } else {
            let key = ssh_key::PublicKey::from_openssh(text)
                .ok()
                .with_context(unfit)?;
            (ed25519(&key)?, Secret::InAgent(key.into()))
        };
        Ok(Self { public, secret })
    }

    pub fn public_key(&self) -> PublicKey {
        self.public
    }

    pub fn sign(&self, digest: &[u8; 32]) -> Result<Signature> {
        let signature = match &self.secret {
            Secret::InAgent(key) => ask_agent(key, digest).context(
                "this is a public key, and ssh-agent did not sign for it; `ssh-add` the private one, or give that as --key",
            )?,
            _ => self.unlock()?.sign(digest),
        };
        ensure!(
            self.public.signed(digest, &signature),
            "the key made a wrong signature"
        );
        Ok(signature)
    }

    /// Asks on the terminal for the passphrase, if there is one.
    pub fn unlock(&self) -> Result<Custodian> {
        let key = match &self.secret {
            Secret::Plain(custodian) => return Ok(custodian.clone()),
            Secret::InAgent(_) => {
                bail!("a key in ssh-agent signs only through `hushvault order sign`")
            }
            Secret::OpenSsh(key) if key.is_encrypted() => {
                let question = format!(
                    "Passphrase for {}: ",
                    KeyKind::Custodian.print(&self.public.0)
                );
                let passphrase = rpassword::prompt_password(question).map(Zeroizing::new).context(
                    "cannot ask for the passphrase on a terminal; `ssh-add` the key, and give its .pub file",
                )?;
                &key.decrypt(&*passphrase)
                    .ok()
                    .context("the passphrase is wrong")?
            }
            Secret::OpenSsh(key) => &**key,
        };
        let pair = key
            .key_data()
            .ed25519()
            .context("the key's two halves are of different kinds")?;
        Ok(Custodian::new(*pair.private.as_ref()))
    }
}

fn ed25519(key: &ssh_key::PublicKey) -> Result<PublicKey> {
    // A FIDO token adds a counter to what it signs, and no box reads that form.
    let point = key.key_data().ed25519().context(
        "a custodian's key must come from `ssh-keygen -t ed25519`; no other type works, nor `ed25519-sk`",
    )?;
    Ok(PublicKey(point.0))
}

fn ask_agent(key: &ssh_key::PublicKey, digest: &[u8; 32]) -> Result<Signature> {
    let socket = std::env::var_os("SSH_AUTH_SOCK").context("SSH_AUTH_SOCK is not set")?;
    let mut agent = UnixStream::connect(socket)?;
    let mut request = vec![SIGN_REQUEST];
    key.to_bytes()?.encode(&mut request)?;
    digest.as_slice().encode(&mut request)?;
    // No flags.
    0u32.encode(&mut request)?;
    agent.write_all(&request.encode_vec()?)?;

    // There is no time limit, since the agent may wait for a PIN or a touch.
    let mut length = [0; 4];
    agent.read_exact(&mut length)?;
    let mut response = Vec::new();
    let length = u64::from(u32::from_be_bytes(length)).min(MAX_RESPONSE);
    agent.take(length).read_to_end(&mut response)?;
    let Some((&SIGN_RESPONSE, rest)) = response.split_first() else {
        bail!("it does not hold the key, or was told not to use it");
    };
    let signature = Decoder::from_bytes(rest)?.read_prefixed(ssh_key::Signature::decode)?;
    Ok(Signature(signature.as_bytes().try_into()?))
}
