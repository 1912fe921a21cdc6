//! Two ways back to a backup key that need no vault: a recovery code, and a copy under a passkey's secret.
//!
//! Both are frozen by `docs/backup-vectors.json`.

use bech32::{Bech32m, Hrp};
use hushvault_protocol::exchange::WrappedKey;
use sha2::{Digest, Sha256};
use zeroize::Zeroizing;

use crate::spelling::spelt;
use crate::{BackupKey, Spelling, Stretched};

const PREFIX: Hrp = Hrp::parse_unchecked("hv");
/// No code takes this many bytes, however it is spaced.
const LONGEST_TEXT: usize = 1000;

/// The key in Bech32m (BIP 350), without the separator: 15 groups of four capitals and digits.
pub fn code_for(key: &BackupKey) -> Zeroizing<String> {
    let encoded = bech32::encode_upper::<Bech32m>(PREFIX, key.expose());
    let encoded = Zeroizing::new(encoded.expect("a key is short enough"));
    let mut code = Zeroizing::new(String::with_capacity(80));
    for (at, character) in encoded.chars().filter(|it| *it != '1').enumerate() {
        code.extend((at > 0 && at % 4 == 0).then_some('-'));
        code.push(character);
    }
    code
}

/// Takes a code in any case and with any spacing, and O for 0, or I or 1 for L. Any four typos are noticed.
pub fn key_in_code(typed: &str) -> Option<BackupKey> {
    if typed.len() > LONGEST_TEXT {
        return None;
    }
    let plain = plain(typed);
    let encoded = Zeroizing::new(["hv1", plain.strip_prefix("hv")?].concat());
    let bytes = Zeroizing::new(bech32::decode(&encoded).ok()?.1);
    let key = BackupKey::new(bytes[..].try_into().ok()?);
    // The decoder also takes the older checksum, and any padding.
    (self::plain(&code_for(&key)) == plain).then_some(key)
}

fn plain(typed: &str) -> Zeroizing<String> {
    let folded = spelt(typed, Spelling::Folded);
    let mut plain = Zeroizing::new(String::with_capacity(folded.len()));
    let characters = folded.chars().filter(char::is_ascii_alphanumeric);
    plain.extend(characters.map(|it| match it.to_ascii_lowercase() {
        'o' => '0',
        'i' | '1' => 'l',
        other => other,
    }));
    plain
}

/// `secret` is the output of WebAuthn's PRF. The result is no secret, so any server may keep it.
pub fn wrap(key: &BackupKey, secret: &[u8; 32]) -> String {
    hex::encode(wrapper(secret).wrap(key).expose())
}

pub fn unwrap(wrapped: &str, secret: &[u8; 32]) -> Option<BackupKey> {
    let mut bytes = [0; _];
    hex::decode_to_slice(wrapped.trim(), &mut bytes).ok()?;
    wrapper(secret).unwrap(&WrappedKey::new(bytes)).ok()
}

fn wrapper(secret: &[u8; 32]) -> Stretched {
    let hash = Sha256::new_with_prefix("hushvault v7 passkey").chain_update(secret);
    Stretched::from_output(&Zeroizing::new(hash.finalize().into()))
}
