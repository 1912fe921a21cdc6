//! A relay on the links to a box, which can delay their traffic, or swallow it without a word.
//!
//! As on a real network, a cut closes nothing: bytes wait in the sockets and may arrive after the healing.

use std::collections::VecDeque;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{Semaphore, mpsc, oneshot, watch};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, sleep_until};

use crate::folder::Member;

const CHUNK: usize = 64 << 10;
/// The bytes that may be under way on a link: 200 MB/s at a round trip of 325 ms.
const WINDOW: usize = 32 << 20;
/// The runtime's timers fire up to 2 ms late, and by this much on average.
const TIMER_LATENESS: Duration = Duration::from_millis(1);
/// A gateway may have a link to each box from each of its workers.
const LINKS_OF_A_GATEWAY: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Cut {
    /// One box from the other boxes. Gateways still reach it.
    FromPeers(usize),
    /// These from all other boxes and gateways. They still reach one another.
    Island(Vec<Member>),
    /// Only what such an island sends.
    Outbound(Vec<Member>),
    /// Only what is sent to it.
    Inbound(Vec<Member>),
    /// Only what the first group sends to the second.
    Towards(Vec<Member>, Vec<Member>),
}

/// What happens to the traffic that crosses a cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    Stop,
    Delay(Duration),
}

impl Cut {
    /// Whether it stops what the first sends to the second.
    fn parts(&self, [from, to]: [Member; 2]) -> bool {
        match self {
            Self::FromPeers(number) => {
                from.is_box() && to.is_box() && [from, to].contains(&Member::Box(*number))
            }
            Self::Island(inside) => inside.contains(&from) != inside.contains(&to),
            Self::Outbound(inside) => inside.contains(&from) && !inside.contains(&to),
            Self::Inbound(inside) => !inside.contains(&from) && inside.contains(&to),
            Self::Towards(senders, receivers) => senders.contains(&from) && receivers.contains(&to),
        }
    }
}

pub struct Relay {
    /// Faults may overlap, so the same cut may be here twice.
    cuts: watch::Sender<Vec<(Cut, Harm)>>,
    runtime: Handle,
    _stop: oneshot::Sender<()>,
}

impl Relay {
    /// It has threads of its own, so that a busy load generator does not delay replication.
    pub fn start(threads: usize) -> io::Result<Self> {
        let (stop, stopped) = oneshot::channel();
        let (started, start) = std::sync::mpsc::channel();
        std::thread::Builder::new().spawn(move || {
            match Builder::new_multi_thread()
                .worker_threads(threads)
                .thread_name("relay")
                .enable_all()
                .build()
            {
                Err(error) => drop(started.send(Err(error))),
                Ok(runtime) => {
                    drop(started.send(Ok(runtime.handle().clone())));
                    let _ = stopped.blocking_recv();
                }
            }
        })?;
        let runtime = start.recv().map_err(io::Error::other)??;
        Ok(Self {
            cuts: watch::Sender::default(),
            runtime,
            _stop: stop,
        })
    }

    /// The address that the first of `ends` must dial to reach the second, which listens at `target`.
    pub fn link(
        &self,
        ends: [Member; 2],
        one_way: Duration,
        target: String,
    ) -> io::Result<SocketAddr> {
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        listener.set_nonblocking(true)?;
        let address = listener.local_addr()?;
        let _inside = self.runtime.enter();
        let wire = Wire {
            ends,
            one_way,
            cuts: self.cuts.subscribe(),
        };
        self.runtime
            .spawn(wire.serve(TcpListener::from_std(listener)?, target));
        Ok(address)
    }

    pub fn harm(&self, cut: Cut, harm: Harm) {
        self.cuts.send_modify(|cuts| cuts.push((cut, harm)));
    }

    pub fn heal(&self, cut: &Cut, harm: Harm) {
        self.cuts.send_modify(|cuts| {
            drop(
                cuts.iter()
                    .position(|one| one.0 == *cut && one.1 == harm)
                    .map(|at| cuts.remove(at)),
            )
        });
    }
}

#[derive(Clone)]
struct Wire {
    ends: [Member; 2],
    one_way: Duration,
    cuts: watch::Receiver<Vec<(Cut, Harm)>>,
}

impl Wire {
    async fn serve(self, listener: TcpListener, target: String) {
        let most = if self.ends[0].is_box() {
            1
        } else {
            LINKS_OF_A_GATEWAY
        };
        let mut links = VecDeque::<AbortHandle>::new();
        loop {
            let Ok((near, _)) = listener.accept().await else {
                sleep(Duration::from_millis(100)).await;
                continue;
            };
            // Both kinds redial all through a cut. Only the latest attempts would have got through.
            links.retain(|link| !link.is_finished());
            links
                .drain(..(links.len() + 1).saturating_sub(most))
                .for_each(|link| link.abort());
            links.push_back(tokio::spawn(self.clone().carry(near, target.clone())).abort_handle());
        }
    }

