//! What a lane keeps for good of locks, deletions and wrong tries, so that a rollback of their home log alone undoes
//! none of them.
//!
//! As a lane forgets an account's last fence, or a try that it held, it writes a *tombstone* into its own store. Those go in numbered
//! lists, with the lane's floors. They take no memory, and are read only if a home log has lost the entry at a floor:
//! see `calls/requests/forgetting/relocking.rs`.

use serde::{Deserialize, Serialize};

use super::command::{Forget, Relocked};
use super::stamps::{Stamp, Stamps};
use super::tallies::Guess;
use super::versions::DELETED;
use super::{Committed, Ledger, Unfinished};
use crate::base::hardware::Position;
use crate::base::tuning::MAX_KEPT_ROWS;
use crate::base::{encode, if_there};
use crate::governance::formats::AFTER_0_2_0;
use crate::governance::keys::{AccountHash, TryId};
use crate::store::Stored;
use crate::store::segments::{Key, Record, Row};

/// So many accounts fit in a row, beside the longest floors. So do so many wrong tries, and so many with tags.
const IN_A_LIST: (usize, usize, usize) = (14, 8, 6);

/// A wrong try of that account, or else its lock.
pub(crate) type Tombstone = (AccountHash, Option<TryId>);

#[derive(Serialize, Deserialize)]
pub(crate) struct Tombstones {
    /// By then home had locked each of these accounts, and tallied each of these tries.
    pub floors: Stamps,
    pub locked: Vec<AccountHash>,
    pub wrong: Vec<(AccountHash, TryId)>,
    /// A list with no tag ends before this, as all do before format 7.
    #[serde(skip_serializing_if = "Vec::is_empty", deserialize_with = "if_there")]
    pub tagged: Vec<(AccountHash, Guess)>,
}

impl Ledger {
    pub(crate) fn keeps_tombstones(&self) -> bool {
        self.in_force.format >= AFTER_0_2_0
    }

    /// For the rows that this command is about to drop.
    pub(super) fn write_tombstones(&mut self, forget: &Forget) {
        if !self.keeps_tombstones() {
            return;
        }
        let is_kept = |account| (forget.keep.iter()).any(|it| it.account == account);
        let dropped = (self.lanes.rows()).filter(|it| {
            it.changed <= forget.through && it.account.home() != self.log() && !is_kept(it.account)
        });
        let (mut locked, mut wrong, mut tagged) = (Vec::new(), Vec::new(), Vec::new());
        for row in dropped {
            match row.fence >= DELETED {
                true => locked.push(row.account),
                false if row.tag.is_some() => {
                    tagged.extend(row.guess().map(|it| (row.account, it)))
                }
                false => wrong.extend(row.held.map(|id| (row.account, id))),
            }
        }
        // Every box must write the same rows.
        locked.sort_unstable();
        wrong.sort_unstable_by_key(|(account, _)| *account);
        tagged.sort_unstable_by_key(|(account, _)| *account);
        let locked = locked
            .chunks(IN_A_LIST.0)
            .map(|it| (it.to_vec(), Vec::new(), Vec::new()));
        let wrong = wrong
            .chunks(IN_A_LIST.1)
            .map(|it| (Vec::new(), it.to_vec(), Vec::new()));
        let tagged = (tagged.chunks(IN_A_LIST.2)).map(|it| (Vec::new(), Vec::new(), it.to_vec()));
        for (locked, wrong, tagged) in locked.chain(wrong).chain(tagged) {
            let forgotten = self.standing.forgotten;
            let (key, floors) = (Key::of(self.key_of_list(forgotten.lists)), forgotten.floors);
            let list = encode(&Tombstones {
                floors,
                locked,
                wrong,
                tagged,
            });
            self.store.put(Row::new(key, &[], Record::Some(&list)));
            self.standing.forgotten.lists += 1;
        }
    }

    /// A list is stored like the record of an account that no name hashes to, but by a chance of one in 2^96.
    pub(crate) fn key_of_list(&self, number: u64) -> AccountHash {
        let mut key = AccountHash::unused(self.log());
        // An odd factor spreads the numbers over the partitions, and gives no two the same key.
        key.0[..8].copy_from_slice(&number.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes());
        key.0[10..].fill(0xff);
        key
    }

    /// `None` if it must be read, or read again.
    pub(crate) fn tombstones(&self, key: AccountHash, read: Option<&Stored>) -> Option<Tombstones> {
        let stored = || Some(read?.row.as_ref()?.row());
        match self.store.get(Key::of(key)).or_else(stored)?.record {
            Record::Some(list) => postcard::from_bytes(list).ok(),
            _ => None,
        }
    }

    /// Whether a rollback has taken this log's entry at a lane's floor.
    pub(crate) fn has_lost(&self, floor: Stamp) -> bool {
        let (now, index) = (self.stamp(), floor.index);
        let is_of_another_era = |term| Position { term, index }.era() != floor.era;
        floor.era < now.era
            && index > Position::GENESIS.index
            && (index > now.index || self.tip.term_at(index).is_some_and(is_of_another_era))
    }

    /// Home may lack these though the floors stand, since their accounts could not be read after a rollback.
    pub(crate) fn unread_tombstones(&self) -> &[Tombstone] {
        match &self.standing.unfinished {
            Unfinished::Relocking(unread) => unread,
            Unfinished::Nothing | Unfinished::Takeover => &[],
        }
    }

    pub(super) fn relocked(&mut self, relocked: Committed<Relocked>) {
        let mut unread = [self.unread_tombstones(), &relocked.unread].concat();
        unread.sort_unstable_by_key(|(account, id)| (*account, id.map(|it| it.0)));
        unread.dedup();
        if relocked.lists == self.standing.forgotten.lists && unread.len() <= MAX_KEPT_ROWS {
            self.standing.forgotten.raise_floors(relocked.floors);
            self.standing.unfinished = Unfinished::Relocking(unread);
        }
    }
}
