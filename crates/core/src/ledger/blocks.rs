//! The ledger on the disk and on the wire: its facts, in a chain of sealed blocks.
//!
//! Blocks hold only committed facts, and every box cuts and seals them alike. So there is one valid ledger
//! file in the whole fleet, and an old or damaged disk holds a prefix of it. A snapshot is just a [`Tip`],
//! and catching up is fetching the bytes that follow one's own.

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
    pub through: u64,
    pub(super) horizon: [u64; LOGS],
}

impl Tip {
    pub fn genesis() -> Self {
        Self {
            head: Head::default(),
            tail: Vec::new(),
            through: Position::GENESIS.index,
            horizon: [0; LOGS],
        }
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
    through: u64,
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

    pub(crate) fn begin_entry(&mut self, index: u64) {
        assert_eq!(
            index,
            self.tip.through + 1,
            "entries are applied in order, and each once"
        );
        self.tip.through = index;
    }

    /// Closes a block if enough facts have gathered. A charter command closes it at once, so that a restart finds it.
    pub(crate) fn end_entry(&mut self, keys: &Keys, block_facts: u32) -> Option<Piece> {
        let enacted = self
            .charter_commands
            .last()
            .is_some_and(|(index, _)| *index == self.tip.through);
        if self.tip.tail.len() < block_facts as usize && !enacted {
            return None;
        }
        let Tip {
            head,
            tail,
            through,
            horizon,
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
        while let Some(block) = self.tip.head.next(keys, self.log, &mut rest) {
            (self.tip.through, self.tip.horizon) = (block.through, block.horizon);
            self.absorb(&block.facts, &mut changed);
            self.tip.tail.clear();
        }
        self.guesses.flush();
        bytes.len() - rest.len()
    }

    /// Learns the last facts of a snapshot, once this ledger has exactly its blocks.
    pub(crate) fn absorb_tip(&mut self, tip: &Tip, changed: impl FnMut(SlotChange)) {
        if tip.head == self.tip.head && tip.through > self.tip.through {
            (self.tip.through, self.tip.horizon) = (tip.through, tip.horizon);
            self.absorb(&tip.tail, changed);
            self.guesses.flush();
        }
    }

    /// `facts` start at the last block's end, so this ledger's own tail is a prefix of them.
    fn absorb(&mut self, facts: &[Fact], changed: impl FnMut(SlotChange)) {
        self.last_tallies.forget_through(self.tip.through);
        let known = self.tip.tail.len();
        facts
            .iter()
            .skip(known)
            .filter_map(|fact| self.learn_unflushed(fact.clone()))
            .for_each(changed);
    }

    pub(crate) fn digest(&self) -> u64 {
        let hash = blake3::hash(&encode(&self.tip));
        u64::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at]))
    }
}
