//! The standing connections to boxes.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::Context;
use hushvault_link::dial::{Name, VACANT};
use hushvault_link::handshake::{Failure, LinkKey};
use hushvault_link::tags::Tags;
use hushvault_link::{self as link, ToGateway};
use hushvault_protocol::envelope::MAX_CALL;
use mio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::Config;
use crate::hub::Hub;
use crate::policy::Seat;
use crate::reload::Reloaded;

const REDIAL_AFTER: Duration = Duration::from_millis(200);
/// A handshake is one round trip, so this allows for a lost packet or two.
const HANDSHAKE_WITHIN: Duration = Duration::from_secs(3);
/// The most reads of one link in one round, so that no box can keep the pump to itself.
const MAX_READS: usize = 16;
/// More than all the calls that a link may have under way. Only a box that replies without reading gets here.
const MAX_UNWRITTEN: usize = 2 * link::MAX_UNDER_WAY * MAX_CALL;
/// The room that an empty buffer keeps. A crowd leaves megabytes on every link.
const KEPT_BYTES: usize = 64 << 10;

pub fn parse_key(json: &[u8]) -> anyhow::Result<LinkKey> {
    // The parser's own message might quote the secret.
    let key = serde_json::from_slice(json).ok();
    key.context("it must be a key from `hushvault make gateway`")
}

/// Makes the links, under this gateway's key.
pub struct Dialer {
    pub key: Arc<Reloaded<LinkKey>>,
    /// Only `boxes` is followed.
    pub config: Arc<Reloaded<Config>>,
    /// By seat: the box said at the last dial that it does not know the key.
    unknown_to: Vec<AtomicBool>,
}

impl Dialer {
    pub fn new(config: &Config, file: &Path) -> anyhow::Result<Arc<Self>> {
        let key = Reloaded::watch([config.link_key.clone()], |[json], _| parse_key(json))?;
        let unknown_to = (0..Seat::MAX).map(|_| false.into()).collect();
        let config = Reloaded::watch([file.into()], |[toml], _| Config::parse(toml))?;
        Ok(Arc::new(Self {
            key,
            config,
            unknown_to,
        }))
    }

    /// How many boxes answer, but do not know this gateway.
    pub fn refusals(&self) -> usize {
        self.unknown_to.iter().filter(|it| it.load(Relaxed)).count()
    }

    /// Dials the boxes that the config lists, now or later, so that a fleet changes its size with no restart.
    pub async fn dial_all(self: Arc<Self>, hub: Arc<Hub>, pump: mpsc::Sender<(Seat, Link)>) {
        for seat in 0..Seat::MAX {
            tokio::spawn(self.clone().dial(seat, hub.clone(), pump.clone()));
        }
        loop {
            let boxes = &self.config.get().boxes;
            let listed = boxes.iter().map(|it| it != VACANT).collect();
            hub.policy().0.list(listed);
            self.config.until(|it| it.boxes != *boxes).await;
        }
    }

    /// Keeps one box connected: hands each new link to the pump, until the pump drops it or the address changes.
    async fn dial(self: Arc<Self>, seat: Seat, hub: Arc<Hub>, pump: mpsc::Sender<(Seat, Link)>) {
        let (mut name, mut last_failure) = (Name::new(VACANT.into()), None);
        loop {
            let config = self.config.get();
            let listed = config.address_of(seat);
            let changed = self.config.until(|it| it.address_of(seat) != listed);
            let Some(address) = listed else {
                self.unknown_to[usize::from(seat)].store(false, Relaxed);
                changed.await;
                continue;
            };
            if name.as_str() != address {
                (name, last_failure) = (Name::new(address.clone()), None);
            }
            let linked = self.connect(&mut name, seat).await;
            let is_unknown = matches!(linked, Err(Failure::Unknown(_)));
            self.unknown_to[usize::from(seat)].store(is_unknown, Relaxed);
            let failure = linked.as_ref().err().map(std::mem::discriminant);
            match linked {
                Ok((stream, tags)) => {
                    let (alive, dropped) = oneshot::channel();
                    if pump.send((seat, Link::new(stream, tags, alive))).is_err() {
                        return;
                    }
                    hub.wake_pump();
                    tokio::select! {
                        _ = dropped => {}
                        () = changed => hub.wake_pump(),
                    }
                }
                Err(_) if failure == last_failure => {}
                Err(Failure::Broken(error)) => {
                    tracing::warn!(seat, address, %error, "cannot reach a box; still trying");
                }
                Err(error) => {
                    tracing::warn!(seat, address, %error, "no link to a box; still trying");
                }
            }
            last_failure = failure;
            sleep(REDIAL_AFTER).await;
        }
    }

