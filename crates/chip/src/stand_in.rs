//! The stand-in chip: a small file, which one process at a time can hold.
//!
//! | offset | holds |
//! |---|---|
//! | 0, 4096 | the final copies of the marks |
//! | 2048, 6144 | two copies of the salt of its claim, written at its first start |
//! | 8192 | the device: its keys and certificates, written by the factory |
//! | after it | the membership, written once |
//! | 65536 | in a founder, a block for each seat, with the claim that it gave the secrets to |
//! | 1114112, 1118208 | the intent of the marks, and zeros. Release 0.2.0 had a twin of each final copy there |
//! | 1122304, 1187840 | two copies of the epochs' keys, which each change overwrites |
//!
//! The factory writes the device in the clear. A box that has a [`ChipKey`] seals it at its first start, and then seals
//! the rest too, so a copy of the file gives nothing. Root on the running machine has that key as well.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use hushvault_kernel::governance::PublicKey;
use hushvault_kernel::keyring::Keyring;
use hushvault_kernel::keys::{Membership, Sealer, TAG};
use hushvault_kernel::tuning::MAX_EPOCH_KEYS;
use hushvault_kernel::{Seat, encode};
use rustix::fs::OFlags;
use serde::Serialize;
use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

use crate::certificates::SigningKey;
use crate::error::{ChipError, Result};
use crate::files::{
    CHECKSUM, create_private, distrust_the_cache, open_plain, pack, read_plain, read_small,
    sync_folder, unpack,
};
use crate::home::Home;
use crate::marks::{BLOCK, MarksFile};
use crate::{Device, HeldChip, Kind, OurFormat, check_mark};

/// A stand-in has no counter. The count in its marks rises once, after the membership is durable, and so tells a
/// damaged membership from an unfinished one.
const JOINED: u64 = 1;

const SALTS: [usize; 2] = [BLOCK / 2, BLOCK + BLOCK / 2];

/// Past the longest membership.
pub(crate) const CLAIMS: usize = 16 * BLOCK;

/// Past the last seat's claim.
pub(crate) const TWINS: usize = CLAIMS + 256 * BLOCK;

pub(crate) const KEYRINGS: [usize; 2] = [TWINS + 2 * BLOCK, TWINS + 2 * BLOCK + KEYRING_BYTES];
const KEYRING_BYTES: usize = 64 * MAX_EPOCH_KEYS;

/// In the place of a format, it says that the device and the membership are sealed.
const SEALED: u16 = 0x8002;

/// AES-GCM-SIV bears a fixed nonce: it shows only whether two sealed values are the same.
const NONCE: [u8; 12] = [0; 12];

/// What a stand-in is sealed under. It must be kept apart from the box's files.
pub struct ChipKey(Zeroizing<[u8; 32]>);

impl ChipKey {
    pub fn read(path: &Path) -> Result<Self> {
        let failed = ChipError::at(path);
        let bytes = read_plain(path).map_err(failed)?;
        if bytes.len() < 32 {
            return Err(failed(io::Error::other("a key needs 32 random bytes")));
        }
        let key = blake3::derive_key("hushvault 1 stand-in chip file", &bytes);
        Ok(Self(key.into()))
    }

    fn seal(&self, value: &impl Serialize) -> (u16, Vec<u8>) {
        let mut sealed = encode(&(value, [0_u8; TAG]));
        Sealer::new(&self.0).seal(NONCE, &[], &mut sealed);
        (SEALED, sealed)
    }

    fn open<T: DeserializeOwned>(&self, sealed: Vec<u8>) -> Option<T> {
        let mut sealed = Zeroizing::new(sealed);
        postcard::from_bytes(Sealer::new(&self.0).open(NONCE, &[], &mut sealed)?).ok()
    }
}

pub(crate) struct StandIn {
    pub marks: MarksFile,
    pub keyring: Keyring,
    /// Where the file is, if its marks were last exact elsewhere.
    pub new_home: Option<Home>,
    membership_offset: usize,
    key: Option<ChipKey>,
}

