//! Why a call of a `Backup` is not done, and what the app does next.

use crate::{Outcome, Weakness};

/// `Display` gives the reason in English. An app translates by `code`.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{reason}")]
pub struct Setback {
    pub next: Next,
    /// `docs/apps.md` lists them. They never change, but more may come.
    pub code: &'static str,
    pub reason: String,
    /// After a wrong password.
    pub guesses_left: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Next {
    /// Ask for the password or the code again.
    Retype,
    /// There is a backup, and this device does not know its key: ask for the password, or the recovery code.
    Restore,
    /// Ask for a new password, and call `turn_on`.
    SetPassword,
    /// No password will ever work. Offer the recovery code, and `start_over`.
    Locked,
    /// Offer the same call again, later.
    Failed,
}

/// The causes that an `Account` does not know.
#[derive(Clone, Copy, Debug, strum::IntoStaticStr, thiserror::Error)]
#[strum(serialize_all = "snake_case")]
pub(super) enum Cause {
    #[error("that is not the password; no guess was spent")]
    NotThePassword,
    #[error("that is not a recovery code; check it for a typo")]
    MistypedCode,
    #[error("that passkey does not open this copy of the key; choose another")]
    OtherPasskey,
    #[error(
        "the keyboard may have added a space or changed a sign; no guess was spent, so check the password and send it again"
    )]
    CheckKeyboard,
    #[error("this device does not hold the backup's key; restore it")]
    NoKey,
    #[error("the backup was changed on another device; restore it, or set a new password")]
    ChangedElsewhere,
    #[error("another device changed the backup first, so this password is not in force")]
    OvertakenPassword,
    #[error(
        "another device may have set a password since, so nothing was destroyed; restore with that one, or start over again"
    )]
    NewerBackup,
    #[error("there is no backup; set a password to turn it on")]
    NoBackup,
    #[error(
        "the backup was removed, and not from this device; to turn it on, set a password that you have not used"
    )]
    BackupGone,
    #[error("a new password may or may not have been set; set one again")]
    UnfinishedPassword,
    #[error("the backup may yet be turned off; turn it off again, or set a password to keep it")]
    UnfinishedTurnOff,
    #[error("this device cannot check the password; set a new one")]
    NoCheck,
    #[error("the account service gave no credentials; check the sign-in and the network")]
    NoCredentials,
    #[error(
        "the account service names an earlier generation than before; check the account service"
    )]
    BadGeneration,
    #[error("the secure store could not be read or written; unlock the device, or free some space")]
    NotSaved,
    #[error(
        "the secure store holds what this library cannot read, and was left as it is; update the app"
    )]
    UnreadableStore,
    #[error("another call is under way; wait for it")]
    Busy,
}

impl Cause {
    /// For an error of the app's own callback or store.
    pub fn because(self, error: impl std::fmt::Display) -> Setback {
        Setback {
            reason: format!("{self} ({error})"),
            ..self.into()
        }
    }
}

impl From<Cause> for Setback {
    fn from(cause: Cause) -> Self {
        use Cause::*;
        Self {
            next: match cause {
                NotThePassword | MistypedCode | OtherPasskey | CheckKeyboard => Next::Retype,
                NoKey | ChangedElsewhere | OvertakenPassword | NewerBackup => Next::Restore,
                NoBackup | BackupGone | UnfinishedPassword | UnfinishedTurnOff | NoCheck => {
                    Next::SetPassword
                }
                NoCredentials | BadGeneration | NotSaved | UnreadableStore | Busy => Next::Failed,
            },
            code: cause.into(),
            reason: cause.to_string(),
            guesses_left: None,
        }
    }
}

impl From<Weakness> for Setback {
    fn from(weakness: Weakness) -> Self {
        let reason = weakness.to_string();
        Outcome::Invalid { reason }.into()
    }
}

impl From<Outcome> for Setback {
    fn from(outcome: Outcome) -> Self {
        let (next, code) = match (&outcome, outcome.code()) {
            (Outcome::NoAccount, _) => return Cause::NoBackup.into(),
            (
                Outcome::Wrong {
                    guesses_left: 0, ..
                }
                | Outcome::Locked,
                _,
            ) => (Next::Locked, "locked"),
            (
                Outcome::Wrong {
                    is_outdated: true, ..
                },
                _,
            ) => (Next::Retype, "outdated_verdict"),
            (Outcome::Wrong { .. }, _) => (Next::Retype, "wrong_password"),
            (
                _,
                code @ ("empty_password" | "common_password" | "short_password"
                | "keyboard_password"),
            ) => (Next::Retype, code),
            (_, code) => (Next::Failed, code),
        };
        Self {
            next,
            code,
            reason: match &outcome {
                Outcome::Denied { reason } | Outcome::Invalid { reason } => reason.clone(),
                other => other.to_string(),
            },
            guesses_left: match outcome {
                Outcome::Wrong { guesses_left, .. } => Some(guesses_left),
                _ => None,
            },
        }
    }
}
