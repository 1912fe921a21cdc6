//! All that outlives the app's process of its writes in doubt, however many they are.
//!
//! Each write replaces one version of the record, and versions only rise. So while the account is at the `floor`, none
//! of them has taken effect, and once it is past the `last`, none still can. Most often the fate of the last one to leave
//! says all. If it does not, the record is *traced* back through the others.
//!
//! Nothing here is secret. A share tells nothing of its password without `x`, which stays in memory.

use std::collections::{HashMap, HashSet};

use hushvault_protocol::Version;
use hushvault_protocol::exchange::Share;
use hushvault_protocol::reset::ResetId;
use hushvault_protocol::wire::Purpose;

/// The `last` of writes whose receipt cannot be read, until the present version is heard. No record gets so far.
const UNKNOWN: Version = Version::MAX - 1;
/// Stands for writes whose names are lost. No fleet has seen it.
const NAMELESS: Write = Write::Reset(ResetId([0; 16]));

/// What a write replaces, with the name by which the fleet knows it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Write {
    Password(Share),
    Key(Share),
    Erasure(Share),
    Reset(ResetId),
}

impl Write {
    fn sets_a_password(self) -> bool {
        matches!(self, Self::Password(_) | Self::Reset(_))
    }

    pub fn erases(self) -> bool {
        matches!(self, Self::Erasure(_))
    }

    pub fn recall(self) -> Purpose {
        match self {
            Self::Password(it) | Self::Key(it) | Self::Erasure(it) => Purpose::Recall(it),
            Self::Reset(id) => Purpose::RecallReset(id),
        }
    }
}

/// A write that has left the phone.
#[derive(Clone, Copy)]
pub struct Sent {
    pub write: Write,
    /// The lowest version that it may have replaced, or been counted on.
    pub first: Version,
    /// It was sent against no higher one, and nor was any earlier write.
    pub last: Version,
    /// When its latest call began, in milliseconds since 1970, or 0 if that is not known. The person knows it by this.
    pub date: u64,
}

#[derive(Clone)]
pub struct Bookmark {
    /// The last to leave the phone.
    pub sent: Sent,
    /// Those before it, the oldest first.
    pub earlier: Vec<Sent>,
    /// No proof goes to a later version than this until the last write has been recalled.
    pub floor: Version,
    /// There may be more, whose names are lost or forgotten.
    pub has_unnamed: bool,
    /// The app has asked for no other write since, so this is the one that it asks about.
    pub is_latest: bool,
}

/// Whose writes have made the present record.
pub enum Trace {
    /// That depends on the fate of this one.
    Recall(Write),
    /// This phone's. It has the date of the one that set the password, unless they left the password alone.
    Own(Option<u64>),
    /// Perhaps another's. It has the date of this phone's latest new password that is known to have taken effect.
    Unsure(Option<u64>),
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
    /// It has changed, and the named write does not show whose is in force, or will stay so.
    Unsure,
}

impl Bookmark {
    /// Stands for a stored receipt that cannot be read. Its writes may have taken effect, and may be on their way.
    pub fn damaged() -> Self {
        Self::nameless(UNKNOWN, 0)
    }

    fn nameless(last: Version, date: u64) -> Self {
        let sent = Sent {
            write: NAMELESS,
            first: 0,
            last,
            date,
        };
        Self {
            has_unnamed: true,
            ..Self::new(sent).unmarked()
        }
    }

    /// The same doubts in another fleet, which knows neither the writes' names nor their versions.
    ///
    /// `is_over` says that no named write can still take effect, and `date` is that of a new password which has.
    #[cfg(feature = "driver")]
    pub fn carried(&self, is_over: bool, date: Option<u64>) -> Self {
        let is_over = is_over && !self.has_unnamed;
        Self::nameless(if is_over { 0 } else { UNKNOWN }, date.unwrap_or(0))
    }

    #[cfg(feature = "driver")]
    pub fn names_a_write(&self) -> bool {
        self.writes().any(|it| it.write != NAMELESS)
    }

    /// The account is at this version, so nothing was sent against a later one.
    pub fn bound_by(&mut self, present: Version) {
        let all = self.earlier.iter_mut().chain([&mut self.sent]);
        (all.filter(|it| it.last == UNKNOWN)).for_each(|it| it.last = present);
    }

