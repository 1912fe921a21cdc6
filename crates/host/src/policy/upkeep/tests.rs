use std::time::Duration;

use super::*;
use crate::kernel::LOGS;
use crate::policy::context::{Duty, Effect, Shared};
use crate::policy::fixtures::{in_seat, situation};
use crate::policy::messages::{Message, Pages, Report};

/// One of 45 boxes in five sites, linked to all the others.
pub fn one_of_45(seat: Seat) -> Situation {
    let mut cx = situation(45);
    cx.charter
        .seats
        .iter_mut()
        .for_each(|holder| holder.site /= 9);
    cx.me = in_seat(seat);
    cx.linked = (0..45).filter(|other| *other != seat).collect();
    cx
}

const WANT: Want = Want::Blocks { after: 1, goal: 2 };

fn sent_to(shared: &mut Shared) -> Vec<Seat> {
    let sent = shared.effects.drain(..).filter_map(|effect| match effect {
        Effect::Send(to, _) => Some(to),
        _ => None,
    });
    sent.collect()
}

#[derive(Clone, Copy, PartialEq)]
enum Echoes {
    Come,
    /// As when they are queued behind a large reply.
    Stop,
    /// The peers had halted before they were linked.
    NeverCame,
}

/// Calls `each_tick` for so many seconds. The links were sound until then.
fn for_seconds(
    mut cx: Situation,
    echoes: Echoes,
    seconds: u64,
    mut each_tick: impl FnMut(&mut Context),
) {
    let (mut shared, begins) = (Shared::default(), Duration::from_secs(60));
    if echoes == Echoes::NeverCame {
        cx.now = begins - Duration::from_secs(1);
    }
    while cx.now < begins + Duration::from_secs(seconds) {
        for (peer, report) in shared.links.tick(&cx) {
            if echoes == Echoes::Come || (echoes == Echoes::Stop && cx.now < begins) {
                let echo = Some((report.sent, 0));
                shared
                    .links
                    .hear(report.sent_at, peer, Report { echo, ..report });
            }
        }
        if cx.now >= begins {
            each_tick(&mut shared.at(&cx));
        }
        cx.now += cx.tuning.tick;
    }
}

#[test]
fn a_reply_that_may_be_queued_on_a_slow_link_is_waited_for() {
    let is_awaited = |echoes, seconds, bytes| {
        let (mut awaited, mut is_awaited) = (None, true);
        for_seconds(one_of_45(18), echoes, seconds, |cx| {
            let awaited = awaited.get_or_insert_with(|| Awaited::new(cx, 0, bytes));
            is_awaited = awaited.may_be_on_its_way(cx);
        });
        is_awaited
    };
    assert!(is_awaited(Echoes::Stop, 30, 1 << 30));
    assert!(!is_awaited(Echoes::Come, 1, 1 << 30) && !is_awaited(Echoes::Stop, 1, 1000));
    // A peer that has halted looks the same, and is not waited for for ever.
    assert!(!is_awaited(Echoes::Stop, 42, 1 << 30));
    assert!(!is_awaited(Echoes::NeverCame, 1, 1 << 30));
}

#[test]
fn in_a_wiped_site_one_box_imports_each_log_and_the_next_takes_over_from_one_that_is_dead_or_stuck()
{
    let goes_afar = |mut cx: Situation, log, seconds| {
        cx.now = Duration::from_secs(seconds);
        !Source::new(&cx, log).leaves_to_a_neighbour(
            &Shared::default().at(&cx),
            0,
            1 << 30,
            Duration::ZERO,
        )
    };
    for log in 0..LOGS {
        let importers: Vec<_> = (18..27)
            .filter(|seat| goes_afar(one_of_45(*seat), log, 4))
            .collect();
        assert_eq!(importers, [18 + log as Seat]);
    }
    let mut bereft = one_of_45(19);
    bereft.linked.remove(&18);
    assert!(
        goes_afar(bereft, 0, 1)
            && goes_afar(one_of_45(19), 0, 5)
            && !goes_afar(one_of_45(26), 0, 5)
    );
}

