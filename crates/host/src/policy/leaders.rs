//! Which box should lead each log, and when a leader should pass its log on.

use std::time::Duration;

use super::context::Context;
use super::costs::Grade;
use super::tuning::{ELECTION_TICKS, HANDOVER_TICKS, LINK_REPORT_TICKS, POOR_TICKS, SETTLE_TICKS};
use super::words::Notice;
use crate::kernel::governance::Charter;
use crate::kernel::host::{Follower, Lead};
use crate::kernel::order::Incarnation;
use crate::kernel::{Seat, Situation};

pub struct Leaders {
    pub succession: Vec<Seat>,
    /// When this box last won the log, or tried to pass it on.
    last_handover: Duration,
    /// For how long it has led with a poor grade, and when it last looked.
    poor_for: Duration,
    last_look: Duration,
}

impl Leaders {
    pub fn new(at: &Situation, log: usize) -> Self {
        Self {
            succession: succession(&at.charter, log),
            last_handover: at.now,
            poor_for: Duration::ZERO,
            last_look: at.now,
        }
    }

    /// Raft deposes only a leader that is silent. One that lags, or leads by detours, is heard as evenly as any.
    /// It steps down only when it has had time to hand over, and could not.
    pub fn steps_down(&mut self, cx: &mut Context, log: usize) -> bool {
        // A box that is starved of time has few ticks. One long pause is not enough.
        let gap = cx.now - std::mem::replace(&mut self.last_look, cx.now);
        self.poor_for = match cx.shared.links.own_grade() {
            Grade::Poor => self.poor_for + gap.min(cx.ticks(LINK_REPORT_TICKS)),
            _ => Duration::ZERO,
        };
        // The heartbeats of a leader that hears no other site only put the election off. Raft takes up to twice as long.
        let is_deaf = cx.shared.silences.deaf_ticks > ELECTION_TICKS as u32
            && !cx.within(SETTLE_TICKS, self.last_handover)
            && cx.peers().filter(|it| cx.is_in_this_site(*it)).count() + 1 < cx.charter.majority();
        let must_go = is_deaf || self.poor_for > cx.ticks(2 * POOR_TICKS);
        if must_go {
            cx.notice(Notice::SteppingDown(log));
        }
        must_go
    }

    /// Passes the log to its home site, or to anyone if this box is leaving or holds the log up.
    pub fn heir(&mut self, cx: &mut Context, lead: &Lead) -> Option<Incarnation> {
        let log = lead.log;
        let at_home = |seat| cx.charter.site_of(seat) == Some(cx.charter.preferred_site(log));
        // Links that stall by chance take longer to show in a grade than late ones, and the heir's may be as bad.
        let patience = if cx.shared.links.have_just_stalled() {
            POOR_TICKS
        } else {
            HANDOVER_TICKS
        };
        let stuck = self.poor_for > cx.ticks(patience) || lead.is_choked;
        // Raft gives a handover up before a lagging link has brought the heir level. A new offer at once prolongs it.
        let content =
            !stuck && (cx.within(SETTLE_TICKS, self.last_handover) || at_home(cx.me.seat()));
        if lead.is_handing_over || (content && !cx.leaving) {
            return None;
        }
        let links = &cx.shared.links;
        // A box that is leaving cannot wait as long for an heir to settle.
        let ticks = SETTLE_TICKS / if cx.leaving { 2 } else { 1 };
        let heirs =
            (lead.followers.iter()).filter(|it| it.could_lead && has_settled(cx, it, ticks));
        let heir = if cx.leaving {
            // When boxes restart in turn, the one that has just done so, or else the last, keeps the log longest.
            heirs.max_by_key(|it| {
                let seat = it.who.seat();
                (
                    links.grade(cx, seat) != Grade::Poor,
                    at_home(seat),
                    it.last_join,
                    seat,
                )
            })
        } else {
            let is_better = |seat| {
                links.fresh_grade(cx, seat) == Grade::Good
                    && (stuck || (at_home(seat) && !links.is_slow(cx, seat)))
            };
            let heirs = heirs.filter(|it| is_better(it.who.seat()));
            heirs.min_by_key(|it| (!at_home(it.who.seat()), self.place(it.who.seat())))
        }?;
        self.last_handover = cx.now;
        let to = heir.who.seat();
        cx.notice(Notice::HandingOver { log, to });
        Some(heir.who)
    }

    pub fn place(&self, seat: Seat) -> Option<usize> {
        self.succession.iter().position(|it| *it == seat)
    }
}

/// Its box has not asked for its seat for so long, or said that it is about to stop.
pub fn has_settled(at: &Situation, follower: &Follower, ticks: u32) -> bool {
    (follower.last_join).is_none_or(|then| !at.within(ticks, then))
}

/// The order in which boxes would rather lead a log. It starts at the log's home and takes the sites in
/// turn, so that a dead site delays an election by one step at most. Within a site, each log starts elsewhere.
pub fn succession(charter: &Charter, log: usize) -> Vec<Seat> {
    let mut seats: Vec<Seat> = charter.all_seats().collect();
    seats.sort_by_cached_key(|&seat| {
        let site = charter.seats[usize::from(seat)].site;
        let here = (charter.all_seats()).filter(|other| charter.site_of(*other) == Some(site));
        let (size, place) = (here.clone().count(), here.filter(|it| *it < seat).count());
        let turn = (place + size - log % size) % size;
        (
            turn,
            (usize::from(site) + charter.sites() - usize::from(charter.preferred_site(log)))
                % charter.sites(),
        )
    });
    seats
}
