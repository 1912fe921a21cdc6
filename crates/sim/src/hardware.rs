//! A disk and a chip in memory, with all that a power cut and an operator can do to them.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::rc::Rc;
use std::sync::{Arc, Mutex};

use ed25519_dalek::{Signer, SigningKey};
use hushvault_kernel::LOGS;
use hushvault_kernel::governance::{PublicKey, Signature};
use hushvault_kernel::hardware::{
    Advance, Chip, DISK_BLOCK, Disk, Marks, Position, Recall, SealingKey,
};
use hushvault_kernel::keyring::Keyring;
use hushvault_kernel::segments::Name;

use super::dice::Dice;

/// The contents of a disk, by file name.
pub type Image = BTreeMap<String, Vec<u8>>;

/// A file's bytes, which copies of a machine share until one of them writes.
pub type File = Rc<Vec<u8>>;
type Files = BTreeMap<Rc<str>, File>;

/// Whether it is one of that log's blocks or segments.
pub fn is_of_log(file: &str, log: usize) -> bool {
    Name::parse(file).is_some_and(|name| usize::from(name.log) == log)
}

/// One machine's disk and chip. Clones are handles to the same hardware.
#[derive(Clone)]
pub struct Hardware(Rc<RefCell<State>>);

#[derive(Clone)]
struct State {
    identity: Rc<Identity>,
    marks: Marks,
    /// Of a rise that has begun. A start believes it only if both final copies of the marks are spoiled.
    intent: Option<Marks>,
    keyring: Keyring,
    /// As a TPM that lost power with no warning: the true marks, which the operator may have kept back.
    inexact: Option<[Position; LOGS]>,
    has_lost_its_marks: bool,
    files: Files,
    unsynced: BTreeMap<Rc<str>, Unsynced>,
    /// Files whose removal a power cut may still undo.
    removed: Files,
    /// While they are collected: the machine as it was before each sync that had something to keep.
    mid_write: Option<Vec<Hardware>>,
    /// What is really on the disk, for files whose sync has failed. The cache shows more, until it is dropped.
    beneath_cache: Files,
    /// Whether a sync that fails loses its writes, as on Linux. Otherwise the box only died before it.
    loses_writes: bool,
    fails_to_read_segments: bool,
    /// The files whose second pages cannot be read.
    bad_sectors: Vec<String>,
    /// How many more operations succeed, if a failure is due.
    fuse: Option<usize>,
}

struct Identity {
    sealing_key: [u8; 32],
    signing_key: SigningKey,
    /// As a TPM: how far back its marks could be put. No copy of the machine takes that back.
    floor: Arc<Mutex<[Position; LOGS]>>,
}

#[derive(Clone)]
struct Unsynced {
    /// `None` if not even the file's name is durable.
    durable: Option<File>,
    writes: Vec<(usize, Vec<u8>)>,
}

impl Hardware {
    pub fn new(dice: &mut Dice) -> Self {
        let signing_key = SigningKey::from_bytes(&dice.bytes());
        Self::assemble(
            Rc::new(Identity {
                sealing_key: dice.bytes(),
                signing_key,
                floor: Arc::default(),
            }),
            Marks::default(),
            Files::new(),
        )
    }

    /// A copy of the whole machine, which real chips would not allow.
    pub fn duplicate(&self) -> Self {
        let state = self.0.borrow();
        let copy = Self::assemble(state.identity.clone(), state.marks, state.files.clone());
        copy.0.borrow_mut().inexact = state.inexact;
        copy.0.borrow_mut().keyring = state.keyring.clone();
        copy
    }

    fn assemble(identity: Rc<Identity>, marks: Marks, files: Files) -> Self {
        let state = State {
            identity,
            marks,
            intent: None,
            keyring: Keyring::default(),
            inexact: None,
            has_lost_its_marks: false,
            files,
            unsynced: BTreeMap::new(),
            removed: Files::new(),
            mid_write: None,
            beneath_cache: Files::new(),
            loses_writes: false,
            fails_to_read_segments: false,
            bad_sectors: Vec::new(),
            fuse: None,
        };
        Self(Rc::new(RefCell::new(state)))
    }

    pub fn public_key(&self) -> PublicKey {
        let state = self.0.borrow();
        PublicKey(state.identity.signing_key.verifying_key().to_bytes())
    }

