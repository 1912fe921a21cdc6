//! How far a reader has come, as one word.

use anyhow::{Context, Result, ensure};
use hushvault_kernel::LOGS;
use hushvault_kernel::hardware::Position;
use hushvault_protocol::symmetric::mac;
use hushvault_protocol::{FleetId, text};

/// The last entry that has been read of each log. It is good at every box of its fleet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cursor(pub(super) [Position; LOGS]);

impl Cursor {
    /// Before every event.
    pub const FOUNDING: Self = Self([Position::GENESIS; LOGS]);

    pub fn print(self, fleet: FleetId) -> String {
        let entries = hushvault_kernel::encode(&self.0);
        hex::encode([&entries[..], &checksum(fleet, &entries)].concat())
    }

    pub fn parse(word: &str, fleet: FleetId) -> Result<Self> {
        let advice = "this is not a cursor; give one that `hushvault events` printed";
        let bytes = hex::decode(text::word(word)).ok().context(advice)?;
        let (entries, sum) = bytes.split_last_chunk().context(advice)?;
        ensure!(
            *sum == checksum(fleet, entries),
            "the cursor is damaged, or is another fleet's; leave it out to read all that the boxes keep"
        );
        postcard::from_bytes(entries).ok().map(Self).context(advice)
    }
}

fn checksum(fleet: FleetId, entries: &[u8]) -> [u8; 4] {
    let sum = mac(&fleet.0, &[b"hushvault v1 cursor", entries]);
    std::array::from_fn(|at| sum[at])
}
