//! The custodians' order that opens a new era.

use hushvault_protocol::{FleetId, public_bytes};
use serde::{Deserialize, Serialize};

use crate::LOGS;
use crate::charter::{Charter, PublicKey, Signature};
use crate::hardware::Position;

public_bytes! {
    /// One start of one box. The last byte is its seat and the rest is random. It is also its Raft id.
    Incarnation, 8
}

impl Incarnation {
    pub fn seat(self) -> crate::Seat {
        self.0[7]
    }

    /// The top bit keeps it apart from a vacancy.
    pub(crate) fn new(seat: crate::Seat, entropy: &[u8; 32]) -> Self {
        let mut id: [u8; 8] = std::array::from_fn(|at| entropy[at]);
        (id[0], id[7]) = (id[0] | 0x80, seat);
        Self(id)
    }

    /// Holds a seat that an order gave to nobody, so that the quorum does not shrink. It never speaks.
    pub(crate) fn vacancy(seat: crate::Seat) -> Self {
        Self([0, 0, 0, 0, 0, 0, 1, seat])
    }

    pub(crate) fn raft_id(self) -> u64 {
        u64::from_be_bytes(self.0)
    }

    pub(crate) fn of_raft_id(id: u64) -> Self {
        Self(id.to_be_bytes())
    }
}

/// Opens a closed vault. A fleet's first opening is such an order too, for era 1.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reopening {
    pub fleet: FleetId,
    /// Higher than any chip's.
    pub era: u32,
    /// The incarnations that may accept, at most one for each seat. They are the new era's first voters.
    pub incarnations: Vec<Incarnation>,
    /// For each log, the freshest copy that any of them has.
    pub copies: [Position; LOGS],
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedOrder {
    pub order: Reopening,
    pub signatures: Vec<(PublicKey, Signature)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OrderError {
    #[error("the order is for another fleet")]
    OtherFleet,
    #[error("the order needs the signatures of {0} different custodians")]
    TooFewSignatures(u8),
    #[error("the order must name a majority of the seats, each at most once")]
    BadIncarnations,
    #[error("the order does not name this incarnation; draft a new one")]
    NotNamed,
    #[error("this box has already reached era {0}; draft an order for a higher one")]
    OldEra(u32),
    #[error("this chip has acknowledged more of log {0} than the order's copy holds; find a fresher disk")]
    MarkAhead(usize),
}

impl Reopening {
    /// What a custodian signs.
    pub fn digest(&self) -> [u8; 32] {
        blake3::derive_key("hushvault 1 reopening order", &crate::encode(self))
    }

    /// What a chip signs when it accepts.
    pub(crate) fn acceptance(&self) -> [u8; 32] {
        blake3::derive_key("hushvault 1 acceptance", &self.digest())
    }
}

impl SignedOrder {
    pub fn verify(&self, fleet: FleetId, charter: &Charter) -> Result<(), OrderError> {
        if self.order.fleet != fleet {
            return Err(OrderError::OtherFleet);
        }
        let digest = self.order.digest();
        // Counting custodians rather than signatures keeps one signature, repeated, from passing as several.
        let signed = charter.custodians.iter().filter(|custodian| {
            let theirs = self.signatures.iter().find(|(key, _)| key == *custodian);
            theirs.is_some_and(|(key, signature)| key.signed(&digest, signature))
        });
        if signed.count() < charter.threshold.into() {
            return Err(OrderError::TooFewSignatures(charter.threshold));
        }
        let named = &self.order.incarnations;
        let seats = charter.all_seats().filter(|seat| named.iter().any(|one| one.seat() == *seat)).count();
        if seats != named.len() || seats < charter.majority() {
            return Err(OrderError::BadIncarnations);
        }
        Ok(())
    }
}
