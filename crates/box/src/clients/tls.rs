//! The TLS that clients see. It ends here, inside the box.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use hushvault_core::keys::Keys;
use hushvault_protocol::wire::{NO_MAJORITY_ALERT, OVERLOAD_ALERT, Refusal, SERVER_NAME};
use rustls::crypto::aws_lc_rs::cipher_suite::{
    TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384, TLS13_CHACHA20_POLY1305_SHA256,
};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::{NamedGroup, ServerConfig};
use socket2::SockRef;
use tokio::net::TcpStream;
use tokio_rustls::TlsAcceptor;

use crate::certificates::{Authority, SigningKey, forbid_resumption};

/// A leaf is valid for this long on either side of its making, since phones' clocks err both ways.
const LEAF_REACH: Duration = Duration::from_secs(2 * 24 * 3600);
const LEAF_RENEWAL: Duration = Duration::from_secs(3600);

/// A box's certificate, which it renews by itself since it holds the root's key.
pub struct Leaf {
    keys: Arc<Keys>,
    post_quantum_only: bool,
    made: SystemTime,
    config: Arc<ServerConfig>,
}

impl Leaf {
    pub fn new(keys: Arc<Keys>, post_quantum_only: bool, now: SystemTime) -> Self {
        Self { config: client_facing_tls(&keys, post_quantum_only, now), keys, post_quantum_only, made: now }
    }

    pub fn acceptor(&self) -> TlsAcceptor {
        self.config.clone().into()
    }

    pub fn renew_if_due(&mut self, now: SystemTime) {
        // An error means that the clock was set back, which also calls for a new leaf.
        if now.duration_since(self.made).map_or(true, |age| age >= LEAF_RENEWAL) {
            *self = Self::new(self.keys.clone(), self.post_quantum_only, now);
            tracing::info!("renewed the certificate");
        }
    }
}

/// The certificate that clients pin, in PEM.
pub fn fleet_root(keys: &Keys) -> String {
    Authority::of_fleet(keys).certificate().pem()
}

/// TLS settings with a fresh leaf under the fleet's root.
pub fn client_facing_tls(keys: &Keys, post_quantum_only: bool, now: SystemTime) -> Arc<ServerConfig> {
    let key = SigningKey::generate();
    let leaf = Authority::of_fleet(keys).certify(
        &key,
        SERVER_NAME,
        (now - LEAF_REACH).into()..(now + LEAF_REACH).into(),
    );
    let mut kx_groups = vec![aws_lc_rs::kx_group::X25519MLKEM768];
    kx_groups.extend((!post_quantum_only).then_some(aws_lc_rs::kx_group::X25519));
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

/// Turns a connection away before its handshake, with the alert that clients take for this refusal.
pub fn turn_away(tcp: TcpStream, reason: Refusal) {
    let alert = if reason == Refusal::NoMajority { NO_MAJORITY_ALERT } else { OVERLOAD_ALERT };
    // A fresh socket has room for these, and if it has failed there is nobody to tell.
    SockRef::from(&tcp).send(&alert).ok();
}

/// A metric's label for a completed handshake.
pub fn group(session: &rustls::CommonState) -> &'static str {
    match session.negotiated_key_exchange_group().map(|group| group.name()) {
        Some(NamedGroup::X25519MLKEM768) => "x25519mlkem768",
        _ => "x25519",
    }
}

#[cfg(test)]
mod tests {
    use rustls::crypto::SupportedKxGroup;
    use rustls::pki_types::UnixTime;
    use rustls::time_provider::TimeProvider;
    use rustls::{ClientConfig, RootCertStore};
    use tokio_rustls::TlsConnector;

    use super::aws_lc_rs::kx_group::{X25519, X25519MLKEM768};
    use super::*;
    use crate::fixtures::membership;

    const DAY: Duration = Duration::from_secs(24 * 3600);

    #[derive(Debug)]
    struct Clock(SystemTime);

    impl TimeProvider for Clock {
        fn current_time(&self) -> Option<UnixTime> {
            self.0.duration_since(SystemTime::UNIX_EPOCH).ok().map(UnixTime::since_unix_epoch)
        }
    }

    fn leaf(post_quantum_only: bool) -> Leaf {
        Leaf::new(Arc::new(Keys::new(&membership(&[]))), post_quantum_only, SystemTime::now())
    }

    /// The label under which the handshake is counted, if it succeeds.
    async fn meet(
        leaf: &Leaf,
        offer: &'static dyn SupportedKxGroup,
        now: SystemTime,
    ) -> Option<&'static str> {
        let mut pinned = RootCertStore::empty();
        pinned.add(Authority::of_fleet(&leaf.keys).certificate().into()).unwrap();
        let provider = CryptoProvider { kx_groups: vec![offer], ..aws_lc_rs::default_provider() };
        let config = ClientConfig::builder_with_details(provider.into(), Arc::new(Clock(now)))
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(pinned)
            .with_no_client_auth();
        let (near, far) = tokio::io::duplex(1 << 16);
        let phone = TlsConnector::from(Arc::new(config)).connect(SERVER_NAME.try_into().unwrap(), near);
        let (_, served) = tokio::try_join!(phone, leaf.acceptor().accept(far)).ok()?;
        Some(group(served.get_ref().1))
    }

    #[tokio::test]
    async fn plain_x25519_is_counted_apart_unless_the_charter_refuses_it() {
        let now = SystemTime::now();
        assert_eq!(meet(&leaf(false), X25519, now).await, Some("x25519"));
        assert_eq!(meet(&leaf(true), X25519MLKEM768, now).await, Some("x25519mlkem768"));
        let mut strict = leaf(true);
        strict.renew_if_due(now + DAY);
        assert_eq!(meet(&strict, X25519, now).await, None);
    }

    #[tokio::test]
    async fn a_leaf_expires_but_renews_under_the_same_root_for_ten_years_and_after_a_clock_is_set_back() {
        let (mut leaf, start) = (leaf(false), SystemTime::now());
        for now in [start + 3 * DAY, start + 3653 * DAY, start] {
            assert!(meet(&leaf, X25519MLKEM768, now).await.is_none());
            leaf.renew_if_due(now);
            assert!(meet(&leaf, X25519MLKEM768, now).await.is_some());
        }
    }
}
