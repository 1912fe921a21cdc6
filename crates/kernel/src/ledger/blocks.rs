//! The ledger on the disk and on the wire: its facts, in a chain of sealed blocks.
//!
//! Blocks hold only committed facts, and every box cuts and seals them alike. So an old or damaged disk holds a prefix
//! of the fleet's ledger file. A snapshot is just a [`Tip`], and catching up is fetching the bytes that follow one's own.
//!
//! A rollback forks the chain, and the abandoned fork's blocks still open. So each block names the term of its last
//! entry, and a box uses its ledger only while its log has committed that very entry (`Replica::agrees`).

use serde::{Deserialize, Serialize};

use super::chain::{Head, frames};
use super::record::{Digest, Locator};
use super::{Fact, Ledger, SlotChange};
use crate::base::hardware::{Disk, Position};
use crate::base::{LOGS, encode};
use crate::keys::Keys;

pub const LEDGER_FILES: [&str; LOGS] = ["ledger-0", "ledger-1", "ledger-2", "ledger-3", "ledger-4"];

/// How much of a ledger file is read or sent at once. It is more than any block.
pub const CHUNK: usize = 2 << 20;

/// Names a whole ledger: its blocks, and the facts that are not yet in one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tip {
    pub head: Head,
    pub(super) tail: Vec<Fact>,
    /// The last entry that it reflects.
    pub through: Position,
    pub(super) horizon: [Position; LOGS],
    /// The first entry of each era that has any.
    pub(super) eras: Vec<Position>,
    /// The last entry of each era that has ended. A rollback to a deposed leader's copy forks within an era.
    pub(super) ends: Vec<Position>,
    /// How many its facts have written. It tells a box that rebuilds how much is to come.
    pub records: u64,
}

impl Tip {
    pub fn genesis() -> Self {
        Self {
            head: Head::default(),
            tail: Vec::new(),
            through: Position::GENESIS,
            horizon: Default::default(),
            eras: vec![Position::GENESIS],
            ends: Vec::new(),
            records: 0,
        }
    }

    /// Whether their eras show that neither ledger is a prefix of the other. Only `Replica::agrees` finds every fork.
    pub fn forks_from(&self, other: &Self) -> bool {
        let shared = self.through.index.min(other.through.index);
        let is_shared = |first: &&Position| first.index <= shared;
        let outruns = |at: Position, ends: &[Position]| {
            ends.iter().any(|end| end.era() == at.era() && *end < at)
        };
        self.eras.iter().rfind(is_shared) != other.eras.iter().rfind(is_shared)
            || outruns(self.through, &other.ends)
            || outruns(other.through, &self.ends)
    }
}

/// Whole blocks or records, and where in the file they belong.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Piece {
    pub offset: u64,
    pub bytes: Vec<u8>,
}

/// A record that some absorbed facts name. A test fleet's first records have no digest.
pub(crate) struct Written {
    pub at: Locator,
    pub digest: Option<Digest>,
}

#[derive(Serialize, Deserialize)]
struct Block {
    through: Position,
    horizon: [Position; LOGS],
    facts: Vec<Fact>,
}

/// The head after all the valid blocks that `bytes` begins with.
pub(crate) fn verify(mut head: Head, keys: &Keys, log: usize, bytes: &[u8]) -> Head {
    for sealed in frames(bytes) {
        let block: Option<Block> = head.open(&keys.blocks, log as u8, &mut sealed.to_vec());
        if block.is_none() {
            break;
        }
    }
    head
}

impl Ledger {
    /// Reads what is valid of this log's ledger file. Damage is no error: the rest comes from peers.
    pub fn load(mut self, disk: &impl Disk, keys: &Keys) -> Self {
        loop {
            let chunk = disk.read(
                LEDGER_FILES[usize::from(self.log)],
                self.tip.head.offset,
                CHUNK,
            );
            if self.absorb_blocks(keys, chunk.as_deref().unwrap_or_default(), drop) == 0 {
                self.found_damage = !chunk.is_ok_and(|rest| rest.is_empty());
                return self;
            }
        }
    }

    /// Whether it holds no block.
    pub fn is_empty(&self) -> bool {
        self.tip.head.offset == 0
    }

    pub(crate) fn begin_entry(&mut self, at: Position) {
        assert!(!self.is_lent, "a lent ledger would forget what it rules");
        assert_eq!(
            at.index,
            self.through() + 1,
            "entries are applied in order, and each once"
        );
        if at.era() != self.tip.through.era() {
            let after = self.tip.through;
            self.learn(Fact::Opened { first: at, after });
        }
        self.tip.through = at;
    }

    /// Closes a block if enough facts have gathered. A charter command closes it at once, so that a restart finds it.
    pub(crate) fn end_entry(&mut self, keys: &Keys, block_facts: u32) -> Option<Piece> {
        let enacted = self
            .charter_commands
            .last()
            .is_some_and(|(index, _)| *index == self.through());
        if self.tip.tail.len() < block_facts as usize && !enacted {
            return None;
        }
        let block = Block {
            through: self.tip.through,
            horizon: self.tip.horizon,
            facts: std::mem::take(&mut self.tip.tail),
        };
        Some(Piece {
            offset: self.tip.head.offset,
            bytes: self.tip.head.seal(&keys.blocks, self.log, &block),
        })
    }

    /// Learns from the blocks in `bytes` that follow this ledger's head, and returns their length.
    pub(crate) fn absorb_blocks(
        &mut self,
        keys: &Keys,
        bytes: &[u8],
        mut filled: impl FnMut(Written),
    ) -> usize {
        let mut head = self.tip.head;
        let start = head.offset;
        for sealed in frames(bytes) {
            match head.open(&keys.blocks, self.log, &mut sealed.to_vec()) {
                Some(block) if self.absorb(&block, &mut filled) => self.tip.head = head,
                _ => break,
            }
            self.tip.tail.clear();
        }
        self.flush();
        (self.tip.head.offset - start) as usize
    }

    /// Learns the last facts of a snapshot, once this ledger has exactly its blocks. Returns their records.
    pub(crate) fn absorb_tip(&mut self, tip: &Tip) -> Vec<Written> {
        let mut records = Vec::new();
        if tip.head == self.tip.head && tip.through.index > self.through() {
            let unsealed = Block {
                through: tip.through,
                horizon: tip.horizon,
                facts: tip.tail.clone(),
            };
            self.absorb(&unsealed, |written| records.push(written));
            self.flush();
        }
        records
    }

    /// The block's facts start where the last block's ended, so this ledger's own tail must be a prefix of them.
    /// Otherwise one of the two is of an abandoned fork, and the mixture would pass for the block's own history.
    fn absorb(&mut self, block: &Block, mut filled: impl FnMut(Written)) -> bool {
        let Some(new) = block.facts.strip_prefix(&self.tip.tail[..]) else {
            return false;
        };
        self.tip.through = block.through;
        self.tip.horizon = block.horizon;
        self.last_tallies.forget_through(block.through);
        for (number, fact) in new.iter().enumerate() {
            // A freed slot is left to the scrub. Erasing it now could destroy a later record that is already there.
            if let Some(SlotChange::Filled(at)) = self.learn_unflushed(fact.clone()) {
                let digest = match new.get(number + 1) {
                    Some(Fact::Wrote(digest)) => Some(*digest),
                    _ => None,
                };
                filled(Written { at, digest });
            }
        }
        true
    }

    pub(crate) fn digest(&self) -> u64 {
        let hash = blake3::hash(&encode(&self.tip));
        u64::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at]))
    }
}
