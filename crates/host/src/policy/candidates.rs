//! Who stands for election when. Candidates take turns, so that 45 voters do not split their votes.
//!
//! The first in the succession stands at once, and nearly always wins. But it may be dead, and with 23 boxes left only
//! one with the longest log can win. So boxes tell each other how long their logs are. The others wait a round trip for
//! that news, and then take turns, longest log first. A turn is two round trips: one for the pre-vote and one for the
//! vote. None is left for a box that is silent, or cannot win.
//!
//! A box with a poor grade lets the others go first. It does stand in the end, since it may have the only log that can win.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use super::context::Context;
use super::costs::Grade;
use super::messages::LogMessage;
use super::tuning::{CANDIDACY_TICKS, LONGEST_TRIP_TICKS};
use crate::kernel::hardware::Position;
use crate::kernel::host::Candidacy;
use crate::kernel::{Seat, Situation};

/// Where each box without a leader last said that its log ends, and when. This box is among them.
#[derive(Default)]
pub struct Candidates(BTreeMap<Seat, (Position, Duration)>);

impl Candidates {
    pub fn heard(&mut self, cx: &Situation, from: Seat, end: Position) {
        self.0.insert(from, (end, cx.now));
    }

    /// How many ticks this box leaves for others to stand.
    pub fn wait_to_stand(&mut self, cx: &mut Context, mut own: Candidacy) -> usize {
        let me = cx.me.seat();
        if self.end_of(cx, me, CANDIDACY_TICKS) != Some(own.end) {
            self.heard(cx, me, own.end);
            cx.say_to_all(own.log, LogMessage::Leaderless(own.end));
        }
        let links = &cx.shared.links;
        let said = |seat: &Seat| self.end_of(cx, *seat, 3 * CANDIDACY_TICKS);
        let ends = Vec::from_iter(self.0.keys().filter_map(said));
        // Until a majority has spoken, it may be this box that hears badly.
        let presumed = (ends.len() < cx.charter.majority()).then_some(own.presumed_end);
        let end = |seat: &Seat| said(seat).or(presumed);

        // The sorts are stable, so the succession decides between equals.
        let is_poor = |seat: &Seat| links.grade(cx, *seat) == Grade::Poor;
        own.field.sort_by_key(is_poor);
        own.field[1..].sort_by_key(|seat| (is_poor(seat), Reverse(end(seat))));

        let votes = |end: &Position| ends.iter().filter(|it| *it <= end).count();
        let could_win = |end: &Position| *end >= own.end || votes(end) >= cx.charter.majority();
        let before = own.field.iter().take_while(|seat| **seat != me);
        let turns = before.filter_map(end).filter(could_win).count();
        let trips = usize::from(own.field[0] != me) + 2 * turns;
        let trip = 1 + links.longest_trip(cx).min(LONGEST_TRIP_TICKS.into()) as usize;
        trips * trip
    }

    fn end_of(&self, cx: &Situation, seat: Seat, ticks: u32) -> Option<Position> {
        let (end, at) = self.0.get(&seat)?;
        cx.within(ticks, *at).then_some(*end)
    }
}
