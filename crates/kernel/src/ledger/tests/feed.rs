//! Which commands make events, and when a reader is told of a gap.

use super::*;
use crate::base::hardware::Position;
use crate::base::tuning::{FEED_BYTES, FEED_PAGE_EVENTS};
use crate::governance::amendment::CharterCommand;
use crate::ledger::feed::{Happening, Kind};

fn events(ledger: &Ledger, after: Position) -> Vec<Happening> {
    let entries = ledger.events_after(after).events;
    entries.iter().flat_map(|(_, it)| it.to_vec()).collect()
}

impl Ledgers {
    fn told(&self, log: usize) -> Vec<(Kind, u8)> {
        let all = events(&self.logs[log], Position::GENESIS);
        all.iter().map(|it| (it.kind, it.guesses_left)).collect()
    }

    fn away(&self, steps: usize) -> usize {
        (self.account.home() + steps) % LOGS
    }
}

#[test]
fn each_wrong_try_shows_once_however_often_it_is_tallied_and_the_tenth_locks() {
    let mut ledgers = Ledgers::new();
    for number in 0..10 {
        let lane = (number as usize).saturating_sub(5);
        ledgers.guess(lane, number);
        ledgers.tally(lane, number);
    }
    ledgers.delete();
    let wrong = Vec::from_iter((0..10).rev().map(|left| (Kind::Wrong, left)));
    let story = [&[(Kind::Enrolled, 10)], &wrong[..], &[(Kind::Locked, 0)]];
    assert_eq!(ledgers.told(ledgers.away(0)), story.concat());
    assert!((1..LOGS).all(|steps| ledgers.told(ledgers.away(steps)).is_empty()));
}

#[test]
fn a_recovery_is_the_same_event_in_every_lane_and_a_writes_proof_is_none() {
    let mut ledgers = Ledgers::new();
    let [first, second, third] = [1, 2, 3].map(|steps| ledgers.away(steps));
    ledgers.judge(first, RIGHT);
    ledgers.judge(second, RIGHT);
    let proved = ledgers.commit(third, Command::Prove(ledgers.attempt(third, RIGHT)));
    assert!(matches!(proved, Ruling::Right(_)));
    assert_eq!(ledgers.told(first), [(Kind::Recovered, 0)]);
    let all = |lane: usize| events(&ledgers.logs[lane], Position::GENESIS);
    assert_eq!((all(second), all(third)), (all(first), vec![]));
}

#[test]
fn a_try_that_is_sent_again_for_a_later_record_is_another_recovery() {
    let mut ledgers = Ledgers::new();
    let lane = ledgers.away(1);
    ledgers.judge(lane, RIGHT);
    let mut again = ledgers.attempt(lane, RIGHT);
    again.version += 1;
    ledgers.commit(lane, Command::Attempt(again));
    let both = events(&ledgers.logs[lane], Position::GENESIS);
    assert_ne!(both[0], both[1]);
}

#[test]
fn in_format_5_a_deletion_shows_once_and_before_it_is_settled() {
    let mut ledgers = Ledgers::new();
    (ledgers.logs.iter_mut()).for_each(|it| it.assume_format(5));
    for _ in 0..2 {
        ledgers.delete();
        assert_eq!(
            ledgers.told(ledgers.away(0)),
            [(Kind::Enrolled, 10), (Kind::Deleted, 0)]
        );
        ledgers.settle(crate::ledger::versions::DELETED);
    }
}

#[test]
fn a_box_learns_events_from_blocks_and_keeps_its_own_through_a_reload() {
    let (mut ahead, mut copy) = (Ledgers::new(), Ledgers::new());
    let (home, before) = (ahead.away(0), ahead.home().tip.through);
    ahead.guess(home, 0);
    copy.copy_log(&mut ahead, home);
    assert_eq!(copy.home().events_after(before).gap, None);
    assert_eq!(copy.told(home), [(Kind::Enrolled, 10), (Kind::Wrong, 9)]);
    let mut earlier = Ledgers::new();
    earlier.logs[home].feed.note_recovery(account(0), id(0), 1);
    copy.logs[home].keep_the_events_of(earlier.logs.into_iter().nth(home).unwrap());
    assert_eq!(
        copy.told(home)[1..],
        [(Kind::Recovered, 0), (Kind::Wrong, 9)]
    );
}

