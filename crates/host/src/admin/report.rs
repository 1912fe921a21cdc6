//! A box's signed word on how it stands just now. The custodians' and operators' tools believe nothing else.
//!
//! The admin port is plain HTTP on a host that anyone may own. A host can still withhold a report, or pass on
//! another box's, which then names that other box.

use hushvault_kernel::Status;
use hushvault_kernel::amendment::Amendment;
use hushvault_kernel::order::Signed;
use hushvault_protocol::signed_file::Document;
use serde::{Deserialize, Serialize};

use super::Fleet;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    /// The caller's choice, so that an old report cannot pass for a new one.
    pub nonce: String,
    /// Asks for the amendments after this serial.
    pub after: Option<u32>,
    /// Asks for a statement: a report that leaves out nothing which was committed before the call.
    pub statement: bool,
}

/// The fleet's root signs it, rather than the chip, since which chips hold seats is one of the things in question.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub question: Question,
    /// As at founding. All that an app trusts follows from it.
    pub fleet: Fleet,
    pub status: Status,
    /// The first few of those that were asked for.
    pub amendments: Vec<Signed<Amendment>>,
}

impl Document for Report {
    const PURPOSE: &str = "hushvault v2 report";
}
