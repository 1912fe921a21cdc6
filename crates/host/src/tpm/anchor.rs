//! What a member's TPM remembers, and so what no operator can turn back.

use std::path::Path;
use std::sync::{Arc, Mutex};

use hushvault_kernel::LOGS;
use hushvault_kernel::hardware::{Marks, Position};
use hushvault_kernel::releases::{DatedApprovals, Measurement};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::bus::{Bus, SLOTS, Tpm};
use super::marks::MarksFile;
use super::{Root, TpmError};
use crate::lock;

/// A power cut may destroy the very place in a TPM that is being written, so the promises are kept twice.
const COPIES: [u8; 2] = [0, 1];

/// They change so seldom that the TPM itself can keep them. Both only rise.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Promises {
    /// A chip that forgot it could accept an order, and then acknowledge a commit that the order's copy lacks.
    era: u32,
    /// A box that forgot them would seal the root to a retired release again, on the word of an old disk.
    approved: DatedApprovals,
}

pub struct Anchor {
    bus: Arc<Bus>,
    root: Root,
    running: Measurement,
    /// Changed only by the thread that has the bus. Neither lock is held while the TPM works.
    promises: Mutex<Promises>,
    marks: Mutex<MarksFile>,
}

impl Anchor {
    /// Makes the TPM a member's. Sealing the root is the one step that does so.
    pub(super) fn begin(
        bus: Arc<Bus>,
        chip: &Path,
        root: Root,
        running: Measurement,
        approved: DatedApprovals,
    ) -> Result<Self, TpmError> {
        bus.with(|tpm| {
            tpm.slots()?
                .iter()
                .try_for_each(|slot| tpm.remove(slot.number))?;
            MarksFile::open(chip, &root, tpm.counter()?)?.update(|copy| copy.lost = false)?;
            let promises = hushvault_kernel::encode(&Promises { era: 0, approved });
            COPIES
                .iter()
                .try_for_each(|copy| tpm.write_promises(*copy, &key(&root), &promises, true))?;
            // No other release gets the root until the counter has moved. In a fleet of the operator's own, it
            // could read this chip's identity key, and the wiped chip would then show up with that identity again.
            tpm.seal(0, running, &root)
        })?;
        Self::resume(bus, chip, root, running)
    }

    pub(super) fn resume(
        bus: Arc<Bus>,
        chip: &Path,
        root: Root,
        running: Measurement,
    ) -> Result<Self, TpmError> {
        let (promises, count) = bus.with(|tpm| {
            let promises =
                mended_promises(tpm, &key(&root))?.ok_or_else(|| TpmError::Cleared(chip.into()))?;
            Ok((promises, tpm.counter()?))
        })?;
        let marks = MarksFile::open(chip, &root, count)?.into();
        let anchor = Self {
            bus,
            root,
            running,
            promises: promises.into(),
            marks,
        };
        anchor.bus.with(|tpm| {
            // An earlier run may have left a copy with the next count, which the operator kept. It would outlast
            // this run's first advance.
            anchor.advance_to(tpm, count + 1)?;
            anchor.fit_slots(tpm)
        })?;
        Ok(anchor)
    }

    pub fn marks(&self) -> Marks {
        let era = lock(&self.promises).era;
        Marks {
            era,
            logs: lock(&self.marks).current().logs,
        }
    }

    pub fn has_lost_marks(&self) -> bool {
        lock(&self.marks).current().lost
    }

    pub fn approved(&self) -> DatedApprovals {
        lock(&self.promises).approved.clone()
    }

    /// It calls the TPM only for a new era.
    pub fn raise(&self, marks: Marks) -> Result<(), TpmError> {
        if marks.era > lock(&self.promises).era {
            self.bus
                .with(|tpm| self.promise(tpm, |promises| promises.era = marks.era))?;
        }
        lock(&self.marks).update(|copy| {
            copy.logs = std::array::from_fn(|log| copy.logs[log].max(marks.logs[log]))
        })
    }

    /// After this, no copy of the marks from before the call is believed.
    pub fn advance(&self) -> Result<(), TpmError> {
        self.bus.with(|tpm| {
            let count = lock(&self.marks).current().count;
            self.advance_to(tpm, count + 1)
        })
    }

