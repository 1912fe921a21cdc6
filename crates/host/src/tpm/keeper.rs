//! The TPM's work while a box serves. It runs on threads of its own, so no try ever waits for it.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use hushvault_kernel::hardware::Position;
use prometheus_client::metrics::counter::Counter;
use tokio::time::sleep;

use super::{Anchor, TpmError, TpmHandle};
use crate::handle::{Input, VaultHandle};
use crate::tuning::TPM_GLANCE;

/// Ends only when the box must stop: its TPM has failed, or its release is retired. Without a TPM it never does.
pub async fn keep(tpm: Option<Arc<TpmHandle>>, vault: &VaultHandle, writes: &Counter) -> TpmError {
    let Some(tpm) = tpm else {
        return std::future::pending().await;
    };
    let Some(anchor) = tpm.anchor() else {
        return std::future::pending().await;
    };
    let count_writes = async {
        loop {
            writes.inc_by(tpm.writes() - writes.get());
            sleep(TPM_GLANCE).await;
        }
    };
    tokio::select! {
        Err(error) = advance(&tpm) => error,
        Err(error) = follow(&tpm, anchor, vault) => error,
        Err(error) = regain(&tpm, anchor, vault) => error,
        never = count_writes => never,
    }
}

/// Only for tests. The journal begins the advances that bound a rollback.
async fn advance(tpm: &Arc<TpmHandle>) -> Result<(), TpmError> {
    while let Some(ms) = tpm.bus.config.advance_ms {
        sleep(Duration::from_millis(ms)).await;
        aside(tpm, Anchor::advance).await?;
    }
    Ok(())
}

async fn follow(
    tpm: &Arc<TpmHandle>,
    anchor: &Anchor,
    vault: &VaultHandle,
) -> Result<Infallible, TpmError> {
    loop {
        if let Some(next) = vault
            .in_force()
            .approvals()
            .filter(|next| next.serial > anchor.approved().serial)
        {
            let serial = next.serial;
            aside(tpm, |anchor| anchor.approve(next)).await?;
            tracing::info!(
                serial,
                "the TPM now unseals for the releases of this amendment, and no others"
            );
        }
        sleep(TPM_GLANCE).await;
    }
}

/// A box is ready only after a commit has seated this incarnation, and so unseated the earlier ones. Whatever
/// they helped to commit comes before that.
async fn regain(
    tpm: &Arc<TpmHandle>,
    anchor: &Anchor,
    vault: &VaultHandle,
) -> Result<(), TpmError> {
    if !anchor.has_lost_marks() {
        return Ok(());
    }
    tracing::warn!(
        "the chip's marks are old or missing: it counts in no reopening until it has served again"
    );
    let mut committed = None;
    loop {
        if committed.is_none() {
            let status = vault
                .call(Input::Status)
                .await
                .filter(|status| status.ready);
            committed = status.map(|it| {
                it.logs.map(|log| Position {
                    term: log.term,
                    index: log.committed,
                })
            });
        }
        if let Some(committed) = committed
            && aside(tpm, move |anchor| anchor.regain_marks(committed)).await?
        {
            tracing::info!("the chip has its marks again");
            return Ok(());
        }
        sleep(TPM_GLANCE).await;
    }
}

async fn aside<T: Send + 'static>(
    tpm: &Arc<TpmHandle>,
    work: impl FnOnce(&Anchor) -> Result<T, TpmError> + Send + 'static,
) -> Result<T, TpmError> {
    let tpm = tpm.clone();
    let done =
        tokio::task::spawn_blocking(move || work(tpm.anchor().expect("only a member is kept")));
    done.await
        .map_err(|error| TpmError::Failed(error.to_string()))?
}
