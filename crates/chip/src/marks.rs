//! The marks of either kind of chip, in a file. They rise about 110 times a second, which would wear a TPM out
//! within two hours.
//!
//! The file has three copies, each in a block of its own: two *final* ones, and an *intent*. A start believes the later
//! sound final copy, and the intent only if both are spoiled.
//!
//! | change | first sync | second | third |
//! |---|---|---|---|
//! | a plain rise | the intent, while the journal syncs | both final copies | |
//! | any other, and a start | the final copy that was not believed | the other | the intent |
//!
//! So a power cut always spares a copy, and once the box acknowledges, the file holds no earlier marks that damage
//! could bring back. Marks that the journal lacks are believed only after a cut and two spoiled blocks.
//! See journal/two-syncs.md.
//!
//! Release 0.2.0 wrote each change to one final copy, and to a *twin* of it further on. The twins are read, and the
//! first change overwrites them. The intent is the first twin, with no `writes`. So release 0.3.0 too believes it
//! last, and erases it before it acknowledges anything.
//!
//! Each copy carries a *count*, and is believed only if that is the TPM's count or the
//! next. To advance, the chip first syncs a copy with the next count, and only then increments the TPM's counter,
//! so a power cut at any moment leaves a copy that is believed. **An operator can put back any copy since the
//! last advance,** so a TPM's file alone is inexact (see `tpm/keeper.rs`). The kernel's `floor.rs` says when to advance.

use std::fs::File;
use std::path::Path;

use hushvault_kernel::hardware::Marks;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::blocks::BlockFile;
use crate::error::Result;
use crate::files::{pack, unpack};
use crate::home::Home;

/// Each copy has a block to itself, since a power cut can spoil all of the block being written.
pub const BLOCK: usize = 4096;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct MarksCopy {
    /// The copy with more writes is the current one. An intent has none.
    writes: u64,
    pub(crate) count: u64,
    /// Some start may have missed the latest copy, or a stand-in joined late. So `marks` may be lower than what the box once acknowledged.
    pub(crate) lost: bool,
    pub(crate) marks: Marks,
}

impl MarksCopy {
    /// `count` is the TPM's.
    pub(crate) fn is_believed(&self, count: u64) -> bool {
        matches!(self.count.checked_sub(count), Some(0 | 1))
    }

    /// Otherwise it is an intent, whose entries the journal may lack, or stands for none.
    pub(crate) fn is_final(&self) -> bool {
        self.writes > 0
    }

    /// Like a hardware counter, the chip itself sees to it that nothing goes down.
    pub(crate) fn raised(self, to: Marks) -> Self {
        let marks = Marks {
            era: self.marks.era.max(to.era),
            logs: std::array::from_fn(|log| self.marks.logs[log].max(to.logs[log])),
        };
        Self { marks, ..self }
    }
}

/// It follows a copy in the file. Releases 0.1.0 and 0.2.0 pass over it, and write none.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Trailer {
    /// A stand-in has kept a keyring, so a file without one was cut short.
    pub has_keyring: bool,
    /// Where a stand-in's marks were last exact.
    pub home: Option<Home>,
    /// Release 0.2.0 left one pair of copies spoiled. The marks are exact if a power cut tore that pair, and lack one
    /// rise if it was damaged later. Nothing in the file tells which.
    pub may_lack_a_rise: bool,
}

pub(crate) struct MarksFile {
    file: BlockFile,
    key: Zeroizing<[u8; 32]>,
    /// Where the intent lies. The second twin follows it.
    twins: usize,
    has_second_twin: bool,
    /// The final copy that is written last. At the start, the other may have been older or damaged.
    second: usize,
    copies: Copies,
    current: MarksCopy,
    /// The next update writes it.
    pub trailer: Trailer,
}

#[derive(Clone, Copy, PartialEq)]
enum Copies {
    /// None is believed, or release 0.2.0 left a pair spoiled. A start leaves them as they are.
    InDoubt,
    /// As a start found them, or a write that failed left them.
    Uneven,
    Equal,
    /// The final ones are equal, and the intent has these marks or is about to.
    Intended(Marks),
}

