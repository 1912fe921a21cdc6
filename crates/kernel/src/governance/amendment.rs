//! Amendments: the custodians' orders that change the charter, and the charter as they leave it.
//!
//! Each log keeps its own [`InForce`], which follows from that log's entries alone. Log 0 decides between
//! rivals with one serial, and the others take only what it has committed.

use std::cmp::Ordering;

use hushvault_protocol::FleetId;
use hushvault_protocol::moving::Predecessor;
use hushvault_protocol::token::Issuers;
use serde::{Deserialize, Serialize};

use super::formats::{AFTER_0_2_0, AFTER_0_3_0};
use crate::base::{PublicKey, Seat};
use crate::governance::edition::Edition;
use crate::governance::epochs::{Epochs, Rotation};
use crate::governance::order::{Order, OrderError, Roster, Signed};
use crate::governance::permit::Permit;
use crate::governance::releases::Approvals;
use crate::governance::seating::{Step, Target};
use crate::governance::{Charter, formats};

// Logs rule by the next two, so only a new format may change them.
const STEPS_PER_DATE: u64 = 2048;
/// In dates, and so 45 days. An amendment outlasts one monthly rotation, and not two.
const LIFETIME: u32 = 54;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amendment {
    pub fleet: FleetId,
    /// From 1, with no gaps. Each is used once, so an amendment cannot be replayed.
    pub serial: u32,
    /// From [`InForce::nonce`]. A draft from a box that is behind must not pass for an earlier amendment with the same terms.
    pub nonce: u32,
    pub change: Provision,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Provision {
    /// Adds to the allowance of wrong guesses.
    TopUp { guesses: u64 },
    Custodians {
        custodians: Vec<PublicKey>,
        threshold: u8,
    },
    /// Retires the seat's chip for good, and at once.
    NewChip { seat: Seat, chip: PublicKey },
    /// Replaces the list of those whose tokens the boxes accept.
    Issuers { issuers: Issuers },
    /// Replaces the list of programs that may hold the secrets, in a fleet on TPMs.
    Releases(Approvals),
    /// Adds to the budget for deletions.
    TopUpDeletions { deletions: u64 },
    /// Replaces the gateways and the cost in the file that the fleet signs for phones.
    FleetFile(Edition),
    /// Sets the budget for writes, counted from founding. It may be lower than before.
    WriteBudget { writes: u64 },
    /// Switches on the next format, for good. Releases that do not know that format must still decode this.
    Format { format: u16 },
    /// Lets a fleet on TPMs reopen itself, or withdraws that.
    StandingPermit { granted: bool },
    /// Replaces the target. The fleet goes there seat by seat, from wherever it is.
    Seats(Target),
    /// Replaces the list of those who may read the feed of events.
    Readers { readers: Vec<PublicKey> },
    /// Begins a new epoch.
    Rotate,
    /// Names the one fleet from which accounts may move here.
    Predecessor(Inheritance),
    /// Names the one fleet to which accounts may move from here.
    Successor { fleet: FleetId },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inheritance {
    pub from: Predecessor,
    /// Until it is, any name may have a count there, and none enrolls here without its voucher.
    pub is_gone: bool,
}

impl Amendment {
    pub(crate) fn is_succession(&self) -> bool {
        matches!(self.change, Provision::Custodians { .. })
    }
}

impl Order for Amendment {
    const PURPOSE: &str = "hushvault 1 amendment";
}

/// One chip's time in a seat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenure {
    pub seat: Seat,
    /// How many chips held the seat before.
    pub generation: u8,
}

/// A command that changes what is in force in one log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum CharterCommand {
    Amend(Signed<Amendment>),
    /// The log has swapped this new chip in. Only a leader that has applied the end of the swap appends this,
    /// so wherever it stands in a log, committed or not, the swap before it is committed.
    Swapped(Tenure),
    /// This era began with an order that gave up exactness. It changes nothing, and is there to be counted.
    ReopenedInexactly(u32),
    /// This blank chip has asked for the secrets with this key. It changes nothing, and only a tenure's first counts.
    Claimed(Tenure, PublicKey),
    /// This era began under the standing permit.
    PermitUsed,
    /// A leader has seen no use of the permit for hours, which makes up for this one.
    PermitRested(u32),
    /// The seat goes to the target's chip. It holds only after so many decisions, which its proposer has weighed.
    HandedOver {
        after: u32,
        seat: Seat,
    },
    /// This seat is the next to be added or removed, whatever is ordered later. It too holds only after so many decisions.
    StepBegun {
        after: u32,
        seat: Seat,
    },
    /// Raft's voters have taken the step with this number. It is appended as `Swapped` is.
    Stepped(u32),
    /// It too holds only after so many decisions.
    Rotation {
        after: u32,
        step: Rotation,
    },
    /// Every seat's box has shown that it knows format 7, and the fleet goes there from format 5 with no order.
    LeftFormat5,
}

