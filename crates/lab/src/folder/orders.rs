//! Amendments, with the custodians whose keys are in the folder.

use std::fs::File;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hushvault_kernel::amendment::{InForce, Provision};
use hushvault_ops::events::{Reader, ReaderKey};

use super::Folder;
use crate::ceremony::{self, OrderFile, Paper, Rotation};
use crate::files;

impl Folder {
    pub async fn in_force(&self) -> Result<InForce> {
        let latest = self.admins()?.latest_report(None).await;
        Ok(latest.context("no box answers")?.1.status.in_force)
    }

    pub async fn amend(&self, change: Provision) -> Result<()> {
        let admins = self.admins()?;
        let mut order = OrderFile::propose_amendment(&admins, change).await?;
        order.review()?;
        if let Paper::Amendment(signed) = &mut order.paper {
            *signed = ceremony::sign(signed.order.clone(), &self.custodians()?);
        }
        order.submit(&admins, None, |_| ()).await.map(drop)
    }

    /// Begins a new epoch, and returns its number once a majority has swept.
    pub async fn rotate(&self) -> Result<u32> {
        let (admins, began) = (self.admins()?, Instant::now());
        let before = self.in_force().await?.epochs.begun.number();
        self.amend(Provision::Rotate).await?;
        loop {
            let latest = admins.latest_report(None).await;
            let status = latest.context("no box answers")?.1.status;
            if status.in_force.epochs.dropped > before {
                return Ok(status.in_force.epochs.dropped);
            }
            // That is ten times the sweep's own pace.
            let sweep = Duration::from_secs(status.total(|log| log.enrollments) / 5_000);
            ensure!(
                began.elapsed() < Duration::from_secs(3600) + sweep,
                "the rotation has not ended, and goes on by itself; see `hushvault fleet status`\n{}",
                Rotation::of(&status)
            );
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    }

    /// Makes `reader.key` and adds it to the fleet's readers, unless that is done.
    pub async fn reader(&self) -> Result<Reader> {
        let path = self.0.join("reader.key");
        let only_one = File::create(path.with_extension("lock"))?;
        only_one.lock()?;
        if !path.exists() {
            files::create_secret(&path, &ReaderKey::generate())?;
        }
        let key: ReaderKey = files::read(&path)?;
        let mut readers = self.in_force().await?.readers;
        if !readers.contains(&key.public_key()) {
            readers.push(key.public_key());
            self.amend(Provision::Readers { readers }).await?;
        }
        Reader::new(&self.fleet_file()?, self.admins()?.ports, key)
    }
}
