//! Founding: the first box makes the fleet's secrets, and the founder learns the key that calls are sealed to.

use anyhow::{Context, Result, ensure};
use hushvault_chip::tpm::evidence::Claim;
use hushvault_kernel::governance::{Charter, PublicKey, SeatHolder};
use hushvault_kernel::order::Signed;
use hushvault_protocol::fleet::{FleetFile, Gateway, Stretching};
use hushvault_protocol::pepper::PepperFingerprint;
use hushvault_protocol::token::Issuers;
use hushvault_protocol::{FleetId, GUESSES};

use crate::admin::{Admin, genuine_fleet};
use crate::attest::prove;

/// A charter for the chips of each site.
pub fn charter(
    sites: &[Vec<PublicKey>],
    custodians: Vec<PublicKey>,
    threshold: u8,
    issuers: Issuers,
    stretching: Stretching,
    pepper: Option<PepperFingerprint>,
) -> Result<Charter> {
    ensure!(sites.len() <= 255, "a fleet can have at most 255 sites");
    let holders = sites
        .iter()
        .zip(0..)
        .flat_map(|(chips, site)| chips.iter().map(move |&chip| SeatHolder { site, chip }));
    let seats = holders.collect();
    let charter = Charter {
        seats,
        custodians,
        threshold,
        issuers,
        guesses: GUESSES,
        allowance: Charter::ALLOWANCE,
        deletions: Charter::DELETIONS,
        writes: Charter::WRITES,
        stretching,
        pepper,
        block_facts: Charter::BLOCK_FACTS,
        format: hushvault_kernel::formats::FORMATS.newest,
        test_fleet: false,
        production: false,
        tpm: None,
    };
    charter.validate()?;
    Ok(charter)
}

/// Founds the fleet in the box of seat 0, from which the others fetch their membership. Repeating it is
/// harmless. `sites` are the gateways that clients will use.
///
/// On TPMs that box must prove that it made the secrets, which it can until it restarts. `proven` is the id that an
/// earlier call returned, if any.
pub async fn found(
    signed: &Signed<Charter>,
    first: &Admin,
    sites: Vec<Vec<Gateway>>,
    proven: Option<FleetId>,
) -> Result<FleetFile> {
    let charter = &signed.order;
    charter.validate()?;
    let count = charter
        .seats
        .iter()
        .map(|seat| usize::from(seat.site) + 1)
        .max()
        .unwrap_or(0);
    ensure!(
        sites.len() == count,
        "give the gateways of each of the charter's {count} sites"
    );

    let ask = async |admin: &Admin| {
        admin.found(signed).await?;
        admin.fleet().await
    };
    let answer = (first.patiently(ask))
        .await
        .with_context(|| format!("the box at {} founded no fleet", first.0))?;
    let fleet = genuine_fleet(&answer, &charter.seats[0].chip).context(
        "the fleet's description did not come from the expected chip; do not ship its key",
    )?;
    ensure!(
        fleet.charter == *charter,
        "the box belongs to a fleet with another charter; do not ship its key"
    );
    // The signature is not enough: the identity may be a software key, or one that was stolen after `attest`.
    if let Some(terms) = charter.tpm.as_ref().filter(|_| proven != Some(fleet.id)) {
        let founder = prove(first, terms, Claim::Founded(fleet.id)).await;
        let founder = founder
            .context("seat 0 has not proved that it made the secrets; do not ship its key")?;
        ensure!(
            founder == charter.seats[0].chip,
            "another chip made the secrets; do not ship its key"
        );
    }
    Ok(fleet.file(sites))
}
