//! The limit on open files, which bounds any program's connections.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Raises the limit on open files as far as an ordinary user may, and returns it. Children inherit it.
pub fn most_open_files() -> usize {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // Some systems refuse even this. The old limit then stands.
    let _ = setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    );
    (getrlimit(Resource::Nofile).current).map_or(usize::MAX, |files| files as usize)
}
