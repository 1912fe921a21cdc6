//! The stand-in chip: a small file, which one process at a time can hold.
//!
//! | offset | holds |
//! |---|---|
//! | 0, 4096 | two slots for the marks, written in turn, so that a torn write spoils only the one being replaced |
//! | 8192 | the device: its keys and certificates, written by the factory |
//! | after it | the membership, written once |

use std::fs::{File, TryLockError};
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use hushvault_kernel::amendment::Tenure;
use hushvault_kernel::charter::{Charter, PublicKey, Signature};
use hushvault_kernel::encode;
use hushvault_kernel::hardware::{Chip, Marks, SealingKey};
use hushvault_kernel::keys::{FalseMark, Membership, Seed};
use hushvault_protocol::format::{Format, UnknownFormat};
use rustix::fs::OFlags;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::certificates::SigningKey;
use crate::disk::{open_plain, sync_folder};

/// The name in every chip's certificate. The key, not the name, identifies a chip.
pub const CHIP_NAME: &str = "chip.hushvault.internal";

/// Each slot has a block to itself, since a power cut can spoil all of the block being written.
pub(crate) const SLOT: usize = 4096;
const MAX_FILE: usize = 64 << 10;

#[derive(Debug, thiserror::Error)]
pub enum ChipError {
    #[error("cannot use {0}: {1}")]
    Io(PathBuf, io::Error),
    #[error("another process holds the chip {0}; stop that box first")]
    Held(PathBuf),
    #[error("{0} is damaged or is not a chip; this box cannot run until it has a sound one")]
    Damaged(PathBuf),
    #[error("cannot use the chip {0}: {1}")]
    Format(PathBuf, UnknownFormat),
    #[error("the chip {0} already belongs to a fleet, and can never join another")]
    AlreadyMember(PathBuf),
    #[error("cannot use the chip {0}: {1}")]
    FalseMark(PathBuf, FalseMark),
}

/// Covers the whole file. Every later format must keep it where it is, at the start of the device.
pub type OurFormat = Format<1>;

/// What the factory puts in a chip.
#[derive(Serialize, Deserialize)]
pub struct Device {
    pub format: OurFormat,
    pub key: SigningKey,
    pub certificate: Vec<u8>,
    pub factory_root: Vec<u8>,
    pub sealing_key: SealingKey,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Slot {
    /// The slot with more writes is the current one.
    writes: u64,
    /// Set after the membership is durable. It tells a damaged membership from an unfinished one.
    member: bool,
    marks: Marks,
}

pub struct FileChip {
    path: PathBuf,
    file: File,
    device: Device,
    slot: Slot,
    membership: Option<Membership>,
    membership_offset: u64,
}

impl FileChip {
    pub fn create(path: &Path, device: &Device) -> Result<(), ChipError> {
        let (slot, device) = (pack(&Slot::default()), pack(device));
        let mut bytes = Zeroizing::new(vec![0; 2 * SLOT + device.len()]);
        bytes[..slot.len()].copy_from_slice(&slot);
        bytes[2 * SLOT..].copy_from_slice(&device);
        create_private(path, &bytes).map_err(|error| ChipError::Io(path.into(), error))
    }

    /// A chip's public identity, as a charter names it. It can be read while a box holds the chip.
    pub fn identity(path: &Path) -> Result<PublicKey, ChipError> {
        let file = File::open(path).map_err(|error| ChipError::Io(path.into(), error))?;
        Ok(Self::read(path, file)?.device.key.public())
    }

    /// Takes the chip, waiting up to `patience` for a dying predecessor to let go.
    pub fn hold(path: &Path, patience: Duration) -> Result<Self, ChipError> {
        let failed = |error| ChipError::Io(path.into(), error);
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
        // A predecessor may have died between writing a slot and syncing it. What we read must be durable.
        file.sync_data().map_err(failed)?;
        Self::read(path, file)
    }

    fn read(path: &Path, file: File) -> Result<Self, ChipError> {
        let mut bytes = Zeroizing::new(Vec::with_capacity(MAX_FILE + 1));
        let read = (&file).take(MAX_FILE as u64).read_to_end(&mut bytes);
        read.map_err(|error| ChipError::Io(path.into(), error))?;
        if let Some((format, _)) = bytes.get(2 * SLOT..).and_then(unpack::<u16>) {
            OurFormat::try_from(format).map_err(|error| ChipError::Format(path.into(), error))?;
        }
        let chip =
            Self::parse(path, file, &bytes).ok_or_else(|| ChipError::Damaged(path.into()))?;
        chip.membership
            .iter()
            .try_for_each(|membership| chip.check(membership))?;
        Ok(chip)
    }

    fn check(&self, membership: &Membership) -> Result<(), ChipError> {
        membership
            .check_mark()
            .map_err(|error| ChipError::FalseMark(self.path.clone(), error))
    }

