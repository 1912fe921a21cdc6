//! A relay on every link between boxes, which can swallow a box's traffic without a word.
//!
//! As on a real network, a cut closes nothing: bytes wait in the sockets and may arrive after the healing.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{oneshot, watch};

const CHUNK: usize = 32 << 10;

pub struct Relay {
    /// How many cuts each box is under. Faults may overlap.
    cuts: watch::Sender<Vec<u32>>,
    runtime: Handle,
    _stop: oneshot::Sender<()>,
}

impl Relay {
    /// It has threads of its own, so that a busy load generator does not delay replication.
    pub fn start(boxes: usize, threads: usize) -> io::Result<Self> {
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
        Ok(Self { cuts: watch::Sender::new(vec![0; boxes]), runtime, _stop: stop })
    }

    /// The address that the first of `ends` must dial to reach the second, which listens at `target`.
    pub fn link(&self, ends: [usize; 2], target: String) -> io::Result<SocketAddr> {
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        listener.set_nonblocking(true)?;
        let address = listener.local_addr()?;
        let _inside = self.runtime.enter();
        let wire = Wire { ends, cuts: self.cuts.subscribe() };
        self.runtime.spawn(wire.serve(TcpListener::from_std(listener)?, target));
        Ok(address)
    }

    pub fn cut(&self, number: usize) {
        self.cuts.send_modify(|cuts| cuts[number] += 1);
    }

    pub fn heal(&self, number: usize) {
        self.cuts.send_modify(|cuts| cuts[number] = cuts[number].saturating_sub(1));
    }
}

#[derive(Clone)]
struct Wire {
    ends: [usize; 2],
    cuts: watch::Receiver<Vec<u32>>,
}

impl Wire {
    async fn serve(self, listener: TcpListener, target: String) {
        let mut current = tokio::task::JoinSet::new();
        loop {
            let Ok((near, _)) = listener.accept().await else {
                tokio::time::sleep(std::time::Duration::from_millis(100)).await;
                continue;
            };
            // A box redials all through a cut. Only its latest attempt would have got through.
            current.shutdown().await;
            current.spawn(self.clone().carry(near, target.clone()));
        }
    }

    async fn carry(mut self, mut near: TcpStream, target: String) -> io::Result<()> {
        self.whole().await?;
        let mut far = TcpStream::connect(target).await?;
        near.set_nodelay(true)?;
        far.set_nodelay(true)?;
        let ((from_near, to_near), (from_far, to_far)) = (near.split(), far.split());
        tokio::select! {
            ended = self.clone().pump(from_near, to_far) => ended,
            ended = self.pump(from_far, to_near) => ended,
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
        let healed = self.cuts.wait_for(|cuts| self.ends.iter().all(|end| cuts[*end] == 0)).await;
        healed.map(drop).map_err(io::Error::other)
    }
}