impl CharterCommand {
    /// Log 0 makes these, and the others copy them in the same order.
    pub fn is_decision(&self) -> bool {
        match self {
            Self::Amend(_)
            | Self::HandedOver { .. }
            | Self::StepBegun { .. }
            | Self::LeftFormat5 => true,
            Self::Rotation { step, .. } => matches!(step, Rotation::Switched(_)),
            _ => false,
        }
    }

    /// Whether it takes someone's say or a key away, so that no rollback may undo it.
    pub fn is_binding(&self) -> bool {
        self.is_decision() || matches!(self, Self::Stepped(_) | Self::Rotation { .. })
    }
}

/// It goes into every report, so it keeps the amendments' effects and not their history, which is in the ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InForce {
    pub fleet: FleetId,
    /// As amended, with the seats that this log has reached.
    pub charter: Charter,
    serial: u32,
    /// The latest, with its amendment's serial.
    pub edition: Option<(u32, Edition)>,
    /// Of the last amendment that appointed custodians.
    pub(crate) custodians_serial: u32,
    /// Of the last amendment that approved releases.
    pub(super) releases_serial: u32,
    /// Chips that have lost their seats, with those seats.
    pub retired: Vec<(Seat, PublicKey)>,
    /// Seats whose new chip this log has yet to swap in.
    pub changing_hands: Vec<Seat>,
    /// The reports in the order files of release 0.1.0 lack it.
    #[serde(default = "formats::unstated")]
    pub format: u16,
    #[serde(default)]
    pub permit: Permit,
    /// They lack the rest too, and an empty target asks for nothing.
    #[serde(default)]
    pub target: Target,
    pub stepping: Option<Step>,
    #[serde(default)]
    pub(crate) decisions: u32,
    /// Rises with every charter command.
    #[serde(default)]
    pub revision: u32,
    /// Who may read the feed of events. A new fleet has nobody.
    #[serde(default)]
    pub readers: Vec<PublicKey>,
    #[serde(default)]
    pub epochs: Epochs,
}

impl InForce {
    pub fn at_founding(fleet: FleetId, charter: Charter) -> Self {
        Self {
            fleet,
            target: Target(charter.seats.iter().copied().map(Some).collect()),
            stepping: None,
            decisions: 0,
            revision: 0,
            readers: Vec::new(),
            epochs: Epochs::default(),
            format: charter.format,
            charter,
            serial: 0,
            edition: None,
            custodians_serial: 0,
            releases_serial: 0,
            retired: Vec::new(),
            changing_hands: Vec::new(),
            permit: Permit::default(),
        }
    }

    /// Of the last amendment.
    pub fn serial(&self) -> u32 {
        self.serial
    }

    /// The tenure of the chip that the seat now belongs to.
    pub fn tenure(&self, seat: Seat) -> Tenure {
        Tenure {
            seat,
            generation: self
                .retired
                .iter()
                .filter(|(theirs, _)| *theirs == seat)
                .count() as u8,
        }
    }

