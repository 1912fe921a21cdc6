//! The calls that set a password. Each is an enrollment or a reset, so none can cost a guess.
//!
//! A write makes a later version than was seen before it. So if the account is found at the very next, that record has
//! the write's key. A write that succeeds has also ended every earlier one, since each names the version that it replaces.

use std::sync::mpsc;

use futures_util::future::join;
use hushvault_protocol::FleetId;

use super::door::{Sight, Visit};
use super::setback::Cause;
use super::state::{Confirmed, Seen, Write};
use super::{Backup, Need, On, Setback};
use crate::driver::Present;
use crate::{Account, BackupKey, Obstacle, Outcome, Password, Spelling};

impl Backup {
    /// Puts a new key under this password. If the vault has a key that this device holds, that one gets the password.
    pub async fn turn_on(&mut self, password: Password) -> Result<On, Setback> {
        let _turn = self.door.turn().await?;
        self.set_password(&password, Need::SignIn, true).await
    }

    /// It needs the key and not the old password, so it costs no guess, and also replaces a forgotten one.
    pub async fn change_password(&mut self, new: Password) -> Result<On, Setback> {
        let _turn = self.door.turn().await?;
        self.set_password(&new, Need::SignIn, false).await
    }

    /// As [`turn_on`](Self::turn_on). But if the account is locked, or this device lacks its key, the account service is
    /// asked to **destroy the vault's key**, and a new one takes its place.
    ///
    /// If another device has set a password since this one looked, or since a `start_over` that did not finish, it
    /// destroys nothing, and gives `newer_backup`. The next call then goes on.
    pub async fn start_over(&mut self, new: Password) -> Result<On, Setback> {
        self.door.options.least_strength.check(&new)?;
        let _turn = self.door.turn().await?;
        let state = self.door.item.load()?;
        let (meant, unseen) = (
            state.given_up.or(self.door.seen),
            Seen {
                generation: state.generation,
                version: None,
                record: None,
            },
        );
        (self.door.item).update(|it| it.given_up = meant.or(Some(unseen)))?;
        let code = match self.set_password(&new, Need::SignIn, true).await {
            Err(it) if matches!(it.code, "locked" | "no_key" | "too_many_changes") => it.code,
            result => return result,
        };
        let now = self.door.seen.unwrap_or(unseen);
        self.door.item.update(|it| it.given_up = Some(now))?;
        if code == "no_key" && meant.is_some_and(|it| !it.covers(now)) {
            return Err(Cause::NewerBackup.into());
        }
        let generation = now.generation;
        (self.set_password(&new, Need::StartOver { generation }, true)).await
    }

    async fn set_password(
        &mut self,
        password: &Password,
        need: Need,
        may_enroll: bool,
    ) -> Result<On, Setback> {
        self.door.options.least_strength.check(password)?;
        let mut visit = self.door.visit(need).await?;
        let before = self.open_the_screen(&mut visit).await?;
        // An account makes one such write, since a repeat would hear the result of the first.
        let mut account = self.screen.take().expect("it is open").account;
        if before.guesses_left.is_some() || !may_enroll {
            return self.reset(password, account, visit, before, true).await;
        }
        let key = BackupKey::new(rand::random());
        self.begin_a_password(&key)?;
        let guesses_left = match account.enroll(password.clone(), &key).await {
            Outcome::Enrolled { guesses_left } => guesses_left,
            // Another device was first, or an enrollment that this one made before it was killed.
            Outcome::Exists => {
                let mut account = self.door.account(&visit)?;
                let before = self.door.look(&mut account, &mut visit).await?;
                return self.reset(password, account, visit, before, true).await;
            }
            other => return Err(self.failed_write(other, visit.state.unfinished)),
        };
        // It went to the file's own fleet, even if the predecessor had answered for the name.
        let fleet = self.door.client.fleet().fleet;
        let mut made = next_in(fleet, before.present);
        // Only a check needs the record's mark, since the key has one of its own.
        if self.checks_passwords
            && let Ok(now) = account.present().await
            && now.version == made.version
        {
            made.marks = now.marks.filter(|_| account.may_hold(now, &key));
        }
        let check = self.check_of(password, Spelling::Folded).await;
        self.finish_a_password(Confirmed::new(key, made, check), guesses_left)
    }

