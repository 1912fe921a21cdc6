//! A leader sends each entry once to every other site, and a *relay* there passes it on.
//!
//! Raft does not know. To it, a relay that fails is a network that loses messages.

use std::collections::BTreeMap;
use std::time::Duration;

use raft::eraftpb::{Message, MessageType};
use raft::{Progress, ProgressState, ProgressTracker};

use crate::Seat;
use crate::context::Context;
use crate::order::Incarnation;

/// A follower that is behind its relay, and gets nothing more for this long, is out of the relay's reach. One
/// that is merely slow must not count: sending directly would multiply a leader's work just when it is busiest.
const CHECK_TICKS: u32 = 25;
/// How long a site goes without a relay after one could not reach a neighbour.
const DIRECT_TICKS: u32 = 500;

#[derive(Default)]
pub(super) struct Relays(BTreeMap<u8, Route>);

enum Route {
    Via { relay: Incarnation, matched: u64, least: Option<u64>, checked: Duration },
    DirectSince(Duration),
}

/// One append, and all those in one site who are to get it.
pub(super) struct Relayed {
    pub relay: Incarnation,
    pub message: Message,
    pub to: Vec<Incarnation>,
}

impl Relays {
    /// A site keeps its relay for as long as it works, since a change can reorder what is on its way.
    /// `live` are the followers that have just been heard.
    pub fn choose(&mut self, cx: &Context, live: &[(Incarnation, &Progress)], succession: &[Seat]) {
        let site_of = |one: &Incarnation| cx.charter.site_of(one.seat());
        let last_site = cx.charter.seats.last().map_or(0, |seat| seat.site);
        for site in (0..=last_site).filter(|site| Some(*site) != site_of(&cx.me)) {
            let streaming = |progress: &Progress| progress.state == ProgressState::Replicate;
            let here =
                || live.iter().filter(|(one, progress)| site_of(one) == Some(site) && streaming(progress));
            let least = here().map(|(_, progress)| progress.matched).min();
            let via = |(relay, progress): &(_, &Progress)| Route::Via {
                relay: *relay,
                matched: progress.matched,
                least,
                checked: cx.now,
            };
            let route = match self.0.remove(&site) {
                Some(Route::DirectSince(since)) if cx.within(DIRECT_TICKS, since) => {
                    Some(Route::DirectSince(since))
                }
                Some(route @ Route::Via { relay, matched, least: before, checked })
                    if let Some(it) = here().find(|(one, _)| *one == relay) =>
                {
                    if cx.within(CHECK_TICKS, checked) {
                        Some(route)
                    } else if least == before && least < Some(matched) {
                        Some(Route::DirectSince(cx.now))
                    } else {
                        Some(via(it))
                    }
                }
                // Each log ranks a site's boxes differently, so its relay is seldom another log's, or a leader.
                old => here()
                    .min_by_key(|(one, _)| succession.iter().position(|seat| *seat == one.seat()))
                    .map(via)
                    .or(old.filter(|old| matches!(old, Route::Via { .. }))),
            };
            self.0.extend(route.map(|route| (site, route)));
        }
    }

    /// Takes out the messages that go by a relay. Every append of a stream must, or one would overtake another.
    pub fn gather(
        &self,
        cx: &Context,
        followers: &ProgressTracker,
        messages: &mut Vec<Message>,
    ) -> Vec<Relayed> {
        let relay_for = |message: &Message| {
            followers.get(message.to).filter(|progress| progress.state == ProgressState::Replicate)?;
            match self.0.get(&cx.charter.site_of(Incarnation::of_raft_id(message.to).seat())?)? {
                Route::Via { relay, .. } if message.msg_type == MessageType::MsgAppend => Some(*relay),
                _ => None,
            }
        };
        let content =
            |message: &Message| (message.term, message.index, message.entries.len(), message.commit);
        let mut gathered: Vec<Relayed> = Vec::new();
        for message in std::mem::take(messages) {
            let Some(relay) = relay_for(&message) else {
                messages.push(message);
                continue;
            };
            let to = Incarnation::of_raft_id(message.to);
            match gathered.iter_mut().rfind(|earlier| earlier.relay == relay) {
                Some(earlier) if content(&earlier.message) == content(&message) => earlier.to.push(to),
                _ => gathered.push(Relayed { relay, message, to: vec![to] }),
            }
        }
        gathered
    }
}
