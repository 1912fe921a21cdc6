//! What a box puts into a ticket, in place of remembering it.

use std::time::{SystemTime, UNIX_EPOCH};

use hushvault_protocol::exchange::{BoxExchange, WrappedKey};
use hushvault_protocol::reset::ResetCheck;
use hushvault_protocol::token::{Bearer, Fingerprint, IssuerName};
use hushvault_protocol::{EnrollmentId, Version};
use serde::{Deserialize, Serialize};

use super::Circumstances;
use crate::base::tuning::TICKET_LIFETIME;
use crate::keys::AccountHash;
use crate::ledger::dates::Date;
use crate::requests::Grant;

/// Sealed under a key of this fleet alone.
#[derive(Serialize, Deserialize)]
pub(crate) struct Ticket {
    era: u32,
    /// In seconds since the Unix epoch.
    expiry: u64,
    /// How long before that its token became valid, in seconds. There is no room for a second date.
    age: u64,
    /// The host tells the time of day, so expiry alone would not end the tickets that a stolen issuer's key has opened.
    issuer: IssuerName,
    pub account: AccountHash,
    /// Admission ranks a `finish` by this token's use, so saved-up tickets gain nothing.
    pub token: Fingerprint,
    pub record: Option<Box<Opened>>,
    pub precedence: Precedence,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Precedence {
    None,
    /// It answers a `finish`, and so its call has named an earlier version.
    HandedOn,
    /// Its record took effect after the reset's `open` that it answers had been made.
    HasWaited,
    /// It answers a write whose turn had come.
    HasTurn,
}

impl Precedence {
    /// The first version that cannot have taken effect before the reset began which holds such a ticket for this one.
    pub fn earliest(self, version: Version) -> Version {
        version + Version::from(self == Self::None)
    }
}

/// One version of the record, with the box's half of an exchange for it. The box that finishes reads no disk.
#[derive(Serialize, Deserialize)]
pub(crate) struct Opened {
    /// The attempt names this version, so a lane that has been fenced since does not compare it.
    pub version: Version,
    pub exchange: BoxExchange,
    pub enrollment_id: EnrollmentId,
    pub wrapped_key: WrappedKey,
    pub reset_check: ResetCheck,
}

impl Ticket {
    pub fn new(
        Circumstances { now, era, .. }: Circumstances,
        account: AccountHash,
        bearer: &Bearer,
    ) -> Self {
        let expiry = seconds(now + TICKET_LIFETIME);
        Self {
            era,
            expiry,
            age: expiry.saturating_sub(bearer.valid.start),
            issuer: bearer.issuer,
            account,
            token: bearer.fingerprint,
            record: None,
            precedence: Precedence::None,
        }
    }

    pub fn is_current(&self, Circumstances { now, era, issuers }: Circumstances) -> bool {
        self.era == era && !self.has_expired(now) && issuers.includes(self.issuer)
    }

    pub fn grant(&self) -> Grant {
        Grant {
            date: Date {
                seconds: self.expiry - self.age,
                issuer: self.issuer,
            },
            expiry: self.expiry,
            is_ticket: true,
        }
    }

    pub fn has_expired(&self, now: SystemTime) -> bool {
        seconds(now) >= self.expiry
    }
}

fn seconds(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH)
        .unwrap_or_default()
        .as_secs()
}
