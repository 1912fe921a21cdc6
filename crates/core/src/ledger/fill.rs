//! Facts that no log has committed, for a new test fleet. No box is built with this.

use hushvault_protocol::GUESSES;
use hushvault_protocol::wire::Enroll;

use super::rule::WrongTry;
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
}

impl Ledger {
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
        }: Account,
        unlisted: &mut Option<Slot>,
    ) -> Option<Put> {
        let mut put = None;
        self.begin_next_entry();
        let fact = if record.is_some() {
            Fact::Enrolled
        } else {
            Fact::Placeholder
        };
        let is_home = hash.home() == usize::from(self.log);
        if is_home
            && record.is_none()
            && let Some(unlisted) = unlisted
        {
            self.tip.tail.push(Fact::Placeholder(hash));
            *unlisted += 1;
        } else if is_home
            && let Some(SlotChange::Filled(mut at)) = self.learn(fact(hash))
            && let Some(body) = record.filter(|_| wrong_tries < GUESSES)
        {
            let record = Record {
                enrollment_id: body.id,
                body: body.record.clone(),
            };
            at.slot += unlisted.unwrap_or(0);
            put = Some((at.slot, at.seal(keys, &record)));
        }
        self.guess_wrong(hash, wrong_tries);
        put
    }

    /// The tries go round the lanes, so the last five of ten block one each.
    fn guess_wrong(&mut self, account: AccountHash, tries: u8) {
        for number in 0..tries {
            let lane = ((usize::from(account.0[10]) + usize::from(number)) % LOGS) as u8;
            let id = TryId([number; _]);
            if lane == self.log {
                self.learn(Fact::Held(account, id));
                if tries < GUESSES {
                    self.learn(Fact::Refunded(account, id));
                }
            }
            if account.home() == usize::from(self.log) {
                self.learn(Fact::Wrong(account, WrongTry { id, lane }));
                if number + 1 == GUESSES {
                    self.learn(Fact::Locked(account));
                }
            }
        }
    }
}
