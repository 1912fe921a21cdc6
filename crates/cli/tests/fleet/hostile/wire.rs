//! Listening to every wire, playing it back, and searching all that was gathered for secrets.

use std::collections::HashMap;
use std::fs;
use std::sync::{Arc, Mutex};

use base64::Engine;
use base64::engine::general_purpose::{STANDARD_NO_PAD, URL_SAFE_NO_PAD};
use hushvault_box::Config;
use hushvault_client::{BackupKey, Password};
use hushvault_kernel::keys::Keys;
use hushvault_link::handshake::{Proof, PublicKey};
use hushvault_link::{self as link, GREETING, ToBox};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};

use super::*;
use crate::by_hand::{Link, relay};

/// One direction of one connection, or one datagram.
#[derive(Clone)]
pub struct Recording {
    to: Option<String>,
    pub bytes: Vec<u8>,
}

#[derive(Clone, Default)]
pub struct Wiretap(Arc<Mutex<Vec<Recording>>>);

impl Wiretap {
    /// Puts itself on every link between boxes, and between gateways and boxes, and between phones and gateways.
    pub async fn install(rig: &Rig) -> Self {
        let (tap, folder) = (Self::default(), rig.folder());
        for one in rig.boxes() {
            let mut config = Config::load(&folder.config(one.number)).unwrap();
            config.peers = rig
                .layout()
                .boxes
                .iter()
                .map(|place| tap.before(place.peers()))
                .collect();
            fs::write(folder.config(one.number), config.to_toml().unwrap()).unwrap();
            one.restart().unwrap();
            rig.all_seated().await;
        }
        for one in rig.gateways() {
            let path = folder.config_of(one.member);
            let mut config = hushvault_gateway::Config::load(&path).unwrap();
            config.boxes = rig
                .layout()
                .boxes
                .iter()
                .map(|place| tap.before(place.calls()))
                .collect();
            fs::write(path, config.to_toml().unwrap()).unwrap();
            one.restart().unwrap();
        }
        rig.all_seated().await;
        let mut fleet = folder.fleet_file().unwrap();
        for gateway in fleet.sites.iter_mut().flatten() {
            let (tap, real) = (tap.clone(), gateway.datagrams.take().unwrap());
            *gateway = relay(real.clone(), move |bytes, from_phone| {
                tap.0.lock().unwrap().push(Recording {
                    to: from_phone.then(|| real.clone()),
                    bytes: bytes.into(),
                });
                true
            });
        }
        hushvault_lab::files::publish(&folder.fleet_path(), &fleet).unwrap();
        tap
    }

    /// The address to call instead of `target`.
    fn before(&self, target: String) -> String {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let (tap, listener) = (self.clone(), TcpListener::from_std(listener).unwrap());
        let address = listener.local_addr().unwrap().to_string();
        tokio::spawn(async move {
            while let Ok((near, _)) = listener.accept().await {
                tokio::spawn(tap.clone().carry(near, target.clone()));
            }
        });
        address
    }

    async fn carry(self, mut near: TcpStream, target: String) -> std::io::Result<()> {
        let mut far = TcpStream::connect(&target).await?;
        near.set_nodelay(true).and(far.set_nodelay(true))?;
        let ((from_near, to_near), (from_far, to_far)) = (near.split(), far.split());
        tokio::select! {
            ended = self.pump(from_near, to_far, Some(target)) => ended,
            ended = self.pump(from_far, to_near, None) => ended,
        }
    }

    async fn pump(
        &self,
        mut from: ReadHalf<'_>,
        mut on: WriteHalf<'_>,
        to: Option<String>,
    ) -> std::io::Result<()> {
        let (mut bytes, number) = (Vec::with_capacity(1 << 16), {
            let mut recordings = self.0.lock().unwrap();
            recordings.push(Recording {
                to,
                bytes: Vec::new(),
            });
            recordings.len() - 1
        });
        while from.read_buf(&mut bytes).await? > 0 {
            self.0.lock().unwrap()[number].bytes.extend(&bytes);
            on.write_all(&bytes).await?;
            bytes.clear();
        }
        Ok(())
    }

    pub fn recordings(&self) -> Vec<Recording> {
        self.0.lock().unwrap().clone()
    }
}

