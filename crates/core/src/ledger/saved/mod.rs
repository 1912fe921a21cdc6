//! Saved tables: the ledgers as they lie in memory, so that a start need replay only the blocks that came later.
//!
//! They are only a short cut. The ledger files stay whole, and a box that cannot use its saved tables replays those.
//! They are written from ledgers that have just been loaded and that no log is feeding, so they hold exactly the
//! facts of a prefix of each file. Putting back old ones, or another box's, therefore gains an operator nothing.

mod parts;

use std::collections::VecDeque;
use std::io;

use serde::{Deserialize, Serialize};

pub(super) use self::parts::Parts;
use super::blocks::Tip;
use super::charter_commands::Enacted;
use super::{Ledger, Totals};
use crate::base::hardware::Disk;
use crate::base::{LOGS, encode};
use crate::keys::{AccountHash, Keys, TryId};

const FILES: [&str; LOGS] = ["tables-0", "tables-1", "tables-2", "tables-3", "tables-4"];

/// Each file begins with it.
type Salt = [u8; 32];

/// One saving of all five ledgers.
pub struct SavedTables(Salt);

/// The five ledgers share one table of guesses, of which each file has a fifth. So one that was restored is of no
/// use, and would miss wrong guesses, unless all five were. Only [`SavedTables::all_or_none`] takes it out.
pub struct Restored(Option<Ledger>);

/// The first part of a file.
#[derive(Serialize, Deserialize)]
struct Summary {
    tip: Tip,
    charter_commands: Vec<Enacted>,
    totals: Totals,
    newly_held: VecDeque<(AccountHash, TryId)>,
}

impl SavedTables {
    /// Replaces the disk's saved tables. After an error there are none, since half of them may have filled the disk.
    pub fn save(
        ledgers: &[Ledger; LOGS],
        disk: &mut impl Disk,
        keys: &Keys,
        entropy: [u8; 32],
    ) -> io::Result<()> {
        // Files of two savings would forget the wrong guesses between them, and a machine that is put back to an image
        // may repeat its entropy. With the heads in it, one salt means the same five ledgers.
        let heads = ledgers.each_ref().map(Ledger::head);
        let salt: Salt = blake3::keyed_hash(&entropy, &encode(&heads)).into();
        Self::remove(disk)?;
        let saved = ledgers.iter().enumerate().try_for_each(|(log, ledger)| {
            assert!(
                ledger.tip.tail.is_empty(),
                "only a block on the disk vouches for a fact's record"
            );
            disk.write(FILES[log], 0, &salt)?;
            ledger.save(&mut Parts::new(&mut *disk, keys, salt, log))?;
            disk.sync(FILES[log])
        });
        saved.or_else(|error| Self::remove(disk).and(Err(error)))
    }

    fn remove(disk: &mut impl Disk) -> io::Result<()> {
        FILES.iter().try_for_each(|file| disk.remove(file))
    }

    pub fn find(disk: &impl Disk) -> Option<Self> {
        Some(Self(
            disk.read(FILES[0], 0, size_of::<Salt>())
                .ok()?
                .try_into()
                .ok()?,
        ))
    }

    /// For each ledger of one `Ledger::for_each_log`. They may be restored in parallel.
    pub fn restore(&self, empty: Ledger, disk: &impl Disk, keys: &Keys) -> Restored {
        let mut parts = Parts::new(disk, keys, self.0, empty.log.into());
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
            totals,
            newly_held,
            log: _,
            in_force: _,
            last_tallies: _,
            found_damage: _,
            saved_bytes: _,
        } = self;
        let (tip, charter_commands, newly_held) =
            (tip.clone(), charter_commands.clone(), newly_held.clone());
        parts.write(&Summary {
            tip,
            charter_commands,
            totals: *totals,
            newly_held,
        })?;
        accounts.save(parts)?;
        guesses.save(parts)
    }

    fn restore<D: Disk>(mut self, parts: &mut Parts<&D>, disk: &D) -> Option<Self> {
        let Summary {
            tip,
            charter_commands,
            totals,
            newly_held,
        } = parts.read()?;
        // A box that is ahead of its own ledger file would leave a gap in it, and could not lend those blocks.
        if !tip.head.is_on(disk, self.log.into()) {
            return None;
        }
        charter_commands
            .iter()
            .for_each(|(_, command)| self.in_force.apply(command));
        self.last_tallies.forget_through(tip.through.index);
        self.accounts.restore(parts)?;
        self.guesses.restore(parts)?;
        Some(Self {
            saved_bytes: tip.head.offset,
            tip,
            charter_commands,
            totals,
            newly_held,
            ..self
        })
    }
}
