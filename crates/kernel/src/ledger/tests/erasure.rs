use super::*;
use crate::ledger::command::{Change, Successor};
use crate::ledger::record::Record;
use crate::ledger::rulings::{Enrolling, NoRecord};
use crate::ledger::versions::DELETED;

impl Ledgers {
    /// Its enrollment id is all zeros.
    pub(super) fn first_record(&self) -> Record {
        postcard::from_bytes(&[0; 200]).unwrap()
    }

    /// Step 1, after a right try in lane 4.
    pub(super) fn begin_erasure(&mut self) {
        let Ruling::Right(matched) = self.judge(4, RIGHT) else {
            panic!("lane 4 is not free")
        };
        let enrollment = self
            .keys
            .enrollment(self.account, &self.first_record().enrollment_id);
        let successor = Successor::Nothing { enrollment };
        let erasure = Change::new(&self.attempt(4, RIGHT), matched, successor);
        self.commit_at_home(Command::Change(erasure));
    }

    fn repeat_first_enrollment(&mut self) -> Enrolling {
        match self.commit(self.account.home(), Command::Enroll(self.enrollment(0, 0))) {
            Ruling::Enrollment(enrolling) => enrolling,
            _ => panic!("an enrollment got another ruling"),
        }
    }
}

#[test]
fn an_erased_enrollment_that_is_sent_again_hears_of_a_later_deletion() {
    let mut ledgers = Ledgers::new();
    ledgers.begin_erasure();
    ledgers.settle(2);
    assert_eq!(ledgers.repeat_first_enrollment(), Enrolling::Enrolled(10));
    ledgers.delete();
    assert_eq!(
        ledgers.repeat_first_enrollment(),
        Enrolling::Barred(NoRecord::Unsettled(DELETED))
    );
    ledgers.settle(DELETED);
    assert_eq!(
        ledgers.repeat_first_enrollment(),
        Enrolling::Barred(NoRecord::Locked)
    );
}

#[test]
fn an_erasure_that_the_tenth_guess_overtakes_leaves_no_sign_that_its_password_was_right() {
    let after_the_race = |one_was_right: bool| {
        let mut ledgers = Ledgers::new();
        ledgers.guess_five_times();
        (0..4).for_each(|lane| ledgers.guess(lane, 5 + lane as u64));
        if one_was_right {
            ledgers.begin_erasure();
        }
        ledgers.guess(4, 9);
        ledgers.settle(2);
        let verdict = ledgers.home().comparable(ledgers.account, id(RIGHT));
        let enrolling = ledgers.repeat_first_enrollment();
        ledgers.delete();
        (
            verdict,
            enrolling,
            ledgers.standing(),
            ledgers.home().standing.totals.spent[Budget::Deletions as usize],
        )
    };
    assert_eq!(after_the_race(true), after_the_race(false));
}
