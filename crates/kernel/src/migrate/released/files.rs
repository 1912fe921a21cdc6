//! The formats of that release's store.

use std::io;

use hushvault_protocol::Version;
use serde::Deserialize;
use zeroize::Zeroizing;

use crate::base::hardware::{Disk, Position};
use crate::base::tuning::MAX_STORED_FRAME_BYTES;
use crate::base::{LOGS, encode};
use crate::governance::keys::{AccountHash, Keys, TAG, TryId};
use crate::ledger::charter_commands::Enacted;
use crate::ledger::dates::Date;
use crate::ledger::record::{Record, Sealed};
use crate::ledger::tallies::WrongTry;

/// A lane that was fenced here had closed the account.
pub(super) const CLOSED: Version = Version::MAX;
/// It is more than any block.
const CHUNK: usize = 2 << 20;

pub fn is_released_file(name: &str) -> bool {
    let prefixes = ["journal-4-", "ledger-", "records-", "spare-", "tables"];
    prefixes.iter().any(|prefix| name.starts_with(prefix))
}

pub(super) fn record_file(log: usize) -> String {
    format!("records-{log}")
}

fn ledger_file(log: usize) -> String {
    format!("ledger-{log}")
}

#[derive(Clone, Deserialize)]
pub(super) enum OldFact {
    Enrolled(AccountHash),
    Held(AccountHash, TryId),
    Wrong(AccountHash, WrongTry),
    Changed(AccountHash, TryId),
    /// By that try, of that enrollment.
    Erased(AccountHash, TryId, TryId),
    Fenced(AccountHash, Version),
    Settled(AccountHash),
    Enacted(Box<Enacted>),
    Refunded(AccountHash, TryId),
    Deleted(AccountHash),
    Locked(AccountHash),
    /// A test fleet's account, which takes a slot and has no record.
    Placeholder(AccountHash),
    Charged(AccountHash, u8),
    /// An era's first entry, and the one before it.
    Opened([Position; 2]),
    Skipped(AccountHash, Version),
    /// So many guesses, and so many refunds until the next.
    Refilled(u64, u64),
    Dated(Date),
    /// The records that follow are written in this term.
    WritingIn(u64),
    WrittenElsewhere(Version),
    Wrote(#[expect(dead_code)] [u8; 8]),
}

impl OldFact {
    pub fn account(&self) -> Option<AccountHash> {
        match *self {
            Self::Enrolled(it) | Self::Placeholder(it) | Self::Settled(it) => Some(it),
            Self::Deleted(it) | Self::Locked(it) | Self::Charged(it, _) => Some(it),
            Self::Held(it, _) | Self::Refunded(it, _) | Self::Wrong(it, _) => Some(it),
            Self::Changed(it, _) | Self::Erased(it, ..) => Some(it),
            Self::Fenced(it, _) | Self::Skipped(it, _) => Some(it),
            Self::Enacted(_) | Self::Opened(_) | Self::Refilled(..) | Self::Dated(_) => None,
            Self::WritingIn(_) | Self::WrittenElsewhere(_) | Self::Wrote(_) => None,
        }
    }
}

#[derive(Deserialize)]
pub(super) struct OldBlock {
    pub through: Position,
    pub horizon: [Position; LOGS],
    pub facts: Vec<OldFact>,
}

/// In a journal's checkpoint. It has the facts that were not yet in a block.
#[derive(Deserialize)]
pub(crate) struct OldTip {
    end: (u64, [u8; TAG]),
    tail: Vec<OldFact>,
    through: Position,
    horizon: [Position; LOGS],
    _eras: [Vec<Position>; 2],
    _records: u64,
}

/// The blocks before the first damaged one, and then the tip's facts if they go on from there.
///
/// Each opens only at its own offset, in its own log's file, and after the one that it was written after.
pub(super) fn blocks<'a>(
    disk: &'a impl Disk,
    keys: &'a Keys,
    log: usize,
    mut tip: Option<&'a OldTip>,
) -> impl Iterator<Item = OldBlock> + 'a {
    let (mut offset, mut tag, mut through) = (0, [0; TAG], Position::GENESIS);
    let (mut chunk, mut used) = (Vec::new(), 0);
    let frame = |bytes: &[u8]| {
        let (len, rest) = bytes.split_first_chunk()?;
        Some(rest.get(..u32::from_le_bytes(*len) as usize)?.to_vec())
    };
    std::iter::from_fn(move || {
        let mut next = || {
            let mut sealed = frame(&chunk[used..]).or_else(|| {
                (chunk, used) = (disk.read(&ledger_file(log), offset, CHUNK).ok()?, 0);
                frame(&chunk)
            })?;
            let (len, next_tag, mut nonce) =
                (4 + sealed.len(), *sealed.last_chunk()?, [log as u8; 12]);
            nonce[..8].copy_from_slice(&u64::to_le_bytes(offset));
            let text = keys.released_blocks.open(nonce, &tag, &mut sealed)?;
            let block: OldBlock = postcard::from_bytes(text).ok()?;
            (used, offset, tag, through) =
                (used + len, offset + len as u64, next_tag, block.through);
            Some(block)
        };
        next().or_else(|| {
            let goes_on =
                |it: &&OldTip| it.end == (offset, tag) && it.through.index > through.index;
            let OldTip {
                through,
                horizon,
                ref tail,
                ..
            } = *tip.take().filter(goes_on)?;
            let facts = tail.clone();
            Some(OldBlock {
                through,
                horizon,
                facts,
            })
        })
    })
}

/// A record opens only with all that the ledger says of its slot.
pub(super) fn open_record(
    keys: &Keys,
    (account, version): (AccountHash, Version),
    (slot, term): (u32, u64),
    sealed: &Sealed,
) -> Option<Zeroizing<Vec<u8>>> {
    let context = encode(&(account.home() as u8, slot, account, version, term));
    let mut buffer = Zeroizing::new(sealed.0);
    let text = keys.records.open(account.0, &context, &mut *buffer)?;
    Some(encode(&postcard::from_bytes::<Record>(text).ok()?).into())
}

/// That release synced each disk block to a spare file before it overwrote it. This is what its own start does.
pub(crate) fn mend_torn_blocks(disk: &mut impl Disk) -> io::Result<()> {
    for file in (0..LOGS).flat_map(|log| [record_file(log), ledger_file(log)]) {
        let spare = disk.read(&format!("spare-{file}"), 0, MAX_STORED_FRAME_BYTES)?;
        for (offset, bytes) in spare_blocks(&file, &spare).unwrap_or_default() {
            disk.write(&file, offset, bytes)?;
        }
    }
    Ok(())
}

fn spare_blocks<'a>(file: &str, spare: &'a [u8]) -> Option<Vec<(u64, &'a [u8])>> {
    let (sum, rest) = spare.split_first_chunk::<32>()?;
    let (len, rest) = rest.split_first_chunk()?;
    let body = rest.get(..u32::from_le_bytes(*len) as usize)?;
    let mut hasher = blake3::Hasher::new();
    hasher.update(file.as_bytes()).update(body);
    (hasher.finalize() == *sum).then(|| postcard::from_bytes(body).ok())?
}
