//! Every timeout, bound and size of the core that is a matter of choice. Only the bound on a rollback matters for safety.
//!
//! A name ends in its unit, unless its type has one. The relations between them are asserted at the end, so a change
//! that breaks one does not compile. Numbers that belong to the rule or to a format stay with the code that they shape.

use std::ops::Range;
use std::time::Duration;

use hushvault_protocol::GUESSES;

use super::LOGS;

/// What a box's config, or the simulator, may set.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// Every timeout is a number of ticks.
    pub tick: Duration,
    /// The beat: the time between two entries of one log.
    pub batch: Duration,
    /// Whether a leader sends through each site's relay, or straight to every follower.
    pub relays: bool,
    /// The journal starts a new segment after about this many bytes.
    pub segment_bytes: usize,
    /// How much of each log stays in memory for followers that lag.
    pub memory_log_bytes: usize,
    /// The most that one append carries to a follower that lags.
    pub append_bytes: usize,
    /// How many records one request fetches or one step of the scrub checks.
    pub chunk_records: usize,
    /// How fast a box fetches a ledger and records that it lacks. What it lends is limited in proportion.
    pub rebuild_bytes_per_s: u64,
    /// On TPMs, the most service that one reopening can undo. Nothing makes it longer than `LONGEST_ROLLBACK`.
    pub rollback: Duration,
    /// A box saves its tables once a restart would replay more of the ledgers than this.
    pub unsaved_bytes: u64,
    /// How long a locked account's tries are remembered. A retry that comes later hears `locked` in place of `wrong`.
    pub close_after: Duration,
}

impl Tuning {
    const USUAL: Self = Self {
        tick: Duration::from_millis(20),
        batch: Duration::from_millis(12),
        relays: true,
        segment_bytes: 32 << 20,
        memory_log_bytes: 16 << 20,
        append_bytes: 64 << 10,
        chunk_records: 4096,
        rebuild_bytes_per_s: 100_000_000,
        rollback: LONGEST_ROLLBACK,
        unsaved_bytes: 1_000_000_000,
        close_after: TICKET_LIFETIME,
    };

    /// The longest that a leader on TPMs goes without an empty entry: 10 s. A rollback spans one more of these than
    /// it holds entries, and one is spare.
    pub(crate) fn between_empty_entries(&self) -> Duration {
        self.rollback.min(LONGEST_ROLLBACK) / (MAX_EMPTY_ENTRIES as u32 + 2)
    }
}

impl Default for Tuning {
    fn default() -> Self {
        Self::USUAL
    }
}

// The bound on a rollback, which `disk/journal/floor.rs` keeps.

pub const LONGEST_ROLLBACK: Duration = Duration::from_secs(25 * 60);
/// So many empty entries of one log may be acknowledged above a chip's floor.
pub const MAX_EMPTY_ENTRIES: u64 = 148;
/// An advance begins at one of these counts, 23 minutes or more after the last, which a TPM bears for ten years.
/// It then has a minute or more before the box must wait for it.
pub const EARLY_EMPTY_ENTRIES: Range<u64> = 138..144;

// Requests and the proposer.

