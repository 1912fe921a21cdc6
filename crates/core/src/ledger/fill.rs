//! Writes the state of a new test fleet in bulk. No box calls this: only the lab turns on its feature.
//!
//! It opens no way into a fleet. Its caller has the keys only because a test fleet's seed is public.

use std::io;
use std::sync::Arc;

use hushvault_protocol::GUESSES;
use hushvault_protocol::wire::Enroll;

use super::rule::WrongTry;
use super::{Fact, Ledger, SlotChange};
use crate::frame::Checkpoint;
use crate::hardware::{Chip, Disk, Position};
use crate::keys::{AccountHash, Keys, TryId};
use crate::record::Record;
use crate::storage::journal::{Edit, Job};
use crate::storage::store::Task;
use crate::{Journal, JournalJob, LOGS, Store, StoreJob};

/// An account as it is to be found on the disks.
pub struct Account<'a> {
    pub hash: AccountHash,
    /// Without one it is a placeholder, and its slot stays a hole in the file.
    pub record: Option<&'a Enroll>,
    /// With ten it is locked. Fewer were typos, and have been refunded.
    pub wrong_tries: u8,
}

/// Fills one log, on any number of boxes' disks alike.
pub struct Fill<D> {
    keys: Arc<Keys>,
    block_facts: u32,
    ledger: Ledger,
    stores: Vec<Store<D>>,
}

impl<D: Disk> Fill<D> {
    /// `disks` must be empty, and there must be at least one.
    pub fn for_each_log(keys: &Arc<Keys>, block_facts: u32, disks: impl Fn() -> Vec<D>) -> [Self; LOGS] {
        Ledger::for_each_log(keys).map(|ledger| {
            let stores = disks().into_iter().map(|disk| Store::new(disk, keys.clone())).collect();
            Self { keys: keys.clone(), block_facts, ledger, stores }
        })
    }

    /// The accounts must be new. Every log is given them all, since it may be the lane of any.
    pub fn add<'a>(&mut self, accounts: impl Iterator<Item = Account<'a>>) -> io::Result<()> {
        let (log, mut puts, mut pieces) = (usize::from(self.ledger.log), Vec::new(), Vec::new());
        for Account { hash, record, wrong_tries } in accounts {
            self.ledger.begin_entry(self.ledger.through() + 1);
            let fact = if record.is_some() { Fact::Enrolled } else { Fact::Placeholder };
            if hash.home() == log
                && let Some(SlotChange::Filled(at)) = self.ledger.learn(fact(hash))
                && let Some(body) = record.filter(|_| wrong_tries < GUESSES)
            {
                let record = Record::new(body.id, body.record.clone());
                puts.push((at.slot, record.seal(&self.keys, at.account, at.version)));
            }
            self.guess_wrong(hash, wrong_tries);
            pieces.extend(self.ledger.end_entry(&self.keys, self.block_facts));
        }
        for store in &mut self.stores {
            for task in [Task::Put(puts.clone()), Task::Flush(pieces.clone())] {
                store.run(StoreJob { log, task }).result?;
            }
        }
        Ok(())
    }

    /// The tries go round the lanes, so the last five of ten block one each.
    fn guess_wrong(&mut self, account: AccountHash, tries: u8) {
        for number in 0..tries {
            let lane = ((usize::from(account.0[10]) + usize::from(number)) % LOGS) as u8;
            let id = TryId([number; _]);
            if lane == self.ledger.log {
                self.ledger.learn(Fact::Held(account, id));
                if tries < GUESSES {
                    self.ledger.learn(Fact::Refunded(account, id));
                }
            }
            if account.home() == usize::from(self.ledger.log) {
                self.ledger.learn(Fact::Wrong(account, WrongTry { id, lane }));
                if number + 1 == GUESSES {
                    self.ledger.learn(Fact::Locked(account));
                }
            }
        }
    }

    /// Gives a box the copy of this log that the fleet's first opening will name.
    pub fn finish(&self, journal: &mut Journal<impl Disk, impl Chip>) -> io::Result<()> {
        let at = Position { index: self.ledger.through(), ..Position::GENESIS };
        let base = Some(Checkpoint { at, tip: self.ledger.tip().clone() });
        let edits = vec![Edit { log: self.ledger.log, base, entries: Vec::new() }];
        journal.run(JournalJob(Job::Write { era: 0, edits, next_segment: Vec::new() })).result.map(drop)
    }
}
