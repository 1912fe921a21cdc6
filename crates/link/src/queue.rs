//! The scheduler: which waiting call is served next, and which is refused. A gateway has one [`Queue`], and a box has
//! one for each gateway.
//!
//! The [`Rank`]s are served best first, but each has some turns whatever outranks it. A flood can fill any rank, and
//! first come, first served would then refuse people in proportion. So within a rank three orders take turns, and
//! whoever is ahead of the flood in one of them is served:
//!
//! 1. The latest sign-in. A fixed set of passes grows old, however large it is.
//! 2. The fewest calls. A flood that is not far larger than its set has to use each pass many times.
//! 3. Each number of calls in turn, for people on their last guesses. Within each, each sign-in date in turn, for those
//!    who signed in before the flood did.
//!
//! Among equals the oldest call is first. But a rank that has lately refused a call is *overloaded*: it serves the
//! newest first, and refuses early (adaptive LIFO, with a controlled delay). Those whom it serves then hardly wait, and
//! the others are told before their phones send more copies.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use strum::{EnumCount, IntoStaticStr, VariantArray};

use crate::Freshness;

/// Best first.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, EnumCount, IntoStaticStr, VariantArray,
)]
#[strum(serialize_all = "snake_case")]
pub enum Rank {
    /// A `finish`. Refusing one would waste what its `open` has cost.
    Finishing,
    Opening,
    /// Either, if its sender has made more calls than most people need.
    Repeated,
    /// Either, if its sender is over budget. Also an `open` that returns after a refusal, or that crowd would keep
    /// newcomers waiting long after an overload.
    Deferred,
}

/// Opens get one turn in so many, however many finishes wait, and each of the lower ranks likewise.
const OPENS_TURN: usize = 4;
const LOWER_TURN: usize = 20;
/// A call that has waited this long is refused. By then its phone is about to send it elsewhere.
pub const LONGEST_WAIT: Duration = Duration::from_millis(200);
/// Behind a call that has waited this long, the newest go first if the line *stands*. A phone hedges after about twice
/// that, so a queue that stood in order just short of a refusal would have every call sent twice.
const WAIT_IN_ORDER: Duration = Duration::from_millis(50);
/// A line that shrinks fast enough to be gone by then does not stand. It is what a stall has left, and the newest would
/// take the turns that its oldest need.
const TIME_TO_DRAIN: Duration = Duration::from_secs(2);
/// For this long after a refusal, a rank is overloaded.
const OVERLOAD_KEPT: Duration = Duration::from_millis(200);

const ORDERS: usize = 3;
const IN_TURN: usize = 2;

/// In one order, lowest first.
type Place = (u64, u64);

pub struct Queue<T> {
    lines: [Line<T>; Rank::COUNT],
    short_wait: Duration,
    /// Counts up to [`LOWER_TURN`].
    pops: usize,
}

/// The calls of one rank.
struct Line<T> {
    /// By number, which is oldest first, each with the time at which it came.
    calls: BTreeMap<u64, (Duration, Freshness, T)>,
    /// Each call's place and number.
    orders: [BTreeSet<(Place, u64)>; ORDERS],
    arrivals: u64,
    turn: usize,
    /// Where the last order goes on: the number of calls, and for each such number the date.
    next_calls: u64,
    next_dates: BTreeMap<u64, u64>,
    overloaded_until: Duration,
    /// Since when its oldest call has had to wait long, and how many calls it had then.
    backlog: Option<(Duration, usize)>,
}

