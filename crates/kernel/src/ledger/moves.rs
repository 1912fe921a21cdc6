//! An account's move between fleets, as its home log in either one sees it. `hushvault_protocol::moving` has the steps.
//!
//! Leaving is an erasure after which the name never enrolls again. So once it is settled, every guess is on the count and
//! no lane compares another. Only then is there a voucher, and only a voucher brings a parked record into force.
//!
//! An order can also bring back an entry that was never committed. So a record's leaving is *announced* first, and from
//! that commit on no write replaces it, and so outdates its copy. It leaves within two windows of entries, or not at all.
//! Once no order can undo those, the announcement may be *withdrawn*.
//!
//! On TPMs an order can undo 25 minutes, and revokes no signature. So a name that has left or is locked is first *dated*,
//! and nothing is signed of it until no order can undo that entry.
//!
//! A parked record may be the only copy of a key. So it gives way only to its own predecessor's word that no voucher will
//! come for it, to another record of the same key, or to a token that may delete. Each draws on the budget for deletions.
//!
//! A name that its predecessor has locked leaves for *nowhere*. Unlike a deletion, that takes only a name with no record.
//!
//! A name that leaves is gone from this fleet for good. So that draws on the budget for deletions too, unless the
//! custodians have named the fleet that it goes to, or whose lock it inherits.

use hushvault_protocol::moving::Destination;
use hushvault_protocol::{GUESSES, Version};
use serde::{Deserialize, Serialize};

use super::budgets::Budgets;
use super::head::{Fact, Head};
use super::record::{NO_VERSION, Record, Sealed};
use super::rulings::NoRecord;
use super::tallies::Tallied;
use super::{Committed, Ledger};
use crate::base::LOGS;
use crate::governance::budget::Budget;
use crate::governance::formats::{AFTER_0_2_0, AFTER_0_3_0};
use crate::governance::keys::{AccountHash, Lineage, TryId};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Transit {
    /// The stored record is not in force. It was parked before format 7, and no rollback undoes a switch of format.
    Parked(Parking),
    Left(Destination),
    Arrived(Lineage),
    /// As `Parked`, in the entry with this index.
    ParkedAt(Parking, u64),
    /// Likewise, and the record's enrollment id is its predecessor's name for it. No word of a version ends it.
    Named(Parking, u64),
    /// In the entry with this index. The record is in force, and takes no write. With where it had arrived from.
    Announced(u64, Option<Lineage>),
}

