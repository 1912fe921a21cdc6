//! Keeps one log's files on the shelf in step with its ledger: writes what the log applies, fetches what
//! the box lacks, and lends to peers.

mod haul;
mod progress;
mod scrub;
mod source;
mod throttle;
mod wants;

use std::time::Duration;

use bytes::Bytes;

use self::haul::Haul;
use self::progress::Progress;
use self::scrub::Scrub;
use self::source::Source;
pub(crate) use self::throttle::Duty;
use self::throttle::Throttle;
use self::wants::Wants;
use crate::context::Context;
use crate::frame::{Checkpoint, Frame, LogFrame, Records};
use crate::hardware::Position;
use crate::ledger::blocks::{Piece, Tip};
use crate::ledger::{Put, SlotChange};
use crate::record::Locator;
use crate::shelf::{Done, Task};
use crate::{Ledger, Seat, Ticket};

const REPLY_TICKS: u32 = 40;
/// New records wait this long for company, unless someone wants one. Each write wakes two threads.
const WRITE_TICKS: u32 = 12;
/// A box imports for itself once its neighbours have given it nothing for this long, and for a little longer
/// with each that comes before it. They may be cut off or halted.
const IMPORT_TICKS: u32 = 200;
const IMPORT_STAGGER_TICKS: u32 = 25;
const MAX_LENT_RECORDS: usize = 16_384;

pub(crate) struct Stock {
    log: usize,
    /// Not yet handed to the shelf.
    pub puts: Vec<Put>,
    next_write: Duration,
    pieces: Vec<Piece>,
    /// Bytes of log applied since the last flush.
    unflushed: usize,
    flushing: Option<Checkpoint>,
    /// The ledger and its records are durable through this index, and its file up to this offset.
    flushed_through: u64,
    flushed_offset: u64,
    source: Source,
    /// No blocks are asked for before this.
    next_block_request: Duration,
    /// Where the ledger file must reach, while a snapshot waits for it.
    goal_offset: u64,
    /// When blocks last arrived, or none were lacking.
    last_blocks: Duration,
    fetching: Throttle,
    lending: Throttle,
    progress: Progress,
    haul: Haul,
    wants: Wants,
    scrub: Scrub,
}

impl Stock {
    pub fn new(cx: &Context, log: usize, ledger: &Ledger) -> Self {
        Self {
            log,
            puts: Vec::new(),
            next_write: cx.now,
            pieces: Vec::new(),
            unflushed: 0,
            flushing: None,
            // What was loaded may never have been synced.
            flushed_through: 0,
            flushed_offset: ledger.head().offset,
            source: Source::new(cx, log),
            next_block_request: cx.now,
            goal_offset: 0,
            last_blocks: cx.now,
            fetching: Throttle::default(),
            lending: Throttle::default(),
            progress: Progress::default(),
            haul: Haul::new(log),
            wants: Wants::new(log),
            scrub: Scrub::new(log, ledger),
        }
    }

    pub fn holds(&self, tip: &Tip) -> bool {
        self.flushed_through >= tip.through
    }

    pub fn is_whole(&self) -> bool {
        self.lacks_no_record() && !self.scrub.is_urgent()
    }

    fn lacks_no_record(&self) -> bool {
        self.haul.is_idle() && self.wants.len() == 0
    }

    /// How much of the ledger file is still to be fetched.
    pub fn missing_bytes(&self, ledger: &Ledger) -> u64 {
        self.goal_offset.saturating_sub(ledger.head().offset)
    }

    pub fn seconds_left(&self, ledger: &Ledger) -> Option<u64> {
        self.progress.seconds_for(self.missing_bytes(ledger))
    }

    pub fn missing(&self) -> usize {
        self.wants.len()
    }

    pub fn applied(&mut self, bytes: usize, block: Option<Piece>) {
        self.unflushed += bytes;
        self.pieces.extend(block);
    }

    pub fn fetch_for(&mut self, cx: &mut Context, ledger: &Ledger, ticket: Ticket, locator: Locator) {
        self.wants.for_client(cx, ledger, ticket, locator);
    }

    pub fn give_up(&mut self, cx: &mut Context, serving: bool) {
        self.wants.give_up(cx, serving);
    }

