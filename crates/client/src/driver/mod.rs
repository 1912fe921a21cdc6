//! Runs the state machine on tokio.
#![allow(unused, missing_docs)]
pub mod transport;
use crate::*;
use hushvault_protocol::AccountId;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use transport::Transport;

#[derive(Clone)]
pub struct Client(Arc<FleetFile>);
impl Client {
    pub fn new(fleet: FleetFile) -> Result<Self, BadFleet> {
        todo!()
    }
    pub fn with_transport(fleet: FleetFile, transport: impl Transport + 'static) -> Result<Self, BadFleet> {
        todo!()
    }
    pub fn allowing_test_fleets(
        fleet: FleetFile,
        transport: impl Transport + 'static,
    ) -> Result<Self, BadFleet> {
        todo!()
    }
    pub fn fleet(&self) -> &FleetFile {
        &self.0
    }
    pub fn account(
        &self,
        name: &str,
        credentials: Credentials,
        options: Options,
    ) -> Result<Account, BadAccount> {
        todo!()
    }
    pub async fn stretch(&self, account: &AccountId, password: Password) -> Stretched {
        todo!()
    }
}
#[derive(Clone, Debug, Default)]
pub struct Watch(Arc<AtomicBool>);
impl Watch {
    pub fn may_be_committed(&self) -> bool {
        self.0.load(Ordering::Acquire)
    }
}
pub struct Account(Client);
impl Account {
    pub fn watch(&mut self) -> Watch {
        todo!()
    }
    pub fn on_obstacle(&mut self, tell: impl FnMut(Obstacle) + Send + 'static) {
        todo!()
    }
    pub fn renew(&mut self, credentials: Credentials) -> Result<(), BadAccount> {
        todo!()
    }
    pub async fn prepare(&mut self) {
        todo!()
    }
    pub async fn enroll(&mut self, password: impl Into<Secret>, key: &BackupKey) -> Outcome {
        todo!()
    }
    pub async fn recover(&mut self, password: impl Into<Secret>) -> Outcome {
        todo!()
    }
    pub async fn change_password(&mut self, current: impl Into<Secret>, new: impl Into<Secret>) -> Outcome {
        todo!()
    }
    pub async fn replace_key(&mut self, password: impl Into<Secret>, key: &BackupKey) -> Outcome {
        todo!()
    }
    pub async fn erase(&mut self, password: impl Into<Secret>) -> Outcome {
        todo!()
    }
    pub async fn reset_password(&mut self, key: &BackupKey, new: impl Into<Secret>) -> Outcome {
        todo!()
    }
    pub async fn delete(&mut self) -> Outcome {
        todo!()
    }
    pub async fn status(&mut self) -> Outcome {
        todo!()
    }
}
