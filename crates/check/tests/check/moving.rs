//! Every interleaving of a move between two fleets, with three guesses in place of ten.
//!
//! Two phones move one account, and either may stop for good at any step. Whatever they have sent may be delivered at any
//! later time. Meanwhile the owner changes the password or the key, and an attacker with tokens guesses at both fleets.

mod rollbacks;

use std::collections::{HashSet, VecDeque};
use std::hash::Hash;

const GUESSES: u8 = 3;
const LAST_VERSION: u8 = 3;

/// A rule that is left out.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    ComparesWithAParkedRecord,
    LateCopyEvicts,
    LeavesBeforeParking,
    LeavesFromAnyVersion,
    VouchesBeforeSettling,
    TakesAnyPredecessor,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Record {
    key: u8,
    password: u8,
    version: u8,
}

/// A key and a version, as a parking id has them.
type Destination = (u8, u8);

impl Record {
    fn destination(self) -> Destination {
        (self.key, self.version)
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Phone {
    #[default]
    Idle,
    Located(u8),
    Parking(Record),
    Leaving(Record),
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct World {
    /// The last that the owner wrote. The old fleet has it until it leaves.
    record: Record,
    /// Wrong guesses that the old fleet has tallied, and whether a lane holds another.
    tallied: u8,
    is_held: bool,
    left: Option<Destination>,
    is_fenced: bool,
    /// The best that anyone has.
    voucher: Option<(Destination, u8)>,
    parked: Option<Record>,
    /// The new fleet's count, once the parked record is in force.
    arrived: Option<u8>,
    phones: [Phone; 2],
    verdicts: u8,
}

impl World {
    fn successors(self, bug: Option<Bug>) -> Vec<Self> {
        let (has, mut all) = (|it| bug == Some(it), Vec::new());
        let mut step = |is_possible: bool, change: &dyn Fn(&mut Self)| {
            if is_possible {
                all.push(self);
                change(all.last_mut().unwrap());
            }
        };
        let is_open = self.tallied < GUESSES;
        let is_here = is_open && self.left.is_none();

        step(is_open && !self.is_fenced && !self.is_held, &|it| {
            (it.is_held, it.verdicts) = (true, it.verdicts + 1)
        });
        step(self.is_held, &|it| {
            (it.is_held, it.tallied) = (false, it.tallied + 1)
        });
        for (key, password) in [(1, 0), (0, 1)] {
            step(is_here && self.record.version < LAST_VERSION, &|it| {
                it.record.key ^= key;
                it.record.password ^= password;
                it.record.version += 1;
            });
        }
        if let Some(to) = self.left {
            step(true, &|it| it.is_fenced = true);
            let is_settled = self.is_fenced && !self.is_held || has(Bug::VouchesBeforeSettling);
            step(is_open && is_settled, &|it| {
                it.voucher = it.voucher.or(Some((to, it.tallied)))
            });
        }

        match (self.parked, self.arrived) {
            (_, Some(wrong)) => step(wrong < GUESSES, &|it| {
                (it.arrived, it.verdicts) = (Some(wrong + 1), it.verdicts + 1)
            }),
            (Some(parked), None) => {
                let fits = self.voucher.filter(|(to, _)| *to == parked.destination());
                step(true, &|it| it.arrived = fits.map(|(_, wrong)| wrong));
                step(has(Bug::TakesAnyPredecessor), &|it| it.arrived = Some(0));
                step(has(Bug::ComparesWithAParkedRecord), &|it| it.verdicts += 1);
            }
            (None, None) => {}
        }

        for (number, phone) in self.phones.into_iter().enumerate() {
            match phone {
                Phone::Idle => step(is_here, &|it| {
                    it.phones[number] = Phone::Located(it.record.version)
                }),
                Phone::Located(version) => step(is_here, &|it| {
                    it.phones[number] = Phone::Parking(Record {
                        version,
                        ..it.record
                    })
                }),
                Phone::Parking(copy) => {
                    let is_parked =
                        self.parked.map(Record::destination) == Some(copy.destination());
                    step(is_parked || has(Bug::LeavesBeforeParking), &|it| {
                        it.phones[number] = Phone::Leaving(copy)
                    });
                }
                Phone::Leaving(copy) => {
                    let is_same =
                        copy.version == self.record.version || has(Bug::LeavesFromAnyVersion);
                    step(is_here && is_same && copy.key == self.record.key, &|it| {
                        it.left = Some(copy.destination())
                    });
                }
            }
            if let Phone::Parking(copy) | Phone::Leaving(copy) = phone {
                let evicts = |old: Record| {
                    old.destination() != copy.destination()
                        && (copy.version >= old.version || has(Bug::LateCopyEvicts))
                };
                step(
                    self.arrived.is_none() && self.parked.is_none_or(evicts),
                    &|it| it.parked = Some(copy),
                );
            }
        }
        all
    }

    fn check(self) -> Result<(), &'static str> {
        let is_parked = |to| self.parked == Some(self.record) && to == self.record.destination();
        if self.verdicts > GUESSES {
            Err("a guess too many")
        } else if self.arrived.is_some_and(|wrong| wrong != self.verdicts) {
            Err("a false count")
        } else if !self.left.is_none_or(is_parked) {
            Err("a lost record")
        } else {
            Ok(())
        }
    }
}

/// Every world that follows from the first, unless one of them is at fault.
fn explore<W: Copy + Default + Eq + Hash>(
    successors: impl Fn(W) -> Result<Vec<W>, &'static str>,
) -> Result<HashSet<W>, &'static str> {
    let (mut seen, mut next) = (HashSet::new(), VecDeque::from([W::default()]));
    while let Some(world) = next.pop_front() {
        next.extend(successors(world)?.into_iter().filter(|it| seen.insert(*it)));
    }
    Ok(seen)
}

#[test]
fn no_interleaving_of_a_move_loses_a_record_or_changes_the_count() {
    let worlds = explore(|it: World| it.check().map(|()| it.successors(None))).unwrap();
    println!("{} states", worlds.len());
    for carried in 0..GUESSES {
        let ends_locked = |it: &World| it.tallied == carried && it.arrived == Some(GUESSES);
        assert!(worlds.iter().any(ends_locked));
    }
}

#[test]
fn each_rule_of_a_move_is_needed() {
    for (bug, harm) in [
        (
            Bug::ComparesWithAParkedRecord,
            &["a guess too many", "a false count"][..],
        ),
        (Bug::LateCopyEvicts, &["a lost record"]),
        (Bug::LeavesBeforeParking, &["a lost record"]),
        (Bug::LeavesFromAnyVersion, &["a lost record"]),
        (
            Bug::VouchesBeforeSettling,
            &["a guess too many", "a false count"],
        ),
        (
            Bug::TakesAnyPredecessor,
            &["a guess too many", "a false count"],
        ),
    ] {
        let found = explore(|it: World| it.check().map(|()| it.successors(Some(bug)))).err();
        assert!(
            found.is_some_and(|it| harm.contains(&it)),
            "{bug:?}: {found:?}"
        );
    }
}
