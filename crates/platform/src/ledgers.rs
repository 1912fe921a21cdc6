//! Reads the five ledgers from the disk, each on a thread of its own.

use std::thread;
use std::time::Instant;

use hushvault_kernel::hardware::Disk;
use hushvault_kernel::keys::Keys;
use hushvault_kernel::{LOGS, Ledger, SavedTables};

pub fn load(disk: &(impl Disk + Sync), keys: &Keys) -> [Ledger; LOGS] {
    let started = Instant::now();
    let ledgers = restore(disk, keys).unwrap_or_else(|| Ledger::for_each_log(keys));
    let ledgers = side_by_side(ledgers, |ledger| ledger.load(disk, keys));
    tracing::info!(
        seconds = started.elapsed().as_secs_f32(),
        "loaded the ledger"
    );
    ledgers
}

fn restore(disk: &(impl Disk + Sync), keys: &Keys) -> Option<[Ledger; LOGS]> {
    let saved = SavedTables::find(disk)?;
    let restored = side_by_side(Ledger::for_each_log(keys), |empty| {
        saved.restore(empty, disk, keys)
    });
    let ledgers = SavedTables::all_or_none(restored);
    if ledgers.is_none() {
        tracing::warn!(
            "the saved tables do not fit this disk or this release; replaying the whole ledger"
        );
    }
    ledgers
}

fn side_by_side<T: Send>(ledgers: [Ledger; LOGS], work: impl Fn(Ledger) -> T + Sync) -> [T; LOGS] {
    thread::scope(|scope| {
        let threads = ledgers.map(|ledger| scope.spawn(|| work(ledger)));
        threads.map(|thread| thread.join().expect("a panic ends the process"))
    })
}