impl HeldChip {
    /// Waits up to `patience` for a dying predecessor to let go. With a key, it seals a file that is in the clear.
    pub fn stand_in(path: &Path, key: Option<ChipKey>, patience: Duration) -> Result<Self> {
        let file = hold(path, patience)?;
        let bytes = read_small(&file).map_err(ChipError::at(path))?;
        let damaged = || ChipError::Damaged(path.into());
        let (copies, rest) = bytes.split_at_checked(2 * BLOCK).ok_or_else(damaged)?;
        let (format, _) = unpack::<u16>(CHECKSUM, rest).ok_or_else(damaged)?;
        let opener = match format {
            SEALED => Some(key.as_ref().ok_or(ChipError::OtherChipKey(path.into()))?),
            _ => OurFormat::try_from(format)
                .map(|_| None)
                .map_err(|error| ChipError::Format(path.into(), error))?,
        };
        let (device, rest): (Device, _) = take(path, opener, rest)?;
        let clear = file.try_clone().map_err(ChipError::at(path))?;
        let mut marks = MarksFile::new(path, file, TWINS, CHECKSUM, 0)?;
        let membership = match marks.current() {
            copy if copy.count == JOINED => Some(take(path, opener, rest)?.0),
            copy if copy.lost || marks.trailer.may_lack_a_rise => return Err(damaged()),
            _ => None,
        };
        membership.iter().try_for_each(|it| check_mark(path, it))?;
        if let (None, Some(unused)) = (opener, &key) {
            let mut sealed = [copies, &pack(CHECKSUM, &unused.seal(&device))].concat();
            if let Some(membership) = &membership {
                sealed.extend(&*pack(CHECKSUM, &unused.seal(membership)));
            }
            if let Some(claims) = bytes.get(CLAIMS..) {
                sealed.resize(CLAIMS, 0);
                sealed.extend(claims);
            }
            replace(path, &clear, &sealed).map_err(ChipError::at(path))?;
            return Self::stand_in(path, key, patience);
        }
        let home = Home::of(path).map_err(ChipError::at(path))?;
        let has_moved =
            membership.is_some() && marks.trailer.home.is_some_and(|it| !home.is_still(&it));
        if !has_moved {
            marks.trailer.home = Some(home);
        }
        let mut stand_in = StandIn {
            marks,
            new_home: has_moved.then_some(home),
            keyring: Keyring::default(),
            membership_offset: bytes.len() - rest.len(),
            key,
        };
        stand_in.mend_keyring(path, &bytes)?;
        stand_in.marks.mend()?;
        Ok(Self {
            device,
            path: path.into(),
            membership,
            kind: Kind::StandIn(stand_in),
        })
    }
}

impl StandIn {
    /// The salt is durable before anyone sees the key. With the factory's file and the salt, it still takes the `ChipKey`.
    pub fn claimant(&mut self, path: &Path, device: &Device) -> Result<SigningKey> {
        let bytes = read_plain(path).map_err(ChipError::at(path))?;
        let copies = SALTS.map(|at| Some(unpack::<[u8; 32]>(CHECKSUM, bytes.get(at..)?)?.0));
        let salt = copies[0].or(copies[1]).unwrap_or_else(crate::random);
        for (at, _) in SALTS.iter().zip(copies).filter(|(_, it)| it.is_none()) {
            self.marks.write(*at, &salt)?;
        }
        let key = self.key.as_ref().map(|key| &*key.0);
        let secrets = Zeroizing::new(encode(&(salt, &device.sealing_key, key)));
        let seed = blake3::derive_key("hushvault 1 claimant", &secrets);
        Ok(SigningKey::new(seed))
    }

    /// A blank stand-in may be a leftover copy of one that has served. So if it is `late`, its marks start as lost.
    pub fn join(&mut self, membership: &Membership, late: bool) -> Result<()> {
        let at = self.membership_offset;
        match &self.key {
            Some(key) => self.marks.write(at, &key.seal(membership))?,
            None => self.marks.write(at, membership)?,
        }
        (self.marks).update(|copy| (copy.count, copy.lost) = (JOINED, late))
    }

    pub fn regain(&mut self) -> Result<()> {
        self.marks.trailer.home = self.new_home.take().or(self.marks.trailer.home);
        self.marks.trailer.may_lack_a_rise = false;
        self.marks.update(|copy| copy.lost = false)
    }

    pub fn keep(&mut self, keyring: &Keyring) -> Result<()> {
        let copy = self.copy_of(keyring);
        for at in KEYRINGS {
            self.marks.write_bytes(at, &copy)?;
        }
        self.marks.trailer.has_keyring = true;
        self.marks.update(|_| ())?;
        self.keyring = keyring.clone();
        Ok(())
    }

