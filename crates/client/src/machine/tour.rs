//! The order in which a phone tries gateways, what it has measured of each, and its budget for moving on.

use std::collections::BTreeSet;
use std::time::Duration;

use hushvault_protocol::pace::QuickSites;

use super::timing::{AFTER_FAILURE, AFTER_OVERLOAD, LONGEST_ROUND_TRIP, SITE_DISTANCE};
use super::{Fleet, GatewayId, Turn};
use crate::Gateway;

/// After this many refusals a call has asked three sites, of which one is on the side of any majority.
const FREE_REFUSALS: u32 = 2;
/// When this many gateways have said that the fleet is overloaded, a call keeps to them. They know it for a retry, and
/// let new calls go first.
const WITNESSES: u32 = 3;
/// A large site has many gateways, and to find each of them dead takes longer than to go elsewhere.
const DEAD_TO_LEAVE_A_SITE: usize = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Setback {
    /// Nothing listens there.
    Dead,
    Refused,
    /// With the time for which the gateway has asked the phone to stay away, if it has said.
    Overloaded(Option<Duration>),
    /// The call has had no answer for too long. One may still come.
    Stalled,
}

struct Stop {
    gateway: GatewayId,
    dead: bool,
    /// The shortest seen: the others include a queue or a loss.
    round_trip: Option<Duration>,
}

/// What one call has met. Each count lengthens a wait.
#[derive(Default)]
struct Setbacks {
    dead: u32,
    refused: u32,
    overloaded: u32,
    stalled: u32,
}

pub struct Tour {
    /// The current one first. Neighbours are in different sites, as far as there are any.
    stops: Vec<Stop>,
    setbacks: Setbacks,
    /// What a site that has not been measured is taken to add to the nearest one's round trip.
    other_site: Duration,
    quick_sites: QuickSites,
}

/// When to ask the gateway that is now current, and how.
pub struct Next {
    pub rest: Duration,
    /// A probe comes first, so that a fleet in trouble is not sent calls that it cannot serve.
    pub probe: bool,
}

impl Tour {
    /// Other sites follow `home` in an order of this phone's own, so that a dead site's load is spread.
    /// The same `lot` gives the same order.
    pub fn new(
        fleet: &Fleet,
        home: usize,
        usable: fn(&Gateway) -> bool,
        lot: usize,
    ) -> Option<Self> {
        let mut sites: Vec<_> = (0..fleet.file().sites.len())
            .filter(|site| *site != home)
            .collect();
        // One rotation alone would give a dead site's share to the one that follows it.
        let (rotation, first) = (lot % sites.len().max(1), lot / sites.len().max(1));
        sites.rotate_left(rotation);
        if let [_, rest @ ..] = &mut sites[..] {
            rest.rotate_left((lot >> 8) % rest.len().max(1));
        }
        sites.insert(0, home);
        let rounds = sites.iter().map(|site| fleet.site(*site).len()).max()?;
        let stops: Vec<_> = (0..rounds)
            .flat_map(|round| {
                sites
                    .iter()
                    .map(move |&site| (round, site, fleet.site(site).len()))
            })
            .filter(|(round, _, gateways)| round < gateways)
            .map(|(round, site, gateways)| GatewayId {
                site,
                number: in_turn(first, round, gateways),
            })
            .filter(|gateway| usable(fleet.gateway(*gateway)))
            .map(|gateway| Stop {
                gateway,
                dead: false,
                round_trip: None,
            })
            .collect();
        let mut tour = Self {
            stops,
            setbacks: Setbacks::default(),
            other_site: SITE_DISTANCE,
            quick_sites: QuickSites::default(),
        };
        let start = tour
            .stops
            .iter()
            .find(|stop| stop.gateway.site == home)?
            .gateway;
        tour.go_to(start);
        Some(tour)
    }

    pub fn current(&self) -> GatewayId {
        self.stops[0].gateway
    }

    /// The next gateway of the current site that is not known to be dead.
    pub fn neighbour(&self) -> Option<GatewayId> {
        let here = self.current().site;
        self.stops[1..]
            .iter()
            .find(|stop| stop.gateway.site == here && !stop.dead)
            .map(|stop| stop.gateway)
    }

