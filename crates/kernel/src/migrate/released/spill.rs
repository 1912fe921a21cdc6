//! A scratch file, which sorts what one log says into groups of accounts.
//!
//! Its key and its index are only in memory. So a host that alters it can only make the conversion fail.

use std::io;

use hushvault_protocol::Version;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::base::LOGS;
use crate::base::hardware::Disk;
use crate::governance::keys::{AccountHash, Sealer, TAG, TryId};
use crate::ledger::head::Fact;
use crate::ledger::record::Sealed;
use crate::store::segments::{Key, Partition};

/// A spill's name is this and then its log.
pub(crate) const SPILL: &str = "converting-";
/// A group is sorted in memory. With a billion accounts, it has 800,000.
const MOST_GROUP_BITS: u8 = 8;
const FRAME_BYTES: usize = 64 << 10;

/// An account's items are read in the order of their writing.
#[derive(Serialize, Deserialize)]
pub(super) enum Item {
    Home(Fact),
    /// Follows the last fact. It has the slot, and the term in which the record was written.
    Record((u32, u64), Box<Sealed>),
    /// What the journal's committed entries have changed since.
    Row(Vec<u8>),
    Held(TryId),
    Fenced(Version),
}

pub(crate) struct Spill {
    file: String,
    sealer: Sealer,
    end: u64,
    /// By home log.
    groups: [Vec<Group>; LOGS],
}

#[derive(Clone, Default)]
struct Group {
    /// The offset and length of each.
    frames: Vec<(u64, usize)>,
    unwritten: Zeroizing<Vec<u8>>,
}

impl Spill {
    /// `bits` are those of each home log's partitions, none of which may span two groups.
    pub fn new(log: usize, key: &[u8; 32], bits: [u8; LOGS]) -> Self {
        Self {
            file: format!("{SPILL}{log}"),
            sealer: Sealer::new(key),
            end: 0,
            groups: bits.map(|bits| vec![Group::default(); 1 << bits.min(MOST_GROUP_BITS)]),
        }
    }

    pub(super) fn groups(&self, home: usize) -> impl Iterator<Item = Partition> + use<> {
        let bits = self.groups[home].len().ilog2() as u8;
        (0..).map_while(move |number| Partition::new(bits, number))
    }

    pub(super) fn push(
        &mut self,
        disk: &mut impl Disk,
        account: AccountHash,
        item: &Item,
    ) -> io::Result<()> {
        let (home, groups) = (account.home(), &mut self.groups[account.home()]);
        let number = Partition::of(Key::of(account), groups.len().ilog2() as u8).number();
        let unwritten = &mut *groups[number].unwritten;
        if unwritten.capacity() == 0 {
            // Growing would leave copies of records behind.
            unwritten.reserve_exact(FRAME_BYTES + 1024);
        }
        let bytes = postcard::to_extend(&(account, item), std::mem::take(unwritten));
        *unwritten = bytes.expect("a vector has room");
        match unwritten.len() < FRAME_BYTES {
            true => Ok(()),
            false => self.write(disk, home, number),
        }
    }

    fn write(&mut self, disk: &mut impl Disk, home: usize, number: usize) -> io::Result<()> {
        let Group { frames, unwritten } = &mut self.groups[home][number];
        unwritten.extend([0; TAG]);
        self.sealer.seal(nonce(self.end), &[], unwritten);
        disk.write(&self.file, self.end, unwritten)?;
        frames.push((self.end, unwritten.len()));
        self.end += unwritten.len() as u64;
        unwritten.clear();
        Ok(())
    }

    pub(super) fn read(
        &self,
        disk: &impl Disk,
        (home, group): (usize, Partition),
        mut each: impl FnMut(AccountHash, Item),
    ) -> io::Result<()> {
        let Group { frames, unwritten } = &self.groups[home][group.number()];
        let damaged =
            || io::Error::other(format!("{} has changed since it was written", self.file));
        let mut take = |mut text: &[u8]| {
            while !text.is_empty() {
                let (account, item);
                ((account, item), text) = postcard::take_from_bytes(text).ok()?;
                each(account, item);
            }
            Some(())
        };
        for &(offset, len) in frames {
            let mut sealed = Zeroizing::new(disk.read(&self.file, offset, len)?);
            let text = self.sealer.open(nonce(offset), &[], &mut sealed);
            text.and_then(&mut take).ok_or_else(damaged)?;
        }
        take(unwritten).ok_or_else(damaged)
    }
}

fn nonce(offset: u64) -> [u8; 12] {
    let mut nonce = [0; 12];
    nonce[..8].copy_from_slice(&offset.to_le_bytes());
    nonce
}
