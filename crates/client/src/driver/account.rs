//! The calls that an app makes.

mod doubts;
mod errands;
mod moving;
mod origin;
mod present;

use std::future::poll_fn;
use std::io;
use std::path::PathBuf;
use std::pin::{Pin, pin};
use std::task::{Context, Poll};
use std::time::{Duration, UNIX_EPOCH};

use tokio::time::{Instant, Sleep, sleep};

use self::doubts::Steps;
pub(crate) use self::present::Present;
use super::anchor::AnchorFile;
use super::receipts::Receipts;
use super::typing::{Stretcher, Typing};
use super::watch::Watch;
use super::wires::Wires;
use crate::machine::{AppRequest, Effect, Event, Session, StretchResult};
use crate::{BackupKey, BadAccount, Credentials, Obstacle, Outcome, Secret};

/// A flood of datagrams must not keep the timers, or other tasks, from their turn.
const EVENTS_AT_ONCE: usize = 32;
/// Tokio cannot set a timer for every deadline that an app might name.
const LONGEST_SLEEP: Duration = Duration::from_secs(3600);

/// One account on one phone.
///
/// Keep it for as long as the password screen is shown: it holds the ticket and the connections that make the
/// next try quick, and recognises a password that is typed again, which is then no second guess. Then drop it.
///
/// It starts no task, and threads only to stretch or to tidy its receipts. Dropping a call's future stops the call, though not what has already been sent.
pub struct Account {
    session: Session,
    stretcher: Stretcher,
    wires: Wires,
    epoch: Instant,
    watch: Watch,
    /// The app has taken a watch, and so may yet say that an outcome was lost.
    is_watched: bool,
    doubts: doubts::Doubts,
    tell: Option<Box<dyn FnMut(Obstacle) + Send>>,
    receipts: Receipts,
    /// Only if the fleet file names a predecessor.
    moving: Option<Box<moving::Moving>>,
}

type Stretching = Pin<Box<dyn Future<Output = StretchResult> + Send>>;

impl Account {
    pub(super) fn new(session: Session, wires: Wires) -> Self {
        Self {
            session,
            stretcher: Stretcher::new(wires.client.0.cores),
            wires,
            epoch: Instant::now(),
            watch: Watch::default(),
            is_watched: false,
            doubts: Default::default(),
            tell: None,
            receipts: Receipts::default(),
            moving: None,
        }
    }

    pub fn watch(&mut self) -> Watch {
        self.is_watched = true;
        self.show_doubts(None);
        self.watch.next_call()
    }

    /// Gives the handle that hears each key. From then on [`prepare`](Self::prepare) also gets the memory for
    /// stretching ready, which is 64 MiB as standard. A call with a password gives it back.
    pub fn typing(&self) -> Typing {
        self.stretcher.typing(self.session.recipes())
    }

    /// `tell` hears within two seconds why a call is still waiting, and again if a better reason is found.
    pub fn on_obstacle(&mut self, tell: impl FnMut(Obstacle) + Send + 'static) {
        self.tell = Some(Box::new(tell));
    }

    /// Keeps the account's receipt in this folder, so that a restart in the middle of a change costs no guess. Call it
    /// on every account, before anything else. Accounts and processes may share the folder, which holds no secret.
    ///
    /// Without this or [`on_receipt`](Self::on_receipt), a change of password, a reset and a repair are refused.
    /// While the folder cannot be read, so is every call but a status.
    pub fn keep_receipts_in(&mut self, folder: impl Into<PathBuf>) -> io::Result<()> {
        let mut bindings = Vec::from_iter(self.sessions().map(|it| it.binding().clone()));
        if self.moving.is_some() && self.faces_the_new() {
            bindings.reverse();
        }
        let (folder, verdicts) = (folder.into(), self.wires.client.0.verdicts.clone());
        for session in self.sessions_mut() {
            let anchor = AnchorFile::new(&folder, session.binding(), verdicts.clone());
            session.keep_anchor_in(anchor);
        }
        self.receipts.set_folder(folder, bindings);
        self.save_receipts();
        self.load_receipts()
    }

    /// For an app that stores the receipt itself. `keep` gets it before a write leaves the phone, and must have stored
    /// it when it returns. Give the last one to each later account, by [`restore_receipt`](Self::restore_receipt).
    pub fn on_receipt(&mut self, keep: impl FnMut(&str) + Send + 'static) {
        self.receipts.set_callback(Box::new(keep));
        self.save_receipts();
    }

    /// Takes up the receipt that the app has stored. Call it before any other call.
    pub fn restore_receipt(&mut self, receipt: &str) {
        self.take_up(receipt);
        self.show_doubts(None);
    }

    /// There is none if every write is settled. An app that stores receipts itself stores this in place of the last,
    /// once the person has seen the outcome.
    pub fn receipt(&self) -> Option<String> {
        let known = self.known_bookmark();
        (self.sessions()).find_map(|it| Some(known(it.memory())?.receipt(it.binding())))
    }

