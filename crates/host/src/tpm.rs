//! When the TPM's work is done while a box serves. It runs on threads of its own, so no try ever waits for it.

use std::sync::Arc;
use std::time::Duration;

use hushvault_platform::{ChipError, Member};
use prometheus_client::metrics::counter::Counter;
use tokio::time::sleep;

use crate::handle::VaultHandle;
use crate::tuning::{KEEPERLESS, TPM_GLANCE};

/// Fails when the box must stop: its TPM or its keeper has failed, or its release is retired.
pub async fn tend(vault: &VaultHandle, writes: &Counter) -> Result<(), ChipError> {
    let glance = || vault.with(|member, vault| member.tend_tpm(vault));
    while let Some(Some(work)) = glance().await {
        let done = aside(work).await;
        if matches!(done, Err(ChipError::NoKeeper)) {
            sleep(KEEPERLESS).await;
        }
        let written = done?;
        writes.inc_by(written - writes.get());
        sleep(TPM_GLANCE).await;
    }
    Ok(())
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

async fn aside<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, ChipError> + Send + 'static,
) -> Result<T, ChipError> {
    let done = tokio::task::spawn_blocking(work).await;
    done.map_err(|error| ChipError::Failed(error.to_string()))?
}
