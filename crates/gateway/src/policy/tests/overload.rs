use hushvault_edge::packet::{LONG_WAIT, RETURNED};

use super::*;

const REFUSED: Reply = Reply::Hint(Hint::Overload);

/// One box, which serves 2,000 calls a second.
fn small_fleet() -> World {
    let mut world = World::new();
    (0..45)
        .filter(|seat| *seat != 8)
        .for_each(|seat| world.policy.link_down(seat, world.now));
    world.change(8..9, |fake| (fake.per_ms, fake.work_ms) = (2, 10));
    world
}

/// Spreads the phones over a second, and gives those that were served.
fn offer(world: &mut World, phones: Range<u64>, call: fn(u64) -> Call) -> Vec<u64> {
    world.heard.clear();
    let per_ms = (phones.end - phones.start) / 1000;
    for phone in phones {
        world.send(call(phone));
        world.wait(u64::from((phone + 1) % per_ms == 0));
    }
    let served = world
        .heard
        .iter()
        .filter(|(_, reply, _)| *reply == answer());
    served.map(|(phone, ..)| *phone).collect()
}

fn returning(phone: u64) -> Call {
    Call {
        only_box: Some(RETURNED),
        ..open(phone)
    }
}

#[test]
fn ten_times_too_many_keep_a_box_busy_without_burying_it_and_are_told_at_once_for_how_long() {
    let mut world = small_fleet();
    offer(&mut world, 0..20_000, open);
    let before = world.calls(0..45);
    assert!(offer(&mut world, 20_000..40_000, open).len() >= 1990);
    assert!(world.calls(0..45) - before < 2600);
    assert_eq!(world.policy.gate.wait(), LONGEST_TOLD);
    let (reply, ms) = world.ask(finish(1 << 20));
    assert!(ms <= 10, "a finish waited at the gate, and got {reply:?}");

    world.wait(2000);
    assert_eq!(world.ask(open(1 << 21)), (answer(), 10));
    assert_eq!(world.policy.gate.wait(), SHORTEST_TOLD);
}

#[test]
fn opens_that_return_take_only_the_room_that_new_ones_leave() {
    let mut world = small_fleet();
    let mixed = |phone| if phone % 20 == 0 { open } else { returning }(phone);
    offer(&mut world, 0..20_000, mixed);
    world.boxes[8].reports.clear();
    offer(&mut world, 20_000..40_000, mixed);
    let reports = &world.boxes[8].reports;
    let new = reports.iter().filter(|it| !it.is_deferred).count();
    assert!(new >= 999 && reports.len() > 2000, "{new}");
}

#[test]
fn an_open_that_was_refused_here_returns_deferred_though_its_phone_does_not_say_so() {
    let mut world = small_fleet();
    world.boxes[8].hint = Some(Hint::Overload);
    for call in [open(1), open(1), open(2), returning(3)] {
        assert_eq!(world.ask(call).0, REFUSED);
    }
    let deferred = world.boxes[8].reports.iter().map(|it| it.is_deferred);
    assert_eq!(Vec::from_iter(deferred), [false, true, false, true]);
}

#[test]
fn calls_that_name_a_full_box_do_not_narrow_the_gate_for_the_others() {
    let mut world = World::new();
    world.boxes[0].hint = Some(Hint::Overload);
    let mixed = |phone| Call {
        only_box: (phone % 2 == 0).then_some(0),
        ..open(phone)
    };
    assert!(offer(&mut world, 0..4000, mixed).len() > 1800);
}

#[test]
fn at_a_crowded_site_only_new_opens_go_elsewhere_and_are_acknowledged() {
    let mut world = World::new();
    world.set_room(0..9, Room::Crowded);
    for call in [finish(1), returning(2)] {
        assert_eq!(world.ask(call), (answer(), 90));
    }
    world.acknowledged.clear();
    assert_eq!(world.ask(open(3)), (answer(), 170));
    assert_eq!(world.acknowledged.len(), 1);
}

/// See `journal/bugs/no-majority-in-an-overload.md`.
#[test]
fn nobody_hears_of_no_majority_because_one_box_catches_up_while_the_others_are_busy() {
    let mut world = World::new();
    world.policy.retries = Budget::new(0.0, 0.0, world.now);
    world.boxes[8].hint = Some(Hint::NoMajority);
    assert_eq!(world.ask(finish(1)).0, REFUSED);

    world.set_room(0..45, Room::Crowded);
    world.set_room(8..9, Room::NoMajority);
    world.change(0..45, |fake| fake.frozen = fake.room == Room::Crowded);
    world.wait(1500);
    assert_eq!(world.ask(finish(2)).0, REFUSED);
}

/// See `journal/bugs/no-majority-in-an-overload.md`.
#[test]
fn a_call_that_was_shed_until_it_came_to_a_box_without_a_majority_hears_of_an_overload() {
    let path = |boxes: Seat, lost: Option<Seat>| {
        let mut world = World::new();
        (0..45 - boxes).for_each(|seat| world.policy.link_down(seat, world.now));
        world.change(0..45, |fake| fake.hint = Some(Hint::Overload));
        if let Some(seat) = lost {
            world.boxes[usize::from(seat)].hint = Some(Hint::NoMajority);
        }
        world.send(finish(1));
        let mut last = None;
        while let Some(call) = world.policy.under_way.values().next() {
            last = call.tried.last().copied();
            world.wait(1);
        }
        (last, world.replies())
    };
    for boxes in [3, 36] {
        let (last, _) = path(boxes, None);
        assert_eq!(path(boxes, last), (last, vec![REFUSED]));
    }
}

