//! The box, and its keeper. A TPM unseals once for each boot, so the box is started once.

use std::ffi::OsStr;
use std::io::{self, PipeReader};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{Condvar, Mutex};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::io::{Errno, retry_on_intr};
use rustix::process::{Pid, Signal, WaitOptions, kill_process};

use crate::log::{self, say};
use crate::{settings, volume};

pub const USER: u32 = 1000;
/// A graceful stop takes 5 s at most.
const BOX_PATIENCE: Duration = Duration::from_secs(10);
/// The keeper asks a busy TPM again for two minutes. It is never killed, since that is a power cut with no warning.
const KEEPER_PATIENCE: Duration = Duration::from_secs(130);

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Unstarted,
    Running(Pid),
    /// The box has ended, and the keeper is making its last write.
    Keeping,
    Ended,
}

struct Service {
    phase: Phase,
    /// Somebody has asked for a stop, and decides what comes next.
    is_stopped: bool,
}

static SERVICE: Mutex<Service> = Mutex::new(Service {
    phase: Phase::Unstarted,
    is_stopped: false,
});
static CHANGED: Condvar = Condvar::new();

/// With no environment, no input and no way to the console.
pub fn spawn(program: &str, words: &[&OsStr], user: u32) -> Result<(Child, PipeReader)> {
    let (output, writer) = io::pipe()?;
    let mut command = Command::new(program);
    command.args(words).env_clear().uid(user).gid(user);
    command
        .stdin(Stdio::null())
        .stdout(writer.try_clone()?)
        .stderr(writer);
    Ok((
        command
            .spawn()
            .with_context(|| format!("cannot run {program}"))?,
        output,
    ))
}

/// Waits for a process to end. `None` if there is no other on the machine, since every orphan is ours.
pub fn reap() -> Option<(Pid, ExitStatus)> {
    match retry_on_intr(|| rustix::process::wait(WaitOptions::empty())) {
        Err(Errno::CHILD) => None,
        ended => ended
            .expect("wait has no other error")
            .map(|(pid, how)| (pid, ExitStatus::from_raw(how.as_raw()))),
    }
}

pub fn start() -> Result<()> {
    settings::check_config(&settings::read_text(volume::CONFIG)?)?;
    volume::give("/dev/tpmrm0", USER)
        .context("this machine has no TPM 2.0, or its firmware has it off")?;
    let mut service = SERVICE.lock().unwrap();
    if service.is_stopped {
        return Ok(());
    }
    let words = ["--config", volume::CONFIG, "--log-json"].map(OsStr::new);
    let (child, output) = spawn("/hushvault-box", &words, USER)?;
    let pid = Pid::from_child(&child);
    service.phase = Phase::Running(pid);
    thread::spawn(move || {
        let copy = thread::spawn(|| log::copy(output));
        while let Some((ended, how)) = reap() {
            if ended == pid {
                enter(Phase::Keeping);
                say(format_args!("the box has ended ({how})"));
            }
        }
        copy.join().ok();
        enter(Phase::Ended);
    });
    Ok(())
}

fn enter(phase: Phase) {
    SERVICE.lock().unwrap().phase = phase;
    CHANGED.notify_all();
}

fn is_at_work(service: &mut Service) -> bool {
    matches!(service.phase, Phase::Running(_) | Phase::Keeping)
}

pub fn wait() {
    drop(CHANGED.wait_while(SERVICE.lock().unwrap(), is_at_work));
}

/// Says whether both have ended.
pub fn stop() -> bool {
    let mut service = SERVICE.lock().unwrap();
    service.is_stopped = true;
    for (signal, patience) in [
        (Signal::TERM, BOX_PATIENCE),
        (Signal::KILL, KEEPER_PATIENCE),
    ] {
        if let Phase::Running(pid) = service.phase {
            kill_process(pid, signal).ok();
        }
        service = CHANGED
            .wait_timeout_while(service, patience, is_at_work)
            .unwrap()
            .0;
    }
    !is_at_work(&mut service)
}

pub fn is_stopped() -> bool {
    SERVICE.lock().unwrap().is_stopped
}

pub fn describe() -> &'static str {
    let service = SERVICE.lock().unwrap();
    match service.phase {
        Phase::Running(_) => "running",
        Phase::Keeping => "stopping",
        _ if service.is_stopped => "stopped",
        _ => "failed",
    }
}
