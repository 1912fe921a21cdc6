//! An attacker's sockets, and the choice of where they lead.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use anyhow::Result;
use hushvault_client::FleetFile;
use hushvault_edge::packet::{CallId, Packer};
use hushvault_edge::pass::{Pass, PassSecret};
use hushvault_link::handshake::LinkKey;
use hushvault_link::{self as link, ToBox};
use hushvault_protocol::wire::Reply;
use rand::seq::IteratorRandom;
use tokio_rustls::TlsConnector;

use super::https::{self, Https};
use super::shared::{Link, Port};
use crate::bench::lock;
use crate::bench::recorder::now_us;
use crate::bench::sockets::Sockets;
use crate::folder::{Layout, Place};

/// The most connections to one gateway that wait for their next request.
const IDLE: usize = 100;
/// How many requests a `tokenless` attacker sends before it reads an answer.
const PIPELINE: usize = 1000;
/// How long attackers keep away from an address at which nothing listens.
const SHUN_US: u64 = 2_000_000;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Door {
    Datagrams,
    Https,
    /// Straight to a box, with a gateway's key.
    Link,
    /// Likewise, with a key that no box knows.
    Keyless,
}

/// A door of one gateway or box.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct End {
    door: Door,
    number: usize,
}

/// A port or a link carries many requests at once. A connection for HTTPS carries one at a time.
pub enum Line {
    Port(Arc<Port>),
    Https(Box<Https>),
    Link(Arc<Link>),
}

#[derive(Default)]
struct Pool {
    idle: Mutex<VecDeque<Line>>,
    shunned_until_us: AtomicU64,
}

pub struct Lines {
    layout: Layout,
    sockets: Sockets,
    tls: TlsConnector,
    /// By door, and then by the number of the gateway or box.
    pools: [Vec<Pool>; 4],
    stolen_key: Option<LinkKey>,
    own_key: LinkKey,
}

impl Lines {
    pub fn new(
        layout: &Layout,
        fleet: &FleetFile,
        sockets: Sockets,
        stolen_key: Option<LinkKey>,
    ) -> Result<Self> {
        let pools = [
            &layout.gateways,
            &layout.gateways,
            &layout.boxes,
            &layout.boxes,
        ]
        .map(|places| places.iter().map(|_| Pool::default()).collect());
        Ok(Self {
            layout: layout.clone(),
            sockets,
            tls: https::connector(fleet)?,
            pools,
            stolen_key,
            own_key: LinkKey::new(rand::random()),
        })
    }

    /// One in the attacker's own site or, once those are dead, any other: a flood outlives a site.
    pub fn choose(&self, door: Door, site: usize, only_box: Option<usize>) -> End {
        let site = only_box.map_or(site, |number| self.layout.boxes[number].site);
        let near = match (door, only_box) {
            (Door::Link | Door::Keyless, Some(number)) => return End { door, number },
            (Door::Link | Door::Keyless, None) => self.layout.boxes_in(site..site + 1),
            _ => self.layout.gateways_in(site),
        };
        let (pools, now_us) = (&self.pools[door as usize], now_us());
        let open =
            |number: &usize| pools[*number].shunned_until_us.load(Ordering::Relaxed) < now_us;
        let pick = |among: Range<usize>| among.filter(open).choose(&mut rand::rng());
        End {
            door,
            number: pick(near).or_else(|| pick(0..pools.len())).unwrap_or(0),
        }
    }

    /// After a request that is the `last` on its line, the next one needs a new port or connection.
    pub async fn take(
        &self,
        end: End,
        last: bool,
        on_connecting: impl FnOnce(),
    ) -> io::Result<Line> {
        let line = match self.idle(end, last) {
            Some(line) => return Ok(line),
            None => {
                on_connecting();
                // Boxed, or every request would carry the memory of a handshake.
                Box::pin(self.connect(end))
                    .await
                    .inspect_err(|error| self.note(end, error))?
            }
        };
        line.share()
            .filter(|_| !last)
            .into_iter()
            .for_each(|shared| self.keep(end, shared));
        Ok(line)
    }

