//! One box's five ledgers, with commands committed by hand.

mod budgets;
mod deletion;
mod erasure;
mod memory;
mod rule;
#[path = "../../../../twin/src/save_all.rs"]
mod save_all;
mod saved;

use std::sync::Arc;

use hushvault_protocol::exchange::Proof;

use super::rule::{NoPardon, Pardon};
use super::rulings::{NoRecord, Ruling};
use super::tallies::WrongTry;
use super::{Fact, Ledger};
use crate::base::LOGS;
use crate::base::hardware::{Position, first_term};
use crate::charter::budget::Budget;
use crate::fixtures::context;
use crate::keys::{AccountHash, Keys, TryId};
use crate::ledger::Committed;
use crate::ledger::command::{Attempt, Command, Deletion, Milestone, Tally};
use crate::ledger::record::Locator;

/// The try with the right password. Every other number is a wrong one.
const RIGHT: u64 = 1000;

fn account(number: u64) -> AccountHash {
    let hash = blake3::hash(&number.to_le_bytes());
    AccountHash(std::array::from_fn(|at| hash.as_bytes()[at]))
}

fn id(number: u64) -> TryId {
    TryId(number.to_le_bytes())
}

/// Has one account enrolled.
struct Ledgers {
    keys: Arc<Keys>,
    logs: [Ledger; LOGS],
    account: AccountHash,
}

impl Ledgers {
    fn new() -> Self {
        let keys = context(1).keys;
        let mut ledgers = Self {
            logs: Ledger::for_each_log(&keys),
            keys,
            account: account(0),
        };
        ledgers.logs[account(0).home()].learn(Fact::Enrolled(account(0)));
        ledgers
    }

    fn home(&self) -> &Ledger {
        &self.logs[self.account.home()]
    }

    fn commit(&mut self, log: usize, command: Command) -> Ruling {
        let ledger = &mut self.logs[log];
        ledger.begin_next_entry();
        ledger.rule_on(Committed::assumed(command), &self.keys, &mut Vec::new())
    }

    /// With whatever pardon home gives for this lane.
    fn attempt(&self, lane: usize, number: u64) -> Attempt {
        let (account, proof) = (self.account, |number| {
            Proof::new([u8::from(number == RIGHT); _])
        });
        let record = Locator {
            log: 0,
            slot: 0,
            account,
            version: 1,
            term: 1,
        };
        let mut attempt = Attempt::new(
            &self.keys,
            (record.account, record.version, id(number)),
            &proof(RIGHT),
            &proof(number),
        );
        attempt.pardon = self.pardon(lane).unwrap_or_default();
        attempt
    }

    fn pardon(&self, lane: usize) -> Result<Option<Pardon>, NoPardon> {
        let tallies = self.home().tallies(self.account);
        tallies.pardon(lane, |lane| self.logs[lane].held(self.account))
    }

    fn judge(&mut self, lane: usize, number: u64) -> Ruling {
        self.commit(lane, Command::Attempt(self.attempt(lane, number)))
    }

    /// If a lane must be shut, this one is the first choice.
    fn tally(&mut self, lane: usize, number: u64) {
        self.tally_shutting(
            lane,
            number,
            std::array::from_fn(|at| ((lane + at) % LOGS) as u8),
        );
    }

    fn tally_shutting(&mut self, lane: usize, number: u64, order: [u8; LOGS]) {
        let wrong = WrongTry {
            id: id(number),
            lane: lane as u8,
        };
        self.commit(
            self.account.home(),
            Command::Tally(Tally {
                account: self.account,
                wrong,
                held: self.logs[lane].tip.through,
                order,
            }),
        );
    }

    fn guess(&mut self, lane: usize, number: u64) {
        assert!(
            matches!(self.judge(lane, number), Ruling::Held),
            "lane {lane} did not hold try {number}"
        );
        self.tally(lane, number);
    }

    /// Spends the five pardons in lane 0.
    fn guess_five_times(&mut self) {
        (0..5).for_each(|number| self.guess(0, number));
    }

    fn commit_at_home(&mut self, command: Command) {
        self.commit(self.account.home(), command);
    }

    fn delete(&mut self) {
        self.commit_at_home(Command::Delete(Deletion(self.account)));
    }

    fn settle(&mut self, version: u16) {
        self.commit_at_home(Command::Settle(Milestone {
            account: self.account,
            version,
        }));
    }

    fn standing(&self) -> Result<u8, NoRecord> {
        self.home().standing(self.account)
    }
}

impl Ledger {
    pub(crate) fn assume_amended(&mut self, amendment: &crate::charter::amendment::Amendment) {
        self.in_force = self.in_force.preview(amendment).unwrap();
    }

    pub(crate) fn begin_next_entry(&mut self) {
        self.tip.through.index += 1;
    }

    /// Likewise, as the first of a new era.
    pub(crate) fn begin_next_era(&mut self) {
        let Position { term, index } = self.tip.through;
        let (term, index) = (term + first_term(1), index + 1);
        self.begin_entry(Position { term, index });
    }
}
