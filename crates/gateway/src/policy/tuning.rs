//! Every number of the policy. The crate's README explains how they work together.

use std::time::Duration;

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

// Copies of a call.

/// How long the pieces of a call wait for each other, and how many calls may be waiting so.
pub const PIECES_KEPT: Duration = ms(2000);
pub const MAX_INCOMPLETE: usize = 32_768;
/// How long an answer is kept for further copies of its call, and how many are kept.
pub const ANSWER_KEPT: Duration = ms(2000);
pub const MAX_ANSWERS: usize = 200_000;
/// A phone sends a pair of copies, and each earns an answer. What it repeats later is only acknowledged.
pub const ANSWERS_TO_A_SOURCE: usize = 2;
/// The most copies of one call that wait for its answer.
pub const MAX_COPIES: usize = 8;
pub const MAX_UNDER_WAY: usize = 65_536;
/// A box replies within a few seconds. This is for one that does not, and yet answers pings.
pub const GIVE_UP: Duration = ms(6000);

// Watching the boxes.

pub const BUSY_TICK: Duration = ms(5);
pub const IDLE_TICK: Duration = ms(100);
pub const BUSY_PING: Duration = ms(25);
pub const IDLE_PING: Duration = ms(1000);
/// When a box is this late, beyond its round trip, the rest of its site is pinged too.
pub const DOUBT: Duration = ms(20);
/// When it is this late, its calls go elsewhere.
pub const SILENCE: Duration = ms(75);
/// Its word that it hears a majority stands for this long. The other boxes take longer to notice a true loss.
pub const MAJORITY_KEPT: Duration = ms(400);
/// When it is this late, the link is made anew, since TCP would take long to notice that a cut has healed.
pub const HANG_UP: Duration = ms(2000);

// Choosing a box. Everything is priced as a wait, and the cheapest box gets the call.

/// Sites whose round trips round to the same multiple of this are equally near.
pub const DISTANCE_STEP: Duration = ms(20);
/// The distance of a box is its quickest ping in the last one or two of these.
pub const DISTANCE_WINDOW: Duration = ms(5000);
/// A ping may take this much longer than the quickest without showing a queue.
pub const PING_NOISE: Duration = ms(4);
/// A gateway fills one box before it turns to the next, since batches save CPU. It sends a box this many calls a
/// second for each percent by which the box's load is under the aim.
pub const FILL_PER_S: f64 = 80.0;
pub const LOAD_AIMED_AT: u8 = 75;
/// The time over which that rate is averaged, and the price of each call beyond it.
pub const LOAD_WINDOW: Duration = ms(16);
pub const PRICE_OF_EXCESS: Duration = Duration::from_micros(400);
/// Among boxes of other sites, each call of that time costs this for each percent by which the usual load is over so many.
pub const PRICE_OF_CROWDING: Duration = Duration::from_micros(300);
pub const LOAD_OF_NO_CONCERN: u8 = 50;
pub const USUAL_LOAD_WINDOW: Duration = ms(1500);
/// For a box that is full or leaving. Where sites are farther apart, it is a step more than the way to any.
pub const PRICE_OF_FULL: Duration = ms(100);
/// For a crowded box, to a call that is better off there than in another site.
pub const PRICE_OF_CROWDED: Duration = ms(10);
/// For a box in another site whose load is this high. It would serve our calls only in place of its own site's, whose
/// finishes would then be refused, and come here.
pub const PRICE_OF_INTRUDING: Duration = ms(250);
pub const NO_TIME_TO_LEND: u8 = 90;
/// For a box that answers pings, but has owed replies for this long and served no call. It is more than the way to any site.
pub const PRICE_OF_OWING: Duration = ms(500);
pub const OWING: Duration = ms(1000);
/// Or for so many round trips to the farthest box, if that is longer. A change of password can take seven.
pub const OWING_TRIPS: u32 = 8;
/// No site is farther. A box that seems so is slow.
pub const LONGEST_DISTANCE: Duration = ms(360);
/// This many calls in a row go to one box, so that they share a write.
pub const RUN: u8 = 8;

// Sending a call again.

pub const MAX_BOXES_TRIED: usize = 6;
/// Each new call earns this much of a retry, so retries cannot multiply the load on a fleet in trouble.
pub const RETRY_SHARE: f64 = 0.2;
pub const RETRIES_PER_S: f64 = 100.0;
/// Enough to move all that waits on a site's boxes when they die at once.
pub const RETRIES_SAVED: f64 = 16_384.0;

// The gate.

