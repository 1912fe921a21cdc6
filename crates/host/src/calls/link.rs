//! One link from a gateway, or from anyone who claims to be one.

use std::hash::BuildHasher;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use hushvault_link::{self as link, Blame, Freshness, GREETING, Room, SILENCE_S, ToBox, ToGateway};
use hushvault_protocol::envelope::Envelope;
use hushvault_protocol::wire::{Hint, Reply};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Calls;
use crate::admission_state::AdmissionState;
use crate::connection_limit::{Origin, Place};
use crate::kernel::Usage;
use crate::kernel::calls::Ending;
use crate::lock;
use crate::policy::admission::{Caller, Rank, Sender, Standing};
use crate::tuning::{
    IDLE_AT_ONCE, IDLE_CREDIT, IDLE_FRAME, MAX_UNDER_WAY_IN_ALL, MAX_UNSENT_BYTES, READ_BYTES,
    STRANGERS_PAUSE,
};

struct Link {
    calls: Arc<Calls>,
    standing: Standing,
    /// Tells senders apart for the queue. All links from one address have the same.
    name: u8,
    unsent: Mutex<Vec<u8>>,
    posted: Notify,
    written: Notify,
    /// It has carried a call with nothing against it.
    was_useful: Notify,
}

/// One call, from its arrival until it has been given its reply.
pub struct Delivery {
    link: Arc<Link>,
    number: u64,
    arrived: Instant,
    bytes: Vec<u8>,
    /// The gateway's word.
    suspect: bool,
    is_designated: bool,
    pub sender: Sender,
    /// This box's word, for the reply.
    blame: Blame,
    /// Once it has opened: who sent it, its rank, and where it was counted.
    counted: Option<(Caller, Rank, Arc<AdmissionState>)>,
}

pub async fn serve(calls: Arc<Calls>, mut tcp: TcpStream, place: Place) -> Option<()> {
    let from = place.network_of(tcp.peer_addr().ok()?.ip());
    let mut greeting = [0; GREETING.len()];
    place
        .wait_for(from, tcp.read_exact(&mut greeting))
        .await?
        .ok()?;
    let theirs = link::greeting::versions_in(greeting)?;
    let mut unsent = Vec::new();
    link::write(&ToGateway::Speaks(link::VERSIONS), &mut unsent);
    // Anyone can greet, so it is for the gateway to log a mismatch.
    if link::greeting::agree(theirs).is_err() {
        return tcp.write_all(&unsent).await.ok();
    }
    let (standing, posted, written, was_useful) = Default::default();
    let link = Arc::new(Link {
        name: calls.namer.hash_one(from.address) as u8,
        calls,
        standing,
        unsent: unsent.into(),
        posted,
        written,
        was_useful,
    });
    let (reader, writer) = tcp.split();
    let links = &link.calls.metrics.gateway_links;
    links.inc();
    let ended = tokio::select! {
        biased;
        ended = link.write(writer) => ended,
        ended = link.read(reader) => ended,
        ended = link.keep_place(&place, from) => ended,
    };
    links.dec();
    ended
}

impl Link {
    /// A full port turns out, the link that has gone longest without a good call, from a network with very many if there is one.
    /// Going by its last byte instead would let a trickle of junk hold every place.
    async fn keep_place(&self, place: &Place, from: Origin) -> Option<()> {
        loop {
            // No crowd of new connections can turn out a proven link, while there is a reservation for it.
            if let Some(_reserved) = self.standing.is_proven().then(|| place.reserve()).flatten() {
                while self.standing.is_proven() {
                    sleep(Duration::from_secs(1)).await;
                }
            }
            place.linger(from, self.was_useful.notified()).await?;
        }
    }

    async fn read(self: &Arc<Self>, mut reader: ReadHalf<'_>) -> Option<()> {
        let mut buffer = Vec::with_capacity(READ_BYTES);
        let (mut paid_until, mut left_over) = (Instant::now(), false);
        loop {
            let more = async {
                if paid_until > Instant::now() + IDLE_CREDIT {
                    sleep_until(paid_until - IDLE_CREDIT).await;
                }
                while lock(&self.unsent).len() > MAX_UNSENT_BYTES {
                    self.written.notified().await;
                }
                if left_over {
                    return Some(0);
                }
                reader
                    .read_buf(&mut buffer)
                    .await
                    .ok()
                    .filter(|read| *read > 0)
            };
            timeout(Duration::from_secs(SILENCE_S), more).await.ok()??;
            let mut unread = &buffer[..];
            let idle = self.take_frames(&mut unread).ok()?;
            paid_until = paid_until.max(Instant::now()) + IDLE_FRAME * idle;
            left_over = idle == IDLE_AT_ONCE;
            buffer.drain(..buffer.len() - unread.len());
            if !self.standing.is_proven() {
                sleep(STRANGERS_PAUSE).await;
            }
        }
    }

