//! What the app has asked for, from its passwords to the attempt that carries it out.

use hushvault_edge::exchange::Prover;
use hushvault_edge::password::NewRecordExt;
use hushvault_protocol::exchange::Binding;
use hushvault_protocol::reset::ResetId;
use hushvault_protocol::wire::{Aim, Enroll, NewRecord, Purpose, Reset};
use hushvault_protocol::{EnrollmentId, Version};
use sha2::{Digest, Sha256};
use subtle::ConstantTimeEq;
use zeroize::Zeroizing;

use super::Turn;
use super::attempt::{Deed, Record};
use super::held_password::{HeldPassword, Need};
use crate::password::{EMPTY, Job, Terms};
use crate::pepper::{Checks, PepperCheck};
use crate::{BackupKey, Field, Secret, Spelling, Strength, Stretched, Stretching};

/// `Account`'s methods say what each of these does.
#[derive(Clone)]
pub enum AppRequest {
    Prepare,
    Enroll { password: Secret, key: BackupKey },
    Recover { password: Secret },
    ChangePassword { current: Secret, new: Secret },
    ReplaceKey { password: Secret, key: BackupKey },
    Erase { password: Secret },
    ResetPassword { key: BackupKey, new: Secret },
    Repair { key: BackupKey, new: Secret },
    Delete,
    Status,
    Resume { receipt: String },
}

impl AppRequest {
    /// Whether it leaves the account as it is, whatever becomes of it.
    pub fn only_looks(&self) -> bool {
        matches!(self, Self::Prepare | Self::Status)
    }

    pub(crate) fn writes(&self) -> bool {
        !self.only_looks() && !matches!(self, Self::Recover { .. } | Self::Resume { .. })
    }

    #[cfg(feature = "driver")]
    pub(crate) fn is_stretched(&self) -> bool {
        let is = |it: &Secret| matches!(it, Secret::Stretched(_));
        match self {
            Self::ChangePassword { current, new } => is(current) || is(new),
            Self::ResetPassword { new, .. } | Self::Repair { new, .. } => is(new),
            Self::Enroll { password, .. } | Self::ReplaceKey { password, .. } => is(password),
            Self::Recover { password } | Self::Erase { password } => is(password),
            Self::Prepare | Self::Delete | Self::Status | Self::Resume { .. } => false,
        }
    }
}

/// One run of Argon2id.
pub struct Stretch {
    pub(crate) serial: u32,
    pub(crate) field: Field,
    pub(crate) job: Job,
}

pub struct StretchResult {
    pub(super) serial: u32,
    pub(super) terms: Terms,
    pub(crate) password: Stretched,
}

impl Stretch {
    pub fn field(&self) -> Field {
        self.field
    }

    pub fn cost(&self) -> Stretching {
        self.job.recipe.terms.cost
    }

    /// On the caller's thread.
    pub fn run(self) -> StretchResult {
        self.ended(self.job.run_alone())
    }

