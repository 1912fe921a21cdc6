//! Checks a fleet file against the fleet's statement.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use hushvault_box::admin::{SignedStatement, Statement};
use hushvault_protocol::fleet::FleetFile;
use serde_json::{Map, Value};

use crate::files;

/// Returns the statement if it is genuine, and the file is the very one that follows from it.
///
/// The id alone is not enough. An operator could keep it and put in a key of their own, and every app that
/// shipped the file would then talk to the operator.
pub fn vouch_for(fleet_file: &Path, signed: SignedStatement) -> Result<Statement> {
    let given: FleetFile = files::read(fleet_file)?;
    let statement = signed.verify(given.fleet)?;
    ensure!(
        !statement.fleet.charter.test_fleet,
        "this is a test fleet, so anyone could have signed the statement; ship the file in no app"
    );
    let genuine = match given.clone() {
        // The founders ordered no addresses. These only say how to reach a gateway, which is trusted with nothing.
        FleetFile { serial: 0, sites, nearest, gateway_roots, .. } => {
            FleetFile { nearest, gateway_roots, ..statement.fleet.file(sites) }
        }
        // An app that shipped a false serial would refuse every true file up to it.
        FleetFile { serial, .. } => (statement.fleet.later_file(&statement.in_force, serial)).context(
            "the fleet did not sign the field `serial` of this fleet file; ship the file in no app",
        )?,
    };

    // As plain JSON too, since an app may trust a field that this release has never heard of.
    let (fields, genuine_fields): (Map<String, Value>, _) =
        (files::read(fleet_file)?, serde_json::to_value(&genuine)?);
    if let Some((name, _)) = fields
        .iter()
        .find(|(name, value)| genuine_fields.get(name) != Some(value))
    {
        let name = name.escape_debug();
        bail!(
            "the fleet did not sign the field `{name}` of this fleet file; ship the file in no app"
        );
    }
    ensure!(
        given == genuine,
        "this fleet file lacks a field that the fleet signed; ship it in no app"
    );
    Ok(statement)
}
