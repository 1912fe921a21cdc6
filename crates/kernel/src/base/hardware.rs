//! The two things that a box runs on: a chip that is believed and a disk that is not.

use std::io;

use hushvault_protocol::secret_bytes;
use serde::{Deserialize, Serialize};

use crate::base::keyring::Keyring;
use crate::base::tuning::FAR_TERMS;
use crate::base::{LOGS, Signature};

secret_bytes! {
    /// Never leaves its chip's box.
    SealingKey, 32
}

/// The last entry of a log. A term's upper half is its era, so positions compare across eras as well.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Position {
    pub term: u64,
    pub index: u64,
}

impl Position {
    /// Where every log starts. Every box has this copy, whatever is on its disk.
    pub const GENESIS: Self = Self { term: 1, index: 1 };
    /// What a chip that has lost its marks reports: it may have acknowledged anything.
    pub const UNKNOWN: Self = Self {
        term: u64::MAX,
        index: u64::MAX,
    };

    pub fn era(self) -> u32 {
        (self.term >> 32) as u32
    }

    /// Stand-ins that were put back can open one era twice. Each opening begins at a random term of it.
    pub fn is_of_a_rival_opening(self, other: Self) -> bool {
        self.era() == other.era() && self.term.abs_diff(other.term) > FAR_TERMS
    }
}

/// The term before an era's first election.
pub(crate) fn first_term(era: u32) -> u64 {
    u64::from(era) << 32
}

/// A chip's memory of what its box has promised. Nothing in it may go down, but see `Chip::begin_advance`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks {
    /// The box acknowledges nothing from an older era, and promises no ballot for this one.
    pub era: u32,
    /// For each log, the highest position ever acknowledged.
    pub logs: [Position; LOGS],
}

/// How far a chip can vouch for its marks of the logs. Its era is never in doubt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Recall {
    /// They cover every commit that the box has had a part in.
    #[default]
    Exact,
    /// A TPM lost power with no warning, so they are a file's, and may have been put back as far as its floor. Or a
    /// stand-in is a copy, whose original may have gone on.
    Inexact,
    /// The box may have acknowledged anything.
    Lost,
}

/// A box's tamper-resistant hardware.
pub trait Chip {
    fn sealing_key(&self) -> SealingKey;
    fn sign(&self, message: &[u8]) -> Signature;
    fn marks(&self) -> Marks;
    fn recall(&self) -> Recall {
        Recall::Exact
    }
    /// The marks have passed all that the box's earlier incarnations helped to commit, and so are exact again.
    fn regain(&mut self) -> io::Result<()> {
        Ok(())
    }
    /// Says what the next rise will be, so that half of its work overlaps the journal's sync. It does not wait, and the
    /// marks stay as they are, also through a power cut that leaves one of their copies sound.
    fn intend(&mut self, _: Marks) {}
    /// Durable when it returns. A power cut during the call leaves the old marks or the new.
    fn raise(&mut self, marks: Marks) -> io::Result<()>;
    /// For a chip whose marks can be put back: begins to make every copy of lower ones worthless. It does not wait.
    fn begin_advance(&self) -> Advance {
        Box::new(|| Ok(()))
    }
    fn keyring(&self) -> Keyring {
        Keyring::default()
    }
    /// When it returns, that is durable and nothing brings the old one back. A power cut leaves the old or the new.
    fn keep(&mut self, _: &Keyring) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
    /// The serial of the latest approvals that cover the running release, and every other that could read this chip.
    fn unseals_for(&self) -> u32 {
        0
    }
}

/// Returns once an advance is done.
pub type Advance = Box<dyn FnOnce() -> io::Result<()> + Send>;

/// A power cut can spoil all of a block that is being written, and not only the new bytes.
pub const DISK_BLOCK: usize = 4096;

pub type Listing<'a> = Box<dyn Iterator<Item = io::Result<Vec<String>>> + 'a>;

/// One flat folder. The operator may read, edit, copy and roll back anything in it.
pub trait Disk {
    fn list(&self) -> io::Result<Vec<String>>;
    /// The same in any order, a part at a time. A large fleet's folder takes 50 ms.
    fn list_in_parts(&self) -> Listing<'_> {
        Box::new(std::iter::once(self.list()))
    }
    /// Returns fewer than `len` bytes only at the end of the file. A missing file is an empty one.
    fn read(&self, file: &str, offset: u64, len: usize) -> io::Result<Vec<u8>>;
    /// Creates the file if need be, and fills any gap with zeros.
    fn write(&mut self, file: &str, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Makes the file's name and contents survive a power cut. A missing file needs nothing.
    fn sync(&mut self, file: &str) -> io::Result<()>;
    fn remove(&mut self, file: &str) -> io::Result<()>;
    /// The same for many files, with a result for each. A real disk syncs them all at once.
    fn sync_each(&mut self, files: &[String]) -> Vec<io::Result<()>> {
        files.iter().map(|file| self.sync(file)).collect()
    }
    /// Later reads of what has been synced come from the disk itself, and from no cache.
    fn uncache(&mut self, _file: &str) -> io::Result<()> {
        Ok(())
    }
    /// Only the simulator has other blocks.
    fn block_bytes(&self) -> usize {
        DISK_BLOCK
    }
}
