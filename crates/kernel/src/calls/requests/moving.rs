//! A step of a move between fleets, if it is due, and then the account's whereabouts. It begins with a barrier at home.

use hushvault_protocol::moving::{Destination, Identity, RecordName, Whereabouts};
use hushvault_protocol::pepper::PepperCheck;
use hushvault_protocol::reset::ResetSecret;
use hushvault_protocol::token::Denial;
use hushvault_protocol::wire::{Answer, Hint, Objection};
use hushvault_protocol::{EnrollmentId, Version};

use super::tallying::least_needed_first;
use super::{Decision, Next, Scene};
use crate::consensus::replica::Replica;
use crate::governance::formats::{AFTER_0_2_0, AFTER_0_3_0};
use crate::governance::keys::{Lineage, TryId};
use crate::ledger::command::Command;
use crate::ledger::head::Head;
use crate::ledger::moves::{Move, Parking, Step, Transit};
use crate::ledger::record::{Record, Sealed};
use crate::ledger::rulings::NoRecord;
use crate::ledger::stamps::Stamp;

#[derive(Clone, Default)]
pub struct Moving {
    pub(crate) asked: Asked,
    /// These three are its token's.
    pub(crate) may_evict: bool,
    pub(crate) may_lock: bool,
    pub(crate) leaves_with_no_scope: bool,
    /// What earns a record's leaving.
    pub(crate) secret: Option<ResetSecret>,
    /// It leaves, and its phone knows the record by more than a version.
    pub(crate) names_the_record: bool,
    /// The predecessor that the caller's file names, unless that is this fleet.
    pub(crate) from: Option<Lineage>,
}

#[derive(Clone, Default)]
pub(crate) enum Asked {
    #[default]
    Whereabouts,
    /// With a copy's name, it asks for an identity.
    Notice(Option<RecordName>),
    Step(Step),
    /// Whatever follows from a notice of this version, or of a lock. Its signature is checked.
    Heed(Option<Version>),
    /// Likewise of an identity, with any copy of its record.
    Offer(Box<Identity>, Option<(Parking, Box<Sealed>)>),
    /// Whether the copy with this name waits for this voucher, under this pepper.
    Inquiry(RecordName, Destination, Option<PepperCheck>),
}

/// A released app's copy is named by where home's log stood when its ticket was issued. No host can make that later.
///
/// After restored stand-ins, two copies for one voucher can differ in their password. To compare them would test a password
/// at no guess. So a later ticket's copy replaces an earlier one's. The rest is random, or an identity could foresee it.
pub(crate) fn name_a_copy(mut random: [u8; 16], issued: Stamp) -> EnrollmentId {
    random[6..10].copy_from_slice(&issued.era.to_be_bytes());
    random[10..].copy_from_slice(&issued.index.to_be_bytes()[2..]);
    EnrollmentId(random)
}

/// Earlier releases kept a hash or a time there, and either passes for an era that has yet to come.
fn is_later(own: &Record, parked: &Record, now: Stamp) -> bool {
    let now = name_a_copy([0; _], now);
    let [own, parked, now] = [&own.enrollment_id, &parked.enrollment_id, &now].map(|it| &it.0[6..]);
    parked < own || parked > own.max(now)
}

impl From<Whereabouts> for Next {
    fn from(whereabouts: Whereabouts) -> Self {
        Answer::Whereabouts(whereabouts).into()
    }
}