    /// After [`Obstacle::OwnChange`], when the call began whose new password is in force, in milliseconds since 1970 on
    /// this device's clock. None if the password is as it was.
    ///
    /// After [`Obstacle::MaybeChanged`] it is the latest call whose new password is known to have taken effect, if any.
    /// Older passwords are gone, but another write may have replaced that one too.
    pub fn password_set_at(&self) -> Option<u64> {
        self.doubts.password_set_at
    }

    /// Says that the person has seen the latest outcome, so the folder need not keep a receipt that it has settled. The
    /// next call does this too. If neither comes, a new account refuses one try for that write, which costs no guess.
    ///
    /// Gives false if the folder has kept such a receipt all the same.
    pub fn acknowledge(&mut self) -> bool {
        self.hear_of_cancels(false);
        self.sessions_mut().for_each(|it| it.outcome_arrived(true));
        self.sessions_mut().for_each(Session::acknowledge);
        self.show_doubts(None);
        self.receipts.tidy(self.receipt())
    }

    /// Learns the outcome of the write that a receipt is for. It takes no password, and costs no guess.
    pub async fn resume(&mut self, receipt: &str) -> Outcome {
        let receipt = receipt.into();
        self.call(AppRequest::Resume { receipt }).await
    }

    /// The person has asked for a write that may never be made. No later [`resume`](Self::resume) of this account's
    /// [`receipt`](Self::receipt) will then give an earlier write's result as that one's.
    pub fn intend_another_write(&mut self) {
        self.sessions_mut().for_each(Session::missed_a_request);
        self.show_doubts(None);
    }

    /// Takes newer credentials for the same account, and keeps what is known of tries in doubt.
    pub fn renew(&mut self, credentials: Credentials) -> Result<(), BadAccount> {
        self.renew_each(credentials)?;
        self.stretcher.follow(|| self.session.recipes());
        Ok(())
    }

    /// Does all that needs no password, so that the next call waits for one round trip and one commit.
    ///
    /// Call it when the password screen appears. If the person is quicker, drop its future: the next call
    /// carries on from there. A failure here is left for that call to report.
    pub async fn prepare(&mut self) {
        self.stretcher.keep_warm(true);
        if self.begin(&AppRequest::Prepare, None).is_ok() && self.locate_ahead().await {
            self.run(AppRequest::Prepare).await;
        }
    }

    /// Prepares, and then probes the gateway twice a second, so that the tap does not find it slow or dead.
    ///
    /// Call it in place of [`prepare`](Self::prepare), and drop its future at the tap. It ends after 15 s.
    pub async fn stand_by(&mut self) {
        self.prepare().await;
        let mut timer = pin!(sleep(LONGEST_SLEEP));
        poll_fn(|context| {
            let _ = self.poll(context, &mut None, timer.as_mut());
            match self.session.wake_at() {
                Some(_) => Poll::Pending,
                None => Poll::Ready(()),
            }
        })
        .await;
    }

    /// Stores `key` under `password`.
    pub async fn enroll(&mut self, password: impl Into<Secret>, key: &BackupKey) -> Outcome {
        self.call(AppRequest::Enroll {
            password: password.into(),
            key: key.clone(),
        })
        .await
    }

    /// Makes one try. A wrong password costs one guess, however many boxes hear it, and a right one none.
    pub async fn recover(&mut self, password: impl Into<Secret>) -> Outcome {
        self.call(AppRequest::Recover {
            password: password.into(),
        })
        .await
    }

    /// Puts the same key under a new password. It costs one guess if `current` is wrong.
    ///
    /// No box can wrap the key anew, so this recovers it first. Both halves share the deadline.
    pub async fn change_password(
        &mut self,
        current: impl Into<Secret>,
        new: impl Into<Secret>,
    ) -> Outcome {
        self.call(AppRequest::ChangePassword {
            current: current.into(),
            new: new.into(),
        })
        .await
    }

    /// Puts a new key under the same password. It costs one guess if `password` is wrong.
    pub async fn replace_key(&mut self, password: impl Into<Secret>, key: &BackupKey) -> Outcome {
        self.call(AppRequest::ReplaceKey {
            password: password.into(),
            key: key.clone(),
        })
        .await
    }

    /// Erases the record, and keeps the count of wrong guesses. It costs one guess if `password` is wrong.
    pub async fn erase(&mut self, password: impl Into<Secret>) -> Outcome {
        self.call(AppRequest::Erase {
            password: password.into(),
        })
        .await
    }

    /// Replaces a forgotten password, for a phone that still holds the key. It costs no guess and returns none.
    pub async fn reset_password(&mut self, key: &BackupKey, new: impl Into<Secret>) -> Outcome {
        self.call(AppRequest::ResetPassword {
            key: key.clone(),
            new: new.into(),
        })
        .await
    }

