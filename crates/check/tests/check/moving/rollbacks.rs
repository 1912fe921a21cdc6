//! A move on TPMs, while the custodians of either fleet reopen it, with or without giving up exactness.
//!
//! Each of two phones runs an app that names the record, or a released one that goes by its version. Whatever a phone has
//! sent, and whatever the old fleet has signed, may be delivered at any later time. Guesses are in the other model.

use super::explore;

const LAST_VERSION: u8 = 1;
const LAST_OPENING: u8 = 2;

/// A rule that is left out.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    SaysParkedAtOnce,
    LeavesByVersionAfterARollback,
    NameLacksTheOpening,
    NoticeEndsANamedCopy,
    ParkEndsANamedCopy,
    IdentityEndsAnyCopy,
    IdentityEndsItsOwnVersion,
    VouchesAtOnce,
    TellsOfALockAtOnce,
    ChangesWhatIsAnnounced,
    IdentifiesAnAnnouncedLock,
    WithdrawsAboveTheFloor,
    LeavesUnderAnOldAnnouncement,
}

/// Whether the log has passed the last entry that a leaving could take under an announcement, and whether the floors have.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Age {
    #[default]
    Fresh,
    Old,
    Lasting,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Fate {
    #[default]
    Here,
    Left,
    Locked,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Record {
    version: u8,
    /// Each has its own password. This is the opening in which it was written.
    password: u8,
}

/// An opening and a version.
type Name = (u8, u8);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Parked {
    record: Record,
    name: Option<Name>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Phone {
    #[default]
    Idle,
    Located(u8, Option<Name>),
    Parking(Parked),
    Leaving(Parked),
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Successor {
    copy: Option<Parked>,
    has_arrived: bool,
    is_locked: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct World {
    /// The old fleet's record and what became of it, now and as an order could bring them back.
    old: (Record, Fate),
    old_floor: (Record, Fate),
    /// The record whose leaving is announced. One box may have logged that leaving, and an order may choose its copy.
    stray: Option<Record>,
    /// What the old fleet's head says of that.
    announced: Option<Age>,
    opening: u8,
    was_inexact: bool,
    new: Successor,
    new_floor: Successor,
    /// The copy was parked below that floor.
    is_lasting: bool,
    phones: [Phone; 2],
    /// What someone has kept: a bit for each version with a voucher, the highest notice, and an identity with the copy that it names.
    vouchers: u8,
    notice: u8,
    notice_of_a_lock: bool,
    identity: Option<(Name, Option<Parked>)>,
}

impl World {
    fn park(&mut self, copy: Option<Parked>) {
        (self.new.copy, self.is_lasting) = (copy, false);
        // A released app's copy gets a random name.
        if let (Some(Parked { name: None, .. }), Some((_, named))) = (copy, &mut self.identity) {
            named.take_if(|it| it.name.is_none());
        }
    }

    fn successors(self, bug: Option<Bug>) -> Vec<Self> {
        let (has, mut all) = (|it| bug == Some(it), Vec::new());
        let mut step = |is_possible: bool, change: &dyn Fn(&mut Self)| {
            if is_possible {
                all.push(self);
                change(all.last_mut().unwrap());
            }
        };
        let (record, is_here) = (self.old.0, self.old.1 == Fate::Here);
        let name = match has(Bug::NameLacksTheOpening) {
            true => (0, record.version),
            false => (self.opening, record.version),
        };

        let is_bound = self.announced.is_some() && !has(Bug::ChangesWhatIsAnnounced);
        step(
            is_here && record.version < LAST_VERSION && !is_bound,
            &|it| (it.old.0.version, it.old.0.password) = (record.version + 1, it.opening),
        );
        let is_fresh = self.announced == Some(Age::Fresh);
        step(is_here && is_fresh && self.stray == Some(record), &|it| {
            (it.old.1, it.announced, it.stray) = (Fate::Left, None, None)
        });
        step(is_fresh, &|it| it.announced = Some(Age::Old));
        let may_withdraw = self.announced == Some(Age::Lasting)
            || self.announced == Some(Age::Old) && has(Bug::WithdrawsAboveTheFloor);
        step(is_here && may_withdraw, &|it| it.announced = None);
        step(is_here, &|it| it.old.1 = Fate::Locked);
        step(true, &|it| {
            it.old_floor = it.old;
            if !is_here {
                (it.stray, it.announced) = (None, None);
            } else if !is_fresh {
                (it.stray, it.announced) = (None, self.announced.and(Some(Age::Lasting)));
            }
        });
        let stray = self.stray.map(|it| ((it, Fate::Left), true));
        let copies = [(self.old, false), (self.old_floor, true)];
        for (copy, is_inexact) in copies.into_iter().chain(stray) {
            step(self.opening < LAST_OPENING, &|it| {
                // Any announcement that the copy has binds more, and no command of an earlier era counts.
                (it.old, it.old_floor, it.stray, it.announced) = (copy, copy, None, None);
                it.opening += 1;
                it.was_inexact |= is_inexact;
            });
        }
        step(is_here, &|it| it.identity = Some((name, it.new.copy)));
        let may_tell = self.announced.is_none() || has(Bug::IdentifiesAnAnnouncedLock);
        step(self.old.1 == Fate::Locked && may_tell, &|it| {
            it.identity = Some(((self.opening, u8::MAX), it.new.copy))
        });

        step(self.notice_of_a_lock && !self.new.has_arrived, &|it| {
            it.park(None);
            it.new.is_locked = true;
        });
        step(true, &|it| (it.new_floor, it.is_lasting) = (it.new, true));
        step(true, &|it| (it.new, it.is_lasting) = (it.new_floor, true));
        let parked = self.new.copy.filter(|_| !self.new.has_arrived);
        // The name of the record for which the copy must make way.
        let outdated_by = (self.identity)
            .filter(|(_, named)| *named == parked || has(Bug::IdentityEndsAnyCopy))
            .map(|(name, _)| name)
            .filter(|name| parked.is_some_and(|it| it.name != Some(*name)));
        if let Some(copy) = parked {
            let version = copy.record.version;
            step(self.vouchers >> version & 1 == 1, &|it| {
                it.new.has_arrived = true
            });
            let heeds = copy.name.is_none() || has(Bug::NoticeEndsANamedCopy);
            step(heeds && version < self.notice, &|it| it.park(None));
            let ends = |(_, its): Name| its != version || has(Bug::IdentityEndsItsOwnVersion);
            step(outdated_by.is_some_and(ends), &|it| it.park(None));
        }

        for (number, phone) in self.phones.into_iter().enumerate() {
            match phone {
                Phone::Idle => [None, Some(name)].into_iter().for_each(|name| {
                    step(is_here, &|it| {
                        it.phones[number] = Phone::Located(record.version, name)
                    })
                }),
                Phone::Located(version, name) => step(is_here, &|it| {
                    let record = Record { version, ..record };
                    it.phones[number] = Phone::Parking(Parked { record, name })
                }),
                Phone::Parking(own) => {
                    let is_its_own = |it: Parked| {
                        it.record.version == own.record.version
                            && own.name.is_none_or(|_| it.name == own.name)
                    };
                    let may_go = self.is_lasting || has(Bug::SaysParkedAtOnce);
                    step(parked.is_some_and(is_its_own) && may_go, &|it| {
                        it.phones[number] = Phone::Leaving(own)
                    });
                }
                Phone::Leaving(own) => {
                    let is_the_same = match own.name {
                        Some(its) => its == name,
                        None if self.was_inexact && !has(Bug::LeavesByVersionAfterARollback) => {
                            false
                        }
                        None => own.record.version == record.version,
                    };
                    step(is_here && is_the_same, &|it| {
                        it.stray = Some(record);
                        if self.announced.is_none() || !has(Bug::LeavesUnderAnOldAnnouncement) {
                            it.announced = Some(Age::Fresh);
                        }
                    });
                }
            }
            if let Phone::Parking(own) | Phone::Leaving(own) = phone {
                let evicts = |old: Parked| match own.name {
                    Some(_) => outdated_by == own.name,
                    None if old.name.is_some() && !has(Bug::ParkEndsANamedCopy) => false,
                    None => own.record.version > old.record.version,
                };
                let is_free = !self.new.has_arrived && !self.new.is_locked;
                step(is_free && parked.is_none_or(evicts), &|it| {
                    it.park(Some(own))
                });
                // A released app's later move replaces its like, and does not wait anew.
                let is_its_like = |old: Parked| {
                    (old.name, own.name, old.record.version) == (None, None, own.record.version)
                };
                step(parked.is_some_and(is_its_like), &|it| {
                    it.park(Some(own));
                    it.is_lasting = self.is_lasting;
                });
            }
        }
        // Whoever has these can do no less than without them. The phones are alike.
        for it in &mut all {
            it.notice = it.notice.max(it.old.0.version);
            let signs = |fate, bug| it.old_floor.1 == fate || has(bug) && it.old.1 == fate;
            it.vouchers |= u8::from(signs(Fate::Left, Bug::VouchesAtOnce)) << it.old.0.version;
            it.notice_of_a_lock |= signs(Fate::Locked, Bug::TellsOfALockAtOnce);
            it.phones.sort();
        }
        all
    }

    fn check(self) -> Result<(), &'static str> {
        match (self.old, self.new.copy.map(|it| it.record)) {
            ((_, Fate::Here), _) if self.new.has_arrived => Err("an account in both fleets"),
            ((_, Fate::Here), _) if self.new.is_locked => Err("a lock that was undone"),
            ((_, Fate::Here | Fate::Locked), _) => Ok(()),
            ((record, _), Some(copy)) if copy == record => Ok(()),
            ((record, _), Some(copy)) if copy.version == record.version => {
                Err("an undone password")
            }
            _ => Err("a lost record"),
        }
    }
}

#[test]
fn no_order_in_either_fleet_loses_a_record_that_moves_or_brings_an_undone_password() {
    let worlds = explore(|it: World| it.check().map(|()| it.successors(None))).unwrap();
    println!("{} states", worlds.len());
    // Each app moves, and a rollback is no obstacle for one that names the record.
    for (is_named, was_inexact) in [(false, false), (true, false), (true, true)] {
        assert!(worlds.iter().any(|it| {
            let is_so = |copy: Parked| copy.name.is_some() == is_named && copy.record.password > 0;
            it.old.1 == Fate::Left
                && it.new.has_arrived
                && it.was_inexact == was_inexact
                && it.new.copy.is_some_and(is_so)
        }));
    }
}

#[test]
fn each_rule_for_rollbacks_is_needed() {
    for bug in [
        Bug::SaysParkedAtOnce,
        Bug::LeavesByVersionAfterARollback,
        Bug::NameLacksTheOpening,
        Bug::NoticeEndsANamedCopy,
        Bug::ParkEndsANamedCopy,
        Bug::IdentityEndsAnyCopy,
        Bug::IdentityEndsItsOwnVersion,
        Bug::VouchesAtOnce,
        Bug::TellsOfALockAtOnce,
        Bug::ChangesWhatIsAnnounced,
        Bug::IdentifiesAnAnnouncedLock,
        Bug::WithdrawsAboveTheFloor,
        Bug::LeavesUnderAnOldAnnouncement,
    ] {
        let found = explore(|it: World| it.check().map(|()| it.successors(Some(bug))));
        assert!(found.is_err(), "{bug:?}");
    }
}

/// A name in the old fleet, which released apps enroll and erase while another app has it leave with no record.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Bare {
    /// Its version, which is odd while it has a record, and whether it has left.
    now: (u8, bool),
    floor: (u8, bool),
    /// No order undoes the naming of a successor.
    has_a_successor: bool,
    was_inexact_since: bool,
    has_a_voucher: bool,
}

impl Bare {
    /// Each of the three flags leaves a rule out.
    fn successors(self, [if_used, with_no_successor, enrolls]: [bool; 3]) -> Vec<Self> {
        let ((version, has_left), mut all) = (self.now, [self; 6]);
        let is_barred = version == 0 && self.was_inexact_since && !enrolls;
        all[0].now.0 += u8::from(!has_left && !is_barred && version < 4);
        all[1].now.1 |= version % 2 == 0;
        all[2].floor = self.now;
        (all[3].now, all[3].was_inexact_since) = (self.floor, self.has_a_successor);
        all[4].has_a_successor = true;
        let needs_no_wait =
            (version == 0 || if_used) && (self.has_a_successor || with_no_successor);
        all[5].has_a_voucher |= self.floor.1 || has_left && needs_no_wait;
        all.into()
    }
}

#[test]
fn a_name_that_was_never_used_gets_its_voucher_at_once_and_no_record_after_it() {
    let explored = |bugs| {
        explore(|it: Bare| match it.has_a_voucher && it.now.0 % 2 == 1 {
            true => Err("an account in both fleets"),
            false => Ok(it.successors(bugs)),
        })
    };
    let worlds = explored([false; 3]).unwrap();
    assert!(worlds.iter().any(|it| it.has_a_voucher && !it.floor.1));
    for bug in 0..3 {
        assert!(explored(std::array::from_fn(|it| it == bug)).is_err());
    }
}
