//! How a call ends.

use std::fmt;

use hushvault_protocol::GUESSES;

use crate::BackupKey;

/// The results of `docs/interface.md`. `Display` words them for a person, and never shows the key.
/// `docs/apps.md` says what an app should do next.
#[derive(Clone, Debug)]
#[must_use]
pub enum Outcome {
    /// This enrollment is committed. With fewer than ten guesses left, warn the person: the count outlives an
    /// erasure, and someone else may have spent it.
    Enrolled {
        guesses_left: u8,
    },
    /// A different enrollment was there first.
    Exists,
    /// The new password or key is in force at every site.
    Changed,
    /// The record is gone. The account may enroll again, with the guesses that it had left.
    Erased,
    Key {
        key: BackupKey,
        guesses_left: u8,
    },
    Wrong {
        guesses_left: u8,
        /// This call repeated or resumed a try that had been counted already, and the record may have been replaced since.
        /// So the password may be right by now. To try it again is a new guess.
        is_outdated: bool,
    },
    Active {
        guesses_left: u8,
    },
    Locked,
    NoAccount,
    /// Nothing was counted or stored, and nothing will be.
    Refused {
        reason: Obstacle,
    },
    /// A proof or a write was sent and got no answer that settles it. It may take effect, even later.
    Unknown {
        reason: Obstacle,
    },
    Denied {
        reason: String,
    },
    Invalid {
        reason: String,
    },
}

/// Why a call has no answer. Of several, the one listed last is reported, since it says the most.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::IntoStaticStr, thiserror::Error,
)]
#[strum(serialize_all = "snake_case")]
pub enum Obstacle {
    #[error("no gateway answered; check the network and try again")]
    Unreachable,
    #[error("the gateway's certificate is not trusted; check the network and this device's clock")]
    Certificate,
    #[error("a gateway was reached, but no box answered in time; try again later")]
    NoAnswer,
    #[error(
        "whoever answers cannot read calls sealed to this fleet, so it learned nothing; check the fleet file"
    )]
    FalseFleet,
    #[error(
        "the gateways refuse the pass: the account service makes it with another secret than theirs, or for over 24 hours"
    )]
    BadPass,
    #[error("the credentials have expired, or are no longer accepted; get new ones")]
    Credentials,
    #[error("the vault is busy; try again later")]
    Overload,
    #[error("most sites' gateways report no live majority; try again later")]
    NoMajority,
    #[error(
        "the vault has done all of this that its custodians allow for now; the key is safe, so try again later"
    )]
    AllowanceSpent,
    #[error("the record was stretched at a cost that this app does not accept; update the app")]
    Cost,
    #[error(
        "the record was changed meanwhile, perhaps from another device; its password may be another now"
    )]
    Overtaken,
    #[error(
        "the credentials hold another pepper than the record was made with, so the account service is at fault; try again later with new ones"
    )]
    OtherPepper,
    #[error("it has not taken effect so far, and still may; make the same request again")]
    NotYet,
    #[error(
        "an earlier change from this device has taken effect; go on with the password that it left in force"
    )]
    EarlierChange,
    #[error(
        "an earlier request from this device may have changed the record; its password and key may be the old ones, or any that were sent since the last confirmed change"
    )]
    MaybeChanged,
    #[error(
        "the receipt could not be saved or read, so the request was not sent; give the account a place for receipts that it can write to"
    )]
    NotSaved,
    #[error(
        "a change from this device has taken effect, though perhaps not the last one; go on with the password that was set at the time given, or with the same as before if no time is given"
    )]
    OwnChange,
    #[error("the account is moving to a new vault; the key is safe, so try again in half an hour")]
    Moving,
}

impl Obstacle {
    /// Its text for a request that may take effect. That gives no advice to try again, since a request that is simply
    /// made anew may be a second guess.
    pub fn in_doubt(self) -> String {
        let text = self.to_string();
        match text.split_once("; ") {
            Some((cause, advice)) if advice.contains("try again") => cause.into(),
            _ => text,
        }
    }
}

impl Outcome {
    /// The result's name in `docs/interface.md`.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Enrolled { .. } => "enrolled",
            Self::Exists => "exists",
            Self::Changed => "changed",
            Self::Erased => "erased",
            Self::Key { .. } => "key",
            Self::Wrong { .. } => "wrong",
            Self::Active { .. } => "active",
            Self::Locked => "locked",
            Self::NoAccount => "no_account",
            Self::Refused { .. } => "refused",
            Self::Unknown { .. } => "unknown",
            Self::Denied { .. } => "denied",
            Self::Invalid { .. } => "invalid",
        }
    }

    /// Whether it was denied because the record has another pepper, which is what `repair` is for.
    pub fn is_other_pepper(&self) -> bool {
        matches!(self, Self::Denied { reason } if *reason == Obstacle::OtherPepper.to_string())
    }

    /// The result as `docs/interface.md` writes it, **key included**.
    pub fn to_json(&self) -> serde_json::Value {
        let mut json = serde_json::json!({ "result": self.name() });
        match self {
            Self::Key { key, guesses_left } => {
                json["key"] = serde_json::json!(key);
                json["guesses_left"] = (*guesses_left).into();
            }
            Self::Enrolled { guesses_left }
            | Self::Wrong { guesses_left, .. }
            | Self::Active { guesses_left } => {
                json["guesses_left"] = (*guesses_left).into();
            }
            Self::Refused { reason } => json["reason"] = reason.to_string().into(),
            Self::Unknown { reason } => json["reason"] = reason.in_doubt().into(),
            Self::Denied { reason } | Self::Invalid { reason } => {
                json["reason"] = reason.as_str().into()
            }
            Self::Exists | Self::Changed | Self::Erased | Self::Locked | Self::NoAccount => {}
        }
        json
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Enrolled {
                guesses_left: GUESSES,
            } => write!(f, "Enrolled. This password now recovers the key."),
            Self::Enrolled { guesses_left } => write!(
                f,
                "Enrolled, but wrong passwords were tried on this account before. Guesses left: {guesses_left}."
            ),
            Self::Exists => write!(f, "This account is already enrolled. Nothing was changed."),
            Self::Changed => write!(f, "Changed. The old password or key is no longer in force."),
            Self::Erased => write!(f, "Erased. No password recovers the key any more."),
            Self::Key { guesses_left, .. } => {
                write!(f, "Right password. Guesses left: {guesses_left}.")
            }
            Self::Wrong {
                guesses_left: 0, ..
            } => {
                write!(
                    f,
                    "Wrong password. That was the last guess: the key is erased for good."
                )
            }
            Self::Wrong {
                guesses_left,
                is_outdated: true,
            } => write!(
                f,
                "That password was wrong when it was first tried, but the record may have been changed since. Guesses left: {guesses_left}."
            ),
            Self::Wrong { guesses_left, .. } => {
                write!(f, "Wrong password. Guesses left: {guesses_left}.")
            }
            Self::Active { guesses_left } => write!(f, "Enrolled. Guesses left: {guesses_left}."),
            Self::Locked => write!(
                f,
                "This account is locked: it was deleted, or spent all its guesses. The key is erased for good."
            ),
            Self::NoAccount => write!(f, "This account is not enrolled."),
            Self::Refused { reason } => write!(f, "Refused, at no cost: {reason}."),
            Self::Unknown { reason } => {
                let reason = reason.in_doubt();
                write!(f, "Sent, and it may have taken effect, but {reason}.")
            }
            Self::Denied { reason } => write!(f, "Denied: {reason}."),
            Self::Invalid { reason } => write!(f, "Invalid: {reason}."),
        }
    }
}
