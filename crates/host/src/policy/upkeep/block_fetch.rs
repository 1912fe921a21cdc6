//! Brings a ledger that is behind up to its goal, with a peer's blocks.
//!
//! If they go on from its own, it learns from each in turn. If several peers no longer have those, it fetches all that
//! one would need for a restart, and is loaded anew. It then has gaps in its segments.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::transfers::Ended;
use super::{Asking, Source, Transfers};
use crate::kernel::hardware::Position;
use crate::kernel::segments::Name;
use crate::kernel::{Files, Seat, Survey};
use crate::policy::context::Context;
use crate::policy::messages::Want;
use crate::policy::tuning::{PEERS_BEFORE_RELOADING, REQUESTS_PER_PEER};

#[derive(Default)]
pub(super) struct BlockFetch {
    asking: Asking,
    /// Those that could not go on from this ledger, and whether they are ahead of it.
    are_of_no_use: BTreeMap<Seat, bool>,
    /// Some have moved on, and every other has had its turn. Those may be as far behind as this box, or retired.
    has_asked_all: bool,
    offer: Option<Offer>,
    /// Since when nothing has come.
    waiting_since: Duration,
}

struct Offer {
    from: Seat,
    goes_on: bool,
    unasked: VecDeque<Name>,
    /// In order, with those that have come.
    begun: VecDeque<(Name, Option<Survey>)>,
}

impl BlockFetch {
    fn have_moved_on(&self) -> impl Iterator<Item = Seat> {
        let ahead = self.are_of_no_use.iter().filter(|(_, is_ahead)| **is_ahead);
        ahead.map(|(seat, _)| *seat)
    }

    pub fn missing_bytes(&self) -> u64 {
        let names = |it: &Offer| {
            let begun = it.begun.iter().map(|(name, _)| name);
            begun
                .chain(&it.unasked)
                .fold(0, |sum, it| it.size.saturating_add(sum))
        };
        self.offer.as_ref().map_or(0, names)
    }

    pub fn poll(
        &mut self,
        cx: &mut Context,
        files: &mut Files,
        source: &mut Source,
        transfers: &mut Transfers,
    ) {
        let after = files.through().index;
        let Some(goal) = files.goal().filter(|goal| *goal > after) else {
            return *self = Self {
                waiting_since: cx.now,
                ..Self::default()
            };
        };
        if !files.can_absorb() {
            return;
        }
        let Some(offer) = &mut self.offer else {
            if !self.asking.poll(cx, source, Want::Blocks { after, goal }) {
                self.has_asked_all = !self.are_of_no_use.is_empty();
                self.asking.start_over(cx.now + cx.tuning.tick);
            }
            return;
        };
        while let Some((name, Some(survey))) = offer.begun.pop_front_if(|(_, it)| it.is_some()) {
            self.waiting_since = cx.now;
            if offer.goes_on {
                files.take(survey);
                if files.through() < name.cut {
                    return self.offer = None;
                }
                self.has_asked_all = false;
                self.asking.start_over(cx.now);
            }
        }
        while offer.begun.len() < REQUESTS_PER_PEER
            && let Some(name) = offer.unasked.pop_front()
        {
            transfers.start(cx, name, Some(offer.from));
            offer.begun.push_back((name, None));
        }
        if offer.begun.is_empty() && offer.goes_on {
            self.offer = None;
        } else if offer.begun.is_empty()
            && let Some(load) = files.load()
        {
            cx.queue([load]);
            self.offer = None;
        }
    }

    pub fn offered(
        &mut self,
        cx: &Context,
        files: &Files,
        source: &Source,
        from: Seat,
        mut names: VecDeque<Name>,
        is_early: bool,
    ) {
        if !self.asking.answered(cx, from, is_early) {
            return;
        }
        let own = files.through();
        names.retain(|it| files.would_go_on(it));
        let goes_on = names.front().is_some_and(|it| it.after <= own);
        if !goes_on {
            // The rest of a site that was away is as far behind, and says nothing of what other boxes have kept.
            self.are_of_no_use.insert(from, !names.is_empty());
            let peers = PEERS_BEFORE_RELOADING.min(source.linked(cx).len());
            let may_reload = own == Position::GENESIS
                || self.has_asked_all
                || self.have_moved_on().count() >= peers;
            if !may_reload || names.back().map(|it| it.cut.index) < files.goal() {
                return;
            }
        }
        self.offer = Some(Offer {
            from,
            goes_on,
            unasked: names,
            begun: VecDeque::new(),
        });
        // One that has jumped ahead will never import these.
        let is_in_vain = goes_on && self.have_moved_on().any(|it| cx.is_in_this_site(it));
        if !is_in_vain
            && source.leaves_to_a_neighbour(cx, from, self.missing_bytes(), self.waiting_since)
        {
            self.offer = None;
            self.asking.start_over(cx.now + cx.tuning.tick);
        }
    }

    /// After a failure it asks the next peer. What has come stays on the disk.
    pub fn ended(&mut self, Ended { name, survey, .. }: Ended) {
        let mut begun = self.offer.iter_mut().flat_map(|it| &mut it.begun);
        match (begun.find(|(it, _)| *it == name), survey) {
            (Some((_, place)), Some(it)) if it.damaged_pages().is_empty() => *place = Some(it),
            (Some(_), _) => self.offer = None,
            (None, _) => {}
        }
    }
}
