//! One attempt: what stays the same in every `Finish` that it sends, so that the fleet acts on it once.

use hushvault_edge::envelope::SealedCall;
use hushvault_edge::exchange::{ClientExchange, Prover};
use hushvault_protocol::Version;
use hushvault_protocol::exchange::{Binding, Share};
use hushvault_protocol::wire::{self, Aim, Enroll, Finish, Reset};

use super::bookmark::Write;
use super::timing::Work;
use crate::Spelling;
use crate::password::Terms;

/// A false box gets one uncounted guess for each share that it has answered, so a call answers no more.
/// A reset answers none, and goes on until its deadline.
pub const MOST_FINISHES: u8 = 4;

pub struct Attempt {
    pub deed: Deed,
    /// The `Finish` calls that have left and are not settled. A gateway may deliver any of them at any time.
    pub unsettled: u8,
    pub last_finish: Option<SealedCall>,
    pub anchor: Option<[u8; 32]>,
    /// Its last `Finish` without that anchor, for a box that knows none. It has the same ticket and proof, and so is only a copy.
    pub unanchored: Option<SealedCall>,
    /// The lowest version that it may have replaced, or been counted on.
    pub first: Version,
    /// The version that its last `Finish` was for.
    pub last: Version,
}

pub enum Deed {
    Try {
        typed: Box<Prover>,
        terms: Terms,
        aim: Aim,
        /// The key in `aim` was read from this version of the record, and must not overwrite a later one.
        only_from: Option<Version>,
    },
    Enroll(Enroll),
    Reset(Reset),
    Delete,
}

/// What a box said about the record when it gave out a ticket for an exchange.
#[derive(Clone, Copy)]
pub struct Record {
    pub share: Share,
    pub version: Version,
    pub terms: Terms,
    pub has_our_pepper: bool,
}

impl Attempt {
    pub fn new(deed: Deed) -> Self {
        Self {
            deed,
            unsettled: 0,
            last_finish: None,
            anchor: None,
            unanchored: None,
            first: Version::MAX,
            last: 0,
        }
    }

    /// Only a try has one.
    pub fn share(&self) -> Option<Share> {
        match &self.deed {
            Deed::Try { typed, .. } => Some(typed.share()),
            _ => None,
        }
    }

    /// That of the record which a try was made for. A new password is always folded.
    pub fn spelling(&self) -> Spelling {
        match &self.deed {
            Deed::Try { terms, .. } => terms.spelling,
            _ => Spelling::Folded,
        }
    }

    /// Only a reset has one, or a try that writes.
    pub fn write(&self) -> Option<Write> {
        match &self.deed {
            Deed::Try {
                typed,
                aim,
                only_from,
                ..
            } => match aim {
                Aim::Recover | Aim::RecoverAgain => None,
                Aim::Change(_) if only_from.is_some() => Some(Write::Password(typed.share())),
                Aim::Change(_) => Some(Write::Key(typed.share())),
                Aim::Erase => Some(Write::Erasure(typed.share())),
            },
            Deed::Reset(reset) => Some(Write::Reset(reset.id)),
            Deed::Enroll(_) | Deed::Delete => None,
        }
    }

    /// On other terms than the record's a right password is wrong, and a second `x` would be a second guess.
    pub fn is_outdated_by(&self, record: &Record) -> bool {
        matches!(self.deed, Deed::Try { terms, only_from, .. }
            if terms != record.terms || only_from.is_some_and(|version| version != record.version))
    }

    /// It has taken effect, and the account is now at this version. Whether another write may have come after it.
    pub fn may_be_replaced_at(&self, version: Version) -> bool {
        let replaced = match &self.deed {
            Deed::Enroll(enroll) => enroll.version,
            _ => self.first,
        };
        version.saturating_sub(replaced) > 1
    }

    /// A box has said that the record of this version holds the same key.
    pub fn carry_key_to(&mut self, version: Version) {
        if let Deed::Try {
            only_from: Some(from),
            ..
        } = &mut self.deed
        {
            *from = version;
        }
    }

    pub fn work(&self) -> Work {
        match self.deed {
            Deed::Try {
                aim: Aim::Recover, ..
            } => Work::InALane,
            _ => Work::AtHome,
        }
    }

    /// `None` if the box's share is no valid point, or a try has no record.
    ///
    /// A rollback hands out versions again. So unless the record is known to hold this try's key, the second half of a
    /// change of password only reads the key again. It does so with its own `x`, and so is no further guess.
    pub fn finish(
        &self,
        binding: &Binding,
        record: Option<Record>,
        holds_key_of: Option<Share>,
        earlier: &[Share],
    ) -> Option<(Finish, Option<ClientExchange>)> {
        Some(match &self.deed {
            Deed::Try {
                typed,
                aim,
                only_from,
                ..
            } => {
                let (exchange, proof) = typed.prove(binding, &record?.share).ok()?;
                let (account, share) = (binding.account.clone(), typed.share());
                let body = wire::Try {
                    account,
                    share,
                    proof,
                    aim: match aim {
                        _ if only_from.is_some() && holds_key_of != Some(share) => Aim::Recover,
                        Aim::Recover if self.unsettled > 0 => Aim::RecoverAgain,
                        aim => aim.clone(),
                    },
                    earlier: earlier.to_vec(),
                };
                (Finish::Try(body), Some(exchange))
            }
            Deed::Enroll(enroll) => (Finish::Enroll(enroll.clone()), None),
            Deed::Reset(reset) => (Finish::Reset(reset.clone()), None),
            Deed::Delete => (Finish::Delete, None),
        })
    }
}
