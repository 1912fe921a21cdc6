//! What goes into the logs.

use hushvault_protocol::Version;
use hushvault_protocol::reset::{ResetCheck, ResetSecret};
use serde::{Deserialize, Serialize};

use crate::base::LOGS;
use crate::base::hardware::Position;
use crate::governance::amendment::CharterCommand;
use crate::governance::keys::{AccountHash, Keys, TryId};
use crate::ledger::dates::Dateline;
use crate::ledger::funds::Round;
use crate::ledger::lanes::LaneHead;
use crate::ledger::moves::{Move, Step};
use crate::ledger::record::{Record, Sealed};
pub use crate::ledger::rule::{Attempt, Matched};
use crate::ledger::stamps::Stamps;
use crate::ledger::takeover::{Recall, Takeover};
use crate::ledger::tallies::{Guess, Tag, WrongTry};
use crate::ledger::tombstones::Tombstone;
use crate::ledger::versions::Closure;

#[derive(Serialize, Deserialize)]
pub(crate) enum Command {
    /// This, `HoldCopy`, `Fence`, `Refund`, `Forget` and `EndGeneration` go to any log, as a lane. The others go to the account's home.
    #[serde(serialize_with = "Attempt::encode")]
    #[serde(deserialize_with = "Attempt::decode")]
    Attempt(Attempt),
    Enroll(Enrollment),
    Change(Change),
    Fence(Fence),
    Settle(Milestone),
    /// To every log in the end.
    Enact(Box<CharterCommand>),
    Refund(Refund),
    Delete(Deletion),
    /// Tells home of a fence that some lane has.
    Skip(Milestone),
    /// To any log. It names how many refills came before it.
    Refill(u64),
    Dateline(Dateline),
    /// It changes no account, and only orders the calls that wait.
    Wait((AccountHash, Wait)),
    Rewrite(Box<Rewrite>),
    Tally(Tally),
    HoldCopy(HoldCopy),
    Close(Closure),
    Forget(Box<Forget>),
    /// Drops the older of a lane's charges. It names the newer generation.
    EndGeneration(u64),
    /// To any log. It names how many steps of sweeps came before it.
    Sweep(u64),
    Recall(Recall),
    Takeover(Box<Takeover>),
    /// The attempt of a write that is no `Rewrite`. It is judged like any other, but the feed shows no recovery.
    #[serde(serialize_with = "Attempt::encode")]
    #[serde(deserialize_with = "Attempt::decode")]
    Prove(Attempt),
    /// To any log. It names how many deletions have come back before it.
    RefillDeletions(u64),
    Move(Move),
    /// To a lane that has tombstones, and so is in format 6.
    Relocked(Box<Relocked>),
    /// From format 6 on, this and the next stand for `Enroll` and `Delete`. In another round they are declined.
    EnrollIn(Round, Enrollment),
    DeleteIn(Round, Deletion),
    /// From format 7 on, these three stand for `Tally`, `HoldCopy` and `Forget` where a try that they name has a tag.
    TaggedTally(Tally, Tag),
    TaggedCopy(HoldCopy, [Option<Tag>; 2]),
    TaggedForget(Box<Forget>, Vec<Option<Tag>>),
    /// It does nothing unless the lane holds that try, with this tag.
    TaggedRefund(Refund, Tag),
}

impl Command {
    pub fn hold_copy(account: AccountHash, Guess { id, tag }: Guess, over: Option<Guess>) -> Self {
        let (tags, over) = ([tag, over.and_then(|it| it.tag)], over.map(|it| it.id));
        match (HoldCopy { account, id, over }, tags) {
            (copy, [None, None]) => Self::HoldCopy(copy),
            (copy, tags) => Self::TaggedCopy(copy, tags),
        }
    }

    pub fn forget(forget: Forget) -> Self {
        let tags = Vec::from_iter(forget.keep.iter().map(|it| it.tag));
        match tags.iter().any(Option::is_some) {
            true => Self::TaggedForget(forget.into(), tags),
            false => Self::Forget(forget.into()),
        }
    }