    fn parse(path: &Path, file: File, bytes: &[u8]) -> Option<Self> {
        let (slots, rest) = bytes.split_at_checked(2 * SLOT)?;
        let (slot, _) = slots
            .chunks(SLOT)
            .filter_map(unpack::<Slot>)
            .max_by_key(|(slot, _)| slot.writes)?;
        let (device, rest) = unpack(rest)?;
        let membership = if slot.member {
            Some(unpack(rest)?.0)
        } else {
            None
        };
        let membership_offset = (bytes.len() - rest.len()) as u64;
        Some(Self {
            path: path.into(),
            file,
            device,
            slot,
            membership,
            membership_offset,
        })
    }

    fn write_slot(&mut self, slot: Slot) -> io::Result<()> {
        let slot = Slot {
            writes: self.slot.writes + 1,
            ..slot
        };
        self.write(slot.writes % 2 * SLOT as u64, &slot)?;
        self.slot = slot;
        Ok(())
    }

    fn write(&self, offset: u64, value: &impl Serialize) -> io::Result<()> {
        self.file.write_all_at(&pack(value), offset)?;
        self.file.sync_data()
    }

    pub(crate) fn device(&self) -> &Device {
        &self.device
    }

    /// For the box that holds the chip. No command may call this: see journal/no-way-out-of-a-chip.md.
    pub fn membership(&self) -> Option<&Membership> {
        self.membership.as_ref()
    }

    /// Joins a test fleet, or checks that the chip has joined this very one.
    /// This is all that a tool may do with a chip's membership, and it takes no seed and returns none.
    pub fn join_test_fleet(&mut self, charter: &Charter, tenure: Tenure) -> Result<(), ChipError> {
        match &self.membership {
            Some(old) if old.charter.test_fleet && old.charter == *charter => Ok(()),
            _ => self.join(Membership {
                seed: Seed::public_for_tests(),
                charter: charter.clone(),
                tenure,
            }),
        }
    }

    pub fn join(&mut self, membership: Membership) -> Result<(), ChipError> {
        if self.slot.member {
            return Err(ChipError::AlreadyMember(self.path.clone()));
        }
        self.check(&membership)?;
        let joined = Slot {
            member: true,
            ..self.slot
        };
        // Both slots get the flag, so that damage to one cannot free the chip to join again.
        self.write(self.membership_offset, &membership)
            .and_then(|()| self.write_slot(joined))
            .and_then(|()| self.write_slot(joined))
            .map_err(|error| ChipError::Io(self.path.clone(), error))?;
        self.membership = Some(membership);
        Ok(())
    }
}

impl Chip for FileChip {
    fn sealing_key(&self) -> SealingKey {
        self.device.sealing_key.clone()
    }

    fn sign(&self, message: &[u8]) -> Signature {
        self.device.key.sign(message)
    }

    fn marks(&self) -> Marks {
        self.slot.marks
    }

    fn raise(&mut self, marks: Marks) -> io::Result<()> {
        // Like a hardware counter, the chip itself sees to it that nothing goes down.
        let old = self.slot.marks;
        let logs = std::array::from_fn(|log| old.logs[log].max(marks.logs[log]));
        self.write_slot(Slot {
            marks: Marks {
                era: old.era.max(marks.era),
                logs,
            },
            ..self.slot
        })
    }
}

/// A length, a checksum, then the value.
pub fn pack(value: &impl Serialize) -> Zeroizing<Vec<u8>> {
    let body = Zeroizing::new(encode(value));
    Zeroizing::new(
        [
            &(body.len() as u32).to_le_bytes()[..],
            &checksum(&body),
            &body,
        ]
        .concat(),
    )
}

pub fn unpack<T: DeserializeOwned>(bytes: &[u8]) -> Option<(T, &[u8])> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (sum, rest) = rest.split_first_chunk::<32>()?;
    let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    if *sum != checksum(body) {
        return None;
    }
    Some((postcard::from_bytes(body).ok()?, rest))
}

fn checksum(body: &[u8]) -> [u8; 32] {
    blake3::derive_key("hushvault 1 chip file", body)
}