    /// A reset with another key costs nothing, so it tries each that this device has held.
    async fn reset(
        &mut self,
        password: &Password,
        account: Account,
        mut visit: Visit,
        before: Sight,
        may_repeat: bool,
    ) -> Result<On, Setback> {
        let guesses_left = before.guesses_left.ok_or(Cause::NoBackup)?;
        let (earlier, mut first) = (visit.state.unfinished, Some(account));
        for key in &visit.state.keys {
            let mut account = match first.take() {
                Some(account) => self.begin_a_password(key).map(|()| account)?,
                None => self.door.account(&visit)?,
            };
            let (save, receipts) = mpsc::channel();
            account.on_receipt(move |it| drop(save.send(it.to_owned())));
            account.keep_to(before.present);
            match account.reset_password(key, password.clone()).await {
                Outcome::Changed => {}
                other if other.code() == "overtaken" => {}
                other if other.code() == "other_key" => continue,
                other => return Err(self.failed_write(other, earlier)),
            }
            // From here on a failure leaves the note, since the old password may be gone.
            let receipt = receipts.try_iter().last();
            let (made, check) = join(
                made_by(&mut account, receipt),
                self.check_of(password, Spelling::Folded),
            )
            .await;
            return match made {
                Ok(Some(made)) => {
                    self.finish_a_password(Confirmed::new(key.clone(), made, check), guesses_left)
                }
                // This device's earlier write may have come between. None can now.
                _ if earlier.is_some() && may_repeat => {
                    visit.state = self.door.item.load()?;
                    let mut account = self.door.account(&visit)?;
                    let before = self.door.look(&mut account, &mut visit).await?;
                    Box::pin(self.reset(password, account, visit, before, false)).await
                }
                Ok(None) => {
                    self.door.item.update(|it| it.unfinished = earlier)?;
                    Err(Cause::OvertakenPassword.into())
                }
                Err(outcome) => Err(outcome.into()),
            };
        }
        // The record is another device's, so no password of this one's can still arrive.
        self.door.item.update(|it| {
            (it.confirmed, it.unfinished) = (None, earlier.filter(|it| *it == Write::Erasure));
        })?;
        Err(Cause::NoKey.into())
    }

    fn begin_a_password(&self, key: &BackupKey) -> Result<(), Setback> {
        let saved = self.door.item.update(|it| {
            it.keep(key);
            it.unfinished = Some(Write::Password);
        });
        saved.map(drop)
    }

    fn finish_a_password(&self, confirmed: Confirmed, guesses_left: u8) -> Result<On, Setback> {
        let key = confirmed.key.clone();
        self.door.item.update(|it| {
            it.confirm(confirmed);
            it.unfinished = None;
        })?;
        Ok(On { key, guesses_left })
    }
}

/// The record in force, if the reset with this receipt made it. Of two that race, both may hear `Changed`, but only the
/// one that is stored hears it again.
async fn made_by(
    account: &mut Account,
    receipt: Option<String>,
) -> Result<Option<Present>, Outcome> {
    use Obstacle::{Overtaken, OwnChange};
    let Some(receipt) = receipt else {
        return Ok(None);
    };
    let present = account.present().await?;
    match account.resume(&receipt).await {
        Outcome::Changed => Ok(Some(present)),
        Outcome::Refused { reason: OwnChange } | Outcome::Unknown { reason: OwnChange } => {
            Ok(Some(present))
        }
        Outcome::Refused { reason: Overtaken } | Outcome::Unknown { reason: Overtaken } => Ok(None),
        other => Err(other),
    }
}

/// Where a write to this fleet has put the account, if no other came between.
fn next_in(fleet: FleetId, before: Present) -> Present {
    let version = match fleet == before.fleet {
        true => before.version + 1,
        false => 1,
    };
    Present {
        fleet,
        version,
        marks: None,
    }
}
