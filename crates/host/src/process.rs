//! What a box asks of the operating system for its process.

use std::time::Duration;

/// Makes this thread give way to replication when the cores are busy.
pub fn lower_thread_priority() {
    // On Linux a priority belongs to one thread. This one is absolute, since threads inherit it.
    if let Err(error) = rustix::process::setpriority_process(Some(rustix::thread::gettid()), 5) {
        tracing::debug!(%error, "client work keeps the priority of replication");
    }
}

/// What all the threads of this process have used.
pub fn cpu_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.try_into().unwrap_or_default()
}

pub fn thread_cpu_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    time.try_into().unwrap_or_default()
}

/// In bytes: all of it, and what programs could still get without swapping.
pub fn machine_memory() -> Option<[u64; 2]> {
    let text = std::fs::read_to_string("/proc/meminfo").ok()?;
    let bytes = |name| {
        let kib = text.split_once(name)?.1.split_whitespace().next()?;
        kib.parse::<u64>().ok()?.checked_mul(1024)
    };
    Some([bytes("MemTotal:")?, bytes("MemAvailable:")?])
}

/// What a process has used, by the operating system's count.
pub struct ProcessUsage {
    pub cpu: Duration,
    pub resident_bytes: u64,
    /// 0 if the system does not tell, as of a box that is not this process.
    pub open_files: u64,
}

impl ProcessUsage {
    /// `None` if the process is gone, or the system has no `/proc`.
    pub fn of(pid: u32) -> Option<Self> {
        let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        // proc_pid_stat(5) numbers the fields from 1, and the second is the name in brackets.
        let fields: Vec<_> = stat.rsplit_once(')')?.1.split_whitespace().collect();
        let field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
        let (ticks, pages) = (field(14)? + field(15)?, field(24)?);
        Some(Self {
            cpu: Duration::from_micros(ticks * 1_000_000 / rustix::param::clock_ticks_per_second()),
            resident_bytes: pages * rustix::param::page_size() as u64,
            open_files: std::fs::read_dir(format!("/proc/{pid}/fd")).map_or(0, Iterator::count)
                as u64,
        })
    }
}
