//! A gateway's parsers and its policy, under phones and boxes that say anything in any order.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use hushvault_edge::packet::{CallId, Packer, ReplyExt};
use hushvault_edge::pass::{Pass, PassSecret};
use hushvault_gateway::passes::Passes;
use hushvault_gateway::policy::tuning::GIVE_UP;
use hushvault_gateway::policy::{Caller, Policy, Source, WayBack};
use hushvault_link::{self as link, Blame, Room, State, ToGateway};
use hushvault_protocol::envelope::SealedAnswer;
use hushvault_protocol::wire::{Hint, Reply};

use crate::Target;

const BOXES: u8 = 8;
const SECRET: [u8; 32] = [7; 32];
/// The length of a `finish`, of an `open`, of the longest call, of a probe, and of things that are none of these.
const LENGTHS: [usize; 8] = [609, 1649, 3185, 0, 1, 398, 1157, 3200];
const ROOMS: [Room; 5] = [
    Room::Everyone,
    Room::Full,
    Room::Leaving,
    Room::Unready,
    Room::NoMajority,
];
const HINTS: [Hint; 4] = [
    Hint::NoMajority,
    Hint::Overload,
    Hint::GaveUp,
    Hint::Unreadable,
];

/// The input is a list of steps of 4 bytes each. It is valid if some phone gets an answer.
#[derive(Default)]
pub struct Gateways;

/// Back to the sender of the packet with this number.
enum Way {
    Reply(usize),
    Acknowledgement(usize),
}

impl WayBack for Way {
    fn again(&self) -> Option<Self> {
        let (Self::Reply(packet) | Self::Acknowledgement(packet)) = *self;
        Some(Self::Acknowledgement(packet))
    }
}

struct Run {
    policy: Policy<Way>,
    passes: Passes,
    now: Instant,
    /// By its number, the bytes that each packet without a reply may still earn, and whether it must get one.
    owed: BTreeMap<usize, (usize, bool)>,
    /// The datagrams that have had no acknowledgement.
    unacknowledged: BTreeSet<usize>,
    packets: usize,
    answered: bool,
}

impl Target for Gateways {
    fn seeds(&self) -> Vec<Vec<u8>> {
        let (by_datagram, by_request, answer) = ([0, 1, 1, 0xff], [1, 1, 0, 0], [2, 0, 1, 4]);
        let (wait, hang_up, from_the_next) = ([4, 3, 0, 0], [5, 0, 0, 0], [2, 1, 1, 4]);
        vec![
            [by_datagram, answer].concat(),
            [by_request, wait, hang_up, from_the_next].concat(),
        ]
    }

    fn run(&mut self, mut input: &[u8]) -> bool {
        let now = Instant::now();
        let passes =
            Passes::from_json(&serde_json::to_vec(&[PassSecret::new(SECRET)]).unwrap()).unwrap();
        let policy = Policy::new(0, BOXES.into(), 1, now);
        let mut run = Run {
            policy,
            passes,
            now,
            owed: BTreeMap::new(),
            unacknowledged: BTreeSet::new(),
            packets: 0,
            answered: false,
        };
        (0..BOXES).for_each(|seat| run.connect(seat));
        while let Some((step, rest)) = input.split_first_chunk() {
            input = rest;
            run.step(*step, &mut input);
        }
        // Whatever has happened, every request gets its reply and nothing is kept for good.
        run.wait(GIVE_UP);
        run.wait(GIVE_UP);
        assert!(run.owed.values().all(|(_, must)| !must));
        let left = run.policy.snapshot();
        assert_eq!(
            (left.incomplete, left.under_way, left.answers_kept),
            (0, 0, 0)
        );
        run.answered
    }
}

