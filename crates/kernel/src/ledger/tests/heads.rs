//! Heads: their bytes, and what a log makes of one that a command carries.

use hushvault_protocol::MAX_VERSION;

use super::*;
use crate::base::hardware::Position;
use crate::base::tuning::HEAD_BYTES;
use crate::fixtures::MemoryDisk;
use crate::ledger::head::{Head, HeadRules};
use crate::ledger::last_tallies::{GENERATION, LastTallies, TallyPositions};
use crate::ledger::moves::{Parking, Transit};
use crate::ledger::rulings::Known;
use crate::ledger::stamps::{CarriedHeads, Stamp};
use crate::ledger::tallies::Tag;
use crate::store::segments::Heads;

impl Ledgers {
    fn head(&self) -> Head {
        self.home().head_of(self.account)
    }

    fn shed(&mut self, disk: &mut MemoryDisk) {
        self.logs[self.account.home()].shed_everything(disk, &self.keys);
        assert!(self.home().recent_head(self.account).is_none());
    }

    /// It was made when the head was loaded.
    fn tally_carrying(&mut self, number: u64, head: &Head) -> Ruling {
        let tally = Command::Tally(Tally {
            account: self.account,
            wrong: WrongTry {
                id: id(number),
                lane: 0,
            },
            held: Position::GENESIS,
            order: [0, 1, 2, 3, 4],
        });
        let home = &mut self.logs[self.account.home()];
        home.assume_stamped((tally, Some(head)), [head.now; LOGS], &self.keys)
    }

    /// Each head of an account that is changed three times, and then locked and closed.
    fn whole_life(has_tags: bool) -> Vec<Head> {
        let (mut ledgers, mut heads) = (Self::new(), Vec::new());
        for number in 0..10 {
            heads.push(ledgers.head());
            if (6..9).contains(&number) {
                assert!(ledgers.change(number as u16 - 5));
            }
            let tally = Tally {
                account: ledgers.account,
                wrong: WrongTry {
                    id: id(number),
                    lane: number as u8 % LOGS as u8,
                },
                held: Position::GENESIS,
                order: [0, 1, 2, 3, 4],
            };
            ledgers.commit_at_home(match has_tags {
                true => Command::TaggedTally(tally, Tag([number as u8; _])),
                false => Command::Tally(tally),
            });
        }
        heads.push(ledgers.head());
        ledgers.commit_at_home(Command::Close(ledgers.head().closure().unwrap()));
        heads.extend([ledgers.head()]);
        heads
    }
}

#[test]
fn a_head_comes_back_from_its_bytes_and_from_no_part_of_them() {
    let heads = [false, true].map(Ledgers::whole_life).concat();
    let lengths = Vec::from_iter(heads.iter().map(|head| head.to_bytes().len()));
    assert_eq!(lengths[..6], [1, 10, 18, 27, 35, 44]);
    for head in heads {
        let (bytes, parse) = (head.to_bytes(), |it: &[u8]| {
            Head::from_bytes(head.account, head.now, it)
        });
        assert_eq!(parse(&bytes).as_ref(), Some(&head));
        assert!((1..bytes.len()).all(|len| parse(&bytes[..len]).is_none()));
        assert!(parse(&[&bytes[..], &[0]].concat()).is_none());
    }
}

