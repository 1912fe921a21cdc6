//! All that a box signs for the outside: which fleet it belongs to, the phones' fleet file, and how it stands just
//! now. The custodians' and operators' tools believe nothing else. Of all this, only a question is the caller's.
//!
//! The admin port is plain HTTP on a host that anyone may own. A host can still withhold a report, or pass on
//! another box's, which then names that other box.

use std::time::Duration;

use hushvault_chip::certificates::SigningKey;
use hushvault_chip::tpm::TpmHandle;
use hushvault_kernel::amendment::Amendment;
use hushvault_kernel::governance::{Charter, PublicKey};
use hushvault_kernel::host::Host;
use hushvault_kernel::keys::Keys;
use hushvault_kernel::order::Signed;
use hushvault_kernel::releases::Measurement;
use hushvault_kernel::{Outcome, Request, Status, Vault};
use hushvault_protocol::FleetId;
use hushvault_protocol::envelope::FleetKey;
use hushvault_protocol::fleet::{FleetFile, Gateway, RootKey};
use hushvault_protocol::format::Format;
use hushvault_protocol::signed_file::{Document, SignedFile};
use serde::{Deserialize, Serialize};

use crate::Program;

/// Each came in one request of at most 64 KiB, so a report stays within the 4 MiB that the tools read.
const AMENDMENTS_IN_A_REPORT: usize = 50;

/// All that is public about a fleet. Every box of the fleet reports the same.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fleet {
    pub id: FleetId,
    pub root_key: PublicKey,
    /// What phones seal their calls to.
    pub key: FleetKey,
    pub charter: Charter,
}

/// A chip signs it, since a founder does not know the root yet. The admin port is plain HTTP, and whoever sits in
/// between could otherwise pass off a key of their own.
impl Document for Fleet {
    const PURPOSE: &str = "hushvault v2 fleet description";
}

impl Fleet {
    pub fn of(keys: &Keys) -> Self {
        Self {
            id: keys.fleet(),
            root_key: root(keys).public(),
            key: keys.public_key(),
            charter: keys.founding().charter.clone(),
        }
    }

    /// The one maker of `fleet.json`: founding writes this file, and a statement is checked against it. So a field
    /// that the file gains is checked from the day that it is added. Only addresses may be the caller's.
    pub fn file(&self, sites: Vec<Vec<Gateway>>) -> FleetFile {
        FleetFile {
            version: Format,
            fleet: self.id,
            root: Some(RootKey(self.root_key.0)),
            serial: 0,
            key: self.key,
            stretching: self.charter.stretching,
            least_stretching: self.charter.stretching,
            pepper: self.charter.pepper,
            test_fleet: self.charter.test_fleet,
            sites,
            nearest: None,
            gateway_roots: None,
            predecessor: None,
        }
    }
}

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
    /// The serial of the approvals that this box's TPM holds. It has erased the root of every release that they omit.
    pub unseals_for: Option<u32>,
    /// The release that its TPM has measured.
    pub runs: Option<Measurement>,
    /// How long its process has run.
    pub age: Option<Duration>,
    /// Release 0.1.0 left it out.
    pub program: Option<Program>,
    /// The first few of those that were asked for.
    pub amendments: Vec<Signed<Amendment>>,
}

impl Document for Report {
    const PURPOSE: &str = "hushvault v2 report";
}

/// A question that the box may now answer.
pub struct Asked(Question);

impl Question {
    /// A statement first waits for a barrier in every log, which `request` takes to the vault. Readiness would not
    /// do: it goes by this box's clock, and with its links delayed, a ready box could be made to sign for the past.
    pub async fn catch_up<F: Future<Output = Option<Outcome>>>(
        self,
        request: impl Fn(Request) -> F,
    ) -> Option<Asked> {
        if self.statement {
            let barriers =
                Request::barriers().map(|(barrier, receipt)| (request(barrier), receipt));
            for (outcome, receipt) in barriers {
                receipt.passed_barrier(outcome.await?).then_some(())?;
            }
        }
        Some(Asked(self))
    }
}

pub fn report(
    keys: &Keys,
    vault: &Vault<impl Host>,
    tpm: Option<&TpmHandle>,
    age: Duration,
    program: Program,
    Asked(question): Asked,
) -> SignedFile<Report> {
    let amendments = vault.amendments(question.after.unwrap_or(u32::MAX));
    let report = Report {
        question,
        fleet: Fleet::of(keys),
        status: vault.status(),
        unseals_for: tpm.map(|tpm| tpm.anchor().carried_out()),
        runs: tpm.map(TpmHandle::measurement),
        age: Some(age),
        program: Some(program),
        amendments: amendments.take(AMENDMENTS_IN_A_REPORT).cloned().collect(),
    };
    signed_by_root(keys, &report)
}

/// The founders' file, whose addresses nobody ordered, is never signed. A box that lags signs an older file, which
/// the fleet has ordered too, and which phones have got past.
pub fn fleet_file(keys: &Keys, vault: &Vault<impl Host>) -> Option<SignedFile> {
    let (serial, edition) = vault.in_force().edition.clone()?;
    let founders = Fleet::of(keys).file(Vec::new());
    Some(signed_by_root(keys, &edition.replacing(founders, serial)))
}

fn signed_by_root<T: Document>(keys: &Keys, document: &T) -> SignedFile<T> {
    SignedFile::new(document, |digest| root(keys).sign(digest).0)
}

/// The key that the fleet's id commits to.
fn root(keys: &Keys) -> SigningKey {
    SigningKey::new(*keys.root_seed())
}
