//! The same box meets a format that only a later release knows.

use super::*;
use crate::base::encode;
use crate::consensus::frames::{Batch, Frame, LogFrame};
use crate::governance::SeatHolder;
use crate::governance::amendment::{Amendment, CharterCommand, Provision};
use crate::governance::budget::Budget;
use crate::governance::formats::{FORMATS, LaterFormat};
use crate::governance::keys::AccountHash;
use crate::governance::order::OrderError;
use crate::governance::seating::{BadTarget, Target};
use crate::ledger::Committed;
use crate::ledger::command::{Command, Deletion};

const NEXT: u16 = FORMATS.newest + 1;

fn switch(one: &OneBox) -> Signed<Amendment> {
    signed(Amendment {
        fleet: one.scene.keys.fleet(),
        serial: 1,
        nonce: 0,
        change: Provision::Format { format: NEXT },
    })
}

fn signed(order: Amendment) -> Signed<Amendment> {
    let key = PublicKey(signer().verifying_key().to_bytes());
    let signatures = vec![(key, Signature(signer().sign(&order.digest()).to_bytes()))];
    Signed { order, signatures }
}

#[test]
fn a_box_proposes_no_format_that_it_does_not_know() {
    let mut one = OneBox::opened_in(1);
    let signed = switch(&one);
    let refusal = Err(OrderError::UnknownFormat(NEXT));
    assert_eq!(one.engine.vault.amend(signed), refusal);
    one.run();
    assert!(one.engine.vault.takes_requests());
}

/// A log in format 5 would take it. See `journal/bugs/removed-chip-returns.md`.
#[test]
fn in_format_5_a_box_proposes_no_order_that_brings_a_removed_chip_back() {
    let mut one = OneBox::opened_in(1);
    let (keys, vault) = (one.scene.keys.clone(), &mut one.engine.vault);
    let mut three = Target::of(&vault.in_force().charter);
    for site in [1, 2] {
        let chip = PublicKey([70 + site; 32]);
        three.0.push(Some(SeatHolder { site, chip }));
    }
    let seats = |serial, target: &Target| Amendment {
        fleet: keys.fleet(),
        serial,
        nonce: 0,
        change: Provision::Seats(target.clone()),
    };
    let ledger = vault.first_ledger();
    ledger.assume_format(5);
    ledger.assume_amended(&seats(1, &three));
    let after = ledger.in_force().decisions;
    let seated = Command::Enact(CharterCommand::HandedOver { after, seat: 1 }.into());
    ledger.rule_on(Committed::assumed(seated), &mut std::iter::empty(), &keys);
    let (mut exchanged, chip) = (three.clone(), PublicKey([73; 32]));
    exchanged.0[1] = None;
    exchanged.0.push(Some(SeatHolder { site: 1, chip }));
    ledger.assume_amended(&seats(2, &exchanged));

    let back = signed(seats(3, &three));
    assert!(vault.in_force().accept(&back).is_ok());
    assert_eq!(vault.amend(back), Err(BadTarget::RetiredChip(1).into()));
}

#[test]
fn a_box_halts_at_a_later_format_and_rules_on_nothing_after_it_in_the_same_entry() {
    let mut one = OneBox::opened_in(1);
    let (me, logs) = (
        one.engine.vault.situation().me,
        one.engine.vault.status().logs,
    );
    let seen = logs.map(|log| log.last_commit);
    let mut batch = Batch::enacting(me, seen, [CharterCommand::Amend(switch(&one))]);
    let deletion = Command::Delete(Deletion(AccountHash::unused(0)));
    batch.commands.push(deletion);
    let proposal = Frame::Log(0, LogFrame::Propose(1, encode(&batch).into()));
    one.engine.vault.handle(Event::Frame(0, proposal.encode()));
    one.run();
    let status = one.engine.vault.status();
    assert_eq!(status.spent(Budget::Deletions), 0);
    assert_eq!(status.halted, Some(LaterFormat(NEXT).to_string()));
    assert!(!one.engine.vault.takes_requests());
}
