//! Asks peers for blocks of the ledger, one request at a time: the next ones while this box is behind, or one
//! that the scrub found damaged.

use std::time::Duration;

use super::progress::Progress;
use super::source::Source;
use crate::base::Seat;
use crate::base::tuning::{IMPORT_STAGGER_TICKS, IMPORT_TICKS, REPLY_TICKS};
use crate::context::Context;
use crate::frames::{Frame, LogFrame};
use crate::ledger::Ledger;

pub(super) struct BlockFetch {
    log: usize,
    /// Where the ledger file must reach, while a restore waits for it.
    pub goal_offset: u64,
    next_request: Duration,
    /// Since when this box has waited for blocks, and for nothing else.
    waiting_since: Duration,
    progress: Progress,
}

impl BlockFetch {
    pub fn new(cx: &Context, log: usize) -> Self {
        Self {
            log,
            goal_offset: 0,
            next_request: cx.now,
            waiting_since: cx.now,
            progress: Progress::default(),
        }
    }

    pub fn missing_bytes(&self, ledger: &Ledger) -> u64 {
        self.goal_offset.saturating_sub(ledger.head().offset)
    }

    pub fn seconds_left(&self, ledger: &Ledger) -> Option<u64> {
        self.progress.seconds_for(self.missing_bytes(ledger))
    }

    pub fn end_wait(&mut self, cx: &Context) {
        self.waiting_since = cx.now;
    }

    /// Asks for the blocks from `offset` on, unless the last request may still be answered.
    pub fn ask(&mut self, cx: &mut Context, ledger: &Ledger, source: &mut Source, offset: u64) {
        if cx.now >= self.next_request
            && let Some(peer) = self.choose(cx, ledger, source)
        {
            // A useful reply makes this peer the source again.
            source.pass_over(peer);
            self.next_request = cx.now + cx.ticks(REPLY_TICKS);
            cx.send(
                peer,
                &Frame::Log(self.log as u8, LogFrame::GetBlocks { offset }),
            );
        }
    }

    /// A short gap is not worth waiting for a neighbour to import it.
    fn choose(&self, cx: &Context, ledger: &Ledger, source: &Source) -> Option<Seat> {
        let is_long = self.missing_bytes(ledger) > cx.tuning.segment_bytes as u64 / 32;
        let ahead = source.importers_ahead(cx);
        if is_long
            && ahead > 0
            && cx.within(
                IMPORT_TICKS + ahead * IMPORT_STAGGER_TICKS,
                self.waiting_since,
            )
        {
            source.current_neighbour(cx)
        } else {
            source.current(cx)
        }
    }

    pub fn got_nothing(&mut self, cx: &Context) {
        self.next_request = self.next_request.min(cx.now + cx.tuning.tick / 4);
    }

    /// A reply held valid blocks, which end at `offset`.
    pub fn got(&mut self, cx: &mut Context, ledger: &Ledger, offset: u64) {
        (self.next_request, self.waiting_since) = (cx.now, cx.now);
        self.progress.fetched(
            cx,
            self.log,
            offset,
            self.goal_offset.max(ledger.head().offset),
        );
    }
}
