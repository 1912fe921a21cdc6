//! When the TPM's work is done while a box serves. It runs on threads of its own, so no try ever waits for it.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use hushvault_platform::{ChipError, Member, Platform};
use prometheus_client::metrics::counter::Counter;
use tokio::time::sleep;

use crate::handle::VaultHandle;
use crate::tuning::TPM_GLANCE;

/// Ends only when the box must stop: its TPM has failed, or its release is retired.
pub async fn tend(
    platform: &Platform,
    vault: &VaultHandle,
    writes: &Counter,
) -> Result<Infallible, ChipError> {
    if vault.member.has_lost_marks() {
        tracing::warn!(
            "the chip's marks are old or missing: it counts in no reopening until it has served again"
        );
    }
    loop {
        let work = vault.with(|member, vault, now| member.tend_tpm(vault, now));
        if let Some(work) = work.await {
            aside(work).await?;
        }
        writes.inc_by(platform.tpm_writes() - writes.get());
        sleep(TPM_GLANCE).await;
    }
}

/// Only for tests, which cut the power in an advance.
pub async fn advance(member: &Arc<Member>, every_ms: Option<u64>) -> Result<(), ChipError> {
    while let Some(ms) = every_ms {
        sleep(Duration::from_millis(ms)).await;
        let member = member.clone();
        aside(move || member.advance_tpm()).await?;
    }
    Ok(())
}

async fn aside(
    work: impl FnOnce() -> Result<(), ChipError> + Send + 'static,
) -> Result<(), ChipError> {
    let done = tokio::task::spawn_blocking(work).await;
    done.map_err(|error| ChipError::Failed(error.to_string()))?
}
