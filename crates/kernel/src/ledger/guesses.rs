//! Where the five ledgers keep their holds, tallies and fences. It stores, and [`super::rule`] decides.
//!
//! One wrong try is held by a lane and tallied at home, and a locked account is held by all five. Tables of each
//! log's own would repeat the account and the try ids up to six times. So a box's ledgers share one entry for an
//! account: 25 bytes with one wrong try, and 9 more for each further one.
//!
//! Only the bytes are shared. Every method here reads or writes just the part that belongs to its own log, so a
//! ledger still follows from its own log alone, however far ahead or behind the other four are.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use hushvault_protocol::Version;
use tinyvec::TinyVec;

use super::head::LaneHead;
use super::packed::PackedMap;
use super::rule::PARDONS;
use super::saved::Parts;
use super::tallies::{Tallied, Tallies, WrongTry};
use super::versions::CLOSED;
use crate::base::LOGS;
use crate::base::hardware::Disk;
use crate::keys::{AccountHash, TryId};

/// The ledgers load in parallel. With this many locks they seldom meet.
const SHARDS: usize = 256;
/// As many as four bits can number, and as can be tallied or held at once.
const NUMBERED: usize = 15;
/// The buckets of this many edits fit the processor's nearest cache.
const PREFETCHED: usize = 32;
/// In an entry's third byte.
const HAS_NAMES: u8 = 1 << 4;

/// One log's view of the shared table.
#[derive(Clone)]
pub(super) struct Guesses {
    log: usize,
    shards: Arc<[Mutex<PackedMap>; SHARDS]>,
    unwritten: Vec<(AccountHash, Edit)>,
}

#[derive(Clone, Copy)]
pub(super) enum Edit {
    /// It also charges the try to this lane.
    Hold(TryId),
    HoldCopy(TryId),
    Refund(TryId),
    Fence(Version),
    Tally(WrongTry),
    /// The last tally names this lane, and not the one that reported it.
    Name(u8),
}

impl Guesses {
    pub fn for_each_log() -> [Self; LOGS] {
        let shards = Arc::new(std::array::from_fn(|_| Mutex::default()));
        std::array::from_fn(|log| Self {
            log,
            shards: shards.clone(),
            unwritten: Vec::new(),
        })
    }

    pub fn log(&self) -> usize {
        self.log
    }

    pub fn lane_head(&self, account: AccountHash) -> LaneHead {
        self.read(account).lane_head(account, self.log)
    }

    /// They take one search.
    pub fn lane_head_and_tallies(&self, account: AccountHash) -> (LaneHead, Tallies) {
        let entry = self.read(account);
        let lane = entry.lane_head(account, self.log);
        (
            lane,
            Tallies(entry.tallied(account.home() == self.log).collect()),
        )
    }

    pub fn held_and_fence(&self, account: AccountHash) -> (Option<TryId>, Version) {
        let entry = self.read(account);
        (entry.holds[self.log], entry.fences[self.log])
    }

    /// Whether this lane has charged the try to its allowance, and not refunded it since.
    pub fn is_charged(&self, account: AccountHash, id: TryId) -> bool {
        self.read(account)
            .tries
            .iter()
            .any(|one| one.id == id.0 && one.charged & (1 << self.log) != 0)
    }

    /// In the order in which they were tallied. Only the home log has any.
    pub fn tallied(&self, account: AccountHash) -> impl Iterator<Item = Tallied> + use<> {
        self.read(account).tallied(account.home() == self.log)
    }

    /// It takes effect at the next [`Self::flush`].
    pub fn write(&mut self, account: AccountHash, edit: Edit) {
        self.unwritten.push((account, edit));
    }

    /// Loading a ledger is mostly waiting for memory. Many edits at once share their locks and overlap their waits.
    pub fn flush(&mut self) {
        // The sort is stable, so each account's edits keep their order. Each log begins at another shard.
        let first = self.log * SHARDS / LOGS;
        self.unwritten.sort_by_key(|(account, _)| {
            (
                (shard_of(*account) + first) % SHARDS,
                account.0[0],
                account.0[1],
            )
        });
        for edits in self
            .unwritten
            .chunk_by(|a, b| shard_of(a.0) == shard_of(b.0))
        {
            let mut shard = self.shard(edits[0].0);
            for together in edits.chunks(PREFETCHED) {
                PackedMap::prefetch(together.iter().map(|(account, _)| (&*shard, *account)));
                for own in together.chunk_by(|a, b| a.0 == b.0) {
                    let account = own[0].0;
                    let mut entry = shard
                        .get(account)
                        .map_or_else(Entry::default, Entry::unpack);
                    own.iter()
                        .for_each(|(_, edit)| entry.edit(self.log, account.home(), *edit));
                    shard.set(account, &entry.pack());
                }
            }
        }
        self.unwritten.clear();
    }

