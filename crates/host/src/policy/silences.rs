//! Noticing within a tenth of a second that a wide link has fallen silent, and bypassing it until `links` knows too.
//!
//! The evidence is the frames that go anyway. When a steady stream of them stops, its receiver complains by way of each
//! third site that it still hears. Only the sender can tell a broken link from its own pause, or from having had
//! nothing to say. If it has sent something that is overdue, its whole site opens a *bypass* to the complainer's,
//! through the box that brought the complaint first, and sends again what may have been lost.
//!
//! A bypass carries copies, and the link keeps its own frames. So a false alarm costs bytes and no time, nothing is
//! overtaken when it ends, and a host that forges a complaint cannot draw frames away to drop them.
//!
//! Copies cost CPU, and a lack of that makes links look silent. So a box *rests* from all this when it is late or full,
//! and from sending its own when it has sent them for too long. A complaint that is repeated goes by other boxes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use super::context::Context;
use super::messages::{Message, Silence};
use super::tuning::{
    BROKEN_TICKS, BYPASS_TICKS, COMPLAINT_TICKS, COPYING_SHARE, COPYING_TICKS, FULL_TICKS,
    KEPT_FRAME_BYTES, KEPT_FRAME_TICKS, LATE_REST_TICKS, SOUND_LINK_TICKS, STEADY_GAP_TICKS,
    STEADY_TICKS, SUSPICION_TICKS,
};
use super::words::Notice;
use crate::kernel::{Seat, Situation, Wire};

#[derive(Default)]
pub struct Silences {
    /// From format 7 on. Release 0.3.0 could not read a complaint.
    pub may_complain: bool,
    /// Since a frame came from any other site.
    pub deaf_ticks: u32,
    /// By the seats of other sites.
    streams: BTreeMap<Seat, Stream>,
    sent: BTreeMap<Seat, Sent>,
    /// For each site, the box that is given copies for it, and until when.
    bypasses: BTreeMap<u8, (Seat, Duration)>,
    /// For each site, when frames for it were last known to have been lost for long.
    broken_at: BTreeMap<u8, Duration>,
    ticked_at: Duration,
    resting_ticks: u32,
    /// The part of that rest which is for being short of CPU.
    late_ticks: u32,
    /// By how much it has lately been full for longer than not.
    full_ticks: u32,
    /// The time without copies that it owes for those that it has sent.
    owed_ticks: u32,
}

/// What has come on one link. It counts in ticks, so a box that wakes from a pause listens before it complains.
#[derive(Default)]
struct Stream {
    /// A bit for each tick in which a frame came. The lowest is the present one.
    ticks: u32,
    last: Duration,
    silent_ticks: u32,
    /// Its longest gap when it was last steady, unless its sender has since said that it is idle.
    usual_gap: Option<u32>,
    next_complaint: u32,
    /// The boxes that were given the last complaint of this silence.
    ways: Vec<Seat>,
}

/// The latest frames that went on one link.
#[derive(Default)]
struct Sent {
    frames: VecDeque<(Duration, Wire)>,
    bytes: usize,
    /// The end of the silence that was last complained of. A complaint comes by several ways.
    answered: Duration,
}

impl Stream {
    /// Says whether a complaint is due.
    fn tick(&mut self) -> bool {
        if self.ticks & 1 == 1 {
            let (mut gaps, mut longest) = (!self.ticks & ((1 << STEADY_TICKS) - 1), 0);
            while gaps != 0 {
                (gaps, longest) = (gaps & (gaps >> 1), longest + 1);
            }
            if longest <= STEADY_GAP_TICKS {
                self.usual_gap = Some(longest);
            }
            (self.silent_ticks, self.next_complaint) = (0, 0);
            self.ways.clear();
        } else {
            self.silent_ticks = self.silent_ticks.saturating_add(1);
        }
        self.ticks <<= 1;
        let first = |gap| self.next_complaint.max(gap + SUSPICION_TICKS);
        (self.usual_gap).is_some_and(|gap| (first(gap)..=BYPASS_TICKS).contains(&self.silent_ticks))
    }
}

