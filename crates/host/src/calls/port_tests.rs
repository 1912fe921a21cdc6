//! Who gets a link at the port for gateways, and who keeps it.

use std::net::SocketAddr;
use std::time::Instant;

use futures_util::future::join_all;
use hushvault_link::handshake::{Challenge, Failure, LinkKey, Proof, receive, send};
use hushvault_link::tags::Tags;
use hushvault_link::{GREETING, ToBox, ToGateway, VERSIONS, greeting, write};
use hushvault_protocol::format::Versions;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::timeout;

use super::*;
use crate::tuning::{IDLE_CREDIT, LINKS_OF_A_GATEWAY};

const PATIENCE: Duration = Duration::from_secs(20);
/// Keys. The box knows all up to `LISTED`.
const TRUE: u8 = 1;
const STOLEN: u8 = 2;
const LISTED: u8 = 45;
const UNKNOWN: u8 = 99;

pub fn calls() -> Arc<Calls> {
    let (watch, vault) = Default::default();
    let metrics = Metrics::new(".".as_ref()).into();
    Calls::new(0, 0, "".into(), watch, vault, Arc::default(), metrics).into()
}

fn key(number: u8) -> LinkKey {
    LinkKey::new([number; 32])
}

/// The gateway's end of a connection. A stranger has no tags.
struct Wire(TcpStream, Option<Tags>);

impl Wire {
    async fn write_all(&mut self, frames: &[u8]) -> std::io::Result<()> {
        let mut wire = Vec::new();
        match &mut self.1 {
            Some(tags) => tags.add(frames, &mut wire),
            None => wire.extend(frames),
        }
        self.0.write_all(&wire).await
    }
}

struct TestPort(SocketAddr, Arc<Gateways>);

