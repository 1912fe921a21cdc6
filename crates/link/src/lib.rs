//! Between gateway and box: frames on a standing TCP connection, as many to a write as are ready.
//!
//! After the gateway's [`greeting`](mod@greeting), each frame follows its length in 2 bytes, big-endian. The encoding is
//! that of section 4 of `docs/protocol.md`, and a `bool` is 0 or 1. The first three lines are the handshake.
//!
//! ```text
//! to the box       the gateway's Ed25519 key: [32]
//! to the gateway   speaks, as below; then 0 if its config does not list that key's SHA-256, or 1, seat: u8, nonce: [32]
//! to the box       the signature of "hushvault gateway proof" ‖ seat ‖ nonce: [64]
//!
//! to the box       0 call     number: int, call: list of [1], the pass's name: int, its expiry: int, its calls: u8, suspect: bool, deferred: bool
//!                  1 ping     number: int
//!
//! to the gateway   0 speaks   the box's oldest version: int, its newest: int
//!                  1 reply    number: int, (0 answer: [432] | 1 hint), blame
//!                  2 state    (0 | 1 the ping's number: int), seat: u8, site: u8, room, load in percent: u8
//!
//! blame            0 nobody | 1 the sender | 2 a copy
//! room             0 for everyone | 1 crowded | 2 full | 3 leaving | 4 unready | 5 no majority
//! ```
//!
//! A gateway proves its key in a [`handshake`]. From version 4 its frames after that have [`tags`]. None is secret, since
//! all that matters in them is sealed. The two programs also share a [`queue`], a [`log`], and their limit on [`files`].

pub mod dial;
pub mod files;
pub mod greeting;
pub mod handshake;
pub mod listen;
pub mod log;
pub mod queue;
pub mod tags;

use hushvault_protocol::bytes::encoded_size;
use hushvault_protocol::envelope::{Envelope, MAX_CALL};
use hushvault_protocol::format::Versions;
use hushvault_protocol::wire::Reply;
use serde::{Deserialize, Serialize, Serializer};

pub use self::greeting::{GREETING, VERSIONS};
use self::queue::Rank;

/// A box closes a link that has been silent for this many seconds, so a gateway pings more often.
pub const SILENCE_S: u64 = 10;
/// The most calls that a gateway keeps under way on one link. A box takes twice as many on all its links together.
pub const MAX_UNDER_WAY: usize = 8192;

const MAX_FRAME: usize = MAX_CALL + 48;

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToBox<'a> {
    Call {
        /// The gateway's own, to match the reply.
        number: u64,
        #[serde(serialize_with = "all_at_once")]
        call: &'a [u8],
        report: Report,
    },
    /// Asks for the box's state. It is answered in turn, so the wait shows the distance and the queue.
    Ping(u64),
}

/// What a gateway knows of a call. A box believes it only within that gateway's share.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// A name for the call's pass, which is the same at every gateway.
    pub pass: u64,
    pub freshness: Freshness,
    /// The gateway has seen much of this sender.
    pub is_suspect: bool,
    /// It is an `open` that has been refused before, or the call names its own box.
    pub is_deferred: bool,
}

impl Report {
    pub fn rank(&self, envelope: &Envelope) -> Rank {
        match envelope {
            _ if self.is_suspect || self.is_deferred => Rank::Deferred,
            Envelope::Finish(_) => Rank::Finishing,
            Envelope::Open(_) => Rank::Opening,
        }
    }
}

/// How new a pass is, and how little used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Freshness {
    /// Its expiry, in seconds since the Unix epoch.
    pub date: u64,
    /// How many different calls it has made lately, and one more if this is a copy.
    pub calls: u8,
}

/// The worst.
impl Default for Freshness {
    fn default() -> Self {
        Self {
            date: 0,
            calls: u8::MAX,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToGateway {
    /// The box's first frame, with the versions that it knows. It must stay the first variant.
    Speaks(Versions),
    /// Each call gets exactly one, within a few seconds.
    Reply {
        number: u64,
        reply: Reply,
        blame: Blame,
    },
    /// Sent after the handshake, in answer to a ping, and whenever it changes.
    State { ping: Option<u64>, state: State },
}

/// What a gateway should hold against a call's pass. It never depends on a password.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Blame {
    Nobody,
    /// The call was junk, or its token was bad or has been used very much.
    Sender,
    /// The box has had the call too often. An eavesdropper may have sent it.
    Copy,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    pub seat: u8,
    pub site: u8,
    pub room: Room,
    /// How much of its cores' time the box has used lately. It is 100 if any gateway's calls are behind.
    pub load_percent: u8,
}

/// Whom a box has room for, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Room {
    Everyone,
    /// Opens with nothing against them are waiting too long, or being refused.
    Crowded,
    /// So are finishes, or the logs are behind.
    Full,
    /// The box is about to stop. It still answers, but new calls belong elsewhere.
    Leaving,
    /// The box hears a majority, but cannot serve: it is catching up, or waits for its disk or its links.
    Unready,
    /// The box hears no majority. It may be starting, or be the one that is cut off.
    NoMajority,
}

impl Room {
    pub fn takes_calls(self) -> bool {
        self < Self::Unready
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the other end sent something that is not a frame of this link")]
pub struct BadFrame;

/// Appends the frame after its length, which is 2 bytes, big-endian.
pub fn write(frame: &impl Serialize, buffer: &mut Vec<u8>) {
    let length = u16::try_from(encoded_size(frame)).expect("no call or answer is that long");
    let start = buffer.len();
    buffer.resize(start + 2 + usize::from(length), 0);
    postcard::to_slice(&(length.to_be_bytes(), frame), &mut buffer[start..])
        .expect("the buffer was made to fit");
}

/// Takes the first frame off `unread`, if all of it is there.
pub fn read<'a, T: Deserialize<'a>>(unread: &mut &'a [u8]) -> Result<Option<T>, BadFrame> {
    let Some((length, rest)) = unread.split_first_chunk() else {
        return Ok(None);
    };
    let length = usize::from(u16::from_be_bytes(*length));
    if length > MAX_FRAME {
        return Err(BadFrame);
    }
    let Some((frame, rest)) = rest.split_at_checked(length) else {
        return Ok(None);
    };
    *unread = rest;
    postcard::from_bytes(frame).map(Some).map_err(|_| BadFrame)
}

fn all_at_once<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}