/// A request that has no outcome by now is given up. That is long enough to sit out an election.
pub(crate) const PATIENCE_TICKS: u32 = 140;
/// So every request has its outcome within this time.
pub const OUTCOME_TICKS: u32 = 150;
/// A box that is about to stop ends every request within this time as well, however long a tick is.
pub const LONGEST_WAIT_WHEN_LEAVING: Duration = Duration::from_secs(3);
/// A held try that is not tallied by now has probably lost its box.
pub(crate) const ORPHAN_TICKS: usize = 75;
/// A batch closes early at this many, so that it fits in an entry.
pub(crate) const MAX_BATCH_COMMANDS: usize = 1024;
/// The most that a command on an account encodes to. `frames/batch.rs` tests it.
pub(crate) const COMMAND_BYTES: usize = 200;
/// Uncommitted enrollments of one box in one log. They are large, and cannot go to another log.
pub(crate) const MAX_ENROLLMENTS: usize = 384;
/// A batch that has not committed by now may be sent again. That is several wide-area round trips.
pub(crate) const RESEND_TICKS: u32 = 40;
/// Even a distant lane has committed by now, unless it is queuing.
pub(crate) const LATE_TICKS: u32 = 12;
/// A leader gives its charter commands this long to commit before it proposes more.
pub(crate) const CHARTER_COMMAND_TICKS: u32 = 10;
/// A box that has had a call within this time counts as one that gateways are using.
pub(crate) const CALLS_TICKS: u32 = 2;
/// How many attempts may be late in the whole fleet, each box having an equal share: half a second
/// of peak. More would commit no sooner, and would keep heartbeats waiting behind them.
pub(crate) const FLEET_BACKLOG_ATTEMPTS: usize = 16_384;
/// Held tries that wait to be checked for a tally. Only a ledger that is loading or catching up
/// has so many.
pub(crate) const MAX_NEWLY_HELD: usize = 1 << 15;
/// Locked accounts that wait to be closed: ten minutes of 400 lockouts a second. Any more keep their bytes.
pub(crate) const MAX_UNCLOSED: usize = 1 << 18;

// Elections and seats.

/// Between the heartbeats of a leader that has nothing to append.
pub(crate) const HEARTBEAT_TICKS: usize = 5;
/// A follower refuses other candidates for this long after it last heard its leader.
pub(crate) const ELECTION_TICKS: usize = 20;
/// Long enough for one candidate to ask twice across the wide area before the next begins.
pub(crate) const RANK_TICKS: usize = 7;
/// The longest silences that `Touch::Close`, `Interrupted` and `Out` allow. Their reasons are there.
pub(crate) const CLOSE_TICKS: u32 = 8;
pub(crate) const INTERRUPTED_TICKS: u32 = 50;
pub(crate) const OUT_TICKS: u32 = 150;
/// A box without a leader says this often where its log ends.
pub(crate) const CANDIDACY_TICKS: u32 = 15;
/// How much longer than Raft's own 20 to 40 ticks a leader waits for the last few of its majority.
/// With 23 boxes left any one of them can silence it, and every hiccup would cost five elections.
pub(crate) const HICCUP_TICKS: u32 = 40;
/// A box that wants its seat says so this often.
pub(crate) const ANNOUNCE_TICKS: u32 = 15;
/// Its peers remember that for this long, so that a lost frame or two do no harm.
pub(crate) const JOIN_MEMORY_TICKS: u32 = 50;
/// A box must have settled for this long before it is given a log or a relay's work, and so must a
/// leader before it hands a log on.
pub(crate) const SETTLE_TICKS: u32 = 100;
/// A leader whose own sync takes longer than this hands its log over.
pub(crate) const SLOW_DISK_TICKS: u32 = 50;
/// How long a leader that is handing over waits for its last entries to commit.
pub(crate) const LINGER_TICKS: u32 = 6;

// Replication.

