//! One phone, its link, and five sites of two gateways in front of a [`Vault`].

use std::collections::{BTreeMap, HashMap};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::RangeInclusive;
use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;

use hushvault_client::machine::{
    AppRequest, ConnectionId, Effect, Event, Failure, Fleet, GatewayId, Session, Stretch,
};
use hushvault_client::pepper::PepperFingerprint;
use hushvault_client::{
    Credentials, FleetFile, Gateway, Obstacle, Options, Outcome, Password, Secret, Stretching,
};
use hushvault_edge::packet::{CallId, MAX_DATAGRAM, Packet, ReplyExt};
use hushvault_edge::pass::{Pass, PassSecret};
use hushvault_edge::token::Issuer;
use hushvault_protocol::format::Format;
use hushvault_protocol::wire::{Hint, Reply};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::vault::{FLEET, PASSWORD, Vault, binding, pepper, unsealer};

/// The phone's own site. The others are 80 ms further.
pub const HOME: usize = 2;

pub const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

#[derive(Clone)]
pub struct Link {
    pub round_trip_ms: RangeInclusive<u64>,
    /// Of the phone's packets.
    pub loss: f64,
    pub loses_replies_too: bool,
    /// If this is set, loss takes all that is sent in slots of this length.
    pub burst_ms: Option<u128>,
    pub udp: Udp,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Udp {
    Passes,
    Dropped,
    /// A firewall says that nothing listens.
    Rejected,
    SmallOnly,
    /// Acknowledgements come back, and answers do not.
    SmallRepliesOnly,
}

pub const NONE: Link = Link {
    round_trip_ms: 1..=1,
    loss: 0.0,
    loses_replies_too: false,
    burst_ms: None,
    udp: Udp::Passes,
};
pub const GOOD: Link = Link {
    round_trip_ms: 60..=80,
    loss: 0.005,
    ..NONE
};
pub const POOR: Link = Link {
    round_trip_ms: 250..=300,
    loss: 0.02,
    ..NONE
};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mood {
    Serving,
    Dead,
    /// Dead, on a host that has been sent too many datagrams to say so for each.
    DeadInACrowd,
    /// Its machine has no power, so nothing comes back at all.
    Off,
    /// Its kernel still accepts connections.
    Paused,
    /// It takes calls and says that all is well, but its boxes cannot commit.
    Cut,
    /// It resets connections before their handshake.
    Crowded,
    /// What it sends is 150 ms late, to boxes and phones alike, and it loses 15% of its datagrams.
    Slow,
    /// It is out of cores. Each of its replies is up to so many milliseconds late.
    Queued(u64),
    Says(Hint),
    /// It says `overload`, for so many milliseconds.
    Asks(u64),
}

impl Mood {
    fn lateness(self) -> Duration {
        ms(if self == Self::Slow { 150 } else { 0 })
    }
}

/// What a gateway does with a call that is new to it: the replies that it sends, and after how long.
pub type Conduct = Box<dyn FnMut(&mut Vault, &[u8]) -> Vec<(Duration, Reply)>>;

pub fn is_finish(call: &[u8]) -> bool {
    call[0] == 2
}

pub fn honest() -> Conduct {
    Box::new(|vault, call| vec![vault.serve(call)])
}

#[derive(Clone, Copy, PartialEq)]
enum Way {
    Datagram(GatewayId),
    Post(ConnectionId, GatewayId),
}

enum Happening {
    Stretched(Stretch),
    Arrives(Way, Vec<u8>),
    Served(GatewayId, CallId, Reply),
    Returns(Way, Vec<u8>),
    HeadReturns(ConnectionId),
    Fails(Way),
    TurnedAway(ConnectionId),
    Connected(ConnectionId, GatewayId),
    /// It connects only when it is first used.
    StackIsReady(ConnectionId),
}

#[derive(Default)]
struct Carried {
    pieces: BTreeMap<u8, Vec<u8>>,
    since: Option<Duration>,
    callers: Vec<Way>,
    answer: Option<Reply>,
}

#[derive(Default)]
pub struct Seen {
    pub packets: Vec<(Duration, GatewayId, Vec<u8>)>,
    /// Each call once for each time that a gateway took it on.
    pub calls: Vec<Vec<u8>>,
    /// When each of those that was a `finish` arrived.
    pub finishes_at: Vec<Duration>,
    pub replies: usize,
    pub connections: usize,
    pub handshakes: usize,
    pub obstacles: Vec<(Duration, Obstacle)>,
}

pub struct World {
    pub now: Duration,
    /// That of the latest request.
    pub date: u64,
    /// The receipt that the app has stored.
    pub stored: Arc<Mutex<Option<String>>>,
    pub vault: Vault,
    pub link: Link,
    pub mood: Box<dyn Fn(GatewayId, Duration) -> Mood>,
    /// How long the home site waits on purpose before it accepts a connection, and before each reply.
    pub home_dawdles: Duration,
    /// The app's own HTTP stack does not show when a gateway has taken a connection, or a call.
    pub has_own_stack: bool,
    pub conduct: Conduct,
    pub stretching_takes: Duration,
    pub session: Session,
    pub seen: Seen,
    seed: u64,
    random: StdRng,
    queue: BTreeMap<(Duration, u64), Happening>,
    queued: u64,
    sockets: Vec<GatewayId>,
    /// With whether each has had its handshake.
    connections: Vec<(ConnectionId, GatewayId, bool)>,
    carried: HashMap<(usize, usize, CallId), Carried>,
}

pub fn fleet_file() -> FleetFile {
    let gateway = Gateway {
        url: "https://vault.example".into(),
        datagrams: Some("vault.example:443".into()),
        addresses: Vec::new(),
    };
    FleetFile {
        version: Format,
        fleet: FLEET,
        root: None,
        serial: 0,
        key: unsealer(1).public_key(),
        stretching: Stretching::CHEAP,
        least_stretching: Stretching::CHEAP,
        pepper: Some(PepperFingerprint([4; 32])),
        test_fleet: false,
        sites: vec![vec![gateway; 2]; 5],
        nearest: None,
        gateway_roots: None,
        predecessor: None,
    }
}

pub fn credentials() -> Credentials {
    let secret = fleet_file().pepper.unwrap();
    let tag = hushvault_client::pepper::tag(&pepper(), &secret, &FLEET, &binding().account);
    let token = Issuer::from_seed([9; 32]).mint_scoped(
        &FLEET,
        &binding().account,
        ms(0)..ms(1 << 40),
        [0; 12],
        hushvault_protocol::scope::Scope::UNSTATED,
        Some(tag),
    );
    Credentials {
        pepper: Some(pepper()),
        ..PassSecret::new([3; 32]).credentials(Pass::new(1 << 30, [1; 12]), token)
    }
}

pub fn at_home() -> Options {
    Options {
        site: Some(HOME),
        ..Options::default()
    }
}

pub fn typed(password: &str) -> Secret {
    Password::new(password).into()
}

static SHARED: LazyLock<(Arc<Fleet>, Credentials)> =
    LazyLock::new(|| (Fleet::new(fleet_file()).unwrap().into(), credentials()));

impl World {
    pub fn usual() -> Self {
        Self::new(1, NONE, at_home())
    }

