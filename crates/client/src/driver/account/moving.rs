//! An account whose fleet file names a predecessor: which of the two fleets a call goes to, and the move between them.
//!
//! It has a session with each, and *faces* one. A record in the new fleet counts only if it has arrived from this
//! predecessor, or the predecessor has none. Otherwise whoever has a token could enroll a guess there, and the owner's
//! next try would judge it.
//!
//! Section 11 of docs/protocol.md has two tables. `locate` is the first, and `route` the second.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Mutex;
use std::task::Poll;
use std::time::Duration;

use hushvault_protocol::moving::{
    Destination, Identity, Move, Predecessor, RecordName, Voucher, Whereabouts,
};
use hushvault_protocol::scope::Scope;
use hushvault_protocol::token::Denial;
use hushvault_protocol::wire::{NewRecord, Objection};
use hushvault_protocol::{EnrollmentId, Version};
use tokio::time::timeout;

use super::doubts::Steps;
use super::errands::{Heard, ask, failure, invalid, whereabouts_in};
use super::{Account, Wires};
use crate::machine::{AppRequest, Bookmark, Question, Session};
use crate::pepper::Stake;
use crate::{BackupKey, BadAccount, Credentials, Obstacle, Outcome, Password, Spelling};

/// How long an account that the old fleet has waits for the new one, which alone can show that claim to be outdated.
const NEW_FLEETS_SAY: Duration = Duration::from_secs(2);
/// How long an outcome waits for a notice to reach the new fleet. The next call tries again.
const NOTICE_TIME: Duration = Duration::from_secs(3);
/// A call follows an account that is erased or moves under it, but not for ever.
const MOST_LOOKS: usize = 3;

const TAKEN: &str = "this name is taken or locked in the new fleet, so the key stays in the old one; if an abandoned move's copy has taken it, change the password and move again";
const ASTRAY: &str = "this account has left the old fleet, but not for this one, or its place here is gone; check that the fleet file names the right successor";
const UNSPELLABLE: &str = "a new record cannot have this password; change it, and then move";
const STRETCHED: &str = "a stretched password fits only one fleet; pass the typed one";

#[derive(Clone, Copy, PartialEq)]
enum Side {
    Old,
    New,
}

pub(super) struct Moving {
    /// Those of the fleet that the account does not face.
    pub session: Session,
    wires: Wires,
    from: Predecessor,
    faces: Side,
    /// The fleet that it faces is known to have the account. For the new one, only a rollback ends that.
    is_located: bool,
    /// The version of the record that it has parked, in the old fleet and in the new. The second may be too low.
    copied: Option<(Version, Version)>,
    /// The name of the copy that it has last parked.
    parked: Option<RecordName>,
}

#[derive(Clone, Copy, PartialEq)]
enum Place {
    /// The old fleet has its record.
    Old(Version),
    /// It has arrived, or can never do so.
    New,
    /// Neither fleet has a record, and the old one has its count, at this version.
    Nowhere(Version),
    /// The old fleet has locked it.
    Locked,
    /// The old fleet has no record and has handed none over, and the new one has the name without its count.
    Unvouched { has_record: bool },
    /// It has left with no record, and this call cannot make it arrive.
    Between,
}

impl Place {
    fn side(self) -> Side {
        match self {
            Self::Old(_) | Self::Nowhere(_) | Self::Locked => Side::Old,
            Self::New | Self::Unvouched { .. } | Self::Between => Side::New,
        }
    }
}

impl Account {
    /// Whether the last call found the record in the predecessor. If so, call [`move_to_successor`](Self::move_to_successor).
    pub fn should_move(&self) -> bool {
        (self.moving.as_ref()).is_some_and(|it| it.is_located && it.faces == Side::Old)
    }