/// The most bytes in a frame between boxes.
pub const MAX_FRAME: usize = 4 << 20;
/// What may wait for one link to a peer. A slower peer loses frames.
pub const LINK_QUEUE_BYTES: usize = 4 * MAX_FRAME;
/// The most in one entry. Small entries let heartbeats and other logs share a link.
pub(crate) const ENTRY_BYTES: usize = 256 << 10;
/// Batches that wait at a leader for an entry. More are dropped, and their boxes send them again.
pub(crate) const MAX_INBOX_BYTES: usize = 8 << 20;
/// Two round trips of the busiest log at ten times peak. Beyond that, batches wait here, where
/// they are one copy. As entries they might be 44 on the links, with heartbeats behind them, and
/// all sent again at the first trouble.
pub(crate) const MAX_UNCOMMITTED_BYTES: usize = 3 << 20;
/// Raft's own bound on the same, past which it drops proposals.
pub(crate) const RAFT_UNCOMMITTED_BYTES: usize = 32 << 20;
/// A node that holds more than this is not getting it onto its disk, and takes no more for now.
pub(crate) const MAX_LOG_BYTES: usize = 256 << 20;
/// The same bound, on Raft's outputs that wait for a sync.
pub(crate) const MAX_HELD_READIES: usize = 10_000;
/// More than a log can hold in memory, and so more than any frame on the disk.
pub(crate) const MAX_STORED_FRAME_BYTES: usize = 512 << 20;
/// A follower that has yet to be sent this many committed entries would only keep its clients
/// waiting.
pub(crate) const BEHIND_ENTRIES: u64 = 32;
/// On their way to a follower that keeps up.
pub(crate) const APPENDS_IN_FLIGHT: usize = 512;
/// On their way to a follower that lags, while it has its turn.
pub(crate) const APPENDS_IN_TURN: usize = 24;
/// So many followers catch up at once, or their backlogs would fill the links.
pub(crate) const LAGGARDS_IN_TURN: usize = 3;
/// A follower lags if it is this far behind. That is counted from the commit, so that a majority
/// never lags.
pub(crate) const LAG_ENTRIES: u64 = 256;
/// What a lagging follower has not acknowledged by now is lost. Raft would write off one append
/// with each heartbeat, and send nothing until they had fallen below the new bound: 25 s for a
/// follower that was cut off.
pub(crate) const STALL_TICKS: u32 = 25;
/// A snapshot that is not acknowledged by now is offered again.
pub(crate) const SNAPSHOT_TICKS: u32 = 75;
/// How long a follower that has reported a gap says nothing of further ones.
pub(crate) const GAP_TICKS: u32 = 15;

// Relays and the beat.

/// How far a follower may be behind its relay to join it, and a relay behind its site's best to
/// begin.
pub(crate) const RELAY_STEP_ENTRIES: u64 = 4;
/// How far a relay may be behind the commit, which the nearest sites decide, to begin.
pub(crate) const RELAY_BEGIN_ENTRIES: u64 = 32;
/// The same, to go on. It is more, so that a relay at the edge is not dropped and chosen by turns.
pub(crate) const RELAY_SLOW_ENTRIES: u64 = 64;
/// How long a follower is sent to directly after it has left its relay.
pub(crate) const RELAY_REST_TICKS: u32 = 50;
/// A follower that trails its relay by this long, or falls silent while the relay goes on, may be
/// out of its reach.
pub(crate) const RELAY_TRAIL_TICKS: u32 = 25;
/// How long such a follower is sent to directly.
pub(crate) const RELAY_LONG_REST_TICKS: u32 = 500;
/// Between one relay and a better one, so that the new stream cannot overtake what was sent again.
pub(crate) const RELAY_MOVE_TICKS: u32 = 10;
/// Between two readings of another box's beat.
pub(crate) const PHASE_READING_TICKS: u32 = 25;
/// The best reading is worth this much less at each new one, so that clocks which drift apart are
/// followed.
pub(crate) const PHASE_AGING: Duration = Duration::from_micros(100);

// Storage.

