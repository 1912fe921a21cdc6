//! `Backup`, shared between an app's threads. As in `session.rs`, the app's own coroutine or task polls each call.

use std::io;
use std::path::PathBuf;
use std::sync::{Arc, PoisonError};

use hushvault_client::backup::{self as rust, AppError, Need, Next, On};
use hushvault_client::{BackupKey, Field, Obstacle, Outcome, Typing};
use tokio::sync::{Mutex, Notify};
use zeroize::Zeroizing;

use crate::client::{Client, Options};
use crate::session::{RawCancellation, cancelled};
use crate::{MayPanic, password};

/// The device's secure store, such as its keychain. It holds keys, so keep it out of the device's own backups.
#[uniffi::export(with_foreign)]
pub trait SecureStore: Send + Sync {
    /// Gives nothing only if the item was never set. A store that is locked or unreadable must throw.
    fn get_item(&self, item: String) -> Result<Option<String>, CallbackError>;

    /// Replaces the item whole or not at all, and returns once that is durable.
    fn set_item(&self, item: String, text: String) -> Result<(), CallbackError>;

    /// A folder that every user of this store can write, for the lock by which their calls take turns. It gets no
    /// secret. Give none only if no two `Backup`s ever make calls on the store at once.
    fn lock_folder(&self) -> Option<String>;
}

/// Files that only the app can read. They are not encrypted, so keep the folder out of the device's own backups.
#[uniffi::export]
pub fn folder_store(path: String) -> Arc<dyn SecureStore> {
    Arc::new(Folder(rust::FolderStore::new(&path), path))
}

struct Folder(rust::FolderStore, String);

impl SecureStore for Folder {
    fn get_item(&self, item: String) -> Result<Option<String>, CallbackError> {
        Ok(rust::SecureStore::get(&self.0, &item)?)
    }

    fn set_item(&self, item: String, text: String) -> Result<(), CallbackError> {
        Ok(rust::SecureStore::set(
            &self.0,
            &item,
            &Zeroizing::new(text),
        )?)
    }

    fn lock_folder(&self) -> Option<String> {
        Some(self.1.clone())
    }
}

/// The account service's answer.
#[derive(uniffi::Record)]
pub struct Grant {
    pub credentials: String,
    #[uniffi(default = 0)]
    pub generation: i32,
    /// For each earlier generation, with the scope `status`.
    #[uniffi(default = [])]
    pub earlier: Vec<String>,
}

/// For `Backup` alone.
#[uniffi::export(with_foreign)]
#[async_trait::async_trait]
pub trait RawApp: Send + Sync {
    async fn grant(&self, start_over: Option<i32>) -> Result<Grant, CallbackError>;
    fn tell(&self, obstacle: Obstacle);
}

/// A store or a callback may throw this or any other error.
#[derive(Debug, thiserror::Error, uniffi::Error)]
pub enum CallbackError {
    #[error("{reason}")]
    Failed { reason: String },
}

impl From<uniffi::UnexpectedUniFFICallbackError> for CallbackError {
    fn from(error: uniffi::UnexpectedUniFFICallbackError) -> Self {
        let reason = error.reason;
        Self::Failed { reason }
    }
}

impl From<io::Error> for CallbackError {
    fn from(error: io::Error) -> Self {
        let reason = error.to_string();
        Self::Failed { reason }
    }
}

/// Why a call of a `Backup` is not done.
#[derive(uniffi::Record)]
pub struct Setback {
    pub next: Next,
    /// `docs/apps.md` lists them. They never change, but more may come.
    pub code: String,
    /// In English.
    pub reason: String,
    /// After a wrong password.
    pub guesses_left: Option<i32>,
}

/// What the app does next. `docs/apps.md` explains each.
#[uniffi::remote(Enum)]
pub enum Next {
    Retype,
    Restore,
    SetPassword,
    Locked,
    Failed,
}

/// For `Backup` alone.
#[derive(uniffi::Enum)]
pub enum RawBackupCall {
    Status,
    Keys,
    TurnOn,
    Restore,
    ChangePassword,
    StartOver,
    CheckPassword,
    TurnOff,
    RecoveryCode,
    RestoreWithCode,
    WrapForPasskey,
    RestoreWithPasskey,
}

/// For `Backup` alone. It has what the call gives, or a setback.
#[derive(Default, uniffi::Record)]
pub struct RawReport {
    setback: Option<Setback>,
    keys: Vec<BackupKey>,
    guesses_left: i32,
    text: String,
}

/// For `Backup` alone.
#[derive(uniffi::Object)]
pub struct RawBackup {
    backup: Mutex<rust::Backup>,
    /// Tells a preparation that the person was quicker.
    wanted: Notify,
    typing: std::sync::Mutex<Option<Typing>>,
}

