//! The scrub reads a log's files over and over, so that damage is found before anyone needs what it hit.
//!
//! The files that the kernel has yet to check come first, and are read flat out: all of them after a start, after a
//! jump to a peer's chain, and after any damage. The box counts as no copy until that is over.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Task;
use crate::kernel::segments::{Name, PAGE, Partition};
use crate::kernel::{Files, Situation};
use crate::policy::context::Context;
use crate::policy::tuning::{ASK_AGAIN_TICKS, SCRUB_PAGES_PER_TICK, SCRUB_PASS_TICKS};

pub(super) struct Scrub {
    unchecked: Vec<Name>,
    /// Those that failed to be read, or that a peer has found wanting. They are read next.
    suspects: Vec<Name>,
    next_retry: Duration,
    /// Of the slow pass, with their pages.
    left: Vec<(Name, u64)>,
    next_step: Duration,
    reading: Option<Name>,
}

impl Scrub {
    pub fn new(cx: &Situation) -> Self {
        Self {
            unchecked: Vec::new(),
            suspects: Vec::new(),
            next_retry: cx.now,
            left: Vec::new(),
            next_step: cx.now + cx.ticks(SCRUB_PASS_TICKS),
            reading: None,
        }
    }

    pub fn review(&mut self, cx: &Situation, files: &Files, lent_in_vain: &mut Vec<Name>) {
        self.unchecked = files.unchecked();
        self.unchecked.retain(|it| Some(*it) != self.reading);
        if cx.now >= self.next_retry && self.suspects.is_empty() {
            self.next_retry = cx.now + cx.ticks(ASK_AGAIN_TICKS);
            self.suspects = files.elusive();
            self.suspects
                .extend(lent_in_vain.drain(..).filter(|it| files.stands_on(it)));
        }
    }

    pub fn poll(&mut self, cx: &mut Context, files: &Files) {
        // A store that waits for room stays busy, and nothing is removed until the checks are over.
        if self.reading.is_some() || (cx.store_is_busy(files.log()) && !cx.leaving) {
            return;
        }
        let urgent = self.unchecked.pop().or_else(|| self.suspects.pop());
        self.reading = urgent.or_else(|| self.next_of_the_pass(cx, files));
        if let Some(name) = self.reading {
            let is_urgent = urgent.is_some();
            cx.store(files.log(), Task::Scrub { name, is_urgent });
        }
    }

    fn next_of_the_pass(&mut self, cx: &Situation, files: &Files) -> Option<Name> {
        if cx.now < self.next_step {
            return None;
        }
        if self.left.is_empty() {
            let segments = files.segments(Partition::ALL).into_iter();
            let segments = segments.map(|it| (it.name(), it.summary().pages()));
            let blocks = files.blocks().map(|it| (it, it.size.div_ceil(PAGE as u64)));
            self.left = BTreeMap::from_iter(segments)
                .into_iter()
                .chain(blocks)
                .collect();
        }
        // A file that has replaced one of them has just been written.
        let next = std::iter::from_fn(|| self.left.pop()).find(|(it, _)| files.stands_on(it));
        let ticks = match next {
            Some((_, pages)) if !self.left.is_empty() => 1 + (pages / SCRUB_PAGES_PER_TICK) as u32,
            _ => SCRUB_PASS_TICKS,
        };
        self.next_step = cx.now + cx.ticks(ticks);
        next.map(|(name, _)| name)
    }

    pub fn checked(&mut self) {
        self.reading = None;
    }
}
