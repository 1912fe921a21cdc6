//! What a box asks of the operating system for its process.

use std::io;

use rustix::process::{DumpableBehavior, Resource, Rlimit, getrlimit, set_dumpable_behavior, setrlimit};

/// Call before any secret is read.
pub fn harden() -> io::Result<()> {
    // No core file, and no debugger or /proc/PID/mem for other processes of the same user.
    set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
    setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?;
    // A box that has lost a thread must not look alive. The fleet is built to survive a dead one.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
    Ok(())
}

/// Raises the limit on open files as far as is allowed, and returns it.
pub fn raise_file_limit() -> usize {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let raised = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let limit = if raised.is_ok() { maximum } else { current };
    limit.map_or(usize::MAX, |limit| limit as usize)
}

/// Makes this thread give way to replication when the cores are busy.
pub fn lower_thread_priority() {
    // On Linux a priority belongs to one thread. This one is absolute, since threads inherit it.
    if let Err(error) = rustix::process::setpriority_process(Some(rustix::thread::gettid()), 5) {
        tracing::debug!(%error, "client work keeps the priority of replication");
    }
}
