//! The versions of formats and links. `docs/upgrading.md` has the table of them, and `CONTRIBUTING.md` the rules
//! for changing one.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Is written as `N`, and cannot be read from any other number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "u16", try_from = "u16")]
pub struct Format<const N: u16>;

/// All the versions of one format or link that a release knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    pub oldest: u16,
    pub newest: u16,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "it is in format {found}, and this release reads only format {known}; use a release that reads it, as `--version` shows"
)]
pub struct UnknownFormat {
    found: u16,
    known: Versions,
}

impl<const N: u16> From<Format<N>> for u16 {
    fn from(_: Format<N>) -> Self {
        N
    }
}

impl<const N: u16> TryFrom<u16> for Format<N> {
    type Error = UnknownFormat;

    fn try_from(found: u16) -> Result<Self, UnknownFormat> {
        Versions::only(N).check(found).map(|()| Self)
    }
}

impl Versions {
    pub const fn only(version: u16) -> Self {
        Self {
            oldest: version,
            newest: version,
        }
    }

    pub fn includes(self, version: u16) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }

    pub fn check(self, found: u16) -> Result<(), UnknownFormat> {
        let unknown = UnknownFormat { found, known: self };
        self.includes(found).then_some(()).ok_or(unknown)
    }

    /// The highest that both know.
    pub fn agree(self, other: Self) -> Option<u16> {
        Some(self.newest.min(other.newest)).filter(|it| self.includes(*it) && other.includes(*it))
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.oldest == self.newest {
            true => write!(f, "{}", self.newest),
            false => write!(f, "{}-{}", self.oldest, self.newest),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_releases_agree_on_the_highest_version_that_both_know() {
        let all =
            || (0..5).flat_map(|oldest| (0..5).map(move |newest| Versions { oldest, newest }));
        for (a, b) in all().flat_map(|a| all().map(move |b| (a, b))) {
            let highest = (0..5).rfind(|it| a.includes(*it) && b.includes(*it));
            assert_eq!(a.agree(b), highest, "{a} and {b}");
        }
    }
}