    pub fn new(seed: u64, link: Link, options: Options) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let mut world = Self {
            now: Duration::ZERO,
            date: 0,
            stored: Arc::default(),
            vault: Vault::enrolled(!seed),
            link,
            mood: Box::new(|_, _| Mood::Serving),
            home_dawdles: Duration::ZERO,
            has_own_stack: false,
            conduct: honest(),
            stretching_takes: Duration::ZERO,
            session: Session::new(
                SHARED.0.clone(),
                "ana",
                SHARED.1.clone(),
                options,
                &mut random,
            )
            .unwrap(),
            seen: Seen::default(),
            seed,
            random,
            queue: BTreeMap::new(),
            queued: 0,
            sockets: Vec::new(),
            connections: Vec::new(),
            carried: HashMap::new(),
        };
        world.keep_receipts();
        world
    }

    pub fn receipt(&self) -> Option<String> {
        self.stored.lock().unwrap().clone()
    }

    /// The person has seen the outcome.
    pub fn acknowledge(&mut self) {
        *self.stored.lock().unwrap() = self.session.receipt();
    }

    fn keep_receipts(&mut self) {
        let stored = self.stored.clone();
        self.session
            .restore_receipt(&self.receipt().unwrap_or_default());
        self.session.on_receipt(move |receipt| {
            *stored.lock().unwrap() = Some(receipt.into());
            true
        });
    }