impl Sent {
    fn push(&mut self, at: &Situation, frame: Wire) {
        self.bytes += frame.size();
        self.frames.push_back((at.now, frame));
        self.trim(at);
    }

    fn trim(&mut self, at: &Situation) {
        while let Some((_, old)) = (self.frames).pop_front_if(|(sent, _)| {
            self.bytes > KEPT_FRAME_BYTES || !at.within(KEPT_FRAME_TICKS, *sent)
        }) {
            self.bytes -= old.size();
        }
    }
}

impl Silences {
    /// Any frame has come from that box of another site.
    pub fn hear(&mut self, now: Duration, from: Seat) {
        let stream = self.streams.entry(from).or_default();
        (stream.ticks, stream.last, self.deaf_ticks) = (stream.ticks | 1, now, 0);
    }

    /// A frame is going on that link.
    pub fn keep(&mut self, at: &Situation, to: Seat, frame: &Wire) {
        if self.may_complain && !at.is_in_this_site(to) {
            self.sent.entry(to).or_default().push(at, frame.clone());
        }
    }

    /// The box that is to be given a copy of each frame for that one.
    pub fn bypass(&self, at: &Situation, to: Seat) -> Option<Seat> {
        Some(self.bypasses.get(&at.site_of(to)?)?.0)
    }

    /// Whether links to several sites have lately been proved to fail while both their ends lived.
    pub fn are_breaking(&self, at: &Situation) -> bool {
        let is_recent = |then: &&Duration| at.within(SOUND_LINK_TICKS, **then);
        self.broken_at.values().filter(is_recent).count() > 1
    }

    /// The threads that serve calls have been full for so many ticks.
    pub fn note_full(&mut self, ticks: u32) {
        self.full_ticks = (self.full_ticks + 2 * ticks).min(2 * FULL_TICKS);
    }

    fn rest_if_due(&mut self, at: &Situation) {
        self.full_ticks = self.full_ticks.saturating_sub(1);
        self.resting_ticks = self.resting_ticks.saturating_sub(1);
        self.late_ticks = self.late_ticks.saturating_sub(1);
        self.owed_ticks = match self.bypasses.is_empty() {
            true => self.owed_ticks.saturating_sub(1),
            false => self.owed_ticks + COPYING_SHARE - 1,
        };
        if self.owed_ticks > COPYING_TICKS * (COPYING_SHARE - 1) {
            self.resting_ticks = self.owed_ticks;
        }
        // A tick may wait half a tick for other work. This one is a whole tick later than that.
        let last = std::mem::replace(&mut self.ticked_at, at.now);
        if at.now.saturating_sub(last) > at.ticks(5) / 2 || self.full_ticks > FULL_TICKS {
            self.broken_at.clear();
            self.late_ticks = LATE_REST_TICKS;
            self.resting_ticks = self.resting_ticks.max(LATE_REST_TICKS);
        }
        if self.resting_ticks > 0 {
            self.bypasses.clear();
        }
    }
}

pub fn tick(cx: &mut Context) {
    let (at, own) = (cx.situation, &mut cx.shared.silences);
    own.deaf_ticks = own.deaf_ticks.saturating_add(1);
    own.rest_if_due(at);
    own.streams.retain(|seat, _| at.linked.contains(seat));
    own.sent.values_mut().for_each(|it| it.trim(at));
    (own.bypasses).retain(|_, (via, until)| at.now < *until && at.linked.contains(via));
    let due = |(seat, it): (&Seat, &mut Stream)| it.tick().then_some(*seat);
    let due = Vec::from_iter(own.streams.iter_mut().filter_map(due));
    if own.may_complain && own.late_ticks == 0 {
        due.into_iter().for_each(|seat| _ = complain(cx, seat));
    }
}