    /// For the app's latest write alone.
    pub fn new(sent: Sent) -> Self {
        Self {
            sent,
            earlier: Vec::new(),
            floor: sent.first,
            has_unnamed: false,
            is_latest: true,
        }
    }

    /// One bookmark that covers both.
    pub fn merged(self, other: Self) -> Self {
        Self {
            is_latest: self.is_latest && other.is_latest && self.sent.write == other.sent.write,
            ..match other.sent.last > self.sent.last {
                true => other.after(Some(self)),
                false => self.after(Some(other)),
            }
        }
    }

    /// The same, if this one's write is known to be the later.
    pub fn after(mut self, earlier: Option<Self>) -> Self {
        let Some(other) = earlier else { return self };
        self.floor = self.floor.min(other.floor);
        self.sent.last = self.sent.last.max(other.sent.last);
        self.has_unnamed |= other.has_unnamed;
        let mut all = [other.earlier, vec![other.sent], self.earlier].concat();
        all.sort_by_key(|it| it.last);
        let mut named = HashSet::from([self.sent.write]);
        self.earlier = Vec::from_iter(all.into_iter().rev().filter(|it| named.insert(it.write)));
        self.earlier.reverse();
        self
    }

    /// The latest first.
    pub fn writes(&self) -> impl Iterator<Item = &Sent> {
        [&self.sent].into_iter().chain(self.earlier.iter().rev())
    }

    pub fn has_others(&self) -> bool {
        self.has_unnamed || !self.earlier.is_empty()
    }

    pub fn unmarked(self) -> Self {
        let is_latest = false;
        Self { is_latest, ..self }
    }

    /// What is left of it once the app knows that the record of this version may be any of its writes'.
    pub fn told(self, floor: Version) -> Option<Self> {
        (floor <= self.sent.last).then_some(Self { floor, ..self })
    }

    pub fn keeps_the_password(&self) -> bool {
        !self.has_others() && !self.sent.write.sets_a_password()
    }

    pub fn is_only(&self, write: Option<Write>) -> bool {
        !self.has_others() && write == Some(self.sent.write)
    }

    /// `is_done` is whether the named write has taken effect, and `present` the account's version after that was heard.
    pub fn verdict(&self, is_done: bool, present: Version) -> Verdict {
        let is_over = present > self.sent.last;
        match (is_done, self.has_others()) {
            (true, _) if present.saturating_sub(self.sent.first) > 1 => Verdict::Unsure,
            (true, true) if !is_over => Verdict::Unsure,
            (true, _) => Verdict::InForce,
            // No write replaces version 0, so these were made elsewhere.
            (false, true) if present > self.floor || present == 0 => Verdict::Unsure,
            (false, false) if is_over => Verdict::Overtaken,
            (false, _) => Verdict::Unchanged,
        }
    }

    /// Goes back from the `present` version, by what is known so far of which writes are done.
    ///
    /// A recall does not say which version a write made. But if as many are done as there are versions above the
    /// lowest that they can have replaced, they made all of those.
    pub fn trace(&self, is_done: &HashMap<Write, bool>, present: Version) -> Trace {
        let (mut top, mut makers, mut found) = (present, Vec::<&Sent>::new(), None);
        for sent in self.writes().filter(|it| it.first < present) {
            match is_done.get(&sent.write) {
                None => return Trace::Recall(sent.write),
                Some(false) => continue,
                // It has left no password, not even the one that was.
                Some(true) if sent.write.erases() => break,
                Some(true) => makers.push(sent),
            }
            let base = top.saturating_sub(makers.len() as Version);
            // Two processes may have sent theirs side by side, and either may have come last.
            if makers.len() > 1 && sent.last > base {
                break;
            }
            if makers.iter().all(|it| it.first >= base) {
                match makers.drain(..).find(|it| it.write.sets_a_password()) {
                    Some(it) if it.date == 0 => break,
                    Some(it) => return Trace::Own(Some(it.date)),
                    None if base <= self.floor => found = Some(Trace::Own(None)),
                    None => {}
                }
                top = base;
            }
        }
        let took_effect =
            |it: &&Sent| it.write == NAMELESS || is_done.get(&it.write) == Some(&true);
        let mut done = (self.writes().filter(took_effect)).take_while(|it| !it.write.erases());
        let set = done.find(|it| it.write.sets_a_password() && it.date != 0);
        found.unwrap_or(Trace::Unsure(set.map(|it| it.date)))
    }
}
