//! The ledger: who exists, who has guessed wrong and who is locked. It alone decides.
//!
//! Every command comes in through [`Ledger::rule_on`]. Tries are in [`rule`], and writes to a record in
//! [`versions`]. Both see only one account: its row in this log's [`lanes`], or its [`head`] if this log is its home.
//! Heads are on the disk, so commands carry them: see [`stamps`]. [`saving`] writes what entries change.

pub(crate) mod budgets;
mod charges;
mod charter_commands;
pub(crate) mod command;
mod committed;
pub(crate) mod dates;
#[cfg(feature = "twin")]
#[path = "../../../twin/src/facts.rs"]
pub(crate) mod facts;
pub(crate) mod feed;
pub(crate) mod funds;
pub(crate) mod head;
pub(crate) mod history;
pub(crate) mod lanes;
mod last_tallies;
pub(crate) mod lines;
pub(crate) mod moves;
#[cfg(feature = "twin")]
#[path = "../../../twin/src/oracle.rs"]
pub(crate) mod oracle;
pub(crate) mod record;
// Only `migrate` uses it. It is declared here so that the means to set a count stay private to this folder.
#[path = "../migrate/released/mod.rs"]
pub(crate) mod released;
mod rests;
pub(crate) mod rows;
pub(crate) mod rule;
pub(crate) mod rulings;
pub(crate) mod saving;
pub(crate) mod stamps;
mod takeover;
pub(crate) mod tallies;
#[cfg(test)]
mod tests;
pub(crate) mod tombstones;
mod untold;
mod versions;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use self::budgets::Totals;
use self::charges::Generations;
use self::charter_commands::Enacted;
use self::command::Command;
pub(crate) use self::committed::Committed;
use self::committed::CommittedCommand;
use self::dates::Date;
use self::feed::Feed;
use self::head::{Fact, Head};
use self::history::Tip;
use self::lanes::{Forgotten, Lanes};
use self::last_tallies::{LastTallies, TallyPositions};
use self::lines::Lines;
use self::rulings::{Enrolling, NoRecord::Unsettled, Ruling};
use self::saving::blocks::{Open, Progress};
use self::saving::chain::Chain;
use self::stamps::{Carried, Stamp, Stamps};
use self::tombstones::Tombstone;
pub(crate) use self::versions::{Closure, DELETED};
use crate::base::LOGS;
use crate::base::hardware::Position;
use crate::base::keyring::Epoch;
use crate::governance::amendment::InForce;
use crate::governance::keys::{AccountHash, Keys};
use crate::governance::operator::Digests;
use crate::store::{Sizes, Store};

/// One log's accounts.
pub struct Ledger {
    pub(crate) log: u8,
    pub(crate) store: Store,
    pub(crate) lanes: Lanes,
    pub(crate) standing: Standing,
    tip: Tip,
    pub(crate) sizes: Sizes,
    pub(crate) progress: Progress,
    pub(crate) chain: Chain,
    open: Open,
    /// Loading met a block that does not open.
    pub(crate) found_damage: bool,
    charter_commands: Vec<Enacted>,
    /// It follows from those.
    is_inexact_since_a_successor: bool,
    in_force: InForce,
    /// This log's part, without the top-ups.
    founders_allowance: u64,
    /// Until so much of the allowance is spent, none is reserved. No ruling uses it, so it is not stored.
    open_to_all: u64,
    /// What it writes is sealed under this one, whose key the chip has.
    epoch: Epoch,
    batch: Circumstances,
    // No ruling depends on the rest.
    /// How many chips had left the fleet when custodians last ordered a rotation.
    disks_given_up: usize,
    samples: Digests,
    last_tallies: LastTallies,
    feed: Feed,
    /// Accounts with an [`untold`] write, each with an entry at or after its beginning.
    untold: BTreeMap<AccountHash, u64>,
    pub(crate) lines: Lines,
    /// The latest accounts that this home log has locked or deleted, until someone takes them.
    pub(crate) newly_locked: Vec<Closure>,
}

/// All the small things that rulings depend on.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Standing {
    pub totals: Totals,
    /// The latest of each issuer.
    dates: Vec<Date>,
    horizon: [Position; LOGS],
    pub forgotten: Forgotten,
    pub charges: Generations,
    unfinished: Unfinished,
}

