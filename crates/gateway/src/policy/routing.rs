//! Which box gets a call.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use hushvault_link::Room;
use hushvault_link::queue::Rank;
use hushvault_protocol::wire::Hint;
use strum::EnumCount;

use super::health::Health;
use super::tuning::*;

/// A box's place in the config.
pub type Seat = u8;

pub struct Boxes {
    site: u8,
    /// Where this gateway starts among the boxes of other sites.
    first_far: usize,
    /// `None` while there is no link.
    links: Vec<Option<Health>>,
    /// By seat, whether the config names a box.
    listed: Vec<bool>,
    /// For each rank: the last choice, how many more calls it stands for, and its room at the time.
    runs: [(Seat, u8, Option<Room>); Rank::COUNT],
}

impl Boxes {
    pub fn new(site: u8, count: usize, seed: u64) -> Self {
        let first_far = (seed % count as u64) as usize;
        Self {
            site,
            first_far,
            links: (0..count).map(|_| None).collect(),
            listed: vec![true; count],
            runs: Default::default(),
        }
    }

    pub fn list(&mut self, listed: Vec<bool>) {
        (self.links).resize_with(self.links.len().max(listed.len()), || None);
        self.listed = listed;
    }

    pub fn listed(&self) -> impl Iterator<Item = Seat> {
        (self.seats().zip(&self.listed)).filter_map(|(seat, is_listed)| is_listed.then_some(seat))
    }

    /// A link may come before the list that has its seat.
    pub fn set(&mut self, seat: Seat, health: Option<Health>) {
        (self.links).resize_with(self.links.len().max(usize::from(seat) + 1), || None);
        self.links[usize::from(seat)] = health;
    }

    pub fn get(&self, seat: Seat) -> Option<&Health> {
        self.links.get(usize::from(seat))?.as_ref()
    }

    pub fn get_mut(&mut self, seat: Seat) -> Option<&mut Health> {
        self.links.get_mut(usize::from(seat))?.as_mut()
    }

    pub fn room(&self, seat: Seat) -> Option<Room> {
        self.get(seat)?.room()
    }

    /// Whether a call would be served there at once, and at nobody's cost.
    pub fn has_room(&self, seat: Seat) -> bool {
        self.room(seat) == Some(Room::Everyone)
            && (self.is_near(seat) || self.get(seat).is_some_and(Health::has_time_to_lend))
    }

    pub fn seats(&self) -> impl Iterator<Item = Seat> + use<> {
        0..self.links.len() as Seat
    }

    pub fn is_near(&self, seat: Seat) -> bool {
        self.get(seat).and_then(Health::site) == Some(self.site)
    }

    /// Sites are numbered from 0 without gaps, and each box that has not spoken could be a further one.
    pub fn last_possible_site(&self) -> usize {
        let sites = || {
            self.listed()
                .map(|seat| self.get(seat).and_then(Health::site))
        };
        let highest = sites().flatten().max().unwrap_or(0);
        usize::from(highest) + sites().filter(Option::is_none).count()
    }

    /// The box for a new call. It stays the same until [`Self::count_call`] has ended its run.
    pub fn choose(&mut self, only: Option<Seat>, rank: Rank, now: Instant) -> Result<Seat, Hint> {
        if let Some(seat) = only {
            let takes_calls = self.get(seat).is_some_and(Health::takes_calls);
            return if takes_calls {
                Ok(seat)
            } else {
                Err(self.why_not(self.room(seat), now))
            };
        }
        let (seat, left, room) = self.runs[rank as usize];
        if left == 0 || self.room(seat) != room || !self.get(seat).is_some_and(Health::takes_calls)
        {
            let may_leave = !self.site_keeps_calls(rank, now);
            let seat = self.cheapest_of(|seat| may_leave || self.is_near(seat), rank, now)?;
            let seat = self.spread(seat, rank, now);
            self.runs[rank as usize] = (seat, RUN, self.room(seat));
        }
        Ok(self.runs[rank as usize].0)
    }

    /// The nearest other site may have no room for all of ours. So a call that leaves goes to any that is sound.
    fn spread(&self, cheapest: Seat, rank: Rank, now: Instant) -> Seat {
        if self.is_near(cheapest) {
            return cheapest;
        }
        let farthest = self.farthest();
        let priced = self.seats().filter_map(|seat| {
            let health = self.get(seat).filter(|_| !self.is_near(seat))?;
            let price = health.price(false, farthest, rank, now);
            let is_sound = health.room() == Some(Room::Everyone) && price < PRICE_OF_OWING;
            is_sound.then(|| (price + health.price_of_crowding(now), self.turn(seat), seat))
        });
        priced.min().map_or(cheapest, |(.., seat)| seat)
    }

    fn farthest(&self) -> Duration {
        let distances = self.links.iter().flatten().map(Health::distance);
        distances.max().unwrap_or_default().min(LONGEST_DISTANCE)
    }

    pub fn count_call(&mut self, rank: Rank) {
        let (_, left, _) = &mut self.runs[rank as usize];
        *left = left.saturating_sub(1);
    }