/// A longer row would stop every box. No log reaches index 2^49, which takes 17,000 years at a thousand entries a second.
#[test]
fn the_largest_head_fits_a_row_and_is_no_larger_than_the_tuning_assumes() {
    for (count, index) in [(9, (1 << 49) - 1), (10, u64::MAX)] {
        let mut head = Ledgers::whole_life(true).swap_remove(count);
        assert_eq!(head.tallies.1.iter().flatten().count(), count % 10);
        for tally in head.tallies.0.iter_mut().skip(5) {
            let era = u32::MAX;
            tally.shuts = Some((4, Stamp { era, index }));
        }
        let past = head.past.as_mut().unwrap();
        let (by, from) = (id(0), u16::MAX);
        (past.version, past.fenced, head.record) = (from, from, Some(from));
        past.unsettled = Some(crate::ledger::versions::Maker::Change { by, from });
        head.untold.0 = u8::MAX;
        head.transit = Some(Transit::Parked(Parking {
            voucher: postcard::from_bytes(&[0; 64]).unwrap(),
            version: from,
        }));
        head.older_write = Some(by);
        let (bytes, mut heads) = (head.to_bytes(), CarriedHeads::default());
        assert!(bytes.len() <= u8::MAX.into(), "{}", bytes.len());
        heads.push(&head);
        assert!(heads.bytes() <= HEAD_BYTES, "{}", heads.bytes());

        // A deletion leaves an announcement beside a write that is not settled. No change begins beside one.
        let (mut leaving, parking) = (head.clone(), head.parking().unwrap());
        leaving.transit = Some(Transit::Announced(u64::MAX, Some(parking.voucher.0)));
        leaving.past.as_mut().unwrap().unsettled = Some(crate::ledger::versions::Maker::Deletion);
        assert!(leaving.to_bytes().len() <= bytes.len());

        // Nothing is parked beside a write that is not settled.
        head.transit = head.parking().map(|it| Transit::Named(it, u64::MAX));
        (head.past.as_mut().unwrap().unsettled, head.untold.0) = (None, 0);
        assert!(head.to_bytes().len() <= bytes.len());

        // Only a head with ten tallies is dated beside one.
        let change = crate::ledger::versions::Maker::Change { by, from };
        head.past.as_mut().unwrap().unsettled = Some(change).filter(|_| count == 10);
        head.transit = head.parking().map(|it| Transit::Left(it.voucher.1));
        (head.record, head.dated) = (None, Some(u64::MAX));
        assert!(head.to_bytes().len() <= u8::MAX.into());
        let again = Head::from_bytes(head.account, head.now, &head.to_bytes());
        assert_eq!(again.unwrap().dated, head.dated);
    }
}

#[test]
fn a_date_comes_back_beside_any_other_fields_of_a_head_with_no_record() {
    use crate::ledger::versions::Maker;
    let (by, from) = (id(0), u16::MAX);
    let writes = [Maker::Change { by, from }, Maker::Deletion].map(Some);
    let left = Transit::Left(postcard::from_bytes(&[9; 16]).unwrap());
    let arrived = Transit::Arrived(postcard::from_bytes(&[9; 16]).unwrap());
    let lives = [false, true].map(Ledgers::whole_life).concat();
    for mut head in lives.into_iter().filter(|it| !it.is_closed) {
        head.record = None;
        for (unsettled, untold) in writes
            .into_iter()
            .flat_map(|it| [(it, 0), (it, 7)])
            .chain([(None, 0)])
        {
            if let Some(past) = &mut head.past {
                (past.unsettled, head.untold.0) = (unsettled, untold);
            }
            for transit in [None, Some(left), Some(arrived)] {
                (head.transit, head.dated) = (transit, None);
                let undated = head.to_bytes();
                for index in [1, 7, 127, 128, 1 << 49, u64::MAX] {
                    head.dated = Some(index);
                    let bytes = head.to_bytes();
                    assert!(bytes.len() <= u8::MAX.into());
                    let again = Head::from_bytes(head.account, head.now, &bytes);
                    assert_eq!(again.as_ref(), Some(&head));
                    assert!(HeadRules.can_follow(&undated, &bytes));
                    assert!(HeadRules.can_follow(&bytes, &undated));
                }
            }
        }
    }
}

#[test]
fn a_merge_lets_no_tag_change_while_the_account_has_a_guess() {
    let older = Ledgers::whole_life(true).swap_remove(3);
    for tag in [None, Some(Tag([9; _]))] {
        let mut newer = older.clone();
        newer.tallies.1[1] = tag;
        assert!(!HeadRules.can_follow(&older.to_bytes(), &newer.to_bytes()));
    }
}

#[test]
fn a_merge_lets_a_head_follow_only_those_that_came_before_it() {
    for life in [false, true].map(Ledgers::whole_life) {
        let heads = Vec::from_iter(life.iter().map(Head::to_bytes));
        for (at, older) in heads.iter().enumerate() {
            for (later, newer) in heads.iter().enumerate() {
                assert_eq!(HeadRules.can_follow(older, newer), at <= later);
            }
            assert_eq!(HeadRules.is_closed(older), at + 1 == heads.len());
            assert!(!HeadRules.can_follow(older, &[0xff]));
        }
    }
}

