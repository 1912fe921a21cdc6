//! The client's logic: events in, effects out. It has no socket, clock or thread, and is given its randomness.
//!
//! ```text
//! session    one account: tickets, tries and doubt. It alone decides what an answer means.
//!   memory, bookmark    what outlives a request, and what outlives the process
//!   anchor              what outlives it of a try
//! courier    gets one sealed call to a box, and its answer back. It decides nothing but the wait.
//!   datagrams, https    the two ways that it races
//!     lookout           probes while the person types
//!     tour              which gateway is next, and how long to rest first
//!     timing            every timer
//! ```
//!
//! To drive a [`Session`], give it an [`Event`], carry out its [`Effect`]s in order, and give it
//! [`Event::Timer`] at [`Session::wake_at`]. Times count from any one moment that the driver likes.

mod anchor;
mod attempt;
mod bookmark;
mod courier;
mod datagrams;
mod fleet;
mod held_password;
mod https;
mod lookout;
mod memory;
mod operation;
mod receipt;
mod search;
mod session;
mod timing;
mod tour;

use std::collections::VecDeque;
use std::time::Duration;

use rand_core::CryptoRng;

use crate::{Obstacle, Outcome};

pub use anchor::AnchorStore;
#[cfg(feature = "driver")]
pub(crate) use bookmark::Bookmark;
pub use fleet::{BadFleet, Fleet, GatewayId};
#[cfg(feature = "driver")]
pub(crate) use memory::Memory;
pub use operation::{AppRequest, Stretch, StretchResult};
#[cfg(feature = "driver")]
pub(crate) use session::errand::{Errand, Question};
pub use session::{BadAccount, Session};

/// Names one connection to a gateway. No name is used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ConnectionId(u32);

pub enum Event<'a> {
    /// The app asks for something. An earlier request that has not ended is abandoned.
    Start(AppRequest),
    Timer,
    Stretched(StretchResult),
    Datagram {
        gateway: GatewayId,
        bytes: &'a [u8],
    },
    /// The socket has failed, most often because nothing listens there. The driver has closed it.
    SocketFailed(GatewayId),
    Connected {
        connection: ConnectionId,
        /// Whether this took a round trip. An app's own stack connects later, unseen.
        timed: bool,
    },
    /// The head of a response with status 200 has come before its body. An app's own stack does not say so.
    Acknowledged(ConnectionId),
    /// The body of a response with status 200.
    Response {
        connection: ConnectionId,
        bytes: &'a [u8],
    },
    /// Connecting or posting has failed. The driver has closed the connection.
    ConnectionFailed {
        connection: ConnectionId,
        failure: Failure,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    BadCertificate,
    /// It was reset during the handshake, as a crowded gateway does.
    TurnedAway,
    Other,
}

pub enum Effect {
    /// Run this off the main thread, and give back [`Event::Stretched`].
    Stretch(Stretch),
    /// Send this from the socket for that gateway, which is opened if need be.
    Datagram {
        gateway: GatewayId,
        bytes: Vec<u8>,
    },
    CloseSocket(GatewayId),
    /// Make a TCP connection. TLS waits for the first post, since it costs the gateway far more.
    Connect {
        connection: ConnectionId,
        gateway: GatewayId,
    },
    /// A connection has one post at a time.
    Post {
        connection: ConnectionId,
        bytes: Vec<u8>,
    },
    /// Shut down the sending half of a connection that has had no post. Give [`Event::ConnectionFailed`] when the
    /// gateway closes the other.
    Knock(ConnectionId),
    Disconnect(ConnectionId),
    /// Tell the app why it is waiting. The request goes on.
    Obstacle(Obstacle),
    /// [`AppRequest::Prepare`] has done what it could.
    Prepared,
    /// Any other request has ended.
    Done(Outcome),
}

/// What every part needs while it handles one event.
struct Turn<'a> {
    now: Duration,
    random: &'a mut dyn CryptoRng,
    effects: &'a mut VecDeque<Effect>,
}

impl Turn<'_> {
    fn emit(&mut self, effect: Effect) {
        self.effects.push_back(effect);
    }

    fn bytes<const N: usize>(&mut self) -> [u8; N] {
        let mut bytes = [0; N];
        self.random.fill_bytes(&mut bytes);
        bytes
    }

    fn below(&mut self, bound: usize) -> usize {
        self.random.next_u32() as usize % bound
    }

    fn is_past(&self, moment: Option<Duration>) -> bool {
        moment.is_some_and(|moment| moment <= self.now)
    }
}

fn earliest<const N: usize>(moments: [Option<Duration>; N]) -> Option<Duration> {
    moments.into_iter().flatten().min()
}
