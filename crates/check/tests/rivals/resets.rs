//! A reset may hear `changed` and never be stored. The history checker judges every way in which that can come about.
//!
//! Phones leave at any time, and the first, whose place it follows, may repeat its call.
//! Boxes lag, places lapse, and any `finish` may commit
//! at any time, again and again. The password in force is seen after each event, so a false answer cannot hide.

use std::collections::{BTreeSet, HashSet};

use hushvault_check::history::{Call, Got, Line};

use crate::{after, search};

type Version = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Flaw {
    AnyCopyIsWord,
    RepeatKeepsItsPlace,
    EveryTicketHasWaited,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Finish {
    phone: u8,
    version: Version,
    ticket: Ticket,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Ticket {
    Plain,
    /// Its `open` waited for that version to take effect.
    Waited,
    /// It answered an earlier `finish`.
    HandedOn,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Event {
    Begins(u8),
    Ends(u8, Got),
    TakesEffect(u8),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    flaw: Option<Flaw>,
    /// The phone that made each version after the first.
    makers: Vec<u8>,
    outlived: Option<Version>,
    /// The first phone's place.
    before: Option<Version>,
    /// That of each call that is under way.
    latest: [Option<Finish>; 3],
    sent: BTreeSet<Finish>,
    events: Vec<Event>,
}

impl World {
    fn version(&self) -> Version {
        self.makers.len() as Version
    }

    fn calls(&self, phone: u8) -> usize {
        (self.events.iter().filter(|it| **it == Event::Begins(phone))).count()
    }

    fn send(&mut self, phone: u8, version: Version, ticket: Ticket) {
        let finish = Finish {
            phone,
            version,
            ticket,
        };
        self.latest[usize::from(phone)] = Some(finish);
        self.sent.insert(finish);
    }

    fn end(&mut self, phone: u8, result: Got) {
        self.latest[usize::from(phone)] = None;
        self.events.push(Event::Ends(phone, result));
    }

    fn renewed(&self, before: Version, finish: Finish) -> Version {
        match self.flaw {
            Some(Flaw::RepeatKeepsItsPlace) => before,
            _ => before.max(finish.version + u8::from(finish.ticket == Ticket::Plain)),
        }
    }

    fn take_place(&mut self, finish: Finish) {
        let Finish {
            phone,
            version,
            ticket,
        } = finish;
        let is_word = version == self.version() || self.flaw == Some(Flaw::AnyCopyIsWord);
        if phone == 0 && !self.makers.contains(&phone) {
            let new = if ticket == Ticket::Waited || self.flaw == Some(Flaw::EveryTicketHasWaited) {
                version
            } else {
                self.version() + 1
            };
            let before = self.before.unwrap_or(new);
            self.before = Some(self.renewed(before, finish));
        } else if self.makers.last() == Some(&phone) && is_word {
            self.outlived = Some(self.version());
        }
    }

    fn answers(&self, finish: Finish, next: &mut Vec<Self>) {
        let (phone, before) = (finish.phone, self.before.filter(|_| finish.phone == 0));
        next.push(after(self, |it| it.end(phone, Got::Unknown)));
        let is_behind = finish.version < self.version();
        let is_overwritten =
            before.is_some_and(|it| Some(self.renewed(it, finish)) <= self.outlived);
        if self.makers.contains(&phone) || is_behind && is_overwritten {
            next.push(after(self, |it| it.end(phone, Got::Changed)));
        }
        if is_behind && !self.makers[..self.makers.len() - 1].contains(&phone) {
            next.push(after(self, |it| {
                it.send(phone, it.version(), Ticket::HandedOn)
            }));
        }
    }

    fn next(&self) -> Vec<Self> {
        // Once it is stored, its answer is true.
        if self.makers.contains(&0) && !self.events.contains(&Event::Ends(0, Got::Changed)) {
            return Vec::new();
        }
        let mut next = vec![after(self, |it| it.before = None)];
        for phone in 0..3 {
            let oldest = match (self.latest[usize::from(phone)], self.calls(phone)) {
                (Some(finish), _) => {
                    self.answers(finish, &mut next);
                    continue;
                }
                // The other two are alike, so they begin in order.
                (None, 0) if phone < 2 || self.calls(1) > 0 => self.version().saturating_sub(1),
                // A repeat has recalled its id, and heard the version.
                (None, 1)
                    if phone == 0
                        && self.events.contains(&Event::Ends(0, Got::Unknown))
                        && !self.makers.contains(&0) =>
                {
                    self.version()
                }
                _ => continue,
            };
            let begun = after(self, |it| it.events.push(Event::Begins(phone)));
            next.extend(
                begun
                    .writes()
                    .map(|it| after(&it, |it| it.send(phone, it.version(), Ticket::Waited))),
            );
            next.extend(
                (oldest..=self.version())
                    .map(|version| after(&begun, |it| it.send(phone, version, Ticket::Plain))),
            );
        }
        for &finish in &self.sent {
            next.push(after(self, |it| it.take_place(finish)));
        }
        next.extend(self.writes());
        next
    }

    fn writes(&self) -> impl Iterator<Item = Self> {
        let can_win =
            |it: &&Finish| it.version == self.version() && !self.makers.contains(&it.phone);
        self.sent.iter().filter(can_win).map(|finish| {
            after(self, |it| {
                it.makers.push(finish.phone);
                // The others' can do nothing any more.
                it.sent.retain(|it| it.phone == 0 || it == finish);
                it.events.push(Event::TakesEffect(finish.phone));
            })
        })
    }

    /// A repeat is judged alone, since its recall found that its first call had done nothing.
    fn history(&self) -> Vec<Line> {
        let call = |at: usize, password: Option<u8>, result| Call {
            start_us: at as u64,
            end_us: at as u64,
            password: password.map(|it| it.to_string()),
            key: Some("00".into()),
            result,
            ..Call::default()
        };
        let (mut password, mut resets) = (9, [None, None, None]);
        let mut lines = vec![Line::Enroll(call(0, Some(password), Got::Enrolled))];
        for (event, at) in self.events.iter().zip((1..).step_by(2)) {
            match *event {
                Event::Begins(phone) => {
                    resets[usize::from(phone)] = Some(Call {
                        new_password: Some(phone.to_string()),
                        ..call(at, None, Got::Unknown)
                    })
                }
                Event::Ends(phone, result) => {
                    let reset: &mut Call = resets[usize::from(phone)].as_mut().unwrap();
                    (reset.end_us, reset.result) = (at as u64, result);
                }
                Event::TakesEffect(phone) => password = phone,
            }
            lines.push(Line::Recover(call(at + 1, Some(password), Got::Key)));
        }
        lines.extend(resets.into_iter().flatten().map(Line::Reset));
        lines
    }
}

/// Also gives how many histories had a `changed` that was never stored.
fn a_false_answer(flaw: Option<Flaw>) -> (Option<World>, usize) {
    let mut judged = HashSet::new();
    let is_false = |world: &World| {
        world.latest == [None; 3]
            && world.events.contains(&Event::Ends(0, Got::Changed))
            && judged.insert(world.events.clone())
            && !hushvault_check::lines(world.history())
                .violations
                .is_empty()
    };
    let found = search(
        World {
            flaw,
            ..World::default()
        },
        World::next,
        is_false,
    );
    (found, judged.len())
}

#[test]
#[ignore = "slow"]
fn no_reset_hears_anything_false() {
    let (found, unstored) = a_false_answer(None);
    assert!(found.is_none() && unstored > 0, "{found:?}");
}

#[test]
#[ignore = "slow"]
fn one_does_if_any_condition_is_left_out() {
    for flaw in [
        Flaw::AnyCopyIsWord,
        Flaw::RepeatKeepsItsPlace,
        Flaw::EveryTicketHasWaited,
    ] {
        assert!(a_false_answer(Some(flaw)).0.is_some(), "{flaw:?}");
    }
}