    /// The cheapest of the boxes that count this pass's use. Each site has one, the same at every gateway: that with the
    /// highest lot (rendezvous hashing). So a box that goes away moves only its own passes.
    pub fn counter(&self, pass: u64, except: &[Seat], rank: Rank, now: Instant) -> Option<Seat> {
        let mut counters = BTreeMap::new();
        for seat in self.seats() {
            if let Some(health) = self.get(seat).filter(|health| health.takes_calls()) {
                let best = counters.entry(health.site()).or_insert((0, seat));
                *best = (lot(pass, seat), seat).max(*best);
            }
        }
        let fits = |seat| counters.values().any(|it| it.1 == seat) && !except.contains(&seat);
        self.cheapest_of(fits, rank, now).ok()
    }

    pub fn cheapest(&self, except: &[Seat], rank: Rank, now: Instant) -> Result<Seat, Hint> {
        self.cheapest_of(|seat| !except.contains(&seat), rank, now)
    }

    /// Whether a box of our site has time, and none elsewhere would be quicker. A call that a box has failed may leave
    /// all the same, since sites fail whole.
    fn site_keeps_calls(&self, rank: Rank, now: Instant) -> bool {
        let has_time = |it: &Health| {
            it.room() == Some(Room::Everyone) && it.has_time_to_lend() && it.lateness(now) < DOUBT
        };
        let farthest = self.farthest();
        let delays = self.seats().filter_map(|seat| {
            let near = self.is_near(seat);
            let health = self
                .get(seat)
                .filter(|it| it.takes_calls() && (!near || has_time(it)))?;
            Some((health.delay(near, farthest, rank, now), !near))
        });
        delays.min().is_some_and(|(_, is_far)| !is_far)
    }

    fn cheapest_of(
        &self,
        fits: impl Fn(Seat) -> bool,
        rank: Rank,
        now: Instant,
    ) -> Result<Seat, Hint> {
        let others = || self.seats().filter(|seat| fits(*seat));
        let farthest = self.farthest();
        let priced = others().filter_map(|seat| {
            let health = self.get(seat).filter(|health| health.takes_calls())?;
            let near = self.is_near(seat);
            let price = health.price(near, farthest, rank, now);
            Some((price, self.turn(seat), seat))
        });
        // A box that was short of time and has fallen silent is probably only late.
        let last_word = |seat| self.get(seat)?.state.map(|state| state.room);
        let was_busy = |seat| last_word(seat).filter(|it| matches!(it, Room::Crowded | Room::Full));
        let best_room = || {
            others()
                .filter_map(|seat| self.room(seat).or(was_busy(seat)))
                .min()
        };
        priced
            .min()
            .map(|(.., seat)| seat)
            .ok_or_else(|| self.why_not(best_room(), now))
    }

    /// What to tell a call that has found no better room than this. Nothing else says `no_majority` to a phone.
    pub fn why_not(&self, best: Option<Room>, now: Instant) -> Hint {
        let mut boxes = self.links.iter().flatten();
        match best {
            Some(Room::NoMajority) if !boxes.any(|it| it.tells_of_a_majority(now)) => {
                Hint::NoMajority
            }
            Some(room) if room.takes_calls() => Hint::Overload,
            _ => Hint::NoBox,
        }
    }

    /// Breaks ties, the same way at all gateways of a site, so that light traffic meets at few boxes and is
    /// batched there. A site's last seats come first, since its first ones lead logs and relay them.
    /// Elsewhere each gateway starts from a seat of its own. They all turn there at the same moment, when their site
    /// fails or fills, and a distant box's queue shows too late for them to make way for each other.
    fn turn(&self, seat: Seat) -> usize {
        let (count, place, start) = (self.links.len(), usize::from(seat), self.first_far);
        if self.is_near(seat) {
            count - place
        } else {
            count + 1 + (place + count - start) % count
        }
    }

    /// Sends the pings that are due. Gives the boxes that have just fallen silent.
    pub fn tick(&mut self, now: Instant) -> Vec<Seat> {
        self.runs = Default::default();
        // Sites fail whole. Finding that out one box after another would take nine times as long.
        let in_doubt = |health: &&Health| !health.silent && health.lateness(now) >= DOUBT;
        let doubted: Vec<_> = self
            .links
            .iter()
            .flatten()
            .filter(in_doubt)
            .map(Health::site)
            .collect();
        let mut fallen = Vec::new();
        for seat in self.seats() {
            let Some(health) = self.get_mut(seat) else {
                continue;
            };
            health.watch(doubted.contains(&health.site()), now);
            if !health.silent && health.lateness(now) >= SILENCE {
                health.silent = true;
                fallen.push(seat);
            }
        }
        fallen
    }
}

/// SplitMix64's mixer. Gateways of all releases must draw the same lots.
fn lot(pass: u64, seat: Seat) -> u64 {
    let mix = |bits: u64, shift: u32, by: u64| (bits ^ bits >> shift).wrapping_mul(by);
    let bits = pass.wrapping_add(u64::from(seat).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    mix(
        mix(bits, 30, 0xbf58_476d_1ce4_e5b9),
        27,
        0x94d0_49bb_1331_11eb,
    )
}
