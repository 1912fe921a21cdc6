//! Has Linux put each datagram into the socket of its [`Inbox`] (classic BPF, which needs no privilege).

use std::io;
use std::net::UdpSocket;

use hushvault_edge::packet::{RETURNED, layout};
use libc::{BPF_A, BPF_ABS, BPF_ADD, BPF_ALU, BPF_B, BPF_JEQ, BPF_JMP, BPF_LD, BPF_LEN};
use libc::{BPF_MOD, BPF_RET, BPF_W, SO_ATTACH_REUSEPORT_CBPF, SOL_SOCKET};

use crate::policy::Inbox;
use crate::socket_option;

/// For all the sockets that share this one's address. They must be bound inbox by inbox, `workers` of each.
pub fn attach(socket: &UdpSocket, workers: usize) -> io::Result<()> {
    let step = |code: u32, value: usize| libc::sock_filter {
        code: code as u16,
        jt: 0,
        jf: 0,
        k: value as u32,
    };
    let byte = |offset| step(BPF_LD | BPF_B | BPF_ABS, offset);
    // The end of the call's id picks the worker, so that one of them sees all its copies.
    let put_in = |inbox: Inbox| {
        [
            step(BPF_LD | BPF_W | BPF_ABS, layout::BOX - 4),
            step(BPF_ALU | BPF_MOD, workers),
            step(BPF_ALU | BPF_ADD, inbox as usize * workers),
            step(BPF_RET | BPF_A, 0),
        ]
    };
    let mut steps = Vec::new();
    for (load, value, inbox) in [
        (
            step(BPF_LD | BPF_LEN, 0),
            layout::END_OF_PROBE,
            Inbox::Spare,
        ),
        (byte(layout::COUNT), 1, Inbox::Finishes),
        (byte(layout::BOX), RETURNED.into(), Inbox::Spare),
    ] {
        let (mut compare, then) = (step(BPF_JMP | BPF_JEQ, value), put_in(inbox));
        compare.jf = then.len() as u8;
        steps.extend([load, compare].into_iter().chain(then));
    }
    steps.extend(put_in(Inbox::Opens));
    let program = libc::sock_fprog {
        len: steps.len() as u16,
        filter: steps.as_mut_ptr(),
    };
    socket_option::set(socket, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program)
}
