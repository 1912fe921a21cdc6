//! One person's backup key on one device. `docs/apps.md` is the guide.
//!
//! The app may be killed, or drop a call's future, at any step. Four rules make that safe:
//!
//! 1. A key is stored before it is sent, and is never removed.
//! 2. A password is set by an enrollment or a reset, which cost no guess. Only `restore` and `turn_off` try one.
//! 3. A write is noted before it leaves. Until a later one succeeds, no password that it may have replaced is tried.
//! 4. A key is said to be in force, or a password right, only while the vault has the record that showed it.
//! 5. A reset or a new start replaces only the record that this device has seen.

mod check;
mod door;
mod passwords;
mod setback;
mod state;
mod store;
mod tries;

use std::sync::Arc;

use zeroize::Zeroizing;

use self::check::Check;
use self::door::Door;
use self::setback::Cause;
use self::state::{Confirmed, Item, Write};
use self::tries::Screen;
use crate::{BackupKey, Client, Obstacle, Options, Outcome};
use crate::{Password, Spelling, spare_key};

pub use self::door::{AppError, Grant, Need};
pub use self::setback::{Next, Setback};
pub use self::store::{FolderStore, SecureStore};

/// The vault holds this key.
#[derive(Clone, Debug)]
pub struct On {
    pub key: BackupKey,
    pub guesses_left: u8,
}

pub struct Backup {
    door: Door,
    checks_passwords: bool,
    screen: Option<Screen>,
}

impl Client {
    /// `name` is as for [`Client::account`], without a generation. `credentials` asks the account service, once in each
    /// call that needs the vault. This sends nothing.
    pub fn backup<Granting>(
        &self,
        name: &str,
        store: impl SecureStore,
        mut credentials: impl FnMut(Need) -> Granting + Send + Sync + 'static,
    ) -> Backup
    where
        Granting: Future<Output = Result<Grant, AppError>> + Send + 'static,
    {
        let door = Door {
            client: self.clone(),
            name: name.into(),
            options: Options::default(),
            item: Item::new(store, name),
            credentials: Box::new(move |need| Box::pin(credentials(need))),
            tell: Arc::new(|_| {}),
            refreshed_at: None,
            seen: None,
        };
        Backup {
            door,
            checks_passwords: false,
            screen: None,
        }
    }
}

impl Backup {
    pub fn with_options(mut self, options: Options) -> Self {
        self.door.options = options;
        self
    }

    /// `tell` hears within two seconds why a call is still waiting.
    pub fn on_obstacle(mut self, tell: impl Fn(Obstacle) + Send + Sync + 'static) -> Self {
        self.door.tell = Arc::new(tell);
        self
    }

    /// Stores what [`check_password`](Self::check_password) needs.
    // It gains reminders that cost no guess, and one more stretch is its price. It is off because whoever reads the store
    // can then test passwords without limit. Turn it on if the app shows reminders. See journal/one-backup-object.md.
    pub fn with_password_check(mut self) -> Self {
        self.checks_passwords = true;
        self
    }

    /// Gives the key to encrypt under. Call it before each upload, since another device may have replaced the key.
    pub async fn status(&mut self) -> Result<On, Setback> {
        let (Confirmed { key, .. }, guesses_left) = self.in_force().await?;
        Ok(On { key, guesses_left })
    }

    /// Every key that this device has held, the latest first, to open what was uploaded earlier. It sends nothing.
    pub fn keys(&self) -> Result<Vec<BackupKey>, Setback> {
        Ok(self.door.item.load()?.keys)
    }

    /// Says whether this is the password in force. The password stays on the device, so a miss costs no guess.
    pub async fn check_password(&mut self, password: Password) -> Result<(), Setback> {
        let check = self.in_force().await?.0.check;
        let check = check.filter(|_| self.checks_passwords);
        match check.ok_or(Cause::NoCheck)?.approves(&password).await {
            true => Ok(()),
            false => Err(Cause::NotThePassword.into()),
        }
    }

    /// The key in force, for the person to write down.
    pub async fn recovery_code(&mut self) -> Result<Zeroizing<String>, Setback> {
        Ok(spare_key::code_for(&self.status().await?.key))
    }

    /// It sends nothing, so it works after a lockout too. Go on with [`change_password`](Self::change_password).
    pub async fn restore_with_code(&mut self, typed: &str) -> Result<BackupKey, Setback> {
        self.keep(spare_key::key_in_code(typed).ok_or(Cause::MistypedCode)?)
            .await
    }

    /// The key in force under a passkey's secret, as text that any server may keep.
    pub async fn wrap_for_passkey(&mut self, secret: &[u8; 32]) -> Result<String, Setback> {
        Ok(spare_key::wrap(&self.status().await?.key, secret))
    }

    /// As [`restore_with_code`](Self::restore_with_code).
    pub async fn restore_with_passkey(
        &mut self,
        wrapped: &str,
        secret: &[u8; 32],
    ) -> Result<BackupKey, Setback> {
        self.keep(spare_key::unwrap(wrapped, secret).ok_or(Cause::OtherPasskey)?)
            .await
    }

    async fn keep(&mut self, key: BackupKey) -> Result<BackupKey, Setback> {
        let _turn = self.door.turn().await?;
        self.door.item.update(|it| it.keep(&key))?;
        Ok(key)
    }

    async fn in_force(&mut self) -> Result<(Confirmed, u8), Setback> {
        let _turn = self.door.turn().await?;
        let mut visit = self.door.visit(Need::SignIn).await?;
        let mut account = self.door.account(&visit)?;
        let sight = self.door.look(&mut account, &mut visit).await?;
        let guesses_left = sight.guesses_left.ok_or(match visit.state.confirmed {
            Some(_) => Cause::BackupGone,
            None => Cause::NoBackup,
        })?;
        let mut known = match (visit.state.unfinished, visit.state.confirmed) {
            (Some(Write::Password), _) => Err(Cause::UnfinishedPassword),
            (_, None) => Err(Cause::NoKey),
            (Some(Write::Erasure), _) => Err(Cause::UnfinishedTurnOff),
            (None, Some(it)) => Ok(it),
        }?;
        let now = sight.present;
        if !account.may_hold(now, &known.key) || !known.may_be(now) && !known.has_moved_to(now) {
            return Err(Cause::ChangedElsewhere.into());
        }
        if let Some(copy) = known.copy.filter(|_| account.should_move()) {
            // The key is safe in either fleet, and the next call goes on with a move that fails.
            (account.go_on_moving(&known.key, known.version, copy).await).ok();
        }
        // A rollback may have given that version to another password.
        (known.check).take_if(|_| now.marks.is_some() && known.record.is_none());
        Ok((known, guesses_left))
    }

    async fn check_of(&mut self, password: &Password, spelling: Spelling) -> Option<Check> {
        let cost = self.door.client.fleet().stretching;
        match self.checks_passwords {
            true => Some(Check::of(password, spelling, cost).await),
            false => None,
        }
    }

    fn failed_write(&mut self, outcome: Outcome, earlier: Option<Write>) -> Setback {
        match outcome {
            // That account would never make the same erasure anew.
            Outcome::Unknown {
                reason: Obstacle::MaybeChanged | Obstacle::OwnChange,
            } => self.screen = None,
            Outcome::Unknown { .. } => {}
            // If this is not saved, the note stays, which only doubts more.
            _ => drop(self.door.item.update(|it| it.unfinished = earlier)),
        }
        outcome.into()
    }
}
