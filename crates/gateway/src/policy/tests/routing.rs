use super::*;

#[test]
fn light_traffic_goes_to_one_box_and_heavier_traffic_to_as_many_as_it_fills() {
    for (per_ms, boxes) in [(3, 1), (10, 3), (48, 9)] {
        let mut world = World::new();
        world.change(0..45, |fake| fake.load_percent = 25);
        world.set_room(0..45, Room::Everyone);
        world.load(&mut (0..), per_ms, 500);
        assert_eq!(world.calls(9 - boxes..9), per_ms * 500);
        assert!(world.calls(9 - boxes..10 - boxes) > per_ms * 500 / boxes / 3);
    }
}

#[test]
fn a_box_that_is_busy_with_other_work_is_passed_over() {
    let mut world = World::new();
    world.change(8..9, |fake| fake.load_percent = 80);
    world.change(7..8, |fake| fake.load_percent = 60);
    world.set_room(0..9, Room::Everyone);
    world.load(&mut (0..), 3, 1000);
    assert_eq!(world.calls(8..9), 0);
    assert!((1000..1600).contains(&world.calls(7..8)));
    assert_eq!(world.calls(6..8), 3000);
}

#[test]
fn a_box_that_turns_slow_is_left_at_once_and_for_as_long_as_it_stays_slow() {
    let (mut world, mut phones) = (World::new(), 0..);
    world.load(&mut phones, 1, 200);
    world.boxes[8].queue_ms = 100;
    world.load(&mut phones, 1, 50);
    let before = world.calls(8..9);
    world.load(&mut phones, 1, 15_000);
    assert_eq!(world.calls(8..9), before);
}

#[test]
fn calls_go_to_another_site_once_the_queues_here_are_longer_than_the_way_there() {
    let mut world = World::new();
    world.change(0..9, |fake| fake.queue_ms = 20);
    world.load(&mut (0..), 10, 500);
    assert_eq!(world.calls(9..45), 0);
    world.change(0..9, |fake| fake.queue_ms = 60);
    world.load(&mut (10_000..), 10, 500);
    assert!(world.calls(9..45) > 3000);
    assert_eq!(world.count(Event::Resent), 0);
}

#[test]
fn a_call_on_a_box_that_freezes_is_sent_to_the_next_within_100_ms() {
    let mut world = World::new();
    world.boxes[8].frozen = true;
    let (reply, ms) = world.ask(finish(1));
    assert!(reply == answer() && ms <= 100 + 90, "{ms}");
    assert_eq!(world.ask(finish(2)), (answer(), 90));
}

#[test]
fn a_site_that_freezes_whole_is_found_out_at_once_and_not_box_by_box() {
    let mut world = World::new();
    world.change(0..9, |fake| fake.frozen = true);
    let (reply, ms) = world.ask(finish(1));
    assert!(reply == answer() && ms <= 100 + 80 + 90, "{ms}");
    assert_eq!(world.count(Event::Resent), 1);
}

#[test]
fn a_site_that_dies_under_load_fails_no_call() {
    let (mut world, mut phones) = (World::new(), 0..);
    world.load(&mut phones, 40, 200);
    (0..9).for_each(|seat| world.policy.link_down(seat, world.now));
    world.load(&mut phones, 40, 200);
    world.wait(200);
    assert_eq!(world.replies(), vec![answer(); 16_000]);
}

#[test]
fn a_slow_call_on_a_box_that_answers_pings_is_left_there_until_we_give_up() {
    let mut world = World::new();
    world.boxes[8].work_ms = 60_000;
    let (reply, ms) = world.ask(finish(1));
    assert!(
        reply == Reply::Hint(Hint::GaveUp) && (6000..=6500).contains(&ms),
        "{ms}"
    );
    assert_eq!(world.calls(0..45), 1);
}

#[test]
fn a_box_that_answers_pings_and_no_calls_is_passed_over_until_it_replies() {
    let (mut world, mut phones) = (World::new(), 0..);
    world.boxes[8].work_ms = 20_000;
    world.load(&mut phones, 1, 1100);
    let swallowed = world.calls(8..9);
    world.load(&mut phones, 1, 15_000);
    assert_eq!(world.calls(8..9), swallowed);
    world.boxes[8].work_ms = 90;
    world.wait(6000);
    world.ask(finish(100_000));
    assert_eq!(world.calls(8..9), swallowed + 1);
}

#[test]
fn a_box_that_is_leaving_or_has_no_majority_gets_no_new_calls() {
    let mut world = World::new();
    world.set_room(8..9, Room::Leaving);
    world.set_room(7..8, Room::NoMajority);
    world.ask(finish(1));
    assert_eq!(world.calls(6..7), 1);
    world.set_room(7..8, Room::Everyone);
    world.ask(finish(2));
    assert_eq!(world.calls(7..8), 1);
}

#[test]
fn a_site_whose_boxes_have_all_just_restarted_keeps_its_calls() {
    let mut world = World::new();
    world.set_room(0..9, Room::NoMajority);
    world.set_room(0..9, Room::Everyone);
    assert_eq!(world.ask(finish(1)), (answer(), 90));
}