    /// For accounts that are about to be read. Taking a lock waits for all earlier reads, so the locks come first.
    pub fn prefetch(&self, accounts: &[AccountHash]) {
        let mut locked = Vec::with_capacity(PREFETCHED);
        for together in accounts.chunks(PREFETCHED) {
            let lock =
                |one: &AccountHash| Some((self.shards[shard_of(*one)].try_lock().ok()?, *one));
            locked.extend(together.iter().filter_map(lock));
            PackedMap::prefetch(locked.iter().map(|(shard, one)| (&**shard, *one)));
            locked.clear();
        }
    }

    /// Unlike all else here, these two take a fifth of the shards, with every log's part of their entries.
    pub fn save(&self, parts: &mut Parts<&mut impl Disk>) -> io::Result<()> {
        self.fifth().try_for_each(|shard| shard.save(parts))
    }

    pub fn restore(&mut self, parts: &mut Parts<&impl Disk>) -> Option<()> {
        self.fifth()
            .try_for_each(|mut shard| PackedMap::restore(parts).map(|saved| *shard = saved))
    }

    fn fifth(&self) -> impl Iterator<Item = MutexGuard<'_, PackedMap>> {
        let shards = self.shards.iter().skip(self.log).step_by(LOGS);
        shards.map(|shard| shard.lock().expect("a panic ends the process"))
    }

    fn read(&self, account: AccountHash) -> Entry {
        assert!(
            self.unwritten.is_empty(),
            "a ledger that misses a hold could compare an eleventh guess"
        );
        self.shard(account)
            .get(account)
            .map_or_else(Entry::default, Entry::unpack)
    }

    fn shard(&self, account: AccountHash) -> MutexGuard<'_, PackedMap> {
        self.shards[shard_of(account)]
            .lock()
            .expect("a panic ends the process")
    }

    #[cfg(test)]
    pub fn footprint(&self) -> usize {
        self.shards
            .iter()
            .map(|shard| shard.lock().unwrap().footprint())
            .sum()
    }
}

fn shard_of(account: AccountHash) -> usize {
    usize::from(account.0[11]) % SHARDS
}

/// For the tally that follows so many others, if it names a lane.
fn shift_in_names(earlier: usize) -> Option<usize> {
    let late = earlier.checked_sub(PARDONS)?;
    (late < LOGS).then_some(3 * late)
}

#[derive(Default)]
struct Entry {
    /// Every try that any log knows to be wrong. The rule allows ten, but a lane can keep its own through a rollback
    /// of the other logs.
    tries: TinyVec<[CountedTry; NUMBERED]>,
    holds: [Option<TryId>; LOGS],
    fences: [Version; LOGS],
    /// Three bits for each tally that names a lane: that lane, counted from 1, or 0 for the one that reported it.
    names: u16,
}

#[derive(Clone, Copy, Default)]
struct CountedTry {
    id: [u8; 8],
    /// A bit for each lane.
    charged: u8,
    tallied_from: Option<u8>,
}

impl CountedTry {
    fn counts(&self, holds: &[Option<TryId>]) -> bool {
        self.tallied_from.is_some() || holds.contains(&Some(TryId(self.id)))
    }
}

impl Entry {
    fn lane_head(&self, account: AccountHash, log: usize) -> LaneHead {
        let charged = self
            .tries
            .iter()
            .filter(|one| one.charged & (1 << log) != 0);
        let mut charged: TinyVec<_> = charged.map(|one| one.id).collect();
        charged.sort_unstable();
        LaneHead {
            account,
            log: log as u8,
            held: self.holds[log],
            fence: self.fences[log],
            charged,
            learnt: Vec::new(),
        }
    }

    fn tallied(self, is_home: bool) -> impl Iterator<Item = Tallied> {
        let Self { tries, names, .. } = self;
        let tries = tries.into_iter().filter(move |_| is_home);
        let tallied = tries.filter_map(|one| Some((TryId(one.id), one.tallied_from?)));
        tallied.enumerate().map(move |(earlier, (id, lane))| {
            let name = shift_in_names(earlier).map(|shift| (names >> shift & 7) as u8);
            let shuts = name.map(|name| name.checked_sub(1).unwrap_or(lane));
            Tallied { id, lane, shuts }
        })
    }