impl TestPort {
    async fn with(places: usize) -> Self {
        let (calls, listener) = (calls(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let port = Self(
            listener.local_addr().unwrap(),
            calls.admission.gateways.clone(),
        );
        port.list(1..=LISTED);
        let serve = move |tcp, place| link::serve(calls.clone(), tcp, place);
        let patience = Duration::from_secs(3600);
        tokio::spawn(ConnectionLimit::run(listener, places, patience, serve));
        port
    }

    fn list(&self, keys: impl IntoIterator<Item = u8>) {
        self.1
            .set(&Vec::from_iter(keys.into_iter().map(|it| key(it).id())));
    }

    async fn connect_from(&self, host: u8) -> TcpStream {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_nodelay(true).unwrap();
        socket.bind(([127, 0, 0, host], 0).into()).unwrap();
        socket.connect(self.0).await.unwrap()
    }

    async fn greet_from(&self, host: u8) -> TcpStream {
        let mut tcp = self.connect_from(host).await;
        tcp.write_all(GREETING).await.unwrap();
        assert_eq!(hear(&mut tcp).await, Some(ToGateway::Speaks(VERSIONS)));
        tcp
    }

    /// Says what an eavesdropper could. The tags are the true key's, so that only a proof can be at fault.
    async fn claim(&self, number: u8) -> (Wire, Challenge) {
        let mut tcp = self.greet_from(1).await;
        send(&mut tcp, &key(number).public_key()).await.unwrap();
        let challenge = receive::<Option<_>>(&mut tcp).await.unwrap().unwrap();
        (Wire(tcp, Some(key(number).tags(&challenge))), challenge)
    }

    async fn link(&self, number: u8) -> Result<Wire, Failure> {
        let (mut tcp, key) = (self.connect_from(1).await, key(number));
        let in_time = timeout(PATIENCE, key.introduce(&mut tcp, 0)).await;
        let tags = in_time.expect("it was never let in")?;
        assert!(hear(&mut tcp).await.is_some());
        Ok(Wire(tcp, Some(tags)))
    }
}

/// `None` once the box has hung up.
async fn hear(tcp: &mut TcpStream) -> Option<ToGateway> {
    let in_time = timeout(PATIENCE, receive(tcp)).await;
    in_time.expect("the box neither speaks nor hangs up").ok()
}

async fn is_served(link: &mut Wire) -> bool {
    let mut ping = Vec::new();
    write(&ToBox::Ping(7), &mut ping);
    link.write_all(&ping).await.ok();
    while let Some(frame) = hear(&mut link.0).await {
        if let ToGateway::State { ping: Some(7), .. } = frame {
            return true;
        }
    }
    false
}

async fn is_served_for(proof: Proof, link: &mut Wire) -> bool {
    send(&mut link.0, &proof).await.is_ok() && is_served(link).await
}

#[tokio::test]
async fn any_gateway_is_told_the_boxes_versions_and_is_served_if_it_shares_one() {
    let port = TestPort::with(8).await;
    let (first, last) = (VERSIONS.oldest, VERSIONS.newest);
    for (oldest, newest) in [
        (first - 1, first - 1),
        (first - 1, first),
        (last, last + 2),
        (last + 1, last + 2),
    ] {
        let (mut tcp, theirs) = (port.connect_from(1).await, Versions { oldest, newest });
        let mut first_words = greeting::greeting(theirs).to_vec();
        write(&key(TRUE).public_key(), &mut first_words);
        tcp.write_all(&first_words).await.unwrap();
        assert_eq!(hear(&mut tcp).await, Some(ToGateway::Speaks(VERSIONS)));
        let is_served = match receive(&mut tcp).await {
            Ok(Some(challenge)) => {
                let mut link = Wire(tcp, Some(key(TRUE).tags(&challenge)));
                is_served_for(key(TRUE).prove(&challenge), &mut link).await
            }
            _ => false,
        };
        assert_eq!(is_served, oldest <= last && first <= newest);
    }
}

/// See `journal/bugs/gateway-link-is-taken-over.md`.
#[tokio::test]
async fn nobody_on_the_path_can_speak_on_a_link_that_a_gateway_has_opened() {
    let port = TestPort::with(8).await;
    for forger in [None, Some(STOLEN)] {
        let (mut link, challenge) = port.claim(TRUE).await;
        assert!(is_served_for(key(TRUE).prove(&challenge), &mut link).await);
        link.1 = forger.map(|it| key(it).tags(&challenge));
        let mut pings = Vec::new();
        (0..7).for_each(|number| write(&ToBox::Ping(number), &mut pings));
        link.write_all(&pings).await.unwrap();
        while let Some(frame) = hear(&mut link.0).await {
            assert!(matches!(frame, ToGateway::State { ping: None, .. }));
        }
    }
}

/// So answers a box of release 0.3.0, if someone on the path has lowered the greeting to version 3.
#[tokio::test]
async fn nobody_on_the_path_can_talk_a_gateway_and_a_box_out_of_their_tags() {
    let old_box = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut tcp = TcpStream::connect(old_box.local_addr().unwrap())
        .await
        .unwrap();
    let (mut theirs, mut nonce) = (old_box.accept().await.unwrap().0, [0; 32]);
    nonce[..8].copy_from_slice(b"untagged");
    let versions = Versions {
        oldest: 3,
        newest: 4,
    };
    send(&mut theirs, &ToGateway::Speaks(versions))
        .await
        .unwrap();
    send(&mut theirs, &Some(Challenge { seat: 0, nonce }))
        .await
        .unwrap();
    let linked = key(TRUE).introduce(&mut tcp, 0).await;
    assert!(matches!(linked, Err(Failure::Lowered)));
}

#[tokio::test]
async fn a_proof_opens_only_its_own_connection_under_its_own_key_at_its_own_box() {
    let port = TestPort::with(8).await;
    let (mut first, challenge) = port.claim(TRUE).await;
    let overheard = key(TRUE).prove(&challenge);
    assert!(is_served_for(overheard, &mut first).await);
    let forgeries: [&dyn Fn(Challenge) -> Proof; 3] =
        [&|_| overheard, &|it| key(STOLEN).prove(&it), &|it| {
            key(TRUE).prove(&Challenge { seat: 1, ..it })
        }];
    for forge in forgeries {
        let (mut tcp, challenge) = port.claim(TRUE).await;
        assert!(!is_served_for(forge(challenge), &mut tcp).await);
    }
    // As if the box in seat 1 had passed the connection on.
    let relayed = key(TRUE)
        .introduce(&mut port.connect_from(1).await, 1)
        .await;
    assert!(matches!(relayed, Err(Failure::OtherSeat(0))));
    assert!(is_served(&mut first).await);
}

#[tokio::test]
async fn a_stranger_who_sends_a_ping_or_begins_a_long_frame_is_hung_up_on() {
    let port = TestPort::with(8).await;
    for tcp in [port.greet_from(1).await, port.claim(TRUE).await.0.0] {
        assert!(!is_served(&mut Wire(tcp, None)).await);
    }
    let mut tcp = port.greet_from(1).await;
    tcp.write_u16(1649).await.unwrap();
    assert_eq!(hear(&mut tcp).await, None);
}

#[tokio::test]
async fn revoking_a_key_ends_its_links_and_its_handshakes_and_no_others() {
    let port = TestPort::with(8).await;
    assert!(matches!(port.link(UNKNOWN).await, Err(Failure::Unknown(_))));
    let mut gateway = port.link(TRUE).await.unwrap();
    let mut thief = port.link(STOLEN).await.unwrap();
    let (mut halfway, challenge) = port.claim(STOLEN).await;
    port.list([TRUE, UNKNOWN]);
    assert!(!is_served(&mut thief).await);
    assert!(!is_served_for(key(STOLEN).prove(&challenge), &mut halfway).await);
    assert!(matches!(port.link(STOLEN).await, Err(Failure::Unknown(_))));
    assert!(is_served(&mut gateway).await);
    assert!(is_served(&mut port.link(UNKNOWN).await.unwrap()).await);
}

/// The crowd has the gateway's own address, or one other, or many. See `journal/bugs/strangers-turn-out-a-new-gateway.md`.
#[tokio::test]
async fn a_crowd_of_connections_does_not_turn_out_a_gateway_that_has_yet_to_carry_a_call() {
    for hosts in [1..2, 2..3, 2..42] {
        let port = TestPort::with(2).await;
        let ((mut gateway, challenge), mut crowd) = (port.claim(TRUE).await, Vec::new());
        let mut throng = async || {
            for host in hosts.clone().cycle().take(40) {
                crowd.push([port.connect_from(host).await, port.greet_from(host).await]);
            }
        };
        throng().await;
        assert!(is_served_for(key(TRUE).prove(&challenge), &mut gateway).await);
        throng().await;
        assert!(is_served(&mut gateway).await);
    }
}

#[tokio::test]
async fn a_crowd_with_a_stolen_key_turns_out_only_its_own_and_cannot_hold_every_place() {
    let port = TestPort::with(8).await;
    let mut owner = port.link(STOLEN).await.unwrap();
    let (mut gateway, challenge) = port.claim(TRUE).await;
    let (mut links, mut halfway) = (Vec::new(), Vec::new());
    for _ in 0..20 {
        halfway.push(port.claim(STOLEN).await);
        links.push(port.link(STOLEN).await.unwrap());
    }
    assert!(is_served_for(key(TRUE).prove(&challenge), &mut gateway).await);
    assert!(is_served(&mut port.link(LISTED).await.unwrap()).await);
    assert!(is_served(&mut owner).await);
    let mut served = join_all(links.iter_mut().map(is_served)).await;
    served.retain(|it| *it);
    assert_eq!(served.len(), LINKS_OF_A_GATEWAY - 1);
}

#[tokio::test]
async fn gateways_that_share_an_address_turn_out_strangers_and_not_each_other() {
    let (port, mut crowd, mut gateways) = (TestPort::with(64).await, Vec::new(), Vec::new());
    for number in 0..64 {
        crowd.push(port.greet_from(2 + number / 4).await);
    }
    for number in 1..=LISTED {
        gateways.push((number, port.claim(number).await));
    }
    for (number, (tcp, challenge)) in &mut gateways {
        assert!(is_served_for(key(*number).prove(challenge), tcp).await);
    }
}

#[tokio::test]
async fn links_that_never_stop_sending_junk_make_way_for_a_gateway() {
    let (port, mut junk) = (TestPort::with(LINKS_OF_A_GATEWAY + 1).await, Vec::new());
    let call = ToBox::Call {
        number: 0,
        call: &[0; 3000],
        report: Default::default(),
    };
    write(&call, &mut junk);
    for _ in 0..2 * LINKS_OF_A_GATEWAY {
        for mut tcp in [
            port.link(STOLEN).await.unwrap(),
            Wire(port.greet_from(1).await, None),
        ] {
            let junk = junk.clone();
            tokio::spawn(async move { while tcp.write_all(&junk).await.is_ok() {} });
        }
    }
    assert!(is_served(&mut port.link(TRUE).await.unwrap()).await);
}

/// The bound is from below, so a busy machine cannot fail it.
#[tokio::test]
async fn a_new_link_is_left_unread_for_what_its_key_owes() {
    let (port, began) = (TestPort::with(8).await, Instant::now());
    let thief = port.1.find(&key(STOLEN).id()).unwrap();
    thief.charge(2 * IDLE_CREDIT);
    assert!(is_served(&mut port.link(STOLEN).await.unwrap()).await);
    assert!(began.elapsed() >= IDLE_CREDIT);
}
