//! Mutual TLS between chips. Stand-in chips must come from one factory. A TPM proves itself later, in `hello`.

use std::io;
use std::sync::Arc;

use hushvault_kernel::charter::PublicKey;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, ConnectionCommon, RootCertStore, ServerConfig};
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::certificates::{ed25519_key, forbid_resumption};
use crate::chip::{CHIP_NAME, Device};
use crate::sockets;
use crate::tpm::TpmHandle;
use crate::tuning::{CONNECT_PATIENCE, TLS_READ_BYTES};

pub type Stream = TlsStream<BufReader<TcpStream>>;

/// A connection to a chip, which has yet to show that it belongs to the fleet.
pub struct Certified {
    pub stream: Stream,
    pub chip: PublicKey,
    /// Known to these two ends only, and different for every connection.
    pub channel: [u8; 32],
}

pub struct ChipTls {
    pub chip: PublicKey,
    pub tpm: Option<Arc<TpmHandle>>,
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl ChipTls {
    pub fn new(device: &Device) -> Result<Self, rustls::Error> {
        // The fleet's seed crosses these connections, so a recording must stay useless for good.
        let kx_groups = vec![aws_lc_rs::kx_group::X25519MLKEM768];
        let provider = Arc::new(CryptoProvider {
            kx_groups,
            ..aws_lc_rs::default_provider()
        });
        let mut factory = RootCertStore::empty();
        factory.add(device.factory_root.clone().into())?;
        let verifier =
            WebPkiClientVerifier::builder_with_provider(factory.clone().into(), provider.clone());
        let verifier = verifier
            .build()
            .map_err(|error| rustls::Error::General(error.to_string()))?;
        let chain = vec![CertificateDer::from(device.certificate.clone())];
        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain.clone(), device.key.pkcs8().clone_key().into())?;
        forbid_resumption(&mut server);
        let mut client = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(factory)
            .with_client_auth_cert(chain, device.key.pkcs8().clone_key().into())?;
        client.resumption = rustls::client::Resumption::disabled();
        Ok(Self {
            chip: device.key.public(),
            tpm: None,
            connector: Arc::new(client).into(),
            acceptor: Arc::new(server).into(),
        })
    }

    pub fn with_tpm(self, tpm: Option<Arc<TpmHandle>>) -> Self {
        Self { tpm, ..self }
    }

    pub async fn connect(&self, address: &str) -> io::Result<Certified> {
        let tcp = tokio::time::timeout(CONNECT_PATIENCE, sockets::connect(address)).await??;
        let name = ServerName::try_from(CHIP_NAME).map_err(io::Error::other)?;
        let stream = self
            .connector
            .connect(name, BufReader::with_capacity(TLS_READ_BYTES, tcp))
            .await?;
        let (chip, channel) = identify(stream.get_ref().1).map_err(io::Error::other)?;
        Ok(Certified {
            stream: stream.into(),
            chip,
            channel,
        })
    }

    pub async fn accept(&self, tcp: TcpStream) -> io::Result<Certified> {
        let stream = self
            .acceptor
            .accept(BufReader::with_capacity(TLS_READ_BYTES, tcp))
            .await?;
        let (chip, channel) = identify(stream.get_ref().1).map_err(io::Error::other)?;
        Ok(Certified {
            stream: stream.into(),
            chip,
            channel,
        })
    }
}

fn identify<Side>(
    session: &ConnectionCommon<Side>,
) -> Result<(PublicKey, [u8; 32]), rustls::Error> {
    let leaf = session
        .peer_certificates()
        .and_then(<[_]>::first)
        .ok_or(rustls::Error::NoCertificatesPresented)?;
    let chip = ed25519_key(&ParsedCertificate::try_from(leaf)?.subject_public_key_info());
    let channel = session.export_keying_material([0; 32], b"EXPORTER-hushvault-link", None)?;
    Ok((chip.ok_or(rustls::CertificateError::BadEncoding)?, channel))
}
