//! A box's signed word on how it stands just now. The custodians' and operators' tools believe nothing else.
//!
//! The admin port is plain HTTP on a host that anyone may own. A host can still withhold a report, or pass on
//! another box's, which then names that other box.

use hushvault_core::Status;
use hushvault_core::charter::Signature;
use hushvault_core::keys::Keys;
use hushvault_protocol::FleetId;
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};

use super::Fleet;
use crate::certificates::Authority;

#[derive(Serialize, Deserialize)]
struct Report {
    /// The caller's choice, so that an old report cannot pass for a new one.
    nonce: String,
    fleet: Fleet,
    status: Status,
}

/// The fleet's root signs, rather than the chip, since which chips hold seats is one of the things in question.
#[derive(Serialize, Deserialize)]
pub struct SignedReport {
    /// Signed as text, so that a tool can check a report from a later release, which has more fields.
    report: Box<RawValue>,
    signature: Signature,
}

impl SignedReport {
    pub(crate) fn new(keys: &Keys, fleet: Fleet, nonce: String, status: Status) -> Self {
        let report = to_raw_value(&Report {
            nonce,
            fleet,
            status,
        })
        .expect("our own types always serialize");
        Self {
            signature: Authority::of_fleet(keys).sign(&digest(&report)),
            report,
        }
    }

    /// The status, if a box of `fleet` gave it in answer to `nonce`.
    pub fn verify(&self, fleet: FleetId, nonce: &str) -> Option<Status> {
        let report: Report = serde_json::from_str(self.report.get()).ok()?;
        let genuine = report
            .fleet
            .signed(fleet, &digest(&self.report), &self.signature);
        (genuine && report.nonce == nonce).then_some(report.status)
    }
}

fn digest(report: &RawValue) -> [u8; 32] {
    blake3::derive_key("hushvault 1 report", report.get().as_bytes())
}
