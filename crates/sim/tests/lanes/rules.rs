//! The design itself: what a box decides from its ledgers, and what a log does with a command.

use tinyvec::ArrayVec;

use crate::scope::{Flaw, Scope};

pub const HOME: u8 = 0;

/// Wrong tries are numbered in the order of their first comparison.
pub type Id = u8;
/// Stands for every try with the right password.
pub const RIGHT: Id = 15;

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct Tally {
    pub id: Id,
    /// The lane that it names to be shut, unless it is one of the early ones.
    pub shuts: u8,
}

pub type Tallies = ArrayVec<[Tally; 12]>;

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub enum Answer {
    Wrong {
        position: u8,
    },
    /// The key, or a status, with the number of guesses gone.
    Active {
        count: u8,
    },
    Locked,
}

#[derive(PartialEq)]
pub enum Judgement {
    Declined,
    AlreadyHeld,
    Mismatch,
    Right,
}

impl Scope {
    /// The answer that a box can give to a try from its prefix of home alone.
    pub fn settled(&self, home: &[Tally], id: Id) -> Option<Answer> {
        let locked = home.len() >= self.limit.into();
        let erased = locked && self.has(Flaw::IdsErasedWithTheRecord);
        match position(home, id) {
            Some(position) if !erased => Some(Answer::Wrong { position }),
            _ => locked.then_some(Answer::Locked),
        }
    }

    /// So many tallies name no lane.
    pub fn early(&self) -> u8 {
        self.limit - self.lanes + u8::from(self.has(Flaw::OnePardonTooMany))
    }

    /// The others, each with its position.
    pub fn late<'a>(&self, home: &'a [Tally]) -> impl Iterator<Item = (u8, &'a Tally)> + use<'a> {
        (1..).zip(home).skip(self.early().into())
    }

    fn is_named(&self, home: &[Tally], lane: u8) -> bool {
        self.late(home).any(|(_, tally)| tally.shuts == lane)
    }

    /// Whether a lane that the tally at `named_at` names, and that holds this try, is shut.
    pub fn is_shut(&self, home: &[Tally], named_at: u8, held: Id) -> bool {
        match position(home, held) {
            Some(at) => at >= named_at || self.has(Flaw::EarlierTryShuts),
            None => self.has(Flaw::AnyHoldShuts),
        }
    }

    /// Each of the last `lanes` guesses shuts one lane for good, which is what stops the next comparison.
    ///
    /// `holds` gives every try that the box might see in another lane.
    pub fn is_free<I: IntoIterator<Item = Id>>(
        &self,
        home: &[Tally],
        (lane, held): (u8, Option<Id>),
        holds: impl Fn(usize) -> I,
    ) -> bool {
        let all_shut = || {
            self.late(home).all(|(at, tally)| {
                (holds(tally.shuts.into()).into_iter()).any(|id| self.is_shut(home, at, id))
            })
        };
        let is_pardoned = |id| {
            position(home, id).is_some_and(|at| {
                at <= self.early() || all_shut() || self.has(Flaw::PardonBeforeTheLaneIsShut)
            })
        };
        !self.is_named(home, lane) && held.is_none_or(is_pardoned)
    }

    /// Whether a box may ask a lane that holds `over` to hold `id` in its place.
    pub fn may_copy(&self, home: &[Tally], (lane, over): (u8, Option<Id>), id: Id) -> bool {
        let is_earlier = |over| match (position(home, over), position(home, id)) {
            (None, _) => self.has(Flaw::CopyOverAnUntalliedTry),
            (Some(over), Some(id)) => over < id || self.has(Flaw::CopyOverALaterTry),
            (Some(_), None) => true,
        };
        let is_named = self
            .late(home)
            .any(|(_, it)| (it.id, it.shuts) == (id, lane));
        (is_named || (self.stray_copies && home.len() >= self.early().into()))
            && !self.has(Flaw::NoCopies)
            && over.is_none_or(is_earlier)
    }

    pub fn judge(&self, held: Option<Id>, id: Id, after: Option<Id>) -> Judgement {
        if held == Some(id) {
            Judgement::AlreadyHeld
        } else if held != after && !self.has(Flaw::NoAfterCheck) {
            Judgement::Declined
        } else if id == RIGHT {
            Judgement::Right
        } else {
            Judgement::Mismatch
        }
    }

    /// A box lists the lanes in any order, and home takes the first that it has not named yet.
    pub fn tallies_of(&self, home: &[Tally], id: Id) -> Vec<Tally> {
        let is_late = (self.early()..self.early() + self.lanes).contains(&(home.len() as u8));
        let is_open = |lane: &u8| !self.is_named(home, *lane) || self.has(Flaw::LaneNamedTwice);
        let lanes = (0..self.lanes).filter(|lane| if is_late { is_open(lane) } else { *lane == 0 });
        lanes.map(|shuts| Tally { id, shuts }).collect()
    }

    pub fn tally(&self, home: &mut Tallies, tally: Tally) {
        if position(home, tally.id).is_none() || self.has(Flaw::RetryTallied) {
            home.push(tally);
        }
    }

    pub fn read(&self, count: u8) -> Answer {
        if count >= self.limit {
            Answer::Locked
        } else {
            Answer::Active { count }
        }
    }
}

/// Counted from one.
pub fn position(home: &[Tally], id: Id) -> Option<u8> {
    (1..)
        .zip(home)
        .find_map(|(position, tally)| (tally.id == id).then_some(position))
}
