//! Every timeout, bound and size of the policy that is a matter of choice. None of them matters for safety.
//!
//! A name ends in its unit, unless its type has one. The relations between them are asserted at the end.

use std::time::Duration;

use hushvault_protocol::GUESSES;

use crate::kernel::segments::PAGE;
pub use crate::kernel::tuning::{APPENDS_IN_FLIGHT, ELECTION_TICKS, LONGEST_TRIP_TICKS, MAX_FRAME};
use crate::kernel::tuning::{MISSED_TICKS, OUTCOME_TICKS, Tuning};

// Elections and replication.

/// A box without a leader says this often where its log ends.
pub const CANDIDACY_TICKS: u32 = 15;
/// The rest of the election timeout, once a silent leader has been missed. It may only have paused.
pub const GRACE_TICKS: usize = ELECTION_TICKS - MISSED_TICKS;
/// Between candidates whose round trips to a majority differ by no more, the succession decides.
pub const NEAR_TICKS: u32 = 2;
/// A box must have settled for this long before it is given a log or a relay's work, and so must a
/// leader before it hands a log on.
pub const SETTLE_TICKS: u32 = 100;
/// What may wait for one link to a peer. A slower peer loses frames.
pub const LINK_QUEUE_BYTES: usize = 4 * MAX_FRAME;
/// On their way to a follower that lags, while it has its turn.
pub const APPENDS_IN_TURN: usize = 24;
/// So many followers catch up at once, or their backlogs would fill the links.
pub const LAGGARDS_IN_TURN: usize = 3;
/// A follower lags if it is this far behind. That is counted from the commit, so that a majority
/// never lags.
pub const LAG_ENTRIES: u64 = 256;
/// What a lagging follower has not acknowledged by now is lost. Raft would write off one append
/// with each heartbeat, and send nothing until they had fallen below the new bound: 25 s for a
/// follower that was cut off.
pub const STALL_TICKS: u32 = 25;

// Comparing ledgers.

/// Between two peers that are shown a log's digests. So each pair of 45 boxes compares within 90 s.
pub const COMPARE_TICKS: u32 = 100;
/// Between two notices that a log's digests differ.
pub const COMPLAIN_TICKS: u32 = 1500;

// Links.

/// Between two reports to each peer.
pub const LINK_REPORT_TICKS: u32 = 25;
/// The longest round trip of a sound link. A wrong password can take five, and a request must outlast them.
pub const SOUND_TRIP_TICKS: u32 = 25;
/// A link is sound for this long after such a round trip. One lost report does no harm.
pub const SOUND_LINK_TICKS: u32 = 80;
/// A peer's word of the time counts for this long after it was sent. That outlasts a handshake and the first echo.
pub const FRESH_CONTACT_TICKS: u32 = 300;
/// Over a slower link than this a handover would time out. Its box is the last choice for a relay or a detour.
pub const SLOW_LINK_TICKS: u32 = LONGEST_TRIP_TICKS + 2;

// Silences.

/// A stream of frames is steady once it has gone so long with no longer gap than an idle leader leaves.
pub const STEADY_TICKS: u32 = 24;
pub const STEADY_GAP_TICKS: u32 = 6;
/// The best reading of a peer's clock is worth this much less at each report, so that a longer path is followed.
pub const CLOCK_AGING: Duration = Duration::from_millis(2);
/// A report that seems so late is from a new start.
pub const NEW_CLOCK: Duration = Duration::from_secs(5);
/// A stream's receiver complains when a gap is this much longer than usual, and then this often.
pub const SUSPICION_TICKS: u32 = 4;
pub const COMPLAINT_TICKS: u32 = 5;
/// A lost packet stalls a link for a round trip. A silence of this length, counted until the complaint has come, is more.
pub const BROKEN_TICKS: u32 = 14;
/// The longest that complaints go on, and that a bypass outlasts the last. By then all know which links are sound.
pub const BYPASS_TICKS: u32 = SOUND_LINK_TICKS + LINK_REPORT_TICKS;
/// What has gone on a wide link is kept until a complaint could have come, and up to a second of a log at peak.
pub const KEPT_FRAME_TICKS: u32 = STEADY_GAP_TICKS + SUSPICION_TICKS + LONGEST_TRIP_TICKS;
pub const KEPT_FRAME_BYTES: usize = 1 << 20;
/// A box whose tick came late takes no part in bypasses for this long.
pub const LATE_REST_TICKS: u32 = 50;
/// So does one that has been full for this long. If the calls that a cut held up have filled it, the bypass is over by then.
pub const FULL_TICKS: u32 = BYPASS_TICKS;
/// A box sends copies for so long at a stretch, and in the long run for one part in so many of the time.
pub const COPYING_TICKS: u32 = 1500;
pub const COPYING_SHARE: u32 = 10;

