//! The stores' threads, and the pace of their background work. See `journal/pacing-the-store.md`.
//!
//! A merge goes to the disk after every 256 KiB. Each time, it rests for a multiple of the CPU time that this
//! *slice* took. The five threads' rests add up, so that together they take a small and steady share of a core and of
//! the disk. A lower priority would not spare the disk, and would starve merges on a busy box.
//!
//! A log's jobs run in order. Only while one waits for room do the later ones that could make room overtake it. Loans
//! have threads of their own: behind a merge they would come late, and would make that merge run flat out.
//!
//! Checks of segments have a sixth thread, so that no flush or fetch waits for one, and no merge starves them. It rests
//! by the time on the wall, and so leaves calls a share of the disk however slow that is.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError, RwLock, mpsc};
use std::time::{Duration, Instant};

use crate::handle::VaultHandle;
use crate::kernel::hardware::{Disk, Listing};
use crate::kernel::{LOGS, StoreWorker};
use crate::lock;
use crate::policy::Job;
use crate::process::{lower_thread_priority, thread_cpu_time};
use crate::stalls::PatientDisk;
use crate::tuning::{LONGEST_STORE_REST, STORE_LEISURE, STORE_STRETCH, STORE_SYNC_BYTES};

pub struct Stores {
    /// By log, so that a rebuild uses five cores, and one log's sync holds up no other.
    threads: Vec<Threads>,
    checks: mpsc::Sender<Job>,
    shared: Arc<Shared>,
}

struct Threads {
    store: mpsc::Sender<()>,
    lender: mpsc::Sender<Job>,
}

#[derive(Default)]
struct Shared {
    queued: [Mutex<VecDeque<Job>>; LOGS],
    /// By log, how many urgent jobs are queued.
    urgent: [AtomicUsize; LOGS],
    last_rest_ends: Mutex<Option<Instant>>,
}

type Worker<D> = StoreWorker<PacedDisk<PatientDisk<D>>>;

impl Stores {
    /// The jobs that overtake run on `spare`, since their log's own worker is in the middle of another.
    pub fn start<D: Disk + Send + Sync + 'static>(
        workers: [Worker<D>; LOGS],
        spare: Worker<D>,
        checker: Worker<D>,
        vault: &VaultHandle,
    ) -> io::Result<Self> {
        let (shared, spare) = (Arc::<Shared>::default(), Arc::new(RwLock::new(spare)));
        let start = |(log, mut store): (usize, Worker<D>)| {
            let (wake, woken) = mpsc::channel();
            let lender =
                start_lender(spare.clone(), (shared.clone(), wake.clone()), vault.clone())?;
            let (queues, spare, handle) = (shared.clone(), spare.clone(), vault.clone());
            store.disk.disk.meanwhile = Box::new(move |is_being_written| {
                while let Some(mut job) = queues.take(log, Job::may_make_room) {
                    job.spare(is_being_written);
                    handle.report(
                        job.run(&mut spare.write().unwrap_or_else(PoisonError::into_inner)),
                    );
                }
            });
            let (shared, vault) = (shared.clone(), vault.clone());
            let work = move || {
                lower_thread_priority();
                for job in woken.iter().filter_map(|()| shared.take(log, |_| true)) {
                    store.disk.pace = Pace::new(shared.clone(), log, job.leisure()).into();
                    vault.report(job.run(&mut store));
                }
            };
            let thread = std::thread::Builder::new().name("store".into());
            thread.spawn(work).map(|_| Threads {
                store: wake,
                lender,
            })
        };
        let threads = workers.into_iter().enumerate().map(start);
        let threads = threads.collect::<io::Result<_>>()?;
        let checks = start_checking(checker, vault.clone())?;
        Ok(Self {
            threads,
            checks,
            shared,
        })
    }

    pub fn queue(&self, job: Job) {
        if job.is_a_check() {
            return drop(self.checks.send(job));
        }
        let threads = &self.threads[job.log()];
        if job.is_a_loan() {
            threads.lender.send(job).ok();
        } else {
            self.shared.queue(job, &threads.store);
        }
    }
}

