//! Each phone that leaves costs the others at most one turn, and every other phone is served.
//!
//! A phone may answer a ticket under a new id, as a change of password does. Copies of any `finish` come at any time.
//! A turn lapses only if nobody would take it, so there is no clock.

use std::collections::BTreeSet;

use crate::{after, search};

type Version = u8;
/// The phone, and the version at which it made that id.
type Id = (usize, Version);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Flaw {
    LapseCallsNobody,
    TurnEndsThePlace,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Waiter {
    id: Id,
    version: Version,
    called: Version,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    flaw: Option<Flaw>,
    version: Version,
    waiting: Vec<Waiter>,
    first: Option<Id>,
    has_lapsed: bool,
    /// Each one's latest `finish`, until it has left or been served.
    phones: [Option<(Id, Version)>; 3],
    sent: BTreeSet<(Id, Version)>,
    /// The phone that has a ticket with this version's turn.
    holder: Option<usize>,
    left: u8,
    lapses: u8,
}

impl World {
    fn next_turn(&mut self) {
        let at = self.waiting.iter().position(|it| it.version >= it.called);
        self.first = at.map(|at| self.waiting[at].id);
        match at {
            Some(at) if self.flaw == Some(Flaw::TurnEndsThePlace) => drop(self.waiting.remove(at)),
            Some(at) => self.waiting[at].called = self.version,
            None => {}
        }
    }

    fn take_place(&mut self, id: Id, version: Version) {
        match self.waiting.iter_mut().find(|it| it.id == id) {
            Some(it) => it.version = it.version.max(version),
            None => self.waiting.push(Waiter {
                id,
                version,
                called: 0,
            }),
        }
        if self.first.is_none() {
            self.next_turn();
        }
    }

    fn write(&mut self, id: Id) {
        if self.has_lapsed && self.flaw != Some(Flaw::LapseCallsNobody) {
            (self.waiting.iter_mut()).for_each(|it| it.called = self.version);
        }
        self.waiting.retain(|it| it.id != id);
        self.sent.retain(|(it, _)| *it != id);
        (self.phones[id.0], self.holder, self.has_lapsed) = (None, None, false);
        self.version += 1;
        self.next_turn();
    }

    /// What the phone's own latest `finish` can bring about.
    fn moves(&self, phone: usize) -> Vec<Self> {
        let Some((id, version)) = self.phones[phone] else {
            return Vec::new();
        };
        let is_free = self.has_lapsed || self.first.is_none_or(|it| it == id);
        if version == self.version && (is_free || self.holder == Some(phone)) {
            return vec![after(self, |it| it.write(id))];
        }
        let Some(own) = (self.waiting.iter()).find(|it| it.id == id && it.version == version)
        else {
            return vec![after(self, |it| it.take_place(id, version))];
        };
        let is_away = own.version < own.called;
        if version == self.version || !(is_free || is_away) {
            return Vec::new();
        }
        let answer = |under| {
            after(self, |it| {
                it.holder = it.holder.or((it.first == Some(id)).then_some(phone));
                it.phones[phone] = Some((under, it.version));
                it.sent.insert((under, it.version));
            })
        };
        [id, (phone, self.version)].map(answer).into()
    }

    fn next(&self) -> Vec<Self> {
        let mut next = Vec::from_iter((0..3).flat_map(|phone| self.moves(phone)));
        // A `finish` that waits at a box, for the present version, needs no more of its phone.
        for &(id, version) in &self.sent {
            if version == self.version && (self.first == Some(id) || self.holder == Some(id.0)) {
                next.push(after(self, |it| it.write(id)));
            }
        }
        if next.is_empty() && self.phones != [None; 3] {
            assert!(self.first.is_some() && !self.has_lapsed, "stuck: {self:?}");
            next.push(after(self, |it| {
                (it.has_lapsed, it.lapses) = (true, it.lapses + 1)
            }));
        }
        for &(id, version) in &self.sent {
            next.push(after(self, |it| it.take_place(id, version)));
        }
        for phone in (0..3).filter(|it| self.phones[*it].is_some()) {
            next.push(after(self, |it| {
                (it.phones[phone], it.left) = (None, it.left + 1)
            }));
        }
        next
    }
}

fn a_needless_lapse(flaw: Option<Flaw>) -> Option<World> {
    let phones = [0, 1, 2].map(|phone| Some(((phone, 0), 0)));
    let start = World {
        flaw,
        // All have lost to a fourth.
        version: 1,
        phones,
        sent: phones.into_iter().flatten().collect(),
        ..World::default()
    };
    search(start, World::next, |it| it.lapses > it.left)
}

#[test]
fn no_more_turns_lapse_than_phones_leave() {
    assert_eq!(a_needless_lapse(None), None);
}

#[test]
fn more_do_if_a_place_forgets_that_it_has_had_a_ticket() {
    for flaw in [Flaw::LapseCallsNobody, Flaw::TurnEndsThePlace] {
        assert!(a_needless_lapse(Some(flaw)).is_some(), "{flaw:?}");
    }
}
