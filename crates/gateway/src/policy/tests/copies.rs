use hushvault_edge::packet::ReplyExt;

use super::*;

#[test]
fn copies_by_datagram_and_by_https_are_one_call_and_each_earns_one_reply() {
    let mut world = World::new();
    world.send(open(1));
    world.send(open(1));
    world.send(Call {
        source: Source::Connection(1),
        ..open(1)
    });
    world.wait(200);
    assert_eq!(world.replies(), vec![answer(); 3]);
    assert_eq!(world.calls(0..45), 1);
}

#[test]
fn pieces_of_different_copies_make_a_call_in_any_order() {
    let mut world = World::new();
    let pieces = open(1).packets();
    world.send_packet(open(1), &pieces[1]);
    world.wait(500);
    assert_eq!(world.calls(0..45), 0);
    world.send_packet(open(1), &pieces[0]);
    world.wait(200);
    assert_eq!(world.replies(), [answer()]);
}

#[test]
fn a_request_completes_a_call_whose_datagrams_were_lost() {
    let mut world = World::new();
    world.send_packet(open(1), &open(1).packets()[0]);
    assert_eq!(
        world
            .ask(Call {
                source: Source::Connection(1),
                ..open(1)
            })
            .0,
        answer()
    );
}

#[test]
fn an_answer_is_kept_for_two_seconds() {
    let mut world = World::new();
    world.ask(finish(1));
    world.wait(1800);
    assert_eq!(world.ask(finish(1)), (answer(), 0));
    assert_eq!(world.calls(0..45), 1);
    world.wait(400);
    assert_eq!(world.ask(finish(1)), (answer(), 90));
}

#[test]
fn a_finish_is_acknowledged_at_once_and_an_open_only_at_its_second_copy() {
    let by_https = Call {
        source: Source::Connection(1),
        ..finish(1)
    };
    for (call, at_ms) in [(finish(1), &[0, 25][..]), (open(1), &[25]), (by_https, &[])] {
        let mut world = World::new();
        let start = world.now;
        world.send(call);
        world.wait(25);
        world.send(call);
        world.wait(200);
        let acknowledged = world
            .acknowledged
            .iter()
            .map(|at| (*at - start).as_millis());
        assert_eq!(Vec::from_iter(acknowledged), at_ms);
        assert_eq!(world.replies(), [answer(), answer()]);
    }
}

#[test]
fn a_third_copy_is_only_acknowledged_unless_it_comes_from_a_new_address() {
    let mut world = World::new();
    (0..3).for_each(|_| world.send(finish(1)));
    world.send(Call {
        source: address(2),
        ..finish(1)
    });
    world.wait(200);
    assert_eq!(world.acknowledged.len(), 4);
    assert_eq!(world.replies(), vec![answer(); 3]);
    assert_eq!(world.calls(0..45), 1);
}

#[test]
fn an_answer_and_its_acknowledgement_are_no_longer_than_the_datagram_even_with_their_headers() {
    const HEADERS: usize = 48;
    let mut world = World::new();
    let mut served = 0;
    for length in 380..520 {
        let call = finish(length);
        let credentials =
            &PassSecret::new([7; 32]).credentials(pass_of(&call.packets()[0]), String::new());
        let packer = Packer {
            credentials,
            id: CallId([0; 8]),
            only_box: None,
        };
        // A datagram that is too short for a call of its own may still be a copy of one.
        world.send(call);
        world.policy.take_deliveries();
        let packet = packer.whole(&vec![FINISH; length as usize]);
        world.send_packet(call, &packet);
        if let Some(to) = world.policy.take_deliveries().pop() {
            let earned = to.reply.encode(to.id).len() + answer().encode(to.id).len();
            assert!(earned + HEADERS <= packet.len(), "{length}");
            served += 1;
        }
    }
    assert!(served > 0);
}

#[test]
fn a_hint_is_not_kept_as_an_answer() {
    let mut world = World::new();
    world.change(0..45, |fake| fake.hint = Some(Hint::GaveUp));
    assert_eq!(world.ask(finish(1)).0, Reply::Hint(Hint::GaveUp));
    world.change(0..45, |fake| fake.hint = None);
    assert_eq!(world.ask(finish(1)).0, answer());
}

#[test]
fn a_short_datagram_cannot_earn_a_long_answer() {
    let mut world = World::new();
    world.ask(finish(1));
    let credentials =
        &PassSecret::new([7; 32]).credentials(pass_of(&finish(1).packets()[0]), String::new());
    let packer = Packer {
        credentials,
        id: CallId([0; 8]),
        only_box: None,
    };
    for length in 0..600 {
        let packet = packer.whole(&vec![FINISH; length]);
        world.send_packet(
            Call {
                source: address(99),
                ..finish(1)
            },
            &packet,
        );
        let earned = world
            .policy
            .take_deliveries()
            .iter()
            .map(|to| to.reply.encode(to.id).len())
            .sum::<usize>();
        assert!(
            earned <= packet.len() && (earned > 0 || length < 399 + 59),
            "{length}: {earned}"
        );
    }
}

#[test]
fn pieces_that_never_complete_and_answers_that_nobody_wants_are_forgotten() {
    let mut world = World::new();
    for phone in 0..MAX_INCOMPLETE as u64 + 100 {
        world.send_packet(open(phone), &open(phone).packets()[0]);
    }
    assert_eq!(world.policy.snapshot().incomplete, MAX_INCOMPLETE);
    assert_eq!(world.ask(open(1 << 20)).0, answer());
    world.wait(2200);
    let Snapshot {
        incomplete,
        under_way,
        answers_kept,
        ..
    } = world.policy.snapshot();
    assert_eq!(
        (incomplete, under_way, answers_kept, world.policy.keys.len()),
        (0, 0, 0, 0)
    );
}

fn pass_of(packet: &[u8]) -> Pass {
    Packet::decode(packet).unwrap().label.pass
}
