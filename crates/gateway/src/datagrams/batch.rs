//! Many replies in one system call (`sendmmsg`), which spares up to a fifth of what each costs.

#![expect(
    unsafe_code,
    reason = "no crate that we use offers the call together with a source address"
)]

use std::io::IoSlice;
use std::net::{IpAddr, UdpSocket};
use std::os::fd::AsRawFd;

use libc::{IP_PKTINFO, IPPROTO_IP, IPPROTO_IPV6, IPV6_PKTINFO};
use libc::{c_int, cmsghdr, in_addr, in_pktinfo, in6_addr, in6_pktinfo, mmsghdr};
use socket2::SockAddr;

use super::Datagram;

/// A control message, as cmsg(3) lays it out.
#[repr(C)]
struct Control<T>(cmsghdr, T);

/// Sends them all from one address. One that cannot be sent is passed over.
pub fn send(socket: &UdpSocket, from: IpAddr, datagrams: &[Datagram]) {
    match from {
        IpAddr::V4(address) => {
            let s_addr = address.to_bits().to_be();
            let source = in_pktinfo {
                ipi_ifindex: 0,
                ipi_spec_dst: in_addr { s_addr },
                ipi_addr: in_addr { s_addr: 0 },
            };
            send_with(socket, (IPPROTO_IP, IP_PKTINFO), source, datagrams);
        }
        IpAddr::V6(address) => {
            let s6_addr = address.octets();
            let source = in6_pktinfo {
                ipi6_ifindex: 0,
                ipi6_addr: in6_addr { s6_addr },
            };
            send_with(socket, (IPPROTO_IPV6, IPV6_PKTINFO), source, datagrams);
        }
    }
}

fn send_with<T>(socket: &UdpSocket, kind: (c_int, c_int), source: T, datagrams: &[Datagram]) {
    // Safety: both hold only integers and pointers.
    let (mut head, blank): (cmsghdr, mmsghdr) = unsafe { std::mem::zeroed() };
    (head.cmsg_level, head.cmsg_type) = kind;
    head.cmsg_len = (size_of::<cmsghdr>() + size_of::<T>()) as _;
    let mut control = Control(head, source);

    let phones = Vec::from_iter(datagrams.iter().map(|it| SockAddr::from(it.0.phone)));
    let mut contents = Vec::from_iter(datagrams.iter().map(|it| IoSlice::new(&it.1)));
    let mut messages = vec![blank; datagrams.len()];
    for ((message, phone), content) in messages.iter_mut().zip(&phones).zip(&mut contents) {
        let header = &mut message.msg_hdr;
        (header.msg_name, header.msg_namelen) = (phone.as_ptr().cast_mut().cast(), phone.len());
        (header.msg_iov, header.msg_iovlen) = ((&raw mut *content).cast(), 1);
        header.msg_control = (&raw mut control).cast();
        header.msg_controllen = size_of::<Control<T>>() as _;
    }
    let mut rest = &mut messages[..];
    while !rest.is_empty() {
        let (count, first) = (rest.len() as _, rest.as_mut_ptr());
        // Safety: all that the messages point to outlives the call, and an `IoSlice` is an `iovec`.
        let sent = unsafe { libc::sendmmsg(socket.as_raw_fd(), first, count, 0) };
        rest = &mut rest[sent.max(1) as usize..];
    }
}
