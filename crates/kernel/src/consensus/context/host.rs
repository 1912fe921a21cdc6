//! The boundary: all that the vault tells the untrusted host, and all that it asks.
//!
//! The host may ignore what it is told, and answer anything. That can slow or stop this box, as its network or its
//! disk could, and no more. Whatever holds a secret crosses as a type that has no public field and no `Serialize`.

use std::collections::BTreeSet;
use std::time::Duration;

use super::{Outcome, Situation};
use crate::base::hardware::Position;
use crate::base::{RequestId, Seat};
use crate::consensus::frames::{Parcel, Wire};
use crate::consensus::journal::JournalJob;
use crate::governance::operator::Notice;
use crate::governance::order::Incarnation;
use crate::ledger::saving::storage::Files;
use crate::ledger::saving::worker::StoreJob;

pub trait Host: 'static {
    fn carry_out(&mut self, at: &Situation, effect: Effect);

    /// The next moment that lies `early` before the leaders cut their entries.
    fn next_beat(&self, at: &Situation, early: Duration) -> Duration;

    /// Takes a peer's bundle, and returns the part of it that is for this box.
    fn unbundle(&mut self, at: &Situation, from: Seat, parcels: Vec<Parcel>) -> Vec<Parcel>;
    /// The appends that it has held back for this box, and now lets through.
    fn release(&mut self, at: &Situation) -> Vec<Parcel>;

    /// Asked of a leader at each tick.
    fn pace(&mut self, at: &Situation, log: Lead) -> Vec<(Incarnation, Pace)>;
    /// How many ticks this box, which misses its leader, should leave for others to stand.
    fn wait_to_stand(&mut self, at: &Situation, log: Candidacy) -> usize;
    /// Whether to back that candidate at once. Otherwise it must wait for `RELUCTANCE_TICKS`.
    fn is_fit_to_lead(&self, at: &Situation, seat: Seat) -> bool;
    /// The boxes that this box, or a linked one, could lead by its own links.
    fn reached_by(&self, at: &Situation, seat: Seat) -> BTreeSet<Seat>;

    /// A chance to fetch what one log's files lack.
    fn poll_files(&mut self, at: &Situation, files: Files);
    /// The same at each tick.
    fn tick_files(&mut self, at: &Situation, files: Files);
    fn repairs(&self, log: usize) -> Repairs;
}

pub enum Effect {
    /// Frames may be lost, repeated or reordered.
    Send { to: Seat, frame: Wire },
    /// Another box's frame on its detour, or one that no box takes from a detour. It goes by this box's own link, or not at all.
    PassOn { to: Seat, frame: Wire },
    /// Raft's messages, to be sent by any route. The last append came through the relay `fed_by`, if any.
    Route {
        parcels: Vec<Parcel>,
        fed_by: Option<Seat>,
    },
    /// A leader asks this box to pass an append on to these neighbours.
    Relay(Parcel, Vec<Incarnation>),
    /// Each request gets exactly one, within `tuning::OUTCOME_TICKS`.
    Outcome(RequestId, Outcome),
    /// Run it with `Journal::run`. Only one is under way at a time.
    Journal(JournalJob),
    /// Run these with `StoreWorker::run`, in order.
    Store(StoreJob),
    /// For the operator's log. It names no account.
    Notice(Notice),
    /// A tick begins.
    Tick,
    /// A tick ends, or the box has halted.
    Standing { serves: bool, leads: bool },
    /// All five logs have said what they had to in this poll.
    Polled,
}

/// A copy of what a leader knows of its followers. Changing it changes nothing in Raft.
pub struct Lead {
    pub log: usize,
    pub committed: u64,
    /// It holds so much that it takes no more.
    pub is_choked: bool,
    pub is_handing_over: bool,
    pub followers: Vec<Follower>,
}

pub struct Follower {
    pub who: Incarnation,
    /// How far it has acknowledged.
    pub matched: u64,
    /// It is sent appends without waiting for its answers.
    pub streams: bool,
    /// It has answered this leader, and lately.
    pub is_close: bool,
    /// It has a vote, and keeps up.
    pub could_lead: bool,
    /// When its box last asked for its seat, or said that it is about to stop.
    pub last_join: Option<Duration>,
}

/// All that a host can do to a follower's progress. None of it moves `matched`, and so none moves the commit.
pub enum Pace {
    /// At most so many appends on their way to it.
    Window(usize),
    /// Stop streaming, and ask where its log ends.
    Probe,
    /// Stream again all that it has not acknowledged.
    Resend,
    /// Ask it to stand for election.
    HandOver,
    /// Stop leading, whichever follower is named.
    StepDown,
}

/// This box misses a log's leader, and may stand.
pub struct Candidacy {
    pub log: usize,
    pub end: Position,
    /// Where the log of a box that has said nothing is likely to end.
    pub presumed_end: Position,
    /// The boxes that could stand. This box is among them.
    pub field: Vec<Seat>,
    /// The last leader that had a majority.
    pub lost: Option<Seat>,
    /// It has neither stood nor voted since it heard a leader.
    pub is_first_try: bool,
}

/// How one log's files stand, on the host's word.
#[derive(Default)]
pub struct Repairs {
    /// About how many accounts are in partitions with a segment that is missing or damaged.
    pub missing: u64,
    /// Those of them in partitions that no peer could complete when it was asked.
    pub unavailable: u64,
    /// Of the blocks that it has been offered, and has yet to fetch.
    pub missing_chain_bytes: u64,
    pub seconds_left: Option<u64>,
}
