//! The issuer's private key in the forms that JWT libraries read.

use anyhow::Result;
use aws_lc_rs::signature::Ed25519KeyPair;
use base64::Engine;
use base64::engine::general_purpose::{STANDARD, URL_SAFE_NO_PAD};
use hushvault_edge::token::{Issuer, IssuerSeed};
use zeroize::Zeroizing;

/// PKCS #8 (RFC 8410), whose 48 bytes fill exactly one line.
pub fn pem(issuer: &Issuer) -> Result<Zeroizing<String>> {
    let seed = IssuerSeed::from(issuer.clone());
    let der = Ed25519KeyPair::from_seed_unchecked(seed.expose())?.to_pkcs8v1()?;
    let line = Zeroizing::new(STANDARD.encode(der));
    let label = "PRIVATE KEY";
    Ok(format!(
        "-----BEGIN {label}-----\n{}\n-----END {label}-----\n",
        *line
    )
    .into())
}

/// RFC 8037, with the `kid` that tokens must have.
pub fn jwk(issuer: &Issuer) -> Zeroizing<String> {
    let public = issuer.public_key();
    let jwk = serde_json::json!({
        "kty": "OKP",
        "crv": "Ed25519",
        "alg": "EdDSA",
        "kid": hex::encode(&public.0[..8]),
        "x": URL_SAFE_NO_PAD.encode(public.0),
        "d": URL_SAFE_NO_PAD.encode(IssuerSeed::from(issuer.clone()).expose()),
    });
    format!("{jwk}\n").into()
}
