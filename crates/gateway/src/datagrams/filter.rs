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
