//! Asks one peer after another which files it has for something that this box wants.

use std::collections::BTreeSet;
use std::time::Duration;

use super::Source;
use crate::kernel::{Seat, Situation};
use crate::policy::context::Context;
use crate::policy::messages::{LogMessage, Want};
use crate::policy::tuning::REPLY_TICKS;

#[derive(Default)]
pub(super) struct Asking {
    /// In this round.
    tried: BTreeSet<Seat>,
    /// The peer whose turn it is, and when that ends.
    turn: Option<(Seat, Duration)>,
    /// When to ask it, unless its answer is on its way.
    due: Option<Duration>,
    has_asked: bool,
}

impl Asking {
    /// Returns `false` when every peer has had its turn. The next call begins another round.
    pub fn poll(&mut self, cx: &mut Context, source: &mut Source, want: Want) -> bool {
        if let Some((peer, _)) = self.turn.take_if(|(_, end)| cx.now >= *end) {
            source.put_last(peer);
        }
        if self.turn.is_none() {
            let number = match want {
                Want::Segments { number, .. } => number,
                Want::Blocks { .. } => 0,
            };
            let Some(peer) = source
                .linked_in_turn(cx, number)
                .into_iter()
                .find(|it| !self.tried.contains(it))
            else {
                self.tried.clear();
                return false;
            };
            self.has_asked |= self.tried.insert(peer);
            self.turn = Some((peer, cx.now + cx.ticks(REPLY_TICKS)));
            self.due.get_or_insert(cx.now);
        }
        if let Some((peer, _)) = self.turn
            && self.due.take_if(|at| cx.now >= *at).is_some()
        {
            cx.say(peer, source.log, LogMessage::Ask(want));
        }
        true
    }

    /// Whether the answer counts. A peer that is about to have more is asked again until its turn ends.
    pub fn answered(&mut self, cx: &Situation, from: Seat, is_early: bool) -> bool {
        if is_early && self.turn.is_some_and(|(peer, _)| peer == from) {
            self.due = Some(cx.now + cx.tuning.tick / 4);
        }
        !is_early && self.turn.take_if(|(peer, _)| *peer == from).is_some()
    }

    pub fn is_new(&self) -> bool {
        !self.has_asked
    }

    /// Begins another round at this time.
    pub fn start_over(&mut self, at: Duration) {
        (self.tried, self.turn, self.due) = (BTreeSet::new(), None, Some(at));
    }
}
