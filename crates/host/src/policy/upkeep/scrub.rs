//! The scrub reads a log's files over and over, so that damage is found before anyone needs what it hit.
//!
//! Its first pass runs flat out, and the box does not ask for its seat until that is over. A start has already found
//! whatever is old, missing or short. So of a large log that pass reads only a sample, which finds rot.
//!
//! Damage seldom comes alone, and may lie where a slow pass has already been. So after any damage, and after a
//! reopening, it makes a whole pass flat out, and the box is not whole until that is over.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Task;
use crate::kernel::segments::{Name, PAGE, Partition};
use crate::kernel::{Files, Situation};
use crate::policy::context::Context;
use crate::policy::tuning::{
    SAMPLED_PAGES, SAMPLED_SEGMENTS, SCRUB_PAGES_PER_TICK, SCRUB_PASS_TICKS, UNSAMPLED_PAGES,
};

#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(super) enum Pass {
    Slow,
    Sample,
    Whole,
}

pub(super) struct Scrub {
    pass: Pass,
    /// It is to begin at the next step.
    next_pass: Option<Pass>,
    left: Vec<Step>,
    /// `None` while the store is reading.
    next_step: Option<Duration>,
}

struct Step {
    name: Name,
    pages: u64,
    rows: u64,
    stride: u64,
}

impl Scrub {
    pub fn new() -> Self {
        Self {
            pass: Pass::Slow,
            next_pass: Some(Pass::Sample),
            left: Vec::new(),
            next_step: Some(Duration::ZERO),
        }
    }

    pub fn is_urgent(&self) -> bool {
        self.pass > Pass::Slow || self.next_pass.is_some()
    }

    /// A whole pass that is under way will come to the rest anyway.
    pub fn doubt(&mut self) {
        if self.pass < Pass::Whole {
            self.next_pass = Some(Pass::Whole);
        }
    }

    pub fn unchecked(&self) -> u64 {
        let left = self.left.iter().filter(|_| self.is_urgent());
        left.map(|it| it.rows).sum()
    }

    pub fn poll(&mut self, cx: &mut Context, files: &Files) {
        let is_due = |at: Duration| at <= cx.now || self.next_pass.is_some();
        if !self.next_step.is_some_and(is_due) || cx.store_is_busy(files.log()) {
            return;
        }
        if self.next_pass.is_some() || self.left.is_empty() {
            let pass = self.next_pass.take().unwrap_or(Pass::Slow);
            self.begin(cx, files, pass);
        }
        while let Some(Step { name, stride, .. }) = self.left.last() {
            // A file that has replaced it has just been written.
            if files.stands_on(name) {
                let (name, first, stride) = (*name, chance(cx, name) % stride, *stride);
                self.next_step = None;
                return cx.store(
                    files.log(),
                    Task::Scrub {
                        name,
                        first,
                        stride,
                        is_urgent: self.is_urgent(),
                    },
                );
            }
            self.left.pop();
        }
        self.checked(cx);
    }

    fn begin(&mut self, cx: &Situation, files: &Files, pass: Pass) {
        let segments = files.segments(Partition::ALL);
        let segments = BTreeMap::from_iter(segments.iter().map(|it| (it.name(), it.summary())));
        let step = |(name, pages, rows)| Step {
            name,
            pages,
            rows,
            stride: 1,
        };
        let segments = segments
            .into_iter()
            .map(|(name, it)| (name, it.pages(), it.rows));
        (self.pass, self.left) = (pass, segments.map(step).collect());
        if pass != Pass::Sample {
            // A start has just read the chain.
            let blocks = files
                .blocks()
                .map(|it| (it, it.size.div_ceil(PAGE as u64), 0));
            self.left.extend(blocks.map(step));
        } else if self.left.iter().map(|it| it.pages).sum::<u64>() > UNSAMPLED_PAGES {
            self.left.sort_by_cached_key(|it| chance(cx, &it.name));
            self.left.truncate(SAMPLED_SEGMENTS);
            let stride = self.left.iter().map(|it| it.pages).sum::<u64>() / SAMPLED_PAGES;
            self.left
                .iter_mut()
                .for_each(|it| it.stride = stride.max(1));
        }
    }

    pub fn checked(&mut self, cx: &Situation) {
        let pages = self.left.pop().map_or(0, |it| it.pages);
        let ticks = match self.pass {
            _ if self.left.is_empty() => SCRUB_PASS_TICKS,
            Pass::Slow => 1 + (pages / SCRUB_PAGES_PER_TICK) as u32,
            Pass::Sample | Pass::Whole => 0,
        };
        if self.left.is_empty() {
            self.pass = Pass::Slow;
        }
        self.next_step = Some(cx.now + cx.ticks(ticks));
    }
}

/// It differs at each start.
fn chance(cx: &Situation, name: &Name) -> u64 {
    let mut hasher = blake3::Hasher::new();
    let hash = hasher
        .update(&cx.me.0)
        .update(name.to_string().as_bytes())
        .finalize();
    u64::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at]))
}
