//! A history: what clients sent and what they got, one JSON object a line, in any order.

use serde::{Deserialize, Serialize};

/// One line of `history.jsonl`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "op", rename_all = "snake_case")]
pub enum Line {
    /// Conditions of the recording. Of several such lines, the largest slack counts.
    Clock {
        /// How far the clocks of the recording machines may differ.
        slack_us: u64,
    },
    Enroll(Call),
    Recover(Call),
    Status(Call),
    /// A try that, if it is right, stores `new_password`, `key` or both. What it leaves out stays as it was.
    #[serde(alias = "change_password", alias = "replace_key")]
    Change(Call),
    Erase(Call),
    /// Stores `new_password`, if `key` is the one that the account holds. It is no try, and costs no guess.
    #[serde(alias = "reset_password")]
    Reset(Call),
    /// Locks the account, whether or not it has a record.
    Delete(Call),
    /// A span in which no majority of the boxes could have answered: they were dead, paused or cut off.
    NoMajority {
        start_us: u64,
        end_us: u64,
    },
}

impl Line {
    pub fn call(&self) -> Option<&Call> {
        match self {
            Self::Enroll(call)
            | Self::Recover(call)
            | Self::Status(call)
            | Self::Change(call)
            | Self::Erase(call)
            | Self::Reset(call)
            | Self::Delete(call) => Some(call),
            Self::Clock { .. } | Self::NoMajority { .. } => None,
        }
    }
}

/// One try, enrollment or status request, with all its automatic retries.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Call {
    pub account: String,
    /// Microseconds since the Unix epoch, taken before the first byte was sent.
    pub start_us: u64,
    /// Taken after the result was known.
    pub end_us: u64,
    /// The password that was typed, or any label that is equal exactly when the passwords are.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub password: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub new_password: Option<String>,
    /// In hex: the key that was stored or shown, or the key that came back.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<String>,
    pub result: Got,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub guesses_left: Option<u8>,
    /// The token was forged, expired or for another fleet, so nothing but `denied` or `refused` may come back.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub forged: bool,
    /// The request was bad on purpose, or chose a password that is too common, so `invalid` may come back.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub malformed: bool,
}

/// The results of `docs/interface.md`. A client that vanished after sending its proof got `unknown`.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, strum::IntoStaticStr,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Got {
    Enrolled,
    Exists,
    Changed,
    Erased,
    Key,
    Wrong,
    Active,
    Locked,
    NoAccount,
    Refused,
    #[default]
    Unknown,
    Denied,
    Invalid,
}
