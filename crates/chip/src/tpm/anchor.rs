//! What a member's TPM remembers, and so what no operator can turn back.

use std::path::Path;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

use hushvault_kernel::hardware::{Marks, Recall};
use hushvault_kernel::keyring::Keyring;
use hushvault_kernel::order::OrderId;
use hushvault_kernel::releases::{DatedApprovals, Lineage};
use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::bus::{SLOTS, Tpm};
use super::keeper::{Keeper, LastWrite};
use super::keyring::SealedKeyring;
use super::{Bus, Root};
use crate::error::{ChipError, Result};
use crate::files::{distrust_the_cache, open_plain, sync_folder};
use crate::lock;
use crate::marks::{BLOCK, MarksCopy, MarksFile};

/// A power cut may destroy the very place in a TPM that is being written, so the promises are kept twice.
const COPIES: [u8; 2] = [0, 1];

/// They change so seldom that the TPM itself can keep them. They only rise.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Promises {
    /// A chip that forgot it could accept an order, and then acknowledge a commit that the order's copy lacks.
    era: u32,
    /// A box that forgot them would seal the root to a retired release again, on the word of an old disk.
    approved: DatedApprovals,
    /// The count from which the blank chip's identity came. The join is unfinished until the counter has left it.
    blank_at: u64,
    /// A chip whose owner had removed the keyring's places would take back keys that it has erased. Release 0.1.0 left
    /// zeros here.
    has_keyring: bool,
    /// The last change of custodians. An old disk would bring back those before it. Earlier releases left zeros here.
    succession: Option<OrderId>,
}

pub struct Anchor {
    bus: Arc<Bus>,
    root: Root,
    /// Changed only by the thread that has the bus. Neither lock is held while the TPM works.
    promises: Mutex<Promises>,
    marks: Mutex<LiveMarks>,
    keyring: Mutex<SealedKeyring>,
    /// The serial of the approvals that the slots were last made to fit.
    carried_out: AtomicU32,
}

struct LiveMarks {
    file: MarksFile,
    keeper: Keeper,
    /// They come from a last write, or have been regained. The keeper hears of no others.
    is_exact: bool,
    /// The TPM's.
    count: u64,
    /// The counter must pass this before the marks rise: it is the count at this start, or the last write's.
    /// Until then the TPM and the files are worth what they were, so a start that does nothing costs nothing.
    found_at: u64,
    /// An advance has begun and not ended. It may have left a copy with the next count, which would outlast another.
    is_advancing: bool,
    has_made_last_write: bool,
}

impl LiveMarks {
    /// When it returns, the change will outlive this process.
    fn change(&mut self, change: impl FnOnce(&mut MarksFile) -> Result<()>) -> Result<()> {
        self.keeper.check()?;
        change(&mut self.file)?;
        match self.is_exact {
            true => self.keeper.tell(self.file.current()),
            false => Ok(()),
        }
    }
}