/// Returns when the box has hung up, and so has done all that it will with the bytes.
async fn replay(to: &str, bytes: &[u8]) {
    let mut stream = TcpStream::connect(to).await.unwrap();
    let _ = stream.write_all(bytes).await;
    let _ = tokio::time::timeout(PATIENCE, stream.read_to_end(&mut Vec::new()))
        .await
        .unwrap();
}

/// Every call that a gateway sent to this port.
pub fn calls_in(recordings: &[Recording], port: String) -> Vec<Vec<u8>> {
    let mut calls = Vec::new();
    for one in recordings
        .iter()
        .filter(|one| one.to.as_ref() == Some(&port))
    {
        let mut unread = one.bytes.strip_prefix(GREETING).unwrap_or_default();
        link::read::<PublicKey>(&mut unread).unwrap();
        link::read::<Proof>(&mut unread).unwrap();
        let mut frames = Vec::new();
        while let Some((length, rest)) = unread.split_first_chunk()
            && let Some((record, rest)) = rest.split_at_checked(u16::from_be_bytes(*length).into())
        {
            frames.extend(record);
            unread = rest.get(16..).unwrap_or_default();
        }
        let mut unread = &frames[..];
        while let Some(frame) = link::read(&mut unread).unwrap() {
            if let ToBox::Call { call, .. } = frame {
                calls.push(call.to_vec());
            }
        }
    }
    calls
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn recorded_traffic_played_back_gets_past_no_boxs_handshake_and_changes_no_count() {
    let rig = Rig::five().await;
    let (people, tap) = (rig.people(), Wiretap::install(&rig).await);
    people.enroll(0..5);
    people.mistype(0..5, 9);
    people.recover(0..5, 9, None);

    let recordings = tap.recordings();
    let heard_at = |port: String, least: usize| {
        let is_theirs =
            |one: &&Recording| one.to.as_ref() == Some(&port) && one.bytes.len() > least;
        let theirs: Vec<_> = recordings
            .iter()
            .filter(is_theirs)
            .map(|one| &one.bytes)
            .collect();
        assert!(!theirs.is_empty(), "the tap heard nothing on {port}");
        theirs
    };
    let admins = rig.layout().admins();
    for (place, admin) in rig.layout().boxes.iter().zip(&admins).skip(1) {
        let theirs = heard_at(place.peers(), 1800);
        for bytes in &theirs {
            replay(&place.peers(), bytes).await;
        }
        let all_failed =
            async || metric(admin, "peer_failed_handshakes").await >= theirs.len() as u64;
        eventually("each replay has failed its handshake", all_failed).await;
    }

    // From whoever has a gateway's key, every box takes each call again, the wrong tries too.
    let calls: Vec<_> = rig
        .layout()
        .boxes
        .iter()
        .flat_map(|place| calls_in(&recordings, place.calls()))
        .collect();
    assert!(
        calls.len() >= 5 * 6,
        "each person opened and finished three times"
    );
    for (number, admin) in admins.iter().enumerate() {
        let (mut link, before) = (
            Link::to(&rig, number).await,
            metric(admin, r#"responses_total{result="wrong"}"#).await,
        );
        for call in &calls {
            link.send(call).await;
            link.reply().await;
        }
        assert!(
            metric(admin, r#"responses_total{result="wrong"}"#).await > before,
            "no replay reached the vault"
        );
    }
    let phone = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
    for (from, to) in rig
        .layout()
        .gateways
        .iter()
        .zip(rig.layout().gateways.iter().cycle().skip(1))
    {
        for bytes in heard_at(from.calls(), 0) {
            phone.send_to(bytes, to.calls()).await.unwrap();
        }
    }
    people.recover(0..5, 9, None);
}

/// Finds any eight bytes in a row of a secret, or its start in hex or base64.
#[derive(Default)]
struct Search(HashMap<Vec<u8>, &'static str>);

const PIECE: usize = 8;
/// Eight hex digits would turn up by chance.
const SPELLED: usize = 12;

impl Search {
    fn add(&mut self, name: &'static str, secret: &[u8]) {
        let base64 = (0..3).flat_map(|skip| {
            [STANDARD_NO_PAD, URL_SAFE_NO_PAD].map(|it| it.encode(&secret[skip..]))
        });
        let texts = base64.chain([hex::encode(secret), hex::encode_upper(secret)]);
        for text in texts.filter(|text| text.len() >= SPELLED) {
            self.0.insert(text.as_bytes()[..SPELLED].into(), name);
        }
        self.0
            .extend(secret.windows(PIECE).map(|piece| (piece.into(), name)));
    }

    fn find(&self, bytes: &[u8]) -> Option<&'static str> {
        bytes
            .windows(PIECE)
            .chain(bytes.windows(SPELLED))
            .find_map(|piece| self.0.get(piece))
            .copied()
    }
}

/// Person 0's secrets, and the fleet's. The boxes must be dead, so that their chips can be opened.
fn secrets(rig: &Rig) -> Search {
    let (mut search, fleet) = (Search::default(), rig.folder().fleet_file().unwrap());
    let backup_key: BackupKey = serde_json::from_value(key(0).into()).unwrap();
    let stretched = Password::new(&password(0))
        .stretch(
            &fleet.fleet,
            &account(0),
            rig.credentials(0).pepper.as_ref(),
            fleet.stretching,
        )
        .unwrap();
    search.add("name", account(0).as_str().as_bytes());
    search.add("password", password(0).as_bytes());
    search.add("key", backup_key.expose());
    search.add("wrapped key", stretched.wrap(&backup_key).expose());
    stretched
        .verifier()
        .expose()
        .chunks(32)
        .for_each(|half| search.add("verifier", half));
    search.add("pepper", rig.credentials(0).pepper.unwrap().expose());
    search.add("token", rig.token(0).as_bytes());
    for number in 0..5 {
        let (membership, sealing_key) = crate::chips::break_open(rig.folder(), number);
        search.add("seed", membership.seed.expose());
        search.add("root key", &*Keys::new(&membership).root_seed());
        search.add("sealing key", sealing_key.expose());
    }
    search
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn no_disk_log_admin_page_or_wire_holds_a_secret() {
    let rig = Rig::five().await;
    let (people, tap) = (rig.people(), Wiretap::install(&rig).await);
    people.enroll(0..1);
    people.mistype(0..1, 9);
    // A wiped box makes the record itself cross a link.
    rig.boxes()[4]
        .wipe()
        .and_then(|()| rig.boxes()[4].restart())
        .unwrap();
    rig.all_seated().await;
    (0..5).for_each(|number| people.recover(0..1, 9, Some(number)));

    let mut haul: Vec<Vec<u8>> = tap.recordings().into_iter().map(|one| one.bytes).collect();
    assert!(
        haul.len() >= 2 * (10 + 25 + 7),
        "the links and seven calls were overheard, both ways"
    );
    for one in rig.boxes() {
        let (status, fleet) = (
            one.status().await.unwrap(),
            one.admin.fleet().await.unwrap(),
        );
        haul.extend(
            [
                json!([status, fleet]).to_string(),
                one.admin.metrics().await.unwrap(),
            ]
            .map(Vec::from),
        );
    }
    for one in rig.gateways() {
        haul.extend([one.admin.metrics().await.unwrap(), one.log()].map(Vec::from));
    }
    for one in rig.boxes() {
        one.kill();
        haul.extend(
            crate::disks::files(one)
                .into_iter()
                .map(|file| fs::read(file).unwrap()),
        );
        haul.push(one.log().into());
    }
    let search = secrets(&rig);
    assert_eq!(haul.iter().find_map(|bytes| search.find(bytes)), None);

    assert_eq!(search.find(&fs::read(rig.folder().chip(0)).unwrap()), None);
    // That finds nothing, so it does not show that the search knows the chips' secrets.
    assert_eq!(
        search.find(crate::chips::break_open(rig.folder(), 0).1.expose()),
        Some("sealing key")
    );
    for (name, planted) in [
        ("key", key(0)),
        (
            "password",
            STANDARD_NO_PAD.encode(format!("x{}", password(0))),
        ),
    ] {
        assert_eq!(
            search.find(&[&haul[0], planted.as_bytes(), &haul[1]].concat()),
            Some(name)
        );
    }
}