    /// It fills its place, and so leaves nothing of a longer one.
    fn copy_of(&self, keyring: &Keyring) -> Zeroizing<Vec<u8>> {
        let packed = match &self.key {
            Some(key) => pack(CHECKSUM, &key.seal(keyring)),
            None => pack(CHECKSUM, &(OurFormat::default(), keyring)),
        };
        Zeroizing::new([&packed[..], &vec![0; KEYRING_BYTES - packed.len()]].concat())
    }

    /// The first copy is written first. Only the very first write can have been torn with no second copy after it.
    fn mend_keyring(&mut self, path: &Path, file: &[u8]) -> Result<()> {
        let copies = KEYRINGS.map(|at| file.get(at..).unwrap_or_default());
        let open = |copy| {
            let clear = unpack::<(OurFormat, Keyring)>(CHECKSUM, copy).map(|((_, it), _)| it);
            clear.or_else(|| Some(take(path, Some(self.key.as_ref()?), copy).ok()?.0))
        };
        let Some(keyring) = copies.into_iter().find_map(open) else {
            let never_had_one = copies[1].is_empty() && !self.marks.trailer.has_keyring;
            return (never_had_one.then_some(())).ok_or(ChipError::Damaged(path.into()));
        };
        let whole = self.copy_of(&keyring);
        self.marks.write_again(file, KEYRINGS, &whole)?;
        self.marks.trailer.has_keyring = true;
        self.keyring = keyring;
        Ok(())
    }
}

/// The founder's memory of whom it has given the secrets to. Before the first opening there is no log to keep it.
pub struct Claims(pub(crate) PathBuf);

impl Claims {
    /// Whether this is the seat's first claim, which is then durable. A damaged block refuses every claim to its seat.
    pub fn keep(&mut self, seat: Seat, claim: PublicKey) -> Result<bool> {
        let (at, ours) = (CLAIMS + usize::from(seat) * BLOCK, pack(CHECKSUM, &claim));
        let keep = || {
            let file = open_plain(&self.0, OFlags::RDWR)?;
            let mut kept = vec![0; ours.len()];
            if file.metadata()?.len() > at as u64 {
                file.read_exact_at(&mut kept, at as u64)?;
            }
            if kept.iter().all(|byte| *byte == 0) {
                file.write_all_at(&ours, at as u64)?;
            } else if kept != *ours {
                return Ok(false);
            }
            file.sync_data().map(|()| true)
        };
        keep().map_err(ChipError::at(&self.0))
    }
}

/// The value at the start of `bytes`, and what follows it.
fn take<'a, T: DeserializeOwned>(
    path: &Path,
    key: Option<&ChipKey>,
    bytes: &'a [u8],
) -> Result<(T, &'a [u8])> {
    let damaged = || ChipError::Damaged(path.into());
    let Some(key) = key else {
        return unpack(CHECKSUM, bytes).ok_or_else(damaged);
    };
    let ((_, sealed), rest) = unpack::<(u16, _)>(CHECKSUM, bytes).ok_or_else(damaged)?;
    let value = key.open(sealed);
    Ok((value.ok_or(ChipError::OtherChipKey(path.into()))?, rest))
}

/// A power cut leaves the old file or the new. The old is then overwritten, which also stops a process that waits for it.
fn replace(path: &Path, old: &File, bytes: &[u8]) -> io::Result<()> {
    let new = path.with_added_extension("new");
    fs::remove_file(&new).ok();
    create_private(&new, bytes)?;
    fs::rename(&new, path)?;
    sync_folder(path)?;
    old.write_all_at(&vec![0; bytes.len()], 0)?;
    old.sync_data()
}

fn hold(path: &Path, patience: Duration) -> Result<File> {
    let failed = ChipError::at(path);
    let file = open_plain(path, OFlags::RDWR).map_err(failed)?;
    let deadline = Instant::now() + patience;
    while let Err(error) = file.try_lock() {
        match error {
            TryLockError::Error(error) => return Err(failed(error)),
            TryLockError::WouldBlock if Instant::now() >= deadline => {
                return Err(ChipError::Held(path.into()));
            }
            TryLockError::WouldBlock => std::thread::sleep(Duration::from_millis(20)),
        }
    }
    distrust_the_cache(&file).map_err(failed)?;
    Ok(file)
}
