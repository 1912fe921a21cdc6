//! Which [`State`] a box is in. **This alone decides it.**

use std::time::Duration;

use super::Vault;
use crate::base::LOGS;
use crate::base::hardware::Recall;
use crate::base::tuning::LISTENING_TICKS;
use crate::consensus::context::host::Host;
use crate::consensus::raft::Touch;
use crate::consensus::replica::Replica;
use crate::governance::operator::State;

#[derive(Clone, Copy)]
pub(super) struct Facts {
    has_halted: bool,
    /// With each log's leader.
    touch: [Touch; LOGS],
    silent_ticks: u32,
    is_seated: bool,
    is_usable: bool,
    is_stalled: bool,
    abstains: bool,
    is_in_era: bool,
    is_going: bool,
    is_leaving: bool,
    is_exact: bool,
    /// It takes a look at every segment, so [`Vault::facts`] leaves it false.
    pub is_a_copy: bool,
}

impl Facts {
    pub fn state(self) -> State {
        let in_touch = |at_worst| self.touch.iter().filter(|it| **it <= at_worst).count();
        // An election in one log only makes its clients wait. Silence in nearly all means that this box is the one cut
        // off, and its clients should go elsewhere at once. But a thread that was late must first read its links.
        let heard = match self.silent_ticks < LISTENING_TICKS {
            true => in_touch(Touch::Out),
            false => in_touch(Touch::Late),
        };
        let hindrances = [
            (self.has_halted, State::Halted),
            (heard <= 1, State::CutOff),
            (in_touch(Touch::Out) < LOGS, State::Leaderless),
            (!self.is_seated, State::Unseated),
            (!self.is_usable, State::Lagging),
            (self.is_stalled, State::Stalled),
            (self.abstains, State::Abstaining),
            // After a rollback the logs may contradict each other, and only a box that has all that they kept can tell.
            (!self.is_in_era, State::Opening),
            (self.is_going, State::Going),
            (self.is_leaving, State::Leaving),
            (!self.is_exact, State::Inexact),
            (in_touch(Touch::Interrupted) < LOGS, State::Interrupted),
            (!self.is_a_copy, State::Present),
        ];
        let worst = hindrances.into_iter().find(|(holds, _)| *holds);
        worst.map_or(State::Whole, |(_, state)| state)
    }
}

impl<H: Host> Vault<H> {
    pub(super) fn facts(&self, now: Duration) -> Facts {
        let found = &self.journal.found;
        Facts {
            has_halted: self.halted.is_some(),
            touch: (self.logs.each_ref()).map(|log| log.consensus.touch(&self.cx, now)),
            silent_ticks: self.silent_ticks,
            is_seated: self.is_seated(),
            is_usable: self.logs.iter().all(Replica::is_usable),
            is_stalled: self.stall().is_some(),
            abstains: self.abstains(),
            is_in_era: self.cx.seen.iter().all(|at| at.era() == self.era),
            is_going: self.going,
            is_leaving: self.cx.leaving,
            is_exact: found.recall == Recall::Exact && !found.is_stale(),
            is_a_copy: false,
        }
    }

    /// It is [`State::Present`] at best. Only [`Self::status`] tells whether the box is whole.
    pub fn state(&self) -> State {
        self.facts(self.cx.now).state()
    }

    pub(super) fn serves(&self) -> bool {
        self.state().serves()
    }

    pub fn takes_requests(&self) -> bool {
        self.state().takes_requests()
    }
}
