//! Reads the five ledgers from the disk, or converts them, each on a thread of its own.

use std::io;
use std::thread;
use std::time::{Duration, Instant};

use hushvault_kernel::hardware::{Chip, Disk};
use hushvault_kernel::keys::Keys;
use hushvault_kernel::migrate::{self, OldJournal, Read, Replay};
use hushvault_kernel::{Found, Journal, LOGS, Ledger};
use zeroize::Zeroizing;

use crate::random;

const PROGRESS_EVERY: Duration = Duration::from_secs(10);

pub fn load(disk: &(impl Disk + Sync), keys: &Keys, found: &Found) -> [Ledger; LOGS] {
    let started = Instant::now();
    let ledgers = side_by_side(|log| Ledger::resume(log, disk, keys, found.checkpoint(log)));
    tracing::info!(
        seconds = started.elapsed().as_secs_f32(),
        "loaded the ledger"
    );
    ledgers
}

pub fn convert<D: Disk>(
    disk: &(impl Fn() -> D + Sync),
    keys: &Keys,
    (old, journal): (OldJournal, &mut Journal<D, impl Chip>),
) -> io::Result<Found> {
    let started = Instant::now();
    let read = step(1, |log, _| Read::of(&disk(), keys, &old, log))?;
    let replays = step(2, |log, progress| {
        let key = Zeroizing::new(random());
        read[log].replay((&disk(), &mut disk()), keys, (&read, &key), progress)
    })?;
    let sorted = step(3, |log, progress| {
        Replay::sort(&replays, &mut disk(), keys, (&read, log), progress)
    })?;
    let (found, report) = migrate::finish((&mut disk(), journal), keys, (read, replays, sorted))?;
    tracing::info!(
        accounts = report.accounts,
        missing_records = report.missing_records,
        undecided_entries = report.undecided_entries,
        seconds = started.elapsed().as_secs_f32(),
        "converted the disk of release 0.1.0"
    );
    for log in report.skipped_logs {
        tracing::warn!(
            log,
            "the disk's other logs are far behind this one, so it will come from peers"
        );
    }
    Ok(found)
}

fn step<T: Send>(
    step: u8,
    work: impl Fn(usize, &mut dyn FnMut(f32)) -> io::Result<T> + Sync,
) -> io::Result<[T; LOGS]> {
    tracing::info!("converting the disk of release 0.1.0: step {step} of 3");
    let results = side_by_side(|log| {
        let mut told = Instant::now();
        work(log, &mut |done| {
            if told.elapsed() >= PROGRESS_EVERY {
                told = Instant::now();
                let percent = (100.0 * done) as u8;
                tracing::info!(log, percent, "converting: step {step} of 3");
            }
        })
    });
    let mut all = results
        .into_iter()
        .collect::<io::Result<Vec<_>>>()?
        .into_iter();
    Ok(std::array::from_fn(|_| {
        all.next().expect("one for each log")
    }))
}

fn side_by_side<T: Send>(work: impl Fn(usize) -> T + Sync) -> [T; LOGS] {
    thread::scope(|scope| {
        let work = &work;
        let threads = std::array::from_fn(|log| scope.spawn(move || work(log)));
        threads.map(|thread| thread.join().expect("a panic ends the process"))
    })
}
