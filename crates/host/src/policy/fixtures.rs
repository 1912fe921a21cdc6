//! What the policy's unit tests start from.

use std::time::Duration;

use hushvault_edge::token::Issuer;
use hushvault_protocol::fleet::Stretching;

use crate::kernel::governance::{Charter, PublicKey, SeatHolder};
use crate::kernel::order::Incarnation;
use crate::kernel::{Seat, Situation, Tuning};

/// The box in seat 0, linked to all the others. Each has a site of its own.
pub fn situation(boxes: Seat) -> Situation {
    let holder = |site| SeatHolder {
        site,
        chip: PublicKey([site; 32]),
    };
    let charter = Charter {
        seats: (0..boxes).map(holder).collect(),
        custodians: vec![PublicKey([99; 32])],
        threshold: 1,
        issuers: (&Issuer::from_seed([9; 32])).into(),
        guesses: 10,
        allowance: Charter::ALLOWANCE,
        deletions: Charter::DELETIONS,
        writes: Charter::WRITES,
        stretching: Stretching::CHEAP,
        pepper: None,
        block_facts: 1,
        format: crate::kernel::formats::FORMATS.newest,
        test_fleet: false,
        production: false,
        tpm: None,
    };
    Situation {
        now: Duration::ZERO,
        me: in_seat(0),
        tuning: Tuning::default(),
        charter,
        coming: Default::default(),
        linked: (1..boxes).collect(),
        leaving: false,
    }
}

pub fn in_seat(seat: Seat) -> Incarnation {
    Incarnation([0x80, 0, 0, 0, 0, 0, 0, seat])
}