#[test]
fn a_box_that_has_learnt_entries_from_blocks_of_format_5_admits_that_it_lacks_their_events() {
    let (mut ahead, mut copy) = (Ledgers::new(), Ledgers::new());
    let (home, before) = (ahead.away(0), ahead.home().tip.through);
    [&mut ahead, &mut copy]
        .into_iter()
        .for_each(|it| it.logs[home].assume_format(5));
    ahead.guess(home, 0);
    let mut disk = crate::fixtures::MemoryDisk::default();
    for block in ahead.logs[home].take_unwritten() {
        block.write(&mut disk, &copy.keys).unwrap();
        let opened = crate::ledger::saving::chain::Block::open(&disk, &copy.keys, block.name);
        copy.logs[home].absorb(opened.unwrap());
    }
    let loaded = copy.home().tip.through;
    for count in 0..2 {
        assert_eq!(copy.home().events_after(before).gap, Some(loaded));
        assert_eq!(copy.home().events_after(loaded).gap, None);
        assert_eq!(events(copy.home(), before).len(), count);
        copy.delete();
        copy.settle(crate::ledger::DELETED);
    }
}

/// See `journal/bugs/restart-loses-the-events-since-the-switch.md`.
#[test]
fn a_restart_keeps_the_events_since_the_fleet_left_format_5_and_admits_the_gap_before() {
    let (mut ahead, mut copy) = (Ledgers::founded_in(5), Ledgers::founded_in(5));
    let (home, before) = (ahead.away(0), ahead.home().tip.through);
    ahead.judge(home, RIGHT);
    let last = ahead.home().tip.through;
    ahead.commit(home, Command::Enact(CharterCommand::LeftFormat5.into()));
    ahead.guess(home, 0);
    copy.copy_log(&mut ahead, home);
    assert_eq!(copy.told(home), [(Kind::Wrong, 9)]);
    assert_eq!(copy.home().events_after(last).gap, None);
    assert_eq!(copy.home().events_after(before).gap, Some(last));
}

/// Only one block in a lap restates the charter.
#[test]
fn a_restart_keeps_the_events_of_the_blocks_before_the_first_that_names_the_format() {
    let mut ahead = Ledgers::founded_in(5);
    let (home, mut disk) = (ahead.away(0), crate::fixtures::MemoryDisk::default());
    ahead.logs[home].progress.schedule.bits = 2;
    ahead.logs[home].store.split_to(2);
    ahead.commit(home, Command::Enact(CharterCommand::LeftFormat5.into()));
    let mut blocks = Vec::new();
    for step in 0..12 {
        let log = &mut ahead.logs[home];
        log.begin_next_entry();
        log.feed.note_recovery(account(step), id(step), 1);
        log.progress.schedule.begin_era(&log.sizes, false);
        log.end_entry();
        blocks.append(&mut log.chain.unwritten);
        (0..log.window() / 2).for_each(|_| log.begin_next_entry());
    }
    let kept = &blocks[2..];
    (kept.iter()).for_each(|it| it.write(&mut disk, &ahead.keys).unwrap());
    let (loaded, from) = (Ledger::load(home, &disk, &ahead.keys), kept[0].name.after);
    assert_eq!(loaded.chain.from(), from.index);
    assert_eq!(loaded.events_after(from).gap, None);
    assert_eq!(events(&loaded, from), events(ahead.home(), from));
}

