//! The datagram port: several sockets on one address, read in batches.

#[cfg(target_os = "linux")]
mod many;
#[cfg(target_os = "linux")]
mod sorting;

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant, UNIX_EPOCH};

use hushvault_edge::packet::layout;
use hushvault_link::listen::socket_for;
use quinn_udp::{BATCH_SIZE, RecvMeta, Transmit, UdpSocketState};
use socket2::Type;

use crate::hub::{Hub, Way};
use crate::policy::{Batch, Caller, Inbox, Intake, Source};

/// For each socket and direction. Linux cuts it to `net.core.rmem_max` and `wmem_max`.
const KERNEL_BUFFER: usize = 16 << 20;
/// For the spare inbox. It holds some hundreds, so that few of them grow stale and are read for nothing.
const SPARE_BUFFER: usize = 384 << 10;
/// The kernel may join the datagrams of one sender, up to 64 KiB. The rest spreads a batch over the processor's cache.
const JOINED: usize = (1 << 16) + 1344;
const SENT_AT_ONCE: usize = 64;

#[derive(Clone, Copy, PartialEq)]
pub struct ReturnPath {
    socket: usize,
    phone: SocketAddr,
    /// A NAT lets a reply in only from the address that was asked, and a host may have several.
    asked: Option<IpAddr>,
}

pub struct Outgoing {
    pub path: ReturnPath,
    pub bytes: Vec<u8>,
    /// Both go in one pass through the kernel, if the network card can split them.
    pub is_twice: bool,
}

/// Empty if the gateway takes no datagrams.
#[derive(Default)]
pub struct Ports {
    /// By inbox, and then by worker. Where the system cannot sort datagrams, there is only the first inbox.
    sockets: Vec<Port>,
    /// By worker.
    intakes: Vec<Mutex<Intake>>,
}

struct Port {
    socket: UdpSocket,
    state: UdpSocketState,
    is_unread: AtomicBool,
}

impl Port {
    fn bind(address: SocketAddr, buffer: usize) -> io::Result<Self> {
        let socket = socket_for(address, Type::DGRAM)?;
        socket.set_reuse_port(true)?;
        socket.set_recv_buffer_size(buffer)?;
        socket.set_send_buffer_size(KERNEL_BUFFER)?;
        let state = UdpSocketState::new((&socket).into())?;
        #[cfg(target_os = "linux")]
        ask_for_less(&socket, address)?;
        socket.bind(&address.into())?;
        Ok(Self {
            socket: socket.into(),
            state,
            is_unread: false.into(),
        })
    }

    fn can_split(&self) -> bool {
        self.state.max_gso_segments() > 1
    }

    /// A failure here teaches `state` that the card cannot split.
    fn send_alone(&self, datagram: &Outgoing) {
        let Outgoing { path, bytes, .. } = datagram;
        let send = |contents, segment_size| {
            let transmit = Transmit {
                destination: path.phone,
                ecn: None,
                contents,
                segment_size,
                src_ip: path.asked,
            };
            self.state
                .try_send((&self.socket).into(), &transmit)
                .is_ok()
        };
        let copies = bytes.repeat(1 + usize::from(datagram.is_twice));
        if !(datagram.is_twice && self.can_split() && send(&copies, Some(bytes.len()))) {
            (copies.chunks(bytes.len())).for_each(|one| _ = send(one, None));
        }
    }
}

/// Each thing that the system tells of a datagram costs time. We need no congestion marks, and no address that we know.
#[cfg(target_os = "linux")]
fn ask_for_less(socket: &socket2::Socket, address: SocketAddr) -> io::Result<()> {
    use libc::{IP_PKTINFO, IP_RECVTOS, IPPROTO_IP, IPPROTO_IPV6};
    let turn_off = |level, name| crate::socket_option::set(socket, level, name, &0i32);
    let (level, marks, asked) = match address {
        SocketAddr::V4(_) => (IPPROTO_IP, IP_RECVTOS, IP_PKTINFO),
        SocketAddr::V6(_) => (IPPROTO_IPV6, libc::IPV6_RECVTCLASS, libc::IPV6_RECVPKTINFO),
    };
    turn_off(IPPROTO_IP, IP_RECVTOS)?;
    turn_off(level, marks)?;
    if !address.ip().to_canonical().is_unspecified() {
        turn_off(level, asked)?;
    }
    Ok(())
}

