//! Every timer of the client. journal/client-timers.md says how they were chosen.

use std::time::Duration;

use hushvault_protocol::pace::Pace;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// With sites 80 ms apart: what a box takes over a call that waits for one commit, with a little to spare.
const COMMIT: Duration = ms(110);
/// Likewise, what another site adds to a round trip.
pub const SITE_DISTANCE: Duration = ms(80);
/// Until a round trip has been measured, the link is taken for a poor one.
pub const UNMEASURED: Duration = ms(300);
/// A reply that seems later than this has waited out an outage, or a phone that was frozen. It measures nothing.
pub const LONGEST_ROUND_TRIP: Duration = ms(2000);

/// Between the copies of a datagram, so that one burst of loss does not take them all.
pub const COPY_SPACING: Duration = ms(25);
/// A box may take a call just before it finds that it has no majority. This probe finds out in time to tell the app.
pub const LATE_PROBE: Duration = ms(1700);
/// For so long, acknowledgements keep a call from HTTPS. A box gives up on a hung disk sooner, and half a deadline is left.
pub const WORK_BELIEVED: Duration = ms(4500);
/// Busy machines stall for tens of milliseconds. However near they are, that is no reason for a hedge, a second
/// connection or a handshake.
pub const EARLIEST_HEDGE: Duration = ms(100);
/// While the person types, the gateway is probed this often, and for so long.
pub const PROBE_INTERVAL: Duration = ms(500);
pub const PROBE_FOR: Duration = ms(15_000);

/// Datagrams run alone for this long. It is under any mobile round trip, so TCP is ready when TLS is due.
pub const HEAD_START: Duration = ms(30);
/// On a shorter round trip silence means a busy gateway, which a second post would only make busier.
pub const LOSSY: Duration = ms(30);
/// On a longer one there is no time to find out about a loss, so every call is posted on two connections.
pub const FAR: Duration = ms(150);
/// After so much silence by HTTPS the gateways are probed in turn, this far apart. It outlasts an election, and leaves
/// time for some twenty gateways.
pub const SEARCH_AFTER: Duration = ms(3000);
pub const SEARCH_SPACING: Duration = ms(250);
/// An app's own stack hides that a site takes no connection. So a call with no answer by then probes every other site,
/// which on a poor link is the last moment to learn of a lost majority within two seconds.
pub const CANVASS_AFTER: Duration = ms(800);

/// When the app hears why it is still waiting.
pub const TELL_AFTER: Duration = ms(1500);
/// It hears at once if a gateway asks for a wait this long.
pub const WAIT_WORTH_TELLING: Duration = ms(500);
/// Silence is an obstacle only once a single call has met this much of it.
pub const TELL_SILENCE_AFTER: Duration = ms(1000);
/// A box honours a ticket for ten minutes.
pub const TICKET_LIFE: Duration = Duration::from_secs(9 * 60);

/// What a box must wait for before it answers a call.
#[derive(Clone, Copy)]
pub enum Work {
    None,
    /// A commit in any log.
    InALane,
    /// One in the account's home log, which another site may lead.
    AtHome,
}

/// How far apart the sites are, in the waits that this causes.
#[derive(Clone, Copy)]
pub struct Distances {
    /// A commit in the log that the site leads.
    near_commit: Duration,
    /// One in the log that is led farthest away.
    far_commit: Duration,
    /// What another site adds to a round trip.
    pub other_site: Duration,
    is_busy: bool,
}

impl Distances {
    /// By what a box has measured. A commit takes a round trip to the middle one of the sites.
    ///
    /// None is less than for sites 80 ms apart: near sites are busy as often as far ones.
    pub fn new(pace: Pace) -> Self {
        let near_commit = COMMIT.max(pace.nearest + ms(20));
        Self {
            near_commit,
            far_commit: (COMMIT + SITE_DISTANCE).max(pace.farthest + ms(20)),
            other_site: SITE_DISTANCE + (near_commit - COMMIT),
            is_busy: pace.is_busy,
        }
    }

    pub fn time_for(self, work: Work) -> Duration {
        match work {
            Work::None => Duration::ZERO,
            Work::InALane => self.near_commit,
            Work::AtHome => self.far_commit,
        }
    }

    /// How long a site that is still heard may take. A busy one gets the time for a wrong password, which a second site would
    /// only double the work of.
    pub fn most_for(self, work: Work) -> Duration {
        match work {
            Work::InALane | Work::AtHome if self.is_busy => {
                self.time_for(work).max(self.near_commit * 4)
            }
            _ => self.time_for(work),
        }
    }
}

/// How long a reply may take before its packet is taken for lost.
pub fn patience(round_trip: Duration) -> Duration {
    round_trip * 5 / 4 + ms(30)
}

/// How long a gateway may be silent before others are asked too.
pub fn hedge_delay(round_trip: Option<Duration>) -> Duration {
    round_trip.map_or(EARLIEST_HEDGE, |it| patience(it).max(EARLIEST_HEDGE))
}

/// Another site must beat this to win a phone. Jitter and a lost first copy explain a smaller difference.
pub fn clearly_under(round_trip: Duration) -> Duration {
    round_trip * 4 / 5
}

/// How long a site may keep a call that came by datagram, beyond the box's work, before another gets it too. It
/// outlasts the tally of a wrong password.
pub fn stall(round_trip: Duration, distances: Distances) -> Duration {
    round_trip * 2 + distances.far_commit + ms(30)
}

/// The same for HTTPS, where moving costs a handshake.
pub fn https_stall(round_trip: Duration, distances: Distances) -> Duration {
    round_trip * 5 + distances.far_commit + ms(410)
}

/// A wait that doubles each time, up to a limit.
pub struct Backoff {
    first: Duration,
    longest: Duration,
}

/// For dead gateways, a lost majority and a box that lags. In the first two a resting phone sends only probes, which
/// no box sees. So it can afford to notice the end within a second.
pub const AFTER_FAILURE: Backoff = Backoff {
    first: ms(100),
    longest: ms(800),
};
pub const AFTER_OVERLOAD: Backoff = Backoff {
    first: ms(100),
    longest: ms(1600),
};
/// While the person types, each late probe is followed by two more. A crowd must not triple them at a busy fleet.
pub const AFTER_LATE_PROBES: Backoff = Backoff {
    first: PROBE_INTERVAL,
    longest: ms(4000),
};

impl Backoff {
    pub fn after(&self, earlier_waits: u32) -> Duration {
        doubled(self.first, earlier_waits).min(self.longest)
    }
}

/// Doubles at most four times.
pub fn doubled(wait: Duration, times: u32) -> Duration {
    wait * (1 << times.min(4))
}
