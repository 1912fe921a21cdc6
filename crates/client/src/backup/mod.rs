//! One person's backup key on one device. `docs/backup.md` is the guide.
//!
//! The app may be killed, or drop a call's future, at any step. Four rules make that safe:
//!
//! 1. A key is stored before it is sent, and is never removed.
//! 2. A password is set by an enrollment or a reset, which cost no guess. Only `restore` and `turn_off` try one.
//! 3. A write is noted before it leaves. Until a later one succeeds, no password that it may have replaced is tried.
//! 4. A key is said to be in force, or a password right, only while the account has the version that showed it.

mod check;
mod door;
mod setback;
mod state;

use std::sync::mpsc;

use zeroize::Zeroizing;

use self::check::Check;
use self::door::{Door, Sight, Visit};
use self::setback::Cause;
use self::state::{Confirmed, Item, Write};
use crate::{Account, AccountId, BackupKey, Client, Obstacle, Options, Outcome};
use crate::{Password, Spelling, spare_key};

pub use self::door::{AppError, Grant, Need};
pub use self::setback::{Next, Setback};
pub use self::state::SecureStore;

/// The vault holds this key.
#[derive(Clone, Debug)]
pub struct On {
    pub key: BackupKey,
    pub guesses_left: u8,
}

pub struct Backup {
    door: Door,
    checks_passwords: bool,
    /// Kept after a try that failed, since it recognises a password that is typed again, which is then no second guess.
    tried: Option<(AccountId, Account)>,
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
            refreshed_at: None,
        };
        Backup {
            door,
            checks_passwords: false,
            tried: None,
        }
    }
}