impl Run {
    fn step(&mut self, [kind, a, b, c]: [u8; 4], rest: &mut &[u8]) {
        let (seat, address) = (a % BOXES, Source::Datagram(([10, 0, 0, b >> 6], 1).into()));
        let mut raw = || {
            rest.split_off(..rest.len().min(usize::from(u16::from_be_bytes([b, c]))))
                .unwrap()
        };
        match kind % 10 {
            0 => {
                let pieces = pack(a, b, |packer, call| packer.datagrams(call))
                    .into_iter()
                    .enumerate();
                pieces
                    .filter(|(index, _)| c >> index & 1 == 1)
                    .for_each(|(_, piece)| self.receive(&piece, address));
            }
            1 => self.receive(
                &pack(a, b, |packer, call| packer.whole(call)),
                Source::Connection(c.into()),
            ),
            2 => {
                let answer = Reply::Answer(SealedAnswer([0; _]).into());
                let reply = HINTS
                    .get(usize::from(c % 8))
                    .map_or(answer, |hint| Reply::Hint(*hint));
                self.policy.hear(
                    seat,
                    ToGateway::Reply {
                        number: b.into(),
                        reply,
                        blame: [Blame::Nobody, Blame::Nobody, Blame::Sender, Blame::Copy]
                            [usize::from(c / 64)],
                    },
                    self.now,
                );
            }
            3 => self.tell(seat, Some(b.into()), ROOMS[usize::from(c) % ROOMS.len()]),
            4 => self.wait(Duration::from_millis(
                u16::from_le_bytes([a, b % 16]).into(),
            )),
            5 => self.policy.link_down(seat, self.now),
            6 => {
                self.policy.link_down(seat, self.now);
                self.connect(seat);
            }
            7 => self.receive(raw(), address),
            8 => self.receive(raw(), Source::Proxy),
            _ => {
                let mut bytes = raw();
                while let Ok(Some(frame)) = link::read(&mut bytes) {
                    self.policy.hear(seat, frame, self.now);
                }
            }
        }
        self.check_replies();
    }

    fn connect(&mut self, seat: u8) {
        self.policy.link_up(seat, self.now);
        self.tell(seat, None, Room::Everyone);
        self.tell(seat, Some(1), Room::Everyone);
    }

    fn tell(&mut self, seat: u8, ping: Option<u64>, room: Room) {
        self.policy.hear(
            seat,
            ToGateway::State {
                ping,
                state: State {
                    seat,
                    site: seat / 4,
                    room,
                    load_percent: seat.wrapping_mul(37),
                },
            },
            self.now,
        );
    }

    fn receive(&mut self, bytes: &[u8], source: Source) {
        let by_datagram = matches!(source, Source::Datagram(_));
        let checked = if by_datagram {
            self.passes.check_datagram(bytes, 0)
        } else {
            self.passes.check_body(bytes, 0)
        };
        self.packets += 1;
        self.unacknowledged
            .extend(by_datagram.then_some(self.packets));
        let most = if by_datagram { bytes.len() } else { usize::MAX };
        self.owed.insert(
            self.packets,
            (most, matches!(source, Source::Connection(_))),
        );
        self.policy.receive(
            checked,
            Caller {
                source,
                way: Way::Reply(self.packets),
            },
            self.now,
        );
    }

    fn wait(&mut self, time: Duration) {
        self.now += time;
        self.policy
            .tick(self.now)
            .into_iter()
            .for_each(|seat| self.policy.link_down(seat, self.now));
        self.check_replies();
    }

    fn check_replies(&mut self) {
        for delivery in self.policy.take_deliveries() {
            let (Way::Reply(packet) | Way::Acknowledgement(packet)) = delivery.way;
            let owed = self.owed.get_mut(&packet);
            let (most, _) = owed.expect("a packet earns one reply at most");
            *most = (most.checked_sub(delivery.reply.encode(delivery.id).len()))
                .expect("replies are no longer than their datagram");
            if let Way::Reply(_) = delivery.way {
                self.owed.remove(&packet);
            } else {
                assert!(self.unacknowledged.remove(&packet));
                assert_eq!(delivery.reply, Reply::Hint(Hint::Working));
            }
            self.answered |= matches!(delivery.reply, Reply::Answer(_));
        }
    }
}

/// Few passes and ids, so that packets meet.
fn pack<T>(label: u8, shape: u8, how: impl Fn(&Packer, &[u8]) -> T) -> T {
    let credentials =
        &PassSecret::new(SECRET).credentials(Pass::new(60, [label % 8; 12]), String::new());
    let only_box = (label > 223).then_some(label % 16);
    let call = vec![if shape.is_multiple_of(8) { 2 } else { 1 }; LENGTHS[usize::from(shape % 8)]];
    how(
        &Packer {
            credentials,
            id: CallId([label / 8; 8]),
            only_box,
        },
        &call,
    )
}
