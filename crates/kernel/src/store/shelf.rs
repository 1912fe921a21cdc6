//! The segments that a box stands on, as calls read them. Any thread may.

use std::sync::{PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};

use super::stack::Stack;
use crate::base::LOGS;
use crate::base::hardware::{Disk, Position};
use crate::governance::keys::{AccountHash, TryId};
use crate::store::segments::{Key, Lookup, Partition, Record, Row, RowBuf, Search, Unreadable};

#[derive(Default)]
pub struct Shelf([RwLock<Stacks>; LOGS]);

/// One log's. There are none until its ledger is loaded.
#[derive(Default)]
pub(super) struct Stacks {
    pub by_partition: Vec<Stack>,
    /// Memory has every change after this entry that the segments lack. They must reach it.
    pub memory_from: Position,
}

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
pub struct Reading(Box<(Descent, Search)>);

/// Goes down a stack, until a row has its record or the segments have covered the whole log.
struct Descent {
    stack: Stack,
    stored: Stored,
    /// The write's comes first.
    key: Key,
    /// How many segments it has passed. They have every change after `lacking`.
    passed: usize,
    lacking: u64,
    /// Why it fails, if the segments run out.
    failure: Unreadable,
}

impl Shelf {
    /// Finds the account's own row in its home log, and that of one of its writes.
    pub fn look_up(&self, account: AccountHash, write: Option<TryId>) -> Step {
        let (stacks, own) = (self.read(account.home()), Key::of(account));
        let Some(bits) = stacks.by_partition.len().checked_ilog2() else {
            return Step::Done(Err(Unreadable::Missing));
        };
        let stack = stacks.by_partition[Partition::of(own, bits as u8).number()].clone();
        let cuts = stack.segments().iter().map(|it| it.name().cut);
        let as_of = cuts.fold(stacks.memory_from, Position::max);
        let descent = Descent {
            stack,
            stored: Stored {
                account,
                as_of,
                row: None,
                write: write.map(|id| (id, false)),
            },
            key: write.map_or(own, |id| Key::of_write(account, id)),
            passed: 0,
            lacking: as_of.index,
            failure: Unreadable::Missing,
        };
        descent.ask_next()
    }

    pub(super) fn read(&self, log: usize) -> RwLockReadGuard<'_, Stacks> {
        self.0[log].read().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn write(&self, log: usize) -> RwLockWriteGuard<'_, Stacks> {
        self.0[log].write().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Descent {
    fn ask_next(self) -> Step {
        if self.lacking <= Position::GENESIS.index {
            return self.end();
        }
        let next = self.stack.segments().get(self.passed);
        match next.filter(|it| it.name().cut.index >= self.lacking) {
            Some(segment) => {
                let lookup = segment.look_up(self.key);
                self.take(lookup)
            }
            None => Step::Done(Err(self.failure)),
        }
    }

    fn take(mut self, lookup: Lookup) -> Step {
        match lookup {
            Lookup::Read(search) => return Step::Read(Reading(Box::new((self, search)))),
            Lookup::Absent => {}
            Lookup::Found(_) if !self.key.is_an_accounts_own() => {
                self.stored.write = self.stored.write.map(|(id, _)| (id, true));
                return self.end();
            }
            Lookup::Found(older) => {
                let newer = self.stored.row.take();
                let both = newer.map(|it| it.row().over(older.row()).into());
                if self.stored.row.insert(both.unwrap_or(older)).row().record != Record::AsBefore {
                    return self.end();
                }
            }
        }
        let passed = self.stack.segments()[self.passed].name();
        (self.passed, self.lacking) = (self.passed + 1, self.lacking.min(passed.after.index));
        self.ask_next()
    }

    /// That segment has covered nothing, but others may have the same entries.
    fn pass_over(mut self, why: Unreadable) -> Step {
        (self.passed, self.failure) = (self.passed + 1, why);
        self.ask_next()
    }

    fn end(mut self) -> Step {
        if !self.key.is_an_accounts_own() {
            self.key = Key::of(self.stored.account);
            (self.passed, self.lacking) = (0, self.stored.as_of.index);
            return self.ask_next();
        }
        match self.stored.row.as_ref().map(RowBuf::row) {
            Some(row) if row.is_disputed => return Step::Done(Err(Unreadable::Disputed)),
            Some(row) if row.record == Record::AsBefore => {
                let record = Record::None;
                self.stored.row = Some(Row { record, ..row }.into());
            }
            _ => {}
        }
        Step::Done(Ok(self.stored))
    }
}

impl Reading {
    /// A file, an offset and a length.
    pub fn extent(&self) -> (&str, u64, usize) {
        let (descent, search) = &*self.0;
        let (offset, len) = search.extent();
        (descent.stack.segments()[descent.passed].file(), offset, len)
    }

    /// After a read that failed, pass no bytes.
    pub fn resume(self, bytes: &[u8]) -> Step {
        let (descent, search) = *self.0;
        match descent.stack.segments()[descent.passed].resume(search, bytes) {
            Ok(lookup) => descent.take(lookup),
            Err(why) => descent.pass_over(why),
        }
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
