//! The same box has spent its budgets, and its host keeps the refused calls until the custodians have raised them.

use super::*;
use crate::governance::amendment::{Amendment, Provision};

impl OneBox {
    pub(super) fn order(&mut self, change: Provision) {
        let order = Amendment {
            fleet: self.scene.keys.fleet(),
            serial: self.engine.vault.in_force().serial() + 1,
            nonce: 0,
            change,
        };
        let key = PublicKey(signer().verifying_key().to_bytes());
        let signatures = vec![(key, Signature(signer().sign(&order.digest()).to_bytes()))];
        self.engine
            .vault
            .amend(Signed { order, signatures })
            .unwrap();
    }

    fn amend(&mut self, change: Provision) {
        self.order(change);
        self.run();
    }

    fn writing(&mut self, finish: Finish) -> SealedCall {
        let Some(Answer::Ticket(ticket)) = self.call(&self.scene.opening(Purpose::Write)) else {
            panic!("no ticket came")
        };
        ticket.seal(&finish, rand::random())
    }

    pub(super) fn exchange(&mut self) -> Opened {
        let open = self.scene.opening(Purpose::Exchange);
        let Some(Answer::Exchange { ticket, share, .. }) = self.call(&open) else {
            panic!("no exchange began")
        };
        Opened { ticket, share }
    }

    fn changing(&mut self, password: u8) -> SealedCall {
        let (opened, aim) = (self.exchange(), Aim::Change(self.scene.record(2)));
        let message = self.scene.message(&opened, &typed(password));
        (opened.ticket).seal(&Finish::Try(Try { aim, ..message }), rand::random())
    }

    /// The account's count and version.
    fn state(&mut self) -> String {
        let asked = [Purpose::Status, Purpose::RecallReset(ResetId([9; _]))];
        format!("{:?}", asked.map(|it| self.call(&self.scene.opening(it))))
    }
}

#[test]
fn a_write_that_finds_its_budget_spent_is_barred_and_does_nothing_once_there_is_room() {
    let enrolling = |one: &mut OneBox| {
        let (id, version, record) = (EnrollmentId([3; _]), 0, one.scene.record(1));
        one.writing(Finish::Enroll(Enroll {
            id,
            version,
            record,
        }))
    };
    let writes: [fn(&mut OneBox) -> SealedCall; _] = [
        enrolling,
        |one| one.writing(Finish::Delete),
        |one| one.changing(1),
        |one| one.changing(4),
        |one| {
            let opened = one.exchange();
            one.scene.resetting(&opened.ticket, one.scene.record(2))
        },
    ];
    for (number, write) in writes.into_iter().enumerate() {
        let mut one = OneBox::founded(1, Tuning::default(), |charter| charter.deletions = 0);
        if number > 0 {
            one.enroll(1);
        }
        one.amend(Provision::WriteBudget { writes: 0 });
        let (before, kept) = (one.state(), write(&mut one));
        assert!(matches!(one.call(&kept), Some(Answer::Barred)), "{number}");
        one.amend(Provision::WriteBudget { writes: 5000 });
        one.amend(Provision::TopUpDeletions { deletions: 5000 });
        one.call(&kept);
        assert_eq!(one.state(), before, "{number}");
        let anew = write(&mut one);
        one.call(&anew);
        assert_ne!(one.state(), before, "{number}");
    }
}