    pub fn floor(&self) -> [Position; LOGS] {
        *self.0.borrow().identity.floor.lock().unwrap()
    }

    /// The box has ended with no last write, so its TPM has only the file's marks. Any other ending leaves them as they are.
    pub fn miss_last_write(&self, put_back: bool) {
        self.return_true_marks();
        let floor = self.floor();
        let state = &mut *self.0.borrow_mut();
        let logs = &mut state.marks.logs;
        state.inexact = Some(*logs);
        if put_back {
            *logs = std::array::from_fn(|log| logs[log].min(floor[log]));
        }
    }

    pub fn return_true_marks(&self) {
        let state = &mut *self.0.borrow_mut();
        for (mark, kept) in state
            .marks
            .logs
            .iter_mut()
            .zip(state.inexact.unwrap_or_default())
        {
            *mark = kept.max(*mark);
        }
    }

    pub fn image(&self) -> Image {
        let copy = |(name, file): (&Rc<str>, &File)| (name.to_string(), file.to_vec());
        self.0.borrow().files.iter().map(copy).collect()
    }

    pub fn file(&self, name: &str) -> Option<File> {
        self.0.borrow().files.get(name).cloned()
    }

    /// A copy of what is really on the disk.
    pub fn past_the_cache(&self) -> Self {
        let copy = self.duplicate();
        (copy.0.borrow_mut().files).extend(self.0.borrow().beneath_cache.clone());
        copy
    }

    pub fn restore(&self, image: Image) {
        let mut state = self.0.borrow_mut();
        let files = image.into_iter();
        state.files = files.map(|(name, it)| (name.into(), it.into())).collect();
        state.unsynced.clear();
        state.removed.clear();
        state.beneath_cache.clear();
    }

    /// As an operator can with a stand-in chip, and within bounds with a TPM.
    pub fn put_mark_back(&self, log: usize) {
        self.0.borrow_mut().marks.logs[log] = Position::default();
    }

    /// For a box that has died. Returns whether its marks are now those of a batch that its journal may lack.
    pub fn spoil_final_marks(&self) -> bool {
        let state = &mut *self.0.borrow_mut();
        let intent = state.intent.take();
        intent.inspect(|intent| state.marks = *intent).is_some()
    }

    /// After this many operations, every operation on the disk and the chip fails. Reads neither count nor fail.
    pub fn fail_after(&self, operations: usize) {
        self.0.borrow_mut().fuse = Some(operations);
    }

    /// The same, with reads, and the disk is to blame.
    pub fn break_after(&self, operations: usize) {
        self.fail_after(operations);
        self.0.borrow_mut().loses_writes = true;
    }

    pub fn join_late(&self) {
        self.0.borrow_mut().has_lost_its_marks = true;
    }

    pub fn fail_to_read_segments(&self, fails: bool) {
        self.0.borrow_mut().fails_to_read_segments = fails;
    }

    #[cfg(test)]
    pub fn get_bad_sectors(&self, files: Vec<String>) {
        self.0.borrow_mut().bad_sectors = files;
    }

    pub fn mend(&self) {
        let mut state = self.0.borrow_mut();
        (state.fuse, state.loses_writes, state.intent) = (None, false, None);
    }

    /// Each file loses its unsynced writes, keeps them, or keeps torn pieces of some, in any order. Or else some of
    /// the blocks that they touch are spoiled as a whole.
    pub fn cut_power(&self, dice: &mut Dice) {
        let block = self.block_bytes();
        let state = &mut *self.0.borrow_mut();
        for (name, unsynced) in std::mem::take(&mut state.unsynced) {
            let left = match dice.below(4) {
                0 => continue,
                1 => unsynced.durable,
                2 => Some(unsynced.torn(dice)),
                _ => {
                    let spoiled = unsynced.spoiled_blocks(block, dice);
                    let mut file = unsynced.torn(dice);
                    for offset in spoiled {
                        let noise: Vec<_> = (0..block).map(|_| dice.bytes::<1>()[0]).collect();
                        overwrite(&mut file, offset, &noise);
                    }
                    Some(file)
                }
            };
            match left {
                Some(bytes) => state.files.insert(name, bytes),
                None => state.files.remove(&name),
            };
        }
        state.files.append(&mut state.beneath_cache);
        for (name, bytes) in std::mem::take(&mut state.removed) {
            if dice.chance(0.5) {
                state.files.entry(name).or_insert(bytes);
            }
        }
    }