    /// Gives the number of pings, and of frames with no envelope.
    fn take_frames(self: &Arc<Self>, unread: &mut &[u8]) -> Result<u32, link::BadFrame> {
        let room = *self.calls.admission.room.borrow();
        let mut idle = 0;
        while idle < IDLE_AT_ONCE
            && let Some(frame) = link::read(unread)?
        {
            match frame {
                ToBox::Ping(ping) => {
                    idle += 1;
                    self.post(&ToGateway::State {
                        ping: Some(ping),
                        state: self.calls.state(room),
                    });
                }
                ToBox::Call {
                    number,
                    suspect,
                    call,
                    pass,
                } => match self.welcome(room, call, suspect) {
                    Ok((rank, is_designated)) => {
                        let delivery =
                            Delivery::new(self, number, call, suspect, pass, is_designated);
                        self.calls.admission.enter(rank, delivery, None);
                    }
                    Err(hint) => {
                        idle += u32::from(hint == Hint::Unreadable);
                        self.reply(number, hint.into(), Blame::Nobody);
                    }
                },
            }
        }
        Ok(idle)
    }

    /// Every call passes here before it costs any cryptography. Also says whether this box is designated for it.
    fn welcome(&self, room: Room, call: &[u8], suspect: bool) -> Result<(Rank, bool), Hint> {
        let Some(envelope) = Envelope::of(call) else {
            self.standing.carried(false);
            return Err(Hint::Unreadable);
        };
        // A box that has yet to catch up may know only retired issuers, so it judges no token either way.
        if room == Room::NoMajority || !self.calls.vault.initialized() {
            return Err(Hint::NoMajority);
        }
        if self.calls.under_way.load(Relaxed) >= MAX_UNDER_WAY_IN_ALL {
            return Err(Hint::Overload);
        }
        let is_designated = link::is_designated(envelope.mark(), self.calls.seat, self.calls.boxes);
        let rank = self.standing.rank(&envelope, suspect, is_designated);
        Ok((rank, is_designated))
    }

    async fn write(&self, mut writer: WriteHalf<'_>) -> Option<()> {
        let mut room = self.calls.admission.room.subscribe();
        room.mark_changed();
        loop {
            tokio::select! {
                Ok(()) = room.changed() => {
                    self.post(&ToGateway::State { ping: None, state: self.calls.state(*room.borrow()) });
                }
                () = self.posted.notified() => {}
            }
            let frames = std::mem::take(&mut *lock(&self.unsent));
            writer.write_all(&frames).await.ok()?;
            self.written.notify_one();
        }
    }

    fn reply(&self, number: u64, Ending { reply, name }: Ending, blame: Blame) {
        self.calls.metrics.responses.of(name).inc();
        self.post(&ToGateway::Reply {
            number,
            reply,
            blame,
        });
    }

    fn post(&self, frame: &ToGateway) {
        link::write(frame, &mut lock(&self.unsent));
        self.posted.notify_one();
    }
}

impl Delivery {
    fn new(
        link: &Arc<Link>,
        number: u64,
        bytes: &[u8],
        suspect: bool,
        freshness: Freshness,
        is_designated: bool,
    ) -> Self {
        link.calls.under_way.fetch_add(1, Relaxed);
        // Strangers would all claim the newest pass, and so get ahead of a gateway that has yet to prove itself.
        let freshness = match link.standing.is_proven() {
            true => freshness,
            false => Freshness::default(),
        };
        Self {
            link: link.clone(),
            number,
            arrived: Instant::now(),
            bytes: bytes.into(),
            suspect,
            is_designated,
            sender: Sender {
                name: link.name,
                freshness,
            },
            blame: Blame::Nobody,
            counted: None,
        }
    }