/// A box that hears no other site is itself deaf, or short of time, and no bypass would help it.
fn complain(cx: &mut Context, sender: Seat) -> Option<()> {
    let (at, links, own) = (cx.situation, &cx.shared.links, &mut cx.shared.silences);
    let stream = own.streams.get(&sender)?;
    let (silent_ticks, last) = (stream.silent_ticks, stream.last);
    let heard = (own.streams.iter()).filter(|(_, it)| it.silent_ticks < silent_ticks / 2);
    let mut sites = BTreeSet::from_iter(heard.map(|(seat, _)| at.site_of(*seat)));
    sites.remove(&at.site_of(sender));
    let way_but = |site, tried: &[Seat]| {
        links.way_to(at, sender, |it| {
            at.site_of(it) == site && !tried.contains(&it)
        })
    };
    let way = |site| way_but(site, &stream.ways).or_else(|| way_but(site, &[]));
    let ways = Vec::from_iter(sites.into_iter().filter_map(way));
    let complaint = Wire::of_host(&Message::Silence(Silence::Complaint {
        receiver: at.me.seat(),
        sender,
        since: links.by_the_clock_of(sender, last)?,
        until: links.by_the_clock_of(sender, at.now)?,
    }));
    if !ways.is_empty() {
        let stream = own.streams.get_mut(&sender)?;
        (stream.next_complaint, stream.ways) = (silent_ticks + COMPLAINT_TICKS, ways.clone());
    }
    (ways.into_iter()).for_each(|via| cx.send(via, complaint.clone()));
    Some(())
}

pub fn receive(cx: &mut Context, from: Seat, message: Silence) {
    match message {
        Silence::Idle => {
            (cx.shared.silences.streams.entry(from))
                .and_modify(|it| (it.ticks, it.usual_gap) = (1, None));
        }
        // The copies would come by the box that brings the complaint.
        _ if cx.shared.silences.late_ticks > 0 => {}
        Silence::Complaint {
            receiver, sender, ..
        } if receiver == from => {
            if sender != cx.me.seat() {
                cx.send(sender, Wire::of_host(&Message::Silence(message)));
            }
        }
        _ if cx.shared.silences.resting_ticks > 0 => {}
        Silence::Complaint {
            receiver,
            sender,
            since,
            until,
        } if sender == cx.me.seat() => _ = answer(cx, receiver, from, since, until),
        Silence::Complaint { .. } => {}
        Silence::Bypass { site, via, lasted } if cx.is_in_this_site(from) => {
            open(cx, site, via, lasted)
        }
        Silence::Bypass { .. } => {}
    }
}

fn answer(cx: &mut Context, to: Seat, via: Seat, since: Duration, until: Duration) -> Option<()> {
    let (at, site) = (cx.situation, cx.site_of(to)?);
    let sent = cx.shared.silences.sent.entry(to).or_default();
    if std::mem::replace(&mut sent.answered, until) == until {
        return None;
    }
    // The receiver's reading of this box's clock may be out by a tick.
    let overdue = since.saturating_add(at.ticks(1))..until.saturating_sub(at.ticks(1));
    if !sent.frames.iter().any(|(sent, _)| overdue.contains(sent)) {
        // If this is lost, the next complaint shows it.
        let idle = Wire::of_host(&Message::Silence(Silence::Idle));
        sent.push(at, idle.clone());
        cx.send(to, idle);
        return None;
    }
    let lasted = at.now.saturating_sub(since);
    let bypass = Wire::of_host(&Message::Silence(Silence::Bypass { site, via, lasted }));
    for &neighbour in at.linked.iter().filter(|it| at.is_in_this_site(**it)) {
        cx.send(neighbour, bypass.clone());
    }
    open(cx, site, via, lasted);
    Some(())
}