/// New records wait this long for company, unless someone needs one. Each write wakes two threads.
pub(crate) const WRITE_TICKS: u32 = 12;
/// With more jobs than this at the store, work that can wait does so.
pub(crate) const BUSY_STORE_JOBS: usize = 64;
/// How long a peer has to answer a request for blocks or records.
pub(crate) const REPLY_TICKS: u32 = 40;
/// A box fetches from another site once its neighbours have given it nothing for this long. They
/// may be cut off.
pub(crate) const IMPORT_TICKS: u32 = 200;
/// It waits this much longer for each neighbour that comes before it, so that only one imports.
pub(crate) const IMPORT_STAGGER_TICKS: u32 = 25;
/// Batches of records on their way at once. Those of all five logs fit in one link's queue.
pub(crate) const BATCHES_IN_FLIGHT: usize = 4;
/// In one reply, whatever was asked for, so that it fits in a frame.
pub(crate) const MAX_LENT_RECORDS: usize = 16_384;
/// This much of a rebuild's rate may be saved up. So a box that was only restarted is not held back at all, and a busy
/// lender gives several chunks in a row: each change of lender costs a round trip, and begins on a cold link.
pub(crate) const BURST_TICKS: u32 = 150;
/// A rebuild's rate is taken, and the operator told, this often.
pub(crate) const REPORT_TICKS: u32 = 500;
/// Boxes save their tables by turns. The usual `unsaved_bytes` make a turn 100 s and a little more.
pub(crate) const TURN_BYTES_PER_S: u64 = 10_000_000;
/// Round 0 of a repair asks this disk, the rounds before this one ask one peer each, and the rest
/// everyone.
pub(crate) const ASK_ALL_ROUND: u8 = 4;
/// After so many, a record is left to the next scrub, so that one lost record keeps no box from
/// its seat.
pub(crate) const REPAIR_ROUNDS: u8 = ASK_ALL_ROUND + 3;
/// The shortest wait for replies when everyone is asked. Later rounds double it.
pub(crate) const ASK_ALL_TICKS: u32 = 15;
/// No request may wait for a repair in a log that lacks so many records. It bounds their memory.
pub(crate) const MAX_REPAIR_REQUESTS: usize = 10_000;
/// A request waits this long for a record. Another box will have it on its disk.
pub(crate) const REPAIR_PATIENCE_TICKS: u32 = 70;
/// Between two steps of the scrub. By default, a pass over 600 million accounts then takes about a
/// day.
pub(crate) const SCRUB_STEP_TICKS: u32 = 150;
/// The rest between two passes, so that a small fleet does not scrub all the time.
pub(crate) const SCRUB_PASS_TICKS: u32 = 500;

// Admission.

/// Time enough to type ten passwords. Expiry is only hygiene: the lanes judge every try, however
/// old its ticket.
pub(crate) const TICKET_LIFETIME: Duration = Duration::from_secs(600);
/// A token with this many calls loses rank. A person needs it for an `open` and a few tries.
pub(crate) const REPEATED_CALLS: u32 = 7;
/// A token with this many is hostile. That is more than an `open` and all ten guesses.
pub(crate) const HOSTILE_CALLS: u32 = 13;
/// So many more good calls than bad ones show a link to be worth the cost of opening its calls.
pub(crate) const PROVEN_CALLS: i32 = 32;
/// The most good calls that a link can save up. A gateway may deliver much junk before it learns
/// who sends it.
pub(crate) const MOST_CREDIT_CALLS: i32 = 1024;
/// What a box admits is work for all 45. Its own spare time therefore says too little, and a quiet
/// site would flood a busy one through the logs. So no box serves more hostile requests in a
/// second than this.
pub(crate) const HOSTILE_PER_SECOND: u32 = 300;
/// When calls with nothing against them wait this long, a box tells gateways that it is full.
pub(crate) const FULL_WAIT: Duration = Duration::from_millis(20);
/// A call that has waited this long is refused. By then its phone is about to send it elsewhere.
pub(crate) const LONGEST_WAIT: Duration = Duration::from_millis(200);
/// Past this many calls in the queue, the worst is refused at once. It bounds their memory.
pub const MAX_WAITING: usize = 4096;
/// The most usages that wait for a batch. Dropping one at worst spares an attacker's token once.
pub const MAX_USAGES: usize = 4096;
/// Fewer than this are not worth a batch of their own.
pub(crate) const USAGES_FOR_A_BATCH: usize = 256;
/// With `RECENT_WAYS`, two million tokens, in 16 MiB.
pub(crate) const RECENT_BUCKETS: usize = 1 << 17;
/// Names in a bucket. One more than this could keep erasing each other, and it takes about half a
/// million tokens to find so many for one bucket.
pub(crate) const RECENT_WAYS: usize = 16;
/// A token is forgotten this long after its last new call. It is one person's for minutes.
pub(crate) const TOKEN_MEMORY_S: u32 = 300;

