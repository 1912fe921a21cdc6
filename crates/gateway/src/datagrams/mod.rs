//! The datagram port: several sockets on one address, read in batches.

#[cfg(target_os = "linux")]
mod filter;

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::sync::{Mutex, MutexGuard, Once};
use std::time::{Instant, UNIX_EPOCH};

use hushvault_edge::packet::CallId;
use quinn_udp::{BATCH_SIZE, RecvMeta, Transmit, UdpSocketState};
use socket2::{Domain, Socket, Type};

use crate::hub::{Hub, Way};
use crate::policy::{Caller, Intake, Mesh, Source};

/// For each socket and direction. Linux cuts it to `net.core.rmem_max` and `wmem_max`.
const KERNEL_BUFFER: usize = 16 << 20;
/// The kernel may join the datagrams of one sender, up to this size.
const JOINED: usize = 1 << 16;

#[derive(Clone, Copy, PartialEq)]
pub struct ReturnPath {
    socket: usize,
    phone: SocketAddr,
    /// A NAT lets a reply in only from the address that was asked, and a host may have several.
    asked: Option<IpAddr>,
}

/// Empty if the gateway takes no datagrams.
#[derive(Default)]
pub struct Ports(Vec<Port>);

struct Port {
    socket: UdpSocket,
    state: UdpSocketState,
    intake: Mutex<Intake>,
}

impl Port {
    fn intake(&self) -> MutexGuard<'_, Intake> {
        self.intake.lock().expect("a panic ends the process")
    }

    fn sift(&self, mesh: Option<Mesh>) {
        static WARNING: Once = Once::new();
        #[cfg(target_os = "linux")]
        if let Err(error) = filter::set(&self.socket, mesh) {
            // No filter is better than one that cannot be widened.
            let _ = filter::set(&self.socket, None);
            WARNING.call_once(|| tracing::warn!(%error, "cannot filter datagrams in an overload"));
        }
    }
}

impl Ports {
    pub fn bind(mut address: SocketAddr, count: usize) -> io::Result<Self> {
        // Sharing would hide that another gateway has the port, so first see that it is free.
        address = UdpSocket::bind(address)?.local_addr()?;
        let bind = |_| {
            let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
            socket.set_reuse_port(true)?;
            socket.set_recv_buffer_size(KERNEL_BUFFER)?;
            socket.set_send_buffer_size(KERNEL_BUFFER)?;
            let state = UdpSocketState::new((&socket).into())?;
            socket.bind(&address.into())?;
            Ok(Port {
                socket: socket.into(),
                state,
                intake: Mutex::default(),
            })
        };
        (0..count).map(bind).collect::<io::Result<_>>().map(Self)
    }

    pub fn sockets(&self) -> impl Iterator<Item = &UdpSocket> {
        self.0.iter().map(|port| &port.socket)
    }

    /// Such a socket must be read even if nothing comes, or its filter would never widen.
    pub fn is_filtered(&self, index: usize) -> bool {
        self.0[index].intake().sieve.mesh().is_some()
    }

    /// A reply that cannot be sent is lost like any other, and the phone asks again.
    pub fn send(&self, path: ReturnPath, contents: &[u8]) {
        let _ = self.transmit(path, contents, None);
    }

    /// Two datagrams in one pass through the kernel, if the network card can split them.
    pub fn send_twice(&self, path: ReturnPath, mut contents: Vec<u8>) {
        let (length, Port { state, .. }) = (contents.len(), &self.0[path.socket]);
        contents.extend_from_within(..);
        if state.max_gso_segments() < 2 || self.transmit(path, &contents, Some(length)).is_err() {
            (contents.chunks(length)).for_each(|one| self.send(path, one));
        }
    }

    fn transmit(
        &self,
        path: ReturnPath,
        contents: &[u8],
        segment_size: Option<usize>,
    ) -> io::Result<()> {
        let Port { socket, state, .. } = &self.0[path.socket];
        let transmit = Transmit {
            destination: path.phone,
            ecn: None,
            contents,
            segment_size,
            src_ip: path.asked,
        };
        state.try_send(socket.into(), &transmit)
    }
}

/// One thread's room for a batch.
pub struct Reader(Vec<u8>);

impl Reader {
    pub fn new() -> Self {
        Self(vec![0; BATCH_SIZE * JOINED])
    }

    /// Hands one batch to the policy, and says whether more may be waiting.
    pub fn read(&mut self, hub: &Hub, index: usize) -> bool {
        let port @ Port { socket, state, .. } = &hub.ports.0[index];
        let mut rooms = self.0.chunks_mut(JOINED);
        let mut buffers: [_; BATCH_SIZE] =
            std::array::from_fn(|_| IoSliceMut::new(rooms.next().unwrap_or_default()));
        let mut metas = [RecvMeta::default(); BATCH_SIZE];
        let count = (state.recv(socket.into(), &mut buffers, &mut metas)).unwrap_or(0);
        let now = UNIX_EPOCH.elapsed().unwrap_or_default();
        let waited = |meta: &RecvMeta| now.saturating_sub(meta.timestamp.unwrap_or(now));
        let datagrams = || {
            metas[..count]
                .iter()
                .zip(&buffers)
                .flat_map(|(meta, buffer)| {
                    let joined = buffer[..meta.len.min(JOINED)].chunks(meta.stride.max(1));
                    joined.map(move |datagram| (meta, datagram))
                })
        };
        let (passes, unix_s) = (hub.passes.get(), now.as_secs());
        let check = |datagram| passes.check_datagram(datagram, unix_s);

        let mut intake = port.intake();
        // Only a full batch has a last one, and leaves any behind.
        if intake.begin(waited(&metas[BATCH_SIZE - 1]), Instant::now()) {
            port.sift(intake.sieve.mesh());
        }
        if (count == BATCH_SIZE || intake.is_short_of_time())
            && let Some((_, whole)) = datagrams().find(|(_, it)| CallId::in_header(it).is_none())
        {
            intake.lag.sample(&check(whole));
        }
        let mut packets = Vec::with_capacity(count);
        for (meta, datagram) in datagrams() {
            let path = ReturnPath {
                socket: index,
                phone: meta.addr,
                asked: meta.dst_ip,
            };
            let caller = Caller {
                source: Source::Datagram(meta.addr),
                way: Way::Datagram(path),
            };
            packets.push((intake.take(datagram, waited(meta), check), caller));
        }
        drop(intake);
        if let Some(share) = hub.receive(packets) {
            port.intake().lag.note_suspects(share);
        }
        count == BATCH_SIZE
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_reply_that_is_sent_twice_arrives_as_two_datagrams() {
        let loopback = SocketAddr::from(([127, 0, 0, 1], 0));
        let (ports, phone) = (
            Ports::bind(loopback, 1).unwrap(),
            UdpSocket::bind(loopback).unwrap(),
        );
        (phone.set_read_timeout(Some(Duration::from_secs(10)))).unwrap();
        let path = ReturnPath {
            socket: 0,
            phone: phone.local_addr().unwrap(),
            asked: None,
        };
        ports.send_twice(path, b"answer".into());
        ports.send(path, b"end");
        for expected in ["answer", "answer", "end"] {
            let mut room = [0; 64];
            let length = phone.recv(&mut room).unwrap();
            assert_eq!(&room[..length], expected.as_bytes());
        }
    }
}