/// A loan that cannot be made at once joins the store's queue.
fn start_lender<D: Disk + Send + Sync + 'static>(
    spare: Arc<RwLock<Worker<D>>>,
    (shared, store): (Arc<Shared>, mpsc::Sender<()>),
    vault: VaultHandle,
) -> io::Result<mpsc::Sender<Job>> {
    let (lender, loans) = mpsc::channel::<Job>();
    let work = move || {
        lower_thread_priority();
        for loan in loans {
            let lent =
                loan.lend_at_once(&spare.read().unwrap_or_else(PoisonError::into_inner).disk);
            match lent {
                Some(event) => vault.report(event),
                None => shared.queue(loan, &store),
            }
        }
    };
    let thread = std::thread::Builder::new().name("store".into());
    thread.spawn(work).map(|_| lender)
}

fn start_checking<D: Disk + Send + 'static>(
    mut checker: Worker<D>,
    vault: VaultHandle,
) -> io::Result<mpsc::Sender<Job>> {
    let (checks, queued) = mpsc::channel::<Job>();
    let work = move || {
        lower_thread_priority();
        for job in queued {
            checker.disk.read_stretch = job.stretch_of_a_check().unwrap_or_default();
            checker.disk.rested_at = Instant::now().into();
            vault.report(job.run(&mut checker));
        }
    };
    let thread = std::thread::Builder::new().name("store".into());
    thread.spawn(work).map(|_| checks)
}

impl Shared {
    fn queue(&self, job: Job, thread: &mpsc::Sender<()>) {
        let log = job.log();
        self.urgent[log].fetch_add(job.is_urgent().into(), Relaxed);
        lock(&self.queued[log]).push_back(job);
        thread.send(()).ok();
    }

    /// The first of that log's jobs that is wanted.
    fn take(&self, log: usize, is_wanted: fn(&Job) -> bool) -> Option<Job> {
        let mut queued = lock(&self.queued[log]);
        let at = queued.iter().position(is_wanted)?;
        let job = queued.remove(at)?;
        self.urgent[log].fetch_sub(job.is_urgent().into(), Relaxed);
        Some(job)
    }
}

/// Of one job.
struct Pace {
    shared: Arc<Shared>,
    log: usize,
    leisure: f32,
    began: Instant,
    /// The thread's, when this slice began.
    cpu_time: Duration,
}

impl Pace {
    fn new(shared: Arc<Shared>, log: usize, leisure: f32) -> Self {
        Self {
            shared,
            log,
            leisure,
            began: Instant::now(),
            cpu_time: thread_cpu_time(),
        }
    }

    /// `None` if the job has no time to lose.
    fn rest_after(&self, slice: Duration, now: Instant) -> Option<Duration> {
        let time_left = 1.0 - (now - self.began).div_duration_f32(STORE_LEISURE);
        let stretch = STORE_STRETCH * self.leisure * time_left;
        if stretch <= 0.0 || self.shared.urgent[self.log].load(Relaxed) > 0 {
            return None;
        }
        let mut last = lock(&self.shared.last_rest_ends);
        let others = last.map_or(Duration::ZERO, |it| it.saturating_duration_since(now));
        let rest = LONGEST_STORE_REST.min(others + slice.mul_f32(stretch));
        *last = Some(now + rest);
        Some(rest)
    }
}

/// It adds nothing until a store's thread gives it a job's pace.
pub struct PacedDisk<D> {
    disk: D,
    pace: Mutex<Pace>,
    /// Of the one file that a merge writes.
    unsynced_bytes: usize,
    /// After a read, it rests for this multiple of the time since its last such rest.
    read_stretch: f32,
    rested_at: Mutex<Instant>,
}

impl<D> PacedDisk<D> {
    pub fn new(disk: D) -> Self {
        Self {
            disk,
            pace: Pace::new(Arc::default(), 0, 0.0).into(),
            unsynced_bytes: 0,
            read_stretch: 0.0,
            rested_at: Instant::now().into(),
        }
    }

    /// Ends a slice, and says whether there was time to rest.
    fn rest(&self) -> bool {
        let mut pace = lock(&self.pace);
        pace.leisure > 0.0 && {
            let before = std::mem::replace(&mut pace.cpu_time, thread_cpu_time());
            let rest = pace.rest_after(pace.cpu_time - before, Instant::now());
            rest.map(std::thread::sleep).is_some()
        }
    }
}

impl<D: Disk> Disk for PacedDisk<D> {
    fn list(&self) -> io::Result<Vec<String>> {
        self.disk.list()
    }