    /// The gateways of other sites, in their turn.
    pub fn elsewhere(&self) -> impl Iterator<Item = GatewayId> + Clone {
        let here = self.current().site;
        self.in_turn().filter(move |gateway| gateway.site != here)
    }

    /// Those of them that would judge this account's try in one round trip.
    pub fn quick_elsewhere(&self) -> impl Iterator<Item = GatewayId> {
        (self.elsewhere()).filter(|gateway| self.quick_sites.include(gateway.site))
    }

    /// Makes a gateway of those sites the first elsewhere, and gives it. Not so at `home`, which a phone leaves only for a fault.
    pub fn prefer(&mut self, sites: QuickSites, home: Option<usize>) -> Option<GatewayId> {
        self.quick_sites = sites;
        let first = self.elsewhere().next()?;
        let quick = self.quick_elsewhere().find(|it| Some(it.site) != home)?;
        if !sites.include(first.site) {
            let [first, quick] = [first, quick].map(|gateway| self.position(gateway));
            self.stops.swap(first, quick);
        }
        Some(quick)
    }

    /// The current one first.
    pub fn in_turn(&self) -> impl Iterator<Item = GatewayId> + Clone {
        self.stops.iter().map(|stop| stop.gateway)
    }

    /// One gateway of each other site, in their turn, so that no site wins all ties.
    pub fn other_sites(&self) -> Vec<GatewayId> {
        let mut gateways: Vec<_> = self.elsewhere().collect();
        let mut seen = BTreeSet::new();
        gateways.retain(|gateway| seen.insert(gateway.site));
        gateways
    }

    /// To the current site: as measured, or else as far as another site than the nearest one measured.
    pub fn round_trip(&self) -> Option<Duration> {
        let here = self.current().site;
        let stops = self.stops.iter().filter(|stop| stop.gateway.site == here);
        let measured = stops.filter_map(|stop| stop.round_trip).min();
        measured.or_else(|| Some(self.nearest()? + self.other_site))
    }

    /// The shortest round trip measured, which is that of the phone's own link.
    pub fn nearest(&self) -> Option<Duration> {
        self.stops.iter().filter_map(|stop| stop.round_trip).min()
    }

    pub fn measured(&mut self, gateway: GatewayId, took: Duration) {
        let at = self.position(gateway);
        let stop = &mut self.stops[at];
        stop.dead = false;
        if took <= LONGEST_ROUND_TRIP {
            stop.round_trip = Some(stop.round_trip.unwrap_or(took).min(took));
        }
    }

    pub fn go_to(&mut self, gateway: GatewayId) {
        let at = self.position(gateway);
        if at > 0 {
            self.stops[..=at].rotate_right(1);
            // The gateway that is left has had its turn.
            self.stops[1..].rotate_left(1);
        }
    }

    /// The next call goes to the gateway that answered this one, unless the current one is known to be nearer.
    pub fn answered_by(&mut self, gateway: GatewayId) {
        let theirs = self.stops[self.position(gateway)].round_trip;
        if self.stops[0]
            .round_trip
            .zip(theirs)
            .is_none_or(|(ours, theirs)| theirs <= ours)
        {
            self.go_to(gateway);
        }
    }

    pub fn move_on(&mut self) {
        self.stops.rotate_left(1);
    }

    pub fn begin_call(&mut self, other_site: Duration) {
        self.other_site = other_site;
        self.setbacks = Setbacks::default();
    }

    pub fn gateways(&self) -> usize {
        self.stops.len()
    }

    /// Whether this call has met a setback at each gateway, or at enough to have asked three sites.
    pub fn has_been_round(&self) -> bool {
        let Setbacks {
            dead,
            refused,
            overloaded,
            stalled,
        } = self.setbacks;
        let met = [dead, refused, overloaded, stalled]
            .into_iter()
            .fold(0, u32::saturating_add);
        met > FREE_REFUSALS || met as usize >= self.gateways()
    }

    pub fn stalls(&self) -> u32 {
        self.setbacks.stalled
    }

    /// How often the waits of a visit are doubled. Were it once for each stall, a few silent gateways would hold a
    /// call until its deadline. When five have stalled the fleet itself is slow, and more copies would not help.
    pub fn doublings(&self) -> u32 {
        if self.stalls() < 5 {
            self.stalls().min(1)
        } else {
            self.stalls()
        }
    }

