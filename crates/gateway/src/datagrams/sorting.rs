//! Has Linux put each datagram into the socket of its [`Inbox`] (classic BPF, which needs no privilege).

use std::io;
use std::net::UdpSocket;

use hushvault_edge::packet::{MAX_DATAGRAM, RETURNED, layout};
use libc::{
    BPF_A, BPF_ABS, BPF_ADD, BPF_ALU, BPF_B, BPF_JEQ, BPF_JGE, BPF_JGT, BPF_JMP, BPF_LD, BPF_LEN,
};
use libc::{BPF_MOD, BPF_MUL, BPF_RET, BPF_W, BPF_XOR, c_int, sock_filter};

use crate::policy::Inbox;
use crate::socket_option;

type Steps = Vec<sock_filter>;

/// Random in every phone's calls.
const END_OF_ID: usize = layout::BOX - 4;

/// For all the sockets that share this one's address. They must be bound inbox by inbox, `workers` of each.
pub fn attach(socket: &UdpSocket, workers: usize) -> io::Result<()> {
    // One worker sees all the copies of a call.
    let put_in = |inbox: Inbox| {
        [
            word(END_OF_ID),
            step(BPF_ALU | BPF_MOD, workers),
            step(BPF_ALU | BPF_ADD, inbox as usize * workers),
            step(BPF_RET | BPF_A, 0),
        ]
        .concat()
    };
    let steps = [
        when(
            length(),
            BPF_JEQ,
            layout::END_OF_PROBE,
            put_in(Inbox::Spare),
        ),
        when(byte(layout::COUNT), BPF_JEQ, 1, put_in(Inbox::Finishes)),
        when(
            byte(layout::BOX),
            BPF_JEQ,
            RETURNED.into(),
            put_in(Inbox::Spare),
        ),
        put_in(Inbox::Opens),
    ];
    set(socket, libc::SO_ATTACH_REUSEPORT_CBPF, steps.concat())
}

/// Lets this share of opens into their socket whole, by lot. Of each of the others it lets in one header.
pub fn sift(socket: &UdpSocket, passing: f64) {
    /// A filter sees the UDP header too.
    const UDP: usize = 8;
    let keep = |bytes| step(BPF_RET, bytes);
    let key = rand::random::<u32>() as usize;
    let lot = [
        word(UDP + END_OF_ID),
        step(BPF_ALU | BPF_XOR, key),
        step(BPF_ALU | BPF_MUL, key | 1),
    ];
    let losing = (1.0 - passing) * f64::from(u32::MAX);
    let steps = [
        // Nobody else may make a datagram that seems cut short.
        when(length(), BPF_JEQ, UDP + layout::PIECE, keep(0)),
        when(lot.concat(), BPF_JGE, losing as usize, keep(usize::MAX)),
        // The system may have joined the pieces.
        when(
            length(),
            BPF_JGT,
            UDP + MAX_DATAGRAM,
            keep(UDP + layout::PIECE),
        ),
        when(
            byte(UDP + layout::INDEX),
            BPF_JEQ,
            1,
            keep(UDP + layout::PIECE),
        ),
        keep(0),
    ];
    if passing >= 1.0 || set(socket, libc::SO_ATTACH_FILTER, steps.concat()).is_err() {
        let _ = socket2::SockRef::from(socket).detach_filter();
    }
}

fn set(socket: &UdpSocket, option: c_int, mut steps: Steps) -> io::Result<()> {
    let program = libc::sock_fprog {
        len: steps.len() as u16,
        filter: steps.as_mut_ptr(),
    };
    socket_option::set(socket, libc::SOL_SOCKET, option, &program)
}

/// Runs `then` only if what `load` gives compares so with the value.
fn when(load: Steps, is: u32, value: usize, then: Steps) -> Steps {
    let mut jump = step(BPF_JMP | is, value);
    jump[0].jf = then.len() as u8;
    [load, jump, then].concat()
}

fn length() -> Steps {
    step(BPF_LD | BPF_LEN, 0)
}

fn byte(offset: usize) -> Steps {
    step(BPF_LD | BPF_B | BPF_ABS, offset)
}

fn word(offset: usize) -> Steps {
    step(BPF_LD | BPF_W | BPF_ABS, offset)
}

fn step(code: u32, value: usize) -> Steps {
    vec![sock_filter {
        code: code as u16,
        jt: 0,
        jf: 0,
        k: value as u32,
    }]
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use hushvault_edge::packet::{CallId, Packer};
    use hushvault_edge::pass::{Pass, PassSecret};

    use super::*;

    /// Of 1,000 opens.
    fn cut_short(share: f64) -> usize {
        let [gateway, phone] = ["127.0.0.1:0"; 2].map(|it| UdpSocket::bind(it).unwrap());
        phone.connect(gateway.local_addr().unwrap()).unwrap();
        (gateway.set_read_timeout(Some(Duration::from_secs(30)))).unwrap();
        sift(&gateway, 0.0);
        sift(&gateway, share);
        let credentials = &PassSecret::new([7; 32]).credentials(Pass([1; 16]), String::new());
        let (mut cut_short, mut room) = (0, [0; MAX_DATAGRAM]);
        for _ in 0..1000 {
            let (id, only_box) = (CallId(rand::random()), None);
            let pieces = Packer {
                credentials,
                id,
                only_box,
            }
            .datagrams(&[1; 1649]);
            let forged_header = &pieces[0][..layout::PIECE];
            for datagram in [forged_header, &pieces[0], &pieces[1]]
                .into_iter()
                .skip(usize::from(share == 1.0))
            {
                phone.send(datagram).unwrap();
            }
            let mut next = || {
                gateway
                    .recv(&mut room)
                    .map(|it| room[..it].to_vec())
                    .unwrap()
            };
            let first = next();
            if first == pieces[1][..layout::PIECE] {
                cut_short += 1;
            } else {
                assert_eq!(pieces, [first, next()]);
            }
        }
        cut_short
    }

    #[test]
    fn the_system_passes_its_share_of_opens_whole_and_one_header_of_each_of_the_others() {
        assert_eq!(cut_short(1.0), 0);
        assert!((700..900).contains(&cut_short(0.2)));
    }
}