impl Anchor {
    /// Makes the TPM a member's. Sealing the root is the one step that does so.
    pub(super) fn begin(bus: Arc<Bus>, root: Root, approved: DatedApprovals) -> Result<Self> {
        let mut tpm = lock(&bus.tpm);
        for slot in tpm.slots()? {
            tpm.remove(slot.number)?;
        }
        let blank_at = tpm.counter()?;
        // The chip has acknowledged nothing, and that stays true when the counter has moved once.
        let mut nothing = MarksCopy::default();
        nothing.count = blank_at + 1;
        LastWrite::of(&root).make(&mut **tpm, &nothing, true)?;
        let promises = hushvault_kernel::encode(&Promises {
            era: 0,
            approved,
            blank_at,
            has_keyring: false,
            succession: None,
        });
        for copy in COPIES {
            tpm.write_keyed(copy, &key(&root), &promises, true)?;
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
        let keyring = SealedKeyring::open(tpm, &bus.path, &root)?;
        if promises.has_keyring && !keyring.has_begun() {
            return Err(ChipError::Cleared(bus.path.clone()));
        }
        let mut count = tpm.counter()?;
        if count == promises.blank_at {
            count = tpm.increment()?;
        }
        let place = LastWrite::of(&root);
        let last = place.read(tpm)?.filter(|last| last.is_believed(count));
        let mut file = open_marks(&bus.path, &root, count)?;
        match last {
            Some(last) => file.update(|copy| {
                // The last write covers all that was acknowledged.
                if !copy.is_final() {
                    copy.marks = last.marks;
                }
                *copy = copy.raised(last.marks);
                (copy.count, copy.lost) = (last.count, false);
            })?,
            None => file.mend()?,
        }
        let marks = LiveMarks {
            file,
            keeper: Keeper::start(&bus.keeper, &bus.connection, &place)?,
            is_exact: last.is_some(),
            count,
            found_at: last.map_or(count, |last| last.count),
            is_advancing: false,
            has_made_last_write: false,
        };
        let anchor = Self {
            bus: bus.clone(),
            promises: promises.into(),
            marks: marks.into(),
            keyring: keyring.into(),
            carried_out: 0.into(),
            root,
        };
        anchor.note_keyring(tpm)?;
        anchor.fit_slots(tpm)?;
        Ok(anchor)
    }

    pub fn marks(&self) -> Marks {
        let era = lock(&self.promises).era;
        Marks {
            era,
            logs: lock(&self.marks).file.current().marks.logs,
        }
    }

    pub fn recall(&self) -> Recall {
        let live = lock(&self.marks);
        match live.file.current().lost {
            true => Recall::Lost,
            false if live.is_exact => Recall::Exact,
            false => Recall::Inexact,
        }
    }

    pub fn approved(&self) -> DatedApprovals {
        lock(&self.promises).approved.clone()
    }

    /// The serial of the approvals beyond which no release has the root. It lags behind `approved` while slots are erased.
    pub fn carried_out(&self) -> u32 {
        self.carried_out.load(SeqCst)
    }

    /// A retired release that is kept running must get no new key either.
    pub fn unseals_for(&self) -> u32 {
        let serial = self.carried_out();
        serial * u32::from(self.approved().approvals.cover(self.bus.running.release))
    }

    pub fn keyring(&self) -> Keyring {
        lock(&self.keyring).current.clone()
    }

    pub fn keep(&self, keyring: &Keyring) -> Result<()> {
        let tpm = &mut **lock(&self.bus.tpm);
        lock(&self.keyring).keep(tpm, keyring)?;
        self.note_keyring(tpm)
    }

    fn note_keyring(&self, tpm: &mut dyn Tpm) -> Result<()> {
        if lock(&self.keyring).has_begun() && !lock(&self.promises).has_keyring {
            self.promise(tpm, |promises| promises.has_keyring = true)?;
        }
        Ok(())
    }

    /// The keeper hears nothing of it, or a box that died before its journal's sync would leave exact marks that no disk
    /// reaches. A start's first rise changes the count, and so is no plain one.
    pub fn intend(&self, marks: Marks) {
        if self.has_left_the_start() {
            lock(&self.marks).file.intend(marks);
        }
    }

    /// It calls the TPM only for a new era, and for a start's first rise.
    pub fn raise(&self, marks: Marks) -> Result<()> {
        let before = self.marks();
        if marks.era > before.era {
            let tpm = &mut **lock(&self.bus.tpm);
            self.promise(tpm, |promises| promises.era = marks.era)?;
        }
        if marks.logs == before.logs {
            return Ok(());
        }
        if !self.has_left_the_start() {
            self.leave_the_start(&mut **lock(&self.bus.tpm))?;
        }
        lock(&self.marks).change(|file| file.raise(marks))
    }

    /// After this, no copy of the marks from before the call is believed. Once one has failed, all do until a restart.
    pub fn advance(&self) -> Result<()> {
        let tpm = &mut **lock(&self.bus.tpm);
        self.leave_the_start(tpm)?;
        self.step(tpm)
    }

    /// The caller answers for it that the marks cover all that the box's earlier incarnations helped to commit.
    pub fn regain(&self) -> Result<()> {
        let mut live = lock(&self.marks);
        live.is_exact = true;
        live.change(|file| file.update(|copy| copy.lost = false))
    }

    /// If the keeper has died, this makes the last write in its place and fails. The marks then never rise again.
    pub fn check_keeper(&self) -> Result<()> {
        let Err(gone) = lock(&self.marks).keeper.check() else {
            return Ok(());
        };
        self.write_for_a_dead_keeper(&mut **lock(&self.bus.tpm))?;
        Err(gone)
    }

    /// Has the keeper make the last write, and says whether it did. The marks never rise again.
    pub(super) fn dismiss_keeper(&self) -> bool {
        lock(&self.marks).keeper.end()
    }

    /// For a keeper that is known to be dead. Only once, since a second write could be torn.
    pub(super) fn write_for_a_dead_keeper(&self, tpm: &mut dyn Tpm) -> Result<()> {
        let mut live = lock(&self.marks);
        if live.is_exact && !live.has_made_last_write {
            LastWrite::of(&self.root).make(tpm, live.file.current(), false)?;
            live.has_made_last_write = true;
        }
        Ok(())
    }

    /// Follows an amendment, unless the chip knows a later one. It fails if that retires the running release.
    pub fn approve(&self, approved: DatedApprovals) -> Result<()> {
        let tpm = &mut **lock(&self.bus.tpm);
        if approved.serial > self.approved().serial {
            self.promise(tpm, |promises| promises.approved = approved)?;
        }
        self.fit_slots(tpm)
    }

    /// Whether they are the last custodians that it remembers, or their heirs.
    pub fn obeys(&self, custodians: &Lineage) -> bool {
        (lock(&self.promises).succession).is_none_or(|it| custodians.0.contains(&it))
    }

    pub fn remember(&self, custodians: &Lineage) -> Result<()> {
        let last = custodians.0.last().copied();
        let is_news = || self.obeys(custodians) && lock(&self.promises).succession != last;
        if !is_news() {
            return Ok(());
        }
        // A host may run two of these at once.
        let tpm = &mut **lock(&self.bus.tpm);
        match is_news() {
            true => self.promise(tpm, |promises| promises.succession = last),
            false => Ok(()),
        }
    }

    fn has_left_the_start(&self) -> bool {
        let live = lock(&self.marks);
        live.count > live.found_at
    }

    /// Makes the last write worthless. It also keeps a copy with the next count, which an earlier run may have left
    /// to the operator, from outlasting this run's first advance.
    fn leave_the_start(&self, tpm: &mut dyn Tpm) -> Result<()> {
        while !self.has_left_the_start() {
            self.step(tpm)?;
        }
        Ok(())
    }

    /// The file and the keeper have the next count before the TPM does, so the box can end at any moment.
    fn step(&self, tpm: &mut dyn Tpm) -> Result<()> {
        let mut live = lock(&self.marks);
        if std::mem::replace(&mut live.is_advancing, true) {
            return Err(ChipError::Disturbed("counter"));
        }
        let next = live.count + 1;
        live.change(|file| file.update(|copy| copy.count = next))?;
        drop(live);
        if tpm.increment()? != next {
            return Err(ChipError::Disturbed("counter"));
        }
        let mut live = lock(&self.marks);
        (live.count, live.is_advancing) = (next, false);
        Ok(())
    }

    fn promise(&self, tpm: &mut dyn Tpm, change: impl FnOnce(&mut Promises)) -> Result<()> {
        let mut promises = lock(&self.promises).clone();
        change(&mut promises);
        let bytes = hushvault_kernel::encode(&promises);
        COPIES
            .iter()
            .try_for_each(|copy| tpm.write_keyed(*copy, &key(&self.root), &bytes, false))?;
        *lock(&self.promises) = promises;
        Ok(())
    }

    /// Leaves the root in one slot for each approved release, and nowhere else. A retired release then has nothing
    /// to present to the TPM: no sealed blob or signed policy ever left it. New slots come first, so that a power
    /// cut leaves some release that can finish the work.
    fn fit_slots(&self, tpm: &mut dyn Tpm) -> Result<()> {
        let DatedApprovals { serial, approvals } = self.approved();
        let (mut slots, unwritten): (Vec<_>, Vec<_>) =
            tpm.slots()?.into_iter().partition(|slot| slot.written);
        unwritten
            .iter()
            .try_for_each(|slot| tpm.remove(slot.number))?;
        let mut free = (0..SLOTS).filter(|number| slots.iter().all(|slot| slot.number != *number));
        let (registers, releases) = (self.bus.running.registers, approvals.releases.iter());
        let releases = Vec::from_iter(releases.map(|it| registers.demand(it.measurement)));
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
        self.carried_out.store(serial, SeqCst);
        if approvals.cover(self.bus.running.release) {
            Ok(())
        } else {
            Err(ChipError::Retired(self.bus.running.release))
        }
    }
}

fn open_marks(chip: &Path, root: &Root, count: u64) -> Result<MarksFile> {
    let path = chip.with_added_extension("marks");
    let file = open_plain(&path, OFlags::RDWR | OFlags::CREATE).map_err(ChipError::at(&path))?;
    (distrust_the_cache(&file).and_then(|()| sync_folder(&path))).map_err(ChipError::at(&path))?;
    let key = root.derive("hushvault 1 tpm marks");
    MarksFile::new(&path, file, 2 * BLOCK, &key, count)
}

fn key(root: &Root) -> Zeroizing<[u8; 32]> {
    root.derive("hushvault 1 tpm promises")
}

/// The later of the two copies. The other is brought up to it, or the operator could remove the later one.
fn mended_promises(tpm: &mut dyn Tpm, key: &[u8; 32]) -> Result<Option<Promises>> {
    let mut found = Vec::new();
    for copy in COPIES {
        let bytes = tpm.read_keyed(copy, key)?;
        found.push(bytes.and_then(|bytes| postcard::from_bytes::<Promises>(&bytes).ok()));
    }
    let date = |one: &&Promises| (one.era, one.approved.serial, one.has_keyring);
    let Some(latest) = found.iter().flatten().max_by_key(date) else {
        return Ok(None);
    };
    for (copy, old) in COPIES.into_iter().zip(&found) {
        if old.as_ref() != Some(latest) {
            tpm.write_keyed(copy, key, &hushvault_kernel::encode(latest), old.is_none())?;
        }
    }
    Ok(Some(latest.clone()))
}
