//! `println!` and its kin, without the standard ones' panic.
//!
//! A command whose reader has gone, as in `| head`, finishes its work and keeps its exit code. To die of SIGPIPE would
//! leave an order unwritten, or a fleet half restarted.

use std::fmt::Arguments;
use std::io::{self, ErrorKind, Write};
use std::sync::OnceLock;

use anyhow::{Result, bail};

/// The first failure to write what someone still wanted, as on a full disk.
static FAILURE: OnceLock<io::Error> = OnceLock::new();

pub fn to_stdout(text: Arguments) {
    let mut stdout = io::stdout().lock();
    if let Err(error) = stdout.write_fmt(text).and_then(|()| stdout.flush())
        && error.kind() != ErrorKind::BrokenPipe
    {
        FAILURE.set(error).ok();
    }
}

pub fn to_stderr(text: Arguments) {
    io::stderr().write_fmt(text).ok();
}

/// Fails if output was lost. A program calls it before it exits.
pub fn confirm() -> Result<()> {
    match FAILURE.get() {
        Some(error) => bail!("the command ran, but its output could not be written: {error}"),
        None => Ok(()),
    }
}

#[macro_export]
macro_rules! print {
    ($($text:tt)*) => { $crate::output::to_stdout(format_args!($($text)*)) };
}

#[macro_export]
macro_rules! println {
    () => { $crate::print!("\n") };
    ($($text:tt)*) => { $crate::print!("{}\n", format_args!($($text)*)) };
}

#[macro_export]
macro_rules! eprint {
    ($($text:tt)*) => { $crate::output::to_stderr(format_args!($($text)*)) };
}

#[macro_export]
macro_rules! eprintln {
    () => { $crate::eprint!("\n") };
    ($($text:tt)*) => { $crate::eprint!("{}\n", format_args!($($text)*)) };
}
