//! Mutual TLS between chips. Stand-in chips must come from one factory. A TPM proves itself later, in `hello`.

use std::io;
use std::sync::Arc;

use hushvault_chip::Device;
use hushvault_chip::certificates::{CHIP_NAME, ed25519_key};
use hushvault_chip::tpm::TpmHandle;
use hushvault_kernel::governance::PublicKey;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::{NoServerSessionStorage, ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

/// rustls alone would make a system call for every 4 KiB.
const READ_BYTES: usize = 32 << 10;

pub type Stream = TlsStream<BufReader<TcpStream>>;

/// A connection to a chip, which has yet to show that it belongs to the fleet.
pub struct Certified {
    pub stream: Stream,
    pub chip: PublicKey,
    /// Known to these two ends only, and different for every connection.
    pub channel: [u8; 32],
}

#[derive(Clone)]
pub struct ChipTls {
    pub chip: PublicKey,
    pub tpm: Option<Arc<TpmHandle>>,
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl ChipTls {
    pub fn new(device: &Device, tpm: Option<&Arc<TpmHandle>>) -> Result<Self, rustls::Error> {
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
        // Every connection shows a certificate and makes fresh keys. With no tickets there is no 0-RTT to replay.
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;
        server.max_early_data_size = 0;
        let mut client = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(factory)
            .with_client_auth_cert(chain, device.key.pkcs8().clone_key().into())?;
        client.resumption = rustls::client::Resumption::disabled();
        Ok(Self {
            chip: device.key.public(),
            tpm: tpm.cloned(),
            connector: Arc::new(client).into(),
            acceptor: Arc::new(server).into(),
        })
    }

    pub async fn connect(&self, tcp: TcpStream) -> io::Result<Certified> {
        let name = ServerName::try_from(CHIP_NAME).map_err(io::Error::other)?;
        let tcp = BufReader::with_capacity(READ_BYTES, tcp);
        identify(self.connector.connect(name, tcp).await?.into()).map_err(io::Error::other)
    }

    pub async fn accept(&self, tcp: TcpStream) -> io::Result<Certified> {
        let tcp = BufReader::with_capacity(READ_BYTES, tcp);
        identify(self.acceptor.accept(tcp).await?.into()).map_err(io::Error::other)
    }
}

fn identify(stream: Stream) -> Result<Certified, rustls::Error> {
    const LABEL: &[u8] = b"EXPORTER-hushvault-link";
    let channel = match &stream {
        Stream::Client(it) => it.get_ref().1.export_keying_material([0; 32], LABEL, None),
        Stream::Server(it) => it.get_ref().1.export_keying_material([0; 32], LABEL, None),
    };
    let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
    let leaf = chain
        .first()
        .ok_or(rustls::Error::NoCertificatesPresented)?;
    let chip = ed25519_key(&ParsedCertificate::try_from(leaf)?.subject_public_key_info());
    Ok(Certified {
        chip: chip.ok_or(rustls::CertificateError::BadEncoding)?,
        channel: channel?,
        stream,
    })
}
