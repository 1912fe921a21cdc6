//! How a gateway and a box of different releases agree on their link.
//!
//! The gateway's greeting has the versions that it knows, and the box's first frame has its own. Each then takes the
//! highest that both know. A gateway sends no call before the box has spoken, so this costs no round trip.

use hushvault_protocol::format::Versions;

/// Those that this release knows.
pub const VERSIONS: Versions = Versions::only(4);

/// A gateway's first bytes.
pub const GREETING: &[u8; 16] = &greeting(VERSIONS);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "version mismatch: the other end speaks gateway link {0}, and this release {VERSIONS}; upgrade the older"
)]
pub struct Mismatch(pub Versions);

/// Twelve letters, and then the oldest and the newest version in two bytes each, big-endian.
pub const fn greeting(versions: Versions) -> [u8; 16] {
    let mut bytes = *b"hushvault gw....";
    [bytes[12], bytes[13]] = versions.oldest.to_be_bytes();
    [bytes[14], bytes[15]] = versions.newest.to_be_bytes();
    bytes
}

/// `None` if the bytes are no greeting.
pub fn versions_in(bytes: [u8; 16]) -> Option<Versions> {
    let [oldest, newest] = [12, 14].map(|at| u16::from_be_bytes([bytes[at], bytes[at + 1]]));
    Some(Versions { oldest, newest }).filter(|it| greeting(*it) == bytes)
}

/// The link's version. Both ends come to the same.
pub fn agree(theirs: Versions) -> Result<u16, Mismatch> {
    VERSIONS.agree(theirs).ok_or(Mismatch(theirs))
}