    pub fn is_retired(&self, tenure: Tenure) -> bool {
        tenure.generation < self.tenure(tenure.seat).generation
    }

    /// Whether a chip that has the fleet's secrets may be linked with, in the tenure that it claims.
    ///
    /// A tenure from the future is believed, or a box with an empty disk could not reach peers with new chips.
    /// A link gives no vote: only a log does, by its own amendments.
    pub fn may_link_with(&self, chip: &PublicKey, tenure: Tenure) -> bool {
        match tenure.generation.cmp(&self.tenure(tenure.seat).generation) {
            Ordering::Less => false,
            Ordering::Equal => self.is_held_by(tenure.seat, chip) && self.is_wanted(tenure.seat),
            Ordering::Greater => !self.has_seated(chip),
        }
    }

    /// Whether a chip has a say in reopening this log. While a seat changes hands neither chip has: either
    /// may be the one that acknowledged the last commit.
    pub fn counts(&self, tenure: Tenure) -> bool {
        tenure == self.tenure(tenure.seat)
            && self.charter.site_of(tenure.seat).is_some()
            && !self.changing_hands.contains(&tenure.seat)
    }

    pub fn counted(&self) -> impl Iterator<Item = Tenure> {
        self.charter
            .all_seats()
            .map(|seat| self.tenure(seat))
            .filter(|tenure| self.counts(*tenure))
    }

    /// For a new amendment. The upper half dates it.
    pub fn nonce(&self, random: u16) -> u32 {
        self.date() << 16 | u32::from(random)
    }

    /// When the last epoch began, in log 0's sweeps of 20 hours. The other logs stay at 0, and so take what log 0 has.
    fn date(&self) -> u32 {
        (self.epochs.begun_at_step / STEPS_PER_DATE) as u32
    }

    /// A proposer could keep such an amendment from expiring.
    pub fn is_postdated(&self, amendment: &Amendment) -> bool {
        self.format >= AFTER_0_2_0 && amendment.nonce >> 16 > self.date()
    }

    /// What would be in force after the amendment, whoever signs it.
    pub fn preview(&self, amendment: &Amendment) -> Result<Self, OrderError> {
        if amendment.fleet != self.fleet {
            return Err(OrderError::OtherFleet);
        }
        if amendment.serial != self.serial() + 1 {
            return Err(OrderError::OutOfTurn(self.serial() + 1));
        }
        if self.format >= AFTER_0_2_0 && self.date() > (amendment.nonce >> 16) + LIFETIME {
            return Err(OrderError::Expired);
        }
        if let Provision::NewChip { seat, chip } = &amendment.change
            && (self.target.get(*seat).is_none()
                || !self.may_take(*seat, chip)
                || self.tenure_of(chip).is_some_and(|it| it.seat != *seat))
        {
            return Err(OrderError::BadChip);
        }
        if let Provision::Seats(target) = &amendment.change {
            target.may_follow(self)?;
        }
        if let Provision::Releases(approvals) = &amendment.change {
            approvals.may_follow(self.charter.tpm.as_ref())?;
        }
        if let Provision::Readers { readers } = &amendment.change {
            super::validate_readers(readers)?;
        }
        if let Provision::Predecessor(it) = &amendment.change
            && (self.format < AFTER_0_2_0
                || it.from.fleet == self.fleet
                || PublicKey(it.from.root.0).is_anyones())
        {
            let why = "a predecessor must be another fleet, with a root, and needs format 6";
            return Err(super::BadCharter(why).into());
        }
        if let Provision::Successor { fleet } = amendment.change
            && (self.format < AFTER_0_2_0 || fleet == self.fleet)
        {
            let why = "a successor must be another fleet, and needs format 6";
            return Err(super::BadCharter(why).into());
        }
        if let Provision::FleetFile(edition) = &amendment.change {
            edition.may_follow(self)?;
        }
        if matches!(amendment.change, Provision::StandingPermit { .. })
            && self.charter.tpm.is_none()
        {
            return Err(OrderError::PermitNeedsTpms);
        }
        // Whether this release knows the format must not matter here, where every box has to decide alike.
        if let Provision::Format { format } = amendment.change
            && format.checked_sub(1) != Some(self.format)
        {
            return Err(OrderError::NotNextFormat(self.format));
        }
        let mut next = self.clone();
        next.change(amendment);
        next.charter.validate_all_but_seats()?;
        Ok(next)
    }