impl Moving {
    pub(super) fn ruled(&self, scene: &mut Scene) -> Next {
        let format = scene.home().in_force().format;
        // No box can check where to. Only the account service knows whether this fleet has a successor at all.
        // Release 0.2.0 lets such a token leave, and an upgrade must stop no move that is under way.
        if self.leaves_with_no_scope && format >= AFTER_0_2_0 {
            return Answer::Denied(Denial::OutOfScope).into();
        }
        // It came while another log was in format 7 already.
        if matches!(self.asked, Asked::Offer(..)) && format < AFTER_0_3_0 {
            return Next::Reply(Decision::Hint(Hint::GaveUp));
        }
        let can_discard = format >= AFTER_0_2_0;
        let named = (scene.home().inheritance())
            .map(|it| (scene.cx.keys.lineage(scene.account, &it.from), it.is_gone));
        // A fleet of 0.2.0 or of the lab may have a move under way that no order has named.
        let is_strict = scene.home().in_force().charter.production && can_discard;
        if (named.is_some() || is_strict)
            && let Some(objection) = self.leaves_out(named.map(|it| it.0), scene)
        {
            return Answer::Invalid(objection).into();
        }
        let is_trusted = named.is_some_and(|(it, is_gone)| self.from == Some(it) && !is_gone);
        let Some(mut step) = self.step(&scene.head, can_discard, self.may_lock || is_trusted)
        else {
            return self.report(scene);
        };
        if scene.head.is_parked_against(&step) {
            return Answer::Invalid(Objection::Parked).into();
        }
        let mut may_evict = self.may_evict || is_trusted;
        match &mut step {
            _ if let Asked::Offer(identity, copy) = &self.asked
                && scene.head.is_parked()
                && let Some(next) = keeps_its_place(identity, copy.as_ref(), scene) =>
            {
                return next;
            }
            Step::Leave {
                from, enrollment, ..
            } if scene.head.in_force() == Ok(*from) => {
                let Some(found) = scene.home().found(&scene.head, &scene.stored) else {
                    return Next::Reply(Decision::Hint(Hint::GaveUp));
                };
                let (id, check) = (&found.record.enrollment_id, &found.record.body.reset_check);
                if !self.secret.as_ref().is_some_and(|it| check.accepts(it)) {
                    return Answer::Invalid(Objection::OtherKey).into();
                }
                // Its copy may be of an abandoned record with this version, or may give way to one.
                if !self.names_the_record && scene.home().inexact_eras().next().is_some() {
                    return Answer::Invalid(Objection::Parked).into();
                }
                *enrollment = Some(scene.cx.keys.enrollment(scene.account, id));
            }
            Step::Park(parking, record) if scene.head.is_parked() => {
                let Some((own, parked)) = beside_the_parked(record, scene) else {
                    return Next::Reply(Decision::Hint(Hint::GaveUp));
                };
                // Anyone can claim to have a later copy. Another key's must wait until a notice has ended this one.
                may_evict &= !can_discard || parked.body.reset_check.is(&own.body.reset_check);
                if scene.head.parking() == Some(*parking) {
                    let may_replace = can_discard && !scene.head.has_a_named_copy();
                    let is_later = may_replace && is_later(&own, &parked, scene.home().stamp());
                    // No box knows which pepper is right. The copy may be the only one, and this phone must not leave for it.
                    if own.body.pepper_check != parked.body.pepper_check || is_later && !may_evict {
                        return Whereabouts::Vacant(parking.version).into();
                    } else if is_later {
                        step =
                            Step::ParkAgain(*parking, record.clone(), scene.head.vacant_version());
                    }
                }
            }
            // Its host could hold it back until a copy is there.
            Step::Park(..) if can_discard => may_evict = false,
            _ => {}
        }
        // A record has been parked by now, so its move cannot be called invalid.
        let is_barred = is_strict && scene.home().ends_a_name(&step);
        if !scene.head.is_due(&step, may_evict) {
            self.report(scene)
        } else if self.goes_astray(scene) || is_barred && scene.head.in_force().is_err() {
            Answer::Invalid(Objection::Voucher).into()
        } else if !scene.home().can_take(&scene.head, &step)
            || scene.home().lacks_a_deletion_for(&step)
            || is_barred
        {
            Answer::AllowanceSpent.into()
        } else if let Step::Leave { from, .. } = step
            && format >= AFTER_0_3_0
            && scene.head.in_force().is_ok()
            && !scene.home().has_just_announced(&scene.head)
        {
            propose(Step::Announce(from), false, scene)
        } else {
            propose(step, may_evict, scene)
        }
    }

    /// Whether it leaves for what cannot be the successor. No box can tell that of a record, whose key names its place.
    fn goes_astray(&self, scene: &Scene) -> bool {
        let Asked::Step(step @ Step::Leave { to, .. }) = &self.asked else {
            return false;
        };
        let successor = scene
            .home()
            .successor()
            .filter(|_| scene.head.in_force().is_err());
        step.inherits_a_lock() || successor.is_some_and(|it| Destination::new(&it, None) != *to)
    }

    /// Why the caller's file does not fit the predecessor that the custodians have named. What came or was parked before
    /// their order is served as it was, so that no key is stranded.
    fn leaves_out(&self, named: Option<Lineage>, scene: &Scene) -> Option<Objection> {
        let (from, earlier) = match (&self.asked, scene.head.parking()) {
            (Asked::Step(Step::Park(it, _)) | Asked::Offer(_, Some((it, _))), _) => {
                (Some(it.voucher.0), None)
            }
            (_, Some(it)) => (self.from, Some(it.voucher.0)),
            _ => (self.from, scene.head.origin()),
        };
        match from {
            None => awaits_a_voucher(scene).then_some(Objection::Parked),
            _ => (![named, earlier].contains(&from)).then_some(Objection::Voucher),
        }
    }

