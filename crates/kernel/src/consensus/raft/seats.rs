//! Seats. A new incarnation joins as a learner, and once it has caught up it is swapped for its box's old
//! one by joint consensus. A seat is never empty, so the quorum changes only by the steps that the custodians' target asks for.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use raft::eraftpb::{ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2};
use serde::{Deserialize, Serialize};

use super::Consensus;
use super::leader::Leader;
use super::node::Node;
use super::touch::Touch;
use crate::base::tuning::JOIN_MEMORY_TICKS;
use crate::base::{Seat, encode};
use crate::consensus::context::Context;
use crate::consensus::frames::Join;
use crate::governance::amendment::{InForce, Tenure};
use crate::governance::operator::Notice;
use crate::governance::order::Incarnation;
use crate::governance::seating::Step;

/// One step of joint consensus. One that changes nothing ends the joint state.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct SeatChange {
    pub learners: Vec<Incarnation>,
    pub seated: Vec<Incarnation>,
    pub removed: Vec<Incarnation>,
}

impl SeatChange {
    pub fn to_raft(&self) -> ConfChangeV2 {
        let lists = [
            (ConfChangeType::AddLearnerNode, &self.learners),
            (ConfChangeType::AddNode, &self.seated),
            (ConfChangeType::RemoveNode, &self.removed),
        ];
        let mut change = ConfChangeV2::default();
        for (change_type, incarnations) in lists {
            for node_id in incarnations.iter().map(|incarnation| incarnation.raft_id()) {
                change.changes.push(ConfChangeSingle {
                    change_type,
                    node_id,
                    ..ConfChangeSingle::default()
                });
                change.transition = ConfChangeTransition::Explicit;
            }
        }
        change
    }
}

/// The last request to join from each box.
#[derive(Default)]
pub(crate) struct Joiners {
    last: BTreeMap<Seat, (Join, Duration)>,
    /// When one last came by the box's own link.
    direct: BTreeMap<Seat, Duration>,
    linked_at: BTreeMap<Seat, Duration>,
}

impl Joiners {
    pub fn linked(&mut self, cx: &Context, seat: Seat) {
        self.linked_at.insert(seat, cx.now);
    }

    /// Whether its link has been open, and free of requests, for long enough to show that it makes none.
    pub fn is_content(&self, cx: &Context, seat: Seat) -> bool {
        let latest = self.linked_at.get(&seat).max(self.direct.get(&seat));
        latest.is_none_or(|at| !cx.within(JOIN_MEMORY_TICKS, *at))
    }

    pub fn heard(&mut self, cx: &Context, join: Join) {
        self.last.insert(join.incarnation.seat(), (join, cx.now));
        self.direct.insert(join.incarnation.seat(), cx.now);
    }

    /// Any host can send a box's old request again this way, so the box's own link has the last word.
    pub fn heard_by_detour(&mut self, cx: &Context, join: Join) {
        let seat = join.incarnation.seat();
        if !self.asks_by_its_link(cx, seat) {
            self.last.insert(seat, (join, cx.now));
        }
    }

    fn asks_by_its_link(&self, cx: &Context, seat: Seat) -> bool {
        (self.direct.get(&seat)).is_some_and(|at| cx.within(JOIN_MEMORY_TICKS, *at))
    }

    /// A box that is ready never asks to join.
    pub fn make_a_majority_with_us(&self, cx: &Context) -> bool {
        let is_recent = |at: &&(Join, Duration)| cx.within(JOIN_MEMORY_TICKS, at.1);
        self.last.values().filter(is_recent).count() + 1 >= cx.charter.majority()
    }

    /// Of the boxes that have lately asked.
    pub fn eras(&self, cx: &Context) -> impl Iterator<Item = (Seat, u32)> {
        (self.last.keys()).filter_map(|seat| Some((*seat, self.recent(cx, *seat)?.era)))
    }

    /// Those that have lately asked.
    pub fn incarnations(&self, cx: &Context) -> impl Iterator<Item = Incarnation> {
        (self.last.keys()).filter_map(|seat| Some(self.recent(cx, *seat)?.incarnation))
    }

    /// Whether that chip's box has caught up with every log.
    pub fn is_fit(&self, cx: &Context, chip: Tenure) -> bool {
        let join = self.recent(cx, chip.seat);
        join.is_some_and(|it| it.incarnation.tenure() == chip && it.fit == [true; _])
    }

    pub fn last_heard(&self, seat: Seat) -> Option<Duration> {
        self.last.get(&seat).map(|(_, at)| *at)
    }

    pub(super) fn recent(&self, cx: &Context, seat: Seat) -> Option<&Join> {
        self.last
            .get(&seat)
            .filter(|(_, at)| cx.within(JOIN_MEMORY_TICKS, *at))
            .map(|(join, _)| join)
    }
}

impl Consensus {
    /// By the ballot or by a commit.
    pub fn is_voter(&self, one: Incarnation) -> bool {
        self.node.memory().seats.voters.contains(&one.raft_id())
    }

    /// Whether a commit has made that incarnation a learner, while no other of its chip has a vote.
    pub fn is_sole_learner(&self, one: Incarnation) -> bool {
        let seats = &self.node.memory().seats;
        let mut voters = seats.voters.iter().chain(&seats.voters_outgoing);
        let is_rival = |it: Incarnation| it.tenure() == one.tenure();
        seats.learners.contains(&one.raft_id())
            && !voters.any(|id| is_rival(Incarnation::of_raft_id(*id)))
    }
}