impl MarksFile {
    /// `count` is the TPM's, and any `twins` begin at that offset. A start must then `mend` or `update` it.
    pub fn new(path: &Path, file: File, twins: usize, key: &[u8; 32], count: u64) -> Result<Self> {
        let file = BlockFile::new(path, file)?;
        let bytes = file.read()?;
        let block = |at: usize| bytes.chunks(BLOCK).nth(at / BLOCK).unwrap_or_default();
        let read = |at: usize| Some((at, unpack::<MarksCopy>(key, block(at))?.0));
        let mut own = Self {
            file,
            key: Zeroizing::new(*key),
            twins,
            has_second_twin: block(twins + BLOCK).iter().any(|it| *it != 0),
            second: 0,
            copies: Copies::InDoubt,
            current: MarksCopy {
                count,
                lost: true,
                ..MarksCopy::default()
            },
            trailer: Trailer::default(),
        };
        // The last of equals wins. Release 0.1.0 may have overtaken a twin that a power cut left alone.
        let copies = [twins, twins + BLOCK, 0, BLOCK]
            .into_iter()
            .filter_map(read);
        let believed = copies.filter(|(_, copy)| copy.is_believed(count));
        let Some((at, latest)) = believed.max_by_key(|(_, copy)| copy.writes) else {
            return Ok(own);
        };
        let trailer = unpack::<(MarksCopy, Trailer)>(key, block(at)).map(|((_, it), _)| it);
        (own.current, own.trailer) = (latest, trailer.unwrap_or_default());
        let (place, other) = (at % twins, BLOCK - at % twins);
        own.second = place;
        if trailer.is_none() && bytes.len() > twins {
            // Release 0.2.0 may have had later marks in the other pair alone.
            if read(other).or(read(twins + other)).is_none() {
                own.trailer.may_lack_a_rise = true;
                return Ok(own);
            }
            own.write_again(&bytes, [place, twins + place], &pack(key, &latest))?;
            own.has_second_twin |= place == BLOCK;
        }
        own.copies = Copies::Uneven;
        Ok(own)
    }

    /// Makes the copies equal, since the last run may have ended in the middle of a change.
    pub fn mend(&mut self) -> Result<()> {
        match self.copies {
            Copies::InDoubt => Ok(()),
            _ => self.update(|_| ()),
        }
    }

    pub fn current(&self) -> &MarksCopy {
        &self.current
    }

    /// Begins to sync the intent of a plain rise, and does not wait. The marks stay as they are.
    pub fn intend(&mut self, to: Marks) {
        let copy = self.current.raised(to);
        if self.copies == Copies::Equal && copy.marks.era == self.current.marks.era {
            self.file.begin_write(self.twins, self.intent(copy));
            self.copies = Copies::Intended(copy.marks);
        }
    }

    /// When it returns, every copy in the file has risen.
    pub fn raise(&mut self, to: Marks) -> Result<()> {
        let mut copy = self.current.raised(to);
        if self.copies != Copies::Intended(copy.marks) {
            return self.update(|it| *it = copy);
        }
        self.copies = Copies::Uneven;
        copy.writes += 1;
        let bytes = pack(&self.key, &(copy, self.trailer));
        self.file.write(&[0, BLOCK], &bytes)?;
        (self.current, self.copies) = (copy, Copies::Equal);
        Ok(())
    }

    /// When it returns, every copy in the file has the change.
    pub fn update(&mut self, change: impl FnOnce(&mut MarksCopy)) -> Result<()> {
        let mut copy = self.current;
        change(&mut copy);
        self.copies = Copies::Uneven;
        copy.writes += 1;
        for at in [BLOCK - self.second, self.second] {
            self.write(at, &(copy, self.trailer))?;
        }
        self.write_bytes(self.twins, &self.intent(copy))?;
        if self.has_second_twin {
            self.write_bytes(self.twins + BLOCK, &[0; BLOCK])?;
        }
        (self.current, self.copies, self.has_second_twin) = (copy, Copies::Equal, false);
        Ok(())
    }

    /// It fills its block, so that no rise makes the file longer.
    fn intent(&self, copy: MarksCopy) -> Vec<u8> {
        let copy = MarksCopy { writes: 0, ..copy };
        let mut block = pack(&self.key, &(copy, self.trailer)).to_vec();
        block.resize(BLOCK, 0);
        block
    }

    pub fn write(&mut self, at: usize, value: &impl Serialize) -> Result<()> {
        self.write_bytes(at, &pack(&self.key, value))
    }

    /// For a start, which has read `file`. After a failed sync, even a copy that seems sound may be only in the cache.
    pub fn write_again(&mut self, file: &[u8], places: [usize; 2], bytes: &[u8]) -> Result<()> {
        (sound_last(file, places, bytes).into_iter()).try_for_each(|at| self.write_bytes(at, bytes))
    }

    pub fn write_bytes(&mut self, at: usize, bytes: &[u8]) -> Result<()> {
        self.file.write(&[at], bytes)
    }
}

/// The order in which a power cut never finds the only sound copy being written.
pub(crate) fn sound_last(file: &[u8], mut places: [usize; 2], bytes: &[u8]) -> [usize; 2] {
    places.sort_by_key(|at| file.get(*at..).is_some_and(|it| it.starts_with(bytes)));
    places
}
