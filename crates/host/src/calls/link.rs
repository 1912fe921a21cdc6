//! One link from a gateway that has proved its key.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use hushvault_link::tags::Tags;
use hushvault_link::{self as link, Blame, Report, Room, SILENCE_S, ToBox, ToGateway};
use hushvault_protocol::envelope::Envelope;
use hushvault_protocol::wire::{Hint, Reply};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use super::gateways::Gateway;
use super::{Calls, handshake};
use crate::connection_limit::Place;
use crate::kernel::calls::{Caller, Ending};
use crate::lock;
use crate::policy::admission::{GatewayNumber, Priority};
use crate::tuning::{
    IDLE_AT_ONCE, IDLE_FRAME, MAX_UNDER_WAY_IN_ALL, MAX_UNSENT_BYTES, READ_BYTES, REFUSED_CALL,
};

struct Link {
    calls: Arc<Calls>,
    gateway: Arc<Gateway>,
    unsent: Mutex<Vec<u8>>,
    posted: Notify,
    written: Notify,
}

/// One call, from its arrival until it has been given its reply.
pub struct Delivery {
    link: Arc<Link>,
    number: u64,
    arrived: Instant,
    bytes: Vec<u8>,
    pub priority: Priority,
}

pub async fn serve(calls: Arc<Calls>, mut tcp: TcpStream, place: Place) -> Option<()> {
    let gateways = &calls.admission.gateways;
    let (gateway, tags) = handshake::identify(&mut tcp, &place, calls.seat, gateways).await?;
    let link = Link::new(calls, gateway);
    let (reader, writer) = tcp.split();
    let links = &link.calls.metrics.gateway_links;
    links.inc();
    let ended = tokio::select! {
        biased;
        () = link.gateway.hold_link() => None,
        ended = link.write(writer) => ended,
        ended = link.read(reader, tags) => ended,
    };
    links.dec();
    ended
}

impl Link {
    fn new(calls: Arc<Calls>, gateway: Arc<Gateway>) -> Arc<Self> {
        let (unsent, posted, written) = Default::default();
        Arc::new(Self {
            calls,
            gateway,
            unsent,
            posted,
            written,
        })
    }

    async fn read(self: &Arc<Self>, mut reader: ReadHalf<'_>, mut tags: Tags) -> Option<()> {
        let (mut wire, mut buffer) = (Vec::with_capacity(READ_BYTES), Vec::new());
        let mut left_over = false;
        loop {
            let more = async {
                self.gateway.pay().await;
                while lock(&self.unsent).len() > MAX_UNSENT_BYTES {
                    self.written.notified().await;
                }
                if left_over {
                    return Some(0);
                }
                reader
                    .read_buf(&mut wire)
                    .await
                    .ok()
                    .filter(|read| *read > 0)
            };
            timeout(Duration::from_secs(SILENCE_S), more).await.ok()??;
            tags.check(&mut wire, &mut buffer).ok()?;
            let mut unread = &buffer[..];
            let idle = self.take_frames(&mut unread).ok()?;
            self.gateway.charge(IDLE_FRAME * idle);
            left_over = idle == IDLE_AT_ONCE;
            buffer.drain(..buffer.len() - unread.len());
        }
    }

