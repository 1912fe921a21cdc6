//! The version of a format, as the first field of whatever has that format.

use serde::{Deserialize, Serialize};

/// Is written as `N`, and cannot be read from any other number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "u16", try_from = "u16")]
pub struct Format<const N: u16>;

#[derive(Debug, thiserror::Error)]
#[error(
    "it is in format {found}, and this release reads only format {known}; use the release that wrote it"
)]
pub struct UnknownFormat {
    found: u16,
    known: u16,
}

impl<const N: u16> From<Format<N>> for u16 {
    fn from(_: Format<N>) -> Self {
        N
    }
}

impl<const N: u16> TryFrom<u16> for Format<N> {
    type Error = UnknownFormat;

    fn try_from(found: u16) -> Result<Self, UnknownFormat> {
        if found == N {
            Ok(Self)
        } else {
            Err(UnknownFormat { found, known: N })
        }
    }
}