    /// Moves the record from the predecessor to the file's own fleet, with its count. It costs one guess if `password` is wrong.
    ///
    /// Success is [`Outcome::Active`]. With nothing to move this is a status, and the password is not tried. If it is cut
    /// off, the key is safe: any later call, on any phone, finds it in the old fleet or finishes the move.
    ///
    /// A new fleet on TPMs first keeps a copy for 25 minutes. Until then this ends `Unknown`, with [`Obstacle::NotYet`],
    /// and the old fleet goes on serving. Call it again after a later recovery. An old fleet on TPMs then waits as long
    /// before it hands the count over. Until then every call on every device ends with [`Obstacle::Moving`].
    pub async fn move_to_successor(&mut self, password: Password) -> Outcome {
        let recover = AppRequest::Recover {
            password: password.clone().into(),
        };
        let outcome = match self.begin(&recover, Some(Steps::Move)) {
            Ok(()) => self.move_and_look(password).await,
            Err(outcome) => outcome,
        };
        self.end(self.with_earlier_calls(&recover, outcome))
    }

    async fn move_and_look(&mut self, password: Password) -> Outcome {
        if self.moving.is_some()
            && let Err(outcome) = Box::pin(self.move_record(password)).await
        {
            return self.with_the_present_count(outcome).await;
        }
        match self.dispatch(AppRequest::Status).await {
            Outcome::Refused { reason } if self.moving.is_some() => Outcome::Unknown { reason },
            outcome => outcome,
        }
    }

    async fn move_record(&mut self, password: Password) -> Result<(), Outcome> {
        let Place::Old(_) = self.locate_on_any_budget().await? else {
            return Ok(());
        };
        self.check_the_credentials_of_a_move(Stake::StoredKey)?;
        // Only the old fleet knows whether a token with no scope may leave. No account has this version.
        if (self.side(Side::Old).check_scope(|it| it == Scope::UNSTATED)).is_ok() {
            let leave = Move::Leave {
                version: Version::MAX,
                to: self.with_no_record(),
                secret: None,
            };
            self.step(Side::Old, leave).await?;
        }
        let Some(identity) = self.identify(RecordName::NONE).await? else {
            return self.locate().await.map(drop);
        };
        let recover = AppRequest::Recover {
            password: password.clone().into(),
        };
        let heard = match self.call_the_old(recover, true).await {
            Outcome::Key { key, .. } => self.hand_over(password, &key, identity).await?,
            outcome if !is_gone(&outcome) => return Err(outcome),
            _ => None,
        };
        let may_have_parked = heard == Some(Whereabouts::Parked);
        let is_overtaken = may_have_parked || matches!(heard, Some(Whereabouts::InTheWay(_)));
        let stop = match self.locate().await {
            Ok(Place::Old(now)) if now == identity.version && !is_overtaken => invalid(TAKEN),
            Ok(Place::Old(_)) => failure(Obstacle::Overtaken),
            Ok(_) => return Ok(()),
            Err(stop) => stop,
        };
        Err(if may_have_parked {
            in_doubt(stop)
        } else {
            stop
        })
    }

    /// Nothing may leave the old fleet that the new one would then deny, or store under a wrong pepper.
    fn check_the_credentials_of_a_move(&mut self, stake: Stake) -> Result<(), Outcome> {
        self.side(Side::Old).check_scope(Scope::may_leave)?;
        self.side(Side::New).check_scope(Scope::may_move_in)?;
        self.side(Side::New).check_pepper(stake)
    }

    /// The old fleet's count stops when an account leaves. A try that it recalls after that is always outdated.
    pub(super) async fn with_the_present_count(&mut self, outcome: Outcome) -> Outcome {
        let Outcome::Wrong {
            is_outdated: is_outdated @ true,
            guesses_left: 1..,
        } = outcome
        else {
            return outcome;
        };
        match Box::pin(self.route(AppRequest::Status)).await {
            Ok(Outcome::Active { guesses_left }) => Outcome::Wrong {
                guesses_left,
                is_outdated,
            },
            Ok(now @ (Outcome::Locked | Outcome::NoAccount)) if self.faces_the_new() => now,
            // Any other result would invite a repeat, which is a new guess.
            _ => outcome,
        }
    }