    /// What would be in force after the amendment, if all have signed who must.
    pub(crate) fn accept(&self, signed: &Signed<Amendment>) -> Result<Self, OrderError> {
        signed.check(&self.charter)?;
        let next = self.preview(&signed.order)?;
        signed.check_heirs(&self.charter.custodians, &next.charter)?;
        Ok(next)
    }

    pub(crate) fn allows(&self, command: &CharterCommand) -> bool {
        match command {
            CharterCommand::Amend(signed) => self.accept(signed).is_ok(),
            CharterCommand::Swapped(tenure) => {
                self.changing_hands.contains(&tenure.seat) && self.tenure(tenure.seat) == *tenure
            }
            CharterCommand::ReopenedInexactly(_) | CharterCommand::PermitUsed => true,
            CharterCommand::PermitRested(nth) => {
                *nth <= self.permit.uses && nth.checked_sub(1) == Some(self.permit.rested)
            }
            CharterCommand::Claimed(tenure, _) => self.tenure(tenure.seat) == *tenure,
            CharterCommand::HandedOver { after, seat } => {
                *after == self.decisions && self.awaited().any(|it| it == *seat)
            }
            CharterCommand::StepBegun { after, seat } => {
                *after == self.decisions
                    && self.stepping.is_none()
                    && self.next_step() == Some(*seat)
            }
            CharterCommand::Rotation { after, step } => {
                *after == self.decisions && self.epochs.allows(*step)
            }
            CharterCommand::Stepped(number) => self.stepping.is_some_and(|it| it.number == *number),
            CharterCommand::LeftFormat5 => self.format < AFTER_0_2_0,
        }
    }

    /// The charter command must be one that `allows` has passed.
    pub(crate) fn apply(&mut self, command: &CharterCommand) {
        self.revision += 1;
        self.decisions += u32::from(command.is_decision());
        let keyholders = self.keyholders().collect();
        match command {
            CharterCommand::Rotation { step, .. } => self.epochs.apply(*step),
            CharterCommand::HandedOver { seat, .. } => self.hand_over(*seat),
            CharterCommand::StepBegun { seat, .. } => self.begin_step(*seat),
            CharterCommand::Stepped(_) => self.end_step(),
            CharterCommand::LeftFormat5 => self.format = AFTER_0_3_0,
            CharterCommand::Amend(signed) => self.change(&signed.order),
            CharterCommand::Swapped(tenure) => {
                self.changing_hands.retain(|seat| *seat != tenure.seat)
            }
            CharterCommand::PermitUsed => self.permit.uses = self.permit.uses.saturating_add(1),
            CharterCommand::PermitRested(nth) => self.permit.rested = *nth,
            CharterCommand::ReopenedInexactly(_) | CharterCommand::Claimed(..) => {}
        }
        self.note_departures(keyholders);
    }

