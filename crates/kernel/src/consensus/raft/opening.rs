//! A ballot that names this incarnation, on its way to a majority.
//!
//! A reopening is a Raft election with the chip as the voter's memory. Nothing of the new era is written or
//! said until a box with the named copy of a log has checked the ballot against that very copy: its custodians,
//! its chips, and a majority of their signed acceptances. What the box knows besides may be rolled back.

use std::collections::BTreeMap;

use super::Consensus;
use crate::base::hardware::{Position, first_term};
use crate::base::{LOGS, Seat, Signature, encode};
use crate::consensus::context::Context;
use crate::consensus::frames::{Batch, Entry, Frame, Payload, RaftFrame, Support};
use crate::governance::amendment::InForce;
use crate::governance::ballot::Ballot;
use crate::governance::order::{Incarnation, OrderId};

pub(crate) struct Opening {
    pub ballot: Ballot,
    pub id: OrderId,
    /// Not yet verified: only a copy can say whose chips count.
    pub accepted: BTreeMap<Seat, Signature>,
    /// For each log, its first voters, once this box or another has found the ballot good for it.
    pub voters: [Option<Vec<Incarnation>>; LOGS],
}

impl Opening {
    pub fn new(ballot: Ballot) -> Self {
        Self {
            id: ballot.id(),
            ballot,
            accepted: BTreeMap::new(),
            voters: Default::default(),
        }
    }

    /// The term before the first election. Stand-in chips that are put back forget their era, so two forks may share
    /// one. They must not share terms as well, since only those tell their ledgers and records apart.
    pub fn term(&self) -> u64 {
        let [a, b, c, d, ..] = self.id.0;
        first_term(self.ballot.era) + u64::from(u32::from_le_bytes([a, b, c, d]) / 2)
    }

    /// Every box that opens the named copy adds this same entry, so nothing of the era commits without it. And an era's
    /// first entry is below the floor, so no later order undoes it.
    pub fn first_entry(&self, log: usize) -> Option<Entry> {
        let command = self.ballot.record(log)?;
        let batch = Batch::enacting(Incarnation::vacancy(0), Default::default(), [command]);
        Some(Entry {
            at: Position {
                term: self.term(),
                index: self.ballot.copies[log].index.saturating_add(1),
            },
            payload: Payload::Batches(encode(&batch).into()),
        })
    }

    pub fn announce(&self, cx: &mut Context) {
        let seat = cx.me.seat();
        let support = Support {
            ballot: self.ballot.clone(),
            seat,
            acceptance: self.accepted.get(&seat).copied(),
            voters: self.voters.clone(),
        };
        cx.broadcast(&Frame::Support(support.into()));
    }

    /// Takes a peer's word on this ballot, and none on a rival.
    pub fn hear(&mut self, support: Support) {
        if support.ballot == self.ballot {
            (self.accepted).extend(support.acceptance.map(|it| (support.seat, it)));
            for (known, heard) in self.voters.iter_mut().zip(support.voters) {
                *known = known.take().or(heard);
            }
        }
    }

    /// The era's first voters, if the ballot has carried by this copy: one for every seat, whether or not its box was there.
    ///
    /// Each seat that counts has had one chip from the copy's last commit to its end. So a majority of them
    /// includes a chip that acknowledged the first commit which the copy lacks, if there is one.
    pub fn count(&self, copy: &InForce) -> Option<Vec<Incarnation>> {
        let acceptance = self.ballot.acceptance();
        let is_genuine = |one: &Incarnation| {
            let holder = copy.charter.seats.get(usize::from(one.seat()));
            let signed = holder.zip(self.accepted.get(&one.seat()));
            signed.is_some_and(|(holder, signature)| holder.chip.signed(&acceptance, signature))
        };
        let genuine = counted(&self.ballot, copy).filter(is_genuine);
        let voter = |seat| counted(&self.ballot, copy).find(|one| one.seat() == seat);
        let voters =
            (copy.charter.all_seats()).map(|it| voter(it).unwrap_or(Incarnation::vacancy(it)));
        (self.ballot)
            .is_carried_by(&copy.charter, |it| copy.counts(it), genuine)
            .then(|| voters.collect())
    }
}

impl Consensus {
    /// The one that opened this era. It is all zeros until this box has opened the log, or heard from Raft.
    pub fn ballot(&self) -> OrderId {
        self.node.order
    }

    /// For a frame of this era. Only stand-ins that were put back can have opened it twice.
    pub fn is_of_a_rival_opening(&self, frame: &RaftFrame) -> bool {
        ![OrderId([0; _]), frame.order].contains(&self.node.order)
    }
}

/// Those that the ballot names and that have a say in this copy, each seat once.
pub(crate) fn counted(ballot: &Ballot, copy: &InForce) -> impl Iterator<Item = Incarnation> {
    let named = |tenure| ballot.incarnations.iter().find(|it| it.tenure() == tenure);
    copy.counted().filter_map(named).copied()
}
