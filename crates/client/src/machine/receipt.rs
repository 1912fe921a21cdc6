//! The writing tries and the resets that are not settled, in a form that may outlive the app's process.
//!
//! Nothing here is secret. A share tells nothing of its password without `x`, which stays in memory.

use hushvault_protocol::exchange::{Binding, Share};
use hushvault_protocol::reset::ResetId;
use hushvault_protocol::wire::Purpose;
use hushvault_protocol::{GUESSES, Version};
use sha2::{Digest, Sha256};

use crate::News;

const ENTRY: usize = 45;
const CHECK: usize = 4;
const LATEST: u8 = 128;
const RESENT: u8 = 64;

/// What a try replaces, if its password is right. Or else the entry is a reset's.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Password,
    Key,
    Erasure,
    Reset,
}

#[derive(Clone, Copy)]
pub struct Entry {
    pub kind: Kind,
    /// The app has asked for no other write since, so this is the one that it asks about.
    pub is_latest: bool,
    /// The highest that it was sent against.
    pub version: Version,
    /// It has replaced no earlier one. A reset goes from version to version with no recall, so this may be lower.
    pub earliest: Version,
    /// This try may have been counted on a lower version than `version`.
    pub is_resent: bool,
    pub share: Share,
    /// When the last call that sent it began. This is how the app knows it.
    pub called_at: u64,
}

impl Entry {
    pub fn recall(&self) -> Purpose {
        match self.kind {
            Kind::Reset => {
                Purpose::RecallReset(ResetId(std::array::from_fn(|at| self.share.0[at])))
            }
            _ => Purpose::Recall(self.share),
        }
    }
}

/// What a reset's entry has in place of a share.
pub fn padded(id: ResetId) -> Share {
    Share(std::array::from_fn(|at| *id.0.get(at).unwrap_or(&0)))
}

/// The oldest first.
#[derive(Clone, Default)]
pub struct Receipt(Vec<Entry>);

impl Receipt {
    pub fn newest_first(&self) -> impl Iterator<Item = Entry> {
        self.0.iter().rev().copied()
    }

    pub fn has_latest(&self) -> bool {
        self.0.iter().any(|entry| entry.is_latest)
    }

    /// The app has asked for a write that is none of these.
    pub fn unmark(&mut self) {
        self.0.iter_mut().for_each(|old| old.is_latest = false);
    }

    /// A write is about to leave. An enrollment or a deletion has no entry.
    pub fn note(&mut self, entry: Option<Entry>) {
        self.unmark();
        if let Some(entry) = entry {
            self.remove(entry.share);
            self.0.push(entry);
            self.trim();
        }
    }

    pub fn remove(&mut self, share: Share) -> Option<Entry> {
        self.0.extract_if(.., |entry| entry.share == share).next()
    }

    /// The account is at this version, and that write has had no effect. Whether it still may.
    pub fn keep_if_alive(&mut self, share: Share, version: Version) -> bool {
        self.0
            .retain(|entry| entry.share != share || entry.version >= version);
        let alive = self.0.iter_mut().find(|entry| entry.share == share);
        alive.map(|entry| entry.earliest = version).is_some()
    }

    /// Takes out the writes that have taken effect. They did so in the order in which they last left.
    pub fn take_news(&mut self, done: &[Share]) -> News {
        let mut news = News::default();
        for entry in std::mem::take(&mut self.0) {
            if !done.contains(&entry.share) {
                self.0.push(entry);
                continue;
            }
            match entry.kind {
                Kind::Password | Kind::Reset => news.password_set_at = Some(entry.called_at),
                Kind::Key => news.has_new_key = true,
                Kind::Erasure => news = News::default(),
            }
            // No earlier one that was made against its version or a lower one matters any more. But it may have been
            // sent once more under the version that it made, which a later write can still replace.
            self.0.retain(|earlier| earlier.version > entry.version);
        }
        news
    }

    /// Adds the entries of an earlier receipt that this one lacks.
    pub fn add(&mut self, Self(mut earlier): Self) {
        let has_latest = self.has_latest();
        earlier.retain(|entry| self.0.iter().all(|own| own.share != entry.share));
        earlier
            .iter_mut()
            .for_each(|it| it.is_latest &= !has_latest);
        self.0.splice(..0, earlier);
        self.0.sort_by_key(|entry| entry.is_latest);
        self.trim();
    }

    fn trim(&mut self) {
        self.0.drain(..self.0.len().saturating_sub(GUESSES.into()));
    }

    /// There is none if every write is settled.
    pub fn text(&self, binding: &Binding) -> Option<String> {
        let mut bytes = Vec::new();
        for entry in &self.0 {
            let flags = LATEST * u8::from(entry.is_latest) + RESENT * u8::from(entry.is_resent);
            bytes.push(entry.kind as u8 + flags);
            bytes.extend(u32::from(entry.version).to_be_bytes());
            bytes.extend(entry.share.0);
            bytes.extend(entry.called_at.to_be_bytes());
        }
        (!bytes.is_empty()).then(|| hex::encode(&bytes) + &hex::encode(check(&bytes, binding)))
    }

    pub fn parse(text: &str, binding: &Binding) -> Option<Self> {
        let bytes = hex::decode(text).ok()?;
        let (body, given) = bytes.split_last_chunk()?;
        let (entries @ [_, ..], []) = body.as_chunks::<ENTRY>() else {
            return None;
        };
        if *given != check(body, binding) || entries.len() > GUESSES.into() {
            return None;
        }
        let entry = |&[flags, a, b, c, d, ref rest @ ..]: &[u8; ENTRY]| {
            let (share, called_at) = (rest.first_chunk()?, rest.last_chunk()?);
            let kinds = [Kind::Password, Kind::Key, Kind::Erasure, Kind::Reset];
            let kind = *kinds.get(usize::from(flags % RESENT))?;
            let version = u32::from_be_bytes([a, b, c, d]).try_into().ok()?;
            // No answer would settle such an entry.
            if kind == Kind::Reset && !share.ends_with(&[0; 16]) {
                return None;
            }
            Some(Entry {
                kind,
                is_latest: flags >= LATEST,
                version,
                earliest: if kind == Kind::Reset { 0 } else { version },
                is_resent: flags & RESENT != 0,
                share: Share(*share),
                called_at: u64::from_be_bytes(*called_at),
            })
        };
        entries.iter().map(entry).collect::<Option<_>>().map(Self)
    }
}

/// A receipt that is mistyped, or another account's, would hear that its write never took effect.
fn check(entries: &[u8], Binding { fleet, account }: &Binding) -> [u8; CHECK] {
    let hash = Sha256::new()
        .chain_update(b"hushvault v4 receipt")
        .chain_update(fleet.0)
        .chain_update(entries)
        .chain_update(account.as_str())
        .finalize();
    std::array::from_fn(|at| hash[at])
}