/// Each answer widens the window by this much, so boxes refuse one call for every four that they serve.
pub const WINDOW_GAIN: f64 = 0.25;
pub const LEAST_WINDOW: f64 = 8.0;
/// This long after a box's last refusal, the gate stands open again.
pub const NARROW_KEPT: Duration = ms(300);
/// In an overload a call waits at the gate for this long at most.
pub const GATE_WAIT: Duration = ms(10);
/// A refused phone is told to wait this long for each who is refused beside one who is served, within these bounds.
/// The longest leaves it three attempts in ten seconds.
pub const TOLD_FOR_EACH: Duration = ms(1500);
pub const SHORTEST_TOLD: Duration = ms(100);
pub const LONGEST_TOLD: Duration = ms(5000);
pub const WAIT_PERIOD: Duration = ms(100);

// A gateway that is short of CPU.

/// Once opens have waited for `LAG` throughout `LAG_BORNE`, it refuses those that have. With the way to a box and
/// back, that must stay under the 25 ms after which a phone sends a second copy.
pub const LAG: Duration = ms(6);
pub const LAG_BORNE: Duration = ms(30);
/// It stops once none has been late for this long. After an overload, a stall must not have newcomers refused.
pub const LAG_KEPT: Duration = ms(50);
/// For each batch of new opens that it serves, it reads at most so many of finishes, and refuses at most so many.
pub const BATCHES_OF_FINISHES: u32 = 8;
pub const REFUSED_FOR_EACH_SERVED: u32 = 24;
/// However many new opens come, probes and returns get one batch in so many turns.
pub const TURNS_FOR_A_SPARE_ONE: u32 = 20;
/// Their phones listen for at least twice this long.
pub const STALE: Duration = ms(100);
/// This is longer than the gaps between a call's first copies, and shorter than that to its repeat.
pub const FATE_KEPT: Duration = ms(100);
/// It judges how much of what comes is a flood by about so many batches.
pub const LAG_SAMPLES: f64 = 32.0;
/// More under one pass in a [`RATION_PERIOD`] are a flood. A try takes six.
pub const DATAGRAMS_OF_A_PHONE: u32 = 48;
/// While it refuses datagrams, each call that it sends on earns this much of a new connection.
pub const CONNECTION_SHARE: f64 = 0.125;
pub const CONNECTIONS_PER_S: f64 = 200.0;

// Suspects.

/// A phone has one pass, or two if it has just renewed its credentials.
pub const PASSES_OF_A_PHONE: usize = 2;
/// After this much quiet, an address and port may belong to another phone behind the same NAT.
pub const ADDRESS_KEPT: Duration = ms(200);
pub const CONNECTION_KEPT: Duration = ms(90_000);
pub const PASS_KEPT: Duration = ms(300_000);
/// Each call sets one of a pass's 64 bits. It takes about 63 calls to set this many; ten tries take 20.
pub const BITS_OF_A_PHONE: u32 = 40;
/// Calls a second from suspects: as a rule, and while few others call.
pub const SUSPECTS_PER_S: f64 = 500.0;
pub const QUIET_SUSPECTS_PER_S: f64 = 20_000.0;
/// For this long after a suspect has been refused, a pass that is blamed or much used gets only so many calls in
/// such a time. Otherwise one pass could take all that the boxes serve of suspects.
pub const RATION_PERIOD: Duration = ms(1000);
pub const RATION_CALLS: u32 = 10;
/// With fewer other calls a second than this, and under this share of junk, suspects harm nobody. Then the
/// boxes are not told of them, since an import or a load test comes from one process and is honest.
pub const QUIET_PER_S: f64 = 200.0;
pub const QUIET_JUNK_SHARE: f64 = 0.1;
/// How often the gateway looks whether it is quiet.
pub const QUIET_PERIOD: Duration = ms(100);
/// A refused suspect that comes again after this long is a patient one. Those have a budget of their own,
/// of the same size.
pub const PATIENCE: Duration = ms(30);
pub const REFUSAL_KEPT: Duration = ms(10_000);
/// Datagrams a second that tell a suspect or a bad pass of its refusal. The rest hear nothing.
pub const REFUSALS_TOLD_PER_S: f64 = 1000.0;

const _: () = {
    assert!(IDLE_PING.as_secs() < hushvault_link::SILENCE_S);
    // By the time a box counts as silent, its silent neighbours must cost more than a site 80 ms away.
    assert!(
        2 * (SILENCE.as_millis()
            - DOUBT.as_millis()
            - BUSY_TICK.as_millis()
            - PING_NOISE.as_millis())
            > 80
    );
    assert!(HANG_UP.as_millis() < GIVE_UP.as_millis());
};
