//! What several unit tests start from.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

pub(crate) use crate as kernel;
use crate::base::hardware::{DISK_BLOCK, Disk, Position};
use crate::base::{LOGS, Seat};
use crate::consensus::context::Context;
use crate::consensus::raft::opening::Opening;
use crate::consensus::replica::Replica;
use crate::governance::amendment::Tenure;
use crate::governance::ballot::{Ballot, Warrant};
use crate::governance::keys::{Keys, Membership, Seed};
use crate::governance::order::{Incarnation, Reopening, SignedOrder};
use crate::ledger::Ledger;

/// The host's real policy, since the tests of Raft under load need its relays and its pacing. As a dependency it
/// would bring a second copy of this crate.
#[allow(dead_code, unused_imports)]
#[path = "../../host/src/policy/mod.rs"]
pub(crate) mod policy;

pub type TestContext = Context<policy::Policy>;

pub fn incarnation(seat: Seat, generation: u8, start: u8) -> Incarnation {
    Incarnation::new(Tenure { seat, generation }, &[start; 32])
}

/// The box in seat 0, linked to all the others. Each has a site of its own.
pub fn context(boxes: u8) -> TestContext {
    let situation = policy::fixtures::situation(boxes);
    let charter = situation.charter;
    let membership = Membership {
        seed: Seed::new([0; 32]),
        charter,
        tenure: Tenure::default(),
        signatures: Vec::new(),
    };
    let keys = Arc::new(Keys::new(&membership));
    let (now, host) = (Duration::ZERO, policy::Policy::default());
    let mut cx = Context::new(now, situation.me, situation.tuning, keys, host);
    cx.linked = situation.linked;
    renew_policy(&mut cx);
    cx
}

/// For a test that has changed the situation.
pub fn renew_policy(cx: &mut TestContext) {
    cx.host = policy::Policy::default();
    for ledger in Ledger::for_each_log(&cx.keys) {
        let mut log = Replica::new(cx, 0, ledger, &Default::default());
        cx.host.take_on(&cx.situation, &log.files());
    }
}

fn first_starts(cx: &Context) -> Vec<Incarnation> {
    let seats = cx.charter.all_seats();
    seats.map(|seat| incarnation(seat, 0, 0)).collect()
}

/// An order for era 1 that nobody has signed.
pub fn order(cx: &Context, copies: [Position; LOGS]) -> SignedOrder {
    let (fleet, previous) = (cx.keys.fleet(), cx.keys.era_proof(0));
    let order = Reopening {
        fleet,
        era: 1,
        previous,
        incarnations: first_starts(cx),
        without: Vec::new(),
        copies,
        inexact: false,
        roster: None,
        successions: Vec::new(),
    };
    SignedOrder {
        order,
        signatures: Vec::new(),
    }
}

/// A ballot for era 1 under that order, which names the first start in every seat.
pub fn ballot(cx: &Context, copies: [Position; LOGS]) -> Ballot {
    Ballot {
        era: 1,
        warrant: Warrant::Order(order(cx, copies).into()),
        incarnations: first_starts(cx),
        copies,
    }
}

/// As if another box had found the ballot good for every log.
pub fn carried(ballot: Ballot) -> Opening {
    Opening {
        voters: std::array::from_fn(|_| Some(ballot.incarnations.clone())),
        ..Opening::new(ballot)
    }
}

/// A disk on which every write is durable at once.
#[derive(Clone, Default)]
pub struct MemoryDisk(pub BTreeMap<String, Vec<u8>>);

impl MemoryDisk {
    pub fn file(&mut self, name: &str) -> &mut Vec<u8> {
        self.0.entry(name.into()).or_default()
    }
}

impl Disk for MemoryDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.keys().cloned().collect())
    }

    fn read(&self, file: &str, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        let rest = self
            .0
            .get(file)
            .and_then(|bytes| bytes.get(offset as usize..))
            .unwrap_or_default();
        Ok(rest[..len.min(rest.len())].to_vec())
    }

    fn write(&mut self, file: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let (file, place) = (
            self.file(file),
            offset as usize..offset as usize + bytes.len(),
        );
        file.resize(file.len().max(place.end), 0);
        file[place].copy_from_slice(bytes);
        Ok(())
    }

    fn sync(&mut self, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn remove(&mut self, file: &str) -> io::Result<()> {
        self.0.remove(file);
        Ok(())
    }
}

/// A disk whose power fails in some sync, and spoils every block that was being written.
#[derive(Clone, Default)]
pub struct TearingDisk {
    pub files: MemoryDisk,
    /// How many more syncs succeed, if a cut is due.
    pub syncs_left: Option<usize>,
    unsynced: Vec<(String, usize)>,
}

impl Disk for TearingDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        self.files.list()
    }

    fn read(&self, file: &str, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        self.files.read(file, offset, len)
    }

    fn write(&mut self, file: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let start = offset as usize;
        let blocks = start / DISK_BLOCK..(start + bytes.len()).div_ceil(DISK_BLOCK);
        (self.unsynced).extend(blocks.map(|block| (file.into(), block * DISK_BLOCK)));
        self.files.write(file, offset, bytes)
    }

    fn sync(&mut self, file: &str) -> io::Result<()> {
        if self.syncs_left.take_if(|left| *left == 0).is_some() {
            for (file, start) in self.unsynced.drain(..) {
                self.files.write(&file, start as u64, &[0x55; DISK_BLOCK])?;
            }
            return Err(io::Error::other("the power has failed"));
        }
        self.syncs_left = self.syncs_left.map(|left| left - 1);
        self.unsynced.retain(|(other, _)| other != file);
        Ok(())
    }

    fn remove(&mut self, file: &str) -> io::Result<()> {
        self.unsynced.retain(|(other, _)| other != file);
        self.files.remove(file)
    }
}

/// A disk that gives errors.
#[derive(Default)]
pub struct FailingDisk {
    pub files: MemoryDisk,
    /// Files and offsets. A read that touches one fails, until a write has.
    pub bad_sectors: Vec<(String, u64)>,
    pub fails_to_sync: bool,
}

impl FailingDisk {
    /// At this offset of each file.
    pub fn with_bad_sectors(files: MemoryDisk, offset: u64) -> Self {
        Self {
            bad_sectors: files.0.keys().map(|it| (it.clone(), offset)).collect(),
            files,
            fails_to_sync: false,
        }
    }
}

fn touches((bad, at): &(String, u64), file: &str, offset: u64, len: usize) -> bool {
    bad == file && (offset..offset + len as u64).contains(at)
}

impl Disk for FailingDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        self.files.list()
    }

    fn read(&self, file: &str, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        match self
            .bad_sectors
            .iter()
            .any(|it| touches(it, file, offset, len))
        {
            true => Err(io::Error::other("a bad sector")),
            false => self.files.read(file, offset, len),
        }
    }

    fn write(&mut self, file: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.bad_sectors
            .retain(|it| !touches(it, file, offset, bytes.len()));
        self.files.write(file, offset, bytes)
    }

    fn sync(&mut self, _: &str) -> io::Result<()> {
        match self.fails_to_sync {
            true => Err(io::Error::other("the disk has failed")),
            false => Ok(()),
        }
    }

    fn remove(&mut self, file: &str) -> io::Result<()> {
        self.files.remove(file)
    }
}
