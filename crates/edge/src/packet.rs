//! Between phone and gateway. The bytes are the same in a datagram and in the body of an HTTP message.
//!
//! ```text
//! packet   2 ‖ pass ‖ call id ‖ box ‖ index ‖ count ‖ piece of the call ‖ MAC of all that
//! reply    2 ‖ call id ‖ (0 ‖ sealed answer | 1 ‖ hint ‖ perhaps a wait)
//! ```

use std::hash::{Hash, Hasher};
use std::time::Duration;

use hushvault_protocol::envelope::MAX_CALL;
use hushvault_protocol::format::Format;
use hushvault_protocol::public_bytes;
use hushvault_protocol::symmetric::mac;
use hushvault_protocol::wire::{Hint, Reply};
use subtle::ConstantTimeEq;

use crate::pass::{Credentials, Pass, PassKey};

/// Where a gateway takes a `POST` of one packet, and answers 200 with one reply.
pub const PATH: &str = "/v2/call";
/// Every path on the internet carries this much without fragments, as QUIC also assumes.
pub const MAX_DATAGRAM: usize = 1200;
pub const MAX_PACKET: usize = HEADER + MAX_CALL + MAC;
pub const MAX_PIECES: u8 = MAX_CALL.div_ceil(MAX_PIECE) as u8;

const VERSION: u8 = 2;
const HEADER: usize = 28;
const MAC: usize = 16;
const MAX_PIECE: usize = MAX_DATAGRAM - HEADER - MAC;
const ANY_BOX: u8 = 255;
/// In place of a seat: any box, for a call that has been told to wait.
pub const RETURNED: u8 = 254;
/// A gateway that has told a call to wait this long may ignore its datagrams when it returns, if there is still no room.
pub const LONG_WAIT: Duration = Duration::from_millis(500);
/// The libraries of release 0.1.0 take no reply with a wait in it, so only an id that begins thus gets one.
const TAKES_WAITS: [u8; 2] = *b"wt";
const WAIT_STEP: Duration = Duration::from_millis(20);

/// Where a packet's fields begin, for sorting in the operating system.
pub mod layout {
    pub const ID: usize = BOX - size_of::<super::CallId>();
    pub const BOX: usize = PIECE - 3;
    pub const COUNT: usize = PIECE - 1;
    pub const PIECE: usize = super::HEADER;
    pub const END_OF_PROBE: usize = PIECE + super::MAC;
}

public_bytes! {
    /// Chosen at random by the phone. With the pass, it tells a gateway which packets are copies of one call.
    CallId, 8
}

impl CallId {
    /// An id whose `overload` says for how long.
    pub fn taking_waits([a, b, c, d, e, f]: [u8; 6]) -> Self {
        Self([TAKES_WAITS[0], TAKES_WAITS[1], a, b, c, d, e, f])
    }

    /// Of a packet that may be cut off after its header.
    pub fn in_header(bytes: &[u8]) -> Option<Self> {
        let header = bytes.first_chunk::<HEADER>()?;
        header[layout::ID..].first_chunk().copied().map(Self)
    }
}

/// What the packets of one call have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label {
    pub pass: Pass,
    pub id: CallId,
    /// The seat of the one box that may take the call. This is for tests and probers.
    pub only_box: Option<u8>,
}

/// A gateway hashes each label a dozen times, and a derived hash would make five writes.
impl Hash for Label {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let mut bytes = [self.only_box.unwrap_or(ANY_BOX); 25];
        bytes[..16].copy_from_slice(&self.pass.0);
        bytes[16..24].copy_from_slice(&self.id.0);
        hasher.write(&bytes);
    }
}

/// Puts one call into packets.
pub struct Packer<'a> {
    pub credentials: &'a Credentials,
    pub id: CallId,
    pub only_box: Option<u8>,
}

