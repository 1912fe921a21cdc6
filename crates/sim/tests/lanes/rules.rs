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
    pub lane: u8,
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

    /// Each of the last `lanes` guesses keeps one lane for good, which is what stops the next comparison.
    pub fn is_free(&self, home: &[Tally], lane: u8, held: Option<Id>) -> bool {
        let Some(id) = held else { return true };
        let Some(position) = position(home, id) else {
            return false;
        };
        let early =
            position <= self.limit - self.lanes + u8::from(self.has(Flaw::OnePardonTooMany));
        let duplicate = home[usize::from(position) - 1].lane != lane;
        early || (duplicate && !self.has(Flaw::NoPardonForDuplicates))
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
