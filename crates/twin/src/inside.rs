//! What the lab and the simulator need of the kernel's insides. No box is built with this.
//!
//! The kernel's source is compiled a second time, as this crate, with these files added. Its types are then not the
//! kernel's own, so values cross by their encoding.

#[path = "fill.rs"]
mod fill;

use std::io;

use hushvault_kernel::hardware as real;
use hushvault_kernel::keys::Membership;
use hushvault_protocol::envelope::{AnswerKey, Envelope};
use hushvault_protocol::wire::{Finish, Purpose};
use hushvault_protocol::{AccountId, Version};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::fill::{Account, Fill};
use crate::base::hardware::{Chip, Disk, Marks, SealingKey};
use crate::base::{Signature, encode};
use crate::consensus::frames::{Batch, Frame, LogFrame, Support};
pub use crate::consensus::raft::commit::replay::{Applied, Fork, Replay};
use crate::governance::ballot::{Ballot, Warrant};
use crate::governance::keys::Keys;
use crate::governance::order::SignedOrder;
use crate::ledger::Ledger;
use crate::ledger::facts::most_recalls;
use crate::ledger::saving::chain::Block;
pub use crate::migrate::origin::Origin;
use crate::store::segments::{Key, Name, Row, Segment};

/// The same value, as the other crate's type.
pub fn twin<T: DeserializeOwned>(value: &impl Serialize) -> T {
    postcard::from_bytes(&encode(value)).expect("the two types have one definition")
}

pub fn keys(membership: &Membership) -> Keys {
    Keys::new(&twin(membership))
}

pub fn is_detour(frame: &[u8]) -> bool {
    matches!(Frame::decode(frame), Some(Frame::Detour { .. }))
}

pub fn is_inventory(frame: &[u8]) -> bool {
    matches!(Frame::decode(frame), Some(Frame::Inventory(_)))
}

/// Whether the frame carries anything of this log or a later one.
pub fn has_log_from(frame: &[u8], first: usize) -> bool {
    match Frame::decode(frame) {
        Some(Frame::Log(log, _) | Frame::Relay(log, ..)) => usize::from(log) >= first,
        Some(Frame::Bundle(all)) => all.iter().any(|(log, _)| usize::from(*log) >= first),
        Some(Frame::Detour { frame, .. }) => has_log_from(&frame, first),
        _ => false,
    }
}

/// The frame in which a broken box in this seat would ask for the order's own copies, whatever the promises say.
pub fn forged_ballot(signed: &impl Serialize, named: &impl Serialize, seat: u8) -> Vec<u8> {
    let signed: Box<SignedOrder> = twin(signed);
    let ballot = Ballot {
        era: signed.order.era,
        copies: signed.order.copies,
        incarnations: twin(named),
        warrant: Warrant::Order(signed),
    };
    let support = Support {
        ballot,
        seat,
        acceptance: None,
        voters: Default::default(),
    };
    encode(&Frame::Support(support.into()))
}

/// Frames for a leader. Once they are committed, its log awaits the largest takeover that an upgrade can need.
pub fn proposals_of_an_upgrade(
    origin: &impl Serialize,
    (era, log): (u32, u8),
    rows_in_each: usize,
) -> Vec<Vec<u8>> {
    let propose = |recall| {
        let mut batch = Batch::enacting(twin(origin), Default::default(), []);
        batch.commands.push(recall);
        encode(&Frame::Log(
            log,
            LogFrame::Propose(era, encode(&batch).into()),
        ))
    };
    most_recalls(log, rows_in_each)
        .into_iter()
        .map(propose)
        .collect()
}

/// What a call asks for.
pub enum Asking {
    Open(Purpose),
    /// With the version of the record that its ticket is for.
    Finish(Box<Finish>, Option<Version>),
}

/// The key of a call's answers, and what it asks for.
pub fn look_inside(keys: &Keys, call: &[u8]) -> Option<(AnswerKey, Asking)> {
    match Envelope::of(call)? {
        Envelope::Open(envelope) => {
            let unsealed = keys.envelopes.open(envelope)?;
            Some((unsealed.answers, Asking::Open(unsealed.message?.purpose)))
        }
        Envelope::Finish(envelope) => {
            let (mut ticket, unsealed) = crate::calls::Ticket::open(keys, envelope)?;
            let version = ticket.take_record().map(|record| record.version);
            let finish = Asking::Finish(unsealed.message?.into(), version);
            Some((unsealed.answers, finish))
        }
    }
}

/// How far a start from this disk would find one log's ledger, and in how many partitions it would lack a segment.
pub fn restart(keys: &Keys, disk: &impl real::Disk, log: usize, checkpoint: u64) -> (u64, usize) {
    let ledger = Ledger::resume(log, disk, keys, checkpoint);
    (ledger.through(), ledger.store.gaps().len())
}

/// How many rows of the disk's blocks and segments hold a record of the account that has not been blanked.
pub fn copies_of_a_record(keys: &Keys, disk: &impl real::Disk, account: &AccountId) -> usize {
    let (key, mut count) = (Key::of(keys.hash(account)), 0);
    let mut each = |row: Row| count += usize::from(row.key == key && row.record.is_secret());
    let files = real::Disk::list(disk).unwrap_or_default();
    for name in files.iter().filter_map(|it| Name::parse(it)) {
        if let Some(segment) = Segment::open(disk, keys, name) {
            segment.each_row(disk, &mut each);
        } else if let Some(opened) = Block::open(disk, keys, name) {
            let mut rows = opened.block.rows();
            std::iter::from_fn(|| Row::take(&mut rows)).for_each(&mut each);
        }
    }
    count
}

/// Whether a start from this disk could not read the account, whose row last changed in the entry `changed`.
pub fn has_lost_row(
    keys: &Keys,
    disk: &impl real::Disk,
    checkpoint: u64,
    account: &AccountId,
    changed: u64,
) -> bool {
    let account = keys.hash(account);
    let ledger = Ledger::resume(account.home(), disk, keys, checkpoint);
    let read = ledger.store.shelf().look_up(account, None).finish(disk);
    // A later change is still in the journal, and so in memory.
    changed <= ledger.through() && ledger.recent_head(account).is_none() && read.is_err()
}

impl<D: real::Disk> Disk for D {
    fn list(&self) -> io::Result<Vec<String>> {
        real::Disk::list(self)
    }

    fn read(&self, file: &str, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        real::Disk::read(self, file, offset, len)
    }

    fn write(&mut self, file: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        real::Disk::write(self, file, offset, bytes)
    }

    fn sync(&mut self, file: &str) -> io::Result<()> {
        real::Disk::sync(self, file)
    }

    fn remove(&mut self, file: &str) -> io::Result<()> {
        real::Disk::remove(self, file)
    }

    fn block_bytes(&self) -> usize {
        real::Disk::block_bytes(self)
    }
}

/// Only stand-in chips are filled, and they never lose their marks.
impl<C: real::Chip> Chip for C {
    fn sealing_key(&self) -> SealingKey {
        twin(&real::Chip::sealing_key(self))
    }

    fn sign(&self, message: &[u8]) -> Signature {
        twin(&real::Chip::sign(self, message))
    }

    fn marks(&self) -> Marks {
        twin(&real::Chip::marks(self))
    }

    fn raise(&mut self, marks: Marks) -> io::Result<()> {
        real::Chip::raise(self, twin(&marks))
    }
}