    fn list_in_parts(&self) -> Listing<'_> {
        Box::new(self.disk.list_in_parts().inspect(|_| _ = self.rest()))
    }

    fn read(&self, file: &str, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        self.rest();
        let bytes = self.disk.read(file, offset, len);
        if self.read_stretch > 0.0 {
            let mut rested_at = lock(&self.rested_at);
            let rest = rested_at.elapsed().mul_f32(self.read_stretch);
            std::thread::sleep(rest.min(LONGEST_STORE_REST));
            *rested_at = Instant::now();
        }
        bytes
    }

    fn write(&mut self, file: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if self.rest() && self.unsynced_bytes >= STORE_SYNC_BYTES {
            self.sync(file)?;
        }
        self.unsynced_bytes += bytes.len();
        self.disk.write(file, offset, bytes)
    }

    fn sync(&mut self, file: &str) -> io::Result<()> {
        self.unsynced_bytes = 0;
        self.disk.sync(file)
    }

    fn remove(&mut self, file: &str) -> io::Result<()> {
        self.rest();
        self.disk.remove(file)
    }

    fn sync_each(&mut self, files: &[String]) -> Vec<io::Result<()>> {
        self.unsynced_bytes = 0;
        self.disk.sync_each(files)
    }

    fn uncache(&mut self, file: &str) -> io::Result<()> {
        self.disk.uncache(file)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLICE: Duration = Duration::from_micros(500);

    fn slices_of_rest(pace: &Pace, now: Instant) -> Option<f32> {
        Some(pace.rest_after(SLICE, now)?.div_duration_f32(SLICE).round())
    }

    #[test]
    fn five_jobs_together_take_no_more_of_a_core_than_one() {
        let (shared, now) = (Arc::<Shared>::default(), Instant::now());
        let rests =
            [0, 1, 2, 3, 4].map(|log| slices_of_rest(&Pace::new(shared.clone(), log, 1.0), now));
        assert_eq!(
            rests,
            [1.0, 2.0, 3.0, 4.0, 5.0].map(|it| Some(it * STORE_STRETCH))
        );
    }

    #[test]
    fn a_job_rests_less_as_it_gets_late_and_not_at_all_before_an_urgent_one() {
        let rest = |leisure, age, urgent_log: usize| {
            let pace = Pace::new(Arc::default(), 0, leisure);
            pace.shared.urgent[urgent_log].store(1, Relaxed);
            slices_of_rest(&pace, pace.began + age)
        };
        assert_eq!(rest(0.5, Duration::ZERO, 1), Some(STORE_STRETCH / 2.0));
        assert_eq!(rest(0.5, STORE_LEISURE / 2, 1), Some(STORE_STRETCH / 4.0));
        assert_eq!(rest(1.0, STORE_LEISURE * 2, 1), None);
        assert_eq!(rest(0.0, Duration::ZERO, 1), None);
        assert_eq!(rest(1.0, Duration::ZERO, 0), None);
    }

    /// The bytes that each sync has taken, and then those that wait.
    struct Syncs(Vec<usize>);

    impl Disk for Syncs {
        fn list(&self) -> io::Result<Vec<String>> {
            unreachable!()
        }

        fn read(&self, _: &str, _: u64, _: usize) -> io::Result<Vec<u8>> {
            unreachable!()
        }

        fn write(&mut self, _: &str, _: u64, bytes: &[u8]) -> io::Result<()> {
            *self.0.last_mut().unwrap() += bytes.len();
            Ok(())
        }

        fn sync(&mut self, _: &str) -> io::Result<()> {
            self.0.push(0);
            Ok(())
        }

        fn remove(&mut self, _: &str) -> io::Result<()> {
            unreachable!()
        }
    }

    #[test]
    fn only_a_merge_that_has_the_time_syncs_as_it_goes() {
        let part = STORE_SYNC_BYTES;
        for (leisure, syncs) in [(0.01, vec![part; 3]), (0.0, vec![3 * part])] {
            let mut disk = PacedDisk::new(Syncs(vec![0]));
            // However long this machine pauses the test, the job is not late.
            let began = Instant::now() + Duration::from_secs(600);
            disk.pace = Pace {
                began,
                ..Pace::new(Arc::default(), 0, leisure)
            }
            .into();
            (0..12).for_each(|_| disk.write("segment", 0, &vec![0; part / 4]).unwrap());
            assert_eq!(disk.disk.0, syncs);
        }
    }
}