impl Backup {
    pub fn with_options(mut self, options: Options) -> Self {
        self.door.options = options;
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

    /// Puts a new key under this password. If the vault has a key that this device holds, that one gets the password.
    pub async fn turn_on(&mut self, password: Password) -> Result<On, Setback> {
        self.set_password(&password, Need::SignIn, true).await
    }

    /// It needs the key and not the old password, so it costs no guess, and also replaces a forgotten one.
    pub async fn change_password(&mut self, new: Password) -> Result<On, Setback> {
        self.set_password(&new, Need::SignIn, false).await
    }

    /// As [`turn_on`](Self::turn_on). But if the account is locked, or this device lacks its key, the account service is
    /// asked to **destroy the vault's key**, and a new one takes its place.
    pub async fn start_over(&mut self, new: Password) -> Result<On, Setback> {
        match self.set_password(&new, Need::SignIn, true).await {
            Err(it) if matches!(it.code, "locked" | "no_key" | "too_many_changes") => {
                let generation = self.door.item.load()?.generation;
                (self.set_password(&new, Need::StartOver { generation }, true)).await
            }
            result => result,
        }
    }

    /// Gets the key from the vault. A wrong password costs a guess.
    pub async fn restore(&mut self, password: Password) -> Result<On, Setback> {
        let (_, mut sight) = self.begin_a_try().await?;
        let mut on = self.recover(&password, &sight).await?;
        // The key is safe in either fleet, and the next restore goes on with a move that fails.
        let (_, account) = self.tried.as_mut().expect("a try has begun");
        if account.should_move()
            && let Outcome::Active { .. } = account.move_to_successor(password.clone()).await
            && let Ok(present) = account.present().await
        {
            (sight.fleet, sight.version) = present;
            on = self.recover(&password, &sight).await.unwrap_or(on);
        }
        self.tried = None;
        Ok(on)
    }

    /// Erases the vault's key. A wrong password costs a guess.
    pub async fn turn_off(&mut self, password: Password) -> Result<(), Setback> {
        let (visit, sight) = self.begin_a_try().await?;
        if sight.guesses_left.is_some() {
            (self.door.item).update(|it| it.unfinished = Some(Write::Erasure))?;
            let (_, account) = self.tried.as_mut().expect("a try has begun");
            match account.erase(password).await {
                Outcome::Erased | Outcome::NoAccount => self.door.forget_the_record()?,
                other => return Err(self.failed_write(other, visit.state.unfinished)),
            };
        }
        self.tried = None;
        Ok(())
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
    pub fn restore_with_code(&mut self, typed: &str) -> Result<BackupKey, Setback> {
        self.keep(spare_key::key_in_code(typed).ok_or(Cause::MistypedCode)?)
    }

    /// The key in force under a passkey's secret, as text that any server may keep.
    pub async fn wrap_for_passkey(&mut self, secret: &[u8; 32]) -> Result<String, Setback> {
        Ok(spare_key::wrap(&self.status().await?.key, secret))
    }

    /// As [`restore_with_code`](Self::restore_with_code).
    pub fn restore_with_passkey(
        &mut self,
        wrapped: &str,
        secret: &[u8; 32],
    ) -> Result<BackupKey, Setback> {
        self.keep(spare_key::unwrap(wrapped, secret).ok_or(Cause::OtherPasskey)?)
    }

    fn keep(&self, key: BackupKey) -> Result<BackupKey, Setback> {
        self.door.item.update(|it| it.keep(&key))?;
        Ok(key)
    }

    async fn in_force(&mut self) -> Result<(Confirmed, u8), Setback> {
        let mut visit = self.door.visit(Need::SignIn).await?;
        let mut account = self.door.account(&visit)?;
        let sight = self.door.look(&mut account, &mut visit).await?;
        let guesses_left = sight.guesses_left.ok_or(Cause::NoBackup)?;
        let cause = match (visit.state.unfinished, visit.state.confirmed) {
            (Some(Write::Password), _) => Cause::UnfinishedPassword,
            (_, None) => Cause::NoKey,
            (Some(Write::Erasure), _) => Cause::UnfinishedTurnOff,
            (None, Some(it)) if (it.fleet, it.version) == (sight.fleet, sight.version) => {
                return Ok((it, guesses_left));
            }
            (None, Some(_)) => Cause::ChangedElsewhere,
        };
        Err(cause.into())
    }

    async fn begin_a_try(&mut self) -> Result<(Visit, Sight), Setback> {
        let mut visit = self.door.visit(Need::SignIn).await?;
        if visit.state.unfinished == Some(Write::Password) {
            return Err(Cause::UnfinishedPassword.into());
        }
        let (_, account) = match &mut self.tried {
            Some(tried) if tried.0 == visit.name => tried,
            none => none.insert((visit.name.clone(), self.door.account(&visit)?)),
        };
        (account.renew(visit.credentials.clone())).map_err(Outcome::from)?;
        let sight = self.door.look(account, &mut visit).await?;
        Ok((visit, sight))
    }

    /// If the account is later found at the version that it had before, that is the record which gave the key.
    async fn recover(&mut self, password: &Password, before: &Sight) -> Result<On, Setback> {
        let (_, account) = self.tried.as_mut().expect("a try has begun");
        let (key, guesses_left) = match account.recover(password.clone()).await {
            Outcome::Key { key, guesses_left } => (key, guesses_left),
            other => return Err(other.into()),
        };
        let spelling = account.spelling();
        let confirmed = Confirmed {
            key: key.clone(),
            fleet: before.fleet,
            version: before.version,
            check: self.check_of(password, spelling).await,
        };
        self.door.item.update(|it| it.confirm(confirmed))?;
        Ok(On { key, guesses_left })
    }

    async fn set_password(
        &mut self,
        password: &Password,
        need: Need,
        may_enroll: bool,
    ) -> Result<On, Setback> {
        self.door.options.least_strength.check(password)?;
        let mut visit = self.door.visit(need).await?;
        let mut account = self.door.account(&visit)?;
        let sight = self.door.look(&mut account, &mut visit).await?;
        let outcome = match sight.guesses_left {
            Some(guesses_left) => return self.reset(password, &visit, &sight, guesses_left).await,
            None if may_enroll => self.enroll(password, account, &sight).await?,
            None => return Err(Cause::NoBackup.into()),
        };
        match outcome {
            Ok(on) => Ok(on),
            // Another device was first, or an enrollment that this one made before it was killed.
            Err(Outcome::Exists) => {
                let mut account = self.door.account(&visit)?;
                let sight = self.door.look(&mut account, &mut visit).await?;
                let guesses_left = sight.guesses_left.ok_or(Cause::NoBackup)?;
                self.reset(password, &visit, &sight, guesses_left).await
            }
            Err(other) => Err(self.failed_write(other, visit.state.unfinished)),
        }
    }

    async fn enroll(
        &mut self,
        password: &Password,
        mut account: Account,
        before: &Sight,
    ) -> Result<Result<On, Outcome>, Setback> {
        let key = BackupKey::new(rand::random());
        self.begin_a_password(&key)?;
        let guesses_left = match account.enroll(password.clone(), &key).await {
            Outcome::Enrolled { guesses_left } => guesses_left,
            other => return Ok(Err(other)),
        };
        // It went to the file's own fleet, even if the predecessor had answered for the name.
        let fleet = self.door.client.fleet().fleet;
        let check = self.check_of(password, Spelling::Folded).await;
        self.finish_a_password(Confirmed {
            key: key.clone(),
            fleet,
            version: if fleet == before.fleet {
                before.version + 1
            } else {
                1
            },
            check,
        })?;
        Ok(Ok(On { key, guesses_left }))
    }

    /// A reset with another key costs nothing, so it tries each that this device has held.
    async fn reset(
        &mut self,
        password: &Password,
        visit: &Visit,
        before: &Sight,
        guesses_left: u8,
    ) -> Result<On, Setback> {
        let earlier = visit.state.unfinished;
        for (at, key) in visit.state.keys.iter().enumerate() {
            let (mut account, (save, receipts)) = (self.door.account(visit)?, mpsc::channel());
            account.on_receipt(move |it| drop(save.send(it.to_owned())));
            if at == 0 {
                self.begin_a_password(key)?;
            }
            match account.reset_password(key, password.clone()).await {
                Outcome::Changed => {}
                other if other.code() == "other_key" => continue,
                other => return Err(self.failed_write(other, earlier)),
            }
            // Of two resets that race, both hear `Changed`. Only the one whose record is in force hears it again.
            let ((fleet, version), check) =
                match (account.present().await, receipts.try_iter().last()) {
                    (Ok(present), Some(it))
                        if matches!(account.resume(&it).await, Outcome::Changed) =>
                    {
                        (present, self.check_of(password, Spelling::Folded).await)
                    }
                    _ => ((before.fleet, before.version + 1), None),
                };
            self.finish_a_password(Confirmed {
                key: key.clone(),
                fleet,
                version,
                check,
            })?;
            let key = key.clone();
            return Ok(On { key, guesses_left });
        }
        // The record is another device's, so no password of this one's can still arrive.
        self.door.item.update(|it| {
            (it.confirmed, it.unfinished) = (None, earlier.filter(|it| *it == Write::Erasure));
        })?;
        Err(Cause::NoKey.into())
    }

    fn begin_a_password(&mut self, key: &BackupKey) -> Result<(), Setback> {
        self.tried = None;
        let saved = self.door.item.update(|it| {
            it.keep(key);
            it.unfinished = Some(Write::Password);
        });
        saved.map(drop)
    }

    /// A write makes a later version than was seen before it. So if the account is found at the very next, that record has
    /// the write's key. It has also ended every earlier write, since each names the version that it replaces.
    fn finish_a_password(&self, confirmed: Confirmed) -> Result<(), Setback> {
        let saved = self.door.item.update(|it| {
            it.confirm(confirmed);
            it.unfinished = None;
        });
        saved.map(drop)
    }

    fn failed_write(&mut self, outcome: Outcome, earlier: Option<Write>) -> Setback {
        match outcome {
            // That account would never make the same erasure anew.
            Outcome::Unknown {
                reason: Obstacle::MaybeChanged | Obstacle::OwnChange,
            } => self.tried = None,
            Outcome::Unknown { .. } => {}
            // If this is not saved, the note stays, which only doubts more.
            _ => drop(self.door.item.update(|it| it.unfinished = earlier)),
        }
        outcome.into()
    }

    async fn check_of(&mut self, password: &Password, spelling: Spelling) -> Option<Check> {
        let cost = self.door.client.fleet().stretching;
        match self.checks_passwords {
            true => Some(Check::of(password, spelling, cost).await),
            false => None,
        }
    }
}
