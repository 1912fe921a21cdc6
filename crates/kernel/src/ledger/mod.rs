//! The ledger: who exists, who has guessed wrong and who is locked. It alone decides.
//!
//! Every command comes in through [`Ledger::rule_on`]. Tries are in [`rule`], and writes to a record in
//! [`versions`]. Both see only one account's [`head`]. What a command changes is a [`Fact`], and the ledger is
//! nothing but its facts in order. So its snapshot is the list of them, which only grows: see [`blocks`].

mod accounts;
pub(crate) mod blocks;
pub(crate) mod budgets;
pub(crate) mod chain;
mod charter_commands;
pub(crate) mod command;
mod committed;
pub(crate) mod dates;
#[cfg(feature = "twin")]
#[path = "../../../twin/src/facts.rs"]
pub(crate) mod facts;
mod guesses;
pub(crate) mod head;
mod last_tallies;
pub(crate) mod lines;
mod packed;
pub(crate) mod record;
pub(crate) mod rule;
pub(crate) mod rulings;
pub(crate) mod saved;
mod tables;
pub(crate) mod tallies;
#[cfg(test)]
mod tests;
mod versions;

use std::collections::VecDeque;

use hushvault_protocol::Version;
use serde::{Deserialize, Serialize};

use self::accounts::Accounts;
use self::blocks::Tip;
use self::chain::Head;
use self::charter_commands::Enacted;
pub(crate) use self::committed::Committed;
use self::committed::CommittedCommand;
use self::dates::Date;
use self::guesses::{Edit, Guesses};
use self::last_tallies::{LastTallies, TallyPositions};
use self::lines::Lines;
use self::rulings::{Enrolling, Ruling};
use self::tables::Records;
use self::tallies::WrongTry;
pub(crate) use self::versions::CLOSED;
use self::versions::{DELETED, Maker, Past};
use crate::base::LOGS;
use crate::base::hardware::Position;
use crate::base::tuning::MAX_NEWLY_HELD;
use crate::charter::amendment::InForce;
use crate::charter::budget::{Budget, PerBudget};
use crate::keys::{AccountHash, Keys, TryId};
use crate::ledger::command::Command;
use crate::ledger::record::{Digest, Locator, NO_VERSION, Sealed, Slot};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Fact {
    Enrolled(AccountHash),
    /// In any log, as a lane.
    Held(AccountHash, TryId),
    /// In the account's home log. After the fifth it names the lane that reported it, unless a `Named` follows.
    Wrong(AccountHash, WrongTry),
    Changed {
        account: AccountHash,
        by: TryId,
    },
    Erased {
        account: AccountHash,
        by: TryId,
        enrollment: TryId,
    },
    /// In any log, as a lane.
    Fenced(AccountHash, Version),
    Settled(AccountHash),
    Enacted(Box<Enacted>),
    /// In any log, as a lane.
    Refunded(AccountHash, TryId),
    Deleted(AccountHash),
    /// Follows the tenth `Wrong`.
    Locked(AccountHash),
    /// An account that takes its room in the ledger but has no record, so that a test fleet of the real size fits
    /// on small disks. No command makes one: only `fill` does.
    Placeholder(AccountHash),
    /// An erasure has charged so many more of the account's wrong tries to the allowance.
    Charged(AccountHash, u8),
    /// An era's first entry, and the one before it.
    Opened {
        first: Position,
        after: Position,
    },
    /// The account's record, if it has one, stays. Lanes know it by this version from now on.
    Skipped(AccountHash, Version),
    /// The lane has so many guesses back, and may refund so many until its next refill.
    Refilled {
        guesses: u64,
        refunds: u64,
    },
    Dated(Date),
    /// The records that follow are written in this term.
    WritingIn(u64),
    /// A fence has shown so many more extra writes of another log's account.
    WrittenElsewhere(Version),
    /// Follows an `Enrolled` or a `Changed`, and names the proposed record that it wrote. No table keeps it.
    Wrote(Digest),
    /// Follows a `Wrong`, and names the lane to be shut.
    Named(AccountHash, u8),
    /// In any log, as a lane.
    HeldCopy(AccountHash, TryId),
}

/// What a fact means for the record file.
pub(crate) enum SlotChange {
    Filled(Locator),
    Freed(Slot),
}

/// Bytes for the record file.
pub type Put = (Slot, Sealed);