#[uniffi::export(async_runtime = "tokio")]
impl RawBackup {
    #[uniffi::constructor]
    pub fn new(
        client: &Client,
        name: String,
        store: Arc<dyn SecureStore>,
        options: Options,
        password_check: bool,
        app: Arc<dyn RawApp>,
    ) -> Self {
        let service = app.clone();
        let backup = (client.0)
            .backup(&name, Store(store), move |need| {
                grant(service.clone(), need)
            })
            .with_options(options.into())
            .on_obstacle(move |it| app.tell(it));
        Self {
            backup: Mutex::new(match password_check {
                true => backup.with_password_check(),
                false => backup,
            }),
            wanted: Notify::new(),
            typing: Default::default(),
        }
    }

    /// Does nothing while another call is running, and stops as soon as one is made.
    pub async fn prepare(&self, cancellation: Option<Arc<RawCancellation>>) -> MayPanic<()> {
        let wanted = self.wanted.notified();
        if let Ok(mut backup) = self.backup.try_lock() {
            tokio::select! {
                biased;
                () = cancelled(cancellation) => {}
                () = wanted => {}
                typing = backup.prepare() => *self.typing.lock().unwrap_or_else(PoisonError::into_inner) = typing,
            }
        }
        Ok(())
    }

    /// Waits for no call.
    pub fn typed(&self, field: Field, text: String) -> MayPanic<()> {
        let text = Zeroizing::new(text);
        let typing = self.typing.lock().unwrap_or_else(PoisonError::into_inner);
        typing.iter().for_each(|it| it.typed(field, &text));
        Ok(())
    }

    /// `text` is the password, the code or the wrapped key. Gives nothing if it is cancelled.
    pub async fn call(
        &self,
        call: RawBackupCall,
        text: String,
        secret: Vec<u8>,
        cancellation: Option<Arc<RawCancellation>>,
    ) -> MayPanic<Option<RawReport>> {
        let made = async {
            self.wanted.notify_waiters();
            (call.make(
                &mut *self.backup.lock().await,
                text,
                &Zeroizing::new(secret),
            ))
            .await
        };
        Ok(tokio::select! {
            biased;
            () = cancelled(cancellation) => None,
            made = made => Some(made.unwrap_or_else(Into::into)),
        })
    }
}

impl RawBackupCall {
    async fn make(
        self,
        backup: &mut rust::Backup,
        text: String,
        secret: &[u8],
    ) -> Result<RawReport, rust::Setback> {
        let of_keys = |keys| RawReport {
            keys,
            ..Default::default()
        };
        let of_text = |text| RawReport {
            text,
            ..Default::default()
        };
        let on = |on: On| RawReport {
            guesses_left: on.guesses_left.into(),
            ..of_keys(vec![on.key])
        };
        let secret = <&[u8; 32]>::try_from(secret).map_err(|_| Outcome::Invalid {
            reason: "a passkey's secret must be 32 bytes; check that it has a PRF".into(),
        });
        Ok(match self {
            Self::Status => on(backup.status().await?),
            Self::Keys => of_keys(backup.keys()?),
            Self::TurnOn => on(backup.turn_on(password(text)).await?),
            Self::Restore => on(backup.restore(password(text)).await?),
            Self::ChangePassword => on(backup.change_password(password(text)).await?),
            Self::StartOver => on(backup.start_over(password(text)).await?),
            Self::CheckPassword => {
                (backup.check_password(password(text)).await).map(|()| of_keys(vec![]))?
            }
            Self::TurnOff => (backup.turn_off(password(text)).await).map(|()| of_keys(vec![]))?,
            Self::RecoveryCode => of_text(backup.recovery_code().await?.to_string()),
            Self::RestoreWithCode => {
                of_keys(vec![backup.restore_with_code(&Zeroizing::new(text)).await?])
            }
            Self::WrapForPasskey => of_text(backup.wrap_for_passkey(secret?).await?),
            Self::RestoreWithPasskey => {
                of_keys(vec![backup.restore_with_passkey(&text, secret?).await?])
            }
        })
    }
}

impl From<rust::Setback> for RawReport {
    fn from(it: rust::Setback) -> Self {
        let setback = Some(Setback {
            next: it.next,
            code: it.code.into(),
            reason: it.reason,
            guesses_left: it.guesses_left.map(Into::into),
        });
        Self {
            setback,
            ..Default::default()
        }
    }
}

async fn grant(app: Arc<dyn RawApp>, need: Need) -> Result<rust::Grant, AppError> {
    let start_over = match need {
        Need::SignIn => None,
        Need::StartOver { generation } => Some(generation.try_into()?),
    };
    let grant = app.grant(start_over).await?;
    Ok(rust::Grant {
        credentials: grant.credentials.parse()?,
        generation: grant.generation.try_into()?,
        earlier: Result::from_iter(grant.earlier.iter().map(|it| it.parse()))?,
    })
}

struct Store(Arc<dyn SecureStore>);

impl rust::SecureStore for Store {
    fn get(&self, item: &str) -> io::Result<Option<String>> {
        self.0.get_item(item.into()).map_err(io::Error::other)
    }

    fn set(&self, item: &str, text: &str) -> io::Result<()> {
        (self.0.set_item(item.into(), text.into())).map_err(io::Error::other)
    }

    fn lock_folder(&self) -> Option<PathBuf> {
        self.0.lock_folder().map(Into::into)
    }
}
