use super::*;

/// Enough honest phones that suspects are held to their small budget.
fn busy() -> World {
    let mut world = World::new();
    world.load(&mut (1 << 20..), 2, 300);
    world.change(0..45, |fake| fake.calls.clear());
    world
}

/// With no room for suspects anywhere, a call that is answered is no suspect.
fn strict() -> World {
    let mut world = busy();
    world.set_room(0..45, Room::Full);
    world
}

#[test]
fn a_third_pass_on_one_connection_is_a_suspect_there_and_then_anywhere() {
    let mut world = strict();
    let shared = |phone| Call {
        source: Source::Connection(1),
        ..finish(phone)
    };
    assert_eq!(
        [1, 2].map(|phone| world.ask(shared(phone)).0),
        [answer(), answer()]
    );
    assert_eq!(world.ask(shared(3)).0, Reply::Hint(Hint::Overload));
    assert_eq!(
        world.ask(Call { id: 1, ..finish(3) }).0,
        Reply::Hint(Hint::Overload)
    );
}

#[test]
fn phones_that_share_a_proxy_or_inherit_a_port_are_no_suspects() {
    let mut world = strict();
    for phone in 0..5 {
        assert_eq!(
            world
                .ask(Call {
                    source: Source::Proxy,
                    ..finish(phone)
                })
                .0,
            answer()
        );
        assert_eq!(
            world
                .ask(Call {
                    source: address(7),
                    ..finish(10 + phone)
                })
                .0,
            answer()
        );
        world.wait(200);
    }
}

#[test]
fn twenty_tries_are_no_suspects_but_hundreds_are() {
    let mut world = strict();
    (0..40).for_each(|id| assert_eq!(world.ask(Call { id, ..finish(1) }).0, answer()));
    (40..400).for_each(|id| world.send(Call { id, ..finish(1) }));
    assert!(world.count(Event::SuspectRefused) > 300);
}

#[test]
fn retrying_through_an_outage_costs_a_pass_nothing() {
    let mut world = strict();
    world.set_room(0..45, Room::NoMajority);
    (0..1000).for_each(|id| world.send(Call { id, ..finish(1) }));
    world.wait(1);
    world.set_room(0..45, Room::Full);
    assert_eq!(
        world
            .ask(Call {
                id: 1000,
                ..finish(1)
            })
            .0,
        answer()
    );
}

#[test]
fn an_eavesdropper_cannot_use_up_a_pass_or_bring_it_under_suspicion() {
    let mut world = strict();
    world.ask(finish(1));
    world.change(0..45, |fake| fake.blame = Blame::Sender);
    let replayed = Call {
        source: address(9),
        ..finish(1)
    };
    for round in 0..100 {
        // The replays come after the answer is forgotten, from a source that is itself under suspicion.
        world.wait(2100);
        (0..3).for_each(|other| {
            world.send(Call {
                source: address(9),
                ..finish(100 + 3 * round + other)
            })
        });
        world.send(replayed);
        let mut forged = finish(1).packets().remove(0);
        forged[17] = 1 + round as u8;
        world.send_packet(replayed, &forged);
    }
    world.wait(2200);
    assert_eq!(world.count(Event::BadPass), 100);
    assert_eq!(world.ask(Call { id: 1, ..finish(1) }).0, answer());
}

#[test]
fn a_pass_that_a_box_has_flagged_is_a_suspect() {
    let mut world = strict();
    world.change(0..45, |fake| fake.blame = Blame::Sender);
    assert_eq!(world.ask(finish(1)).0, answer());
    assert_eq!(
        world.ask(Call { id: 1, ..finish(1) }).0,
        Reply::Hint(Hint::Overload)
    );
}

