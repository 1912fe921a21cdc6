//! One gateway's calls in the queue: best rank first, and a [`Line`] for each rank.
//!
//! The ranks in the middle take turns. A flood can fill any of them, and each has honest people too.

use std::time::Duration;

use hushvault_protocol::envelope::Envelope;
use strum::{EnumCount, IntoStaticStr, VariantArray};

use super::line::{Line, Sender};
use crate::policy::tuning::{COMMON_IN_A_TURN, LONGEST_WAIT, OPENS_TURN, OWNERS_TURN};

/// Best first.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, EnumCount, IntoStaticStr, VariantArray,
)]
#[strum(serialize_all = "snake_case")]
pub enum Rank {
    /// A `finish` with nothing against it. Refusing one would waste what its `open` has cost.
    Finishing,
    /// An `open`, which could be anyone's.
    Opening,
    /// Either, for an account that many tokens have lately been used on.
    Flooded,
    /// Any of those, at a box that is not designated for it.
    Common,
    /// A token that has had more than a few tries, or a call that this box has served before.
    Repeated,
    Hostile,
}

impl Rank {
    /// Of a call that has cost nothing yet.
    ///
    /// `suspect` is the gateway's word. It sinks only this delivery, so a false gateway can brand no token.
    pub fn of_sealed(envelope: &Envelope, suspect: bool) -> Self {
        match envelope {
            _ if suspect => Self::Hostile,
            Envelope::Finish(_) => Self::Finishing,
            Envelope::Open(_) => Self::Opening,
        }
    }

    /// Only a box that is designated for a call gives it the best ranks.
    pub fn at_box(self, is_designated: bool) -> Self {
        match is_designated {
            true => self,
            false => self.max(Self::Common),
        }
    }
}

/// Each with the most calls that it gets in one turn.
const IN_TURN: [(Rank, usize); 3] = [
    (Rank::Flooded, COMMON_IN_A_TURN),
    (Rank::Common, COMMON_IN_A_TURN),
    (Rank::Repeated, 1),
];

pub(super) struct Share<T> {
    waiting: [Line<T>; Rank::COUNT],
    /// Counts up to [`OWNERS_TURN`].
    pops: usize,
    /// Whose turn it is, and how many calls it has had in this one.
    turn: (usize, usize),
}

impl<T> Default for Share<T> {
    fn default() -> Self {
        Self {
            waiting: Default::default(),
            pops: 0,
            turn: (0, 0),
        }
    }
}

impl<T> Share<T> {
    pub fn len(&self) -> usize {
        self.waiting.iter().map(Line::len).sum()
    }

    pub fn has_none_of(&self, rank: Rank) -> bool {
        self.waiting[rank as usize].len() == 0
    }

    pub fn push(&mut self, now: Duration, rank: Rank, sender: Sender, call: T) {
        self.waiting[rank as usize].push(now, sender, call);
    }

    /// The call to refuse when the queue is full.
    pub fn shed(&mut self) -> Option<(Rank, T)> {
        // Going by rank instead would leave no room for those who have turns beside a flood of the best.
        let ranks = Rank::VARIANTS.iter().copied();
        let longest = ranks.max_by_key(|rank| self.waiting[*rank as usize].len())?;
        let mut worst_first = [Rank::Hostile, longest].into_iter();
        worst_first.find_map(|rank| Some((rank, self.waiting[rank as usize].pop_oldest()?)))
    }

    /// The next call of any rank but [`Rank::Hostile`].
    pub fn pop_for_people(&mut self, backlog: f32) -> Option<(Rank, T)> {
        // A fixed set of tokens can fill the best ranks too, so those must not have every turn.
        self.pops = (self.pops + 1) % OWNERS_TURN;
        let first = match self.pops {
            1 => Rank::Flooded,
            2 => Rank::Repeated,
            pops if pops.is_multiple_of(OPENS_TURN) => Rank::Opening,
            _ => Rank::Finishing,
        };
        self.pop_of(first, backlog)
            .or_else(|| self.pop_of(Rank::Finishing, backlog))
            .or_else(|| self.pop_of(Rank::Opening, backlog))
            .or_else(|| self.pop_in_turn(backlog))
    }

    fn pop_in_turn(&mut self, backlog: f32) -> Option<(Rank, T)> {
        (0..=IN_TURN.len()).find_map(|_| {
            let (at, had) = self.turn;
            let (rank, most) = IN_TURN[at];
            let next = (had < most).then(|| self.pop_of(rank, backlog)).flatten();
            self.turn = match next {
                Some(_) => (at, had + 1),
                None => ((at + 1) % IN_TURN.len(), 0),
            };
            next
        })
    }

    /// `backlog` is that of [`super::Pressure`].
    pub fn pop_of(&mut self, rank: Rank, backlog: f32) -> Option<(Rank, T)> {
        // What was opened is finished. Hostile calls must not be what keeps the logs behind.
        let most = match rank {
            Rank::Finishing => 2.0,
            Rank::Hostile => 0.25,
            _ => 1.0,
        };
        let line = (backlog < most).then_some(&mut self.waiting[rank as usize])?;
        Some((rank, line.pop_next()?))
    }

    pub fn pop_overdue(&mut self, now: Duration) -> Option<(Rank, T)> {
        Rank::VARIANTS.iter().find_map(|&rank| {
            let line = &mut self.waiting[rank as usize];
            line.since().filter(|since| *since + LONGEST_WAIT < now)?;
            Some((rank, line.pop_oldest()?))
        })
    }

    /// For how long the oldest call with nothing against it has waited.
    pub fn wait(&self, now: Duration) -> Duration {
        let unsuspected = &self.waiting[..Rank::Repeated as usize];
        let oldest = unsuspected.iter().filter_map(Line::since).min();
        now.saturating_sub(oldest.unwrap_or(now))
    }
}
