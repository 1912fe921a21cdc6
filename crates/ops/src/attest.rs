//! How custodians learn a TPM chip's identity, and inspectors its endorsement key, without believing its host.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use hushvault_chip::tpm::evidence::{Claim, Evidence, endorsement_key, inspect};
use hushvault_chip::tpm::{TpmConfig, extended};
use hushvault_kernel::Seat;
use hushvault_kernel::governance::PublicKey;
use hushvault_kernel::releases::{Measurement, TpmTerms};

use crate::admin::Admin;

/// The identity of the blank chip behind this port, if only an approved release on a genuine TPM has its key.
///
/// A host can pass on another genuine chip's answers, or spoil the chip afterwards. Neither gains it anything,
/// because the chip must prove itself again to get the secrets, or to found a fleet.
pub async fn attest(admin: &Admin, terms: &TpmTerms) -> Result<PublicKey> {
    prove(admin, terms, Claim::Blank).await
}

/// The same for many at once, in their order. The error names every box that failed.
pub async fn attest_all(admins: &[Admin], terms: &TpmTerms) -> Result<Vec<PublicKey>> {
    let (mut chips, mut failures) = (Vec::new(), Vec::new());
    let answers = join_all(admins.iter().map(|it| attest(it, terms))).await;
    for (Admin(address), answer) in admins.iter().zip(answers) {
        match answer {
            Ok(chip) if chips.contains(&chip) => {
                failures.push(format!("{address}: an earlier address leads to its chip"))
            }
            Ok(chip) => chips.push(chip),
            Err(error) => failures.push(format!("{address}: {error:#}")),
        }
    }
    ensure!(failures.is_empty(), failures.join("\n"));
    Ok(chips)
}

/// The chips to which a charter or an order on TPMs gives the fleet's secrets, and what they must prove.
pub struct NewChips {
    pub terms: TpmTerms,
    pub chips: Vec<(Seat, PublicKey)>,
}

impl NewChips {
    /// Fails unless each proves itself at one of these addresses, which may also lead to other boxes.
    ///
    /// Evidence in the order's file would show nothing: only a fresh challenge ties a quote to a certified TPM.
    pub async fn attest(&self, admins: &[Admin]) -> Result<()> {
        let asked = admins.iter().enumerate();
        let mut answers = FuturesUnordered::from_iter(
            asked.map(async |(at, it)| (at, attest(it, &self.terms).await)),
        );
        let (mut unproven, mut failures) = (self.chips.clone(), Vec::new());
        while !unproven.is_empty()
            && let Some((at, answer)) = answers.next().await
        {
            let why = match answer {
                Ok(chip) => {
                    unproven.retain(|it| it.1 != chip);
                    "it has another chip".into()
                }
                Err(error) => format!("{error:#}"),
            };
            failures.push((at, why));
        }
        let complaint = |(seat, _): &(Seat, PublicKey)| {
            let own = |at: usize| at == usize::from(*seat) || admins.len() == 1;
            let failure = failures.iter().find(|(at, _)| own(*at));
            let why = failure.map(|(at, why)| format!(" At {}, {why}.", admins[*at].0));
            let why = why.unwrap_or_default();
            format!("the chip for seat {seat} has not proved itself.{why}")
        };
        ensure!(
            unproven.is_empty(),
            Vec::from_iter(unproven.iter().map(complaint)).join("\n")
        );
        Ok(())
    }
}

/// The identity of the chip whose release makes this claim.
pub(crate) async fn prove(admin: &Admin, terms: &TpmTerms, claim: Claim) -> Result<PublicKey> {
    let evidence: Evidence = admin
        .get("/evidence")
        .await
        .context("the box gave no evidence")?;
    let pending = evidence.check(&terms.makers, &terms.approvals)?;
    // Its box uses the TPM too, most of all just after the founding, and lets no challenge queue.
    let ask = async |admin: &Admin| admin.ask("/challenge", &pending.challenge).await;
    let answer = admin.patiently(ask).await;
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