impl Transit {
    pub fn parking(self) -> Option<Parking> {
        match self {
            Self::Parked(it) | Self::ParkedAt(it, _) | Self::Named(it, _) => Some(it),
            Self::Left(_) | Self::Arrived(_) | Self::Announced(..) => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Parking {
    /// The voucher that it waits for. Anyone can sign one for the same record, but not as the same predecessor.
    pub voucher: (Lineage, Destination),
    /// In the old fleet, of the record that it is a copy of.
    pub version: Version,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Move {
    pub account: AccountHash,
    pub step: Step,
    pub may_evict: bool,
    /// As in a tally, for the guesses that arrive.
    pub order: [u8; LOGS],
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Step {
    Park(Parking, Box<Sealed>),
    /// Its proposer has checked the backup key of the record at `from`.
    Leave {
        to: Destination,
        from: Version,
        /// That record's. `None` moves only a name that has no record.
        enrollment: Option<TryId>,
    },
    /// Its proposer has checked the voucher. With no `record`, only the count arrives.
    Arrive {
        record: Option<Destination>,
        from: Lineage,
        guesses_left: u8,
    },
    /// Its proposer has checked a notice: that predecessor is at this version, or else has locked the account.
    Discard {
        from: Lineage,
        below: Option<Version>,
    },
    /// It replaces the copy for the same voucher, if the name is still at this version.
    ParkAgain(Parking, Box<Sealed>, Version),
    /// From format 7 on. Its proposer has checked an identity. It replaces the copy that is parked at this version, if any.
    ParkNamed(Parking, Box<Sealed>, Option<Version>),
    /// Likewise, and nothing takes that copy's place.
    DiscardAt(Version),
    /// From format 7 on.
    Date,
    /// Likewise. Its proposer could take a `Leave` of the record at this version.
    Announce(Version),
    /// Likewise. Its proposer knows that no order can bring a `Leave` back under the announcement at this index.
    Withdraw(u64),
}

impl Step {
    pub fn inherits_a_lock(&self) -> bool {
        matches!(*self, Self::Leave { to, .. } if locker(to).is_some())
    }
}

impl Ledger {
    /// Whether the step would end a name on the word of a token alone.
    pub(crate) fn ends_a_name(&self, step: &Step) -> bool {
        matches!(step, Step::Leave { .. })
            && self.in_force.format >= AFTER_0_2_0
            && match step.inherits_a_lock() {
                true => self.inheritance().is_none(),
                false => self.successor().is_none(),
            }
    }

    pub(crate) fn lacks_a_deletion_for(&self, step: &Step) -> bool {
        self.ends_a_name(step) && self.budgets().is_spent(Budget::Deletions)
    }

    /// Whether a `Leave` that is proposed now may rest on this head's announcement.
    pub(crate) fn has_just_announced(&self, head: &Head) -> bool {
        (head.announced()).is_some_and(|at| self.through() <= at + self.window())
    }

    /// Any `Leave` that rests on the announcement at this index is void in a later entry, by its stamp.
    pub(crate) fn last_entry_to_leave_in(&self, announced: u64) -> u64 {
        announced + 2 * self.window()
    }

    pub(super) fn take_step(
        &mut self,
        head: &mut Head,
        proposed: Option<&Record>,
        it: Committed<Move>,
    ) {
        if self.lacks_a_deletion_for(&it.step) {
            return;
        }
        let may_cost = self.ends_a_name(&it.step) && !head.has_left();
        let now = (self.in_force.format >= AFTER_0_3_0).then_some(self.through());
        self.with_head(head, proposed, |head, budgets| {
            head.take_step(budgets, it, proposed.is_some(), now)
        });
        (self.standing.totals).spend(Budget::Deletions, (may_cost && head.has_left()).into());
    }
}

impl Head {
    pub fn is_parked(&self) -> bool {
        self.parking().is_some()
    }

    pub fn parking(&self) -> Option<Parking> {
        self.transit?.parking()
    }

    pub fn has_a_named_copy(&self) -> bool {
        matches!(self.transit, Some(Transit::Named(..)))
    }

    /// Whether the step would evict a record that is parked for a predecessor which its phone has not asked.
    pub fn is_parked_against(&self, step: &Step) -> bool {
        let asked = match *step {
            Step::Park(new, _) | Step::ParkAgain(new, ..) | Step::ParkNamed(new, ..) => {
                Some(new.voucher.0)
            }
            Step::Arrive {
                record: Some(_), ..
            }
            | Step::Discard { .. }
            | Step::DiscardAt(_)
            | Step::Date
            | Step::Withdraw(_) => return false,
            Step::Arrive { from, .. } => Some(from),
            Step::Leave { .. } | Step::Announce(..) => None,
        };
        self.parking().is_some_and(|it| Some(it.voucher.0) != asked)
    }

    pub fn has_left(&self) -> bool {
        matches!(self.transit, Some(Transit::Left(_)))
    }

    /// The index of its latest announcement. Some box may have logged a `Leave` since.
    pub fn announced(&self) -> Option<u64> {
        match self.transit? {
            Transit::Announced(at, _) => Some(at),
            _ => None,
        }
    }

    /// Leaving takes a version only if it erases a record.
    pub fn has_left_with_no_record(&self) -> bool {
        self.has_left() && !self.has_done(no_try(GUESSES))
    }

    /// Whether it has never had a record, a copy or a wrong guess.
    pub fn is_unused(&self) -> bool {
        (self.record, self.vacant_version(), self.guesses_left()) == (None, NO_VERSION, GUESSES)
    }

    pub fn has_inherited_a_lock(&self) -> bool {
        self.has_left() && self.origin().is_some()
    }

    /// The predecessor from which its count or its lock has come.
    pub fn origin(&self) -> Option<Lineage> {
        match self.transit? {
            Transit::Arrived(from) => Some(from),
            Transit::Announced(.., from) => from,
            Transit::Left(to) => locker(to),
            Transit::Parked(_) | Transit::ParkedAt(..) | Transit::Named(..) => None,
        }
    }

    /// The step that takes over a predecessor's lock.
    pub fn inherit_a_lock(&self, from: Lineage) -> Step {
        Step::Leave {
            to: nowhere(from),
            from: self.vacant_version(),
            enrollment: None,
        }
    }

    /// No step is due once it has been taken.
    pub fn is_due(&self, step: &Step, may_evict: bool) -> bool {
        let is_vacant = self.in_force() == Err(NoRecord::NoAccount);
        match (step, self.transit) {
            (Step::Date, _) => {
                let has_ended = self.in_force() == Err(NoRecord::Locked) && !self.is_closed;
                self.dated.is_none() && (has_ended || is_vacant && self.has_left())
            }
            (_, Some(Transit::Left(_))) => false,
            (Step::Announce(from), _) => self.in_force() == Ok(*from),
            (Step::Withdraw(at), _) => self.in_force().is_ok() && self.announced() == Some(*at),
            (
                Step::Arrive {
                    record: Some(to),
                    from,
                    ..
                },
                _,
            ) => self.parking().is_some_and(|it| it.voucher == (*from, *to)),
            // That version may be of a history that the old fleet has abandoned.
            (Step::Discard { below: Some(_), .. } | Step::Park(..), Some(Transit::Named(..))) => {
                false
            }
            (Step::Discard { from, below }, _) => self.parking().is_some_and(|it| {
                it.voucher.0 == *from && below.is_none_or(|below| it.version < below)
            }),
            (Step::DiscardAt(over) | Step::ParkNamed(_, _, Some(over)), _) => {
                self.is_parked() && self.vacant_version() == *over
            }
            _ if self.is_parked() && !may_evict || self.is_parked_against(step) => false,
            (
                Step::Leave {
                    from, enrollment, ..
                },
                _,
            ) => match enrollment {
                Some(_) => self.in_force() == Ok(*from),
                None => is_vacant && self.vacant_version() == *from,
            },
            (_, Some(Transit::Arrived(_))) => false,
            // A copy that comes late must not evict a newer one, for which the old fleet may have erased its own.
            (Step::Park(new, _), Some(Transit::Parked(old) | Transit::ParkedAt(old, _))) => {
                new.voucher != old.voucher && new.version >= old.version
            }
            (Step::ParkAgain(new, _, over), transit) => {
                matches!(transit, Some(Transit::Parked(it) | Transit::ParkedAt(it, _)) if it == *new)
                    && self.vacant_version() == *over
            }
            (Step::ParkNamed(..), _) => is_vacant && !self.is_parked(),
            (Step::Park(..) | Step::Arrive { .. }, _) => is_vacant,
        }
    }

    /// A record needs no write to leave or to arrive, so no key is stranded between the fleets.
    pub(super) fn can_take(&self, budgets: Budgets, step: &Step) -> bool {
        match *step {
            Step::Leave {
                enrollment: Some(_),
                ..
            }
            | Step::Arrive {
                record: Some(_), ..
            }
            | Step::Date
            | Step::Announce(_)
            | Step::Withdraw(_) => true,
            Step::ParkAgain(..) if self.is_replaced_for_free() => self.has_a_write(budgets),
            Step::Arrive {
                guesses_left: ..GUESSES,
                ..
            } if budgets.is_spent(Budget::Allowance) => false,
            _ => self.can_write(budgets),
        }
    }

    /// From format 7 on, a copy that gives way to its like costs no deletion. On TPMs every released app's move does that.
    fn is_replaced_for_free(&self) -> bool {
        matches!(self.transit, Some(Transit::ParkedAt(..)))
    }

    fn take_step(&mut self, budgets: Budgets, it: Committed<Move>, opens: bool, now: Option<u64>) {
        if !self.is_due(&it.step, it.may_evict) || !self.can_take(budgets, &it.step) {
            return;
        }
        let transit = match it.step {
            Step::Park(..) | Step::ParkAgain(..) | Step::ParkNamed(..) if !opens => return,
            Step::Discard { .. } | Step::DiscardAt(_) => return self.learn(Fact::Evicted),
            Step::Date => return self.learn(Fact::Dated),
            Step::Announce(_) => Transit::Announced(self.now.index, self.origin()),
            Step::Withdraw(_) => return self.learn(Fact::Withdrawn),
            // It keeps its index, or a move that is repeated would never end. An order can only bring its like back.
            Step::ParkAgain(parking, ..) => {
                let before_the_eviction = self.transit;
                if self.is_replaced_for_free() {
                    self.learn(Fact::Replaced);
                }
                self.occupy(Fact::Enrolled);
                before_the_eviction.unwrap_or(Transit::Parked(parking))
            }
            Step::Park(parking, _) => {
                self.occupy(Fact::Enrolled);
                now.map_or(Transit::Parked(parking), |now| {
                    Transit::ParkedAt(parking, now)
                })
            }
            Step::ParkNamed(parking, ..) => {
                self.occupy(Fact::Enrolled);
                Transit::Named(parking, self.now.index)
            }
            Step::Leave { to, enrollment, .. } => {
                let by = no_try(GUESSES);
                match enrollment {
                    Some(enrollment) => self.learn(Fact::Erased { by, enrollment }),
                    None => self.occupy(Fact::Reserved),
                }
                Transit::Left(to)
            }
            Step::Arrive {
                record,
                from,
                guesses_left,
            } => {
                self.carry(GUESSES.saturating_sub(guesses_left), it.order);
                if record.is_some() {
                    self.learn(Fact::Unparked);
                } else {
                    // Anyone can sign as some predecessor, and so spend the guesses of a name that is not yet enrolled.
                    self.occupy(Fact::Reserved);
                    self.charge_erasure();
                }
                Transit::Arrived(from)
            }
        };
        self.learn(Fact::Moved(transit));
    }

    /// Takes a name that has no record in force.
    pub(super) fn occupy(&mut self, by: Fact) {
        if self.is_parked() {
            self.learn(Fact::Evicted);
        }
        self.learn(by);
    }

    /// Adds to whatever the name has spent in this fleet. That was not on the arriving record, which so keeps one guess.
    fn carry(&mut self, wrong: u8, order: [u8; LOGS]) {
        for number in 0..wrong.min(self.guesses_left().saturating_sub(1)) {
            let shuts = self.next_to_shut(order).map(|lane| (lane, self.now));
            let (id, lane) = (no_try(number), order[LOGS - 1]);
            self.learn(Fact::Carried(Tallied { id, lane, shuts }));
        }
    }
}

/// A real destination is a hash, and so never ends in so many zeros.
fn nowhere(from: Lineage) -> Destination {
    Destination(std::array::from_fn(|at| *from.0.get(at).unwrap_or(&0)))
}

/// The predecessor whose lock this destination stands for, if it is nowhere.
fn locker(to: Destination) -> Option<Lineage> {
    Some(Lineage(*to.0.first_chunk()?)).filter(|it| nowhere(*it) == to)
}

/// Real ids are keyed hashes, so nobody can aim for one of these.
fn no_try(number: u8) -> TryId {
    TryId([!number; _])
}
