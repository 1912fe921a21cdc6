//! The calls of a move between fleets. None involves a password. Vouchers, notices and identities are signed and checked here.

use ed25519_dalek::{Signer, SigningKey};
use hushvault_protocol::moving::{
    Destination, Identity, Move, Notice, Predecessor, Voucher, Whereabouts,
};
use hushvault_protocol::scope::Scope;
use hushvault_protocol::wire::{Answer, Objection};
use hushvault_protocol::{AccountId, EnrollmentId, Version};

use super::Line;
use super::finish::seal;
use super::ticket::Ticket;
use crate::base::{PublicKey, Signature};
use crate::calls::requests::{Asked, Moving, Operation, name_a_copy};
use crate::governance::keys::Keys;
use crate::ledger::moves::{Parking, Step};
use crate::ledger::record::NO_VERSION;
use crate::ledger::stamps::Stamp;

pub(super) fn check(
    line: &Line,
    name: &AccountId,
    (ticket, issued): (&Ticket, Stamp),
    asked: Move,
) -> Result<Moving, Objection> {
    let keys = &*line.keys;
    let (account, mut moving) = (keys.hash(name), Moving::default());
    let here = |record: Option<&EnrollmentId>| Destination::new(&keys.fleet(), record);
    let signer = |from: Predecessor, digest: [u8; 32], signature| {
        let is_genuine = PublicKey(from.root.0).signed(&digest, &Signature(signature));
        (is_genuine.then(|| keys.lineage(account, &from))).ok_or(Objection::Voucher)
    };
    let scope = ticket.scope;
    (moving.may_evict, moving.may_lock) = (scope.may_evict(), scope.may_lock());
    let ballot = line.opening.ballot.ok_or(Objection::Malformed);
    moving.leaves_with_no_scope =
        matches!(asked, Move::Leave { .. } | Move::LeaveAs { .. }) && scope == Scope::UNSTATED;
    let leave = |from, to| {
        Asked::Step(Step::Leave {
            to,
            from,
            enrollment: None,
        })
    };
    moving.asked = match asked {
        Move::Park {
            ref id,
            from,
            version,
            record,
        } => {
            let voucher = (keys.lineage(account, &from), here(Some(id)));
            let unforeseen = *line.random("copy's name", &());
            let name = name_a_copy(unforeseen, issued);
            let record = seal(keys, account, NO_VERSION, name, record)?;
            Asked::Step(Step::Park(Parking { voucher, version }, record))
        }
        Move::Leave {
            version,
            to,
            secret,
        } => {
            moving.secret = secret;
            leave(version, to)
        }
        Move::LeaveAs {
            version,
            record,
            to,
            secret,
        } => {
            (moving.secret, moving.names_the_record) = (Some(secret), true);
            match keys.record_name(account, ballot?, version) == record {
                true => leave(version, to),
                false => Asked::Whereabouts,
            }
        }
        Move::Arrive { from, voucher } => {
            let digest = Voucher::digest(&from.fleet, name, voucher.to, voucher.guesses_left);
            Asked::Step(Step::Arrive {
                record: Some(voucher.to).filter(|to| *to != here(None)),
                from: *moving.from.insert(signer(from, digest, voucher.signature)?),
                guesses_left: voucher.guesses_left,
            })
        }
        Move::Ask => Asked::Notice(None),
        Move::Identify(copy) => ballot.map(|_| Asked::Notice(Some(copy)))?,
        Move::Offer {
            from,
            identity,
            copy,
        } => {
            ballot?;
            let digest = identity.digest(&from.fleet, name);
            let from = *moving
                .from
                .insert(signer(from, digest, identity.signature)?);
            let park = |(id, record)| {
                let (voucher, version) = ((from, here(Some(&id))), identity.version);
                let record = seal(
                    keys,
                    account,
                    NO_VERSION,
                    EnrollmentId(identity.record.0),
                    record,
                )?;
                Ok((Parking { voucher, version }, record))
            };
            Asked::Offer(identity.into(), copy.map(park).transpose()?)
        }
        Move::Inquire {
            from,
            record,
            id,
            pepper_check,
        } => {
            moving.from = Some(keys.lineage(account, &from));
            Asked::Inquiry(record, here(Some(&id)), pepper_check)
        }
        Move::Tell { from, notice } => {
            let digest = Notice::digest(&from.fleet, name, notice.version);
            moving.from = Some(signer(from, digest, notice.signature)?);
            Asked::Heed(notice.version)
        }
    };
    Ok(moving)
}

pub(super) fn vouch(keys: &Keys, name: &AccountId, to: Destination, guesses_left: u8) -> Answer {
    let signature = sign(keys, Voucher::digest(&keys.fleet(), name, to, guesses_left));
    Answer::Whereabouts(Whereabouts::Left(Voucher {
        to,
        guesses_left,
        signature,
    }))
}

pub(super) fn give_notice(
    line: &Line,
    name: &AccountId,
    version: Option<Version>,
    operation: &Operation,
) -> Answer {
    let keys = &*line.keys;
    if let Operation::Move(Moving {
        asked: Asked::Notice(Some(copy)),
        ..
    }) = *operation
        && let Some((ballot, version)) = line.opening.ballot.zip(version)
    {
        let mut identity = Identity {
            version,
            record: keys.record_name(keys.hash(name), ballot, version),
            copy,
            signature: [0; _],
        };
        identity.signature = sign(keys, identity.digest(&keys.fleet(), name));
        return Answer::Whereabouts(Whereabouts::Identified(identity));
    }
    let signature = sign(keys, Notice::digest(&keys.fleet(), name, version));
    Answer::Whereabouts(Whereabouts::Stayed(Notice { version, signature }))
}

fn sign(keys: &Keys, digest: [u8; 32]) -> [u8; 64] {
    let root = SigningKey::from_bytes(&keys.root_seed());
    root.sign(&digest).to_bytes()
}