    /// Anyone can sign as some predecessor. Unless the custodians have named it, its count or its lock comes only with a
    /// token that could lock the name anyway.
    fn step(&self, head: &Head, can_discard: bool, may_lock: bool) -> Option<Step> {
        match self.asked {
            Asked::Whereabouts | Asked::Notice(_) | Asked::Inquiry(..) => None,
            Asked::Offer(_, ref copy) => {
                let over = head.is_parked().then(|| head.vacant_version());
                match copy.clone() {
                    Some((parking, record)) => Some(Step::ParkNamed(parking, record, over)),
                    None if self.from == Some(head.parking()?.voucher.0) => {
                        over.map(Step::DiscardAt)
                    }
                    None => None,
                }
            }
            Asked::Step(Step::Arrive { record: None, .. }) if !may_lock => None,
            Asked::Step(ref step) => Some(step.clone()),
            // A box of 0.2.0 knows no discard, and would take an inherited lock for a move.
            Asked::Heed(_) if !can_discard => None,
            Asked::Heed(below) if head.is_parked() => {
                self.from.map(|from| Step::Discard { from, below })
            }
            Asked::Heed(version) => {
                let is_free = head.transit.is_none() && head.in_force() == Err(NoRecord::NoAccount);
                let locks = version.is_none() && is_free && may_lock;
                locks.then_some(head.inherit_a_lock(self.from?))
            }
        }
    }

    fn report(&self, scene: &mut Scene) -> Next {
        let head = &scene.head;
        let parks = |it| matches!(self.asked, Asked::Step(Step::Park(own, _)) if own == it);
        let version = match head.in_force() {
            // Until a leaving is settled, a lane may compare, or hold a try that the count lacks.
            Err(why @ NoRecord::Unsettled(_)) => return why.into(),
            Err(NoRecord::Locked) => None,
            _ if head.has_inherited_a_lock() => None,
            Ok(version) => Some(version),
            Err(NoRecord::NoAccount) => Some(head.vacant_version()),
        };
        let signs_of_an_end = match version {
            Some(_) => head.has_left(),
            None => matches!(self.asked, Asked::Notice(_)),
        };
        let whereabouts = match (version, head.parking()) {
            _ if signs_of_an_end && !has_a_lasting_end(scene) => {
                return match version {
                    _ if head.dated.is_none() => propose(Step::Date, false, scene),
                    // Released apps take most other answers for a name that has no record.
                    Some(_) => Answer::Invalid(Objection::Moved).into(),
                    None if head.has_left() || head.announced().is_some() => Answer::Locked.into(),
                    // Its copy can go at once: an order that undoes the lock gives the record another name.
                    None if matches!(self.asked, Asked::Notice(Some(_))) => {
                        Next::Decide(Decision::Stayed(Some(Version::MAX)))
                    }
                    None => Answer::Locked.into(),
                };
            }
            (Some(_), _) if let Some(Transit::Left(to)) = head.transit => {
                return Next::Decide(Decision::Left(to, head.guesses_left()));
            }
            _ if matches!(self.asked, Asked::Notice(_)) => {
                return Next::Decide(Decision::Stayed(version));
            }
            _ if self.from.is_some() && self.from == head.origin() => Whereabouts::Arrived,
            (None, _) => return Answer::Locked.into(),
            (_, Some(it)) if parks(it) && how_it_lasts(scene) == Whereabouts::Parked => {
                Whereabouts::Parked
            }
            (_, Some(it)) if self.asks_after(it, scene) => how_it_lasts(scene),
            // A released app takes this, and no other answer, as a reason to come again later.
            (_, Some(it)) if parks(it) => return Answer::AllowanceSpent.into(),
            (_, Some(it)) if self.from == Some(it.voucher.0) => Whereabouts::Vacant(it.version),
            (Some(version), _) if head.in_force().is_ok() => Whereabouts::Here(version),
            (Some(version), _) => Whereabouts::Vacant(version),
        };
        whereabouts.into()
    }

    fn asks_after(&self, parking: Parking, scene: &Scene) -> bool {
        let Asked::Inquiry(name, to, pepper_check) = self.asked else {
            return false;
        };
        let is_so =
            |it: Record| it.enrollment_id.0 == name.0 && it.body.pepper_check == pepper_check;
        (self.from, to) == (Some(parking.voucher.0), parking.voucher.1)
            && scene.head.has_a_named_copy()
            && scene.home().record(&scene.stored).is_some_and(is_so)
    }
}