// Costs.

/// The time over which costs are averaged. One hiccup then moves no log, and a long silence is forgiven in 12 s.
pub const AVERAGE_TICKS: u32 = 200;
/// A link is silent once its report is this late.
pub const OVERDUE_TICKS: u32 = 10;
/// A silent link counts as a round trip of this length, and nothing as a longer one. No request would outlast it.
pub const SILENCE_TICKS: u32 = OUTCOME_TICKS;
/// Each grade allows half the median cost, and this much more. Smaller differences are not worth a handover.
pub const MARGIN_TICKS: u32 = 4;
/// A leader whose grade has been poor for this long hands its log over. A write's commits all wait for it meanwhile.
pub const HANDOVER_TICKS: u32 = 35;
/// After twice this long it steps down.
pub const POOR_TICKS: u32 = 75;

// Relays and the beat.

/// How far a follower may be behind its relay to join it, and a relay behind its site's best to
/// begin.
pub const RELAY_STEP_ENTRIES: u64 = 4;
/// How far a relay may be behind the commit, which the nearest sites decide, to begin.
pub const RELAY_BEGIN_ENTRIES: u64 = 32;
/// The same, to go on. It is more, so that a relay at the edge is not dropped and chosen by turns.
pub const RELAY_SLOW_ENTRIES: u64 = 64;
/// How long a follower is sent to directly after it has left its relay.
pub const RELAY_REST_TICKS: u32 = 50;
/// A follower that trails its relay by this long, or falls silent while the relay goes on, may be
/// out of its reach.
pub const RELAY_TRAIL_TICKS: u32 = 25;
/// How long such a follower is sent to directly.
pub const RELAY_LONG_REST_TICKS: u32 = 500;
/// Between one relay and a better one, so that the new stream cannot overtake what was sent again.
pub const RELAY_MOVE_TICKS: u32 = 10;
/// Between two readings of another box's beat.
pub const PHASE_READING_TICKS: u32 = 25;
/// The best reading is worth this much less at each new one, so that clocks which drift apart are
/// followed.
pub const PHASE_AGING: Duration = Duration::from_micros(100);
/// A link stays urgent for this long after its last such use.
pub const URGENT_TICKS: u32 = 30;
/// A box takes naps while its journal has had work within so many beats. Its relay feeds it at every second or third.
pub const FED_BEATS: u32 = 4;
/// With fewer boxes in a site, a smaller round would not reach them all in three turns.
pub const THRIFTY_SITE_BOXES: usize = 6;
/// Over a shorter round trip, a commit would wait for the third turn in the leader's own site.
pub const THRIFTY_TRIP_BEATS: u32 = 5;

// Storage.

