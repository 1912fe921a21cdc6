//! Which box should lead each log, and when a leader should pass its log on.

use std::time::Duration;

use super::context::Context;
use super::tuning::{APART_TICKS, LINK_REPORT_TICKS, SETTLE_TICKS, SLOW_DISK_TICKS};
use super::words::Notice;
use crate::kernel::charter::Charter;
use crate::kernel::host::{Follower, Lead};
use crate::kernel::order::Incarnation;
use crate::kernel::{Seat, Situation};

pub struct Leaders {
    succession: Vec<Seat>,
    /// When this box last won the log, or tried to pass it on.
    last_handover: Duration,
    /// For how long it has led on links that do not befit a leader, and when it last looked.
    apart: Duration,
    last_look: Duration,
    /// A commit that this box's own disk lacks, and when that was first seen.
    outrun: Option<(u64, Duration)>,
}

impl Leaders {
    pub fn new(at: &Situation, log: usize) -> Self {
        Self {
            succession: succession(&at.charter, log),
            last_handover: at.now,
            apart: Duration::ZERO,
            last_look: at.now,
            outrun: None,
        }
    }

    /// Raft deposes only a leader that is silent. One that lags, or leads by detours, is heard as evenly as any.
    pub fn steps_down(&mut self, cx: &mut Context, log: usize) -> bool {
        // A box that is starved of time has few ticks. One long pause is not enough.
        let gap = cx.now - std::mem::replace(&mut self.last_look, cx.now);
        self.apart = match cx.shared.links.befit_a_leader(cx) {
            true => Duration::ZERO,
            false => self.apart + gap.min(cx.ticks(LINK_REPORT_TICKS)),
        };
        let must_go = self.apart > cx.ticks(APART_TICKS) && !cx.shared.links.may_have_recovered(cx);
        if must_go {
            cx.shared.links.rest();
            cx.notice(Notice::SteppingDown(log));
        }
        must_go
    }

    /// Passes the log to its home site, or to anyone if this box is leaving or its disk holds the log up.
    pub fn heir(&mut self, cx: &mut Context, lead: &Lead) -> Option<Incarnation> {
        let log = lead.log;
        let at_home = |seat| cx.charter.site_of(seat) == Some(cx.charter.preferred_site(log));
        let stuck = self.disk_trails(cx, lead) || lead.is_choked;
        let content =
            cx.within(SETTLE_TICKS, self.last_handover) || (at_home(cx.me.seat()) && !stuck);
        if lead.is_handing_over || (content && !cx.leaving) {
            return None;
        }
        let is_fit = |it: &&Follower| {
            let seat = it.who.seat();
            it.could_lead
                && is_settled(cx, it)
                && (cx.leaving
                    || (cx.shared.links.could_inherit(cx, seat) && (stuck || at_home(seat))))
        };
        let heirs = lead.followers.iter().filter(is_fit);
        let heir = if cx.leaving {
            // When boxes restart in turn, the one that has just done so, or else the last, keeps the log longest.
            heirs.max_by_key(|it| (at_home(it.who.seat()), it.last_join, it.who.seat()))
        } else {
            heirs.min_by_key(|it| self.place(it.who.seat()))
        }?;
        self.last_handover = cx.now;
        let to = heir.who.seat();
        cx.notice(Notice::HandingOver { log, to });
        Some(heir.who)
    }

    /// Whether its disk is far behind a majority's. Where all are as slow, another leader would be no help.
    fn disk_trails(&mut self, at: &Situation, lead: &Lead) -> bool {
        let mut commits = self.outrun.into_iter().chain([(lead.committed, at.now)]);
        self.outrun = commits.find(|(index, _)| *index > lead.synced);
        (self.outrun).is_some_and(|(_, since)| !at.within(SLOW_DISK_TICKS, since))
    }

    pub fn place(&self, seat: Seat) -> Option<usize> {
        self.succession.iter().position(|it| *it == seat)
    }
}

/// Its box has not lately asked for its seat, or said that it is about to stop.
pub fn is_settled(at: &Situation, follower: &Follower) -> bool {
    (follower.last_join).is_none_or(|then| !at.within(SETTLE_TICKS, then))
}

/// The order in which boxes would rather lead a log. It starts at the log's home and takes the sites in
/// turn, so that a dead site delays an election by one step at most. Within a site, each log starts elsewhere.
pub fn succession(charter: &Charter, log: usize) -> Vec<Seat> {
    let mut seats: Vec<Seat> = charter.all_seats().collect();
    seats.sort_by_cached_key(|&seat| {
        let site = charter.seats[usize::from(seat)].site;
        let first = charter.seats.partition_point(|other| other.site < site);
        let size = charter.seats.partition_point(|other| other.site <= site) - first;
        let turn = (usize::from(seat) - first + size - log % size) % size;
        (
            turn,
            (usize::from(site) + charter.sites() - usize::from(charter.preferred_site(log)))
                % charter.sites(),
        )
    });
    seats
}
