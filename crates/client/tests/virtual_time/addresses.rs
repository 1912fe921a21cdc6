//! The first contact, on networks where some of a gateway's addresses lead nowhere.

use std::collections::BTreeMap;
use std::future::pending;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use hushvault_client::transport::{Connection, Datagrams, Pending, Post, Route, Transport, Way};
use hushvault_client::{Client, Options, Password};
use hushvault_edge::packet::{CallId, Packet, ReplyExt};
use hushvault_protocol::wire::{Hint, Reply};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{Instant, sleep};

use crate::requests::key_of;
use crate::vault::{KEY, PASSWORD, Vault};
use crate::world::{at_home, credentials, fleet_file, ms};

pub const V4: &str = "192.0.2.1";
pub const V6: &str = "2001:db8::1";
const NAT64: &str = "64:ff9b::c000:201";
const OLD_V4: &str = "198.51.100.9";
const OLD_V6: &str = "2001:db8::9";
const ROUND_TRIP: Duration = Duration::from_millis(70);
const LOOKUP: Duration = Duration::from_millis(40);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Host {
    Gateway,
    Silent,
    Unreachable,
    /// It accepts connections, and answers everything with a web page.
    Stranger,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ways {
    Both,
    HttpsOnly,
    DatagramsDropped,
}

#[derive(Clone)]
pub struct Network {
    pub vault: Arc<Mutex<Vault>>,
    /// What the name leads to. If it is empty, the resolver never answers.
    resolved: Vec<&'static str>,
    /// All other addresses are unreachable.
    hosts: Vec<(&'static str, Host)>,
    ways: Ways,
    made: Instant,
    pub sent: Arc<Mutex<Vec<Sent>>>,
}

/// When the phone sent what, and how many bytes.
type Sent = (Duration, &'static str, usize);

impl Network {
    pub fn new(ways: Ways, resolved: &[&'static str], hosts: &[(&'static str, Host)]) -> Self {
        Self {
            vault: Arc::new(Vault::enrolled(1).into()),
            resolved: resolved.into(),
            hosts: hosts.into(),
            ways,
            made: Instant::now(),
            sent: Arc::default(),
        }
    }

    fn note(&self, what: &'static str, bytes: usize) {
        self.sent
            .lock()
            .unwrap()
            .push((self.made.elapsed(), what, bytes));
    }

    fn host(&self, route: Route) -> Host {
        // Given a name, the operating system takes its first address.
        let ip = (route.address.parse::<SocketAddr>())
            .map_or_else(|_| self.resolved[0].into(), |it| it.ip().to_string());
        let found = self.hosts.iter().find(|(address, _)| *address == ip);
        found.map_or(Host::Unreachable, |(_, host)| *host)
    }

    async fn answer(self, host: Host, id: CallId, call: Vec<u8>) -> Vec<u8> {
        let (takes, reply) = match (host, call.is_empty()) {
            (Host::Stranger, _) => (Duration::ZERO, b"<html>".into()),
            (_, true) => (Duration::ZERO, Reply::Hint(Hint::Working).encode(id)),
            (_, false) => {
                let (takes, reply) = self.vault.lock().unwrap().serve(&call);
                (takes, reply.encode(id))
            }
        };
        sleep(ROUND_TRIP + takes).await;
        reply
    }
}

impl Transport for Network {
    fn lookup(&self, name: &str, _: Way) -> Option<Pending<Vec<SocketAddr>>> {
        assert_eq!(name, "vault.example:443");
        self.note("lookup", 0);
        let found = Vec::from_iter(self.resolved.iter().map(|it| (ip(it), 443).into()));
        Some(Box::pin(async {
            if found.is_empty() {
                pending().await
            }
            sleep(LOOKUP).await;
            Ok(found)
        }))
    }

    fn datagrams(&self, route: Route) -> Pending<Box<dyn Datagrams>> {
        let (sender, replies) = unbounded_channel();
        let socket = Socket {
            line: Line(self.clone(), self.host(route)),
            pieces: BTreeMap::new(),
            sender,
            replies,
        };
        Box::pin(async {
            match socket.line.1 {
                Host::Unreachable => Err(io::ErrorKind::NetworkUnreachable.into()),
                _ => Ok(Box::new(socket) as Box<dyn Datagrams>),
            }
        })
    }

    fn connect(&self, route: Route) -> Pending<Connection> {
        self.note("connection", 0);
        let line = Line(self.clone(), self.host(route));
        Box::pin(async {
            match line.1 {
                Host::Unreachable => return Err(io::ErrorKind::NetworkUnreachable.into()),
                Host::Silent => pending().await,
                Host::Gateway | Host::Stranger => sleep(ROUND_TRIP).await,
            }
            Ok(Connection::Stack(Box::new(line)))
        })
    }
}

struct Line(Network, Host);

impl Post for Line {
    fn post(&mut self, _: &str, body: Vec<u8>) -> Pending<Vec<u8>> {
        self.0.note("post", body.len());
        let packet = Packet::decode(&body).unwrap();
        let answer = (self.0.clone()).answer(self.1, packet.label.id, packet.piece.into());
        Box::pin(async { Ok(answer.await) })
    }
}

struct Socket {
    line: Line,
    pieces: BTreeMap<([u8; 8], u8), Vec<u8>>,
    sender: UnboundedSender<Vec<u8>>,
    replies: UnboundedReceiver<Vec<u8>>,
}

impl Datagrams for Socket {
    fn send(&mut self, datagram: &[u8]) -> io::Result<()> {
        let Line(network, host) = &self.line;
        network.note("datagram", datagram.len());
        if *host == Host::Silent || network.ways == Ways::DatagramsDropped {
            return Ok(());
        }
        let packet = Packet::decode(datagram).unwrap();
        let id = packet.label.id;
        self.pieces
            .insert((id.0, packet.index), packet.piece.into());
        let pieces = (0..packet.count).map(|index| self.pieces.get(&(id.0, index)).cloned());
        if let Some(pieces) = pieces.collect::<Option<Vec<_>>>() {
            let answer = network.clone().answer(*host, id, pieces.concat());
            let sender = self.sender.clone();
            tokio::spawn(async move { sender.send(answer.await) });
        }
        Ok(())
    }

    fn poll_receive(
        &mut self,
        context: &mut Context,
        buffer: &mut [u8],
    ) -> Poll<io::Result<usize>> {
        let reply = ready!(self.replies.poll_recv(context)).unwrap();
        buffer[..reply.len()].copy_from_slice(&reply);
        Poll::Ready(Ok(reply.len()))
    }
}

fn ip(address: &str) -> IpAddr {
    address.parse().unwrap()
}

/// The wait of a cold recovery.
async fn wait(
    ways: Ways,
    listed: &[&str],
    resolved: &[&'static str],
    hosts: &[(&'static str, Host)],
) -> Duration {
    let mut fleet = fleet_file();
    for gateway in fleet.sites.iter_mut().flatten() {
        gateway.addresses = listed.iter().map(|it| ip(it)).collect();
    }
    let network = Network::new(ways, resolved, hosts);
    let options = Options {
        https_only: ways == Ways::HttpsOnly,
        ..at_home()
    };
    let client = Client::with_transport(fleet, network)
        .unwrap()
        .for_many_devices();
    let mut account = client.account("ana", credentials(), options).unwrap();
    let start = Instant::now();
    assert_eq!(key_of(account.recover(Password::new(PASSWORD)).await), KEY);
    start.elapsed()
}

pub const ALL_WAYS: [Ways; 3] = [Ways::Both, Ways::HttpsOnly, Ways::DatagramsDropped];
pub const HEALTHY: &[(&str, Host)] = &[(V6, Host::Gateway), (V4, Host::Gateway)];

#[tokio::test(start_paused = true)]
async fn a_kind_of_address_that_is_dropped_in_silence_costs_at_most_250_ms() {
    for ways in ALL_WAYS {
        for listed in [&[][..], &[V6, V4]] {
            let usual = wait(ways, listed, &[V6, V4], HEALTHY).await;
            for (dead, live) in [(V6, V4), (V4, V6)] {
                let hosts = [(dead, Host::Silent), (live, Host::Gateway)];
                let took = wait(ways, listed, &[V6, V4], &hosts).await;
                assert!(took <= usual + ms(250), "{ways:?} {dead}: {took:?}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn with_addresses_in_the_fleet_file_a_cold_try_waits_for_no_lookup() {
    for ways in ALL_WAYS {
        let by_name = wait(ways, &[], &[V6, V4], HEALTHY).await;
        let resolver_is_dead = wait(ways, &[V6, V4], &[], HEALTHY).await;
        assert!(resolver_is_dead + LOOKUP <= by_name, "{ways:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_network_with_only_ipv6_reaches_an_ipv4_gateway_through_its_name() {
    for ways in ALL_WAYS {
        let by_name = wait(ways, &[], &[V6], HEALTHY).await;
        for (ipv4, extra) in [(Host::Unreachable, ms(0)), (Host::Silent, ms(250))] {
            let hosts = [(V4, ipv4), (NAT64, Host::Gateway)];
            let took = wait(ways, &[V4], &[NAT64, V4], &hosts).await;
            assert!(took <= by_name + extra, "{ways:?} {ipv4:?}: {took:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn stale_addresses_give_way_to_the_name_even_if_ipv6_is_dropped_too() {
    for ways in ALL_WAYS {
        let by_name = wait(ways, &[], &[V6, V4], HEALTHY).await;
        for old in [Host::Silent, Host::Unreachable] {
            for ipv6 in [Host::Gateway, Host::Silent] {
                let hosts = [
                    (OLD_V6, old),
                    (OLD_V4, old),
                    (V6, ipv6),
                    (V4, Host::Gateway),
                ];
                let took = wait(ways, &[OLD_V4, OLD_V6], &[V6, V4], &hosts).await;
                assert!(took <= by_name + ms(250), "{ways:?} {hosts:?}: {took:?}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_stranger_at_a_stale_address_does_not_keep_the_phone_from_its_gateway() {
    for ways in ALL_WAYS {
        let hosts = [(OLD_V4, Host::Stranger), (V4, Host::Gateway)];
        let took = wait(ways, &[OLD_V4], &[V4], &hosts).await;
        assert!(took < ms(2000), "{ways:?}: {took:?}");
    }
}
