//! The gateway's certificate. It is an ordinary one: the calls are sealed, whatever TLS does.

use std::sync::Arc;

use rustls::ServerConfig;
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

/// From the contents of the two PEM files. It fails unless the key belongs to the certificate, as happens
/// halfway through a renewal.
pub fn server_config([certificate, key]: &[Vec<u8>; 2]) -> anyhow::Result<ServerConfig> {
    let chain = CertificateDer::pem_slice_iter(certificate).collect::<Result<_, _>>()?;
    let mut config = ServerConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, PrivateKeyDer::from_pem_slice(key)?)?;
    config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    // A person recovers once, so tickets for resumption would be work for nothing.
    config.send_tls13_tickets = 0;
    Ok(config)
}
