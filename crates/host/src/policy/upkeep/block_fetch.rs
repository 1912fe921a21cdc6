//! Asks peers for blocks of the ledger, one request at a time: the next ones while this box is behind, or one
//! that the scrub found damaged.

use std::ops::Range;
use std::time::Duration;

use super::{Awaited, Source};
use crate::kernel::{Seat, Situation};
use crate::policy::context::Context;
use crate::policy::messages::LogMessage;
use crate::policy::tuning::{IMPORT_STAGGER_TICKS, IMPORT_TICKS, REPLY_TICKS};

pub(super) struct BlockFetch {
    log: usize,
    next_request: Duration,
    awaited: Awaited,
    /// Since when this box has waited for blocks, and for nothing else.
    waiting_since: Duration,
}

impl BlockFetch {
    pub fn new(cx: &Situation, log: usize) -> Self {
        Self {
            log,
            next_request: cx.now,
            awaited: Awaited::default(),
            waiting_since: cx.now,
        }
    }

    pub fn end_wait(&mut self, cx: &Situation) {
        self.waiting_since = cx.now;
    }

    /// Asks for the first blocks of the `wanted` bytes, unless the last request may still be answered.
    pub fn ask(
        &mut self,
        cx: &mut Context,
        source: &mut Source,
        wanted: Range<u64>,
        missing_bytes: u64,
    ) {
        if cx.now >= self.next_request
            && !self.awaited.may_be_on_its_way(cx)
            && let Some(peer) = self.choose(cx, source, missing_bytes)
        {
            // A useful reply makes this peer the source again.
            source.pass_over(peer);
            self.next_request = cx.now + cx.ticks(REPLY_TICKS);
            let offset = wanted.start;
            self.awaited = Awaited::new(cx, [peer].into(), wanted.end.saturating_sub(offset));
            cx.say(peer, self.log, LogMessage::GetBlocks { offset });
        }
    }

    /// A short gap is not worth waiting for a neighbour to import it.
    fn choose(&self, cx: &Situation, source: &Source, missing_bytes: u64) -> Option<Seat> {
        let is_long = missing_bytes > cx.tuning.segment_bytes as u64 / 32;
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

    pub fn got_nothing(&mut self, cx: &Situation, from: Seat) {
        self.awaited.came_from(from);
        self.next_request = self.next_request.min(cx.now + cx.tuning.tick / 4);
    }

    pub fn got_blocks(&mut self, cx: &Situation) {
        self.awaited = Awaited::default();
        self.next_request = cx.now;
    }
}