/// With more jobs than this at a log's store, work that can wait does so, and a lender falls silent. It has room for
/// the requests of a whole site that rebuilds.
pub const BUSY_STORE_JOBS: usize = 320;
/// How long a peer has to answer a request for names or pages.
pub const REPLY_TICKS: u32 = 40;
/// A lender that has answered too late has this much longer, until it fails to answer at all.
pub const QUEUED_REPLY_TICKS: u32 = 400;
/// Whatever a lender says, it is given up once it has sent no page that was asked for in this long.
pub const LOAN_TICKS: u32 = LATE_REPLY_TICKS + QUEUED_REPLY_TICKS + REPLY_TICKS;
/// It is then asked last for this long, so it can waste a twentieth of a rebuild's time.
pub const SHUN_TICKS: u32 = 20 * LOAN_TICKS;
/// A reply that may be queued on a slow link is awaited a tick for so many bytes. With all five logs' batches on one
/// link, that is enough down to about 3 Mbit/s. A small reply costs little to ask for again.
pub const LATE_BYTES_PER_TICK: usize = 400;
/// And at most this long, since a peer that has halted looks the same.
pub const LATE_REPLY_TICKS: u32 = 2000;
/// A box fetches from another site once its neighbours have given it nothing for this long. They
/// may be cut off.
pub const IMPORT_TICKS: u32 = 200;
/// It waits this much longer for each neighbour that comes before it, so that only one imports.
pub const IMPORT_STAGGER_TICKS: u32 = 25;
/// Segments that one log fetches at once.
pub const TRANSFERS: usize = 10;
/// With room for fewer, segments are written one at a time. It is twice what all logs can have begun: 5 GB at full size.
pub const SEGMENTS_OF_ROOM: u64 = 110;
/// They come from so many boxes of other sites. With Linux's usual buffers, one link of 80 ms carries 25 to 50 MB/s.
pub const FAR_LENDERS: usize = 4;
/// So many whole chunks of one log's fill such a link.
pub const CHUNKS_PER_LINK: u64 = 10;
/// One log's requests, with the jobs at its store. They fill a round trip of 350 ms at the usual rate, and bound the
/// replies that wait in memory for a slow disk.
pub const REQUESTS_PER_LOG: usize = 40;
/// The replies to so many requests fit in one link's queue.
pub const REQUESTS_PER_PEER: usize = 28;
/// In one reply, so that it fits in a frame.
pub const MAX_LENT_PAGES: u64 = 512;
/// In one offer, for a box that goes on from its own chain.
pub const OFFERED_BLOCKS: usize = 256;
/// So many peers must lack the next block before a ledger is loaded anew, which costs it most of its segments.
pub const PEERS_BEFORE_RELOADING: usize = 4;
/// The most of one log's chain that is kept for peers that are away. All five hold an hour of peak.
pub const KEPT_CHAIN_BYTES: u64 = 6_000_000_000;
/// It is kept this long after the peer is back, or last asked for some. An hour of peak takes two minutes to fetch.
pub const RETURN_TICKS: u32 = 30_000;
/// Then so many blocks go at each look, since flushes wait while files are removed.
pub const BLOCKS_FREED_AT_ONCE: usize = 1024;
/// For the estimates of a rebuild's time and of a segment's size.
pub const ACCOUNT_BYTES: u64 = 250;
/// This much of a rebuild's rate may be saved up. So a box that was only restarted is not held back at all, and a busy
/// lender gives several chunks in a row: each change of lender costs a round trip, and begins on a cold link.
pub const BURST_TICKS: u32 = 150;
/// A log that has waited this long for a commit stands still, and its boxes lend with no limit. An election is over sooner.
pub const STANDSTILL_TICKS: u32 = 50;
/// A rebuild's rate is taken, and the operator told, this often.
pub const REPORT_TICKS: u32 = 500;
/// The rest once every peer has been asked to fill a gap. There is one more for so many pages that asking has read.
pub const ASK_AGAIN_TICKS: u32 = 50;
pub const PAGES_PER_REST: u64 = 10_000;
/// A log is searched for gaps in every tick, or as seldom as it has more partitions than this.
pub const PARTITIONS_PER_TICK: u64 = 32;
/// Between two looks for needless files, and one more for so many files.
pub const TIDY_TICKS: u32 = 250;
/// Each seat takes its second look so much later, and so all others. Removals can hold up a disk's syncs, and boxes that
/// start together would all remove the same files at once.
pub const TIDY_STAGGER_TICKS: u32 = 5;
pub const FILES_PER_TIDY_TICK: usize = 16;
/// Once replaced files have waited a minute for the check, it takes no rests. Erased records must be gone in ten.
pub const TIDY_PATIENCE_TICKS: u32 = 3000;
/// A lender remembers so many loans, to notice a page that is asked for again.
pub const REMEMBERED_LOANS: usize = 256;
/// A slow pass over a billion accounts then takes about a day.
pub const SCRUB_PAGES_PER_TICK: u64 = 3;
/// While the box serves, the check rests as long as it works. So it takes half of the disk's time at most.
pub const CHECK_STRETCH: f32 = 1.0;
/// Nothing waits for the slow pass.
pub const SCRUB_STRETCH: f32 = 16.0;
/// The rest between two passes, so that a small fleet does not scrub all the time.
pub const SCRUB_PASS_TICKS: u32 = 500;
/// Each seat begins so much later. Boxes have the same files, and after a start together would all read the largest at once.
pub const SCRUB_STAGGER_TICKS: u32 = 11;

// Admission.

