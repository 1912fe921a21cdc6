//! The program, as Linux runs it. That takes root, so `.ci/operations` runs these.

use std::net::IpAddr;

use hushvault_edge::packet::{CallId, Packer, RETURNED, ReplyExt};
use hushvault_edge::pass::{Pass, PassSecret};
use hushvault_protocol::wire::{Hint, Reply};

use super::program::{DROP, PASS, SEND_BACK};
use super::*;

const WORKERS: usize = 3;
const WAIT: Duration = Duration::from_millis(1500);
const OPEN: usize = 1649;
/// A phone and a gateway, in each family.
const PAIRS: [[&str; 2]; 2] = [
    ["192.0.2.7:50123", "198.51.100.1:443"],
    ["[2001:db8::7]:50123", "[2001:db8:f::1]:443"],
];

struct Driver {
    program: OwnedFd,
    words: &'static [AtomicU64],
}

impl Driver {
    /// With no room at any worker, however long the test takes.
    fn full(listening: &str) -> Self {
        let (program, words) = load(listening.parse().unwrap(), WORKERS).unwrap();
        for valve in (0..WORKERS).map(|worker| Valve::of(words, worker)) {
            valve.narrow(WAIT);
            valve.word(Word::Until).store(u64::MAX, Relaxed);
        }
        Self { program, words }
    }

    fn verdict(&self, pair: [&str; 2], datagram: &[u8]) -> i32 {
        let sent = frame(pair, datagram);
        let mut seen = sent.clone();
        let verdict = system::try_out(&self.program, &mut seen);
        assert!(verdict == SEND_BACK || seen == sent);
        verdict
    }
}

/// Its worker is the remainder of its number.
fn id(number: u32) -> CallId {
    let [a, b, c, d] = number.to_be_bytes();
    CallId::taking_waits([9, 9, a, b, c, d])
}

fn datagrams(id: CallId, only_box: Option<u8>, length: usize) -> Vec<Vec<u8>> {
    let credentials = &PassSecret::new([7; 32]).credentials(Pass([1; 16]), String::new());
    let packer = Packer {
        credentials,
        id,
        only_box,
    };
    packer.datagrams(&vec![1; length])
}

fn checksum(bytes: &[u8]) -> [u8; 2] {
    let words = bytes
        .chunks(2)
        .map(|it| u32::from(it[0]) << 8 | u32::from(*it.get(1).unwrap_or(&0)));
    let mut sum: u32 = words.sum();
    while sum > 0xffff {
        sum = (sum >> 16) + (sum & 0xffff);
    }
    (if sum == 0xffff { 0xffff } else { !sum as u16 }).to_be_bytes()
}

fn frame(pair: [&str; 2], datagram: &[u8]) -> Vec<u8> {
    let [from, to] = pair.map(|it| it.parse::<SocketAddr>().unwrap());
    let octets = |address: SocketAddr| match address.ip() {
        IpAddr::V4(ip) => ip.octets().to_vec(),
        IpAddr::V6(ip) => ip.octets().to_vec(),
    };
    let (addresses, length) = (
        [octets(from), octets(to)].concat(),
        8 + datagram.len() as u16,
    );
    let head = [from.port(), to.port(), length]
        .map(u16::to_be_bytes)
        .concat();
    let sum = checksum(
        &[
            &addresses[..],
            &[0, 17],
            &length.to_be_bytes(),
            &head,
            datagram,
        ]
        .concat(),
    );
    let ip = if from.is_ipv4() {
        let head = [
            &[0x45, 0][..],
            &(20 + length).to_be_bytes(),
            &[1, 2, 0x40, 0, 64, 17],
        ]
        .concat();
        [
            &[0x08, 0x00][..],
            &head,
            &checksum(&[&head[..], &addresses].concat()),
        ]
        .concat()
    } else {
        [
            &[0x86, 0xdd, 0x60, 0, 0, 0][..],
            &length.to_be_bytes(),
            &[17, 64],
        ]
        .concat()
    };
    let card = |address: SocketAddr| [2, 0, 0, 0, 0, address.port() as u8];
    [
        &card(to)[..],
        &card(from),
        &ip,
        &addresses,
        &head,
        &sum,
        datagram,
    ]
    .concat()
}

