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
use crate::password::Job;
use crate::pepper::PepperCheck;
use crate::{BackupKey, Field, Password, Secret, Strength, Stretched, Stretching};

/// `Account`'s methods say what each of these does.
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
}

/// One run of Argon2id.
pub struct Stretch {
    pub(crate) serial: u32,
    pub(crate) field: Field,
    pub(crate) job: Job,
}

pub struct StretchResult {
    pub(super) serial: u32,
    pub(super) cost: Stretching,
    pub(crate) password: Stretched,
}

impl Stretch {
    pub fn field(&self) -> Field {
        self.field
    }

    pub fn cost(&self) -> Stretching {
        self.job.recipe.cost
    }

    /// On the caller's thread.
    pub fn run(self) -> StretchResult {
        self.ended(self.job.run_alone())
    }

    pub(crate) fn ended(&self, password: Stretched) -> StretchResult {
        StretchResult {
            serial: self.serial,
            cost: self.cost(),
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

struct HeldPassword {
    /// Kept to the end of the request, since the record may turn out to have another cost.
    typed: Option<Password>,
    stretched: Option<(Stretching, Stretched)>,
}

/// Tells whether two requests have the same goal, passwords and key. It is as secret as the passwords.
///
/// It goes by their text, since a change in doubt may itself have given the record another cost.
#[derive(Clone)]
pub struct Intent {
    current: Zeroizing<[u8; 32]>,
    new: Zeroizing<[u8; 32]>,
    whole: Zeroizing<[u8; 32]>,
}

impl Intent {
    fn new(
        goal: Goal,
        passwords: [&Option<Secret>; 2],
        key: &Option<BackupKey>,
        pepper_check: Option<PepperCheck>,
    ) -> Self {
        let [current, new] = passwords.map(|password| {
            Zeroizing::new(match password {
                Some(Secret::Typed(typed)) => Sha256::digest(typed.expose()).into(),
                Some(Secret::Stretched(stretched)) => {
                    Sha256::digest(stretched.wrap(&BackupKey::new([0; 32])).expose()).into()
                }
                None => [0; 32],
            })
        });
        let mut hash = Sha256::new().chain_update([goal as u8]);
        [&current, &new].iter().for_each(|it| hash.update(&it[..]));
        key.iter().for_each(|key| hash.update(key.expose()));
        pepper_check.iter().for_each(|check| hash.update(check.0));
        let whole = Zeroizing::new(hash.finalize().into());
        Self {
            current,
            new,
            whole,
        }
    }

    pub fn is(&self, other: &Self) -> bool {
        self.whole.ct_eq(&*other.whole).into()
    }

    /// Whether this one's new password is the other's current one.
    pub fn leads_to(&self, other: &Self) -> bool {
        self.new.ct_eq(&*other.current).into()
    }

    /// Whether both have the same current password.
    pub fn tries_as(&self, other: &Self) -> bool {
        self.current.ct_eq(&*other.current).into()
    }
}

/// What stands between an operation and its attempt.
pub enum Need {
    Nothing,
    Stretch(Field, Password, Stretching),
    /// The caller stretched the password itself, at another cost than the record's.
    Impossible,
}

pub struct Operation {
    pub goal: Goal,
    pub intent: Intent,
    passwords: [Option<HeldPassword>; 2],
    key: Option<BackupKey>,
    /// Of the pepper that the passwords are stretched with.
    pub pepper_check: Option<PepperCheck>,
}

impl Operation {
    /// The error is the reason for `invalid`.
    pub fn new(
        request: AppRequest,
        fleet_cost: Stretching,
        pepper_check: Option<PepperCheck>,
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
        if matches!(&current, Some(Secret::Typed(typed)) if typed.expose().is_empty()) {
            return Err("the password is empty, so no guess was spent on it".into());
        }
        if let Some(Secret::Typed(typed)) = &new {
            least
                .check(typed)
                .map_err(|weakness| weakness.to_string())?;
        }
        let slot = |secret| match secret {
            Secret::Typed(typed) => HeldPassword {
                typed: Some(typed),
                stretched: None,
            },
            Secret::Stretched(password) => HeldPassword {
                typed: None,
                stretched: Some((fleet_cost, password)),
            },
        };
        Ok(Self {
            goal,
            intent: Intent::new(goal, [&current, &new], &key, pepper_check),
            passwords: [current.map(slot), new.map(slot)],
            key,
            pepper_check,
        })
    }

    pub fn purpose(&self) -> Purpose {
        match self.goal {
            Goal::Enroll | Goal::Delete => Purpose::Write,
            Goal::Status => Purpose::Status,
            _ => Purpose::Exchange,
        }
    }

    pub fn writes(&self) -> bool {
        use Goal::{Prepare, Recover, Resume, Status};
        !matches!(self.goal, Prepare | Recover | Status | Resume)
    }

    pub fn tries_a_password(&self) -> bool {
        self.passwords[Field::Current as usize].is_some()
    }

    /// With another pepper than the record's, a right password would be counted wrong, and a reset would leave a
    /// record that the right pepper cannot open. Only a repair is meant to replace such a record.
    pub fn may_touch(&self, record: &Record) -> bool {
        record.has_our_pepper || self.goal == Goal::Repair
    }

    pub fn need(&self, record_cost: Stretching, new_cost: Stretching) -> Need {
        for (field, cost) in [(Field::New, new_cost), (Field::Current, record_cost)] {
            let Some(HeldPassword { typed, stretched }) = &self.passwords[field as usize] else {
                continue;
            };
            if stretched.as_ref().is_none_or(|(at, _)| *at != cost) {
                return typed
                    .clone()
                    .map_or(Need::Impossible, |typed| Need::Stretch(field, typed, cost));
            }
        }
        Need::Nothing
    }

    pub fn stretched(&mut self, field: Field, result: StretchResult) {
        if let Some(slot) = &mut self.passwords[field as usize] {
            slot.stretched = Some((result.cost, result.password));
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
        self.a_try(
            Aim::Change(self.record(Field::New, key, binding)),
            Some(read_from),
            turn,
        )
    }

    fn a_try(&self, aim: Aim, only_from: Option<Version>, turn: &mut Turn) -> Deed {
        let (cost, password) = self.password(Field::Current);
        let typed = Box::new(Prover::new(password.clone(), &Zeroizing::new(turn.bytes())));
        Deed::Try {
            typed,
            cost: *cost,
            aim,
            only_from,
        }
    }

    fn record(&self, field: Field, key: &BackupKey, binding: &Binding) -> NewRecord {
        let (cost, password) = self.password(field);
        NewRecord::new(binding, password, *cost, self.pepper_check, key)
    }

    fn password(&self, field: Field) -> &(Stretching, Stretched) {
        let slot = self.passwords[field as usize].as_ref();
        slot.and_then(|slot| slot.stretched.as_ref())
            .expect("the operation needs nothing")
    }
}
