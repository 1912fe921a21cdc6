//! Frames as the host handles them. It may delay, drop, repeat or misdeliver these, and can neither read nor make one.

use bytes::Bytes;
use serde::Serialize;

use super::{Entry, Frame, Kind, LogFrame, Payload, RaftFrame};
use crate::base::{Seat, encode};
use crate::governance::keys::Keys;
use crate::governance::order::Incarnation;

/// An encoded frame. Its bytes are only for a link between chips, so getting at them takes a `Keys`.
/// That is only a token, which no host can make or name.
#[derive(Clone)]
pub struct Wire(pub(crate) Bytes);

impl Frame {
    pub fn encode(&self) -> Wire {
        Wire(encode(self).into())
    }
}

impl Wire {
    pub fn received(_: &Keys, bytes: Bytes) -> Self {
        Self(bytes)
    }

    pub fn expose(&self, _: &Keys) -> &Bytes {
        &self.0
    }

    pub fn size(&self) -> usize {
        self.0.len()
    }

    pub fn of_host(message: &impl Serialize) -> Self {
        Self(encode(&(Frame::Host, message)).into())
    }

    /// The message, if another host made it.
    pub fn for_host(&self) -> Option<&[u8]> {
        self.0.strip_prefix(&[0])
    }

    pub fn direct(parcel: Parcel) -> Self {
        Frame::Log(parcel.log, LogFrame::Raft(parcel.frame)).encode()
    }

    /// For a box that is to pass it on.
    pub fn detour(self, from: Seat, to: Seat) -> Self {
        let frame = self.0;
        Frame::Detour { from, to, frame }.encode()
    }

    pub fn relay(parcel: Parcel, to: Vec<Incarnation>) -> Self {
        Frame::Relay(parcel.log, parcel.frame, to).encode()
    }

    pub fn bundle(parcels: Vec<Parcel>) -> Self {
        Frame::Bundle(parcels.into_iter().map(|it| (it.log, it.frame)).collect()).encode()
    }
}

/// One of Raft's messages. The host may read what it needs to choose a route, and no entry.
#[derive(Clone)]
pub struct Parcel {
    pub(crate) log: u8,
    pub(crate) frame: RaftFrame,
    /// The term of the leader's commit, which only a relayed append carries.
    pub(crate) commit_term: u64,
    /// Its sender streams appends to its receiver.
    pub streams: bool,
}

impl Parcel {
    pub(crate) fn received((log, frame): (u8, RaftFrame)) -> Self {
        Self {
            log,
            commit_term: frame.commit.term,
            frame,
            streams: false,
        }
    }

    pub fn log(&self) -> usize {
        self.log.into()
    }

    pub fn from(&self) -> Incarnation {
        self.frame.from
    }

    pub fn to(&self) -> Incarnation {
        self.frame.to
    }

    pub fn is_heartbeat(&self) -> bool {
        matches!(self.frame.kind, Kind::Heartbeat)
    }

    pub fn is_acknowledgement(&self) -> bool {
        matches!(self.frame.kind, Kind::AppendResponse { reject: false, .. })
    }

    /// For an append, numbers that are equal only if one copy can stand for both.
    pub fn append(&self) -> Option<[u64; 4]> {
        let (frame, entries) = (&self.frame, self.entries()?.len() as u64);
        Some([frame.term, frame.at.index, entries, frame.commit.index])
    }

    /// Any follower may take any of its leader's appends. A heartbeat is true only of the log that it was made for.
    pub fn readdressed(&self, to: Incarnation) -> Option<Self> {
        let mut parcel = self.entries().map(|_| self.clone())?;
        (parcel.frame.to, parcel.frame.commit.term) = (to, self.commit_term);
        Some(parcel)
    }

    /// At least the length of its encoding, if it is an append or an acknowledgement.
    pub fn weight(&self) -> usize {
        let weight = |entry: &Entry| match &entry.payload {
            Payload::Batches(bytes) | Payload::Seats(bytes) => size_of::<Entry>() + bytes.len(),
        };
        let entries = self.entries().unwrap_or_default();
        2 * size_of::<RaftFrame>() + entries.iter().map(weight).sum::<usize>()
    }

    fn entries(&self) -> Option<&[Entry]> {
        match &self.frame.kind {
            Kind::Append(entries) => Some(entries),
            _ => None,
        }
    }
}
