//! The ledger on the disk and on the wire: its facts, in a chain of sealed blocks.
//!
//! Blocks hold only committed facts, and every box cuts and seals them alike. So an old or damaged disk holds a prefix
//! of the fleet's ledger file. A snapshot is just a [`Tip`], and catching up is fetching the bytes that follow one's own.
//!
//! A rollback forks the chain, and the abandoned fork's blocks still open. So each block names the term of its last
//! entry, and a box uses its ledger only while its log has committed that very entry (`Replica::agrees`).

use serde::{Deserialize, Serialize};

use super::{Fact, Ledger, SlotChange};
use crate::base::hardware::{Disk, Position};
use crate::base::{LOGS, encode};
use crate::keys::{Keys, TAG};

pub(crate) const LEDGER_FILES: [&str; LOGS] =
    ["ledger-0", "ledger-1", "ledger-2", "ledger-3", "ledger-4"];

/// How much of a ledger file is read or sent at once. It is more than any block.
pub(crate) const CHUNK: usize = 1 << 20;

/// The end of a chain of blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Head {
    pub offset: u64,
    /// The last block's tag, which the next block is bound to.
    tag: [u8; TAG],
}

/// Names a whole ledger: its blocks, and the facts that are not yet in one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Tip {
    pub head: Head,
    pub(super) tail: Vec<Fact>,
    /// The last entry that it reflects.
    pub through: Position,
    pub(super) horizon: [u64; LOGS],
    /// The first entry of each era that has any. A history can fork only where an era begins.
    pub(super) eras: Vec<Position>,
}

impl Tip {
    pub fn genesis() -> Self {
        Self {
            head: Head::default(),
            tail: Vec::new(),
            through: Position::GENESIS,
            horizon: [0; LOGS],
            eras: vec![Position::GENESIS],
        }
    }

    /// Whether neither ledger is a prefix of the other.
    pub fn forks_from(&self, other: &Self) -> bool {
        let shared = self.through.index.min(other.through.index);
        let is_shared = |first: &&Position| first.index <= shared;
        self.eras.iter().rfind(is_shared) != other.eras.iter().rfind(is_shared)
    }
}

/// Whole blocks, and where in the file they belong.
#[derive(Clone)]
pub(crate) struct Piece {
    pub offset: u64,
    pub bytes: Vec<u8>,
}

/// On the disk: its length in four bytes, then this, sealed.
#[derive(Serialize, Deserialize)]
struct Block {
    through: Position,
    horizon: [u64; LOGS],
    facts: Vec<Fact>,
}

impl Head {
    fn nonce(&self, log: u8) -> [u8; 12] {
        let mut nonce = [log; 12];
        nonce[..8].copy_from_slice(&self.offset.to_le_bytes());
        nonce
    }

    fn pass(&mut self, sealed: &[u8]) {
        self.offset += 4 + sealed.len() as u64;
        self.tag.copy_from_slice(&sealed[sealed.len() - TAG..]);
    }

    /// Takes the block that follows this head off the front of `bytes`, if it is there.
    fn next(&mut self, keys: &Keys, log: u8, bytes: &mut &[u8]) -> Option<Block> {
        let (len, rest) = bytes.split_first_chunk()?;
        let (sealed, rest) = rest.split_at_checked(u32::from_le_bytes(*len) as usize)?;
        let block = postcard::from_bytes(keys.blocks.open(
            self.nonce(log),
            &self.tag,
            &mut sealed.to_vec(),
        )?)
        .ok()?;
        self.pass(sealed);
        *bytes = rest;
        Some(block)
    }

    /// Whether the block that ends at this head is in the log's ledger file.
    pub(super) fn is_on(&self, disk: &impl Disk, log: usize) -> bool {
        let Some(tag_at) = self.offset.checked_sub(TAG as u64) else {
            return true;
        };
        disk.read(LEDGER_FILES[log], tag_at, TAG)
            .is_ok_and(|tag| tag == self.tag)
    }

    /// The head after all the valid blocks that `bytes` begins with.
    pub fn verify(mut self, keys: &Keys, log: usize, mut bytes: &[u8]) -> Self {
        while self.next(keys, log as u8, &mut bytes).is_some() {}
        self
    }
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
            if self.absorb_blocks(keys, chunk.as_deref().unwrap_or_default(), |_| ()) == 0 {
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
        assert_eq!(
            at.index,
            self.through() + 1,
            "entries are applied in order, and each once"
        );
        if at.era() != self.tip.through.era() {
            self.learn(Fact::Opened(at));
        }
        self.tip.through = at;
    }

    #[cfg(any(test, feature = "fill"))]
    pub(crate) fn begin_next_entry(&mut self) {
        self.tip.through.index += 1;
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
        let Tip {
            head,
            tail,
            through,
            horizon,
            eras: _,
        } = &mut self.tip;
        let mut sealed = encode(&Block {
            through: *through,
            horizon: *horizon,
            facts: std::mem::take(tail),
        });
        sealed.extend([0; TAG]);
        keys.blocks
            .seal(head.nonce(self.log), &head.tag, &mut sealed);
        let piece = Piece {
            offset: head.offset,
            bytes: [&(sealed.len() as u32).to_le_bytes(), &*sealed].concat(),
        };
        head.pass(&sealed);
        Some(piece)
    }

    /// Learns from the blocks in `bytes` that follow this ledger's head, and returns their length.
    pub(crate) fn absorb_blocks(
        &mut self,
        keys: &Keys,
        bytes: &[u8],
        mut changed: impl FnMut(SlotChange),
    ) -> usize {
        let mut rest = bytes;
        let mut head = self.tip.head;
        let start = head.offset;
        while let Some(block) = head.next(keys, self.log, &mut rest)
            && self.absorb(&block, &mut changed)
        {
            self.tip.head = head;
            self.tip.tail.clear();
        }
        self.guesses.flush();
        (self.tip.head.offset - start) as usize
    }

    /// Learns the last facts of a snapshot, once this ledger has exactly its blocks.
    pub(crate) fn absorb_tip(&mut self, tip: &Tip, changed: impl FnMut(SlotChange)) {
        if tip.head == self.tip.head && tip.through.index > self.through() {
            let unsealed = Block {
                through: tip.through,
                horizon: tip.horizon,
                facts: tip.tail.clone(),
            };
            self.absorb(&unsealed, changed);
            self.guesses.flush();
        }
    }

    /// The block's facts start where the last block's ended, so this ledger's own tail must be a prefix of them.
    /// Otherwise one of the two is of an abandoned fork, and the mixture would pass for the block's own history.
    fn absorb(&mut self, block: &Block, changed: impl FnMut(SlotChange)) -> bool {
        let Some(new) = block.facts.strip_prefix(&self.tip.tail[..]) else {
            return false;
        };
        self.tip.through = block.through;
        self.tip.horizon = block.horizon;
        self.last_tallies.forget_through(block.through.index);
        new.iter()
            .filter_map(|fact| self.learn_unflushed(fact.clone()))
            .for_each(changed);
        true
    }

    pub(crate) fn digest(&self) -> u64 {
        let hash = blake3::hash(&encode(&self.tip));
        u64::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at]))
    }
}
