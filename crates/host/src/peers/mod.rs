//! Links between boxes: one connection for each pair, dialed by the lower seat.
//!
//! All of this runs on the vault's thread, so a Raft message crosses no thread.

mod addresses;
mod congestion;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use hushvault_link::dial::Name;
use hushvault_platform::{Greeted, Link, LinkError, Member, Offer, Platform, Receiver, Sender};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

pub use addresses::Addresses;

use self::congestion::Congestion;
use crate::config::Config;
use crate::connection_limit::{ConnectionLimit, Place};
use crate::handle::{Input, VaultHandle};
use crate::kernel::{Seat, Unwelcome};
use crate::link_table::Linked;
use crate::metrics::Metrics;
use crate::nap::Nap;
use crate::outbox::{Outbox, Queue};
use crate::sockets;
use crate::tuning::{FIRST_BACKOFF, HANDSHAKE_PATIENCE, HANDSHAKES, LONGEST_BACKOFF};

pub struct Peers {
    pub member: Arc<Member>,
    pub addresses: Addresses,
    pub vault: VaultHandle,
    pub metrics: Arc<Metrics>,
}

impl Peers {
    pub fn start(self, listener: TcpListener) {
        let peers = Arc::new(self);
        // Any seat may get an address later.
        for seat in (0..Seat::MAX).filter(|seat| *seat > peers.member.seat()) {
            let peers = peers.clone();
            tokio::spawn(async move {
                peers.addresses.awaited(seat).await;
                // Its state takes 6 KB, and most seats never need it.
                Box::pin(peers.keep_dialing(seat)).await
            });
        }
        tokio::spawn(peers.clone().miss_callers());
        let (locator, callers) = (peers.clone(), 0..peers.member.seat());
        tokio::spawn(async move { locator.addresses.keep_locating(callers).await });
        let answer = move |tcp, place| peers.clone().answer(tcp, place);
        tokio::spawn(ConnectionLimit::run(
            listener,
            HANDSHAKES,
            HANDSHAKE_PATIENCE,
            answer,
        ));
    }

    async fn keep_dialing(self: Arc<Self>, seat: Seat) {
        let (mut backoff, mut last_complaint) = (FIRST_BACKOFF, String::new());
        let mut name = Name::new(self.addresses.awaited(seat).await);
        loop {
            let address = self.addresses.awaited(seat).await;
            if name.as_str() != address {
                name = Name::new(address.clone());
            }
            let began = Instant::now();
            let dial = |tcp| async {
                let _vigil = self.vault.nap.vigil();
                self.member.dial(tcp, seat).await
            };
            match call(&mut name, dial).await {
                Ok(link) => {
                    self.carry(link, began).await;
                    (backoff, last_complaint) = (FIRST_BACKOFF, String::new());
                }
                Err(error) if format!("{address} {error}") != last_complaint => {
                    tracing::info!(seat, address, %error, "no link yet; still dialing");
                    last_complaint = format!("{address} {error}");
                }
                Err(_) => {}
            }
            sleep(backoff).await;
            backoff = LONGEST_BACKOFF.min(2 * backoff);
        }
    }

    /// A dialer logs why it has no link. A box that nobody dials would otherwise go unseated without a word.
    async fn miss_callers(self: Arc<Self>) -> Option<Infallible> {
        let mut missed_before = Vec::new();
        loop {
            sleep(HANDSHAKE_PATIENCE).await;
            let linked = self.vault.call(Input::Links).await?;
            let seats: Vec<Seat> = (0..self.member.seat())
                .filter(|seat| !linked.contains(seat) && self.member.site_of(*seat).is_some())
                .collect();
            if !seats.is_empty() && seats != missed_before {
                tracing::warn!(
                    ?seats,
                    "no link from these boxes, which should dial this one; if they are up, check this box's \
                     address in their `peers`, and look for `no link yet` in their logs"
                );
            }
            missed_before = seats;
        }
    }

    async fn answer(self: Arc<Self>, tcp: TcpStream, place: Place) {
        // It has hung up already.
        let Ok(caller) = tcp.peer_addr() else {
            self.metrics.failed_links.inc();
            return;
        };
        let (from, began) = (self.addresses.origin(caller), Instant::now());
        let outcome = place.wait_for(from, self.greet(tcp)).await;
        drop(place);
        match outcome {
            Some(Ok(Some(link))) => self.carry(link, began).await,
            Some(Ok(None) | Err(LinkError::Unwelcome(Unwelcome::NotYet))) => {}
            // Only a chip that holds a seat gets this far.
            Some(Err(
                error @ (LinkError::Unproven(_)
                | LinkError::Unwelcome(Unwelcome::NotAwaited)
                | LinkError::Chip(_)),
            )) => {
                self.metrics.failed_links.inc();
                tracing::warn!(%error, "a chip with a seat asked for the secrets, and was given none");
            }
            // Anyone can cause these, so they are counted and not logged.
            Some(Err(_)) | None => drop(self.metrics.failed_links.inc()),
        }
    }

    /// `None` means that the caller was a blank chip, and has been given the secrets.
    async fn greet(&self, tcp: TcpStream) -> Result<Option<Link>, LinkError> {
        let _vigil = self.vault.nap.vigil();
        let applicant = match self.member.answer(tcp).await? {
            Greeted::Linked(link) => return Ok(Some(link)),
            Greeted::Blank(applicant) => applicant,
        };
        let seat = applicant.seat();
        let admit = self
            .vault
            .with(|member, vault| member.admit(vault, applicant));
        admit.await.ok_or(Unwelcome::OutOfDate)??.give().await?;
        tracing::info!(
            seat,
            "gave the fleet's secrets to the chip that holds this seat"
        );
        Ok(None)
    }