    /// The old fleet had the record with this identity before it gave this key for this password. If it still has when
    /// the account leaves, then nothing came between, and the parked record is a true copy. Returns what the offer heard.
    async fn hand_over(
        &mut self,
        password: Password,
        key: &BackupKey,
        identity: Identity,
    ) -> Heard {
        if password.flaw(Spelling::Folded).is_some() {
            return Err(invalid(UNSPELLABLE));
        }
        let (version, new) = (identity.version, self.side(Side::New));
        let id = key.parking_id(new.binding(), version);
        let (stretch, turns) = (
            new.stretch_to_park(password),
            self.wires.client.0.stretches.clone(),
        );
        let stretched = self.stretcher.stretch(stretch, turns).await;
        let record = self.side(Side::New).record_to_park(&stretched, key);
        let copy = Some((id, record));
        self.may_take_effect();
        let mut heard = self.offer(identity, copy.clone()).await?;
        // Earlier copies have taken versions. One that is heard while this copy is parked is no later than its own.
        let mut parked_as = 1;
        if heard == Some(Whereabouts::Parked)
            && self.side(Side::Old).memory().has_typos()
            && let Ok(Some(Whereabouts::Stayed(notice))) = self.step(Side::New, Move::Ask).await
            && let Some(later @ 2..) = notice.version
        {
            (parked_as, heard) = (later, self.offer(identity, copy).await.map_err(in_doubt)?);
        }
        if !matches!(heard, Some(Whereabouts::Parked | Whereabouts::Early)) {
            return Ok(heard);
        }
        self.pair().parked = Some(identity.record);
        if heard == Some(Whereabouts::Early) {
            return Err(in_doubt(failure(Obstacle::NotYet)));
        }
        self.pair().copied = Some((version, parked_as));
        let left = self.leave_and_arrive(key, version, identity.record).await;
        left.map(|()| heard).map_err(in_doubt)
    }

    async fn leave_and_arrive(
        &mut self,
        key: &BackupKey,
        version: Version,
        record: RecordName,
    ) -> Result<(), Outcome> {
        let new = self.side(Side::New).binding();
        let leave = Move::LeaveAs {
            version,
            record,
            to: Destination::new(&new.fleet, Some(&key.parking_id(new, version))),
            secret: key.reset_secret(self.side(Side::Old).binding()),
        };
        if let Some(Whereabouts::Left(voucher)) = self.step(Side::Old, leave).await? {
            self.arrive(voucher).await?;
        }
        Ok(())
    }

    /// The name of the copy that its move has parked.
    pub(crate) fn parked(&self) -> Option<RecordName> {
        self.moving.as_ref()?.parked
    }

    /// Takes the next steps of the move that parked that copy of this key, as far as the fleets allow. It needs no password.
    pub(crate) async fn go_on_moving(
        &mut self,
        key: &BackupKey,
        version: Version,
        record: RecordName,
    ) -> Result<(), Outcome> {
        self.check_the_credentials_of_a_move(Stake::StoredKey)?;
        let (from, new) = (self.pair().from, self.side(Side::New));
        let inquiry = Move::Inquire {
            from,
            record,
            id: key.parking_id(new.binding(), version),
            pepper_check: new.check_to_park(),
        };
        match timeout(NEW_FLEETS_SAY, self.step(Side::New, inquiry)).await {
            Ok(Ok(Some(Whereabouts::Parked))) => self.leave_and_arrive(key, version, record).await,
            _ => Ok(()),
        }
    }

