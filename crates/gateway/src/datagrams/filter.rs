//! A [`Mesh`] as a socket filter (classic BPF), which Linux runs on each datagram before it queues it.

use std::io;
use std::net::UdpSocket;

use hushvault_edge::packet::{MAX_DATAGRAM, RETURNED, layout};
use libc::{BPF_ABS, BPF_ALU, BPF_B, BPF_JEQ, BPF_JGE, BPF_JGT, BPF_JMP, BPF_LD, BPF_LEN};
use libc::{BPF_MISC, BPF_MUL, BPF_RET, BPF_RSH, BPF_TAX, BPF_TXA, BPF_W, BPF_X, BPF_XOR};
use socket2::{SockFilter, SockRef};

use crate::policy::Mesh;

/// The filter sees the UDP header too.
const UDP: usize = 8;
const LOT_BITS: u32 = 16;

pub fn set(socket: &UdpSocket, mesh: Option<Mesh>) -> io::Result<()> {
    match mesh {
        Some(mesh) => SockRef::from(socket).attach_filter(&program(mesh)),
        None => SockRef::from(socket).detach_filter(),
    }
}

fn program(mesh: Mesh) -> Vec<SockFilter> {
    let step = |code: u32, value: u32| vec![SockFilter::new(code as u16, 0, 0, value)];
    let at = |offset: usize| (UDP + offset) as u32;
    let byte = |offset| step(BPF_LD | BPF_B | BPF_ABS, at(offset));
    let word_before = |offset: usize| step(BPF_LD | BPF_W | BPF_ABS, at(offset - 4));
    let length = || step(BPF_LD | BPF_W | BPF_LEN, 0);
    let keep = || step(BPF_RET, u32::MAX);
    let cut_short = || step(BPF_RET, at(layout::PIECE));
    let drop = || step(BPF_RET, 0);
    let if_lot_misses = |share: f64, then| {
        let lots = (share * f64::from(1 << LOT_BITS)) as u32;
        when(step(BPF_MISC | BPF_TXA, 0), BPF_JGE, lots, then)
    };
    let keep_only = |share| join([if_lot_misses(share, drop()), keep()]);

    let draw_lot = join([
        word_before(layout::ID),
        step(BPF_MISC | BPF_TAX, 0),
        word_before(layout::BOX),
        step(BPF_ALU | BPF_XOR | BPF_X, 0),
        step(BPF_ALU | BPF_XOR, mesh.key),
        step(BPF_ALU | BPF_MUL, mesh.key | 1),
        step(BPF_ALU | BPF_RSH, 32 - LOT_BITS),
        step(BPF_MISC | BPF_TAX, 0),
    ]);
    // One piece stands for its copy. The system may have joined them.
    let refuse = join([
        if_lot_misses(mesh.heard, drop()),
        when(length(), BPF_JGT, at(MAX_DATAGRAM), cut_short()),
        when(byte(layout::INDEX), BPF_JEQ, 1, cut_short()),
        drop(),
    ]);
    let (returning, probe) = (keep_only(mesh.returned), keep_only(mesh.served));
    join([
        // Nobody else may make a datagram that seems cut short.
        when(length(), BPF_JEQ, at(layout::PIECE), drop()),
        draw_lot,
        when(length(), BPF_JEQ, at(layout::END_OF_PROBE), probe),
        when(byte(layout::COUNT), BPF_JEQ, 1, keep()),
        when(byte(layout::BOX), BPF_JEQ, RETURNED.into(), returning),
        if_lot_misses(mesh.served, refuse),
        keep(),
    ])
}

/// Runs `then` only if what `load` gives compares so with the value.
fn when(load: Vec<SockFilter>, is: u32, value: u32, then: Vec<SockFilter>) -> Vec<SockFilter> {
    let jump = SockFilter::new((BPF_JMP | is) as u16, 0, then.len() as u8, value);
    join([load, vec![jump], then])
}

fn join<const N: usize>(parts: [Vec<SockFilter>; N]) -> Vec<SockFilter> {
    parts.into_iter().flatten().collect()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use hushvault_edge::packet::{CallId, Packer};
    use hushvault_edge::pass::{Pass, PassSecret};

    use super::*;

    const OPEN: usize = 1649;

    /// Of 1,000 such calls: the datagrams that pass whole, and those that pass as their call's header.
    fn passing(mesh: Option<Mesh>, datagrams: impl Fn(Packer) -> Vec<Vec<u8>>) -> (usize, usize) {
        let [gateway, phone] = ["127.0.0.1:0"; 2].map(|it| UdpSocket::bind(it).unwrap());
        phone.connect(gateway.local_addr().unwrap()).unwrap();
        (gateway.set_read_timeout(Some(Duration::from_secs(30)))).unwrap();
        set(&gateway, of(0.0, 0.0, 0.0)).unwrap();
        set(&gateway, mesh).unwrap();
        let credentials = &PassSecret::new([7; 32]).credentials(Pass([1; 16]), String::new());
        let (mut whole, mut cut_short, mut room) = (0, 0, [0; MAX_DATAGRAM]);
        for number in 0..1000_u64 {
            let packer = Packer {
                credentials,
                id: CallId(number.to_be_bytes()),
                only_box: None,
            };
            let finish = packer.whole(&[2; 609]);
            for datagram in datagrams(packer).iter().chain([&finish]) {
                phone.send(datagram).unwrap();
            }
            loop {
                let length = gateway.recv(&mut room).expect("a finish always passes");
                match CallId::in_header(&room[..length]) {
                    Some(id) => cut_short += usize::from(u64::from_be_bytes(id.0) <= number),
                    None if room[..length] == finish => break,
                    None => whole += 1,
                }
            }
        }
        (whole, cut_short)
    }

    fn of(served: f64, heard: f64, returned: f64) -> Option<Mesh> {
        let key = 0x9e37_79b9;
        Some(Mesh {
            served,
            heard,
            returned,
            key,
        })
    }

    #[test]
    fn the_system_passes_cuts_short_and_drops_the_shares_that_it_is_given() {
        let open = |packer: Packer| packer.datagrams(&[1; OPEN]);
        let only_box = Some(RETURNED);
        let mesh = of(0.2, 0.7, 0.4);
        let hundreds = |(whole, cut_short)| [whole, cut_short].map(|it: usize| (it + 50) / 100);
        assert_eq!(hundreds(passing(None, open)), [20, 0]);
        assert_eq!(hundreds(passing(mesh, open)), [2 * 2, 5]);
        assert_eq!(
            hundreds(passing(mesh, |it| open(Packer { only_box, ..it }))),
            [2 * 4, 0]
        );
        assert_eq!(hundreds(passing(mesh, |it| it.datagrams(&[]))), [2, 0]);
        let forged = |packer: Packer| vec![packer.whole(&[])[..layout::PIECE].to_vec()];
        assert_eq!(passing(mesh, forged), (0, 0));
    }
}
