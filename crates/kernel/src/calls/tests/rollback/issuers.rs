//! The same box retires its issuer, and its host tries to go on using that issuer's tokens.

use super::*;
use crate::governance::amendment::Provision;
use crate::governance::budget::Budget;

impl OneBox {
    /// Orders another issuer, with or without the founding one.
    fn order_issuers(&mut self, keeps_the_first: bool) {
        let seeds = [[8; 32]]
            .into_iter()
            .chain(keeps_the_first.then_some([9; 32]));
        let keys = Vec::from_iter(seeds.map(|seed| Issuer::from_seed(seed).public_key()));
        let issuers = keys.try_into().unwrap();
        self.order(Provision::Issuers { issuers });
    }

    fn follow(&mut self) {
        self.scene.issuers = Some(self.engine.vault.in_force().charter.issuers.clone());
    }

    fn deleting(&self) -> SealedCall {
        (self.scene.write_ticket()).seal(&Finish::Delete, rand::random())
    }

    fn deletions(&self) -> u64 {
        let logs = self.engine.vault.status().logs;
        logs.iter()
            .map(|log| log.spent[Budget::Deletions as usize])
            .sum()
    }

    /// Log 0 has the order in an entry, and is about to commit it, when a deletion comes for one of its accounts. The
    /// host stops the clock, so the deletion's batch is still gathering after that commit.
    fn delete_just_before_the_order(&mut self) -> Decision {
        let before = self.engine.vault.status().logs[0].copy;
        let done = loop {
            self.clock.update(|now| now + Duration::from_millis(1));
            let job = self.engine.poll().into_iter().find_map(|it| match it {
                Effect::Journal(job) => Some(job),
                _ => None,
            });
            match job.map(|job| self.journal.run(job)) {
                Some(done) if done.found.copies[0] > before => break done,
                Some(done) => self.engine.vault.handle(Event::Journal(done)),
                None => {}
            }
        };
        let step = self.scene.deliver(&self.deleting().bytes);
        let Step::Request(mut request, _) = self.read(step) else {
            panic!("the call did not reach the vault")
        };
        request.move_to(AccountHash::unused(0));
        let receipt = request.receipt.clone();
        assert_eq!(self.engine.vault.in_force().serial(), 0);
        self.engine.vault.handle(Event::Request(1, request));
        self.engine.vault.handle(Event::Journal(done));
        self.engine.vault.poll();
        assert_eq!(self.engine.vault.in_force().serial(), 1);
        receipt.redeem(self.run().unwrap())
    }
}

/// The host names the issuers by which a call is judged, by not calling `Member::follow` or by holding the call back.
#[test]
fn a_call_that_was_judged_by_retired_issuers_deletes_nothing() {
    let mut one = OneBox::opened_in(1);
    one.order_issuers(false);
    one.run();
    assert!(one.call(&one.deleting()).is_none());
    assert_eq!(one.deletions(), 0);
}

#[test]
fn a_deletion_that_commits_after_its_issuers_retirement_does_nothing() {
    let mut one = OneBox::opened_in(1);
    one.order_issuers(false);
    let decision = one.delete_just_before_the_order();
    assert_eq!(one.deletions(), 0);
    assert!(matches!(decision, Decision::Hint(Hint::GaveUp)));
}

#[test]
fn a_call_whose_issuer_stays_is_served_across_a_change_of_issuers() {
    let mut one = OneBox::opened_in(1);
    one.order_issuers(true);
    let decision = one.delete_just_before_the_order();
    assert!(matches!(decision, Decision::Answer(Answer::Locked)));
}

#[test]
fn a_false_date_ends_with_the_issuer_that_signed_it() {
    let mut one = OneBox::opened_in(1);
    let (scene, year) = (&one.scene, Duration::from_secs(365 * 24 * 3600));
    let heirs = Issuer::from_seed([8; 32]).mint(&scene.keys.fleet(), &ana(), scene.now, year / 365);
    let status = scene.seal(ana(), heirs, Purpose::Status);
    one.order_issuers(true);
    one.run();
    one.scene.now += year;
    one.enroll(1);
    one.scene.now -= year;
    one.follow();
    assert!(matches!(
        one.call(&status),
        Some(Answer::Denied(Denial::Expired))
    ));

    one.order_issuers(false);
    one.run();
    assert!(matches!(one.call(&status), Some(Answer::Active { .. })));
}

#[test]
fn a_box_that_has_yet_to_hear_of_a_new_issuer_denies_none_of_its_tokens() {
    let mut one = OneBox::opened_in(1);
    let (scene, hour) = (&one.scene, Duration::from_secs(3600));
    let heirs = Issuer::from_seed([8; 32]).mint(&scene.keys.fleet(), &ana(), scene.now, hour);
    let status = scene.seal(ana(), heirs, Purpose::Status);
    assert!(matches!(
        one.call(&status),
        Some(Answer::Denied(Denial::UnknownKey))
    ));
    one.order_issuers(true);
    one.run();
    assert!(one.call(&status).is_none());
    one.follow();
    assert!(matches!(one.call(&status), Some(Answer::NoAccount)));
}

/// See `journal/bugs/clock-set-back-revives-tokens.md`.
#[test]
#[should_panic(expected = "known issue")]
fn a_host_that_sets_its_clock_back_cannot_use_a_token_that_has_only_just_expired() {
    let mut one = OneBox::opened_in(1);
    let (scene, hour) = (&one.scene, Duration::from_secs(3600));
    let token = Issuer::from_seed([9; 32]).mint(&scene.keys.fleet(), &ana(), scene.now, hour);
    let (then, status) = (scene.now, scene.seal(ana(), token, Purpose::Status));
    one.scene.now += hour + Duration::from_secs(10);
    one.enroll(1);
    let is_denied = |it| matches!(it, Some(Answer::Denied(Denial::Expired)));
    assert!(is_denied(one.call(&status)));
    one.scene.now = then;
    let is_served = matches!(one.call(&status), Some(Answer::Active { .. }));
    assert!(!is_served, "known issue: the floor under the time lags");
}

/// See `journal/bugs/clock-set-back-revives-tokens.md`.
#[test]
#[should_panic(expected = "known issue")]
fn a_token_that_is_dated_ahead_gets_no_other_denied() {
    let (mut one, year) = (OneBox::opened_in(1), Duration::from_secs(365 * 24 * 3600));
    let status = one.scene.opening(Purpose::Status);
    assert!(matches!(one.call(&status), Some(Answer::NoAccount)));
    one.scene.now += year;
    one.enroll(1);
    one.scene.now -= year;
    let is_denied = matches!(one.call(&status), Some(Answer::Denied(Denial::Expired)));
    assert!(!is_denied, "known issue: the false date stays");
}