    /// Whether it is a caller's deed. The others only finish what the logs have begun, or are the custodians'.
    pub fn rests_on_a_token(&self) -> bool {
        match self {
            Self::Attempt(_) | Self::Enroll(_) | Self::Change(_) | Self::Delete(_) => true,
            Self::Rewrite(_) | Self::Prove(_) | Self::Move(_) => true,
            Self::EnrollIn(..) | Self::DeleteIn(..) => true,
            Self::Tally(_) | Self::Fence(_) | Self::Settle(_) | Self::Skip(_) => false,
            Self::Enact(_) | Self::Refund(_) | Self::Refill(_) | Self::Dateline(_) => false,
            Self::Wait(_) | Self::HoldCopy(_) | Self::Close(_) => false,
            Self::Forget(_) | Self::EndGeneration(_) | Self::Sweep(_) => false,
            Self::Recall(_) | Self::Takeover(_) | Self::RefillDeletions(_) => false,
            Self::Relocked(_) | Self::TaggedRefund(..) => false,
            Self::TaggedTally(..) | Self::TaggedCopy(..) | Self::TaggedForget(..) => false,
        }
    }

    /// If it is ruled on a head: whose, and the write of which it must know whether that is done.
    pub fn needs_head(&self) -> Option<(AccountHash, Option<TryId>)> {
        match self {
            Self::Enroll(it) | Self::EnrollIn(_, it) => Some((it.account, Some(it.id))),
            Self::Change(it) => Some((it.account, Some(it.by))),
            Self::Rewrite(it) => Some((it.attempt.account, Some(it.attempt.try_id))),
            Self::Wait((account, Wait::Place(it))) => Some((*account, Some(it.write.id))),
            Self::Tally(Tally { account, .. })
            | Self::TaggedTally(Tally { account, .. }, _)
            | Self::Settle(Milestone { account, .. })
            | Self::Skip(Milestone { account, .. })
            | Self::Move(Move { account, .. })
            | Self::Delete(Deletion(account))
            | Self::DeleteIn(_, Deletion(account))
            | Self::Wait((account, _)) => Some((*account, None)),
            _ => None,
        }
    }

    pub fn earns_a_pardon(&self) -> bool {
        matches!(
            self,
            Self::Tally(_) | Self::HoldCopy(_) | Self::TaggedTally(..) | Self::TaggedCopy(..)
        )
    }

    pub fn attempt(&self) -> Option<&Attempt> {
        match self {
            Self::Attempt(attempt) | Self::Prove(attempt) => Some(attempt),
            Self::Rewrite(rewrite) => Some(&rewrite.attempt),
            _ => None,
        }
    }

    /// The record that it proposes, if any, and for whom.
    fn record(&self) -> Option<(AccountHash, &Sealed)> {
        let (account, successor) = match self {
            Self::Enroll(it) | Self::EnrollIn(_, it) => return Some((it.account, &it.record)),
            Self::Move(it)
                if let Step::Park(_, record)
                | Step::ParkAgain(_, record, _)
                | Step::ParkNamed(_, record, _) = &it.step =>
            {
                return Some((it.account, record));
            }
            Self::Change(change) => (change.account, &change.successor),
            Self::Rewrite(rewrite) => (rewrite.attempt.account, &rewrite.successor),
            _ => return None,
        };
        match successor {
            Successor::Record(record) => Some((account, record)),
            Successor::Nothing { .. } => None,
        }
    }

    pub(super) fn proposed_record(&self, keys: &Keys) -> Option<Record> {
        let (account, sealed) = self.record()?;
        sealed.open_proposed(keys, account)
    }
}

/// Reports a try that a lane holds.
#[derive(Serialize, Deserialize)]
pub(crate) struct Tally {
    pub account: AccountHash,
    pub wrong: WrongTry,
    /// In that lane, at or after the hold.
    pub held: Position,
    /// All five lanes. If one must be shut, home names the first of these that it has not named yet.
    pub order: [u8; LOGS],
}

/// Asks a lane to hold a try that another has found wrong, which shuts it if home names it.
#[derive(Serialize, Deserialize)]
pub(crate) struct HoldCopy {
    pub account: AccountHash,
    pub id: TryId,
    /// What the lane held when the proposer looked. That try was tallied before this one.
    pub over: Option<TryId>,
}

/// Asks a lane to compare nothing more against older versions.
#[derive(Serialize, Deserialize)]
pub(crate) struct Fence {
    pub change: Milestone,
    /// The account's fence before this one, which the lane may have forgotten.
    pub after: Version,
}

/// Asks a lane to drop every row that last changed in the entry `through` or before, but for those in `keep`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Forget {
    pub through: u64,
    /// By then the home logs had shown the proposer that none of the others is needed.
    pub floors: Stamps,
    pub keep: Vec<LaneHead>,
}

