//! A whole saving in one call, for test fleets and tests.

use std::io;

use crate::base::LOGS;
use crate::base::hardware::Disk;
use crate::keys::Keys;
use crate::ledger::Ledger;
use crate::ledger::saved::SavedTables;

impl SavedTables {
    pub fn save_all(ledgers: [&Ledger; LOGS], disk: &mut impl Disk, keys: &Keys) -> io::Result<()> {
        let tables = Self::of(ledgers);
        let saved = (ledgers.iter()).try_for_each(|ledger| tables.save(ledger, disk, keys));
        (0..LOGS as u8)
            .try_for_each(|log| Self::end(saved.is_ok().then_some(tables), log, disk))?;
        saved
    }
}