    /// Gives the number of pings, and of frames with no envelope.
    fn take_frames(self: &Arc<Self>, unread: &mut &[u8]) -> Result<u32, link::BadFrame> {
        let room = *self.gateway.room.borrow();
        (self.calls.admission.uses).prefetch_arrivals(leading_calls(unread));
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
                    call,
                    report,
                } => match self.welcome(room, call, report) {
                    Ok(priority) => {
                        let delivery = Delivery::new(self, number, call, priority);
                        self.calls.admission.enter(delivery, None);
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

    /// Every call passes here before it costs any cryptography.
    fn welcome(&self, room: Room, call: &[u8], report: Report) -> Result<Priority, Hint> {
        let envelope = Envelope::of(call).ok_or(Hint::Unreadable)?;
        // A box that has yet to catch up may know only retired issuers, so it judges no token either way.
        if !room.takes_calls() || !self.calls.vault.initialized() {
            return Err(Hint::NoMajority);
        }
        if self.calls.under_way.load(Relaxed) >= MAX_UNDER_WAY_IN_ALL {
            return Err(Hint::Overload);
        }
        let admission = &self.calls.admission;
        Ok(admission.uses.arrive(admission.now(), &envelope, report))
    }

    async fn write(&self, mut writer: WriteHalf<'_>) -> Option<()> {
        let mut room = self.gateway.room.subscribe();
        room.mark_changed();
        let mut frames = Vec::new();
        loop {
            tokio::select! {
                Ok(()) = room.changed() => {
                    self.post(&ToGateway::State { ping: None, state: self.calls.state(*room.borrow()) });
                }
                () = self.posted.notified() => {}
            }
            std::mem::swap(&mut frames, &mut lock(&self.unsent));
            writer.write_all(&frames).await.ok()?;
            frames.clear();
            frames.shrink_to(MAX_UNSENT_BYTES);
            self.written.notify_one();
        }
    }

    fn reply(&self, number: u64, Ending { reply, name }: Ending, blame: Blame) {
        self.calls.metrics.responses.of(name).inc();
        if reply == Reply::Hint(Hint::Overload) {
            self.gateway.charge(REFUSED_CALL);
        }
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

/// It ends at the first frame that is no call, since those are read only once they are paid for.
fn leading_calls(mut unread: &[u8]) -> impl Iterator<Item = (Envelope<'_>, Report)> {
    std::iter::from_fn(move || match link::read(&mut unread).ok()?? {
        ToBox::Call { call, report, .. } => Some((Envelope::of(call)?, report)),
        ToBox::Ping(_) => None,
    })
}

impl Delivery {
    fn new(link: &Arc<Link>, number: u64, bytes: &[u8], priority: Priority) -> Self {
        link.calls.under_way.fetch_add(1, Relaxed);
        Self {
            link: link.clone(),
            number,
            arrived: Instant::now(),
            bytes: bytes.into(),
            priority,
        }
    }

    pub fn gateway(&self) -> GatewayNumber {
        self.link.gateway.number
    }

    pub fn take_bytes(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.bytes)
    }

    /// Counts a call that has opened, and says whether it must wait again.
    pub fn sinks(&mut self, caller: Caller) -> bool {
        let (admission, before) = (&self.link.calls.admission, self.priority);
        (admission.uses).opened(admission.now(), caller, &mut self.priority);
        self.priority.rank > before.rank
            || (self.priority.hostile_sender.is_some() && before.hostile_sender.is_none())
    }

    pub fn end(self, ending: Ending) {
        let admission = &self.link.calls.admission;
        if let Reply::Hint(_) = ending.reply {
            admission.uses.unserved(admission.now(), &self.priority);
        }
        let histograms = &self.link.calls.metrics.call_seconds;
        let histogram = histograms.get_or_create_owned(&[("result", ending.name)]);
        histogram.observe(self.arrived.elapsed().as_secs_f64());
        self.link.reply(self.number, ending, self.priority.blame);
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

    use hushvault_link::handshake::GatewayId;

    use super::*;
    use crate::calls::port_tests::calls;
    use crate::policy::admission::Rank;
    use crate::policy::tuning::MAX_WAITING;

    fn link() -> Arc<Link> {
        Link::new(calls(), Gateway::new(GatewayId([1; 32]), 7).into())
    }

    #[tokio::test(start_paused = true)]
    async fn a_gateway_is_left_unread_for_a_flood_of_refusals_but_not_for_a_full_queue_of_them() {
        for (refusals, pause_ms) in [(MAX_WAITING, 0), (30_000, 1000)] {
            let (link, began) = (link(), Instant::now());
            (0..refusals).for_each(|_| link.reply(0, Hint::Overload.into(), Blame::Nobody));
            link.gateway.pay().await;
            assert_eq!(began.elapsed().as_millis(), pause_ms);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn batches_are_short_only_while_hostile_calls_exceed_their_rate() {
        let link = link();
        let admission = &link.calls.admission;
        for (hostile, sizes) in [(1, &[32, 8][..]), (20, &[8; 5]), (0, &[32, 8])] {
            for nth in 0..40 {
                let mut priority = Priority::of(Rank::Opening);
                priority.hostile_sender = (nth < hostile).then_some(nth);
                admission.enter(Delivery::new(&link, 0, &[], priority), None);
            }
            for size in sizes {
                assert_eq!(admission.next_batch(2).await.len(), *size);
            }
            tokio::time::advance(Duration::from_secs(1)).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_batch_is_long_only_if_every_worker_can_have_one() {
        for (workers, sizes) in [(1, [128, 72]), (2, [100, 50]), (8, [32, 32])] {
            let link = link();
            let (admission, priority) = (&link.calls.admission, Priority::of(Rank::Opening));
            // Only rounds that have been quick let a batch be long at all.
            (0..100).for_each(|_| admission.note_round(128, Duration::ZERO));
            (0..200).for_each(|_| admission.enter(Delivery::new(&link, 0, &[], priority), None));
            for size in sizes {
                assert_eq!(admission.next_batch(workers).await.len(), size);
            }
        }
    }

    #[tokio::test]
    async fn a_call_that_is_opened_queued_again_and_shed_keeps_its_rank_when_it_returns() {
        let (link, open) = (link(), [1; 1 + 1120 + 256 + 16]);
        let admission = &link.calls.admission;
        let caller = Caller {
            token: [1; 5],
            account: [2; 5],
            expired: false,
        };
        let other = || Delivery::new(&link, 0, &[], Priority::of(Rank::Opening));
        for _ in 0..5 {
            let envelope = Envelope::of(&open).unwrap();
            let priority = (admission.uses).arrive(admission.now(), &envelope, Report::default());
            let mut owners = Delivery::new(&link, 0, &open, priority);
            assert!(!owners.sinks(caller) && owners.priority.rank == Rank::Opening);
            for call in once(owners).chain(repeat_with(other).take(MAX_WAITING)) {
                admission.enter(call, None);
            }
        }
    }
}
