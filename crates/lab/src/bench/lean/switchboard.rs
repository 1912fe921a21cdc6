//! One socket for all the phones of a thread. Each phone has a loopback address of its own, so a gateway sees as
//! many callers as there are phones.

use std::collections::VecDeque;
use std::io::{self, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker};

use hushvault_client::transport::{Connection, Datagrams, Pending, Route, Transport};
use quinn_udp::{BATCH_SIZE, RecvMeta, Transmit, UdpSocketState};
use rustc_hash::FxHashMap;
use socket2::{Domain, Socket, Type};
use tokio::io::Interest;
use tokio::net::UdpSocket;
use tokio::runtime::Handle;

use crate::bench::lock;
use crate::bench::sockets::Sockets;

/// From 127.2.0.0 on. Phones with sockets of their own have 127.1.
const ADDRESSES: Range<u32> = 0x7f02_0000..0x7fff_0000;
const KERNEL_BUFFER: usize = 16 << 20;
/// For the replies to one phone that the system has joined.
const ROOM: usize = 4096;

/// Connections, and datagrams to other machines, go by `sockets`.
#[derive(Clone)]
pub struct Switchboard {
    shared: Arc<Shared>,
}

struct Shared {
    socket: UdpSocket,
    state: UdpSocketState,
    sockets: Sockets,
    inboxes: Mutex<FxHashMap<IpAddr, Arc<Mutex<Inbox>>>>,
}

#[derive(Default)]
struct Inbox {
    datagrams: VecDeque<Vec<u8>>,
    reader: Option<Waker>,
}

/// What one phone takes for its socket to one gateway.
struct Line {
    shared: Arc<Shared>,
    /// A phone looks here at each of its events. In an overload the table of all is far larger than the cache.
    inbox: Arc<Mutex<Inbox>>,
    from: IpAddr,
    to: SocketAddr,
}

impl Switchboard {
    /// It listens for as long as the runtime lasts.
    pub fn start(runtime: &Handle, sockets: Sockets) -> io::Result<Self> {
        let _inside = runtime.enter();
        let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
        #[cfg(target_os = "linux")]
        socket.bind_device(Some(b"lo"))?;
        socket.set_recv_buffer_size(KERNEL_BUFFER)?;
        socket.set_send_buffer_size(KERNEL_BUFFER)?;
        let state = UdpSocketState::new((&socket).into())?;
        socket.bind(&SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0)).into())?;
        let shared = Arc::new(Shared {
            socket: UdpSocket::from_std(socket.into())?,
            state,
            sockets,
            inboxes: Mutex::default(),
        });
        runtime.spawn(shared.clone().listen());
        Ok(Self { shared })
    }
}

impl Shared {
    async fn listen(self: Arc<Self>) {
        let mut rooms = vec![[0; ROOM]; BATCH_SIZE];
        let mut buffers = Vec::from_iter(rooms.iter_mut().map(|room| IoSliceMut::new(room)));
        let mut metas = [RecvMeta::default(); BATCH_SIZE];
        while self.socket.readable().await.is_ok() {
            let _ = self.socket.try_io(Interest::READABLE, || {
                let count = (self.state).recv((&self.socket).into(), &mut buffers, &mut metas)?;
                self.deliver(&metas[..count], &buffers);
                // A short batch has emptied the socket, and asking again would cost a system call.
                match count {
                    BATCH_SIZE => Ok(()),
                    _ => Err(io::ErrorKind::WouldBlock.into()),
                }
            });
            tokio::task::coop::consume_budget().await;
        }
    }

    fn deliver(&self, metas: &[RecvMeta], buffers: &[IoSliceMut]) {
        let inboxes = lock(&self.inboxes);
        for (meta, buffer) in metas.iter().zip(buffers) {
            if let Some(inbox) = meta.dst_ip.and_then(|phone| inboxes.get(&phone)) {
                let mut inbox = lock(inbox);
                let datagrams = buffer[..meta.len.min(ROOM)].chunks(meta.stride.max(1));
                inbox.datagrams.extend(datagrams.map(Vec::from));
                inbox.reader.take().into_iter().for_each(Waker::wake);
            }
        }
    }
}

impl Transport for Switchboard {
    fn datagrams(&self, route: Route) -> Pending<Box<dyn Datagrams>> {
        static TURN: AtomicU32 = AtomicU32::new(0);
        let to = match route.address.parse() {
            Ok(to @ SocketAddr::V4(_)) if to.ip().is_loopback() => to,
            _ => return self.shared.sockets.datagrams(route),
        };
        let turn = TURN.fetch_add(1, Ordering::Relaxed) % (ADDRESSES.end - ADDRESSES.start);
        let from = Ipv4Addr::from(ADDRESSES.start + turn).into();
        let (shared, inbox) = (self.shared.clone(), Arc::<Mutex<Inbox>>::default());
        lock(&shared.inboxes).insert(from, inbox.clone());
        let line: Box<dyn Datagrams> = Box::new(Line {
            shared,
            inbox,
            from,
            to,
        });
        Box::pin(std::future::ready(Ok(line)))
    }

    fn connect(&self, route: Route) -> Pending<Connection> {
        self.shared.sockets.connect(route)
    }
}

impl Datagrams for Line {
    fn send(&mut self, contents: &[u8]) -> io::Result<()> {
        let transmit = Transmit {
            destination: self.to,
            ecn: None,
            contents,
            segment_size: None,
            src_ip: Some(self.from),
        };
        let Shared {
            socket,
            state,
            sockets,
            ..
        } = &*self.shared;
        sockets.count_datagram();
        match state.try_send(socket.into(), &transmit) {
            Err(error) if error.kind() != io::ErrorKind::WouldBlock => Err(error),
            _ => Ok(()),
        }
    }

    fn poll_receive(
        &mut self,
        context: &mut Context,
        buffer: &mut [u8],
    ) -> Poll<io::Result<usize>> {
        let mut inbox = lock(&self.inbox);
        let Some(datagram) = inbox.datagrams.pop_front() else {
            if !(inbox.reader.as_ref()).is_some_and(|it| it.will_wake(context.waker())) {
                inbox.reader = Some(context.waker().clone());
            }
            return Poll::Pending;
        };
        Poll::Ready(io::Read::read(&mut &datagram[..], buffer))
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        lock(&self.shared.inboxes).remove(&self.from);
    }
}
