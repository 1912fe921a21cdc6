//! The logs as committed, the calls under way, and what an observer has noted.
//!
//! Boxes have no state here. Every decision picks any prefix of each log afresh, and old prefixes stay on
//! offer for good. That covers any number of boxes, hedging, deaths, and late or repeated commands.

use std::iter;

use tinyvec::ArrayVec;

use crate::rules::{Answer, HOME, Id, Tallies, Tally};
use crate::scope::Scope;

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct Lane {
    pub held: Option<Id>,
    /// Each id that some prefix of this log holds, in order.
    pub ever_held: ArrayVec<[Id; 12]>,
    /// So many of those are within every other lane's horizon.
    pub heard: u8,
    /// In tallies: no other entry of home changes the count.
    pub horizon: u8,
}

impl Lane {
    pub fn hold(&mut self, id: Id) {
        self.held = Some(id);
        self.ever_held.retain(|earlier| *earlier != id);
        self.ever_held.push(id);
    }

    pub fn ids_ever_held(self) -> impl Iterator<Item = Id> {
        self.ever_held.into_iter()
    }

    /// Every `held` that a stale box could see here.
    pub fn views(self) -> impl Iterator<Item = Option<Id>> {
        iter::once(None).chain(self.ids_ever_held().map(Some))
    }
}

/// A right try or a status call. Its `floor` is the highest count answered to anyone before it began.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub enum Reader {
    #[default]
    Idle,
    Begun {
        floor: u8,
    },
    CatchingUp {
        floor: u8,
        through: u8,
    },
    Holding {
        floor: u8,
        count: u8,
    },
}

impl Reader {
    pub fn floor(self) -> u8 {
        match self {
            Self::Idle => 0,
            Self::Begun { floor }
            | Self::CatchingUp { floor, .. }
            | Self::Holding { floor, .. } => floor,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct World {
    pub home: Tallies,
    pub lanes: ArrayVec<[Lane; 5]>,
    pub readers: ArrayVec<[Reader; 2]>,
    pub wrong_ids: u8,
    pub wrong_passwords: u8,
    pub highest_answered: u8,
    pub misanswered: bool,
}

impl World {
    pub fn new(scope: &Scope) -> Self {
        Self {
            lanes: iter::repeat_n(Lane::default(), scope.lanes.into()).collect(),
            readers: iter::repeat_n(Reader::Idle, scope.readers.into()).collect(),
            ..Self::default()
        }
    }

    pub fn count(&self) -> u8 {
        self.home.len() as u8
    }

    pub fn prefix(&self, seen: u8) -> &[Tally] {
        &self.home[..seen.into()]
    }

    pub fn numbered_lanes(&self) -> impl Iterator<Item = (u8, Lane)> {
        (0..).zip(self.lanes)
    }

    /// A box that has applied an entry of home has applied every tally before it, so home needs no horizon.
    pub fn horizon(&self, lane: u8) -> u8 {
        if lane == HOME {
            self.count()
        } else {
            self.lanes[usize::from(lane)].horizon
        }
    }

    /// Checks an answer against the one order that can explain it: the tallies' own, with each read after
    /// the tally whose count it reports. No call may fall before one that ended before it began.
    pub fn observe(&mut self, scope: &Scope, answer: Answer, floor: u8) {
        let count = match answer {
            Answer::Wrong { position } => position,
            Answer::Active { count } => count,
            Answer::Locked => scope.limit,
        };
        self.misanswered |= count < floor || count > self.count();
        self.highest_answered = self.highest_answered.max(count);
    }
}