#[test]
fn a_cursor_that_a_rollback_has_undone_gets_a_gap_and_every_event_of_the_new_era() {
    let mut ledgers = Ledgers::new();
    let (home, kept) = (ledgers.away(0), ledgers.home().tip.through);
    ledgers.logs[home].begin_next_era();
    ledgers.logs[home].feed.note_recovery(account(0), id(0), 1);
    ledgers.logs[home].end_entry();
    for lost in [0, 1, 50] {
        let cursor = Position {
            index: kept.index + lost,
            ..kept
        };
        assert_eq!(ledgers.home().events_after(cursor).gap.is_some(), lost > 0);
        assert_eq!(events(ledgers.home(), cursor).len(), 1);
    }
}

#[test]
fn the_oldest_events_make_room_and_pages_give_all_the_rest_in_order() {
    let ledger = &mut Ledger::new(&context(1).keys, 0);
    let most = FEED_BYTES / size_of::<Happening>();
    let numbered =
        |number: usize| AccountHash(std::array::from_fn(|at| (number as u128).to_le_bytes()[at]));
    let all = Vec::from_iter((0..most + 5000).map(numbered));
    for entry in all.chunks(100) {
        ledger.begin_next_entry();
        entry
            .iter()
            .for_each(|it| ledger.feed.note_recovery(*it, id(0), 1));
        ledger.end_entry();
    }
    let (mut cursor, mut read) = (Position::GENESIS, Vec::new());
    while cursor < ledger.tip.through {
        let (part, page) = (ledger.events_after(cursor), events(ledger, cursor));
        assert_eq!(part.gap.is_some(), read.is_empty());
        assert!(page.len() < FEED_PAGE_EVENTS + 100);
        read.extend(page.iter().map(|it| it.account));
        cursor = part.through;
    }
    assert!(all.ends_with(&read) && (most * 9 / 10..=most).contains(&read.len()));
}

/// See `journal/bugs/feed-says-wrong-after-deleted.md`.
#[test]
fn a_guess_that_raced_a_deletion_shows_before_it_and_a_tenth_in_its_stead() {
    for (earlier, end) in [(0, Kind::Deleted), (9, Kind::Locked)] {
        let (mut ledgers, lane) = (Ledgers::new(), |number: u64| {
            number.saturating_sub(5) as usize
        });
        (0..earlier).for_each(|number| ledgers.guess(lane(number), number));
        ledgers.judge(lane(earlier), earlier);
        for _ in 0..2 {
            ledgers.delete();
            ledgers.tally(lane(earlier), earlier);
            ledgers.settle(crate::ledger::DELETED);
            let told = ledgers.told(ledgers.away(0));
            assert_eq!(
                told[1 + earlier as usize..],
                [(Kind::Wrong, 9 - earlier as u8), (end, 0)]
            );
        }
    }
}

/// See `journal/bugs/gap-beside-live-boxes.md`.
#[test]
fn a_box_that_catches_up_by_blocks_keeps_the_events_that_it_had() {
    let (mut ahead, mut behind) = (Ledgers::new(), Ledgers::new());
    let (home, before) = (ahead.away(0), ahead.home().tip.through);
    ahead.guess(home, 0);
    let skipped = ahead.home().tip.through;
    behind.logs[home].leap_to(skipped.index);
    behind.guess(home, 1);
    let first = behind.home().events_after(Position::GENESIS);
    assert_eq!((first.gap, first.events.len()), (None, 1));
    assert_eq!((first.through, first.has_more), (before, true));
    let second = behind.home().events_after(before);
    assert_eq!((second.gap, second.events.len()), (Some(skipped), 1));
}

/// See `journal/bugs/feed-takes-five-times-its-memory.md`.
#[test]
fn lone_events_take_few_allocations_and_no_more_memory_than_the_bound() {
    let ledger = &mut Ledger::new(&context(1).keys, 0);
    for _ in 0..FEED_BYTES / size_of::<Happening>() {
        ledger.begin_next_entry();
        ledger.feed.note_recovery(AccountHash::unused(0), id(0), 1);
        ledger.feed.end_entry();
    }
    assert!(ledger.feed.allocations().count() < 200);
    assert!(ledger.feed.allocations().sum::<usize>() <= FEED_BYTES);
}