impl Leader {
    /// Proposes the next step for every box that has asked for its seat, or else towards the target, as far as the
    /// step that has the number `last_step`.
    pub fn seat_newcomers(
        &self,
        cx: &mut Context,
        node: &mut Node,
        joiners: &Joiners,
        in_force: &InForce,
        last_step: u32,
    ) {
        if node.raw.raft.has_pending_conf() || !node.is_current() {
            return;
        }
        let mut change = SeatChange::default();
        if node.memory().seats.voters_outgoing.is_empty() {
            let joins = (joiners.last.keys()).filter_map(|seat| joiners.recent(cx, *seat));
            // A box that has just lost its vote must not alone have a copy that says so, since it could not open it.
            let held = seats_of(&node.memory().seats.voters);
            let has_place = |seat| held.contains(&seat) || in_force.charter.site_of(seat).is_none();
            let rightful = |join: &&Join| {
                is_rightful(in_force, join.incarnation) && has_place(join.incarnation.seat())
            };
            for join in joins.filter(rightful).filter(|join| join.era <= node.era) {
                self.plan(cx, node, join, &mut change);
            }
            let seats = &node.memory().seats;
            let learners = seats.learners.iter().map(|id| Incarnation::of_raft_id(*id));
            (change.removed).extend(learners.filter(|one| !in_force.is_wanted(one.seat())));
            let is_voter = |one: &&Incarnation| seats.voters.contains(&one.raft_id());
            let unseated = change.removed.iter().filter(is_voter).map(|one| one.seat());
            let is_swap = unseated.eq(change.seated.iter().map(|one| one.seat()));
            assert!(is_swap, "only a step changes the quorum");
            if change == SeatChange::default() {
                let step = self.step(cx, node, joiners, in_force);
                let may_step = in_force.stepping.is_some_and(|it| it.number <= last_step);
                let Some(step) = step.filter(|_| may_step) else {
                    return;
                };
                change = step;
            }
            cx.notice(Notice::Seating {
                log: self.log,
                learners: change.learners.len(),
                seats: change.seated.len(),
            });
        }
        // If Raft drops it, the next tick plans afresh.
        let _ = node
            .raw
            .propose_conf_change(encode(&change), change.to_raft());
    }

    fn plan(&self, cx: &Context, node: &Node, join: &Join, change: &mut SeatChange) {
        let (newcomer, seat, seats) = (
            join.incarnation,
            join.incarnation.seat(),
            &node.memory().seats,
        );
        let voter = holder(&seats.voters, seat);
        if voter == Some(newcomer) {
            return;
        }
        let silent = |one: Incarnation| self.heard.touch(cx, one.raft_id()) > Touch::Late;
        match holder(&seats.learners, seat) {
            Some(learner) if learner == newcomer => {
                // Its own chip's last incarnation adds to no commit, so it need not wait for the latest entries.
                let may_replace = |it: &Incarnation| match it.tenure() == newcomer.tenure() {
                    true => join.fit[self.log] && self.heard.is_close(cx, newcomer.raft_id()),
                    false => self.is_fit(cx, node, join),
                };
                if let Some(voter) = voter.filter(|it| silent(*it) && may_replace(it)) {
                    change.seated.push(newcomer);
                    change.removed.push(voter);
                }
            }
            Some(rival) if !silent(rival) => {}
            rival => {
                change.learners.push(newcomer);
                change.removed.extend(rival);
            }
        }
    }

    fn is_fit(&self, cx: &Context, node: &Node, join: &Join) -> bool {
        join.fit[self.log] && self.keeps_up(cx, node, join.incarnation)
    }

    /// Adds or removes the one voter whose step this log has begun.
    fn step(
        &self,
        cx: &Context,
        node: &Node,
        joiners: &Joiners,
        in_force: &InForce,
    ) -> Option<SeatChange> {
        let (seats, Step { seat, site, .. }) = (&node.memory().seats, in_force.stepping?);
        let join = joiners
            .recent(cx, seat)
            .filter(|it| is_rightful(in_force, it.incarnation));
        let mut change = SeatChange::default();
        match (holder(&seats.voters, seat), site, join) {
            (Some(voter), None, _) => change.removed.push(voter),
            (None, Some(_), Some(join)) if self.is_fit(cx, node, join) => {
                change.seated.push(join.incarnation)
            }
            // It was whole when the step began, and has been lost since.
            (None, Some(_), None) => change.seated.push(Incarnation::vacancy(seat)),
            _ => return None,
        }
        // A leader hands its log over first. And the new voters must be able to commit, and to reopen.
        let voters = seats.voters.iter().map(|id| Incarnation::of_raft_id(*id));
        let voters = voters.chain(change.seated.iter().copied());
        let voters = Vec::from_iter(voters.filter(|one| !change.removed.contains(one)));
        let is_able = |one: &&Incarnation| {
            let is_steady = in_force.counts(one.tenure()) || change.seated.contains(one);
            is_steady && (**one == cx.me || self.heard.is_close(cx, one.raft_id()))
        };
        let could_serve = voters.iter().filter(is_able).count() > voters.len() / 2;
        (could_serve && voters.contains(&cx.me)).then_some(change)
    }
}

/// A seat goes only to the chip that this log's own amendments give it to.
fn is_rightful(in_force: &InForce, one: Incarnation) -> bool {
    one.tenure() == in_force.tenure(one.seat()) && in_force.is_wanted(one.seat())
}

pub(super) fn seats_of(ids: &[u64]) -> BTreeSet<Seat> {
    let incarnations = ids.iter().map(|id| Incarnation::of_raft_id(*id));
    incarnations.map(Incarnation::seat).collect()
}

/// The one of these Raft ids that belongs to a seat.
pub(super) fn holder(ids: &[u64], seat: Seat) -> Option<Incarnation> {
    ids.iter()
        .map(|id| Incarnation::of_raft_id(*id))
        .find(|one| one.seat() == seat)
}
