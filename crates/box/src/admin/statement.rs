//! The fleet's signed word on who holds its seats, which orders it has carried out, and its totals.

use hushvault_core::amendment::InForce;
use hushvault_core::charter::Signature;
use hushvault_core::hardware::Position;
use hushvault_core::keys::Keys;
use hushvault_core::{LOGS, Status};
use hushvault_protocol::FleetId;
use serde::{Deserialize, Serialize};

use super::Fleet;
use crate::certificates::Authority;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statement {
    /// The caller's choice. It shows that the statement was made after they chose it.
    pub nonce: String,
    /// As at founding. All that an app trusts follows from it.
    pub fleet: Fleet,
    pub in_force: InForce,
    /// Of the last reopening.
    pub era: u32,
    /// How far each log had come. A reopening from an older copy would undo something.
    pub committed: [Position; LOGS],
    pub enrollments: u64,
    pub wrong_guesses: u64,
    /// By ten wrong guesses.
    pub lockouts: u64,
    pub deletions: u64,
    /// Enrollments and changes.
    pub writes: u64,
    pub allowance_spent: u64,
}

/// Signed with the root that the fleet's id commits to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignedStatement {
    pub statement: Statement,
    pub signature: Signature,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the statement was altered, or is not this fleet's; believe nothing in it")]
pub struct ForgedStatement;

impl Statement {
    fn digest(&self) -> [u8; 32] {
        blake3::derive_key("hushvault 1 statement", &hushvault_core::encode(self))
    }
}

impl SignedStatement {
    pub(crate) fn new(keys: &Keys, fleet: Fleet, nonce: String, status: Status) -> Self {
        let root = Authority::of_fleet(keys);
        let statement = Statement {
            nonce,
            fleet,
            era: status.era,
            committed: status.logs.each_ref().map(|log| Position {
                term: log.term,
                index: log.committed,
            }),
            enrollments: status.total(|log| log.enrollments),
            wrong_guesses: status.total(|log| log.wrong_guesses),
            lockouts: status.total(|log| log.lockouts),
            deletions: status.total(|log| log.deletions),
            writes: status.total(|log| log.writes),
            allowance_spent: status.total(|log| log.allowance_spent),
            in_force: status.in_force,
        };
        Self {
            signature: root.sign(&statement.digest()),
            statement,
        }
    }

    /// `fleet` is the id in `fleet.json`.
    pub fn verify(self, fleet: FleetId) -> Result<Statement, ForgedStatement> {
        let Self {
            statement,
            signature,
        } = self;
        // Anyone can make a root and an id of their own, and sign for the true fleet's id, seats and custodians.
        let genuine = statement
            .fleet
            .signed(fleet, &statement.digest(), &signature)
            && statement.in_force.fleet == fleet;
        if genuine {
            Ok(statement)
        } else {
            Err(ForgedStatement)
        }
    }
}