    /// Free slots are only certain, and so only scrubbed, on a box whose ledger is `current`.
    pub fn tick(&mut self, cx: &mut Context, ledger: &Ledger, current: bool) {
        let scrubs = current && self.lacks_no_record() && !cx.shelf_is_busy() && self.scrub.is_due(cx);
        // All five logs write in the same tick, so that one wake-up hears of them all.
        let writes = cx.now >= self.next_write;
        if writes {
            self.next_write = cx.now + cx.ticks(WRITE_TICKS);
        }
        // The scrub would take a record that is still waiting for one that is damaged.
        if scrubs || writes {
            self.write_puts(cx);
        }
        if scrubs {
            self.scrub.step(cx, ledger, self.flushed_offset);
        }
    }

    /// Works toward the `goal`, if there is one. `applied` is where a checkpoint would stand.
    pub fn poll(&mut self, cx: &mut Context, ledger: &mut Ledger, goal: Option<&Tip>, applied: Position) {
        self.goal_offset = goal.map_or(0, |goal| goal.head.offset);
        if let Some(goal) = goal {
            ledger.absorb_tip(goal, |change| self.wants.absorbed(change));
        }
        if self.missing_bytes(ledger) == 0 || !self.haul.is_idle() {
            self.last_blocks = cx.now;
        }
        let left_over = self.haul.poll(cx, &mut self.fetching);
        self.want(ledger, left_over);
        if self.wants.is_due(cx) && !cx.shelf_is_busy() {
            self.write_puts(cx);
            self.wants.ask(cx, ledger, &mut self.source);
        }
        // A block vouches for its records, so none is written, and no more are fetched, while any is lacking.
        if self.wants.holds_up_blocks() || !self.haul.is_idle() {
            return;
        }
        let arrived = goal.is_some_and(|goal| ledger.through() >= goal.through && !self.holds(goal));
        let due = arrived || !self.pieces.is_empty() || self.unflushed > cx.pace.segment_bytes / 16;
        let lacking = (ledger.head().offset < self.goal_offset).then(|| ledger.head());
        if due && self.flushing.is_none() {
            if lacking.is_some() && !self.pieces.is_empty() {
                self.source.look_nearer();
            }
            self.write_puts(cx);
            self.unflushed = 0;
            self.flushing = Some(Checkpoint { at: applied, tip: ledger.tip().clone() });
            cx.shelve(self.log, Task::Flush(std::mem::take(&mut self.pieces)));
        }
        if let Some(head) = lacking.or(self.scrub.broken_block())
            && self.pieces.is_empty()
            && cx.now >= self.next_block_request
            && self.fetching.is_open(cx)
            && let Some(peer) = self.source_of_blocks(cx, ledger)
        {
            // A useful reply makes this peer the source again.
            self.source.pass_over(peer);
            self.next_block_request = cx.now + cx.ticks(REPLY_TICKS);
            cx.send(peer, &Frame::Log(self.log as u8, LogFrame::WantBlocks { offset: head.offset }));
        }
    }

    /// A short gap is not worth waiting for a neighbour to import it.
    fn source_of_blocks(&self, cx: &Context, ledger: &Ledger) -> Option<Seat> {
        let is_long = self.missing_bytes(ledger) > cx.pace.segment_bytes as u64 / 32;
        let ahead = self.source.importers_ahead(cx);
        if is_long && ahead > 0 && cx.within(IMPORT_TICKS + ahead * IMPORT_STAGGER_TICKS, self.last_blocks) {
            self.source.current_neighbour(cx)
        } else {
            self.source.current(cx)
        }
    }

    fn want(&mut self, ledger: &Ledger, left_over: Vec<Locator>) {
        for locator in left_over.into_iter().filter(|locator| ledger.holds(locator)) {
            self.wants.absorbed(SlotChange::Filled(locator));
        }
    }

    fn write_puts(&mut self, cx: &mut Context) {
        if !self.puts.is_empty() {
            cx.shelve(self.log, Task::Put(std::mem::take(&mut self.puts)));
        }
    }