/// The size of a record's slot. `ledger/record.rs` asserts it.
pub(crate) const RECORD_BYTES: usize = 172;

const _: () = {
    let usual = Tuning::USUAL;
    let (heartbeat, election) = (HEARTBEAT_TICKS as u32, ELECTION_TICKS as u32);

    // A box is close while no heartbeat is missed, and the other degrees of touch follow in order.
    assert!(heartbeat < CLOSE_TICKS && CLOSE_TICKS < 2 * heartbeat);
    assert!(
        CLOSE_TICKS < election && 2 * election < INTERRUPTED_TICKS && INTERRUPTED_TICKS < OUT_TICKS
    );
    assert!(3 * ANNOUNCE_TICKS <= JOIN_MEMORY_TICKS);

    // A request outlasts an election and a resend, and is given up in time even if its tick comes late.
    assert!(LATE_TICKS < RESEND_TICKS && INTERRUPTED_TICKS + RESEND_TICKS < PATIENCE_TICKS);
    assert!(PATIENCE_TICKS + 2 <= OUTCOME_TICKS && REPAIR_PATIENCE_TICKS + 2 <= OUTCOME_TICKS);
    // At the usual tick, stopping cuts no request short.
    assert!(
        usual.tick.as_millis() * OUTCOME_TICKS as u128 <= LONGEST_WAIT_WHEN_LEAVING.as_millis()
    );

    // A leader drops a batch that is larger than an entry, however often it is sent. A usage takes 6 bytes.
    assert!(MAX_BATCH_COMMANDS * COMMAND_BYTES + MAX_USAGES * 6 + 1024 <= ENTRY_BYTES);
    assert!(MAX_ENROLLMENTS <= MAX_BATCH_COMMANDS && USAGES_FOR_A_BATCH <= MAX_USAGES);
    // Entries fit in a frame, and our own bounds act before Raft's and the journal's.
    assert!(ENTRY_BYTES + usual.append_bytes <= MAX_FRAME / 4 && ENTRY_BYTES <= MAX_INBOX_BYTES);
    assert!(MAX_UNCOMMITTED_BYTES + ENTRY_BYTES <= RAFT_UNCOMMITTED_BYTES);
    assert!(usual.memory_log_bytes + RAFT_UNCOMMITTED_BYTES < MAX_LOG_BYTES);
    assert!(MAX_LOG_BYTES + MAX_FRAME < MAX_STORED_FRAME_BYTES);

    // A follower leaves its relay before it counts as lagging.
    assert!(RELAY_STEP_ENTRIES < RELAY_BEGIN_ENTRIES && RELAY_BEGIN_ENTRIES < RELAY_SLOW_ENTRIES);
    assert!(RELAY_SLOW_ENTRIES < LAG_ENTRIES && RELAY_REST_TICKS < RELAY_LONG_REST_TICKS);
    assert!(LAGGARDS_IN_TURN * APPENDS_IN_TURN < APPENDS_IN_FLIGHT);

    // A lender gives all that is asked for. It fits in a frame, and five logs' batches fit in a link's queue.
    assert!(
        usual.chunk_records <= MAX_LENT_RECORDS
            && MAX_LENT_RECORDS * (RECORD_BYTES + 32) < MAX_FRAME
    );
    assert!(LOGS * BATCHES_IN_FLIGHT * usual.chunk_records * RECORD_BYTES < LINK_QUEUE_BYTES);
    assert!(REPLY_TICKS < REPAIR_PATIENCE_TICKS && REPLY_TICKS < IMPORT_TICKS);

    // Nobody is hostile for opening once and using all ten guesses.
    assert!(REPEATED_CALLS < HOSTILE_CALLS && 1 + (GUESSES as u32) < HOSTILE_CALLS);
    assert!(PROVEN_CALLS < MOST_CREDIT_CALLS);
    assert!(FULL_WAIT.as_micros() < LONGEST_WAIT.as_micros());
};
