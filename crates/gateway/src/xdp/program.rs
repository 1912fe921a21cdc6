//! The program that the network driver runs on each frame. It turns a new `open` for which there is no room into its
//! refusal, and passes all else.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use hushvault_edge::packet::{CallId, RETURNED, ReplyExt, layout};
use hushvault_protocol::wire::{Hint, Reply};

use super::assembler::{Assembler, Instruction, Label};
use super::assembler::{Operation::*, Register::*, Test::*, Width::*};
use crate::policy::tuning::FATE_KEPT;

/// The words that it shares with each worker.
#[derive(Clone, Copy)]
pub enum Word {
    /// It refuses nobody once the monotonic clock is past this, in nanoseconds. So a gateway that hangs is silent.
    Until,
    /// How many more datagrams it may pass. This is signed.
    Room,
    /// The last byte of a refusal.
    Wait,
    /// The calls that it has refused.
    Refused,
}

/// One cache line.
pub const WORDS_OF_A_WORKER: usize = 8;
/// After the workers' words come those of calls: 32 bits of a hash, 31 of the time, and one that says "refused".
const FATE_BITS: i32 = 16;
/// Its time is in nanoseconds, shifted by this much, and so in about milliseconds.
const TIME_SHIFT: i32 = 20;

pub const DROP: i32 = 1;
pub const PASS: i32 = 2;
pub const SEND_BACK: i32 = 3;
const MONOTONIC_NS: i32 = 5;
const ADJUST_TAIL: i32 = 65;

const IP: usize = 14;
const UDP_HEADER: usize = 8;
const UDP: i32 = 17;
const HOPS: i32 = 64;

/// Where a frame has its fields. IPv4 with options and IPv6 with extensions are passed.
struct Family {
    is_v4: bool,
    source: usize,
    udp: usize,
}

const FAMILIES: [Family; 2] = [
    Family {
        is_v4: true,
        source: IP + 12,
        udp: IP + 20,
    },
    Family {
        is_v4: false,
        source: IP + 8,
        udp: IP + 40,
    },
];

impl Family {
    fn destination(&self) -> usize {
        self.source.midpoint(self.udp)
    }

    fn body(&self) -> usize {
        self.udp + UDP_HEADER
    }
}

pub struct Program {
    pub listening: SocketAddr,
    pub workers: usize,
    /// Secret, so that nobody can aim at a call's word.
    pub key: u64,
}

/// Every refusal is this one, but for the rest of the id and the last byte.
pub fn refusal(wait: Duration) -> Vec<u8> {
    Reply::Hint(Hint::Overload).encode_with_wait(CallId::taking_waits([0; 6]), wait)
}

/// Two bytes of a header, as a load gives them.
fn on_the_wire(number: usize) -> i32 {
    (number as u16).to_be().into()
}

impl Program {
    pub fn words(&self) -> usize {
        self.workers * WORDS_OF_A_WORKER + (1 << FATE_BITS)
    }

    /// Throughout, `R6` is the context and `R7` the frame. `map` is the file of the shared words.
    pub fn assemble(&self, map: i32) -> Vec<Instruction> {
        let (mut code, mut pass, mut drop) = <(Assembler, Label, Label)>::default();
        code.compute(R6, Set, R1);
        code.load(R7, U32, R6, 0);
        code.load(R2, U32, R6, 4);
        // No piece of an `open` is this short, so all that is read below is there, and no refusal is longer.
        code.compute(R3, Set, R7);
        code.compute(
            R3,
            Add,
            (FAMILIES[1].body() + layout::END_OF_PROBE + 1) as i32,
        );
        code.jump_if(R3, Above, R2, &mut pass);
        // A frame for a group has no address to reply from.
        code.load(R2, U8, R7, 0);
        code.jump_if(R2, SharesBits, 1, &mut pass);
        for family in &FAMILIES {
            let mut other = Label::default();
            self.recognise(&mut code, family, &mut other);
            self.judge(&mut code, family, map, &mut pass, &mut drop);
            turn_into_refusal(&mut code, family, &mut drop);
            code.place(other);
        }
        code.place(pass);
        code.exit_with(PASS);
        code.place(drop);
        code.exit_with(DROP);
        code.0
    }

