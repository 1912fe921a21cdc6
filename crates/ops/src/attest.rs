//! How custodians learn a TPM chip's identity, and inspectors its endorsement key, without believing its host.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use base64::prelude::{BASE64_STANDARD, Engine};
use hushvault_chip::tpm::evidence::{Claim, Evidence, endorsement_key, inspect};
use hushvault_chip::tpm::{TpmConfig, extended};
use hushvault_kernel::governance::PublicKey;
use hushvault_kernel::releases::{Measurement, TpmTerms};

use crate::admin::{Admin, AdminError};

/// For a TPM that is busy. Its box uses it too, most of all just after the founding, and lets no challenge queue.
const PATIENCE: Duration = Duration::from_secs(60);

/// The identity of the blank chip behind this port, if only an approved release on a genuine TPM has its key.
///
/// A host can pass on another genuine chip's answers, or spoil the chip afterwards. Neither gains it anything,
/// because the chip must prove itself again to get the secrets, or to found a fleet.
pub async fn attest(admin: &Admin, terms: &TpmTerms) -> Result<PublicKey> {
    prove(admin, terms, Claim::Blank).await
}

/// The identity of the chip whose release makes this claim.
pub(crate) async fn prove(admin: &Admin, terms: &TpmTerms, claim: Claim) -> Result<PublicKey> {
    let evidence: Evidence = admin
        .get("/evidence")
        .await
        .context("the box gave no evidence")?;
    let pending = evidence.check(&terms.makers, &terms.approvals)?;
    let deadline = Instant::now() + PATIENCE;
    let answer = loop {
        match admin.ask("/challenge", &pending.challenge).await {
            Err(AdminError::Silent | AdminError::Starting(_)) if Instant::now() < deadline => {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            answer => break answer,
        }
    };
    Ok(pending.conclude(
        answer.context("the box's TPM did not answer the challenge")?,
        claim,
    )?)
}

/// In PEM: the endorsement key that this TPM derives afresh and proves to hold, if one of `makers` vouches for it.
pub fn endorsement(tpm: &TpmConfig, makers: &[String]) -> Result<String> {
    let key = endorsement_key(&inspect(tpm)?, makers).context(
        "none of those makers vouches for this TPM; check --tpm-maker and --intermediates",
    )?;
    let lines = Vec::from_iter(key.chunks(48).map(|line| BASE64_STANDARD.encode(line)));
    Ok(format!(
        "-----BEGIN PUBLIC KEY-----\n{}\n-----END PUBLIC KEY-----",
        lines.join("\n")
    ))
}

/// What the stand-in for measured boot records for a program. A real host measures its whole boot image.
pub fn measure(program: &Path) -> Result<Measurement> {
    let bytes =
        std::fs::read(program).with_context(|| format!("cannot read {}", program.display()))?;
    Ok(extended(Measurement([0; 32]), &bytes))
}