#[test]
fn a_command_is_ruled_on_its_own_head_unless_memory_has_a_later_one() {
    let (mut ledgers, disk) = (Ledgers::new(), &mut MemoryDisk::default());
    (0..3).for_each(|number| ledgers.guess(0, number));
    ledgers.shed(disk);
    let stored = ledgers.home().read(disk, ledgers.account, None);
    let head = ledgers.home().head_from(&stored).unwrap();
    for (number, left) in [(3, 6), (4, 5), (3, 5)] {
        ledgers.tally_carrying(number, &head);
        assert_eq!(ledgers.standing(), Ok(left));
    }
}

#[test]
fn a_head_from_before_the_window_or_the_era_is_void_whatever_memory_has() {
    let window = Ledgers::new().home().window();
    for (entries, is_void) in [(window - 1, false), (window, true)] {
        let mut ledgers = Ledgers::new();
        let (head, home) = (ledgers.head(), ledgers.account.home());
        (0..entries).for_each(|_| ledgers.logs[home].begin_next_entry());
        assert_eq!(
            matches!(ledgers.tally_carrying(0, &head), Ruling::Void),
            is_void
        );
        assert_eq!(ledgers.standing(), Ok(9 + u8::from(is_void)));
    }
    let mut ledgers = Ledgers::new();
    let head = ledgers.head();
    ledgers.logs[head.account.home()].begin_next_era();
    assert!(matches!(ledgers.tally_carrying(0, &head), Ruling::Void));
}

#[test]
fn a_read_is_no_good_once_memory_has_dropped_a_later_change_unless_it_was_renewed() {
    let (mut ledgers, disk) = (Ledgers::new(), &mut MemoryDisk::default());
    let stored = ledgers.home().read(disk, ledgers.account, None);
    ledgers.guess(0, 0);
    let renewed = ledgers.home().renewed(&stored).unwrap();
    ledgers.shed(disk);
    assert!(ledgers.home().head_from(&stored).is_none());
    let head = ledgers.home().head_from(&renewed).unwrap();
    assert_eq!(head.standing(), Ok(9));
    assert!(ledgers.home().found(&head, &renewed).is_some());

    let behind = Ledgers::new();
    assert!(behind.home().head_from(&renewed).is_none());
}

#[test]
fn every_write_that_is_done_is_recognised_from_memory_and_from_the_disk() {
    let (mut ledgers, disk) = (Ledgers::new(), &mut MemoryDisk::default());
    assert!((1..MAX_VERSION).all(|from| ledgers.change(from)));
    for _ in 0..2 {
        for number in 0..=MAX_VERSION {
            let write = id(RIGHT + u64::from(number));
            let stored = ledgers.home().read(disk, ledgers.account, Some(write));
            let known = ledgers.home().head_from(&stored).unwrap().comparable(write);
            assert_eq!(
                known == Err(Known::Changed),
                (1..MAX_VERSION).contains(&number)
            );
        }
        ledgers.shed(disk);
    }
}

#[test]
fn a_last_tally_is_never_placed_too_early_and_an_old_one_waits_for_no_recent_one() {
    let (mut tallies, count) = (LastTallies::default(), 3 * GENERATION as u64 + 100);
    let at = |index| Position { term: 1, index };
    let both = |index| TallyPositions {
        tallied: at(index),
        held: at(index / 2),
    };
    (1..=count).for_each(|index| tallies.record((account(index), 0), both(index)));
    for index in 1..=count {
        let allowed = at(index)..=at(index.max(count - GENERATION as u64));
        let TallyPositions { tallied, held } = tallies.at_or_after((account(index), 0));
        assert!(
            allowed.contains(&tallied) && held >= at(index / 2),
            "{index}"
        );
    }
    let again = account(count - GENERATION as u64);
    tallies.record((again, 1), both(count + 1));
    assert_eq!(tallies.at_or_after((again, 1)), both(count + 1));
    tallies.forget_through(at(count + 9));
    assert_eq!(tallies.at_or_after((again, 2)).tallied, at(count + 9));
}
