use hushvault_protocol::{MAX_VERSION, Version};

use super::*;
use crate::ledger::command::{Change, Deletion, Matched, Refund, Successor};
use crate::ledger::rulings::Enrolling;

impl Ledgers {
    fn matched(&mut self) -> Matched {
        let mut attempt = self.attempt(4, RIGHT);
        attempt.version = self.logs[4].fence(self.account).max(1);
        let Ruling::Right(matched) = self.commit(4, Command::Attempt(attempt)) else {
            panic!("lane 4 is not free")
        };
        matched
    }

    /// After a right try in lane 4.
    pub(super) fn refund(&mut self, lane: usize, number: u64) {
        let matched = self.matched();
        self.commit(
            lane,
            Command::Refund(Refund::new(&self.attempt(4, RIGHT), &matched, id(number))),
        );
    }

    pub(super) fn spent(&self) -> [u64; LOGS] {
        self.logs
            .each_ref()
            .map(|log| log.standing.totals.spent[Budget::Allowance as usize])
    }

    fn total_spent(&self) -> u64 {
        self.spent().iter().sum()
    }

    /// With an id that no other version has.
    fn enroll(&mut self, version: u16) -> Enrolling {
        let enrollment = self.enrollment(version, 1 + version as u8);
        match self.commit(self.account.home(), Command::Enroll(enrollment)) {
            Ruling::Enrollment(enrolling) => enrolling,
            _ => panic!("an enrollment got another ruling"),
        }
    }

    /// Takes the first and the last step, if the ledger lets it, and says whether it did.
    fn replace(&mut self, from: u16, successor: Successor) -> bool {
        let matched = self.matched();
        let mut attempt = self.attempt(4, RIGHT);
        attempt.version = from;
        attempt.try_id = id(RIGHT + u64::from(from));
        self.commit_at_home(Command::Change(Change::new(&attempt, matched, successor)));
        let has_begun = self.standing().is_err();
        self.settle(from + 1);
        has_begun
    }

    fn fence_all(&mut self, version: Version) {
        for lane in 0..LOGS {
            self.commit(lane, self.fence(version));
        }
    }

    /// Enrolls the account, and says how often it can then be changed, with fences.
    fn write_all(&mut self, account: AccountHash) -> usize {
        self.account = account;
        assert_eq!(self.enroll(0), Enrolling::Enrolled(10));
        let change = |from: &Version| {
            self.change(*from)
                .then(|| self.fence_all(from + 1))
                .is_some()
        };
        (1..MAX_VERSION).take_while(change).count()
    }

    fn erase(&mut self, from: u16) -> bool {
        self.replace(from, Successor::Nothing { enrollment: id(0) })
    }

    pub(super) fn change(&mut self, from: u16) -> bool {
        let record = self.first_record().seal_proposed(&self.keys, self.account);
        self.replace(from, Successor::Record(record.into()))
    }
}

#[test]
fn a_try_is_refunded_once_in_each_lane_that_charged_it_and_in_no_other() {
    let mut ledgers = Ledgers::new();
    for (lane, number) in [(0, 0), (1, 0), (0, 1), (2, 2)] {
        ledgers.guess(lane, number);
    }
    assert_eq!(ledgers.spent(), [2, 1, 1, 0, 0]);
    for _ in 0..2 {
        (0..LOGS).for_each(|lane| ledgers.refund(lane, 0));
        ledgers.refund(2, 77);
        assert_eq!(ledgers.spent(), [1, 0, 1, 0, 0]);
    }
}

#[test]
fn a_refund_gives_no_guess_back_and_frees_no_lane() {
    let mut ledgers = Ledgers::new();
    ledgers.guess_five_times();
    ledgers.guess(0, 5);
    (0..6).for_each(|number| ledgers.refund(0, number));
    assert_eq!(ledgers.spent(), [0; LOGS]);
    assert_eq!(ledgers.home().standing(ledgers.account), Ok(4));
    assert!(matches!(ledgers.judge(0, RIGHT), Ruling::Declined));
}

