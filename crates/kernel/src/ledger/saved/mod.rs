//! Saved tables: the ledgers as they lie in memory, so that a start need replay only the blocks that came later.
//!
//! They are only a short cut. The ledger files stay whole, and a box that cannot use its saved tables replays those.
//! They hold exactly the facts of a prefix of each log, so putting back old ones, or another box's, gains an operator
//! nothing. `vault/saving.rs` says when they are written.

mod parts;

use std::collections::VecDeque;
use std::io;

use serde::{Deserialize, Serialize};

pub(super) use self::parts::Parts;
use super::blocks::{LEDGER_FILES, Tip};
use super::charter_commands::Enacted;
use super::dates::Date;
use super::{Ledger, Totals};
use crate::base::hardware::Disk;
use crate::base::{LOGS, encode};
use crate::keys::{AccountHash, Keys, TAG, TryId};

/// Names the last saving that is whole. The one before it stays until then, so a crash costs no long replay.
const LATEST: &str = "tables";

/// One saving of all five ledgers, by its salt.
#[derive(Clone, Copy)]
pub struct SavedTables([u8; TAG]);

/// The five ledgers share one table of guesses, of which each file has a fifth. So one that was restored is of no
/// use, and would miss wrong guesses, unless all five were. Only [`SavedTables::all_or_none`] takes it out.
pub struct Restored(Option<Ledger>);

/// The first part of a file.
#[derive(Serialize, Deserialize)]
struct Summary {
    tip: Tip,
    charter_commands: Vec<Enacted>,
    dates: Vec<Date>,
    totals: Totals,
    newly_held: VecDeque<(AccountHash, TryId)>,
}

impl SavedTables {
    /// Files of two savings would forget the wrong guesses between them. So one salt means the same five ledgers.
    pub(crate) fn of(ledgers: [&Ledger; LOGS]) -> Self {
        let hash = blake3::hash(&encode(&ledgers.map(Ledger::tip)));
        Self(std::array::from_fn(|at| hash.as_bytes()[at]))
    }

    pub fn find(disk: &impl Disk) -> Option<Self> {
        Some(Self(*disk.read(LATEST, 0, TAG).ok()?.first_chunk()?))
    }

    pub fn file(self, log: u8) -> String {
        format!("tables-{log}-{:032x}", u128::from_be_bytes(self.0))
    }

    /// All five may be saved in parallel, while none of them changes.
    pub(crate) fn save(self, ledger: &Ledger, disk: &mut impl Disk, keys: &Keys) -> io::Result<()> {
        // A crash may have left half a saving behind.
        Self::end(None, ledger.log, disk)?;
        ledger.save(&mut Parts::new(&mut *disk, keys, self, ledger.log))?;
        disk.sync(&self.file(ledger.log))
    }

    /// Makes a `whole` saving the latest, and removes this log's files of all others.
    pub(crate) fn end(whole: Option<Self>, log: u8, disk: &mut impl Disk) -> io::Result<()> {
        if let Some(Self(salt)) = whole {
            disk.write(LATEST, 0, &salt)?;
            disk.sync(LATEST)?;
        }
        let latest = Self::find(disk).map(|tables| tables.file(log));
        for file in disk.list()? {
            if file.starts_with(&format!("tables-{log}")) && Some(&file) != latest.as_ref() {
                disk.remove(&file)?;
            }
        }
        Ok(())
    }

    /// For each ledger of one `Ledger::for_each_log`. They may be restored in parallel.
    pub fn restore(&self, empty: Ledger, disk: &impl Disk, keys: &Keys) -> Restored {
        let mut parts = Parts::new(disk, keys, *self, empty.log);
        Restored(empty.restore(&mut parts, disk))
    }

    /// The ledgers have yet to `load` the blocks that follow.
    pub fn all_or_none(restored: [Restored; LOGS]) -> Option<[Ledger; LOGS]> {
        restored
            .into_iter()
            .map(|Restored(ledger)| ledger)
            .collect::<Option<Vec<_>>>()?
            .try_into()
            .ok()
    }
}

impl Ledger {
    fn save(&self, parts: &mut Parts<&mut impl Disk>) -> io::Result<()> {
        // A new field must be saved, or be named here as one that follows from the others.
        let Self {
            accounts,
            guesses,
            tip,
            charter_commands,
            dates,
            totals,
            newly_held,
            log: _,
            is_lent: _,
            newly_locked: _,
            in_force: _,
            is_batch_outdated: _,
            last_tallies: _,
            found_damage: _,
            saved_bytes: _,
            lines: _,
        } = self;
        parts.write(&Summary {
            tip: tip.clone(),
            charter_commands: charter_commands.clone(),
            dates: dates.clone(),
            totals: *totals,
            newly_held: newly_held.clone(),
        })?;
        accounts.save(parts)?;
        guesses.save(parts)
    }

    fn restore<D: Disk>(mut self, parts: &mut Parts<&D>, disk: &D) -> Option<Self> {
        let Summary {
            tip,
            charter_commands,
            dates,
            totals,
            newly_held,
        } = parts.read()?;
        // A box that is ahead of its own ledger file would leave a gap in it, and could not lend those blocks.
        if !tip.head.is_on(disk, LEDGER_FILES[usize::from(self.log)]) {
            return None;
        }
        charter_commands
            .iter()
            .for_each(|(_, command)| self.in_force.apply(command));
        self.last_tallies.forget_through(tip.through);
        self.accounts.restore(parts)?;
        self.guesses.restore(parts)?;
        Some(Self {
            saved_bytes: tip.head.offset,
            tip,
            charter_commands,
            dates,
            totals,
            newly_held,
            ..self
        })
    }
}