    pub fn take_bytes(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.bytes)
    }

    /// Counts a call that has opened, and gives its rank from now on.
    pub fn count(
        &mut self,
        caller: Caller,
        state: &Arc<AdmissionState>,
        news: &mut Vec<Usage>,
    ) -> Rank {
        let (callers, blame, is_good) = caller.arrive(state.now(), &state.recent, news);
        self.judge(is_good, blame);
        let standing = &self.link.standing;
        let rank = standing.rank_of_opened(callers, is_good, self.is_designated);
        // Most common calls have yet to be opened, and a token's date does not compare with a pass's.
        if rank != Rank::Common {
            self.sender = caller.sender(state.now(), &state.recent, is_good);
        }
        self.counted = Some((caller, rank, state.clone()));
        rank
    }

    /// Credits or blames the link for a call. A gateway that gave warning is not blamed.
    pub fn judge(&mut self, is_good: bool, blame: Blame) {
        if !self.suspect {
            self.link.standing.carried(is_good);
            if is_good {
                self.link.was_useful.notify_one();
            }
        }
        self.blame = blame;
    }

    pub fn end(self, ending: Ending) {
        if let (Some((caller, rank, state)), Reply::Hint(_)) = (&self.counted, &ending.reply) {
            caller.unserved(*rank, &state.recent);
        }
        let histograms = &self.link.calls.metrics.call_seconds;
        let histogram = histograms.get_or_create_owned(&[("result", ending.name)]);
        histogram.observe(self.arrived.elapsed().as_secs_f64());
        self.link.reply(self.number, ending, self.blame);
    }
}