/// It stays open for twice as long as the silence has `lasted`, and so bridges the good spells of a link that flaps.
fn open(cx: &mut Context, site: u8, via: Seat, lasted: Duration) {
    let (at, own) = (cx.situation, &mut cx.shared.silences);
    let is_third = !at.is_in_this_site(via) && at.site_of(via) != Some(site);
    if !is_third || !at.linked.contains(&via) {
        return;
    }
    if lasted >= at.ticks(BROKEN_TICKS) {
        own.broken_at.insert(site, at.now);
    }
    let until = at.now + lasted.saturating_mul(2).min(at.ticks(BYPASS_TICKS));
    if let Some((_, end)) = own.bypasses.get_mut(&site) {
        *end = until.max(*end);
        return;
    }
    own.bypasses.insert(site, (via, until));
    let since = (at.now.saturating_sub(lasted)).saturating_sub(at.ticks(1));
    let mut copies = Vec::new();
    for (&to, sent) in (own.sent.iter()).filter(|(to, _)| at.site_of(**to) == Some(site)) {
        let lost = (sent.frames.iter()).filter(|it| it.0 >= since && it.1.for_host().is_none());
        copies.extend(lost.map(|(_, frame)| frame.clone().detour(at.me.seat(), to)));
    }
    (copies.into_iter()).for_each(|copy| cx.send_directly(via, copy));
    cx.notice(Notice::Bypassing { site, via });
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::policy::Effect;
    use crate::policy::context::Shared;
    use crate::policy::fixtures::{in_seat, situation};

    /// Three sites, a tick apart. Boxes 0 and 2 each send box 1 a frame in every tick. Any box 3 is beside box 2.
    #[derive(Default)]
    struct Fleet {
        boxes: Vec<(Situation, Shared)>,
        under_way: Vec<(Seat, Seat, Wire)>,
        /// From box 0 to box 1.
        is_cut: bool,
        is_idle: bool,
    }

    /// What was sent: complaints and their answers, and box 0's frames on its link and through the third site.
    #[derive(Debug, Default, PartialEq)]
    struct Counts {
        words: usize,
        direct: usize,
        copies: usize,
    }

    impl Fleet {
        fn new(may_complain: bool) -> Self {
            Self::of(3, may_complain)
        }

        fn of(boxes: Seat, may_complain: bool) -> Self {
            let mut fleet = Self::default();
            for seat in 0..boxes {
                let (mut at, mut shared) = (situation(boxes), Shared::default());
                (at.charter.seats.iter_mut()).for_each(|it| it.site = it.site.min(2));
                (at.me, at.now) = (in_seat(seat), Duration::from_secs(100 * u64::from(seat)));
                at.linked = (0..boxes).filter(|it| *it != seat).collect();
                shared.silences.may_complain = may_complain;
                fleet.boxes.push((at, shared));
            }
            let (words, direct, copies) = (0, 100, 0);
            assert_eq!(
                fleet.run(100),
                Counts {
                    words,
                    direct,
                    copies
                }
            );
            fleet
        }

        fn run(&mut self, ticks: u32) -> Counts {
            let mut counts = Counts::default();
            (0..ticks).for_each(|_| self.tick(&mut counts));
            counts
        }

        fn tick(&mut self, counts: &mut Counts) {
            let mut arrived = std::mem::take(&mut self.under_way);
            arrived.retain(|it| !(self.is_cut && (it.0, it.1) == (0, 1)));
            let message = |frame: &Wire| postcard::from_bytes::<Message>(frame.for_host()?).ok();
            for (me, (at, shared)) in (0..).zip(&mut self.boxes) {
                at.now += at.tuning.tick;
                let cx = &mut shared.at(at);
                for (from, _, frame) in arrived.iter().filter(|it| it.1 == me) {
                    cx.shared.silences.hear(at.now, *from);
                    match message(frame) {
                        Some(Message::Links(it)) => cx.shared.links.hear(at.now, *from, it),
                        Some(Message::Silence(it)) => receive(cx, *from, it),
                        _ => {}
                    }
                }
                tick(cx);
                for (to, report) in cx.shared.links.tick(at) {
                    cx.send(to, Wire::of_host(&Message::Links(report)));
                }
                if me == 2 || (me == 0 && !self.is_idle) {
                    // No host can make any other of the vault's frames.
                    cx.send(1, Wire::of_host(&()).detour(me, 1));
                }
                for effect in shared.effects.drain(..) {
                    let Effect::Send(to, frame) = effect else {
                        continue;
                    };
                    match (message(&frame), me, to) {
                        (Some(Message::Silence(_)), ..) => counts.words += 1,
                        (None, 0, 1) => counts.direct += 1,
                        (None, 0, 2..) => counts.copies += 1,
                        _ => {}
                    }
                    self.under_way.push((me, to, frame));
                }
            }
        }
    }

    #[test]
    fn all_that_a_cut_loses_is_copied_within_ten_ticks_and_the_link_keeps_its_frames() {
        let mut fleet = Fleet::new(true);
        fleet.is_cut = true;
        let Counts { direct, copies, .. } = fleet.run(10);
        assert!(direct == 10 && copies > direct, "{direct}, {copies}");
        fleet.is_cut = false;
        fleet.run(30);
        let Counts { words, copies, .. } = fleet.run(100);
        assert_eq!((words, copies), (0, 0));
    }

    #[test]
    fn a_sender_that_has_nothing_to_say_gets_one_complaint_and_opens_no_bypass() {
        let mut fleet = Fleet::new(true);
        fleet.is_idle = true;
        let Counts { words, copies, .. } = fleet.run(200);
        assert_eq!((words, copies), (3, 0));
    }

    #[test]
    fn a_box_that_is_short_of_time_sends_no_copies() {
        let mut fleet = Fleet::new(true);
        fleet.is_cut = true;
        assert!(fleet.run(10).copies > 0);
        for (at, _) in &mut fleet.boxes {
            at.now += at.ticks(2);
        }
        assert_eq!(fleet.run(20).copies, 0);
    }

    /// See `journal/bugs/copies-feed-a-shortage.md`. The calls that a cut has held up may fill a box for a moment.
    #[test]
    fn a_box_that_has_been_full_for_seconds_sends_no_copies_until_it_has_time_again() {
        let copies_after = |full_ticks, calm_ticks| {
            let mut fleet = Fleet::new(true);
            for _ in 0..full_ticks {
                fleet.boxes[0].1.silences.note_full(1);
                fleet.run(1);
            }
            fleet.run(calm_ticks);
            fleet.is_cut = true;
            fleet.run(20).copies
        };
        assert!(copies_after(50, 0) > 0 && copies_after(1000, 200) > 0);
        assert_eq!(copies_after(150, 0), 0);
    }

    /// See `journal/bugs/a-resting-box-drops-complaints.md`.
    #[test]
    fn a_complaint_goes_round_a_box_that_is_short_of_time_and_so_do_the_copies() {
        for late in [2, 3] {
            let mut fleet = Fleet::of(4, true);
            fleet.boxes[late].1.silences.late_ticks = LATE_REST_TICKS;
            fleet.boxes[late].1.silences.resting_ticks = LATE_REST_TICKS;
            fleet.is_cut = true;
            fleet.run(15);
            let (at, shared) = &fleet.boxes[0];
            assert_eq!(shared.silences.bypass(at, 1), Some(5 - late as Seat));
        }
    }

    #[test]
    fn a_box_that_has_spent_its_own_copies_still_complains_and_passes_complaints_on() {
        for spent in [1, 2] {
            let mut fleet = Fleet::new(true);
            fleet.boxes[spent].1.silences.owed_ticks = COPYING_TICKS * COPYING_SHARE;
            fleet.is_cut = true;
            assert!(fleet.run(10).copies > 0);
        }
    }

    #[test]
    fn no_run_of_complaints_keeps_copies_going() {
        let (mut fleet, mut copies) = (Fleet::new(true), 0);
        let ticks = 2 * COPYING_SHARE * COPYING_TICKS;
        for tick in 0..ticks {
            let forged = Message::Silence(Silence::Complaint {
                receiver: 1,
                sender: 0,
                since: Duration::ZERO,
                until: Duration::from_secs(1000 + u64::from(tick)),
            });
            fleet.under_way.push((2, 0, Wire::of_host(&forged)));
            copies += fleet.run(1).copies as u32;
        }
        assert!((COPYING_TICKS..ticks / 8).contains(&copies), "{copies}");
    }

    #[test]
    fn no_box_complains_while_release_0_3_0_may_be_listening() {
        let mut fleet = Fleet::new(false);
        fleet.is_cut = true;
        assert_eq!(fleet.run(200).words, 0);
    }
}
