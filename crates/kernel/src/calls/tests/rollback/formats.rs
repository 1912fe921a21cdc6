//! The same box meets a format that only a later release knows.

use super::*;
use crate::base::encode;
use crate::consensus::frames::{Batch, Frame, LogFrame};
use crate::governance::amendment::{Amendment, CharterCommand, Provision};
use crate::governance::budget::Budget;
use crate::governance::formats::{FORMATS, LaterFormat};
use crate::governance::keys::AccountHash;
use crate::governance::order::OrderError;
use crate::ledger::command::{Command, Deletion};

const NEXT: u16 = FORMATS.newest + 1;

fn switch(one: &OneBox) -> Signed<Amendment> {
    let order = Amendment {
        fleet: one.scene.keys.fleet(),
        serial: 1,
        nonce: 0,
        change: Provision::Format { format: NEXT },
    };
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