    fn change(&mut self, amendment: &Amendment) {
        self.serial = amendment.serial;
        let charter = &mut self.charter;
        match &amendment.change {
            Provision::TopUp { guesses } => {
                charter.allowance = charter.allowance.saturating_add(*guesses)
            }
            Provision::TopUpDeletions { deletions } => {
                charter.deletions = charter.deletions.saturating_add(*deletions)
            }
            Provision::WriteBudget { writes } => charter.writes = *writes,
            Provision::StandingPermit { granted } => self.permit.is_granted = *granted,
            Provision::Format { format } => self.format = *format,
            Provision::Custodians {
                custodians,
                threshold,
            } => {
                self.custodians_serial = amendment.serial;
                charter.custodians = custodians.clone();
                charter.threshold = *threshold;
            }
            Provision::Issuers { issuers } => charter.issuers = issuers.clone(),
            Provision::Readers { readers } => self.readers = readers.clone(),
            Provision::Releases(approvals) => {
                self.releases_serial = amendment.serial;
                if let Some(terms) = &mut charter.tpm {
                    let before = std::mem::replace(&mut terms.approvals, approvals.clone());
                    if !(before.releases.iter()).all(|it| approvals.cover(it.measurement)) {
                        self.epochs.want_another();
                    }
                }
            }
            // The charter keeps the founders' cost, which is the floor for every edition.
            Provision::FleetFile(edition) => self.edition = Some((self.serial, edition.clone())),
            Provision::NewChip { seat, chip } => {
                if let Some(Some(holder)) = self.target.0.get_mut(usize::from(*seat)) {
                    holder.chip = *chip;
                }
                self.hand_over(*seat)
            }
            Provision::Seats(target) => self.aim_at(target),
            Provision::Rotate => self.epochs.want_another(),
            // The ledger finds these among the amendments. A field here would change the reports that 0.3.0 reads.
            Provision::Predecessor(_) | Provision::Successor { .. } => {}
        }
    }

    /// The charter with the custodians to whom those in force have passed their office, in amendments that
    /// this log has not reached. Serials that it has reached are decided, so retired custodians gain nothing.
    pub fn after(&self, roster: Option<&Roster>, successions: &[Signed<Amendment>]) -> Charter {
        let mut later = self.clone();
        if let Some(roster) = roster.filter(|roster| roster.serial > self.serial) {
            later.serial = roster.serial;
            later.charter.custodians = roster.custodians.clone();
            later.charter.threshold = roster.threshold;
        }
        for signed in successions {
            later = later.succeeded_by(signed).unwrap_or(later);
        }
        later.charter
    }

    /// The amendments in between changed no custodians, or this one has the wrong signatures.
    pub(super) fn succeeded_by(&self, signed: &Signed<Amendment>) -> Option<Self> {
        if !signed.order.is_succession() || signed.order.serial <= self.serial {
            return None;
        }
        let serial = signed.order.serial - 1;
        Self {
            serial,
            epochs: Epochs::default(),
            ..self.clone()
        }
        .accept(signed)
        .ok()
    }

    pub(super) fn has_seated(&self, chip: &PublicKey) -> bool {
        self.charter.seat_of(chip).is_some()
            || self.retired.iter().any(|(_, retired)| retired == chip)
    }
}

#[cfg(test)]
mod tests {
    use ed25519_dalek::{Signer, SigningKey};
    use hushvault_edge::token::Issuer;

    use super::*;
    use crate::base::Signature;

    fn custodian(number: u8) -> (PublicKey, SigningKey) {
        let pair = SigningKey::from_bytes(&[number; 32]);
        (PublicKey(pair.verifying_key().to_bytes()), pair)
    }

    /// Three seats, and custodian 0 alone in office.
    fn founding() -> InForce {
        let charter = Charter {
            seats: (0..3)
                .map(|site| crate::governance::SeatHolder {
                    site,
                    chip: PublicKey([site; 32]),
                })
                .collect(),
            custodians: vec![custodian(0).0],
            threshold: 1,
            issuers: (&Issuer::from_seed([9; 32])).into(),
            guesses: 10,
            allowance: 50,
            deletions: 50,
            writes: Charter::WRITES,
            stretching: hushvault_protocol::fleet::Stretching::CHEAP,
            pepper: None,
            block_facts: 1,
            format: formats::FORMATS.newest,
            test_fleet: false,
            production: false,
            tpm: None,
        };
        InForce::at_founding(FleetId([7; 32]), charter)
    }