    pub fn give_back(&self, end: End, line: Line, last: bool, error: Option<&io::Error>) {
        match error {
            Some(error) => self.note(end, error),
            None if !last && end.door == Door::Https => self.keep(end, line),
            None => {}
        }
    }

    fn idle(&self, end: End, last: bool) -> Option<Line> {
        let mut idle = lock(&self.pool(end).idle);
        let line = std::iter::from_fn(|| idle.pop_front()).find(Line::is_open)?;
        idle.extend(line.share().filter(|_| !last));
        Some(line)
    }

    async fn connect(&self, End { door, number }: End) -> io::Result<Line> {
        let gateway = || -> &Place { &self.layout.gateways[number] };
        Ok(match door {
            Door::Datagrams => {
                Line::Port(Port::open(&self.sockets, &gateway().calls()).await?.into())
            }
            Door::Https => Line::Https(
                Https::connect(&self.sockets, &self.tls, gateway())
                    .await?
                    .into(),
            ),
            Door::Link | Door::Keyless => {
                let stolen = self.stolen_key.as_ref().filter(|_| door == Door::Link);
                let (address, key) = (
                    self.layout.boxes[number].calls(),
                    stolen.unwrap_or(&self.own_key),
                );
                let link = Link::connect(&self.sockets, &address, number as u8, key).await?;
                Line::Link(link.into())
            }
        })
    }

    fn keep(&self, end: End, line: Line) {
        let mut idle = lock(&self.pool(end).idle);
        if idle.len() < IDLE {
            idle.push_back(line);
        }
    }

    fn note(&self, end: End, error: &io::Error) {
        if error.kind() == io::ErrorKind::ConnectionRefused {
            self.pool(end)
                .shunned_until_us
                .store(now_us() + SHUN_US, Ordering::Relaxed);
        }
    }

    fn pool(&self, end: End) -> &Pool {
        &self.pools[end.door as usize][end.number]
    }
}

impl Line {
    /// `None` if a gateway answered with an error of HTTP.
    pub async fn call(&mut self, packer: &Packer<'_>, call: &[u8]) -> io::Result<Option<Reply>> {
        match self {
            Self::Port(port) => port
                .call(packer.id, &packer.datagrams(call))
                .await
                .map(Some),
            Self::Https(https) => https.post(&packer.whole(call)).await,
            Self::Link(link) => link.call(call).await.map(Some),
        }
    }

    /// Bytes that are no packet and no frame. Only HTTP has an answer to them.
    pub async fn noise(&mut self, noise: &[u8]) -> io::Result<&'static str> {
        match self {
            Self::Port(port) => port.send(noise).map(|()| "sent"),
            Self::Https(https) => https.post(noise).await.map(|_| "invalid"),
            Self::Link(link) => link.call(noise).await.map(|_| "invalid"),
        }
    }

    /// The shortest request that needs no credentials, many times over.
    pub async fn pipeline(&mut self) -> io::Result<&'static str> {
        match self {
            Self::Port(port) => {
                let pass = Pass::new(now_us() / 1_000_000 + 600, rand::random());
                let credentials = &PassSecret::new(rand::random()).credentials(pass, String::new());
                let probe = Packer {
                    credentials,
                    id: CallId(rand::random()),
                    only_box: None,
                }
                .whole(&[]);
                (0..PIPELINE)
                    .try_for_each(|_| port.send(&probe))
                    .map(|()| "sent")
            }
            Self::Https(https) => https.get_many(PIPELINE).await.map(|()| "invalid"),
            Self::Link(link) => {
                let mut frames = Vec::new();
                (1..PIPELINE as u64)
                    .for_each(|number| link::write(&ToBox::Ping(number), &mut frames));
                link.send(&frames).await?;
                link.call(&[]).await.map(|_| "invalid")
            }
        }
    }

    fn share(&self) -> Option<Self> {
        match self {
            Self::Port(port) => Some(Self::Port(port.clone())),
            Self::Https(_) => None,
            Self::Link(link) => Some(Self::Link(link.clone())),
        }
    }

    fn is_open(&self) -> bool {
        match self {
            Self::Port(port) => port.is_open(),
            Self::Https(https) => https.is_open(),
            Self::Link(link) => link.is_open(),
        }
    }
}
