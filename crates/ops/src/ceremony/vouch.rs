//! Checks a fleet file against the fleet's statement.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use hushvault_kernel::amendment::Provision;
use hushvault_platform::Report;
use hushvault_protocol::FleetId;
use hushvault_protocol::fleet::FleetFile;
use hushvault_protocol::signed_file::SignedFile;
use serde_json::{Map, Value};

use crate::admin::genuine_report;
use crate::files;

/// A genuine report that leaves out nothing which was committed before it was asked for.
pub struct Statement(pub(super) Report);

impl Statement {
    pub fn verify(signed: &SignedFile<Report>, fleet: FleetId) -> Result<Self> {
        let report = genuine_report(signed, fleet)
            .context("the statement was altered, or is not this fleet's; believe nothing in it")?;
        ensure!(
            report.question.statement,
            "this is one box's report, which may be out of date; ask for a statement"
        );
        Ok(Self(report))
    }

    pub fn report(&self) -> &Report {
        &self.0
    }

    /// The file that the amendment with that serial ordered, if it is the latest or the statement lists it.
    fn later_file(&self, serial: u32) -> Option<FleetFile> {
        let Report {
            fleet,
            status,
            amendments,
            ..
        } = &self.0;
        let listed = amendments
            .iter()
            .filter_map(|signed| match &signed.order.change {
                Provision::FleetFile(edition) => Some((signed.order.serial, edition.clone())),
                _ => None,
            });
        let mut editions = listed.chain(status.in_force.edition.clone());
        let (_, edition) = editions.find(|(its, _)| *its == serial)?;
        Some(edition.replacing(fleet.file(Vec::new()), serial))
    }
}

/// Returns the file and the statement if that is genuine, and the file is the very one that follows from it.
///
/// The id alone is not enough. An operator could keep it and put in a key of their own, and every app that
/// shipped the file would then talk to the operator.
pub fn vouch_for(fleet_file: &Path, signed: &SignedFile<Report>) -> Result<(FleetFile, Statement)> {
    let bytes = files::read_bytes(fleet_file)?;
    let given: FleetFile = files::parse(fleet_file, &bytes)?;
    let statement = Statement::verify(signed, given.fleet)?;
    ensure!(
        !statement.0.fleet.charter.test_fleet,
        "this is a test fleet, so anyone could have signed the statement; ship the file in no app"
    );
    let genuine = match given.clone() {
        // The founders ordered no addresses. These only say how to reach a gateway, which is trusted with nothing.
        FleetFile {
            serial: 0,
            sites,
            nearest,
            gateway_roots,
            ..
        } => FleetFile {
            nearest,
            gateway_roots,
            ..statement.0.fleet.file(sites)
        },
        // An app that shipped a false serial would refuse every true file up to it.
        FleetFile { serial, .. } => statement.later_file(serial).context(
            "the fleet did not sign the field `serial` of this fleet file; ship the file in no app",
        )?,
    };

    // As plain JSON too, since an app may trust a field that this release has never heard of.
    let fields: Map<String, Value> = files::parse(fleet_file, &bytes)?;
    let genuine_fields = serde_json::to_value(&genuine)?;
    // Hex digits may be in either case. Where case matters, the comparison below sees it.
    let is_signed = |name: &str, value: &Value| match (genuine_fields.get(name), value) {
        (Some(Value::String(signed)), Value::String(given)) => signed.eq_ignore_ascii_case(given),
        (signed, given) => signed == Some(given),
    };
    if let Some((name, _)) = fields.iter().find(|(name, value)| !is_signed(name, value)) {
        let name = name.escape_debug();
        bail!(
            "the fleet did not sign the field `{name}` of this fleet file; ship the file in no app"
        );
    }
    ensure!(
        given == genuine,
        "this fleet file lacks a field that the fleet signed; ship it in no app"
    );
    Ok((given, statement))
}