#[test]
fn a_flood_over_many_passes_reaches_boxes_only_in_part_and_starves_nobody() {
    let (mut world, mut honest, mut hostile) = (busy(), 1 << 21.., 0..);
    let wronged = Call {
        source: Source::Connection(9000),
        ..finish(1 << 22)
    };
    for ms in 0..1000 {
        for phone in hostile.by_ref().take(100) {
            world.send(Call {
                source: Source::Connection(phone / 10),
                ..finish(phone)
            });
        }
        // A phone that is taken for part of the flood gets in with its first retry.
        if ms == 900 || ms == 950 {
            world.send(wronged);
        }
        world.load(&mut honest, 2, 1);
    }
    world.wait(200);
    let suspects = world
        .boxes
        .iter()
        .flat_map(|fake| &fake.calls)
        .filter(|suspect| **suspect)
        .count();
    assert!((100..3000).contains(&suspects), "{suspects}");
    assert!(world.calls(0..45) < 2000 + 20_000 + 3000);
    let served = world
        .heard
        .iter()
        .filter(|(phone, reply, _)| *phone >= 1 << 21 && *reply == answer());
    assert_eq!(served.count(), 2001);
}

#[test]
fn one_process_may_make_many_calls_to_a_quiet_fleet_unless_they_are_junk() {
    for junk in [false, true] {
        let mut world = World::new();
        let blame = if junk { Blame::Sender } else { Blame::Nobody };
        world.change(0..45, |fake| (fake.blame, fake.work_ms) = (blame, 1));
        for phone in 0..10_000 {
            world.send(Call {
                source: address(0),
                ..finish(phone)
            });
            world.wait(u64::from(phone % 20 == 0));
        }
        world.wait(10);
        assert_eq!(world.replies(), vec![answer(); 10_000]);
        assert_eq!(
            world.boxes.iter().any(|fake| fake.calls.contains(&true)),
            junk
        );
    }
}

#[test]
fn a_flood_of_bad_passes_is_told_so_only_within_a_budget() {
    let mut world = World::new();
    let mut forged = finish(1).packets().remove(0);
    forged[100] ^= 1;
    (0..5000).for_each(|_| world.send_packet(finish(1), &forged));
    world.wait(1);
    assert_eq!(
        world.replies(),
        vec![Reply::Hint(Hint::BadPass); REFUSALS_TOLD_PER_S as usize]
    );
}

#[test]
fn junk_under_the_label_of_an_earlier_call_is_held_against_the_pass() {
    let mut world = strict();
    assert_eq!(world.ask(finish(1)).0, answer());
    world.wait(2100);
    world.change(0..45, |fake| {
        (fake.blame, fake.hint) = (Blame::Sender, Some(Hint::Unreadable))
    });
    world.change(0..45, |fake| fake.calls.clear());
    // A hint is not kept, so each of these would cost a box the opening of a call.
    for _ in 0..1000 {
        world.send(open(1));
        world.wait(2);
    }
    let unsuspected = world
        .boxes
        .iter()
        .flat_map(|fake| &fake.calls)
        .filter(|suspect| !**suspect)
        .count();
    assert_eq!(unsuspected, 1);
}

#[test]
fn copies_that_boxes_refuse_go_on_as_suspects_and_leave_the_passes_new_calls_alone() {
    let mut world = busy();
    world.change(0..45, |fake| {
        (fake.blame, fake.hint) = (Blame::Copy, Some(Hint::Overload))
    });
    for _ in 0..1000 {
        world.send(finish(1));
        world.wait(2);
    }
    let calls = world.boxes.iter().flat_map(|fake| &fake.calls);
    assert_eq!(calls.filter(|suspect| !**suspect).count(), 1);
    assert_eq!(world.count(Event::Resent), 0);

    world.change(0..45, |fake| {
        (fake.blame, fake.hint) = (Blame::Nobody, None)
    });
    world.set_room(0..45, Room::Full);
    assert_eq!(world.ask(Call { id: 1, ..finish(1) }).0, answer());
}

