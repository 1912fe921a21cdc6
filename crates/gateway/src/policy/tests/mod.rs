//! A gateway in site 0 and 45 fake boxes, in virtual time that moves by the millisecond.

mod copies;
mod floods;
mod intake;
mod overload;
mod routing;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use hushvault_edge::packet::Packer;
use hushvault_edge::pass::{Pass, PassSecret};
use hushvault_link::{self as link, State, ToGateway};

use super::*;
use crate::passes::Passes;

const OPEN: u8 = 1;
const FINISH: u8 = 2;

#[derive(Clone)]
struct FakeBox {
    room: Room,
    load_percent: u8,
    /// What it says in place of an answer.
    hint: Option<Hint>,
    blame: Blame,
    frozen: bool,
    /// How long everything waits before the box looks at it, and how long a call then takes.
    queue_ms: u64,
    work_ms: u64,
    /// For each call that it got, whether it came as a suspect.
    calls: Vec<bool>,
    reports: Vec<Report>,
    /// It refuses calls beyond this rate, unless that is 0.
    per_ms: i32,
    allowance: i32,
    saying: Vec<(Instant, ToGateway)>,
}

struct World {
    policy: Policy<u64>,
    passes: Passes,
    now: Instant,
    boxes: Vec<FakeBox>,
    /// To which phone, and when.
    heard: VecDeque<(u64, Reply, Instant)>,
    /// When `Working` was said, which `heard` leaves out.
    acknowledged: Vec<Instant>,
}

/// A phone's number.
impl WayBack for u64 {
    fn again(&self) -> Option<Self> {
        Some(*self)
    }
}

/// One call of one phone. A phone has its own pass, and unless told otherwise its own address.
#[derive(Clone, Copy)]
struct Call {
    phone: u64,
    id: u64,
    kind: u8,
    source: Source,
    only_box: Option<u8>,
}

fn address(number: u64) -> Source {
    Source::Datagram(
        (
            [10, (number >> 16) as u8, (number >> 8) as u8, number as u8],
            4000,
        )
            .into(),
    )
}

fn finish(phone: u64) -> Call {
    Call {
        phone,
        id: 0,
        kind: FINISH,
        source: address(phone),
        only_box: None,
    }
}

fn open(phone: u64) -> Call {
    Call {
        kind: OPEN,
        ..finish(phone)
    }
}

impl Call {
    fn packets(&self) -> Vec<Vec<u8>> {
        let pass = Pass::new(
            60,
            [self.phone.to_be_bytes(), [0; 8]].concat()[..12]
                .try_into()
                .unwrap(),
        );
        let credentials = &PassSecret::new([7; 32]).credentials(pass, String::new());
        let packer = Packer {
            credentials,
            id: CallId(self.id.to_be_bytes()),
            only_box: self.only_box,
        };
        let call = vec![
            self.kind;
            if self.kind == OPEN {
                1 + 1120 + 512 + 16
            } else {
                1 + 336 + 256 + 16
            }
        ];
        if matches!(self.source, Source::Datagram(_)) {
            packer.datagrams(&call)
        } else {
            vec![packer.whole(&call)]
        }
    }
}

impl World {
    fn new() -> Self {
        Self::with_seed(1)
    }

    fn with_seed(seed: u64) -> Self {
        let now = Instant::now();
        let idle = FakeBox {
            room: Room::Everyone,
            load_percent: 0,
            hint: None,
            blame: Blame::Nobody,
            frozen: false,
            queue_ms: 0,
            work_ms: 90,
            calls: Vec::new(),
            reports: Vec::new(),
            per_ms: 0,
            allowance: 0,
            saying: Vec::new(),
        };
        let passes = Passes::from_json(format!("[\"{}\"]", "07".repeat(32)).as_bytes()).unwrap();
        let policy = Policy::new(0, 45, seed, now);
        let mut world = Self {
            policy,
            passes,
            now,
            boxes: vec![idle; 45],
            heard: VecDeque::new(),
            acknowledged: Vec::new(),
        };
        for seat in 0..45 {
            world.policy.link_up(seat, now);
            world.set_room(seat..seat + 1, Room::Everyone);
        }
        world.wait(300);
        world
    }

    fn change(&mut self, seats: Range<Seat>, change: impl Fn(&mut FakeBox)) {
        seats.for_each(|seat| change(&mut self.boxes[usize::from(seat)]));
    }

