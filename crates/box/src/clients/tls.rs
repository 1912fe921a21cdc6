//! The TLS that clients see. It ends here, inside the box.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use hushvault_core::keys::Keys;
use hushvault_protocol::wire::{OVERLOAD_ALERT, SERVER_NAME};
use rustls::crypto::aws_lc_rs::cipher_suite::{
    TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384, TLS13_CHACHA20_POLY1305_SHA256,
};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::{NamedGroup, ServerConfig};
use socket2::SockRef;
use tokio::net::TcpStream;

use crate::certificates::{Authority, SigningKey, forbid_resumption};

/// A leaf is valid for this long on either side of its making, since phones' clocks err both ways.
const LEAF_REACH: Duration = Duration::from_secs(2 * 24 * 3600);

/// The certificate that clients pin, in PEM.
pub fn fleet_root(keys: &Keys) -> String {
    Authority::of_fleet(keys).certificate().pem()
}

/// TLS settings with a fresh leaf under the fleet's root.
pub fn client_facing_tls(keys: &Keys, now: SystemTime) -> Arc<ServerConfig> {
    let key = SigningKey::generate();
    let leaf = Authority::of_fleet(keys).certify(
        &key,
        SERVER_NAME,
        (now - LEAF_REACH).into()..(now + LEAF_REACH).into(),
    );
    let kx_groups = vec![aws_lc_rs::kx_group::X25519MLKEM768, aws_lc_rs::kx_group::X25519];
    // A connection is nearly all handshake, whose cost is its hash. This suite pairs a 256-bit key with
    // SHA-256, which processors do in hardware.
    let cipher_suites =
        vec![TLS13_CHACHA20_POLY1305_SHA256, TLS13_AES_256_GCM_SHA384, TLS13_AES_128_GCM_SHA256];
    let provider = CryptoProvider { kx_groups, cipher_suites, ..aws_lc_rs::default_provider() };
    let mut config = ServerConfig::builder_with_provider(provider.into())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .and_then(|config| {
            config.with_no_client_auth().with_single_cert(vec![leaf], key.pkcs8().clone_key().into())
        })
        .expect("the provider has TLS 1.3, and the leaf was made for this key");
    config.ignore_client_order = true;
    forbid_resumption(&mut config);
    Arc::new(config)
}

/// Turns a connection away before its handshake, with the alert that clients take for `overload`.
pub fn turn_away(tcp: TcpStream) {
    // A fresh socket has room for these, and if it has failed there is nobody to tell.
    SockRef::from(&tcp).send(&OVERLOAD_ALERT).ok();
}

/// A metric's label for a completed handshake.
pub fn group(session: &rustls::CommonState) -> &'static str {
    match session.negotiated_key_exchange_group().map(|group| group.name()) {
        Some(NamedGroup::X25519MLKEM768) => "x25519mlkem768",
        _ => "x25519",
    }
}