/// Format 5 has the first two, as a `bool`.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
enum Unfinished {
    #[default]
    Nothing,
    Takeover,
    Relocking(Vec<Tombstone>),
}

/// Of the batch that is being ruled on.
#[derive(Default)]
struct Circumstances {
    stamps: Stamps,
    /// It was made before its box knew of the issuers that are now in force, or its tokens are too old.
    is_outdated: bool,
    /// Release 0.1.0 made it.
    is_translated: bool,
}

impl Ledger {
    /// With nothing in it yet.
    pub(crate) fn new(keys: &Keys, log: usize) -> Self {
        let sizes = Sizes::of(&keys.founding().charter);
        Self {
            log: log as u8,
            store: Store::new(log, &sizes),
            lanes: Lanes::default(),
            standing: Standing::default(),
            tip: Tip::genesis(),
            sizes,
            progress: Progress::default(),
            chain: Chain::default(),
            open: Open::after(Position::GENESIS),
            found_damage: false,
            charter_commands: Vec::new(),
            is_inexact_since_a_successor: false,
            disks_given_up: 0,
            in_force: keys.founding().clone(),
            founders_allowance: keys.founding().charter.allowance / LOGS as u64,
            open_to_all: 0,
            epoch: Epoch::FOUNDING,
            batch: Circumstances::default(),
            samples: Digests::default(),
            last_tallies: LastTallies::default(),
            feed: Feed::default(),
            untold: BTreeMap::new(),
            lines: Lines::default(),
            newly_locked: Vec::new(),
        }
    }

    pub fn log(&self) -> usize {
        self.log.into()
    }

    /// Comes before a batch's commands. Its box had applied the logs to `stamps` when it made the first of them, and
    /// to `seen` when it sent them.
    pub(crate) fn begin_batch(&mut self, seen: [Position; LOGS], stamps: Stamps) {
        let is_outdated = self.has_new_issuers_after(seen[self.log()]);
        self.batch = Circumstances {
            stamps,
            is_outdated,
            is_translated: false,
        };
        let horizon = &mut self.standing.horizon;
        *horizon = std::array::from_fn(|log| horizon[log].max(seen[log]));
    }

