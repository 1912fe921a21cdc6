//! Why a box could not start, or has stopped.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use hushvault_platform::ChipError;

use crate::config::ConfigError;

#[derive(Debug, thiserror::Error)]
pub enum BoxError {
    #[error(transparent)]
    Chip(#[from] ChipError),
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(
        "the config lists {peers} peers, but the fleet has {seats} seats; list one address for each seat"
    )]
    Peers { peers: usize, seats: usize },
    #[error("cannot listen on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    #[error("cannot use the disk {0}: {1}")]
    Disk(PathBuf, io::Error),
    #[error(
        "cannot read {0} to convert the disk of release 0.1.0; start the box again, and if that lasts, start it from a rescued copy of the disk, or with an empty disk once the vault serves"
    )]
    Unconverted(PathBuf),
    #[error("the limit of {0} open files is too low; raise it with `ulimit -n`")]
    FileLimit(usize),
    #[error("the operating system refused something that a box needs")]
    System(#[from] io::Error),
}
