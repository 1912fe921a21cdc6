//! How custodians learn a TPM chip's identity without believing its host.

use std::path::Path;

use anyhow::{Context, Result};
use hushvault_box::tpm::evidence::{Claim, Evidence};
use hushvault_box::tpm::extended;
use hushvault_core::charter::PublicKey;
use hushvault_core::releases::{Measurement, TpmTerms};

use crate::admin::Admin;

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
    let answer = admin.ask("/challenge", &pending.challenge).await;
    Ok(pending.conclude(
        answer.context("the box's TPM did not answer the challenge")?,
        claim,
    )?)
}

/// What the stand-in for measured boot records for a program. A real host measures its whole boot image.
pub fn measure(program: &Path) -> Result<Measurement> {
    let bytes =
        std::fs::read(program).with_context(|| format!("cannot read {}", program.display()))?;
    Ok(extended(Measurement([0; 32]), &bytes))
}
