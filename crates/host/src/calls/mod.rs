//! Serves the sealed calls that gateways deliver. The kernel's `calls` decides; this gives it threads and a disk.

mod admission;
mod gateways;
mod handshake;
mod link;
#[cfg(test)]
mod port_tests;
mod records;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use hushvault_link::{Blame, Room, SILENCE_S, State};
use hushvault_protocol::wire::Hint;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::SetOnce;
use tokio::task::{JoinHandle, yield_now};
use tokio::time::sleep;

use self::admission::{Admission, Waiting};
pub use self::gateways::Gateways;
use self::link::Delivery;
use self::records::Records;
use crate::connection_limit::ConnectionLimit;
use crate::handle::{Requested, VaultHandle};
use crate::kernel::Locator;
use crate::kernel::calls::{Ending, Reading, Step};
use crate::metrics::Metrics;
use crate::policy::admission::{Caller, Rank};
use crate::process;
use crate::sockets::Port;
use crate::stalls::DiskWatch;
use crate::tuning::{DISK_READERS, DRAIN_POLL, LAST_ARRIVALS, REOPEN_FILES};

type Started = (Delivery, Step);

pub struct Calls {
    seat: u8,
    site: u8,
    boxes: usize,
    records: Arc<Records>,
    admission: Admission,
    /// On all links together.
    under_way: AtomicUsize,
    vault: Arc<SetOnce<VaultHandle>>,
    metrics: Arc<Metrics>,
}

impl Calls {
    pub fn new(
        seat: u8,
        site: u8,
        boxes: usize,
        disk: PathBuf,
        watch: DiskWatch,
        vault: Arc<SetOnce<VaultHandle>>,
        metrics: Arc<Metrics>,
    ) -> Self {
        Self {
            seat,
            site,
            boxes,
            records: Records::new(disk, watch),
            admission: Admission::new(metrics.clone()),
            under_way: AtomicUsize::new(0),
            vault,
            metrics,
        }
    }

    pub fn gateways(&self) -> Arc<Gateways> {
        self.admission.gateways.clone()
    }

    pub fn start(self, port: Port, workers: usize, links: usize) -> io::Result<Serving> {
        let runtime = Builder::new_multi_thread()
            .thread_name("calls")
            .worker_threads(workers)
            .max_blocking_threads(DISK_READERS)
            .on_thread_start(process::lower_thread_priority)
            .enable_all()
            .build()?;
        let listener = {
            let _inside = runtime.enter();
            port.listen()?
        };
        let calls = Arc::new(self);
        let [upkeep, queue, load, serving] = [(); 4].map(|()| calls.clone());
        runtime.spawn(async move {
            loop {
                sleep(REOPEN_FILES).await;
                upkeep.records.close_files();
            }
        });
        runtime.spawn(async move { queue.admission.watch_queue(&queue.vault).await });
        runtime.spawn(async move { load.admission.watch_load(workers).await });
        for _ in 0..workers {
            runtime.spawn(calls.clone().work());
        }
        let accepting = runtime.spawn(ConnectionLimit::run(
            listener,
            links,
            Duration::from_secs(SILENCE_S),
            move |tcp, place| link::serve(serving.clone(), tcp, place),
        ));
        Ok(Serving {
            _runtime: runtime,
            accepting,
            calls,
        })
    }

    fn state(&self, room: Room) -> State {
        State {
            seat: self.seat,
            site: self.site,
            room,
            load_percent: self.admission.load_percent.load(Relaxed),
        }
    }

    async fn work(self: Arc<Self>) {
        let vault = self.vault.wait().await;
        loop {
            let batch = self.admission.next_batch().await;
            let started = self.begin(vault, batch);
            let calls = self.clone();
            tokio::spawn(async move {
                join_all(started.into_iter().map(|call| calls.complete(call))).await
            });
            // The calls that have begun come first, so that all the waiting is done in the queue, by rank.
            yield_now().await;
        }
    }

    /// Does the cryptography of the whole batch first, so that the vault's thread is woken once for all of it.
    fn begin(&self, vault: &VaultHandle, batch: Vec<(Rank, Waiting)>) -> Vec<Started> {
        let (time_of_day, mut news) = (vault.admission.clock.now(), Vec::new());
        let mut started = Vec::with_capacity(batch.len());
        for (
            mut rank,
            Waiting {
                mut delivery,
                opened,
            },
        ) in batch
        {
            let call = if let Some(call) = opened {
                *call
            } else {
                let bytes = delivery.take_bytes();
                let call = match vault.member.unseal(time_of_day, &bytes) {
                    Ok(call) => call,
                    Err(ending) => {
                        delivery.blame = Blame::Sender;
                        delivery.end(ending);
                        continue;
                    }
                };
                let caller = Caller::new(call.caller);
                let callers_rank = delivery.count(caller, &vault.admission, &mut news);
                if callers_rank > rank {
                    self.admission
                        .enter(callers_rank, delivery, Some(call.into()));
                    continue;
                }
                rank = callers_rank;
                call
            };
            self.metrics.admitted.of(rank.into()).inc();
            started.push((delivery, call.start()));
        }
        vault.admission.report(news);
        started
    }

    async fn complete(&self, (delivery, mut step): Started) {
        let vault = self.vault.wait().await;
        let ending = loop {
            step = match step {
                Step::End(ending) => break ending,
                Step::Request(request, requesting) => {
                    let began = Instant::now();
                    let outcome = vault.request(|reply| Requested::Outcome(request, reply));
                    let Some(outcome) = outcome.await else {
                        break Ending::from(Hint::GaveUp);
                    };
                    if outcome.is_right() {
                        let seconds = began.elapsed().as_secs_f64();
                        self.metrics.commit_seconds.observe(seconds);
                    }
                    requesting.answered(outcome)
                }
                Step::Read(at, reading) => match self.read(vault, at, reading).await {
                    Ok(step) => step,
                    Err(hint) => break hint.into(),
                },
            };
        };
        delivery.end(ending);
    }

    /// From this box's disk, or else from a peer's.
    async fn read(
        &self,
        vault: &VaultHandle,
        at: Locator,
        reading: Box<Reading>,
    ) -> Result<Step, Hint> {
        let own = self.records.read(at.file(), at.offset()).await?;
        let reading = match reading.read(own.as_ref().map_or(&[], |bytes| bytes)) {
            Ok(step) => return Ok(step),
            Err(reading) => reading,
        };
        let fetched = vault.request(|reply| Requested::Record(at, reply)).await;
        let sealed = fetched.ok_or(Hint::GaveUp)??;
        reading.read(&sealed.0).map_err(|_| Hint::GaveUp)
    }
}

/// Calls are served for as long as this is kept.
pub struct Serving {
    _runtime: Runtime,
    accepting: JoinHandle<()>,
    calls: Arc<Calls>,
}

impl Serving {
    /// Tells the gateways to send elsewhere, and waits until the calls that are here have been answered.
    pub async fn drain(&self) {
        self.accepting.abort();
        self.calls.admission.leaving.store(true, Relaxed);
        sleep(LAST_ARRIVALS).await;
        while self.calls.under_way.load(Relaxed) > 0 {
            sleep(DRAIN_POLL).await;
        }
        // The last answers have yet to be written.
        sleep(DRAIN_POLL).await;
    }
}