    pub fn receive(&mut self, cx: &mut Context, ledger: &mut Ledger, from: Seat, frame: LogFrame) {
        match frame {
            LogFrame::Blocks { offset, bytes } => self.take_blocks(cx, ledger, from, offset, &bytes),
            LogFrame::Records(reply) => {
                if self.wants.take(cx, ledger, reply, &mut self.puts) {
                    self.source.prefer(from);
                }
            }
            LogFrame::Stretch { first, bytes } => self.haul.take(cx, ledger, first, bytes),
            _ if cx.shelf_is_busy() => {}
            LogFrame::WantStretch { first, slots } => {
                let slots = MAX_LENT_RECORDS.min(slots as usize);
                self.write_puts(cx);
                cx.shelve(self.log, Task::ReadStretch { asker: from, first, slots });
            }
            // With nothing, the asker goes on to the next peer. Records are not refused: they end what was begun.
            LogFrame::WantBlocks { offset } if !self.lending.is_open(cx) => {
                cx.send(from, &Frame::Log(self.log as u8, LogFrame::Blocks { offset, bytes: Bytes::new() }));
            }
            LogFrame::WantBlocks { offset } => cx.shelve(self.log, Task::ReadBlocks { asker: from, offset }),
            LogFrame::WantRecords { request, through, wanted } => {
                let superseded = |locator: &Locator| ledger.through() >= through && !ledger.holds(locator);
                let (superseded, wanted) = wanted.into_iter().take(MAX_LENT_RECORDS).partition(superseded);
                let reply = Records { request, found: Vec::new(), superseded };
                self.write_puts(cx);
                cx.shelve(self.log, Task::ReadRecords { asker: from, wanted, reply });
            }
            LogFrame::Raft(_) | LogFrame::Committed(_) | LogFrame::Propose(_) | LogFrame::Leaderless(_) => {}
        }
    }

    fn take_blocks(&mut self, cx: &mut Context, ledger: &mut Ledger, from: Seat, offset: u64, bytes: &[u8]) {
        let valid = if offset == ledger.head().offset && offset < self.goal_offset {
            self.absorb_blocks(cx, ledger, from, bytes)
        } else {
            self.scrub.mend(cx, offset, bytes, self.flushed_offset)
        };
        if valid == 0 {
            self.next_block_request = self.next_block_request.min(cx.now + cx.pace.tick / 4);
            return;
        }
        self.pieces.push(Piece { offset, bytes: bytes[..valid].to_vec() });
        self.source.prefer(from);
        (self.next_block_request, self.last_blocks) = (cx.now, cx.now);
        self.fetching.fetched(cx, valid);
        let (offset, goal) = (offset + valid as u64, self.goal_offset.max(ledger.head().offset));
        self.progress.fetched(cx, self.log, offset, goal);
    }

    /// Slots at the end of the file are for the haul. Older ones that were filled anew lie scattered.
    fn absorb_blocks(&mut self, cx: &mut Context, ledger: &mut Ledger, from: Seat, bytes: &[u8]) -> usize {
        let end = ledger.slots();
        let valid = ledger.absorb_blocks(&cx.keys, bytes, |change| match change {
            SlotChange::Filled(locator) if locator.slot >= end => {}
            change => self.wants.absorbed(change),
        });
        if ledger.slots() > end {
            self.haul.begin(cx, ledger, from, end..ledger.slots());
        }
        valid
    }

    /// Returns a checkpoint that has just become durable.
    pub fn done(&mut self, cx: &mut Context, ledger: &mut Ledger, done: Done) -> Option<Checkpoint> {
        match done {
            Done::Put => {}
            Done::Flushed => {
                let flushed = self.flushing.take()?;
                (self.flushed_through, self.flushed_offset) = (flushed.tip.through, flushed.tip.head.offset);
                return Some(flushed);
            }
            Done::Read { asker, reply } if asker == cx.me.seat() => self.receive(cx, ledger, asker, reply),
            Done::Read { asker, reply } => {
                if let LogFrame::Blocks { bytes, .. } | LogFrame::Stretch { bytes, .. } = &reply {
                    self.lending.lent(cx, bytes.len());
                }
                cx.send(asker, &Frame::Log(self.log as u8, reply));
            }
            Done::Sought(lacking) => self.haul.sought(cx, &lacking),
            Done::Stowed(lacking) => {
                self.haul.stowed();
                self.want(ledger, lacking);
            }
            Done::DamagedRecords(mut damaged) => {
                damaged.retain(|locator| ledger.holds(locator));
                self.scrub.checked_records(cx, damaged.len());
                damaged.into_iter().for_each(|locator| self.wants.damaged(locator));
            }
            Done::CheckedBlocks(head) => self.scrub.checked_blocks(cx, head),
        }
        None
    }
}
