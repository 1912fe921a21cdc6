//! All that a `Backup` stores, as one item of JSON. Every library writes the same: see `docs/protocol.md`.

use std::fs::File;
use std::sync::Arc;
use std::time::Duration;

use hushvault_protocol::marks::Mark;
use hushvault_protocol::moving::RecordName;
use hushvault_protocol::{EnrollmentId, FleetId, Version};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use subtle::ConstantTimeEq;
use zeroize::Zeroizing;

use super::check::Check;
use super::setback::{Cause, Setback};
use super::store::{SecureStore, lock};
use crate::BackupKey;
use crate::driver::Present;

const FORMAT: u32 = 1;
/// No record has this version. It marks one that went although this device did not turn it off.
pub(super) const GONE: Version = 0;

#[derive(Serialize, Deserialize)]
pub(super) struct State {
    format: u32,
    /// Every earlier one is known to be locked.
    pub generation: u32,
    /// Every key that this device has held, the latest first. None is ever removed.
    pub keys: Vec<BackupKey>,
    pub confirmed: Option<Confirmed>,
    /// A write that may have left, and whose result is not stored.
    pub unfinished: Option<Write>,
    pub anchor: Option<Anchor>,
    /// The backup that an unfinished `start_over` may destroy.
    pub given_up: Option<Seen>,
    /// A try has been refused for text that a keyboard may have changed, and no key has come since.
    #[serde(default)]
    pub warned: bool,
}

/// A backup as this device found it. With no `version`, only the generation is known.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Seen {
    pub generation: u32,
    pub version: Option<Version>,
    /// A move or a rollback can give that version to another record.
    pub record: Option<Mark>,
}

impl Seen {
    pub fn covers(self, now: Self) -> bool {
        self.generation == now.generation
            && self.version.is_none_or(|it| Some(it) == now.version)
            && self.record.is_none_or(|it| Some(it) == now.record)
    }
}

/// By it the fleet knows a typo that this device has tried before. It is made once, and is no secret.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Anchor(#[serde(with = "hushvault_protocol::bytes")] pub [u8; 32]);

/// The record that this device has last seen to hold this key.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Confirmed {
    pub key: BackupKey,
    pub fleet: FleetId,
    pub version: Version,
    pub record: Option<Mark>,
    /// Of that record's password.
    pub check: Option<Check>,
    /// What this device has parked in the successor, with the same key and password.
    pub copy: Option<RecordName>,
}

impl Confirmed {
    pub fn new(key: BackupKey, at: Present, check: Option<Check>) -> Self {
        Self {
            key,
            fleet: at.fleet,
            version: at.version,
            record: at.marks.map(|it| it.record),
            check,
            copy: None,
        }
    }

    /// Whether nothing shows that to be another record.
    pub fn may_be(&self, it: Present) -> bool {
        (self.fleet, self.version) == (it.fleet, it.version)
            && (self.record.zip(it.marks)).is_none_or(|(own, marks)| own == marks.record)
    }

    /// A copy's name is its enrollment's id.
    pub fn has_moved_to(&self, it: Present) -> bool {
        (self.copy.zip(it.marks)).is_some_and(|(name, marks)| {
            Mark::of_record(&EnrollmentId(name.0), &[]) == marks.record
        })
    }
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Write {
    Password,
    Erasure,
}

impl State {
    pub fn keep(&mut self, key: &BackupKey) {
        (self.keys).retain(|it| !bool::from(it.expose().ct_eq(key.expose())));
        self.keys.insert(0, key.clone());
    }

    /// The vault has no record. The keys stay, and so does the doubt about an enrollment, which may yet arrive.
    pub fn lose_the_record(&mut self) {
        if self.unfinished == Some(Write::Erasure) {
            (self.confirmed, self.unfinished) = (None, None);
        }
        if let Some(it) = &mut self.confirmed {
            (it.version, it.check, it.copy) = (GONE, None, None);
        }
    }

    pub fn confirm(&mut self, confirmed: Confirmed) {
        self.keep(&confirmed.key);
        (self.confirmed, self.given_up, self.warned) = (Some(confirmed), None, false);
    }
}

/// One name's item in the store.
pub(super) struct Item {
    pub store: Arc<dyn SecureStore>,
    name: String,
}

impl Item {
    pub fn new(store: impl SecureStore, name: &str) -> Self {
        Self {
            store: Arc::new(store),
            name: format!("hushvault.backup.{}", hex::encode(Sha256::digest(name))),
        }
    }

    pub async fn lock(&self, patience: Duration) -> Result<Option<File>, Setback> {
        match self.store.lock_folder() {
            Some(folder) => lock(&folder, &self.name, patience).await.map(Some),
            None => Ok(None),
        }
    }

    pub fn load(&self) -> Result<State, Setback> {
        let text = self.store.get(&self.name);
        let Some(text) = text.map_err(|it| Cause::NotSaved.because(it))? else {
            return Ok(State {
                format: FORMAT,
                generation: 0,
                keys: Vec::new(),
                confirmed: None,
                unfinished: None,
                anchor: None,
                given_up: None,
                warned: false,
            });
        };
        let state = serde_json::from_str::<State>(&Zeroizing::new(text)).ok();
        let state = state.filter(|it| it.format == FORMAT);
        Ok(state.ok_or(Cause::UnreadableStore)?)
    }

    /// It reads the item anew, so that it keeps what another `Backup` has stored meanwhile.
    pub fn update(&self, change: impl FnOnce(&mut State)) -> Result<State, Setback> {
        let mut state = self.load()?;
        change(&mut state);
        let text = Zeroizing::new(serde_json::to_string(&state).expect("a state is JSON"));
        let saved = self.store.set(&self.name, &text);
        saved.map_err(|it| Cause::NotSaved.because(it))?;
        Ok(state)
    }
}