    fn set_room(&mut self, seats: Range<Seat>, room: Room) {
        self.change(seats.clone(), |fake| fake.room = room);
        for seat in seats {
            let state = State {
                seat,
                site: seat / 9,
                room,
                load_percent: self.boxes[usize::from(seat)].load_percent,
            };
            self.policy
                .hear(seat, ToGateway::State { ping: None, state }, self.now);
        }
    }

    fn send(&mut self, call: Call) {
        call.packets()
            .iter()
            .for_each(|packet| self.send_packet(call, packet));
    }

    fn send_packet(&mut self, call: Call, packet: &[u8]) {
        let checked = match call.source {
            Source::Datagram(_) => self.passes.check_datagram(packet, 0),
            _ => self.passes.check_body(packet, 0),
        };
        self.policy.receive(
            checked,
            Caller {
                source: call.source,
                way: call.phone,
            },
            self.now,
        );
    }

    fn wait(&mut self, ms: u64) {
        for _ in 0..ms {
            (0..45).for_each(|seat| self.run_box(seat));
            if self.policy.next_tick() <= self.now {
                self.policy
                    .tick(self.now)
                    .into_iter()
                    .for_each(|seat| self.policy.link_down(seat, self.now));
            }
            for Delivery { way, reply, .. } in self.policy.take_deliveries() {
                match reply {
                    Reply::Hint(Hint::Working) => self.acknowledged.push(self.now),
                    reply => self.heard.push_back((way, reply, self.now)),
                }
            }
            self.now += Duration::from_millis(1);
        }
    }

    fn run_box(&mut self, seat: Seat) {
        let (fake, now) = (&mut self.boxes[usize::from(seat)], self.now);
        let Some(unsent) = self.policy.unsent(seat).filter(|_| !fake.frozen) else {
            return;
        };
        fake.allowance = (fake.allowance + fake.per_ms).min(10 * fake.per_ms);
        let bytes = std::mem::take(unsent);
        let mut unread = &bytes[..];
        let due = now + Duration::from_millis(fake.queue_ms + if seat < 9 { 0 } else { 80 });
        while let Some(frame) = link::read(&mut unread).unwrap() {
            fake.saying.push(match frame {
                ToBox::Ping(ping) => {
                    let state = State {
                        seat,
                        site: seat / 9,
                        room: fake.room,
                        load_percent: fake.load_percent,
                    };
                    (
                        due,
                        ToGateway::State {
                            ping: Some(ping),
                            state,
                        },
                    )
                }
                ToBox::Call { number, report, .. } => {
                    fake.calls.push(report.is_suspect);
                    fake.reports.push(report);
                    if fake.per_ms > 0 {
                        fake.allowance -= 1;
                    }
                    let hint = fake.hint.or((fake.allowance < 0).then_some(Hint::Overload));
                    fake.allowance = fake.allowance.max(0);
                    let reply = hint.map_or(answer(), Reply::Hint);
                    let work = Duration::from_millis(if hint.is_some() { 0 } else { fake.work_ms });
                    (
                        due + work,
                        ToGateway::Reply {
                            number,
                            reply,
                            blame: fake.blame,
                        },
                    )
                }
            });
        }
        for (_, frame) in fake.saying.extract_if(.., |(due, _)| *due <= now) {
            self.policy.hear(seat, frame, now);
        }
    }

    /// Sends one call, and gives its first reply and how many milliseconds that took.
    fn ask(&mut self, call: Call) -> (Reply, u128) {
        let sent = self.now;
        self.heard.clear();
        self.send(call);
        self.first_reply(call.phone, sent)
    }

    fn first_reply(&mut self, phone: u64, since: Instant) -> (Reply, u128) {
        for _ in 0..10_000 {
            if let Some((_, reply, at)) = self.heard.iter().find(|(to, ..)| *to == phone) {
                return (reply.clone(), (*at - since).as_millis());
            }
            self.wait(1);
        }
        panic!("no reply came");
    }

    /// New phones, at a steady rate.
    fn load(&mut self, phones: &mut impl Iterator<Item = u64>, per_ms: usize, ms: u64) {
        for _ in 0..ms {
            phones
                .take(per_ms)
                .for_each(|phone| self.send(finish(phone)));
            self.wait(1);
        }
    }

    fn replies(&mut self) -> Vec<Reply> {
        self.heard.drain(..).map(|(_, reply, _)| reply).collect()
    }

    fn calls(&self, seats: Range<usize>) -> usize {
        self.boxes[seats].iter().map(|fake| fake.calls.len()).sum()
    }

    fn count(&self, event: Event) -> u64 {
        self.policy.counts.of(event)
    }
}

fn answer() -> Reply {
    Reply::Answer(Box::new(SealedAnswer([1; _])))
}
