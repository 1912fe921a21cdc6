//! The two calls that try a password, and so can cost a guess.

use std::time::Duration;

use tokio::time::Instant;

use super::door::{Sight, Visit};
use super::setback::Cause;
use super::state::{Confirmed, State, Write};
use super::{Backup, Need, On, Setback};
use crate::driver::Present;
use crate::strength::depends_on_the_keyboard;
use crate::{Account, AccountId, Outcome, Password, Typing};

/// For this long a restore goes on from the last look, with its credentials. They are meant to last ten minutes.
const READY_FOR: Duration = Duration::from_secs(120);

/// Kept until a call succeeds. Its account has the work on what was typed, and recognises a password that is typed
/// again, which is then no second guess.
pub(super) struct Screen {
    pub name: AccountId,
    pub account: Account,
    ready: Option<(Instant, Sight)>,
}

impl Backup {
    /// Does all that needs no password, so that a restore waits for one round trip. Call it when a password screen
    /// appears, and drop its future if the person is quicker. Tell the result of each key. A failure is left for the next call.
    pub async fn prepare(&mut self) -> Option<Typing> {
        let turn = self.door.turn().await.ok()?;
        let mut visit = self.door.visit(Need::SignIn).await.ok()?;
        self.open_the_screen(&mut visit).await.ok()?;
        drop(turn);
        let account = &mut self.screen().account;
        let typing = account.typing();
        account.prepare().await;
        Some(typing)
    }

    /// Gets the key from the vault. A wrong password costs a guess.
    pub async fn restore(&mut self, password: Password) -> Result<On, Setback> {
        let _turn = self.door.turn().await?;
        self.mind_the_keyboard(&password)?;
        let ready = self.screen.as_ref().and_then(|it| it.ready);
        if let Some((_, sight)) = ready.filter(|it| it.0.elapsed() < READY_FOR) {
            may_try(&self.door.item.load()?)?;
            match self.recover_and_move(&password, sight).await {
                // The credentials or the generation may be out of date. The same try again is no second guess.
                Err(it)
                    if matches!(it.code, "credentials" | "bad_pass" | "locked")
                        && it.guesses_left.is_none() => {}
                result => return result,
            }
        }
        let (_, sight) = self.begin_a_try().await?;
        self.recover_and_move(&password, sight).await
    }

    async fn recover_and_move(&mut self, password: &Password, sight: Sight) -> Result<On, Setback> {
        let on = self.recover(password, sight.present).await?;
        let mut account = self.screen.take().expect("it is open").account;
        if sight.present.fleet != self.door.client.fleet().fleet {
            // A move tries the password again, which would be a wrong guess if another device has changed it.
            account.keep_to(sight.present);
            // The key is safe in either fleet, and a later call goes on with a move that fails.
            let _ = account.move_to_successor(password.clone()).await;
            if let copy @ Some(_) = account.parked() {
                let note = |it: &mut Confirmed| it.copy = copy.filter(|_| it.may_be(sight.present));
                (self
                    .door
                    .item
                    .update(|it| it.confirmed.iter_mut().for_each(note)))
                .ok();
            }
        }
        Ok(on)
    }

    /// Erases the vault's key. A wrong password costs a guess.
    pub async fn turn_off(&mut self, password: Password) -> Result<(), Setback> {
        let _turn = self.door.turn().await?;
        self.mind_the_keyboard(&password)?;
        let (visit, sight) = self.begin_a_try().await?;
        self.screen().ready = None;
        if sight.guesses_left.is_some() {
            (self.door.item).update(|it| it.unfinished = Some(Write::Erasure))?;
            match self.screen().account.erase(password).await {
                Outcome::Erased | Outcome::NoAccount => {}
                other => return Err(self.failed_write(other, visit.state.unfinished)),
            }
        }
        self.door.item.update(|it| {
            it.lose_the_record();
            (it.confirmed, it.warned) = (None, false);
        })?;
        self.screen = None;
        Ok(())
    }

    /// Only release 0.3.0 and earlier could set such a password. So it is refused once, and then tried as it is.
    fn mind_the_keyboard(&self, password: &Password) -> Result<(), Setback> {
        if !depends_on_the_keyboard(password) || self.door.item.load()?.warned {
            return Ok(());
        }
        self.door.item.update(|it| it.warned = true)?;
        Err(Cause::CheckKeyboard.into())
    }

    async fn begin_a_try(&mut self) -> Result<(Visit, Sight), Setback> {
        let mut visit = self.door.visit(Need::SignIn).await?;
        may_try(&visit.state)?;
        let sight = self.open_the_screen(&mut visit).await?;
        Ok((visit, sight))
    }

    pub(super) async fn open_the_screen(&mut self, visit: &mut Visit) -> Result<Sight, Setback> {
        let screen = match &mut self.screen {
            Some(screen) if screen.name == visit.name => screen,
            other => other.insert(Screen {
                name: visit.name.clone(),
                account: self.door.account(visit)?,
                ready: None,
            }),
        };
        screen.ready = None;
        (screen.account.renew(visit.credentials.clone())).map_err(Outcome::from)?;
        let sight = self.door.look(&mut screen.account, visit).await?;
        screen.ready = sight.guesses_left.map(|_| (Instant::now(), sight));
        Ok(sight)
    }

    /// If the key comes from the version that was seen before, then either that record gave it, or that is gone for good.
    async fn recover(&mut self, password: &Password, mut before: Present) -> Result<On, Setback> {
        let may_move = before.fleet != self.door.client.fleet().fleet;
        let Screen { account, ready, .. } = self.screen();
        let was_ready = ready.take();
        let (key, guesses_left) = match account.recover(password.clone()).await {
            Outcome::Key { key, guesses_left } => (key, guesses_left),
            other => {
                *ready = was_ready.filter(|_| {
                    matches!(
                        other,
                        Outcome::Wrong {
                            guesses_left: 1..,
                            ..
                        }
                    )
                });
                return Err(other.into());
            }
        };
        // A move has ended since that look, so the key may be the new fleet's.
        if may_move
            && !account.got_its_key_at(before)
            && let Ok(now) = account.present().await
            && account.got_its_key_at(now)
        {
            before = now;
        }
        let (spelling, is_that_record) = (account.spelling(), account.got_its_key_at(before));
        let check = self.check_of(password, spelling).await;
        let confirmed = Confirmed::new(key.clone(), before, check.filter(|_| is_that_record));
        self.door.item.update(|it| it.confirm(confirmed))?;
        Ok(On { key, guesses_left })
    }

    fn screen(&mut self) -> &mut Screen {
        self.screen.as_mut().expect("this call has opened it")
    }
}

fn may_try(state: &State) -> Result<(), Setback> {
    match state.unfinished {
        Some(Write::Password) => Err(Cause::UnfinishedPassword.into()),
        Some(Write::Erasure) | None => Ok(()),
    }
}