    async fn connect(&self, name: &mut Name, seat: Seat) -> Result<(TcpStream, Tags), Failure> {
        let (mut stream, key) = (name.connect().await?, self.key.get());
        stream.set_nodelay(true)?;
        // BBR's pacing lengthens the slowest waits. Not every kernel lets us choose.
        let _ = socket2::SockRef::from(&stream).set_tcp_congestion(b"cubic");
        let in_time = timeout(HANDSHAKE_WITHIN, key.introduce(&mut stream, seat)).await;
        let tags = in_time.map_err(io::Error::from)??;
        Ok((TcpStream::from_std(stream.into_std()?), tags))
    }
}

pub struct Link {
    pub stream: TcpStream,
    pub readable: bool,
    /// The box's site, once it has said so.
    pub site: Option<u8>,
    /// Simulated distance, each way.
    pub delay: Duration,
    unread: Vec<u8>,
    arriving: VecDeque<(Instant, ToGateway)>,
    leaving: VecDeque<(Instant, Vec<u8>)>,
    tags: Tags,
    unwritten: Vec<u8>,
    /// Dropping it tells the dialer that the link has ended. The dialer closes it to end the link.
    alive: oneshot::Sender<()>,
}

impl Link {
    fn new(stream: TcpStream, tags: Tags, alive: oneshot::Sender<()>) -> Self {
        Self {
            stream,
            readable: false,
            site: None,
            delay: Duration::ZERO,
            unread: Vec::new(),
            arriving: VecDeque::new(),
            leaving: VecDeque::new(),
            tags,
            unwritten: Vec::new(),
            alive,
        }
    }

    /// `to_the_end` is for a link that has closed, where a short read does not mean that all was read.
    pub fn read(&mut self, scratch: &mut [u8], to_the_end: bool, now: Instant) -> io::Result<()> {
        if self.alive.is_closed() {
            return Err(io::Error::other("`boxes` no longer has its address"));
        }
        if self.unwritten.len() > MAX_UNWRITTEN {
            return Err(io::Error::other(
                "the box replies to calls that it has not read",
            ));
        }
        for _ in 0..MAX_READS {
            let count = match self.stream.read(scratch) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
                result => result?,
            };
            self.unread.extend(&scratch[..count]);
            let mut rest = &self.unread[..];
            while let Some(frame) = link::read(&mut rest).map_err(io::Error::other)? {
                match frame {
                    ToGateway::State { state, .. } => self.site = Some(state.site),
                    ToGateway::Speaks(_) | ToGateway::Reply { .. } => {}
                }
                self.arriving.push_back((now + self.delay, frame));
            }
            self.unread.drain(..self.unread.len() - rest.len());
            if count == 0 || (count < scratch.len() && !to_the_end) {
                self.readable = false;
                break;
            }
        }
        Ok(())
    }

    pub fn next_frame(&mut self, now: Instant) -> Option<ToGateway> {
        self.arriving
            .pop_front_if(|(due, _)| *due <= now)
            .map(|(_, frame)| frame)
    }

    /// Takes the bytes out of `frames`.
    pub fn queue(&mut self, frames: &mut Vec<u8>, now: Instant) {
        if self.delay.is_zero() {
            self.tags.add(frames, &mut self.unwritten);
            frames.clear();
            frames.shrink_to(KEPT_BYTES);
        } else if !frames.is_empty() {
            self.leaving
                .push_back((now + self.delay, std::mem::take(frames)));
        }
    }

    pub fn write(&mut self, now: Instant) -> io::Result<()> {
        self.readable |= self.alive.is_closed();
        while let Some((_, frames)) = self.leaving.pop_front_if(|(due, _)| *due <= now) {
            self.tags.add(&frames, &mut self.unwritten);
        }
        if !self.unwritten.is_empty() {
            match self.stream.write(&self.unwritten) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                result => drop(self.unwritten.drain(..result?)),
            }
        }
        if self.unwritten.is_empty() {
            self.unwritten.shrink_to(KEPT_BYTES);
        }
        Ok(())
    }

    /// When the link next needs a round, even if its socket reports nothing.
    pub fn next_due(&self, now: Instant) -> Option<Instant> {
        let arriving = self.arriving.front().map(|(due, _)| *due);
        let leaving = self.leaving.front().map(|(due, _)| *due);
        [arriving, leaving, self.readable.then_some(now)]
            .into_iter()
            .flatten()
            .min()
    }
}