    /// Goes on only with what `datagrams::sorting` would put among the new opens.
    fn recognise(&self, code: &mut Assembler, family: &Family, other: &mut Label) {
        let mut expect = |at: usize, bytes: &[u8]| {
            for (at, byte) in (at..).zip(bytes) {
                code.load(R2, U8, R7, at);
                code.jump_if(R2, Differs, i32::from(*byte), other);
            }
        };
        if family.is_v4 {
            expect(IP - 2, &[0x08, 0x00, 0x45]);
            expect(IP + 9, &[UDP as u8]);
        } else {
            expect(IP - 2, &[0x86, 0xdd]);
            expect(IP + 6, &[UDP as u8]);
        }
        expect(family.udp + 2, &self.listening.port().to_be_bytes());
        // Only `[::]` takes both families. For any other address the other family's is made one that no frame has.
        match (self.listening.ip(), family.is_v4) {
            (IpAddr::V6(ip), _) if ip.is_unspecified() => {}
            (IpAddr::V4(ip), true) if ip.is_unspecified() => {}
            (IpAddr::V4(ip), true) => expect(family.destination(), &ip.octets()),
            (IpAddr::V6(ip), false) => expect(family.destination(), &ip.octets()),
            _ => expect(family.destination(), &[0; 4]),
        }
        let (body, refusal) = (family.body(), refusal(Duration::ZERO));
        expect(body, &refusal[..1]);
        expect(body + layout::ID, &refusal[1..3]);
        for (at, unwanted) in [(layout::COUNT, 1), (layout::BOX, RETURNED.into())] {
            code.load(R2, U8, R7, body + at);
            code.jump_if(R2, Equal, unwanted, other);
        }
        if family.is_v4 {
            // A fragment.
            code.load(R2, U16, R7, IP + 6);
            code.jump_if(R2, SharesBits, on_the_wire(0x3fff), other);
        }
    }

    /// Goes on only with a call that must be told, and leaves its worker's words in `R8`.
    fn judge(
        &self,
        code: &mut Assembler,
        family: &Family,
        map: i32,
        pass: &mut Label,
        drop: &mut Label,
    ) {
        let at = |word: Word| 8 * word as usize;
        let (mut unknown, mut has_room, mut admit, mut tell) =
            <(Label, Label, Label, Label)>::default();

        // The worker is that of `datagrams::sorting`. The verifier does not see that a remainder is small.
        code.load(R2, U32, R7, family.body() + layout::BOX - 4);
        code.read_as_big_endian_u32(R2);
        code.compute(R2, Remainder, self.workers as i32);
        code.jump_if(R2, AtLeast, self.workers as i32, pass);
        code.compute(R2, Multiply, 8 * WORDS_OF_A_WORKER as i32);
        code.point_into_map(R8, map, 0);
        code.compute(R8, Add, R2);
        code.call(MONOTONIC_NS);
        code.load(R2, U64, R8, at(Word::Until));
        code.jump_if(R0, AtLeast, R2, pass);

        // All pieces and copies of a call meet one fate. `R9` is its word, `R1` its hash and `R0` the time.
        code.compute(R0, ShiftRight, TIME_SHIFT);
        code.compute(R0, And, i32::MAX);
        code.load(R1, U64, R7, family.body() + layout::ID);
        code.load(R2, U32, R7, family.destination() - 4);
        code.compute(R1, Xor, R2);
        code.set_wide(R2, self.key | 1);
        code.compute(R1, Multiply, R2);
        code.compute(R2, Set, R1);
        code.compute(R2, ShiftRight, 64 - FATE_BITS);
        code.compute(R2, ShiftLeft, 3);
        code.point_into_map(R9, map, 8 * self.workers * WORDS_OF_A_WORKER);
        code.compute(R9, Add, R2);
        code.compute(R1, ShiftLeft, FATE_BITS);
        code.compute(R1, ShiftRight, 32);

        code.load(R2, U64, R9, 0);
        code.compute(R3, Set, R2);
        code.compute(R3, ShiftRight, 32);
        code.jump_if(R3, Differs, R1, &mut unknown);
        code.compute(R3, Set, R2);
        code.compute(R3, ShiftRight, 1);
        code.compute(R4, Set, R0);
        code.compute(R4, Subtract, R3);
        code.compute(R4, And, i32::MAX);
        code.jump_if(
            R4,
            Above,
            (FATE_KEPT.as_nanos() >> TIME_SHIFT) as i32,
            &mut unknown,
        );
        code.jump_if(R2, SharesBits, 1, drop);
        code.jump(&mut admit);

        code.place(unknown);
        code.compute(R1, ShiftLeft, 31);
        code.compute(R1, Or, R0);
        code.compute(R1, ShiftLeft, 1);
        code.load(R2, U64, R8, at(Word::Room));
        code.jump_if(R2, SignedAbove, 0, &mut has_room);
        code.compute(R1, Or, 1);
        code.store(U64, R9, 0, R1);
        code.jump(&mut tell);

        code.place(has_room);
        code.store(U64, R9, 0, R1);
        code.place(admit);
        code.compute(R2, Set, -1);
        code.add_atomically(R8, at(Word::Room), R2);
        code.jump(pass);

        code.place(tell);
        code.compute(R2, Set, 1);
        code.add_atomically(R8, at(Word::Refused), R2);
    }
}