    /// The app's process ends, and another starts, whose fleet file has this cost for new records.
    pub fn restart(&mut self, stretching: Stretching) {
        self.restart_with(FleetFile {
            stretching,
            ..fleet_file()
        });
    }

    pub fn restart_with(&mut self, file: FleetFile) {
        let (fleet, random) = (Fleet::new(file).unwrap().into(), &mut self.random);
        self.session = Session::new(fleet, "ana", credentials(), at_home(), random).unwrap();
        self.keep_receipts();
        self.sockets.clear();
        self.connections.clear();
        self.queue.clear();
    }

    pub fn call(&mut self, request: AppRequest) -> Outcome {
        self.run(request, Duration::MAX)
            .expect("a call ends with an outcome")
    }

    pub fn recover(&mut self, password: &str) -> Outcome {
        self.call(AppRequest::Recover {
            password: typed(password),
        })
    }

    /// How long the right password takes, or `Duration::MAX` if it fails.
    pub fn wait_for_key(&mut self) -> Duration {
        let start = self.now;
        if let Outcome::Key { .. } = self.recover(PASSWORD) {
            self.now - start
        } else {
            Duration::MAX
        }
    }

    /// Prepares while the person types for this long.
    pub fn prepare(&mut self, typing: Duration) {
        let until = self.now + typing;
        self.run(AppRequest::Prepare, until);
        self.idle(until - self.now);
    }

    pub fn idle(&mut self, time: Duration) {
        let until = self.now + time;
        self.go_on(until);
        self.now = until;
    }

    /// Stops at the request's end, or leaves it as it is at `until`.
    pub fn run(&mut self, request: AppRequest, until: Duration) -> Option<Outcome> {
        self.date += 1;
        self.session.set_date(self.date);
        self.session
            .handle(self.now, Event::Start(request), &mut self.random);
        self.go_on(until)
    }

    fn go_on(&mut self, until: Duration) -> Option<Outcome> {
        for _ in 0..1_000_000 {
            let mut ending = None;
            while let Some(effect) = self.session.next_effect() {
                ending = self.carry_out(effect).or(ending);
            }
            let (queued, timer) = (
                self.queue.keys().next().map(|key| key.0),
                self.session.wake_at(),
            );
            let next = queued
                .into_iter()
                .chain(timer)
                .min()
                .filter(|next| *next <= until);
            let (None, Some(next)) = (&ending, next) else {
                return ending.flatten();
            };
            self.now = self.now.max(next);
            if queued == Some(next) {
                let happening = self.queue.pop_first().unwrap().1;
                self.happen(happening);
            } else {
                self.tell(Event::Timer);
            }
        }
        panic!("the session spins at {:?}", self.now)
    }

    fn tell(&mut self, event: Event) {
        self.session.handle(self.now, event, &mut self.random);
    }

    fn after(&mut self, wait: Duration, happening: Happening) {
        self.queued += 1;
        self.queue.insert((self.now + wait, self.queued), happening);
    }

    fn one_way(&mut self, gateway: GatewayId) -> Duration {
        let distance = if gateway.site == HOME { 0 } else { 80 };
        ms(self.random.random_range(self.link.round_trip_ms.clone()) + distance) / 2
    }

    fn dawdling(&self, gateway: GatewayId) -> Duration {
        self.home_dawdles * (gateway.site == HOME).into()
    }

