//! A relay on every link to a box, which can swallow its traffic without a word.
//!
//! As on a real network, a cut closes nothing: bytes wait in the sockets and may arrive after the healing.

use std::collections::VecDeque;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{oneshot, watch};
use tokio::task::AbortHandle;

use crate::folder::Member;

const CHUNK: usize = 32 << 10;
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
        }
    }
}

pub struct Relay {
    /// Faults may overlap, so the same cut may be here twice.
    cuts: watch::Sender<Vec<Cut>>,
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
    pub fn link(&self, ends: [Member; 2], target: String) -> io::Result<SocketAddr> {
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        listener.set_nonblocking(true)?;
        let address = listener.local_addr()?;
        let _inside = self.runtime.enter();
        let wire = Wire {
            ends,
            cuts: self.cuts.subscribe(),
        };
        self.runtime
            .spawn(wire.serve(TcpListener::from_std(listener)?, target));
        Ok(address)
    }

    pub fn cut(&self, cut: Cut) {
        self.cuts.send_modify(|cuts| cuts.push(cut));
    }

    pub fn heal(&self, cut: &Cut) {
        self.cuts.send_modify(|cuts| {
            drop(
                cuts.iter()
                    .position(|one| one == cut)
                    .map(|at| cuts.remove(at)),
            )
        });
    }
}

#[derive(Clone)]
struct Wire {
    ends: [Member; 2],
    cuts: watch::Receiver<Vec<Cut>>,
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
                tokio::time::sleep(std::time::Duration::from_millis(100)).await;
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
            cuts: self.cuts.clone(),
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

    async fn pump(mut self, mut from: ReadHalf<'_>, mut to: WriteHalf<'_>) -> io::Result<()> {
        let mut buffer = Vec::with_capacity(CHUNK);
        loop {
            let read = from.read_buf(&mut buffer).await;
            // Not even the news that the other end has closed crosses a cut.
            self.whole().await?;
            if read? == 0 {
                return Ok(());
            }
            to.write_all(&buffer).await?;
            buffer.clear();
        }
    }

    async fn whole(&mut self) -> io::Result<()> {
        let healed = self
            .cuts
            .wait_for(|cuts| !cuts.iter().any(|cut| cut.parts(self.ends)))
            .await;
        healed.map(drop).map_err(io::Error::other)
    }
}