fn turn_into_refusal(code: &mut Assembler, family: &Family, drop: &mut Label) {
    let (udp, body, refusal) = (family.udp, family.body(), refusal(Duration::ZERO));
    let (length, end) = (UDP_HEADER + refusal.len(), body + refusal.len());
    let address = family.destination() - family.source;
    for (start, size) in [(0, 6), (family.source, address), (udp, 2)] {
        for at in (start..start + size).step_by(2) {
            code.load(R2, U16, R7, at);
            code.load(R3, U16, R7, at + size);
            code.store(U16, R7, at, R3);
            code.store(U16, R7, at + size, R2);
        }
    }

    code.load(R2, U64, R7, body + layout::ID);
    code.store(U64, R7, body + 1, R2);
    for (at, byte) in (body..).zip(refusal).skip(1 + size_of::<CallId>()) {
        code.store(U8, R7, at, i32::from(byte));
    }
    code.load(R2, U64, R8, 8 * Word::Wait as usize);
    code.store(U8, R7, end - 1, R2);

    if family.is_v4 {
        code.store(U16, R7, IP + 2, on_the_wire(end - IP));
        code.store(U8, R7, IP + 8, HOPS);
        store_checksum(code, IP + 10, IP..udp, 0);
    } else {
        code.store(U16, R7, IP + 4, on_the_wire(length));
        code.store(U8, R7, IP + 7, HOPS);
    }
    code.store(U16, R7, udp + 4, on_the_wire(length));
    let rest_of_pseudo_header = on_the_wire(length + UDP as usize);
    store_checksum(code, udp + 6, family.source..end, rest_of_pseudo_header);

    code.compute(R1, Set, R6);
    code.load(R3, U32, R6, 4);
    code.compute(R3, Subtract, R7);
    code.compute(R2, Set, end as i32);
    code.compute(R2, Subtract, R3);
    code.call(ADJUST_TAIL);
    code.jump_if(R0, Differs, 0, drop);
    code.exit_with(SEND_BACK);
}

/// RFC 1071, over an even number of bytes. The result is never 0, which to UDP means "none".
fn store_checksum(code: &mut Assembler, at: usize, over: std::ops::Range<usize>, start: i32) {
    code.compute(R2, Set, start);
    for word in over.step_by(2).filter(|it| *it != at) {
        code.load(R3, U16, R7, word);
        code.compute(R2, Add, R3);
    }
    code.compute(R2, Remainder, 0xffff);
    code.compute(R2, Xor, 0xffff);
    code.store(U16, R7, at, R2);
}