    fn is_lost(&mut self, at: Duration) -> bool {
        let Some(burst) = self.link.burst_ms else {
            return self.random.random_bool(self.link.loss);
        };
        let mut hasher = DefaultHasher::new();
        (self.seed, (at.as_millis() + u128::from(self.seed)) / burst).hash(&mut hasher);
        (hasher.finish() as f64) < self.link.loss * u64::MAX as f64
    }

    /// How long TCP takes to get one packet across. It repeats a lost one as Linux does.
    fn by_tcp(&mut self, gateway: GatewayId, is_first: bool, is_reply: bool) -> Duration {
        let one_way = self.one_way(gateway);
        let mut timeout = if is_first {
            ms(1000)
        } else {
            one_way * 2 + ms(200).max(one_way * 4)
        };
        let mut waited = Duration::ZERO;
        while (!is_reply || self.link.loses_replies_too) && self.is_lost(self.now + waited) {
            (waited, timeout) = (waited + timeout, timeout * 2);
        }
        waited + one_way
    }

    fn carry_out(&mut self, effect: Effect) -> Option<Option<Outcome>> {
        match effect {
            Effect::Stretch(stretch) => {
                self.after(self.stretching_takes, Happening::Stretched(stretch))
            }
            Effect::Datagram { gateway, bytes } => {
                assert!(bytes.len() <= MAX_DATAGRAM);
                self.seen.packets.push((self.now, gateway, bytes.clone()));
                if !self.sockets.contains(&gateway) {
                    self.sockets.push(gateway);
                }
                let (way, one_way) = (Way::Datagram(gateway), self.one_way(gateway));
                let is_lost = self.is_lost(self.now);
                match self.link.udp {
                    Udp::Rejected => self.after(one_way, Happening::Fails(way)),
                    Udp::Dropped => {}
                    Udp::SmallOnly if bytes.len() > 512 => {}
                    _ if is_lost => {}
                    _ => self.after(one_way, Happening::Arrives(way, bytes)),
                }
            }
            Effect::CloseSocket(gateway) => self.sockets.retain(|open| *open != gateway),
            Effect::Connect {
                connection,
                gateway,
            } => {
                self.seen.connections += 1;
                self.connections.push((connection, gateway, false));
                if self.has_own_stack {
                    self.after(Duration::ZERO, Happening::StackIsReady(connection));
                    return None;
                }
                let takes = self.by_tcp(gateway, true, false) + self.by_tcp(gateway, true, true);
                self.after(
                    takes + (self.mood)(gateway, self.now).lateness() + self.dawdling(gateway),
                    Happening::Connected(connection, gateway),
                );
            }
            Effect::Post { connection, bytes } => {
                let (_, gateway, warm) = self
                    .connections
                    .iter_mut()
                    .find(|open| open.0 == connection)
                    .unwrap();
                let (gateway, was_warm) = (*gateway, std::mem::replace(warm, true));
                self.seen.packets.push((self.now, gateway, bytes.clone()));
                let mut takes = self.by_tcp(gateway, false, false);
                if bytes.len() > MAX_DATAGRAM {
                    takes = takes.max(self.by_tcp(gateway, false, false));
                }
                if !was_warm && (self.mood)(gateway, self.now) == Mood::Crowded {
                    takes += self.by_tcp(gateway, false, true);
                    self.after(takes, Happening::TurnedAway(connection));
                    return None;
                }
                if !was_warm && self.has_own_stack {
                    takes += self.by_tcp(gateway, true, false) + self.by_tcp(gateway, true, true);
                }
                if !was_warm {
                    self.seen.handshakes += 1;
                    takes += self.by_tcp(gateway, false, false) + self.by_tcp(gateway, false, true);
                }
                self.after(
                    takes,
                    Happening::Arrives(Way::Post(connection, gateway), bytes),
                );
            }
            Effect::Knock(connection) => {
                let open = self.connections.iter().find(|open| open.0 == connection);
                let gateway = open.unwrap().1;
                let mood = (self.mood)(gateway, self.now);
                if !matches!(mood, Mood::Off | Mood::Paused) {
                    let takes =
                        self.by_tcp(gateway, false, false) + self.by_tcp(gateway, false, true);
                    self.after(
                        takes + mood.lateness() + self.dawdling(gateway),
                        Happening::Fails(Way::Post(connection, gateway)),
                    );
                }
            }
            Effect::Disconnect(connection) => self.connections.retain(|open| open.0 != connection),
            Effect::Obstacle(obstacle) => self.seen.obstacles.push((self.now, obstacle)),
            Effect::Prepared => return Some(None),
            Effect::Done(outcome) => return Some(Some(outcome)),
        }
        None
    }