/// One log's accounts.
pub struct Ledger {
    pub(crate) log: u8,
    /// The store has the tables. What is left here tells only where the ledger stood.
    is_lent: bool,
    accounts: Accounts,
    guesses: Guesses,
    last_tallies: LastTallies,
    tip: Tip,
    charter_commands: Vec<Enacted>,
    in_force: InForce,
    /// The latest of each issuer.
    dates: Vec<Date>,
    /// The batch that is being ruled on was made before its box knew of the issuers that are now in force, or is too old.
    is_batch_outdated: bool,
    pub(crate) totals: Totals,
    /// The latest tries that this lane has held, until someone takes them.
    pub(crate) newly_held: VecDeque<(AccountHash, TryId)>,
    /// Likewise the accounts that this home log has locked or begun to delete.
    pub(crate) newly_locked: VecDeque<AccountHash>,
    pub(crate) lines: Lines,
    /// Loading stopped before the end of the file.
    pub(crate) found_damage: bool,
    /// How much of the file the saved tables cover.
    pub(crate) saved_bytes: u64,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Totals {
    pub enrollments: u64,
    pub wrong_guesses: u64,
    pub lockouts: u64,
    pub refunded: u64,
    pub charged_by_erasures: u64,
    pub spent: PerBudget,
    pub refills: u64,
    /// How many guesses those gave back.
    pub refilled: u64,
    /// Until the next refill. There is no limit before the first.
    pub refunds_left: Option<u64>,
    /// The extra writes of the other logs, as far as their fences in this lane show them.
    pub extra_writes_elsewhere: u64,
}

impl Ledger {
    /// A box's five ledgers, with nothing in them yet.
    pub fn for_each_log(keys: &Keys) -> [Self; LOGS] {
        Guesses::for_each_log().map(|guesses| Self {
            log: guesses.log() as u8,
            is_lent: false,
            accounts: Accounts::default(),
            guesses,
            last_tallies: LastTallies::default(),
            tip: Tip::genesis(),
            charter_commands: Vec::new(),
            in_force: keys.founding().clone(),
            dates: Vec::new(),
            is_batch_outdated: false,
            totals: Totals::default(),
            newly_held: VecDeque::new(),
            newly_locked: VecDeque::new(),
            lines: Lines::default(),
            found_damage: false,
            saved_bytes: 0,
        })
    }

    /// Hands the ledger to another thread, for long work. The copy that stays has no accounts, and must rule on nothing.
    pub(crate) fn lend(&mut self) -> Box<Self> {
        assert!(!self.is_lent, "an empty copy would come back as the ledger");
        let stays = Self {
            is_lent: true,
            accounts: Accounts::default(),
            guesses: self.guesses.clone(),
            last_tallies: LastTallies::default(),
            tip: self.tip.clone(),
            charter_commands: self.charter_commands.clone(),
            in_force: self.in_force.clone(),
            dates: self.dates.clone(),
            newly_held: VecDeque::new(),
            newly_locked: VecDeque::new(),
            lines: Lines::default(),
            ..*self
        };
        Box::new(std::mem::replace(self, stays))
    }

    pub fn is_lent(&self) -> bool {
        self.is_lent
    }

    pub fn log(&self) -> usize {
        self.log.into()
    }

    pub fn saved_bytes(&self) -> u64 {
        self.saved_bytes
    }

    /// What a restart would replay.
    pub(crate) fn unsaved_bytes(&self) -> u64 {
        self.tip.head.offset - self.saved_bytes
    }

    fn learn(&mut self, fact: Fact) -> Option<SlotChange> {
        let change = self.learn_unflushed(fact);
        self.flush();
        change
    }

    fn flush(&mut self) {
        self.accounts.flush();
        self.guesses.flush();
    }

