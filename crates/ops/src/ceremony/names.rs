//! Public keys as people pass them on: with their kind and a checksum, in Bech32m (BIP 350).

use anyhow::{Context, Result, anyhow, ensure};
use bech32::primitives::decode::CheckedHrpstring;
use bech32::{Bech32m, Hrp};
use hushvault_protocol::text::word;

#[derive(Clone, Copy, Debug, strum::Display)]
#[strum(serialize_all = "lowercase")]
pub enum KeyKind {
    Custodian,
    Chip,
    Issuer,
    Reader,
    /// The fingerprint of the pepper secret, which no order can mend.
    Pepper,
}

impl KeyKind {
    pub fn print(self, key: &[u8; 32]) -> String {
        bech32::encode::<Bech32m>(self.prefix(), key).expect("a key is short enough")
    }

    pub fn parse(self, text: &str) -> Result<[u8; 32]> {
        let prefix = self.prefix();
        let checked = CheckedHrpstring::new::<Bech32m>(word(text)).map_err(|_| {
            anyhow!("a key is mistyped; copy it again. Each {self}'s begins with {prefix}1")
        })?;
        ensure!(
            checked.hrp() == prefix,
            "a key is of another kind; each {self}'s begins with {prefix}1"
        );
        let key = Vec::from_iter(checked.byte_iter()).try_into();
        key.ok().context("a key has the wrong length")
    }

    fn prefix(self) -> Hrp {
        Hrp::parse(&self.to_string()).expect("a kind's name is a few letters")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_change_of_one_letter_is_noticed() {
        let printed = KeyKind::Chip.print(&[7; 32]);
        assert_eq!(KeyKind::Chip.parse(&printed).unwrap(), [7; 32]);
        for at in 0..printed.len() {
            for letter in ('0'..='9').chain('a'..='z') {
                let typed = format!("{}{letter}{}", &printed[..at], &printed[at + 1..]);
                assert_eq!(KeyKind::Chip.parse(&typed).is_ok(), typed == printed);
            }
        }
    }
}
