//! What this machine lets the lab use.

use std::io;

pub use hushvault_ops::machine::{cores, most_open_files};

/// The cores that this thread may run on.
#[cfg(target_os = "linux")]
pub fn allowed_cores() -> io::Result<Vec<usize>> {
    let allowed = rustix::thread::sched_getaffinity(None)?;
    Ok((0..rustix::thread::CpuSet::MAX_CPU)
        .filter(|core| allowed.is_set(*core))
        .collect())
}

/// Pins this thread, and every thread and process that it starts from now on.
#[cfg(target_os = "linux")]
pub fn confine_to(cores: &[usize]) -> io::Result<()> {
    let mut set = rustix::thread::CpuSet::new();
    cores.iter().for_each(|core| set.set(*core));
    Ok(rustix::thread::sched_setaffinity(None, &set)?)
}

#[cfg(not(target_os = "linux"))]
pub fn allowed_cores() -> io::Result<Vec<usize>> {
    Err(io::Error::other("only Linux can pin a process to cores"))
}

#[cfg(not(target_os = "linux"))]
pub fn confine_to(_: &[usize]) -> io::Result<()> {
    allowed_cores().map(drop)
}

/// Its name, and whether it has the instructions on which a box's speed depends most.
pub fn processor() -> String {
    let info = std::fs::read_to_string("/proc/cpuinfo").unwrap_or_default();
    let field = |name| {
        let mut fields = info.lines().filter_map(|line| line.split_once(':'));
        fields
            .find(|(key, _)| key.trim() == name)
            .map_or("unknown", |(_, value)| value.trim())
    };
    let has_ifma = field("flags").split(' ').any(|flag| flag == "avx512ifma");
    format!(
        "{} (family {}, model {}), {} AVX-512 IFMA",
        field("model name"),
        field("cpu family"),
        field("model"),
        if has_ifma { "with" } else { "without" }
    )
}
