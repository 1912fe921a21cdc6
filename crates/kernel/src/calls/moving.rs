//! The calls of a move between fleets. None involves a password. Vouchers and notices are signed and checked here.

use ed25519_dalek::{Signer, SigningKey};
use hushvault_protocol::moving::{Destination, Move, Notice, Predecessor, Voucher, Whereabouts};
use hushvault_protocol::scope::Scope;
use hushvault_protocol::wire::{Answer, Objection};
use hushvault_protocol::{AccountId, Version};

use super::finish::seal;
use super::ticket::Ticket;
use crate::base::{PublicKey, Signature};
use crate::calls::requests::{Asked, Mover, Moving};
use crate::governance::keys::Keys;
use crate::ledger::moves::{Parking, Step};
use crate::ledger::record::NO_VERSION;

pub(super) fn check(
    keys: &Keys,
    name: &AccountId,
    ticket: &Ticket,
    asked: Move,
) -> Result<Moving, Objection> {
    let (account, mut moving) = (keys.hash(name), Moving::default());
    let here = |record| Destination::new(&keys.fleet(), record);
    let signer = |from: Predecessor, digest: [u8; 32], signature| {
        let is_genuine = PublicKey(from.root.0).signed(&digest, &Signature(signature));
        (is_genuine.then(|| keys.lineage(account, &from))).ok_or(Objection::Voucher)
    };
    let scope = ticket.scope;
    (moving.may_evict, moving.may_lock) = (scope.may_evict(), scope.may_lock());
    moving.asked = match asked {
        Move::Park {
            ref id,
            from,
            version,
            record,
        } => {
            let voucher = (keys.lineage(account, &from), here(Some(id)));
            let mover = Mover::id(ticket.grant().expiry, ticket.token);
            let record = seal(keys, account, NO_VERSION, mover, record)?;
            Asked::Step(Step::Park(Parking { voucher, version }, record))
        }
        Move::Leave {
            version: from,
            to,
            secret,
        } => {
            (moving.secret, moving.leaves_with_no_scope) = (secret, scope == Scope::UNSTATED);
            let enrollment = None;
            Asked::Step(Step::Leave {
                to,
                from,
                enrollment,
            })
        }
        Move::Arrive { from, voucher } => {
            let digest = Voucher::digest(&from.fleet, name, voucher.to, voucher.guesses_left);
            Asked::Step(Step::Arrive {
                record: Some(voucher.to).filter(|to| *to != here(None)),
                from: *moving.from.insert(signer(from, digest, voucher.signature)?),
                guesses_left: voucher.guesses_left,
            })
        }
        Move::Ask => Asked::Notice,
        Move::Tell { from, notice }
            if scope.may_delete() && notice.version.map(Notice::unsigned) == Some(notice) =>
        {
            moving.from = Some(keys.lineage(account, &from));
            Asked::Heed(notice.version)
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

pub(super) fn give_notice(keys: &Keys, name: &AccountId, version: Option<Version>) -> Answer {
    let signature = sign(keys, Notice::digest(&keys.fleet(), name, version));
    Answer::Whereabouts(Whereabouts::Stayed(Notice { version, signature }))
}

fn sign(keys: &Keys, digest: [u8; 32]) -> [u8; 64] {
    let root = SigningKey::from_bytes(&keys.root_seed());
    root.sign(&digest).to_bytes()
}