    /// Moves on from the current gateway. A phone that has to rest moves only at one setback in `stay`.
    pub fn set_back(&mut self, setback: Setback, stay: u32, turn: &mut Turn) -> Next {
        let counted = |count: &mut u32| std::mem::replace(count, count.saturating_add(1));
        let (rest, probe, earlier) = match setback {
            Setback::Dead => {
                let rests =
                    counted(&mut self.setbacks.dead).checked_sub(self.stops.len() as u32 - 1);
                self.leave_the_dead();
                let rest = rests.map(|rests| AFTER_FAILURE.after(rests));
                let probe = rest.is_some() || self.setbacks.refused > FREE_REFUSALS;
                return Next {
                    rest: jittered(rest, turn),
                    probe,
                };
            }
            Setback::Refused => {
                let earlier = counted(&mut self.setbacks.refused);
                let rest = earlier
                    .checked_sub(FREE_REFUSALS)
                    .map(|rests| AFTER_FAILURE.after(rests));
                (rest, earlier > 0, earlier)
            }
            // The gateway has looked for room in every site already, so there is no hurry to ask another.
            Setback::Overloaded(Some(wait)) => {
                // One gateway may lie, or be short of time by itself. So its word holds only for it.
                let is_first = counted(&mut self.setbacks.overloaded) == 0 && self.stops.len() > 1;
                if is_first || self.setbacks.overloaded.is_multiple_of(stay) {
                    self.move_on();
                }
                let wait = if is_first { Duration::ZERO } else { wait };
                let least = wait.max(AFTER_OVERLOAD.after(0));
                return Next {
                    rest: least * (100 + turn.below(50) as u32) / 100,
                    probe: false,
                };
            }
            Setback::Overloaded(None) => {
                let earlier = counted(&mut self.setbacks.overloaded);
                (Some(AFTER_OVERLOAD.after(earlier)), earlier > 0, earlier)
            }
            Setback::Stalled => (None, false, counted(&mut self.setbacks.stalled)),
        };
        if setback == Setback::Overloaded(None) && (earlier + 1) % (stay * WITNESSES) == 0 {
            let back = (WITNESSES as usize - 1) % self.stops.len();
            self.stops.rotate_right(back);
        } else if rest.is_none() || earlier % stay == stay - 1 {
            self.move_on();
        }
        Next {
            rest: jittered(rest, turn),
            probe,
        }
    }

    /// Moves on from a gateway that is probably dead, unless it has been taken for dead before. It costs no setback.
    pub fn skip(&mut self) -> bool {
        let is_news = !self.stops[0].dead && self.stops.len() > 1;
        if is_news {
            self.leave_the_dead();
        }
        is_news
    }

    /// One dead gateway says nothing against its site, which is still the nearest. Several do.
    fn leave_the_dead(&mut self) {
        self.stops[0].dead = true;
        let site = self.current().site;
        let dead_here = self
            .stops
            .iter()
            .filter(|stop| stop.dead && stop.gateway.site == site)
            .count();
        let stay = dead_here < DEAD_TO_LEAVE_A_SITE;
        match self
            .stops
            .iter()
            .find(|stop| !stop.dead && (stop.gateway.site == site) == stay)
        {
            Some(next) => self.go_to(next.gateway),
            None => self.move_on(),
        }
    }

    fn position(&self, gateway: GatewayId) -> usize {
        self.stops
            .iter()
            .position(|stop| stop.gateway == gateway)
            .expect("only the tour names gateways")
    }
}

/// Which of a site's gateways has this round. Phones that share their first differ in their second, so that the
/// phones of a failed gateway spread over all its neighbours.
fn in_turn(lot: usize, round: usize, gateways: usize) -> usize {
    let after_first = match round {
        0 => 0,
        _ => 1 + (lot / gateways + round) % (gateways - 1),
    };
    (lot + after_first) % gateways
}

/// From a half to one and a half times the rest, so that phones refused together do not return together.
fn jittered(rest: Option<Duration>, turn: &mut Turn) -> Duration {
    rest.map_or(Duration::ZERO, |rest| {
        rest * (50 + turn.below(100) as u32) / 100
    })
}
