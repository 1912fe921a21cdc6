//! Sends many datagrams in one system call (`sendmmsg`), each from an address of its own, which no crate offers.

use std::io::{self, IoSlice};
use std::net::{IpAddr, UdpSocket};
use std::os::fd::AsRawFd;

use libc::{IP_PKTINFO, IPPROTO_IP, IPPROTO_IPV6, IPV6_PKTINFO, SOL_UDP, UDP_SEGMENT, c_int};
use socket2::SockAddr;
use tinyvec::ArrayVec;

use super::Outgoing;

/// What a message's header points to.
struct Parts<'a> {
    to: SockAddr,
    copies: [IoSlice<'a>; 2],
    control: Control,
}

/// Control messages, as Linux lays them out.
#[derive(Default)]
struct Control(ArrayVec<[u8; 64]>);

impl Control {
    fn add(&mut self, level: c_int, kind: c_int, value: &[&[u8]]) {
        let length = size_of::<libc::cmsghdr>() + value.iter().map(|it| it.len()).sum::<usize>();
        let header = [
            &length.to_ne_bytes()[..],
            &level.to_ne_bytes(),
            &kind.to_ne_bytes(),
        ];
        (header.iter().chain(value)).for_each(|part| self.0.extend_from_slice(part));
        (self.0).set_len(self.0.len().next_multiple_of(size_of::<usize>()));
    }
}

impl<'a> Parts<'a> {
    fn of(datagram: &'a Outgoing) -> Self {
        let (mut control, any) = (Control::default(), &[0; 4]);
        match datagram.path.asked {
            Some(IpAddr::V4(ip)) => control.add(IPPROTO_IP, IP_PKTINFO, &[any, &ip.octets(), any]),
            Some(IpAddr::V6(ip)) => control.add(IPPROTO_IPV6, IPV6_PKTINFO, &[&ip.octets(), any]),
            None => {}
        }
        if datagram.is_twice {
            let length = datagram.bytes.len() as u16;
            control.add(SOL_UDP, UDP_SEGMENT, &[&length.to_ne_bytes()]);
        }
        Self {
            to: datagram.path.phone.into(),
            copies: [IoSlice::new(&datagram.bytes); 2],
            control,
        }
    }
}

/// Says how many have gone, from the first on. It fails only if the first cannot go.
pub fn send(socket: &UdpSocket, datagrams: &[Outgoing]) -> io::Result<usize> {
    let parts = Vec::from_iter(datagrams.iter().map(Parts::of));
    let header = |(parts, datagram): (&Parts, &Outgoing)| {
        #[expect(unsafe_code, reason = "it has only numbers and raw pointers")]
        let mut header: libc::mmsghdr = unsafe { std::mem::zeroed() };
        let message = &mut header.msg_hdr;
        message.msg_name = parts.to.as_ptr().cast_mut().cast();
        message.msg_namelen = parts.to.len();
        // An `IoSlice` is laid out as an `iovec`.
        message.msg_iov = parts.copies.as_ptr().cast_mut().cast();
        message.msg_iovlen = if datagram.is_twice { 2 } else { 1 };
        message.msg_control = parts.control.0.as_ptr().cast_mut().cast();
        message.msg_controllen = parts.control.0.len() as _;
        header
    };
    let mut headers = Vec::from_iter(parts.iter().zip(datagrams).map(header));
    let (file, count) = (socket.as_raw_fd(), headers.len() as _);
    #[expect(
        unsafe_code,
        reason = "the system writes only to the headers, and all that they point to outlives the call"
    )]
    let sent = unsafe { libc::sendmmsg(file, headers.as_mut_ptr(), count, 0) };
    usize::try_from(sent).map_err(|_| io::Error::last_os_error())
}
