//! Playing the gateway: a link straight to one box, and a relay that stands between phones and a real gateway.

use std::collections::hash_map::{Entry, HashMap};
use std::net::SocketAddr;
use std::sync::Arc;

use hushvault_edge::envelope::{Recipient, SealedCall};
use hushvault_link::{self as link, ToBox, ToGateway};
use hushvault_protocol::fleet::{FleetFile, Gateway};
use hushvault_protocol::wire::{Answer, Open, Purpose, Reply};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UdpSocket};
use tokio::time::timeout;

use crate::rig::*;

pub struct Link {
    pub stream: TcpStream,
    tags: link::tags::Tags,
    unread: Vec<u8>,
}

impl Link {
    /// With a stolen key.
    pub async fn to(rig: &Rig, number: usize) -> Self {
        let mut stream = TcpStream::connect(rig.layout().boxes[number].calls())
            .await
            .unwrap();
        let key = rig.folder().spare_gateway_key().unwrap();
        let tags = key.introduce(&mut stream, number as u8).await.unwrap();
        Self {
            stream,
            tags,
            unread: Vec::new(),
        }
    }

    pub async fn send(&mut self, call: &[u8]) {
        let mut frame = Vec::new();
        link::write(
            &ToBox::Call {
                number: 0,
                call,
                report: Default::default(),
            },
            &mut frame,
        );
        self.write_all(&frame).await.unwrap();
    }

    /// With the tags that the box expects.
    pub async fn write_all(&mut self, frames: &[u8]) -> std::io::Result<()> {
        let mut wire = Vec::new();
        self.tags.add(frames, &mut wire);
        self.stream.write_all(&wire).await
    }

    /// `None` once the box has hung up.
    pub async fn hear(&mut self) -> Option<ToGateway> {
        loop {
            let mut rest = &self.unread[..];
            if let Some(frame) = link::read(&mut rest).unwrap() {
                self.unread = rest.into();
                return Some(frame);
            }
            let read = timeout(PATIENCE, self.stream.read_buf(&mut self.unread))
                .await
                .unwrap();
            read.ok().filter(|read| *read > 0)?;
        }
    }

    pub async fn reply(&mut self) -> Reply {
        loop {
            if let ToGateway::Reply { reply, .. } =
                self.hear().await.expect("the box keeps the link")
            {
                return reply;
            }
        }
    }

    /// Sends the call until the box has the time to answer it.
    pub async fn ask(&mut self, call: &SealedCall) -> Answer {
        let mut answer = None;
        eventually("the box answers", async || {
            self.send(&call.bytes).await;
            let Reply::Answer(sealed) = self.reply().await else {
                return false;
            };
            answer = call.answers.open(&sealed);
            true
        })
        .await;
        answer.expect("the answer is sealed to the caller")
    }
}

/// An `open` for person 0.
pub fn opening(rig: &Rig, token: String, purpose: Purpose) -> SealedCall {
    let FleetFile { fleet, key, .. } = rig.folder().fleet_file().unwrap();
    Recipient::new(fleet, &key).unwrap().seal(
        &Open {
            account: account(0),
            token,
            purpose,
        },
        &mut rand::rng(),
    )
}

/// A gateway that takes only datagrams, and passes them to `real`. `passes` sees each one, and each reply, and
/// whether it comes from the phone.
pub fn relay(
    real: String,
    passes: impl Fn(&[u8], bool) -> bool + Send + Sync + 'static,
) -> Gateway {
    let near = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    near.set_nonblocking(true).unwrap();
    let address = near.local_addr().unwrap();
    let (near, passes) = (
        Arc::new(UdpSocket::from_std(near).unwrap()),
        Arc::new(passes),
    );
    tokio::spawn(async move {
        let (mut phones, mut bytes) = (HashMap::<SocketAddr, Arc<UdpSocket>>::new(), [0; 2048]);
        while let Ok((length, phone)) = near.recv_from(&mut bytes).await {
            if let Entry::Vacant(newcomer) = phones.entry(phone) {
                let far = Arc::new(UdpSocket::bind("127.0.0.1:0").await.unwrap());
                far.connect(&real).await.unwrap();
                newcomer.insert(far.clone());
                let (near, passes) = (near.clone(), passes.clone());
                tokio::spawn(async move {
                    let mut bytes = [0; 2048];
                    while let Ok(length) = far.recv(&mut bytes).await {
                        if passes(&bytes[..length], false) {
                            near.send_to(&bytes[..length], phone).await.ok();
                        }
                    }
                });
            }
            if passes(&bytes[..length], true) {
                phones[&phone].send(&bytes[..length]).await.ok();
            }
        }
    });
    // Nothing listens on port 1, so HTTPS gets nowhere.
    Gateway {
        url: "https://127.0.0.1:1".into(),
        datagrams: Some(address.to_string()),
        addresses: Vec::new(),
    }
}
