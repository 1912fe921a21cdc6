//! Serves the sealed calls that gateways deliver. The kernel's `calls` decides; this gives it threads and a disk.

mod admission;
mod gateways;
mod handshake;
mod link;
mod pages;
#[cfg(test)]
mod port_tests;
mod round;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use hushvault_link::{Blame, Room, SILENCE_S, State};
use hushvault_protocol::wire::{Hint, Reply};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::SetOnce;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use self::admission::Admission;
pub use self::gateways::Gateways;
use self::link::Delivery;
use self::pages::Pages;
use crate::connection_limit::ConnectionLimit;
use crate::handle::VaultHandle;
use crate::kernel::calls::{Call, Ending};
use crate::metrics::Metrics;
use crate::policy::admission::Rank;
use crate::process;
use crate::sockets::Port;
use crate::stalls::DiskWatch;
use crate::tuning::{BUSY_PERCENT, DISK_READERS, DRAIN_POLL, LAST_ARRIVALS};

pub struct Calls {
    seat: u8,
    site: u8,
    pages: Arc<Pages>,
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
        disk: PathBuf,
        watch: DiskWatch,
        vault: Arc<SetOnce<VaultHandle>>,
        gateways: Arc<Gateways>,
        metrics: Arc<Metrics>,
    ) -> Self {
        Self {
            seat,
            site,
            pages: Pages::new(disk, watch),
            admission: Admission::new(gateways, metrics.clone()),
            under_way: AtomicUsize::new(0),
            vault,
            metrics,
        }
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
        let [queue, load, serving] = [(); 3].map(|()| calls.clone());
        runtime.spawn(async move { queue.admission.watch_queue(&queue.vault).await });
        runtime.spawn(async move { load.admission.watch_load(workers, &load.vault).await });
        for _ in 0..workers {
            runtime.spawn(round::work(calls.clone(), workers));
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
        let latest = self.vault.get().and_then(|it| it.member.site_of(self.seat));
        State {
            seat: self.seat,
            site: latest.unwrap_or(self.site),
            room,
            load_percent: self.admission.load_percent(),
        }
    }

    /// Gives back a call that has just opened, unless its caller's rank sends it back to the queue.
    fn admit(
        &self,
        (rank, mut delivery): (Rank, Delivery),
        opened: Result<Call, Ending>,
    ) -> Option<(Rank, Delivery, Call)> {
        let call = match opened {
            Ok(call) if self.admission.load_percent() >= BUSY_PERCENT => call.at_a_busy_box(),
            Ok(call) => call,
            Err(ending) => {
                if ending.reply != Reply::Hint(Hint::GaveUp) {
                    delivery.priority.blame = Blame::Sender;
                }
                delivery.end(ending);
                return None;
            }
        };
        if delivery.sinks(call.caller) {
            self.admission.enter(delivery, Some(call.into()));
            return None;
        }
        Some((rank, delivery, call))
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