impl Ports {
    pub fn bind(mut address: SocketAddr, workers: usize) -> io::Result<Self> {
        // Sharing would hide that another gateway has the port, so first see that it is free.
        let alone = socket_for(address, Type::DGRAM)?;
        alone.bind(&address.into())?;
        address = UdpSocket::from(alone).local_addr()?;
        let inbox = |buffer| (0..workers).map(move |_| Port::bind(address, buffer));
        #[cfg_attr(not(target_os = "linux"), expect(unused_mut))]
        let mut sockets = inbox(KERNEL_BUFFER).collect::<io::Result<Vec<_>>>()?;
        #[cfg(target_os = "linux")]
        match sorting::attach(&sockets[0].socket, workers) {
            Ok(()) => {
                for port in inbox(KERNEL_BUFFER).chain(inbox(SPARE_BUFFER)) {
                    sockets.push(port?);
                }
            }
            Err(error) => {
                tracing::warn!(%error, "cannot sort datagrams, so an overload will delay them all");
            }
        }
        let intakes = (0..workers).map(|_| Mutex::default()).collect();
        Ok(Self { sockets, intakes })
    }

    pub fn workers(&self) -> usize {
        self.intakes.len()
    }

    pub fn sockets(&self) -> impl Iterator<Item = &UdpSocket> {
        self.sockets.iter().map(|port| &port.socket)
    }

    /// Gives the worker whose socket it is.
    pub fn note_readable(&self, socket: usize) -> usize {
        self.sockets[socket].is_unread.store(true, SeqCst);
        socket % self.workers()
    }

    /// A reply that cannot be sent is lost like any other, and the phone asks again.
    pub fn send(&self, datagrams: &[Outgoing]) {
        for mut rest in datagrams.chunks(SENT_AT_ONCE) {
            while let Some(first) = rest.first() {
                // They all have the same address.
                let port = &self.sockets[first.path.socket];
                #[cfg(target_os = "linux")]
                if (port.can_split() || !first.is_twice)
                    && let Ok(sent @ 1..) = many::send(&port.socket, rest)
                {
                    rest = &rest[sent..];
                    continue;
                }
                port.send_alone(first);
                rest = &rest[1..];
            }
        }
    }
}

/// One thread's room for a batch.
pub struct Reader(Vec<u8>);

impl Reader {
    pub fn new() -> Self {
        Self(vec![0; BATCH_SIZE * JOINED])
    }

    /// Takes one turn at a worker's sockets, and says whether more may be waiting.
    pub fn read(&mut self, hub: &Hub, worker: usize) -> bool {
        // The pump does not wait for an assistant.
        let Ok(mut intake) = hub.ports.intakes[worker].try_lock() else {
            return true;
        };
        intake.turn(Instant::now(), |intake, batch| {
            self.read_batch(hub, worker, intake, batch)
        })
    }

    /// Hands one batch to the policy. If it was full, gives the wait of its last datagram.
    fn read_batch(
        &mut self,
        hub: &Hub,
        worker: usize,
        intake: &mut Intake,
        batch: Batch,
    ) -> Option<Duration> {
        let (inbox, room) = match batch {
            Batch::Whole(inbox) => (inbox, JOINED),
            Batch::Overdue(inbox) => (inbox, layout::PIECE),
        };
        let index = inbox as usize * hub.ports.workers() + worker;
        let port = hub.ports.sockets.get(index);
        let port = port.filter(|it| it.is_unread.swap(false, SeqCst))?;
        let mut rooms = self.0.chunks_mut(room);
        let mut buffers: [_; BATCH_SIZE] =
            std::array::from_fn(|_| IoSliceMut::new(rooms.next().unwrap_or_default()));
        let mut metas = [RecvMeta::default(); BATCH_SIZE];
        let count = (port.state).recv((&port.socket).into(), &mut buffers, &mut metas);
        let count = count.unwrap_or(0);
        let is_full = count == BATCH_SIZE;
        if count == 0 {
            return None;
        }
        port.is_unread.fetch_or(is_full, SeqCst);
        let now = UNIX_EPOCH.elapsed().unwrap_or_default();
        let datagrams = || {
            metas[..count]
                .iter()
                .zip(&buffers)
                .flat_map(|(meta, buffer)| {
                    let joined = buffer[..meta.len.min(room)].chunks(meta.stride.max(1));
                    joined.map(move |datagram| (meta, datagram))
                })
        };
        let (passes, unix_s) = (hub.passes.get(), now.as_secs());
        let check = |datagram| passes.check_datagram(datagram, unix_s);

        if batch == Batch::Whole(inbox)
            && (is_full || intake.is_short_of_time())
            && let Some((_, first)) = datagrams().next()
        {
            intake.lag.sample(inbox, &check(first));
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
            packets.push((intake.take(batch, datagram, caller.source, check), caller));
        }
        if let Some(share) = hub.receive(packets)
            && inbox == Inbox::Opens
        {
            intake.lag.note_suspects(share);
        }
        is_full.then(|| now.saturating_sub(metas[count - 1].timestamp.unwrap_or(now)))
    }
}