    /// Makes the call in whichever fleet has the account.
    pub(super) async fn route(&mut self, request: AppRequest) -> Result<Outcome, Outcome> {
        match &request {
            _ if request.is_stretched() => return Err(invalid(STRETCHED)),
            AppRequest::Resume { receipt } => {
                if (self.sessions()).all(|it| Bookmark::parse(receipt, it.binding()).is_none()) {
                    return Ok(self.make(request).await);
                }
                self.take_up(receipt);
            }
            AppRequest::Enroll { .. } => return self.enroll_in_the_new(request).await,
            AppRequest::Delete => return self.delete_in_both().await,
            _ => {}
        }
        // What is in doubt in the old fleet is settled there, even if another device has moved the account since.
        // But a receipt of the new fleet shows that another screen has been there, and its own move may have ended
        // unheard. And after an erasure the old fleet cannot tell whether the new one has a record.
        let bookmark = self.side(Side::Old).memory().bookmark();
        let may_be_erased = bookmark.is_some_and(|it| it.writes().any(|it| it.write.erases()))
            || matches!(request, AppRequest::Erase { .. }) && self.session.is_repeated_by(&request);
        let may_have_moved =
            self.side(Side::New).receipt().is_some() || self.pair().copied.is_some();
        if self.should_move() && !may_have_moved && !may_be_erased {
            let outcome = self.call_the_old(request.clone(), true).await;
            let goes_on = match outcome {
                Outcome::Refused { reason } | Outcome::Unknown { reason }
                    if reason <= Obstacle::NoMajority =>
                {
                    self.has_arrived().await && matches!(outcome, Outcome::Refused { .. })
                }
                _ => is_gone(&outcome),
            };
            if !goes_on {
                return Ok(outcome);
            }
        }
        for _ in 0..MOST_LOOKS {
            let place = self.locate_on_any_budget().await?;
            if place.side() == Side::New {
                return Ok(match self.call_here(request.clone()).await {
                    // That fleet cannot know that the old one has no record either.
                    Outcome::Invalid { .. } if place == Place::Between => Outcome::NoAccount,
                    outcome if place == Place::New && self.finds_it_undone(&outcome).await => {
                        continue;
                    }
                    outcome => outcome,
                });
            }
            let was_used = place != Place::Nowhere(0);
            match (place, self.call_the_old(request.clone(), was_used).await) {
                (Place::Nowhere(_), Outcome::NoAccount) => return Ok(Outcome::NoAccount),
                (_, outcome) if is_gone(&outcome) => {}
                (_, outcome) => return Ok(outcome),
            }
        }
        Err(failure(Obstacle::Overtaken))
    }

    /// Whether this outcome is due to a rollback that has undone the arrival. If so, the next look finishes the move again.
    async fn finds_it_undone(&mut self, outcome: &Outcome) -> bool {
        if !finds_nothing(outcome, Objection::Parked) {
            return false;
        }
        let question = Question::Whereabouts(self.pair().from);
        let heard = self.put(Side::New, question).await;
        let is_undone = matches!(heard, Ok(Some(Whereabouts::Vacant(_))));
        self.pair().is_located = !is_undone;
        is_undone
    }

    /// For when the old fleet does not serve. The account may have moved since that was last heard.
    async fn has_arrived(&mut self) -> bool {
        let place = timeout(NEW_FLEETS_SAY, self.locate()).await;
        matches!(place, Ok(Ok(Place::New)))
    }

    /// The name moves first, so that it keeps its count, and no older app can enroll it in the old fleet as well.
    async fn enroll_in_the_new(&mut self, request: AppRequest) -> Result<Outcome, Outcome> {
        self.side(Side::New).check_scope(Scope::may_enroll)?;
        for _ in 0..MOST_LOOKS {
            let version = match self.locate().await? {
                Place::Nowhere(version) => version,
                Place::Old(_) | Place::Unvouched { has_record: true } => {
                    return Ok(Outcome::Exists);
                }
                Place::New | Place::Unvouched { .. } => return Ok(self.call_here(request).await),
                Place::Locked => {
                    self.try_to_carry_a_notice().await;
                    return Ok(Outcome::Locked);
                }
                Place::Between => {
                    self.side(Side::New).check_scope(Scope::may_move_in)?;
                    return Err(invalid(ASTRAY));
                }
            };
            self.check_the_credentials_of_a_move(Stake::NewRecord)?;
            let leave = Move::Leave {
                version,
                to: self.with_no_record(),
                secret: None,
            };
            self.may_take_effect();
            if let Some(Whereabouts::Left(voucher)) = self.step(Side::Old, leave).await?
                && self.arrive(voucher).await.map_err(in_doubt)? == Place::New
            {
                return Ok(in_doubt(self.call_here(request).await));
            }
        }
        Err(failure(Obstacle::Overtaken))
    }