    /// A reset that also replaces a record made with another pepper, for which all else is `denied`.
    ///
    /// It is denied unless the token shows the credentials' pepper to be the right one.
    /// `docs/account-service.md` says how.
    pub async fn repair(&mut self, key: &BackupKey, new: impl Into<Secret>) -> Outcome {
        self.call(AppRequest::Repair {
            key: key.clone(),
            new: new.into(),
        })
        .await
    }

    /// Erases the key and locks the name for good, without a password. Success is [`Outcome::Locked`].
    pub async fn delete(&mut self) -> Outcome {
        self.call(AppRequest::Delete).await
    }

    pub async fn status(&mut self) -> Outcome {
        self.call(AppRequest::Status).await
    }

    async fn call(&mut self, request: AppRequest) -> Outcome {
        let steps = match request {
            AppRequest::Delete => Some(Steps::Deletion),
            AppRequest::Enroll { .. } if self.moving.is_some() => Some(Steps::Enrollment),
            _ => None,
        };
        let outcome = match self.begin(&request, steps) {
            Err(outcome) => outcome,
            Ok(()) => self.dispatch(request).await,
        };
        self.end(outcome)
    }

    async fn dispatch(&mut self, request: AppRequest) -> Outcome {
        if self.moving.is_none() {
            let outcome = match Box::pin(self.weigh_foreign_receipts(&request)).await {
                Ok(()) => self.make(request.clone()).await,
                Err(outcome) => outcome,
            };
            return self.with_earlier_calls(&request, outcome);
        }
        if let Some(reason) = self.session.flaw_in(&request) {
            return Outcome::Invalid { reason };
        }
        let (Ok(outcome) | Err(outcome)) = Box::pin(self.route(request.clone())).await;
        let outcome = self.with_the_present_count(outcome).await;
        self.with_earlier_calls(&request, outcome)
    }

    /// Makes one request of the session that it faces.
    async fn make(&mut self, request: AppRequest) -> Outcome {
        let has_no_password = matches!(request, AppRequest::Status | AppRequest::Resume { .. });
        let outcome = self.run(request).await;
        if !has_no_password {
            self.stretcher.keep_warm(false);
        }
        outcome.expect("only preparing ends without an outcome")
    }

    async fn run(&mut self, request: AppRequest) -> Option<Outcome> {
        self.session.set_date(date());
        let (mut request, mut stretching) = (Some(request), None);
        let mut timer = pin!(sleep(LONGEST_SLEEP));
        poll_fn(|context| {
            if let Some(request) = request.take() {
                self.handle(Event::Start(request));
            }
            self.poll(context, &mut stretching, timer.as_mut())
        })
        .await
    }

    fn poll(
        &mut self,
        context: &mut Context,
        stretching: &mut Option<Stretching>,
        mut timer: Pin<&mut Sleep>,
    ) -> Poll<Option<Outcome>> {
        let mut buffer = Vec::new();
        for _ in 0..EVENTS_AT_ONCE {
            if let Poll::Ready(ending) = self.carry_out(stretching) {
                return Poll::Ready(ending);
            }
            if let Some(Poll::Ready(result)) =
                stretching.as_mut().map(|work| work.as_mut().poll(context))
            {
                *stretching = None;
                self.handle(Event::Stretched(result));
            } else if let Poll::Ready(event) = self.wires.poll(context, &mut buffer) {
                self.handle(event);
            } else {
                let Some(wake_at) = self.session.wake_at() else {
                    return Poll::Pending;
                };
                let wake_at = self.epoch + wake_at.min(self.epoch.elapsed() + LONGEST_SLEEP);
                if timer.deadline() != wake_at {
                    timer.as_mut().reset(wake_at);
                }
                std::task::ready!(timer.as_mut().poll(context));
                self.handle(Event::Timer);
            }
        }
        context.waker().wake_by_ref();
        self.carry_out(stretching)
    }

    fn handle(&mut self, event: Event) {
        self.session
            .handle(self.epoch.elapsed(), event, &mut rand::rng());
        self.stretcher.follow(|| self.session.recipes());
    }

    /// Leaves no effect waiting, since the future may be dropped as soon as this returns.
    fn carry_out(&mut self, stretching: &mut Option<Stretching>) -> Poll<Option<Outcome>> {
        self.show_progress();
        let mut ending = Poll::Pending;
        while let Some(effect) = self.session.next_effect() {
            match effect {
                Effect::Stretch(stretch) => {
                    let turns = self.wires.client.0.stretches.clone();
                    *stretching = Some(Box::pin(self.stretcher.stretch(stretch, turns)));
                }
                Effect::Obstacle(obstacle) => self.tell.iter_mut().for_each(|tell| tell(obstacle)),
                Effect::Prepared => ending = Poll::Ready(None),
                Effect::Done(outcome) => {
                    self.request_ended(&outcome);
                    ending = Poll::Ready(Some(outcome));
                }
                effect => self.wires.carry_out(effect),
            }
        }
        ending
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.hear_of_cancels(false);
        self.sessions_mut().for_each(Session::leave);
    }
}

fn date() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