/// See `journal/bugs/overload-says-no-majority.md`.
#[test]
fn nobody_hears_of_no_majority_while_any_box_tells_of_one() {
    let no_box = Reply::Hint(Hint::NoBox);
    // A site's disks stall together, and its boxes dismiss the call one after another.
    let mut world = World::new();
    world.change(0..9, |fake| fake.hint = Some(Hint::NoMajority));
    assert_eq!(world.ask(finish(1)).0, no_box);

    // The gateway reaches only its own boxes. One of them is starting, and the rest catch up.
    (9..45).for_each(|seat| world.policy.link_down(seat, world.now));
    world.set_room(0..8, Room::Unready);
    world.set_room(8..9, Room::NoMajority);
    assert_eq!(world.ask(finish(2)).0, no_box);
    world.set_room(0..8, Room::NoMajority);
    assert_eq!(world.ask(finish(3)), (Reply::Hint(Hint::NoMajority), 0));
}

/// See `journal/bugs/overload-says-no-majority.md`.
#[test]
fn a_box_that_starts_while_the_others_are_late_is_believed_only_after_400_ms() {
    let mut world = World::new();
    (1..44).for_each(|seat| world.policy.link_down(seat, world.now));
    world.set_room(0..1, Room::NoMajority);
    world.load(&mut (10..), 1, 300);
    world.boxes[44].frozen = true;
    for hint in [Hint::NoBox, Hint::NoMajority] {
        world.wait(200);
        assert_eq!(world.ask(finish(1)), (Reply::Hint(hint), 0));
    }
}

/// See `journal/bugs/busy-sites-traded-their-calls.md`.
#[test]
fn no_call_leaves_a_full_site_for_one_that_has_no_time_to_lend() {
    let mut world = World::new();
    world.change(0..45, |fake| fake.load_percent = 100);
    world.set_room(0..45, Room::Everyone);
    world.set_room(0..9, Room::Full);
    for call in [open(1), finish(2), returning(3)] {
        assert_eq!(world.ask(call), (answer(), 90));
    }
    world.change(0..9, |fake| fake.hint = Some(Hint::Overload));
    assert_eq!((world.ask(open(4)).0, world.calls(9..45)), (REFUSED, 0));
    assert_eq!(world.ask(finish(5)).0, answer());

    world.change(36..45, |fake| fake.load_percent = 80);
    world.set_room(36..45, Room::Everyone);
    assert_eq!(world.ask(open(6)), (answer(), 170));
    world.change(36..45, |fake| fake.load_percent = 100);
    world.set_room(36..45, Room::Everyone);
    world.set_room(0..9, Room::NoMajority);
    assert_eq!(world.ask(open(7)), (answer(), 170));
}

#[test]
fn a_gateway_is_behind_only_while_its_socket_stays_late() {
    let (mut lag, start, ms) = (Lag::default(), Instant::now(), Duration::from_millis);
    let reads = [(0, 500), (20, 0), (100, 20), (170, 20), (180, 0), (600, 0)];
    let behind = reads.map(|(at, waited)| lag.note(ms(waited), start + ms(at)));
    assert_eq!(behind, [false, false, false, true, true, false]);
}

/// See `journal/bugs/gateways-aborted-after-an-overload.md`.
#[test]
fn the_wait_that_is_told_stays_in_range_whatever_comes_or_stays_away() {
    // Each period has three bits: whether calls are answered, refused by a box, and shed.
    for periods in 0..1 << 12 {
        let mut now = Instant::now();
        let mut gate = gate::Gate::new(now);
        for period in (0..5).map(|it| periods >> (3 * it)) {
            let count = |bit: u32| 0..99 * (period >> bit & 1);
            count(0).for_each(|_| gate.note_answer());
            count(1).for_each(|_| gate.note_refusal(now));
            count(2).for_each(|_| gate.note_shed());
            now += WAIT_PERIOD;
            gate.tick(now);
            assert!((SHORTEST_TOLD..=LONGEST_TOLD).contains(&gate.wait()));
        }
    }
}

#[test]
fn a_finish_that_is_refused_is_told_to_come_back_soon_however_long_opens_must_wait() {
    let mut world = small_fleet();
    offer(&mut world, 0..20_000, open);
    assert!(world.policy.gate.wait() > LONG_WAIT);
    world.send(finish(1 << 20));
    let under_way = &world.policy.under_way;
    let label = *under_way.iter().find(|(_, it)| it.is_finish).unwrap().0;
    world.policy.end(&label, REFUSED, world.now);
    let told = world.policy.take_deliveries().pop().unwrap();
    assert_eq!((told.reply, told.wait), (REFUSED, LONG_WAIT));
}