    fn is_open(&self, way: Way) -> bool {
        match way {
            Way::Datagram(gateway) => self.sockets.contains(&gateway),
            Way::Post(connection, _) => self.connections.iter().any(|open| open.0 == connection),
        }
    }

    fn happen(&mut self, happening: Happening) {
        match happening {
            Happening::Stretched(stretch) => self.tell(Event::Stretched(stretch.run())),
            Happening::Arrives(way, bytes) => self.arrive(way, &bytes),
            Happening::Served(gateway, id, reply) => self.served(gateway, id, reply),
            Happening::Returns(way, _) | Happening::Fails(way) if !self.is_open(way) => {}
            Happening::Returns(Way::Datagram(gateway), bytes) => self.tell(Event::Datagram {
                gateway,
                bytes: &bytes,
            }),
            Happening::Returns(Way::Post(connection, _), bytes) => {
                self.tell(Event::Response {
                    connection,
                    bytes: &bytes,
                });
            }
            Happening::TurnedAway(connection) => self.tell(Event::ConnectionFailed {
                connection,
                failure: Failure::TurnedAway,
            }),
            Happening::HeadReturns(_) if self.has_own_stack => {}
            Happening::HeadReturns(connection) => self.tell(Event::Acknowledged(connection)),
            Happening::Fails(Way::Datagram(gateway)) => {
                self.sockets.retain(|open| *open != gateway);
                self.tell(Event::SocketFailed(gateway));
            }
            Happening::Fails(Way::Post(connection, _)) => {
                self.connections.retain(|open| open.0 != connection);
                self.tell(Event::ConnectionFailed {
                    connection,
                    failure: Failure::Other,
                });
            }
            Happening::Connected(connection, gateway)
                if matches!(
                    (self.mood)(gateway, self.now),
                    Mood::Dead | Mood::DeadInACrowd
                ) =>
            {
                self.happen(Happening::Fails(Way::Post(connection, gateway)));
            }
            Happening::Connected(_, gateway) if (self.mood)(gateway, self.now) == Mood::Off => {}
            Happening::Connected(connection, _) => self.tell(Event::Connected {
                connection,
                timed: true,
            }),
            Happening::StackIsReady(connection) => self.tell(Event::Connected {
                connection,
                timed: false,
            }),
        }
    }