#[cfg(test)]
mod tests {
    use hushvault_edge::packet::{CallId, Packer, RETURNED};
    use hushvault_edge::pass::{Pass, PassSecret};

    use super::*;

    #[test]
    #[cfg(target_os = "linux")]
    fn the_system_sorts_each_datagram_into_its_inbox_at_the_worker_of_its_call() {
        let loopback = SocketAddr::from(([127, 0, 0, 1], 0));
        let (ports, phone) = (
            Ports::bind(loopback, 3).unwrap(),
            UdpSocket::bind(loopback).unwrap(),
        );
        let sockets = Vec::from_iter(ports.sockets());
        phone.connect(sockets[0].local_addr().unwrap()).unwrap();
        let credentials = &PassSecret::new([7; 32]).credentials(Pass([1; 16]), String::new());
        let kinds = [
            (609, None, Inbox::Finishes),
            (609, Some(RETURNED), Inbox::Finishes),
            (1649, None, Inbox::Opens),
            (1649, Some(RETURNED), Inbox::Spare),
            (0, None, Inbox::Spare),
        ];
        for (number, (length, only_box, inbox)) in kinds.repeat(3).into_iter().enumerate() {
            let id = CallId((number as u64).to_be_bytes());
            let socket = sockets[3 * inbox as usize + number % 3];
            socket.set_nonblocking(false).unwrap();
            (socket.set_read_timeout(Some(Duration::from_secs(30)))).unwrap();
            let packer = Packer {
                credentials,
                id,
                only_box,
            };
            for datagram in packer.datagrams(&vec![1; length]) {
                phone.send(&datagram).unwrap();
                let mut room = [0; 2000];
                let length = socket.recv(&mut room).unwrap();
                assert_eq!(room[..length], datagram);
            }
        }
    }

    #[test]
    fn replies_arrive_in_order_from_the_address_that_was_asked_though_one_cannot_be_sent() {
        let mut cases = vec![("127.0.0.1:0", "127.0.0.1", None, "127.0.0.1")];
        if cfg!(target_os = "linux") {
            cases.push(("0.0.0.0:0", "127.0.0.1", Some("127.0.0.9"), "127.0.0.9"));
        }
        if cfg!(target_os = "linux") && UdpSocket::bind("[::1]:0").is_ok() {
            let asked = Some("::ffff:127.0.0.9");
            cases.push(("[::]:0", "::ffff:127.0.0.1", asked, "127.0.0.9"));
        }
        for (listen, to, asked, from) in cases {
            let ports = Ports::bind(listen.parse().unwrap(), 1).unwrap();
            let phone = UdpSocket::bind("127.0.0.1:0").unwrap();
            (phone.set_read_timeout(Some(Duration::from_secs(30)))).unwrap();
            let reply = |text: &str, is_twice, port| Outgoing {
                path: ReturnPath {
                    socket: 0,
                    phone: SocketAddr::new(to.parse().unwrap(), port),
                    asked: asked.map(|it| it.parse().unwrap()),
                },
                bytes: text.into(),
                is_twice,
            };
            let port = phone.local_addr().unwrap().port();
            ports.send(&[
                reply("first", false, port),
                reply("answer", true, port),
                reply("to no port", false, 0),
                reply("end", false, port),
            ]);
            for expected in ["first", "answer", "answer", "end"] {
                let mut room = [0; 64];
                let (length, sender) = phone.recv_from(&mut room).unwrap();
                assert_eq!(&room[..length], expected.as_bytes());
                assert_eq!(sender.ip().to_string(), from);
            }
        }
    }
}