    fn signed(by: u8, serial: u32, change: Provision) -> Signed<Amendment> {
        let (order, (key, pair)) = (
            Amendment {
                fleet: founding().fleet,
                serial,
                nonce: 0,
                change,
            },
            custodian(by),
        );
        let signature = Signature(pair.sign(&order.digest()).to_bytes());
        Signed {
            order,
            signatures: vec![(key, signature)],
        }
    }

    /// Both of them sign it.
    fn succession(by: u8, serial: u32, to: u8) -> Signed<Amendment> {
        let change = Provision::Custodians {
            custodians: vec![custodian(to).0],
            threshold: 1,
        };
        let mut both = signed(by, serial, change.clone());
        both.signatures
            .extend(signed(to, serial, change).signatures);
        both
    }

    #[test]
    fn no_log_and_no_reopening_takes_an_heir_who_has_not_signed() {
        let mut unsigned = succession(0, 1, 1);
        unsigned.signatures.truncate(1);
        let in_force = founding();
        assert_eq!(in_force.after(None, &[unsigned.clone()]), in_force.charter);
        assert!(!in_force.allows(&CharterCommand::Amend(unsigned)));
        assert!(in_force.allows(&CharterCommand::Amend(succession(0, 1, 1))));
    }

    #[test]
    fn the_format_rises_by_one_and_only_on_the_custodians_order() {
        let (mut in_force, now) = (founding(), founding().format);
        let switch =
            |by, format| CharterCommand::Amend(signed(by, 1, Provision::Format { format }));
        for refused in [now - 1, now, now + 2].map(|format| switch(0, format)) {
            assert!(!in_force.allows(&refused));
        }
        assert!(!in_force.allows(&switch(1, now + 1)) && in_force.allows(&switch(0, now + 1)));
        in_force.apply(&switch(0, now + 1));
        assert_eq!(in_force.format, now + 1);
    }

    #[test]
    fn only_format_5_is_left_without_an_order_and_that_takes_no_serial() {
        let mut in_force = founding();
        for format in [7, 6, 5] {
            in_force.format = format;
            assert_eq!(in_force.allows(&CharterCommand::LeftFormat5), format == 5);
        }
        in_force.apply(&CharterCommand::LeftFormat5);
        assert_eq!(in_force.format, 7);
        assert!(in_force.allows(&CharterCommand::Amend(succession(0, 1, 1))));
    }

    #[test]
    fn approvals_count_only_if_the_founders_or_their_heirs_signed_them_for_this_fleet() {
        use crate::governance::releases::{Measurement, Release, SignedApprovals};
        let approval = |by, serial, releases| {
            let (version, measurement) = (0, Measurement([1; 32]));
            let approvals = Approvals {
                least_version: 0,
                releases: vec![
                    Release {
                        version,
                        measurement
                    };
                    releases
                ],
            };
            signed(by, serial, Provision::Releases(approvals))
        };
        let serial = |founding: &InForce, history: &[Signed<Amendment>]| {
            Some(
                SignedApprovals::among(history.iter())?
                    .verify(founding)?
                    .0
                    .serial,
            )
        };
        let history = [
            approval(0, 1, 1),
            succession(0, 2, 1),
            approval(1, 3, 1),
            succession(1, 4, 2),
        ];
        let serials = [0, 1, 2, 3, 4].map(|length| serial(&founding(), &history[..length]));
        assert_eq!(serials, [None, Some(1), Some(1), Some(3), Some(3)]);
        let other = InForce::at_founding(FleetId([8; 32]), founding().charter);
        assert_eq!(serial(&other, &history), None);
        for forged in [
            &[approval(9, 1, 1)][..],
            &[succession(9, 1, 9), approval(9, 2, 1)],
            &[approval(0, 1, 0)],
        ] {
            assert_eq!(serial(&founding(), forged), None);
        }
    }

