//! The one measure of how well a box would lead: its time to hear from a majority, plus its time to sync.
//!
//! Each box reports its own cost. It is judged only against the fleet's median, so no distance is too long in itself,
//! and where all boxes are as slow, none gives way.

use super::tuning::{AVERAGE_TICKS, MARGIN_TICKS, SILENCE_TICKS};

/// A time in ticks, as an exponential moving average.
#[derive(
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Debug,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct Cost(u32);

/// A box is graded by the worse of the two. Slow disks raise the median of the whole, and would excuse a leader that lags.
#[derive(Clone, Copy, Default, Debug, serde::Serialize, serde::Deserialize)]
pub struct Costs {
    links: Cost,
    whole: Cost,
}

/// Best first. The gap between `Good` and `Poor` keeps a log from moving back and forth.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Debug)]
pub enum Grade {
    /// It may be handed a log.
    Good,
    /// It may keep one.
    Fair,
    Poor,
}

impl Cost {
    /// Of a box that is leaving, or has no direct links to a majority.
    pub const INFINITE: Self = Self(u32::MAX);
    const TICK: u32 = 1 << 16;

    pub fn of_ticks(ticks: impl Into<u64>) -> Self {
        Self(ticks.into().min(SILENCE_TICKS.into()) as u32 * Self::TICK)
    }

    /// Call once a tick.
    pub fn sample(&mut self, ticks: u64) {
        self.0 = self.0 - self.0 / AVERAGE_TICKS + Self::of_ticks(ticks).0 / AVERAGE_TICKS;
    }

    pub fn plus(self, other: Self) -> Self {
        Self(self.0.saturating_add(other.0))
    }
}

impl Costs {
    pub fn new(links: Cost, syncs: Cost) -> Self {
        let whole = links.plus(syncs);
        Self { links, whole }
    }

    pub fn links(self) -> Cost {
        self.links
    }

    pub fn are_finite(self) -> bool {
        self.whole < Cost::INFINITE
    }

    /// Of those that are finite.
    pub fn median(all: impl Iterator<Item = Self> + Clone) -> Self {
        let of = |part: fn(Self) -> Cost| {
            let mut costs = Vec::from_iter(all.clone().map(part));
            costs.retain(|it| *it < Cost::INFINITE);
            costs.sort_unstable();
            (costs.iter().nth_back(costs.len() / 2).copied()).unwrap_or_default()
        };
        let (links, whole) = (of(|it| it.links), of(|it| it.whole));
        Self { links, whole }
    }
}

impl Grade {
    pub fn of(costs: Costs, median: Costs) -> Self {
        Self::by(costs.links, median.links).max(Self::by(costs.whole, median.whole))
    }

    fn by(cost: Cost, median: Cost) -> Self {
        let margin = Cost(median.0 / 2).plus(Cost::of_ticks(MARGIN_TICKS));
        match cost {
            _ if cost <= median.plus(margin) => Self::Good,
            _ if cost <= median.plus(margin).plus(margin) => Self::Fair,
            _ => Self::Poor,
        }
    }
}
