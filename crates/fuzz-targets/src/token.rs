//! What a caller can offer as its token.

use aws_lc_rs::signature::Ed25519KeyPair;
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use hushvault_edge::token::Issuer;
use serde_json::json;

use crate::fleet::{KEYS, MEMBERSHIP};
use crate::phone::{self, ISSUER_SEED, time_of_day};
use crate::{RAW, SEAL, Target, raw_or, tagged};

/// A token, or a header and claims on two lines that the account service then signs.
pub struct Tokens(String);

impl Default for Tokens {
    fn default() -> Self {
        Self(phone::token(0))
    }
}

impl Target for Tokens {
    fn seeds(&self) -> Vec<Vec<u8>> {
        let claims = json!({"sub": "ana", "aud": ["other", KEYS.fleet()], "exp": 2e3, "nbf": 0.5});
        let kid = &Issuer::from_seed(ISSUER_SEED).public_key().to_string()[..16];
        let header = json!({"alg": "EdDSA", "kid": kid, "crit": null});
        let scoped = |scope| {
            let mut claims = claims.clone();
            claims["scope"] = scope;
            tagged(SEAL, format!("{header}\n{claims}"))
        };
        vec![
            scoped(json!("recover move")),
            scoped(json!(["recover", "move"])),
            tagged(RAW, &self.0),
            tagged(SEAL, format!("{header}\n{claims}")),
        ]
    }

    fn run(&mut self, input: &[u8]) -> bool {
        let Ok(token) = String::from_utf8(raw_or(input, sign)) else {
            return false;
        };
        let valid = MEMBERSHIP
            .charter
            .issuers
            .verify(&token, &KEYS.fleet(), time_of_day())
            .is_ok();
        assert!(
            !valid || input[0] % 2 == SEAL || token == self.0,
            "a token was forged or respelled"
        );
        valid
    }
}

fn sign(lines: &[u8]) -> Vec<u8> {
    let parts: Vec<_> = lines
        .splitn(2, |byte| *byte == b'\n')
        .map(|part| BASE64.encode(part))
        .collect();
    let signed = parts.join(".");
    let signature = Ed25519KeyPair::from_seed_unchecked(&ISSUER_SEED)
        .unwrap()
        .sign(signed.as_bytes());
    format!("{signed}.{}", BASE64.encode(signature)).into()
}
