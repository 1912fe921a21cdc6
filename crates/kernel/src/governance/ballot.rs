//! A ballot: one attempt to begin an era. Any box drafts it once chips have promised, and nothing rests on that box.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::base::hardware::{Position, Recall};
use crate::base::{LOGS, encode};
use crate::governance::Charter;
use crate::governance::amendment::{CharterCommand, InForce, Tenure};
use crate::governance::order::{Incarnation, OrderError, OrderId, Signed, SignedOrder};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ballot {
    pub era: u32,
    pub warrant: Warrant,
    /// Those that may accept, at most one for each seat. They are the new era's first voters.
    pub incarnations: Vec<Incarnation>,
    /// For each log, the copy that it opens from.
    pub copies: [Position; LOGS],
}

/// What entitles the boxes to a new era. Whichever it is, the chips refuse a copy that lacks a commit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Warrant {
    Order(Box<SignedOrder>),
    StandingPermit,
    /// The vault never closed. Only boxes that have had their votes since they started accept this.
    Served,
}

impl Warrant {
    pub fn order(&self) -> Option<&SignedOrder> {
        match self {
            Self::Order(signed) => Some(signed),
            Self::StandingPermit | Self::Served => None,
        }
    }

    pub fn is_inexact(&self) -> bool {
        self.order().is_some_and(|signed| signed.order.inexact)
    }
}

impl Ballot {
    pub fn id(&self) -> OrderId {
        OrderId::of(self.acceptance())
    }

    /// What a chip signs when it accepts.
    pub fn acceptance(&self) -> [u8; 32] {
        blake3::derive_key("hushvault 2 acceptance", &encode(self))
    }

    /// Whether these acceptances open the vault.
    ///
    /// Most of the incarnations that an order names must accept, so that any two of its ballots share a memory. On TPMs
    /// *substitutes* may make up the rest, on the copies that the custodians were shown. A stand-in that was put back would
    /// not know that the vault has gone on without this order, so there only the named count.
    pub fn is_carried_by(
        &self,
        charter: &Charter,
        has_a_say: impl Fn(Tenure) -> bool,
        acceptors: impl Iterator<Item = Incarnation>,
    ) -> bool {
        let all = Vec::from_iter(acceptors.filter(|it| has_a_say(it.tenure())));
        let Some(Signed { order, .. }) = self.warrant.order() else {
            return self.are_a_majority(charter, &all);
        };
        let named = || (order.incarnations.iter().copied()).filter(|it| has_a_say(it.tenure()));
        let accepting = Vec::from_iter(named().filter(|it| all.contains(it)));
        self.are_a_majority(charter, &accepting)
            || (charter.tpm.is_some()
                && self.are_a_majority(charter, &all)
                && 2 * accepting.len() > named().count()
                && order.foresees(&self.copies))
    }

    /// Until its chip promises an era, the founder gives out the secrets by the founding charter. So log 0, which
    /// amends that charter, cannot begin without it.
    fn are_a_majority(&self, charter: &Charter, boxes: &[Incarnation]) -> bool {
        let seats = BTreeSet::from_iter(boxes.iter().map(|it| it.seat()));
        let is_first = self.copies[0] == Position::GENESIS;
        seats.len() >= charter.majority() && (!is_first || seats.contains(&0))
    }

    /// Whether it gives some seat to another incarnation, under the same order. A ceremony may sign that again with more
    /// names, and must still open the vault once.
    pub fn displaces_a_voter_of(&self, earlier: &Self) -> bool {
        let is_same = |(now, then): (&SignedOrder, &SignedOrder)| {
            let mut named = then.order.incarnations.iter();
            now.order.era == then.order.era && named.all(|it| now.order.incarnations.contains(it))
        };
        let is_displaced = |old: &Incarnation| {
            (self.incarnations.iter()).any(|new| new.seat() == old.seat() && new != old)
        };
        (self.warrant.order().zip(earlier.warrant.order())).is_some_and(is_same)
            && earlier.incarnations.iter().any(is_displaced)
    }

    /// Judges the warrant by what is in force at the end of a log's copy. Log 0 has the last word.
    pub fn check_warrant(
        &self,
        log: usize,
        copy: &InForce,
        roster_key: &[u8; 32],
    ) -> Result<(), OrderError> {
        match &self.warrant {
            Warrant::Order(signed) => {
                signed.verify(copy, roster_key)?;
                signed.order.allows(self.era, &self.copies)?;
                match log {
                    0 => signed.check_office(copy),
                    _ => Ok(()),
                }
            }
            Warrant::StandingPermit if log == 0 && !copy.permit.is_usable() => {
                Err(OrderError::NoPermit)
            }
            Warrant::StandingPermit | Warrant::Served => Ok(()),
        }
    }

    /// What this log must record of the era before anything else, for the fleet's statement to count.
    pub fn record(&self, log: usize) -> Option<CharterCommand> {
        match &self.warrant {
            Warrant::Order(signed) if signed.order.inexact => {
                Some(CharterCommand::ReopenedInexactly(signed.order.era))
            }
            Warrant::StandingPermit if log == 0 => Some(CharterCommand::PermitUsed),
            _ => None,
        }
    }
}

/// A chip's vote on these copies. Any majority of chips includes one that acknowledged the last commit, and that one
/// refuses a copy without it.
pub fn vouch(
    marks: &[Position; LOGS],
    recall: Recall,
    copies: &[Position; LOGS],
    may_be_inexact: bool,
) -> Result<(), OrderError> {
    match recall {
        Recall::Lost => return Err(OrderError::MarksLost),
        Recall::Inexact if !may_be_inexact => return Err(OrderError::MarksInexact),
        Recall::Inexact | Recall::Exact => {}
    }
    if let Some(log) = (0..LOGS).find(|&log| marks[log] > copies[log]) {
        return Err(OrderError::MarkAhead(log));
    }
    match (0..LOGS).find(|&log| marks[log].is_of_a_rival_opening(copies[log])) {
        Some(log) => Err(OrderError::OtherOpening(log)),
        None => Ok(()),
    }
}