impl Packer<'_> {
    /// For HTTP. With an empty call this is a *probe*, which the gateway itself answers with a hint.
    pub fn whole(&self, call: &[u8]) -> Vec<u8> {
        self.pack(0, 1, call)
    }

    /// The pieces are equal, so that each is longer than a reply. A gateway sends no more than it gets.
    pub fn datagrams(&self, call: &[u8]) -> Vec<Vec<u8>> {
        let count = call.len().div_ceil(MAX_PIECE).max(1);
        let piece =
            |index: usize| &call[call.len() * index / count..call.len() * (index + 1) / count];
        (0..count)
            .map(|index| self.pack(index as u8, count as u8, piece(index)))
            .collect()
    }

    fn pack(&self, index: u8, count: u8, piece: &[u8]) -> Vec<u8> {
        let Credentials { pass, key, .. } = self.credentials;
        let place = [self.only_box.unwrap_or(ANY_BOX), index, count];
        let mut packet = [
            &[VERSION],
            &pass.0[..],
            &self.id.0,
            &place,
            piece,
            &[0; MAC],
        ]
        .concat();
        let (signed, room) = packet.split_at_mut(HEADER + piece.len());
        room.copy_from_slice(&mac(key.expose(), &[signed])[..MAC]);
        packet
    }
}

/// A packet that has the right shape. Believe nothing in it before [`Self::is_under`].
pub struct Packet<'a> {
    pub label: Label,
    pub has_returned: bool,
    /// Below `count`, which is at most [`MAX_PIECES`].
    pub index: u8,
    pub count: u8,
    pub piece: &'a [u8],
    signed: &'a [u8],
    mac: &'a [u8; MAC],
}

impl<'a> Packet<'a> {
    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        let (signed, mac) = bytes
            .split_last_chunk()
            .filter(|_| bytes.len() <= MAX_PACKET)?;
        let (pass, rest) = signed.strip_prefix(&[VERSION])?.split_first_chunk()?;
        let (id, rest) = rest.split_first_chunk()?;
        let (&[only_box, index, count], piece) = rest.split_first_chunk()?;
        let has_returned = only_box == RETURNED;
        let only_box = (only_box < RETURNED).then_some(only_box);
        let label = Label {
            pass: Pass(*pass),
            id: CallId(*id),
            only_box,
        };
        (index < count && count <= MAX_PIECES).then_some(Self {
            label,
            has_returned,
            index,
            count,
            piece,
            signed,
            mac,
        })
    }

    pub fn is_under(&self, key: &PassKey) -> bool {
        mac(key.expose(), &[self.signed])[..MAC]
            .ct_eq(self.mac)
            .into()
    }
}

/// A reply as it travels to the phone.
pub trait ReplyExt: Sized {
    fn encode(&self, id: CallId) -> Vec<u8>;
    /// An `overload` then says for how long, if its id asks for that.
    fn encode_with_wait(&self, id: CallId, wait: Duration) -> Vec<u8>;
    fn decode(bytes: &[u8]) -> Option<(CallId, Self)>;
    /// Of a reply that says for how long to stay away. That is 5.1 s at most.
    fn wait_in(bytes: &[u8]) -> Option<Duration>;
}

impl ReplyExt for Reply {
    fn encode(&self, id: CallId) -> Vec<u8> {
        // Serde would copy an answer byte by byte.
        if let Self::Answer(answer) = self {
            return [&[VERSION], &id.0[..], &[0], &answer.0].concat();
        }
        postcard::to_extend(&(Format::<2>, id, self), Vec::with_capacity(16))
            .expect("our own types always serialize")
    }

    fn encode_with_wait(&self, id: CallId, wait: Duration) -> Vec<u8> {
        let mut bytes = self.encode(id);
        if *self == Self::Hint(Hint::Overload) && id.0.starts_with(&TAKES_WAITS) {
            bytes.push(wait.div_duration_f32(WAIT_STEP).round() as u8);
        }
        bytes
    }

    fn decode(bytes: &[u8]) -> Option<(CallId, Self)> {
        match postcard::take_from_bytes(bytes).ok()? {
            ((Format::<2>, id, reply), []) => Some((id, reply)),
            ((_, id, reply @ Self::Hint(Hint::Overload)), [_]) => Some((id, reply)),
            _ => None,
        }
    }

    fn wait_in(bytes: &[u8]) -> Option<Duration> {
        match postcard::take_from_bytes(bytes).ok()? {
            ((Format::<2>, CallId(_), Self::Hint(Hint::Overload)), &[steps]) => {
                Some(WAIT_STEP * steps.into())
            }
            _ => None,
        }
    }
}
