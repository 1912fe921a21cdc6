//! The tokio driver, on pipes in memory and a paused clock. The fleet's tests run it on real sockets.

use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use hushvault_client::transport::{Connection, Datagrams, Pending, Post, Route, Transport};
use hushvault_client::{
    Account, BadFleet, Client, FleetFile, Obstacle, Options, Outcome, Password,
};
use hushvault_edge::packet::{Packet, ReplyExt};
use rustls::ServerConfig;
use rustls::pki_types::PrivatePkcs8KeyDer;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use crate::requests::key_of;
use crate::vault::{KEY, PASSWORD, Vault};
use crate::world::{at_home, credentials, fleet_file, ms};

/// A network without datagrams.
#[derive(Clone)]
struct Network {
    vault: Arc<Mutex<Vault>>,
    server: Server,
}

#[derive(Clone)]
enum Server {
    AppsOwnStack,
    /// It closes each connection after one response, without saying so.
    Plain,
    Tls(TlsAcceptor),
}

impl Network {
    fn phone(server: Server, fleet: FleetFile, options: Options) -> (Account, Self) {
        let network = Self {
            vault: Arc::new(Vault::enrolled(1).into()),
            server,
        };
        let client = Client::with_transport(fleet, network.clone()).unwrap();
        (
            client.account("ana", credentials(), options).unwrap(),
            network,
        )
    }

    async fn answer(self, packet: Vec<u8>) -> io::Result<Vec<u8>> {
        let packet = Packet::decode(&packet).unwrap();
        let (takes, reply) = self.vault.lock().unwrap().serve(packet.piece);
        sleep(takes).await;
        Ok(reply.encode(packet.label.id))
    }

    async fn serve(
        self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        requests: usize,
    ) -> io::Result<()> {
        let mut stream = BufReader::new(stream);
        for _ in 0..requests {
            let mut head = String::new();
            while stream.read_line(&mut head).await? > 2 {}
            let Some((_, length)) = head.split_once("content-length: ") else {
                break;
            };
            assert!(head.starts_with("POST /v2/call ") && head.contains("host: vault.example\r\n"));
            let mut packet = vec![0; length.lines().next().unwrap().parse().unwrap()];
            stream.read_exact(&mut packet).await?;
            let reply = self.clone().answer(packet).await?;
            let head = format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n", reply.len());
            stream
                .write_all(&[head.as_bytes(), &reply].concat())
                .await?;
        }
        Ok(())
    }
}

impl Transport for Network {
    fn datagrams(&self, _: Route) -> Pending<Box<dyn Datagrams>> {
        Box::pin(async { Err(io::ErrorKind::Unsupported.into()) })
    }

    fn connect(&self, _: Route) -> Pending<Connection> {
        let (network, (ours, theirs)) = (self.clone(), tokio::io::duplex(1 << 16));
        match self.server.clone() {
            Server::AppsOwnStack => {
                return Box::pin(async { Ok(Connection::Stack(Box::new(network))) });
            }
            Server::Plain => tokio::spawn(network.serve(theirs, 1)),
            Server::Tls(tls) => {
                tokio::spawn(async move { network.serve(tls.accept(theirs).await?, 99).await })
            }
        };
        Box::pin(async { Ok(Connection::Stream(Box::new(ours))) })
    }
}

impl Post for Network {
    fn post(&mut self, url: &str, body: Vec<u8>) -> Pending<Vec<u8>> {
        assert_eq!(url, "https://vault.example/v2/call");
        Box::pin(self.clone().answer(body))
    }
}

/// A server, and the root that vouches for it.
fn tls() -> (Server, String) {
    let made = rcgen::generate_simple_self_signed(["vault.example".into()]).unwrap();
    let key = PrivatePkcs8KeyDer::from(made.signing_key.serialize_der());
    let config =
        ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_single_cert(vec![made.cert.der().clone()], key.into());
    (
        Server::Tls(Arc::new(config.unwrap()).into()),
        made.cert.pem(),
    )
}

fn at_url(url: &str) -> FleetFile {
    let mut fleet = fleet_file();
    fleet
        .sites
        .iter_mut()
        .flatten()
        .for_each(|gateway| gateway.url = url.into());
    fleet
}

#[tokio::test(start_paused = true)]
async fn a_key_comes_by_tls_by_plain_http_or_through_the_apps_own_stack() {
    let (server, root) = tls();
    for (server, fleet) in [
        (
            server,
            FleetFile {
                gateway_roots: Some(root),
                ..fleet_file()
            },
        ),
        (Server::Plain, at_url("http://vault.example")),
        (
            Server::AppsOwnStack,
            FleetFile {
                nearest: fleet_file().sites[0].pop(),
                sites: vec![],
                ..fleet_file()
            },
        ),
    ] {
        let (mut account, network) = Network::phone(
            server,
            fleet,
            Options {
                deadline: Duration::MAX,
                ..Options::default()
            },
        );
        account.prepare().await;
        assert_eq!(account.recover(Password::new("typo")).await.name(), "wrong");
        assert_eq!(key_of(account.recover(Password::new(PASSWORD)).await), KEY);
        assert_eq!(network.vault.lock().unwrap().opens, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_certificate_from_another_root_is_named_to_the_app_while_the_call_goes_on() {
    for gateway_roots in [None, Some(tls().1)] {
        let (mut account, network) = Network::phone(
            tls().0,
            FleetFile {
                gateway_roots,
                ..fleet_file()
            },
            at_home(),
        );
        let (tell, told) = std::sync::mpsc::channel();
        account.on_obstacle(move |obstacle| tell.send(obstacle).unwrap());
        assert!(timeout(ms(2000), account.status()).await.is_err());
        assert_eq!(told.try_recv(), Ok(Obstacle::Certificate));
        assert!(matches!(
            account.status().await,
            Outcome::Refused {
                reason: Obstacle::Certificate
            }
        ));
        assert_eq!(network.vault.lock().unwrap().opens, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn the_watch_says_whether_a_dropped_call_may_have_been_committed() {
    for dropped_after in (0..700).step_by(10).map(ms) {
        let (mut account, network) = Network::phone(Server::AppsOwnStack, fleet_file(), at_home());
        let watch = account.watch();
        let ended = timeout(dropped_after, account.recover(Password::new("typo")))
            .await
            .is_ok();
        let counted = network.vault.lock().unwrap().wrong.len() == 1;
        assert_eq!(
            watch.may_be_committed(),
            counted && !ended,
            "{dropped_after:?}"
        );
    }
}

#[test]
fn a_fleet_file_that_cannot_work_is_refused_with_its_fault() {
    for url in [
        "vault.example",
        "ftp://vault.example",
        "https://vault.example/path",
        "",
    ] {
        assert!(
            matches!(Client::new(at_url(url)), Err(BadFleet::Url(_))),
            "{url}"
        );
    }
    assert!(Client::new(at_url("https://[::1]:8443")).is_ok());
    let roots = FleetFile {
        gateway_roots: Some("no PEM".into()),
        ..fleet_file()
    };
    assert!(matches!(Client::new(roots), Err(BadFleet::Roots)));
    assert!(matches!(
        Client::new(FleetFile {
            sites: vec![vec![]],
            ..fleet_file()
        }),
        Err(BadFleet::NoGateways)
    ));
}
