//! Facts that no log has committed, for a new test fleet.

use hushvault_protocol::wire::Enroll;
use hushvault_protocol::{GUESSES, Version};

use super::rule::PARDONS;
use super::tallies::WrongTry;
use super::versions::{CLOSED, DELETED};
use super::{Fact, Ledger, Put, SlotChange};
use crate::base::LOGS;
use crate::keys::{AccountHash, Keys, TryId};
use crate::ledger::record::{Record, Slot};

/// An account as it is to be found on the disks.
pub struct Account<'a> {
    pub hash: AccountHash,
    /// Without one it is a placeholder, and its slot stays a hole in the file.
    pub record: Option<&'a Enroll>,
    /// With ten it is locked. Fewer were typos, and have been refunded.
    pub wrong_tries: u8,
    /// The log that the owner's site leads.
    pub lane: u8,
    /// It has had its password changed or reset once, which leave the same facts. It must have a record.
    pub changed: bool,
    pub deleted: bool,
}

impl Ledger {
    /// How many versions the account has taken, if more than one.
    pub(crate) fn writes(&self, account: AccountHash) -> Option<Version> {
        self.accounts.past(account).map(|past| past.version)
    }

    /// Begins an entry with the account in it, and returns its record if this log keeps it.
    ///
    /// With `unlisted`, placeholders go into the blocks alone, and are counted there.
    pub(crate) fn fill_in(
        &mut self,
        keys: &Keys,
        Account {
            hash,
            record,
            wrong_tries,
            lane,
            changed,
            deleted,
        }: Account,
        unlisted: &mut Option<Slot>,
    ) -> Option<Put> {
        let mut put = None;
        self.tip.through.index += 1;
        let fact = if record.is_some() {
            Fact::Enrolled
        } else {
            Fact::Placeholder
        };
        let is_home = hash.home() == usize::from(self.log);
        let is_closed = deleted || wrong_tries == GUESSES;
        let mut slot = None;
        match unlisted {
            _ if !is_home => {}
            Some(unlisted) if record.is_none() => {
                self.tip.tail.push(Fact::Placeholder(hash));
                *unlisted += 1;
            }
            _ => slot = self.learn(fact(hash)),
        }
        if changed {
            let change = Fact::Changed {
                account: hash,
                by: TryId([GUESSES; _]),
            };
            slot = self.change_in_three_steps(hash, change, 2);
        }
        if let Some(SlotChange::Filled(mut at)) = slot
            && let Some(body) = record.filter(|_| !is_closed)
        {
            let record = Record {
                enrollment_id: body.id,
                body: body.record.clone(),
            };
            at.slot += unlisted.unwrap_or(0);
            put = Some((at.slot, at.seal(keys, &record)));
        }
        self.guess_wrong(hash, wrong_tries, lane);
        if deleted {
            self.change_in_three_steps(hash, Fact::Deleted(hash), DELETED);
        }
        if is_closed {
            self.learn(Fact::Fenced(hash, CLOSED));
        }
        put
    }

    fn change_in_three_steps(
        &mut self,
        account: AccountHash,
        first: Fact,
        version: Version,
    ) -> Option<SlotChange> {
        let is_home = account.home() == usize::from(self.log);
        let slot = is_home.then(|| self.learn(first)).flatten();
        self.learn(Fact::Fenced(account, version));
        if is_home {
            self.learn(Fact::Settled(account));
        }
        slot
    }

    /// The tries go to the owner's lane. Each after the fifth shuts a lane, and that one last.
    fn guess_wrong(&mut self, account: AccountHash, tries: u8, own: u8) {
        let others = (0..LOGS)
            .rev()
            .map(|at| ((account.home() + at) % LOGS) as u8)
            .filter(|lane| *lane != own);
        let named = std::iter::repeat_n(own, PARDONS).chain(others).chain([own]);
        for (number, named) in (0..tries).zip(named) {
            let id = TryId([number; _]);
            if own == self.log {
                self.learn(Fact::Held(account, id));
                if tries < GUESSES {
                    self.learn(Fact::Refunded(account, id));
                }
            } else if named == self.log {
                self.learn(Fact::HeldCopy(account, id));
            }
            if account.home() == usize::from(self.log) {
                self.learn(Fact::Wrong(account, WrongTry { id, lane: own }));
                if named != own {
                    self.learn(Fact::Named(account, named));
                }
                if number + 1 == GUESSES {
                    self.learn(Fact::Locked(account));
                }
            }
        }
    }
}
