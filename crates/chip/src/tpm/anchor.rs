//! What a member's TPM remembers, and so what no operator can turn back.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

use hushvault_kernel::LOGS;
use hushvault_kernel::hardware::{Marks, Position};
use hushvault_kernel::releases::DatedApprovals;
use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::bus::{SLOTS, Tpm};
use super::{Bus, Root};
use crate::error::{ChipError, Result};
use crate::files::{open_plain, sync_folder};
use crate::lock;
use crate::marks::MarksFile;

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
    /// Changed only by the thread that has the bus. Neither lock is held while the TPM works.
    promises: Mutex<Promises>,
    marks: Mutex<MarksFile>,
    /// An advance has begun and not ended. It may have left a copy with the next count, which would outlast another.
    is_advancing: AtomicBool,
}

impl Anchor {
    /// Makes the TPM a member's. Sealing the root is the one step that does so.
    pub(super) fn begin(bus: Arc<Bus>, root: Root, approved: DatedApprovals) -> Result<Self> {
        let mut tpm = lock(&bus.tpm);
        for slot in tpm.slots()? {
            tpm.remove(slot.number)?;
        }
        open_marks(&bus.path, &root, tpm.counter()?)?.update(|copy| copy.lost = false)?;
        let promises = hushvault_kernel::encode(&Promises { era: 0, approved });
        for copy in COPIES {
            tpm.write_promises(copy, &key(&root), &promises, true)?;
        }
        // No other release gets the root until the counter has moved. In a fleet of the operator's own, it
        // could read this chip's identity key, and the wiped chip would then show up with that identity again.
        tpm.seal(0, bus.running, &root)?;
        drop(tpm);
        Self::resume(bus, root)
    }

    pub(super) fn resume(bus: Arc<Bus>, root: Root) -> Result<Self> {
        let tpm = &mut **lock(&bus.tpm);
        let promises = mended_promises(tpm, &key(&root))?;
        let promises = promises.ok_or_else(|| ChipError::Cleared(bus.path.clone()))?;
        let count = tpm.counter()?;
        let anchor = Self {
            bus: bus.clone(),
            promises: promises.into(),
            marks: open_marks(&bus.path, &root, count)?.into(),
            is_advancing: false.into(),
            root,
        };
        // An earlier run may have left a copy with the next count, which the operator kept. It would outlast
        // this run's first advance.
        anchor.advance_to(tpm, count + 1)?;
        anchor.fit_slots(tpm)?;
        Ok(anchor)
    }

    pub fn marks(&self) -> Marks {
        let era = lock(&self.promises).era;
        Marks {
            era,
            logs: lock(&self.marks).current().marks.logs,
        }
    }

    pub fn has_lost_marks(&self) -> bool {
        lock(&self.marks).current().lost
    }

    pub fn approved(&self) -> DatedApprovals {
        lock(&self.promises).approved.clone()
    }

    /// It calls the TPM only for a new era.
    pub fn raise(&self, marks: Marks) -> Result<()> {
        if marks.era > lock(&self.promises).era {
            let tpm = &mut **lock(&self.bus.tpm);
            self.promise(tpm, |promises| promises.era = marks.era)?;
        }
        lock(&self.marks).raise(marks)
    }

    /// After this, no copy of the marks from before the call is believed. Once one has failed, all do until a restart.
    pub fn advance(&self) -> Result<()> {
        let tpm = &mut **lock(&self.bus.tpm);
        if self.is_advancing.swap(true, SeqCst) {
            return Err(ChipError::Disturbed("counter"));
        }
        let count = lock(&self.marks).current().count;
        self.advance_to(tpm, count + 1)?;
        self.is_advancing.store(false, SeqCst);
        Ok(())
    }

    /// Lost marks count again once they have passed `committed`, which must cover all that the box's earlier
    /// incarnations helped to commit.
    pub fn regain_marks(&self, committed: [Position; LOGS]) -> Result<bool> {
        let mut marks = lock(&self.marks);
        let passed = (0..LOGS).all(|log| marks.current().marks.logs[log] >= committed[log]);
        if passed {
            marks.update(|copy| copy.lost = false)?;
        }
        Ok(passed)
    }

    /// Follows an amendment, unless the chip knows a later one. It fails if that retires the running release.
    pub fn approve(&self, approved: DatedApprovals) -> Result<()> {
        let tpm = &mut **lock(&self.bus.tpm);
        if approved.serial > self.approved().serial {
            self.promise(tpm, |promises| promises.approved = approved)?;
        }
        self.fit_slots(tpm)
    }

    fn advance_to(&self, tpm: &mut dyn Tpm, count: u64) -> Result<()> {
        lock(&self.marks).update(|copy| copy.count = count)?;
        if tpm.increment()? != count {
            return Err(ChipError::Disturbed("counter"));
        }
        Ok(())
    }

    fn promise(&self, tpm: &mut dyn Tpm, change: impl FnOnce(&mut Promises)) -> Result<()> {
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
    fn fit_slots(&self, tpm: &mut dyn Tpm) -> Result<()> {
        let approvals = self.approved().approvals;
        let (mut slots, unwritten): (Vec<_>, Vec<_>) =
            tpm.slots()?.into_iter().partition(|slot| slot.written);
        unwritten
            .iter()
            .try_for_each(|slot| tpm.remove(slot.number))?;
        let mut free = (0..SLOTS).filter(|number| slots.iter().all(|slot| slot.number != *number));
        let releases = Vec::from_iter(approvals.releases.iter().map(|it| it.measurement));
        for &release in &releases {
            if !slots.iter().any(|slot| slot.is_for(release)) {
                let slot = free.next().ok_or(ChipError::Disturbed("slots"))?;
                tpm.seal(slot, release, &self.root)?;
            }
        }
        slots.retain(|slot| !releases.iter().any(|release| slot.is_for(*release)));
        // Ours goes last, or a power cut could leave another retired release's behind.
        slots.sort_by_key(|slot| slot.is_for(self.bus.running));
        slots.iter().try_for_each(|slot| tpm.remove(slot.number))?;
        if approvals.cover(self.bus.running) {
            Ok(())
        } else {
            Err(ChipError::Retired(self.bus.running))
        }
    }
}

fn open_marks(chip: &Path, root: &Root, count: u64) -> Result<MarksFile> {
    let path = chip.with_added_extension("marks");
    let file = open_plain(&path, OFlags::RDWR | OFlags::CREATE).map_err(ChipError::at(&path))?;
    sync_folder(&path).map_err(ChipError::at(&path))?;
    MarksFile::new(&path, file, &root.derive("hushvault 1 tpm marks"), count)
}

fn key(root: &Root) -> Zeroizing<[u8; 32]> {
    root.derive("hushvault 1 tpm promises")
}

/// The later of the two copies. The other is brought up to it, or the operator could remove the later one.
fn mended_promises(tpm: &mut dyn Tpm, key: &[u8; 32]) -> Result<Option<Promises>> {
    let mut found = Vec::new();
    for copy in COPIES {
        let bytes = tpm.read_promises(copy, key)?;
        found.push(bytes.and_then(|bytes| postcard::from_bytes::<Promises>(&bytes).ok()));
    }
    let date = |one: &&Promises| (one.era, one.approved.serial);
    let Some(latest) = found.iter().flatten().max_by_key(date) else {
        return Ok(None);
    };
    for (copy, old) in COPIES.into_iter().zip(&found) {
        if old.as_ref() != Some(latest) {
            tpm.write_promises(copy, key, &hushvault_kernel::encode(latest), old.is_none())?;
        }
    }
    Ok(Some(latest.clone()))
}
