//! All that makes, gives, takes or erases an epoch's key. It runs on the journal's thread, which has the chip.
//!
//! **The rest of the box sees a key only once the chip has it, and the chip erases none that a file on this disk names.**
//! So a box can always open its own disk, whatever becomes of the others.

use std::collections::BTreeMap;
use std::io;

use hushvault_protocol::wrap::{Unwrapper, wrap};
use zeroize::Zeroizing;

use super::{Journal, epoch_of};
use crate::base::hardware::{Chip, Disk};
use crate::base::keyring::{Epoch, EpochKey, Erased, Keyring};
use crate::base::tuning::MAX_EPOCH_KEYS;
use crate::base::{Seat, encode};
use crate::consensus::frames::{KeyFrame, KeyRequest, WrappedKeys};
use crate::store::segments::Name;

pub(crate) enum KeyJob {
    /// A key for the epoch with this number. It stays in memory.
    Make(u32),
    /// The log has committed that key. The chip takes it only once it has carried out the approvals with this serial.
    KeepMade(u32),
    Ask(Seat),
    /// Those up to the epoch `through`, to a chip that has shown its right to them.
    Give {
        to: Seat,
        wrap_to: Vec<u8>,
        through: u32,
        era: u32,
    },
    Take(WrappedKeys),
    Erase(Erased),
}

pub(crate) enum KeysDone {
    Made(Epoch),
    Send(Seat, KeyFrame),
    /// The chip had lost a key of its own disk, which therefore read as damaged at the start.
    Returned,
    /// This file keeps a key from being erased.
    KeptFor(String),
}

pub(super) struct Custody {
    /// It moves on at each use, and so yields no key that has been erased.
    entropy: Zeroizing<[u8; 32]>,
    unwrapper: Unwrapper,
    made: Option<(Epoch, EpochKey)>,
}

impl Custody {
    pub fn new(entropy: &[u8; 32]) -> Self {
        Self {
            entropy: blake3::derive_key("hushvault 1 custody", entropy).into(),
            unwrapper: Unwrapper::new(&blake3::derive_key("hushvault 1 unwrapper", entropy)),
            made: None,
        }
    }

    /// A job that is repeated must not replace a key that has been proposed.
    fn make(&mut self, number: u32) -> Epoch {
        let key = EpochKey::new(*self.random());
        self.made.take_if(|(it, _)| it.number() != number);
        self.made.get_or_insert((Epoch::of(number, &key), key)).0
    }

    fn random(&mut self) -> Zeroizing<[u8; 32]> {
        let [next, drawn] = [0, 1].map(|it| blake3::keyed_hash(&self.entropy, &[it]));
        *self.entropy = next.into();
        Zeroizing::new(drawn.into())
    }
}

impl<D: Disk, C: Chip> Journal<D, C> {
    pub(super) fn tend_keys(&mut self, job: KeyJob) -> io::Result<Option<KeysDone>> {
        match job {
            KeyJob::Make(number) => return Ok(Some(KeysDone::Made(self.custody.make(number)))),
            KeyJob::Ask(seat) => return Ok(Some(KeysDone::Send(seat, self.request()))),
            KeyJob::Give {
                to,
                wrap_to,
                through,
                era,
            } => {
                let mut keys = self.keyring.get().keys.clone();
                keys.retain(|epoch, _| epoch.number() <= through);
                let keys = Zeroizing::new(encode(&keys));
                let wrapped = wrap(&wrap_to, &keys, &self.custody.random());
                let frame = wrapped.map(|bytes| KeyFrame::Keys(WrappedKeys { era, bytes }));
                return Ok(frame.map(|it| KeysDone::Send(to, it)));
            }
            KeyJob::KeepMade(approvals) => {
                let made = (self.custody.made).take_if(|_| self.chip.unseals_for() >= approvals);
                self.add(made, self.chip.marks().era)?
            }
            KeyJob::Take(WrappedKeys { era, bytes }) => {
                let keys = self.custody.unwrapper.open(&bytes).unwrap_or_default();
                let keys: BTreeMap<_, _> = postcard::from_bytes(&keys).unwrap_or_default();
                let before = self.keyring.get();
                self.add(keys, era)?;
                return Ok(self.reread(&before).then_some(KeysDone::Returned));
            }
            KeyJob::Erase(erased) => return Ok(self.erase(erased)?.map(KeysDone::KeptFor)),
        }
        Ok(None)
    }

    fn request(&self) -> KeyFrame {
        let (wrap_to, unseals_for) = (self.custody.unwrapper.public_key(), self.chip.unseals_for());
        KeyFrame::Request(KeyRequest {
            signature: self.chip.sign(&KeyRequest::digest(&wrap_to, unseals_for)),
            wrap_to,
            unseals_for,
        })
    }

    /// The chip is written only for news, so no replay can wear it.
    fn add(
        &mut self,
        keys: impl IntoIterator<Item = (Epoch, EpochKey)>,
        era: u32,
    ) -> io::Result<()> {
        let old = self.keyring.get();
        let mut new = Keyring::clone(&old);
        let genuine = (keys.into_iter()).filter(|(it, key)| *it == Epoch::of(it.number(), key));
        let wanted = genuine.filter(|(it, _)| old.wants(*it, era));
        (new.keys).extend(wanted.take(MAX_EPOCH_KEYS.saturating_sub(old.keys.len())));
        match new.keys.len() > old.keys.len() {
            true => self.keep(new),
            false => Ok(()),
        }
    }

    /// Reads the segments whose keys have just come. Returns whether there were any.
    fn reread(&mut self, before: &Keyring) -> bool {
        let (now, mut any) = (self.keyring.get(), false);
        let has_come = |it| now.keys.contains_key(&it) && !before.keys.contains_key(&it);
        for at in 0..self.older.len() {
            if epoch_of(&self.older[at].name).is_some_and(has_come) {
                self.older[at] = self.segment(self.older[at].name.clone());
                self.older[at].survey(&self.disk, |_, _| ());
                any = true;
            }
        }
        any
    }

    /// A file that the ledger no longer stands on is kept for as long as it may have the last copy of some page. So is its key.
    /// Returns such a file.
    fn erase(&mut self, erased: Erased) -> io::Result<Option<String>> {
        let keyring = self.keyring.get();
        let names_one = |file: &String| {
            let epoch = Name::parse(file).map(|it| it.epoch).or(epoch_of(file));
            let is_ours = |it: &Epoch| *it == Epoch::FOUNDING || keyring.keys.contains_key(it);
            (epoch.filter(is_ours)).is_some_and(|it| it.number() < erased.below)
        };
        let Ok(files) = self.disk.list() else {
            return Ok(None);
        };
        if files.iter().any(|it| self.is_unknown(it)) && self.survey().is_err() {
            return Ok(None);
        }
        // Only a box that holds everything asks to erase, so it needs nothing that it has failed to read.
        self.older.iter_mut().for_each(|it| it.is_unread = false);
        self.prune()?;
        match self.disk.list().map(|it| it.into_iter().find(names_one)) {
            Ok(None) => {}
            kept_for => return Ok(kept_for.unwrap_or_default()),
        }
        let mut keys = self.keyring.get().keys.clone();
        keys.retain(|epoch, _| epoch.number() >= erased.below);
        self.keep(Keyring { erased, keys }).map(|()| None)
    }

    fn keep(&mut self, keyring: Keyring) -> io::Result<()> {
        self.chip.keep(&keyring)?;
        self.keyring.set(keyring);
        Ok(())
    }
}
