//! The gateway's certificate. It is an ordinary one: the calls are sealed, whatever TLS does.

use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{anyhow, bail};
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{CipherSuite, ServerConfig};
use x509_cert::Certificate;
use x509_cert::der::Decode;
use x509_cert::time::Validity;

pub struct Identity {
    pub config: Arc<ServerConfig>,
    /// Of the gateway's own certificate. A chain may hold an expired one that phones do not need.
    pub validity: Validity,
}

impl Identity {
    /// From the contents of the two PEM files. It fails unless the key belongs to the certificate, as happens
    /// halfway through a renewal, and if phones would refuse it but not the one `in_use`.
    pub fn parse([certificate, key]: &[Vec<u8>; 2], in_use: Option<&Self>) -> anyhow::Result<Self> {
        // The parser's own message might quote the key, which either file may hold.
        let not_pem = |what| {
            anyhow!("the {what} is not in PEM; see that it is whole, and has its line breaks")
        };
        let key = PrivateKeyDer::from_pem_slice(key).map_err(|_| not_pem("key"))?;
        let chain: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(certificate).collect();
        let chain = chain.unwrap_or_default();
        let own = Certificate::from_der(chain.first().ok_or_else(|| not_pem("certificate"))?)?;
        let mut provider = aws_lc_rs::default_provider();
        // The first random bytes take tens of milliseconds, which would otherwise fall on the first phones to connect.
        (provider.secure_random.fill(&mut [0])).map_err(rustls::Error::from)?;
        // Processors have instructions for SHA-256. SHA-384 took a tenth of a gateway's time.
        provider
            .cipher_suites
            .sort_by_key(|suite| suite.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
        let mut config = ServerConfig::builder_with_provider(Arc::new(provider))
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, key)?;
        config.ignore_client_order = true;
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        // A person recovers once, so tickets for resumption would be work for nothing.
        config.send_tls13_tickets = 0;
        let new = Self {
            config: Arc::new(config),
            validity: *own.tbs_certificate().validity(),
        };
        match new.fault() {
            Some(fault) if in_use.is_some_and(|it| it.fault().is_none()) => bail!(fault),
            _ => Ok(new),
        }
    }

    /// Why phones would refuse the certificate now, by its dates.
    pub fn fault(&self) -> Option<String> {
        let Validity {
            not_before,
            not_after,
            ..
        } = self.validity;
        let now = SystemTime::now();
        if now > not_after.to_system_time() {
            Some(format!("the certificate expired at {not_after}; renew it"))
        } else if now < not_before.to_system_time() {
            Some(format!(
                "the certificate is not valid until {not_before}; check the clock"
            ))
        } else {
            None
        }
    }
}
