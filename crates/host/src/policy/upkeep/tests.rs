use std::time::Duration;

use super::*;
use crate::kernel::LOGS;
use crate::policy::context::{Duty, Effect, Shared};
use crate::policy::fixtures::{in_seat, situation};
use crate::policy::messages::{Message, Report};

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

/// Whom a box with an empty disk asks for a long ledger in so many seconds, if nobody has anything for it.
fn asked(mut cx: Situation, log: usize, seconds: u64) -> Vec<Seat> {
    let (mut blocks, mut source) = (BlockFetch::new(&cx, log), Source::new(&cx, log));
    let mut shared = Shared::default();
    while cx.now < Duration::from_secs(seconds) {
        blocks.ask(&mut shared.at(&cx), &mut source, 0..1 << 30, 1 << 30);
        cx.linked
            .iter()
            .for_each(|peer| blocks.got_nothing(&cx, *peer));
        cx.now += cx.tuning.tick;
    }
    shared
        .effects
        .iter()
        .filter_map(|effect| {
            if let Effect::Send(to, _) = effect {
                Some(*to)
            } else {
                None
            }
        })
        .collect()
}

#[derive(Clone, Copy, PartialEq)]
pub enum Echoes {
    Come,
    /// As when they are queued behind a large reply.
    Stop,
    /// The peers had halted before they were linked.
    NeverCame,
}

/// How many frames `each_tick` sends in so many seconds. The links were sound until then.
pub fn requests(
    mut cx: Situation,
    echoes: Echoes,
    seconds: u64,
    mut each_tick: impl FnMut(&mut Context),
) -> usize {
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
    shared.effects.len()
}

#[test]
fn blocks_that_may_be_queued_on_a_slow_link_are_not_asked_for_again() {
    let asked = |echoes, seconds, bytes| {
        let cx = one_of_45(18);
        let (mut blocks, mut source) = (BlockFetch::new(&cx, 0), Source::new(&cx, 0));
        requests(cx, echoes, seconds, |cx| {
            blocks.ask(cx, &mut source, 0..bytes, bytes);
            // A stale reply from a peer that was asked long ago.
            blocks.got_nothing(cx, 0);
        })
    };
    assert_eq!(asked(Echoes::Stop, 30, 1 << 30), 1);
    assert!(asked(Echoes::Come, 1, 1 << 30) > 1 && asked(Echoes::Stop, 1, 1000) > 1);
    // A peer that has halted is waited for once, and not each time that its turn comes.
    assert!(asked(Echoes::Stop, 42, 1 << 30) > 44);
    assert!(asked(Echoes::NeverCame, 1, 1 << 30) > 1);
}

#[test]
fn in_a_wiped_site_one_box_imports_each_log_and_the_next_takes_over_from_one_that_is_dead_or_stuck()
{
    let goes_afar = |cx, log, seconds| asked(cx, log, seconds).iter().any(|seat| seat / 9 != 2);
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

#[test]
fn the_middle_seats_are_asked_first_and_neighbours_before_all_others() {
    let asked = asked(one_of_45(18), 0, 1);
    assert_eq!(asked[0], 23);
    assert!(
        asked[..8].iter().all(|seat| seat / 9 == 2)
            && asked[8..12].iter().all(|seat| seat % 9 == 5)
    );
}

#[test]
fn a_box_with_clients_lends_an_eighth_of_what_a_voter_does() {
    let megabytes_in_each_ten_seconds = |duty| {
        let (mut cx, mut lender, mut lent) = (one_of_45(0), Lender::new(0), [0; 3]);
        let bytes = bytes::Bytes::from(vec![0; 1_000_000]);
        for tick in 0..1500 {
            let mut shared = Shared {
                duty,
                ..Shared::default()
            };
            lender.lend_blocks(&mut shared.at(&cx), 1, 0);
            match shared.effects.pop() {
                Some(Effect::Send(_, frame)) => assert!(matches!(
                    postcard::from_bytes(frame.for_host().unwrap()),
                    Ok(Message::Log(0, LogMessage::Busy))
                )),
                _ => {
                    let (offset, bytes) = (0, bytes.clone());
                    lender.reply(&mut shared.at(&cx), 1, LogMessage::Blocks { offset, bytes });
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
        [[65, 50, 50], [500, 420, 400], [500; 3]]
    );
}
