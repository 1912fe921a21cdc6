//! Under endless writes, a recovery has its verdict within four `finish`es. Writes sit out a rest only for a phone that
//! has left, and at most twice for each version.
//!
//! Copies of any `finish` come at any time, at boxes that lag. A phone that stays is quicker than a rest's limit, and
//! its own box does not lag, so there is no clock.

use std::collections::BTreeSet;

use crate::{after, search};

type Version = u8;

const MOST_FINISHES: usize = 4;
const LAST_VERSION: Version = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Flaw {
    AsksForOneVersion,
    ItsBoxNamesTheVersion,
    OneVerdictEndsItForAll,
    VerdictIsForgotten,
    EachCopyRenewsIt,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Phone {
    /// The version of each `finish`.
    sent: BTreeSet<Version>,
    is_there: bool,
    /// What the line has noted, which is no version once it has had its verdict.
    asked: Option<Option<Version>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    flaw: Option<Flaw>,
    /// Resets rest at a first loss, and other writes at a second.
    free_losses: usize,
    version: Version,
    /// A box has let the next write go ahead.
    is_writing: bool,
    through: Version,
    has_lapsed: bool,
    /// At this version.
    lapses: u8,
    phones: [Phone; 2],
    has_one_left: bool,
}

impl World {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn is_resting(&self) -> bool {
        let mut asked = self.phones.iter().filter_map(|it| it.asked?);
        !self.has_lapsed && asked.any(|it| self.through - it < 2)
    }

    fn ask(&mut self, phone: usize, seen: Version) {
        let latest = if self.has(Flaw::ItsBoxNamesTheVersion) {
            seen
        } else {
            self.version
        };
        let through = latest + Version::from(!self.has(Flaw::AsksForOneVersion));
        match self.phones[phone].asked {
            Some(None) if !self.has(Flaw::VerdictIsForgotten) => return,
            _ => self.phones[phone].asked = Some(Some(through)),
        }
        if through > self.through || self.has(Flaw::EachCopyRenewsIt) {
            (self.through, self.has_lapsed) = (self.through.max(through), false);
        }
    }

    fn judge(&mut self, phone: usize) {
        let sent = &mut self.phones[phone].sent;
        if !sent.insert(self.version) {
            (self.phones[phone].is_there, self.phones[phone].asked) = (false, Some(None));
            self.has_lapsed |= self.has(Flaw::OneVerdictEndsItForAll);
        } else if sent.len() - 1 > self.free_losses {
            self.ask(phone, self.version);
        }
    }

    fn settle(&mut self) {
        (self.version, self.is_writing, self.lapses) = (self.version + 1, false, 0);
        self.has_lapsed &= self.version > self.through;
    }

    fn next(&self) -> Vec<Self> {
        let mut next = Vec::new();
        let is_awaited = |it: &Phone| it.is_there && it.asked.is_some();
        if self.is_writing {
            next.push(after(self, Self::settle));
        } else if !self.is_resting() {
            next.push(after(self, |it| it.is_writing = it.version < LAST_VERSION));
        } else if !self.phones.iter().any(is_awaited) {
            next.push(after(self, |it| {
                (it.has_lapsed, it.lapses) = (true, it.lapses + 1)
            }));
        }
        for (number, phone) in self.phones.iter().enumerate() {
            if phone.sent.is_empty() {
                next.push(after(self, |it| {
                    it.phones[number].is_there = it.phones[number].sent.insert(it.version)
                }));
            } else if phone.is_there {
                next.push(after(self, |it| it.judge(number)));
                next.push(after(self, |it| {
                    (it.phones[number].is_there, it.has_one_left) = (false, true)
                }));
            }
            if let Some(oldest) = phone.sent.iter().nth(self.free_losses) {
                let seen = oldest + 1..=self.version;
                next.extend(seen.map(|latest| after(self, |it| it.ask(number, latest))));
            }
        }
        next
    }
}

type Harm = fn(&World) -> bool;
const A_RECOVERY_FAILS: Harm =
    |world| (world.phones.iter()).any(|it| it.sent.len() > MOST_FINISHES);
const WRITES_WAIT_FOR_NOTHING: Harm = |world| world.lapses > 2 * u8::from(world.has_one_left);

fn find(harm: Harm, flaw: Option<Flaw>) -> Option<World> {
    [0, 1].into_iter().find_map(|free_losses| {
        let start = World {
            flaw,
            free_losses,
            ..World::default()
        };
        search(start, World::next, harm)
    })
}

#[test]
fn every_recovery_wins_and_writes_rest_only_so_long() {
    assert_eq!(find(A_RECOVERY_FAILS, None), None);
    assert_eq!(find(WRITES_WAIT_FOR_NOTHING, None), None);
}

#[test]
fn each_rule_of_a_rest_is_needed() {
    for (flaw, harm) in [
        (Flaw::AsksForOneVersion, A_RECOVERY_FAILS),
        (Flaw::ItsBoxNamesTheVersion, A_RECOVERY_FAILS),
        (Flaw::OneVerdictEndsItForAll, A_RECOVERY_FAILS),
        (Flaw::VerdictIsForgotten, WRITES_WAIT_FOR_NOTHING),
        (Flaw::ItsBoxNamesTheVersion, WRITES_WAIT_FOR_NOTHING),
        (Flaw::EachCopyRenewsIt, WRITES_WAIT_FOR_NOTHING),
    ] {
        assert!(find(harm, Some(flaw)).is_some(), "{flaw:?}");
    }
}