    async fn carry(mut self, mut near: TcpStream, target: String) -> io::Result<()> {
        // Connecting takes both directions.
        let mut back = Self {
            ends: [self.ends[1], self.ends[0]],
            ..self.clone()
        };
        self.whole().await?;
        back.whole().await?;
        let mut far = TcpStream::connect(target).await?;
        near.set_nodelay(true)?;
        far.set_nodelay(true)?;
        let ((from_near, to_near), (from_far, to_far)) = (near.split(), far.split());
        tokio::select! {
            ended = self.pump(from_near, to_far) => ended,
            ended = back.pump(from_far, to_near) => ended,
        }
    }

    /// Reads on while earlier bytes wait, so that each is stamped when it came and delays do not add up.
    async fn pump(mut self, mut from: ReadHalf<'_>, mut to: WriteHalf<'_>) -> io::Result<()> {
        let window = &Semaphore::new(WINDOW);
        let (sent, mut under_way) = mpsc::unbounded_channel();
        let read = async move {
            let mut buffer = Vec::with_capacity(CHUNK);
            loop {
                buffer.clear();
                let ended = !matches!(from.read_buf(&mut buffer).await, Ok(1..));
                // Not even the news that the other end has closed crosses a cut.
                self.whole().await?;
                let delay = self.delay();
                // With no distance, no bytes are under way: those that the far end does not take wait in the sockets.
                let size = if delay.is_zero() {
                    WINDOW
                } else {
                    buffer.len()
                };
                let room = window.acquire_many(size as u32).await;
                let chunk = (Instant::now() + delay, buffer.clone(), room);
                if sent.send(chunk).is_err() || ended {
                    return io::Result::Ok(());
                }
            }
        };
        let write = async move {
            while let Some((due, bytes, _room)) = under_way.recv().await {
                if Instant::now() < due {
                    sleep_until(due).await;
                }
                to.write_all(&bytes).await?;
            }
            Ok(())
        };
        tokio::try_join!(biased; read, write).map(drop)
    }

    fn delay(&self) -> Duration {
        let cuts = self.cuts.borrow();
        let extra = cuts.iter().filter_map(|(cut, harm)| match harm {
            Harm::Delay(delay) if cut.parts(self.ends) => Some(delay),
            _ => None,
        });
        (self.one_way + extra.sum::<Duration>()).saturating_sub(TIMER_LATENESS)
    }

    async fn whole(&mut self) -> io::Result<()> {
        let healed = self
            .cuts
            .wait_for(|cuts| {
                !cuts
                    .iter()
                    .any(|(cut, harm)| *harm == Harm::Stop && cut.parts(self.ends))
            })
            .await;
        healed.map(drop).map_err(io::Error::other)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ENDS: [Member; 2] = [Member::Box(0), Member::Box(1)];

    async fn linked(one_way_ms: u64) -> (Relay, TcpStream, TcpStream) {
        let relay = Relay::start(1).unwrap();
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let target = listener.local_addr().unwrap().to_string();
        let address = relay.link(ENDS, Duration::from_millis(one_way_ms), target);
        let near = TcpStream::connect(address.unwrap()).await.unwrap();
        near.set_nodelay(true).unwrap();
        (relay, near, listener.accept().await.unwrap().0)
    }

    async fn crossing_ms(from: &mut TcpStream, to: &mut TcpStream) -> u128 {
        let start = Instant::now();
        from.write_u8(7).await.unwrap();
        assert_eq!(to.read_u8().await.unwrap(), 7);
        start.elapsed().as_millis()
    }

    #[tokio::test]
    async fn bytes_come_late_both_ways_and_before_the_close_and_delays_do_not_add_up() {
        let (_relay, mut near, mut far) = linked(100).await;
        assert!(crossing_ms(&mut near, &mut far).await >= 99);
        assert!(crossing_ms(&mut far, &mut near).await >= 99);
        let (start, mut heard) = (Instant::now(), Vec::new());
        for byte in 0..50 {
            near.write_u8(byte).await.unwrap();
            sleep(Duration::from_millis(1)).await;
        }
        drop(near);
        far.read_to_end(&mut heard).await.unwrap();
        assert_eq!(heard, Vec::from_iter(0..50));
        assert!(start.elapsed() < Duration::from_secs(2));
    }

    #[tokio::test]
    async fn a_fault_on_one_direction_spares_the_other_and_ends() {
        let (relay, mut near, mut far) = linked(0).await;
        let cut = Cut::Towards(vec![ENDS[0]], vec![ENDS[1]]);
        let slow = Harm::Delay(Duration::from_millis(500));
        relay.harm(cut.clone(), slow);
        assert!(crossing_ms(&mut near, &mut far).await >= 499);
        assert!(crossing_ms(&mut far, &mut near).await < 499);
        relay.heal(&cut, slow);
        assert!(crossing_ms(&mut near, &mut far).await < 499);

        relay.harm(cut.clone(), Harm::Stop);
        crossing_ms(&mut far, &mut near).await;
        let heal = async {
            sleep(Duration::from_millis(200)).await;
            relay.heal(&cut, Harm::Stop);
        };
        assert!(tokio::join!(crossing_ms(&mut near, &mut far), heal).0 >= 200);
    }
}
