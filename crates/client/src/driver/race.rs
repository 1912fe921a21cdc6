//! Races the addresses of one gateway (RFC 8305), since any of them may drop packets in silence.
//!
//! The fleet file's addresses start at once, while the name is looked up beside them. The name covers what they
//! cannot: a gateway that has moved, and a network with only IPv6, whose resolver makes up addresses for NAT64.

use std::future::poll_fn;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use hushvault_edge::packet::ReplyExt;
use hushvault_protocol::wire::Reply;
use tokio::time::{Instant, Sleep, sleep};

use super::Client;
use super::transport::{Connection, Datagrams, Pending, Route, Way};

/// Between two addresses. It is the least that the RFC recommends, so that the third still starts within 250 ms.
const STAGGER: Duration = Duration::from_millis(100);
/// How long addresses that may be stale wait for the name.
const NAME_FIRST: Duration = Duration::from_secs(1);
/// A resolver is not trusted, and must not have the phone send to a crowd.
const MOST_ADDRESSES: usize = 8;
/// How many datagrams are kept for the addresses that have yet to start.
const MOST_KEPT: usize = 8;

/// Opens one account's sockets and connections.
#[derive(Clone)]
pub struct Dialer {
    client: Client,
    /// Whether the last race was won over IPv6. The next starts with the same kind of address.
    won_by_ipv6: Arc<Mutex<Option<bool>>>,
}

/// The addresses that the fleet file gives beside a name.
#[derive(Clone, Copy)]
pub struct Listed<'a> {
    pub addresses: &'a [IpAddr],
    /// A post has brought no reply, so one of them may belong to a stranger by now.
    pub are_suspect: bool,
}

impl Dialer {
    pub fn new(client: Client) -> Self {
        Self {
            client,
            won_by_ipv6: Arc::default(),
        }
    }

    pub fn connect(&self, route: Route, listed: Listed) -> Pending<Connection> {
        let Some(mut starter) = self.starter(route, Way::Connection, listed) else {
            return self.client.0.transport.connect(route);
        };
        let mut racing: Vec<(SocketAddr, Pending<Connection>)> = Vec::new();
        Box::pin(poll_fn(move |context| {
            loop {
                let ended = (racing.iter_mut().enumerate()).find_map(|(at, (_, connecting))| {
                    ready_now(connecting.as_mut().poll(context)).map(|result| (at, result))
                });
                match ended {
                    Some((at, Ok(connection))) => {
                        starter.won(racing[at].0);
                        return Poll::Ready(Ok(connection));
                    }
                    Some((at, Err(error))) => {
                        drop(racing.remove(at));
                        starter.failed(error);
                    }
                    None => match ready!(starter.poll_next(context)) {
                        Some(address) => racing.push((address, starter.connect(address))),
                        None if racing.is_empty() => return Poll::Ready(Err(starter.error())),
                        None => return Poll::Pending,
                    },
                }
            }
        }))
    }

    pub fn datagrams(&self, route: Route, listed: Listed) -> Pending<Box<dyn Datagrams>> {
        let Some(starter) = self.starter(route, Way::Datagrams, listed) else {
            return self.client.0.transport.datagrams(route);
        };
        let race = DatagramRace {
            starter,
            kept: Vec::new(),
            sockets: Vec::new(),
            winner: None,
        };
        Box::pin(async { Ok(Box::new(race) as Box<dyn Datagrams>) })
    }

    /// `None` if there is nothing to race: the host is no name, or the transport takes names itself.
    fn starter(&self, route: Route, way: Way, listed: Listed) -> Option<Starter> {
        if route.address.parse::<SocketAddr>().is_ok() {
            return None;
        }
        let port = route.address.rsplit_once(':')?.1.parse().ok()?;
        let lookup = self.client.0.transport.lookup(route.address, way)?;
        let waiting = listed.addresses.iter().map(|ip| SocketAddr::new(*ip, port));
        Some(Starter {
            dialer: self.clone(),
            from_site: route.from_site,
            to_site: route.to_site,
            lookup: Some(lookup),
            waiting: waiting.collect(),
            started: Vec::new(),
            pause: listed.are_suspect.then(|| Box::pin(sleep(NAME_FIRST))),
            error: None,
        })
    }
}

/// Says which address starts next, and when.
struct Starter {
    dialer: Dialer,
    from_site: Option<usize>,
    to_site: Option<usize>,
    lookup: Option<Pending<Vec<SocketAddr>>>,
    waiting: Vec<SocketAddr>,
    started: Vec<SocketAddr>,
    pause: Option<Pin<Box<Sleep>>>,
    error: Option<io::Error>,
}

impl Starter {
    /// `None` once all have started.
    fn poll_next(&mut self, context: &mut Context) -> Poll<Option<SocketAddr>> {
        if let Some(Poll::Ready(found)) = self.lookup.as_mut().map(|it| it.as_mut().poll(context)) {
            self.lookup = None;
            self.pause.take_if(|_| self.started.is_empty());
            match found {
                // What the name says is newer than the file.
                Ok(found) => drop(self.waiting.splice(..0, found)),
                Err(error) => self.error = Some(error),
            }
        }
        self.waiting.retain(|it| !self.started.contains(it));
        let Some(next) = self.choose() else {
            return match self.lookup {
                Some(_) => Poll::Pending,
                None => Poll::Ready(None),
            };
        };
        if let Some(pause) = self
            .pause
            .as_mut()
            .filter(|it| it.deadline() > Instant::now())
        {
            ready!(pause.as_mut().poll(context));
        }
        self.started.push(next);
        self.pause = Some(Box::pin(sleep(STAGGER)));
        Poll::Ready(Some(next))
    }