    pub(crate) fn ended(&self, password: Stretched) -> StretchResult {
        StretchResult {
            serial: self.serial,
            terms: self.job.recipe.terms,
            password,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Goal {
    Prepare,
    Enroll,
    Recover,
    ChangePassword,
    ReplaceKey,
    Erase,
    ResetPassword,
    Repair,
    Delete,
    Status,
    Resume,
}

/// Tells whether two requests have the same goal, passwords and key. It is as secret as the passwords.
///
/// It goes by their text, since a change in doubt may itself have given the record other terms. Which texts are the
/// same depends on the spelling of the record that was tried, or one text could hear the verdict on another.
#[derive(Clone)]
pub struct Intent {
    /// In each spelling.
    current: [Hash; 2],
    new: Hash,
    /// Of the goal and the key.
    rest: Hash,
}

type Hash = Zeroizing<[u8; 32]>;

impl Intent {
    fn new(
        goal: Goal,
        [current, new]: [&Option<Secret>; 2],
        key: &Option<BackupKey>,
        pepper_check: Option<PepperCheck>,
    ) -> Self {
        let hash_of = |password: &Option<Secret>, spelling| {
            let text: Hash = Zeroizing::new(match password {
                Some(Secret::Typed(typed)) => Sha256::digest(typed.spelt(spelling)).into(),
                Some(Secret::Stretched(stretched)) => {
                    Sha256::digest(stretched.wrap(&BackupKey::new([0; 32])).expose()).into()
                }
                None => [0; 32],
            });
            let mut hash = Sha256::new().chain_update(&text[..]);
            pepper_check.iter().for_each(|check| hash.update(check.0));
            Hash::new(hash.finalize().into())
        };
        let mut rest = Sha256::new().chain_update([goal as u8]);
        key.iter().for_each(|key| rest.update(key.expose()));
        let folded = hash_of(current, Spelling::Folded);
        Self {
            current: match current {
                Some(Secret::Typed(_)) => [hash_of(current, Spelling::Nfkc), folded],
                _ => [folded.clone(), folded],
            },
            new: hash_of(new, Spelling::Folded),
            rest: Hash::new(rest.finalize().into()),
        }
    }

    fn current(&self, spelling: Spelling) -> &[u8; 32] {
        &self.current[usize::from(spelling == Spelling::Folded)]
    }

    pub fn is(&self, other: &Self, spelling: Spelling) -> bool {
        let is_same = self.rest.ct_eq(&*other.rest) & self.new.ct_eq(&*other.new);
        bool::from(is_same) & self.tries_as(other, spelling)
    }

    /// Whether this one's new password is the other's current one.
    pub fn leads_to(&self, other: &Self) -> bool {
        self.new.ct_eq(other.current(Spelling::Folded)).into()
    }

    /// Whether both have the same current password.
    pub fn tries_as(&self, other: &Self, spelling: Spelling) -> bool {
        self.current(spelling).ct_eq(other.current(spelling)).into()
    }
}

pub struct Operation {
    pub goal: Goal,
    pub intent: Intent,
    passwords: [Option<HeldPassword>; 2],
    key: Option<BackupKey>,
    /// Of the pepper that the passwords are stretched with.
    pub checks: Checks,
}

impl Operation {
    /// The error is the reason for `invalid`.
    pub fn new(
        request: AppRequest,
        fleet_cost: Stretching,
        checks: Checks,
        least: Strength,
    ) -> Result<Self, String> {
        let (goal, current, new, key) = match request {
            AppRequest::Prepare => (Goal::Prepare, None, None, None),
            AppRequest::Enroll { password, key } => (Goal::Enroll, None, Some(password), Some(key)),
            AppRequest::Recover { password } => (Goal::Recover, Some(password), None, None),
            AppRequest::ChangePassword { current, new } => {
                (Goal::ChangePassword, Some(current), Some(new), None)
            }
            AppRequest::ReplaceKey { password, key } => {
                (Goal::ReplaceKey, Some(password), None, Some(key))
            }
            AppRequest::Erase { password } => (Goal::Erase, Some(password), None, None),
            AppRequest::ResetPassword { key, new } => {
                (Goal::ResetPassword, None, Some(new), Some(key))
            }
            AppRequest::Repair { key, new } => (Goal::Repair, None, Some(new), Some(key)),
            AppRequest::Delete => (Goal::Delete, None, None, None),
            AppRequest::Status => (Goal::Status, None, None, None),
            AppRequest::Resume { .. } => (Goal::Resume, None, None, None),
        };
        if matches!(&current, Some(Secret::Typed(typed)) if typed.spelt(Spelling::Nfkc).is_empty())
        {
            return Err(EMPTY.into());
        }
        if let Some(Secret::Typed(typed)) = &new {
            least
                .check(typed)
                .map_err(|weakness| weakness.to_string())?;
        }
        let slot = |secret| HeldPassword::new(secret, fleet_cost);
        Ok(Self {
            goal,
            intent: Intent::new(goal, [&current, &new], &key, checks.of(Spelling::Folded)),
            passwords: [current.map(slot), new.map(slot)],
            key,
            checks,
        })
    }

    pub fn purpose(&self) -> Purpose {
        match self.goal {
            Goal::Enroll | Goal::Delete => Purpose::Write,
            Goal::Status => Purpose::Status,
            _ => Purpose::Exchange,
        }
    }

    pub fn resets(&self) -> bool {
        matches!(self.goal, Goal::ResetPassword | Goal::Repair)
    }

    /// Whether it makes the present password wrong.
    pub fn replaces_the_password(&self) -> bool {
        self.resets() || self.goal == Goal::ChangePassword
    }

    pub fn tries_a_password(&self) -> bool {
        self.passwords[Field::Current as usize].is_some()
    }

    /// With another pepper than the record's, a right password would be counted wrong, and a reset would leave a
    /// record that the right pepper cannot open. Only a repair is meant to replace such a record.
    pub fn may_touch(&self, record: &Record) -> bool {
        record.has_our_pepper || self.goal == Goal::Repair
    }

    pub fn need(&mut self, record: Terms, new: Terms) -> Need {
        let mut needs = [(Field::New, new), (Field::Current, record)]
            .into_iter()
            .filter_map(|(field, terms)| {
                Some(self.passwords[field as usize].as_mut()?.need(field, terms))
            });
        needs
            .find(|need| !matches!(need, Need::Nothing))
            .unwrap_or(Need::Nothing)
    }

    pub fn stretched(&mut self, field: Field, result: StretchResult) {
        if let Some(slot) = &mut self.passwords[field as usize] {
            slot.stretched = Some((result.terms, result.password));
        }
    }

    /// Each call gives a fresh `x` or id. Call this, and what follows, only when the operation needs nothing.
    pub fn deed(&self, binding: &Binding, turn: &mut Turn) -> Deed {
        let key = || self.key.as_ref().expect("this request came with a key");
        let record = |field| self.record(field, key(), binding);
        match self.goal {
            // No box can wrap the key anew, so a change of password recovers it first.
            Goal::Recover | Goal::ChangePassword => self.a_try(Aim::Recover, None, turn),
            Goal::ReplaceKey => self.a_try(Aim::Change(record(Field::Current)), None, turn),
            Goal::Erase => self.a_try(Aim::Erase, None, turn),
            Goal::Enroll => Deed::Enroll(Enroll {
                id: EnrollmentId(turn.bytes()),
                version: 0,
                record: record(Field::New),
            }),
            Goal::ResetPassword | Goal::Repair => {
                let secret = key().reset_secret(binding);
                Deed::Reset(Reset {
                    id: ResetId(turn.bytes()),
                    secret,
                    record: record(Field::New),
                })
            }
            Goal::Delete => Deed::Delete,
            Goal::Prepare | Goal::Status | Goal::Resume => unreachable!("these send no `Finish`"),
        }
    }

    /// A reset outlives the record that it was made for, and the next may have another cost.
    pub fn refresh(&self, deed: &mut Deed, binding: &Binding) {
        if let (Deed::Reset(reset), Some(key)) = (deed, &self.key) {
            reset.record = self.record(Field::New, key, binding);
        }
    }

    /// The second half of a change of password.
    pub fn rewrap(
        &self,
        key: &BackupKey,
        read_from: Version,
        binding: &Binding,
        turn: &mut Turn,
    ) -> Deed {
        self.a_try(self.keeping(key, binding), Some(read_from), turn)
    }

    /// The aim of that half.
    pub fn keeping(&self, key: &BackupKey, binding: &Binding) -> Aim {
        Aim::Change(self.record(Field::New, key, binding))
    }

    fn a_try(&self, aim: Aim, only_from: Option<Version>, turn: &mut Turn) -> Deed {
        let (terms, password) = self.password(Field::Current);
        let typed = Box::new(Prover::new(password.clone(), &Zeroizing::new(turn.bytes())));
        Deed::Try {
            typed,
            terms: *terms,
            aim,
            only_from,
        }
    }

    fn record(&self, field: Field, key: &BackupKey, binding: &Binding) -> NewRecord {
        let (terms, password) = self.password(field);
        let check = self.checks.of(terms.spelling);
        NewRecord::new(binding, password, terms.cost, check, key)
    }

    fn password(&self, field: Field) -> &(Terms, Stretched) {
        let slot = self.passwords[field as usize].as_ref();
        slot.and_then(|slot| slot.stretched.as_ref())
            .expect("the operation needs nothing")
    }
}
