//! The core's outward shape. The bodies follow; every public name is re-exported from the crate's root.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hushvault_protocol::AccountId;
use hushvault_protocol::wire::{Begin, Enroll, Finish, Response};
use serde::{Deserialize, Serialize};

use crate::charter::Charter;
use crate::hardware::{Chip, Disk, Marks, Position};
use crate::keys::Keys;
use crate::order::{Incarnation, OrderError, SignedOrder};
use crate::{LOGS, Seat};

/// The most bytes in a frame between boxes.
pub const MAX_FRAME: usize = 4 << 20;

/// Timing and sizes. None of them matters for safety.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    /// Every timeout is a number of ticks: heartbeats 5, elections from 20. Default 20 ms.
    pub tick: Duration,
    /// The least time between two entries of one log. Default 4 ms.
    pub batch: Duration,
    /// The journal starts a new segment after about this many bytes.
    pub segment_bytes: usize,
    /// How much of each log stays in memory for followers that lag.
    pub window_bytes: usize,
    /// How many records one request fetches or one step of the scrub checks.
    pub chunk_records: usize,
}

impl Default for Pace {
    fn default() -> Self {
        todo!()
    }
}

/// Chosen by the caller, to match an answer with its ask. Each ask gets exactly one answer, within 150 ticks.
pub type Ticket = u64;

pub enum Event {
    /// There is now an authenticated link to the box in this seat. A newer link replaces an older one.
    Linked(Seat),
    Unlinked(Seat),
    Frame {
        from: Seat,
        frame: Bytes,
    },
    Ask {
        ticket: Ticket,
        ask: Ask,
    },
    Journal(JournalDone),
    Shelf(ShelfDone),
}

pub enum Effect {
    /// Frames may be lost, repeated or reordered.
    Send {
        to: Seat,
        frame: Bytes,
    },
    Answer {
        ticket: Ticket,
        answer: Answer,
    },
    /// Run it with `Journal::run`. Only one is under way at a time.
    Journal(JournalJob),
    /// Run these with `Shelf::run`, in order. The core bounds how many wait.
    Shelf(ShelfJob),
    /// For the operator's log. It names no account.
    Notice(Notice),
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum Notice {
    #[error("the disk or chip failed ({0}); this box acknowledges nothing more: mend it and restart the box")]
    Halted(String),
}

impl Notice {
    /// A short name, for metrics and for the simulator's count of rare paths.
    pub fn kind(&self) -> &'static str {
        todo!()
    }

    /// Whether an operator should look.
    pub fn is_trouble(&self) -> bool {
        todo!()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub incarnation: Incarnation,
    /// Seated in every log and in touch with a majority.
    pub ready: bool,
    /// Why the box has stopped, if it has.
    pub halted: Option<String>,
    /// The era that this incarnation is in: 0 before the first opening.
    pub era: u32,
    pub marks: Marks,
    /// Why the last well-signed order was not accepted.
    pub refused_order: Option<String>,
    pub logs: [LogStatus; LOGS],
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogStatus {
    /// This incarnation has a vote.
    pub seated: bool,
    /// The leader, if this box is in touch with one.
    pub leader: Option<Seat>,
    pub term: u64,
    pub committed: u64,
    pub applied: u64,
    /// The freshest copy on this box's disk.
    pub copy: Position,
    /// Records that this box is still fetching.
    pub missing_records: u64,
    pub enrollments: u64,
    pub wrong_guesses: u64,
    pub lockouts: u64,
    /// A digest of the whole ledger, with the index that it is complete through. Boxes must agree on it.
    pub ledger_digest: (u64, u64),
}

pub struct Start {
    pub keys: Arc<Keys>,
    pub charter: Charter,
    pub seat: Seat,
    /// Fresh randomness, for the incarnation.
    pub entropy: [u8; 32],
    pub pace: Pace,
    /// From `Journal::open`.
    pub found: Found,
    /// From `Ledger::load`, one for each log. They may be loaded in parallel.
    pub ledgers: [Ledger; LOGS],
}

pub struct Vault;

impl Vault {
    /// `now` is any monotonic clock, here and below.
    pub fn new(start: Start, now: Duration) -> Self {
        todo!()
    }

    pub fn handle(&mut self, now: Duration, event: Event) {
        todo!()
    }

    /// Takes an order. `Ok` means that it is well signed; `status` then shows what came of it.
    pub fn submit(&mut self, order: SignedOrder) -> Result<(), OrderError> {
        todo!()
    }

    /// Call after any number of events, and at `wake_at`.
    pub fn poll(&mut self, now: Duration) -> Vec<Effect> {
        todo!()
    }

    pub fn wake_at(&self) -> Duration {
        todo!()
    }

    pub fn status(&self, now: Duration) -> Status {
        todo!()
    }
}

pub struct Ask;
pub struct Answer;
pub struct Found;
pub struct Ledger;

impl Ledger {
    /// Reads what is valid of a log's ledger file. Damage is no error: the rest comes from peers.
    pub fn load(disk: &impl Disk, keys: &Keys, log: usize) -> Self {
        todo!()
    }
}

pub struct JournalJob;
pub struct JournalDone;
/// Writes the logs and raises the marks. It blocks, so a box gives it a thread.
pub struct Journal<D, C>(D, C);

impl<D: Disk, C: Chip> Journal<D, C> {
    /// `entropy` must be fresh at each start.
    pub fn open(disk: D, chip: C, keys: &Keys, entropy: [u8; 32]) -> (Self, Found) {
        todo!()
    }

    pub fn run(&mut self, job: JournalJob) -> JournalDone {
        todo!()
    }
}

pub struct ShelfJob;
pub struct ShelfDone;
/// Reads and writes the record files and ledger files. It blocks, so a box gives it a thread.
pub struct Shelf<D>(D);

impl<D: Disk> Shelf<D> {
    pub fn new(disk: D, keys: Arc<Keys>) -> Self {
        todo!()
    }

    pub fn run(&mut self, job: ShelfJob) -> ShelfDone {
        todo!()
    }
}

/// Where a record lies on the disk.
pub struct Locator;

impl Locator {
    pub const LEN: usize = 144;

    pub fn file(&self) -> &'static str {
        todo!()
    }

    pub fn offset(&self) -> u64 {
        todo!()
    }
}

/// A request whose token, if it needs one, has been checked.
pub enum Request {
    Enroll(AccountId, Enroll),
    Begin(AccountId, Begin),
    Finish(Finish),
    Status(AccountId),
}

pub enum Step {
    /// Send this to the client. The conversation is then ready for the next request.
    Reply(Response),
    /// Give this to the vault, and its answer to `Conversation::answered`.
    Ask(Ask),
    /// Read `Locator::LEN` bytes there, and give whatever comes, even nothing, to `Conversation::read`.
    Read(Locator),
}

/// One client connection. It does the curve operations, so a box runs it away from the vault's thread.
pub struct Conversation;

impl Conversation {
    pub fn new(keys: Arc<Keys>) -> Self {
        todo!()
    }

    pub fn request(&mut self, request: Request, entropy: [u8; 64]) -> Step {
        todo!()
    }

    pub fn answered(&mut self, answer: Answer) -> Step {
        todo!()
    }

    pub fn read(&mut self, bytes: &[u8]) -> Step {
        todo!()
    }
}
