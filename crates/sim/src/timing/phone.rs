//! A phone that holds a ticket, and makes tries under it with whichever password it is told.

use std::time::Duration;

use hushvault_edge::envelope::{Recipient, SealedCall, TicketExt};
use hushvault_edge::exchange;
use hushvault_edge::password::{BackupKey, NewRecordExt, Stretched};
use hushvault_protocol::envelope::Ticket;
use hushvault_protocol::exchange::{Binding, Share};
use hushvault_protocol::fleet::Stretching;
use hushvault_protocol::wire::{Aim, Answer, Enroll, Finish, NewRecord, Open, Purpose, Try};
use hushvault_protocol::{AccountId, EnrollmentId};

use super::fleet::{Fleet, TIME_OF_DAY};
use crate::dice::Dice;

/// How the phone chooses its scalar `x`.
#[derive(Clone, Copy, Debug)]
pub enum Blinding {
    Honest,
    /// An attacker's best choice. Taking the mask off its share leaves the identity exactly if the guess is right.
    Zero,
}

pub struct Phone {
    binding: Binding,
    password: [u8; 32],
    ticket: Box<Ticket>,
    box_share: Share,
}

fn record(binding: &Binding, password: &[u8; 32]) -> NewRecord {
    NewRecord::new(
        binding,
        &Stretched::from_output(password),
        Stretching::CHEAP,
        None,
        &BackupKey::new([5; 32]),
    )
}

impl Phone {
    pub fn enroll(fleet: &mut Fleet, number: usize, dice: &mut Dice) -> Self {
        let account = AccountId::new(format!("person-{number:04}")).expect("it is a good name");
        let (binding, password) = (
            Binding {
                fleet: fleet.keys.fleet(),
                account,
            },
            dice.bytes(),
        );
        let Answer::Ticket(ticket) = open(fleet, &binding, Purpose::Write, dice) else {
            panic!("no ticket")
        };
        let enroll = Enroll {
            id: EnrollmentId(dice.bytes()),
            version: 0,
            record: record(&binding, &password),
        };
        assert!(matches!(
            fleet.call(&ticket.seal(&Finish::Enroll(enroll), dice.bytes())),
            Answer::Enrolled { .. }
        ));
        match open(fleet, &binding, Purpose::Exchange, dice) {
            Answer::Exchange { ticket, share, .. } => Self {
                binding,
                password,
                ticket,
                box_share: share,
            },
            other => panic!("{other:?}"),
        }
    }

    /// It draws the same dice for either password.
    pub fn finish(&self, right: bool, blinding: Blinding, aim: Aim, dice: &mut Dice) -> SealedCall {
        let password = Stretched::from_output(&[dice.bytes(), self.password][usize::from(right)]);
        let entropy = match blinding {
            Blinding::Honest => dice.bytes(),
            Blinding::Zero => [0; 64],
        };
        let typed = exchange::Prover::new(password, &entropy);
        let (_, proof) = typed
            .prove(&self.binding, &self.box_share)
            .expect("the box's share is a point");
        let account = self.binding.account.clone();
        let message = Try {
            account,
            share: typed.share(),
            proof,
            aim,
            earlier: Vec::new(),
        };
        self.ticket.seal(&Finish::Try(message), dice.bytes())
    }

    #[cfg(test)]
    pub fn change(&self) -> Aim {
        Aim::Change(record(&self.binding, &[7; 32]))
    }
}

fn open(fleet: &mut Fleet, binding: &Binding, purpose: Purpose, dice: &mut Dice) -> Answer {
    let token = fleet.issuer.mint(
        &binding.fleet,
        &binding.account,
        TIME_OF_DAY,
        Duration::from_secs(60),
    );
    let recipient =
        Recipient::new(binding.fleet, &fleet.keys.public_key()).expect("it is the fleet's key");
    let open = Open {
        account: binding.account.clone(),
        token,
        purpose,
    };
    fleet.call(&recipient.seal(&open, &mut dice.generator()))
}
