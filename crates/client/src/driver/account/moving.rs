//! An account whose fleet file names a predecessor: which of the two fleets a call goes to, and the move between them.
//!
//! It has a session with each, and *faces* one. A record in the new fleet counts only if it has arrived from this
//! predecessor, or the predecessor has none. Otherwise whoever has a token could enroll a guess there, and the owner's
//! next try would judge it.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Mutex;
use std::task::Poll;
use std::time::Duration;

use hushvault_protocol::Version;
use hushvault_protocol::moving::{Destination, Move, Predecessor, Voucher, Whereabouts};
use hushvault_protocol::scope::Scope;
use hushvault_protocol::token::Denial;
use hushvault_protocol::wire::Objection;
use tokio::time::timeout;

use super::errands::{Heard, ask, failure, invalid};
use super::{Account, Wires};
use crate::machine::{AppRequest, Bookmark, Question, Session};
use crate::{BackupKey, BadAccount, Credentials, Obstacle, Outcome, Password, Spelling};

/// How long an account that the old fleet has waits for the new one, which alone can show that claim to be outdated.
const NEW_FLEETS_SAY: Duration = Duration::from_secs(2);

const TAKEN: &str =
    "this name is taken or locked in the new fleet, so the key stays in the old one";
const EVICTED: &str = "this account has left the old fleet, and something else has taken its name in the new one; enroll under a new name";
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
    /// The fleet that it faces is known to have the account. For the new one, that is for good.
    is_located: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Place {
    Old(Version),
    /// The old fleet will say whether it is locked or not enrolled.
    Nowhere,
    New,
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
    pub async fn move_to_successor(&mut self, password: Password) -> Outcome {
        if self.moving.is_some()
            && let Err(outcome) = Box::pin(self.move_record(password)).await
        {
            return outcome;
        }
        match self.status().await {
            Outcome::Refused { reason } if self.moving.is_some() => Outcome::Unknown { reason },
            outcome => outcome,
        }
    }

    async fn move_record(&mut self, password: Password) -> Result<(), Outcome> {
        let Place::Old(version) = self.locate(false).await? else {
            return Ok(());
        };
        self.side(Side::Old).check_scope(Scope::may_leave)?;
        self.side(Side::New).check_scope(Scope::may_enroll)?;
        let recover = AppRequest::Recover {
            password: password.clone().into(),
        };
        match self.call_here(recover).await {
            Outcome::Key { key, .. } => self.hand_over(password, &key, version).await?,
            outcome if !is_gone(&outcome) => return Err(outcome),
            _ => {}
        }
        match self.locate(false).await? {
            Place::Old(now) if now == version => Err(invalid(TAKEN)),
            Place::Old(_) => Err(failure(Obstacle::Overtaken)),
            Place::Nowhere | Place::New => Ok(()),
        }
    }

    /// The old fleet was at `version` before it gave this key for this password. If it still is when the account
    /// leaves, then no write came between, and the parked record is a true copy.
    async fn hand_over(
        &mut self,
        password: Password,
        key: &BackupKey,
        version: Version,
    ) -> Result<(), Outcome> {
        if password.flaw(Spelling::Folded).is_some() {
            return Err(invalid(UNSPELLABLE));
        }
        let secret = Some(key.reset_secret(self.side(Side::Old).binding()));
        let (from, new) = (self.pair().from, self.side(Side::New));
        let id = key.parking_id(new.binding(), version);
        let to = Destination::new(&new.binding().fleet, Some(&id));
        let (stretch, turns) = (
            new.stretch_to_park(password),
            self.wires.client.0.stretches.clone(),
        );
        let stretched = self.stretcher.stretch(stretch, turns).await;
        let record = self.side(Side::New).record_to_park(&stretched, key);
        let park = Move::Park {
            id,
            from,
            version,
            record,
        };
        if self.step(Side::New, park).await? == Some(Whereabouts::Parked) {
            self.show_doubts(Some((true, false)));
            let left = self
                .step(
                    Side::Old,
                    Move::Leave {
                        version,
                        to,
                        secret,
                    },
                )
                .await;
            if let Some(Whereabouts::Left(voucher)) = left.map_err(in_doubt)? {
                self.arrive(voucher).await.map_err(in_doubt)?;
            }
        }
        Ok(())
    }

    /// Makes the call in whichever fleet has the account.
    pub(super) async fn route(&mut self, request: AppRequest) -> Result<Outcome, Outcome> {
        let (enrolls, deletes) = match &request {
            _ if request.is_stretched() => return Err(invalid(STRETCHED)),
            AppRequest::Resume { receipt } => {
                self.face_the_fleet_of(receipt);
                return Ok(self.call_here(request).await);
            }
            it => (
                matches!(it, AppRequest::Enroll { .. }),
                matches!(it, AppRequest::Delete),
            ),
        };
        // What is in doubt in the old fleet is settled there, even if another device has moved the account since.
        if self.should_move() && !enrolls && !deletes {
            let outcome = self.call_here(request.clone()).await;
            if !is_gone(&outcome) {
                return Ok(outcome);
            }
        }
        let place = match self.locate(enrolls).await {
            Ok(Place::Old(_)) if enrolls => return Ok(Outcome::Exists),
            // The name has left with no record, and an enrollment may be on its way.
            Err(Outcome::NoAccount) if deletes => self.visit_the_new(),
            place => place?,
        };
        Ok(match (place, self.call_here(request.clone()).await) {
            // A copy of the record may be parked.
            (Place::Old(_) | Place::Nowhere, Outcome::Locked) if deletes => {
                self.face(Side::New, false);
                in_doubt(self.call_here(request).await)
            }
            (Place::Nowhere, Outcome::NoAccount) => Outcome::NoAccount,
            (Place::Old(_) | Place::Nowhere, outcome) if is_gone(&outcome) => {
                self.locate(false).await?;
                self.call_here(request).await
            }
            (_, outcome) => outcome,
        })
    }

    /// Says whether there is a fleet to prepare with.
    pub(super) async fn locate_ahead(&mut self) -> bool {
        (self.moving.as_ref()).is_none_or(|it| it.is_located)
            || Box::pin(self.locate(false)).await.is_ok()
    }

    /// Faces the fleet that has the account, and finishes a move that was cut off. A name that `enrolls` moves first, so
    /// that it keeps its count, and no older app can enroll it in the old fleet as well.
    async fn locate(&mut self, enrolls: bool) -> Result<Place, Outcome> {
        use Whereabouts::{Here, Left, Vacant};
        if self.pair().is_located && self.pair().faces == Side::New {
            return Ok(Place::New);
        }
        let Some((old, new)) = self.ask_both().await else {
            return Ok(self.settle_in(Place::New));
        };
        let mut old = old?;
        if let Some(Vacant(version)) = old {
            if enrolls && matches!(new, Ok(Some(Here(_)))) {
                return Err(Outcome::Exists);
            } else if !matches!(new.clone()?, Some(Vacant(_))) {
                return Ok(self.visit_the_new());
            } else if enrolls {
                let to = Destination::new(&self.side(Side::New).binding().fleet, None);
                let secret = None;
                old = self
                    .step(
                        Side::Old,
                        Move::Leave {
                            version,
                            to,
                            secret,
                        },
                    )
                    .await?;
            }
        }
        match old {
            Some(Here(version)) => Ok(self.settle_in(Place::Old(version))),
            Some(Left(voucher)) => new.map(|_| self.arrive(voucher))?.await,
            Some(_) if enrolls => Err(failure(Obstacle::Overtaken)),
            _ => new.map(|_| self.settle_in(Place::Nowhere)),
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
        let [old, new] =
            sides.map(|it| ask(it, (self.epoch, &tell), Question::Whereabouts(pair.from)));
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
        let from = self.pair().from;
        let no_record = Destination::new(&self.side(Side::New).binding().fleet, None);
        match self.step(Side::New, Move::Arrive { from, voucher }).await? {
            Some(Whereabouts::Arrived | Whereabouts::Left(_)) | None => {
                Ok(self.settle_in(Place::New))
            }
            // The token's scope allows no enrollment.
            Some(Whereabouts::Vacant(_)) if voucher.to == no_record => Err(Outcome::NoAccount),
            Some(_) => Err(invalid(EVICTED)),
        }
    }

    async fn step(&mut self, side: Side, step: Move) -> Heard {
        let pair = self.moving.as_mut().expect("it has a predecessor");
        let side = match pair.faces == side {
            true => (&mut self.session, &mut self.wires),
            false => (&mut pair.session, &mut pair.wires),
        };
        let tell = Mutex::new(&mut self.tell);
        ask(side, (self.epoch, &tell), Question::Step(step.into())).await
    }

    pub(in crate::driver) fn succeed(&mut self, old: Self, from: Predecessor) {
        self.moving = Some(Box::new(Moving {
            session: old.session,
            wires: old.wires,
            from,
            faces: Side::New,
            is_located: false,
        }));
    }

    /// Gives false for a receipt of the old fleet's that no longer matters.
    pub(super) fn face_the_fleet_of(&mut self, receipt: &str) -> bool {
        let Some(pair) = &self.moving else {
            return true;
        };
        let has_moved = pair.is_located && pair.faces == Side::New;
        if Bookmark::parse(receipt, self.side(Side::New).binding()).is_some() {
            self.face(Side::New, has_moved);
        } else if Bookmark::parse(receipt, self.side(Side::Old).binding()).is_none() {
            // It is damaged, and may have been either's.
            self.pair().session.restore_receipt(receipt);
        } else if has_moved {
            return false;
        } else {
            self.face(Side::Old, self.should_move());
        }
        true
    }

    pub(super) fn renew_each(&mut self, mut credentials: Credentials) -> Result<(), BadAccount> {
        if self.moving.is_some() {
            let old = credentials.predecessor.take();
            (self.side(Side::Old)).renew(*old.ok_or(BadAccount::Predecessor)?)?;
        }
        self.side(Side::New).renew(credentials)
    }

    fn settle_in(&mut self, place: Place) -> Place {
        let side = if place == Place::New {
            Side::New
        } else {
            Side::Old
        };
        self.face(side, place != Place::Nowhere);
        place
    }

    /// For one call only, since the name's count has not arrived.
    fn visit_the_new(&mut self) -> Place {
        self.face(Side::New, false);
        Place::New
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
fn is_gone(outcome: &Outcome) -> bool {
    match outcome {
        Outcome::Invalid { reason } => *reason == Objection::Moved.to_string(),
        _ => matches!(outcome, Outcome::NoAccount),
    }
}

/// For a call of which an earlier part may have taken effect.
fn in_doubt(outcome: Outcome) -> Outcome {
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
