//! The recent part of one log, in memory. Raft reads entries from here and never from the disk.

use std::collections::VecDeque;

use raft::eraftpb::{ConfState, Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};

use crate::base::encode;
use crate::base::hardware::Position;

#[derive(Default)]
pub(super) struct MemoryLog {
    /// The entry before the first one held.
    floor: Position,
    entries: VecDeque<Entry>,
    pub bytes: usize,
    /// The last entry that Raft has seen applied, and the seats as of that entry.
    pub applied: Position,
    pub seats: ConfState,
    /// How many this era has committed, through `applied`. Every node of the era has the same count at the same entry.
    pub empty_entries: u64,
    /// What Raft starts from. It is never written anywhere: a vote lives in memory only.
    pub first_state: HardState,
}

pub(super) fn weight(entry: &Entry) -> usize {
    size_of::<Entry>() + entry.data.len() + entry.context.len()
}

pub(super) fn position(entry: &Entry) -> Position {
    Position {
        term: entry.term,
        index: entry.index,
    }
}

/// Raft carries the count for us, so that it stays with the position that it is true of.
pub(super) fn empty_entries(snapshot: &Snapshot) -> u64 {
    postcard::from_bytes(&snapshot.data).expect("only this kernel fills in Raft's snapshots")
}

impl MemoryLog {
    pub fn at(at: Position, seats: ConfState) -> Self {
        Self {
            floor: at,
            applied: at,
            seats,
            ..Self::default()
        }
    }

    pub fn last(&self) -> Position {
        self.entries.back().map_or(self.floor, position)
    }

    pub fn get(&self, index: u64) -> Option<&Entry> {
        self.entries
            .get(index.checked_sub(self.floor.index + 1)? as usize)
    }

    pub fn after(&self, index: u64) -> impl Iterator<Item = &Entry> {
        let skipped = index.saturating_sub(self.floor.index) as usize;
        self.entries.range(skipped.min(self.entries.len())..)
    }

    /// Returns whether it replaced an entry.
    pub fn push(&mut self, entry: Entry) -> bool {
        let replaces = self.last().index >= entry.index;
        while let Some(replaced) = self.entries.pop_back_if(|last| last.index >= entry.index) {
            self.bytes -= weight(&replaced);
        }
        self.bytes += weight(&entry);
        self.entries.push_back(entry);
        replaces
    }

    /// Forgets the oldest entries, up to `index`, while more than `bytes` are held.
    pub fn trim(&mut self, index: u64, bytes: usize) {
        while let Some(old) = self
            .entries
            .pop_front_if(|first| first.index <= index && self.bytes > bytes)
        {
            self.bytes -= weight(&old);
            self.floor = position(&old);
        }
    }
}

impl Storage for MemoryLog {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::new(self.first_state.clone(), self.seats.clone()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.floor.index {
            return Err(StorageError::Compacted.into());
        }
        let (max_size, mut size) = (max_size.into().unwrap_or(u64::MAX), 0);
        let fits = |entry: &&Entry| {
            size += weight(entry) as u64;
            entry.index < high && (entry.index == low || size <= max_size)
        };
        Ok(self.after(low - 1).take_while(fits).cloned().collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match self.get(index) {
            Some(entry) => Ok(entry.term),
            None if index == self.floor.index => Ok(self.floor.term),
            None if index < self.floor.index => Err(StorageError::Compacted.into()),
            None => Err(StorageError::Unavailable.into()),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.floor.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last().index)
    }

    /// It is made on demand, so it always names its receiver. The ledger's tip is added as it is sent.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        let mut snapshot = Snapshot::default();
        snapshot.set_data(encode(&self.empty_entries).into());
        let metadata = snapshot.mut_metadata();
        (metadata.term, metadata.index) = (self.applied.term, self.applied.index);
        metadata.set_conf_state(self.seats.clone());
        Ok(snapshot)
    }
}