/// Tells a lane that home has made up for a rollback.
#[derive(Serialize, Deserialize)]
pub(crate) struct Relocked {
    /// How many lists of tombstones its proposer knew of.
    pub lists: u64,
    /// By then home had made up for all of them, but for those whose accounts could not be read.
    pub floors: Stamps,
    pub unread: Vec<Tombstone>,
}

/// Asks a lane to take a wrong try off its allowance.
#[derive(Serialize, Deserialize)]
pub(crate) struct Refund(AccountHash, TryId);

impl Refund {
    /// It takes a right password for the same account to propose one.
    pub fn new(right: &Attempt, _: &Matched, earlier: TryId) -> Self {
        Self(right.account, earlier)
    }

    /// Or a tally from another lane, which keeps the charge.
    pub(super) fn of_a_retry(account: AccountHash, id: TryId) -> Self {
        Self(account, id)
    }

    pub fn of(&self) -> (AccountHash, TryId) {
        (self.0, self.1)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Enrollment {
    pub account: AccountHash,
    /// From the record's enrollment id.
    pub id: TryId,
    /// The erasure that the client knows of, if any.
    pub version: Version,
    pub record: Box<Sealed>,
    /// Whether its scope lets it take the place of a parked record. In a command, that record holds the same key too.
    pub may_evict: bool,
}

/// A lockout on the word of a token.
#[derive(Serialize, Deserialize)]
pub(crate) struct Deletion(pub AccountHash);

/// It takes the right password or the backup key to make one.
#[derive(Clone, Serialize, Deserialize)]
pub struct Change {
    pub account: AccountHash,
    pub from: Version,
    pub by: TryId,
    pub successor: Successor,
    earned: (),
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Successor {
    /// It keeps the old record's enrollment id.
    Record(Box<Sealed>),
    Nothing {
        enrollment: TryId,
    },
}

impl Change {
    pub fn new(attempt: &Attempt, _: Matched, successor: Successor) -> Self {
        Self {
            account: attempt.account,
            from: attempt.version,
            by: attempt.try_id,
            successor,
            earned: (),
        }
    }

    /// `check` must come from the record at version `from`. The secret has 256 bits and nothing to do with any
    /// password, so this comparison is no guess, and needs no commit before it.
    pub fn reset(
        Milestone {
            account,
            version: from,
        }: Milestone,
        by: TryId,
        (check, secret): (&ResetCheck, &ResetSecret),
        record: Box<Sealed>,
    ) -> Option<Self> {
        check.accepts(secret).then_some(Self {
            account,
            from,
            by,
            successor: Successor::Record(record),
            earned: (),
        })
    }
}

/// A write's attempt, with its home log as the lane. If it is right, it makes its change in the same commit.
#[derive(Serialize, Deserialize)]
pub(crate) struct Rewrite {
    #[serde(serialize_with = "Attempt::encode")]
    #[serde(deserialize_with = "Attempt::decode")]
    pub attempt: Attempt,
    /// The record's own version. After a skip, the attempt names another.
    pub from: Version,
    pub successor: Successor,
}

impl Rewrite {
    pub(super) fn into_change(self, _: &Matched) -> Change {
        Change {
            account: self.attempt.account,
            from: self.from,
            by: self.attempt.try_id,
            successor: self.successor,
            earned: (),
        }
    }
}

/// What a call asks of its account's line.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Wait {
    Place(Place),
    /// That writes rest for this recovery.
    Rest(TryId),
    /// A reset's `open` waits for this version.
    Open(Version),
    /// This recovery has had its verdict.
    EndRest(TryId),
}

/// All that a line knows of one `finish`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Write {
    pub id: TryId,
    /// Of the ticket that its phone has answered.
    pub version: Version,
    /// Names the backup key, the pepper and the cost, if the write is a reset that has shown that key and keeps it.
    pub key: Option<TryId>,
    /// It counts as before no earlier version, which may have taken effect before a repeat of its call began.
    pub earliest: Version,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Place {
    pub write: Write,
    /// It has lost its turn, and so goes to the front.
    pub had_turn: bool,
    /// Its call was under way before that ticket's version took effect.
    pub has_waited: bool,
    /// The latest version that its box knew of, settled or not.
    pub saw: Version,
}

/// One version of an account. It names the change that a `Fence`, a `Settle` or a `Skip` is for.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Milestone {
    pub account: AccountHash,
    pub version: Version,
}