    /// It reads nothing that waits for a flush, so many facts can share one.
    fn learn_unflushed(&mut self, fact: Fact) -> Option<SlotChange> {
        self.tip.tail.push(fact.clone());
        match fact {
            Fact::Opened { first, after } => {
                self.tip.eras.push(first);
                self.tip.ends.push(after);
                None
            }
            Fact::WritingIn(term) => {
                self.accounts.write_in(term);
                None
            }
            Fact::Enrolled(account) => {
                self.totals.enrollments += 1;
                self.spend_a_write(account);
                self.tip.records += 1;
                let slot = self.accounts.insert(account);
                self.locator(slot).map(SlotChange::Filled)
            }
            Fact::Wrote(_) => None,
            Fact::Placeholder(account) => {
                self.totals.enrollments += 1;
                self.spend(Budget::Writes, 1);
                self.accounts.insert_without_record(account);
                None
            }
            Fact::Held(account, try_id) => {
                self.spend(Budget::Allowance, 1);
                self.guesses.write(account, Edit::Hold(try_id));
                remember(&mut self.newly_held, (account, try_id));
                None
            }
            Fact::HeldCopy(account, try_id) => {
                self.guesses.write(account, Edit::HoldCopy(try_id));
                None
            }
            Fact::Named(account, lane) => {
                self.guesses.write(account, Edit::Name(lane));
                None
            }
            Fact::Refunded(account, try_id) => {
                self.totals.refunded += 1;
                self.totals.refunds_left = self.totals.refunds_left.map(|it| it.saturating_sub(1));
                self.spend(Budget::Allowance, -1);
                self.guesses.write(account, Edit::Refund(try_id));
                None
            }
            Fact::Refilled { guesses, refunds } => {
                self.totals.refills += 1;
                self.totals.refilled += guesses;
                self.totals.refunds_left = Some(refunds);
                self.spend(Budget::Allowance, -guesses.cast_signed());
                None
            }
            Fact::Enacted(enacted) => {
                self.in_force.apply(&enacted.1);
                self.charter_commands.push(*enacted);
                None
            }
            Fact::Dated(date) => {
                self.dates.retain(|it| it.issuer != date.issuer);
                self.dates.push(date);
                None
            }
            Fact::Wrong(account, wrong) => {
                self.totals.wrong_guesses += 1;
                self.guesses.write(account, Edit::Tally(wrong));
                None
            }
            // The ten try ids outlive the record, until the account is closed.
            Fact::Locked(account) => {
                self.totals.lockouts += 1;
                remember(&mut self.newly_locked, account);
                self.accounts.remove(account).map(SlotChange::Freed)
            }
            Fact::Changed { account, by } => {
                self.spend_a_write(account);
                self.tip.records += 1;
                let slot = self.accounts.supersede(account, by)?;
                self.locator(slot).map(SlotChange::Filled)
            }
            Fact::Erased {
                account,
                by,
                enrollment,
            } => {
                self.accounts.supersede(account, by);
                self.accounts
                    .edit_past(account, |past| past.done.push(enrollment));
                self.accounts.remove(account).map(SlotChange::Freed)
            }
            Fact::Charged(account, tries) => {
                self.totals.charged_by_erasures += u64::from(tries);
                self.spend(Budget::Allowance, tries.into());
                self.accounts.edit_past(account, |past| past.charge(tries));
                None
            }
            Fact::Deleted(account) => {
                self.spend(Budget::Deletions, 1);
                self.accounts.edit_past(account, |past| {
                    past.version = DELETED;
                    past.unsettled = Some(Maker::Deletion);
                });
                remember(&mut self.newly_locked, account);
                self.accounts.remove(account).map(SlotChange::Freed)
            }
            Fact::Fenced(account, version) => {
                self.guesses.write(account, Edit::Fence(version));
                if version == CLOSED {
                    self.accounts.forget_past(account);
                }
                None
            }
            Fact::Skipped(account, version) => {
                self.accounts
                    .edit_past(account, |past| past.version = version);
                None
            }
            Fact::WrittenElsewhere(writes) => {
                self.totals.extra_writes_elsewhere += u64::from(writes);
                None
            }
            Fact::Settled(account) => {
                self.accounts.edit_past(account, Past::settle);
                None
            }
        }
    }