#[test]
fn in_a_flood_not_even_a_ports_first_opens_reach_a_box_and_a_phone_waits_one_tick() {
    let (mut world, mut hostile) = (busy(), 0..);
    let mut flood = |world: &mut World, ms| {
        for _ in 0..ms {
            for phone in hostile.by_ref().take(10) {
                let source = address(phone / 10);
                world.send(Call {
                    source,
                    ..open(phone)
                });
            }
            world.wait(1);
        }
    };
    world.set_room(0..45, Room::Full);
    flood(&mut world, 1);
    let (before, sent) = (world.calls(0..45), world.now);
    world.send(open(1 << 22));
    world.send(finish(1 << 23));
    // An eavesdropper's copy comes first, from a port that then proves crowded.
    let overheard = open(1 << 21);
    world.send(Call {
        source: address(1 << 19),
        ..overheard
    });
    world.send(overheard);
    (5000..5003).for_each(|phone| {
        world.send(Call {
            source: address(1 << 19),
            ..finish(phone)
        })
    });
    flood(&mut world, 40);
    let replies = [1 << 23, 1 << 22, 1 << 21].map(|phone| world.first_reply(phone, sent));
    assert_eq!(replies, [90, 95, 95].map(|ms| (answer(), ms)));
    assert_eq!(world.calls(0..45) - before, 3 + 1);
}

/// The seats that have had a call since this was last asked.
fn called(world: &mut World) -> Vec<usize> {
    let seats = (0..45)
        .filter(|seat| world.calls(*seat..seat + 1) > 0)
        .collect();
    world.change(0..45, |fake| fake.calls.clear());
    seats
}

/// The boxes that a pass's calls reach, when all are full, from a gateway with this seed.
fn counters(seed: u64, phone: u64, down: &[usize]) -> Vec<usize> {
    let mut world = World::with_seed(seed);
    world.set_room(0..45, Room::Full);
    (down.iter()).for_each(|seat| world.policy.link_down(*seat as Seat, world.now));
    for id in 0..10 {
        let call = [open, finish][id as usize % 2](phone);
        assert_eq!(world.ask(Call { id, ..call }).0, answer());
    }
    called(&mut world)
}

/// See `journal/bugs/a-burst-of-opens.md`.
#[test]
fn when_all_boxes_are_full_a_sites_gateways_take_a_pass_to_one_box_and_to_another_if_that_is_down()
{
    let mut seats = std::collections::BTreeSet::new();
    for phone in 0..30 {
        let first = counters(1, phone, &[]);
        assert!(first.len() == 1 && first[0] < 9);
        assert_eq!(counters(2, phone, &[(first[0] + 1) % 9]), first);
        let second = counters(1, phone, &first);
        assert!(second.len() == 1 && second[0] < 9);
        seats.extend(first);
    }
    assert!(seats.len() >= 8);
}

#[test]
fn a_call_that_a_box_has_shed_goes_on_to_one_that_counts_its_pass() {
    let (mut world, counter) = (World::new(), counters(1, 1, &[])[0]);
    world.change(0..45, |fake| fake.hint = Some(Hint::Overload));
    world.boxes[counter].hint = None;
    assert_eq!(world.ask(finish(1)).0, answer());
    assert_eq!(called(&mut world), [counter, 8]);
}

#[test]
fn one_blamed_pass_gets_only_a_ration_once_boxes_refuse_suspects() {
    let mut world = World::new();
    world.change(0..45, |fake| {
        (fake.blame, fake.hint) = (Blame::Sender, Some(Hint::Overload))
    });
    for id in 0..5000 {
        world.send(Call { id, ..finish(1) });
        world.wait(1);
    }
    let calls = world.calls(0..45);
    assert!((50..100).contains(&calls), "{calls}");
}

#[test]
fn a_box_is_told_how_new_a_pass_is_and_how_much_it_has_been_used() {
    let mut world = World::new();
    for id in 0..2 {
        let only_box = Some(0);
        world.ask(Call {
            id,
            only_box,
            ..finish(1)
        });
    }
    let told = [1, 2].map(|calls| Freshness { date: 60, calls });
    let reports = &world.boxes[0].reports;
    assert_eq!(Vec::from_iter(reports.iter().map(|it| it.freshness)), told);
    // Whoever names a box could name each in turn.
    assert!(reports.iter().all(|it| it.is_deferred));
}