impl<T> Queue<T> {
    /// In an overloaded rank, any call but a `finish` is refused after `short_wait`.
    pub fn new(short_wait: Duration) -> Self {
        let line = |_| Line {
            calls: BTreeMap::new(),
            orders: Default::default(),
            arrivals: 0,
            turn: 0,
            next_calls: 0,
            next_dates: BTreeMap::new(),
            overloaded_until: Duration::ZERO,
            backlog: None,
        };
        Self {
            lines: std::array::from_fn(line),
            short_wait,
            pops: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.lines.iter().map(|line| line.calls.len()).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// For how long the oldest call of that rank has waited.
    pub fn wait(&self, now: Duration, rank: Rank) -> Option<Duration> {
        let (since, ..) = self.lines[rank as usize].calls.values().next()?;
        Some(now.saturating_sub(*since))
    }

    pub fn is_overloaded(&self, now: Duration, rank: Rank) -> bool {
        now < self.lines[rank as usize].overloaded_until
    }

    pub fn push(&mut self, now: Duration, rank: Rank, freshness: Freshness, call: T) {
        let line = &mut self.lines[rank as usize];
        line.arrivals += 1;
        line.calls.insert(line.arrivals, (now, freshness, call));
        for (order, place) in line.orders.iter_mut().zip(places(freshness)) {
            order.insert((place, line.arrivals));
        }
    }

    /// The next call to serve, of the ranks that are `wanted`.
    pub fn pop(&mut self, now: Duration, wanted: impl Fn(Rank) -> bool) -> Option<(Rank, T)> {
        let first = match self.pops {
            1 => Rank::Deferred,
            2 => Rank::Repeated,
            pops if pops.is_multiple_of(OPENS_TURN) => Rank::Opening,
            _ => Rank::Finishing,
        };
        let ranks = [first].into_iter().chain(Rank::VARIANTS.iter().copied());
        let call = (ranks.filter(|rank| wanted(*rank)))
            .find_map(|rank| Some((rank, self.lines[rank as usize].pop(now)?)))?;
        self.pops = (self.pops + 1) % LOWER_TURN;
        Some(call)
    }

    /// A call that has waited too long, and must be refused.
    pub fn pop_overdue(&mut self, now: Duration) -> Option<(Rank, T)> {
        let rank = Rank::VARIANTS.iter().copied().find(|&rank| {
            let is_short = rank != Rank::Finishing && self.is_overloaded(now, rank);
            let longest = if is_short {
                self.short_wait
            } else {
                LONGEST_WAIT
            };
            self.wait(now, rank) > Some(longest)
        })?;
        self.refuse_oldest(now, rank)
    }

    /// The call to refuse when there is no room for more. Going by rank would leave none for those who have turns
    /// beside a flood of the best.
    pub fn shed(&mut self, now: Duration) -> Option<(Rank, T)> {
        let ranks = Rank::VARIANTS.iter().copied();
        let longest = ranks.max_by_key(|rank| self.lines[*rank as usize].calls.len())?;
        self.refuse_oldest(now, longest)
    }

    fn refuse_oldest(&mut self, now: Duration, rank: Rank) -> Option<(Rank, T)> {
        let line = &mut self.lines[rank as usize];
        line.overloaded_until = now + OVERLOAD_KEPT;
        Some((rank, line.remove(*line.calls.keys().next()?)?))
    }
}

impl<T> Line<T> {
    fn pop(&mut self, now: Duration) -> Option<T> {
        let is_newest_first = self.stands(now) || now < self.overloaded_until;
        let order = &self.orders[self.turn];
        let from = |place: Place| order.range((place, 0)..).next().copied();
        let (mut place, mut number) = *order.first()?;
        if self.turn == IN_TURN {
            let (calls, _) = from((self.next_calls, 0)).map_or(place, |it| it.0);
            let date = self.next_dates.entry(calls).or_default();
            let further_on = from((calls, *date)).filter(|((it, _), _)| *it == calls);
            (place, number) = further_on.or_else(|| from((calls, 0)))?;
            (self.next_calls, *date) = (calls + 1, place.1.wrapping_add(1));
        }
        if is_newest_first {
            number = order.range(..=(place, u64::MAX)).next_back()?.1;
        }
        self.turn = (self.turn + 1) % ORDERS;
        self.remove(number)
    }

    /// It has `WAIT_IN_ORDER` to show that it is shrinking.
    fn stands(&mut self, now: Duration) -> bool {
        let (oldest, len) = (self.calls.values().next(), self.calls.len());
        let is_late = oldest.is_some_and(|(since, ..)| now.saturating_sub(*since) > WAIT_IN_ORDER);
        self.backlog = is_late.then(|| self.backlog.unwrap_or((now, len)));
        self.backlog.is_some_and(|(since, then)| {
            let lasted = now.saturating_sub(since);
            let left = TIME_TO_DRAIN.saturating_sub(lasted);
            lasted > WAIT_IN_ORDER && TIME_TO_DRAIN * len as u32 > left * then as u32
        })
    }

    fn remove(&mut self, number: u64) -> Option<T> {
        let (_, freshness, call) = self.calls.remove(&number)?;
        for (order, place) in self.orders.iter_mut().zip(places(freshness)) {
            order.remove(&(place, number));
        }
        Some(call)
    }
}

fn places(Freshness { date, calls }: Freshness) -> [Place; ORDERS] {
    [(!date, 0), (calls.into(), 0), (calls.into(), date)]
}