    /// The only way in for a command. It takes the next of its batch's `heads`, if it needs one.
    pub(crate) fn rule_on<'a>(
        &mut self,
        command: Committed<Command>,
        heads: &mut impl Iterator<Item = Carried<'a>>,
        keys: &Keys,
    ) -> Ruling {
        let carried = command.needs_head().map(|of| (of, heads.next()));
        let ruling = match carried {
            _ if self.batch.is_outdated && command.rests_on_a_token() => None,
            _ if self.must_wait_for_takeover(&command) => None,
            _ if self.has_no_room_for(&command) => None,
            None => self.rule_without_head(command, keys),
            Some((of, carried)) => carried
                .and_then(|carried| self.head_for(of, carried))
                .and_then(|mut head| self.rule_at_home(command, &mut head, keys)),
        };
        ruling.unwrap_or(Ruling::Void)
    }

    /// This and the next give `None` if the command is void.
    fn rule_without_head(&mut self, command: Committed<Command>, keys: &Keys) -> Option<Ruling> {
        match command.into_kind() {
            CommittedCommand::Attempt(it) => return self.recovery(it, keys),
            CommittedCommand::Prove(it) => return self.attempt(it, keys),
            CommittedCommand::HoldCopy(it, tags) => {
                self.with_lane_head(it.account, |lane, _| lane.hold_copy(it, tags))?
            }
            CommittedCommand::Fence(it) => self.raise_fence(it)?,
            CommittedCommand::Forget(it) => self.forget(it),
            CommittedCommand::Relocked(it) => self.relocked(it),
            CommittedCommand::Recall(it) => self.recall(it),
            CommittedCommand::Takeover(it) => self.take_over(it),
            CommittedCommand::Refund(it, tag) => self.refund(it, tag),
            CommittedCommand::EndGeneration(number) => self.end_generation(number),
            CommittedCommand::Close(it) => {
                // Nothing is kept of the old head.
                let head = &mut Head::vacant(it.account(), Stamp::default());
                self.with_head(head, None, |head, _| head.learn(Fact::Closed))
            }
            CommittedCommand::Enact(command) => self.enact(command),
            CommittedCommand::Refill(number) => self.refill(number, keys),
            CommittedCommand::RefillDeletions(so_far) => self.refill_deletions(so_far, keys),
            CommittedCommand::Sweep(step) => self.sweep(*step),
            CommittedCommand::Dateline(line) => self.take_dateline(line),
            _ => return None,
        }
        Some(Ruling::Passed)
    }

    fn rule_at_home(
        &mut self,
        command: Committed<Command>,
        head: &mut Head,
        keys: &Keys,
    ) -> Option<Ruling> {
        if self.has_left_the_round_of(&command) {
            return Some(Ruling::Declined);
        }
        self.lines.notice_a_lapse(head);
        let proposed = command.proposed_record(keys);
        let (opens, proposed) = (proposed.is_some(), proposed.as_ref());
        match command.into_kind() {
            CommittedCommand::Tally(it, tag) => {
                if self.batch.is_translated {
                    // As on a box that converted after this entry.
                    head.now = Stamp::default();
                }
                if let Some(earlier) = self.with_head(head, None, |head, _| head.tally(&it, tag)) {
                    let (tallied, held) = (self.tip.through, it.held);
                    let positions = TallyPositions { tallied, held };
                    self.last_tallies.record((it.account, earlier), positions);
                }
            }
            CommittedCommand::Enroll(it) => {
                return Some(Ruling::Enrollment(match opens {
                    true => {
                        self.with_head(head, proposed, |head, budgets| head.enroll(budgets, it))
                    }
                    false => Enrolling::Unreadable,
                }));
            }
            // It was sent behind a settling that is lost or late.
            CommittedCommand::Rewrite(it) if head.in_force() == Err(Unsettled(it.from)) => {
                return Some(Ruling::Declined);
            }
            // A deletion may have overtaken that settling, and a guess at the new record would show before its write.
            CommittedCommand::Rewrite(_) if head.is_being_deleted() && !head.untold.is_empty() => {
                return Some(Ruling::Declined);
            }
            // An attempt and, if it is right, step 1. Two commands in a row would do just the same.
            CommittedCommand::Rewrite(it) => {
                let ruling = self.attempt(it.to_attempt(), keys)?;
                if let Ruling::Right(matched) = &ruling {
                    self.with_head(head, proposed, |head, budgets| {
                        head.change(budgets, it.into_change(matched), opens)
                    });
                }
                return Some(ruling);
            }
            CommittedCommand::Change(it) => self.with_head(head, proposed, |head, budgets| {
                head.change(budgets, it, opens)
            }),
            CommittedCommand::Settle(it) => {
                if self.with_head(head, None, |head, _| head.settle(&it)) {
                    self.lines.settled(head, it.version);
                }
            }
            CommittedCommand::Delete(it) => {
                self.with_head(head, None, |head, budgets| head.delete(budgets, it))
            }
            CommittedCommand::Move(it) => self.take_step(head, proposed, it),
            CommittedCommand::Skip(it) => self.with_head(head, None, |head, _| head.skip(it)),
            CommittedCommand::Wait(it) => self.lines.wait(head, it),
            _ => return None,
        }
        Some(Ruling::Passed)
    }

    /// The log index up to which every command is reflected here.
    pub fn through(&self) -> u64 {
        self.tip.through.index
    }

    /// The account's tallies, the last first: the lane that reported each, and where it stands.
    pub(crate) fn tally_positions(
        &self,
        head: &Head,
    ) -> impl Iterator<Item = (usize, TallyPositions)> {
        let last_first = head.tallies.0.into_iter().enumerate().rev();
        last_first.map(move |(earlier, tally)| {
            let at = self.last_tallies.at_or_after((head.account, earlier as u8));
            (tally.lane.into(), at)
        })
    }

    /// For each log, the furthest that the sender of any batch in this log had applied it.
    ///
    /// A rollback can cut a log back to before its horizon, and an index alone might then never be reached again. Any
    /// position of the new era comes after it.
    pub(crate) fn horizon(&self) -> &[Position; LOGS] {
        &self.standing.horizon
    }

    pub fn tip(&self) -> &Tip {
        &self.tip
    }
}
