//! One box's five ledgers, with commands committed by hand.

mod budgets;
mod by_hand;
mod deletion;
mod erasure;
mod feed;
mod forgetting;
mod heads;
mod missing;
mod rule;

use std::sync::Arc;

use hushvault_protocol::exchange::Proof;

use super::Ledger;
use super::head::Head;
use super::rule::{NoPardon, Pardon};
use super::rulings::{NoRecord, Ruling};
use super::stamps::Stamp;
use super::tallies::WrongTry;
use crate::base::LOGS;
use crate::fixtures::context;
use crate::governance::budget::Budget;
use crate::governance::keys::{AccountHash, Keys, Membership, Seed, TryId};
use crate::ledger::command::{Attempt, Command, Deletion, Enrollment, Fence, Milestone, Tally};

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
        Self::under(context(1).keys)
    }

    fn founded_in(format: u16) -> Self {
        let mut charter = context(1).situation.charter;
        charter.format = format;
        Self::under(Arc::new(Keys::new(&Membership {
            seed: Seed::new([0; 32]),
            charter,
            tenure: Default::default(),
            signatures: Vec::new(),
        })))
    }

    fn under(keys: Arc<Keys>) -> Self {
        let mut ledgers = Self {
            logs: Ledger::for_each_log(&keys),
            keys,
            account: account(0),
        };
        ledgers.commit_at_home(Command::Enroll(ledgers.enrollment(0, 0)));
        ledgers
    }

    fn home(&self) -> &Ledger {
        &self.logs[self.account.home()]
    }

    fn commit(&mut self, log: usize, command: Command) -> Ruling {
        self.logs[log].assume(command, &self.keys)
    }

    /// The number is in its id.
    fn enrollment(&self, version: u16, number: u8) -> Enrollment {
        let (account, mut record) = (self.account, self.first_record());
        record.enrollment_id.0[0] = number;
        Enrollment {
            account,
            id: self.keys.enrollment(account, &record.enrollment_id),
            version,
            record: record.seal_proposed(&self.keys, account).into(),
            may_evict: false,
        }
    }

    fn fence(&self, version: u16) -> Command {
        let (account, after) = (self.account, 0);
        let change = Milestone { account, version };
        Command::Fence(Fence { change, after })
    }

    /// A box that has learnt this log from its blocks.
    fn copy_log(&mut self, from: &mut Self, log: usize) {
        let mut disk = crate::fixtures::MemoryDisk::default();
        for block in from.logs[log].take_unwritten() {
            block.write(&mut disk, &self.keys).unwrap();
        }
        self.logs[log] = Ledger::load(log, &disk, &self.keys);
    }

    /// With whatever pardon home gives for this lane.
    fn attempt(&self, lane: usize, number: u64) -> Attempt {
        let (account, proof) = (self.account, |number| {
            Proof::new([u8::from(number == RIGHT); _])
        });
        let mut attempt = Attempt::new(
            &self.keys,
            (account, 1, id(number)),
            &proof(RIGHT),
            &proof(number),
        );
        attempt.pardon = self.pardon(lane).unwrap_or_default();
        attempt
    }

    fn pardon(&self, lane: usize) -> Result<Option<Pardon>, NoPardon> {
        let head = self.home().head_of(self.account);
        head.pardon(lane, |lane| self.logs[lane].lane_view(self.account))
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

impl Head {
    pub(crate) fn just_enrolled(account: AccountHash, now: Stamp) -> Self {
        let mut head = Self::vacant(account, now);
        head.record = Some(1);
        head
    }
}