    /// The only way in for a command. What it means for the record file is added to `puts`.
    pub(crate) fn rule_on(
        &mut self,
        command: Committed<Command>,
        keys: &Keys,
        puts: &mut Vec<Put>,
    ) -> Ruling {
        if self.is_batch_outdated && command.rests_on_a_token() {
            return Ruling::Void;
        }
        let proposed = command.proposed_record(keys);
        let (opens, proposed) = (proposed.is_some(), proposed.as_ref());
        let records = Records {
            proposed,
            keys,
            puts,
        };
        match command.into_kind() {
            CommittedCommand::Attempt(it) => {
                return self
                    .with_lane_head(it.account, |lane, budgets| lane.judge(budgets, it, keys));
            }
            CommittedCommand::Tally(it) => {
                if let Some(earlier) =
                    self.with_head(it.account, records, |head, _| head.tally(&it))
                {
                    let (tallied, held) = (self.tip.through, it.held);
                    let positions = TallyPositions { tallied, held };
                    self.last_tallies.record((it.account, earlier), positions);
                }
            }
            CommittedCommand::HoldCopy(it) => {
                self.with_lane_head(it.account, |lane, _| lane.hold_copy(it))
            }
            CommittedCommand::Refund(it) => {
                self.with_lane_head(it.of().0, |lane, budgets| lane.refund(budgets, it))
            }
            CommittedCommand::Enroll(it) => {
                let (account, stored) = (it.account, self.stored(it.account));
                return Ruling::Enrollment(proposed.map_or(Enrolling::Unreadable, |record| {
                    let id = keys.enrollment(account, &record.enrollment_id);
                    self.with_head(account, records, |head, budgets| {
                        head.enroll(budgets, it, id, stored)
                    })
                }));
            }
            CommittedCommand::Rewrite(it) => {
                return self.with_head(it.attempt.account, records, |head, budgets| {
                    head.rewrite(budgets, it, opens, keys)
                });
            }
            CommittedCommand::Change(it) => self.with_head(it.account, records, |head, budgets| {
                head.change(budgets, it, opens)
            }),
            CommittedCommand::Fence(it) => {
                self.with_head(it.account, records, |head, _| head.raise_fence(it))
            }
            CommittedCommand::Settle(it) => {
                if self.with_head(it.account, records, |head, _| head.settle(&it)) {
                    self.move_line(*it);
                }
            }
            CommittedCommand::Delete(it) => {
                self.with_head((*it).0, records, |head, budgets| head.delete(budgets, it))
            }
            CommittedCommand::Skip(it) => {
                self.with_head(it.account, records, |head, _| head.skip(it))
            }
            CommittedCommand::Enact(command) => return self.enact(command),
            CommittedCommand::Refill(number) => return self.refill(number, keys),
            CommittedCommand::Dateline(line) => return self.take_dateline(line),
            CommittedCommand::Wait(wait) => return self.wait(wait),
        }
        Ruling::Passed
    }

    /// Only makes the coming commands on these accounts quicker.
    pub(crate) fn prefetch(&self, accounts: &[AccountHash]) {
        self.guesses.prefetch(accounts);
    }

    /// What belongs in a slot. A free slot has `NO_VERSION`.
    pub fn locator(&self, slot: Slot) -> Option<Locator> {
        assert!(
            !self.is_lent,
            "a lent ledger would say that no slot is filled"
        );
        let row = self.accounts.row(slot)?;
        Some(Locator {
            log: self.log,
            slot,
            account: row.account,
            version: row.version,
            term: self.accounts.term_of(row),
        })
    }

    /// The record in force in a slot, if it has one.
    pub fn record_in(&self, slot: Slot) -> Option<Locator> {
        self.locator(slot).filter(|it| it.version != NO_VERSION)
    }

    /// Whether the record is still the one in its slot.
    pub fn holds(&self, locator: &Locator) -> bool {
        self.locator(locator.slot) == Some(*locator)
    }

    pub fn slots(&self) -> Slot {
        self.accounts.slots()
    }

    /// The log index up to which every command is reflected here.
    pub fn through(&self) -> u64 {
        self.tip.through.index
    }

    /// The account's tallies, the last first: the lane that reported each, and where it stands.
    pub(crate) fn tally_positions(
        &self,
        account: AccountHash,
    ) -> impl Iterator<Item = (usize, TallyPositions)> {
        let last_first = self.tallies(account).0.into_iter().enumerate().rev();
        last_first.map(move |(earlier, tally)| {
            let at = self.last_tallies.at_or_after((account, earlier as u8));
            (tally.lane.into(), at)
        })
    }

    /// For each log, the furthest that the sender of any batch in this log had applied it.
    ///
    /// A rollback can cut a log back to before its horizon, and an index alone might then never be reached again. Any
    /// position of the new era comes after it.
    pub(crate) fn horizon(&self) -> &[Position; LOGS] {
        &self.tip.horizon
    }

    /// Comes before a batch's commands. Its box had applied the logs so far.
    pub(crate) fn begin_batch(&mut self, seen: [Position; LOGS]) {
        self.is_batch_outdated = self.has_new_issuers_after(seen[usize::from(self.log)]);
        self.tip.horizon = std::array::from_fn(|log| self.tip.horizon[log].max(seen[log]));
    }

    pub fn head(&self) -> Head {
        self.tip.head
    }

    pub fn tip(&self) -> &Tip {
        &self.tip
    }
}

fn remember<T>(latest: &mut VecDeque<T>, one: T) {
    if latest.len() >= MAX_NEWLY_HELD {
        latest.pop_front();
    }
    latest.push_back(one);
}