    /// The old fleet comes first, since only what has not left can be locked there.
    async fn delete_in_both(&mut self) -> Result<Outcome, Outcome> {
        self.side(Side::New).check_scope(Scope::may_delete)?;
        let place = self.locate_on_any_budget().await?;
        if !matches!(place, Place::New | Place::Between) {
            self.face(Side::Old, self.should_move());
            match self.call_the_old(AppRequest::Delete, true).await {
                Outcome::Locked => {
                    self.face(Side::New, false);
                    return Ok(in_doubt(self.call_here(AppRequest::Delete).await));
                }
                outcome if !is_gone(&outcome) => return Ok(outcome),
                _ if self.locate().await?.side() == Side::New => {}
                _ => return Err(failure(Obstacle::Overtaken)),
            }
        }
        Ok(self.call_here(AppRequest::Delete).await)
    }

    /// The new fleet hears of the end of a name that `was_used`, since it may hold a copy, and must keep a lock.
    async fn call_the_old(&mut self, request: AppRequest, was_used: bool) -> Outcome {
        use Outcome::{Erased, Locked, NoAccount, Wrong};
        let outcome = self.call_here(request).await;
        let has_ended = match outcome {
            Wrong { guesses_left, .. } => guesses_left == 0,
            _ => matches!(outcome, Erased | Locked | NoAccount),
        };
        if was_used && has_ended {
            self.try_to_carry_a_notice().await;
        }
        outcome
    }

    /// The call's outcome is true whether or not this gets through.
    async fn try_to_carry_a_notice(&mut self) {
        timeout(NOTICE_TIME, self.carry_a_notice()).await.ok();
    }

    async fn carry_a_notice(&mut self) -> Result<(), Outcome> {
        let from = self.pair().from;
        let may_have_a_copy = match self.step(Side::Old, Move::Ask).await? {
            Some(Whereabouts::Stayed(notice)) => {
                let told = self.step(Side::New, Move::Tell { from, notice }).await?;
                matches!(told, Some(Whereabouts::Vacant(1..)))
            }
            // There is no notice of a lock while an order could undo it.
            heard => heard.is_none(),
        };
        // A copy that is known by its record's name gives way only to an identity.
        if may_have_a_copy && let Some(identity) = self.identify(RecordName::NONE).await? {
            self.offer(identity, None).await?;
        }
        Ok(())
    }

    /// `None` if the name has left, or is locked for good.
    async fn identify(&mut self, copy: RecordName) -> Result<Option<Identity>, Outcome> {
        Ok(match self.step(Side::Old, Move::Identify(copy)).await? {
            Some(Whereabouts::Identified(identity)) => Some(identity),
            _ => None,
        })
    }

    /// If another record's copy is in the way, it fetches the old fleet's word on that, and offers once more.
    async fn offer(
        &mut self,
        identity: Identity,
        copy: Option<(EnrollmentId, NewRecord)>,
    ) -> Heard {
        let from = self.pair().from;
        let offer = |identity| Move::Offer {
            from,
            identity,
            copy: copy.clone(),
        };
        let heard = self.step(Side::New, offer(identity)).await?;
        if let Some(Whereabouts::InTheWay(other)) = heard
            && let Some(later) = self.identify(other).await?
            && later.record == identity.record
        {
            return self.step(Side::New, offer(later)).await;
        }
        Ok(heard)
    }

    /// Says whether there is a fleet to prepare with.
    pub(super) async fn locate_ahead(&mut self) -> bool {
        (self.moving.as_ref()).is_none_or(|it| it.is_located)
            || Box::pin(self.locate()).await.is_ok()
    }

