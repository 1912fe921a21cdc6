//! Reads the five ledgers from the disk, each on a thread of its own.

use std::thread;
use std::time::Instant;

use hushvault_kernel::hardware::Disk;
use hushvault_kernel::keys::Keys;
use hushvault_kernel::{LOGS, Ledger};

pub fn load(disk: &(impl Disk + Sync), keys: &Keys) -> [Ledger; LOGS] {
    let started = Instant::now();
    let ledgers = thread::scope(|scope| {
        let threads = std::array::from_fn(|log| scope.spawn(move || Ledger::load(log, disk, keys)));
        threads.map(|thread| thread.join().expect("a panic ends the process"))
    });
    tracing::info!(
        seconds = started.elapsed().as_secs_f32(),
        "loaded the ledger"
    );
    ledgers
}
