//! How two boxes of different releases agree on a link, and what a box says of its own release.
//!
//! Each states its [`Terms`] inside TLS, with its proof that it holds the fleet's secrets, so no host can lower them.
//! Terms decide only about their own link: no box halts on another's word.

use std::collections::BTreeMap;

use hushvault_kernel::Seat;
use hushvault_kernel::formats::AFTER_0_2_0;
use hushvault_protocol::format::Versions;
use serde::{Deserialize, Serialize};

/// What a release knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Known {
    pub box_links: Versions,
    pub formats: Versions,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Terms {
    pub known: Known,
    /// The format in force, as far as the sender has heard.
    pub format: u16,
}

/// Why two releases make no link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Mismatch {
    #[error("the peer speaks link version {theirs}, and this box {ours}; upgrade the older")]
    Links { ours: Versions, theirs: Versions },
    #[error("the fleet has switched to format {0}, and this box knows only {1}; upgrade this box")]
    WeAreOld(u16, Versions),
    #[error("the fleet has switched to format {0}, and the peer knows only {1}; upgrade the peer")]
    PeerIsOld(u16, Versions),
    #[error(
        "the peer runs a release before 0.3.0, with which this one makes no link; stop every box, and upgrade them all"
    )]
    PeerIsTooOld,
}

/// For operators. Its commit and its links to gateways are the host's word.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Program {
    pub commit: String,
    #[serde(flatten)]
    pub known: Known,
    pub gateway_links: Versions,
    /// The boxes whose last hello showed a [`Mismatch`], with its words.
    pub mismatches: BTreeMap<Seat, String>,
}

impl Terms {
    /// The link's version. Both ends come to the same.
    pub fn agree(self, peer: Self) -> Result<u16, Mismatch> {
        if peer.known.formats.newest < AFTER_0_2_0 {
            return Err(Mismatch::PeerIsTooOld);
        }
        // A box that is behind names a format which the fleet has left, and must be able to catch up.
        if peer.format > self.known.formats.newest {
            return Err(Mismatch::WeAreOld(peer.format, self.known.formats));
        }
        if self.format > peer.known.formats.newest {
            return Err(Mismatch::PeerIsOld(self.format, peer.known.formats));
        }
        let (ours, theirs) = (self.known.box_links, peer.known.box_links);
        ours.agree(theirs).ok_or(Mismatch::Links { ours, theirs })
    }
}
