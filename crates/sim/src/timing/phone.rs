//! A phone that holds a ticket, and makes tries under it with whichever password it is told.

use std::time::Duration;

use hushvault_edge::envelope::{Recipient, SealedCall, TicketExt};
use hushvault_edge::exchange::Prover;
use hushvault_edge::password::{BackupKey, NewRecordExt, Stretched};
use hushvault_protocol::envelope::Ticket;
use hushvault_protocol::exchange::{Binding, Share};
use hushvault_protocol::fleet::Stretching;
use hushvault_protocol::wire::{Aim, Answer, Enroll, Finish, Link, NewRecord, Open, Purpose, Try};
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

impl Blinding {
    pub(super) fn of(self, password: &[u8; 32], dice: &mut Dice) -> Prover {
        let entropy = match self {
            Self::Honest => dice.bytes(),
            Self::Zero => [0; 64],
        };
        Prover::new(Stretched::from_output(password), &entropy)
    }
}

pub struct Phone {
    binding: Binding,
    password: [u8; 32],
    ticket: Box<Ticket>,
    box_share: Share,
    /// Each with the scalar that is stored beside it. They go with every try.
    memos: Vec<(Vec<u8>, [u8; 32])>,
    pub anchor: Option<[u8; 32]>,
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
                memos: Vec::new(),
                anchor: None,
            },
            other => panic!("{other:?}"),
        }
    }

    /// It draws the same dice for either password.
    pub fn password(&self, right: bool, dice: &mut Dice) -> [u8; 32] {
        [dice.bytes(), self.password][usize::from(right)]
    }

    pub fn finish(&self, right: bool, blinding: Blinding, aim: Aim, dice: &mut Dice) -> SealedCall {
        self.send(&blinding.of(&self.password(right, dice), dice), aim, dice)
    }

    pub fn keep_memo(&mut self, typed: &Prover, dice: &mut Dice) {
        let stored = dice.bytes();
        let memo = Finish::Memo(typed.share(), typed.offset_from(&stored));
        let sealed = self.ticket.seal(&memo, dice.bytes());
        self.memos.push((sealed.bytes, stored));
    }

    pub fn send(&self, typed: &Prover, aim: Aim, dice: &mut Dice) -> SealedCall {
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
        let link = |(memo, stored): &(Vec<u8>, _)| Link {
            memo: memo.clone(),
            offset: typed.offset_from(stored),
        };
        let finish = match &self.memos[..] {
            [] if let Some(it) = &self.anchor => {
                Finish::AnchoredTry(message, typed.offset_from(it))
            }
            [] => Finish::Try(message),
            memos => Finish::TryAfter(message, memos.iter().map(link).collect()),
        };
        self.ticket.seal(&finish, dice.bytes())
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
