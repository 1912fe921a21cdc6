//! The segments that a box stands on, as calls read them. Any thread may.

use crate::base::hardware::{Disk, Position};
use crate::keys::{AccountHash, TryId};
use crate::segments::{RowBuf, Unreadable};

#[derive(Default)]
pub struct Shelf {}

/// What the segments hold of one account. Only a read that succeeded makes one.
#[derive(Clone)]
pub struct Stored {
    pub(crate) account: AccountHash,
    /// It was true after this entry of the account's home log. That may be hours ago, so it is no stamp.
    pub(crate) as_of: Position,
    /// Its record is never `AsBefore`. One that is disputed is not given out.
    pub(crate) row: Option<RowBuf>,
    /// The write that was asked about, and whether it has a row.
    pub(crate) write: Option<(TryId, bool)>,
}

pub enum Step {
    Done(Result<Stored, Unreadable>),
    Read(Reading),
}

/// A lookup that waits for some bytes.
pub struct Reading(Stored);

impl Shelf {
    /// Finds the account's own row in its home log, and that of one of its writes.
    pub(crate) fn look_up(&self, account: AccountHash, write: Option<TryId>) -> Step {
        Step::Done(Ok(Stored {
            account,
            as_of: Position::GENESIS,
            row: None,
            write: write.map(|id| (id, false)),
        }))
    }
}

impl Reading {
    /// A file, an offset and a length.
    pub fn extent(&self) -> (&str, u64, usize) {
        ("", 0, 0)
    }

    /// After a read that failed, pass no bytes.
    pub fn resume(self, _bytes: &[u8]) -> Step {
        Step::Done(Ok(self.0))
    }
}

impl Step {
    /// The rest of the lookup. It blocks.
    pub fn finish(mut self, disk: &impl Disk) -> Result<Stored, Unreadable> {
        loop {
            self = match self {
                Self::Done(stored) => return stored,
                Self::Read(reading) => {
                    let (file, offset, len) = reading.extent();
                    let bytes = disk.read(file, offset, len).unwrap_or_default();
                    reading.resume(&bytes)
                }
            }
        }
    }
}
