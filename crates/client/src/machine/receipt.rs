//! A bookmark as the text that an app stores. `docs/protocol.md` has the format.

use hushvault_protocol::exchange::{Binding, Share};
use hushvault_protocol::reset::ResetId;
use hushvault_protocol::{Version, text};
use sha2::{Digest, Sha256};

use super::bookmark::{Bookmark, Write};

const FORMAT: u8 = 5;
const LATEST: u8 = 128;
const OTHERS: u8 = 64;
/// What that bit meant in version 4: the try may have been counted on a lower version than its entry's.
const RESENT_IN_4: u8 = 64;
const MOST_ENTRIES_IN_4: usize = 10;

impl Bookmark {
    pub fn receipt(&self, binding: &Binding) -> String {
        let (kind, name) = match self.write {
            Write::Password(share) => (0, share.0),
            Write::Key(share) => (1, share.0),
            Write::Erasure(share) => (2, share.0),
            Write::Reset(id) => (3, std::array::from_fn(|at| *id.0.get(at).unwrap_or(&0))),
        };
        let flags = LATEST * u8::from(self.is_latest) + OTHERS * u8::from(self.has_others);
        let versions = [self.floor, self.first, self.last].map(|it| u32::from(it).to_be_bytes());
        let body = [&[FORMAT, kind + flags], versions.as_flattened(), &name].concat();
        hex::encode(&body) + &hex::encode(check(FORMAT, &body, binding))
    }

    pub fn parse(receipt: &str, binding: &Binding) -> Option<Self> {
        let bytes = hex::decode(text::word(receipt)).ok()?;
        let (body, given) = bytes.split_last_chunk()?;
        match body {
            [FORMAT, flags, rest @ ..] if *given == check(FORMAT, body, binding) => {
                let (versions, name) = rest.split_last_chunk()?;
                let ([floor, first, last], []) = versions.as_chunks() else {
                    return None;
                };
                Some(Self {
                    write: write(*flags, name)?,
                    floor: version(floor)?,
                    first: version(first)?,
                    last: version(last)?,
                    has_others: flags & OTHERS != 0,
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
            let (last, write) = (version(last)?, write(*flags, rest.first_chunk()?)?);
            let is_resent = flags & RESENT_IN_4 != 0;
            // It did not say where a reset began, and a full list may have dropped a write.
            let has_floor = !is_resent
                && !matches!(write, Write::Reset(_))
                && entries.len() < MOST_ENTRIES_IN_4;
            let entry = Self {
                write,
                floor: if has_floor { last } else { 0 },
                first: last.saturating_sub(is_resent.into()),
                last,
                has_others: false,
                is_latest: flags & LATEST != 0,
            };
            earlier = Some(entry.after(earlier));
        }
        earlier
    }
}

fn version(bytes: &[u8; 4]) -> Option<Version> {
    u32::from_be_bytes(*bytes).try_into().ok()
}

fn write(flags: u8, name: &[u8; 32]) -> Option<Write> {
    match flags % OTHERS {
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
