//! The calls of a move between fleets. None involves a password. Vouchers are signed and checked here.

use ed25519_dalek::{Signer, SigningKey};
use hushvault_protocol::AccountId;
use hushvault_protocol::moving::{Destination, Move, Voucher, Whereabouts};
use hushvault_protocol::scope::Scope;
use hushvault_protocol::wire::{Answer, Objection};

use super::finish::seal;
use crate::base::{PublicKey, Signature};
use crate::keys::Keys;
use crate::ledger::moves::{Parking, Step};
use crate::ledger::record::NO_VERSION;
use crate::requests::Moving;

pub(super) fn check(
    keys: &Keys,
    name: &AccountId,
    scope: Scope,
    asked: Move,
) -> Result<Moving, Objection> {
    let (account, mut moving) = (keys.hash(name), Moving::default());
    let here = |record| Destination::new(&keys.fleet(), record);
    moving.may_evict = scope.may_evict();
    moving.step = Some(match asked {
        Move::Park {
            ref id,
            from,
            version,
            record,
        } => {
            let voucher = (keys.lineage(account, &from), here(Some(id)));
            let record = seal(keys, account, NO_VERSION, *id, record)?;
            Step::Park(Parking { voucher, version }, record)
        }
        Move::Leave {
            version: from,
            to,
            secret,
        } => {
            moving.secret = secret;
            let enrollment = None;
            Step::Leave {
                to,
                from,
                enrollment,
            }
        }
        Move::Arrive { from, voucher } => {
            let digest = Voucher::digest(&from.fleet, name, voucher.to, voucher.guesses_left);
            if !PublicKey(from.root.0).signed(&digest, &Signature(voucher.signature)) {
                return Err(Objection::Voucher);
            }
            let record = Some(voucher.to).filter(|to| *to != here(None));
            let from = *moving.from.insert(keys.lineage(account, &from));
            if record.is_none() && !scope.may_enroll() {
                return Ok(moving);
            }
            Step::Arrive {
                record,
                from,
                guesses_left: voucher.guesses_left,
            }
        }
    });
    Ok(moving)
}

pub(super) fn vouch(keys: &Keys, name: &AccountId, to: Destination, guesses_left: u8) -> Answer {
    let digest = Voucher::digest(&keys.fleet(), name, to, guesses_left);
    let signature = SigningKey::from_bytes(&keys.root_seed())
        .sign(&digest)
        .to_bytes();
    Answer::Whereabouts(Whereabouts::Left(Voucher {
        to,
        guesses_left,
        signature,
    }))
}
