//! What this machine lets a tool use.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Raises the limit on open files as far as an ordinary user may, and returns it. Children inherit it.
pub fn most_open_files() -> u64 {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // Some systems refuse even this. The old limit then stands.
    let _ = setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    );
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}