/// See `journal/bugs/busy-gateways-left-idle-sites.md`.
#[test]
fn no_rate_of_calls_takes_them_from_a_site_whose_box_has_time() {
    let sent_far = |load_percent| {
        let mut world = World::new();
        (0..8).for_each(|seat| world.policy.link_down(seat, world.now));
        world.boxes[8].load_percent = load_percent;
        world.set_room(8..9, Room::Everyone);
        for ms in 0..100 {
            (30 * ms..30 * (ms + 1)).for_each(|phone| world.send(finish(phone)));
            world.wait(1);
        }
        world.policy.count(Event::ForwardedFar)
    };
    assert_eq!(sent_far(50), 0);
    assert!(sent_far(95) > 0);
}

/// See `journal/the-storm-on-the-world-map.md`.
#[test]
fn a_site_whose_boxes_catch_up_spreads_its_calls_once_the_nearest_other_is_busy() {
    let sent_to_the_nearest = |load_percent| {
        let mut world = World::new();
        (0..43).for_each(|seat| world.policy.link_down(seat, world.now));
        world.boxes[44].queue_ms = 100;
        world.boxes[43].load_percent = load_percent;
        world.wait(11_000);
        world.load(&mut (0..), 3, 500);
        world.calls(43..44)
    };
    assert_eq!(sent_to_the_nearest(50), 1500);
    assert!((150..500).contains(&sent_to_the_nearest(85)));
}

#[test]
fn a_box_that_loses_its_majority_has_its_calls_moved_at_once() {
    let mut world = World::new();
    world.boxes[8].work_ms = 60_000;
    world.send(finish(1));
    world.wait(10);
    world.set_room(8..9, Room::NoMajority);
    assert_eq!(world.first_reply(1, world.now), (answer(), 90));
}

#[test]
fn a_phone_is_told_at_once_why_no_box_would_serve_it() {
    let mut world = World::new();
    world.send(finish(2));
    world.set_room(0..45, Room::NoMajority);
    assert_eq!(
        world.first_reply(2, world.now),
        (Reply::Hint(Hint::NoMajority), 0)
    );
    assert_eq!(world.ask(open(1)), (Reply::Hint(Hint::NoMajority), 0));
    (0..45).for_each(|seat| world.policy.link_down(seat, world.now));
    assert_eq!(world.ask(open(1)), (Reply::Hint(Hint::NoBox), 0));
}

#[test]
fn a_call_that_names_a_box_goes_to_no_other() {
    let mut world = World::new();
    assert_eq!(
        world.ask(Call {
            only_box: Some(20),
            ..finish(1)
        }),
        (answer(), 170)
    );
    assert_eq!(
        world
            .ask(Call {
                only_box: Some(45),
                ..finish(1)
            })
            .0,
        Reply::Hint(Hint::NoBox)
    );
    world.boxes[20].hint = Some(Hint::GaveUp);
    assert_eq!(
        world
            .ask(Call {
                only_box: Some(20),
                ..finish(2)
            })
            .0,
        Reply::Hint(Hint::GaveUp)
    );
    assert_eq!((world.calls(20..21), world.calls(0..45)), (2, 2));
}

#[test]
fn retries_cannot_multiply_the_load_on_boxes_that_all_give_up() {
    let (mut world, mut phones) = (World::new(), 0..);
    world.change(0..45, |fake| fake.hint = Some(Hint::GaveUp));
    world.load(&mut phones, 20, 500);
    let before = world.calls(0..45);
    world.load(&mut phones, 20, 500);
    assert!(world.calls(0..45) - before < 12_500);
}

#[test]
fn calls_leave_a_full_site_unless_all_sites_are_full() {
    let mut world = World::new();
    world.set_room(0..9, Room::Full);
    assert_eq!(world.ask(open(1)), (answer(), 170));
    world.set_room(9..45, Room::Full);
    assert_eq!(world.ask(open(2)), (answer(), 90));
}

/// The other sites are 350 ms away. A delay that lasts is a distance.
fn far_apart() -> World {
    let mut world = World::new();
    world.change(9..45, |fake| fake.queue_ms = 270);
    world.wait(12_000);
    world
}

#[test]
fn calls_leave_a_site_that_is_full_or_stopping_however_far_the_others_are() {
    for room in [Room::Full, Room::Leaving] {
        let mut world = far_apart();
        world.set_room(0..9, room);
        assert_eq!(world.ask(open(1)), (answer(), 440));
    }
}

#[test]
fn a_box_is_not_passed_over_for_a_call_that_takes_five_long_round_trips() {
    let mut world = far_apart();
    world.boxes[8].work_ms = 5 * 350;
    world.send(finish(1));
    world.wait(1700);
    world.ask(finish(2));
    assert_eq!(world.calls(8..9), 2);
}

#[test]
fn a_stopping_gateway_sees_its_calls_through_and_sends_new_ones_away() {
    let mut world = World::new();
    world.send(finish(1));
    world.policy.stop();
    assert_eq!(world.ask(finish(2)), (Reply::Hint(Hint::NoBox), 0));
    assert_eq!(world.first_reply(1, world.now).0, answer());
}

#[test]
fn a_link_may_come_before_the_longer_list_that_names_it() {
    let mut world = World::new();
    world.policy.link_up(200, world.now);
    assert!(world.policy.boxes.get(200).is_some());
    world.policy.link_down(200, world.now);
    assert_eq!(world.ask(finish(1)).0, answer());
}
