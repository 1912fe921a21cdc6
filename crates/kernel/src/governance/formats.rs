//! The fleet's *format*: one number for all that boxes must do alike. It covers the logs' commands and the rulings on
//! them, the frames that boxes pass on for each other, and the files on a disk.
//!
//! A release behaves by the format in force in each log, and never by the newest that it knows. Only a charter command
//! raises that, so every box changes at the same entry. A box that does not know the format halts before that entry.
//!
//! The command is the custodians' amendment. But format 5 can answer wrongly, so a fleet leaves it by itself, as soon as
//! every box can follow.

use hushvault_protocol::format::Versions;

/// Those that this release knows.
pub const FORMATS: Versions = Versions {
    oldest: 5,
    newest: 7,
};

/// The first that release 0.2.0 does not know. Until it is in force a box must rule as that release did: other boxes,
/// of this release or of 0.3.0, have applied the same entries so.
pub const AFTER_0_2_0: u16 = 6;

/// The first that release 0.3.0 does not know. Until it is in force a peer may run that release, so a box must rule,
/// send and store as that does.
pub const AFTER_0_3_0: u16 = 7;

/// That of a charter which names none. A fleet of release 0.1.0 comes to it from format 4 in one planned stop.
pub(super) fn unstated() -> u16 {
    5
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the fleet has switched to format {0}, and this release knows only format {FORMATS}; install a release that knows it"
)]
pub struct LaterFormat(pub u16);

impl LaterFormat {
    pub fn unless_known(format: u16) -> Option<Self> {
        (!FORMATS.includes(format)).then_some(Self(format))
    }
}
