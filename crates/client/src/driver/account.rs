//! The calls that an app makes.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll};
use std::time::{Duration, UNIX_EPOCH};

use tokio::time::{Instant, Sleep, sleep};

use super::typing::{Stretcher, Typing};
use super::wires::Wires;
use crate::machine::{AppRequest, Effect, Event, Session, StretchResult};
use crate::{BackupKey, BadAccount, Credentials, News, Obstacle, Outcome, Secret};

/// A flood of datagrams must not keep the timers, or other tasks, from their turn.
const EVENTS_AT_ONCE: usize = 32;
/// Tokio cannot set a timer for every deadline that an app might name.
const LONGEST_SLEEP: Duration = Duration::from_secs(3600);

/// One account on one phone.
///
/// Keep it for as long as the password screen is shown: it holds the ticket and the connections that make the
/// next try quick, and recognises a password that is typed again after [`Outcome::Unknown`]. Then drop it.
///
/// It starts no task, and threads only to stretch. Dropping a call's future stops the call, though not what has already been sent.
pub struct Account {
    session: Session,
    stretcher: Stretcher,
    wires: Wires,
    epoch: Instant,
    watch: Option<Watch>,
    /// The request in progress is a preparation or a status.
    only_looks: bool,
    tell: Option<Box<dyn FnMut(Obstacle) + Send>>,
    keep: Option<Keep>,
}

/// Tells whoever drops a call whether it was `refused` or `unknown`. It waits for no call.
///
/// Take one just before each call that may be dropped. It speaks of the latest call to have begun since, so a call that
/// is dropped before it begins is not taken for the one before. A preparation or a status does not count as a call.
#[derive(Clone, Debug, Default)]
pub struct Watch {
    shared: Arc<Mutex<Watched>>,
    /// How many calls had begun when it was taken.
    earlier_calls: u64,
}

#[derive(Debug, Default)]
struct Watched {
    calls: u64,
    /// Of the latest call.
    is_in_doubt: bool,
    took_effect: bool,
    /// Of any call.
    has_doubts: bool,
    lost: Lost,
    /// The receipt in each case of `Lost`.
    receipts: [Option<String>; 3],
    news: News,
}

/// What a cancel has come between, of which the session has yet to hear.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Lost {
    #[default]
    Nothing,
    /// A call never began.
    Request,
    /// The app has not had the latest call's outcome.
    Outcome,
}

impl Watch {
    /// A watch on the same account, for the call that is about to be made.
    #[must_use]
    pub fn next_call(&self) -> Self {
        Self {
            shared: self.shared.clone(),
            earlier_calls: self.lock().calls,
        }
    }

    /// Whether the call has sent a proof or a write that no answer has settled. One that never began may have been
    /// the repeat of any that is in doubt, and is then in doubt too.
    pub fn may_be_committed(&self) -> bool {
        let watched = self.lock();
        match watched.calls > self.earlier_calls {
            true => watched.is_in_doubt,
            false => watched.has_doubts,
        }
    }

    /// The same, for whoever may have lost the outcome of a call that had ended. That call then counts as `unknown`
    /// if it had an effect, and a repeat of it costs no guess.
    ///
    /// Several calls may have shared a watch. So a repeat then succeeds only if its record is still in force, and the
    /// receipt gives no write's result as the latest one's.
    pub fn outcome_was_lost(&self) -> bool {
        let mut watched = self.lock();
        let has_begun = watched.calls > self.earlier_calls;
        watched.lost = (watched.lost).max(if has_begun {
            Lost::Outcome
        } else {
            Lost::Request
        });
        if has_begun && watched.took_effect {
            (watched.is_in_doubt, watched.has_doubts) = (true, true);
        }
        drop(watched);
        self.may_be_committed()
    }

    /// As [`Account::receipt`].
    pub fn receipt(&self) -> Option<String> {
        let watched = self.lock();
        watched.receipts[watched.lost as usize].clone()
    }

    /// As [`Account::news`].
    pub fn news(&self) -> News {
        self.lock().news
    }

    fn lock(&self) -> MutexGuard<'_, Watched> {
        self.shared.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

type Keep = Box<dyn FnMut(&str) + Send>;
type Stretching = Pin<Box<dyn Future<Output = StretchResult> + Send>>;

impl Account {
    pub(super) fn new(session: Session, wires: Wires) -> Self {
        Self {
            session,
            stretcher: Stretcher::new(wires.client.0.cores),
            wires,
            epoch: Instant::now(),
            watch: None,
            only_looks: false,
            tell: None,
            keep: None,
        }
    }

