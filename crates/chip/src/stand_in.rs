//! The stand-in chip: a small file, which one process at a time can hold.
//!
//! | offset | holds |
//! |---|---|
//! | 0, 4096 | the two copies of the marks |
//! | 8192 | the device: its keys and certificates, written by the factory |
//! | after it | the membership, written once |

use std::fs::{File, TryLockError};
use std::path::Path;
use std::time::{Duration, Instant};

use hushvault_kernel::keys::Membership;
use rustix::fs::OFlags;

use crate::error::{ChipError, Result};
use crate::files::{CHECKSUM, open_plain, read_small, unpack};
use crate::marks::{BLOCK, MarksFile};
use crate::{HeldChip, Kind, OurFormat, check_mark};

/// A stand-in has no counter. The count in its marks rises once, after the membership is durable, and so tells a
/// damaged membership from an unfinished one.
const JOINED: u64 = 1;

pub(crate) struct StandIn {
    pub marks: MarksFile,
    membership_offset: u64,
}

impl HeldChip {
    /// Waits up to `patience` for a dying predecessor to let go.
    pub fn stand_in(path: &Path, patience: Duration) -> Result<Self> {
        let file = hold(path, patience)?;
        let bytes = read_small(&file).map_err(ChipError::at(path))?;
        let damaged = || ChipError::Damaged(path.into());
        let rest = bytes.get(2 * BLOCK..).ok_or_else(damaged)?;
        let (format, _) = unpack::<u16>(CHECKSUM, rest).ok_or_else(damaged)?;
        OurFormat::try_from(format).map_err(|error| ChipError::Format(path.into(), error))?;
        let (device, rest) = unpack(CHECKSUM, rest).ok_or_else(damaged)?;
        let mut marks = MarksFile::new(path, file, CHECKSUM, 0)?;
        let membership = match marks.current() {
            copy if copy.lost => return Err(damaged()),
            copy if copy.count == JOINED => Some(unpack(CHECKSUM, rest).ok_or_else(damaged)?.0),
            _ => None,
        };
        membership.iter().try_for_each(|it| check_mark(path, it))?;
        // Only one copy may have these marks, and the box is about to count on them.
        marks.update(|_| ())?;
        Ok(Self {
            device,
            path: path.into(),
            membership,
            kind: Kind::StandIn(StandIn {
                marks,
                membership_offset: (bytes.len() - rest.len()) as u64,
            }),
        })
    }
}

impl StandIn {
    pub fn join(&mut self, membership: &Membership) -> Result<()> {
        self.marks.write(self.membership_offset, membership)?;
        self.marks.update(|copy| copy.count = JOINED)
    }
}

fn hold(path: &Path, patience: Duration) -> Result<File> {
    let failed = ChipError::at(path);
    let file = open_plain(path, OFlags::RDWR).map_err(failed)?;
    let deadline = Instant::now() + patience;
    while let Err(error) = file.try_lock() {
        match error {
            TryLockError::Error(error) => return Err(failed(error)),
            TryLockError::WouldBlock if Instant::now() >= deadline => {
                return Err(ChipError::Held(path.into()));
            }
            TryLockError::WouldBlock => std::thread::sleep(Duration::from_millis(20)),
        }
    }
    // A predecessor may have died between writing the marks and syncing them. What we read must be durable.
    file.sync_data().map_err(failed)?;
    Ok(file)
}