    /// Faces the fleet that answers for the account, and finishes a move that was cut off.
    async fn locate(&mut self) -> Result<Place, Outcome> {
        use Whereabouts::{Here, Left, Vacant};
        if self.pair().is_located && self.pair().faces == Side::New {
            return Ok(Place::New);
        }
        let place = match self.ask_both().await {
            None => Place::New,
            Some((Ok(Some(Here(version))), new)) => {
                if matches!(new, Ok(Some(Vacant(copy))) if (1..version).contains(&copy)) {
                    self.try_to_carry_a_notice().await;
                }
                Place::Old(version)
            }
            Some((old, new)) => match (old?, new?) {
                (Some(Left(voucher)), _) => return self.arrive(voucher).await,
                (None, _) => Place::Locked,
                (Some(Vacant(version)), Some(Vacant(_))) => Place::Nowhere(version),
                (Some(Vacant(_)), new) => Place::Unvouched {
                    has_record: matches!(new, Some(Here(_))),
                },
                _ => return Err(failure(Obstacle::FalseFleet)),
            },
        };
        Ok(self.settle_in(place))
    }

    /// A count with no record draws on the new fleet's budgets as it arrives. Only an enrollment needs to wait for that.
    async fn locate_on_any_budget(&mut self) -> Result<Place, Outcome> {
        match self.locate().await {
            Err(Outcome::Refused {
                reason: Obstacle::AllowanceSpent,
            }) => Ok(self.settle_in(Place::Between)),
            place => place,
        }
    }

    /// What the old fleet says and what the new one does, unless the account has arrived. That needs no old fleet.
    async fn ask_both(&mut self) -> Option<(Heard, Heard)> {
        let pair = self.moving.as_mut().expect("it has a predecessor");
        let mut sides = [
            (&mut self.session, &mut self.wires),
            (&mut pair.session, &mut pair.wires),
        ];
        sides.rotate_left(usize::from(pair.faces == Side::New));
        let tell = Mutex::new(&mut self.tell);
        let [old, new] = sides
            .map(|it| ask(it, (self.epoch, &tell), Question::Whereabouts(pair.from)))
            .map(|answer| async move { whereabouts_in(answer.await?) });
        let (mut old, mut new) = (pin!(old), pin!(new));
        let (side, first) = poll_fn(|context| match new.as_mut().poll(context) {
            Poll::Ready(heard) => Poll::Ready((Side::New, heard)),
            Poll::Pending => old.as_mut().poll(context).map(|heard| (Side::Old, heard)),
        })
        .await;
        let (from_old, from_new) = match (side, &first) {
            (Side::New, _) => (None, first),
            (Side::Old, Ok(Some(Whereabouts::Here(_)))) => {
                let heard = timeout(NEW_FLEETS_SAY, new).await;
                (
                    Some(first),
                    heard.unwrap_or(Err(failure(Obstacle::NoAnswer))),
                )
            }
            (Side::Old, _) => (Some(first), new.await),
        };
        match (from_old, from_new) {
            (_, Ok(Some(Whereabouts::Arrived))) => None,
            (Some(from_old), from_new) => Some((from_old, from_new)),
            (None, from_new) => Some((old.await, from_new)),
        }
    }

    async fn arrive(&mut self, voucher: Voucher) -> Result<Place, Outcome> {
        use Whereabouts::{Arrived, Here, Left};
        let from = self.pair().from;
        let place = match self.step(Side::New, Move::Arrive { from, voucher }).await? {
            Some(Arrived | Left(_)) | None => Place::New,
            _ if voucher.to != self.with_no_record() => return Err(invalid(ASTRAY)),
            Some(Here(_)) => Place::Unvouched { has_record: true },
            Some(_) => Place::Between,
        };
        Ok(self.settle_in(place))
    }

    fn with_no_record(&mut self) -> Destination {
        Destination::new(&self.side(Side::New).binding().fleet, None)
    }

    async fn step(&mut self, side: Side, step: Move) -> Heard {
        self.put(side, Question::Step(step.into())).await
    }

    async fn put(&mut self, side: Side, question: Question) -> Heard {
        let pair = self.moving.as_mut().expect("it has a predecessor");
        let side = match pair.faces == side {
            true => (&mut self.session, &mut self.wires),
            false => (&mut pair.session, &mut pair.wires),
        };
        let tell = Mutex::new(&mut self.tell);
        whereabouts_in(ask(side, (self.epoch, &tell), question).await?)
    }

