//! Founding: the first box makes the fleet's secrets, and the founder learns the key that calls are sealed to.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::TryFutureExt;
use hushvault_chip::tpm::evidence::Claim;
use hushvault_kernel::governance::{Charter, PublicKey, SeatHolder};
use hushvault_kernel::order::Signed;
use hushvault_platform::Fleet;
use hushvault_protocol::fleet::{FleetFile, Gateway, Stretching};
use hushvault_protocol::pepper::PepperFingerprint;
use hushvault_protocol::signed_file::SignedFile;
use hushvault_protocol::token::Issuers;
use hushvault_protocol::{FleetId, GUESSES};

use crate::admin::{Admin, AdminError, genuine_fleet};
use crate::attest::prove;

const PATIENCE: Duration = Duration::from_secs(60);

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

    let answer = ask(signed, first)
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

async fn ask(charter: &Signed<Charter>, first: &Admin) -> Result<SignedFile<Fleet>, AdminError> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        let answer = first.found(charter).and_then(|()| first.fleet()).await;
        match answer {
            Err(AdminError::Down(_) | AdminError::Silent | AdminError::Starting(_))
                if Instant::now() < deadline =>
            {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
            answer => return answer,
        }
    }
}
