//! One socket for all the phones of a thread. Each phone has a loopback address of its own, so a gateway sees as
//! many callers as there are phones.
//!
//! It also holds each reply back for its round trip, so that a phone is woken only once for it.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use hushvault_client::transport::{Connection, Datagrams, Pending, Route, Transport};
use quinn_udp::{BATCH_SIZE, RecvMeta, Transmit, UdpSocketState};
use rustc_hash::FxHashMap;
use socket2::{Domain, Socket, Type};
use tokio::io::Interest;
use tokio::net::UdpSocket;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use crate::bench::lock;
use crate::bench::sockets::Sockets;
use crate::distance::Network;

/// From 127.2.0.0 on. Phones with sockets of their own have 127.1.
const ADDRESSES: Range<u32> = 0x7f02_0000..0x7fff_0000;
const KERNEL_BUFFER: usize = 16 << 20;
/// For the replies to one phone that the system has joined.
const ROOM: usize = 4096;
/// No phone acts on an older look at the socket.
const STALE: Duration = Duration::from_millis(2);

/// Connections, and datagrams to other machines, go by `sockets`.
#[derive(Clone)]
pub struct Switchboard {
    shared: Arc<Shared>,
}

struct Shared {
    socket: UdpSocket,
    state: UdpSocketState,
    sockets: Sockets,
    board: Mutex<Board>,
    /// A phone has, so the listener's timer may be too late.
    has_looked: Notify,
}

struct Board {
    /// With each one's round trip.
    inboxes: FxHashMap<IpAddr, (Duration, Arc<Mutex<Inbox>>)>,
    /// By round trip, so each queue is in order.
    under_way: BTreeMap<Duration, VecDeque<Arriving>>,
    looked: Instant,
    rooms: Vec<u8>,
}

/// A datagram, with when and where it is due.
type Arriving = (Instant, Arc<Mutex<Inbox>>, Vec<u8>);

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
            board: Mutex::new(Board {
                inboxes: FxHashMap::default(),
                under_way: BTreeMap::new(),
                looked: Instant::now(),
                rooms: vec![0; BATCH_SIZE * ROOM],
            }),
            has_looked: Notify::new(),
        });
        runtime.spawn(shared.clone().listen());
        Ok(Self { shared })
    }
}

impl Shared {
    async fn listen(self: Arc<Self>) {
        let mut next_due = None;
        loop {
            let due = async {
                match next_due {
                    Some(due) => sleep_until(due).await,
                    None => std::future::pending().await,
                }
            };
            tokio::select! {
                _ = self.socket.readable() => {}
                () = self.has_looked.notified() => {}
                () = due => {}
            }
            // Only this tells the runtime that the socket is empty.
            let _ = (self.socket)
                .try_io::<()>(Interest::READABLE, || Err(io::ErrorKind::WouldBlock.into()));
            next_due = self.look(&mut lock(&self.board));
            tokio::task::coop::consume_budget().await;
        }
    }

    /// Empties the socket, and hands the phones what is due. Gives the time at which more will be.
    fn look(&self, board: &mut Board) -> Option<Instant> {
        let mut rooms = board.rooms.chunks_mut(ROOM);
        let mut buffers: [_; BATCH_SIZE] =
            std::array::from_fn(|_| IoSliceMut::new(rooms.next().unwrap_or_default()));
        let mut metas = [RecvMeta::default(); BATCH_SIZE];
        let mut count = BATCH_SIZE;
        // A short batch has emptied the socket, and asking again would cost a system call.
        while count == BATCH_SIZE {
            let read = (self.state).recv((&self.socket).into(), &mut buffers, &mut metas);
            (count, board.looked) = (read.unwrap_or(0), Instant::now());
            for (meta, buffer) in metas[..count].iter().zip(&buffers) {
                let Some((rtt, inbox)) = meta.dst_ip.and_then(|it| board.inboxes.get(&it)) else {
                    continue;
                };
                let datagrams = buffer[..meta.len.min(ROOM)].chunks(meta.stride.max(1));
                let arriving = datagrams.map(|it| (board.looked + *rtt, inbox.clone(), it.into()));
                board.under_way.entry(*rtt).or_default().extend(arriving);
            }
        }
        let deliver = |queue: &mut VecDeque<Arriving>| {
            while let Some((_, inbox, datagram)) = queue.pop_front_if(|it| it.0 <= board.looked) {
                let mut inbox = lock(&inbox);
                inbox.datagrams.push_back(datagram);
                inbox.reader.take().into_iter().for_each(Waker::wake);
            }
            queue.front().map(|(due, ..)| *due)
        };
        board.under_way.values_mut().filter_map(deliver).min()
    }

    /// A thread that is behind runs thousands of phones before the listener has its turn. Deaf for so long, they would
    /// send copies and connect, as no real phone does, and so put the thread further behind.
    fn look_if_stale(&self) {
        let mut board = lock(&self.board);
        if board.looked.elapsed() > STALE && self.look(&mut board).is_some() {
            self.has_looked.notify_one();
        }
    }
}

impl Network for Switchboard {
    fn delayed_datagrams(&self, route: Route, rtt: Duration) -> Option<Box<dyn Datagrams>> {
        static TURN: AtomicU32 = AtomicU32::new(0);
        let to: SocketAddr = route.address.parse().ok()?;
        if !(to.is_ipv4() && to.ip().is_loopback()) {
            return None;
        }
        let turn = TURN.fetch_add(1, Ordering::Relaxed) % (ADDRESSES.end - ADDRESSES.start);
        let from = Ipv4Addr::from(ADDRESSES.start + turn).into();
        let (shared, inbox) = (self.shared.clone(), Arc::<Mutex<Inbox>>::default());
        (lock(&shared.board).inboxes).insert(from, (rtt, inbox.clone()));
        Some(Box::new(Line {
            shared,
            inbox,
            from,
            to,
        }))
    }
}

impl Transport for Switchboard {
    fn datagrams(&self, route: Route) -> Pending<Box<dyn Datagrams>> {
        self.shared.sockets.datagrams(route)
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
        self.shared.look_if_stale();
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
        lock(&self.shared.board).inboxes.remove(&self.from);
    }
}
