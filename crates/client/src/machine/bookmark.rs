//! All that outlives the app's process of its writes in doubt, however many they are.
//!
//! Each write replaces one version of the record, and versions only rise. So while the account is at the `floor`, none
//! of them has taken effect, and once it is past the `last`, none still can. Only the last one to leave keeps its name.
//!
//! Nothing here is secret. A share tells nothing of its password without `x`, which stays in memory.

use hushvault_protocol::Version;
use hushvault_protocol::exchange::Share;
use hushvault_protocol::reset::ResetId;
use hushvault_protocol::wire::Purpose;

/// What a write replaces, with the name by which the fleet knows it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Write {
    Password(Share),
    Key(Share),
    Erasure(Share),
    Reset(ResetId),
}

impl Write {
    pub fn recall(self) -> Purpose {
        match self {
            Self::Password(it) | Self::Key(it) | Self::Erasure(it) => Purpose::Recall(it),
            Self::Reset(id) => Purpose::RecallReset(id),
        }
    }
}

#[derive(Clone, Copy)]
pub struct Bookmark {
    /// The last to leave the phone.
    pub write: Write,
    /// No proof goes to a later version than this until the write has been recalled.
    pub floor: Version,
    /// The lowest version that the write may have replaced, or been counted on.
    pub first: Version,
    /// The highest that any write in doubt was sent against.
    pub last: Version,
    /// Earlier writes are in doubt too.
    pub has_others: bool,
    /// The app has asked for no other write since, so this is the one that it asks about.
    pub is_latest: bool,
}

/// What has become of the record since the bookmark's floor.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    /// The named write made the present record, and no other can replace it.
    InForce,
    /// None of the writes has taken effect, and one still may.
    Unchanged,
    /// None has, and none ever will. Another device has written.
    Overtaken,
    /// It has changed, and the phone cannot tell whose write is in force, or will stay so.
    Unsure,
}

impl Bookmark {
    /// Stands for a stored receipt that cannot be read, which may have been any write's.
    pub const DAMAGED: Self = Self {
        write: Write::Reset(ResetId([0; 16])),
        floor: 0,
        first: 0,
        last: 0,
        has_others: true,
        is_latest: false,
    };

    /// For the app's latest write alone.
    pub fn new(write: Write, first: Version, last: Version) -> Self {
        Self {
            write,
            floor: first,
            first,
            last,
            has_others: false,
            is_latest: true,
        }
    }

    /// One bookmark that covers both.
    pub fn merged(self, other: Self) -> Self {
        let later = if other.last > self.last { other } else { self };
        let is_same = self.write == other.write;
        Self {
            floor: self.floor.min(other.floor),
            has_others: self.has_others || other.has_others || !is_same,
            is_latest: self.is_latest && other.is_latest && is_same,
            ..later
        }
    }

    /// The same, if this one's write is known to be the later.
    pub fn after(self, earlier: Option<Self>) -> Self {
        Self {
            is_latest: self.is_latest,
            write: self.write,
            first: self.first,
            ..earlier.map_or(self, |it| self.merged(it))
        }
    }

    pub fn unmarked(self) -> Self {
        let is_latest = false;
        Self { is_latest, ..self }
    }

    /// What is left of it once the app knows that the record of this version may be any of its writes'.
    pub fn told(self, floor: Version) -> Option<Self> {
        (floor <= self.last).then_some(Self { floor, ..self })
    }

    pub fn keeps_the_password(&self) -> bool {
        !self.has_others && matches!(self.write, Write::Key(_) | Write::Erasure(_))
    }

    pub fn is_only(&self, write: Option<Write>) -> bool {
        !self.has_others && write == Some(self.write)
    }

    /// `is_done` is whether the named write has taken effect, and `present` the account's version after that was heard.
    pub fn verdict(&self, is_done: bool, present: Version) -> Verdict {
        let is_over = present > self.last;
        match (is_done, self.has_others) {
            (true, _) if present.saturating_sub(self.first) > 1 => Verdict::Unsure,
            (true, true) if !is_over => Verdict::Unsure,
            (true, _) => Verdict::InForce,
            (false, true) if present > self.floor => Verdict::Unsure,
            (false, false) if is_over => Verdict::Overtaken,
            (false, _) => Verdict::Unchanged,
        }
    }
}