    pub fn copy_before_each_sync(&self) {
        self.0.borrow_mut().mid_write = Some(Vec::new());
    }

    /// The last is the machine as it is now.
    pub fn take_copies(&self) -> Vec<Self> {
        let Some(mut copies) = self.0.borrow_mut().mid_write.take() else {
            return Vec::new();
        };
        copies.push(Self(Rc::new(RefCell::new(self.0.borrow().clone()))));
        copies.iter().for_each(|it| it.fail_to_read_segments(false));
        copies
    }

    fn operate<T>(&self, operation: impl FnOnce(&mut State) -> T) -> io::Result<T> {
        let mut state = self.0.borrow_mut();
        if let Some(left) = &mut state.fuse {
            *left = left
                .checked_sub(1)
                .ok_or_else(|| io::Error::other("simulated failure"))?;
        }
        Ok(operation(&mut state))
    }
}

impl Unsynced {
    /// The offsets of most of the blocks that are being written.
    fn spoiled_blocks(&self, block: usize, dice: &mut Dice) -> BTreeSet<usize> {
        (self.writes.iter())
            .flat_map(|(offset, bytes)| offset / block..(offset + bytes.len()).div_ceil(block))
            .filter(|_| dice.chance(0.7))
            .map(|number| number * block)
            .collect()
    }

    fn torn(self, dice: &mut Dice) -> File {
        let mut file = self.durable.unwrap_or_default();
        for (offset, bytes) in dice.sample(self.writes, usize::MAX) {
            let cut = dice.within(0..=bytes.len());
            let (from, to) = dice.pick(&[(0, 0), (0, cut), (cut, bytes.len()), (0, bytes.len())]);
            overwrite(&mut file, offset + from, &bytes[from..to]);
        }
        file
    }
}

fn overwrite(file: &mut File, offset: usize, bytes: &[u8]) {
    let (file, end) = (Rc::make_mut(file), offset + bytes.len());
    file.resize(file.len().max(end), 0);
    file[offset..end].copy_from_slice(bytes);
}

impl Disk for Hardware {
    fn list(&self) -> io::Result<Vec<String>> {
        self.operate(|state| state.files.keys().map(|it| (**it).into()).collect())
    }

    fn read(&self, file: &str, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        let second_page = hushvault_kernel::segments::PAGE as u64;
        let is_bad = (offset..offset.saturating_add(len as u64)).contains(&second_page)
            && self.0.borrow().bad_sectors.iter().any(|it| it == file);
        if is_bad || (self.0.borrow().fails_to_read_segments && file.starts_with("segment")) {
            return Err(io::Error::other("the read has failed"));
        }
        // A box that dies in a read leaves the same disk as at its next write.
        if self.0.borrow().loses_writes {
            self.operate(|_| ())?;
        }
        let files = &self.0.borrow().files;
        let rest = (files.get(file).and_then(|it| it.get(offset as usize..))).unwrap_or_default();
        Ok(rest[..len.min(rest.len())].to_vec())
    }

    fn write(&mut self, file: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.operate(|state| {
            let before = || Unsynced {
                durable: state.files.get(file).cloned(),
                writes: Vec::new(),
            };
            let unsynced = state.unsynced.entry(file.into()).or_insert_with(before);
            unsynced.writes.push((offset as usize, bytes.to_vec()));
            if let Some(beneath) = state.beneath_cache.get_mut(file) {
                overwrite(beneath, offset as usize, bytes);
            }
            overwrite(
                state.files.entry(file.into()).or_default(),
                offset as usize,
                bytes,
            );
        })
    }

    fn sync(&mut self, file: &str) -> io::Result<()> {
        self.operate(|state| {
            if let Some(mut copies) = state.mid_write.take() {
                if state.unsynced.contains_key(file) {
                    copies.push(Self(Rc::new(RefCell::new(state.clone()))));
                }
                state.mid_write = Some(copies);
            }
            // A new name is made durable by syncing the folder, which settles earlier removals too.
            if state
                .unsynced
                .remove(file)
                .is_some_and(|unsynced| unsynced.durable.is_none())
            {
                state.removed.clear();
            }
        })
        .inspect_err(|_| {
            let state = &mut *self.0.borrow_mut();
            if state.loses_writes
                && let Some(lost) = state.unsynced.remove(file)
            {
                let beneath = state.beneath_cache.entry(file.into());
                beneath.or_insert(lost.durable.unwrap_or_default());
            }
        })
    }

