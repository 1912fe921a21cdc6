//! A bookmark as the text that an app stores. Every client writes the same, and `docs/protocol.md` explains the fields.
//!
//! ```text
//! entry   = kind ‖ first ‖ last ‖ name ‖ date     49 bytes; versions have 4 bytes and the date 8, big-endian
//! body    = 5 ‖ flags ‖ floor ‖ entry…            the newest first
//! receipt = hex of: body ‖ the first 4 bytes of SHA-256("hushvault v5 receipt" ‖ fleet ‖ body ‖ account)
//!
//! kind    0 a change of password, 1 a new key, 2 an erasure, 3 a reset
//! name    the try's share, or the reset's id and 16 zeros
//! date    milliseconds since 1970, or 0
//! flags   64 `unnamed`, 128 `latest`
//! ```
//!
//! Version 4 is still read. Its check has `v4`, and its body is up to ten entries of 45 bytes, the oldest first:
//! kind and flags ‖ version ‖ name ‖ date. There, 64 marks a try that was also sent against a lower version. An entry's
//! version is its `last`, and also its `first`, less one if it is marked. `latest` is the newest entry's, and ten entries
//! mean `unnamed`. The floor is 0 if there are ten, or any is a reset or marked.

use hushvault_protocol::exchange::{Binding, Share};
use hushvault_protocol::reset::ResetId;
use hushvault_protocol::{Version, text};
use sha2::{Digest, Sha256};

use super::bookmark::{Bookmark, Sent, Write};

const FORMAT: u8 = 5;
const LATEST: u8 = 128;
const UNNAMED: u8 = 64;
/// What that bit meant in version 4: the try may have been counted on a lower version than its entry's.
const RESENT_IN_4: u8 = 64;
const MOST_ENTRIES_IN_4: usize = 10;

impl Bookmark {
    pub fn receipt(&self, binding: &Binding) -> String {
        let flags = LATEST * u8::from(self.is_latest) + UNNAMED * u8::from(self.has_unnamed);
        let mut body = [&[FORMAT, flags][..], &u32::from(self.floor).to_be_bytes()].concat();
        body.extend(self.writes().flat_map(Sent::entry));
        hex::encode(&body) + &hex::encode(check(FORMAT, &body, binding))
    }

    pub fn parse(receipt: &str, binding: &Binding) -> Option<Self> {
        let bytes = hex::decode(text::word(receipt)).ok()?;
        let (body, given) = bytes.split_last_chunk()?;
        match body {
            [FORMAT, flags, rest @ ..] if *given == check(FORMAT, body, binding) => {
                let (floor, entries) = rest.split_first_chunk()?;
                let ([last, earlier @ ..], []) = entries.as_chunks() else {
                    return None;
                };
                Some(Self {
                    sent: Sent::parse(last)?,
                    earlier: Option::from_iter(earlier.iter().rev().map(Sent::parse))?,
                    floor: version(floor)?,
                    has_unnamed: flags & UNNAMED != 0,
                    is_latest: flags & LATEST != 0,
                })
            }
            _ if *given == check(4, body, binding) => Self::from_version_4(body),
            _ => None,
        }
    }

    /// That was a list of writes, the oldest first: kind and flags, highest version, name, and a time.
    fn from_version_4(body: &[u8]) -> Option<Self> {
        let (entries, []) = body.as_chunks::<45>() else {
            return None;
        };
        let mut earlier: Option<Self> = None;
        for [flags, rest @ ..] in entries {
            let (last, rest) = rest.split_first_chunk()?;
            let (name, date) = rest.split_first_chunk()?;
            let (last, write) = (version(last)?, write(flags % RESENT_IN_4, name)?);
            let is_resent = flags & RESENT_IN_4 != 0;
            // It did not say where a reset began, and a full list may have dropped a write.
            let has_unnamed = entries.len() >= MOST_ENTRIES_IN_4;
            let has_floor = !is_resent && !matches!(write, Write::Reset(_)) && !has_unnamed;
            let entry = Self {
                floor: if has_floor { last } else { 0 },
                has_unnamed,
                is_latest: flags & LATEST != 0,
                ..Self::new(Sent {
                    write,
                    first: last.saturating_sub(is_resent.into()),
                    last,
                    date: u64::from_be_bytes(*date.first_chunk()?),
                })
            };
            earlier = Some(entry.after(earlier));
        }
        earlier
    }
}

impl Sent {
    fn entry(&self) -> Vec<u8> {
        let (kind, name) = match self.write {
            Write::Password(share) => (0, share.0),
            Write::Key(share) => (1, share.0),
            Write::Erasure(share) => (2, share.0),
            Write::Reset(id) => (3, std::array::from_fn(|at| *id.0.get(at).unwrap_or(&0))),
        };
        let [first, last] = [self.first, self.last].map(|it| u32::from(it).to_be_bytes());
        [&[kind][..], &first, &last, &name, &self.date.to_be_bytes()].concat()
    }

    fn parse([kind, rest @ ..]: &[u8; 49]) -> Option<Self> {
        let (first, rest) = rest.split_first_chunk()?;
        let (last, rest) = rest.split_first_chunk()?;
        let (name, date) = rest.split_first_chunk()?;
        Some(Self {
            write: write(*kind, name)?,
            first: version(first)?,
            last: version(last)?,
            date: u64::from_be_bytes(*date.first_chunk()?),
        })
    }
}

fn version(bytes: &[u8; 4]) -> Option<Version> {
    u32::from_be_bytes(*bytes).try_into().ok()
}

fn write(kind: u8, name: &[u8; 32]) -> Option<Write> {
    match kind {
        0 => Some(Write::Password(Share(*name))),
        1 => Some(Write::Key(Share(*name))),
        2 => Some(Write::Erasure(Share(*name))),
        3 if name.ends_with(&[0; 16]) => Some(Write::Reset(ResetId(*name.first_chunk()?))),
        _ => None,
    }
}

/// A receipt that is mistyped, or another account's, would hear that its write never took effect.
fn check(format: u8, body: &[u8], Binding { fleet, account }: &Binding) -> [u8; 4] {
    let hash = Sha256::new()
        .chain_update(format!("hushvault v{format} receipt"))
        .chain_update(fleet.0)
        .chain_update(body)
        .chain_update(account.as_str())
        .finalize();
    std::array::from_fn(|at| hash[at])
}