    pub(in crate::driver) fn succeed(
        &mut self,
        (session, wires): (Session, Wires),
        from: Predecessor,
    ) {
        self.moving = Some(Box::new(Moving {
            session,
            wires,
            from,
            faces: Side::New,
            is_located: false,
            copied: None,
            parked: None,
        }));
    }

    pub(super) fn faces_the_new(&mut self) -> bool {
        self.pair().faces == Side::New
    }

    /// Makes a repeat or a `resume` in the fleet that it does not face.
    pub(super) async fn recall_in_the_other(&mut self, request: AppRequest) -> Outcome {
        let (side, is_located) = (self.pair().faces, self.pair().is_located);
        let other = match side {
            Side::Old => Side::New,
            Side::New => Side::Old,
        };
        // An erasure in the new fleet turns the account to the old one. It is still the last word if that has no record.
        let may_be_the_last_word = (side, is_located) == (Side::Old, false)
            && matches!(
                request,
                AppRequest::Erase { .. } | AppRequest::Resume { .. }
            );
        self.face(other, false);
        if !may_be_the_last_word {
            self.session.supersede();
        }
        let outcome = self.make(request).await;
        self.face(side, is_located);
        match outcome {
            // A lock in the new fleet has not ended the record in the old one.
            Outcome::Locked
            | Outcome::Wrong {
                guesses_left: 0, ..
            } if self.should_move() => {
                let reason = Obstacle::MaybeChanged;
                Outcome::Unknown { reason }
            }
            outcome => outcome,
        }
    }

    /// A copy has the password of its original, and so the same typos.
    pub(super) fn fetch_a_typo(&mut self, request: &AppRequest) {
        let pair = self.moving.as_mut().expect("it has a predecessor");
        if let Some(versions) = pair.copied.filter(|_| pair.faces == Side::New) {
            (pair.session).bequeath_typo(request, &mut self.session, versions);
        }
    }

    pub(super) fn renew_each(&mut self, mut credentials: Credentials) -> Result<(), BadAccount> {
        if self.moving.is_some() {
            let old = credentials.predecessor.take();
            (self.side(Side::Old)).renew(*old.ok_or(BadAccount::Predecessor)?)?;
        }
        self.side(Side::New).renew(credentials)
    }

    fn settle_in(&mut self, place: Place) -> Place {
        self.face(place.side(), matches!(place, Place::Old(_) | Place::New));
        place
    }

    fn face(&mut self, side: Side, is_located: bool) {
        let pair = self.moving.as_mut().expect("it has a predecessor");
        if std::mem::replace(&mut pair.faces, side) != side {
            std::mem::swap(&mut self.session, &mut pair.session);
            std::mem::swap(&mut self.wires, &mut pair.wires);
        }
        pair.is_located = is_located;
    }

    fn side(&mut self, side: Side) -> &mut Session {
        match &mut self.moving {
            Some(pair) if pair.faces != side => &mut pair.session,
            _ => &mut self.session,
        }
    }

    fn pair(&mut self) -> &mut Moving {
        self.moving.as_mut().expect("it has a predecessor")
    }
}

/// The old fleet has no record, and has counted nothing for this call.
pub(super) fn is_gone(outcome: &Outcome) -> bool {
    finds_nothing(outcome, Objection::Moved)
}

/// It is `no_account`, or this objection in its place.
fn finds_nothing(outcome: &Outcome, objection: Objection) -> bool {
    match outcome {
        Outcome::Invalid { reason } => *reason == objection.to_string(),
        _ => matches!(outcome, Outcome::NoAccount),
    }
}

/// For a call of which an earlier part may have taken effect.
pub(super) fn in_doubt(outcome: Outcome) -> Outcome {
    match outcome {
        Outcome::Refused { reason } => Outcome::Unknown { reason },
        Outcome::Denied { reason } if reason != Denial::OutOfScope.to_string() => {
            Outcome::Unknown {
                reason: Obstacle::Credentials,
            }
        }
        outcome => outcome,
    }
}
