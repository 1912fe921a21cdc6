//! One box's or gateway's process, which does not outlive the lab and leaves no zombie.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Command, ExitStatus};
use std::sync::{Arc, Mutex, OnceLock, PoisonError, mpsc};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, getppid, kill_process, waitid};

use crate::machine;

/// Dropping it kills the process, paused or not, and waits until it is gone.
pub struct Process {
    pid: Pid,
    life: Arc<Life>,
}

#[derive(Default)]
struct Life {
    /// Held to reap and to signal, so that no signal reaches a stranger who has inherited the pid.
    reaping: Mutex<()>,
    end: OnceLock<Option<ExitStatus>>,
}

impl Process {
    pub fn spawn(mut command: Command, cores: Option<&[usize]>) -> io::Result<Self> {
        let cores = cores.map(Vec::from);
        let mut spawn = move || {
            cores.as_deref().map(machine::confine_to).transpose()?;
            command.spawn()
        };
        let life = Arc::new(Life::default());
        let watched = life.clone();
        let (started, start) = mpsc::channel();
        // A tethered process dies with the thread that spawned it, so that thread must be the one that waits.
        std::thread::Builder::new()
            .name("box-keeper".into())
            .spawn(move || match spawn() {
                Err(error) => drop(started.send(Err(error))),
                Ok(mut child) => {
                    let pid = Pid::from_child(&child);
                    drop(started.send(Ok(pid)));
                    let unreaped = WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
                    let _ = rustix::io::retry_on_intr(|| waitid(WaitId::Pid(pid), unreaped));
                    let _reaping = watched.reaping.lock();
                    watched.end.get_or_init(|| child.wait().ok());
                }
            })?;
        Ok(Self {
            pid: start.recv().map_err(io::Error::other)??,
            life,
        })
    }

    pub fn pid(&self) -> u32 {
        self.pid.as_raw_pid().unsigned_abs()
    }

    pub fn is_alive(&self) -> bool {
        self.life.end.get().is_none()
    }

    /// Does nothing to a process that has ended.
    pub fn signal(&self, signal: Signal) {
        let _reaping = self
            .life
            .reaping
            .lock()
            .unwrap_or_else(PoisonError::into_inner);
        if self.is_alive() {
            // Our own unreaped child can always be signalled.
            let _ = kill_process(self.pid, signal);
        }
    }

    pub fn kill(&self) {
        self.signal(Signal::KILL);
        self.life.end.wait();
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}

/// Becomes `command`, which on Linux the kernel kills when `parent` dies, however that happens.
///
/// Asking for this between fork and exec would take `unsafe`, so the lab starts each box through here.
pub fn run_tethered(parent: u32, mut command: Command) -> Result<std::convert::Infallible> {
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    let still_there = getppid().is_some_and(|pid| pid.as_raw_pid().unsigned_abs() == parent);
    ensure!(
        still_there,
        "process {parent}, which started this one, is gone"
    );
    Err(command.exec()).context("cannot start the program")
}