fn propose(step: Step, may_evict: bool, scene: &mut Scene) -> Next {
    let order = least_needed_first(scene.cx, scene.logs, &scene.head, TryId([0; _]));
    scene.propose_at_home(Command::Move(Move {
        account: scene.account,
        step,
        may_evict,
        order,
    }))
}

/// What a write does first, if the record's leaving is announced. That move may have been cut off long ago.
pub(super) fn outlast_the_leaving(scene: &mut Scene) -> Option<Next> {
    let at = (scene.head.announced()).filter(|_| scene.head.in_force().is_ok())?;
    let last = scene.home().last_entry_to_leave_in(at);
    Some(match is_lasting(&scene.logs[scene.account.home()], last) {
        true => propose(Step::Withdraw(at), false, scene),
        false => Answer::AllowanceSpent.into(),
    })
}

/// The answer to an offer, unless the copy that is parked must go.
///
/// An identity that names the copy is younger than it. If that is of another record, then no `LeaveAs` can take the
/// copy's own any more.
fn keeps_its_place(
    identity: &Identity,
    own: Option<&(Parking, Box<Sealed>)>,
    scene: &Scene,
) -> Option<Next> {
    let (Some(parking), Some(parked)) = (scene.head.parking(), scene.home().record(&scene.stored))
    else {
        return Some(Next::Reply(Decision::Hint(Hint::GaveUp)));
    };
    let is_alike = |(own, record): &(Parking, Box<Sealed>)| {
        record
            .open_proposed(&scene.cx.keys, scene.account)
            .is_some_and(|it| {
                *own == parking
                    && it.body.reset_check.is(&parked.body.reset_check)
                    && it.body.pepper_check == parked.body.pepper_check
            })
    };
    let name = RecordName(parked.enrollment_id.0);
    let whereabouts = if parking.version == identity.version && !own.is_some_and(is_alike) {
        // A `Leave` can, at this version. So only what fits the same voucher may take its place.
        Whereabouts::Vacant(parking.version)
    } else if scene.head.has_a_named_copy() && name == identity.record {
        how_it_lasts(scene)
    } else if name == identity.copy {
        return None;
    } else {
        Whereabouts::InTheWay(name)
    };
    Some(whereabouts.into())
}

/// Whether no order can undo this entry. Stand-ins that are put back can undo anything, so waiting would not help.
pub(super) fn is_lasting(log: &Replica, index: u64) -> bool {
    log.ledger.in_force().charter.tpm.is_none() || log.lasting.covers(index, log.ledger.tip())
}

/// What the phone hears whose copy is parked.
fn how_it_lasts(scene: &Scene) -> Whereabouts {
    match scene.head.transit {
        Some(Transit::ParkedAt(_, index) | Transit::Named(_, index))
            if !is_lasting(&scene.logs[scene.account.home()], index) =>
        {
            Whereabouts::Early
        }
        _ => Whereabouts::Parked,
    }
}

/// Whether no order can make this fleet serve a name again that has left or is locked.
///
/// One that was never used need not wait, or no first enrollment would be prompt. After such an order, none is enrolled here.
fn has_a_lasting_end(scene: &Scene) -> bool {
    let (head, home) = (&scene.head, &scene.logs[scene.account.home()]);
    is_lasting(home, head.dated.unwrap_or(u64::MAX))
        || home.ledger.in_force().format < AFTER_0_3_0
        || head.is_closed
        || head.is_unused() && !head.has_inherited_a_lock() && home.ledger.successor().is_some()
}

/// Whether the name has no record here, and may have one or a count in a predecessor that still counts.
pub(super) fn awaits_a_voucher(scene: &Scene) -> bool {
    scene.head.in_force() == Err(NoRecord::NoAccount)
        && (scene.head.transit.is_none() || scene.head.is_parked())
        && scene.home().inheritance().is_some_and(|it| !it.is_gone)
}

/// What any other call hears of a name that has left.
pub(super) fn gone(head: &Head) -> Answer {
    match head.has_inherited_a_lock() {
        true => Answer::Locked,
        false => Answer::Invalid(Objection::Moved),
    }
}

/// `None` if either record is not at hand. A reset check says nothing of a password.
pub(super) fn holds_the_parked_key(record: &Sealed, scene: &Scene) -> Option<bool> {
    let (own, parked) = beside_the_parked(record, scene)?;
    Some(parked.body.reset_check.is(&own.body.reset_check))
}

fn beside_the_parked(record: &Sealed, scene: &Scene) -> Option<(Record, Record)> {
    let parked = (scene.home().record(&scene.stored)).filter(|_| scene.head.is_parked())?;
    Some((record.open_proposed(&scene.cx.keys, scene.account)?, parked))
}