#[test]
#[ignore = "root"]
fn an_open_that_finds_no_room_goes_back_as_the_gateways_own_refusal() {
    let driver = Driver::full("[::]:443");
    for [phone, gateway] in PAIRS {
        // Enough for every checksum.
        for number in 0..70_000 {
            let mut sent = frame([phone, gateway], &datagrams(id(number), None, OPEN)[0]);
            assert_eq!(system::try_out(&driver.program, &mut sent), SEND_BACK);
            let refusal = Reply::Hint(Hint::Overload).encode_with_wait(id(number), WAIT);
            assert_eq!(sent, frame([gateway, phone], &refusal));
        }
    }
    let refused = (0..WORKERS).map(|worker| Valve::of(driver.words, worker).take_refused());
    assert_eq!(refused.sum::<u64>(), 140_000);
}

#[test]
#[ignore = "root"]
fn all_but_new_opens_for_this_gateway_pass_untouched() {
    for pair @ [phone, gateway] in PAIRS {
        let driver = Driver::full(gateway);
        let open = |number| datagrams(id(number), None, OPEN).remove(0);
        for datagram in [
            datagrams(id(1), None, 609).remove(0),
            datagrams(id(2), None, 0).remove(0),
            datagrams(id(3), Some(RETURNED), OPEN).remove(0),
            datagrams(CallId([4; 8]), None, OPEN).remove(0),
            open(5)[..20].to_vec(),
        ] {
            assert_eq!(driver.verdict(pair, &datagram), PASS);
        }
        for other in [
            gateway.replace(":443", ":444"),
            gateway.replace("1:443", "2:443").replace("1]", "2]"),
        ] {
            assert_eq!(driver.verdict([phone, &other], &open(6)), PASS);
        }
        let verdicts = PAIRS.map(|it| driver.verdict(it, &open(7)) == SEND_BACK);
        assert_eq!(verdicts, PAIRS.map(|it| it == pair));
    }
}

#[test]
#[ignore = "root"]
fn a_worker_gets_as_many_as_it_has_served_and_a_calls_pieces_meet_one_fate() {
    let driver = Driver::full("0.0.0.0:443");
    // If this thread loses its core between two pieces, they are rightly taken for two calls.
    let call = |number: u32| {
        let began = std::time::Instant::now();
        let pieces = datagrams(id(number), None, OPEN);
        let verdicts = [0, 1].map(|piece| driver.verdict(PAIRS[0], &pieces[piece]));
        (
            verdicts[0],
            (began.elapsed() < LAG_KEPT).then_some(verdicts[1]),
        )
    };
    let is = |(first, second): (i32, Option<i32>), expected: [i32; 2]| {
        first == expected[0] && second.is_none_or(|it| it == expected[1])
    };
    Valve::of(driver.words, 1).make_room(3);
    assert!(is(call(0), [SEND_BACK, DROP]) && is(call(2), [SEND_BACK, DROP]));
    assert!(is(call(1), [PASS, PASS]) && is(call(4), [PASS, PASS]));
    assert!(is(call(7), [SEND_BACK, DROP]));
    Valve::of(driver.words, 1).make_room(1);
    assert!(is(call(10), [PASS, PASS]));
}

#[test]
#[ignore = "root"]
fn a_gateway_that_hangs_refuses_nobody_for_long() {
    let driver = Driver::full("0.0.0.0:443");
    let open = |number| datagrams(id(number), None, OPEN).remove(0);
    Valve::of(driver.words, 0).narrow(WAIT);
    std::thread::sleep(LAG_KEPT);
    assert_eq!(driver.verdict(PAIRS[0], &open(0)), PASS);
    assert_eq!(driver.verdict(PAIRS[0], &open(1)), SEND_BACK);
    Valve::of(driver.words, 1).open();
    assert_eq!(driver.verdict(PAIRS[0], &open(4)), PASS);
}
