//! Links between boxes, and what becomes of the frames on them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use hushvault_kernel::amendment::Tenure;
use hushvault_kernel::{MAX_FRAME, Seat, Wire};
use hushvault_twin::inside::{is_detour, is_inventory};

use super::agenda::{millis, seconds};
use super::machine::{Address, Machine};
use super::process::Input;
use super::world::{Happening, World};

const WITHIN_SITE: Duration = Duration::from_micros(200);

pub struct Network {
    /// For each sender and receiver, how many cuts stand between them. Every seat has room for a clone.
    cuts: Vec<Vec<u16>>,
    pub weather: Weather,
    /// Hosts can always refuse to pass frames on.
    pub drops_detours: bool,
    /// Or those that tell of a box's holes.
    pub drops_inventories: bool,
    /// For each sender, how late all its frames are.
    pub lags: Vec<Duration>,
    /// For two sites, the lower first, how late all frames between them are.
    pub slow_links: BTreeMap<[usize; 2], Duration>,
    /// A box, and a span. What it sends within the span arrives at its end.
    pub straggler: Option<(usize, Range<Duration>)>,
}

/// The chances that a frame is lost, repeated or held back.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    pub loss: f64,
    pub repeat: f64,
    pub delay: f64,
}

impl Network {
    pub fn new(machines: usize) -> Self {
        Self {
            cuts: vec![vec![0; machines]; machines],
            weather: Weather::default(),
            lags: vec![Duration::ZERO; machines],
            slow_links: BTreeMap::new(),
            drops_detours: false,
            drops_inventories: false,
            straggler: None,
        }
    }

    pub fn cut(&mut self, ways: &[(usize, usize)]) {
        ways.iter().for_each(|&(from, to)| self.cuts[from][to] += 1);
    }

    pub fn heal(&mut self, ways: &[(usize, usize)]) {
        ways.iter().for_each(|&(from, to)| self.cuts[from][to] -= 1);
    }

    fn lag(&self, sender: usize, now: Duration) -> Duration {
        let straggles = self
            .straggler
            .as_ref()
            .filter(|(machine, span)| *machine == sender && span.contains(&now));
        self.lags[sender] + straggles.map_or(Duration::ZERO, |(_, span)| span.end - now)
    }

    fn is_open(&self, from: usize, to: usize) -> bool {
        self.cuts[from][to] == 0
    }
}

impl World {
    pub fn send(&mut self, sender: usize, to: Seat, frame: Wire) {
        assert!(
            frame.size() <= MAX_FRAME,
            "box {sender} sent a frame of {} bytes",
            frame.size()
        );
        self.watch
            .probe
            .observe(self.agenda.now(), [sender, to.into(), frame.size()]);
        self.wiretap.overhear(frame.expose(&self.keys));
        if (self.network.drops_detours && is_detour(frame.expose(&self.keys)))
            || (self.network.drops_inventories && is_inventory(frame.expose(&self.keys)))
        {
            return;
        }
        if let Some(address) = self.address(sender).filter(|_| self.plan.load) {
            let now = self.now();
            self.process(sender)
                .processor
                .spend_on_frame(now, frame.size());
            if self.charter.site_of(self.machines[sender].seat) != self.charter.site_of(to) {
                return self.queue_frame(address, to, frame);
            }
        }
        self.carry(sender, to, frame, Duration::ZERO);
    }

    /// The frame leaves its sender after `wait`.
    pub fn carry(&mut self, sender: usize, to: Seat, frame: Wire, wait: Duration) {
        let machine = &self.machines[sender];
        let is_seat = usize::from(to) < self.plan.most_seats();
        assert!(is_seat || self.plan.hostile, "box {sender} sent to no seat");
        let link = machine
            .process
            .as_ref()
            .and_then(|process| *process.links.get(usize::from(to))?);
        let Some(receiver) = link.filter(|link| self.network.is_open(sender, link.machine)) else {
            return;
        };
        let (from, weather) = (machine.seat, self.network.weather);
        let latency =
            wait + self.one_way(sender, receiver.machine) + self.network.lag(sender, self.now());
        if self.dice.chance(weather.repeat) {
            let late = latency + self.dice.any_scale_up_to(seconds(8));
            self.deliver(late, receiver, Input::Frame(from, frame.clone()));
        }
        if !self.dice.chance(weather.loss) {
            let held = self
                .dice
                .chance(weather.delay)
                .then(|| self.dice.any_scale_up_to(seconds(2)));
            self.deliver(
                latency + held.unwrap_or_default(),
                receiver,
                Input::Frame(from, frame),
            );
        }
    }

    pub fn site_of(&self, machine: usize) -> usize {
        self.site_of_seat(self.machines[machine].seat).into()
    }

    fn one_way(&self, sender: usize, receiver: usize) -> Duration {
        let (from, to) = (self.site_of(sender), self.site_of(receiver));
        let usual = match self.plan.map {
            _ if from == to => WITHIN_SITE,
            Some(map) => millis(map.rtt_ms(from, to)) / 2,
            None => self.plan.latency,
        };
        let added = self.network.slow_links.get(&[from.min(to), from.max(to)]);
        usual + added.copied().unwrap_or_default()
    }

    fn deliver(&mut self, delay: Duration, receiver: Address, input: Input) {
        self.agenda.after(delay, Happening::Input(receiver, input));
    }

    /// Boxes take a while to notice that a link has broken or can be made.
    pub fn relink_within(&mut self, longest: Duration) {
        let delay = self.dice.any_scale_up_to(longest);
        self.agenda.after(delay, Happening::Relink);
    }

    /// Links each box to one box of each seat that it can reach. Between clones, it changes its mind at times.
    pub fn relink(&mut self) {
        let running = self.running();
        for &own in &running {
            let mut wanted = vec![None; self.plan.most_seats()];
            for &peer in &running {
                let seat = self.machines[peer.machine].seat;
                let open = self.network.is_open(own.machine, peer.machine)
                    && self.network.is_open(peer.machine, own.machine);
                let link = &mut wanted[usize::from(seat)];
                if open
                    && self.may_link(own, peer)
                    && seat != self.machines[own.machine].seat
                    && (link.is_none() || self.dice.chance(0.5))
                {
                    *link = Some(peer);
                }
            }
            self.set_links(own, wanted);
        }
    }

    /// Boxes turn down a chip that they know to be retired, but keep a link that they already have, as a hostile host
    /// would. In a resizing they must end it, or the seat's next chip would get none.
    fn may_link(&self, one: Address, other: Address) -> bool {
        let admits = |own: Address, peer: Address| {
            let Machine {
                seat,
                generation,
                ref hardware,
                ..
            } = self.machines[peer.machine];
            self.machines[own.machine]
                .process
                .as_ref()
                .is_some_and(|process| {
                    (process.links[usize::from(seat)] == Some(peer) && !self.plan.resizes)
                        || process
                            .engine
                            .vault
                            .in_force()
                            .may_link_with(&hardware.public_key(), Tenure { seat, generation })
                })
        };
        admits(one, other) && admits(other, one)
    }

    fn set_links(&mut self, own: Address, wanted: Vec<Option<Address>>) {
        let Some(process) = &mut self.machines[own.machine].process else {
            return;
        };
        let before = std::mem::replace(&mut process.links, wanted.clone());
        for (seat, (before, after)) in (0..).zip(before.into_iter().zip(wanted)) {
            if before != after {
                let input = if after.is_some() {
                    Input::Linked(seat)
                } else {
                    Input::Unlinked(seat)
                };
                self.deliver(Duration::ZERO, own, input);
            }
        }
    }
}