    /// See `journal/bugs/amendments-never-expire.md`.
    #[test]
    fn an_amendment_outlasts_one_monthly_rotation_and_not_two() {
        use crate::base::tuning::Tuning;
        let mut in_force = founding();
        let kept = signed(0, 1, Provision::Rotate);
        let is_good = |it: &InForce| it.allows(&CharterCommand::Amend(kept.clone()));
        for months in 0..=2 {
            in_force.epochs.begun_at_step =
                months * Tuning::USUAL.sweeps_per_epoch * STEPS_PER_DATE;
            assert_eq!(is_good(&in_force), months < 2);
        }
        let fresh = Amendment {
            nonce: in_force.nonce(0),
            ..kept.order.clone()
        };
        assert!(in_force.preview(&fresh).is_ok());
        assert!(founding().is_postdated(&fresh) && !in_force.is_postdated(&fresh));
        in_force.format = 5;
        assert!(is_good(&in_force), "as release 0.2.0 rules");
    }

    #[test]
    fn a_lineage_counts_no_change_of_custodians_that_is_passed_over() {
        use crate::governance::releases::Lineage;
        let is_sound = |all: &[_]| Lineage::among(&founding(), all.iter()).is_some();
        assert!(is_sound(&[succession(0, 1, 1), succession(1, 5, 2)]));
        assert!(!is_sound(&[succession(0, 5, 9), succession(0, 1, 1)]));
    }

    #[test]
    fn a_roster_counts_only_where_it_is_news() {
        let mut in_force = founding();
        in_force.apply(&CharterCommand::Amend(succession(0, 1, 1)));
        let roster = Roster::of(&in_force, &[0; 32]);
        assert_eq!(founding().after(Some(&roster), &[]), in_force.charter);
        in_force.apply(&CharterCommand::Amend(succession(1, 2, 2)));
        let usurped = in_force.after(Some(&roster), &[succession(1, 9, 9)]);
        assert_eq!(usurped, in_force.charter);
    }

    #[test]
    fn retired_custodians_cannot_name_heirs_at_any_serial() {
        let mut in_force = founding();
        assert_eq!(
            in_force
                .after(None, &[succession(0, 4, 1), succession(1, 6, 2)])
                .custodians,
            [custodian(2).0]
        );
        in_force.apply(&CharterCommand::Amend(succession(0, 1, 1)));
        for serial in 0..4 {
            assert_eq!(
                in_force.after(None, &[succession(0, serial, 9)]),
                in_force.charter
            );
            assert!(!in_force.allows(&CharterCommand::Amend(succession(0, serial, 9))));
        }
    }

    #[test]
    fn no_chip_counts_for_a_seat_until_the_latest_is_swapped_in_and_none_ever_returns() {
        let new_chip = |serial, chip| {
            CharterCommand::Amend(signed(
                0,
                serial,
                Provision::NewChip {
                    seat: 1,
                    chip: PublicKey([chip; 32]),
                },
            ))
        };
        let tenure = |generation| Tenure {
            seat: 1,
            generation,
        };
        let mut in_force = founding();
        in_force.apply(&new_chip(1, 11));
        in_force.apply(&new_chip(2, 12));
        assert!((0..3).all(|generation| !in_force.counts(tenure(generation))));
        assert!(!in_force.allows(&CharterCommand::Swapped(tenure(1))));
        in_force.apply(&CharterCommand::Swapped(tenure(2)));
        assert_eq!(
            [0, 1, 2].map(|generation| in_force.counts(tenure(generation))),
            [false, false, true]
        );
        assert_eq!(
            [0, 1, 11, 13].map(|chip| in_force.allows(&new_chip(3, chip))),
            [false, false, false, true]
        );
    }
}