/// A new file that only its owner can read, and that survives a power cut.
pub fn create_private(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = open_plain(path, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    sync_folder(path)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use hushvault_kernel::hardware::Position;
    use hushvault_ops::factory::Factory;

    use super::*;
    use crate::fixtures::{TestChip, membership};

    fn marks(era: u32, index: u64) -> Marks {
        Marks {
            era,
            logs: std::array::from_fn(|_| Position { term: 1, index }),
        }
    }

    #[test]
    fn marks_survive_a_restart_and_never_go_down() {
        let chip = TestChip::new(&Factory::generate());
        chip.hold().unwrap().raise(marks(2, 9)).unwrap();
        chip.hold().unwrap().raise(marks(3, 4)).unwrap();
        assert_eq!(chip.hold().unwrap().marks(), marks(3, 9));
    }

    #[test]
    fn a_write_torn_at_any_byte_leaves_the_old_marks_or_the_new() {
        let chip = TestChip::new(&Factory::generate());
        for era in 1..=3 {
            let (old, before) = (chip.hold().unwrap().marks(), fs::read(&chip.path).unwrap());
            let new = marks(era, era.into());
            chip.hold().unwrap().raise(new).unwrap();
            let after = fs::read(&chip.path).unwrap();
            for tear in (0..after.len()).filter(|at| before[*at] != after[*at]) {
                fs::write(&chip.path, [&after[..tear], &before[tear..]].concat()).unwrap();
                assert!([old, new].contains(&chip.hold().unwrap().marks()));
            }
            fs::write(&chip.path, after).unwrap();
        }
    }

    #[test]
    fn one_process_holds_a_chip_but_anyone_can_read_its_identity() {
        let chip = TestChip::new(&Factory::generate());
        let holder = chip.hold().unwrap();
        assert!(matches!(chip.hold(), Err(ChipError::Held(_))));
        assert_eq!(FileChip::identity(&chip.path).unwrap(), chip.identity);
        let path = chip.path.clone();
        let successor =
            std::thread::spawn(move || FileChip::hold(&path, Duration::from_secs(60)).is_ok());
        std::thread::sleep(Duration::from_millis(50));
        drop(holder);
        assert!(successor.join().unwrap());
    }

    #[test]
    fn a_chip_joins_one_fleet_for_good_and_is_never_made_anew() {
        let chip = TestChip::new(&Factory::generate());
        let first = membership(&[&chip]);
        chip.hold().unwrap().join(first.clone()).unwrap();
        assert!(matches!(
            chip.hold().unwrap().join(membership(&[&chip])),
            Err(ChipError::AlreadyMember(_))
        ));
        assert!(Factory::generate().make_chip(&chip.path).is_err());
        assert_eq!(
            chip.hold().unwrap().membership().unwrap().seed.expose(),
            first.seed.expose()
        );
    }

    #[test]
    fn a_charter_whose_mark_and_seed_disagree_is_neither_joined_nor_loaded() {
        let chip = TestChip::new(&Factory::generate());
        let mut marked = membership(&[&chip]);
        marked.charter.test_fleet = true;
        let unmarked = Membership {
            seed: Seed::public_for_tests(),
            ..membership(&[&chip])
        };
        let blank = fs::read(&chip.path).unwrap();
        for membership in [marked, unmarked] {
            let mut held = chip.hold().unwrap();
            assert!(matches!(
                held.join(membership.clone()),
                Err(ChipError::FalseMark(..))
            ));
            held.write(held.membership_offset, &membership).unwrap();
            held.write_slot(Slot {
                member: true,
                ..held.slot
            })
            .unwrap();
            drop(held);
            assert!(matches!(chip.hold(), Err(ChipError::FalseMark(..))));
            fs::write(&chip.path, &blank).unwrap();
        }
    }

    #[test]
    fn a_power_cut_while_joining_leaves_the_chip_free_to_join() {
        let chip = TestChip::new(&Factory::generate());
        let half = pack(&membership(&[&chip]))[..50].to_vec();
        fs::write(&chip.path, [fs::read(&chip.path).unwrap(), half].concat()).unwrap();
        chip.hold().unwrap().join(membership(&[&chip])).unwrap();
        assert!(chip.hold().unwrap().membership().is_some());
    }

    #[test]
    fn a_chip_in_a_later_format_is_not_called_damaged() {
        let chip = TestChip::new(&Factory::generate());
        fs::write(
            &chip.path,
            [&[0; 2 * SLOT][..], &pack(&(2u16, "new things"))].concat(),
        )
        .unwrap();
        assert!(matches!(chip.hold(), Err(ChipError::Format(..))));
    }

    #[test]
    fn a_damaged_chip_is_an_error_and_never_a_blank_one() {
        let chip = TestChip::new(&Factory::generate());
        chip.hold().unwrap().join(membership(&[&chip])).unwrap();
        let sound = fs::read(&chip.path).unwrap();
        let flipped = |places: &[usize]| {
            let mut bytes = sound.clone();
            places.iter().for_each(|at| bytes[*at] ^= 1);
            bytes
        };
        let last = sound.len() - 1;
        for bytes in [
            flipped(&[9, SLOT + 9]),
            flipped(&[2 * SLOT + 50]),
            flipped(&[last]),
            sound[..last].into(),
            vec![],
        ] {
            fs::write(&chip.path, bytes).unwrap();
            assert!(matches!(chip.hold(), Err(ChipError::Damaged(_))));
        }
    }
}
