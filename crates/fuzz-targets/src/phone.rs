//! Well-formed calls, which are the same in every run.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use hushvault_edge::envelope::{Recipient, SealedCall};
use hushvault_edge::exchange;
use hushvault_edge::password::{BackupKey, NewRecordExt, Stretched};
use hushvault_edge::token::Issuer;
use hushvault_protocol::exchange::{Binding, Proof};
use hushvault_protocol::fleet::{RootKey, Stretching};
use hushvault_protocol::moving::Predecessor;
use hushvault_protocol::reset::ResetId;
use hushvault_protocol::token::MAX_LIFETIME;
use hushvault_protocol::wire::{Aim, Enroll, Finish, NewRecord, Open, Purpose, Reset, Try};
use hushvault_protocol::{AccountId, EnrollmentId, FleetId};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::fleet::KEYS;
use crate::hardware::NumberedChip;

pub const ISSUER_SEED: [u8; 32] = [9; 32];
/// The number of the chip that signs as the predecessor's root.
pub const OLD_ROOT: u8 = 98;

pub fn predecessor() -> Predecessor {
    Predecessor {
        fleet: FleetId([1; 32]),
        root: RootKey(NumberedChip::new(OLD_ROOT).public_key().0),
    }
}

pub fn time_of_day() -> SystemTime {
    UNIX_EPOCH + Duration::from_secs(9)
}

pub fn randomness() -> StdRng {
    StdRng::seed_from_u64(0)
}

pub fn account(number: u8) -> AccountId {
    AccountId::new(number.to_string()).unwrap()
}

pub fn token(number: u8) -> String {
    Issuer::from_seed(ISSUER_SEED).mint_with_id(
        &KEYS.fleet(),
        &account(number),
        std::time::Duration::ZERO..MAX_LIFETIME,
        [0; 12],
    )
}

pub fn open(number: u8, purpose: Purpose) -> Open {
    Open {
        account: account(number),
        token: token(number),
        purpose,
    }
}

pub fn opening(number: u8, purpose: Purpose) -> SealedCall {
    Recipient::new(KEYS.fleet(), &KEYS.public_key())
        .unwrap()
        .seal(&open(number, purpose), &mut randomness())
}

fn binding(number: u8) -> Binding {
    Binding {
        fleet: KEYS.fleet(),
        account: account(number),
    }
}

fn backup_key() -> BackupKey {
    BackupKey::new([5; 32])
}

pub fn record(number: u8) -> NewRecord {
    NewRecord::new(
        &binding(number),
        &Stretched::from_output(&[1; 32]),
        Stretching::CHEAP,
        None,
        &backup_key(),
    )
}

pub fn enrollment(number: u8) -> Finish {
    Finish::Enroll(Enroll {
        id: EnrollmentId([1; 16]),
        version: 0,
        record: record(number),
    })
}

/// Its id is none that the fuzzer would come upon.
pub fn reset(number: u8, round: u8) -> Finish {
    Finish::Reset(Reset {
        id: ResetId(std::array::from_fn(|at| round ^ b"a finished reset"[at])),
        secret: backup_key().reset_secret(&binding(number)),
        record: record(number),
    })
}

pub fn wrong_try(number: u8) -> Try {
    let share = exchange::Prover::new(Stretched::from_output(&[2; 32]), &[2; 64]).share();
    Try {
        account: account(number),
        share,
        proof: Proof::new([2; 32]),
        aim: Aim::Recover,
        earlier: vec![share],
    }
}
