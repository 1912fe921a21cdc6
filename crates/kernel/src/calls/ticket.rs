//! What a box puts into a ticket, in place of remembering it.

use std::time::{SystemTime, UNIX_EPOCH};

use hushvault_protocol::bytes::{Wiped, encoded_size};
use hushvault_protocol::envelope::{self, FinishEnvelope, TICKET_ROOM, TicketKey, Unsealed};
use hushvault_protocol::exchange::{BoxExchange, WrappedKey};
use hushvault_protocol::pepper::PepperCheck;
use hushvault_protocol::reset::ResetCheck;
use hushvault_protocol::scope::Scope;
use hushvault_protocol::token::{Bearer, Fingerprint, IssuerName};
use hushvault_protocol::wire::{Aim, Finish, Try};
use hushvault_protocol::{EnrollmentId, Version};
use serde::{Deserialize, Serialize};

use super::At;
use crate::base::tuning::TICKET_LIFETIME;
use crate::base::{encode, if_there};
use crate::calls::requests::Grant;
use crate::governance::keys::{AccountHash, Keys};
use crate::governance::order::OrderId;
use crate::ledger::dates::Date;
use crate::ledger::funds::Funds;
use crate::ledger::rows::TicketHead;
use crate::ledger::stamps::Stamp;

/// One opening of the vault. A rollback hands out versions and positions again, so they mean something only within one.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct OpeningId {
    pub(crate) era: u32,
    /// From format 7 on. Stand-ins that are put back hand out an era again too.
    pub(crate) ballot: Option<OrderId>,
}

/// An opening as a ticket names it.
pub(super) type ShortOpening = (u32, Option<[u8; 5]>);

impl OpeningId {
    /// The hash is keyed and the ticket is sealed. So a host, which can choose among many ballots, cannot seek two alike.
    pub(super) fn short(self, keys: &Keys) -> ShortOpening {
        (self.era, self.ballot.map(|it| keys.short_name(&it.0)))
    }
}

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
    pub scope: Scope,
    pub subject: Subject,
    pub precedence: Precedence,
    /// The account's, if that fits. Otherwise it is empty, and the box that finishes reads the disk.
    pub head: TicketHead,
    /// A ticket of format 5 ends before this.
    #[serde(deserialize_with = "if_there")]
    pub funds: Funds,
    /// One of format 6 ends before this.
    #[serde(deserialize_with = "if_there")]
    ballot: Option<[u8; 5]>,
}

/// What makes a ticket's key a new one.
#[derive(Default, Serialize, Deserialize)]
pub(crate) enum Subject {
    /// Until it is issued.
    #[default]
    None,
    Record(Box<Opened>),
    /// In a ticket for a write, which has no exchange.
    Nonce([u8; 32]),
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

/// One version of the record, with the box's half of an exchange for it.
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
    pub(super) fn new(keys: &Keys, (at, (era, ballot)): At, bearer: &Bearer) -> Self {
        let expiry = seconds(at.now + TICKET_LIFETIME);
        Self {
            era,
            expiry,
            age: expiry.saturating_sub(bearer.valid.start),
            issuer: bearer.issuer,
            account: keys.hash(&bearer.account),
            token: bearer.fingerprint,
            scope: bearer.scope,
            subject: Subject::None,
            precedence: Precedence::None,
            head: TicketHead::default(),
            funds: Funds::Unstated,
            ballot,
        }
    }

    pub fn issue(mut self, keys: &Keys, check: Option<PepperCheck>) -> Box<envelope::Ticket> {
        if encoded_size(&self) > TICKET_ROOM {
            self.head = TicketHead::default();
        }
        keys.envelopes.issue(&self, self.key(keys), check, 0).into()
    }

    /// It follows from the ticket's bytes, as far as its format has them.
    fn key(&self, keys: &Keys) -> TicketKey {
        let contents = Wiped(encode(self));
        let absent = match (self.funds, self.ballot) {
            (_, Some(_)) => 0,
            (Funds::Unstated, None) => 2,
            (_, None) => 1,
        };
        keys.ticket_key(&contents[..contents.len() - absent])
    }

    pub fn open(keys: &Keys, envelope: FinishEnvelope) -> Option<(Self, Unsealed<Finish>)> {
        keys.envelopes.finish(envelope, |it: &Self| it.key(keys))
    }

    pub fn take_record(&mut self) -> Option<Box<Opened>> {
        match std::mem::take(&mut self.subject) {
            Subject::Record(opened) => Some(opened),
            Subject::None | Subject::Nonce(_) => None,
        }
    }

    pub fn lacks_funds_for(&self, finish: &Finish) -> bool {
        let Funds::Lacking {
            for_a_record,
            to_erase,
        } = self.funds
        else {
            return false;
        };
        match finish {
            Finish::Try(Try {
                aim: Aim::Erase, ..
            }) => to_erase,
            Finish::Try(Try {
                aim: Aim::Change(_),
                ..
            })
            | Finish::Reset(_) => for_a_record,
            _ => false,
        }
    }

    pub(super) fn is_current(&self, (at, opening): At) -> bool {
        (self.era, self.ballot) == opening
            && !self.has_expired(at.now)
            && at.issuers.includes(self.issuer)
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

    /// Its box had applied the account's home log at least so far.
    pub fn issued(&self) -> Stamp {
        let (era, index) = (self.era, self.head.index);
        Stamp { era, index }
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
