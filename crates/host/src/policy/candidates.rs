//! Who stands for election when. Candidates take turns, so that 45 voters do not split their votes.
//!
//! The first in the succession stands at once, and nearly always wins. But with 23 boxes left only one with the
//! longest log can, and its turn might be 3 s away. So boxes tell each other how long their logs are, and the
//! other turns go by that.
//!
//! A box that would have to step down again lets the others go first. It knows little of its rivals, and its votes come
//! by detours, so such boxes would tie. It does stand in the end, since it may have the only log that can win.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use super::context::Context;
use super::messages::LogMessage;
use super::tuning::{CANDIDACY_TICKS, OUTCLASSED_TURNS, UNFIT_TURNS};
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

    /// How many boxes should stand before this one.
    pub fn rank(&mut self, cx: &mut Context, mut own: Candidacy) -> usize {
        let me = cx.me.seat();
        if self.end_of(cx, me, CANDIDACY_TICKS) != Some(own.end) {
            self.heard(cx, me, own.end);
            cx.say_to_all(own.log, LogMessage::Leaderless(own.end));
        }
        let links = &cx.shared.links;
        if links.rests() {
            return own.field.len().max(UNFIT_TURNS);
        }
        // The sort is stable, so the succession decides between equals, and for those who have said nothing.
        let end = |seat| self.end_of(cx, seat, 2 * CANDIDACY_TICKS);
        own.field[1..].sort_by_key(|seat| Reverse(end(*seat).unwrap_or(own.presumed_end)));
        let before = own.field.iter().take_while(|seat| **seat != me);
        if links.are_quick(cx) {
            before.filter(|seat| links.offers(cx, **seat)).count()
        } else if links.befit_a_leader(cx) {
            before.count()
        } else if links.knows_of_a_fit_box() {
            before.count() + OUTCLASSED_TURNS
        } else {
            before.count() + UNFIT_TURNS
        }
    }

    fn end_of(&self, cx: &Situation, seat: Seat, ticks: u32) -> Option<Position> {
        let (end, at) = self.0.get(&seat)?;
        cx.within(ticks, *at).then_some(*end)
    }
}