impl Drop for Delivery {
    fn drop(&mut self) {
        self.link.calls.under_way.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::iter::{once, repeat_with};
    use std::net::SocketAddr;

    use tokio::net::{TcpListener, TcpSocket};

    use super::*;
    use crate::connection_limit::ConnectionLimit;
    use crate::kernel::calls;
    use crate::metrics::Metrics;
    use crate::policy::tuning::MAX_WAITING;

    fn calls() -> Arc<Calls> {
        Arc::new(Calls::new(
            0,
            0,
            5,
            "".into(),
            Default::default(),
            Arc::default(),
            Metrics::new(1, ".".as_ref()).into(),
        ))
    }

    fn proven_link() -> Arc<Link> {
        link_with_good_calls(100)
    }

    fn link_with_good_calls(count: usize) -> Arc<Link> {
        let (standing, unsent, posted, written, was_useful) = Default::default();
        let link = Link {
            calls: calls(),
            standing,
            name: 0,
            unsent,
            posted,
            written,
            was_useful,
        };
        (0..count).for_each(|_| link.standing.carried(true));
        link.into()
    }

    fn caller() -> Caller {
        Caller::new(calls::Caller {
            token: [1; 5],
            account: [2; 5],
            call: [3; 5],
            kind: calls::Kind::Open,
            expired: false,
            date: 1000,
        })
    }

    #[test]
    fn only_a_proven_link_is_believed_about_its_passes() {
        let (date, calls) = (u64::MAX, 0);
        let newest = Freshness { date, calls };
        let believed = [link_with_good_calls(0), proven_link()].map(|link| {
            Delivery::new(&link, 0, &[], false, newest, true)
                .sender
                .freshness
        });
        assert_eq!(believed, [Freshness::default(), newest]);
    }

    #[test]
    fn a_new_pass_does_not_make_an_old_token_fresh() {
        let (link, state) = (proven_link(), Arc::new(AdmissionState::new()));
        let fresh = |date, calls| Freshness { date, calls };
        let opened = [true, true, false].map(|is_designated| {
            let state = if is_designated {
                state.clone()
            } else {
                AdmissionState::new().into()
            };
            let mut delivery = Delivery::new(&link, 0, &[], false, fresh(2000, 0), is_designated);
            delivery.count(caller(), &state, &mut vec![]);
            delivery.sender.freshness
        });
        assert_eq!(opened, [fresh(1000, 1), fresh(1000, 2), fresh(2000, 0)]);
    }

    #[tokio::test]
    async fn a_call_that_is_opened_queued_again_and_shed_keeps_its_rank_when_it_returns() {
        let (link, state) = (proven_link(), Arc::new(AdmissionState::new()));
        let delivery = || Delivery::new(&link, 0, &[], false, Freshness::default(), true);
        for _ in 0..5 {
            let mut owners = delivery();
            assert_eq!(owners.count(caller(), &state, &mut vec![]), Rank::Opening);
            for call in once(owners).chain(repeat_with(delivery).take(MAX_WAITING)) {
                link.calls.admission.enter(Rank::Flooded, call, None);
            }
        }
    }

    async fn port<F: Future<Output: Send> + Send + 'static>(
        places: usize,
        serve: impl Fn(TcpStream, Place) -> F + Send + Sync + 'static,
    ) -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(ConnectionLimit::run(
            listener,
            places,
            Duration::from_secs(3600),
            serve,
        ));
        address
    }

    async fn enter(address: SocketAddr) -> TcpStream {
        enter_from(1, address).await
    }

    fn socket_at(host: u8) -> TcpSocket {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, host], 0).into()).unwrap();
        socket
    }

    async fn is_served(link: &mut TcpStream) -> bool {
        let mut pings = Vec::new();
        (0..10).for_each(|ping| link::write(&ToBox::Ping(ping), &mut pings));
        link.write_all(&pings).await.ok();
        link.read_exact(&mut [0; 64]).await.is_ok()
    }

    async fn enter_from(host: u8, address: SocketAddr) -> TcpStream {
        let mut tcp = socket_at(host).connect(address).await.unwrap();
        tcp.write_all(GREETING).await.unwrap();
        timeout(Duration::from_secs(20), tcp.read_u8())
            .await
            .expect("it was never let in")
            .unwrap();
        tcp
    }

    #[tokio::test]
    async fn any_gateway_is_told_the_boxes_versions_and_is_served_if_it_shares_one() {
        let calls = calls();
        let address = port(8, move |tcp, place| serve(calls.clone(), tcp, place)).await;
        let (ours, mut told) = (link::VERSIONS.newest, Vec::new());
        link::write(&ToGateway::Speaks(link::VERSIONS), &mut told);
        for oldest in [ours, ours + 1] {
            let mut theirs = link::VERSIONS;
            (theirs.oldest, theirs.newest) = (oldest, ours + 2);
            let mut tcp = TcpStream::connect(address).await.unwrap();
            let (greeting, mut first) = (link::greeting::greeting(theirs), vec![0; told.len()]);
            tcp.write_all(&greeting).await.unwrap();
            tcp.read_exact(&mut first).await.unwrap();
            assert_eq!(first, told);
            assert_eq!(is_served(&mut tcp).await, oldest == ours);
        }
    }

    #[tokio::test]
    async fn proven_links_cannot_hold_every_place() {
        let address = port(2, |mut tcp, place| async move {
            tcp.write_u8(0).await.unwrap();
            let from = place.network_of([127, 0, 0, 1].into());
            proven_link().keep_place(&place, from).await
        })
        .await;
        let _all_let_in = [
            enter(address).await,
            enter(address).await,
            enter(address).await,
        ];
    }

    #[tokio::test]
    async fn a_crowd_from_elsewhere_does_not_turn_out_a_gateway_that_has_yet_to_carry_a_call() {
        let calls = calls();
        let address = port(8, move |tcp, place| serve(calls.clone(), tcp, place)).await;
        let (mut gateway, mut crowd) = (enter(address).await, Vec::new());
        for _ in 0..20 {
            let silent = socket_at(2).connect(address).await.unwrap();
            crowd.push([silent, enter_from(2, address).await]);
        }
        assert!(is_served(&mut gateway).await);
    }

    /// This crowd has the gateway's own address. See `journal/bugs/strangers-turn-out-a-new-gateway.md`.
    #[tokio::test]
    #[should_panic(expected = "known issue")]
    async fn a_crowd_of_connections_does_not_turn_out_a_gateway_that_has_yet_to_carry_a_call() {
        let calls = calls();
        let address = port(2, move |tcp, place| serve(calls.clone(), tcp, place)).await;
        let mut gateway = enter(address).await;
        let _crowd = [enter(address).await, enter(address).await];
        let is_served = is_served(&mut gateway).await;
        assert!(is_served, "known issue: its link has been closed");
    }

    #[tokio::test]
    async fn links_that_never_stop_sending_junk_make_way_for_a_gateway() {
        let calls = calls();
        let address = port(2, move |tcp, place| serve(calls.clone(), tcp, place)).await;
        let mut junk = Vec::new();
        link::write(
            &ToBox::Call {
                number: 0,
                suspect: false,
                call: &[0; 3000],
                pass: Default::default(),
            },
            &mut junk,
        );
        for _ in 0..2 {
            let (mut tcp, junk) = (TcpStream::connect(address).await.unwrap(), junk.clone());
            tcp.write_all(&[&GREETING[..], &junk.repeat(20)].concat())
                .await
                .unwrap();
            tcp.read_u8().await.unwrap();
            tokio::spawn(async move { while tcp.write_all(&junk).await.is_ok() {} });
        }
        enter(address).await;
    }
}
