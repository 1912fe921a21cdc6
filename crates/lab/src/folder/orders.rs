//! Amendments, with the custodians whose keys are in the folder.

use std::fs::File;

use anyhow::{Context, Result};
use hushvault_kernel::amendment::{InForce, Provision};
use hushvault_ops::events::{Reader, ReaderKey};

use super::Folder;
use crate::ceremony::{self, OrderFile, Paper};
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
        order.submit(&admins).await.map(drop)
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
