//! What the boxes say before a ballot, and the ballot that follows from it. No promise rests on any of this.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::base::hardware::Position;
use crate::base::tuning::JOIN_MEMORY_TICKS;
use crate::base::{LOGS, Seat};
use crate::consensus::context::Situation;
use crate::consensus::frames::Stance;
use crate::governance::Charter;
use crate::governance::ballot::{Ballot, Warrant, vouch};

/// The last stance of each seat.
#[derive(Default)]
pub(super) struct Canvass(BTreeMap<Seat, (Stance, Duration)>);

impl Canvass {
    /// A host can send a box's old stance again, or a retired chip's by a detour. Neither must hide the seat's new one.
    pub fn heard(&mut self, cx: &Situation, stance: Stance) {
        let seat = stance.incarnation.seat();
        let rank = |it: &Stance| (it.incarnation.tenure().generation, it.step());
        if self.of(cx, seat).is_none_or(|it| rank(it) <= rank(&stance)) {
            self.0.insert(seat, (stance, cx.now));
        }
    }

    /// That seat has a ballot for this era, and is not to be counted on for another.
    pub fn has_ballot(&mut self, seat: Seat, era: u32) {
        self.0.retain(|its, (it, _)| *its != seat || it.era > era);
    }

    pub fn of(&self, cx: &Situation, seat: Seat) -> Option<&Stance> {
        let (stance, at) = self.0.get(&seat)?;
        cx.within(JOIN_MEMORY_TICKS, *at).then_some(stance)
    }

    /// By seat.
    pub fn recent(&self, cx: &Situation) -> impl Iterator<Item = &Stance> {
        self.0.keys().filter_map(|seat| self.of(cx, *seat))
    }
}

/// A ballot that a majority of these boxes would accept, if there is one.
///
/// It takes substitutes for an order's incarnations only if it must. It names the freshest copies. But a host can show one and never open it, so a `lean` ballot does without every copy
/// that a majority can spare.
pub(super) fn draft(
    charter: &Charter,
    era: u32,
    warrant: Warrant,
    stances: &[&Stance],
    lean: bool,
) -> Option<Ballot> {
    let may_be_named = |it: &&Stance| match &warrant {
        Warrant::Order(signed) => signed.order.incarnations.contains(&it.incarnation),
        Warrant::StandingPermit => true,
        Warrant::Served => it.has_served,
    };
    let named = Vec::from_iter(stances.iter().copied().filter(may_be_named));
    let among = |stances: &[&Stance]| draft_among(charter, era, warrant.clone(), stances, lean);
    among(&named).or_else(|| {
        let order = &warrant.order()?.order;
        let mut all = stances.to_vec();
        all.retain(|it| !order.without.contains(&it.incarnation.seat()));
        let foreseen = Vec::from_iter(all.iter().copied().filter(|it| order.foresees(&it.copies)));
        // A box may have opened a copy and restarted, before any other had it. Its journal still begins with that copy.
        let mut as_opened = Vec::from_iter(foreseen.iter().copied().cloned());
        for it in as_opened.iter_mut().filter(|it| !may_be_named(&&**it)) {
            it.copies = std::array::from_fn(|log| it.copies[log].min(order.copies[log]));
        }
        let choices = [all, foreseen, as_opened.iter().collect()];
        choices.iter().find_map(|it| among(it))
    })
}

fn draft_among(
    charter: &Charter,
    era: u32,
    warrant: Warrant,
    named: &[&Stance],
    lean: bool,
) -> Option<Ballot> {
    let mut ballot = Ballot {
        era,
        warrant,
        incarnations: named.iter().map(|it| it.incarnation).collect(),
        copies: freshest(named),
    };
    let has_majority = |ballot: &Ballot| {
        let inexact = ballot.warrant.is_inexact();
        let accepts = |it: &&&Stance| vouch(&it.marks, it.recall, &ballot.copies, inexact).is_ok();
        let acceptors = named.iter().filter(accepts).map(|it| it.incarnation);
        ballot.is_carried_by(charter, |it| charter.site_of(it.seat).is_some(), acceptors)
    };
    let is_allowed = |ballot: &Ballot| {
        (ballot.warrant.order()).is_none_or(|it| it.order.allows(era, &ballot.copies).is_ok())
    };
    let mut best = None;
    for log in 0..LOGS {
        let mut ends = Vec::from_iter(named.iter().map(|it| it.copies[log]));
        ends.sort_unstable();
        ends.dedup();
        for end in ends.into_iter().rev() {
            let before = std::mem::replace(&mut ballot.copies[log], end);
            let is_too_old = (ballot.warrant.order()).is_some_and(|it| end < it.order.copies[log]);
            if is_too_old || !has_majority(&ballot) {
                ballot.copies[log] = before;
                break;
            }
            if is_allowed(&ballot) && (lean || best.is_none()) {
                best = Some(ballot.copies);
            }
        }
    }
    ballot.copies = best?;
    Some(ballot)
}

pub(super) fn freshest(stances: &[&Stance]) -> [Position; LOGS] {
    std::array::from_fn(|log| {
        let copies = stances.iter().map(|it| it.copies[log]);
        copies.fold(Position::GENESIS, Position::max)
    })
}