#[test]
fn a_spent_lane_compares_nothing_until_a_refund() {
    let mut ledgers = Ledgers::new();
    ledgers.logs[0].in_force.charter.allowance = 2 * LOGS as u64;
    (0..2).for_each(|number| ledgers.guess(0, number));
    assert!(matches!(ledgers.judge(0, RIGHT), Ruling::Declined));
    ledgers.refund(0, 1);
    assert!(matches!(ledgers.judge(0, RIGHT), Ruling::Right(_)));
}

#[test]
fn an_erasure_charges_each_tallied_try_once_whether_its_refund_comes_before_or_after() {
    let mut ledgers = Ledgers::new();
    (0..3).for_each(|number| ledgers.guess(0, number));
    ledgers.refund(0, 0);
    assert!(ledgers.erase(1));
    for _ in 0..2 {
        (0..LOGS).for_each(|lane| (0..3).for_each(|number| ledgers.refund(lane, number)));
        assert_eq!(ledgers.total_spent(), 3);
    }

    assert_eq!(ledgers.enroll(2), Enrolling::Enrolled(7));
    ledgers.guess(0, 3);
    ledgers.refund(0, 3);
    assert!(ledgers.change(3));
    assert_eq!(ledgers.total_spent(), 3);
    assert!(ledgers.erase(4));
    assert_eq!(ledgers.total_spent(), 4);
}

#[test]
fn an_erasure_pays_as_it_begins_and_for_the_tries_that_raced_it_as_it_is_settled() {
    let mut ledgers = Ledgers::new();
    ledgers.guess(0, 0);
    assert!(matches!(ledgers.judge(1, 1), Ruling::Held));
    (0..2).for_each(|lane| ledgers.refund(lane, lane as u64));
    ledgers.begin_erasure();
    assert_eq!(ledgers.total_spent(), 1);
    ledgers.tally(1, 1);
    ledgers.settle(2);
    assert_eq!(ledgers.total_spent(), 2);
}

#[test]
fn a_home_with_no_allowance_left_to_charge_erases_nothing() {
    let mut ledgers = Ledgers::new();
    let home = ledgers.account.home();
    assert_ne!(home, 4, "the right try needs a lane that is not spent");
    ledgers.logs[home].in_force.charter.allowance = 0;
    assert!(!ledgers.erase(1));
    assert!(ledgers.change(1));
}

#[test]
fn writes_past_an_accounts_eighth_version_leave_the_others_budget_alone() {
    let mut ledgers = Ledgers::new();
    let home = ledgers.account.home();
    // This home has 150 writes, and three extra versions for each account. An erasure takes one.
    ledgers.logs[home].in_force.charter.writes = 750;
    let enrolled = Enrolling::Enrolled(10);
    assert!((1..6).all(|version| ledgers.change(version)));
    assert!(ledgers.erase(6));
    assert_eq!(ledgers.enroll(7), enrolled);

    assert!(ledgers.change(8));
    assert!(ledgers.erase(9));
    assert_eq!(ledgers.enroll(10), enrolled);
    assert!(!ledgers.change(11));
    assert!(ledgers.erase(11));
    assert_eq!(ledgers.enroll(12), Enrolling::Full);
    assert_eq!(ledgers.home().standing.totals.spent, [0, 0, 7, 2]);

    ledgers.account = (1..)
        .map(account)
        .find(|other| other.home() == home)
        .unwrap();
    assert_eq!(ledgers.enroll(0), enrolled);
    assert!(ledgers.change(1));
}