    /// The two kinds of address take turns.
    fn choose(&self) -> Option<SocketAddr> {
        // Half of the places are kept for what the name leads to.
        let most = match self.lookup {
            Some(_) => MOST_ADDRESSES / 2,
            None => MOST_ADDRESSES,
        };
        let wants_ipv6 = match self.started.last() {
            Some(_) if self.started.len() >= most => return None,
            Some(last) => Some(last.is_ipv4()),
            None => *self.dialer.won_by_ipv6.lock().expect("no holder panics"),
        };
        let mut waiting = self.waiting.iter().copied();
        (waiting.clone().find(|it| Some(it.is_ipv6()) == wants_ipv6)).or(waiting.next())
    }

    fn won(&self, address: SocketAddr) {
        *self.dialer.won_by_ipv6.lock().expect("no holder panics") = Some(address.is_ipv6());
    }

    /// The next address need not wait.
    fn failed(&mut self, error: io::Error) {
        self.error = Some(error);
        self.pause = None;
    }

    fn error(&mut self) -> io::Error {
        (self.error.take()).unwrap_or_else(|| io::ErrorKind::AddrNotAvailable.into())
    }

    fn connect(&self, address: SocketAddr) -> Pending<Connection> {
        (self.dialer.client.0.transport).connect(self.route(&address.to_string()))
    }

    fn datagrams(&self, address: SocketAddr) -> Pending<Box<dyn Datagrams>> {
        (self.dialer.client.0.transport).datagrams(self.route(&address.to_string()))
    }

    fn route<'a>(&self, address: &'a str) -> Route<'a> {
        Route {
            from_site: self.from_site,
            to_site: self.to_site,
            address,
        }
    }
}

/// Datagrams have no handshake, so the call itself goes to each address, until a gateway replies from one.
struct DatagramRace {
    starter: Starter,
    kept: Vec<Vec<u8>>,
    /// Losers are still heard: a gateway may send its answer to wherever the last copy came from.
    sockets: Vec<(SocketAddr, Socket)>,
    winner: Option<SocketAddr>,
}

impl Datagrams for DatagramRace {
    fn send(&mut self, datagram: &[u8]) -> io::Result<()> {
        if self.winner.is_none() {
            self.kept.retain(|kept| kept != datagram);
            self.kept.push(datagram.into());
            if self.kept.len() > MOST_KEPT {
                self.kept.remove(0);
            }
        }
        for (address, socket) in &mut self.sockets {
            if self.winner.is_none_or(|winner| winner == *address) {
                socket.send(datagram.into());
            }
        }
        Ok(())
    }

    fn poll_receive(
        &mut self,
        context: &mut Context,
        buffer: &mut [u8],
    ) -> Poll<io::Result<usize>> {
        loop {
            let heard = (self.sockets.iter_mut()).find_map(|(address, socket)| {
                ready_now(socket.poll(context, buffer)).map(|result| (*address, result))
            });
            match heard {
                Some((address, Ok(length))) => {
                    // Whoever has a stale address by now may send anything.
                    if self.winner.is_none() && Reply::decode(&buffer[..length]).is_some() {
                        self.starter.won(*self.winner.insert(address));
                    }
                    return Poll::Ready(Ok(length));
                }
                Some((address, Err(error))) if self.winner == Some(address) => {
                    return Poll::Ready(Err(error));
                }
                Some((address, Err(error))) => {
                    self.sockets.retain(|(to, _)| *to != address);
                    self.starter.failed(error);
                }
                None if self.winner.is_some() => return Poll::Pending,
                None => match ready!(self.starter.poll_next(context)) {
                    Some(address) => {
                        let socket = Socket::Opening {
                            opening: self.starter.datagrams(address),
                            waiting: self.kept.clone(),
                        };
                        self.sockets.push((address, socket));
                    }
                    None if self.sockets.is_empty() => {
                        return Poll::Ready(Err(self.starter.error()));
                    }
                    None => return Poll::Pending,
                },
            }
        }
    }
}

pub enum Socket {
    Opening {
        opening: Pending<Box<dyn Datagrams>>,
        waiting: Vec<Vec<u8>>,
    },
    Open(Box<dyn Datagrams>),
    Failed,
}

impl Socket {
    /// A failure shows at the next poll.
    pub fn send(&mut self, datagram: Vec<u8>) {
        match self {
            // A transport that is slow to open must not let datagrams pile up.
            Self::Opening { waiting, .. } if waiting.len() < MOST_KEPT => waiting.push(datagram),
            Self::Open(open) => {
                if open.send(&datagram).is_err() {
                    *self = Self::Failed;
                }
            }
            Self::Opening { .. } | Self::Failed => {}
        }
    }

    pub fn poll(&mut self, context: &mut Context, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        match self {
            Self::Opening { opening, waiting } => {
                let mut open = ready!(opening.as_mut().poll(context))?;
                waiting
                    .iter()
                    .try_for_each(|datagram| open.send(datagram))?;
                *self = Self::Open(open);
                self.poll(context, buffer)
            }
            Self::Open(open) => open.poll_receive(context, buffer),
            Self::Failed => Poll::Ready(Err(io::ErrorKind::ConnectionRefused.into())),
        }
    }
}

fn ready_now<T>(poll: Poll<T>) -> Option<T> {
    match poll {
        Poll::Ready(value) => Some(value),
        Poll::Pending => None,
    }
}