    /// Carries frames both ways until the link ends. Nothing on it was sent before its handshake `began`.
    async fn carry(&self, link: Link, began: Instant) {
        let seat = link.seat();
        let (same_site, moved) = self.member.is_near(seat);
        let site = if same_site { "same" } else { "other" };
        let (outbox, queue) = Outbox::new();
        let linked = Linked {
            outbox,
            is_far: !same_site,
            watch: self.vault.nap.watch(link.socket()).ok(),
        };
        let mut congestion = if same_site {
            None
        } else {
            Congestion::of(link.socket()).ok()
        };
        let sent = self.metrics.peer_bytes.of(site);
        let wrote = move |bytes, took| {
            sent.inc_by(bytes as u64);
            congestion
                .iter_mut()
                .for_each(|congestion| congestion.wrote(bytes, took));
        };
        let retirement = self.member.retirement(&link);
        tracing::info!(seat, version = link.version(), "linked");
        let (sender, receiver) = link.split();
        self.vault.tell(Input::LinkUp(seat, linked.into())).await;
        // Each is a task, so that a frame wakes only the code that it concerns.
        let mut halves = JoinSet::new();
        halves.spawn(send(sender, queue, self.vault.nap.clone(), wrote));
        halves.spawn(deliver(self.vault.clone(), seat, began, receiver));
        let Err(error) = tokio::select! {
            Some(ended) = halves.join_next() => ended.unwrap_or_else(|it| Err(it.into())),
            () = retirement => Err(io::Error::other("its chip is retired, or its release too old")),
            () = moved => Err(io::Error::other("one end has turned out to be in another site")),
        };
        halves.shutdown().await;
        tracing::info!(seat, %error, "link lost");
        self.vault.admission.clock.link_ended(seat, began);
        self.vault.tell(Input::LinkDown(seat)).await;
    }
}

async fn deliver(
    vault: VaultHandle,
    from: Seat,
    began: Instant,
    mut receiver: Receiver,
) -> io::Result<Infallible> {
    loop {
        let pinged = |unix_s| vault.admission.clock.heard(from, began, unix_s);
        let frame;
        (receiver, frame) = receiver.receive(pinged).await?;
        vault.tell(Input::Frame(from, frame)).await;
    }
}

/// Writes what is posted until the link fails or is replaced, and reports each write's bytes and time.
async fn send(
    mut sender: Sender,
    mut queue: Queue,
    nap: Arc<Nap>,
    mut wrote: impl FnMut(usize, Duration),
) -> io::Result<Infallible> {
    let mut frames = Vec::new();
    while let Some(ping) = queue.next_write(&mut frames).await {
        // Room in a full socket would not end a nap.
        let (began, _vigil) = (Instant::now(), nap.vigil());
        sender = sender.send(ping, &frames).await?;
        let bytes: usize = frames.drain(..).map(|frame| 4 + frame.size()).sum();
        wrote(bytes + ping.map_or(0, |_| 8), began.elapsed());
    }
    Err(io::Error::other("a newer link replaced it"))
}

/// Asks around until a member of a fleet that seats this chip hands over its secrets.
pub async fn seek_fleet(
    platform: &Platform,
    listener: &TcpListener,
    config: &Config,
    addresses: &Addresses,
) -> Offer {
    let ask_around = async {
        // With whether a failed call to it has been logged.
        let mut names = BTreeMap::<String, (Name, bool)>::new();
        loop {
            let all = addresses.all();
            names.retain(|address, _| all.contains(address));
            // Seat 0 founds the fleet, so it gets every other call. It may be gone, so the rest get a turn.
            for address in all.iter().flat_map(|other| [&all[0], other]) {
                let new = || (Name::new(address.clone()), false);
                let (name, is_logged) = names.entry(address.clone()).or_insert_with(new);
                match call(name, |tcp| platform.ask_to_join(tcp)).await {
                    Ok(offer) => match config.check_offer(&offer) {
                        Ok(()) => return offer,
                        Err(error) => {
                            tracing::warn!(address, error, "will not join this peer's fleet")
                        }
                    },
                    Err(LinkError::Io(error)) if !*is_logged => {
                        *is_logged = true;
                        tracing::info!(address, %error, "no offer yet; still asking");
                    }
                    Err(LinkError::Io(_)) => {}
                    Err(error) => tracing::warn!(address, %error, "cannot join this peer's fleet"),
                }
                sleep(FIRST_BACKOFF).await;
            }
        }
    };
    tokio::select! {
        offer = ask_around => offer,
        never = hang_up(listener) => match never {},
    }
}

/// An unfounded box has nothing to offer, and should not keep callers waiting for it.
async fn hang_up(listener: &TcpListener) -> Infallible {
    loop {
        if listener.accept().await.is_err() {
            sleep(FIRST_BACKOFF).await;
        }
    }
}

async fn call<T, F: Future<Output = Result<T, LinkError>>>(
    name: &mut Name,
    greet: impl FnOnce(TcpStream) -> F,
) -> Result<T, LinkError> {
    let tcp = sockets::connect(name).await?;
    timeout(HANDSHAKE_PATIENCE, greet(tcp))
        .await
        .map_err(io::Error::from)?
}