/// A pass or a token with more calls than this is repeated. A person needs it for an `open` and a few tries.
pub const USUAL_CALLS: u8 = 6;
/// With more than this it is deferred. Ten tries that each have their own `open` take 20.
pub const BUDGET_CALLS: u8 = 22;
/// With more than this it is hostile. Ten tries that each follow a recall and a status take 40.
pub const HOSTILE_CALLS: u8 = 44;
/// So is a token with more finishes than this, each of which is work for all boxes.
pub const HOSTILE_FINISHES: u8 = 12;
/// A call of which one box has had this many copies is being replayed.
pub const HOSTILE_COPIES: u8 = 3;
/// An account with this many tokens is being flooded. A person signs in on a device or two.
pub const FLOODED_TOKENS: u8 = 4;
/// What a box admits is work for all 45. Its own spare time therefore says too little, and a quiet
/// site would flood a busy one through the logs. So no box serves more hostile requests in a
/// second than this.
pub const HOSTILE_PER_SECOND: u32 = 300;
/// A sender who wants more than one in so many of those waits for the others.
pub const HOSTILE_SHARES: u32 = 8;
/// When calls with nothing against them wait this long, a box tells gateways that it is full.
pub const FULL_WAIT: Duration = Duration::from_millis(20);
/// An overloaded box refuses an `open` after this long. It is before a phone tries HTTPS too.
pub const SHORT_WAIT: Duration = Duration::from_millis(20);
/// New calls that one thread takes together: about a millisecond's work in vectors, and three without. A longer
/// queue is spread over threads.
pub const CALLS_IN_A_BATCH: usize = 32;
/// If that leaves more for every thread, each takes its share, up to this. A call then costs less, just when that
/// matters.
pub const CALLS_IN_A_LONG_BATCH: usize = 128;
/// A flood fills every batch, and a person waits for several. So many still fill the vectors.
pub const CALLS_IN_A_SHORT_BATCH: usize = 8;
/// A round that takes longer makes the next batches shorter. Four must fit into the silence that a gateway bears.
pub const LONGEST_ROUND: Duration = Duration::from_millis(8);
/// Past this many calls in the queue, the gateway that has the most there loses one at once. It bounds their memory.
pub const MAX_WAITING: usize = 4096;
/// Each takes 8 bytes. The boxes of a site share a flood's passes among them.
pub const COUNTED_SENDERS: usize = 1 << 21;
pub const COUNTED_CALLS: usize = 1 << 22;
/// A name is forgotten this long after it was first counted. A pass is one person's for minutes.
pub const COUNTS_KEPT_S: u32 = 300;
/// A box that has had a call within this time counts as one that gateways are using.
pub const CALLS_TICKS: u32 = 2;
/// How many attempts may be late in the whole fleet, each box having an equal share: half a second
/// of peak. More would commit no sooner, and would keep heartbeats waiting behind them.
pub const FLEET_BACKLOG_ATTEMPTS: usize = 16_384;

const _: () = {
    let usual = Tuning::USUAL;

    // An echo is held for up to one report's time, and the next comes one later.
    assert!(3 * LINK_REPORT_TICKS < SOUND_LINK_TICKS && 2 * LINK_REPORT_TICKS < POOR_TICKS);
    // Reports and inventories leave in one packet.
    assert!(LINK_REPORT_TICKS == crate::kernel::tuning::CALM_INVENTORY_TICKS);
    // A reading of the beat that waited for a nap would be wrong.
    assert!(PHASE_READING_TICKS < URGENT_TICKS);
    assert!(LINK_REPORT_TICKS < HANDOVER_TICKS && HANDOVER_TICKS <= POOR_TICKS);
    assert!(SLOW_LINK_TICKS < SOUND_TRIP_TICKS && 5 * SOUND_TRIP_TICKS < OUTCOME_TICKS);

    // A follower leaves its relay before it counts as lagging.
    assert!(RELAY_STEP_ENTRIES < RELAY_BEGIN_ENTRIES && RELAY_BEGIN_ENTRIES < RELAY_SLOW_ENTRIES);
    assert!(RELAY_SLOW_ENTRIES < LAG_ENTRIES && RELAY_REST_TICKS < RELAY_LONG_REST_TICKS);
    assert!(LAGGARDS_IN_TURN * APPENDS_IN_TURN < APPENDS_IN_FLIGHT);

    // A lender gives all that is asked for. It fits in a frame, and a box's requests fit in a link's queue.
    assert!(usual.chunk_pages <= MAX_LENT_PAGES && MAX_LENT_PAGES as usize * PAGE <= MAX_FRAME / 2);
    assert!(REQUESTS_PER_PEER * usual.chunk_pages as usize * PAGE < LINK_QUEUE_BYTES);
    assert!(
        REPLY_TICKS < IMPORT_TICKS && REQUESTS_PER_LOG + 9 * REQUESTS_PER_PEER < BUSY_STORE_JOBS
    );

    // Nobody is hostile for using all ten guesses, and asking for the status before.
    assert!(2 * GUESSES < BUDGET_CALLS && 4 * GUESSES < HOSTILE_CALLS);
    assert!(GUESSES < HOSTILE_FINISHES);
    assert!(FULL_WAIT.as_micros() < hushvault_link::queue::LONGEST_WAIT.as_micros());
};
