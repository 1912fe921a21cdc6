//! Memos, by which the fleet knows a typo that is typed again after a restart.
//!
//! A try's `x` must not be stored, since with its share it lets anyone test passwords. So it is split in two. One part
//! is random, and is stored. The other is sealed with the share, so that only a box can read them.
//!
//! ```text
//! memo = date, 8 bytes, big-endian ‖ the random part, 32 bytes ‖ a sealed `Finish::Memo`
//! ```

use hushvault_edge::envelope::TicketExt;
use hushvault_edge::exchange::Prover;
use hushvault_protocol::envelope::Ticket;
use hushvault_protocol::exchange::Share;
use hushvault_protocol::wire::{Finish, Link, MAX_MEMOS};

use super::Turn;

const MEMO_BYTES: usize = 8 + 32 + 609;

/// Where one account's memos outlast the process. They hold no secret. If it fails, a typo may cost a second guess.
pub trait MemoStore: Send + Sync {
    /// All but those of tries that are under way.
    fn load(&mut self) -> Vec<Vec<u8>>;
    fn save(&mut self, memo: &[u8]);
    fn remove(&mut self, memo: &[u8]);
    /// No try of this account is under way any more.
    fn release(&mut self) {}
}

pub struct Memos {
    store: Box<dyn MemoStore>,
    /// The oldest first.
    inherited: Vec<Vec<u8>>,
    own: Vec<(Share, Vec<u8>)>,
    /// They stay in the store until the person has seen the outcome.
    settled: Vec<Vec<u8>>,
    /// A try of this process may be counted under an inherited one.
    may_be_used: bool,
    /// A box could not read a try that came with memos.
    are_unknown: bool,
}

impl Memos {
    pub fn new(store: Box<dyn MemoStore>) -> Self {
        Self {
            store,
            inherited: Vec::new(),
            own: Vec::new(),
            settled: Vec::new(),
            may_be_used: false,
            are_unknown: false,
        }
    }

    /// An earlier account may have ended only after this one was made.
    fn inherit(&mut self) {
        let mut found = self.store.load();
        found
            .retain(|it| !self.inherited.contains(it) && self.own.iter().all(|(_, own)| own != it));
        let (whole, mut dropped): (Vec<_>, Vec<_>) =
            found.into_iter().partition(|it| it.len() == MEMO_BYTES);
        self.inherited.extend(whole);
        self.inherited.sort();
        let spare = self.inherited.len().saturating_sub(MAX_MEMOS);
        dropped.extend(self.inherited.drain(..spare));
        dropped.iter().for_each(|it| self.store.remove(it));
    }

    /// Before a try first leaves for a record. It must not have been counted on an earlier one, whose verdict may differ.
    pub fn note(&mut self, typed: &Prover, ticket: &Ticket, date: u64, turn: &mut Turn) {
        self.inherit();
        let stored = turn.bytes();
        let memo = Finish::Memo(typed.share(), typed.offset_from(&stored));
        let sealed = ticket.seal(&memo, turn.bytes());
        let memo = [&date.to_be_bytes()[..], &stored, &sealed.bytes].concat();
        self.store.save(&memo);
        self.own.push((typed.share(), memo));
    }

    pub fn attach(&self, typed: &Prover, finish: Finish) -> Finish {
        let link = |memo: &Vec<u8>| {
            let (stored, sealed) = memo[8..].split_first_chunk()?;
            let (memo, offset) = (sealed.to_vec(), typed.offset_from(stored));
            Some(Link { memo, offset })
        };
        match finish {
            Finish::Try(it) if self.are_sent() => {
                Finish::TryAfter(it, self.inherited.iter().filter_map(link).collect())
            }
            other => other,
        }
    }

    pub fn are_sent(&self) -> bool {
        !self.inherited.is_empty() && !self.are_unknown
    }

    pub fn send_no_more(&mut self) {
        self.are_unknown = true;
    }

    /// The person is hearing the verdict on that earlier try. It still goes with this process's tries, as a known typo.
    pub fn settle_inherited(&mut self, place: u8) {
        self.may_be_used = true;
        self.settled
            .extend(self.inherited.get(usize::from(place)).cloned());
    }

    pub fn settle(&mut self, share: Share) {
        let own = self.own.extract_if(.., |(it, _)| *it == share);
        self.settled.extend(own.map(|(_, memo)| memo));
    }

    pub fn acknowledge(&mut self) {
        for memo in self.settled.drain(..) {
            self.store.remove(&memo);
        }
    }

    pub fn release(&mut self) {
        self.store.release();
    }

    /// The person has the key, or the record is gone. Inherited ones stay in memory if a known typo may be
    /// counted under one.
    pub fn clear(&mut self) {
        self.acknowledge();
        // One of its own is of the try that has just ended, and any other of one in doubt.
        self.may_be_used |= self.own.len() > 1;
        self.inherited.retain(|_| self.may_be_used);
        let own = self.own.drain(..).map(|(_, memo)| memo);
        for memo in own.chain(self.store.load()) {
            self.store.remove(&memo);
        }
    }
}