    /// Copies are treated as the real gateway treats them.
    fn arrive(&mut self, way: Way, bytes: &[u8]) {
        let (Way::Datagram(gateway) | Way::Post(_, gateway)) = way;
        let packet = Packet::decode(bytes).unwrap();
        assert!(packet.is_under(&SHARED.1.key));
        let (id, is_last, now) = (packet.label.id, packet.index + 1 == packet.count, self.now);
        let (mood, key) = (
            (self.mood)(gateway, now),
            (gateway.site, gateway.number, id),
        );
        match mood {
            Mood::DeadInACrowd if matches!(way, Way::Datagram(_)) => return,
            Mood::Dead | Mood::DeadInACrowd => {
                let back = self.one_way(gateway);
                return self.after(back, Happening::Fails(way));
            }
            Mood::Off | Mood::Paused => return,
            // A call that is under way is seen through, whatever new ones hear.
            _ if self
                .carried
                .get(&key)
                .is_some_and(|carried| carried.since.is_some()) => {}
            Mood::Says(hint) if is_last => return self.reply(way, id, &Reply::Hint(hint)),
            Mood::Asks(_) if is_last => return self.reply(way, id, &Reply::Hint(Hint::Overload)),
            Mood::Says(_) | Mood::Asks(_) => return,
            _ if packet.piece.is_empty() => {
                return self.reply(way, id, &Reply::Hint(Hint::Working));
            }
            Mood::Serving | Mood::Cut | Mood::Crowded | Mood::Slow | Mood::Queued(_) => {}
        }
        if let (Way::Post(connection, _), true) = (way, is_finish(packet.piece)) {
            let takes = self.by_tcp(gateway, false, true);
            self.after(takes + mood.lateness(), Happening::HeadReturns(connection));
        }
        let carried = self.carried.entry(key).or_default();
        if let Some(reply) = carried.answer.clone() {
            return if is_last {
                self.reply(way, id, &reply)
            };
        }
        let is_copy = carried.since.is_some();
        let copies = carried.callers.iter().filter(|earlier| **earlier == way);
        if is_last && copies.count() < 2 {
            carried.callers.push(way);
        }
        if packet.count == 1 {
            carried.pieces.clear();
        }
        carried.pieces.insert(packet.index, packet.piece.to_vec());
        if carried.since.is_none() && carried.pieces.len() == usize::from(packet.count) {
            carried.since = Some(now);
            let call = std::mem::take(&mut carried.pieces)
                .into_values()
                .collect::<Vec<_>>()
                .concat();
            if !(mood == Mood::Cut && is_finish(&call)) {
                for (takes, reply) in (self.conduct)(&mut self.vault, &call) {
                    self.after(
                        takes + mood.lateness(),
                        Happening::Served(gateway, id, reply),
                    );
                }
            }
            self.seen
                .finishes_at
                .extend(is_finish(&call).then_some(now));
            self.seen.calls.push(call);
        }
        let is_new_finish = !is_copy && packet.count == 1 && is_finish(packet.piece);
        if matches!(way, Way::Datagram(_)) && is_last && (is_copy || is_new_finish) {
            self.reply(way, id, &Reply::Hint(Hint::Working));
        }
    }

    fn served(&mut self, gateway: GatewayId, id: CallId, reply: Reply) {
        let key = (gateway.site, gateway.number, id);
        let callers = self.carried.remove(&key).unwrap_or_default().callers;
        if matches!(
            (self.mood)(gateway, self.now),
            Mood::Dead | Mood::DeadInACrowd | Mood::Off | Mood::Paused
        ) {
            return;
        }
        // A second reply to one call, which only a hostile gateway has, goes to where datagrams came from.
        for way in if callers.is_empty() {
            vec![Way::Datagram(gateway)]
        } else {
            callers
        } {
            self.reply(way, id, &reply);
        }
        if let Reply::Answer(_) = reply {
            self.carried.insert(
                key,
                Carried {
                    answer: Some(reply),
                    ..Carried::default()
                },
            );
        }
    }

    fn reply(&mut self, way: Way, id: CallId, reply: &Reply) {
        let (Way::Datagram(gateway) | Way::Post(_, gateway)) = way;
        let mood = (self.mood)(gateway, self.now);
        self.seen.replies += 1;
        let takes = match way {
            Way::Datagram(_)
                if self.link.udp == Udp::SmallRepliesOnly && matches!(reply, Reply::Answer(_)) =>
            {
                return;
            }
            Way::Datagram(_) if mood == Mood::Slow && self.random.random_bool(0.15) => return,
            Way::Datagram(_) if self.link.loses_replies_too && self.is_lost(self.now) => return,
            Way::Datagram(gateway) => self.one_way(gateway),
            Way::Post(_, gateway) => self.by_tcp(gateway, false, true),
        };
        let queued = match mood {
            Mood::Queued(most) => ms(self.random.random_range(0..=most)),
            _ => Duration::ZERO,
        };
        let bytes = match mood {
            Mood::Asks(wait) => reply.encode_with_wait(id, ms(wait)),
            _ => reply.encode(id),
        };
        self.after(
            takes + queued + mood.lateness() + self.dawdling(gateway),
            Happening::Returns(way, bytes),
        );
    }
}
