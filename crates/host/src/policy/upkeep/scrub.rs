//! The scrub reads a log's files over and over, so that damage is found before anyone needs what it hit.
//!
//! The box counts as no copy until it has read what the kernel has yet to: every segment after a start, after a jump to
//! a peer's chain, and after any damage. That *check* runs beside the log's other work, and at leisure while the box
//! serves. So does the slow pass, for sound segments. A file that anything speaks against is *surveyed* at once, in its turn among that work.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Task, Tidy};
use crate::kernel::segments::{Name, PAGE, Partition};
use crate::kernel::{Check, Files, Situation};
use crate::policy::context::{Context, Duty};
use crate::policy::tuning::{
    ASK_AGAIN_TICKS, CHECK_STRETCH, SCRUB_PAGES_PER_TICK, SCRUB_PASS_TICKS, SCRUB_STAGGER_TICKS,
    SCRUB_STRETCH,
};

#[derive(Default)]
pub(super) struct Scrub {
    checks: Vec<Check>,
    is_checking: bool,
    doubted: Vec<Name>,
    /// Those that failed a check or a read, or that a peer has found wanting.
    suspects: Vec<Name>,
    next_retry: Duration,
    surveying: Option<Name>,
    /// Of the slow pass, with their pages.
    left: Vec<(Name, u64)>,
    next_step: Duration,
    /// A step may wait for room, which it can take a survey to make. So no survey waits for it.
    is_stepping: bool,
}

impl Scrub {
    pub fn new(cx: &Situation) -> Self {
        let turn = u32::from(cx.me.seat()) * SCRUB_STAGGER_TICKS;
        Self {
            next_step: cx.now + cx.ticks(SCRUB_PASS_TICKS + turn),
            ..Self::default()
        }
    }

    pub fn review(&mut self, cx: &Situation, files: &Files, lent_in_vain: &mut Vec<Name>) {
        self.doubted = files.doubted();
        self.doubted.retain(|it| Some(*it) != self.surveying);
        if self.checks.is_empty() && !self.is_checking {
            self.checks = files.checks();
            let is_in_hand = |name| self.suspects.contains(&name) || self.surveying == Some(name);
            self.checks.retain(|it| !is_in_hand(it.name()));
        }
        if cx.now >= self.next_retry && self.suspects.is_empty() {
            self.next_retry = cx.now + cx.ticks(ASK_AGAIN_TICKS);
            self.suspects = files.elusive();
            self.suspects
                .extend(lent_in_vain.drain(..).filter(|it| files.stands_on(it)));
        }
    }

    /// The new ledger has segments of its own, though under the same names.
    pub fn reloaded(&mut self) {
        self.checks.clear();
    }

    /// The check `is_awaited` if a commit or a removal may be waiting for it.
    pub fn poll(&mut self, cx: &mut Context, files: &Files, tidy: &Tidy, is_awaited: bool) {
        let log = files.log();
        while !self.is_checking
            && let Some(check) = self.next_check(files, tidy)
        {
            // A file that has replaced one of them has just been written.
            if files.stands_on(&check.name()) {
                let is_urgent = is_awaited || cx.shared.duty == Duty::Nothing;
                let stretch = if is_urgent { 0.0 } else { CHECK_STRETCH };
                self.is_checking = true;
                cx.store(log, Task::Check(check, stretch));
            }
        }
        // A store that waits for room stays busy, and a survey may let it remove files.
        if self.surveying.is_some() || (cx.store_is_busy(log) && !cx.leaving) {
            return;
        }
        self.surveying = self.doubted.pop().or_else(|| self.suspects.pop());
        if let Some(name) = self.surveying {
            let is_urgent = true;
            cx.store(log, Task::Scrub { name, is_urgent });
        } else if !self.is_stepping
            && !self.is_checking
            && let Some(name) = self.next_of_the_pass(cx, files)
        {
            self.step(cx, files, name);
        }
    }

    /// No purge reaches a file that has been replaced, and it stays until its successors are read. So those come first.
    fn next_check(&mut self, files: &Files, tidy: &Tidy) -> Option<Check> {
        let last = self.checks.len().checked_sub(1)?;
        let place = |name: Name| self.checks.iter().rposition(|it| it.name() == name);
        let successors = |old: Name| {
            let beside = files.segments(old.partition.unwrap_or(Partition::ALL));
            let unread = beside.into_iter().filter(|it| it.is_merely_unread());
            (unread.map(|it| it.name())).filter(move |it| it.after < old.cut && old.after < it.cut)
        };
        let awaited = tidy.remnants().flat_map(successors).find_map(place);
        Some(self.checks.remove(awaited.unwrap_or(last)))
    }

    fn step(&mut self, cx: &mut Context, files: &Files, name: Name) {
        let mut beside = name.partition.into_iter().flat_map(|it| files.segments(it));
        let task = match beside.find(|it| it.name() == name).and_then(Check::of) {
            Some(check) => {
                self.is_checking = true;
                Task::Check(check, SCRUB_STRETCH)
            }
            None => {
                self.is_stepping = true;
                let is_urgent = false;
                Task::Scrub { name, is_urgent }
            }
        };
        cx.store(files.log(), task);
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

    pub fn checked(&mut self, suspect: Option<Name>) {
        self.is_checking = false;
        self.suspects.extend(suspect);
    }

    pub fn surveyed(&mut self, was_urgent: bool) {
        match was_urgent {
            true => self.surveying = None,
            false => self.is_stepping = false,
        }
    }
}