    pub fn watch(&mut self) -> Watch {
        let watch = self.watch.get_or_insert_default().next_call();
        self.show_doubts();
        watch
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

    /// `keep` gets a receipt before a change, reset or erasure leaves the phone, and again when another write begins.
    /// It must have stored it when it returns. With it a later process can [`resume`](Self::resume). It holds no secret.
    // It spares a guess when the app restarts in the middle of a change, a gain that was not measured. It is off
    // because only the app can store a receipt. Set it on every screen that changes, resets or erases. See
    // journal/bugs/cli-says-to-repeat-a-change.md.
    pub fn on_receipt(&mut self, keep: impl FnMut(&str) + Send + 'static) {
        self.keep = Some(Box::new(keep));
    }

    /// Store this in place of the last receipt once you have acted on an outcome. There is none if all is settled.
    pub fn receipt(&self) -> Option<String> {
        self.session.receipt()
    }

    /// Which writes in doubt the last call has found to have taken effect, and so which password to ask
    /// for. Read it after [`resume`](Self::resume), and after any [`Obstacle::EarlierChange`].
    pub fn news(&self) -> News {
        self.session.news()
    }

    /// Give a new account the stored receipt before any call. A [`resume`](Self::resume) that is dropped before it
    /// begins then counts as `unknown`, and [`receipt`](Self::receipt) does not say that all is settled.
    pub fn restore_receipt(&mut self, receipt: &str) {
        self.session.restore_receipt(receipt);
        self.show_doubts();
    }

    /// Learns the outcome of the write that a receipt is for. It takes no password, and costs no guess.
    ///
    /// After `Unknown` with [`Obstacle::NotYet`], make the write again on this `Account`. If the first one arrives
    /// meanwhile, that costs no guess either.
    pub async fn resume(&mut self, receipt: &str) -> Outcome {
        let receipt = receipt.into();
        self.call(AppRequest::Resume { receipt }).await
    }

    /// The person has asked for a write that may never be made. No later [`resume`](Self::resume) of this account's
    /// [`receipt`](Self::receipt) will then give an earlier write's result as that one's.
    pub fn intend_another_write(&mut self) {
        self.session.missed_a_request();
        self.show_doubts();
    }

    /// Takes newer credentials for the same account, and keeps what is known of tries in doubt.
    pub fn renew(&mut self, credentials: Credentials) -> Result<(), BadAccount> {
        self.session.renew(credentials)?;
        self.stretcher.follow(|| self.session.recipes());
        Ok(())
    }

    /// Does all that needs no password, so that the next call waits for one round trip and one commit.
    ///
    /// Call it when the password screen appears. If the person is quicker, drop its future: the next call
    /// carries on from there. A failure here is left for that call to report.
    pub async fn prepare(&mut self) {
        self.stretcher.keep_warm(true);
        self.run(AppRequest::Prepare).await;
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
    /// Never call it merely because of a denial: if the credentials' pepper is the wrong one, this ruins a good record.
    /// `docs/account-service.md` says when to.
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
        let has_no_password = matches!(request, AppRequest::Status | AppRequest::Resume { .. });
        let outcome = self.run(request).await;
        if !has_no_password {
            self.stretcher.keep_warm(false);
        }
        outcome.expect("only preparing ends without an outcome")
    }

    async fn run(&mut self, request: AppRequest) -> Option<Outcome> {
        self.only_looks = request.only_looks();
        let lost = self.watch.as_ref().map_or(Lost::Nothing, |watch| {
            let mut watched = watch.lock();
            watched.calls += u64::from(!self.only_looks);
            std::mem::take(&mut watched.lost)
        });
        if lost == Lost::Outcome {
            self.session.outcome_arrived(false);
        }
        if lost != Lost::Nothing {
            self.session.missed_a_request();
        }
        let date = UNIX_EPOCH.elapsed().unwrap_or_default();
        self.session.set_date(date.as_millis() as u64);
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
        self.set_watch(self.session.is_in_doubt(), false);
        let mut ending = Poll::Pending;
        while let Some(effect) = self.session.next_effect() {
            match effect {
                Effect::Stretch(stretch) => {
                    let turns = self.wires.client.0.stretches.clone();
                    *stretching = Some(Box::pin(self.stretcher.stretch(stretch, turns)));
                }
                Effect::Datagram { gateway, bytes } => self.wires.send(gateway, bytes),
                Effect::CloseSocket(gateway) => self.wires.close_socket(gateway),
                Effect::Connect {
                    connection,
                    gateway,
                } => self.wires.connect(connection, gateway),
                Effect::Post { connection, bytes } => self.wires.post(connection, bytes),
                Effect::Knock(connection) => self.wires.knock(connection),
                Effect::Disconnect(connection) => self.wires.disconnect(connection),
                Effect::Obstacle(obstacle) => self.tell.iter_mut().for_each(|tell| tell(obstacle)),
                Effect::Receipt(receipt) => {
                    // The watch knows if a call that waited behind this one has been dropped.
                    let receipt = self
                        .watch
                        .as_ref()
                        .and_then(Watch::receipt)
                        .unwrap_or(receipt);
                    self.keep.iter_mut().for_each(|keep| keep(&receipt));
                }
                Effect::Prepared => ending = Poll::Ready(None),
                Effect::Done(outcome) => {
                    self.ended(&outcome);
                    ending = Poll::Ready(Some(outcome));
                }
            }
        }
        ending
    }

    fn ended(&mut self, outcome: &Outcome) {
        use Outcome::{Changed, Enrolled, Erased, Locked, Unknown, Wrong};
        let took_effect = matches!(
            outcome,
            Enrolled { .. } | Changed | Erased | Wrong { .. } | Locked
        );
        self.set_watch(matches!(outcome, Unknown { .. }), took_effect);
        if self.watch.is_none() {
            self.session.outcome_arrived(true);
        }
    }

    fn set_watch(&self, is_in_doubt: bool, took_effect: bool) {
        if let Some(mut watched) = self.show_doubts()
            && !self.only_looks
        {
            (watched.is_in_doubt, watched.took_effect) = (is_in_doubt, took_effect);
        }
    }

    /// Brings the watch up to date with the session, and gives it still locked.
    fn show_doubts(&self) -> Option<MutexGuard<'_, Watched>> {
        let mut watched = self.watch.as_ref()?.lock();
        let after_a_cancel = |arrived| self.session.receipt_after_a_cancel(arrived);
        watched.receipts = [self.receipt(), after_a_cancel(true), after_a_cancel(false)];
        watched.news = self.news();
        watched.has_doubts =
            self.session.has_doubts() || (watched.lost == Lost::Outcome && watched.is_in_doubt);
        Some(watched)
    }
}
