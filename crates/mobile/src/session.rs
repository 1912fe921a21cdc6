//! One account, shared between an app's threads.
//!
//! No call is spawned: the app's own coroutine or task polls it. So once a cancelled call has returned, it can
//! send nothing more, and `may_be_committed` is final.

use std::sync::Arc;

use hushvault_client::{self as rust, BadAccount, Credentials, Field, Obstacle, Typing, Watch};
use tokio::sync::{Mutex, MutexGuard, Notify};
use zeroize::Zeroizing;

use crate::client::{Client, Options, SetupError};
use crate::outcome::{BadKey, Outcome, backup_key};
use crate::{MayPanic, password};

/// For `Account` alone.
#[derive(uniffi::Object)]
pub struct RawSession {
    account: Mutex<rust::Account>,
    /// Tells a preparation that the person was quicker.
    wanted: Notify,
    /// Each call holds a copy from when it is made until it ends, unless it only looks.
    calls: Arc<()>,
    watch: Watch,
    typing: Typing,
}

/// Which password is being typed: the record's as it stands, or that of the record to come.
#[uniffi::remote(Enum)]
pub enum Field {
    Current,
    New,
}

/// For `Account` alone.
#[derive(uniffi::Enum)]
pub enum RawRequest {
    Enroll {
        password: String,
        key: Vec<u8>,
    },
    Recover {
        password: String,
    },
    ChangePassword {
        current: String,
        new_password: String,
    },
    ReplaceKey {
        password: String,
        key: Vec<u8>,
    },
    Erase {
        password: String,
    },
    ResetPassword {
        key: Vec<u8>,
        new_password: String,
    },
    Repair {
        key: Vec<u8>,
        new_password: String,
    },
    MoveToSuccessor {
        password: String,
    },
    Delete,
    Status,
    Resume {
        receipt: String,
    },
}

/// For `Account` alone.
#[uniffi::export(with_foreign)]
pub trait RawListener: Send + Sync {
    fn tell(&self, obstacle: Obstacle);
    fn keep(&self, receipt: String);
}

/// For `Account` alone.
#[derive(uniffi::Record)]
pub struct RawReceipts {
    folder: Option<String>,
    stored: Option<String>,
    /// Whether the listener stores what it is given to keep.
    listener_keeps: bool,
}

/// For `Account` alone. Kotlin cancels a call by dropping its future, which UniFFI's Swift cannot do.
#[derive(Default, uniffi::Object)]
pub struct RawCancellation(Notify);

#[uniffi::export]
impl RawCancellation {
    #[uniffi::constructor]
    pub fn new() -> Self {
        Self::default()
    }

    /// It holds for one call, even if that has not started yet.
    pub fn cancel(&self) {
        self.0.notify_one();
    }
}

/// For `Watch` alone.
#[derive(uniffi::Object)]
pub struct RawWatch(Watch);

#[uniffi::export]
impl RawWatch {
    /// Only an app that has had no outcome asks this. The call may have had one all the same: Kotlin drops the result
    /// of a coroutine that is cancelled just as it ends.
    pub fn may_be_committed(&self) -> bool {
        self.0.outcome_was_lost()
    }
}

#[uniffi::export(async_runtime = "tokio")]
impl RawSession {
    #[uniffi::constructor]
    pub fn new(
        client: &Client,
        name: String,
        credentials: String,
        options: Options,
        receipts: RawReceipts,
        listener: Arc<dyn RawListener>,
    ) -> Result<Self, SetupError> {
        let mut account = client
            .0
            .account(&name, parse(&credentials)?, options.into())?;
        if let Some(folder) = receipts.folder {
            account.keep_receipts_in(&folder).map_err(|error| {
                SetupError::Invalid(format!(
                    "cannot read the folder for receipts, {folder}: {error}"
                ))
            })?;
        }
        if let Some(receipt) = receipts.stored {
            account.restore_receipt(&receipt);
        }
        if receipts.listener_keeps {
            let keeper = listener.clone();
            account.on_receipt(move |receipt| keeper.keep(receipt.into()));
        }
        account.on_obstacle(move |obstacle| listener.tell(obstacle));
        Ok(Self {
            watch: account.watch(),
            typing: account.typing(),
            account: Mutex::new(account),
            wanted: Notify::new(),
            calls: Arc::default(),
        })
    }

