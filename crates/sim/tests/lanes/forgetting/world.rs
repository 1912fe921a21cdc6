//! One account's logs, with every state that each has had. A box may see any of those.

use std::collections::BTreeSet;

use crate::rules::Id;

pub type Version = u8;
/// An era and an index of home. Only entries that change the account are counted.
pub type Stamp = (u8, u8);

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub struct Tallied {
    pub id: Id,
    pub shuts: Option<(usize, Stamp)>,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct Head {
    pub now: Stamp,
    pub tallies: Vec<Tallied>,
    /// The version of the record that tries are compared with. It stays until a change is settled.
    pub record: Version,
    pub latest: Version,
    pub is_unsettled: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct Lane {
    pub held: Option<Id>,
    pub fence: Version,
    pub floor: Stamp,
    /// The writes that its fences have shown it.
    pub writes: Version,
}

/// Its states, the oldest first.
#[derive(Clone, Debug, Hash, PartialEq)]
pub struct Log<T> {
    pub states: Vec<T>,
    /// The first of this era. No box serves from an earlier one.
    pub first: usize,
}

#[derive(Clone, Debug, Hash, PartialEq)]
pub struct World {
    pub home: Log<Head>,
    /// A box need keep in memory only what has changed after this index.
    pub window: u8,
    pub lanes: Vec<Log<Lane>>,
    pub next_id: Id,
    /// The wrong tries that count. A rollback gives back those that home has lost.
    pub compared: BTreeSet<Id>,
    pub broken: Option<&'static str>,
}

impl<T: Default + PartialEq> Log<T> {
    pub fn new() -> Self {
        let states = vec![T::default()];
        Self { states, first: 0 }
    }

    pub fn now(&self) -> &T {
        self.states.last().unwrap()
    }

    pub fn views(&self) -> &[T] {
        &self.states[self.first..]
    }

    pub fn set(&mut self, state: T) {
        if state != *self.now() {
            self.states.push(state);
        }
    }

    pub fn cut_back(&mut self, last: usize) {
        self.states.truncate(last + 1);
        self.first = last;
    }
}

impl Head {
    pub fn position(&self, id: Id) -> Option<usize> {
        self.tallies.iter().position(|it| it.id == id)
    }

    pub fn has(&self, id: Id) -> bool {
        self.position(id).is_some()
    }

    pub fn names(&self, lane: usize) -> bool {
        self.named().any(|(_, named, _)| named == lane)
    }

    /// Each named lane, between the position and the stamp of its tally.
    pub fn named(&self) -> impl Iterator<Item = (usize, usize, Stamp)> {
        let numbered = self.tallies.iter().enumerate();
        numbered.filter_map(|(at, it)| it.shuts.map(|(lane, stamp)| (at, lane, stamp)))
    }
}

impl World {
    pub fn require(&mut self, property: &'static str, holds: bool) {
        self.broken = self.broken.or((!holds).then_some(property));
    }

    pub fn has_rolled_back(&self) -> bool {
        self.home.now().now.0 > 0
    }

    pub fn ever_held(&self) -> BTreeSet<Id> {
        let views = self.lanes.iter().flat_map(Log::views);
        views.filter_map(|it| it.held).collect()
    }
}