    fn edit(&mut self, log: usize, home: usize, edit: Edit) {
        match edit {
            Edit::Hold(id) => {
                let at = self.find_or_add(id);
                self.tries[at].charged |= 1 << log;
                self.holds[log] = Some(id);
            }
            Edit::HoldCopy(id) => {
                self.find_or_add(id);
                self.holds[log] = Some(id);
            }
            Edit::Refund(id) => {
                self.tries
                    .iter_mut()
                    .filter(|one| one.id == id.0)
                    .for_each(|one| one.charged &= !(1 << log));
            }
            Edit::Fence(CLOSED) => self.close(log, home),
            Edit::Fence(version) => self.fences[log] = version,
            Edit::Tally(WrongTry { id, lane }) if log == home && usize::from(lane) < LOGS => {
                // A lane may have added the try before earlier ones were tallied, so it moves to the end.
                let at = self.find_or_add(id);
                let mut one = self.tries.remove(at);
                one.tallied_from = Some(lane);
                self.tries.push(one);
            }
            Edit::Name(lane) if log == home && usize::from(lane) < LOGS => {
                let tallied = self.tries.iter().filter(|one| one.tallied_from.is_some());
                if let Some(shift) = tallied.count().checked_sub(1).and_then(shift_in_names) {
                    self.names = self.names & !(7 << shift) | u16::from(lane + 1) << shift;
                }
            }
            Edit::Tally(_) | Edit::Name(_) => {}
        }
    }

    /// Drops this log's part. A try goes once no log has a part in it.
    fn close(&mut self, log: usize, home: usize) {
        self.fences[log] = CLOSED;
        self.holds[log] = None;
        if log == home {
            self.names = 0;
        }
        for one in &mut self.tries {
            one.charged &= !(1 << log);
            one.tallied_from.take_if(|_| log == home);
        }
        let holds = &self.holds;
        (self.tries).retain(|one| one.charged != 0 || one.counts(holds));
    }

    fn find_or_add(&mut self, TryId(id): TryId) -> usize {
        let known = self.tries.iter().position(|one| one.id == id);
        known.unwrap_or_else(|| {
            self.tries.push(CountedTry {
                id,
                ..CountedTry::default()
            });
            self.tries.len() - 1
        })
    }

    /// | bytes | hold |
    /// |---|---|
    /// | 3 | five numbers of four bits: which try each lane holds, counted from 1; `HAS_NAMES` |
    /// | 2 or none | `names`, unless it is zero |
    /// | 9 for each try | its id; five bits of `charged`; three of `tallied_from`, counted from 1 |
    /// | 10, 2 or none | the five fences; one if they are equal, and none if they are zero |
    fn pack(mut self) -> TinyVec<[u8; 256]> {
        if self.tries.len() > NUMBERED {
            // The sort is stable, so the tallies keep their order.
            self.tries.sort_by_key(|one| !one.counts(&self.holds));
        }
        let number = |held: TryId| {
            self.tries
                .iter()
                .position(|one| one.id == held.0)
                .map_or(0, |at| at + 1)
        };
        let numbers = self.holds.iter().rev().map(|held| held.map_or(0, number));
        let head = numbers.fold(0, |head, number| head << 4 | number);
        let mut bytes = TinyVec::<[u8; 256]>::new();
        bytes.extend_from_slice(&head.to_le_bytes()[..3]);
        if self.names != 0 {
            bytes[2] |= HAS_NAMES;
            bytes.extend(self.names.to_le_bytes());
        }
        for one in &self.tries {
            bytes.extend_from_slice(&one.id);
            bytes.push(one.tallied_from.map_or(0, |lane| lane + 1) << LOGS | one.charged);
        }
        let fences = match self.fences {
            [0, 0, 0, 0, 0] => &[][..],
            [first, ..] if self.fences == [first; LOGS] => &self.fences[..1],
            _ => &self.fences,
        };
        bytes.extend(fences.iter().flat_map(|fence| fence.to_le_bytes()));
        bytes
    }

    /// The bytes leave memory only under seal, so they are exactly what [`Self::pack`] made.
    fn unpack(bytes: &[u8]) -> Self {
        let number = |at: usize| usize::from(bytes[at / 2] >> (at % 2 * 4) & 15);
        let (names, rest) = match bytes[2] & HAS_NAMES {
            0 => (0, &bytes[3..]),
            _ => (u16::from_le_bytes([bytes[3], bytes[4]]), &bytes[5..]),
        };
        // The three lengths of the fences leave different remainders.
        let (tries, fences) = rest.split_at(rest.len() - [0, 10, 2][rest.len() % 9]);
        let (tries, fences) = (tries.as_chunks::<9>().0, fences.as_chunks().0);
        let one = |&[id @ .., flags]: &[u8; 9]| CountedTry {
            id,
            charged: flags % (1 << LOGS),
            tallied_from: (flags >> LOGS).checked_sub(1),
        };
        Self {
            holds: std::array::from_fn(|lane| {
                number(lane)
                    .checked_sub(1)
                    .map(|at| TryId(one(&tries[at]).id))
            }),
            fences: std::array::from_fn(|lane| {
                let fence = fences.get(lane).or(fences.first());
                fence.map_or(0, |fence| Version::from_le_bytes(*fence))
            }),
            tries: tries.iter().map(one).collect(),
            names,
        }
    }
}

const _: () = assert!(LOGS == 5, "an entry has bits for five lanes");