    /// Does nothing while another call is running, and stops as soon as one is made.
    pub async fn prepare(
        &self,
        stand_by: bool,
        cancellation: Option<Arc<RawCancellation>>,
    ) -> MayPanic<()> {
        let wanted = self.wanted.notified();
        let Ok(mut account) = self.account.try_lock() else {
            return Ok(());
        };
        let preparing = async {
            if stand_by {
                account.stand_by().await;
            } else {
                account.prepare().await;
            }
        };
        tokio::select! {
            biased;
            () = cancelled(cancellation) => {}
            () = wanted => {}
            () = preparing => {}
        }
        Ok(())
    }

    /// Waits for no call.
    pub fn typed(&self, field: Field, text: String) -> MayPanic<()> {
        self.typing.typed(field, &Zeroizing::new(text));
        Ok(())
    }

    /// Gives nothing if it is cancelled.
    pub async fn call(
        &self,
        request: RawRequest,
        cancellation: Option<Arc<RawCancellation>>,
    ) -> MayPanic<Option<Outcome>> {
        let _running = (!matches!(request, RawRequest::Status)).then(|| self.calls.clone());
        let call = async {
            let mut account = match self.account.try_lock() {
                Ok(account) => account,
                Err(_) => {
                    let _place = request.writes().then(|| self.watch.queue_a_write());
                    self.turn().await
                }
            };
            // The account never hears of a write whose key is bad.
            request.make(&mut account).await.inspect_err(|_| {
                account.intend_another_write();
                drop(self.watch.queue_a_write());
            })
        };
        Ok(tokio::select! {
            biased;
            () = cancelled(cancellation) => None,
            made = call => Some(made.map_or_else(|bad| Outcome::Invalid { reason: bad.to_string() }, Into::into)),
        })
    }

    pub async fn renew(&self, credentials: String) -> Result<(), SetupError> {
        Ok(self.turn().await.renew(parse(&credentials)?)?)
    }

    pub async fn should_move(&self) -> bool {
        self.turn().await.should_move()
    }

    /// Waits for no call.
    pub fn watch(&self) -> RawWatch {
        RawWatch(self.watch.next_call())
    }

    pub fn receipt(&self) -> Option<String> {
        self.watch.receipt()
    }

    pub fn password_set_at(&self) -> Option<i64> {
        self.watch.password_set_at()?.try_into().ok()
    }

    /// A call that is running has done this for the one before it, and the person cannot have seen its own outcome.
    pub async fn acknowledge(&self) {
        if Arc::strong_count(&self.calls) == 1 {
            self.turn().await.acknowledge();
        }
    }
}

impl RawSession {
    /// Joins the queue before it ends the preparation, so that no new one can slip in between.
    async fn turn(&self) -> MutexGuard<'_, rust::Account> {
        tokio::join!(biased; self.account.lock(), async { self.wanted.notify_waiters() }).0
    }
}

impl RawRequest {
    fn writes(&self) -> bool {
        !matches!(
            self,
            Self::Recover { .. }
                | Self::MoveToSuccessor { .. }
                | Self::Status
                | Self::Resume { .. }
        )
    }

    async fn make(self, account: &mut rust::Account) -> Result<rust::Outcome, BadKey> {
        Ok(match self {
            Self::Enroll {
                password: typed,
                key,
            } => account.enroll(password(typed), &backup_key(key)?).await,
            Self::Recover { password: typed } => account.recover(password(typed)).await,
            Self::ChangePassword {
                current,
                new_password,
            } => {
                account
                    .change_password(password(current), password(new_password))
                    .await
            }
            Self::ReplaceKey {
                password: typed,
                key,
            } => {
                account
                    .replace_key(password(typed), &backup_key(key)?)
                    .await
            }
            Self::Erase { password: typed } => account.erase(password(typed)).await,
            Self::ResetPassword { key, new_password } => {
                account
                    .reset_password(&backup_key(key)?, password(new_password))
                    .await
            }
            Self::Repair { key, new_password } => {
                account
                    .repair(&backup_key(key)?, password(new_password))
                    .await
            }
            Self::MoveToSuccessor { password: typed } => {
                account.move_to_successor(password(typed)).await
            }
            Self::Delete => account.delete().await,
            Self::Status => account.status().await,
            Self::Resume { receipt } => account.resume(&receipt).await,
        })
    }
}

fn parse(credentials: &str) -> Result<Credentials, BadAccount> {
    Ok(credentials.parse()?)
}

pub async fn cancelled(cancellation: Option<Arc<RawCancellation>>) {
    match cancellation {
        Some(cancellation) => cancellation.0.notified().await,
        None => std::future::pending().await,
    }
}