/// The budget is a 25,000th of the usual one, and so are the flood's million accounts, of which a fifth have this home.
#[test]
fn a_million_accounts_that_write_all_they_can_stop_nobody_elses_writes() {
    let mut ledgers = Ledgers::new();
    let home = ledgers.account.home();
    ledgers.logs[home].in_force.charter.writes /= 25_000;
    let mut neighbours = (1..).map(account).filter(|it| it.home() == home);
    let mut write = |ledgers: &mut Ledgers, most| {
        ledgers.account = neighbours.next().unwrap();
        assert_eq!(ledgers.enroll(0), Enrolling::Enrolled(10));
        (1..most).take_while(|from| ledgers.change(*from)).count()
    };
    for _ in 0..1_000_000 / 25_000 / LOGS {
        write(&mut ledgers, MAX_VERSION);
    }
    assert_eq!(write(&mut ledgers, 101), 100);

    // At full size an account gets all its versions, and a tenth of the budget is still left.
    let extra = context(1).charter.granted(Budget::ExtraWrites);
    assert!(1_000_000 * u64::from(MAX_VERSION) < extra * 9 / 10);
}

#[test]
fn accounts_that_each_keep_to_their_part_get_no_more_extra_writes_than_the_fleet_has() {
    // Wherever the accounts are, and even if one log has taken all before the others begin.
    for picked in [0, 100, 377] {
        let mut ledgers = Ledgers::new();
        // The fleet has 5,625 extra writes, of which an account gets 15.
        for log in &mut ledgers.logs {
            log.in_force.charter.writes = 3750;
        }
        let (mut accounts, home) = ((1..).map(account), ledgers.account.home());
        for earlier in 0..400 {
            let fits = |it: &AccountHash| earlier >= picked || it.home() == home;
            let account = accounts.find(fits).unwrap();
            // The ordinary writes are another budget.
            ledgers.logs[account.home()].standing.totals.spent[Budget::Writes as usize] = 0;
            let changes = ledgers.write_all(account);
            assert_eq!(changes, if earlier < 375 { 22 } else { 7 });
        }
    }
}

/// At full size. One account writes all it can, and stands for the million.
#[test]
fn accounts_that_were_picked_for_one_log_stop_nobody_elses_writes() {
    let mut ledgers = Ledgers::new();
    let home = ledgers.account.home();
    let mut accounts = (1..).map(account);
    let mut next_at = |home| accounts.find(|it| it.home() == home).unwrap();
    let all = ledgers.write_all(next_at(home));
    assert_eq!(all + 1, usize::from(MAX_VERSION));
    for log in &mut ledgers.logs {
        log.standing.totals.spent[Budget::ExtraWrites as usize] *= 1_000_000;
        log.standing.totals.extra_writes_elsewhere *= 1_000_000;
    }
    (0..LOGS).for_each(|home| assert_eq!(ledgers.write_all(next_at(home)), all));
}

#[test]
fn a_lane_counts_each_extra_version_once_and_no_deletion() {
    let mut ledgers = Ledgers::new();
    let home = ledgers.account.home();
    for version in [8, 9, 9, 20, 12, Version::MAX - 1, Version::MAX, 30] {
        ledgers.fence_all(version);
    }
    for (lane, log) in ledgers.logs.iter().enumerate() {
        let counted = log.standing.totals.extra_writes_elsewhere;
        assert_eq!(counted, if lane == home { 0 } else { 12 });
    }
}

#[test]
fn a_million_accounts_of_one_log_stop_nobodys_enrollment_or_deletion() {
    let mut ledgers = Ledgers::new();
    let (account, home) = (ledgers.account, ledgers.account.home());
    assert!(ledgers.erase(1));
    for version in (2..40).step_by(4) {
        assert_eq!(ledgers.enroll(version), Enrolling::Enrolled(10));
        assert!(ledgers.change(version + 1) && ledgers.change(version + 2));
        assert!(ledgers.erase(version + 3));
    }
    for _ in 0..3 {
        ledgers.commit_at_home(Command::Delete(Deletion(account)));
    }
    let log = &ledgers.logs[home];
    let spent = |budget| log.standing.totals.spent[budget as usize];
    assert!(spent(Budget::Writes) <= 8 && spent(Budget::Deletions) == 1);

    let honest = 600_000_000 / LOGS as u64;
    assert!(honest + 1_000_000 * 8 < log.granted(Budget::Writes));
    assert!(1_000_000 < log.granted(Budget::Deletions));
}