    /// Lost marks count again once they have passed `committed`, which must cover all that the box's earlier
    /// incarnations helped to commit.
    pub fn regain_marks(&self, committed: [Position; LOGS]) -> Result<bool, TpmError> {
        let mut marks = lock(&self.marks);
        let passed = marks
            .current()
            .logs
            .iter()
            .zip(committed)
            .all(|(mark, committed)| *mark >= committed);
        if passed {
            marks.update(|copy| copy.lost = false)?;
        }
        Ok(passed)
    }

    /// Follows an amendment, unless the chip knows a later one. It fails if that retires the running release.
    pub fn approve(&self, approved: DatedApprovals) -> Result<(), TpmError> {
        self.bus.with(|tpm| {
            if approved.serial > self.approved().serial {
                self.promise(tpm, |promises| promises.approved = approved)?;
            }
            self.fit_slots(tpm)
        })
    }

    fn advance_to(&self, tpm: &mut dyn Tpm, count: u64) -> Result<(), TpmError> {
        lock(&self.marks).update(|copy| copy.count = count)?;
        if tpm.increment()? != count {
            return Err(TpmError::Disturbed("counter"));
        }
        Ok(())
    }

    fn promise(
        &self,
        tpm: &mut dyn Tpm,
        change: impl FnOnce(&mut Promises),
    ) -> Result<(), TpmError> {
        let mut promises = lock(&self.promises).clone();
        change(&mut promises);
        let bytes = hushvault_kernel::encode(&promises);
        COPIES
            .iter()
            .try_for_each(|copy| tpm.write_promises(*copy, &key(&self.root), &bytes, false))?;
        *lock(&self.promises) = promises;
        Ok(())
    }

    /// Leaves the root in one slot for each approved release, and nowhere else. A retired release then has nothing
    /// to present to the TPM: no sealed blob or signed policy ever left it. New slots come first, so that a power
    /// cut leaves some release that can finish the work.
    fn fit_slots(&self, tpm: &mut dyn Tpm) -> Result<(), TpmError> {
        let approvals = self.approved().approvals;
        let (mut slots, unwritten): (Vec<_>, Vec<_>) =
            tpm.slots()?.into_iter().partition(|slot| slot.written);
        unwritten
            .iter()
            .try_for_each(|slot| tpm.remove(slot.number))?;
        let mut free = (0..SLOTS).filter(|number| slots.iter().all(|slot| slot.number != *number));
        for release in approvals.releases.iter().map(|release| release.measurement) {
            if !slots.iter().any(|slot| slot.is_for(release)) {
                tpm.seal(
                    free.next().ok_or(TpmError::Disturbed("slots"))?,
                    release,
                    &self.root,
                )?;
            }
        }
        slots.retain(|slot| {
            !approvals
                .releases
                .iter()
                .any(|release| slot.is_for(release.measurement))
        });
        // Ours goes last, or a power cut could leave another retired release's behind.
        slots.sort_by_key(|slot| slot.is_for(self.running));
        slots.iter().try_for_each(|slot| tpm.remove(slot.number))?;
        if approvals.cover(self.running) {
            Ok(())
        } else {
            Err(TpmError::Retired(self.running))
        }
    }
}

fn key(root: &Root) -> Zeroizing<[u8; 32]> {
    root.derive("hushvault 1 tpm promises")
}

/// The later of the two copies. The other is brought up to it, or the operator could remove the later one.
fn mended_promises(tpm: &mut dyn Tpm, key: &[u8; 32]) -> Result<Option<Promises>, TpmError> {
    let mut found = Vec::new();
    for copy in COPIES {
        found.push(
            tpm.read_promises(copy, key)?
                .and_then(|bytes| postcard::from_bytes::<Promises>(&bytes).ok()),
        );
    }
    let Some(latest) = found
        .iter()
        .flatten()
        .max_by_key(|one| (one.era, one.approved.serial))
    else {
        return Ok(None);
    };
    for (copy, old) in COPIES
        .into_iter()
        .zip(&found)
        .filter(|(_, old)| old.as_ref() != Some(latest))
    {
        tpm.write_promises(copy, key, &hushvault_kernel::encode(latest), old.is_none())?;
    }
    Ok(Some(latest.clone()))
}