/// See `journal/bugs/wait-for-a-silent-neighbour.md`.
#[test]
fn a_neighbour_that_has_missed_a_request_is_not_waited_for() {
    let mut cx = one_of_45(19);
    cx.now = Duration::from_secs(1);
    let waits = |source: &Source| {
        source.leaves_to_a_neighbour(&Shared::default().at(&cx), 0, 1 << 30, Duration::ZERO)
    };
    let mut source = Source::new(&cx, 0);
    assert!(waits(&source));
    source.put_last(18);
    assert!(!waits(&source));
    source.look_nearer(&cx);
    assert!(waits(&source));
}

#[test]
fn the_middle_seats_are_asked_first_and_neighbours_before_all_others() {
    let (cx, mut shared, mut asked) = (one_of_45(18), Shared::default(), Vec::new());
    let (mut asking, mut source) = (Asking::default(), Source::new(&cx, 0));
    while asking.poll(&mut shared.at(&cx), &mut source, WANT) {
        asked.extend(sent_to(&mut shared));
        assert!(asking.answered(&cx, asked[asked.len() - 1], false));
    }
    assert_eq!(asked.len(), 44);
    assert_eq!(asked[0], 23);
    assert!(
        asked[..8].iter().all(|seat| seat / 9 == 2)
            && asked[8..12].iter().all(|seat| seat % 9 == 5)
    );
}

#[test]
fn an_importer_spreads_a_logs_partitions_over_the_idlest_box_of_each_other_site() {
    let (cx, mut shared) = (one_of_45(18), Shared::default());
    let mut source = Source::new(&cx, 0);
    let mut lenders = [0, 1, 2, 3].map(|number| {
        let (mut asking, bits, through) = (Asking::default(), 2, 9);
        loop {
            let want = Want::Segments {
                bits,
                number,
                through,
            };
            asking.poll(&mut shared.at(&cx), &mut source, want);
            let asked = sent_to(&mut shared)[0];
            assert!(asking.answered(&cx, asked, false));
            if !cx.is_in_this_site(asked) {
                return asked;
            }
        }
    });
    lenders.sort_unstable();
    assert_eq!(lenders, [5, 14, 32, 41]);
}

#[test]
fn a_peer_that_is_silent_or_never_done_has_one_turn_and_is_then_asked_last() {
    for is_silent in [true, false] {
        let (mut cx, mut shared) = (one_of_45(18), Shared::default());
        let (mut asking, mut source) = (Asking::default(), Source::new(&cx, 0));
        while sent_to(&mut shared).iter().all(|peer| *peer == 23) {
            assert!(cx.now < Duration::from_secs(1));
            asking.poll(&mut shared.at(&cx), &mut source, WANT);
            assert!(is_silent || !asking.answered(&cx, 23, true));
            cx.now += cx.tuning.tick;
        }
        assert_eq!(source.linked(&shared.at(&cx)).last(), Some(&23));
    }
}

#[test]
fn a_box_with_clients_lends_a_quarter_of_what_a_voter_does() {
    let megabytes_in_each_ten_seconds = |duty| {
        let (mut cx, mut lender, mut lent) = (one_of_45(0), Lender::new(0), [0; 3]);
        cx.tuning.rebuild_bytes_per_s = 100_000_000;
        let bytes = bytes::Bytes::from(vec![0; 1_000_000]);
        for tick in 0..1500 {
            let mut shared = Shared {
                duty,
                ..Shared::default()
            };
            let pages = || Pages {
                file: "block-0-1-1-1-2-0-99".into(),
                first: 0,
                count: 1,
            };
            lender.lend(&mut shared.at(&cx), 1, pages());
            match shared.effects.pop() {
                Some(Effect::Send(_, frame)) => assert!(matches!(
                    postcard::from_bytes(frame.for_host().unwrap()),
                    Ok(Message::Log(0, LogMessage::Busy(_)))
                )),
                _ => {
                    lender.reply(&mut shared.at(&cx), 1, pages(), bytes.clone());
                    lent[tick / 500] += 1;
                }
            }
            cx.now += cx.tuning.tick;
        }
        lent
    };
    // The burst comes first, and is spent by the last ten seconds.
    assert_eq!(
        [Duty::Clients, Duty::Votes, Duty::Nothing].map(megabytes_in_each_ten_seconds),
        [[130, 100, 100], [500, 420, 400], [500; 3]]
    );
}