    fn uncache(&mut self, file: &str) -> io::Result<()> {
        self.operate(|state| state.files.extend(state.beneath_cache.remove_entry(file)))
    }

    fn remove(&mut self, file: &str) -> io::Result<()> {
        self.operate(|state| {
            let cached = state.files.remove(file);
            let current = state.beneath_cache.remove(file).or(cached);
            let durable = state
                .unsynced
                .remove(file)
                .map_or(current, |unsynced| unsynced.durable);
            state
                .removed
                .extend(durable.map(|bytes| (file.into(), bytes)));
        })
    }

    /// Mostly small, as journals are here.
    fn block_bytes(&self) -> usize {
        [32, 64, 512, DISK_BLOCK][usize::from(self.0.borrow().identity.sealing_key[0] % 4)]
    }
}

impl Chip for Hardware {
    fn sealing_key(&self) -> SealingKey {
        SealingKey::new(self.0.borrow().identity.sealing_key)
    }

    fn sign(&self, message: &[u8]) -> Signature {
        let signature = self.0.borrow().identity.signing_key.sign(message);
        Signature(signature.to_bytes())
    }

    fn marks(&self) -> Marks {
        self.0.borrow().marks
    }

    fn recall(&self) -> Recall {
        let state = self.0.borrow();
        match state.inexact {
            _ if state.has_lost_its_marks => Recall::Lost,
            Some(_) => Recall::Inexact,
            None => Recall::Exact,
        }
    }

    fn regain(&mut self) -> io::Result<()> {
        self.operate(|state| (state.inexact, state.has_lost_its_marks) = (None, false))
    }

    fn intend(&mut self, marks: Marks) {
        let state = &mut *self.0.borrow_mut();
        state.intent = (marks.era == state.marks.era).then_some(marks);
    }

    fn raise(&mut self, marks: Marks) -> io::Result<()> {
        self.operate(|state| {
            let old = state.marks;
            let lowered =
                marks.era < old.era || marks.logs.iter().zip(old.logs).any(|(new, old)| *new < old);
            assert!(!lowered, "a mark went down, from {old:?} to {marks:?}");
            (state.marks, state.intent) = (marks, None);
        })?;
        // The call may also fail after it has taken effect.
        self.operate(|_| ())
    }

    fn keyring(&self) -> Keyring {
        self.0.borrow().keyring.clone()
    }

    fn keep(&mut self, keyring: &Keyring) -> io::Result<()> {
        self.operate(|state| state.keyring = keyring.clone())?;
        self.operate(|_| ())
    }

    /// It takes effect as late as it may, and not at all if the box dies first.
    fn begin_advance(&self) -> Advance {
        let floor = self.0.borrow().identity.floor.clone();
        let marks = self.marks().logs;
        Box::new(move || {
            let mut floor = floor.lock().unwrap();
            *floor = std::array::from_fn(|log| floor[log].max(marks[log]));
            Ok(())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_power_cut_keeps_what_was_synced_in_other_blocks_and_loses_keeps_or_tears_the_rest() {
        let (mut lengths, mut spoiled) = (BTreeSet::new(), 0);
        for seed in 0..200 {
            let mut dice = Dice::new(seed);
            let (mut disk, file) = (Hardware::new(&mut dice), "file");
            let block = disk.block_bytes();
            disk.write(file, 0, &vec![1; block + 4]).unwrap();
            disk.sync(file).unwrap();
            disk.write(file, block as u64 + 4, b"no").unwrap();
            disk.cut_power(&mut dice);
            let left = disk.read(file, 0, usize::MAX).unwrap();
            let (other, written) = left.split_at(block);
            assert_eq!(other, vec![1; block]);
            if !written.starts_with(&[1; 4]) {
                spoiled += 1;
            } else {
                lengths.insert(written.len());
            }
        }
        assert_eq!(Vec::from_iter(lengths), [4, 5, 6]);
        assert!(spoiled > 0);
    }
}
